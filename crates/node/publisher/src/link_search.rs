//! Finds the hard links of a published file, so that all of them can get another inode.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::change_writer::is_same_file;
use crate::directory::{
    HIDDEN_DIRECTORY, OutputDirectory, list_directory, read_marker, remove_file_if_present,
    sync_path,
};
use crate::error::{IoContext, Result};
use crate::name::OutputName;
use crate::progress::find_step_mount;
use crate::publisher::reach_fault_point;
use crate::publishing_lock::PublishingLock;
use crate::remote::find_mount;

/// The directory of the markers with the paths of private links; see `linked_writes` of `respare-staging`.
pub const LINKS_DIRECTORY: &str = "links";
/// A recovery waits for the search, which visits the whole mount if it misses a link.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the entries on `device` for which `is_selected` holds, as far as a breadth-first search of `roots` finds
/// them within `timeout`. It enters no hidden directory of respare below a root. `find_next_root` gets the entries
/// so far, and can add a root.
fn search_links(
    roots: impl IntoIterator<Item = PathBuf>,
    device: u64,
    is_selected: impl Fn(&Metadata) -> bool,
    timeout: Duration,
    mut find_next_root: impl FnMut(&BTreeSet<PathBuf>) -> Option<PathBuf>,
) -> BTreeSet<PathBuf> {
    let (mut queue, mut links) = (VecDeque::from_iter(roots), BTreeSet::new());
    let (mut visited_inodes, start_time) = (BTreeSet::new(), Instant::now());
    while let Some(path) = queue
        .pop_front()
        .or_else(|| find_next_root(&links))
        .filter(|_| start_time.elapsed() < timeout)
    {
        // The user may lack the permission for a part of the tree.
        let Ok(metadata) = path.symlink_metadata() else { continue };
        if metadata.dev() == device && is_selected(&metadata) {
            links.insert(path);
        } else if metadata.is_dir()
            && metadata.dev() == device
            && visited_inodes.insert(metadata.ino())
        {
            let is_hidden = |path: &PathBuf| {
                path.file_name().unwrap_or_default().to_string_lossy().starts_with(HIDDEN_DIRECTORY)
            };
            queue.extend(list_directory(&path).into_iter().flatten().filter(|it| !is_hidden(it)));
        }
    }
    links
}

/// Counts the links to `file` in the job's staging directories, as far as it finds them within `timeout`.
pub(crate) fn count_staged_links(
    directory: &OutputDirectory,
    file: &Metadata,
    timeout: Duration,
) -> Result<u64> {
    let roots = directory.list_remote_stagings()?.into_iter().chain([directory.staging.clone()]);
    Ok(search_links(roots, file.dev(), |it| is_same_file(it, file), timeout, |_| None).len() as u64)
}

/// Returns the names of `file`, which was published at `path`: its private links, those below the parent of
/// `path` or the launch directory, and then those below each ancestor on its mount, until it has all.
pub(crate) fn find_published_links(
    directory: &OutputDirectory,
    path: &Path,
    file: &Metadata,
) -> Result<BTreeSet<PathBuf>> {
    let mut roots = vec![path.to_owned()];
    for marker in list_directory(&directory.staging.join(LINKS_DIRECTORY))? {
        roots.extend(read_marker(&marker)?);
    }
    // A remote staging directory has a private link, and its parent has the program's names.
    let mut ancestors = path.ancestors().skip(1);
    let parent = ancestors.find(|path| !path.to_string_lossy().contains(HIDDEN_DIRECTORY));
    roots.extend(parent.map(Path::to_owned).into_iter().chain([directory.root.clone()]));
    let parent = parent.and_then(|parent| parent.canonicalize().ok()).unwrap_or_default();
    let mount = find_step_mount(path)?;
    let is_on_mount = |path: &Path| find_mount(path).is_ok_and(|other| other == mount);
    let mut ancestors = parent.ancestors().skip(1).take_while(|path| is_on_mount(path));
    let user_link_count =
        file.nlink().saturating_sub(count_staged_links(directory, file, SEARCH_TIMEOUT)?);
    let find_next_root = |links: &BTreeSet<PathBuf>| {
        let user_links = links.iter().filter(|link| directory.split_staging_path(link).is_none());
        let user_links =
            BTreeSet::from_iter(user_links.filter_map(|link| link.canonicalize().ok()));
        ancestors.next().filter(|_| (user_links.len() as u64) < user_link_count).map(Path::to_owned)
    };
    let mut links = search_links(
        roots,
        file.dev(),
        |it| is_same_file(it, file),
        SEARCH_TIMEOUT,
        find_next_root,
    );
    // No link can be made across mounts.
    links.retain(|link| is_on_mount(link));
    Ok(links)
}

/// Returns the canonical paths of the regular files that had `old_paths`, by inode number, if `is_expected` holds for
/// them. It searches below each ancestor of those paths on the device of the first, the nearest first, until it has all.
pub(crate) fn find_moved_files(
    old_paths: &BTreeMap<u64, PathBuf>,
    is_expected: impl Fn(&Metadata) -> bool,
) -> BTreeMap<u64, PathBuf> {
    let find_parent = |path: &Path| path.ancestors().skip(1).find_map(|it| it.canonicalize().ok());
    let parents = BTreeSet::from_iter(old_paths.values().filter_map(|path| find_parent(path)));
    let Some(first_parent) = parents.first().and_then(|path| path.metadata().ok()) else {
        return BTreeMap::new();
    };
    let is_selected = |file: &Metadata| {
        file.is_file() && old_paths.contains_key(&file.ino()) && is_expected(file)
    };
    let mut ancestors = parents.iter().flat_map(|parent| parent.ancestors().skip(1));
    let find_next_root = |paths: &BTreeSet<PathBuf>| {
        ancestors.next().filter(|_| paths.len() < old_paths.len()).map(Path::to_owned)
    };
    let paths = search_links(
        parents.iter().cloned(),
        first_parent.dev(),
        is_selected,
        SEARCH_TIMEOUT,
        find_next_root,
    );
    paths.into_iter().filter_map(|path| Some((path.symlink_metadata().ok()?.ino(), path))).collect()
}

impl PublishingLock {
    /// Makes the published `path` a link to `source`, unless the lock is lost.
    pub(crate) fn replace_with_link(&self, source: &Path, path: &Path) -> Result<()> {
        self.use_temporary_path(path, None, |temporary| {
            fs::hard_link(source, temporary).context("create", path)?;
            self.replace_entry(temporary, path).and_then(|()| remove_file_if_present(temporary))
        })
    }

    /// Like [`Self::replace_with_link`], outside the steps of an epoch.
    pub(crate) fn relink_path(&self, source: &Path, path: &Path) -> Result<()> {
        let parent = path.parent().unwrap_or(path);
        let name =
            OutputName::from_path(parent.strip_prefix(&self.directory.root).unwrap_or(parent));
        self.make_directory_writable(&name.unwrap_or_default())?;
        reach_fault_point()?;
        self.replace_with_link(source, path).and_then(|()| sync_path(parent))
    }
}
