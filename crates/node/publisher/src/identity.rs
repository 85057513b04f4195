//! The inode number that the program sees for a name, while the kernel's changes with each copy.
//!
//! ```text
//! identities/inode-NUMBER    a path on the device whose inode NUMBER a published name shows, although
//!                            the kernel can now give it to another file
//! ```
//!
//! `identity/` of `respare-staging-preload` reads these markers, too. `identity_tables` has the identities
//! of the published names.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::directory::{OutputDirectory, find_metadata, read_marker, report_damage};
use crate::error::Result;
use crate::publishing_lock::PublishingLock;
use crate::record::Change;

const IDENTITIES_DIRECTORY: &str = "identities";
const INPUT_SUFFIX: &str = "-input";
/// Generated inode numbers have this bit, and 56 random ones.
const GENERATED_BIT: u64 = 1 << 62;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub inode: u64,
    /// Whether the file has the device of the launch directory, not that of the output directory.
    pub is_input: bool,
}

impl Identity {
    pub fn generate() -> Self {
        Self { inode: GENERATED_BIT | rand::random::<u64>() >> 8, is_input: false }
    }

    pub fn format_marker(self) -> PathBuf {
        format!("{}{}", self.inode, if self.is_input { INPUT_SUFFIX } else { "" }).into()
    }

    pub fn read_marker(path: &Path) -> Result<Option<Self>> {
        let Some(value) = read_marker(path)? else { return Ok(None) };
        let text = value.to_string_lossy();
        let inode = text.trim_end_matches(INPUT_SUFFIX).parse();
        let inode = inode.map_err(|_| report_damage(path, "expected an inode number"))?;
        Ok(Some(Self { inode, is_input: text.ends_with(INPUT_SUFFIX) }))
    }
}

impl OutputDirectory {
    pub fn get_inode_marker_path(&self, inode: u64) -> PathBuf {
        self.staging.join(IDENTITIES_DIRECTORY).join(format!("inode-{inode}"))
    }
}

/// Records the identities of `changes`. Until their files follow, working copies hide these names.
pub(crate) fn publish_identities(
    directory: &OutputDirectory,
    lock: &PublishingLock,
    changes: &[Change],
) -> Result<()> {
    lock.write_identities(changes.iter().map(|change| (&change.name, change.identity)))?;
    changes.iter().try_for_each(|change| reserve_inode(directory, lock, change))
}

/// Keeps other files from showing the inode number of a file that has existed before the job.
fn reserve_inode(
    directory: &OutputDirectory,
    lock: &PublishingLock,
    change: &Change,
) -> Result<()> {
    let is_original =
        |identity: &Identity| !identity.is_input && identity.inode & GENERATED_BIT == 0;
    let Some(Identity { inode, .. }) = change.identity.filter(is_original) else { return Ok(()) };
    let marker = directory.get_inode_marker_path(inode);
    let path = directory.get_published_path(&change.name);
    // A publisher never replaces a directory.
    if read_marker(&marker)?.is_some()
        || find_metadata(&path)?.is_some_and(|entry| entry.is_dir() && entry.ino() == inode)
    {
        return Ok(());
    }
    directory.create_staging_parents(&marker)?;
    lock.write_marker(&path, &marker)
}
