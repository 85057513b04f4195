//! Waits for the other members of a blocking collective in a way that allows cuts.
//!
//! A rank inside the lower half's blocking call cannot take part in a cut, and it can stay there for
//! a whole run. So it first completes a nonblocking collective without data. That one is counted when
//! it completes: a cut treats it as not begun, and a restored rank begins it again.

use std::sync::atomic::AtomicU64;

use respare_image::{is_cut_requested, report_waiting};

use crate::abi::{self, Handle, Kind, RealHandle};
use crate::call::Call;
use crate::collective::record_collective;
use crate::function::{Function, Outcome};
use crate::predefined::Predefined;
use crate::state::{Backoff, State, StateGuard, lock_state};
use crate::{call_real, cut, request};

/// Above this many bytes per rank, libraries make a sender wait for its receiver.
const MAX_EAGER_SIZE: i64 = 64 << 10;

/// The send and the receive buffer of every wait. Both stay 0.
static BUFFERS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

/// Collectives that share a limit on the number of waits.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Class {
    /// No rank can leave these before all have entered.
    Exchange,
    /// `MPI_Barrier` and the constructors of communicators.
    Barrier,
    FromRoot,
    ToRoot,
}

impl Class {
    #[inline(always)]
    pub fn find(function: Function) -> Option<Self> {
        use Function::*;
        Some(match function {
            Barrier => Self::Barrier,
            Allreduce | Allreduce_c | Allgather | Allgather_c | Allgatherv | Allgatherv_c
            | Alltoall | Alltoall_c => Self::Exchange,
            Bcast | Bcast_c | Scatter | Scatter_c | Scatterv | Scatterv_c => Self::FromRoot,
            Reduce | Reduce_c | Gather | Gather_c | Gatherv | Gatherv_c => Self::ToRoot,
            _ => return None,
        })
    }

    /// A wait doubles the latency of a call, so only a communicator's first calls have one. A
    /// communicator with more of them is unlikely to be idle, and solvers depend on the latency of
    /// exchanges.
    #[inline(always)]
    fn get_wait_limit(self) -> u32 {
        if self == Self::Exchange { 256 } else { 65_536 }
    }
}

/// The waits of one communicator.
#[derive(Default)]
pub(crate) struct Arrivals {
    /// The real request of the current wait.
    pub request: Option<RealHandle>,
    /// By class.
    wait_counts: [u32; 4],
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
    let datatype = state.get_real(Kind::Datatype, call.arguments[count_index + 1].get_word());
    let mut element_size = 0_i64;
    (datatype != Kind::Datatype.get_real_null()).then_some(())?;
    call_real!(Type_size_x, datatype, &mut element_size).ok()?;
    Some(element_size.saturating_mul(call.arguments[count_index].get_count()))
}

/// Returns the class whose pattern the wait has, or `None` if the call waits for no rank. A barrier
/// before a short broadcast would deadlock a program that relies on its root not waiting.
fn select_pattern(state: &State, call: Call, handle: Handle, class: Class) -> Option<Class> {
    if matches!(class, Class::Exchange | Class::Barrier) {
        return Some(Class::Barrier);
    }
    match find_message_size(state, call, handle) {
        Some(..=0) => None,
        Some(size) if size > MAX_EAGER_SIZE => Some(Class::Barrier),
        _ => Some(class),
    }
}

fn start_wait(call: Call, communicator: RealHandle, pattern: Class) -> Outcome<RealHandle> {
    let (word, sum) = (Predefined::Unsigned64.get_real(), Predefined::Sum.get_real());
    let ([source, target], mut request) = (BUFFERS.each_ref().map(AtomicU64::as_ptr), 0_usize);
    let get_root = || call.get_last_arguments::<2>()[0];
    match pattern {
        Class::FromRoot => {
            call_real!(Ibcast, target, 1, word, get_root(), communicator, &mut request)
        }
        Class::ToRoot => {
            call_real!(
                Ireduce,
                source,
                target,
                1,
                word,
                sum,
                get_root(),
                communicator,
                &mut request
            )
        }
        Class::Exchange | Class::Barrier => call_real!(Ibarrier, communicator, &mut request),
    }?;
    Ok(request)
}

/// Starts the wait if necessary, and returns whether it is complete.
fn test_wait(state: &mut State, call: Call, handle: Handle, pattern: Class) -> Outcome<bool> {
    // The wait must follow all rounds of a duplication on every rank.
    if state.duplicated_communicators.contains(&handle) {
        request::test_active_requests(state);
        return Ok(false);
    }
    let (communicator, mut flag) = (&mut state.communicators[handle], 0_i32);
    let mut request = match communicator.arrivals.request.take() {
        Some(request) => request,
        None => start_wait(call, communicator.real, pattern)?,
    };
    call_real!(Test, &mut request, &mut flag, abi::get_status_ignore())?;
    communicator.arrivals.request = (flag == 0).then_some(request);
    Ok(flag != 0)
}

#[cold]
fn run_wait(call: Call, handle: Handle, class: Class) -> Outcome {
    let Some(pattern) = select_pattern(&lock_state(), call, handle, class) else { return Ok(()) };
    let mut backoff = Backoff::default();
    loop {
        let mut state = lock_state();
        let is_begun = state.communicators[handle].arrivals.request.is_some();
        let is_holding = is_cut_requested() && cut::serve_cut(&mut state, !is_begun);
        if !is_holding && test_wait(&mut state, call, handle, pattern)? {
            let communicator = &mut state.communicators[handle];
            communicator.arrivals.wait_counts[class as usize] += 1;
            let sequence = communicator.sequence;
            record_collective(&mut state, sequence);
            return Ok(());
        }
        drop(state);
        report_waiting(true);
        backoff.pass_lock();
    }
}

/// Precedes `call`, a blocking collective on the communicator with the table entry `handle`.
#[inline(always)]
pub(crate) fn wait_for_members(
    state: StateGuard,
    call: Call,
    handle: Handle,
    class: Class,
) -> Outcome<StateGuard> {
    if state.communicators[handle].arrivals.wait_counts[class as usize] >= class.get_wait_limit() {
        return Ok(state);
    }
    drop(state);
    run_wait(call, handle, class)?;
    Ok(lock_state())
}
