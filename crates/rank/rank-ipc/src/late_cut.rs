//! What a rank with images and its supervisor share to get a cut that is late.
//!
//! A rank that is inside or past a collective which other members have not reached prevents every cut.
//! That is a *stall*. After a rollback, a *guard* makes the members wait for each other before each
//! collective, in a way that allows cuts.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64};

use serde::{Deserialize, Serialize};

/// Communicators with the same members have the same guard. Others share one by chance.
pub const GUARD_COUNT: usize = 256;
/// The `si_errno` of a suspension signal with which the supervisor forces a cut.
pub const FORCED_CUT_MARKER: i32 = 1;

const COLLECTIVE_TABLE_LENGTH: usize = 64;

/// One collective, in a form that is the same on all members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CollectiveId {
    pub communicator_id: u64,
    /// The number of collectives of the communicator, including this one. It is not 0.
    pub count: u64,
    pub member_count: u32,
    pub guard_index: u32,
}

/// An optional [`CollectiveId`]. A read during a change can mix two, so only a lasting value counts.
#[repr(C)]
#[derive(Debug)]
pub struct SharedCollectiveId {
    communicator_id: AtomicU64,
    count: AtomicU64,
    member_count: AtomicU32,
    guard_index: AtomicU32,
}

impl SharedCollectiveId {
    #[inline(always)]
    pub fn store(&self, collective: Option<CollectiveId>) {
        if let Some(collective) = collective {
            self.communicator_id.store(collective.communicator_id, Relaxed);
            self.member_count.store(collective.member_count, Relaxed);
            self.guard_index.store(collective.guard_index, Relaxed);
        }
        self.count.store(collective.map_or(0, |collective| collective.count), Relaxed);
    }

    pub fn load(&self) -> Option<CollectiveId> {
        let collective = CollectiveId {
            communicator_id: self.communicator_id.load(Relaxed),
            count: self.count.load(Relaxed),
            member_count: self.member_count.load(Relaxed),
            guard_index: self.guard_index.load(Relaxed) % GUARD_COUNT as u32,
        };
        (collective.count != 0).then_some(collective)
    }
}

/// At most one collective per communicator. Communicators that share a slot by chance evict each other.
#[repr(C)]
#[derive(Debug)]
pub struct CollectiveTable([SharedCollectiveId; COLLECTIVE_TABLE_LENGTH]);

impl CollectiveTable {
    #[inline(always)]
    fn get_slot(&self, communicator_id: u64) -> &SharedCollectiveId {
        &self.0[communicator_id as usize % COLLECTIVE_TABLE_LENGTH]
    }

    #[inline(always)]
    pub fn insert(&self, collective: CollectiveId) {
        self.get_slot(collective.communicator_id).store(Some(collective));
    }

    /// Returns the `count` of the collective of `communicator_id`.
    pub fn find_count(&self, communicator_id: u64) -> Option<u64> {
        let collective = self.get_slot(communicator_id).load()?;
        (collective.communicator_id == communicator_id).then_some(collective.count)
    }
}

#[repr(C)]
#[derive(Debug)]
pub struct LateCutState {
    /// From the rank: the collective of the library's blocking call in which it is.
    pub blocking_collective: SharedCollectiveId,
    /// From the rank, while `is_late`: a collective that it knows only some members to have begun.
    pub partial_collective: SharedCollectiveId,
    /// From the rank: the thread that can be forced to serve a cut, or 0.
    pub thread_id: AtomicI32,
    /// From the rank: the negotiation of the requested cut holds or freezes it.
    pub is_held: AtomicBool,
    /// From the rank: its own timeout ends that. Other waits of a cut last forever after a lost message.
    pub has_hold_timeout: AtomicBool,
    /// The rank sets these three, and the supervisor clears them. An MPI call has served a late cut.
    pub has_served: AtomicBool,
    /// A test or a probe has found nothing.
    pub has_polled: AtomicBool,
    /// A thread has waited in a guard that `are_guards_released` ends.
    pub has_waited_in_guard: AtomicBool,
    /// From the supervisor, like the remaining fields: the requested cut is late.
    pub is_late: AtomicBool,
    /// The time of the request, on the host's monotonic clock.
    pub requested_at_nanoseconds: AtomicU64,
    /// Ranks are being forced to serve the cut, so none should delay it.
    pub is_forced: AtomicBool,
    /// The guards have caused a deadlock, so a rank waits only where the library would.
    pub are_guards_released: AtomicBool,
    /// By guard index: a communicator's collectives are guarded until it has begun this many. The rank
    /// raises them to those of its image and of the other ranks.
    pub guard_limits: [AtomicU64; GUARD_COUNT],
    /// The collectives in which the library blocks this rank, so that `are_guards_released` does not apply.
    pub pinned_collectives: CollectiveTable,
    /// The node's available memory when the epoch was opened, and the number of its ranks.
    pub available_bytes: AtomicU64,
    pub local_rank_count: AtomicU64,
    /// From the rank: the latest blocking collectives that it has entered.
    pub entered_collectives: CollectiveTable,
}

impl LateCutState {
    /// Refuses a cut whose drain does not fit. Unlike other obstacles, this one never ends the job.
    pub const DRAIN_OBSTACLE: &str =
        "finds more unreceived messages in flight than their receiver has memory for";
}
