//! What an agent knows before it joins a job.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use respare_types::environment::Environment;
use respare_types::locality::RankLocalities;
use respare_types::ranks::CheckpointMode;
use respare_types::{JobId, LaunchId, Layout, NodeId, Peer};
use serde::{Deserialize, Serialize};

use crate::Fingerprint;
use crate::seeds::get_bootstrap_seed_limit;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckpointInterval {
    Auto,
    /// The time from one commit to the next epoch.
    Fixed(Duration),
    Never,
}

/// The options that must be equal on all nodes of a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobConfig {
    pub layout: Layout,
    /// Whether the placement chooses `layout.stripe_width` from the nodes' failure domains.
    pub is_stripe_width_automatic: bool,
    pub checkpoint_interval: CheckpointInterval,
    /// `None` chooses by the memory of the workers.
    pub checkpoint_mode: Option<CheckpointMode>,
    pub mean_time_between_failures: Option<Duration>,
    pub failure_timeout: Duration,
    /// How long a running job waits for the end of an outage.
    pub unrecoverable_timeout: Duration,
    /// How long agents wait for each other before the job runs.
    pub start_timeout: Duration,
    /// How long a node must be slower than the others until it is drained; `None` never drains it.
    pub slow_node_timeout: Option<Duration>,
    /// The job starts at once with this many nodes, and after a delay with fewer spares.
    pub expected_node_count: u32,
    /// The program is asked to stop once a loss leaves fewer nodes than this beyond the workers.
    pub min_extra_node_count: u32,
    /// The signal that the ranks get with that request.
    pub stop_signal: Option<i32>,
    /// The variables that describe this host's processor to MPI, which may differ between nodes. They decide
    /// the order of reductions, so all ranks get those of the job state, which are the bootstrap node's.
    pub processor_variables: Vec<(String, String)>,
    /// Likewise the bootstrap node's, since they decide the groups of `MPI_Comm_split_type`.
    pub rank_localities: RankLocalities,
    /// It may differ between nodes too. The job state has the bootstrap node's.
    pub environment: Arc<Environment>,
}

impl JobConfig {
    /// The consecutive probes in which a node must be slow.
    pub(crate) const SLOW_PROBE_COUNT: u32 = 5;
    /// In failure timeouts; see [`Self::get_termination_timeout`].
    pub const TERMINATION_FACTOR: u32 = 12;
    pub const MAX_IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);

    /// Returns for how long a fault can delay the response to a terminating signal. By default that is below
    /// the 30 s after which Slurm sends SIGKILL.
    pub fn get_termination_timeout(&self) -> Duration {
        Self::TERMINATION_FACTOR * self.failure_timeout
    }

    /// Returns the period of a node's reports to the leader.
    pub(crate) fn get_heartbeat_interval(&self) -> Duration {
        self.failure_timeout / 4
    }

    /// Returns the period of the leader's heartbeats in an idle job, on which the agents' timers run.
    pub(crate) fn get_idle_heartbeat_interval(&self) -> Duration {
        self.get_heartbeat_interval().min(Self::MAX_IDLE_HEARTBEAT_INTERVAL)
    }

    /// Returns the period of Raft's clock.
    pub(crate) fn get_tick_interval(&self) -> Duration {
        self.failure_timeout / 20
    }

    /// Returns the silence after which a node is probed.
    pub(crate) fn get_suspicion_timeout(&self) -> Duration {
        self.failure_timeout / 2
    }

    /// Returns the period in which the nodes measure their speed.
    pub fn get_speed_probe_interval(&self) -> Option<Duration> {
        self.slow_node_timeout.map(|timeout| timeout / Self::SLOW_PROBE_COUNT)
    }

    /// Returns the time after which a probe's exchange ends, and counts with this time.
    pub(crate) fn get_speed_probe_timeout(&self) -> Option<Duration> {
        self.get_speed_probe_interval().map(|interval| interval / 4)
    }

    /// Returns the number of nodes without which the job does not start.
    pub fn get_required_node_count(&self) -> u32 {
        self.layout.get_member_count() + self.layout.get_extra_voter_count()
    }
}

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub job: JobConfig,
    pub fingerprint: Fingerprint,
    pub peer: Peer,
    /// `None` lets the coordinator assign the number.
    pub node: Option<NodeId>,
    pub host_name: String,
    /// The label of the failure domain. `None` is a domain of its own.
    pub domain: Option<String>,
    /// The same list on every node. The first seed that is alive bootstraps the job.
    pub seeds: Vec<SocketAddr>,
    /// Further addresses at which the job may be running.
    pub known_addresses: Vec<SocketAddr>,
    /// The job of the previous incarnation. This one joins no other job and bootstraps none.
    pub previous_job: Option<JobId>,
    /// The launch to which this node belongs. `None` is the one that has the job.
    pub launch: Option<LaunchId>,
    /// Why this node must not bootstrap a job, for example because the output directory is in use.
    pub bootstrap_error: Option<String>,
    /// The memory that a state and its snapshots may occupy on this node.
    pub memory_budget_bytes: u64,
    /// The signal that asks the program to write its restart and exit.
    pub stop_signal: Option<i32>,
    /// If this node can request spares, the time after which a request counts as failed.
    pub spare_timeout: Option<Duration>,
    /// Whether the ranks change files that staging does not protect, so that they wait for the exclusive lease.
    pub needs_exclusive_lease: bool,
    /// The run time that the program loses per second of this node's data-plane CPU time.
    pub cpu_cost_factor: f64,
}

impl NodeConfig {
    pub(crate) fn get_bootstrap_seeds(&self) -> &[SocketAddr] {
        &self.seeds[..self.seeds.len().min(get_bootstrap_seed_limit(&self.job.layout))]
    }
}
