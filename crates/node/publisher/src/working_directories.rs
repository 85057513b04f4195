//! Records the inode with which a rank's working directory is published, so that the rank can follow another
//! process's rename of it.
//!
//! An agent creates the marker `working-directories/KEY` when a rank enters an unpublished directory. The publisher
//! replaces its value with the id of the directory that it creates.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use crate::directory::{OutputDirectory, read_marker};
use crate::error::Result;
use crate::name::OutputName;
use crate::publishing_lock::PublishingLock;

pub const UNPUBLISHED_VALUE: &str = "unpublished";

/// Returns a number that is the same on all hosts. The creation time tells `entry` from a later one with its
/// inode number.
pub fn compute_entry_id(entry: &Metadata) -> u64 {
    let age = entry.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    entry.ino() ^ (age.unwrap_or_default().as_nanos() as u64).reverse_bits()
}

impl OutputDirectory {
    pub fn get_working_directory_marker_path(&self, name: &OutputName) -> PathBuf {
        self.staging.join("working-directories").join(name.compute_key())
    }
}

impl PublishingLock {
    /// Call it once the new directory `name` is published.
    pub(crate) fn record_working_directory(&self, name: &OutputName) -> Result<()> {
        let marker = self.directory.get_working_directory_marker_path(name);
        if read_marker(&marker)?.is_some()
            && let Some(entry) = self.directory.find_published_metadata(name)?
        {
            self.write_marker(compute_entry_id(&entry).to_string().as_ref(), &marker)?;
        }
        Ok(())
    }
}
