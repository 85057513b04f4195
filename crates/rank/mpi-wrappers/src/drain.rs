//! Moves all messages in flight to upper memory.
//!
//! No rank sends during a drain, so one sum over all ranks of the messages sent, less those
//! received, tells when it is complete.

use std::sync::atomic::Ordering::Relaxed;

use memmap2::MmapMut;
use respare_image::get_late_cut_state;
use serde::{Deserialize, Serialize};

use crate::abi::{self, ANY_TAG, Handle, Status};
use crate::communicator::{Communicator, INTERNAL};
use crate::handle_table::Entry;

use crate::point_to_point::{self, Mode, NOTICE_TAG};
use crate::probe::{self, BufferedMessage};
use crate::request::{self, Operation, Phase, Request};
use crate::state::State;
use crate::{datatype, require_real};

/// A rank buffers this much without a check of its memory.
const UNCHECKED_BYTES: u64 = 16 << 20;
/// A buffered byte needs memory in the heap and in two snapshots.
const MEMORY_FACTOR: u64 = 3;

/// A drain completes a synchronous send that the receiving program has not matched. A notice tells
/// the receiver which message that is, so that it can acknowledge the real match.
#[derive(Serialize, Deserialize)]
struct Notice {
    communicator_id: u64,
    source: i32,
    tag: i32,
    /// How many later messages have the same envelope.
    successor_count: u64,
    acknowledgement_tag: i32,
}

fn count_messages(state: &State, is_included: impl Fn(&Entry<Communicator>) -> bool) -> i64 {
    let communicators = state.communicators.iter().filter(|(_, entry)| is_included(entry));
    communicators.map(|(_, communicator)| communicator.message_balance).sum()
}

/// The sum over all ranks is 0 if no drain is needed, and positive otherwise. Retired communicators
/// are left out, since some of their members may have destroyed them.
pub fn count_outstanding(state: &State) -> i64 {
    let message_count = count_messages(state, |entry| entry.reference_count > 0);
    message_count + request::count_active_requests(state) as i64
}

pub fn count_bytes(state: &State, count: i64, datatype: Handle) -> i64 {
    datatype::find_size(state, datatype).unwrap_or(0).saturating_mul(count)
}

/// Returns the world rank of the receiver, and the size, of each incomplete send.
fn list_pending_sends(state: &State) -> Vec<(usize, u64)> {
    let sends = state.requests.table.iter().filter_map(|(_, request)| {
        let Operation::Send(send) = &request.operation else { return None };
        let receiver = state.communicators[send.communicator].get_peers()[send.peer as usize];
        let byte_count = match send.copy.len() {
            0 => count_bytes(state, send.count, send.datatype) as u64,
            length => length as u64,
        };
        Some((receiver as usize, byte_count))
    });
    sends.collect()
}

fn sum_posted_bytes(state: &State) -> u64 {
    let sizes = state.requests.table.iter().map(|(_, request)| match request.operation {
        Operation::Receive { transfer, .. } => {
            count_bytes(state, transfer.count, transfer.datatype)
        }
        _ => 0,
    });
    sizes.fold(0, i64::saturating_add) as u64
}

/// Returns whether every rank has memory for the messages that a drain would buffer. It is collective.
///
/// The senders state the sizes, since a receiver learns them only by matching, which cannot be undone.
/// A posted receive may be for a later message, so a drain can exceed the estimate by its size.
pub fn has_memory_for_drain(state: &State) -> bool {
    let (control, sends) = (&state.control, list_pending_sends(state));
    // Buffering lets the senders continue, so the messages of several cuts can accumulate.
    let messages = state.communicators.iter().flat_map(|(_, entry)| &entry.buffered_messages);
    let buffered_bytes: u64 = messages.map(|message| message.data.len() as u64).sum();
    let sent_bytes: u64 = sends.iter().map(|(_, byte_count)| byte_count).sum();
    if control.sum_over_ranks([sent_bytes + buffered_bytes])[0] <= UNCHECKED_BYTES {
        return true;
    }
    let mut pending_bytes = vec![0; control.rank_count as usize];
    sends.into_iter().for_each(|(receiver, byte_count)| pending_bytes[receiver] += byte_count);
    control.sum_in_place(&mut pending_bytes);
    let new_bytes = pending_bytes[control.rank as usize].saturating_sub(sum_posted_bytes(state));
    let is_checked = new_bytes > 0 && new_bytes + buffered_bytes > UNCHECKED_BYTES;
    let [receiver_count] = control.sum_over_ranks([is_checked.into()]);
    let is_short = is_checked && !can_buffer(new_bytes + buffered_bytes, receiver_count);
    receiver_count == 0 || control.sum_over_ranks([is_short.into()]) == [0]
}

/// All of the job's `receiver_count` ranks that buffer much can be on this node.
fn can_buffer(byte_count: u64, receiver_count: u64) -> bool {
    let (shared, required_bytes) = (get_late_cut_state(), byte_count.saturating_mul(MEMORY_FACTOR));
    let share_count = receiver_count.min(shared.local_rank_count.load(Relaxed));
    // The mapping tests `RLIMIT_DATA` and `RLIMIT_AS`.
    required_bytes.saturating_mul(share_count) <= shared.available_bytes.load(Relaxed)
        && MmapMut::map_anon(required_bytes as usize).is_ok()
}

/// Receives the messages that no posted receive matches. Returns their communicators and statuses.
pub fn buffer_unexpected_messages(state: &mut State) -> Vec<(Handle, Status)> {
    let mut received = Vec::new();
    for (handle, communicator) in
        state.communicators.iter_mut().filter(|(_, entry)| entry.real != 0)
    {
        loop {
            let (mut flag, mut message, mut status) = (0_i32, 0_usize, Status::default());
            let (source, real) = (abi::get_any_source(), communicator.real);
            require_real!(Improbe, source, ANY_TAG, real, &mut flag, &mut message, &mut status);
            if flag == 0 {
                break;
            }
            communicator.buffered_messages.push_back(BufferedMessage::receive(message, status));
            communicator.message_balance -= 1;
            received.push((handle, status));
        }
    }
    received
}

fn get_receive_ordinal(request: &Request) -> Option<u64> {
    if let Operation::Receive { ordinal, .. } = request.operation { Some(ordinal) } else { None }
}

/// Runs on all ranks, once every collective is either begun by all of its members or by none.
pub fn drain(state: &mut State) {
    // Other ranks may be buffering already, so no send is tested between the vote and its notice.
    send_notices(state);
    probe::buffer_matched_messages(state);
    // Receives stay posted until no message is in flight. MPICH reports a receive from any source
    // as cancelled even if it has begun to take a long message from another node.
    let receive_count = loop {
        buffer_unexpected_messages(state);
        request::test_active_requests(state);
        let receive_count = list_posted_receives(state).len();
        let busy_count = request::count_active_requests(state) - receive_count;
        let count = count_messages(state, |_| true) + busy_count as i64;
        if let [0, sum] = state.control.sum_over_ranks([count as u64, receive_count as u64]) {
            break sum;
        }
    };
    if receive_count != 0 {
        for handle in list_posted_receives(state) {
            point_to_point::suspend_receive(state, handle);
        }
        // No rank may resume and send before all have withdrawn their receives.
        require_real!(Barrier, state.control.communicator);
    }
}

fn list_posted_receives(state: &State) -> Vec<Handle> {
    let table = &state.requests.table;
    table.list_handles(|request| request.is_active() && get_receive_ordinal(request).is_some())
}

fn send_notices(state: &mut State) {
    let mut notices = Vec::new();
    let mut free_tags = point_to_point::iterate_free_acknowledgement_tags(state);
    for (_, request) in state.requests.table.iter_mut() {
        if let Operation::Send(send) = &mut request.operation
            && send.ordinal != 0
        {
            let acknowledgement_tag = *send
                .acknowledgement_tag
                .get_or_insert_with(|| free_tags.next().expect("the range has no end"));
            let communicator = &state.communicators[send.communicator];
            let counts = &state.traffic.envelopes[&(send.communicator, send.peer, send.tag)];
            let notice = Notice {
                communicator_id: state.negotiator.sequences.get(communicator.sequence).id,
                source: communicator.rank,
                tag: send.tag,
                successor_count: counts.send_count - send.ordinal,
                acknowledgement_tag,
            };
            notices.push((communicator.get_peers()[send.peer as usize], notice));
        }
    }
    for (world_rank, notice) in notices {
        let data = postcard::to_stdvec(&notice).expect("a notice is plain data");
        point_to_point::send_internal(state, world_rank, NOTICE_TAG, data.into());
    }
}

fn apply_notice(state: &mut State, world_rank: i32, notice: Notice) {
    let sequence = state.negotiator.sequences.find_handle(notice.communicator_id);
    let communicator =
        state.communicators.iter_mut().find(|(_, entry)| Some(entry.sequence) == sequence);
    // Messages with one envelope are matched in order, so the unmatched ones are the last.
    let message = communicator.and_then(|(_, communicator)| {
        let messages = communicator.buffered_messages.iter_mut().rev();
        let mut messages =
            messages.filter(|message| (message.source, message.tag) == (notice.source, notice.tag));
        messages.nth(notice.successor_count as usize)
    });
    match message {
        Some(message) => message.acknowledgement = Some((world_rank, notice.acknowledgement_tag)),
        None => point_to_point::send_internal(
            state,
            world_rank,
            notice.acknowledgement_tag,
            Box::default(),
        ),
    }
}

/// Posts the withdrawn receives again, in their order. Buffered messages complete some at once.
pub fn resume_traffic(state: &mut State) {
    while let Some(message) =
        probe::take_buffered(state, INTERNAL, abi::get_any_source(), NOTICE_TAG)
    {
        let notice = postcard::from_bytes(&message.data).expect("all ranks run the same runtime");
        apply_notice(state, message.source, notice);
    }
    let is_suspended = |request: &Request| matches!(request.phase, Phase::Suspended);
    for handle in state
        .requests
        .table
        .sort_handles(|request| get_receive_ordinal(request).filter(|_| is_suspended(request)))
    {
        let operation =
            std::mem::replace(&mut state.requests.table[handle].operation, Operation::None);
        let Operation::Receive { transfer, .. } = operation else { unreachable!() };
        if let Err(error) = point_to_point::restart(state, handle, Mode::Receive, transfer) {
            request::set_complete(state, handle, Status::create_empty(), Err(error));
        }
        transfer.release(state);
    }
}
