//! The settings of a supervisor.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use respare_process_manager::MpiSettings;
use respare_publisher::StdoutSink;
use respare_types::ranks::{CheckpointMode, SnapshotKind};
use respare_types::{JobId, Layout, NodeId, Rank};

/// Adjusts the command of one rank before it starts: for example its CPU binding.
pub type RankConfigurator = Arc<dyn Fn(Rank, &mut crate::ChildCommand) + Send + Sync>;

/// The settings of a supervisor. Its incarnation is that of its `Dialer`.
#[derive(Clone)]
pub struct SupervisorConfig {
    pub layout: Layout,
    pub job: JobId,
    pub node: NodeId,
    pub program: OsString,
    pub arguments: Vec<OsString>,
    /// An absolute path.
    pub output_directory: PathBuf,
    /// The ranks' current directory, where their writes by relative path are staged; `None` leaves
    /// those writes unstaged.
    pub launch_directory: Option<PathBuf>,
    /// Absolute paths of directories in which ranks may write without staging.
    pub unprotected_directories: Vec<PathBuf>,
    /// A directory on tmpfs, which several nodes can share. The supervisor creates it if needed,
    /// keeps restart files and MPI segments in a subdirectory, and removes that at shutdown.
    pub ram_directory: PathBuf,
    pub mpi: MpiSettings,
    pub failure_timeout: Duration,
    pub step_timeout: Option<Duration>,
    /// How long all ranks may wait in MPI after rollbacks have not ended that wait.
    pub unrecoverable_timeout: Duration,
    /// The memory that the live state and the snapshots of this node may occupy together.
    pub memory_budget_bytes: u64,
    /// Whether holders keep the unwritten pages of packed images.
    pub shares_pages: bool,
    /// Set once the OOM killer has ended a local rank. Epochs then take as little memory as they can.
    pub has_memory_kill: Arc<std::sync::atomic::AtomicBool>,
    /// The mode that the user has chosen; `None` for `auto`.
    pub checkpoint_mode: Option<CheckpointMode>,
    /// The kind that the user has chosen; `None` for `auto`.
    pub snapshot: Option<SnapshotKind>,
    /// For exact control of where epochs fall: after an epoch, ranks wait in their next checkpoint
    /// call for the next epoch, and every generation relaunches all of them.
    pub is_single_stepping: bool,
    /// The amount by which the niceness of ranks exceeds that of the supervisor.
    pub rank_niceness: i32,
    /// Whether the host runs more ranks than it has CPUs. The supervisor then uses fewer threads.
    pub is_oversubscribed: bool,
    /// The most threads with which one rank copies its snapshot.
    pub copy_thread_count: usize,
    /// The soft limit on open files for ranks; `None` keeps the agent's limit.
    pub open_file_limit: Option<u64>,
    pub configure_rank: Option<RankConfigurator>,
    /// Receives the published stdout of this node.
    pub stdout_sink: StdoutSink,
    /// Receives each line of the ranks' stderr, labelled with rank and generation, without newline.
    pub stderr_sink: Arc<dyn Fn(String) + Send + Sync>,
}
