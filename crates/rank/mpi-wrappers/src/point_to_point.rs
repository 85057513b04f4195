//! Sends and receives.

use std::collections::{BTreeMap, BTreeSet};

use respare_image::call_lower;

use crate::abi::{self, ANY_TAG, Handle, Kind, RealHandle, Status};
use crate::call::{Argument, Call};
use crate::call_real;
use crate::communicator::{self, INTERNAL};
use crate::completion::{wait_for_matching, wait_for_request};
use crate::cut::enter_communication;
use crate::drain::count_bytes;
use crate::function::{Error, Function, Outcome};
use crate::handle_table::is_virtual;
use crate::packing::{self, PackedLayout};
use crate::predefined::Predefined;
use crate::probe;
use crate::request::{self, Definition, Operation, Phase, Request, Send};
use crate::state::{State, StateGuard, lock_state};

/// The tags on the internal communicator. Each awaited acknowledgement has its own.
pub const NOTICE_TAG: i32 = 0;
pub const FINALIZATION_TAG: i32 = 1;
pub const ARRIVAL_TAG: i32 = 2;
const FIRST_ACKNOWLEDGEMENT_TAG: i32 = 3;

/// A short send is usually complete at once. Testing it then saves its wait a visit to the lower half.
const MAX_TESTED_COUNT: i64 = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    /// Also for ready sends: after a cut, the receive may not be posted again yet.
    Standard,
    Synchronous,
    Buffered,
    Receive,
}

#[derive(Clone, Copy)]
pub struct Transfer {
    pub buffer: usize,
    pub count: i64,
    pub datatype: Handle,
    pub peer: i32,
    pub tag: i32,
    /// A handle of the table, also for a predefined communicator.
    pub communicator: Handle,
}

#[derive(Default)]
pub struct Traffic {
    receive_count: u64,
    /// The world rank and the key of each message with `ARRIVAL_TAG` that no wait has consumed.
    pub arrivals: BTreeSet<(i32, Box<[u8]>)>,
    /// By the hash of the envelope, since the last cut in a checkpoint call: the number of sends after
    /// the latest synchronous one.
    pub synchronous_envelopes: BTreeMap<u64, u64>,
    /// Until then those numbers stay 0, so that a program without checkpoint calls does not pay for them.
    pub has_checkpoint_cut: bool,
    /// By communicator, peer and tag. An entry exists while it has an incomplete synchronous send.
    pub envelopes: BTreeMap<(Handle, i32, i32), EnvelopeCounts>,
    /// The address and size that the application has attached. Buffered sends have their own copy.
    attached_buffer: (usize, i64),
}

#[derive(Default)]
pub struct EnvelopeCounts {
    pub send_count: u64,
    synchronous_count: usize,
}

impl Mode {
    #[inline(always)]
    fn find(function: Function) -> Self {
        use Function::*;
        match function {
            Ssend | Ssend_c | Issend | Issend_c | Ssend_init | Ssend_init_c => Self::Synchronous,
            Bsend | Bsend_c | Ibsend | Ibsend_c | Bsend_init | Bsend_init_c => Self::Buffered,
            Irecv | Irecv_c | Recv_init | Recv_init_c => Self::Receive,
            _ => Self::Standard,
        }
    }
}

impl Transfer {
    #[inline(always)]
    fn parse(state: &State, arguments: [Argument; 6]) -> Outcome<Self> {
        let [buffer, count, datatype, peer, tag, communicator] = arguments;
        Ok(Self {
            buffer: buffer.get_word(),
            count: count.get_count(),
            datatype: datatype.get_word(),
            peer: peer.get_integer(),
            tag: tag.get_integer(),
            communicator: communicator::resolve(state, communicator.get_word())?,
        })
    }

    /// Describes an empty message on the internal communicator.
    pub fn create_internal(world_rank: i32, tag: i32) -> Self {
        let datatype = Predefined::Byte.get_handle();
        Self { buffer: 0, count: 0, datatype, peer: world_rank, tag, communicator: INTERNAL }
    }

    /// Returns whether a message that a cut has drained can complete the transfer at its start.
    #[inline(always)]
    fn can_match_drained(&self, mode: Mode) -> bool {
        mode == Mode::Receive && self.peer != abi::get_null_process()
    }

    #[inline(always)]
    fn retain(&self, state: &mut State) {
        state.retain(Kind::Communicator, self.communicator);
        state.retain(Kind::Datatype, self.datatype);
    }

    #[inline(always)]
    pub fn release(&self, state: &mut State) {
        state.release(Kind::Communicator, self.communicator);
        state.release(Kind::Datatype, self.datatype);
    }
}

/// Selects the large-count variant if `count` needs it.
#[inline(always)]
pub fn select_variant(count: i64, [small, large]: [Function; 2]) -> Function {
    if i32::try_from(count).is_ok() { small } else { large }
}

/// An operation that has been started.
enum Started {
    Complete(Status, Outcome),
    Active(RealHandle, Operation),
}

impl Started {
    #[inline(always)]
    fn into_request(self) -> (RealHandle, Request) {
        match self {
            Self::Complete(status, outcome) => {
                (0, Request::new(Operation::None, Phase::Complete(status, outcome)))
            }
            Self::Active(real, operation) => (real, Request::new(operation, Phase::Active)),
        }
    }

    #[inline(always)]
    fn insert(self, state: &mut State) -> Handle {
        let (real, request) = self.into_request();
        state.requests.table.insert(real, request)
    }

    /// Waits for the operation, and writes its status to `result`.
    #[inline(always)]
    fn wait(self, mut state: StateGuard, result: Argument) -> Outcome {
        if let Self::Complete(status, outcome) = self {
            // SAFETY: `result` receives statuses, or is `MPI_STATUS_IGNORE`.
            unsafe { result.write_status(0, status, None) };
            return outcome;
        }
        let handle = self.insert(&mut state);
        drop(state);
        wait_for_request(handle, result)
    }

    /// Makes this the operation of an existing request.
    #[inline(always)]
    fn assign(self, state: &mut State, handle: Handle) {
        match self {
            Self::Complete(status, outcome) => {
                request::set_complete(state, handle, status, outcome)
            }
            Self::Active(real, operation) => {
                let request = &mut state.requests.table[handle];
                request.real = real;
                (request.value.operation, request.value.phase) = (operation, Phase::Active);
            }
        }
    }
}

/// Starts an operation in the lower half. With `is_tested`, the same visit also tests it.
#[inline(always)]
fn start_real(
    state: &State,
    function: Function,
    transfer: &Transfer,
    datatype: RealHandle,
    is_tested: bool,
) -> Outcome<Result<(Status, Outcome), RealHandle>> {
    let (mut real, mut flag, mut status): (RealHandle, i32, _) = (0, 0, Status::default());
    let Transfer { buffer, count, peer, tag, communicator, .. } = *transfer;
    let (communicator, request) = (state.communicators[communicator].real, &raw mut real as usize);
    let words =
        [buffer, count as usize, datatype, peer as usize, tag as usize, communicator, request];
    let test_words = [request, &raw mut flag as usize, &raw mut status as usize];
    // SAFETY: the arguments are the application's with real handles, or point to the variables above.
    let (start_code, test_code) = unsafe {
        call_lower(
            #[inline(always)]
            || match function.invoke(&words) as i32 {
                0 if is_tested => (0, Function::Test.invoke(&test_words) as i32),
                code => (code, 0),
            },
        )
    };
    Error::check(start_code)?;
    Ok(if flag != 0 || test_code != 0 { Ok((status, Error::check(test_code))) } else { Err(real) })
}

#[inline(always)]
fn start_send(
    state: &mut State,
    mode: Mode,
    transfer: &Transfer,
    datatype: RealHandle,
    is_tested: bool,
) -> Outcome<Started> {
    use Function::{Isend, Isend_c, Issend, Issend_c};
    let functions = if mode == Mode::Synchronous { [Issend, Issend_c] } else { [Isend, Isend_c] };
    let result = start_real(
        state,
        select_variant(transfer.count, functions),
        transfer,
        datatype,
        is_tested,
    )?;
    let Transfer { communicator, peer, tag, .. } = *transfer;
    state.communicators[communicator].message_balance += 1;
    respare_image::record_operation();
    if mode == Mode::Synchronous {
        crate::checkpoint_wait::record_synchronous_send(state, communicator, peer, tag);
    } else if state.traffic.has_checkpoint_cut && !state.traffic.synchronous_envelopes.is_empty() {
        crate::checkpoint_wait::record_later_send(state, communicator, peer, tag);
    }
    let envelopes = &mut state.traffic.envelopes;
    let mut ordinal = 0;
    if mode == Mode::Synchronous && result.is_err() {
        let counts = envelopes.entry((communicator, peer, tag)).or_default();
        (counts.send_count, counts.synchronous_count) =
            (counts.send_count + 1, counts.synchronous_count + 1);
        ordinal = counts.send_count;
    } else if !envelopes.is_empty()
        && let Some(counts) = envelopes.get_mut(&(communicator, peer, tag))
    {
        counts.send_count += 1;
    }
    Ok(match result {
        Ok((status, outcome)) => Started::Complete(status, outcome),
        Err(real) => {
            state.retain(Kind::Communicator, communicator);
            let (is_buffered, copy) = (mode == Mode::Buffered, Box::default());
            // The application can free a derived datatype before the send completes.
            let (count, datatype) = match is_virtual(transfer.datatype) {
                true => (
                    count_bytes(state, transfer.count, transfer.datatype),
                    Predefined::Byte.get_handle(),
                ),
                false => (transfer.count, transfer.datatype),
            };
            let send = Send {
                count,
                datatype,
                communicator,
                peer,
                tag,
                ordinal,
                acknowledgement_tag: None,
                is_buffered,
                copy,
            };
            Started::Active(real, Operation::Send(send))
        }
    })
}

#[inline(always)]
pub fn finish_send(state: &mut State, send: &Send, is_cancelled: bool) {
    state.communicators[send.communicator].message_balance -= i64::from(is_cancelled);
    let envelope = (send.communicator, send.peer, send.tag);
    if send.ordinal != 0
        && let Some(counts) = state.traffic.envelopes.get_mut(&envelope)
    {
        counts.synchronous_count -= 1;
        if counts.synchronous_count == 0 {
            state.traffic.envelopes.remove(&envelope);
        }
    }
}

/// Sends packed data, and ignores the buffer of `transfer`.
fn start_packed_send(
    state: &mut State,
    mode: Mode,
    transfer: &Transfer,
    data: Box<[u8]>,
) -> Outcome<Started> {
    let layout = PackedLayout::new(data.len());
    let transfer =
        Transfer { buffer: data.as_ptr() as usize, count: layout.count.into(), ..*transfer };
    let mut started = start_send(state, mode, &transfer, layout.datatype, true)?;
    if let Started::Active(_, Operation::Send(send)) = &mut started {
        send.copy = data;
    }
    Ok(started)
}

/// Sends a copy of the data, so that the application can reuse its buffer at once.
fn start_copied_send(state: &mut State, mode: Mode, transfer: &Transfer) -> Outcome<Handle> {
    let started = match transfer.peer == abi::get_null_process() {
        true => start_transfer(state, Mode::Standard, transfer, false)?,
        false => {
            let data = packing::pack(state, transfer)?;
            start_packed_send(state, mode, transfer, data)?
        }
    };
    Ok(started.insert(state))
}

/// Sends a message that is drained and saved like one of the application.
pub fn send_internal(state: &mut State, world_rank: i32, tag: i32, data: Box<[u8]>) {
    let transfer = Transfer::create_internal(world_rank, tag);
    let started = start_packed_send(state, Mode::Standard, &transfer, data);
    let handle = started.expect("errors on the internal communicator are fatal").insert(state);
    request::detach(state, handle);
}

pub fn receive_internal(world_rank: i32, tag: i32) {
    let handle = {
        let mut state = lock_state();
        let started = start_receive(&mut state, &Transfer::create_internal(world_rank, tag), false);
        started.expect("errors on the internal communicator are fatal").insert(&mut state)
    };
    wait_for_request(handle, Argument::NULL)
        .expect("errors on the internal communicator are fatal");
}

#[inline(always)]
fn start_receive(state: &mut State, transfer: &Transfer, is_tested: bool) -> Outcome<Started> {
    if !state.communicators[transfer.communicator].buffered_messages.is_empty()
        && let Some(message) =
            probe::take_buffered(state, transfer.communicator, transfer.peer, transfer.tag)
    {
        let (status, outcome) =
            message.unpack(state, transfer.buffer, transfer.count, transfer.datatype);
        let attribute =
            |error: Error| error.attribute_to(Kind::Communicator, transfer.communicator);
        return Ok(Started::Complete(status, outcome.map_err(attribute)));
    }
    let function = select_variant(transfer.count, [Function::Irecv, Function::Irecv_c]);
    let datatype = state.get_real(Kind::Datatype, transfer.datatype);
    Ok(match start_real(state, function, transfer, datatype, is_tested)? {
        Ok((status, outcome)) => {
            state.communicators[transfer.communicator].message_balance -= 1;
            Started::Complete(status, outcome)
        }
        Err(real) => {
            transfer.retain(state);
            state.traffic.receive_count += 1;
            let ordinal = state.traffic.receive_count;
            Started::Active(real, Operation::Receive { transfer: *transfer, ordinal })
        }
    })
}

#[inline(always)]
fn start_transfer(
    state: &mut State,
    mode: Mode,
    transfer: &Transfer,
    is_tested: bool,
) -> Outcome<Started> {
    match mode {
        _ if transfer.peer == abi::get_null_process() => {
            Ok(Started::Complete(Status::new(transfer.peer, ANY_TAG, 0), Ok(())))
        }
        Mode::Receive => start_receive(state, transfer, is_tested),
        Mode::Buffered => start_buffered_send(state, transfer),
        _ => start_send(
            state,
            mode,
            transfer,
            state.get_real(Kind::Datatype, transfer.datatype),
            is_tested,
        ),
    }
}

fn start_buffered_send(state: &mut State, transfer: &Transfer) -> Outcome<Started> {
    let handle = start_copied_send(state, Mode::Buffered, transfer)?;
    request::detach(state, handle);
    Ok(Started::Complete(Status::create_empty(), Ok(())))
}

#[inline(always)]
fn run_blocking(call: Call, mode: Mode, result: Argument) -> Outcome {
    let mut state = enter_communication();
    let transfer = Transfer::parse(&state, call.get_arguments())?;
    let started = start_transfer(&mut state, mode, &transfer, true)?;
    started.wait(state, result)
}

#[inline(always)]
pub fn handle_send(call: Call) -> Outcome {
    run_blocking(call, Mode::find(call.function), Argument::NULL)
}

#[inline(always)]
pub fn handle_receive(call: Call) -> Outcome {
    run_blocking(call, Mode::Receive, call.arguments[6])
}

#[inline(always)]
pub fn handle_start(call: Call) -> Outcome {
    let mut state = enter_communication();
    let transfer = Transfer::parse(&state, call.get_arguments())?;
    let mode = Mode::find(call.function);
    let is_tested = mode == Mode::Standard && transfer.count <= MAX_TESTED_COUNT;
    let handle = match start_transfer(&mut state, mode, &transfer, is_tested)? {
        Started::Complete(status, Ok(())) if mode != Mode::Receive => {
            request::get_complete_send(&mut state, status, transfer.peer == abi::get_null_process())
        }
        started => started.insert(&mut state),
    };
    state.requests.table[handle].is_completion_unobserved = transfer.can_match_drained(mode);
    // SAFETY: argument 6 receives a handle of this kind.
    unsafe { call.arguments[6].write_handle(Kind::Request, 0, handle) };
    Ok(())
}

/// The lower half sees each start as a new nonblocking call.
pub fn create_persistent(call: Call) -> Outcome {
    let mut state = lock_state();
    let transfer = Transfer::parse(&state, call.get_arguments())?;
    transfer.retain(&mut state);
    let request =
        Request::define(Definition::Transfer(Mode::find(call.function), transfer), Phase::Inactive);
    // SAFETY: argument 6 receives a handle of this kind.
    unsafe {
        call.arguments[6].write_handle(Kind::Request, 0, state.requests.table.insert(0, request))
    };
    Ok(())
}

/// Starts a persistent request, or a receive that was withdrawn for a cut.
pub fn restart(state: &mut State, handle: Handle, mode: Mode, transfer: Transfer) -> Outcome {
    start_transfer(state, mode, &transfer, false)?.assign(state, handle);
    if let Some(request) = state.requests.table.get_mut(handle) {
        request.is_completion_unobserved = transfer.can_match_drained(mode);
    }
    Ok(())
}

/// Returns the tags for which no request awaits an acknowledgement, the smallest first. `MPI_TAG_UB` can be 32,767.
pub fn iterate_free_acknowledgement_tags(state: &State) -> impl Iterator<Item = i32> + use<> {
    let tags = state.requests.table.iter().filter_map(|(_, request)| match &request.operation {
        Operation::Send(send) => send.acknowledgement_tag,
        Operation::Receive { transfer, .. } if transfer.communicator == INTERNAL => {
            Some(transfer.tag)
        }
        _ => None,
    });
    let used_tags = BTreeSet::from_iter(tags);
    (FIRST_ACKNOWLEDGEMENT_TAG..).filter(move |tag| !used_tags.contains(tag))
}

/// Turns a synchronous send that was completed during a drain into the receive of its
/// acknowledgement.
pub fn await_acknowledgement(state: &mut State, handle: Handle, send: &Send, tag: i32) {
    let world_rank = state.communicators[send.communicator].get_peers()[send.peer as usize];
    state.release(Kind::Communicator, send.communicator);
    let transfer = Transfer::create_internal(world_rank, tag);
    transfer.retain(state);
    let request = &mut state.requests.table[handle].value;
    (request.operation, request.phase) =
        (Operation::Receive { transfer, ordinal: 0 }, Phase::Suspended);
}

pub fn is_awaiting_acknowledgement(request: &Request) -> bool {
    matches!(request.operation, Operation::Receive { transfer, .. } if transfer.communicator == INTERNAL)
}

/// Handles `MPI_Sendrecv` and its variants.
#[inline(always)]
pub fn exchange(call: Call) -> Outcome {
    use Function::*;
    let [buffer, count, datatype, destination, send_tag] = call.get_arguments();
    let [source, receive_tag, communicator, result] = call.get_last_arguments();
    let is_blocking =
        matches!(call.function, Sendrecv | Sendrecv_c | Sendrecv_replace | Sendrecv_replace_c);
    let is_replacing = call.arguments.len() == 9;
    let mut state = enter_communication();
    let outgoing =
        Transfer::parse(&state, [buffer, count, datatype, destination, send_tag, communicator])?;
    let [.., buffer, count, datatype] = call.arguments[..if is_replacing { 3 } else { 8 }] else {
        unreachable!()
    };
    let incoming =
        Transfer::parse(&state, [buffer, count, datatype, source, receive_tag, communicator])?;
    let send = match is_blocking && !is_replacing {
        true => match start_transfer(&mut state, Mode::Standard, &outgoing, true)? {
            Started::Complete(_, outcome) => outcome.map(|()| None)?,
            started => Some(started.insert(&mut state)),
        },
        false => Some(start_copied_send(&mut state, Mode::Standard, &outgoing)?),
    };
    let receive = start_transfer(&mut state, Mode::Receive, &incoming, is_blocking);
    let outcome = match receive {
        Ok(started) if is_blocking => started.wait(state, result),
        _ => {
            send.inspect(|&send| request::detach(&mut state, send));
            return receive
                // SAFETY: `result` receives a handle of this kind.
                .map(|started| unsafe {
                    result.write_handle(Kind::Request, 0, started.insert(&mut state))
                });
        }
    };
    outcome.and(send.map_or(Ok(()), |send| wait_for_request(send, Argument::NULL)))
}

pub fn attach_buffer(call: Call) -> Outcome {
    let [address, size] = call.get_arguments();
    lock_state().traffic.attached_buffer = (address.get_word(), size.get_count());
    Ok(())
}

pub fn flush_buffer(_: Call) -> Outcome {
    wait_for_matching(|request| {
        matches!(request.operation, Operation::Send(Send { is_buffered: true, .. }))
    });
    Ok(())
}

pub fn detach_buffer(call: Call) -> Outcome {
    flush_buffer(call)?;
    let [address_result, size_result] = call.get_arguments();
    let (address, size) = std::mem::take(&mut lock_state().traffic.attached_buffer);
    // SAFETY: `address_result` is an output argument of this type.
    unsafe { address_result.write(address) };
    match call.function {
        // SAFETY: `size_result` is an output argument of this type.
        Function::Buffer_detach => unsafe {
            size_result.write(i32::try_from(size).unwrap_or(abi::UNDEFINED))
        },
        // SAFETY: `size_result` is an output argument of this type.
        _ => unsafe { size_result.write(size) },
    }
    Ok(())
}

/// Withdraws an active receive while no message is in flight, or completes its cancellation.
pub fn suspend_receive(state: &mut State, handle: Handle) {
    let request = &mut state.requests.table[handle];
    let (mut real, mut status) = (request.real, Status::default());
    if !request.is_cancel_requested {
        crate::require_real!(Cancel, &mut real);
    }
    let outcome = call_real!(Wait, &mut real, &mut status);
    if status.is_cancelled() && !request.is_cancel_requested {
        request.phase = Phase::Suspended;
    } else {
        request::record_completion(state, handle, status, outcome);
    }
}
