//! The interface to what provides a job's hosts, and the choice of its implementation.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{bail, ensure};
use futures::future::LocalBoxFuture;
use respare_scheduler::{NodePool, pbs};

use super::arguments::RunArguments;
use super::remote_hosts::RemoteHosts;
use super::slurm_launcher::SlurmSteps;
use super::stderr_writers::StderrWriter;

/// The schedulers that respare does not support, with the variable that names their host file.
const OTHER_SCHEDULERS: [(&str, &str); 2] =
    [("LSF", "LSB_DJOB_HOSTFILE"), ("Grid Engine", "PE_HOSTFILE")];

/// What all agents of one command get.
pub struct AgentLaunch<'a> {
    pub arguments: &'a RunArguments,
    /// The arguments of `respare`, from the subcommand on.
    pub agent_arguments: Vec<OsString>,
    pub secret: &'a [u8],
    pub secret_path: &'a Path,
    /// `None` if stdin had not ended at the start. The job then ends if rank 0 reads it.
    pub stdin_file: Option<&'a Path>,
}

/// Runs one agent on each of several hosts.
pub trait Scheduler {
    /// Refuses the options that this scheduler cannot honour, and omits the nodes that are known to be down.
    fn prepare_nodes(&mut self, arguments: &RunArguments) -> anyhow::Result<()>;

    fn get_node_pool(&self) -> NodePool;

    /// Returns whether the agents watch the time limit themselves.
    fn has_time_limit_watchers(&self, arguments: &RunArguments) -> bool;

    /// It can be cancelled.
    fn start_agents<'a>(
        &'a mut self,
        launch: &'a AgentLaunch,
    ) -> LocalBoxFuture<'a, anyhow::Result<()>>;

    /// Waits until no agent runs, and returns whether one may have failed. It can be cancelled and repeated.
    fn wait_for_agents(&mut self) -> LocalBoxFuture<'_, bool>;

    /// Call it if all agents have exited before the job's start. Returns whether it has omitted a node
    /// whose failure explains that.
    fn exclude_failed_launch(&mut self) -> anyhow::Result<bool> {
        Ok(false)
    }

    /// Returns a command whose further arguments are a program to run on `host`, and words that need no quotes.
    fn create_host_command(&self, host: &str) -> anyhow::Result<Command>;

    fn list_stderr_writers(&self) -> Vec<StderrWriter>;

    /// Kills the agents that still run after `exit_timeout`.
    fn end_agents(&mut self, exit_timeout: Duration) -> LocalBoxFuture<'_, ()>;
}

/// Returns `None` if all nodes run on this host.
pub fn find_scheduler(arguments: &RunArguments) -> anyhow::Result<Option<Box<dyn Scheduler>>> {
    if arguments.local {
        return Ok(None);
    }
    if let Some(hosts) = RemoteHosts::find_hosts(&arguments.node.hosts)? {
        return Ok(Some(Box::new(hosts)));
    }
    if let Some(steps) = SlurmSteps::find_allocation()? {
        return Ok(Some(Box::new(steps)));
    }
    refuse_other_schedulers()?;
    Ok(None)
}

/// All ranks would share the first of the job's hosts.
fn refuse_other_schedulers() -> anyhow::Result<()> {
    for (scheduler, variable) in OTHER_SCHEDULERS {
        let text = std::env::var_os(variable).and_then(|path| std::fs::read_to_string(path).ok());
        let lines = text.iter().flat_map(|text| text.lines());
        let names = BTreeSet::from_iter(lines.filter_map(|line| line.split_whitespace().next()));
        if let host_count @ 2.. = names.len() {
            bail!(
                "this {scheduler} job has {host_count} hosts; pass them with --host-file and \
                 --remote-start, or pass --local to run every rank on this host"
            );
        }
    }
    Ok(())
}

/// Checks that the job fits the nodes of `scheduler`, and chooses `--ranks-per-node` unless it is given.
pub fn fit_layout(
    arguments: &mut RunArguments,
    scheduler: &mut dyn Scheduler,
    has_ranks_per_node: bool,
) -> anyhow::Result<()> {
    let NodePool { source, node_count, .. } = scheduler.get_node_pool();
    ensure!(
        !arguments.replace_nodes && arguments.nodes_per_domain.is_none(),
        "--replace-nodes and --nodes-per-domain are for a cluster on one host, and {source} has \
         {node_count} nodes; omit them, or pass --local"
    );
    arguments.job.get_layout().validate()?;
    scheduler.prepare_nodes(arguments)?;
    let (job, pool) = (&mut arguments.job, scheduler.get_node_pool());
    if !has_ranks_per_node {
        job.layout.ranks_per_node = pool.choose_ranks_per_node(|count| job.create_layout(count));
    }
    pool.check_layout(&job.get_layout())
}

/// The batch job whose script has started this command. Its scheduler signals all of its processes.
pub enum BatchJob {
    Slurm(u32),
    Pbs(String),
}

impl BatchJob {
    pub fn from_environment() -> Option<Self> {
        respare_slurm::read_job_id().map(Self::Slurm).or_else(|| pbs::read_job_id().map(Self::Pbs))
    }

    /// A container can have the variables of a job without its scheduler's commands.
    pub fn has_commands(&self) -> bool {
        which::which(if matches!(self, Self::Slurm(_)) { "squeue" } else { "qstat" }).is_ok()
    }

    /// Returns the remaining time and the time limit, or `None` for a job without a limit.
    pub fn query_remaining_time(&self) -> anyhow::Result<Option<(Duration, Duration)>> {
        match self {
            Self::Slurm(id) => respare_slurm::lifetime::query_remaining_time(*id),
            Self::Pbs(id) => {
                pbs::JobAttributes::query_server(id)?.compute_remaining_time(SystemTime::now())
            }
        }
    }
}
