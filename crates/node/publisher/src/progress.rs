//! Records which steps of an epoch are applied, so that a successor continues it without going back.
//!
//! After each step, the marker `replayed` in the staging directory gets the epoch and the index of the next
//! one. Another file system can lose unsynced steps that this marker counts. Before the first such step, it
//! therefore gets a marker of its own, which it commits in order with the steps.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use respare_types::Epoch;

use crate::directory::{OutputDirectory, read_marker, sync_path};
use crate::error::Result;
use crate::publishing_lock::PublishingLock;
use crate::remote::{MountId, find_mount};

const MARKER_NAME: &str = "replayed";

struct RemoteMarker {
    staging: PathBuf,
    /// The index of the first step on its mount that may not have been applied, if the epoch has the marker.
    start_index: Option<usize>,
    /// Whether the marker and this publisher's work directory on its mount are durable.
    is_synced: bool,
}

pub(crate) struct Progress {
    pub epoch: Epoch,
    /// The index of the first step that no publisher has finished.
    pub start_index: usize,
    remote_markers: HashMap<MountId, RemoteMarker>,
}

fn read_index(staging: &Path, epoch: Epoch) -> Result<Option<usize>> {
    let value = read_marker(&staging.join(MARKER_NAME))?.unwrap_or_default();
    let index = value.strip_prefix(epoch.to_string()).ok().and_then(Path::to_str);
    Ok(index.and_then(|index| index.parse().ok()))
}

fn write_index(lock: &PublishingLock, staging: &Path, epoch: Epoch, index: usize) -> Result<()> {
    lock.write_marker(format!("{epoch}/{index}").as_ref(), &staging.join(MARKER_NAME))
}

/// Returns whether an epoch that is not completely published has an applied step.
pub(crate) fn is_partly_published(directory: &OutputDirectory) -> Result<bool> {
    let value = read_marker(&directory.staging.join(MARKER_NAME))?.unwrap_or_default();
    let epoch = value.iter().next().and_then(|text| text.to_str()?.parse().ok());
    Ok(Epoch(epoch.unwrap_or(0)) > PublishingLock::peek_progress(directory)?)
}

/// Returns the mount of the directory that holds `path`.
pub(crate) fn find_step_mount(path: &Path) -> Result<MountId> {
    find_mount(path.parent().unwrap_or(path))
}

impl Progress {
    pub fn read(directory: &OutputDirectory, epoch: Epoch) -> Result<Self> {
        let mut remote_markers = HashMap::<_, RemoteMarker>::new();
        for staging in directory.list_remote_stagings()?.into_iter().filter(|path| path.is_dir()) {
            let (mount, start_index) = (find_mount(&staging)?, read_index(&staging, epoch)?);
            if start_index.is_some() || !remote_markers.contains_key(&mount) {
                remote_markers
                    .insert(mount, RemoteMarker { staging, start_index, is_synced: false });
            }
        }
        let start_index = read_index(&directory.staging, epoch)?.unwrap_or(0);
        Ok(Self { epoch, start_index, remote_markers })
    }

    /// Returns whether the step with `index`, which changes `path`, was finished and has not been lost.
    pub fn is_applied(&self, index: usize, path: &Path) -> Result<bool> {
        let may_be_lost = |marker: &RemoteMarker| marker.start_index.is_some_and(|it| it <= index);
        Ok(index < self.start_index
            && !(self.remote_markers.values().any(may_be_lost)
                && self.remote_markers.get(&find_step_mount(path)?).is_some_and(may_be_lost)))
    }

    /// Returns whether the step with `index`, on another file system's `mount`, may omit its syncs.
    pub fn prepare_unsynced_step(
        &mut self,
        lock: &PublishingLock,
        mount: MountId,
        index: usize,
    ) -> Result<bool> {
        let Some(marker) = self.remote_markers.get_mut(&mount) else { return Ok(false) };
        if !marker.is_synced {
            write_index(lock, &marker.staging, self.epoch, index)?;
            sync_path(&marker.staging).and_then(|()| sync_path(&lock.work))?;
            marker.start_index.get_or_insert(index);
            marker.is_synced = true;
        }
        Ok(true)
    }

    /// Records that the step with `index`, on `mount`, is applied.
    pub fn finish_step(&self, lock: &PublishingLock, mount: MountId, index: usize) -> Result<()> {
        if let Some(marker) = self.remote_markers.get(&mount).filter(|it| it.start_index.is_some())
        {
            write_index(lock, &marker.staging, self.epoch, index + 1)?;
        }
        if index >= self.start_index {
            write_index(lock, &lock.directory.staging, self.epoch, index + 1)?;
        }
        Ok(())
    }
}
