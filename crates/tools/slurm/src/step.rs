//! The Slurm job step in which an agent runs.

use anyhow::{Context, ensure};

use crate::command::{query_job, run_slurm_command};

/// With these, `respare run` gives each agent that has its own step its position among all agents.
pub(crate) const AGENT_INDEX_VARIABLE: &str = "SLURM_STEP_RESPARE_AGENT_INDEX";
pub(crate) const AGENT_COUNT_VARIABLE: &str = "SLURM_STEP_RESPARE_AGENT_COUNT";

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

pub(crate) fn read_restart_count() -> u32 {
    read_number("SLURM_RESTART_COUNT").unwrap_or(0)
}

pub(crate) fn read_node_name() -> anyhow::Result<String> {
    std::env::var("SLURMD_NODENAME").context("srun has not set SLURMD_NODENAME")
}

impl SlurmStep {
    /// Returns a file name that is equal for the agents of one job, and for no others.
    pub fn format_id(&self) -> String {
        let step_id =
            if self.is_one_per_node { "all".to_owned() } else { self.step_id.to_string() };
        format!("{}.{}.{step_id}", self.job_id, self.restart_count)
    }

    /// Returns `None` unless `srun` started this process.
    pub fn from_environment(is_one_per_node: bool) -> anyhow::Result<Option<Self>> {
        if std::env::var_os("SLURM_STEP_NUM_TASKS").is_none() {
            return Ok(None);
        }
        Ok(Some(Self {
            job_id: read_number("SLURM_JOB_ID")?,
            restart_count: read_restart_count(),
            step_id: read_number("SLURM_STEP_ID")?,
            task_index: read_number("SLURM_PROCID")?,
            task_count: read_number("SLURM_STEP_NUM_TASKS")?,
            is_one_per_node: is_one_per_node || read_number(AGENT_COUNT_VARIABLE).is_ok(),
            node_name: read_node_name()?,
            cpu_count: read_number("SLURM_CPUS_ON_NODE")? as usize,
        }))
    }

    /// Returns whether this is the one agent that checks the job's options.
    pub fn is_first_task(&self) -> bool {
        let step_index = read_number(AGENT_INDEX_VARIABLE).unwrap_or(self.step_id);
        self.task_index == 0 && (!self.is_one_per_node || step_index == 0)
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
        if let Ok(agent_count) = read_number(AGENT_COUNT_VARIABLE) {
            return Ok(agent_count);
        }
        Ok(query_job(self.job_id, "%D")?.context("squeue does not list this job")?.parse()?)
    }
}

/// Returns the host name or IP address on which Slurm reaches this node. `PrivateData=nodes` hides it from
/// users, and its default is the node's name.
pub fn query_node_address() -> anyhow::Result<String> {
    let name = read_node_name()?;
    let arguments = ["--all", "--noheader", "--Node", "--format=%o", "--nodes", &name];
    let addresses =
        run_slurm_command("sinfo", &arguments).inspect_err(|error| tracing::debug!("{error:#}"));
    Ok(addresses.unwrap_or_default().split_whitespace().next().map_or(name, str::to_owned))
}

/// Sends the signal `number` to the step of this Slurm job that has the name `step_name`.
pub fn signal_step(step_name: &str, number: i32) -> anyhow::Result<()> {
    let job_id = read_number("SLURM_JOB_ID")?.to_string();
    let arguments = ["--noheader", "--steps", "--jobs", &job_id, "--format=%i %j"];
    let lines = run_slurm_command("squeue", &arguments)?;
    let mut steps = lines.lines().filter_map(|line| line.trim().split_once(' '));
    let (step_id, _) = steps
        .find(|&(_, name)| name == step_name)
        .with_context(|| format!("squeue does not list the step {step_name}"))?;
    run_slurm_command("scancel", &[&format!("--signal={number}"), step_id]).map(drop)
}

/// Returns the address on which this node reaches the host of `srun`.
pub fn read_srun_ip() -> anyhow::Result<std::net::IpAddr> {
    const NAME: &str = "SLURM_LAUNCH_NODE_IPADDR";
    let text = std::env::var(NAME).with_context(|| format!("srun has not set {NAME}"))?;
    text.parse().with_context(|| format!("{NAME} is {text:?}; expected an IP address"))
}

/// Returns whether slurmd has started this process or an ancestor. The shell of `salloc` can run elsewhere.
pub fn is_on_allocated_node() -> bool {
    read_node_name().is_ok()
}

/// Returns the name of the leaf switch or block above this node.
pub fn find_leaf_switch(node_name: &str) -> anyhow::Result<String> {
    let read_variable = |name| {
        std::env::var(name)
            .with_context(|| format!("{name} is not set; start the agents with srun"))
    };
    let address = read_variable("SLURM_TOPOLOGY_ADDR")?;
    let switch =
        parse_leaf_switch(&address, &read_variable("SLURM_TOPOLOGY_ADDR_PATTERN")?, node_name);
    switch
        .map(str::to_owned)
        .with_context(|| format!("Slurm's topology has no switch above {address:?}"))
}

/// `pattern` has one word for each name in `address`. A name can contain dots itself.
fn parse_leaf_switch<'a>(address: &'a str, pattern: &str, node_name: &str) -> Option<&'a str> {
    let switches = address.strip_suffix(node_name)?.strip_suffix('.')?;
    // If the names of switches have dots, only their whole path identifies the leaf.
    let is_unambiguous = switches.split('.').count() + 1 == pattern.split('.').count();
    let leaf = if is_unambiguous { switches.rsplit('.').next()? } else { switches };
    Some(leaf).filter(|leaf| !leaf.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dots_in_names_do_not_merge_switches() {
        let parse =
            |address, node_name| parse_leaf_switch(address, "switch.switch.node", node_name);
        assert_eq!(parse("root.s1.n7", "n7"), Some("s1"));
        assert_eq!(parse("root.s1.n7.example.org", "n7.example.org"), Some("s1"));
        assert_eq!(parse("root.s1.ib.n7", "n7"), Some("root.s1.ib"));
        assert_eq!(parse_leaf_switch("n7.example.org", "node", "n7.example.org"), None);
    }
}
