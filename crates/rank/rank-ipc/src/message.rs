//! The messages between a rank and its supervisor.
//!
//! A connection starts with a [`Greeting`]. In each generation the supervisor sends
//! `StartGeneration`, and ignores the rank's messages until `GenerationStarted`.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use respare_coding::{PackingIndex, SegmentTable, SlotOffer};
use respare_shard::BufferDescription;
use respare_types::ranks::MessageCount;
use respare_types::{Epoch, Generation, Rank, Step};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::LaunchRecord;

/// Changes whenever a program that is linked to the previous library would misread these messages
/// or the control block. A field that is added in padding or at the end needs no new version.
pub const LINK_VERSION: u32 = 6;

/// Identifies a process that the supervisor has launched, or a descendant of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankIdentity {
    pub rank: Rank,
    pub launch_generation: Generation,
}

/// The first message of a connection. Its encoding is the same in all versions.
#[derive(Debug, Serialize, Deserialize)]
pub enum Greeting {
    Join {
        identity: RankIdentity,
        version: u32,
        can_roll_back_in_place: bool,
    },
    /// Fails the job. The supervisor then closes the connection.
    Abort {
        identity: RankIdentity,
        exit_status: i32,
        message: String,
    },
    /// Like `Join`, for a rank whose snapshots are images.
    JoinWithImage {
        identity: RankIdentity,
        version: u32,
    },
    /// Ends the job as misconfigured. `cause` completes "rank N ...".
    Unsupported {
        identity: RankIdentity,
        cause: String,
    },
    /// The saved image does not fit this host. `cause` completes "cannot restore rank N: ...".
    CannotRestore {
        identity: RankIdentity,
        cause: String,
    },
    /// The runtime has failed, possibly because a peer died. The job rolls back. `cause` completes
    /// "rank N ...".
    Crashed {
        identity: RankIdentity,
        cause: String,
    },
    /// The connection is that of the rank's tree manager, and carries `TreeRequest` and `TreeReply`.
    ManageTree {
        identity: RankIdentity,
    },
}

impl Greeting {
    pub fn get_identity(&self) -> RankIdentity {
        let (Self::Join { identity, .. }
        | Self::Abort { identity, .. }
        | Self::JoinWithImage { identity, .. }
        | Self::Unsupported { identity, .. }
        | Self::Crashed { identity, .. }
        | Self::ManageTree { identity }
        | Self::CannotRestore { identity, .. }) = self;
        *identity
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum RankMessage {
    GenerationStarted(Generation),
    /// Answers `Restore`: a segment does not match its checksum. The rank waits for another one.
    RestoreFailed,
    /// The rank has reached the limit of its control block. It waits for `Continue`,
    /// `WriteRestartFiles`, `CopySnapshot` or `DescribeSnapshot`.
    ArrivedAtLimit(CallArrival),
    /// Answers `WriteRestartFiles`. The rank waits as after `ArrivedAtLimit`.
    RestartFilesWritten {
        is_valid: bool,
        size: SnapshotSize,
    },
    /// Answers `CopySnapshot`.
    SnapshotCopied {
        table: SegmentTable,
        started_at: MonotonicTime,
        finished_at: MonotonicTime,
    },
    /// Answers `DescribeSnapshot`. The rank keeps waiting.
    SnapshotDescribed(LiveSnapshot),
    RequestChannel {
        peer: Rank,
    },
    /// The rank waits for the next generation.
    ChannelBroken {
        description: String,
    },
    /// The rank makes no more checkpoint calls.
    Finalizing,
    /// Images: precedes `Computing` or the first `ArrivedAtLimit`.
    Launched(LaunchRecord),
    /// Images: the rank computes, and has made no checkpoint call.
    Computing,
    /// Images: answers `PrepareCut` or the control block's request. No thread of the program runs,
    /// and the rank waits for `Continue`, `CopySnapshot` or `DescribeSnapshot`.
    CutPrepared {
        step: Step,
        size: SnapshotSize,
        held_since: MonotonicTime,
    },
    /// Images: replaces `CutPrepared`, and the rank continues. `obstacle` completes "rank N ...".
    CutRefused {
        obstacle: String,
        is_transient: bool,
    },
    /// Images: precedes `CutPrepared`, and the first `Computing` after a restore.
    FilesReferenced(Vec<crate::ReferencedFile>),
    /// Answers `DescribePackedSnapshot`. The checksums are those of the packed snapshot.
    PackedSnapshotDescribed(LiveSnapshot, Box<PackingIndex>),
    /// Images: the rank has restored a packed image.
    ImageUnpacked {
        page_bytes: usize,
    },
    /// Images: the rank has restored the shared pages of its image, whose pages have these addresses. It
    /// waits for `StartHolder` or `Continue`.
    SharedPagesRestored(Vec<Range<usize>>, Box<PackingIndex>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum SupervisorMessage {
    /// Answers `Greeting::Join`, with two descriptors: the control block, and the read end of a
    /// pipe whose write end closes when the rank must die.
    Welcome {
        rank_count: u32,
    },
    StartGeneration {
        generation: Generation,
        resume: Option<ResumeState>,
    },
    /// Carries the descriptor of the buffer.
    Restore(SnapshotSource),
    /// The rank leaves its checkpoint call.
    Continue {
        is_stop_requested: bool,
    },
    WriteRestartFiles {
        directory: PathBuf,
    },
    /// Carries the descriptor of the buffer. Unless `must_wait`, the rank continues after the copy.
    CopySnapshot {
        epoch: Epoch,
        buffer: BufferDescription,
        offer: SlotOffer,
        must_wait: bool,
        /// The most threads that the copy may use.
        thread_count: usize,
    },
    /// Blocking mode: the agent will read the snapshot from the rank's memory.
    DescribeSnapshot {
        epoch: Epoch,
    },
    /// Carries a Unix socket if `is_local`, and a TCP socket otherwise.
    Channel {
        peer: Rank,
        is_local: bool,
    },
    /// Images: every rank receives it in the same checkpoint call.
    PrepareCut,
    /// Like `DescribeSnapshot`, but the rank packs its pages if that makes them shorter.
    DescribePackedSnapshot {
        epoch: Epoch,
    },
    /// Images: follows a `StartGeneration` that resumes.
    Relaunch(LaunchRecord),
    /// Follows `StartGeneration` for a rank with images.
    Settings(crate::process_tree::LaunchSettings),
    /// Images: like `DescribePackedSnapshot`. The rank also starts a holder on the carried socket, if it
    /// has pages that have not changed while it ran for `min_unchanged_time`.
    DescribeSharedSnapshot {
        epoch: Epoch,
        min_unchanged_time: Duration,
    },
    /// Images: carries the socket for the holder of the restored pages. The rank waits for `Continue`.
    StartHolder,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ResumeState {
    pub mean_snapshot_bytes: u64,
    pub step: Step,
    pub is_stop_requested: bool,
}

/// The saved state of one rank.
#[derive(Debug, Serialize, Deserialize)]
pub struct SnapshotSource {
    pub buffer: BufferDescription,
    pub snapshot_bytes: usize,
    pub table: SegmentTable,
    /// The most threads that the restore of an image may use.
    pub thread_count: usize,
    /// Holds verified copies of the restart files, if the rank saved any.
    pub restart_directory: Option<PathBuf>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallArrival {
    pub call: u64,
    pub step: Step,
    pub arrived_at: MonotonicTime,
    pub uses_restart_files: bool,
    pub size: SnapshotSize,
    pub message_counts: Vec<MessageCount>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SnapshotSize {
    /// The size of the region table and the regions.
    pub total_bytes: usize,
    pub region_bytes: usize,
}

/// A snapshot that consists of `header` and `ranges` of the rank's address space.
#[derive(Debug, Serialize, Deserialize)]
pub struct LiveSnapshot {
    pub header: Vec<u8>,
    pub ranges: Vec<Range<usize>>,
    pub checksums: Vec<u64>,
    pub started_at: MonotonicTime,
}

/// An instant that the processes of one host can compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MonotonicTime(Duration);

impl From<Duration> for MonotonicTime {
    /// `time` is a value of `CLOCK_MONOTONIC`.
    fn from(time: Duration) -> Self {
        Self(time)
    }
}

impl MonotonicTime {
    pub fn now() -> Self {
        let time = clock_gettime(ClockId::Monotonic);
        Self(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }

    /// Returns the time since `earlier`, or zero if `earlier` is later.
    pub fn duration_since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
