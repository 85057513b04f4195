//! Fits a layout to the nodes that a scheduler or a host file provides.

use anyhow::ensure;
use respare_types::Layout;

#[derive(Clone, Copy, Debug)]
pub struct NodePool {
    /// The nodes that the job still has.
    pub node_count: u32,
    /// The nodes with which the job has started.
    pub initial_node_count: u32,
    /// The ranks per node that the user has asked the scheduler for.
    pub tasks_per_node: Option<u32>,
    /// The ranks for which the smallest node has CPUs.
    pub max_ranks_per_node: u32,
    /// What provides the nodes, such as "the allocation".
    pub source: &'static str,
    /// Returns the instruction for getting this many nodes.
    pub format_request: fn(u32) -> String,
}

fn count_required_nodes(layout: &Layout, spare_count: u32) -> u32 {
    layout.get_member_count() + layout.get_extra_voter_count().max(spare_count)
}

impl NodePool {
    /// Returns `tasks_per_node`, or else the fewest ranks per node that leave nodes for the parity and
    /// the spares. If the CPUs do not suffice for that, the job has fewer spares.
    ///
    /// Lost nodes only reduce the spares, because the layout decides the order of MPI's reductions.
    pub fn choose_ranks_per_node(&self, create_layout: impl Fn(u32) -> Layout) -> u32 {
        let layout = create_layout(1);
        let fits = |&ranks_per_node: &u32| {
            count_required_nodes(&create_layout(ranks_per_node), layout.spare_count)
                <= self.initial_node_count
        };
        let limit = self.max_ranks_per_node;
        self.tasks_per_node.or((1..limit).find(fits)).unwrap_or(limit).min(layout.rank_count)
    }

    pub fn check_layout(&self, layout: &Layout) -> anyhow::Result<()> {
        let required_count = count_required_nodes(layout, 0);
        ensure!(
            required_count <= self.node_count,
            "{} has {} nodes, and {} ranks at {} per node need {required_count} with their parity \
             nodes, before any spare; {}, or raise --ranks-per-node",
            self.source,
            self.node_count,
            layout.rank_count,
            layout.ranks_per_node,
            (self.format_request)(count_required_nodes(layout, layout.spare_count)),
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_leave_nodes_for_parity_and_spares() {
        let layout = Layout {
            rank_count: 128,
            ranks_per_node: 1,
            rank_groups: Default::default(),
            stripe_width: 64,
            parity_count: 2,
            extra_row_count: 0,
            spare_count: 2,
        };
        let choose = |node_count, tasks_per_node, max_ranks_per_node| {
            let pool = NodePool {
                node_count,
                initial_node_count: node_count,
                tasks_per_node,
                max_ranks_per_node,
                source: "the allocation",
                format_request: |count| format!("ask for {count}"),
            };
            let ranks_per_node =
                pool.choose_ranks_per_node(|ranks_per_node| Layout { ranks_per_node, ..layout });
            (ranks_per_node, pool.check_layout(&Layout { ranks_per_node, ..layout }).is_ok())
        };
        assert_eq!(choose(8, None, 64), (32, true));
        assert_eq!(choose(12, None, 64), (16, true));
        assert_eq!(choose(12, Some(32), 64), (32, true));
        assert_eq!(choose(6, None, 32), (32, true));
        assert_eq!(choose(4, None, 32), (32, false));
    }
}
