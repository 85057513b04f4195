//! Which worker is replaced after the failure of a rank, and by which node.

use respare_types::event::{OutageCause, Role};
use respare_types::ranks::{RankFailure, RankFailureKind};
use respare_types::{Generation, Rank};

use super::group::Group;
use super::*;
use crate::{LostPort, MountFault};

const NODE_COUNT: usize = 5;

impl Group {
    /// Returns a running job of `worker_count` workers and 2 parity nodes, and the index of worker 0.
    pub(super) fn start_job(worker_count: u32) -> (Self, usize) {
        let mut config = create_config();
        config.job.layout.rank_count = worker_count;
        let mut group = Self::new(NODE_COUNT as u32, |_| config.clone());
        group.run_for(5 * TIMEOUT);
        (0..NODE_COUNT).for_each(|index| group.pass_input(index, Input::OutputClaimed(Ok(1))));
        group.run_for(TIMEOUT);
        assert_eq!(group.get_state().phase, Phase::Running);
        let worker = group.get_state().get_workers().next().unwrap();
        (group, (worker.0 - get_peer(0).incarnation.0) as usize)
    }

    fn get_state(&self) -> &JobState {
        self.nodes[0].get_state().unwrap()
    }

    fn run_for(&mut self, duration: Duration) {
        self.run_partitioned(duration, |_, _| true);
    }

    pub(super) fn run_partitioned(
        &mut self,
        duration: Duration,
        is_delivered: fn(usize, usize) -> bool,
    ) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.advance_nodes(NODE_COUNT, is_delivered);
        }
    }

    pub(super) fn pass_input(&mut self, index: usize, input: Input<()>) {
        self.nodes[index].handle_input(self.now, input);
    }

    fn set_ports(&mut self, indexes: impl IntoIterator<Item = usize>, is_lost: bool) {
        let port = is_lost.then(|| LostPort { name: "ib0".into(), has_worked: true });
        for index in indexes {
            self.pass_input(index, Input::PortsLost(Vec::from_iter(port.clone())));
        }
    }

    fn crash_rank(&mut self, index: usize) {
        let (kind, description) = (RankFailureKind::Crashed, "has crashed".into());
        let failure = RankFailure { rank: Rank(0), kind, description, ending: None };
        let event = RankEvent::RankFailed { generation: Generation(0), failure };
        self.pass_input(index, Input::Rank(event));
    }
}

#[test]
fn the_only_worker_without_its_port_is_replaced_unless_it_has_no_peer() {
    for (worker_count, expected_fence_count) in [(3, 1), (1, 0)] {
        let (mut group, worker) = Group::start_job(worker_count);
        group.set_ports([worker], true);
        group.crash_rank(worker);
        group.run_for(TIMEOUT);
        let state = group.get_state();
        assert_eq!((state.generation, state.fenced.len()), (Generation(1), expected_fence_count));
    }
}

#[test]
fn the_first_worker_to_notice_an_outage_is_not_replaced() {
    let (mut group, worker) = Group::start_job(3);
    group.set_ports([worker], true);
    group.crash_rank(worker);
    group.run_for(TIMEOUT / 2);
    group.set_ports(0..NODE_COUNT, true);
    group.run_for(TIMEOUT);
    let state = group.get_state();
    assert_eq!((state.get_outage_cause(), state.fenced.len()), (Some(OutageCause::Network), 0));
}

#[test]
fn the_last_worker_to_recover_from_an_outage_is_replaced_only_after_the_settling_time() {
    for does_port_return in [true, false] {
        let (mut group, worker) = Group::start_job(3);
        group.set_ports(0..NODE_COUNT, true);
        group.run_for(TIMEOUT);
        group.set_ports((0..NODE_COUNT).filter(|&index| index != worker), false);
        group.crash_rank(worker);
        group.run_for(10 * TIMEOUT);
        assert_eq!(group.get_state().fenced.len(), 0);
        group.set_ports([worker], !does_port_return);
        group.run_for(6 * TIMEOUT);
        let state = group.get_state();
        // One restart ends the outage, and another follows the replacement.
        assert_eq!(state.generation, if does_port_return { Generation(1) } else { Generation(2) });
        assert!(state.outage.is_none());
        assert_eq!(state.fenced.len(), usize::from(!does_port_return));
    }
}

#[test]
fn a_worker_with_errors_has_the_settling_time_if_those_of_another_node_have_ended() {
    for (has_shared_errors, expected_fence_count) in [(false, 1), (true, 0)] {
        let (mut group, worker) = Group::start_job(3);
        let fault = MountFault::Failed { error: "EIO".into(), is_transient: true };
        let other = (worker + 1) % NODE_COUNT;
        group.pass_input(other, Input::MountProbed(has_shared_errors.then(|| fault.clone())));
        group.run_for(TIMEOUT);
        group.pass_input(other, Input::MountProbed(None));
        group.pass_input(worker, Input::MountProbed(Some(fault)));
        group.run_for(10 * TIMEOUT);
        assert_eq!(group.get_state().fenced.len(), expected_fence_count);
        group.run_for(6 * TIMEOUT);
        assert_eq!(group.get_state().fenced.len(), 1);
    }
}

#[test]
fn a_parity_node_replaces_a_worker_before_a_spare_that_was_faulty() {
    for (was_faulty, expected_role) in [(false, Role::Worker), (true, Role::Spare)] {
        let (group, worker) = Group::start_job(3);
        let (mut state, spare) = (group.get_state().clone(), create_candidate(9));
        state.faulty_nodes.extend(spare.node.filter(|_| was_faulty));
        state.apply_entry(&Entry::Admit(vec![spare.clone()]));
        let reason = FenceReason::Faulty("its writes fail".into());
        let removals = vec![Removal { incarnation: get_peer(worker as u32).incarnation, reason }];
        state.apply_entry(&Entry::Fence { removals, silent_spares: Vec::new() });
        assert_eq!(state.members[&spare.peer.incarnation].role, expected_role);
    }
}
