//! The interface between a node's state machine and its data plane.
//!
//! A node runs one transfer at a time. Every `Start` is answered by exactly one `TransferEnded`,
//! after all local readers and writers have stopped and dropped their handles. Participants start
//! at different times; a transfer has no timeout of its own and waits until it is cancelled.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::pieces::PieceLayout;
use crate::{Epoch, Peer, TransferId};

/// The part of a link's rate that a background encoding uses, if it could fill that link. Two senders
/// can then meet at one receiver without a queue.
pub const BACKGROUND_LINK_FRACTION: f64 = 0.5;

#[derive(Clone, Debug)]
pub enum TransferCommand<S> {
    Start(TransferRequest<S>),
    Cancel(TransferId),
}

/// Computes the `destinations` shards of one stripe from the `sources` shards.
///
/// With one source, a destination of the same shard index gets a copy of the source's shard, which can
/// belong to a stripe of any width.
#[derive(Clone, Debug)]
pub struct TransferRequest<S> {
    pub id: TransferId,
    pub epoch: Epoch,
    /// Exactly k entries. Shard indexes below k are workers; index k + i is parity row i.
    pub sources: Vec<Participant>,
    /// At least one entry. A node can be one source and one destination at the same time.
    pub destinations: Vec<Participant>,
    /// This node's shard, if it is a source.
    pub local_shard: Option<S>,
    /// For an encoding, this node's shards of the saved epoch, by shard index. If every participant
    /// has its own, only changes are sent.
    pub base_shards: Vec<(u32, S)>,
    /// For a rebuild, the stripe digest in the log, which the manifests must match.
    pub expected_digest: Option<u64>,
    pub pace: Pace,
    /// For a rebuild, whether another intact shard could replace one source. Only then can it end
    /// with `TransferError::SlowSource`.
    pub can_replace_source: bool,
    /// Present if the workers hold parity rows of `epoch`.
    pub pieces: Option<PieceRequest<S>>,
}

/// How much of the CPUs and the links a transfer leaves to the program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// The ranks wait for the transfer, or it is a rebuild.
    FullSpeed,
    /// The ranks compute, and the encoding restores missing parity. It can fill the links.
    Urgent,
    /// The ranks compute. The encoding takes at most `BACKGROUND_LINK_FRACTION` of a link.
    Background,
    /// Likewise, on the CPUs of ranks that wait in MPI, for at most this time.
    InWaits(Duration),
}

/// Divides a transfer into the codewords of `layout`, which has d rows. A parity node then has pieces
/// and no shard. An encoding can lack destinations, and a rebuild has k - d sources.
#[derive(Clone, Debug)]
pub struct PieceRequest<S> {
    pub layout: PieceLayout,
    /// This node's pieces, if it is a source of a rebuild.
    pub local_pieces: Vec<S>,
    /// For an encoding, this node's pieces of the saved epoch, if that has the same layout.
    pub base_pieces: Vec<S>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Participant {
    pub shard_index: u32,
    pub peer: Peer,
}

#[derive(Clone, Debug)]
pub struct TransferEnded<S> {
    pub id: TransferId,
    pub result: Result<TransferOutcome<S>, TransferError>,
}

#[derive(Clone, Debug)]
pub struct TransferOutcome<S> {
    /// The verified result, if this node is a destination.
    pub shard: Option<S>,
    /// The pieces that this node has received.
    pub pieces: Vec<S>,
    /// `combine_manifest_digests` over the k worker manifests that the transfer used, or with pieces
    /// over that digest of each codeword.
    pub stripe_digest: u64,
    pub sent_bytes: u64,
    /// The bytes of the local shard's segments that differ from its base shard; all without one.
    pub changed_bytes: u64,
    /// The CPU time of all data-plane threads.
    pub cpu_time: Duration,
    /// The time from the arrival of all participants to the end.
    pub duration: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum TransferError {
    #[error("the transfer was cancelled")]
    Cancelled,
    /// A source verifies its own shard before it reports any failure other than a cancellation
    /// of an encoding, so that corruption is attributed to the node that holds it.
    #[error("the local shard failed its checksum")]
    LocalShardCorrupt,
    /// The entry of `TransferRequest::base_shards` with this shard index is an erasure.
    #[error("shard {0} of the saved epoch failed its checksum")]
    BaseShardCorrupt(u32),
    /// All sources matched their checksums, but a rebuilt worker segment does not match its
    /// manifest, so one of the parity sources was computed wrongly.
    #[error("a rebuilt segment does not match its manifest")]
    ResultMismatch,
    #[error("cannot allocate a shard: {0}")]
    OutOfMemory(String),
    /// A segment from `sender` does not match its checksum. Another attempt can succeed.
    #[error("{description}")]
    DamagedSegment { sender: Peer, description: String },
    /// A rebuild without this source would end sooner, although it starts again.
    #[error("the source at {} holds back the rebuild", .0.address)]
    SlowSource(Peer),
    /// A connection failed. Another attempt can succeed.
    #[error("{0}")]
    Interrupted(String),
}

/// Returns the stripe digest of the workers' manifest digests, given in shard order.
pub fn combine_manifest_digests(digests: impl IntoIterator<Item = u64>) -> u64 {
    // Each round is a bijection of `digest`, so one changed manifest always changes the result.
    digests.into_iter().fold(0, |combined: u64, digest| {
        (combined.rotate_left(23) ^ digest).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    })
}
