//! Tells another process's change of a published directory's entries from the publisher's own.
//!
//! The marker `directory-times/KEY` in the staging directory holds the `TimeRecord` of a directory.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use crate::directory::{OutputDirectory, read_marker};
use crate::error::Result;
use crate::hidden_inputs::{get_change_time, get_modification_time};
use crate::name::OutputName;
use crate::order::FileTime;
use crate::parallel::{SYNCS_PER_THREAD, process_slices};
use crate::publishing_lock::PublishingLock;
use crate::record::{Change, ChangeKind};

const TIMES_DIRECTORY: &str = "directory-times";

#[derive(Clone, Copy, PartialEq)]
struct TimeRecord {
    /// Of the last change by another process before the last publication in this directory.
    outside_time: FileTime,
    /// The modification time after that publication; `None` while it lasts.
    own_time: Option<FileTime>,
}

fn get_marker_path(staging: &Path, name: &OutputName) -> PathBuf {
    staging.join(TIMES_DIRECTORY).join(name.compute_key())
}

impl TimeRecord {
    fn read(staging: &Path, name: &OutputName) -> Result<Option<Self>> {
        let value = read_marker(&get_marker_path(staging, name))?.unwrap_or_default();
        let text = value.to_string_lossy();
        let mut numbers = text.split(' ').flat_map(str::parse::<i64>);
        let mut read_time = || numbers.next().zip(numbers.next());
        Ok(read_time().map(|outside_time| Self { outside_time, own_time: read_time() }))
    }

    fn format(self) -> String {
        let times = [self.outside_time].into_iter().chain(self.own_time);
        Vec::from_iter(times.map(|(seconds, nanoseconds)| format!("{seconds} {nanoseconds}")))
            .join(" ")
    }
}

impl OutputDirectory {
    /// Returns the modification time of the published directory `name`, unless that was set into the future.
    fn read_directory_time(&self, name: &OutputName) -> Result<Option<FileTime>> {
        let directory = self.find_published_metadata(name)?.filter(|metadata| metadata.is_dir());
        Ok(directory.and_then(|metadata| {
            Some(get_modification_time(&metadata)).filter(|&it| it <= get_change_time(&metadata))
        }))
    }

    /// Returns when another process has last changed the entries of the published directory `name`, or 0.
    pub fn find_outside_change_time(&self, name: &OutputName) -> Result<FileTime> {
        let record = TimeRecord::read(&self.staging, name)?;
        let outside_time = record.map(|record| record.outside_time).unwrap_or_default();
        Ok(match self.read_directory_time(name)? {
            // A publication can have begun since the first read.
            Some(time)
                if record.is_none_or(|it| it.own_time.is_some_and(|own| own != time))
                    && TimeRecord::read(&self.staging, name)? == record =>
            {
                time
            }
            _ => outside_time,
        })
    }

    /// Returns whether another process has changed the entries of `name` since the last publication in it.
    pub(crate) fn has_new_outside_change(&self, staging: &Path, name: &OutputName) -> Result<bool> {
        let own_time = TimeRecord::read(staging, name)?.and_then(|record| record.own_time);
        Ok(own_time.zip(self.read_directory_time(name)?).is_some_and(|(own, time)| own != time))
    }
}

/// Calls `work` for each directory whose time `changes` can change. The program sees the real time of a root.
pub(crate) fn visit_changed_directories(
    changes: &[Change],
    work: impl Fn(&OutputName) -> Result<()> + Sync,
) -> Result<()> {
    let mut names = BTreeSet::new();
    for Change { name, kind, .. } in changes {
        let mut next = match kind {
            ChangeKind::MakeDirectory { .. } => Some(name.clone()),
            _ => name.get_parent(),
        };
        while let Some(name) = next.filter(|name| !name.is_root() && names.insert(name.clone())) {
            next = name.get_parent();
        }
    }
    let names = Vec::from_iter(names);
    process_slices(&names, SYNCS_PER_THREAD, |names| names.iter().try_for_each(&work)).map(drop)
}

impl PublishingLock {
    /// Call it before an epoch changes the directory `name`, and with `is_finished` afterwards.
    pub(crate) fn record_directory_time(&self, name: &OutputName, is_finished: bool) -> Result<()> {
        let directory = &self.directory;
        let record = TimeRecord {
            outside_time: directory.find_outside_change_time(name)?,
            own_time: match is_finished {
                true => Some(directory.read_directory_time(name)?.unwrap_or_default()),
                false => None,
            },
        };
        let marker = get_marker_path(&directory.staging, name);
        directory.create_staging_parents(&marker)?;
        self.write_marker(record.format().as_ref(), &marker)
    }
}
