//! Ends the job before it writes a file that a rename from an unstaged directory has separated from its other hard
//! links. The staged name has a copy, so the write would reach only some of the names, unless `copied_links` can give
//! them a holder.
//!
//! ```text
//! split-links/INODE/staged/KEY      a link to each staged name that the copy has had; INODE is its identity
//!     unstaged/KEY                  a link to each remaining name, or to a number for each that was not found yet
//!     original/KEY                  identifies the file that has those names
//! ```
//!
//! A rollback changes no marker. A staged name counts only while it has that identity, and the repeated steps have
//! already passed the check of an unstaged name that they remove.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use respare_coding::compute_checksum;
use respare_output_client::open_files::HIDDEN_DIRECTORY;
use respare_output_client::protocol::{PathCall, Reply};
use respare_publisher::directory::{
    find_metadata, list_directory, read_marker, remove_file_if_present, remove_tree_if_present,
};
use respare_publisher::error::{OutputError, Result};
use respare_publisher::name::OutputName;
use respare_publisher::other_writers::has_writer;
use walkdir::WalkDir;

use crate::append_log::may_open_input;
use crate::location::{LocatedCall, Location};
use crate::path_calls::is_write_open;
use crate::temporary::is_restored_file;
use crate::workspace::Workspace;

const SPLIT_LINKS_DIRECTORY: &str = "split-links";
const STAGED_NAME: &str = "staged";
const UNSTAGED_NAME: &str = "unstaged";
const ORIGINAL_NAME: &str = "original";
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);

pub struct SplitLink {
    name: OutputName,
    other_names: Vec<PathBuf>,
    original_id: PathBuf,
}

/// Returns a marker's value for `file`. Its creation time tells it from a later file with its inode number.
fn format_file_id(file: &fs::Metadata) -> PathBuf {
    let age = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    format!("{}-{}-{}", file.dev(), file.ino(), age.unwrap_or_default().as_nanos()).into()
}

/// Returns the marker of `location` in the directory `group`, and its value.
fn get_marker<'a>(group: &Path, location: &'a Location) -> (PathBuf, &'a Path) {
    let (kind, path) = match location {
        Location::Staged { name, .. } => (STAGED_NAME, name.as_path()),
        Location::Unstaged(path, _) => (UNSTAGED_NAME, &**path),
    };
    (get_marker_path(group, kind, path), path)
}

fn get_marker_path(group: &Path, kind: &str, path: &Path) -> PathBuf {
    group.join(kind).join(format!("{:016x}", compute_checksum(path.as_os_str().as_bytes())))
}

/// Lists the other names of `file` in the directory of `path` and below it. A number stands for each that is elsewhere.
fn search_other_names(path: &Path, file: &fs::Metadata) -> Vec<PathBuf> {
    let (deadline, name_count) = (Instant::now() + SEARCH_TIMEOUT, file.nlink() as usize - 1);
    let parent = path.parent().unwrap_or(path);
    let walks = [1, usize::MAX].into_iter().zip([1, 2]).flat_map(|(max_depth, min_depth)| {
        let walk = WalkDir::new(parent).min_depth(min_depth).max_depth(max_depth);
        walk.same_file_system(true)
            .into_iter()
            .filter_entry(|it| it.file_name() != HIDDEN_DIRECTORY)
    });
    let entries = walks.take_while(|_| Instant::now() < deadline).flatten();
    let is_link = |other: fs::Metadata| (other.dev(), other.ino()) == (file.dev(), file.ino());
    let links = entries.filter(|it| it.path() != path && it.metadata().is_ok_and(is_link));
    let mut names = Vec::from_iter(links.take(name_count).map(walkdir::DirEntry::into_path));
    names.extend((names.len()..name_count).map(|index| index.to_string().into()));
    names
}

impl Workspace {
    /// Returns whether a rename of `source` to a staged name must copy it. A write to the working copy would reach the
    /// other links at once. An open descriptor must stay with it, unless that could change the user's files under
    /// `respare verify`.
    pub fn needs_import_copy(&self, source: &Path) -> bool {
        source.symlink_metadata().is_ok_and(|it| it.is_file() && it.nlink() > 1)
            && (self.is_capturing() || has_writer(source) != Some(true))
    }

    /// Runs before a rank makes `call`. Returns the reply to an open that may only read such a file.
    pub fn check_split_links(
        &mut self,
        call: &PathCall,
        located @ LocatedCall { source, target }: &LocatedCall,
        may_use_files: bool,
    ) -> Result<Option<Reply>> {
        self.check_copied_link_call(call, located, may_use_files)?;
        let is_write = match *call {
            PathCall::Open { flags, .. } => {
                is_write_open(flags as i32) && flags as i32 & libc::O_EXCL == 0
            }
            PathCall::ChangeInput { .. } => true,
            _ => false,
        };
        let is_unstaged = target.location.get_name().is_none();
        let is_relevant = is_write && (is_unstaged || target.entry.is_some())
            || matches!(call, PathCall::Rename { .. })
            || is_unstaged && matches!(call, PathCall::RemoveFile { .. });
        if !is_relevant {
            return Ok(None);
        }
        let directory = self.directory.staging.join(SPLIT_LINKS_DIRECTORY);
        for group in list_directory(&directory)? {
            if is_write || may_use_files {
                for end in source.iter().chain([target]) {
                    self.record_found_name(&group, &end.location, may_use_files)?;
                }
            }
            let (marker, path) = get_marker(&group, &target.location);
            if !is_write {
                self.follow_name_change(
                    &group,
                    source.as_ref().map(|it| &it.location),
                    &target.location,
                )?;
            } else if read_marker(&marker)?.is_some()
                && !self.has_link_mirrors(&target.location)?
                && let Some(name) = self.find_split_copy(&group, &target.location, may_use_files)?
            {
                if may_open_input(call) {
                    let path = target.entry.as_ref().map_or(path, |entry| &entry.path);
                    return Ok(Some(Reply::ReadOnlyPath(path.as_os_str().as_bytes().into())));
                }
                return Err(OutputError::Unprotected(format!(
                    "the program writes {}, but has separated that file from a hard link by renaming one name from \
                     an unstaged directory to \"{name}\", so the other name would miss the write; remove the \
                     unstaged names first, or keep all of them in the launch directory",
                    path.display()
                )));
            }
        }
        Ok(None)
    }

    /// Returns the link that `call` separates from others if it succeeds.
    pub fn find_split_link(&self, call: &PathCall, located: &LocatedCall) -> Option<SplitLink> {
        let (PathCall::Rename { .. }, Location::Unstaged(path, _)) =
            (call, &located.source.as_ref()?.location)
        else {
            return None;
        };
        // A file that is renamed without a copy is separated once its working copy is evicted.
        let file = path.symlink_metadata().ok().filter(|it| it.is_file() && it.nlink() > 1)?;
        let name = located.target.location.get_name()?;
        let other_names = search_other_names(path, &file);
        Some(SplitLink { name: name.clone(), other_names, original_id: format_file_id(&file) })
    }

    /// Runs after the rename.
    pub fn record_split_link(
        &self,
        SplitLink { name, other_names, original_id }: &SplitLink,
    ) -> Result<()> {
        let inode = self.assign_identity(name)?.inode;
        let group = self.directory.staging.join(SPLIT_LINKS_DIRECTORY).join(inode.to_string());
        self.create_marker(&get_marker_path(&group, ORIGINAL_NAME, original_id), original_id)?;
        for path in other_names {
            self.create_marker(&get_marker_path(&group, UNSTAGED_NAME, path), path)?;
        }
        self.record_moved_link(name, other_names.iter().filter(|path| path.is_absolute()))?;
        self.create_marker(&get_marker_path(&group, STAGED_NAME, name.as_path()), name.as_path())
    }

    /// Runs before the rename of a directory moves its file `source` to `target`.
    pub fn follow_split_link(&self, source: &OutputName, target: &OutputName) -> Result<()> {
        let directory = self.directory.staging.join(SPLIT_LINKS_DIRECTORY);
        if find_metadata(&directory)?.is_none() {
            return Ok(());
        }
        let group = directory.join(self.assign_identity(source)?.inode.to_string());
        let get_path = |name: &OutputName| get_marker_path(&group, STAGED_NAME, name.as_path());
        match read_marker(&get_path(source))? {
            Some(_) => self.create_marker(&get_path(target), target.as_path()),
            None => Ok(()),
        }
    }

    /// Adds `location` to `group` if it is a name of the original that the search has missed, or a later one.
    fn record_found_name(
        &self,
        group: &Path,
        location: &Location,
        may_use_files: bool,
    ) -> Result<()> {
        let Location::Unstaged(path, _) = location else { return Ok(()) };
        let Ok(file) = path.symlink_metadata() else { return Ok(()) };
        let marker = get_marker_path(group, UNSTAGED_NAME, path);
        // After a rollback, the original can have its first name again, and no copy.
        if read_marker(&get_marker_path(group, ORIGINAL_NAME, &format_file_id(&file)))?.is_none()
            || read_marker(&marker)?.is_some()
            || self.find_split_copy(group, location, may_use_files)?.is_none()
        {
            return Ok(());
        }
        self.create_marker(&marker, path)?;
        for other in list_directory(&group.join(UNSTAGED_NAME))? {
            if read_marker(&other)?.is_some_and(|name| name.is_relative()) {
                remove_file_if_present(&other)?;
                break;
            }
        }
        Ok(())
    }

    /// Runs before the removal of `target`, or the rename of `source` to it.
    fn follow_name_change(
        &self,
        group: &Path,
        source: Option<&Location>,
        target: &Location,
    ) -> Result<()> {
        // An image installs the content that the file had at the cut.
        if matches!(source, Some(Location::Unstaged(path, _)) if is_restored_file(path)) {
            return Ok(());
        }
        let (marker, path) = get_marker(group, target);
        let source_marker = source.map(|source| get_marker(group, source).0);
        let is_member = source_marker.as_deref().map(read_marker).transpose()?.flatten().is_some();
        if is_member {
            self.create_marker(&marker, path)?;
            // If that was an unstaged name, both are staged now, and still separate.
            if target.get_name().is_some() && source.is_some_and(|it| it.get_name().is_none()) {
                self.create_marker(&get_marker_path(group, UNSTAGED_NAME, "/".as_ref()), "/")?;
            }
        }
        let (removed_location, removed_marker) = match source.zip(source_marker) {
            Some(removed) if is_member => removed,
            _ => (target, marker),
        };
        if removed_location.get_name().is_none() && read_marker(&removed_marker)?.is_some() {
            remove_file_if_present(&removed_marker)?;
            if list_directory(&group.join(UNSTAGED_NAME))?.is_empty() {
                remove_tree_if_present(group)?;
            }
        }
        Ok(())
    }

    /// Returns a name that the copy of `group` has now. If `location` is staged, no other name counts.
    fn find_split_copy(
        &self,
        group: &Path,
        location: &Location,
        may_use_files: bool,
    ) -> Result<Option<OutputName>> {
        if !may_use_files {
            return Err(OutputError::Frozen);
        }
        for marker in list_directory(&group.join(STAGED_NAME))? {
            if let Some(name) = read_marker(&marker)?.and_then(|it| OutputName::from_path(&it))
                && location.get_name().is_none_or(|other| *other == name)
                && self.find_entry(&name)?.is_some()
                && group.ends_with(self.assign_identity(&name)?.inode.to_string())
            {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }
}
