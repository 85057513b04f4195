//! Keeps the program's exclusive creations exclusive between their seal and their publication.
//!
//! A saved epoch cannot be rolled back, so a collision ends the job before any later change is published.
//! A directory that the program keeps is merged: the members of an ensemble all create their common one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::os::unix::ffi::OsStrExt;

use respare_types::Epoch;

use crate::change_writer::ChangeWriter;
use crate::directory::{read_marker, report_damage};
use crate::error::Result;
use crate::journal::{EventKind, Journal};
use crate::late_publication::get_abandonment_path;
use crate::name::OutputName;
use crate::record::{Change, ChangeKind};

#[derive(Default)]
pub(crate) struct ExclusiveNames<'a> {
    epoch: Epoch,
    names: BTreeSet<&'a OutputName>,
    /// Those of `names` that had no entry at the start of the epoch.
    absent_names: BTreeSet<&'a OutputName>,
    has_overflowed: bool,
}

impl<'a> ExclusiveNames<'a> {
    pub fn new(epoch: Epoch, journal: &'a Journal) -> Self {
        let names = BTreeSet::from_iter(journal.list_exclusive_names());
        let mut first_events = BTreeMap::new();
        for event in journal
            .events
            .iter()
            .filter(|event| !event.kind.is_claim() && names.contains(&event.name))
        {
            let first = first_events.entry(&event.name).or_insert(event);
            if event.position < first.position {
                *first = event;
            }
        }
        first_events.retain(|_, event| {
            !journal.has_overflowed
                && matches!(event.kind, EventKind::Create { is_absent: true, .. })
        });
        Self {
            epoch,
            names,
            absent_names: first_events.into_keys().collect(),
            has_overflowed: journal.has_overflowed,
        }
    }

    pub fn contains(&self, name: &OutputName) -> bool {
        self.names.contains(name)
    }
}

impl ChangeWriter<'_> {
    /// Fails if `entry` is a file, a link, or a directory that the program uses as a lock, which another process has
    /// created too. Returns whether `change` is to be skipped, since it would only remove that process's entry.
    pub(crate) fn check_exclusive_name(&self, change: &Change, entry: &Metadata) -> Result<bool> {
        let Change { name, kind, .. } = change;
        let was_absent = match self.exclusive_names.has_overflowed {
            true => self.exclusive_names.contains(name) && !self.revisions[name].is_unlinked,
            false => self.exclusive_names.absent_names.contains(name),
        };
        if self.previous_step.is_some()
            || self.saved_at.is_some()
            || !was_absent
            // The step of one of its entries can have created a directory.
            || self.checked_directories.contains(name)
            || entry.is_dir() && self.lock.may_repeat_changes
            || read_marker(&self.directory.get_tombstone_path(name))?.is_some()
        {
            return Ok(false);
        }
        let path = self.directory.get_published_path(name);
        let is_collision = match kind {
            _ if entry.is_file() => {
                matches!(kind, ChangeKind::Replace { .. })
                    && !self.lock.is_interrupted(name)?
                    && !self.is_known_file(name, entry)?
            }
            ChangeKind::Remove { .. } => return Ok(true),
            ChangeKind::MakeDirectory { .. } if entry.is_dir() => self.revisions[name].is_unlinked,
            ChangeKind::MakeSymbolicLink { target } if self.may_be_repeated => {
                read_marker(&path)?.is_some_and(|link| link.as_os_str().as_bytes() != target)
            }
            _ => true,
        };
        if !is_collision {
            if entry.is_dir() {
                tracing::warn!(
                    "the program and another process have both created the directory {}, which now has \
                     the entries of both; if it is a lock, both hold it",
                    path.display()
                );
            }
            return Ok(false);
        }
        // The job's end would otherwise complete the epoch.
        let marker = get_abandonment_path(self.directory, self.exclusive_names.epoch);
        self.lock.write_marker(name.as_path(), &marker)?;
        let reason = "the program has created it exclusively too, and both calls have succeeded; it \
                      stays the other process's, and the program's later changes stay unpublished";
        Err(report_damage(&path, reason))
    }
}
