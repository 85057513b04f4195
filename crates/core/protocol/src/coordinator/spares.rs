//! Decisions that refill the pool of spares.
//!
//! The log numbers each request and names the node that makes it, so a change of leader neither
//! repeats nor loses one. There are never more open requests than missing nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use respare_types::Incarnation;
use respare_types::signal::JobSignal;

use super::{ChangeTimer, Coordinator, View};
use crate::entry::Entry;
use crate::message::MountFault::Unresponsive;
use crate::state::Phase;

/// Each failed request doubles the delay before the next one, up to this many times.
const MAX_DOUBLING_COUNT: u32 = 10;
/// A job that waits for a node repeats its request this often before it gives up, whatever has failed earlier.
const MIN_ATTEMPT_COUNT: u32 = 10;
/// In failure timeouts: how long a relocated node counts as a spare before it has rejoined.
const REJOIN_FACTOR: u32 = 5;

#[derive(Default)]
pub(super) struct RequestTimers {
    /// When this leader first saw each open request.
    opened_at: BTreeMap<u32, Duration>,
    last_failure: ChangeTimer<u32>,
    /// Until then, a relocated node is expected to rejoin.
    rejoin_deadline: Duration,
}

impl Coordinator {
    /// Decides while a lost worker has no replacement. No rollback or epoch can succeed then,
    /// and attempts would exhaust their limits.
    pub(super) fn decide_without_replacement(&mut self, view: View) -> Option<Entry> {
        let decisions = [
            Self::decide_success,
            Self::decide_fence,
            Self::decide_outage,
            Self::decide_fatal_error,
            Self::decide_lost_shard,
            Self::decide_reachable_repair,
            Self::decide_signal,
            Self::decide_voters,
            Self::decide_admission,
            Self::decide_request,
            Self::decide_spare_request,
        ];
        decisions.iter().find_map(|decide| decide(self, view))
    }

    /// Like `decide_repair`, for the stripes in which no destination is itself waiting for its
    /// replacement. The end of a repair can free the parity node that another stripe waits for.
    fn decide_reachable_repair(&mut self, view: View) -> Option<Entry> {
        let unreachable = view.state.list_unreachable_members();
        (0..).zip(&view.state.stripes).find_map(|(stripe_index, stripe)| {
            let repair = stripe.repair.as_ref()?;
            let mut destinations =
                repair.destinations.iter().filter_map(|&index| stripe.slots[index as usize].holder);
            if destinations.any(|node| unreachable.contains(&node)) {
                return None;
            }
            self.decide_stripe_repair(view, stripe_index, stripe, repair)
        })
    }

    pub(super) fn decide_spare_request(&mut self, View { state, now, .. }: View) -> Option<Entry> {
        if state.phase != Phase::Running
            || state.is_finished() && state.count_unreplaced_members() == 0
        {
            return None;
        }
        let (requester, timeout) = self.choose_requester(state.counters.failed_request_count)?;
        let can_use_mount = self.get_mount_fault(requester).is_none();
        let timers = &mut self.request_timers;
        if state.has_handover() && state.members.values().any(|it| state.is_relocating(it)) {
            timers.rejoin_deadline = now + state.config.failure_timeout * REJOIN_FACTOR;
        }
        timers.opened_at.retain(|request, _| state.spare_requests.contains_key(request));
        for (&request, previous) in &state.spare_requests {
            let report = self.reports.get(previous).map(|received| &received.report);
            let mut failures = report.into_iter().flat_map(|report| &report.failed_spare_requests);
            if let Some((_, reason)) = failures.find(|(failed, _)| *failed == request) {
                return Some(Entry::FailSpareRequest { request, reason: reason.clone() });
            }
            if now - *timers.opened_at.entry(request).or_insert(now) >= timeout {
                let reason = "no node joined within --spare-timeout".to_owned();
                return Some(Entry::FailSpareRequest { request, reason });
            }
            // Only a shared output directory tells whether the lost requester had run the command.
            let is_blocked =
                can_use_mount && report.is_some_and(|it| it.mount_fault == Some(Unresponsive));
            if (is_blocked || !state.members.contains_key(previous)) && state.output_token.is_some()
            {
                return Some(Entry::RequestSpare { request, requester });
            }
        }
        let failure_count = state.counters.failed_request_count;
        let mut delay =
            state.config.failure_timeout * ((1 << failure_count.min(MAX_DOUBLING_COUNT)) - 1);
        if state.count_unreplaced_members() > 0 {
            delay = delay.min(state.config.unrecoverable_timeout / MIN_ATTEMPT_COUNT);
        }
        let is_due = timers.last_failure.get_elapsed(failure_count, now) >= delay;
        let request = state.counters.last_spare_request + 1;
        (is_due && state.count_missing_spares() > usize::from(now < timers.rejoin_deadline))
            .then_some(Entry::RequestSpare { request, requester })
    }

    /// Asks the program to stop if a loss has left fewer than `JobConfig::min_extra_node_count`.
    pub(super) fn decide_node_shortage(&mut self, View { state, .. }: View) -> Option<Entry> {
        let config = &state.config;
        if config.min_extra_node_count == 0
            || state.phase != Phase::Running
            || state.is_finished()
            || !state.launches_with_fenced_nodes.contains(&state.launch)
            || state.count_extra_nodes() >= config.min_extra_node_count as usize
        {
            return None;
        }
        match config.stop_signal.map(|number| JobSignal::create_shared(number, true)) {
            Some(signal) => (!state.has_signal(&signal)).then_some(Entry::Signal(signal)),
            None => (!state.stop_requested).then_some(Entry::RequestStop),
        }
    }

    /// Returns a healthy member that has a spare command, with its timeout for requests. Each failure
    /// selects the next one, since the cause can be its host.
    fn choose_requester(&self, failure_count: u32) -> Option<(Incarnation, Duration)> {
        let candidates = self.reports.iter().filter_map(|(&member, received)| {
            let report = &received.report;
            let timeout = report.spare_timeout?;
            let is_healthy = report.fault.is_none()
                && report.output_token.is_some()
                && !self.detector.get_suspects().contains(&member);
            is_healthy.then_some((member, timeout))
        });
        let mut candidates = Vec::from_iter(candidates);
        let has_mount = |&(member, _): &_| self.get_mount_fault(member).is_none();
        if candidates.iter().any(has_mount) {
            candidates.retain(has_mount);
        }
        Some(candidates[(failure_count as usize).checked_rem(candidates.len())?])
    }
}
