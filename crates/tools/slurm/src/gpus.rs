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

fn query_gpu_counts(job_id: u32) -> anyhow::Result<HashMap<String, u32>> {
    let text = run_slurm_command("scontrol", &["--details", "show", "job", &job_id.to_string()])?;
    // The id of an array job also selects its other tasks, and that of a heterogeneous job its components.
    let is_own = |record: &&str| {
        ["JobId", "HetJobId"]
            .iter()
            .any(|name| find_field(record, name) == Some(&job_id.to_string()))
    };
    let mut counts = HashMap::new();
    for line in text.split("\n\n").filter(is_own).flat_map(str::lines) {
        if let Some((node_list, resources)) =
            find_field(line, "Nodes").zip(find_field(line, "GRES"))
        {
            let names = expand_node_list(node_list)?.into_iter();
            counts.extend(names.map(|name| (name, count_gpus(resources))));
        }
    }
    Ok(counts)
}

/// `resources` is a list such as `gpu:a100:2(IDX:0,2),nic:1`.
fn count_gpus(resources: &str) -> u32 {
    let items = resources.split(',').filter_map(|item| item.strip_prefix("gpu:"));
    items.filter_map(|item| item.split('(').next()?.rsplit(':').next()?.parse::<u32>().ok()).sum()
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
