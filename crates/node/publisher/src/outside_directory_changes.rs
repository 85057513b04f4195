//! Tells another process's change of a published directory's entries from the publisher's own.
//!
//! The marker `directory-times/KEY` in the staging directory holds the `TimeRecord` of a directory.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::ErrorKind;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use crate::directory::{OutputDirectory, read_marker};
use crate::error::{IoContext, IoTolerance, Result};
use crate::hidden_inputs::{get_change_time, get_modification_time};
use crate::name::OutputName;
use crate::nfs;
use crate::order::FileTime;
use crate::parallel::{SYNCS_PER_THREAD, process_slices};
use crate::publishing_lock::PublishingLock;
use crate::record::{Change, ChangeKind};
use crate::remote::is_anchor_entry_name;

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

/// The entries that an epoch does not change, in the directories that it does. Only another process changes them.
pub(crate) struct OtherEntries<'a> {
    /// The changed names and their ancestors.
    own_paths: HashSet<&'a Path>,
    /// The time and the checksum of each listed directory before the epoch's first step.
    states: HashMap<OutputName, (Option<FileTime>, u64)>,
}

impl<'a> OtherEntries<'a> {
    pub fn read(directory: &OutputDirectory, changes: &'a [Change]) -> Result<Self> {
        let own_paths = changes.iter().flat_map(|it| it.name.as_path().ancestors()).collect();
        let (entries, states) =
            (Self { own_paths, states: HashMap::new() }, Mutex::new(HashMap::new()));
        visit_changed_directories(changes, |name| {
            let metadata = directory.find_published_metadata(name)?.filter(|it| it.is_dir());
            let time = metadata.as_ref().map(get_modification_time);
            let checksum = match metadata {
                None => Some(0),
                Some(_) => entries.compute_checksum(directory, name)?,
            };
            let state = checksum.map(|checksum| (name.clone(), (time, checksum)));
            states.lock().expect("no holder panics").extend(state);
            Ok(())
        })?;
        Ok(Self { states: states.into_inner().expect("no holder panics"), ..entries })
    }

    /// Returns `None` if the directory `name` is absent or unreadable.
    fn compute_checksum(
        &self,
        directory: &OutputDirectory,
        name: &OutputName,
    ) -> Result<Option<u64>> {
        if !directory.find_published_metadata(name)?.is_some_and(|it| it.is_dir()) {
            return Ok(None);
        }
        let path = directory.get_published_path(name);
        let sum_entries = || {
            let mut sum = 0_u64;
            for entry in path.read_dir()? {
                let (entry, mut hasher) = (entry?, DefaultHasher::new());
                let file_name = entry.file_name();
                if !self.own_paths.contains(&*name.as_path().join(&file_name))
                    && !nfs::is_hidden_name(file_name.as_ref())
                    && !is_anchor_entry_name(&file_name)
                {
                    (file_name, entry.ino()).hash(&mut hasher);
                    sum = sum.wrapping_add(hasher.finish());
                }
            }
            Ok(sum)
        };
        let result = nfs::use_current_entry(&path, sum_entries).tolerate(ErrorKind::NotFound);
        let result =
            result.tolerate(ErrorKind::NotADirectory).tolerate(ErrorKind::PermissionDenied);
        Ok(result.context("list", &path)?.flatten().flatten())
    }

    /// Returns whether one of the directory `name`, which now has `time`, has changed.
    fn has_changed(
        &self,
        directory: &OutputDirectory,
        name: &OutputName,
        time: FileTime,
    ) -> Result<bool> {
        match self.states.get(name).filter(|(old_time, _)| *old_time != Some(time)) {
            Some(&(_, old)) => {
                Ok(self.compute_checksum(directory, name)?.is_some_and(|new| new != old))
            }
            None => Ok(false),
        }
    }
}

impl PublishingLock {
    /// Call it before an epoch changes the directory `name`.
    pub(crate) fn record_outside_time(&self, name: &OutputName) -> Result<()> {
        let outside_time = self.directory.find_outside_change_time(name)?;
        self.write_time_record(name, TimeRecord { outside_time, own_time: None })
    }

    /// Call it afterwards. The time of another process's change in between is not known, but is no later.
    pub(crate) fn record_own_time(&self, name: &OutputName, entries: &OtherEntries) -> Result<()> {
        let time = self.directory.read_directory_time(name)?.unwrap_or_default();
        let outside_time = match entries.has_changed(&self.directory, name, time)? {
            true => time,
            false => self.directory.find_outside_change_time(name)?,
        };
        self.write_time_record(name, TimeRecord { outside_time, own_time: Some(time) })
    }

    fn write_time_record(&self, name: &OutputName, record: TimeRecord) -> Result<()> {
        let marker = get_marker_path(&self.directory.staging, name);
        self.directory.create_staging_parents(&marker)?;
        self.write_marker(record.format().as_ref(), &marker)
    }
}
