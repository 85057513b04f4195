//! Starts MPI programs without `mpiexec`: every worker agent is the process manager of its ranks.
//!
//! [`MpiSettings::select_for_program`] decides once how the program starts. A [`ProcessManager`] then serves the
//! ranks of one node for one generation.

mod applications;
mod cleanup;
mod context;
mod detection;
mod environment;
mod fence;
mod launcher;
mod manager;
mod multi_prog;
pub mod own_executable;
mod pmi;
mod pmi_barrier;
mod pmix;
#[cfg(test)]
mod scaling_tests;

pub use applications::{
    Application, ApplicationError, list_programs, list_rank_groups, parse_applications,
    sum_rank_counts,
};
pub use cleanup::remove_orphaned_segments;
pub use context::{ManagerFailure, SECONDARY_FAILURE_DELAY};
pub use detection::{MpiKind, MpiSettings, SelectionError, list_libraries};
pub use fence::{count_tcp_bytes, list_remote_connections};
pub use launcher::contact::ContactCheck;
pub use launcher::proxy::run_launcher_proxy;
pub use manager::{ProcessManager, ProcessManagerConfig};
pub use multi_prog::{MultiProgError, parse_multi_prog};
pub use pmix::server::run_pmix_server;

/// The hidden subcommand with which an agent runs its own executable as a PMIx server. The
/// executable must then call [`run_pmix_server`].
pub const PMIX_SERVER_SUBCOMMAND: &str = "pmix-server";

/// The hidden subcommand with which the site's launcher runs the agent's executable. The executable
/// must then pass its two arguments to [`run_launcher_proxy`].
pub const LAUNCHER_PROXY_SUBCOMMAND: &str = "mpi-proxy";
