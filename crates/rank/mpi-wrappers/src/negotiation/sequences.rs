//! The number of collectives that this rank has begun on each communicator.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use super::Message;
use crate::abi::Handle;
use crate::handle_table::Table;

/// A count is announced to the members at distances 1, 16, 256, ..., which pass it on.
const DISTANCE_FACTOR: usize = 16;

/// The result is the same on all ranks.
pub fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Collectives that all members begin in the same order.
pub struct Sequence {
    pub id: u64,
    pub count: u64,
    /// The largest count that all members know of, or will learn from this rank's announcements.
    announced_count: u64,
    /// World ranks, in the same order on all members.
    pub members: Arc<[i32]>,
    pub own_index: usize,
    /// The application has freed it.
    is_retired: bool,
}

#[derive(Default)]
pub struct Sequences {
    table: Table<Sequence>,
    handles: BTreeMap<u64, Handle>,
    /// Counts that other members have reached, by sequence id.
    targets: BTreeMap<u64, u64>,
}

impl Sequences {
    pub fn insert(&mut self, id: u64, members: Arc<[i32]>, own_index: usize) -> Handle {
        let sequence =
            Sequence { id, count: 0, announced_count: 0, members, own_index, is_retired: false };
        let handle = self.table.insert(0, sequence);
        self.handles.insert(id, handle);
        handle
    }

    pub fn retire(&mut self, handle: Handle) {
        self.table[handle].is_retired = true;
    }

    pub fn remove(&mut self, handle: Handle) {
        if let Some(sequence) = self.table.remove(handle) {
            self.handles.remove(&sequence.id);
            self.targets.remove(&sequence.id);
        }
    }

    #[inline(always)]
    pub fn get(&self, handle: Handle) -> &Sequence {
        &self.table[handle]
    }

    pub fn find_handle(&self, id: u64) -> Option<Handle> {
        self.handles.get(&id).copied()
    }

    #[inline(always)]
    pub(super) fn increment(&mut self, handle: Handle) -> u64 {
        let sequence = &mut self.table[handle];
        sequence.count += 1;
        sequence.count
    }

    pub(super) fn announce(
        &mut self,
        handle: Handle,
        count: u64,
        outbox: &mut Vec<(i32, Message)>,
    ) {
        let sequence = &mut self.table[handle].value;
        if count <= sequence.announced_count {
            return;
        }
        sequence.announced_count = count;
        let size = sequence.members.len();
        let distances = std::iter::successors(Some(1), |distance| Some(distance * DISTANCE_FACTOR));
        outbox.extend(distances.take_while(|&distance| distance < size).map(|distance| {
            let member = sequence.members[(sequence.own_index + distance) % size];
            (member, Message::Entered { id: sequence.id, count })
        }));
    }

    pub(super) fn announce_all(&mut self, outbox: &mut Vec<(i32, Message)>) {
        for handle in self.table.list_handles(|sequence| sequence.count > sequence.announced_count)
        {
            self.announce(handle, self.table[handle].count, outbox);
        }
    }

    pub(super) fn add_target(&mut self, id: u64, count: u64, outbox: &mut Vec<(i32, Message)>) {
        let target = self.targets.entry(id).or_default();
        *target = count.max(*target);
        if let Some(handle) = self.find_handle(id) {
            self.announce(handle, count, outbox);
        }
    }

    /// Returns whether another rank has begun a collective that this one has not.
    pub(super) fn is_behind(&mut self) -> bool {
        let mut is_behind = false;
        self.targets.retain(|id, target| {
            // An unknown sequence is either removed already, or not created yet.
            self.handles.get(id).is_none_or(|&handle| {
                is_behind |= self.table[handle].count < *target;
                self.table[handle].count < *target
            })
        });
        is_behind
    }

    /// The sum over all ranks is 0 if each sequence exists on all of its members, with one count.
    /// The first checksum leaves out the retired sequences.
    pub fn compute_checksums(&self) -> [u128; 2] {
        [false, true].map(|has_retired| self.compute_checksum(has_retired))
    }

    fn compute_checksum(&self, has_retired: bool) -> u128 {
        let sequences =
            self.table.iter().filter(|(_, sequence)| has_retired || !sequence.is_retired);
        sequences.fold(0, |checksum, (_, sequence)| {
            let [high, low] = [0, 1].map(|salt| compute_hash((salt, sequence.id, sequence.count)));
            let hash = u128::from(high) << 64 | u128::from(low);
            match sequence.own_index {
                0 => checksum.wrapping_add(hash.wrapping_mul(sequence.members.len() as u128 - 1)),
                _ => checksum.wrapping_sub(hash),
            }
        })
    }

    /// Ends a negotiation. After a cut, all members have the same counts.
    pub(super) fn reset(&mut self, is_cut: bool) {
        self.targets.clear();
        for (_, sequence) in self.table.iter_mut() {
            sequence.announced_count = if is_cut { sequence.count } else { 0 };
        }
    }
}
