//! Gives each outgoing stream a rate in proportion to its bytes, so that all of them end together
//! and every link carries a constant sum.

use std::num::NonZeroU64;
use std::time::Duration;

use respare_coding::SEGMENT_BYTES;
use respare_types::Peer;
use respare_types::transfer::TransferRequest;

use crate::plan::{BLOCK_SEGMENTS, Plan};

/// A stream without segments still carries checksums.
const MIN_STREAM_SHARE: f64 = 1.0 / 4096.0;

/// The limit of one node's traffic in one transfer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pacing {
    /// Bytes per second of all outgoing streams together.
    Rate(NonZeroU64),
    Duration(Duration),
}

impl Pacing {
    /// A configured `max_encoding_rate` replaces the request's duration. A transfer within one host
    /// passes no queue, so it ignores that duration.
    pub fn choose<S>(
        request: &TransferRequest<S>,
        max_encoding_rate: Option<NonZeroU64>,
        local_peer: Peer,
    ) -> Option<Self> {
        let is_encoding = request.expected_digest.is_none();
        let mut participants = request.sources.iter().chain(&request.destinations);
        let has_remote_peer =
            participants.any(|entry| entry.peer.address.ip() != local_peer.address.ip());
        let duration = request.paced_duration.filter(|_| has_remote_peer).map(Self::Duration);
        max_encoding_rate.map(Self::Rate).or(duration).filter(|_| is_encoding)
    }

    /// Returns the bytes per second of the stream from `sender` to `receiver` on `lane`.
    pub fn compute_stream_rate(
        self,
        plan: &Plan,
        sender: usize,
        receiver: usize,
        lane: usize,
    ) -> u64 {
        let bytes = plan.count_stream_bytes(sender, receiver, lane);
        let rate = match self {
            Self::Rate(rate) => {
                let share = bytes as f64 / plan.get_sent_bytes(sender).max(1) as f64;
                rate.get() as f64 * share.max(MIN_STREAM_SHARE)
            }
            // The results of a block follow its inputs, so each has one block's time less.
            Self::Duration(duration) => {
                (bytes + BLOCK_SEGMENTS * SEGMENT_BYTES) as f64 / duration.as_secs_f64()
            }
        };
        rate.ceil() as u64
    }
}
