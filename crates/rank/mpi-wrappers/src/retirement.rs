//! Keeps freed communicators for a while. Other members may go on for hours before they free one,
//! and a restore needs all members to create it again.

use std::cmp::Reverse;

use crate::abi::{Handle, Kind};
use crate::negotiation::Retention;
use crate::require_real;
use crate::state::State;

/// Each takes one of the library's context ids, of which MPICH has 2,048.
const MAX_RETIRED_COUNT: usize = 64;
/// Only a cut destroys one of this many that were freed last.
const RECENT_COUNT: usize = 32;

/// Follows the release of the last reference to the table entry `handle`.
#[cold]
pub(crate) fn retire(state: &mut State, handle: Handle) {
    let sequence = state.communicators[handle].sequence;
    state.negotiator.sequences.retire(sequence);
    state.remove_properties(Kind::Communicator, handle);
    state.retired_communicators.push_back(handle);
    // A drain needs the message balance of each communicator, and a restore all of its members.
    while !state.control.is_cut_agreed && state.retired_communicators.len() > MAX_RETIRED_COUNT {
        destroy_retired(state, select_least_needed(state));
    }
}

/// Returns the index of the oldest retired communicator of the most frequent membership. Ranks that
/// create and free many together, as for each file that they write, rarely keep one of those.
fn select_least_needed(state: &State) -> usize {
    let handles = state.retired_communicators.iter();
    let hashes = Vec::from_iter(handles.map(|&it| state.communicators[it].membership_hash));
    let count_equal = |index: usize| hashes.iter().filter(|&&hash| hash == hashes[index]).count();
    let indexes = 0..hashes.len() - RECENT_COUNT;
    indexes.min_by_key(|&index| Reverse(count_equal(index))).expect("not all are recent")
}

/// Destroys the retired communicators that a cut does not keep.
pub(crate) fn apply_retention(state: &mut State, retention: Retention) {
    while let Some(index) = state.retired_communicators.iter().position(|&handle| {
        !state.negotiator.sequences.get(state.communicators[handle].sequence).is_kept(retention)
    }) {
        destroy_retired(state, index);
    }
}

fn destroy_retired(state: &mut State, index: usize) {
    let handle = state.retired_communicators.remove(index).expect("`index` is in the list");
    let mut communicator =
        state.communicators.remove(handle).expect("a retired communicator is in the table");
    state.negotiator.sequences.remove(communicator.sequence);
    communicator.arrivals.free_staging_buffer();
    require_real!(Comm_free, &mut communicator.real);
}
