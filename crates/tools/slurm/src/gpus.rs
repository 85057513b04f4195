//! The GPUs that a job has on each node. A step that requests none inherits the job's request, which suits
//! its one task on one node only if that request is per node.

use std::collections::HashMap;
use std::sync::LazyLock;

use crate::command::{expand_node_list, find_field, run_slurm_command};
use crate::variables::matches_any;

/// They request GPUs for the whole job, or for each of the program's tasks.
const REQUEST_VARIABLES: &str = "SLURM_GPUS SLURM_GPUS_HET_GROUP_* SLURM_GPUS_PER_TASK* SLURM_GPUS_PER_SOCKET* SLURM_NTASKS_PER_GPU*";
/// They would bind the agent, and with it all ranks of its node, to a part of the GPUs.
const BINDING_VARIABLES: &str = "SLURM_GPU_BIND* SLURM_TRES_BIND*";

/// Empty unless the job has one of the [`REQUEST_VARIABLES`].
static GPU_COUNTS: LazyLock<HashMap<String, u32>> = LazyLock::new(|| {
    let has_request = std::env::vars_os().any(|(name, _)| matches_any(&name, REQUEST_VARIABLES));
    let Some(job_id) = crate::read_job_id().filter(|_| has_request) else { return HashMap::new() };
    query_gpu_counts(job_id).unwrap_or_else(|error| {
        tracing::warn!("cannot read the job's GPUs, so its ranks may not see all: {error:#}");
        HashMap::new()
    })
});

/// Returns the node lists of the job, each with the generic resources of one of its nodes.
fn query_resources(job_id: u32) -> anyhow::Result<Vec<(String, String)>> {
    let text = run_slurm_command("scontrol", &["--details", "show", "job", &job_id.to_string()])?;
    // The id of an array job also selects its other tasks, and that of a heterogeneous job its components.
    let is_own = |record: &&str| {
        ["JobId", "HetJobId"]
            .iter()
            .any(|name| find_field(record, name) == Some(&job_id.to_string()))
    };
    let lines = text.split("\n\n").filter(is_own).flat_map(str::lines);
    let pairs = lines.filter_map(|line| find_field(line, "Nodes").zip(find_field(line, "GRES")));
    Ok(pairs.map(|(node_list, resources)| (node_list.into(), resources.into())).collect())
}

fn query_gpu_counts(job_id: u32) -> anyhow::Result<HashMap<String, u32>> {
    let mut counts = HashMap::new();
    for (node_list, resources) in query_resources(job_id)? {
        let names = expand_node_list(&node_list)?.into_iter();
        counts.extend(names.map(|name| (name, count_gpus(&resources))));
    }
    Ok(counts)
}

/// Returns the value of `--gpus-per-node`, such as `a100:2`, for the GPUs of the job's first node.
pub(crate) fn query_node_gpus(job_id: u32) -> anyhow::Result<Option<String>> {
    let nodes = query_resources(job_id)?;
    let gpus = Vec::from_iter(nodes.iter().take(1).flat_map(|(_, resources)| list_gpus(resources)));
    Ok((!gpus.is_empty()).then(|| gpus.join(",")))
}

/// Lists the `[TYPE:]COUNT` of each kind. `resources` is a list such as `gpu:a100:2(IDX:0,2),nic:1`.
fn list_gpus(resources: &str) -> impl Iterator<Item = &str> {
    resources.split(',').filter_map(|item| item.strip_prefix("gpu:")?.split('(').next())
}

fn count_gpus(resources: &str) -> u32 {
    list_gpus(resources).filter_map(|item| item.rsplit(':').next()?.parse::<u32>().ok()).sum()
}

pub(crate) fn is_gpu_variable(name: &std::ffi::OsStr) -> bool {
    matches_any(name, REQUEST_VARIABLES) || matches_any(name, BINDING_VARIABLES)
}

/// Returns the option of `srun` for all GPUs that the job has on `node_names`, unless a step inherits them.
pub(crate) fn format_gpu_option(node_names: &[String]) -> Option<String> {
    let counts = Vec::from_iter(node_names.iter().filter_map(|name| GPU_COUNTS.get(name).copied()));
    Some(match counts.iter().min()? {
        0 => "--gres=none".into(),
        // Slurm refuses a count per node that exceeds the job's requested total divided among its nodes.
        _ => format!("--gpus={}", counts.iter().sum::<u32>()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_gpus_of_all_types() {
        assert_eq!(count_gpus("gpu:2(IDX:0-1)"), 2);
        assert_eq!(count_gpus("gpu:a100:2(IDX:0,2),nic:1(IDX:0),gpu:v100:1(IDX:3)"), 3);
        assert_eq!(count_gpus(""), 0);
    }
}
