//! The event log: one JSON object per line.

use std::net::SocketAddr;

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::ranks::{CheckpointMode, SnapshotKind};
use crate::{Epoch, Generation, NodeId, Rank, Step};

/// One line of the event log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EventRecord {
    #[serde(flatten)]
    pub event: Event,
    /// Unix seconds.
    pub time: f64,
    /// For a decision of the coordinator, its position among all such events. A new leader can
    /// repeat the last events of its predecessor; a repeated event has the same number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sequence: Option<u64>,
}

impl EventRecord {
    /// Stamps `event` with the current time.
    pub fn create_now(event: Event, sequence: Option<u64>) -> Self {
        let time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        Self { event, time, sequence }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    NodeStarted {
        node: NodeId,
        pid: u32,
        address: SocketAddr,
    },
    /// Written by `respare run`, and by each `respare agent`, once the job has claimed its output.
    JobIdentified {
        job: String,
        command: Vec<String>,
        slurm_job: Option<u32>,
    },
    /// Written by each `respare agent`. Under Slurm, `host` is the node's name there.
    HostIdentified {
        node: NodeId,
        host: String,
    },
    RoleAssigned {
        node: NodeId,
        role: Role,
        stripe: Option<u32>,
        ranks: Vec<Rank>,
    },
    RankStarted {
        rank: Rank,
        node: NodeId,
        pid: u32,
        generation: Generation,
    },
    CoordinatorElected {
        node: NodeId,
    },
    /// The voters of the coordinator's Raft group changed.
    VotersChanged {
        nodes: Vec<NodeId>,
    },
    /// Every rank of the first generation computes.
    JobStarted,
    /// The ranks have ended, and no epoch but the one at their start was saved.
    NoWorkSaved,
    /// The stop flag is set without a signal, and the program may be able to read it.
    StopRequested,
    /// The ranks get the signal with this number.
    SignalForwarded {
        signal: i32,
    },
    /// The epoch that is due waits for the end of a large write, for at most `max_seconds`.
    EpochPostponed {
        unsealed_bytes: u64,
        max_seconds: f64,
    },
    EpochStarted {
        epoch: Epoch,
    },
    EpochSaved {
        epoch: Epoch,
        step: Step,
        state_bytes: u64,
        /// The part of `state_bytes` that differs from the previous epoch, or is not known to equal it.
        #[serde(default)]
        changed_bytes: u64,
        /// The longest shard of a worker, which is shorter than its state if it is packed.
        #[serde(default)]
        max_shard_bytes: u64,
        #[serde(default)]
        snapshot: SnapshotKind,
        stall_seconds: f64,
        save_seconds: f64,
        max_node_sent_bytes: u64,
        mode: CheckpointMode,
        /// The estimated run time that this epoch cost, background work included.
        cost_seconds: f64,
        /// The time from the last acknowledgement to the commit, a part of `save_seconds`.
        #[serde(default)]
        commit_seconds: f64,
    },
    EpochAborted {
        epoch: Epoch,
        reason: String,
    },
    /// The evidence against one link of the node that the next event fences.
    LinkBroken(BrokenLink),
    NodeFenced {
        node: NodeId,
        reason: String,
    },
    /// A saved shard on a live node failed its checksum, or was lost with a rank.
    ShardLost {
        node: NodeId,
        stripe: u32,
    },
    RankLost {
        rank: Rank,
        reason: String,
    },
    RecoveryStarted {
        generation: Generation,
        epoch: Option<Epoch>,
        step: Option<Step>,
    },
    /// The lost shards of `stripe` are rebuilt and verified.
    RebuildCompleted {
        stripe: u32,
        rebuild_seconds: f64,
    },
    RecoveryCompleted {
        generation: Generation,
        epoch: Option<Epoch>,
        step: Option<Step>,
        rebuild_seconds: f64,
    },
    RedundancyRestored {
        stripe: u32,
    },
    /// `stripe` tolerates fewer failures than configured, for the stated reason.
    ProtectionReduced {
        stripe: u32,
        reason: String,
    },
    /// The pool lacks a spare, and `--spare-command` runs once for it.
    SpareRequested {
        request: u32,
    },
    SpareRequestFailed {
        request: u32,
        reason: String,
    },
    /// `node` is persistently slower than the other nodes, and is drained.
    SlowNodeDetected {
        node: NodeId,
        reason: String,
    },
    /// A drain or a take-over has changed no role, and is tried again.
    HandoverCancelled {
        reason: String,
    },
    /// The nodes of `respare run --take-over` have replaced all others.
    JobTakenOver {
        copy_seconds: f64,
    },
    /// The last event of the `respare run` from which the job was taken over.
    JobHandedOver,
    /// `--on-finish` starts on `host`.
    FinishCommandStarted {
        host: String,
    },
    FinishCommandEnded {
        exit_status: i32,
    },
    /// The job waits for the end of a fault that no replacement cures. It is repeated if `nodes` changes.
    OutageDetected {
        cause: OutageCause,
        nodes: Vec<NodeId>,
        /// Completes "waiting for ...".
        reason: String,
        /// From the first of these events until the job stops; `None` is no limit.
        timeout_seconds: Option<f64>,
    },
    OutageEnded {
        cause: OutageCause,
    },
    /// Every rank has exited and its output is saved. Later failures only reassign publishing.
    RanksFinished,
    /// An agent stopped without a decision of the coordinator. The job may continue without it.
    AgentStopped {
        node: NodeId,
        status: JobStatus,
        message: String,
    },
    JobFinished {
        status: JobStatus,
        message: String,
    },
}

/// What one live node has observed of its link to another one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BrokenLink {
    pub observer: NodeId,
    pub peer: NodeId,
    pub symptom: LinkSymptom,
    /// For how long the coordinator has known of a symptom of this link.
    pub broken_seconds: f64,
    /// Since the stripe of either node last moved payload; `None` if this coordinator has seen none.
    pub payload_idle_seconds: Option<f64>,
    /// The payload that `observer` has verified in its running transfer.
    pub verified_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkSymptom {
    /// The peer has answered no large ping for the failure timeout.
    UnansweredPings,
    /// The peer's segments or frames keep failing their checksums.
    DamagedData,
    /// The peer is the coordinator, and its leases arrive after their end.
    LateLeases,
    /// The observer is the coordinator, and gets no report of a peer that the other voters reach.
    MissingReports,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "lowercase")]
pub enum Role {
    Worker,
    Parity,
    Spare,
    /// Holds no shard; only pads the coordinator's Raft group.
    Voter,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "lowercase")]
pub enum JobStatus {
    Succeeded,
    Failed,
    Unrecoverable,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum OutageCause {
    /// More members of a stripe are silent than it can lose.
    UnreachableNodes,
    /// Ranks have failed, and workers have lost a network that MPI may use.
    Network,
    FileSystemErrors,
    UnresponsiveFileSystem,
}

impl OutageCause {
    /// Returns whether ranks can have seen errors, so that the outage ends with a rollback.
    pub fn has_disturbed_ranks(self) -> bool {
        matches!(self, Self::Network | Self::FileSystemErrors)
    }
}

/// How a job or an agent ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Succeeded,
    /// The program has ended the job with a failure, and all that it wrote is published.
    Exited {
        exit_status: u8,
        reason: String,
    },
    /// The program cannot continue, or its output could not be written.
    Failed(String),
    /// The job cannot run as configured, for example for lack of memory.
    Misconfigured(String),
    Unrecoverable(String),
}

/// Returns `nodes` as `1, 2, 3`.
pub fn join_nodes<'a>(nodes: impl IntoIterator<Item = &'a NodeId>) -> String {
    nodes.into_iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ")
}

impl Outcome {
    /// Returns the outcome of a job whose `stripe` has lost `nodes`.
    pub fn describe_loss<'a>(
        stripe: usize,
        nodes: impl IntoIterator<Item = &'a NodeId>,
        parity_count: u32,
        cause: &str,
        saved: Option<(Epoch, Step)>,
    ) -> Self {
        let saved =
            saved.map_or("none".to_owned(), |(epoch, step)| format!("{epoch} (step {step})"));
        Self::Unrecoverable(format!(
            "cannot recover: stripe {stripe} lost nodes {} and tolerates {parity_count} ({cause}); \
             the last saved epoch is {saved}",
            join_nodes(nodes),
        ))
    }

    /// Returns the outcome of a fenced node that cannot find its job again.
    pub fn describe_unreachable_job() -> Self {
        let message = "cannot recover: this node was fenced and no member of its job answers; the job may have ended without it";
        Self::Unrecoverable(message.to_owned())
    }

    /// Returns whether all that the program wrote is published.
    pub fn has_complete_output(&self) -> bool {
        matches!(self, Self::Succeeded | Self::Exited { .. })
    }

    pub fn get_exit_status(&self) -> u8 {
        match self {
            Self::Succeeded => 0,
            Self::Exited { exit_status, .. } => *exit_status,
            Self::Failed(_) => 1,
            Self::Misconfigured(_) => 2,
            Self::Unrecoverable(_) => 3,
        }
    }

    /// Returns the outcome of a process that `signal` ended.
    pub fn describe_interruption(signal: i32) -> Self {
        Self::Failed(format!("interrupted by signal {signal}"))
    }

    /// Returns the `job_finished` event of this outcome.
    pub fn to_event(&self) -> Event {
        let (status, message) = self.get_status_and_message();
        Event::JobFinished { status, message }
    }

    /// Returns the `agent_stopped` event of an outcome that is only the view of `node`.
    pub fn to_agent_event(&self, node: NodeId) -> Event {
        let (status, message) = self.get_status_and_message();
        Event::AgentStopped { node, status, message }
    }

    fn get_status_and_message(&self) -> (JobStatus, String) {
        match self {
            Self::Succeeded => (JobStatus::Succeeded, String::new()),
            Self::Exited { reason: message, .. }
            | Self::Failed(message)
            | Self::Misconfigured(message) => (JobStatus::Failed, message.clone()),
            Self::Unrecoverable(message) => (JobStatus::Unrecoverable, message.clone()),
        }
    }
}
