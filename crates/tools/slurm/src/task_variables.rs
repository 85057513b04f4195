//! The variables by which `srun` tells a task its position in the step.

use respare_types::{Layout, Rank};

/// Returns the tasks of each node in Slurm's notation, such as `32(x3),8`.
fn format_task_counts(layout: &Layout) -> String {
    let runs = layout.list_worker_runs().into_iter().map(|(workers, count)| match workers.len() {
        1 => count.to_string(),
        node_count => format!("{count}(x{node_count})"),
    });
    Vec::from_iter(runs).join(",")
}

/// Returns what `rank` would see if `srun` had started the ranks on the workers, in blocks. The
/// values are the same on a spare.
pub fn list_task_variables(layout: &Layout, rank: Rank) -> Vec<(&'static str, String)> {
    let worker_index = layout.get_worker_index(rank);
    let local_ranks = layout.get_worker_ranks(worker_index);
    let rank_list = Vec::from_iter(local_ranks.clone().map(|rank| rank.to_string())).join(",");
    let groups: [(&[_], String); 9] = [
        (&["SLURM_PROCID"], rank.to_string()),
        (&["SLURM_LOCALID"], (rank.0 - local_ranks.start).to_string()),
        (&["SLURM_NODEID"], worker_index.to_string()),
        (&["SLURM_GTIDS"], rank_list),
        (&["SLURM_NTASKS", "SLURM_NPROCS", "SLURM_STEP_NUM_TASKS"], layout.rank_count.to_string()),
        (&["SLURM_NNODES", "SLURM_STEP_NUM_NODES"], layout.get_worker_count().to_string()),
        (
            &["SLURM_DISTRIBUTION"],
            if layout.ranks_per_node > 1 { "block" } else { "cyclic" }.into(),
        ),
        (&["SLURM_NTASKS_PER_NODE"], layout.ranks_per_node.to_string()),
        (&["SLURM_TASKS_PER_NODE", "SLURM_STEP_TASKS_PER_NODE"], format_task_counts(layout)),
    ];
    groups
        .iter()
        .flat_map(|(names, value)| names.iter().map(|&name| (name, value.clone())))
        .collect()
}
