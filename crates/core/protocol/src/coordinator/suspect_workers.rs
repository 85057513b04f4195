//! Replaces a live worker that has probably caused the failure of a rank, so that the rollback does
//! not repeat the failure.

use respare_types::Incarnation;
use respare_types::event::Role;
use respare_types::ranks::{RankFailure, RankFailureKind};

use super::Coordinator;
use super::recovery::{MAX_CRASH_COUNT, get_rollback_budget};
use crate::JobState;
use crate::entry::{Entry, FenceReason, Removal};

/// The killed ranks that make their node a suspect, unless the saved step advances between them. The
/// usual cause of a single one is an operator.
const SUSPECT_KILL_COUNT: u32 = 8;

impl Coordinator {
    pub(super) fn replace_failing_worker(
        &self,
        state: &JobState,
        failure: &RankFailure,
    ) -> Option<Entry> {
        let worker = find_failing_worker(state, failure, self.has_healthy_spare(state))?;
        self.fence_live_worker(state, worker, FenceReason::FailingRanks(failure.clone()))
    }

    /// Returns the node of a rank whose wrapper could not execute the program, unless that has also
    /// happened on all other workers, or on the rank's previous node.
    pub(super) fn find_worker_without_program(
        &self,
        state: &JobState,
        failure: &RankFailure,
    ) -> Option<Incarnation> {
        let replaced_workers = &state.rank_failures.replaced_workers;
        let mut failures = self.get_ranks_reports(state).map(|ranks| ranks?.failure.as_ref());
        let is_suspect = failure.is_launch_failure()
            && replaced_workers.len() < MAX_CRASH_COUNT as usize
            && !replaced_workers.contains(&state.config.layout.get_worker_index(failure.rank))
            && !failures.all(|other| other.is_some_and(RankFailure::is_launch_failure));
        state.find_rank_worker(failure.rank).filter(|_| is_suspect)
    }

    /// Returns the entry that fences `incarnation`, if the job certainly survives that.
    pub(super) fn fence_live_worker(
        &self,
        state: &JobState,
        incarnation: Incarnation,
        reason: FenceReason,
    ) -> Option<Entry> {
        let is_lost = |node| node == incarnation;
        let can_fence = state.program_failure.is_none()
            && self.detector.get_suspects().is_empty()
            && state.can_lose(state.get_stripe_of(incarnation)?, is_lost)
            && state.has_quorum_without(is_lost);
        let removals = vec![Removal { incarnation, reason }];
        can_fence.then_some(Entry::Fence { removals, silent_spares: Vec::new() })
    }

    /// Puts the nodes that have lost a port or their mount among those that `entry` assigns last.
    pub(super) fn avoid_spares_without_port(&self, state: &JobState, mut entry: Entry) -> Entry {
        if let Entry::Fence { silent_spares, .. } = &mut entry {
            let successors =
                state.members.values().filter(|it| matches!(it.role, Role::Spare | Role::Parity));
            let successors = successors.map(|member| member.peer.incarnation);
            silent_spares.extend(successors.filter(|&node| self.has_host_fault(node)));
        }
        entry
    }

    fn has_host_fault(&self, node: Incarnation) -> bool {
        !self.get_lost_ports(node).is_empty() || self.get_mount_fault(node).is_some()
    }

    pub(super) fn has_healthy_spare(&self, state: &JobState) -> bool {
        state.get_available_spares().any(|spare| !self.has_host_fault(spare.peer.incarnation))
    }
}

/// Returns the node of the failed rank if it has had such failures before. A failure that has followed
/// the rank to another node is the program's, unless the rank has not resumed there.
fn find_failing_worker(
    state: &JobState,
    failure: &RankFailure,
    has_healthy_spare: bool,
) -> Option<Incarnation> {
    let (history, worker) = (&state.rank_failures, state.find_rank_worker(failure.rank)?);
    let is_repeated = match failure.kind {
        kind if kind.is_kill() => history.kill_counts.get(&worker)? + 1 >= SUSPECT_KILL_COUNT,
        _ => failure.is_process_crash() && history.crashed_workers.contains(&worker),
    };
    let has_followed_rank = failure.kind != RankFailureKind::NotResumed
        && history.replaced_workers.contains(&state.config.layout.get_worker_index(failure.rank));
    let (count, limit) = get_rollback_budget(state, failure.kind)?;
    // Only the last attempt is worth a parity node, or a further loss in a degraded stripe.
    let is_affordable = match limit.saturating_sub(count) {
        0 => false,
        1 => true,
        _ => has_healthy_spare && state.can_drain(worker),
    };
    (is_repeated && !has_followed_rank && is_affordable).then_some(worker)
}
