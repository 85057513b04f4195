//! Gives the names of a published file with several hard links one working copy, that of its *holder*.
//! `linked_writes` publishes the copy if the program renames or removes the holder.
//!
//! | Marker in the generation's directory | Value |
//! |---|---|
//! | `linked/INODE` | The last holder of the published file with that number. |
//! | `markers/KEY.linked` | `INODE`. The name is the holder, or has a copy only because it was renamed. |

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use respare_output_client::protocol::PathCall;
use respare_publisher::directory::{read_marker, read_number_marker, remove_file_if_present};
use respare_publisher::error::{OutputError, Result};
use respare_publisher::name::OutputName;

use crate::linked_inputs::find_changed_link;
use crate::location::{Location, ResolvedPath};
use crate::name_locks::hold_lock;
use crate::path_calls::is_write_open;
use crate::workspace::{Entry, Layer, Workspace};

pub const LINKED_NAME: &str = "linked";

/// Returns whether `call` can change its file, or `None` if it concerns only the name.
pub fn is_file_change(call: &PathCall) -> Option<bool> {
    match *call {
        PathCall::Open { flags, .. } if flags as i32 & libc::O_EXCL == 0 => {
            Some(is_write_open(flags as i32))
        }
        PathCall::ChangeAttributes { .. } => Some(true),
        PathCall::Inspect { .. } => Some(false),
        _ => None,
    }
}

impl Entry {
    pub fn is_same_file(&self, other: &Self) -> bool {
        (self.metadata.dev(), self.metadata.ino()) == (other.metadata.dev(), other.metadata.ino())
    }
}

impl Workspace {
    pub fn get_holder_path(&self, inode: u64) -> PathBuf {
        self.root.join(LINKED_NAME).join(inode.to_string())
    }

    pub fn read_last_holder(&self, inode: u64) -> Result<Option<OutputName>> {
        Ok(read_marker(&self.get_holder_path(inode))?.as_deref().and_then(OutputName::from_path))
    }

    fn read_linked_inode(&self, name: &OutputName) -> Result<Option<u64>> {
        read_number_marker(&self.get_marker_path(name, LINKED_NAME))
    }

    pub fn write_link_markers(&self, name: &OutputName, inode: u64, is_holder: bool) -> Result<()> {
        self.write_text_marker(name, LINKED_NAME, &inode.to_string())?;
        match is_holder {
            true => self.swap_marker(&self.get_holder_path(inode), name.as_path()),
            false => Ok(()),
        }
    }

    pub fn remove_link_marker(&self, name: &OutputName) -> Result<()> {
        remove_file_if_present(&self.get_marker_path(name, LINKED_NAME))
    }

    /// Returns the published file with `inode`, of which `name` has the marker.
    fn find_marked_file(&self, name: &OutputName, inode: u64) -> Result<Option<Entry>> {
        match self.find_published(name)?.filter(|file| file.metadata.ino() == inode) {
            Some(file) => Ok(Some(file).filter(|file| file.metadata.nlink() > 1)),
            None => self.find_private_link(inode),
        }
    }

    /// Returns the published file with several links for which `entry`, that of `name`, stands.
    pub fn find_linked_file(&self, name: &OutputName, entry: &Entry) -> Result<Option<Entry>> {
        match entry.layer {
            _ if !entry.metadata.is_file() => Ok(None),
            Layer::Input => Ok(None),
            // A repeated initialization sees a preserved version.
            Layer::Published if entry.path != self.directory.get_published_path(name) => Ok(None),
            Layer::Published => Ok((entry.metadata.nlink() > 1).then(|| entry.clone())),
            Layer::Staged => match self.read_linked_inode(name)? {
                Some(inode) => self.find_marked_file(name, inode),
                None => Ok(None),
            },
        }
    }

    /// Returns the holder of the published `file`. Another node may still be making its working copy.
    pub fn find_holder(&self, file: &Entry) -> Result<Option<OutputName>> {
        let inode = file.metadata.ino();
        let Some(name) = self.read_last_holder(inode)? else { return Ok(None) };
        let is_holder = self.read_linked_inode(&name)? == Some(inode)
            && self.find_marked_file(&name, inode)?.is_some_and(|other| other.is_same_file(file));
        Ok(is_holder.then_some(name))
    }

    /// Redirects `target`, that of `call`, to the holder of its file.
    pub fn follow_hard_link(&self, call: &PathCall, target: &mut ResolvedPath) -> Result<()> {
        let (Some(is_change), Location::Staged { name, .. }, Some(entry)) =
            (is_file_change(call), &mut target.location, &mut target.entry)
        else {
            return Ok(());
        };
        if let Some(link) = find_changed_link(self, name, entry, is_change)? {
            (*name, *entry) = link;
        } else if let Some(file) = self.find_linked_file(name, entry)?
            && let Some(holder) = self.find_holder(&file)?.filter(|holder| holder != name)
            && let Some(copy) = self.find_entry(&holder)?
            && (copy.layer == Layer::Staged
                || entry.layer == Layer::Staged
                || is_change
                || self.is_own_output(entry)?)
        {
            (*name, *entry) = (holder, copy);
        }
        Ok(())
    }

    /// Returns the entry that has the current content of `entry`, that of `name`.
    pub fn find_linked_content(&self, name: &OutputName, entry: Entry) -> Result<Entry> {
        let Some(file) = self.find_linked_file(name, &entry)? else { return Ok(entry) };
        let content = match self.find_holder(&file)? {
            Some(holder) => self.find_entry(&holder)?,
            None => self.find_orphan_copy(&file)?,
        };
        Ok(content.unwrap_or(file))
    }

    /// Makes `name` the holder of the published `file`, unless that has another. Returns whether it is.
    fn claim_linked_file(&self, name: &OutputName, file: &Entry) -> Result<bool> {
        let inode = file.metadata.ino();
        if self.find_holder(file)?.is_none() {
            let lock = self.get_holder_path(inode).with_extension("lock");
            self.run_with_lock(&lock, || match self.find_holder(file)? {
                Some(_) => Ok(()),
                None => self.write_link_markers(name, inode, true),
            })?;
        }
        Ok(self.find_holder(file)?.as_ref() == Some(name))
    }

    /// Makes `name` a holder if `call` needs a working copy of `entry`. Returns whether it has a new entry.
    pub fn prepare_linked_call(
        &mut self,
        call: &PathCall,
        name: &OutputName,
        entry: &Entry,
    ) -> Result<bool> {
        let Some(is_change) = is_file_change(call) else { return Ok(false) };
        let Some(file) = self.find_linked_file(name, entry)? else { return Ok(false) };
        if self.find_holder(&file)?.as_ref() == Some(name) {
            return Ok(false);
        }
        if entry.layer == Layer::Staged || self.find_orphan_copy(&file)?.is_some() {
            let lock = self.get_holder_path(file.metadata.ino()).with_extension("lock");
            return hold_lock(self, &lock, |this| match this.find_holder(&file)? {
                Some(_) => Err(OutputError::Locked),
                None => this.adopt_linked_file(name, &file).map(|()| true),
            });
        }
        let needs_copy =
            is_change || matches!(call, PathCall::Open { .. }) && self.is_own_output(entry)?;
        // The repeated call is redirected to the name that another node has just made the holder.
        match needs_copy && !self.claim_linked_file(name, &file)? {
            true => Err(OutputError::Locked),
            false => Ok(false),
        }
    }

    /// Like [`Self::copy_up`], for a name that is about to be renamed. With `may_share`, the result can
    /// be a shared copy; see `sealed_copies`.
    pub fn copy_up_for_rename(
        &self,
        name: &OutputName,
        entry: &Entry,
        may_share: bool,
    ) -> Result<PathBuf> {
        if may_share && self.share_renamed_file(name, entry)? {
            return Ok(self.get_staged_path(name));
        }
        let file = self.find_linked_file(name, entry)?.filter(|_| entry.layer != Layer::Staged);
        if let Some(file) = file
            && (self.find_orphan_copy(&file)?.is_some() || !self.claim_linked_file(name, &file)?)
        {
            self.write_link_markers(name, file.metadata.ino(), false)?;
        }
        self.copy_up(name, entry, true)
    }

    /// Returns whether `left` and `right` are links to one published file, or unpublished links of the job.
    pub fn are_hard_links(&self, left: &OutputName, right: &OutputName) -> Result<bool> {
        if self.are_unpublished_links(left, right)? {
            return Ok(true);
        }
        let find_file = |name| {
            self.find_entry(name)?.map_or(Ok(None), |entry| self.find_linked_file(name, &entry))
        };
        let Some(file) = find_file(left)? else { return Ok(false) };
        Ok(find_file(right)?.is_some_and(|other| other.is_same_file(&file)))
    }
}
