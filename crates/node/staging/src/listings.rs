//! The merged listings of staged directories. A descriptor of such a directory refers to a *view*, which
//! has an empty entry of the right type for each entry that the program sees.
//!
//! Views are in RAM, so they use no quota, and the user's tools never meet their entries. tmpfs lists entries
//! by their age, so a view gets them in the order of their names. A name that does not fit at its end needs a
//! new view, since a process can be reading the old one.
//!
//! ```text
//! RAM/.respare/staging-JOB/generation-G/view-W-X/NAME/     a view of NAME, in a *root* of its own
//!                                       output-view-W-X/   the same without the inputs
//! ```

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, File, FileType};
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use respare_output_client::open_files::list_descriptors;
use respare_output_client::private_directories::create_private_directories;
use respare_publisher::directory::generate_unique_name;
use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_publisher::name::OutputName;

use crate::location::{OUTPUT_VIEW_PREFIX, VIEW_PREFIX};
use crate::workspace::{Layer, Workspace};

/// A process opens a view some time after the reply, so a view stays this long after its last request.
const RETENTION_TIME: Duration = Duration::from_secs(30);
/// The same for a superseded view whose processes have requested others since. Another thread can be slower.
const SUPERSEDED_RETENTION_TIME: Duration = Duration::from_secs(2);
/// Between two rounds, views are released after this many new inodes, which pays for the search of holders.
const RELEASE_INODE_COUNT: usize = 20_000;
/// Requests a view that no other process gets, and therefore none has locked. `open` ignores this flag.
const PRIVATE_VIEW_FLAG: i32 = libc::O_ASYNC;
/// Only the type of an entry matters, and tmpfs allocates a page for a long target.
const LINK_TARGET: &str = "/nonexistent";

#[derive(Clone, Copy, PartialEq)]
enum EntryType {
    File,
    Directory,
    Link,
}

impl EntryType {
    fn from_file_type(file_type: FileType) -> Self {
        match file_type {
            _ if file_type.is_dir() => Self::Directory,
            _ if file_type.is_symlink() => Self::Link,
            _ => Self::File,
        }
    }
}

type Entries = BTreeMap<OsString, EntryType>;

#[derive(Default)]
pub struct Listings {
    /// The time of the last request of each root.
    request_times: HashMap<PathBuf, Instant>,
    /// The root of the last view of each directory, with and without the inputs.
    current_roots: HashMap<(OutputName, bool), PathBuf>,
    /// The root that each process has requested last.
    requested_roots: HashMap<u32, PathBuf>,
    /// Since the last release.
    new_inode_count: usize,
}

/// Returns `None` if `directory` is absent, as a view is after the rename of its directory.
fn read_entries(directory: &Path) -> Result<Option<Entries>> {
    let describe = |entry: io::Result<fs::DirEntry>| {
        entry.and_then(|it| Ok((it.file_name(), EntryType::from_file_type(it.file_type()?))))
    };
    let result = fs::read_dir(directory).and_then(|entries| entries.map(describe).collect());
    result.tolerate(ErrorKind::NotFound).context("list", directory)
}

/// Returns whether the missing ones of `entries` follow all that stay of `old_entries`.
fn can_extend_view(old_entries: &Entries, entries: &Entries) -> bool {
    let is_old = |(name, entry_type)| old_entries.get(name) == Some(entry_type);
    !entries.iter().skip_while(|&entry| is_old(entry)).any(is_old)
}

/// Returns the number of the entries that it creates.
fn write_entries(view: &Path, old_entries: &Entries, entries: &Entries) -> io::Result<usize> {
    for (name, entry_type) in old_entries.iter().filter(|it| entries.get(it.0) != Some(it.1)) {
        match entry_type {
            EntryType::Directory => fs::remove_dir(view.join(name))?,
            _ => fs::remove_file(view.join(name))?,
        }
    }
    let new_entries = entries.iter().filter(|it| old_entries.get(it.0) != Some(it.1));
    for (name, entry_type) in new_entries.clone() {
        match entry_type {
            EntryType::File => drop(File::create(view.join(name))?),
            EntryType::Directory => create_private_directories(&view.join(name))?,
            EntryType::Link => symlink(LINK_TARGET, view.join(name))?,
        }
    }
    Ok(new_entries.count())
}

/// Returns `None` if the process or thread has exited, or is another user's.
fn tolerate_inaccessible_process<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result.as_ref().err().and_then(io::Error::raw_os_error) {
        Some(libc::ENOENT | libc::ESRCH | libc::EACCES | libc::EPERM) => Ok(None),
        _ => result.map(Some),
    }
}

/// Lists the paths of the descriptors of a process, and of the working directories of its threads.
fn list_held_paths(process_id: u32) -> io::Result<Vec<PathBuf>> {
    // Descriptors come first, so a concurrent `fchdir` and `close` cannot hide a view.
    let mut paths = Vec::from_iter(list_descriptors(process_id)?.into_iter().map(|it| it.path));
    for thread in fs::read_dir(format!("/proc/{process_id}/task"))? {
        // The path of a view is shorter than `PATH_MAX`.
        let path = fs::read_link(thread?.path().join("cwd")).tolerate(ErrorKind::InvalidFilename);
        paths.extend(tolerate_inaccessible_process(path)?.flatten());
    }
    Ok(paths)
}

/// Lists the paths of the descriptors and the working directories of all processes. A child that the agent
/// does not know can have inherited either.
pub fn list_paths_of_all_processes() -> io::Result<HashSet<PathBuf>> {
    let mut paths = HashSet::new();
    for entry in fs::read_dir("/proc")? {
        let name = entry?.file_name();
        let Some(process_id) = name.to_str().and_then(|it| it.parse().ok()) else { continue };
        let held_paths = tolerate_inaccessible_process(list_held_paths(process_id))?;
        paths.extend(held_paths.into_iter().flatten());
    }
    Ok(paths)
}

/// Lists the entries of `directory` that any process holds.
fn list_held_roots(directory: &Path) -> io::Result<HashSet<PathBuf>> {
    let paths = list_paths_of_all_processes()?;
    let paths = paths.iter().flat_map(|path| path.strip_prefix(directory));
    Ok(paths.filter_map(|path| Some(directory.join(path.iter().next()?))).collect())
}

impl Listings {
    /// Removes the expired roots in `directory` that no process holds.
    fn release_roots(&mut self, directory: &Path) -> Result<()> {
        self.new_inode_count = 0;
        let used_roots = self.current_roots.values().chain(self.requested_roots.values());
        let used_roots = HashSet::<_>::from_iter(used_roots);
        let is_expired = |&(root, time): &(&PathBuf, &Instant)| match used_roots.contains(root) {
            true => time.elapsed() >= RETENTION_TIME,
            false => time.elapsed() >= SUPERSEDED_RETENTION_TIME,
        };
        let roots = self.request_times.iter().filter(is_expired);
        let expired_roots = Vec::from_iter(roots.map(|(root, _)| root.clone()));
        if expired_roots.is_empty() {
            return Ok(());
        }
        let held_roots = list_held_roots(directory).context("find the holders of", directory)?;
        for root in expired_roots {
            if held_roots.contains(&root) {
                self.request_times.insert(root, Instant::now());
            } else {
                fs::remove_dir_all(&root).tolerate(ErrorKind::NotFound).context("remove", &root)?;
                self.request_times.remove(&root);
            }
        }
        self.current_roots.retain(|_, root| self.request_times.contains_key(root));
        self.requested_roots.retain(|_, root| self.request_times.contains_key(root));
        Ok(())
    }
}

impl Workspace {
    /// Returns the directory with the views of this generation.
    pub fn get_views_path(&self) -> PathBuf {
        self.directory.local_staging.join(self.root.file_name().unwrap_or_default())
    }

    fn list_view_entries(&self, name: &OutputName, hides_inputs: bool) -> Result<Entries> {
        let entries = self.list_entries(name)?.into_iter();
        let entries = entries.filter(|(_, entry)| !hides_inputs || entry.layer != Layer::Input);
        let entries = entries.filter_map(|(child, entry)| {
            let entry_type = EntryType::from_file_type(entry.metadata.file_type());
            Some((child.as_path().file_name()?.into(), entry_type))
        });
        Ok(entries.collect())
    }

    /// Returns the view of the directory `name`, for an `open` with `flags`.
    pub fn update_view(
        &mut self,
        name: &OutputName,
        hides_inputs: bool,
        flags: i32,
    ) -> Result<PathBuf> {
        let (directory, key) = (self.get_views_path(), (name.clone(), hides_inputs));
        if self.listings.new_inode_count >= RELEASE_INODE_COUNT {
            self.listings.release_roots(&directory)?;
        }
        let get_view = |root: &Path| PathBuf::from_iter(root.join(name.to_staged_path()).iter());
        if let Some(root) = self.listings.current_roots.get(&key)
            && self.is_handle_outdated(&get_view(root), name)?
        {
            self.listings.current_roots.remove(&key);
        }
        // The kernel lists nothing through a descriptor with `O_PATH`.
        let entries =
            (flags & libc::O_PATH == 0).then(|| self.list_view_entries(name, hides_inputs));
        let (entries, listings) = (entries.transpose()?, &mut self.listings);
        let (mut old_entries, worker_index) = (Entries::new(), self.worker_index);
        let is_private = flags & PRIVATE_VIEW_FLAG != 0;
        let mut root = listings.current_roots.get(&key).filter(|_| !is_private).cloned();
        if let Some((view, entries)) = root.as_deref().map(get_view).zip(entries.as_ref()) {
            match read_entries(&view)?.filter(|old| can_extend_view(old, entries)) {
                Some(old) => old_entries = old,
                None => root = None,
            }
        }
        let root = root.unwrap_or_else(|| {
            let prefix = if hides_inputs { OUTPUT_VIEW_PREFIX } else { VIEW_PREFIX };
            listings.new_inode_count += 1 + name.to_staged_path().iter().count();
            directory.join(generate_unique_name(&format!("{prefix}{worker_index}")))
        });
        let view = get_view(&root);
        let result = create_private_directories(&view)
            .and_then(|()| entries.map_or(Ok(0), |it| write_entries(&view, &old_entries, &it)));
        listings.request_times.insert(root.clone(), Instant::now());
        listings.requested_roots.insert(self.journal_writer.process_id, root.clone());
        listings.current_roots.extend((!is_private).then_some((key, root)));
        listings.new_inode_count += result.context("create the entries of", &view)?;
        self.record_held_directory(&view, name).map(|()| view)
    }

    /// Call it at the end of a round, in which no rank of an earlier generation uses files.
    pub fn release_views(&mut self) -> Result<()> {
        let (parent, directory) = (&self.directory.local_staging, self.get_views_path());
        for name in read_entries(parent)?.unwrap_or_default().keys() {
            let path = parent.join(name);
            if path != directory {
                fs::remove_dir_all(&path).context("remove", &path)?;
            }
        }
        self.listings.release_roots(&directory)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_expired_views_without_a_holder_are_removed() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = temporary_directory.path().canonicalize().unwrap();
        let mut listings = Listings::default();
        let views = [
            ("expired", RETENTION_TIME, true, false),
            ("held", RETENTION_TIME, true, true),
            ("requested", SUPERSEDED_RETENTION_TIME, true, true),
            ("superseded", SUPERSEDED_RETENTION_TIME, false, false),
        ];
        for (process_id, (name, age, is_requested, _)) in (0..).zip(views) {
            fs::create_dir_all(directory.join(name).join("view")).unwrap();
            listings.request_times.insert(directory.join(name), Instant::now() - age);
            listings
                .requested_roots
                .extend(is_requested.then(|| (process_id, directory.join(name))));
        }
        let _holder = File::open(directory.join("held/view")).unwrap();
        listings.release_roots(&directory).unwrap();
        for (name, .., is_kept) in views {
            assert_eq!(directory.join(name).exists(), is_kept, "{name}");
        }
    }
}
