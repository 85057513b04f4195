//! Messages that a drain has moved to upper memory, and the probes that must see them first.

use crate::abi::{self, ANY_TAG, Handle, Kind, RealHandle, Status};
use crate::call::Call;
use crate::completion::{poll, wait_for_request};
use crate::cut::enter_communication;
use crate::function::{Error, Function, Outcome};
use crate::packing::{PackedLayout, unpack_data};
use crate::point_to_point::{self, select_variant};
use crate::predefined::Predefined;
use crate::request::{Operation, Phase, Request};
use crate::state::State;
use crate::{call_real, communicator, require_real};

pub struct BufferedMessage {
    pub source: i32,
    pub tag: i32,
    pub data: Box<[u8]>,
    /// For a synchronous send, the world rank and the tag that await the match.
    pub acknowledgement: Option<(i32, i32)>,
}

impl BufferedMessage {
    /// Receives a message that a probe of the lower half has matched.
    pub fn receive(mut message: RealHandle, status: Status) -> Self {
        let mut data = vec![0_u8; status.get_byte_count()].into_boxed_slice();
        let (layout, ignored) = (PackedLayout::new(data.len()), abi::get_status_ignore());
        require_real!(
            Mrecv,
            data.as_mut_ptr(),
            layout.count,
            layout.datatype,
            &mut message,
            ignored
        );
        Self { source: status.get_source(), tag: status.get_tag(), data, acknowledgement: None }
    }

    fn get_status(&self) -> Status {
        Status::new(self.source, self.tag, self.data.len())
    }

    pub fn unpack(
        self,
        state: &State,
        buffer: usize,
        count: i64,
        datatype: Handle,
    ) -> (Status, Outcome) {
        let target = (buffer, count, state.get_real(Kind::Datatype, datatype));
        (self.get_status(), unpack_data(state, &self.data, target))
    }
}

#[inline(always)]
fn find_buffered(state: &State, communicator: Handle, source: i32, tag: i32) -> Option<usize> {
    state.communicators[communicator].buffered_messages.iter().position(|message| {
        [message.source, abi::get_any_source()].contains(&source)
            && [message.tag, ANY_TAG].contains(&tag)
    })
}

/// Matches the oldest buffered message. Each one is older than all that the lower half has.
pub fn take_buffered(
    state: &mut State,
    communicator: Handle,
    source: i32,
    tag: i32,
) -> Option<BufferedMessage> {
    let index = find_buffered(state, communicator, source, tag)?;
    let message = state.communicators[communicator].buffered_messages.remove(index)?;
    if let Some((world_rank, tag)) = message.acknowledgement {
        point_to_point::send_internal(state, world_rank, tag, Box::default());
    }
    Some(message)
}

/// What an `MPI_Message` stands for.
pub enum MatchedMessage {
    /// Holds a reference to the communicator.
    Real {
        communicator: Handle,
        status: Status,
    },
    Buffered(BufferedMessage),
}

/// Moves the messages that the application has matched, and not yet received, to upper memory.
pub fn buffer_matched_messages(state: &mut State) {
    for handle in state.messages.list_handles(|_| true) {
        let message = &mut state.messages[handle];
        if let MatchedMessage::Real { communicator, status } = message.value {
            message.value =
                MatchedMessage::Buffered(BufferedMessage::receive(message.real, status));
            state.communicators[communicator].message_balance -= 1;
            state.release(Kind::Communicator, communicator);
        }
    }
}

/// Returns the status and, if `is_matching`, the message.
#[inline(always)]
fn try_probe(
    state: &mut State,
    call: Call,
    is_matching: bool,
) -> Outcome<Option<(Status, Handle)>> {
    let [source, tag, communicator] = call.get_arguments();
    let (source, tag) = (source.get_integer(), tag.get_integer());
    let communicator = communicator::resolve(state, communicator.get_word())?;
    if source == abi::get_null_process() {
        return Ok(Some((
            Status::new(source, ANY_TAG, 0),
            Predefined::NoProcessMessage.get_handle(),
        )));
    }
    if let Some(index) = find_buffered(state, communicator, source, tag) {
        let status = state.communicators[communicator].buffered_messages[index].get_status();
        let message =
            is_matching.then(|| take_buffered(state, communicator, source, tag)).flatten();
        let handle = message
            .map_or(0, |message| state.messages.insert(0, MatchedMessage::Buffered(message)));
        return Ok(Some((status, handle)));
    }
    let (mut flag, mut message, mut status) = (0_i32, 0_usize, Status::default());
    let real = state.communicators[communicator].real;
    match is_matching {
        true => call_real!(Improbe, source, tag, real, &mut flag, &mut message, &mut status)?,
        false => call_real!(Iprobe, source, tag, real, &mut flag, &mut status)?,
    }
    if flag != 0 && is_matching {
        state.retain(Kind::Communicator, communicator);
        message = state.messages.insert(message, MatchedMessage::Real { communicator, status });
    }
    Ok((flag != 0).then_some((status, message)))
}

#[inline(always)]
pub fn probe(call: Call) -> Outcome {
    let is_blocking = matches!(call.function, Function::Probe | Function::Mprobe);
    let message_result = matches!(call.function, Function::Mprobe | Function::Improbe)
        .then(|| call.get_last_arguments::<2>()[0]);
    let result = poll(
        is_blocking,
        #[inline(always)]
        |state| try_probe(state, call, message_result.is_some()).transpose(),
    );
    let result = result.transpose()?;
    if !is_blocking {
        // SAFETY: argument 3 is an output flag.
        unsafe { call.arguments[3].write_flag(result.is_some()) };
    }
    if let Some(message_result) = message_result {
        // SAFETY: `message_result` receives a handle of this kind.
        unsafe {
            message_result.write_handle(
                Kind::Message,
                0,
                result.map_or(Kind::Message.get_null(), |(_, message)| message),
            )
        };
    }
    let [status_result] = call.get_last_arguments();
    // SAFETY: `status_result` receives statuses, or is `MPI_STATUS_IGNORE`.
    result.inspect(|(status, _)| unsafe { status_result.write_status(0, *status, None) });
    Ok(())
}

pub fn receive_matched(call: Call) -> Outcome {
    let [buffer, count, datatype, message, result] = call.get_arguments();
    // SAFETY: `message` points to handles of this kind.
    let (mut state, handle) =
        (enter_communication(), unsafe { message.read_handle(Kind::Message, 0) });
    let complete =
        |(status, outcome)| Request::new(Operation::None, Phase::Complete(status, outcome));
    let mut real: RealHandle = 0;
    let request = match state.messages.remove(handle).map(|entry| (entry.real, entry.value)) {
        Some((_, MatchedMessage::Buffered(message))) => complete(message.unpack(
            &state,
            buffer.get_word(),
            count.get_count(),
            datatype.get_word(),
        )),
        Some((mut message, MatchedMessage::Real { communicator, status })) => {
            let function =
                select_variant(count.get_count(), [Function::Imrecv, Function::Imrecv_c]);
            let datatype = state.get_real(Kind::Datatype, datatype.get_word());
            call_real!(function, buffer, count, datatype, &mut message, &mut real).inspect_err(
                |_| {
                    state.messages.insert(message, MatchedMessage::Real { communicator, status });
                },
            )?;
            Request::new(Operation::MatchedReceive { communicator }, Phase::Active)
        }
        None if handle == Predefined::NoProcessMessage.get_handle() => {
            complete((Status::new(abi::get_null_process(), ANY_TAG, 0), Ok(())))
        }
        None => return Err(Error::new(abi::get_argument_error())),
    };
    // SAFETY: `message` receives a handle of this kind.
    unsafe { message.write_handle(Kind::Message, 0, Kind::Message.get_null()) };
    let request = state.requests.table.insert(real, request);
    drop(state);
    if matches!(call.function, Function::Imrecv | Function::Imrecv_c) {
        // SAFETY: `result` receives a handle of this kind.
        unsafe { result.write_handle(Kind::Request, 0, request) };
        return Ok(());
    }
    wait_for_request(request, result)
}
