//! The Slurm job step in which an agent runs.

pub mod failure_options;
pub mod lifetime;
pub mod rendezvous;

use std::ffi::OsString;
use std::process::{Command, Stdio};

use anyhow::{Context, bail, ensure};

/// Prefixes of the variables that describe the agents' step. An MPI library that sees them takes
/// the agent's task for its own.
const STEP_VARIABLE_PREFIXES: [&str; 15] = [
    "SLURM_STEP",
    "SLURM_PROCID",
    "SLURM_LOCALID",
    "SLURM_NODEID",
    "SLURM_GTIDS",
    "SLURM_TASK_PID",
    "SLURM_TASKS_PER_NODE",
    "SLURM_NTASKS",
    "SLURM_NPROCS",
    "SLURM_DISTRIBUTION",
    "SLURM_SRUN_COMM_",
    "SLURM_LAUNCH_NODE_",
    "SLURM_CPU_BIND",
    "SLURM_MPI_TYPE",
    "SLURM_PMI",
];

#[derive(Clone, Debug)]
pub struct SlurmStep {
    pub job_id: u32,
    /// How often Slurm has requeued the job, which keeps its id.
    pub restart_count: u32,
    pub step_id: u32,
    pub task_index: u32,
    pub task_count: u32,
    /// Whether each node of the job runs its agent in a step of its own.
    pub is_one_per_node: bool,
    pub node_name: String,
    /// The CPUs that the step may use on this node.
    pub cpu_count: usize,
}

fn read_number(name: &str) -> anyhow::Result<u32> {
    let text = std::env::var(name).with_context(|| format!("srun has not set {name}"))?;
    text.parse().with_context(|| format!("{name} is {text:?}; expected a number"))
}

impl SlurmStep {
    /// Returns `None` unless `srun` started this process.
    pub fn from_environment(is_one_per_node: bool) -> anyhow::Result<Option<Self>> {
        if std::env::var_os("SLURM_STEP_NUM_TASKS").is_none() {
            return Ok(None);
        }
        Ok(Some(Self {
            job_id: read_number("SLURM_JOB_ID")?,
            restart_count: read_number("SLURM_RESTART_COUNT").unwrap_or(0),
            step_id: read_number("SLURM_STEP_ID")?,
            task_index: read_number("SLURM_PROCID")?,
            task_count: read_number("SLURM_STEP_NUM_TASKS")?,
            is_one_per_node,
            node_name: std::env::var("SLURMD_NODENAME")
                .context("srun has not set SLURMD_NODENAME")?,
            cpu_count: read_number("SLURM_CPUS_ON_NODE")? as usize,
        }))
    }

    /// Returns the number of agents that start together. Fails if several run on one node, where
    /// they would fail together.
    pub fn count_agents(&self) -> anyhow::Result<u32> {
        let node_count = read_number("SLURM_STEP_NUM_NODES")?;
        ensure!(
            self.task_count == node_count,
            "srun started {} agents on {node_count} nodes; pass --ntasks-per-node=1 and no --ntasks, \
             since each agent starts its own ranks",
            self.task_count
        );
        if !self.is_one_per_node {
            return Ok(node_count);
        }
        Ok(query_job(self.job_id, "%D")?.context("squeue does not list this job")?.parse()?)
    }

    /// Returns the host name or IP address on which Slurm reaches this node.
    pub fn query_node_address(&self) -> anyhow::Result<String> {
        let arguments =
            ["--all", "--noheader", "--Node", "--format=%o", "--nodes", &self.node_name];
        let addresses = run_slurm_command("sinfo", &arguments)?;
        let address = addresses.split_whitespace().next();
        Ok(address.with_context(|| format!("sinfo does not list {}", self.node_name))?.to_owned())
    }
}

pub fn list_step_variables() -> Vec<OsString> {
    let has_prefix = |name: &OsString| {
        STEP_VARIABLE_PREFIXES
            .iter()
            .any(|prefix| name.as_encoded_bytes().starts_with(prefix.as_bytes()))
    };
    std::env::vars_os().map(|(name, _)| name).filter(has_prefix).collect()
}

/// Returns the trimmed stdout of one of Slurm's commands.
fn run_slurm_command(program: &str, arguments: &[&str]) -> anyhow::Result<String> {
    let mut command = Command::new(program);
    // Variables such as SQUEUE_STATES are the user's filters and formats for interactive use.
    let prefix = format!("{}_", program.to_uppercase());
    for (name, _) in std::env::vars_os() {
        if name.as_encoded_bytes().starts_with(prefix.as_bytes()) {
            command.env_remove(name);
        }
    }
    let output =
        command.args(arguments).env("SLURM_TIME_FORMAT", "%s").stdin(Stdio::null()).output();
    let output =
        output.with_context(|| format!("cannot run {program}; add Slurm's commands to PATH"))?;
    if !output.status.success() {
        bail!("{program} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    }
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

/// Returns the fields `format` of a job, or `None` if the job has left the queue.
fn query_job(job_id: u32, format: &str) -> anyhow::Result<Option<String>> {
    let arguments =
        ["--noheader", "--jobs", &job_id.to_string(), "--format", &format!("%A {format}")];
    match run_slurm_command("squeue", &arguments) {
        // The id of an array job also selects its other tasks.
        Ok(lines) => {
            let prefix = format!("{job_id} ");
            Ok(lines.lines().find_map(|line| line.strip_prefix(&prefix)).map(str::to_owned))
        }
        Err(error) if error.to_string().contains("Invalid job id") => Ok(None),
        Err(error) => Err(error),
    }
}

/// Returns what `scontrol` shows of a job, or `None` if `salloc` or `srun` created it.
fn describe_batch_job(job_id: u32) -> anyhow::Result<Option<String>> {
    let description = run_slurm_command("scontrol", &["show", "job", &job_id.to_string()])?;
    // The id of an array job also selects its other tasks.
    let prefix = format!("JobId={job_id} ");
    let record = description.split("\n\n").find(|record| record.starts_with(&prefix));
    Ok(record.filter(|record| find_field(record, "BatchFlag") != Some("0")).map(str::to_owned))
}

/// Returns the value of `name` in the `NAME=VALUE` words that `scontrol` shows.
fn find_field<'a>(description: &'a str, name: &str) -> Option<&'a str> {
    description.split_whitespace().find_map(|word| word.strip_prefix(name)?.strip_prefix('='))
}
