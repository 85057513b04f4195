//! Compares the file changes of a repeated wrapper script with those in the resumed epoch.
//!
//! The reset discards what the script changes before its rank's first checkpoint call, and keeps the rest. That is
//! exact if the script waits for its program. A change beside the program can fall on the other side of the reset,
//! so each epoch saves how often the script has changed each name.

use std::collections::{BTreeMap, BTreeSet};

use respare_publisher::error::Result;
use respare_publisher::name::OutputName;
use serde::{Deserialize, Serialize};

use super::divergence::report_repeated_wrapper;
use super::lineage::{Lineage, ProcessIdentity};

#[derive(Clone, Copy, Default, PartialEq, Debug, Serialize, Deserialize)]
pub struct SavedChanges {
    count: u64,
    /// Whether one has come after the rank joined its agent.
    is_concurrent: bool,
    /// Whether a loop that still runs makes them, as in a monitor. It may start again.
    is_periodic: bool,
}

/// By the key of each name.
pub type SavedChangeMap = BTreeMap<u64, SavedChanges>;

#[derive(Default)]
struct NameChanges {
    count: u64,
    concurrent_count: u64,
    is_last_append: bool,
    last_writer: Lineage,
    /// The innermost process from which the last two writers descend.
    common_ancestor: Option<ProcessIdentity>,
}

/// One change of a name by a process that is no part of the rank.
pub struct WrapperChange<'a> {
    pub writer: &'a Lineage,
    pub is_append: bool,
    /// `None` until the rank has joined its agent.
    pub rank: Option<&'a Lineage>,
    /// Whether the reset will discard it.
    pub is_discarded: bool,
    /// Whether the writer continues from an image, and so after the saved changes.
    pub is_restored: bool,
}

#[derive(Default)]
pub struct WrapperChanges {
    by_name: BTreeMap<OutputName, NameChanges>,
    /// The names that have got a saved change again since the last seal.
    repeated_names: BTreeSet<OutputName>,
}

fn compute_key(name: &OutputName) -> u64 {
    respare_coding::compute_checksum(name.as_path().as_os_str().as_encoded_bytes())
}

impl NameChanges {
    fn has_running_writer(&self, rank: &Lineage) -> bool {
        self.last_writer.find_branch(rank).is_some_and(ProcessIdentity::is_running)
    }

    fn is_periodic(&self, rank: &Lineage) -> bool {
        match self.common_ancestor {
            Some(ancestor) if !rank.contains(ancestor) => ancestor.is_running(),
            // The script runs the loop itself, and its program in the background.
            Some(_) if self.concurrent_count > 1 => true,
            _ => self.is_last_append && self.has_running_writer(rank),
        }
    }
}

impl WrapperChanges {
    /// Runs once the call has been served, and before it can write. `saved` is that of the resumed epoch.
    pub fn add_change(
        &mut self,
        name: &OutputName,
        change: &WrapperChange<'_>,
        saved: &SavedChangeMap,
    ) -> Result<()> {
        let saved = saved.get(&compute_key(name)).copied().unwrap_or_default();
        let changes = self.by_name.entry(name.clone()).or_default();
        changes.count = changes.count.max(if change.is_restored { saved.count } else { 0 }) + 1;
        changes.concurrent_count += u64::from(change.rank.is_some());
        changes.is_last_append = change.is_append;
        changes.common_ancestor = changes.last_writer.find_common_ancestor(change.writer);
        changes.last_writer = change.writer.clone();
        // After the program, a lower count means that another rank has won a race before it.
        let is_repeated = !change.is_discarded
            && changes.count <= saved.count
            && !saved.is_periodic
            && (saved.is_concurrent || change.rank.is_some_and(Lineage::is_running));
        if is_repeated && change.is_append {
            return Err(report_repeated_wrapper(format!("appends to \"{name}\" a second time")));
        }
        self.repeated_names.extend(is_repeated.then(|| name.clone()));
        Ok(())
    }

    /// Returns the names that must still have their published content.
    pub fn get_repeated_names(&mut self) -> &mut BTreeSet<OutputName> {
        &mut self.repeated_names
    }

    pub fn has_concurrent_change(&self, name: &OutputName) -> bool {
        self.by_name.get(name).is_some_and(|changes| changes.concurrent_count > 0)
    }

    /// Returns whether a background process that still runs has made the last change of `name`.
    pub fn has_running_writer(&self, name: &OutputName, rank: &Lineage) -> bool {
        self.by_name.get(name).is_some_and(|changes| changes.has_running_writer(rank))
    }

    /// Iterates over the names with a completed change beside the program that `saved` lacks.
    pub fn iterate_unsaved_names(
        &self,
        rank: &Lineage,
        saved: &SavedChangeMap,
    ) -> impl Iterator<Item = &OutputName> {
        let is_unsaved = move |(name, changes): &(&OutputName, &NameChanges)| {
            changes.concurrent_count > 0
                && changes.count > saved.get(&compute_key(name)).map_or(0, |saved| saved.count)
                && !changes.is_periodic(rank)
                && !changes.has_running_writer(rank)
        };
        self.by_name.iter().filter(is_unsaved).map(|(name, _)| name)
    }

    /// Adds the changes that go beyond those in `saved`.
    pub fn update_saved_changes(&self, rank: &Lineage, saved: &mut SavedChangeMap) {
        for (name, changes) in &self.by_name {
            let saved = saved.entry(compute_key(name)).or_default();
            // A loop can end without another change.
            if changes.count > saved.count || changes.count == saved.count && saved.is_periodic {
                *saved = SavedChanges {
                    count: changes.count,
                    is_concurrent: saved.is_concurrent || changes.concurrent_count > 0,
                    is_periodic: changes.is_periodic(rank),
                };
            }
        }
    }
}
