//! The Slurm allocation in which `respare run` starts its agents.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::ensure;
use procfs::process::{LimitValue, Process};
use respare_scheduler::NodePool;

use crate::SiteConfig;
use crate::command::{find_field, run_slurm_command};
use crate::components::{AllocatedNode, list_further_components, query_nodes};
use crate::gpus::{format_gpu_option, is_gpu_variable};
use crate::step::{AGENT_COUNT_VARIABLE, AGENT_INDEX_VARIABLE};
use crate::variables::{
    RANK_STEP_VARIABLE, create_script_command, matches_any, remove_variables, save_script_variables,
};

/// Slurm numbers the batch script and the shell of `salloc` from here on.
const FIRST_SPECIAL_STEP_ID: u32 = 0xffff_fff0;
/// They are options for the program's tasks. `srun` would apply them to the agents.
const TASK_OPTION_VARIABLES: &str = "SLURM_CPUS_PER_TASK* SRUN_CPUS_PER_TASK* SLURM_TRES_PER_TASK* \
    SLURM_NTASKS* SLURM_NPROCS* SLURM_DISTRIBUTION* SLURM_LABELIO SLURM_NNODES* \
    SLURM_JOB_NUM_NODES* SLURM_EXACT SLURM_CPUS_PER_GPU*";
/// `srun` gives them a component's values. Ranks move between components, so all get the script's.
const COMPONENT_VARIABLES: &str = "SLURM_JOB* SLURM_NODELIST SLURM_NODE_ALIASES SLURM_MEM_PER_*";

/// The subcommand of `respare` that runs as the task of an agents' step.
pub const TASK_SUBCOMMAND: &str = "slurm-task";
const PROBE_NAME: &str = "respare-probe";
/// The most `srun` processes that probe single nodes at once.
const MAX_PROBE_COUNT: usize = 128;
/// The threads of one `srun`, with that of its child process.
const THREADS_PER_SRUN: u64 = 8;

pub struct Allocation {
    /// The nodes that the job still has.
    nodes: Vec<AllocatedNode>,
    /// What the user should know before the job starts.
    pub warnings: Vec<String>,
    /// The nodes with which the job has started.
    initial_node_count: u32,
    /// The `--ntasks-per-node` of the job, if it is above 1, which would describe the agents.
    tasks_per_node: Option<u32>,
    /// The ranks for which the smallest node has CPUs.
    max_ranks_per_node: u32,
    /// The steps that the job has had, as far as the probes show.
    used_step_count: u64,
}

pub(crate) fn read_number(name: &str) -> Option<u32> {
    std::env::var(name).ok()?.parse().ok()
}

/// Returns `None` outside a Slurm job.
pub fn read_job_id() -> Option<u32> {
    read_number("SLURM_JOB_ID")
}

fn is_in_step() -> bool {
    read_number("SLURM_STEP_ID").is_some_and(|id| id < FIRST_SPECIAL_STEP_ID)
}

/// Returns whether this process runs in the script or the shell of a job with one node, without `srun`.
pub fn is_single_node_script() -> bool {
    read_job_id().is_some() && read_number("SLURM_JOB_NUM_NODES") == Some(1) && !is_in_step()
}

/// Returns `None` unless a batch script has started this process, without `srun`.
pub fn read_batch_script_pid() -> Option<i32> {
    let is_batch = std::env::var_os("ENVIRONMENT").is_some_and(|value| value == "BATCH");
    read_number("SLURM_TASK_PID").filter(|_| is_batch && !is_in_step())?.try_into().ok()
}

/// ParaStation's replacement of slurmd starts a batch script from a process with this title.
fn is_under_psslurm() -> bool {
    let find_parent = |process: &Process| Process::new(process.stat().ok()?.ppid).ok();
    std::iter::successors(Process::myself().ok(), find_parent).any(|process| {
        process
            .cmdline()
            .is_ok_and(|words| words.first().is_some_and(|title| title.starts_with("psslurm-job:")))
    })
}

/// Returns the smallest count in a list such as `72(x2),36`.
pub(crate) fn parse_smallest_count(list: &str) -> Option<u32> {
    list.split(',').filter_map(|item| item.split('(').next()?.parse().ok()).min()
}

/// Returns the CPUs that the job has on its smallest node.
pub(crate) fn read_smallest_cpu_count() -> u32 {
    parse_smallest_count(&std::env::var("SLURM_JOB_CPUS_PER_NODE").unwrap_or_default()).unwrap_or(1)
}

impl Allocation {
    /// Returns `None` unless this process runs in the script or the shell of a job that has asked for
    /// at least `min_node_count` nodes.
    pub fn from_environment(min_node_count: u32) -> anyhow::Result<Option<Self>> {
        if is_in_step() {
            let task_count = read_number("SLURM_STEP_NUM_TASKS").unwrap_or(1);
            ensure!(
                task_count == 1,
                "srun has started {task_count} copies of `respare run`, and each would run the whole \
                 job; remove srun, since respare calls it itself, or pass --local"
            );
            return Ok(None);
        }
        let cpus_per_task = read_number("SLURM_CPUS_PER_TASK").unwrap_or(1).max(1);
        let tasks_per_node = read_number("SLURM_NTASKS_PER_NODE")
            .or(read_number("SLURM_NTASKS_PER_NODE_HET_GROUP_0"))
            .filter(|&count| count > 1);
        let max_ranks_per_node = (read_smallest_cpu_count() / cpus_per_task).max(1);
        // Any node can become any worker.
        let cpu_count = tasks_per_node.unwrap_or(u32::MAX).min(max_ranks_per_node) * cpus_per_task;
        let (components, small_components): (Vec<_>, Vec<_>) = list_further_components()?
            .into_iter()
            .partition(|component| component.cpu_count >= cpu_count);
        let initial_node_count = read_number("SLURM_JOB_NUM_NODES").unwrap_or(0)
            + components.iter().map(|component| component.initial_node_count).sum::<u32>();
        let is_large_enough = initial_node_count >= min_node_count;
        let Some(job_id) = read_job_id().filter(|_| is_large_enough) else { return Ok(None) };
        let mut nodes = query_nodes(job_id, 0)?;
        ensure!(
            !nodes.is_empty(),
            "squeue shows no nodes of job {job_id}, which SLURM_JOB_ID names; pass --local to run on this host"
        );
        for component in components {
            let mut further_nodes = query_nodes(component.job_id, component.index)?;
            further_nodes.retain(|node| nodes.iter().all(|other| other.name != node.name));
            nodes.extend(further_nodes);
        }
        let mut warnings = Vec::from_iter(small_components.iter().map(|component| {
            format!(
                "component {} of this heterogeneous job has {} CPUs on a node, and a worker needs {cpu_count}, so the job omits it",
                component.index, component.cpu_count
            )
        }));
        if is_under_psslurm() {
            warnings.push("this node runs psslurm, which ignores --no-kill, so a node's failure can end the whole job".into());
        }
        Ok(Some(Self {
            nodes,
            warnings,
            initial_node_count,
            tasks_per_node,
            max_ranks_per_node,
            used_step_count: 0,
        }))
    }

    pub fn get_node_count(&self) -> u32 {
        self.nodes.len() as u32
    }

    pub fn get_node_pool(&self) -> NodePool {
        NodePool {
            node_count: self.get_node_count(),
            initial_node_count: self.initial_node_count,
            tasks_per_node: self.tasks_per_node,
            max_ranks_per_node: self.max_ranks_per_node,
            source: "the allocation",
            format_request: |node_count| format!("ask for --nodes={node_count}"),
        }
    }

    /// Leaves out the nodes on which no task starts, and returns their names. Slurm lists a crashed
    /// node until `SlurmdTimeout` has passed, and ends a step that it cannot launch on every node.
    pub fn exclude_failed_nodes(&mut self) -> io::Result<Vec<String>> {
        let mut failed_names = Vec::new();
        for component in self.nodes.clone().chunk_by(AllocatedNode::shares_component) {
            if self.finish_probe(run_probe(create_component_step(component, PROBE_NAME))?)? {
                continue;
            }
            for nodes in component.chunks(MAX_PROBE_COUNT) {
                let steps = nodes.chunks(1).map(|node| create_component_step(node, PROBE_NAME));
                for (node, probe) in nodes.iter().zip(Vec::from_iter(steps.map(run_probe))) {
                    if !self.finish_probe(probe?)? {
                        failed_names.push(node.name.clone());
                    }
                }
            }
        }
        // The cause is then not in the nodes, and the agents' `srun` prints it.
        if failed_names.len() == self.nodes.len() {
            failed_names.clear();
        }
        self.nodes.retain(|node| !failed_names.contains(&node.name));
        Ok(failed_names)
    }

    /// Returns `srun` with the options for one task on the node `node_name`, if the job has that.
    pub fn create_node_step(&self, node_name: &str, step_name: &str) -> Option<Command> {
        let node = self.nodes.iter().find(|node| node.name == node_name)?;
        let mut srun = create_component_step(std::slice::from_ref(node), step_name);
        srun.arg("--export=ALL");
        Some(srun)
    }

    /// Returns whether `probe` succeeds.
    fn finish_probe(&mut self, probe: Child) -> io::Result<bool> {
        let output = probe.wait_with_output()?;
        let text = String::from_utf8_lossy(&output.stdout);
        let step_counts = text.lines().filter_map(|line| Some(line.parse::<u64>().ok()? + 1));
        self.used_step_count = step_counts.fold(self.used_step_count, u64::max);
        Ok(output.status.success())
    }

    /// Returns `None` unless the site and this host let each node have a step. When a node reboots
    /// within `SlurmdTimeout`, `srun` kills the step that had a task there, despite `--no-kill`.
    ///
    /// All commands on this host share the limit: each step holds one of that many abstract sockets.
    pub fn reserve_step_per_node(&self) -> anyhow::Result<Option<Vec<UnixDatagram>>> {
        let mut limit = SiteConfig::query_controller()?.get_agent_step_limit(self.used_step_count);
        if let LimitValue::Value(count) = Process::myself()?.limits()?.max_processes.soft_limit {
            limit = limit.min(count / THREADS_PER_SRUN / 2);
        }
        let reserve_step = |index| {
            UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!(
                "respare-srun-{index}"
            ))?)
        };
        let node_count = self.nodes.len();
        let sockets = Vec::from_iter((0..limit).flat_map(reserve_step).take(node_count));
        Ok((sockets.len() == node_count || node_count == 1).then_some(sockets))
    }

    /// Returns the `srun` commands that run this executable with `agent_arguments` once on every
    /// node. Each agent reads `stdin_file` if it is given, and otherwise the stdin of its `srun`.
    pub fn create_agent_steps(
        &self,
        agent_arguments: &[OsString],
        stdin_file: Option<&Path>,
        is_step_per_node: bool,
    ) -> io::Result<Vec<Command>> {
        let shares_step = |first: &_, second: &_| {
            !is_step_per_node && AllocatedNode::shares_component(first, second)
        };
        let steps = Vec::from_iter(self.nodes.chunk_by(shares_step));
        let has_several_steps = is_step_per_node || steps.len() > 1;
        let create_agent_step = |(index, nodes): (u64, &[AllocatedNode])| {
            // The ranks have no step. They get the id of the last probe, which no other command has.
            let mut variables = vec![(RANK_STEP_VARIABLE, self.used_step_count.saturating_sub(1))];
            if has_several_steps {
                variables.push((AGENT_INDEX_VARIABLE, index));
                variables.push((AGENT_COUNT_VARIABLE, self.get_node_count().into()));
            }
            let mut srun = create_component_step(nodes, "respare");
            if read_number("SLURM_JOB_ID_HET_GROUP_0").is_some() {
                srun.envs(
                    std::env::vars_os().filter(|(name, _)| matches_any(name, COMPONENT_VARIABLES)),
                );
            }
            add_task(srun, &variables, stdin_file, agent_arguments)
        };
        (0..).zip(steps).map(create_agent_step).collect()
    }
}

/// Makes `srun` run this executable with `arguments`, in the script's environment plus `variables`.
fn add_task(
    mut srun: Command,
    variables: &[(&str, u64)],
    stdin_file: Option<&Path>,
    arguments: &[OsString],
) -> io::Result<Command> {
    // `srun` would repeat a signal for the caller's process group, and kill its step at SIGTERM.
    srun.process_group(0);
    srun.arg(std::env::current_exe()?).arg(TASK_SUBCOMMAND);
    save_script_variables(&mut srun);
    for (name, value) in variables {
        srun.args(["--set-variable", name, &value.to_string()]);
    }
    if let Some(path) = stdin_file {
        srun.arg("--stdin-file").arg(path);
    }
    srun.arg("--").args(arguments.iter().map(|word| escape_argument(word)));
    Ok(srun)
}

/// Doubles a leading colon, because `srun` takes the word `:` for the start of another component.
pub(crate) fn escape_argument(word: &OsStr) -> OsString {
    let prefix = if word.as_bytes().starts_with(b":") { ":" } else { "" };
    OsString::from_iter([prefix.as_ref(), word])
}

/// Returns the agent's argument for a `word` that [`TASK_SUBCOMMAND`] has received.
pub fn unescape_argument(word: &OsStr) -> &OsStr {
    word.as_bytes().strip_prefix(b":").map_or(word, OsStr::from_bytes)
}

/// Starts an `srun` that succeeds if a task starts on `node`. It prints the step's id.
pub(crate) fn start_probe(node: AllocatedNode) -> io::Result<Child> {
    run_probe(create_component_step(&[node], PROBE_NAME))
}

fn run_probe(mut command: Command) -> io::Result<Child> {
    command.args(["--export=ALL", "printenv", "SLURM_STEP_ID"]);
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()
}

/// Returns the `srun` that runs this executable with `arguments` on the only node of the job. The task
/// has the stdin and the stdout of `srun`.
pub fn create_single_node_step(step_name: &str, arguments: &[OsString]) -> io::Result<Command> {
    let node_name = std::env::var("SLURM_JOB_NODELIST").map_err(io::Error::other)?;
    create_task_step(node_name, step_name, arguments)
}

/// Returns the `srun` that runs this executable with `arguments` on the only node of the job, if this is
/// another host, such as the login node of `salloc`.
pub fn create_remote_run(
    step_name: &str,
    arguments: impl Iterator<Item = OsString>,
) -> anyhow::Result<Option<Command>> {
    let is_elsewhere = is_single_node_script()
        && !crate::is_on_allocated_node()
        && read_number("SLURM_HET_SIZE").is_none();
    let node_name = std::env::var("SLURM_JOB_NODELIST").ok().filter(|_| is_elsewhere);
    // A container can have the variables of a Slurm job without its commands.
    let Some((description, node_name)) = node_name.and_then(|name| {
        Some((run_slurm_command("scontrol", &["show", "node", &name]).ok()?, name))
    }) else {
        return Ok(None);
    };
    let remove_domain = |name: &str| name.trim().split('.').next().map(str::to_lowercase);
    let own_name = remove_domain(&std::fs::read_to_string("/proc/sys/kernel/hostname")?);
    let host_name = find_field(&description, "NodeHostName").unwrap_or(&node_name);
    if host_name == "localhost" || remove_domain(host_name) == own_name {
        return Ok(None);
    }
    let srun = create_step(&[node_name], step_name);
    Ok(Some(add_task(srun, &[], None, &Vec::from_iter(arguments))?))
}

/// Like [`create_single_node_step`], on the node of this process.
pub fn create_local_step(step_name: &str, arguments: &[OsString]) -> anyhow::Result<Command> {
    Ok(create_task_step(crate::step::read_node_name()?, step_name, arguments)?)
}

fn create_task_step(
    node_name: String,
    step_name: &str,
    arguments: &[OsString],
) -> io::Result<Command> {
    let mut srun = create_step(&[node_name], step_name);
    let redirections = "SLURM_STDINMODE SLURM_STDOUTMODE SRUN_INPUT SRUN_OUTPUT";
    remove_variables(&mut srun, |name| matches_any(name, redirections));
    add_task(srun, &[], None, arguments)
}

/// Returns `srun` with the options for one task on each of `nodes`, which are of one component.
fn create_component_step(nodes: &[AllocatedNode], step_name: &str) -> Command {
    let mut command =
        create_step(&Vec::from_iter(nodes.iter().map(|node| node.name.clone())), step_name);
    if let index @ 1.. = nodes[0].component_index {
        command.arg(format!("--het-group={index}"));
    }
    command
}

/// Returns `srun` with the options for one task on each of `node_names`.
fn create_step(node_names: &[String], step_name: &str) -> Command {
    let (mut command, node_count) = (create_script_command("srun"), node_names.len());
    // Each of the first three keeps Slurm from ending all agents when one is lost.
    command.args(["--no-kill", "--kill-on-bad-exit=0", "--wait=0"]);
    command.args(["--cpu-bind=none", "--mpi=none", "--ntasks-per-node=1"]);
    command.args([format!("--nodes={node_count}"), format!("--ntasks={node_count}")]);
    command.arg(format!("--job-name={step_name}"));
    command.arg(format!("--nodelist={}", node_names.join(",")));
    // Older versions of `srun` lack these options, and ignore the variables.
    command.env("SLURM_OOM_KILL_STEP", "0").env("SLURM_WHOLE", "1");
    // An earlier step that has lost a node can hold its CPUs long after its tasks have exited.
    command.env("SLURM_OVERLAP", "1");
    command.args(format_gpu_option(node_names));
    remove_variables(&mut command, |name| {
        matches_any(name, TASK_OPTION_VARIABLES) || is_gpu_variable(name)
    });
    command
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn smallest_node_limits_the_cpus() {
        assert_eq!(parse_smallest_count("64(x8)"), Some(64));
        assert_eq!(parse_smallest_count("64(x2),32(x4)"), Some(32));
    }
}
