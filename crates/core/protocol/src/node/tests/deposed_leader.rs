//! When a leader that has lost its leadership pauses its ranks.

use super::*;

use super::group::Group;

/// Returns five voters, of which node 0 leads.
fn start_group(step_count: u32) -> Group {
    let mut group = Group::new(5, |_| create_config());
    (0..step_count).for_each(|_| group.advance_nodes(5, |_, _| true));
    assert!(group.nodes[0].is_leader() && group.nodes[0].get_state().unwrap().voters.len() == 5);
    group
}

#[test]
fn a_leader_whose_voters_stall_for_less_than_the_failure_timeout_is_not_cut_off() {
    let mut was_deposed = false;
    for step_count in 300..350 {
        let mut group = start_group(step_count);
        for step in 0..400 {
            group.advance_nodes(if step < 80 { 1 } else { 5 }, |_, _| true);
            was_deposed |= !group.nodes[0].is_leader();
            assert!(!group.nodes[0].is_cut_off(), "step_count={step_count} step={step}");
        }
    }
    assert!(was_deposed);
}

/// A leader that can still receive learns of its successor, and of its fence.
#[test]
fn a_leader_that_receives_nothing_is_cut_off_after_the_failure_timeout() {
    let partitions: [fn(_, _) -> _; 2] =
        [|sender, receiver| sender != 0 && receiver != 0, |_, receiver| receiver != 0];
    for (index, is_delivered) in partitions.into_iter().enumerate() {
        for step_count in 300..350 {
            let mut group = start_group(step_count);
            (0..100).for_each(|_| group.advance_nodes(5, is_delivered));
            assert!(group.nodes[0].is_cut_off(), "partition={index} step_count={step_count}");
        }
    }
}

#[test]
fn the_lease_of_a_leader_that_cannot_send_expires_within_the_failure_timeout() {
    for step_count in 300..350 {
        let mut group = start_group(step_count);
        assert!(group.nodes[0].get_lease().expires_at > group.now, "step_count={step_count}");
        (0..100).for_each(|_| group.advance_nodes(5, |sender, _| sender != 0));
        assert!(group.nodes[0].get_lease().expires_at <= group.now, "step_count={step_count}");
    }
}
