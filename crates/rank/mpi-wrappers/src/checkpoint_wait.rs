//! Waits until every rank is in its checkpoint call.
//!
//! A late rank can be blocked in a send, so a waiting rank buffers its messages after a while. That
//! would also complete a synchronous send without a match, which the program could observe.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::abi::Handle;
use crate::cut::test_internal;
use crate::negotiation::compute_hash;
use crate::predefined::Predefined;
use crate::state::{Backoff, State};
use crate::{clock, drain, require_real};

const BLOCKED_SENDER_TIMEOUT: Duration = Duration::from_secs(1);
/// With this many envelopes of synchronous sends, any envelope counts as one of them.
const MAX_ENVELOPE_COUNT: usize = 1 << 16;

/// The result is the same on the sender and on the receiver.
fn hash_envelope(state: &State, communicator: Handle, ranks: [i32; 2], tag: i32) -> u64 {
    let sequence = state.communicators[communicator].sequence;
    compute_hash((state.negotiator.sequences.get(sequence).id, ranks, tag))
}

#[inline(never)]
pub fn record_synchronous_send(state: &mut State, communicator: Handle, peer: i32, tag: i32) {
    if state.traffic.synchronous_envelopes.len() < MAX_ENVELOPE_COUNT {
        let ranks = [state.communicators[communicator].rank, peer];
        let envelope = hash_envelope(state, communicator, ranks, tag);
        state.traffic.synchronous_envelopes.insert(envelope, 0);
    }
}

#[inline(never)]
pub fn record_later_send(state: &mut State, communicator: Handle, peer: i32, tag: i32) {
    let ranks = [state.communicators[communicator].rank, peer];
    let envelope = hash_envelope(state, communicator, ranks, tag);
    state.traffic.synchronous_envelopes.entry(envelope).and_modify(|count| *count += 1);
}

/// Returns each of `envelopes` with its number of unmatched messages, which only a drain reveals.
fn count_unmatched_messages(state: &State, envelopes: &[u64]) -> Vec<[u64; 2]> {
    let mut counts = BTreeMap::<u64, u64>::new();
    for (handle, communicator) in state.communicators.iter().filter(|_| state.control.is_cut_agreed)
    {
        for message in &communicator.buffered_messages {
            let ranks = [message.source, communicator.rank];
            *counts.entry(hash_envelope(state, handle, ranks, message.tag)).or_default() += 1;
        }
    }
    let get_count = |envelope| counts.get(&envelope).copied().unwrap_or(u64::MAX);
    envelopes.iter().map(|&envelope| [envelope, get_count(envelope)]).collect()
}

/// Returns the envelopes of the messages that this rank has buffered meanwhile.
pub fn wait_for_checkpoint_calls(state: &mut State) -> Vec<u64> {
    let (mut barrier, mut backoff, mut envelopes) = (0_usize, Backoff::default(), BTreeSet::new());
    let deadline = clock::read_clock() + BLOCKED_SENDER_TIMEOUT;
    require_real!(Ibarrier, state.control.communicator, &mut barrier);
    while !test_internal(&mut barrier) {
        if clock::read_clock() > deadline {
            for (communicator, status) in drain::buffer_unexpected_messages(state) {
                let ranks = [status.get_source(), state.communicators[communicator].rank];
                envelopes.insert(hash_envelope(state, communicator, ranks, status.get_tag()));
            }
        }
        backoff.spin();
    }
    Vec::from_iter(envelopes)
}

/// Ends the job if a synchronous send of this rank is unmatched, and has one of the `buffered_envelopes`
/// of any rank. It is collective, and follows the drain.
pub fn check_buffered_envelopes(state: &State, buffered_envelopes: &[u64]) {
    let (integer, word) = (Predefined::Integer.get_real(), Predefined::Unsigned64.get_real());
    let buffered_envelopes = count_unmatched_messages(state, buffered_envelopes);
    let buffered_envelopes = buffered_envelopes.as_flattened();
    let (mut count, world) = (buffered_envelopes.len() as i32, state.control.communicator);
    let mut counts = vec![0_i32; state.control.rank_count as usize];
    require_real!(Allgather, &mut count, 1, integer, counts.as_mut_ptr(), 1, integer, world);
    let offsets = counts.iter().scan(0, |end, count| Some(std::mem::replace(end, *end + count)));
    let offsets = Vec::<i32>::from_iter(offsets);
    let mut envelopes = vec![0_u64; counts.iter().sum::<i32>() as usize];
    let (source, target) = (buffered_envelopes.as_ptr(), envelopes.as_mut_ptr());
    let (counts, offsets) = (counts.as_ptr(), offsets.as_ptr());
    require_real!(Allgatherv, source, count, word, target, counts, offsets, word, world);
    let own_envelopes = &state.traffic.synchronous_envelopes;
    // Messages with one envelope are matched in order, so the unmatched ones are the last.
    let is_unmatched = |[envelope, unmatched_count]: &[u64; 2]| {
        own_envelopes.get(envelope).is_some_and(|later_count| later_count < unmatched_count)
    };
    if own_envelopes.len() == MAX_ENVELOPE_COUNT || envelopes.as_chunks().0.iter().any(is_unmatched)
    {
        respare_image::fail_unsupported(
            "runs in a job with synchronous sends, in which a rank cannot reach its checkpoint \
             call until another has left its own; move the call, or remove it",
        );
    }
    // No rank may continue with a wrongly completed send.
    require_real!(Barrier, world);
}
