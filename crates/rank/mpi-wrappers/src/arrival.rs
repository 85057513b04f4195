//! Waits for the other members of a blocking collective in a way that allows cuts.
//!
//! A rank inside the lower half's blocking call cannot take part in a cut, and it can stay there for
//! a whole run. So it first completes a nonblocking collective. That one is counted when it
//! completes: a cut treats it as not begun, and a restored rank begins it again. For a barrier or a
//! short broadcast it is the whole call. Otherwise it has no data, and the blocking call follows.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use respare_image::{get_late_cut_state, is_cut_requested, report_waiting};

use crate::abi::{self, Handle, Kind, RealHandle};
use crate::call::Call;
use crate::collective::record_collective;
use crate::function::{Function, Outcome};
use crate::predefined::Predefined;
use crate::replay::{self, ReplayOffer};
use crate::state::{Backoff, State, StateGuard, lock_state};
use crate::{call_real, cut, datatype, guard, packing, request, require_real};

/// Above this many bytes per rank, libraries make a sender wait for its receiver.
pub(crate) const MAX_EAGER_SIZE: i64 = 64 << 10;
/// Above this many bytes, the libraries' blocking broadcasts have better algorithms.
const MAX_STAGED_SIZE: i64 = 8 << 10;
/// Solvers depend on the latency of exchanges, so only a communicator's first ones have a wait.
const MAX_EXCHANGE_WAIT_COUNT: u32 = 256;

/// The send and the receive buffer of every wait without data. Both stay 0.
static BUFFERS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

/// Which ranks wait for which in a collective.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Class {
    /// No rank can leave these before all have entered.
    Exchange,
    /// `MPI_Barrier` and the constructors of communicators.
    Barrier,
    FromRoot,
    ToRoot,
    /// Only a guard makes a rank wait before these.
    Other,
}

/// What a rank has done before a blocking collective.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wait {
    Skipped,
    Finished,
    /// The wait has done all that the call does.
    CompletedCall,
}

impl Class {
    #[inline(always)]
    pub fn find(function: Function) -> Self {
        use Function::*;
        match function {
            Barrier => Self::Barrier,
            Allreduce | Allreduce_c | Allgather | Allgather_c | Allgatherv | Allgatherv_c
            | Alltoall | Alltoall_c => Self::Exchange,
            Bcast | Bcast_c | Scatter | Scatter_c | Scatterv | Scatterv_c => Self::FromRoot,
            Reduce | Reduce_c | Gather | Gather_c | Gatherv | Gatherv_c => Self::ToRoot,
            _ => Self::Other,
        }
    }
}

/// The nonblocking collective of a wait.
#[derive(Clone, Copy)]
pub(crate) enum Pattern {
    Barrier,
    FromRoot,
    ToRoot,
    /// The application's broadcast of this many bytes.
    StagedBroadcast(i64),
}

/// The waits of one communicator.
#[derive(Default)]
pub(crate) struct Arrivals {
    /// The real request of the current wait.
    request: Option<RealHandle>,
    /// The packed data of a broadcast, or 0. It is memory of the lower half, since a peer that has
    /// resumed from a cut can write it while this rank's image is copied.
    staging_address: usize,
    exchange_count: u32,
    /// Whether an `MPI_Comm_idup` has followed the latest wait. The next wait needs it to complete.
    pub has_duplication: bool,
    /// The barriers of released guards, the oldest first.
    abandoned_requests: VecDeque<RealHandle>,
}

impl Arrivals {
    /// Follows a restore.
    pub fn forget_real_objects(&mut self) {
        (self.request, self.staging_address) = (None, 0);
        self.abandoned_requests.clear();
    }

    /// Frees the barriers of released guards that are complete.
    fn reap_abandoned_requests(&mut self) {
        while self.abandoned_requests.pop_front_if(cut::test_internal).is_some() {}
    }

    pub fn free_staging_buffer(&self) {
        if self.staging_address != 0 {
            require_real!(Free_mem, self.staging_address);
        }
    }
}

/// Returns the number of bytes that a rooted collective moves for each rank, if all ranks know it.
fn find_message_size(state: &State, call: Call, handle: Handle) -> Option<i64> {
    use Function::*;
    let ([root, _], communicator) = (call.get_last_arguments(), &state.communicators[handle]);
    let is_root = root.get_integer() == communicator.rank;
    let count_index = match call.function {
        _ if communicator.remote_members.is_some() => return None,
        Bcast | Bcast_c => 1,
        Reduce | Reduce_c => 2,
        Gather | Gather_c => [1, 4][usize::from(is_root)],
        Scatter | Scatter_c => [4, 1][usize::from(is_root)],
        _ => return None,
    };
    let element_size = datatype::find_size(state, call.arguments[count_index + 1].get_word())?;
    Some(element_size.saturating_mul(call.arguments[count_index].get_count()))
}

/// Returns `None` if the call waits for no rank. A barrier before a short rooted collective would
/// deadlock a program that relies on its senders not waiting.
fn select_pattern(state: &State, call: Call, handle: Handle, class: Class) -> Option<Pattern> {
    if !matches!(class, Class::FromRoot | Class::ToRoot) {
        return Some(Pattern::Barrier);
    }
    let is_broadcast = matches!(call.function, Function::Bcast | Function::Bcast_c);
    Some(match find_message_size(state, call, handle) {
        Some(..=0) => return None,
        Some(size @ ..=MAX_STAGED_SIZE) if is_broadcast => Pattern::StagedBroadcast(size),
        Some(size) if size > MAX_EAGER_SIZE => Pattern::Barrier,
        _ if class == Class::FromRoot => Pattern::FromRoot,
        _ => Pattern::ToRoot,
    })
}

/// Copies the `size` bytes of a broadcast to its staging buffer, or with `is_unpacking` from it.
fn copy_staged_data(
    state: &State,
    call: Call,
    handle: Handle,
    size: i64,
    is_unpacking: bool,
) -> Outcome {
    let ([buffer, count, datatype], entry) = (call.get_arguments(), &state.communicators[handle]);
    let datatype = state.get_real(Kind::Datatype, datatype.get_word());
    let (staging, real) = (entry.arrivals.staging_address, entry.real);
    // MPICH 4.0 cannot pack or unpack `MPI_BOTTOM`.
    if buffer.get_word() == 0 {
        let typed = (0, count.get_count(), datatype);
        let packed = (staging, size, Predefined::Packed.get_real());
        let (source, target) = if is_unpacking { (packed, typed) } else { (typed, packed) };
        return packing::copy_data(state, source, target);
    }
    match is_unpacking {
        true => call_real!(Unpack, staging, size, &mut 0_i32, buffer, count, datatype, real),
        false => call_real!(Pack, buffer, count, datatype, staging, size, &mut 0_i32, real),
    }
}

fn start_wait(
    state: &mut State,
    call: Call,
    handle: Handle,
    pattern: Pattern,
) -> Outcome<RealHandle> {
    if let Pattern::StagedBroadcast(size) = pattern {
        let address = &mut state.communicators[handle].arrivals.staging_address;
        if *address == 0 {
            call_real!(Alloc_mem, MAX_STAGED_SIZE, Kind::Info.get_real_null(), &mut *address)?;
        }
        // On all ranks, so that a root with a smaller count leaves the rest of a buffer unchanged.
        copy_staged_data(state, call, handle, size, false)?;
    }
    let communicator = &state.communicators[handle];
    start_pattern(pattern, get_root(call), communicator.real, communicator.arrivals.staging_address)
}

/// The result has no meaning unless `call` has a root.
fn get_root(call: Call) -> i32 {
    call.arguments.last_chunk().map_or(0, |[root, _]| root.get_integer())
}

/// `address` is the buffer of a staged broadcast.
pub(crate) fn start_pattern(
    pattern: Pattern,
    root: i32,
    real: RealHandle,
    address: usize,
) -> Outcome<RealHandle> {
    let (word, sum) = (Predefined::Unsigned64.get_real(), Predefined::Sum.get_real());
    let ([source, target], mut request) = (BUFFERS.each_ref().map(AtomicU64::as_ptr), 0_usize);
    match pattern {
        Pattern::Barrier => call_real!(Ibarrier, real, &mut request),
        Pattern::FromRoot => call_real!(Ibcast, target, 1, word, root, real, &mut request),
        Pattern::ToRoot => {
            call_real!(Ireduce, source, target, 1, word, sum, root, real, &mut request)
        }
        Pattern::StagedBroadcast(size) => {
            call_real!(Ibcast, address, size, Predefined::Byte.get_real(), root, real, &mut request)
        }
    }?;
    Ok(request)
}

/// Starts the wait if necessary, and returns whether it is complete.
fn test_wait(state: &mut State, call: Call, handle: Handle, pattern: Pattern) -> Outcome<bool> {
    // The wait must follow all rounds of a duplication on every rank.
    if state.duplicated_communicators.contains(&handle) {
        request::test_active_requests(state);
        return Ok(false);
    }
    let mut request = match state.communicators[handle].arrivals.request.take() {
        Some(request) => request,
        None => start_wait(state, call, handle, pattern)?,
    };
    let mut flag = 0_i32;
    call_real!(Test, &mut request, &mut flag, abi::get_status_ignore())?;
    state.communicators[handle].arrivals.request = (flag == 0).then_some(request);
    Ok(flag != 0)
}

/// Counts a complete wait, and returns whether it has done all that `call` does.
fn finish_wait(state: &mut State, call: Call, handle: Handle, pattern: Pattern) -> Outcome<bool> {
    let (communicator, root) = (&state.communicators[handle], get_root(call));
    let (rank, address) = (communicator.rank, communicator.arrivals.staging_address);
    record_collective(state, communicator.sequence);
    match pattern {
        Pattern::Barrier => Ok(call.function == Function::Barrier),
        Pattern::FromRoot | Pattern::ToRoot => {
            replay::log_wait(state, handle, pattern, root, &[]);
            Ok(false)
        }
        Pattern::StagedBroadcast(size) => {
            // SAFETY: the staging buffer holds `size` bytes, and no request uses it.
            let data = unsafe { std::slice::from_raw_parts(address as *const u8, size as usize) };
            replay::log_wait(state, handle, pattern, root, data);
            // The root's buffer can be read-only.
            if root != rank {
                copy_staged_data(state, call, handle, size, true)?;
            }
            Ok(true)
        }
    }
}

/// Like [`test_wait`], for a guard before a call that could return before all members have entered it.
/// A program that relies on that deadlocks here, until the supervisor releases the guards.
fn test_releasable_guard(state: &mut State, call: Call, handle: Handle) -> Outcome<bool> {
    let is_complete = test_wait(state, call, handle, Pattern::Barrier)?;
    let is_released = guard::is_released(state, handle);
    let (shared, arrivals) = (get_late_cut_state(), &mut state.communicators[handle].arrivals);
    if is_released && let Some(request) = arrivals.request.take() {
        arrivals.reap_abandoned_requests();
        arrivals.abandoned_requests.push_back(request);
        return Ok(true);
    }
    if !is_complete {
        shared.has_waited_in_guard.store(true, Relaxed);
        // `report_waiting` ignores other threads than the main one.
        shared.has_polled.store(true, Relaxed);
    }
    Ok(is_complete)
}

#[inline(never)]
fn run_wait(call: Call, handle: Handle, class: Class) -> Outcome<Wait> {
    let Some(unguarded_pattern) = select_pattern(&lock_state(), call, handle, class) else {
        return Ok(Wait::Skipped);
    };
    if matches!(call.function, Function::Gatherv | Function::Gatherv_c) {
        crate::arrival_messages::wait_for_gather_root(call, handle, MAX_EAGER_SIZE);
    }
    let can_return_early = class == Class::Other || !matches!(unguarded_pattern, Pattern::Barrier);
    let (mut backoff, mut offer) = (Backoff::default(), ReplayOffer::new(handle));
    loop {
        let mut state = lock_state();
        let is_begun = state.communicators[handle].arrivals.request.is_some();
        respare_image::check_first_call_timeout();
        let is_holding = is_cut_requested() && cut::serve_cut(&mut state, !is_begun);
        offer.update_offer(&mut state);
        // A restore can add the guard.
        let is_guarded = guard::is_guarded(&state, handle);
        let pattern = if is_guarded { Pattern::Barrier } else { unguarded_pattern };
        let outcome = match is_holding {
            true => Ok(false),
            false if is_guarded && can_return_early => {
                test_releasable_guard(&mut state, call, handle)
            }
            false => test_wait(&mut state, call, handle, pattern),
        };
        if !matches!(outcome, Ok(false)) {
            offer.withdraw_offer(&mut state);
            outcome?;
            let arrivals = &mut state.communicators[handle].arrivals;
            arrivals.has_duplication = false;
            arrivals.exchange_count =
                arrivals.exchange_count.saturating_add((class == Class::Exchange).into());
            let is_complete = finish_wait(&mut state, call, handle, pattern)?;
            return Ok(if is_complete { Wait::CompletedCall } else { Wait::Finished });
        }
        drop(state);
        report_waiting(true);
        backoff.pass_lock();
    }
}

/// Waits for all members before a guarded collective of `class` that has had no other wait.
#[cold]
pub(crate) fn wait_in_guard(handle: Handle, class: Class) -> Outcome {
    let class = if class == Class::Exchange { class } else { Class::Other };
    let outcome = run_wait(Call { function: Function::Ibarrier, arguments: &[] }, handle, class);
    report_waiting(false);
    outcome.map(drop)
}

/// Precedes `call`, a blocking collective on the communicator with the table entry `handle`.
#[inline(always)]
pub(crate) fn wait_for_members(
    state: StateGuard,
    call: Call,
    handle: Handle,
    class: Class,
) -> Outcome<(StateGuard, Wait)> {
    if class == Class::Exchange
        && state.communicators[handle].arrivals.exchange_count >= MAX_EXCHANGE_WAIT_COUNT
    {
        return Ok((state, Wait::Skipped));
    }
    drop(state);
    let wait = run_wait(call, handle, class)?;
    Ok((lock_state(), wait))
}
