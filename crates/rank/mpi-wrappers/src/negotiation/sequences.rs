//! The number of collectives that this rank has begun on each communicator.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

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
    /// Of the announcements in this negotiation.
    revision: u32,
    /// The smallest count that a cut may use instead of `count`.
    min_count: Option<u64>,
    /// The count in the latest checksums.
    pub voted_count: u64,
    /// World ranks, in the same order on all members.
    pub members: Arc<[i32]>,
    pub own_index: usize,
    /// It only announces one blocking call, and no cut needs it on all members.
    is_temporary: bool,
    /// The application has freed it.
    is_retired: bool,
    /// Some member has said in this negotiation that it has not freed it.
    is_needed: bool,
    /// The value of `is_needed` in the latest checksums.
    was_needed_in_vote: bool,
}

/// The retired sequences that a cut keeps, because other members have not freed them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retention {
    None,
    All,
    /// For when members have destroyed different ones of those that all have freed.
    Needed,
}

impl Retention {
    pub const ALL: [Self; 3] = [Self::None, Self::All, Self::Needed];
}

impl Sequence {
    fn forward_message(&self, message: Message, outbox: &mut Vec<(i32, Message)>) {
        let size = self.members.len();
        let distances = std::iter::successors(Some(1), |distance| Some(distance * DISTANCE_FACTOR));
        let distances = distances.take_while(|&distance| distance < size);
        outbox.extend(distances.map(|it| (self.members[(self.own_index + it) % size], message)));
    }

    /// Returns the smallest count that this rank and, as far as it knows, all other members can use.
    pub fn get_cut_count(&self) -> u64 {
        self.announced_count.clamp(self.min_count.unwrap_or(self.count), self.count)
    }

    fn forward_count(&mut self, count: u64, outbox: &mut Vec<(i32, Message)>) {
        self.announced_count = count;
        self.forward_message(
            Message::Entered { id: self.id, count, revision: self.revision },
            outbox,
        );
    }

    pub fn is_kept(&self, retention: Retention) -> bool {
        !self.is_retired
            || retention == Retention::All
            || retention == Retention::Needed && self.was_needed_in_vote
    }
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
        let sequence = Sequence {
            id,
            count: 0,
            announced_count: 0,
            revision: 0,
            min_count: None,
            voted_count: 0,
            members,
            own_index,
            is_temporary: false,
            is_retired: false,
            is_needed: false,
            was_needed_in_vote: false,
        };
        let handle = self.table.insert(0, sequence);
        self.handles.insert(id, handle);
        handle
    }

    /// Like [`Self::insert`], for one collective that no member can leave before all have entered it.
    /// Votes omit the sequence, so members need not insert or remove it at the same cut.
    pub fn insert_temporary(&mut self, id: u64, members: Arc<[i32]>, own_index: usize) -> Handle {
        let handle = self.insert(id, members, own_index);
        self.table[handle].is_temporary = true;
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
        if count > sequence.announced_count {
            sequence.forward_count(count, outbox);
        }
    }

    /// `outbox` is `None` outside a negotiation.
    pub(super) fn set_min_count(
        &mut self,
        id: u64,
        min_count: Option<u64>,
        outbox: Option<&mut Vec<(i32, Message)>>,
    ) {
        let Some(handle) = self.find_handle(id) else { return };
        self.table[handle].min_count = min_count;
        let Some(outbox) = outbox else { return };
        match min_count {
            Some(_) => self.start_revision(handle, self.table[handle].revision + 1, outbox),
            None => self.announce(handle, self.table[handle].count, outbox),
        }
    }

    /// Discards what the members have announced, and makes each of them announce its count again.
    fn start_revision(&mut self, handle: Handle, revision: u32, outbox: &mut Vec<(i32, Message)>) {
        let sequence = &mut self.table[handle].value;
        self.targets.remove(&sequence.id);
        sequence.revision = revision;
        sequence.forward_count(sequence.min_count.unwrap_or(sequence.count), outbox);
    }

    pub(super) fn mark_needed(&mut self, id: u64, outbox: &mut Vec<(i32, Message)>) {
        if let Some(handle) = self.find_handle(id)
            && !std::mem::replace(&mut self.table[handle].is_needed, true)
        {
            self.table[handle].forward_message(Message::Needed { id }, outbox);
        }
    }

    pub(super) fn mark_live_as_needed(&mut self, outbox: &mut Vec<(i32, Message)>) {
        for handle in self.table.list_handles(|sequence| !sequence.is_retired) {
            self.mark_needed(self.table[handle].id, outbox);
        }
    }

    pub(super) fn announce_all(&mut self, outbox: &mut Vec<(i32, Message)>) {
        for handle in self.table.list_handles(|sequence| sequence.count > sequence.announced_count)
        {
            self.announce(handle, self.table[handle].get_cut_count(), outbox);
        }
        self.announce_targets(outbox);
    }

    /// Makes this rank behind until it has begun `count` more collectives.
    pub(super) fn raise_target(&mut self, handle: Handle, count: u64) {
        let sequence = &self.table[handle];
        let target = self.targets.entry(sequence.id).or_default();
        *target = (sequence.count + count).max(*target);
    }

    pub(super) fn announce_targets(&mut self, outbox: &mut Vec<(i32, Message)>) {
        for (id, target) in self.targets.clone() {
            if let Some(handle) = self.find_handle(id)
                && self.is_sequence_behind(handle)
            {
                self.announce(handle, target, outbox);
            }
        }
    }

    pub(super) fn add_target(
        &mut self,
        id: u64,
        count: u64,
        revision: u32,
        outbox: &mut Vec<(i32, Message)>,
    ) {
        if let Some(handle) = self.find_handle(id) {
            match revision.cmp(&self.table[handle].revision) {
                Ordering::Less => return,
                Ordering::Equal => {}
                Ordering::Greater => self.start_revision(handle, revision, outbox),
            }
            self.announce(handle, count, outbox);
        }
        let target = self.targets.entry(id).or_default();
        *target = count.max(*target);
    }

    /// Like `is_behind`, for one sequence.
    pub fn is_sequence_behind(&self, handle: Handle) -> bool {
        let sequence = &self.table[handle];
        self.targets.get(&sequence.id).is_some_and(|&target| sequence.count < target)
    }

    /// Returns whether another rank has begun a collective that this one has not.
    pub fn is_behind(&mut self) -> bool {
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
    pub fn compute_checksums(&mut self) -> [u128; 3] {
        for (_, sequence) in self.table.iter_mut() {
            sequence.was_needed_in_vote = sequence.is_needed;
            sequence.voted_count = sequence.get_cut_count();
        }
        Retention::ALL.map(|retention| self.compute_checksum(retention))
    }

    fn compute_checksum(&self, retention: Retention) -> u128 {
        let sequences =
            self.table.iter().filter(|(_, it)| !it.is_temporary && it.is_kept(retention));
        sequences.fold(0, |checksum, (_, sequence)| {
            let [high, low] =
                [0, 1].map(|salt| compute_hash((salt, sequence.id, sequence.voted_count)));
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
            (sequence.is_needed, sequence.revision) = (false, 0);
            sequence.announced_count = if is_cut { sequence.voted_count } else { 0 };
        }
    }
}
