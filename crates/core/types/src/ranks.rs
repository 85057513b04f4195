//! The interface between a node's state machine and the supervisor of its ranks.
//!
//! `S` is a shared handle to an immutable shard. Its buffers become reusable when the last handle
//! is dropped. The supervisor executes commands in order. Every event names its generation or
//! epoch, so the state machine ignores late ones.
//!
//! One epoch is `HoldRanks`, `CallLimit`, `TakeSnapshot`, `SnapshotReady`, `CommitSnapshot`,
//! `SnapshotCommitted`. `DiscardSnapshot` can end it at any point before `CommitSnapshot`. The final
//! epoch starts at `TakeSnapshot`. One epoch ends before the next epoch or generation starts.

use std::time::Duration;

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::event::Outcome;
use crate::{Epoch, Generation, Peer, Rank, Step};

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "lowercase")]
pub enum CheckpointMode {
    /// Ranks copy their state and continue. A worker holds 3 copies.
    Background,
    /// Ranks wait while parity is computed from live memory. A worker holds 2 copies, of which it
    /// packs the saved one if memory is scarce.
    Blocking,
}

impl CheckpointMode {
    /// Returns the copies of its state that a worker holds, the live one included.
    pub fn get_copy_count(self) -> u64 {
        match self {
            Self::Background => 3,
            Self::Blocking => 2,
        }
    }
}

/// What a rank's snapshot holds.
#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "lowercase")]
pub enum SnapshotKind {
    /// Registered memory and restart files.
    #[default]
    Regions,
    /// The whole process.
    Image,
}

#[derive(Clone, Debug)]
pub enum RankCommand<S> {
    /// Starts the ranks, or rolls them back. Unsaved output of earlier generations is discarded.
    StartGeneration(GenerationPlan),
    /// Supplies the shard that `GenerationPlan::resume` names; ranks wait for it in `restore`.
    /// It follows `Publish` of the same epoch, and is repeated after `ShardLost` and a rebuild.
    Restore {
        generation: Generation,
        shard: S,
    },
    /// Asks for `WritesSampled`. It can come at any time after the first one of a generation.
    ProbeWrites(crate::writes::WriteProbe),
    /// Stops every rank from passing a checkpoint call that the supervisor chooses and reports.
    HoldRanks {
        epoch: Epoch,
        /// The current checkpoint interval, which bounds the delay of the cut.
        interval: Option<Duration>,
    },
    TakeSnapshot {
        epoch: Epoch,
        cut: Cut,
    },
    /// The log saved `epoch`. Waiting ranks continue; in blocking mode they first copy their live
    /// state to a buffer of the superseded shard, whose handles the state machine has dropped.
    CommitSnapshot {
        epoch: Epoch,
        stop_requested: bool,
    },
    /// The log aborted `epoch`. Ranks continue, and its output joins the next epoch.
    DiscardSnapshot {
        epoch: Epoch,
    },
    /// The program has ended the job. Kills the remaining ranks, and then reports `Exited`. With
    /// `waits_for_finalized`, a rank that has finalized first gets time to exit by itself.
    KillRanks {
        waits_for_finalized: bool,
    },
    /// Makes the snapshots use the least memory from now on. It precedes each `StartGeneration` of a job that has
    /// had a `RankFailureKind::OutOfMemory`.
    MinimizeMemory {
        /// Whether the saved step has not advanced since such a failure.
        is_kill_recent: bool,
    },
    /// Sends a signal to the ranks. Each generation gets this for every signal of the job, and skips
    /// those that a rank had received before its snapshot.
    SendSignal(crate::signal::SignalDelivery),
    /// Publishes the output that the saved `shard` records. Idempotent. A node that takes over
    /// `worker_index` first fences its predecessors.
    Publish {
        epoch: Epoch,
        worker_index: u32,
        shared_file_system: bool,
        shard: S,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GenerationPlan {
    pub generation: Generation,
    /// The same in every plan that one supervisor receives.
    pub worker_index: u32,
    /// All workers, by worker index. The list is constant within a generation.
    pub workers: Vec<Peer>,
    /// `None` starts from the beginning.
    pub resume: Option<ResumePoint>,
    /// The time since the cut of `resume`. It is at least a checkpoint interval if this node has joined later.
    pub undone_time: Duration,
    /// What turns this agent's environment into that of the first worker with `worker_index`.
    pub environment_changes: crate::environment::EnvironmentChanges,
    /// Whether ranks wait in checkpoint call 0 until `TakeSnapshot` or `DiscardSnapshot`.
    pub hold_first_call: bool,
    /// Whether all nodes see the same output directory.
    pub shared_file_system: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResumePoint {
    /// What a rank of this worker may allocate before it has its snapshot.
    pub mean_snapshot_bytes: u64,
    pub epoch: Epoch,
    pub step: Step,
    pub snapshot: SnapshotKind,
    /// Whether the program learned at `step` that it should stop.
    pub stop_requested: bool,
}

/// The point of the program at which an epoch is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cut {
    AtCall {
        /// The index of the checkpoint call, from 0 in each generation.
        call: u64,
        mode: CheckpointMode,
        /// Whether ranks wait for the log's decision even in background mode.
        wait: bool,
        /// Whether the epoch serves a stop request. If the workers agree on the cut, the program's
        /// stop flag is set in `call`, even if the epoch is then refused or cut in an MPI call.
        requests_stop: bool,
    },
    /// After every rank has exited. The shard holds only the record of the output.
    Final,
}

#[derive(Clone, Debug)]
pub enum RankEvent<S> {
    RankStarted {
        generation: Generation,
        rank: Rank,
        pid: u32,
    },
    /// Every local rank has started `generation`, and may wait for other ranks in its initialization.
    Connected {
        generation: Generation,
    },
    /// Every local rank has reached its first checkpoint call of `generation`, or has finalized.
    Computing {
        generation: Generation,
    },
    /// The answer to `ProbeWrites`, or a default sample once a local rank uses a file.
    WritesSampled {
        generation: Generation,
        sample: crate::writes::WriteSample,
    },
    /// No local rank passes checkpoint call `call` before `TakeSnapshot` or `DiscardSnapshot`.
    CallLimit {
        epoch: Epoch,
        call: u64,
        background_fits: bool,
        free_memory: FreeMemory,
    },
    /// The snapshots are complete, and the output is sealed and synced.
    SnapshotReady {
        epoch: Epoch,
        shard: S,
        summary: SnapshotSummary,
        message_counts: Vec<MessageCount>,
    },
    /// A rank finalized before the cut, or declared its restart files invalid.
    SnapshotRefused {
        epoch: Epoch,
        reason: String,
    },
    /// `shard` is the saved shard and no longer refers to live memory.
    SnapshotCommitted {
        epoch: Epoch,
        shard: S,
    },
    /// The saved shard failed its checksum at a restore, or a rank died before `SnapshotCommitted`,
    /// which this event then replaces.
    ShardLost {
        epoch: Epoch,
    },
    /// A local rank has called `finalize`.
    Finalizing {
        generation: Generation,
    },
    /// Every local rank has finalized and exited with status 0, or has ended after `KillRanks`.
    Exited {
        generation: Generation,
    },
    RankFailed {
        generation: Generation,
        failure: RankFailure,
    },
    Published {
        epoch: Epoch,
    },
    /// An attempt to publish has failed with this error. Further attempts follow until `Published`.
    PublicationFailed(String),
    /// A local rank has made no progress for the failure timeout. `worker_indexes` lists the
    /// workers with which local ranks are known to communicate.
    Stalled {
        worker_indexes: Vec<u32>,
    },
    /// Ends `Stalled`.
    Progressing,
    /// This node cannot do its work, for this reason: its program is missing, an allocation failed
    /// or a thread panicked. Another node replaces it and its agent exits with status 2. If its
    /// stripe cannot lose it, the job ends with status 2 and this reason. Valid in any role.
    NodeFault(String),
    /// The state does not fit this node. The next `SnapshotReady` ends that, or after a commit the
    /// end of the copy.
    MemoryExceeded(MemoryShortage),
    /// A frame from the supervisor of another worker has failed its checksum.
    FrameDamaged {
        sender: crate::Incarnation,
    },
    /// Another job waits until this one has published its files.
    EpochRequested,
    /// An error that neither a rollback nor another node cures, such as a full output disk.
    Fatal(Outcome),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryShortage {
    /// The least budget that another node would need.
    pub required_bytes: u64,
    /// Whether there is no saved work from which the job could go on.
    pub is_fatal: bool,
    /// Completes "node N: ...".
    pub reason: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotSummary {
    /// The step of all local ranks; 0 for `Cut::Final`.
    pub step: Step,
    pub manifest_digest: u64,
    /// The bytes of protected regions and restart files of all local ranks.
    pub state_bytes: u64,
    pub snapshot: SnapshotKind,
    /// The total length of the snapshots, which can be packed, and of the restart files.
    pub stored_bytes: u64,
    /// The length of the largest snapshot or restart file, from which spares size their buffers.
    pub max_part_bytes: u64,
    /// How long the slowest local rank was held, up to this event.
    pub stall: Duration,
    /// The time from the start of the first local copy to this event.
    pub age: Duration,
    /// The run time that the previous background save took from the program beyond its stall,
    /// measured from its rate of work; `None` if there was none in this generation.
    pub previous_slowdown: Option<Duration>,
    /// Whether a rank has continued early, and may have changed regions that were not copied yet.
    pub has_left_barrier: bool,
    /// Whether a rank that has a step timeout is where its restore has left it. The step of an image
    /// grows at every cut, so it does not show that.
    pub has_idle_rank: bool,
    /// Whether the program has not loaded the API, which alone can read the stop flag.
    pub lacks_stop_flag: bool,
}

/// What one local rank knows at the cut about the messages from `source` to `destination`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageCount {
    pub source: Rank,
    pub destination: Rank,
    /// The count sent in this generation (positive, at `source`) or received (negative). MPI
    /// messages have a weight for their tag and communicator, and the sum wraps.
    pub balance: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankFailure {
    pub rank: Rank,
    pub kind: RankFailureKind,
    /// Completes the sentence "rank N ...", for example "exited with status 2".
    pub description: String,
    /// Present if the failure is the program's own, so that it would also end a plain run.
    pub ending: Option<ProgramEnding>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramEnding {
    /// The exit status of `mpiexec`.
    pub exit_status: u8,
    /// Whether the rank had finalized, so that no other rank needs it.
    pub has_finalized: bool,
    /// Whether the rank's wrapper still runs. A second report then has the wrapper's `exit_status`.
    pub is_status_pending: bool,
    /// Whether a wrapper could not execute the program, which only this node may lack.
    pub is_launch_failure: bool,
}

impl ProgramEnding {
    /// Returns the ending of a rank that has not finalized, and whose `exit_status` is known.
    pub fn from_exit_status(exit_status: u8) -> Self {
        Self {
            exit_status,
            has_finalized: false,
            is_status_pending: false,
            is_launch_failure: false,
        }
    }
}

impl RankFailure {
    /// Returns whether the rank's own process has crashed. A hang or a timeout names any waiting rank.
    pub fn is_process_crash(&self) -> bool {
        self.kind == RankFailureKind::NotResumed
            || self.kind == RankFailureKind::Crashed && self.ending.is_some()
    }

    pub fn is_launch_failure(&self) -> bool {
        self.ending.is_some_and(|ending| ending.is_launch_failure)
    }

    pub fn is_status_pending(&self) -> bool {
        self.ending.is_some_and(|ending| ending.is_status_pending)
    }

    /// Returns whether this report supplies the exit status that is pending in `earlier`.
    pub fn completes_report(&self, earlier: &Self) -> bool {
        (self.rank, self.kind) == (earlier.rank, earlier.kind)
            && earlier.is_status_pending()
            && self.ending.is_some_and(|ending| !ending.is_status_pending)
    }

    /// Returns the outcome of a job whose program has ended it with this failure.
    pub fn to_outcome(&self) -> Outcome {
        let reason = format!("rank {} {}", self.rank, self.description);
        match self.ending {
            Some(ProgramEnding { exit_status, .. }) => Outcome::Exited { exit_status, reason },
            None => Outcome::Failed(reason),
        }
    }
}

/// Ordered by precedence: within a generation, an earlier kind can cause a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RankFailureKind {
    /// Like `Killed`, while the OOM killer has been active on the node.
    OutOfMemory,
    /// SIGKILL, or stopped for the failure timeout. The job rolls back at once.
    Killed,
    /// A signal with this number, which the job may have forwarded. If it has, this counts as
    /// `Errored`, and otherwise as `Crashed`.
    Signaled(i32),
    /// A scheduler's signal has reached a restored rank too early, or an outage has disturbed a
    /// rank. The job rolls back.
    Interrupted,
    /// The file system has failed in a way that can pass. It counts as `Crashed`, but if it repeats,
    /// the job waits before each further rollback.
    OutputFailed,
    /// Another signal, the step timeout or a broken channel. The job rolls back once every worker
    /// has answered a probe.
    Crashed,
    /// An exit, an abort or a signal before the rank has resumed from its snapshot. It counts as
    /// `Crashed`, but is never the program's own ending.
    NotResumed,
    /// An error exit, an exit without `finalize`, an abort or a misuse of the API. The job fails
    /// once every worker has answered a probe and none reports an earlier kind.
    Errored,
}

impl RankFailureKind {
    pub fn is_kill(self) -> bool {
        matches!(self, Self::OutOfMemory | Self::Killed)
    }
}

/// What a worker's ranks and checkpoints leave of its memory budget, by checkpoint mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FreeMemory {
    pub background_bytes: u64,
    pub blocking_bytes: u64,
}
