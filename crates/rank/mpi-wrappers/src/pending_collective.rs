//! Allows a late cut while only some members have begun a nonblocking collective.
//!
//! The rank offers to count it as not begun, and a restore begins it again. That needs a call which
//! leaves its input unchanged, and which cannot complete on this rank while the cut does not count it.

use crate::abi::{self, Handle, Kind};
use crate::call::{Argument, Call, RealCall, require_recreated};
use crate::communicator::Communicator;
use crate::datatype;
use crate::function::Function;
use crate::request::{Operation, Phase};
use crate::state::State;

/// Of the calls that can be begun again.
const MAX_ARGUMENT_COUNT: usize = 9;

/// The latest nonblocking collective of a communicator.
#[derive(Clone, Copy)]
pub(crate) struct NonblockingCall {
    function: Function,
    arguments: [Argument; MAX_ARGUMENT_COUNT],
    request: Handle,
    /// The count of the sequence after the call.
    count: u64,
}

impl NonblockingCall {
    fn get_call(&self) -> Call<'_> {
        let arguments = &self.arguments[..self.function.get_parameters().len()];
        Call { function: self.function, arguments }
    }
}

/// Follows `call` on the communicator with the table entry `handle`.
#[inline(always)]
pub(crate) fn record_call(state: &mut State, handle: Handle, call: Call, request: Handle) {
    let communicator = &mut state.communicators[handle];
    communicator.nonblocking_call =
        (call.arguments.len() <= MAX_ARGUMENT_COUNT).then(|| NonblockingCall {
            function: call.function,
            arguments: std::array::from_fn(|index| {
                *call.arguments.get(index).unwrap_or(&Argument::NULL)
            }),
            request,
            count: state.negotiator.sequences.get(communicator.sequence).count,
        });
}

/// Such a call needs data of a member that makes no offer, or of all members.
fn can_begin_again(state: &State, communicator: &Communicator, call: Call) -> bool {
    use Function::*;
    let is_root = || call.get_last_arguments::<3>()[0].get_integer() == communicator.rank;
    let count_index = match call.function {
        Ibarrier if communicator.remote_members.is_none() => return true,
        _ if communicator.remote_members.is_some() => return false,
        Ibcast | Ibcast_c if !is_root() => 1,
        Iscatter | Iscatter_c if !is_root() => 4,
        _ if call.arguments[0].get_word() == abi::get_in_place() => return false,
        Iallreduce | Iallreduce_c => 2,
        Iallgather | Iallgather_c | Ialltoall | Ialltoall_c => 1,
        Ireduce | Ireduce_c if is_root() => 2,
        Igather | Igather_c if is_root() => 1,
        _ => return false,
    };
    let element_size = datatype::find_size(state, call.arguments[count_index + 1].get_word());
    call.arguments[count_index].get_count() > 0 && element_size.is_some_and(|size| size > 0)
}

/// Returns the last collective of the communicator, if it is incomplete and can be begun again.
fn find_pending_call(state: &State, handle: Handle) -> Option<NonblockingCall> {
    let communicator = state.communicators.get(handle)?;
    communicator.nonblocking_call.filter(|call| {
        let operation = state.requests.table.get(call.request).map(|request| &request.operation);
        call.count == state.negotiator.sequences.get(communicator.sequence).count
            && matches!(operation, Some(&Operation::Collective { sequence, .. }) if sequence == communicator.sequence)
            && can_begin_again(state, communicator, call.get_call())
    })
}

/// Precedes each step of the negotiation. New offers need `is_late`.
pub(crate) fn update_offers(state: &mut State, is_late: bool) {
    let mut offers = std::mem::take(&mut state.control.pending_offers);
    offers.retain(|&handle, &mut (id, count)| {
        let sequence = state.negotiator.sequences.find_handle(id);
        let is_valid = sequence.is_some()
            && find_pending_call(state, handle).is_some_and(|call| call.count == count);
        if !is_valid {
            state.negotiator.set_min_count(id, None);
        }
        is_valid
    });
    if is_late && state.control.active_collective_count > offers.len() {
        for handle in state.communicators.list_handles(|it| it.nonblocking_call.is_some()) {
            if let Some(call) = find_pending_call(state, handle)
                && let id = state.negotiator.sequences.get(state.communicators[handle].sequence).id
                && offers.insert(handle, (id, call.count)).is_none()
            {
                state.negotiator.set_min_count(id, Some(call.count - 1));
            }
        }
    }
    state.control.pending_offers = offers;
}

/// Returns the offered calls that the agreed cut, or else a vote, would count as not begun.
pub(crate) fn list_uncounted_calls(state: &State) -> impl Iterator<Item = NonblockingCall> {
    state.control.pending_offers.keys().filter_map(|&handle| {
        let sequence = state.negotiator.sequences.get(state.communicators.get(handle)?.sequence);
        find_pending_call(state, handle).filter(|call| call.count > sequence.get_cut_count())
    })
}

/// Follows the vote. If all members have made the offer, a test could complete the call on only some.
pub(crate) fn suspend_uncounted_calls(state: &mut State) {
    for call in Vec::from_iter(list_uncounted_calls(state)) {
        state.requests.table[call.request].phase = Phase::Suspended;
    }
}

/// Undoes [`suspend_uncounted_calls`], before the program continues.
pub(crate) fn activate_offered_calls(state: &mut State) {
    for &handle in state.control.pending_offers.keys() {
        if let Some(call) = find_pending_call(state, handle) {
            state.requests.table[call.request].phase = Phase::Active;
        }
    }
}

/// Follows the runtime's own collectives of a restore.
pub(crate) fn begin_uncounted_calls(state: &mut State) {
    for call in Vec::from_iter(list_uncounted_calls(state)) {
        let outcome = RealCall::translate(state, call.get_call()).create(Kind::Request);
        state.requests.table[call.request].real = require_recreated(call.function, outcome);
    }
}
