//! Keeps the roles of a job from nodes that cannot restore it.

use std::collections::{BTreeMap, BTreeSet};

use respare_types::Incarnation;

use super::Coordinator;
use crate::JobState;

/// A successor whose budget is this share of a worker's counts as a node of the same kind.
const MIN_BUDGET_PERCENT: u64 = 90;

/// A restore holds a worker's state and its snapshot.
fn estimate_restore_bytes(state: &JobState) -> u64 {
    let worker_count = u64::from(state.config.layout.get_worker_count());
    let statistics = state.saved.map(|saved| saved.statistics);
    statistics.map_or(0, |it| it.state_bytes / worker_count + it.max_node_state_bytes)
}

impl Coordinator {
    /// Returns the memory budget that the successor of a worker needs: enough for a restore, or else as
    /// much as a current worker has.
    pub(super) fn get_successor_budget(&self, state: &JobState) -> u64 {
        let reports = state.get_workers().filter_map(|worker| self.get_report(worker));
        let worker_bytes = reports.map(|report| report.memory_budget_bytes).min().unwrap_or(0);
        estimate_restore_bytes(state).min(worker_bytes / 100 * MIN_BUDGET_PERCENT)
    }

    pub(super) fn has_budget(&self, node: Incarnation, required_bytes: u64) -> bool {
        self.get_report(node).is_some_and(|report| report.memory_budget_bytes >= required_bytes)
    }

    /// Returns why `node`, which waits to take the job over, never can.
    pub fn find_take_over_refusal(&self, state: &JobState, node: Incarnation) -> Option<String> {
        let is_waiting = state.is_incoming(node) && state.get_stripe_of(node).is_none();
        let bytes = self.get_report(node).filter(|_| is_waiting)?.memory_budget_bytes;
        // This spares most heartbeats the reading of all reports.
        if bytes >= estimate_restore_bytes(state) {
            return None;
        }
        let required_bytes = self.get_successor_budget(state);
        (bytes < required_bytes).then(|| {
            format!(
                "cannot take the job over: a worker needs a memory budget of {} MiB for its ranks and \
                 their snapshot, and this node has {} MiB; ask for nodes with more memory",
                required_bytes.div_ceil(1 << 20),
                bytes >> 20
            )
        })
    }
}

/// Returns the token of an output directory whose members can run the job without the others, which
/// then leave. `tokens` has all members.
pub(super) fn find_shared_token(
    state: &JobState,
    tokens: &BTreeMap<Incarnation, u64>,
) -> Option<u64> {
    let mut counts = BTreeMap::<u64, usize>::new();
    tokens.values().for_each(|&token| *counts.entry(token).or_default() += 1);
    let (token, count) = counts.into_iter().max_by_key(|&(_, count)| count)?;
    if count == tokens.len() {
        return Some(token);
    } else if 2 * count <= tokens.len() {
        return None;
    }
    let is_lost = |node| tokens[&node] != token;
    let can_leave = count >= state.config.get_required_node_count() as usize
        && state.has_quorum_without(is_lost)
        && state.stripes.iter().all(|stripe| state.can_lose(stripe, is_lost));
    if !can_leave {
        let others = state.members.iter().filter(|&(&node, _)| is_lost(node));
        tracing::warn!(
            "the hosts {:?} do not share the output directory with the others, so the job ends if its \
             program writes a file",
            BTreeSet::from_iter(others.map(|(_, member)| &member.host_name))
        );
    }
    can_leave.then_some(token)
}
