//! What a replay does about the versions that it cannot afford. No I/O.
//!
//! A log may lag behind the files that it announces. Data must not lag behind its pointer or marker.

use std::collections::{HashMap, HashSet};

use super::{Replay, Step};
use crate::record::ChangeKind;
use crate::versions::{Cause, Lifetime};

/// A file whose versions add less than this on average is a log.
const MIN_RECORD_BYTES: u64 = 64 << 10;
/// A shorter file can be a pointer, which must never appear early.
const MIN_DATA_FILE_BYTES: u64 = 1 << 20;

fn get_initial_length(lifetime: &Lifetime) -> u64 {
    lifetime.initial_file.map_or(0, |(_, length)| length)
}

fn get_end_length(step: &Step) -> u64 {
    step.end.and_then(ChangeKind::get_file_status).map_or(0, |status| status.length)
}

fn is_log(lifetime: &Lifetime, step: &Step) -> bool {
    let growth_bytes = get_end_length(step).saturating_sub(get_initial_length(lifetime));
    lifetime.first_unsaved_index.is_none()
        && growth_bytes < MIN_RECORD_BYTES * lifetime.count_versions() as u64
}

/// Returns whether the version of `step` has gained data that a later pointer can name.
fn has_new_data(lifetime: &Lifetime, step: &Step) -> bool {
    get_end_length(step) >= MIN_DATA_FILE_BYTES
        && (lifetime.first_unsaved_index.is_some_and(|index| index <= step.version_index)
            || step.get_length() >= get_initial_length(lifetime) + MIN_RECORD_BYTES)
}

impl Replay<'_> {
    /// Drops the versions that writes have made of a log, unless a close follows them.
    pub(super) fn drop_open_log_versions(&mut self) {
        self.steps.retain(|step| {
            let is_open_write =
                step.is_partial && step.version.is_write() && !step.version.is_closed;
            !(is_open_write
                && step.version.lifetime_index.is_some_and(|it| is_log(&self.lifetimes[it], step)))
        });
        self.merge_adjacent_steps();
    }

    /// Returns the indexes of the lifetimes that are no logs.
    pub(super) fn find_data_lifetimes(&self) -> HashSet<usize> {
        let indexes = self.steps.iter().filter_map(|step| {
            step.version.lifetime_index.filter(|&index| !is_log(&self.lifetimes[index], step))
        });
        indexes.collect()
    }

    /// Call it before the partial versions of the lifetimes with `indexes` are dropped. The first of those with new
    /// data is replaced by the complete file, so that all later steps wait for that.
    pub(super) fn advance_successors(&mut self, indexes: &HashSet<usize>) {
        // By lifetime, the index of that first version's step.
        let mut waiting_indexes = HashMap::new();
        let mut advanced_indexes = HashSet::new();
        for index in 0..self.steps.len() {
            let step = self.steps[index];
            let Some(lifetime_index) =
                step.version.lifetime_index.filter(|it| indexes.contains(it))
            else {
                continue;
            };
            if step.version.cause == Cause::Rename {
                // The file has had a temporary name, and is complete under the new one.
                waiting_indexes.remove(&lifetime_index);
            } else if step.is_partial {
                if has_new_data(&self.lifetimes[lifetime_index], &step) {
                    waiting_indexes.entry(lifetime_index).or_insert(index);
                }
            } else if let Some(target_index) = waiting_indexes.remove(&lifetime_index) {
                let dropped = std::mem::replace(&mut self.steps[target_index], step).version;
                assert_eq!(dropped.name, step.version.name, "only a rename changes the name");
                let version = &mut self.steps[target_index].version;
                (version.position, version.process) = (dropped.position, dropped.process);
                advanced_indexes.insert(index);
            }
        }
        // The next entry of the name directly follows the complete file, which thus has no step.
        waiting_indexes.into_values().for_each(|index| self.steps[index].is_partial = false);
        let mut indexes = 0..;
        self.steps.retain(|_| indexes.next().is_some_and(|it| !advanced_indexes.contains(&it)));
    }
}
