//! Passes the writes to a file in an unprotected directory, a *source*, on to the staged links that the program has
//! made of it. No rollback undoes those writes and other processes can make them, so a source is no member of the
//! group, and is not compared with it. A link that is open, or that has a change of its own, is skipped.
//!
//! ```text
//! copied-links/sources/ID/path          the last known path of the source with that ID
//! copied-links/sources/ID/group-G       each group that follows it
//! copied-links/written-sources/ID       the program has opened it for writing, so each seal updates its links
//! copied-links/group-G.source           ID
//! copied-links/group-G.copies/STATE     each state that a link has got from its source, with the source's `ctime`
//! ```

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use respare_coding::compute_checksum;
use respare_output_client::protocol::PathCall;
use respare_publisher::directory::{
    find_metadata, list_directory, read_marker, remove_file_if_present,
};
use respare_publisher::directory_inodes::read_file_handle;
use respare_publisher::error::{OutputError, Result};

use super::holders::{format_state, have_equal_content, repeat_while_locked};
use super::{Member, NamedFile};
use crate::hard_links::is_file_change;
use crate::held_orphans::is_open_for_writing;
use crate::location::{LocatedCall, Location, ResolvedPath};
use crate::name_locks::hold_name_lock;
use crate::path_status::is_absent;
use crate::workspace::Workspace;

const SOURCES_DIRECTORY: &str = "sources";
const WRITTEN_SOURCES_DIRECTORY: &str = "written-sources";
const PATH_NAME: &str = "path";
const SOURCE_EXTENSION: &str = "source";
const COPIES_EXTENSION: &str = "copies";
const UNKNOWN_TIME: &str = "unknown";

fn get_copy_marker_path(group: &Path, link: &NamedFile) -> PathBuf {
    group.with_extension(COPIES_EXTENSION).join(format_state(&link.metadata))
}

fn format_change_time(source: &NamedFile) -> PathBuf {
    format!("{}.{}", source.metadata.ctime(), source.metadata.ctime_nsec()).into()
}

/// Returns whether `link` has an earlier content of `source`, or may have one.
fn is_outdated(group: &Path, link: &NamedFile, source: &NamedFile) -> Result<bool> {
    let value = read_marker(&get_copy_marker_path(group, link))?;
    Ok(value.is_some_and(|value| value != format_change_time(source)))
}

/// An unreachable file has no writes to follow. Nor has one that cannot be told from a later file with its inode
/// number: the links are copies, so they do not keep that number in use.
fn find_unprotected_file(path: &Path) -> Option<NamedFile> {
    let file = NamedFile::from_unstaged_path(path, path.symlink_metadata().ok()?)?;
    // libfuse's handles are valid only on one host. Two files can have one birth time, within a tick of the clock.
    let is_on_fuse = rustix::fs::statfs(path).ok()?.f_type == libc::FUSE_SUPER_MAGIC;
    match read_file_handle(path).ok().filter(|_| !is_on_fuse) {
        Some(handle) => Some(NamedFile { id: file.id ^ compute_checksum(&handle), ..file }),
        None => file.metadata.created().is_ok_and(|time| time > UNIX_EPOCH).then_some(file),
    }
}

fn is_present(path: &ResolvedPath) -> bool {
    match &path.location {
        Location::Staged { .. } => path.entry.is_some(),
        Location::Unstaged(path, _) => !is_absent(path),
    }
}

impl Workspace {
    fn get_source_directory(&self, id: &Path) -> PathBuf {
        self.get_copied_links_path().join(SOURCES_DIRECTORY).join(id)
    }

    fn has_unprotected_sources(&self) -> Result<bool> {
        Ok(find_metadata(&self.get_copied_links_path().join(SOURCES_DIRECTORY))?.is_some())
    }

    /// Returns the regular file at `location`, if that is in a directory that the user has exempted.
    fn find_exempt_file(&self, location: &Location) -> Option<NamedFile> {
        let directories = &self.unstaged_directories;
        let path = directories.find_user_path(location)?;
        directories.find_saved_path(location).is_none().then(|| find_unprotected_file(path))?
    }

    fn find_source(&self, id: &Path) -> Result<Option<NamedFile>> {
        let path = read_marker(&self.get_source_directory(id).join(PATH_NAME))?;
        let file = path.as_deref().and_then(find_unprotected_file);
        Ok(file.filter(|file| Path::new(&file.id.to_string()) == id))
    }

    fn mark_written_source(&self, id: &Path) -> Result<()> {
        let marker = self.get_copied_links_path().join(WRITTEN_SOURCES_DIRECTORY).join(id);
        self.create_marker(&marker, id)
    }

    /// Records that the program has made the staged `target` a link to the unstaged `source`.
    pub(super) fn record_source_link(&self, source: &Location, target: &Location) -> Result<()> {
        let Some(source) = self.find_exempt_file(source) else { return Ok(()) };
        let Some(link) = self.find_named_file(target)? else { return Ok(()) };
        let (id, group) = (PathBuf::from(source.id.to_string()), self.generate_group_path());
        self.add_member(&group, &link)?;
        self.create_marker(&group.with_extension(SOURCE_EXTENSION), &id)?;
        // The source can have changed during the copy, so the first update compares the content.
        self.create_marker(&get_copy_marker_path(&group, &link), UNKNOWN_TIME)?;
        let directory = self.get_source_directory(&id);
        self.swap_marker(&directory.join(PATH_NAME), &source.path)?;
        self.create_marker(&directory.join(group.file_name().unwrap_or_default()), &id)?;
        match is_open_for_writing(&source.path, &[self.journal_writer.process_id])? {
            true => self.mark_written_source(&id),
            false => Ok(()),
        }
    }

    /// Returns whether it has replaced `link`.
    fn update_source_link(
        &mut self,
        group: &Path,
        link: &NamedFile,
        source: &NamedFile,
    ) -> Result<bool> {
        self.refresh_entry(&link.name, self.find_current_entry(&link.name)?.as_ref(), true)?;
        let link = self.find_marked_member(&group.join(link.get_marker_name()))?;
        let Some(mut link) = link else { return Ok(false) };
        if !is_outdated(group, &link, source)?
            || self.is_member_open(&link)?
            || self.find_linked_file(&link.name, &link.to_entry())?.is_some()
        {
            return Ok(false);
        }
        // A second write in the same tick of the file system's clock leaves the time as it is. The marker reads that clock.
        let marker = get_copy_marker_path(group, &link);
        self.swap_marker(&marker, UNKNOWN_TIME.as_ref())?;
        let read_time = find_metadata(&marker)?.map(|it| (it.ctime(), it.ctime_nsec()));
        let is_settled = read_time > Some((source.metadata.ctime(), source.metadata.ctime_nsec()));
        let is_equal = format_state(&link.metadata) == format_state(&source.metadata)
            && have_equal_content(source, &link)?;
        if !is_equal {
            link.metadata = self.replace_mirror(group, source, &link)?;
        }
        let value = if is_settled { format_change_time(source) } else { UNKNOWN_TIME.into() };
        self.swap_marker(&get_copy_marker_path(group, &link), &value).map(|()| !is_equal)
    }

    /// Returns whether it has replaced a link of `group`.
    fn update_source_group(&mut self, group: &Path, source: &NamedFile) -> Result<bool> {
        let mut is_changed = false;
        for Member { file, .. } in self.list_members(group)? {
            if file.layer.is_some() && is_outdated(group, &file, source)? {
                let update = |this: &mut &mut Self| this.update_source_link(group, &file, source);
                is_changed |= match hold_name_lock(&mut *self, &file.name, update) {
                    // Another process can remove the source, or make it unreadable.
                    Err(error)
                        if matches!(
                            error.get_io_kind(),
                            Some(ErrorKind::NotFound | ErrorKind::PermissionDenied)
                        ) =>
                    {
                        false
                    }
                    result => result?,
                };
            }
        }
        Ok(is_changed)
    }

    fn update_source_groups(&mut self, id: &Path, source: &NamedFile) -> Result<()> {
        for marker in list_directory(&self.get_source_directory(id))? {
            if let Some(name) = marker.file_name().filter(|&name| name != PATH_NAME) {
                self.update_source_group(&self.get_copied_links_path().join(name), source)?;
            }
        }
        Ok(())
    }

    /// Runs before `call` uses a staged link. Returns whether the call must be located again.
    pub fn refresh_source_links(&mut self, call: &PathCall, located: &LocatedCall) -> Result<bool> {
        let used = located.source.as_ref().or(is_file_change(call).map(|_| &located.target));
        let used = used.filter(|it| it.entry.as_ref().is_some_and(|it| it.metadata.is_file()));
        if let Some(name) = used.and_then(|it| it.location.get_name())
            && self.has_unprotected_sources()?
            && let Some(Member { group, .. }) = self.find_member(self.find_staged_file(name)?)?
            && let Some(id) = read_marker(&group.with_extension(SOURCE_EXTENSION))?
            && let Some(source) = self.find_source(&id)?
        {
            return self.update_source_group(&group, &source);
        }
        Ok(false)
    }

    /// Runs before a rank makes `call`, which can change, rename or remove a source.
    pub(super) fn check_source_call(
        &mut self,
        call: &PathCall,
        LocatedCall { source, target }: &LocatedCall,
        may_use_files: bool,
    ) -> Result<()> {
        let is_name_change = matches!(call, PathCall::Rename { .. } | PathCall::RemoveFile { .. });
        if !is_name_change && is_file_change(call) != Some(true) {
            return Ok(());
        }
        let flags = if let PathCall::Rename { flags, .. } = call { *flags } else { 0 };
        // The kernel refuses such a rename, which `mv` tries first.
        if source.as_ref().is_some_and(|source| !is_present(source))
            || flags & libc::RENAME_NOREPLACE != 0 && is_present(target)
        {
            return Ok(());
        }
        let get_path = |location| self.unstaged_directories.find_user_path(location);
        let is_renamed_to_itself =
            source.as_ref().is_some_and(|it| get_path(&it.location) == get_path(&target.location));
        let moved = source.iter().map(|it| (&it.location, Some(&target.location)));
        for (location, new_location) in moved.chain([(&target.location, None)]) {
            let Some(file) = self.find_exempt_file(location) else { continue };
            let id = PathBuf::from(file.id.to_string());
            let path_marker = self.get_source_directory(&id).join(PATH_NAME);
            if read_marker(&path_marker)?.is_none() {
                continue;
            } else if !may_use_files {
                return Err(OutputError::Frozen);
            } else if !is_name_change {
                self.swap_marker(&path_marker, &file.path)?;
                self.mark_written_source(&id)?;
            } else if !self.initialization.is_repeating {
                self.update_source_groups(&id, &file)?;
                if let Some(Location::Unstaged(path, _)) = new_location {
                    self.swap_marker(&path_marker, path)?;
                } else if file.metadata.nlink() == 1 && !is_renamed_to_itself {
                    let markers = list_directory(&self.get_source_directory(&id))?;
                    markers.iter().try_for_each(|marker| remove_file_if_present(marker))?;
                }
            }
        }
        Ok(())
    }

    /// Runs before this worker lists its names for a seal. The ranks of another worker can still write, so all do it.
    pub(super) fn update_written_sources(&mut self) -> Result<()> {
        for marker in list_directory(&self.get_copied_links_path().join(WRITTEN_SOURCES_DIRECTORY))?
        {
            let id = Path::new(marker.file_name().unwrap_or_default());
            match self.find_source(id)? {
                Some(source) => repeat_while_locked(|| self.update_source_groups(id, &source))?,
                None => remove_file_if_present(&marker)?,
            }
        }
        Ok(())
    }
}
