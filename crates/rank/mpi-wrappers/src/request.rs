//! Requests, and the bookkeeping when the lower half completes one.

use std::mem::MaybeUninit;

use crate::abi::{self, Handle, Kind, RealHandle, Status};
use crate::call::RecordedCall;
use crate::communicator::{self, Duplication};
use crate::function::{Error, Outcome};
use crate::generalized::Callbacks;
use crate::handle_table::{Table, is_virtual};
use crate::point_to_point::{self, Mode, Transfer};
use crate::predefined::Predefined;
use crate::state::State;
use crate::{call_real, require_real};

/// The most requests that one call of the lower half tests.
pub(crate) const BATCH_SIZE: usize = 32;
const MIN_REAPED_REQUEST_COUNT: usize = 32;

/// What an incomplete request does. It holds a reference to each object that it names.
pub(crate) enum Operation {
    None,
    Send(Send),
    Receive {
        transfer: Transfer,
        /// Orders the receives of a rank.
        ordinal: u64,
    },
    MatchedReceive {
        communicator: Handle,
    },
    Collective {
        sequence: Handle,
        objects: Vec<(Kind, Handle)>,
        _arrays: Vec<Vec<usize>>,
        duplication: Option<Box<Duplication>>,
    },
}

impl Operation {
    /// Returns the communicator of a send or a receive.
    pub(crate) fn get_transfer_communicator(&self) -> Option<Handle> {
        match self {
            Self::Send(Send { communicator, .. })
            | Self::Receive { transfer: Transfer { communicator, .. }, .. }
            | Self::MatchedReceive { communicator } => Some(*communicator),
            Self::None | Self::Collective { .. } => None,
        }
    }
}

pub(crate) struct Send {
    pub communicator: Handle,
    pub peer: i32,
    pub tag: i32,
    /// For a synchronous send, its number among the sends with the same envelope. Otherwise 0.
    pub ordinal: u64,
    /// A drain may have matched the message, so the receiver confirms the real match with this tag.
    pub acknowledgement_tag: Option<i32>,
    pub is_buffered: bool,
    /// The size of the message, unless it has a `copy`. The datatype is predefined.
    pub count: i64,
    pub datatype: Handle,
    pub copy: Box<[u8]>,
}

#[derive(Clone, Copy)]
pub(crate) enum Phase {
    /// A persistent request that is not started.
    Inactive,
    /// The lower half has the request.
    Active,
    /// A receive that is withdrawn for a cut, a collective that the cut does not count, or a generalized
    /// request that is not complete.
    Suspended,
    Complete(Status, Outcome),
}

/// What a request keeps beyond one operation.
pub(crate) enum Definition {
    Transfer(Mode, Transfer),
    Collective {
        call: RecordedCall,
        sequence: Handle,
        /// The id of the communicator, and its count at the creation.
        creation_order: (u64, u64),
        arrays: Vec<Vec<usize>>,
    },
    Generalized(Callbacks),
}

pub struct Request {
    pub(crate) operation: Operation,
    pub(crate) phase: Phase,
    pub(crate) definition: Option<Box<Definition>>,
    /// The application has no handle, so the request is removed when it completes.
    pub(crate) is_detached: bool,
    /// It stands for many sends, and is never removed. See [`get_complete_send`].
    is_shared: bool,
    pub(crate) is_cancel_requested: bool,
    /// Whether a cut may have completed the request, and the application has not tested it since.
    /// Without the cut it would still be pending, so `MPI_Waitany` prefers other complete requests.
    pub(crate) is_completion_unobserved: bool,
}

#[derive(Default)]
pub struct Requests {
    pub(crate) table: Table<Request>,
    detached_count: usize,
    detached_limit: usize,
    /// The results of [`get_complete_send`], for a rank and for `MPI_PROC_NULL`.
    complete_sends: [Option<Handle>; 2],
}

impl Request {
    #[inline(always)]
    pub(crate) fn new(operation: Operation, phase: Phase) -> Self {
        Self {
            operation,
            phase,
            definition: None,
            is_detached: false,
            is_shared: false,
            is_cancel_requested: false,
            is_completion_unobserved: false,
        }
    }

    pub(crate) fn define(definition: Definition, phase: Phase) -> Self {
        Self { definition: Some(Box::new(definition)), ..Self::new(Operation::None, phase) }
    }

    #[inline(always)]
    pub(crate) fn is_active(&self) -> bool {
        matches!(self.phase, Phase::Active)
    }
}

/// Returns a request that is already complete.
pub fn insert_complete(state: &mut State, status: Status) -> Handle {
    state.requests.table.insert(0, Request::new(Operation::None, Phase::Complete(status, Ok(()))))
}

/// Returns the request of all sends that are complete at their start. Since the libraries have such a request too,
/// some programs never wait for their short sends.
#[inline(always)]
pub(crate) fn get_complete_send(state: &mut State, status: Status, has_null_peer: bool) -> Handle {
    let Requests { table, complete_sends, .. } = &mut state.requests;
    *complete_sends[usize::from(has_null_peer)].get_or_insert_with(|| {
        let request = Request::new(Operation::None, Phase::Complete(status, Ok(())));
        table.insert(0, Request { is_shared: true, ..request })
    })
}

/// Gives up the application's handle.
pub(crate) fn detach(state: &mut State, handle: Handle) {
    let requests = &mut state.requests;
    if matches!(requests.table[handle].phase, Phase::Inactive | Phase::Complete(..)) {
        return remove(state, handle);
    }
    requests.table[handle].is_detached = true;
    requests.detached_count += 1;
    if requests.detached_count > requests.detached_limit {
        test_matching(state, |request| request.is_detached);
        let live_count = state.requests.table.iter().count();
        state.requests.detached_limit =
            state.requests.detached_count + MIN_REAPED_REQUEST_COUNT.max(live_count);
    }
}

/// Removes a request that is not active.
#[inline(always)]
pub(crate) fn remove(state: &mut State, handle: Handle) {
    let request = &mut state.requests.table[handle];
    if request.is_shared {
        return;
    }
    let (definition, real) = (request.definition.take(), request.real);
    state.requests.detached_count -= usize::from(request.is_detached);
    // It owns no memory now, and dropping it would copy it.
    std::mem::forget(state.requests.table.remove(handle));
    if let Some(definition) = definition {
        release_definition(state, *definition, real);
    }
}

#[cold]
fn release_definition(state: &mut State, definition: Definition, mut real: RealHandle) {
    match definition {
        Definition::Generalized(_) => {}
        Definition::Transfer(_, transfer) => transfer.release(state),
        Definition::Collective { call, sequence, .. } => {
            require_real!(Request_free, &mut real);
            state.negotiator.sequences.remove(sequence);
            call.release(state);
        }
    }
}

/// Records that the lower half has completed a request.
#[inline(always)]
pub(crate) fn record_completion(
    state: &mut State,
    handle: Handle,
    status: Status,
    outcome: Outcome,
) {
    let request = &mut state.requests.table[handle];
    let operation = std::mem::replace(&mut request.operation, Operation::None);
    let is_cancelled = std::mem::take(&mut request.is_cancel_requested) && status.is_cancelled();
    let attribute = |communicator| {
        outcome.map_err(|error| error.attribute_to(Kind::Communicator, communicator))
    };
    let outcome = match operation {
        Operation::Send(send) => {
            point_to_point::finish_send(state, &send, is_cancelled);
            if let Some(tag) = send.acknowledgement_tag.filter(|_| !is_cancelled) {
                return point_to_point::await_acknowledgement(state, handle, &send, tag);
            }
            state.release(Kind::Communicator, send.communicator);
            attribute(send.communicator)
        }
        Operation::Receive { transfer, .. } => {
            state.communicators[transfer.communicator].message_balance -= i64::from(!is_cancelled);
            transfer.release(state);
            attribute(transfer.communicator)
        }
        Operation::MatchedReceive { communicator } => {
            state.communicators[communicator].message_balance -= 1;
            state.release(Kind::Communicator, communicator);
            attribute(communicator)
        }
        Operation::Collective { objects, duplication, .. } => {
            state.control.active_collective_count -= 1;
            duplication.inspect(|duplication| communicator::finish_duplication(state, duplication));
            objects.iter().for_each(|&(kind, handle)| state.release(kind, handle));
            let communicator = objects.iter().find(|(kind, _)| *kind == Kind::Communicator);
            communicator.map_or(outcome, |&(_, communicator)| attribute(communicator))
        }
        Operation::None => outcome,
    };
    set_complete(state, handle, status, outcome);
}

#[inline(always)]
pub(crate) fn set_complete(state: &mut State, handle: Handle, status: Status, outcome: Outcome) {
    let request = &mut state.requests.table[handle];
    (request.phase, request.is_completion_unobserved) = (Phase::Complete(status, outcome), true);
    if request.is_detached {
        remove(state, handle);
    }
}

/// Tests one active request.
#[inline(always)]
pub(crate) fn test_request(state: &mut State, handle: Handle) {
    let (mut real, mut flag, mut status) =
        (state.requests.table[handle].real, 0_i32, Status::default());
    let outcome = call_real!(Test, &mut real, &mut flag, &mut status);
    if flag != 0 || outcome.is_err() {
        record_completion(state, handle, status, outcome);
    }
}

/// Tests an ordinary send or receive, and removes it if it has succeeded. This shortcut copies
/// nothing but the status. It returns `None` for a request that needs the general code.
#[inline(always)]
pub(crate) fn try_finish_transfer(
    state: &mut State,
    handle: Handle,
    status: &mut Status,
) -> Option<bool> {
    let request =
        state.requests.table.get(handle).filter(|request| request.definition.is_none())?;
    let (communicator, received_datatype) = match (&request.phase, &request.operation) {
        (Phase::Complete(result, Ok(())), _) => {
            *status = *result;
            remove(state, handle);
            return Some(true);
        }
        (Phase::Active, _) if request.is_cancel_requested => return None,
        (Phase::Active, Operation::Receive { transfer, .. }) => {
            (transfer.communicator, Some(transfer.datatype))
        }
        (Phase::Active, Operation::Send(send)) if send.ordinal == 0 && send.copy.is_empty() => {
            (send.communicator, None)
        }
        _ => return None,
    };
    let (mut real, mut flag) = (request.real, 0_i32);
    if let Err(error) = call_real!(Test, &mut real, &mut flag, &mut *status) {
        record_completion(state, handle, *status, Err(error));
        return None;
    }
    if flag != 0 {
        remove(state, handle);
        if let Some(datatype) = received_datatype {
            state.communicators[communicator].message_balance -= 1;
            state.release(Kind::Datatype, datatype);
        }
        state.release(Kind::Communicator, communicator);
    }
    Some(flag != 0)
}

/// Tests at most `BATCH_SIZE` distinct active requests.
pub(crate) fn test_batch(state: &mut State, handles: &[Handle]) {
    match *handles {
        [] => return,
        [handle] => return test_request(state, handle),
        _ => assert!(handles.len() <= BATCH_SIZE),
    }
    let mut reals = MaybeUninit::<[RealHandle; BATCH_SIZE]>::uninit();
    let mut statuses = MaybeUninit::<[Status; BATCH_SIZE]>::uninit();
    let (mut indices, mut count) = ([0_i32; BATCH_SIZE], 0_i32);
    let (reals, statuses) = (reals.as_mut_ptr() as usize, statuses.as_mut_ptr() as usize);
    for (index, &handle) in handles.iter().enumerate() {
        // SAFETY: the array has `BATCH_SIZE` words.
        unsafe { Kind::Request.write(reals, index, state.requests.table[handle].real) };
    }
    let outcome = call_real!(Testsome, handles.len(), reals, &mut count, &mut indices, statuses);
    for (position, &index) in indices.iter().enumerate().take(count.max(0) as usize) {
        // SAFETY: the call has written `count` statuses.
        let status = unsafe { Status::read(statuses, position) };
        let outcome = outcome.or_else(|_| Error::check(status.get_error()));
        record_completion(state, handles[index as usize], status, outcome);
    }
}

pub(crate) fn test_matching(state: &mut State, is_included: impl Fn(&Request) -> bool) {
    let handles =
        state.requests.table.list_handles(|request| request.is_active() && is_included(request));
    handles.chunks(BATCH_SIZE).for_each(|batch| test_batch(state, batch));
}

pub(crate) fn test_active_requests(state: &mut State) {
    test_matching(state, |_| true);
}

/// Records the duplications that Open MPI has completed, without letting it make progress. That would start their
/// next rounds at a time that differs between the ranks. Its `MPI_Testany` makes none if any request is complete.
#[cold]
pub(crate) fn collect_duplications(state: &mut State) {
    let is_duplication = |request: &Request| {
        request.is_active()
            && matches!(request.operation, Operation::Collective { duplication: Some(_), .. })
    };
    let (byte, source) = (Predefined::Byte.get_real(), abi::get_null_process());
    for handle in state.requests.table.list_handles(is_duplication) {
        let mut reals: [RealHandle; 2] = [state.requests.table[handle].real, 0];
        require_real!(
            Irecv,
            0_usize,
            0,
            byte,
            source,
            0,
            state.control.communicator,
            &mut reals[1]
        );
        let (mut index, mut flag, mut status) = (0_i32, 0_i32, Status::default());
        let outcome =
            call_real!(Testany, 2, reals.as_mut_ptr(), &mut index, &mut flag, &mut status);
        if flag != 0 && index == 0 {
            require_real!(Wait, &mut reals[1], abi::get_status_ignore());
            record_completion(state, handle, status, outcome);
        }
    }
}

pub(crate) fn count_active_requests(state: &State) -> usize {
    state.requests.table.iter().filter(|(_, request)| request.is_active()).count()
}

pub(crate) fn count_active_collectives(state: &State) -> usize {
    let requests = state.requests.table.iter();
    requests
        .filter(|(_, request)| matches!(request.operation, Operation::Collective { .. }))
        .count()
}

/// Returns whether the progress of an incomplete collective can call an operation of the application.
pub(crate) fn can_call_user_operation(state: &State) -> bool {
    state.requests.table.iter().any(|(_, request)| {
        let Operation::Collective { objects, .. } = &request.operation else { return false };
        let is_operation =
            |&(kind, handle): &(Kind, Handle)| kind == Kind::Operation && is_virtual(handle);
        match request.definition.as_deref() {
            Some(Definition::Collective { call, .. }) => {
                call.list_objects().any(|object| is_operation(&object))
            }
            _ => objects.iter().any(is_operation),
        }
    })
}

pub(crate) fn create_invalid_request_error() -> Error {
    Error::new(abi::get_request_error())
}
