//! Seals a closed working copy with a hard link, so that its bytes are written once.
//!
//! The working copy, the sealed file and later the published file are then one inode. Its number is in
//! the marker `KEY.sealed`, and the next call that uses the working copy first replaces it with a copy.
//! If no call comes first, the publisher removes the working copy; see [`respare_publisher::working_copies`].
//!
//! The rename of a large file copies nothing either. The new name's working copy is a link of the sealed or
//! published file, whose number is in the marker `KEY.moved-link`. Both kinds are *shared copies*, which no
//! rank may get for writing.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use respare_publisher::directory::{
    is_absent, read_marker, read_number_marker, remove_file_if_present,
};
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result};
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::other_writers::has_writer;
use respare_publisher::working_copies::{CLAIM_SUFFIX, PROGRAM_CLAIM, PUBLISHER_CLAIM};

use crate::name_locks::hold_original;
use crate::read_only_directories::{change_staged_entry, replace_working_copy};
use crate::workspace::{Entry, Layer, Workspace};

const SEALED_SUFFIX: &str = "sealed";
const MOVED_LINK_SUFFIX: &str = "moved-link";

impl Entry {
    fn may_be_shared(&self) -> bool {
        self.layer == Layer::Staged && self.metadata.is_file() && self.metadata.nlink() > 1
    }
}

impl Workspace {
    /// Makes `sealed` a link to `entry`, the working copy of `name`, which no process has open.
    pub fn link_sealed_copy(&self, name: &OutputName, entry: &Entry, sealed: &Path) -> Result<()> {
        self.remove_sealed_marker(name)?;
        self.remove_renamed_marker(entry)?;
        self.create_marker(
            &self.get_marker_path(name, SEALED_SUFFIX),
            entry.metadata.ino().to_string(),
        )?;
        fs::hard_link(&entry.path, sealed)
            .tolerate(ErrorKind::AlreadyExists)
            .map(drop)
            .context("create", sealed)
    }

    pub fn remove_sealed_marker(&self, name: &OutputName) -> Result<()> {
        self.remove_sharing_markers(name)?;
        remove_file_if_present(&self.get_marker_path(name, CLAIM_SUFFIX))
    }

    /// Call it once `name` no longer has its shared copy.
    pub fn remove_sharing_markers(&self, name: &OutputName) -> Result<()> {
        remove_file_if_present(&self.get_marker_path(name, SEALED_SUFFIX))?;
        remove_file_if_present(&self.get_marker_path(name, MOVED_LINK_SUFFIX))
    }

    /// Gives `name`, which is about to be renamed, a shared copy of the large file `entry`. Returns `false` if
    /// it needs an inode of its own.
    pub fn share_renamed_file(&self, name: &OutputName, entry: &Entry) -> Result<bool> {
        let Entry { layer, path, metadata } = entry;
        if !metadata.is_file() || !self.is_large(metadata.len()) || self.initialization.is_repeating
        {
            return Ok(false);
        }
        let is_shareable = match layer {
            Layer::Staged => self.is_shared_copy(name, entry)?,
            Layer::Published => {
                *path == self.directory.get_published_path(name)
                    && metadata.uid() == rustix::process::geteuid().as_raw()
            }
            Layer::Input => false,
        };
        // The publisher lets an outside writer follow the rename, and compares the file for that.
        if !is_shareable
            || self.find_linked_file(name, entry)?.is_some()
            || has_writer(path) == Some(true)
        {
            return Ok(false);
        } else if *layer == Layer::Staged {
            return Ok(true);
        }
        hold_original(self, name, entry, |_| {
            self.prepare_working_copy(name, entry)?;
            self.mark_moved_link(name, entry)?;
            let copy = self.get_staged_path(name);
            // The file can be on another mount, or under another quota.
            if change_staged_entry(&copy, || fs::hard_link(path, &copy)).is_err()
                && is_absent(&copy)
            {
                return Ok(false);
            }
            // Another process can have replaced the file since it was found.
            match self.find_staged(name)? {
                Some(link) if link.metadata.ino() == metadata.ino() => Ok(true),
                _ => remove_file_if_present(&copy).and(Err(OutputError::Locked)),
            }
        })
    }

    /// Call it before the shared copy `entry` gets the name `name`.
    pub fn mark_moved_link(&self, name: &OutputName, entry: &Entry) -> Result<()> {
        self.write_text_marker(name, MOVED_LINK_SUFFIX, &entry.metadata.ino().to_string())
    }

    /// Returns whether `entry`, the working copy of `name`, has an inode that is or will be published.
    pub fn is_shared_copy(&self, name: &OutputName, entry: &Entry) -> Result<bool> {
        Ok(self.is_moved_link(name, entry)? || self.is_sealed_copy(name, entry)?)
    }

    fn is_moved_link(&self, name: &OutputName, entry: &Entry) -> Result<bool> {
        Ok(entry.may_be_shared()
            && read_number_marker(&self.get_marker_path(name, MOVED_LINK_SUFFIX))?
                == Some(entry.metadata.ino()))
    }

    /// Call it before a call uses `name`, for which it has found `entry`. It keeps the publisher from removing a
    /// sealed copy. If the publisher was first, it forgets that copy. Returns whether `entry` may be outdated.
    pub fn claim_sealed_copy(&self, name: &OutputName, entry: Option<&Entry>) -> Result<bool> {
        let marker = self.get_marker_path(name, CLAIM_SUFFIX);
        if entry.map_or(Ok(false), |entry| self.is_sealed_copy(name, entry))? {
            self.create_marker(&marker, PROGRAM_CLAIM)?;
        }
        let is_lost =
            || Ok(read_marker(&marker)?.is_some_and(|it| it == Path::new(PUBLISHER_CLAIM)));
        if !is_lost()? {
            // Another node can have forgotten the copy, and with it the claim, since `entry` was found.
            return Ok(entry.is_some_and(|it| it.layer == Layer::Staged && it.metadata.nlink() > 1));
        }
        self.run_locked(name, || match self.find_staged(name)? {
            // Another node was first.
            _ if !is_lost()? => Ok(()),
            Some(copy) if self.is_sealed_copy(name, &copy)? => Err(OutputError::Locked),
            Some(_) => self.remove_sealed_marker(name),
            // Other nodes use the name again once the claim is gone.
            None => {
                self.forget_origin(name)?;
                self.remove_link_marker(name)?;
                self.remove_identity(name)?;
                self.remove_sealed_marker(name)
            }
        })?;
        Ok(true)
    }

    pub fn is_sealed_copy(&self, name: &OutputName, entry: &Entry) -> Result<bool> {
        if !entry.may_be_shared() {
            return Ok(false);
        }
        let inode = read_number_marker(&self.get_marker_path(name, SEALED_SUFFIX))?;
        if inode.is_none() {
            // A successor may have removed this generation since `entry` was found. The caller's path
            // must then fail, although an NFS client has cached it.
            nfs::refresh_entry(&entry.path).context("inspect", &entry.path)?;
        }
        Ok(inode == Some(entry.metadata.ino()))
    }

    /// Gives `name` an inode of its own if `entry` is a shared copy, and returns whether it was. The new file
    /// can be empty unless `keeps_content`.
    pub fn detach_sealed_copy(
        &self,
        name: &OutputName,
        entry: &Entry,
        keeps_content: bool,
    ) -> Result<bool> {
        if !self.is_shared_copy(name, entry)? {
            return Ok(false);
        }
        self.save_parent_times(name)?;
        self.run_with_lock(&self.get_marker_path(name, "detaching"), || {
            let Some(entry) = self.find_staged(name)? else { return Ok(()) };
            if !self.is_shared_copy(name, &entry)? {
                return Ok(());
            }
            // No seal has the version that the rename has made, so the journal may have to save it.
            let keeps_content = keeps_content || self.is_moved_link(name, &entry)?;
            let copy = self.create_temporary_copy(&entry.path, &entry, keeps_content)?;
            self.inherit_original(&entry, &copy)?;
            replace_working_copy(&copy, &entry.path)
        })?;
        Ok(true)
    }
}
