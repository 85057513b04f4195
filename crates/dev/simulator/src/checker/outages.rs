//! Checks the fault policy: what the job may do during an outage, and how one ends.

use respare_protocol::JobState;
use respare_protocol::state::Phase;
use respare_types::event::{OutageCause, Outcome, Role};
use respare_types::signal::SIGTERM;
use respare_types::{Generation, Incarnation};

use super::Checker;
use crate::model::agent::get_host_index;
use crate::model::host_faults::HostFault;
use crate::simulation::Context;
use crate::{HostIndex, Mark, NEVER, TIMEOUT, Time};

/// The time in which every agent notices the end of an outage.
const PROBE_TIME: Time = 2 * TIMEOUT;

impl Checker<'_> {
    /// An outage impairs no host, so it excuses no fence.
    pub fn record_outage(&mut self, fault: HostFault, now: Time, ends_at: Time) {
        let backoff = self.scenario.job.unrecoverable_timeout.as_micros() as Time / 7;
        let delay = PROBE_TIME + if fault == HostFault::WriteErrors { backoff } else { 0 };
        match ends_at {
            NEVER => self.permanent_outage_at = Some(now),
            _ => self.healed_at = self.healed_at.max(ends_at + delay),
        }
    }

    pub fn record_rank_failure(&mut self, worker: Incarnation, generation: Generation) {
        self.failed_generations.entry(worker).or_default().insert(generation);
    }

    pub(super) fn has_repeated_rank_failures(&self, worker: Incarnation) -> bool {
        self.failed_generations.get(&worker).is_some_and(|generations| generations.len() > 1)
    }

    /// A faulty host may be fenced again, unless the job has preferred it to a healthy node although it
    /// had fenced it for a fault.
    pub(super) fn record_last_resorts(&mut self, previous: &JobState, state: &JobState) {
        let is_faulty = |node| self.faulty_hosts.contains(&get_host_index(node));
        let is_marked = |node| state.faulty_nodes.contains(&state.members[&node].node);
        let is_healthy =
            |node| !is_faulty(node) && !is_marked(node) && !self.tolerance.was_impaired(node);
        let has_alternative = |worker| {
            // A handover moves roles only to spares.
            let stripe = state.get_stripe_of(worker).filter(|_| previous.handover.is_none());
            let holders = stripe.into_iter().flat_map(|stripe| stripe.get_holders());
            let parity_nodes = holders.filter(|node| state.members[node].role == Role::Parity);
            let spares = state.get_available_spares().map(|spare| spare.peer.incarnation);
            parity_nodes.chain(spares).any(is_healthy)
        };
        let workers = Vec::from_iter(state.get_workers().filter(|&worker| {
            is_faulty(worker)
                && previous.get_worker_index(worker).is_none()
                && !(is_marked(worker) && has_alternative(worker))
        }));
        self.last_resort_workers.extend(workers);
    }

    pub(super) fn check_outage(
        &mut self,
        context: &mut Context,
        host: HostIndex,
        previous: &JobState,
        state: &JobState,
    ) {
        // A single voter can record an outage and end the job in one transition.
        let has_skipped_entry = state.index > previous.index + 1;
        if let Phase::Ended(outcome) = &state.phase
            && (previous.outage.is_some() || has_skipped_entry)
        {
            if let Outcome::Failed(message) | Outcome::Unrecoverable(message) = outcome
                && message.starts_with("SIGTERM")
                && state.has_signal_number(SIGTERM)
            {
                context.record_mark(Mark::TerminatedDuringOutage, host);
                self.has_outage_timed_out = true;
            } else if let Outcome::Failed(message) | Outcome::Unrecoverable(message) = outcome
                && message.contains("--unrecoverable-timeout")
                && let Some(started_at) = self.permanent_outage_at
            {
                assert!(
                    !state.has_signal_number(SIGTERM),
                    "liveness: SIGTERM has waited for the timeout of an outage"
                );
                let timeout = state.config.unrecoverable_timeout;
                let timeout = timeout.div_f64(1.0 + self.scenario.max_clock_skew);
                assert!(
                    context.now - started_at >= timeout.as_micros() as Time,
                    "P2: the job stopped before the timeout of its outage"
                );
                self.has_outage_timed_out = true;
            }
            return;
        }
        let Some(outage) = &previous.outage else { return };
        let is_rolled_back = state.generation > previous.generation;
        let is_ongoing =
            state.outage.as_ref().is_some_and(|it| it.start_index == outage.start_index);
        if is_ongoing && is_rolled_back {
            context.record_mark(Mark::RestartedDuringOutage, host);
        }
        if outage.cause == OutageCause::FileSystemErrors {
            assert!(
                !is_ongoing || state.saved == previous.saved,
                "P2: an epoch is saved while the file system returns errors"
            );
            assert!(
                is_ongoing || is_rolled_back || previous.is_finished(),
                "P2: ranks that can have seen errors of the file system continue"
            );
        }
    }
}
