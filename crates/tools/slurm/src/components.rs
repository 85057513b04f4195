//! The nodes of a Slurm job, which is heterogeneous if it has several components.

use anyhow::Context;

use crate::allocation::{parse_smallest_count, read_number};
use crate::command::{expand_node_list, query_job};

#[derive(Clone, Default)]
pub(crate) struct AllocatedNode {
    pub name: String,
    /// The value of `srun --het-group`.
    pub component_index: u32,
}

impl AllocatedNode {
    pub fn shares_component(&self, other: &Self) -> bool {
        self.component_index == other.component_index
    }
}

/// A component of a heterogeneous job, other than the first.
pub(crate) struct Component {
    pub index: u32,
    pub job_id: u32,
    pub initial_node_count: u32,
    /// The CPUs that it has on its smallest node.
    pub cpu_count: u32,
}

pub(crate) fn list_further_components() -> anyhow::Result<Vec<Component>> {
    let read_component = |index| {
        let read_value = |prefix| {
            let name = format!("{prefix}_HET_GROUP_{index}");
            let value = std::env::var(&name).ok().as_deref().and_then(parse_smallest_count);
            value.with_context(|| {
                format!("SLURM_HET_SIZE names a heterogeneous job, but {name} has no number")
            })
        };
        Ok(Component {
            index,
            job_id: read_value("SLURM_JOB_ID")?,
            initial_node_count: read_value("SLURM_JOB_NUM_NODES")?,
            cpu_count: read_value("SLURM_JOB_CPUS_PER_NODE")?,
        })
    };
    (1..read_number("SLURM_HET_SIZE").unwrap_or(1)).map(read_component).collect()
}

/// Returns the node of this process, which is a task.
pub(crate) fn find_own_node() -> anyhow::Result<AllocatedNode> {
    let name = crate::step::read_node_name()?;
    for component in list_further_components()? {
        let mut nodes = query_nodes(component.job_id, component.index)?.into_iter();
        if let Some(node) = nodes.find(|node| node.name == name) {
            return Ok(node);
        }
    }
    Ok(AllocatedNode { name, component_index: 0 })
}

/// Returns the nodes that a component still has. Its variables also count those that it has lost.
pub(crate) fn query_nodes(job_id: u32, component_index: u32) -> anyhow::Result<Vec<AllocatedNode>> {
    let Some(node_list) = query_job(job_id, "%N")?.filter(|list| !list.is_empty()) else {
        return Ok(Vec::new());
    };
    let names = expand_node_list(&node_list)?.into_iter();
    Ok(names.map(|name| AllocatedNode { name, component_index }).collect())
}
