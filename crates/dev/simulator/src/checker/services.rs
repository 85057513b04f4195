//! Checks the requests for spares, the draining of slow nodes and the retry of aborted epochs.

use respare_protocol::JobState;
use respare_protocol::state::{EpochPurpose, Phase};
use respare_types::Incarnation;
use respare_types::event::Outcome;

use super::Checker;
use crate::model::agent::{Host, get_host_index};
use crate::{TIMEOUT, Time};

/// The longest delay of a retry, plus the time that a new leader needs for the members' reports.
const RETRY_TIMEOUT: Time = 3 * TIMEOUT / 2;

impl Checker<'_> {
    /// Returns whether the command for `request` runs, which a shared directory allows only once.
    pub fn record_spare_command(&mut self, request: u32) -> bool {
        let is_first = self.spare_commands.insert(request);
        assert!(
            is_first || self.scenario.has_shared_file_system,
            "spares: the command of request {request} runs twice"
        );
        is_first
    }

    pub(super) fn check_services(
        &mut self,
        hosts: &[Host],
        previous: &JobState,
        state: &JobState,
        now: Time,
    ) {
        if state.counters.last_spare_request > previous.counters.last_spare_request
            && state.index == previous.index + 1
        {
            let usable_count =
                state.members.values().filter(|member| member.stripe.is_some()).count()
                    + state.get_available_spares().count();
            let limit = state.config.get_required_node_count() + state.config.layout.spare_count;
            assert!(
                usable_count - state.count_unreplaced_members() + state.spare_requests.len()
                    <= limit as usize,
                "spares: more nodes are requested than the job lacks"
            );
        }
        for &(stripe, shard_index) in state.slow_slots.difference(&previous.slow_slots) {
            let holder = previous.stripes[stripe as usize].slots[shard_index as usize].holder;
            let host = get_host_index(holder.expect("a slow slot has a holder"));
            assert!(
                hosts[host].slowness.is_some(),
                "liveness: healthy host {host} is drained as slow"
            );
        }
        assert!(
            !state.has_handover()
                || state.open.is_none_or(|open| open.purpose == EpochPurpose::Final)
                    && (!state.is_epoch_overdue || state.counters.refusal_count > 0),
            "P5: a handover delays an epoch that is open or aborted"
        );
        self.check_retry(previous, state, now);
        self.check_node_shortage(hosts, previous, state, now);
    }

    /// Checks that a job that lacks nodes asks its program to stop, and waits for requested ones.
    fn check_node_shortage(
        &mut self,
        hosts: &[Host],
        previous: &JobState,
        state: &JobState,
        now: Time,
    ) {
        self.member_launches
            .extend(previous.members.iter().map(|(&node, member)| (node, member.launch)));
        let is_of_other_launch =
            |node| self.member_launches.get(node).is_some_and(|&launch| launch != previous.launch);
        assert!(
            state.counters.last_epoch == previous.counters.last_epoch
                || state.stop_requested
                || previous.fenced.keys().all(is_of_other_launch)
                || previous.count_extra_nodes().max(state.count_extra_nodes())
                    >= state.config.min_extra_node_count as usize,
            "spares: the job continues below --min-extra-nodes"
        );
        if !previous.is_awaiting_replacement() {
            self.replacement_awaited_since.take_if(|_| previous.outage.is_none());
            return;
        }
        let elapsed = now - *self.replacement_awaited_since.get_or_insert(now);
        let outage_nodes = &previous.outage.as_ref().expect("the job waits").nodes;
        let is_healthy = |&node: &Incarnation| {
            hosts[get_host_index(node)].find_agent(node).is_some()
                && !self.tolerance.was_impaired(node)
        };
        // The wait can have started an unrecoverable timeout before the first request that is open.
        let min_wait_time = self
            .scenario
            .get_spare_timeout()
            .saturating_sub(2 * state.config.unrecoverable_timeout);
        assert!(
            !matches!(&state.phase, Phase::Ended(Outcome::Unrecoverable(cause)) if !cause.contains("checksum"))
                || u128::from(elapsed) >= min_wait_time.as_micros()
                || !previous
                    .members
                    .keys()
                    .all(|node| outage_nodes.contains(node) || is_healthy(node)),
            "spares: a decodable job stops after {elapsed} microseconds although a node is requested"
        );
    }

    /// Requires that a periodic epoch that was aborted without a rollback opens again without delay.
    fn check_retry(&mut self, previous: &JobState, state: &JobState, now: Time) {
        if state.open.is_some()
            || state.generation != previous.generation
            || state.phase != Phase::Running
        {
            let due_at = self
                .retry_due_at
                .take()
                .filter(|_| state.generation == previous.generation)
                .filter(|_| state.open.is_some_and(|open| open.purpose == EpochPurpose::Periodic));
            let delay =
                now.saturating_sub(due_at.unwrap_or(now).max(self.healed_at).max(self.elected_at));
            assert!(
                delay <= RETRY_TIMEOUT
                    || self.tolerance.has_permanent_impairment()
                    || self.tolerance.is_exceeded,
                "P5: an aborted epoch is retried {delay} microseconds late"
            );
            return;
        }
        let is_aborted = previous.saved == state.saved
            && previous.open.is_some_and(|open| open.purpose == EpochPurpose::Periodic);
        let was_repairing = previous.stripes.iter().any(|stripe| stripe.repair.is_some());
        if is_aborted
            || self.retry_due_at.is_some() && (was_repairing || previous.recovery.is_some())
        {
            self.retry_due_at = Some(now);
        }
    }
}
