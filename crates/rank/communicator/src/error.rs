//! The errors of the communicator.

use std::io;

use respare_types::Rank;

/// After any error, every further operation of the communicator returns the same error.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommunicatorError {
    /// The generation has ended; the rank must roll back.
    #[error("communication was interrupted by a rollback")]
    Interrupted,
    /// A reset, an end of stream or a wrong checksum. A rollback cures it.
    #[error("the channel to rank {peer} is broken: {reason}")]
    ChannelBroken { peer: Rank, reason: String },
    #[error(
        "rank {receiver} waits for a message with {tag} from rank {sender}, which has finalized; \
         every receive needs a send, and every rank must call each collective operation"
    )]
    PeerFinalized { sender: Rank, receiver: Rank, tag: String },
    #[error(
        "rank {sender} sent {sent_bytes} bytes with {tag}, but rank {receiver} expects \
         {expected_bytes} bytes; use slices of the same length and type"
    )]
    LengthMismatch {
        sender: Rank,
        receiver: Rank,
        tag: String,
        sent_bytes: u64,
        expected_bytes: u64,
    },
    #[error(
        "a message with {tag} is in flight across a checkpoint call: rank {sender} sent it after \
         {sender_call_count} calls and rank {receiver} receives it after {receiver_call_count} \
         calls; receive every message in the step that sends it"
    )]
    MessageAcrossCheckpoint {
        sender: Rank,
        receiver: Rank,
        tag: String,
        sender_call_count: u64,
        receiver_call_count: u64,
    },
    #[error("rank {rank} waits for a message with {tag} from itself; send it before receiving it")]
    MissingSelfMessage { rank: Rank, tag: String },
    #[error("rank {rank} does not exist; the job has {rank_count} ranks, numbered from 0")]
    InvalidRank { rank: Rank, rank_count: u32 },
    #[error("the communicator was used after finalize")]
    Finalized,
    /// A failure of the local system, such as too many open files.
    #[error("the communicator cannot {action}: {reason}")]
    System { action: &'static str, reason: String },
}

pub(crate) type Result<T = ()> = std::result::Result<T, CommunicatorError>;

/// Returns a function for `map_err` that describes a failure of the local system during `action`.
pub(crate) fn describe_system_error<E: Into<io::Error>>(
    action: &'static str,
) -> impl Fn(E) -> CommunicatorError {
    move |error| CommunicatorError::System { action, reason: error.into().to_string() }
}
