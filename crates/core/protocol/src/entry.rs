//! The decisions in the replicated log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use respare_types::environment::EnvironmentChanges;
use respare_types::event::{BrokenLink, OutageCause, Outcome, join_nodes};
use respare_types::ranks::{CheckpointMode, Cut, RankFailure};
use respare_types::signal::JobSignal;
use respare_types::{Epoch, Generation, Incarnation, LaunchId, NodeId, Peer, Step, TransferId};
use serde::{Deserialize, Serialize};

use crate::placement::Placement;

/// An entry is validated when it is applied, and has no effect if its condition no longer holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    /// The first entry of a leader's term.
    Noop,
    Admit(Vec<Candidate>),
    RecordRefusals(crate::state::Refusals),
    Place {
        stripe_width: u32,
        placement: Placement<Incarnation>,
    },
    ChangeVoters(VoterChange),
    /// Every node claims the output directory. From here on the job cannot be bootstrapped again.
    ClaimOutput,
    Start {
        /// The token of the output directory, if all nodes see the same one.
        output_token: Option<u64>,
        /// `JobState::worker_environments`.
        worker_environments: BTreeMap<u32, EnvironmentChanges>,
    },
    /// Fences nodes, assigns spares and raises the generation if a worker changed.
    Fence {
        removals: Vec<Removal>,
        /// Nodes that have not answered lately, and are assigned last.
        silent_spares: Vec<Incarnation>,
    },
    /// The spare has reached the nodes to which its predecessor had a broken link.
    ReleaseSpare(Incarnation),
    /// Starts to rebuild the shard of a silent worker on `spare`.
    StartSpeculation {
        suspect: Incarnation,
        spare: Incarnation,
    },
    CancelSpeculation {
        stripe: u32,
    },
    RollBack {
        generation: Generation,
        failure: RankFailure,
    },
    /// The program has ended the job. Its ranks are killed, and a final epoch saves their output.
    EndProgram {
        generation: Generation,
        failure: RankFailure,
    },
    CompleteRecovery {
        generation: Generation,
    },
    LoseShard {
        stripe: u32,
        shard_index: u32,
    },
    CompleteRepair {
        stripe: u32,
        id: TransferId,
        duration: Duration,
    },
    /// Plans the repair again, without `slow_node` as a source.
    ReplaceSource {
        stripe: u32,
        id: TransferId,
        slow_node: Incarnation,
    },
    RetryRepair {
        stripe: u32,
        id: TransferId,
        cause: AbortCause,
    },
    RestoreRedundancy {
        stripe: u32,
    },
    /// The epoch that is due waits for the end of a large write. The entry only informs.
    PostponeEpoch {
        generation: Generation,
        postponement: crate::state::Postponement,
    },
    OpenEpoch {
        generation: Generation,
        purpose: EpochPurpose,
    },
    SetCut {
        epoch: Epoch,
        cut: Cut,
        /// The memory that every worker has for parity in the mode of `cut`.
        free_bytes: u64,
    },
    /// The only definition of "saved".
    CommitEpoch(Commit),
    AbortEpoch {
        epoch: Epoch,
        cause: AbortCause,
        reason: String,
    },
    Drain(Incarnation),
    /// Starts to copy the shard of each key of `successors` to its value.
    StartHandover {
        launch: LaunchId,
        successors: BTreeMap<Incarnation, Incarnation>,
    },
    CancelHandover {
        reason: String,
    },
    /// Drains all nodes of a launch, present and future, unless it has the job.
    CancelLaunch(LaunchId),
    /// The commit point of a handover, which gives the successors their roles and votes. The previous
    /// voters commit it alone. The slowest copy has taken `duration`.
    CompleteHandover {
        duration: Duration,
        voter_changes: Vec<VoterChange>,
    },
    /// Both the previous and the new voters commit it, and later entries need only the new ones.
    LeaveJointConsensus,
    /// Its commit proves that a majority of the new voters has left the joint consensus.
    ReleaseOutgoingVoters,
    DrainSlowNode {
        incarnation: Incarnation,
        reason: String,
    },
    /// Creates the next request for a spare, or passes an open one on to another requester.
    RequestSpare {
        request: u32,
        requester: Incarnation,
    },
    FailSpareRequest {
        request: u32,
        reason: String,
    },
    /// Starts an outage, or changes the nodes of the current one.
    RecordOutage {
        cause: OutageCause,
        nodes: BTreeSet<Incarnation>,
        error: Option<String>,
    },
    EndOutage {
        rolls_back: bool,
        /// What an outage of the file system adds to `Counters::file_system_wait_time`.
        duration: Duration,
    },
    RequestStop,
    /// A signal for all ranks. SIGTERM aborts the open epoch.
    Signal(JobSignal),
    End(Outcome),
}

/// An agent that asks to join.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub peer: Peer,
    pub node: Option<NodeId>,
    pub host_name: String,
    pub domain: Option<String>,
    /// `None` is the launch that has the job.
    pub launch: Option<LaunchId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VoterChange {
    AddLearner(Incarnation),
    Promote(Incarnation),
    Remove(Incarnation),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Removal {
    pub incarnation: Incarnation,
    pub reason: FenceReason,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FenceReason {
    Exited,
    Silent,
    /// The node is alive, but cannot reach these nodes.
    BrokenLinks {
        nodes: Vec<NodeId>,
        evidence: Vec<BrokenLink>,
    },
    Drained,
    /// A spare farther from its stripe's other members has taken its role. It rejoins as a spare.
    Relocated,
    /// The node slows a transfer down in this way. Like a drained one, it does not rejoin.
    Slow(String),
    /// The node has reported this fault of its own.
    Faulty(String),
    /// The ranks of this node keep failing, most recently in this way.
    FailingRanks(RankFailure),
}

impl FenceReason {
    pub(crate) fn describe(&self) -> String {
        match self {
            Self::Exited => "its agent exited".to_owned(),
            Self::Silent => "silent for the failure timeout".to_owned(),
            Self::BrokenLinks { nodes, .. } => format!("broken link to node {}", join_nodes(nodes)),
            Self::Drained | Self::Relocated => "drained".to_owned(),
            Self::Faulty(fault) | Self::Slow(fault) => fault.clone(),
            Self::FailingRanks(_) => "its ranks have failed repeatedly".to_owned(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochPurpose {
    Periodic,
    /// The ranks learn at the cut that they should stop.
    Stop,
    /// The successors of departing workers continue from it.
    Handover,
    /// Every rank has exited; the commit finishes the job.
    Final,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AbortCause {
    /// The program did not supply a snapshot.
    Refused,
    TransferFailed,
    Deadline,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    pub epoch: Epoch,
    pub step: Step,
    /// Whether any worker has reported `SnapshotSummary::has_idle_rank`.
    pub has_idle_rank: bool,
    pub stripe_digests: Vec<u64>,
    pub statistics: EpochStatistics,
    /// The job's run time up to this commit.
    pub run_time: Duration,
    /// The doublings of the transfer deadline that this epoch has shown to be necessary.
    pub deadline_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EpochStatistics {
    pub mode: CheckpointMode,
    pub state_bytes: u64,
    pub changed_bytes: u64,
    pub max_node_state_bytes: u64,
    pub max_part_bytes: u64,
    pub snapshot: respare_types::ranks::SnapshotKind,
    /// Whether all workers have reported `SnapshotSummary::lacks_stop_flag`.
    pub lacks_stop_flag: bool,
    pub max_node_sent_bytes: u64,
    pub stall: Duration,
    pub save_time: Duration,
    /// The part of `save_time` that the slowest stripe spent encoding.
    pub encoding_time: Duration,
    /// The latest measurement of the run time that a background save takes from the program.
    pub slowdown: Duration,
    pub cost: Duration,
}
