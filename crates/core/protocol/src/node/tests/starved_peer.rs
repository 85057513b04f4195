//! A silent agent whose process is known to run.

use super::group::Group;
use super::*;

/// Returns the failure timeouts, rounded down, after which the leader fences the silent node 4.
fn measure_fence_delay(is_running: bool) -> u32 {
    let mut group = Group::new(5, |_| create_config());
    (0..300).for_each(|_| group.advance_nodes(5, |_, _| true));
    let is_fenced = |_: &u32| {
        for suspect in Vec::from_iter(group.nodes[0].list_suspects().filter(|_| is_running)) {
            group.nodes[0].handle_input(group.now, Input::PeerRunning(suspect));
        }
        group.advance_nodes(4, |_, _| true);
        group.nodes[0].get_state().unwrap().fenced.contains_key(&get_peer(4).incarnation)
    };
    // The last report can be a quarter of a timeout older than the first step.
    (25..3000).find(is_fenced).unwrap() / 100
}

#[test]
fn a_starved_agent_is_fenced_only_after_15_failure_timeouts() {
    assert_eq!([false, true].map(measure_fence_delay), [1, 15]);
}
