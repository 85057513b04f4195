//! Attributes the failures of ranks to lost network ports.
//!
//! MPI can use a network that the agents do not. A node can also have ports that the job does not
//! need, so a lost one counts only once the ranks hang or fail.

use std::collections::BTreeSet;

use respare_types::Incarnation;
use respare_types::event::Role;
use respare_types::ranks::RankFailureKind;

use super::Coordinator;
use super::faults::MAX_FAULT_COUNT;
use crate::JobState;
use crate::entry::{Entry, FenceReason};
use crate::state::Stripe;

impl Coordinator {
    pub(super) fn get_lost_ports(&self, node: Incarnation) -> &[String] {
        self.get_report(node).map_or(&[], |report| &report.lost_ports)
    }

    fn may_need_lost_port(&self, node: Incarnation) -> bool {
        self.get_report(node).is_some_and(|report| report.may_need_lost_port)
    }

    /// Returns whether the nodes without a port can be the last to recover from an outage. The log need
    /// not record one: it can have ended, or have disturbed no rank so far.
    pub(super) fn is_network_recovering(&self) -> bool {
        let mut reports = self.reports.values().map(|received| &received.report);
        reports.any(|report| report.has_regained_port && report.lost_ports.is_empty())
    }

    /// Returns whether spares and parity nodes that have all their ports can replace all `workers`.
    fn has_successors(&self, state: &JobState, workers: &BTreeSet<Incarnation>) -> bool {
        let is_healthy = |node| self.get_report(node).is_some_and(|it| it.lost_ports.is_empty());
        let count_required_spares = |stripe: &Stripe| {
            let parity_nodes =
                stripe.get_holders().filter(|it| state.members[it].role == Role::Parity);
            let worker_count =
                stripe.get_holders().filter(|holder| workers.contains(holder)).count();
            worker_count.saturating_sub(parity_nodes.filter(|&node| is_healthy(node)).count())
        };
        let spares =
            state.get_available_spares().filter(|spare| is_healthy(spare.peer.incarnation));
        state.stripes.iter().map(count_required_spares).sum::<usize>() <= spares.count()
    }

    /// Fences one worker that has lost a port, if all that may need theirs can be replaced too.
    pub(super) fn replace_worker_without_port(&self, state: &JobState) -> Option<Entry> {
        let candidates = state.get_workers().filter(|&node| !self.get_lost_ports(node).is_empty());
        let worker = candidates.min_by_key(|&node| !self.may_need_lost_port(node))?;
        let workers = state.get_workers().filter(|&it| it == worker || self.may_need_lost_port(it));
        if state.config.layout.get_worker_count() == 1
            || state.counters.fault_count >= MAX_FAULT_COUNT
            || !self.has_successors(state, &workers.collect())
        {
            return None;
        }
        let ports = self.get_lost_ports(worker).join(", ");
        let fault = format!("its network port {ports} has failed, and ranks hang or fail");
        self.fence_live_worker(state, worker, FenceReason::Faulty(fault))
    }

    /// Returns the workers for whose network the job has to wait. `is_waiting` is true if it does.
    pub(super) fn find_workers_without_network(
        &self,
        state: &JobState,
        is_waiting: bool,
    ) -> BTreeSet<Incarnation> {
        let workers = state.get_workers().filter(|&worker| self.may_need_lost_port(worker));
        let workers = BTreeSet::from_iter(workers);
        if is_waiting || workers.is_empty() {
            return workers;
        }
        let is_replaceable = || self.replace_worker_without_port(state).is_some();
        let is_outage = self.find_rank_failure(state).is_some_and(|failure| match failure.kind {
            RankFailureKind::OutOfMemory
            | RankFailureKind::Killed
            | RankFailureKind::Signaled(_) => false,
            // The supervisor reports an exit that follows an error of MPI as a crash.
            RankFailureKind::Errored if failure.ending.is_some() => {
                self.is_network_recovering() && is_replaceable()
            }
            RankFailureKind::Interrupted => true,
            _ => workers.len() > 1 || self.is_network_recovering() || !is_replaceable(),
        });
        let needs_network =
            state.config.layout.get_worker_count() > 1 && state.program_failure.is_none();
        if is_outage && needs_network { workers } else { BTreeSet::new() }
    }
}
