//! Selects the versions that a publication shows, in the program's order. No I/O.
//!
//! A version is needed only if another name changes between it and its successor.

mod dropped_versions;
mod limits;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap, HashSet};

use self::limits::ReplayLimits;
use crate::attributes::Attributes;
use crate::journal::Journal;
use crate::name::OutputName;
use crate::order::FileTime;
use crate::record::{Change, ChangeKind};
use crate::versions::{Cause, End, Lifetime, Version, Versions};

/// The most bytes of whole files that one epoch copies to show them while they were incomplete.
const MAX_COPIED_BYTES: u64 = 128 << 20;
/// A larger file is not copied only to show attributes that the program has later changed.
const MAX_ATTRIBUTE_COPY_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub struct Step<'a> {
    /// Among all versions of the epoch.
    pub version_index: usize,
    pub version: Version<'a>,
    /// The last version of the name.
    pub change: &'a Change,
    /// The entry at the end of its lifetime; `None` if the step removes the name.
    pub end: Option<&'a ChangeKind>,
    /// Whether the version differs from `end`.
    pub is_partial: bool,
    /// The other name of the rename that has made the version.
    pub peer_name: Option<&'a OutputName>,
}

pub struct Replay<'a> {
    pub steps: Vec<Step<'a>>,
    pub lifetimes: Vec<Lifetime<'a>>,
    pub absent_names: HashSet<&'a OutputName>,
    /// By the address of their kind.
    changes_by_kind: HashMap<*const ChangeKind, &'a Change>,
}

impl<'a> Replay<'a> {
    /// Returns `None` if a needed version was not saved, or if there are too many.
    pub fn create(changes: &'a [Change], journal: &'a Journal) -> Option<Self> {
        if journal.has_overflowed {
            return None;
        }
        let Versions { versions, lifetimes, absent_names, .. } =
            Versions::reconstruct(changes, journal);
        let changes_by_name = HashMap::<_, _>::from_iter(changes.iter().map(|it| (&it.name, it)));
        let create_step = |(version_index, version): (usize, Version<'a>)| {
            let change = *changes_by_name.get(version.name)?;
            // The version of a rename's target directly precedes that of its source.
            let peer_name =
                (version.cause == Cause::Rename).then(|| match version.lifetime_index {
                    Some(_) => versions[version_index + 1].name,
                    None => versions[version_index - 1].name,
                });
            let mut step =
                Step { version_index, version, change, end: None, is_partial: false, peer_name };
            let Some(index) = version.lifetime_index else { return Some(step) };
            match lifetimes[index].end {
                End::Void if version.cause != Cause::Rename => return None,
                End::Void | End::Unsaved => {}
                End::Known(end) => step.set_end(end, &lifetimes[index]),
            }
            Some(step).filter(|step| !step.discards_published_bytes())
        };
        let mut steps =
            Vec::from_iter(versions.iter().copied().enumerate().filter_map(create_step));
        steps.sort_by_key(|step| (step.version.position, step.get_write_time()));
        let changes_by_kind =
            changes.iter().map(|change| (&raw const change.kind, change)).collect();
        let mut this = Self { steps, lifetimes, absent_names, changes_by_kind };
        this.remove_concurrent_creations(&journal.list_exclusive_names().collect());
        this.merge_adjacent_steps();
        let limits = ReplayLimits::from_journal(journal);
        let costly_indexes = this.find_costly_lifetimes(limits.copied_file_bytes);
        if limits.advances_successors {
            this.advance_successors(&costly_indexes);
        }
        this.complete_lifetimes(&costly_indexes);
        if this.steps.len() > changes.len().saturating_add(limits.count_with_logs) {
            this.drop_open_log_versions();
        }
        let max_step_count = changes.len() + limits.total_count;
        if this.steps.len() > max_step_count {
            if limits.advances_successors {
                this.advance_successors(&this.find_data_lifetimes());
            }
            this.complete_lifetimes(&HashSet::from_iter(0..this.lifetimes.len()));
        }
        let is_valid = |Step { version, change, end, .. }: &Step| {
            // A patch needs the published file, so no other entry can precede it.
            let has_patch = [Some(&change.kind), *end]
                .iter()
                .any(|kind| matches!(kind, Some(ChangeKind::Patch { .. })));
            end.is_some() == version.lifetime_index.is_some()
                && (!has_patch || end.is_some_and(|end| std::ptr::eq(end, &change.kind)))
        };
        let last_steps =
            HashMap::<_, _>::from_iter(this.steps.iter().map(|it| (it.version.name, it)));
        let is_complete =
            last_steps.values().filter(|it| it.version.is_final).count() == changes.len();
        (is_complete && this.steps.len() <= max_step_count && this.steps.iter().all(is_valid))
            .then_some(this)
    }

    /// Returns the sealed change that `end`, the end of a lifetime, belongs to.
    pub fn find_change(&self, end: &ChangeKind) -> Option<&'a Change> {
        self.changes_by_kind.get(&std::ptr::from_ref(end)).copied()
    }

    /// Removes each empty new file that the program later fills, unless its own process changes another
    /// name before that. Ranks that write their restart files at the same time then need one step each.
    /// A file among `exclusive_names` that the program removes while it is empty is a lock, and stays.
    fn remove_concurrent_creations(&mut self, exclusive_names: &HashSet<&OutputName>) {
        let mut next_indexes = HashMap::<&OutputName, usize>::new();
        let mut next_indexes_by_process = HashMap::new();
        let mut is_kept = vec![true; self.steps.len()];
        for (index, Step { version, .. }) in self.steps.iter().enumerate().rev() {
            let next_index = next_indexes.insert(version.name, index);
            let own_index = next_indexes_by_process.insert(version.process, index);
            if let (Cause::Creation, Some(0), Some(next)) =
                (version.cause, version.length, next_index)
            {
                let Version { lifetime_index, cause, .. } = self.steps[next].version;
                is_kept[index] = own_index.is_some_and(|own_index| own_index < next)
                    || exclusive_names.contains(version.name)
                        && lifetime_index.is_none()
                        && cause != Cause::Rename;
            }
        }
        let mut is_kept = is_kept.into_iter();
        self.steps.retain(|_| is_kept.next() == Some(true));
    }

    fn merge_adjacent_steps(&mut self) {
        // Each step comes with whether its name is absent before it.
        let mut steps = Vec::<(Step, bool)>::new();
        let mut absent_names = self.absent_names.clone();
        for mut step in std::mem::take(&mut self.steps) {
            let Version { name, lifetime_index, cause, position, .. } = step.version;
            let mut was_absent = match lifetime_index {
                Some(_) => absent_names.remove(name),
                None => !absent_names.insert(name),
            };
            // A temporary file that is renamed at once need not appear.
            let is_temporary_file = matches!(&steps[..], [.., (source, true), (target, _)]
                if source.version.name == name
                    && (lifetime_index, cause) == (None, Cause::Rename)
                    && (target.version.cause, target.version.position) == (cause, position));
            let target = steps.pop_if(|_| is_temporary_file);
            // A removal stays before an entry of the other kind, which cannot replace its predecessor.
            let is_superseded = |(last, _): &mut (Step, bool)| {
                last.version.name == name
                    && (last.version.lifetime_index.is_some() || lifetime_index.is_none())
            };
            while let Some((earlier, was_absent_earlier)) = steps.pop_if(is_superseded) {
                step.version.is_closed |= earlier.version.is_closed;
                was_absent = was_absent_earlier;
                if is_temporary_file {
                    break;
                }
            }
            // Only the last removal of a name has an effect on a name that is absent.
            let is_needed = lifetime_index.is_some() || !was_absent || step.version.is_final;
            if let Some((target, was_target_absent)) = target {
                let previous = steps.pop_if(|(last, _)| {
                    last.version.name == target.version.name && last.end.is_some()
                });
                steps.push((
                    target,
                    previous.map_or(was_target_absent, |(_, was_absent)| was_absent),
                ));
            }
            steps.extend(is_needed.then_some((step, was_absent)));
        }
        self.steps = Vec::from_iter(steps.into_iter().map(|(step, _)| step));
    }

    /// Returns the lifetimes whose partial versions cannot be reconstructed, or would cost too many bytes.
    fn find_costly_lifetimes(&self, max_file_bytes: u64) -> HashSet<usize> {
        let (mut costs, mut costly_indexes) = (BTreeSet::new(), HashSet::new());
        for step in self.steps.iter().filter(|step| step.is_partial) {
            let Some(index) = step.version.lifetime_index else { continue };
            if self.lifetimes[index].has_unsaved_overwrite {
                costly_indexes.insert(index);
            } else if let Some(end @ ChangeKind::Replace { .. }) = step.end
                && let Some(status) = end.get_file_status()
                && (step.get_length() > 0 || step.change.history.is_appended)
            {
                costs.insert((status.length.max(step.get_length()), index));
            }
        }
        let mut byte_count = 0;
        for (length, index) in costs {
            byte_count += length;
            if byte_count > MAX_COPIED_BYTES || length > max_file_bytes {
                costly_indexes.insert(index);
            }
        }
        costly_indexes
    }

    /// Shows the lifetimes with `indexes` only with their last content.
    fn complete_lifetimes(&mut self, indexes: &HashSet<usize>) {
        self.steps.retain_mut(|step| {
            let is_selected = step.version.lifetime_index.is_some_and(|it| indexes.contains(&it));
            // The target of a rename must appear before its source disappears.
            !is_selected
                || !std::mem::take(&mut step.is_partial)
                || step.version.cause == Cause::Rename
        });
        self.merge_adjacent_steps();
    }
}

impl<'a> Step<'a> {
    fn set_end(&mut self, end: &'a ChangeKind, lifetime: &Lifetime) {
        self.end = Some(end);
        let Some(status) = end.get_file_status().filter(|_| !self.version.is_final) else { return };
        self.is_partial = self.version.length.is_some()
            || lifetime.overwrites.last().is_some_and(|it| it.version_index > self.version_index)
            || self.version.attributes.is_some()
                && (status.length <= MAX_ATTRIBUTE_COPY_BYTES
                    || matches!(end, ChangeKind::Patch { .. }));
    }

    /// Returns the length of the file in this version.
    pub fn get_length(&self) -> u64 {
        let end_length = self.end.and_then(ChangeKind::get_file_status).map(|status| status.length);
        self.version.length.filter(|_| self.is_partial).or(end_length).unwrap_or(0)
    }

    /// Returns the attributes of this version, if it is a regular file.
    pub fn get_attributes(&self) -> Option<Attributes> {
        let end_attributes = self.end?.get_file_status()?.attributes;
        Some(self.version.attributes.filter(|_| self.is_partial).unwrap_or(end_attributes))
    }

    /// Returns whether the version lacks published bytes that the sealed patch relies on.
    fn discards_published_bytes(&self) -> bool {
        matches!(self.end, Some(ChangeKind::Patch { previous_length, length, .. })
            if self.get_length() < *previous_length.min(length))
    }

    /// Orders the writes to different files between the same two tickets.
    fn get_write_time(&self) -> Option<FileTime> {
        let status = self.end?.get_file_status().filter(|_| self.version.position % 2 == 1)?;
        status.attributes.modified
    }
}
