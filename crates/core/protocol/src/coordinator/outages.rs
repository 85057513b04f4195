//! Makes the job wait while a fault affects more nodes than it can replace.
//!
//! Every fault is one node's, the site's or the program's. `suspect_workers`, `ports` and `mounts`
//! replace a node, this module waits for the site, and `recovery` counts what remains against the
//! program. journal/fault-policy.md has the reasons.

use std::collections::BTreeSet;
use std::time::Duration;

use respare_types::event::{OutageCause, Outcome};
use respare_types::ranks::{Cut, RankFailure, RankFailureKind};
use respare_types::transfer::Pace;
use respare_types::{Epoch, Incarnation};

use super::recovery::{MAX_CRASH_COUNT, MAX_INTERRUPTION_COUNT};
use super::signals::resolve_signaled_failure;
use super::{ChangeTimer, Coordinator, View};
use crate::JobState;
use crate::entry::{AbortCause, Entry};
use crate::message::{EpochProgress, MountFault};
use crate::state::{Outage, Phase, Stripe};

/// In the order of their precedence.
const CAUSES: [OutageCause; 4] = [
    OutageCause::FileSystemErrors,
    OutageCause::Network,
    OutageCause::UnreachableNodes,
    OutageCause::UnresponsiveFileSystem,
];
/// Nodes recover from an outage at different times. One that stays behind for this many failure
/// timeouts has a fault of its own.
pub(crate) const SETTLING_FACTOR: u32 = 15;

#[derive(Default)]
pub(super) struct OutageTimers {
    /// By `Outage::start_index`.
    outage: ChangeTimer<u64>,
    /// By that index, the number of workers without a network, and whether they can be replaced.
    replacement: ChangeTimer<(u64, usize, bool)>,
    /// By the observed cause and nodes.
    evidence: ChangeTimer<Option<(OutageCause, BTreeSet<Incarnation>)>>,
    /// By `Counters::progress_count`, from when an outage first delays the response to SIGTERM.
    termination: ChangeTimer<u64>,
    /// The `Outage::start_index` of the last outage whose errors the probes have had too.
    probed_outage: Option<u64>,
}

impl Coordinator {
    pub(super) fn decide_outage(&mut self, view: View) -> Option<Entry> {
        let View { state, now, .. } = view;
        if state.phase != Phase::Running {
            return None;
        }
        let get_elapsed = |it: &Outage| self.outage_timers.outage.get_elapsed(it.start_index, now);
        let elapsed = state.outage.as_ref().map_or(Duration::ZERO, get_elapsed);
        let evidence = self.find_outage(view, elapsed);
        let stable_time = self.outage_timers.evidence.get_elapsed(evidence.clone(), now);
        let Some(outage) = &state.outage else {
            return evidence.map(|(cause, nodes)| self.create_outage_entry(state, cause, nodes));
        };
        let has_failed_probe =
            |&node| matches!(self.get_mount_fault(node), Some(MountFault::Failed { .. }));
        if outage.nodes.iter().any(has_failed_probe) {
            self.outage_timers.probed_outage = Some(outage.start_index);
        }
        // The probes show the end of such an outage. After any other, the next one may be its rest.
        let is_probed = self.outage_timers.probed_outage == Some(outage.start_index);
        let duration = if is_probed { Duration::ZERO } else { elapsed };
        let (cause, nodes) = match evidence {
            Some((cause, nodes)) if cause == outage.cause => (cause, nodes),
            // A cause of higher precedence takes over any rollback.
            Some(_) => return Some(Entry::EndOutage { rolls_back: false, duration }),
            None => {
                // A new leader has no evidence yet.
                let mut holders = state.stripes.iter().flat_map(Stripe::get_holders);
                let rolls_back = outage.cause.has_disturbed_ranks();
                let has_reports = holders.all(|holder| self.get_report(holder).is_some());
                return has_reports.then_some(Entry::EndOutage { rolls_back, duration });
            }
        };
        if nodes != outage.nodes && stable_time >= state.config.failure_timeout {
            return Some(self.create_outage_entry(state, cause, nodes));
        }
        if let Some(entry) = self.decide_termination(view, outage) {
            return Some(entry);
        }
        match cause {
            OutageCause::Network => self.decide_network_outage(view, outage, elapsed),
            OutageCause::FileSystemErrors if elapsed >= state.get_outage_timeout()? => {
                let reason = state.describe_outage()?;
                let message =
                    format!("--unrecoverable-timeout has passed while waiting for {reason}");
                Some(Entry::End(Outcome::Failed(message)))
            }
            OutageCause::FileSystemErrors => self.replace_failing_writer(view, &nodes, elapsed),
            OutageCause::UnresponsiveFileSystem => self.abort_blocked_epoch(state, elapsed),
            // The detector ends this wait.
            OutageCause::UnreachableNodes => None,
        }
    }

    fn create_outage_entry(
        &self,
        state: &JobState,
        cause: OutageCause,
        nodes: BTreeSet<Incarnation>,
    ) -> Entry {
        let error = nodes.iter().find_map(|&node| self.find_file_system_error(state, node, true));
        Entry::RecordOutage { cause, nodes, error: error.cloned() }
    }

    /// Returns the first cause that has evidence, with its nodes. No cause after that of the current
    /// outage is considered, so that the latter ends first. It has lasted for `elapsed`.
    fn find_outage(
        &self,
        view: View,
        elapsed: Duration,
    ) -> Option<(OutageCause, BTreeSet<Incarnation>)> {
        let state = view.state;
        for cause in CAUSES {
            let is_current = state.get_outage_cause() == Some(cause);
            let can_roll_back =
                is_current || state.counters.interruption_count < MAX_INTERRUPTION_COUNT;
            let nodes = match cause {
                _ if cause.has_disturbed_ranks() && !can_roll_back => continue,
                OutageCause::FileSystemErrors => {
                    self.find_nodes_with_errors(state, is_current.then_some(elapsed))
                }
                OutageCause::Network => self.find_workers_without_network(state, is_current),
                OutageCause::UnreachableNodes => {
                    let delay = state.config.failure_timeout * u32::from(!is_current);
                    self.detector.find_awaited_nodes(view, delay)
                }
                OutageCause::UnresponsiveFileSystem => self.find_nodes_without_answer(view),
            };
            if is_current || !nodes.is_empty() {
                return (!nodes.is_empty()).then_some((cause, nodes));
            }
        }
        None
    }

    fn decide_network_outage(
        &mut self,
        View { state, now, .. }: View,
        outage: &Outage,
        elapsed: Duration,
    ) -> Option<Entry> {
        let timeout = state.config.unrecoverable_timeout;
        let failure = self.find_rank_failure(state).cloned();
        let is_computing = failure.is_none() && state.recovery.is_none();
        let has_advanced = state.counters.progress_count > outage.start_progress_count;
        if is_computing {
            let has_ended = has_advanced || state.is_finished() || elapsed >= timeout;
            return has_ended.then_some(Entry::EndOutage { rolls_back: false, duration: elapsed });
        }
        // A kill is no evidence that the ranks need that network.
        if state.has_restarted_without_network()
            && failure.as_ref().is_some_and(|failure| failure.kind.is_kill())
        {
            return Some(Entry::EndOutage { rolls_back: false, duration: elapsed });
        }
        let fence = self.replace_worker_without_port(state);
        let key = (outage.start_index, outage.nodes.len(), fence.is_some());
        let is_settled = self.outage_timers.replacement.get_elapsed(key, now)
            >= SETTLING_FACTOR * state.config.failure_timeout;
        if fence.is_some() && (is_settled || elapsed >= timeout) {
            return fence;
        }
        if elapsed >= timeout {
            let stripe = state.list_outage_members().first()?.stripe? as usize;
            let cause = "their network was down for --unrecoverable-timeout";
            let is_affected = |node| outage.nodes.contains(&node);
            return Some(Entry::End(state.describe_loss(stripe, is_affected, cause)));
        }
        // Only a restart shows whether MPI needs that network. It comes late, because a library that
        // starts without its network can choose a slower one for good.
        let is_trial_due = elapsed >= timeout / 2
            && state.generation == outage.start_generation
            && state.counters.crash_count < MAX_CRASH_COUNT;
        let failure = failure.filter(|_| is_trial_due)?;
        let failure = RankFailure { kind: RankFailureKind::Crashed, ending: None, ..failure };
        Some(Entry::RollBack { generation: state.generation, failure })
    }

    /// Returns whether the shared file system has answered every worker since the next epoch became
    /// due, and asks for that. A rank that enters a cut cannot leave it while its calls block.
    pub(super) fn check_mounts(&mut self, state: &JobState) -> bool {
        if state.output_token.is_none() || state.saved.is_none() {
            return true;
        }
        let epoch = Some(Epoch(state.counters.last_epoch.0 + 1));
        self.queries.mount_check = epoch;
        let mut reports = state.get_workers().map(|worker| self.get_report(worker));
        reports.all(|report| report.is_some_and(|report| report.mount_check >= epoch))
    }

    /// Aborts an epoch that holds the ranks until a blocked worker has sealed its output. The wait
    /// doubles with each abort, in case the file system is merely slow.
    fn abort_blocked_epoch(&self, state: &JobState, elapsed: Duration) -> Option<Entry> {
        let open = state.open.filter(|open| open.cut != Some(Cut::Final))?;
        let has_sealed = |worker| {
            matches!(
                self.get_report(worker).and_then(|report| report.epoch.as_ref()),
                Some((epoch, EpochProgress::Encoding { .. } | EpochProgress::Acknowledged(_)))
                    if *epoch == open.epoch
            )
        };
        let factor = 2_u32.saturating_pow(state.counters.deadline_count) - 1;
        let is_due = state.get_encoding_pace() == Pace::FullSpeed
            && elapsed >= state.config.failure_timeout.saturating_mul(factor)
            && !state.get_workers().all(has_sealed);
        is_due.then(|| Entry::AbortEpoch {
            epoch: open.epoch,
            cause: AbortCause::Deadline,
            reason: "the shared file system does not answer".to_owned(),
        })
    }

    /// Ends a job that has got SIGTERM, if its program cannot respond before the end of `outage`.
    fn decide_termination(
        &mut self,
        View { state, now, .. }: View,
        outage: &Outage,
    ) -> Option<Entry> {
        let needs_restart = || {
            let failure = self.find_rank_failure(state).cloned();
            let kind = failure.map(|failure| resolve_signaled_failure(state, failure).kind);
            state.recovery.is_some() || kind.is_some_and(|kind| kind != RankFailureKind::Errored)
        };
        let is_blocked = state.counters.has_pending_termination
            && match outage.cause {
                OutageCause::FileSystemErrors | OutageCause::UnreachableNodes => true,
                OutageCause::Network => needs_restart() || self.find_rank_failure(state).is_some(),
                // The program's own restart files can make the file system slow.
                OutageCause::UnresponsiveFileSystem => needs_restart(),
            };
        let is_due = is_blocked
            && self.outage_timers.termination.get_elapsed(state.counters.progress_count, now)
                >= state.config.get_termination_timeout();
        let reason = is_due.then(|| state.describe_outage())??;
        Some(Entry::End(Outcome::Failed(format!("SIGTERM has ended the wait for {reason}"))))
    }
}

/// Returns whether `failure` has to wait for the end of the current outage, in which no restart works.
pub(super) fn is_failure_postponed(state: &JobState, failure: &RankFailure) -> bool {
    match state.get_outage_cause() {
        None | Some(OutageCause::UnreachableNodes) => false,
        Some(OutageCause::UnresponsiveFileSystem) => failure.kind != RankFailureKind::Errored,
        Some(OutageCause::Network | OutageCause::FileSystemErrors) => true,
    }
}
