//! Seals a closed working copy with a hard link, so that its bytes are written once.
//!
//! The working copy, the sealed file and later the published file are then one inode. Its number is in
//! the marker `KEY.sealed`, and the next call that uses the working copy first replaces it with a copy.
//! If no call comes first, the publisher removes the working copy; see [`respare_publisher::working_copies`].

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use respare_publisher::directory::{read_marker, read_number_marker, remove_file_if_present};
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result};
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::working_copies::{CLAIM_SUFFIX, PROGRAM_CLAIM, PUBLISHER_CLAIM};

use crate::read_only_directories::replace_working_copy;
use crate::workspace::{Entry, Layer, Workspace};

const SEALED_SUFFIX: &str = "sealed";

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
        remove_file_if_present(&self.get_marker_path(name, SEALED_SUFFIX))?;
        remove_file_if_present(&self.get_marker_path(name, CLAIM_SUFFIX))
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
        if entry.layer != Layer::Staged || !entry.metadata.is_file() || entry.metadata.nlink() <= 1
        {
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

    /// Gives `name` an inode of its own if `entry` is sealed, and returns whether it was. The new file
    /// is empty unless `keeps_content`.
    pub fn detach_sealed_copy(
        &self,
        name: &OutputName,
        entry: &Entry,
        keeps_content: bool,
    ) -> Result<bool> {
        if !self.is_sealed_copy(name, entry)? {
            return Ok(false);
        }
        self.save_parent_times(name)?;
        self.run_with_lock(&self.get_marker_path(name, "detaching"), || {
            match self.find_staged(name)? {
                Some(entry) if self.is_sealed_copy(name, &entry)? => replace_working_copy(
                    &self.create_temporary_copy(&entry.path, &entry, keeps_content)?,
                    &entry.path,
                ),
                _ => Ok(()),
            }
        })?;
        Ok(true)
    }
}
