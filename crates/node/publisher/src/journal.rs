//! What the ranks of one worker have done to files between two seals.
//!
//! A sealed [`Change`](crate::record::Change) is the last version of a name. With the journals of all
//! workers, `versions` reconstructs the earlier ones.

use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::attributes::Attributes;
use crate::name::OutputName;
use crate::order::Position;
use crate::record::ChangeKind;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Journal {
    /// In the order in which the worker has served the calls.
    pub events: Vec<Event>,
    /// Whether the worker has discarded all `events` but the claims, because they exceeded its limits.
    pub has_overflowed: bool,
    /// From the first event to the seal.
    pub duration: Duration,
    /// The time that one step of a replay takes on this file system, or zero if the journal is too short to need
    /// that measurement. `None` in a plan of ab02e507 or an earlier release.
    pub step_time: Option<Duration>,
}

/// The fields that a plan stores in the place of a [`Journal`]. Later ones follow the rest of the plan.
pub(crate) type StoredFields<Events> = (Events, bool, Duration);

#[derive(Debug, Serialize, Deserialize)]
pub struct Event {
    pub name: OutputName,
    pub position: Position,
    /// The worker index and the process id of the caller.
    pub process: (u32, u32),
    pub kind: EventKind,
}

/// A file as it was before a call.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileStatus {
    pub length: u64,
    pub attributes: Attributes,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum EventKind {
    /// The name gets a new entry. With `is_open`, that is an empty file to which writes may follow.
    /// Without `is_absent`, the name may have had an entry until then.
    Create {
        is_open: bool,
        is_absent: bool,
    },
    /// A rank gets the path of a new file, which replaces the name once it is complete.
    Prepare,
    /// An existing file is opened for writing.
    Open(FileStatus),
    Close,
    /// The call sets attributes.
    Update(FileStatus),
    /// The next call discards the entry, which this change would create. `None` if it was not saved.
    Supersede(Option<ChangeKind>),
    Remove,
    /// The file becomes the entry that the same call has created at `target`.
    Move {
        target: OutputName,
        status: FileStatus,
    },
    /// The first write of a process since the last ticket, to a file of `length` bytes.
    Write {
        length: u64,
    },
    /// A write or a truncation is about to discard `bytes`.
    Overwrite {
        offset: u64,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
    /// The same for bytes that were not saved.
    UnsavedOverwrite,
    /// The last `Create` has had `O_EXCL`, or its file is locked at the seal, so an empty file can be a lock.
    ClaimName,
}

impl EventKind {
    pub fn is_claim(&self) -> bool {
        matches!(self, Self::ClaimName)
    }
}

impl Journal {
    pub(crate) fn from_stored_fields(
        (events, has_overflowed, duration): StoredFields<Vec<Event>>,
        step_time: Option<Duration>,
    ) -> Self {
        Self { events, has_overflowed, duration, step_time }
    }

    pub(crate) fn get_stored_fields(&self) -> StoredFields<&[Event]> {
        (&self.events, self.has_overflowed, self.duration)
    }

    pub fn is_empty(&self) -> bool {
        self.events.is_empty() && !self.has_overflowed
    }

    /// Returns the events that this discards.
    pub fn record_overflow(&mut self) -> Self {
        self.has_overflowed = true;
        let events = self.events.extract_if(.., |event| !event.kind.is_claim()).collect();
        Self { events, ..Self::default() }
    }

    /// Adds the events of another worker.
    pub fn merge(&mut self, other: Self) {
        self.events.extend(other.events);
        self.has_overflowed |= other.has_overflowed;
        self.duration = self.duration.max(other.duration);
        // The workers measure at the same time, and so delay each other.
        let step_times = self.step_time.into_iter().chain(other.step_time);
        self.step_time = step_times.min_by_key(|&time| (time.is_zero(), time));
    }

    /// Lists the files that the program has created with `O_EXCL`.
    pub fn list_exclusive_names(&self) -> impl Iterator<Item = &OutputName> {
        let events = self.events.iter().filter(|event| event.kind.is_claim());
        events.map(|event| &event.name)
    }

    /// Returns the saved entries that the program has discarded, with their names.
    pub fn list_superseded(&self) -> impl Iterator<Item = (&OutputName, &ChangeKind)> {
        self.events.iter().filter_map(|event| match &event.kind {
            EventKind::Supersede(Some(kind)) => Some((&event.name, kind)),
            _ => None,
        })
    }

    pub fn list_sealed_file_names(&self) -> impl Iterator<Item = &Path> {
        self.list_superseded().filter_map(|(_, kind)| kind.get_content()?.get_file_name())
    }
}
