//! Decisions about the signals that members have received, and the ranks that they have ended.

use std::collections::BTreeSet;

use respare_types::ranks::{RankFailure, RankFailureKind};
use respare_types::signal::{JobSignal, SIGTERM};

use super::{Coordinator, ReceivedReport, View};
use crate::JobState;
use crate::entry::Entry;
use crate::message::Report;
use crate::state::{Phase, Stripe};

/// The failure timeouts for which the receivers of a signal wait for a repair that lets them leave. The
/// program has the rest of the termination timeout for its restart.
const REPAIR_WAIT_FACTOR: u32 = 5;

impl Coordinator {
    pub(super) fn decide_signal(&mut self, View { state, now, .. }: View) -> Option<Entry> {
        if state.phase != Phase::Running {
            return None;
        }
        let has_receiver = self.reports.values().any(|ReceivedReport { report, .. }| {
            report.is_terminating && !state.has_signal_number(SIGTERM)
                || report.signal.is_some_and(|it| it.needs_quorum && !state.has_signal(&it))
        });
        let awaits_repair = self.signal_timer.get_elapsed(has_receiver, now)
            < REPAIR_WAIT_FACTOR * state.config.failure_timeout;
        let termination = self
            .has_signal_quorum(state, awaits_repair, |report| report.is_terminating)
            .then(|| JobSignal { is_broadcast: true, ..JobSignal::create_shared(SIGTERM, false) });
        let is_for_job = |signal: &JobSignal| {
            // Once the log has the number, this can be a late copy, which must not end its node.
            !signal.needs_quorum
                || state.has_signal_number(signal.number)
                || self.has_signal_quorum(state, awaits_repair, |report| {
                    report.signal.is_some_and(|other| other.number == signal.number)
                })
        };
        let signals = self.reports.values().filter_map(|received| received.report.signal);
        let mut signals = signals.chain(termination).filter(|signal| !state.has_signal(signal));
        signals.find(is_for_job).map(Entry::Signal)
    }

    /// A terminating signal also means that one node, or one rack, is shutting down. If the job cannot
    /// survive that, the program gets the time that remains for its restart. With `awaits_repair`, the
    /// shards that are being rebuilt count as intact.
    fn has_signal_quorum(
        &self,
        state: &JobState,
        awaits_repair: bool,
        has_signal: impl Fn(&Report) -> bool,
    ) -> bool {
        let is_receiver =
            |holder| !state.is_incoming(holder) && self.get_report(holder).is_some_and(&has_signal);
        // A promoted parity node holds two slots. Vacant slots count as nodes without the signal, so
        // that a crash does not turn a minority of receivers into a majority.
        let holders = state.stripes.iter().flat_map(Stripe::get_holders);
        let receivers = BTreeSet::from_iter(holders.filter(|&holder| is_receiver(holder)));
        let slot_count: usize = state.stripes.iter().map(|stripe| stripe.slots.len()).sum();
        2 * receivers.len() > slot_count
            || state.stripes.iter().any(|stripe| {
                if !stripe.get_holders().any(is_receiver) {
                    return false;
                }
                let mut stripe = stripe.clone();
                let repair = stripe.repair.take().filter(|_| awaits_repair);
                for index in repair.into_iter().flat_map(|repair| repair.destinations) {
                    stripe.slots[index as usize].intact_since = Some(state.index);
                }
                let can_wait =
                    !state.spare_requests.is_empty() && state.can_decode(&stripe, is_receiver);
                !state.can_lose(&stripe, is_receiver) && !can_wait
            })
    }

    /// Returns whether a worker reports, by `is_affected`, a SIGTERM that may be meant for its node
    /// alone. The job must not end before the log has that signal, or the worker has left.
    pub(super) fn has_unconfirmed_termination(
        &self,
        state: &JobState,
        is_affected: fn(&Report) -> bool,
    ) -> bool {
        !state.has_signal_number(SIGTERM)
            && state.get_workers().filter_map(|worker| self.get_report(worker)).any(is_affected)
    }
}

/// Replaces `Signaled` by the kind that it counts as.
pub(super) fn resolve_signaled_failure(state: &JobState, failure: RankFailure) -> RankFailure {
    let kind = match failure.kind {
        RankFailureKind::Signaled(number) if state.has_signal_number(number) => {
            RankFailureKind::Errored
        }
        RankFailureKind::Signaled(_) => RankFailureKind::Crashed,
        kind => kind,
    };
    RankFailure { kind, ..failure }
}
