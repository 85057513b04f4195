//! Decisions about the signals that members have received, and the ranks that they have ended.

use respare_types::ranks::{RankFailure, RankFailureKind};
use respare_types::signal::{JobSignal, SIGTERM};

use super::{Coordinator, View};
use crate::JobState;
use crate::entry::Entry;
use crate::message::Report;
use crate::state::{Phase, Stripe};

impl Coordinator {
    pub(super) fn decide_signal(&mut self, View { state, .. }: View) -> Option<Entry> {
        if state.phase != Phase::Running {
            return None;
        }
        // SIGTERM also means that one node, or one rack, is shutting down. If the job cannot survive
        // that, the program gets the time that remains for its restart.
        let is_terminating =
            |holder| self.get_report(holder).is_some_and(|report| report.is_terminating);
        let holders = || state.stripes.iter().flat_map(Stripe::get_holders);
        let is_majority =
            2 * holders().filter(|&holder| is_terminating(holder)).count() > holders().count();
        let is_fatal = state.stripes.iter().any(|stripe| {
            stripe.get_holders().any(is_terminating) && !state.can_lose(stripe, is_terminating)
        });
        let termination = (is_majority || is_fatal)
            .then(|| JobSignal { is_broadcast: true, ..JobSignal::create_shared(SIGTERM, false) });
        let signals = self.reports.values().filter_map(|received| received.report.signal);
        signals.chain(termination).find(|signal| !state.has_signal(signal)).map(Entry::Signal)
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
