//! Checks the handovers that nobody has requested, which separate the members of a stripe.

use respare_protocol::JobState;
use respare_types::Incarnation;

/// Returns whether `node` has left in this transition because its successor has taken its role.
pub(super) fn was_relocated(previous: &JobState, state: &JobState, node: Incarnation) -> bool {
    let Some(successor) = previous.handover.as_ref().and_then(|it| it.successors.get(&node)) else {
        return false;
    };
    let member = &previous.members[&node];
    previous.is_relocating(member)
        && state.fenced.contains_key(&node)
        && state.members.get(successor).is_some_and(|it| it.stripe == member.stripe)
}

pub(super) fn check_relocation(previous: &JobState, state: &JobState) {
    let Some(member) = state.members.values().find(|member| state.is_relocating(member)) else {
        return;
    };
    assert!(
        previous.has_handover()
            || !state.fenced.is_empty() && state.stripes.len() > 1 && member.domain.is_none(),
        "liveness: node {} moves although no replacement has changed the order of the stripes",
        member.node
    );
}
