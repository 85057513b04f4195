//! What respare needs under Slurm: the allocation, an agent's step, its peers, the checks of `--no-kill`, the job's time
//! limit, spares on demand, and `srun` as the launcher of MPI ranks.

#![forbid(unsafe_code)]

mod allocation;
mod command;
mod components;
pub mod departures;
pub mod failure_options;
mod gpus;
pub mod launcher;
pub mod lifetime;
pub mod orphans;
pub mod rendezvous;
pub mod shared_file;
mod site_config;
pub mod spare_jobs;
mod step;
mod task_variables;
pub mod variables;

pub use allocation::{
    Allocation, TASK_SUBCOMMAND, create_local_step, create_remote_run, create_single_node_step,
    is_single_node_script, read_batch_script_pid, read_job_id, unescape_argument,
};
pub use site_config::SiteConfig;
pub use step::{
    SlurmStep, find_leaf_switch, is_on_allocated_node, query_node_address, read_srun_ip,
    signal_step,
};
pub use task_variables::list_task_variables;
