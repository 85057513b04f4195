//! Nodes that are the last to recover from an outage of the agents' network.

use super::group::Group;
use super::*;

type Network = fn(usize, usize) -> bool;

fn count_fences(group: &Group) -> usize {
    let states = group.nodes.iter().filter_map(Node::get_state);
    states.map(|state| state.fenced.len()).max().unwrap()
}

/// Requires no fence while `remainder` lasts for 6 timeouts, and one if it stays.
fn check_recovery(outage: Network, remainder: Network) {
    for expected_fence_count in [0, 1] {
        let (mut group, _) = Group::start_job(3);
        group.run_partitioned(20 * TIMEOUT, outage);
        let stall = RankEvent::Stalled { worker_indexes: vec![0, 1, 2] };
        (0..5).for_each(|index| group.pass_input(index, Input::Rank(stall.clone())));
        group.run_partitioned(6 * TIMEOUT, remainder);
        assert_eq!(count_fences(&group), 0);
        let network = if expected_fence_count == 0 { |_, _| true } else { remainder };
        group.run_partitioned(8 * TIMEOUT, network);
        assert_eq!(count_fences(&group), expected_fence_count);
    }
}

#[test]
fn the_previous_leader_has_time_to_return() {
    check_recovery(|_, _| false, |sender, receiver| sender != 0 && receiver != 0);
}

#[test]
fn another_member_has_time_to_return() {
    check_recovery(|_, _| false, |sender, receiver| sender != 4 && receiver != 4);
}

#[test]
fn a_link_has_time_to_return() {
    check_recovery(|_, _| false, |sender, receiver| !matches!((sender, receiver), (3, 4) | (4, 3)));
}

#[test]
fn a_silent_leader_is_fenced_without_a_grace_period() {
    let (mut group, _) = Group::start_job(3);
    group.run_partitioned(2 * TIMEOUT, |sender, receiver| sender != 0 && receiver != 0);
    assert_eq!(count_fences(&group), 1);
}
