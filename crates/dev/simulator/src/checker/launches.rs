//! Checks that a take-over moves the whole job at once.

use std::collections::BTreeMap;

use respare_protocol::JobState;
use respare_types::signal::SIGTERM;

pub(super) fn check_take_over(previous: &JobState, state: &JobState) {
    let is_retired = |launch| state.retired_launches.contains(launch);
    assert!(
        !is_retired(&state.launch)
            && state.members.iter().all(|(node, member)| {
                !is_retired(&member.launch)
                    || member.stripe.is_none() && !state.voters.contains(node)
            }),
        "take-over: a node of a retired launch has a role"
    );
    assert!(
        !state.cancelled_launches.contains(&state.launch),
        "take-over: a cancelled launch has the job"
    );
    let mut successors = state.handover.iter().flat_map(|it| it.successors.values());
    assert!(
        !successors.any(|node| state.voters.contains(node)),
        "take-over: a successor votes before the switch"
    );
    if previous.launch != state.launch && state.index == previous.index + 1 {
        assert!(
            state.generation.0 <= previous.generation.0 + 1,
            "take-over: the ranks restart more than once"
        );
    }
}

/// Returns whether a launch that has all its nodes could take the job over.
pub(super) fn has_waiting_launch(state: &JobState) -> bool {
    let mut node_counts = BTreeMap::new();
    for member in state.members.values().filter(|it| it.launch != state.launch && !it.is_draining) {
        *node_counts.entry(member.launch).or_insert(0) += 1;
    }
    !state.has_signal_number(SIGTERM)
        && !state.is_finished()
        && node_counts.into_values().any(|count| count >= state.config.get_required_node_count())
}
