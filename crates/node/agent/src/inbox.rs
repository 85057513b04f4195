//! The queue through which connections and other threads reach the event loop.

use std::io;
use std::sync::Arc;

use respare_net::Accepted;
use respare_protocol::Input;
use respare_shard::Shard;
use respare_supervisor::Supervisor;
use tokio::sync::{mpsc, oneshot};

use crate::admin::{AdminRequest, AdminResponse};

#[allow(clippy::large_enum_variant, reason = "nearly every value is an `Input`")]
pub(crate) enum Received {
    /// A network port of this host has its link again.
    PortRestored,
    Input(Input<Arc<Shard>>),
    Connection(Accepted),
    Supervisor(io::Result<Supervisor>),
    /// `RankEvent::Published`, before it is recorded in the output directory.
    Published(respare_types::Epoch),
    DamagedShard(Arc<Shard>),
    Admin(AdminRequest, oneshot::Sender<AdminResponse>),
    /// This process has received the signal with this number.
    Signal(i32),
    /// The launcher has ended the job.
    Interruption,
    /// The time is over in which a quorum of the nodes had to receive this signal.
    SignalQuorumTimeout(respare_types::signal::JobSignal),
    ProbePlanRequest(oneshot::Sender<Option<crate::ports::ProbePlan>>),
    /// The wait for the job's SIGTERM has ended, or without `may_drain`, the wait for the drain.
    TerminationTimeout {
        may_drain: bool,
    },
}

/// The event loop's queue. Its producers are bounded: each runs on the loop's thread, or answers
/// one command.
#[derive(Clone)]
pub(crate) struct Inbox(pub mpsc::UnboundedSender<Received>);

impl Inbox {
    /// Drops `received` if the incarnation has ended.
    pub fn deliver_input(&self, received: Received) {
        let _ = self.0.send(received);
    }

    pub fn has_incarnation_ended(&self) -> bool {
        self.0.is_closed()
    }
}
