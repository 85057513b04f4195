//! `MPI_Comm_create_group`, which is collective over a group that has no communicator yet.
//!
//! A rank inside the library's call cannot take part in a cut. So the members first wait for each
//! other with messages that a cut can save, and then announce the call in a temporary sequence.

use std::sync::Arc;

use crate::abi::Handle;
use crate::call::Call;
use crate::collective::{hold_for_cut, record_collective};
use crate::function::Outcome;
use crate::negotiation::compute_hash;
use crate::state::{State, StateGuard, lock_state};
use crate::{arrival_messages, communicator, group};

/// Identifies a call with `members` and `tag` on the communicator with the table entry `parent`.
/// Concurrent threads differ in `parent` or in `tag`.
fn count_creation(state: &mut State, parent: Handle, members: &[i32], tag: i32) -> u64 {
    let (key, parent) = (compute_hash((members, tag)), &mut state.communicators[parent].value);
    let count = parent.group_creation_counts.entry(key).or_default();
    *count += 1;
    compute_hash((state.negotiator.sequences.get(parent.sequence).id, key, *count))
}

fn run_library_call(state: StateGuard, call: Call, parent: Handle, origin: u64) -> Outcome {
    group::create_local_group(state.communicators[parent].real);
    communicator::run_constructor(state, call, origin)
}

pub fn create_communicator(call: Call) -> Outcome {
    let [parent, group, tag] = call.get_arguments();
    let mut state = hold_for_cut(lock_state());
    let parent = communicator::resolve(&state, parent.get_word())?;
    let members: Arc<[i32]> = match state.groups.get_mut(group.get_word()) {
        Some(group) => group::read_members(group).into(),
        None => Arc::default(),
    };
    let Some(own_index) = members.iter().position(|&rank| rank == state.control.rank) else {
        // The call is local: it returns `MPI_COMM_NULL` or an error.
        return run_library_call(state, call, parent, 0);
    };
    let origin = count_creation(&mut state, parent, &members, tag.get_integer());
    let sequence = state.negotiator.sequences.insert_temporary(origin, members.clone(), own_index);
    drop(state);
    arrival_messages::wait_for_group(origin, &members, own_index);
    let mut state = lock_state();
    record_collective(&mut state, sequence);
    let outcome = run_library_call(state, call, parent, origin);
    lock_state().negotiator.sequences.remove(sequence);
    outcome
}
