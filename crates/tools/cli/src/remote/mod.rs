//! The other end of a remote-start command such as `ssh` or `pbs_tmrsh`.
//!
//! Such a command passes on no environment, directory or stdin, can send stderr elsewhere, and may never
//! return if its host dies. So it only starts a task that connects to `respare run`, and gets its
//! [`Assignment`]. The task then becomes the agent, with that connection as its stderr.

mod first_host;
mod task;

use std::ffi::OsString;
use std::net::{IpAddr, SocketAddr};

use rustix::process::Resource;
use serde::{Deserialize, Serialize};

pub use first_host::FirstHostWatcher;
pub use task::{TASK_SUBCOMMAND, TaskArguments, execute_agent, watch_kill_request};

/// The soft limits that the agents get from the script, as far as their hosts' hard limits allow.
pub const INHERITED_LIMITS: [Resource; 3] = [Resource::Stack, Resource::Core, Resource::Nofile];

/// The first frame of a connection to `respare run`.
#[derive(Serialize, Deserialize)]
pub enum ConnectionRequest {
    /// The task of the host with this index asks for its [`Assignment`]. Any byte after that kills the agent.
    Assignment(usize),
    /// The connection stays idle, so that keepalives show the loss of the launcher's host.
    Keepalive,
}

#[derive(Serialize, Deserialize)]
pub struct Assignment {
    /// The arguments of `respare`, from the subcommand on.
    pub agent_arguments: Vec<OsString>,
    pub launch_directory: OsString,
    pub variables: Vec<(OsString, OsString)>,
    pub umask: Option<u32>,
    /// The values of [`INHERITED_LIMITS`]; `None` is unlimited.
    pub soft_limits: [Option<u64>; 3],
    pub stdin_file: Option<OsString>,
}

/// What an agent under Slurm learns from the variables of its step.
#[derive(Clone, Serialize, Deserialize)]
pub struct Placement {
    /// It is equal for the agents of one command, and for no others.
    pub launch_name: String,
    pub agent_count: u32,
    /// As the host list has it.
    pub host_name: String,
    /// The address from which this host has reached `launcher`.
    pub own_ip: IpAddr,
    /// Takes a [`ConnectionRequest`].
    pub launcher: SocketAddr,
    pub launcher_host_name: String,
    pub is_pbs_job: bool,
    /// The CPUs that the scheduler has allocated on each host.
    pub cpu_count: Option<usize>,
}

impl Placement {
    pub fn parse_json(text: &str) -> serde_json::Result<Self> {
        serde_json::from_str(text)
    }
}
