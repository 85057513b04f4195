//! Ends an agent's deferred release of a lock directly after the last step of its file, so that a reader which
//! does not wait finds that file unlocked at a later ready marker.
//!
//! The agent creates `deferred-locks/KEY` in the staging directory, with the epoch that completes the file. The
//! publisher renames it to `KEY.published`, which the agent removes after the release.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use respare_types::Epoch;

use crate::directory::{
    OutputDirectory, find_metadata, list_directory, read_number_marker, remove_file_if_present,
};
use crate::error::{IoContext, IoTolerance, Result};
use crate::name::OutputName;

const DIRECTORY_NAME: &str = "deferred-locks";
/// An agent that takes longer has failed, or is paused.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

pub fn get_published_marker_path(marker: &Path) -> PathBuf {
    marker.with_extension("published")
}

impl OutputDirectory {
    pub fn get_deferred_lock_path(&self, name: &OutputName) -> PathBuf {
        self.staging.join(DIRECTORY_NAME).join(name.compute_key())
    }
}

/// The markers of the locks that wait for one epoch.
#[derive(Default)]
pub(crate) struct DeferredLocks(HashSet<PathBuf>);

impl DeferredLocks {
    pub fn read(directory: &OutputDirectory, epoch: Epoch) -> Result<Self> {
        let mut markers = HashSet::new();
        for marker in list_directory(&directory.staging.join(DIRECTORY_NAME))? {
            if read_number_marker(&marker)?.is_some_and(|number| Epoch(number) <= epoch) {
                markers.insert(marker);
            }
        }
        Ok(Self(markers))
    }

    /// Call it after the last step of `name`.
    pub fn release_lock(&self, directory: &OutputDirectory, name: &OutputName) -> Result<()> {
        let marker = (!self.0.is_empty()).then(|| directory.get_deferred_lock_path(name));
        let Some(marker) = marker.filter(|marker| self.0.contains(marker)) else { return Ok(()) };
        let (published, start_time) = (get_published_marker_path(&marker), Instant::now());
        fs::rename(&marker, &published).tolerate(ErrorKind::NotFound).context("rename", &marker)?;
        while find_metadata(&published)?.is_some() {
            if start_time.elapsed() > RELEASE_TIMEOUT {
                return remove_file_if_present(&published);
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}
