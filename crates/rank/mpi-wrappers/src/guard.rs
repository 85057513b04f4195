//! Reports stalls to the supervisor, and decides which collectives are guarded; see
//! [`respare_rank_ipc::LateCutState`]. All members of a communicator decide alike.

use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use respare_image::get_late_cut_state;
use respare_rank_ipc::{CollectiveId, GUARD_COUNT};

use crate::abi::{self, Handle, RealHandle};
use crate::predefined::Predefined;
use crate::require_real;
use crate::state::State;

/// The guard of one communicator.
pub(crate) struct Guard {
    index: u32,
    /// A collective is guarded if the count of the communicator's sequence before it is in this range.
    counts: Range<u64>,
}

/// By guard index. It is the same on all ranks.
pub(crate) struct GuardLimits([u64; GUARD_COUNT]);

impl Default for GuardLimits {
    fn default() -> Self {
        Self([0; _])
    }
}

impl GuardLimits {
    /// Returns the guard of a new communicator.
    pub fn create_guard(&self, membership_hash: u64) -> Guard {
        let index = membership_hash as usize % GUARD_COUNT;
        Guard { index: index as u32, counts: 0..self.0[index] }
    }
}

/// Replaces `values` by their maxima over all members of `real`. A nonblocking collective causes no
/// lazy setup.
pub(crate) fn reduce_to_maxima(values: &mut [u64], real: RealHandle) {
    let (word, maximum) = (Predefined::Unsigned64.get_real(), Predefined::Maximum.get_real());
    let (count, mut is_inter, mut request) = (values.len(), 0_i32, 0_usize);
    require_real!(Comm_test_inter, real, &mut is_inter);
    // An intercommunicator gives each group the result of the other, which a second round returns.
    for _ in 0..if is_inter == 0 { 1 } else { 2 } {
        let mut results = vec![0_u64; count];
        let (source, target) = (values.as_ptr(), results.as_mut_ptr());
        require_real!(Iallreduce, source, target, count, word, maximum, real, &mut request);
        require_real!(Wait, &mut request, abi::get_status_ignore());
        values.iter_mut().zip(results).for_each(|(value, result)| *value = result.max(*value));
    }
}

/// Adopts the limits of all supervisors. It runs on all ranks, for each new lower half.
pub(crate) fn update_guards(state: &mut State) {
    let (old_limits, shared_limits) = (state.guard_limits.0, &get_late_cut_state().guard_limits);
    let mut limits: [u64; GUARD_COUNT] =
        std::array::from_fn(|index| old_limits[index].max(shared_limits[index].load(Relaxed)));
    reduce_to_maxima(&mut limits, state.control.communicator);
    state.guard_limits.0 = limits;
    shared_limits.iter().zip(limits).for_each(|(shared, limit)| shared.store(limit, Relaxed));
    let sequences = &state.negotiator.sequences;
    for handle in state.communicators.sort_handles(|communicator| {
        let index = communicator.guard.index as usize;
        (limits[index] != old_limits[index]).then(|| sequences.get(communicator.sequence).id)
    }) {
        let communicator = &mut state.communicators[handle];
        // A member that is ahead of the cut repeats its collectives as they were, without a guard.
        let mut start = [sequences.get(communicator.sequence).count];
        reduce_to_maxima(&mut start, communicator.real);
        communicator.guard.counts = start[0]..limits[communicator.guard.index as usize];
    }
}

/// Returns whether the next collective of the communicator with the table entry `handle` is guarded.
#[inline(always)]
pub(crate) fn is_guarded(state: &State, handle: Handle) -> bool {
    let communicator = &state.communicators[handle];
    let counts = &communicator.guard.counts;
    counts.end != 0 && counts.contains(&state.negotiator.sequences.get(communicator.sequence).count)
}

/// Identifies the latest collective of the communicator with the table entry `handle`.
#[inline(always)]
pub(crate) fn identify_collective(state: &State, handle: Handle) -> CollectiveId {
    let communicator = &state.communicators[handle];
    let sequence = state.negotiator.sequences.get(communicator.sequence);
    CollectiveId {
        communicator_id: sequence.id,
        count: sequence.count,
        member_count: sequence.members.len() as u32,
        guard_index: communicator.guard.index,
    }
}

/// Records whether a thread is in the library's blocking call for the latest collective of `handle`.
#[inline(always)]
pub(crate) fn report_blocking(state: &mut State, handle: Handle, is_blocking: bool) {
    state.communicators[handle].is_blocking = is_blocking;
    let collective = is_blocking.then(|| identify_collective(state, handle));
    let shared = get_late_cut_state();
    shared.blocking_collective.store(collective);
    collective.inspect(|&collective| shared.entered_collectives.insert(collective));
}

/// Returns whether the rank may leave the guard of the next collective of `handle` before all members have arrived.
pub(crate) fn is_released(state: &State, handle: Handle) -> bool {
    let (shared, latest) = (get_late_cut_state(), identify_collective(state, handle));
    // The barrier of the guard counts too, once it ends.
    shared.are_guards_released.load(Acquire)
        && shared.pinned_collectives.find_count(latest.communicator_id) != Some(latest.count + 2)
}

/// Follows progress on `sequence`. The rank may make no further call that would report it.
#[cold]
pub(crate) fn withdraw_stall(state: &State, sequence: Handle) {
    let shared = &get_late_cut_state().partial_collective;
    let id = state.negotiator.sequences.get(sequence).id;
    if shared.load().is_some_and(|collective| collective.communicator_id == id) {
        shared.store(None);
    }
}

/// Runs whenever the rank serves a late cut.
pub(crate) fn report_stalls(state: &State) {
    let (shared, sequences) = (get_late_cut_state(), &state.negotiator.sequences);
    let mut partial_collective = None;
    for (handle, communicator) in state.communicators.iter() {
        let collective = identify_collective(state, handle);
        if communicator.is_blocking {
            // The collectives of other threads have replaced it.
            shared.blocking_collective.store(Some(collective));
        } else if sequences.is_sequence_behind(communicator.sequence) {
            partial_collective
                .get_or_insert(CollectiveId { count: collective.count + 1, ..collective });
        } else if state.duplicated_communicators.contains(&handle) {
            partial_collective.get_or_insert(collective);
        }
    }
    shared.partial_collective.store(partial_collective);
}
