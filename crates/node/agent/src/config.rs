//! The settings of an agent.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use respare_net::Secret;
use respare_process_manager::MpiSettings;
use respare_protocol::{Fingerprint, JobConfig};
use respare_publisher::StdoutUpdate;
use respare_supervisor::RankConfigurator;
use respare_types::event::{EventRecord, Outcome};
use respare_types::{JobId, LaunchId, NodeId};
use serde::{Deserialize, Serialize};

/// Receives what an agent has to tell the user. Calls come from several threads, and return only
/// when the data would survive the death of the agent.
pub trait Reporter: Send + Sync {
    fn report_event(&self, record: EventRecord);
    fn report_stdout(&self, update: StdoutUpdate);
    /// The job has claimed the output directory.
    fn report_claim(&self, _job: JobId) {}
    /// The launch of `AgentConfig::take_over` has `job` now, after `launch_index` earlier ones.
    fn report_take_over(&self, _job: JobId, _launch_index: usize) {}
    /// The ranks have ended, and the job has `outcome` once their output is published.
    fn report_final_outcome(&self, _outcome: &Outcome) {}
}

/// Asks a scheduler for further nodes.
pub trait SpareProvider: Send + Sync {
    /// Returns the time after which a request that no node has answered counts as failed.
    fn get_timeout(&self) -> Duration;
    /// Makes `request` unless a node has made it before. It may block for the life of the new node.
    fn request_spare(&self, job: JobId, request: u32) -> Result<(), String>;
}

#[derive(Clone)]
pub struct AgentConfig {
    pub job: JobConfig,
    pub fingerprint: Fingerprint,
    pub secret: Secret,
    /// The address on which other nodes reach this one.
    pub address: SocketAddr,
    pub seeds: Vec<SocketAddr>,
    /// Further addresses at which the job may be running.
    pub known_addresses: Vec<SocketAddr>,
    /// The job that this agent joins, and the launch with which it takes that over.
    pub take_over: Option<(JobId, LaunchId)>,
    /// `None` lets the coordinator number the node.
    pub node: Option<NodeId>,
    pub failure_domain: Option<String>,
    pub program: OsString,
    /// The answer to `AdminRequest::Program`.
    pub program_description: Vec<u8>,
    pub arguments: Vec<OsString>,
    pub mpi: MpiSettings,
    /// `None` lets the program decide.
    pub snapshot: Option<respare_types::ranks::SnapshotKind>,
    pub step_timeout: Option<Duration>,
    /// `NodeConfig::stop_signal`.
    pub stop_signal: Option<i32>,
    /// An absolute path.
    pub output_directory: PathBuf,
    /// Whether the job may add to the output of a job that has ended.
    pub allow_continuation: bool,
    /// The directory whose content ranks see in their staged working directory. With `None` they
    /// run in the agent's own, and what they write by relative path is not staged.
    pub launch_directory: Option<PathBuf>,
    /// Absolute paths of directories in which ranks may write without staging.
    pub unprotected_directories: Vec<PathBuf>,
    /// A directory on tmpfs for restart files and MPI segments.
    pub ram_directory: PathBuf,
    pub scrub_interval: Duration,
    pub max_encoding_rate: Option<NonZeroU64>,
    pub resources: HostResources,
    pub configure_rank: Option<RankConfigurator>,
    /// By index of the local rank, the NUMA node to which `configure_rank` binds it. Can be empty.
    pub rank_numa_nodes: Vec<Option<u32>>,
    pub spare_provider: Option<Arc<dyn SpareProvider>>,
    /// The signals that are meant for the ranks. SIGTERM has rules of its own.
    pub forwarded_signals: &'static [i32],
    pub reporter: Arc<dyn Reporter>,
}

/// This node's share of its host.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HostResources {
    /// The memory that the live state and the snapshots of this node may occupy together.
    pub memory_budget_bytes: u64,
    /// Whether holders keep the unwritten pages of packed images.
    pub shares_pages: bool,
    /// The host's CPUs divided by its nodes.
    pub cpu_share: f64,
    /// Whether the host runs more ranks than it has CPUs.
    pub is_oversubscribed: bool,
    /// The amount by which the niceness of ranks exceeds that of the agent's control thread.
    pub rank_niceness: i32,
    pub copy_thread_count: usize,
    pub transfer_thread_count: usize,
    /// The data-plane threads of an encoding beside the running program.
    pub sliced_thread_count: usize,
    pub socket_buffer_bytes: usize,
    /// The soft limit on open files that the user had set, which ranks get.
    pub open_file_limit: Option<u64>,
}
