//! A worker is lost while the only parity node that could replace it is needed by another stripe.

use respare_types::pieces::PieceLayout;

use super::group::Group;
use super::*;
use crate::consensus::Consensus;
use crate::coordinator::{Coordinator, ReceivedReport, View};
use crate::message::Report;
use crate::prober::Prober;

const NODE_COUNT: usize = 8;

/// Returns a job in which stripe 0 rebuilds a shard, and the workers of stripe 1 hold its parity.
fn create_state_without_free_node() -> JobState {
    let mut config = create_config();
    let layout = &mut config.job.layout;
    (layout.rank_count, layout.stripe_width, layout.parity_count) = (6, 3, 1);
    config.job.expected_node_count = NODE_COUNT as u32;
    let mut group = Group::new(NODE_COUNT as u32, |_| config.clone());
    let advance_group = |group: &mut Group| {
        (0..500).for_each(|_| group.advance_nodes(NODE_COUNT, |_, _| true));
    };
    advance_group(&mut group);
    (0..NODE_COUNT).for_each(|index| group.pass_input(index, Input::OutputClaimed(Ok(1))));
    advance_group(&mut group);
    let mut state = group.nodes[0].get_state().unwrap().clone();
    let incarnation = state.stripes[1].slots[3].holder.unwrap();
    let removals = vec![Removal { incarnation, reason: FenceReason::Exited }];
    state.apply_entry(&Entry::Fence { removals, silent_spares: Vec::new() });
    state.stripes[1].pieces =
        Some(PieceLayout { worker_count: 3, rows: vec![3], codeword_count: 3 });
    state.apply_entry(&Entry::LoseShard { stripe: 0, shard_index: 0 });
    state
}

#[test]
fn a_lost_worker_waits_for_the_repair_that_frees_a_parity_node() {
    let mut state = create_state_without_free_node();
    let repair_id = state.stripes[0].repair.as_ref().unwrap().id;
    let parity_node = state.stripes[0].slots[3].holder.unwrap();
    let lost_worker = state.stripes[1].slots[0].holder.unwrap();
    let consensus = Consensus::create_bootstrap_voter(parity_node);
    let mut prober = Prober::new(state.config.get_heartbeat_interval());
    let mut coordinator = Coordinator::new(1);
    for sequence in 1..100 {
        let now = TIMEOUT * sequence / 10;
        prober.record_gone(lost_worker, now);
        coordinator.detector.update_members(&state, now);
        for &node in state.members.keys().filter(|&&node| node != lost_worker) {
            let repair = (now > 5 * TIMEOUT).then_some((repair_id, Ok(now)));
            let report = Report { repair, output_token: Some(1), ..Report::default() };
            let received =
                ReceivedReport { sequence: sequence.into(), applied_index: state.index, report };
            coordinator.detector.record_heard(&state.config, node, now);
            coordinator.record_report(node, received, now);
        }
        let view = View {
            state: &state,
            consensus: &consensus,
            prober: &prober,
            leader: parity_node,
            bootstrap_seeds: &[],
            now,
            real_now: now,
        };
        if let Some(entry) = coordinator.decide_entry(view) {
            state.apply_entry(&entry);
        }
        assert_eq!(state.phase, Phase::Running);
        if state.fenced.contains_key(&lost_worker) {
            assert!(now > 5 * TIMEOUT, "the worker is fenced before the end of the repair");
            break;
        }
    }
    assert_eq!(state.stripes[1].slots[0].holder, Some(parity_node));
}
