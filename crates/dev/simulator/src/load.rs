//! Counts what the busiest node of the control plane does at the start of a job, and in one epoch.

use std::time::Duration;

use respare_protocol::CheckpointInterval;
use respare_types::Layout;

use crate::model::program::Program;
use crate::scenario::Profile;
use crate::simulation::Simulation;
use crate::{Focus, Scenario, TIMEOUT};

const RANKS_PER_NODE: u32 = 32;

/// Messages and bytes count when they are sent and when they are received.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub message_count: u64,
    pub byte_count: u64,
    /// The members' reports that the leader's decisions have read.
    pub visit_count: u64,
}

impl Load {
    fn combine_with(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            message_count: combine(self.message_count, other.message_count),
            byte_count: combine(self.byte_count, other.byte_count),
            visit_count: combine(self.visit_count, other.visit_count),
        }
    }
}

/// Returns the highest loads of any node until the first epoch is saved, and from then until the
/// second one is. The agents start one by one over two failure timeouts, and none fails.
pub fn measure_loads(worker_count: u32) -> [Load; 2] {
    let scenario = create_scenario(worker_count);
    let mut simulation = Simulation::new(&scenario, 1, false);
    for host in 0..scenario.host_count {
        simulation.schedule_start(2 * TIMEOUT * host as u64 / scenario.host_count as u64, host);
    }
    let [start, total] = [1, 2].map(|epoch_count| {
        let count_epochs = |it: &Simulation| Some(it.checker.get_committed_state()?.counters);
        while count_epochs(&simulation).is_none_or(|it| it.saved_epoch_count < epoch_count) {
            simulation.handle_next_event();
        }
        Vec::from_iter(simulation.hosts.iter().map(|host| {
            let visit_count = host.agent.as_ref().map_or(0, |it| it.node.get_visit_count());
            Load { visit_count, ..host.load }
        }))
    });
    let epoch = total.iter().zip(&start).map(|(total, &it)| total.combine_with(it, |a, b| a - b));
    let epoch = Vec::from_iter(epoch);
    [start, epoch]
        .map(|loads| loads.into_iter().fold(Load::default(), |a, b| a.combine_with(b, u64::max)))
}

fn create_scenario(worker_count: u32) -> Scenario {
    let rank_count = worker_count * RANKS_PER_NODE;
    let layout = Layout {
        rank_count,
        ranks_per_node: RANKS_PER_NODE,
        rank_groups: Default::default(),
        stripe_width: 64,
        parity_count: 2,
        spare_count: worker_count / 64,
    };
    let node_count = layout.get_member_count() + layout.spare_count;
    let mut scenario = Scenario::generate(1, Focus::Everything);
    (scenario.job.layout, scenario.job.expected_node_count) = (layout, node_count);
    scenario.job.checkpoint_interval = CheckpointInterval::Fixed(Duration::from_micros(TIMEOUT));
    (scenario.job.checkpoint_mode, scenario.job.slow_node_timeout) = (None, None);
    Scenario {
        program: Program {
            rank_count,
            step_count: 40,
            step_time: TIMEOUT / 4,
            is_coupled: false,
            reaction_to_dead_peer: None,
            defect: None,
        },
        profile: Profile::FaultFree,
        host_count: node_count as usize,
        seed_count: 8,
        domain_count: None,
        has_shared_file_system: true,
        serializes_messages: true,
        max_clock_skew: 0.0,
        max_latency: TIMEOUT / 500,
        max_operation_time: TIMEOUT / 2,
        fault_count: 0,
        ..scenario
    }
}
