//! Counts what the busiest node of the control plane does at the start of a job, and in one epoch.

use std::time::Duration;

use respare_protocol::{CheckpointInterval, JobState};
use respare_types::Layout;

use crate::model::agent::get_host_index;
use crate::model::program::Program;
use crate::scenario::Profile;
use crate::simulation::Simulation;
use crate::{Focus, Scenario, TIMEOUT};

const RANKS_PER_NODE: u32 = 32;
const EVENT_BATCH_SIZE: usize = 256;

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
    let scenario = create_scenario(worker_count, RANKS_PER_NODE);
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

/// Kills `replacement_count` workers, one of each stripe at a time, and starts a new host for each.
/// Returns the serialized size of the job state after the next saved epoch.
pub fn replace_workers(worker_count: u32, ranks_per_node: u32, replacement_count: usize) -> usize {
    let mut scenario = create_scenario(worker_count, ranks_per_node);
    let mut next_host = scenario.host_count;
    scenario.host_count += replacement_count;
    scenario.has_host_addresses = true;
    // The checker keeps a value for each rank and step.
    let round_count = replacement_count as u64 / u64::from(scenario.job.layout.get_stripe_count());
    (scenario.program.step_count, scenario.program.step_time) = (40 + 10 * round_count, TIMEOUT);
    let mut simulation = Simulation::new(&scenario, 1, false);
    (0..next_host).for_each(|host| simulation.schedule_start(0, host));
    let mut previous_epoch = None;
    loop {
        assert!(simulation.agent_count + simulation.pending_start_count > 0, "the job has ended");
        let is_protected = |state: &&JobState| {
            state.get_saved_epoch() > previous_epoch
                && state.get_available_spares().count() >= state.stripes.len()
                && state.stripes.iter().all(|stripe| !stripe.is_degraded)
                && state.fenced.len() >= next_host - state.config.expected_node_count as usize
        };
        let Some(state) = simulation.checker.get_committed_state().filter(is_protected).cloned()
        else {
            (0..EVENT_BATCH_SIZE).for_each(|_| simulation.handle_next_event());
            continue;
        };
        if next_host == scenario.host_count {
            return postcard::to_stdvec(&state).expect("the state is serializable").len();
        }
        previous_epoch = Some(state.counters.last_epoch);
        for stripe in state.stripes.iter().take(scenario.host_count - next_host) {
            let slot = simulation.context.random.choice(stripe.get_worker_slots());
            let victim = slot.and_then(|slot| slot.holder).expect("a stripe has its workers");
            assert!(simulation.kill_agent(get_host_index(victim), true));
            simulation.schedule_start(simulation.context.now, next_host);
            next_host += 1;
        }
    }
}

fn create_scenario(worker_count: u32, ranks_per_node: u32) -> Scenario {
    let rank_count = worker_count * ranks_per_node;
    let layout = Layout {
        rank_count,
        ranks_per_node,
        rank_groups: Default::default(),
        stripe_width: 64,
        parity_count: 2,
        extra_row_count: 0,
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
