//! Assigns spares to the nodes that depart in a handover.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use respare_types::Incarnation;
use respare_types::event::Role;

use crate::JobState;
use crate::state::Member;

/// Returns a successor for as many of the `departing` nodes as there are `spares`, parity nodes last.
///
/// The stripes draw in turn, so that neighboring hosts go to different stripes. Each prefers the failure
/// domain in which it has the fewest members, and then the one with the most spares left.
pub(super) fn assign_successors(
    state: &JobState,
    mut departing: Vec<&Member>,
    mut spares: Vec<&Member>,
) -> BTreeMap<Incarnation, Incarnation> {
    departing.sort_by_cached_key(|member| {
        let (stripe, shard_index) = state.find_slot(member.peer.incarnation).unwrap_or_default();
        let parity_row = shard_index.checked_sub(state.stripes[stripe as usize].worker_count);
        (parity_row, shard_index, stripe)
    });
    spares.sort_by_key(|spare| (spare.peer.address.ip(), spare.node));
    // By stripe and failure domain. The spares count under the stripe `None`.
    let mut counts = BTreeMap::<_, u32>::new();
    let assigned = state.members.values().filter(|member| member.role != Role::Spare);
    for member in assigned.chain(spares.iter().copied()) {
        *counts.entry((member.stripe, &member.domain)).or_default() += 1;
    }
    for member in &departing {
        counts.entry((member.stripe, &member.domain)).and_modify(|count| *count -= 1);
    }
    let mut successors = BTreeMap::new();
    for member in departing {
        let get_order = |&index: &usize| {
            let Member { node, domain, .. } = spares[index];
            let get_count = |stripe| {
                domain.as_ref().and_then(|_| counts.get(&(stripe, domain)).copied()).unwrap_or(0)
            };
            (state.faulty_nodes.contains(node), get_count(member.stripe), Reverse(get_count(None)))
        };
        let Some(index) = (0..spares.len()).min_by_key(get_order) else { break };
        let spare = spares.remove(index);
        counts.entry((None, &spare.domain)).and_modify(|count| *count -= 1);
        *counts.entry((member.stripe, &spare.domain)).or_default() += 1;
        successors.insert(member.peer.incarnation, spare.peer.incarnation);
    }
    successors
}
