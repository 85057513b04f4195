//! Attributes the faults of the shared file system to one worker, which is replaced, or to the site.
//!
//! An outage of the file system itself fences no node, since no successor would do better.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use respare_types::Incarnation;
use respare_types::event::OutageCause;
use respare_types::ranks::RankFailureKind;

use super::faults::MAX_FAULT_COUNT;
use super::outages::SETTLING_FACTOR;
use super::{ChangeTimer, Coordinator, View};
use crate::JobState;
use crate::entry::{Entry, FenceReason, Removal};
use crate::message::MountFault;

/// In failure timeouts. A voter reports a fault that it shares within two.
const CONFIRMATION_FACTOR: u32 = 3;
/// The failure timeouts for which a file server can block single clients, after its own restart or the
/// crash of another client. NFS does that for 90 s by default.
const LEASE_FACTOR: u32 = 60;
/// The fewest restarts within the unrecoverable timeout, while only a restart can test the file system.
const MIN_RESTART_COUNT: u32 = 8;

#[derive(Default)]
pub(super) struct MountTimers {
    /// By the worker that is to be replaced, and whether its mount is unresponsive.
    suspect: ChangeTimer<Option<(Incarnation, bool)>>,
    unresponsive_since: BTreeMap<Incarnation, Duration>,
    fenced_count: usize,
    /// When a node was last fenced, or most voters last had a fault.
    disturbed_at: Option<Duration>,
}

impl Coordinator {
    /// Returns a fault that can be this node's own.
    pub(super) fn get_mount_fault(&self, node: Incarnation) -> Option<&MountFault> {
        let fault = self.get_report(node)?.mount_fault.as_ref();
        fault.filter(|fault| !matches!(fault, MountFault::DiskFull(_)))
    }

    fn list_mount_faults(&self) -> impl Iterator<Item = (Incarnation, &MountFault)> {
        self.reports.iter().filter_map(|(&node, it)| Some((node, it.report.mount_fault.as_ref()?)))
    }

    pub(super) fn update_mount_timers(&mut self, View { state, now, .. }: View) {
        let get_start = |node| *self.mount_timers.unresponsive_since.get(&node).unwrap_or(&now);
        let faults = self.list_mount_faults().filter(|(_, it)| **it == MountFault::Unresponsive);
        self.mount_timers.unresponsive_since =
            faults.map(|(node, _)| (node, get_start(node))).collect();
        if self.mount_timers.fenced_count != state.fenced.len()
            || !state.has_quorum_without(|voter| self.get_mount_fault(voter).is_some())
        {
            self.mount_timers.fenced_count = state.fenced.len();
            self.mount_timers.disturbed_at = Some(now);
        }
    }

    fn find_worker_without_mount(&self, state: &JobState) -> Option<(Incarnation, &MountFault)> {
        let is_lost = |node| {
            self.get_mount_fault(node).is_some() || self.detector.get_suspects().contains(&node)
        };
        let faults = state.get_workers().filter_map(|it| Some((it, self.get_mount_fault(it)?)));
        let faults = Vec::from_iter(faults);
        let can_replace_all = state.counters.fault_count < MAX_FAULT_COUNT
            && state.has_quorum_without(is_lost)
            && faults.iter().all(|&(worker, _)| {
                state.get_stripe_of(worker).is_some_and(|stripe| state.can_lose(stripe, is_lost))
            });
        let faults = faults.into_iter().filter(|_| can_replace_all);
        faults.min_by_key(|(_, fault)| **fault == MountFault::Unresponsive)
    }

    /// Returns whether a worker's errors must not end the job yet, because it may be replaced.
    pub(super) fn is_confirming_lost_mount(&self, state: &JobState) -> bool {
        matches!(self.find_worker_without_mount(state), Some((_, MountFault::Failed { .. })))
    }

    pub(super) fn decide_lost_mount(&mut self, view: View) -> Option<Entry> {
        let state = view.state;
        let worker =
            self.find_worker_without_mount(state).map(|(node, fault)| (node, fault.clone()));
        let elapsed = self.mount_timers.suspect.get_elapsed(
            worker.as_ref().map(|(node, fault)| (*node, *fault == MountFault::Unresponsive)),
            view.now,
        );
        let (incarnation, fault) = worker?;
        let (timeout, cause) = match fault {
            MountFault::Failed { error, .. } | MountFault::DiskFull(error) => {
                let is_settling = state.get_outage_cause() == Some(OutageCause::FileSystemErrors)
                    || self.is_file_system_recovering();
                let factor = if is_settling { SETTLING_FACTOR } else { CONFIRMATION_FACTOR };
                (factor * state.config.failure_timeout, error)
            }
            MountFault::Unresponsive => {
                (self.get_answer_timeout(view), format!("no answer for {elapsed:.0?}"))
            }
        };
        let fault = format!(
            "other nodes can use the job's staging directory, but this one cannot: {cause}"
        );
        let removals = vec![Removal { incarnation, reason: FenceReason::Faulty(fault) }];
        (elapsed >= timeout).then_some(Entry::Fence { removals, silent_spares: Vec::new() })
    }

    /// Returns whether the nodes with errors can be the last to recover from an outage.
    fn is_file_system_recovering(&self) -> bool {
        let mut reports = self.reports.values().map(|received| &received.report);
        reports.any(|report| report.has_regained_mount && report.mount_fault.is_none())
    }

    fn may_lease_be_pending(&self, View { state, now, .. }: View) -> bool {
        let lease_time = LEASE_FACTOR * state.config.failure_timeout;
        self.mount_timers.disturbed_at.is_some_and(|time| now - time < lease_time)
    }

    /// Returns for how long a worker's calls may block while those of most voters return.
    fn get_answer_timeout(&self, view @ View { state, .. }: View) -> Duration {
        let (failure_timeout, limit) =
            (state.config.failure_timeout, state.config.unrecoverable_timeout);
        let mut spares = state.get_available_spares();
        let has_spare = spares.any(|spare| self.get_mount_fault(spare.peer.incarnation).is_none());
        let factor = if self.may_lease_be_pending(view) { LEASE_FACTOR } else { SETTLING_FACTOR };
        // The client can recover, so a parity node is the last resort.
        let timeout = if has_spare { factor * failure_timeout } else { limit };
        timeout.min(limit).max(CONFIRMATION_FACTOR * failure_timeout)
    }

    /// Returns an error of `node` that can pass. With `includes_ranks`, that can be a past one that has
    /// failed the current generation.
    pub(super) fn find_file_system_error(
        &self,
        state: &JobState,
        node: Incarnation,
        includes_ranks: bool,
    ) -> Option<&String> {
        let report = self.get_report(node)?;
        if let Some(
            MountFault::Failed { error, is_transient: true } | MountFault::DiskFull(error),
        ) = &report.mount_fault
        {
            return Some(error);
        }
        let ranks = report
            .ranks
            .as_ref()
            .filter(|ranks| includes_ranks && ranks.generation == state.generation);
        let failure = ranks.and_then(|ranks| ranks.failure.as_ref());
        let failure = failure.filter(|failure| failure.kind == RankFailureKind::OutputFailed);
        report.publication_error.as_ref().or(failure.map(|failure| &failure.description))
    }

    /// Returns the nodes for whose errors to end the job has to wait. It has done so for `elapsed`.
    pub(super) fn find_nodes_with_errors(
        &self,
        state: &JobState,
        elapsed: Option<Duration>,
    ) -> BTreeSet<Incarnation> {
        // The probe misses a fault of one storage server. Only a restart shows its end, so each wait
        // lasts as long as all earlier ones.
        let (config, counters) = (&state.config, &state.counters);
        let delay =
            counters.file_system_wait_time.min(config.unrecoverable_timeout / MIN_RESTART_COUNT);
        let includes_ranks = match elapsed {
            Some(elapsed) => elapsed < delay.max(config.failure_timeout),
            None => counters.crash_count > 0 && !state.is_finished(),
        };
        let has_error =
            |&node: &_| self.find_file_system_error(state, node, includes_ranks).is_some();
        let nodes = BTreeSet::from_iter(self.reports.keys().copied().filter(has_error));
        let is_outage = is_job_affected(state, &nodes)
            && (elapsed.is_some() || !self.is_confirming_lost_mount(state));
        if is_outage { nodes } else { BTreeSet::new() }
    }

    /// Tries one replacement if `nodes` is a single worker with errors that the probe misses. A parity
    /// node is the last resort.
    pub(super) fn replace_failing_writer(
        &self,
        view @ View { state, .. }: View,
        nodes: &BTreeSet<Incarnation>,
        elapsed: Duration,
    ) -> Option<Entry> {
        let &worker = nodes.first().filter(|_| nodes.len() == 1)?;
        let wait_time = state.counters.file_system_wait_time + elapsed;
        let is_due = wait_time >= SETTLING_FACTOR * state.config.failure_timeout
            && state.counters.fault_count == 0
            && !self.may_lease_be_pending(view)
            && self.get_report(worker)?.mount_fault.is_none()
            && (state.can_drain(worker) && self.has_healthy_spare(state)
                || wait_time >= state.config.unrecoverable_timeout / 2);
        let error = self.find_file_system_error(state, worker, true).filter(|_| is_due)?;
        let fault = format!("the file system fails only for this node: {error}");
        self.fence_live_worker(state, worker, FenceReason::Faulty(fault))
    }

    /// Returns the nodes whose calls have been blocking for so long that the job waits for them.
    pub(super) fn find_nodes_without_answer(&self, view: View) -> BTreeSet<Incarnation> {
        let delay = CONFIRMATION_FACTOR * view.state.config.failure_timeout;
        let nodes = self.mount_timers.unresponsive_since.iter();
        let nodes = nodes.filter(|&(_, &since)| view.now - since >= delay).map(|(&node, _)| node);
        Some(nodes.collect()).filter(|nodes| is_job_affected(view.state, nodes)).unwrap_or_default()
    }
}

/// The voters probe most often, so a fault of most of them stands for the workers'.
fn is_job_affected(state: &JobState, nodes: &BTreeSet<Incarnation>) -> bool {
    state.get_workers().any(|worker| nodes.contains(&worker))
        || 2 * state.voters.intersection(nodes).count() > state.voters.len()
}
