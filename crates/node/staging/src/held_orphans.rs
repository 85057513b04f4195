//! Publishes the writes through a descriptor whose name the program has removed to the file's other hard links.
//!
//! The working copy itself becomes the orphan of `linked_writes`, so the descriptor follows it. Each seal
//! publishes it for as long as a process holds it, and the marker `linked/INODE.held` exists for that time.

use std::ffi::OsStr;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_output_client::open_files::{ORPHAN_SUFFIX, list_writable_paths};
use respare_output_client::protocol::PathCall;
use respare_publisher::directory::{
    find_metadata, read_marker, remove_file_if_present, rename_path,
};
use respare_publisher::error::{OutputError, Result, refuse};
use respare_publisher::file_system::is_shareable;
use respare_publisher::other_writers::has_writer;

use crate::hard_links::LINKED_NAME;
use crate::readers::tolerate_exit;
use crate::workspace::{Entry, Workspace};

/// Returns whether one of `process_ids` can write `path`, or any other process that the kernel reveals.
pub fn is_open_for_writing(path: &Path, process_ids: &[u32]) -> Result<bool> {
    for &process_id in process_ids {
        let paths = tolerate_exit(list_writable_paths(process_id), process_id)?;
        if paths.iter().any(|other| other == path) {
            return Ok(true);
        }
    }
    Ok(has_writer(path) == Some(true))
}

impl Workspace {
    fn get_held_marker_path(&self, inode: u64) -> PathBuf {
        self.get_holder_path(inode).with_extension("held")
    }

    pub fn is_orphan_held(&self, inode: u64) -> Result<bool> {
        Ok(read_marker(&self.get_held_marker_path(inode))?.is_some())
    }

    fn record_held_orphan(&mut self, inode: u64) -> Result<()> {
        self.held_orphans.insert(inode);
        self.create_marker(&self.get_held_marker_path(inode), "held")
    }

    /// Returns whether a process may be able to write the working copy `copy`. A network file system reveals
    /// none, so the next round decides: it sees all local ranks, and refuses a holder on another node.
    pub fn can_hold_orphan(&self, copy: &Entry) -> Result<bool> {
        Ok(is_shareable(&copy.path)?
            || is_open_for_writing(&copy.path, &[self.journal_writer.process_id])?)
    }

    /// Makes `copy` the orphan of the file `inode`. The current call then removes `duplicate` instead.
    pub fn hold_orphan(&mut self, inode: u64, copy: &Entry, duplicate: &Path) -> Result<()> {
        self.record_held_orphan(inode)?;
        let path = self.find_orphan_path(inode)?;
        self.record_rename(copy.metadata.ino(), &path)?;
        rename_path(&copy.path, &path)?;
        rename_path(duplicate, &copy.path)
    }

    /// Lets the starting round seal the held orphans, for the last time if no process can write them.
    /// `process_ids` are those of the local ranks.
    pub fn mark_held_orphans(&mut self, process_ids: &[u32]) -> Result<()> {
        for inode in std::mem::take(&mut self.held_orphans) {
            let path = self.find_orphan_path(inode)?;
            if find_metadata(&path)?.is_some()
                && let Some(holder) = self.read_last_holder(inode)?
            {
                // The writes have no tickets, so they precede the other changes of the epoch.
                self.create_marker(&self.get_pending_path(inode), "0")?;
                self.accesses.entry(holder).or_default();
            }
            if is_open_for_writing(&path, process_ids)? {
                self.record_held_orphan(inode)?;
            } else {
                remove_file_if_present(&self.get_held_marker_path(inode))?;
            }
        }
        Ok(())
    }

    /// Returns the inode number in `path` if that is `STAGING/generation-G/linked/INODE.orphan`.
    fn parse_orphan_path(&self, path: &[u8]) -> Option<u64> {
        let path = Path::new(OsStr::from_bytes(path.strip_suffix(ORPHAN_SUFFIX.as_bytes())?));
        let mut components = self.directory.split_staging_path(path)?.1.iter();
        components.nth(1).filter(|name| *name == LINKED_NAME)?;
        components.as_path().to_str()?.parse().ok()
    }

    /// Redirects `call` if a restored rank makes it on an orphan of an earlier generation, or on a file
    /// that has lost its name since.
    pub fn redirect_orphan_path(
        &mut self,
        call: &PathCall,
        must_wait: bool,
    ) -> Result<Option<PathCall>> {
        let Some(inode) = self.parse_orphan_path(&call.get_path().0.path) else {
            let path = self.find_moved_file(&call.get_path().0.path, must_wait)?;
            return Ok(path.map(|path| replace_call_path(call, path)));
        };
        if must_wait {
            return Err(OutputError::Frozen);
        }
        let Some((name, file)) = self.follow_private_link(inode)? else {
            // The earlier generation's file has the writes that the rollback has discarded.
            return Err(refuse(libc::ESTALE));
        };
        let inode = file.metadata.ino();
        let mut path = self.find_orphan_path(inode)?;
        self.record_held_orphan(inode)?;
        self.run_with_lock(&self.get_holder_path(inode).with_extension("lock"), || {
            if let Some(holder) = self.find_holder(&file)? {
                path = self.get_staged_path(&holder);
            } else if find_metadata(&path)?.is_none() {
                self.directory.create_staging_parents(&path)?;
                self.replace_origin(&name, &file, &file.metadata)?;
                self.swap_marker(&self.get_holder_path(inode), name.as_path())?;
                rename_path(&self.create_temporary_copy(&path, &file, true)?, &path)?;
            }
            Ok(())
        })?;
        Ok(Some(replace_call_path(call, path)))
    }
}

fn replace_call_path(call: &PathCall, path: PathBuf) -> PathCall {
    let mut new_call = call.clone();
    new_call.iterate_paths_mut().next().expect("each call has a path").path =
        path.into_os_string().into_vec();
    new_call
}
