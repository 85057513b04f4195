//! Decisions that start, cancel and complete a drain or a take-over.

use std::collections::BTreeSet;
use std::time::Duration;

use respare_types::event::Role;
use respare_types::signal::SIGTERM;
use respare_types::{Epoch, Incarnation, LaunchId, TransferId};

use super::epochs::PROMPT_ATTEMPT_COUNT;
use super::recovery::get_transfer_deadline;
use super::successors::assign_successors;
use super::{ChangeTimer, Coordinator, View};
use crate::JobState;
use crate::entry::{Entry, FenceReason, Removal, VoterChange};
use crate::state::{Handover, Member, Phase, Stripe};

/// In failure timeouts: how long a launch that lacks nodes for some parity shards waits for another.
const MISSING_NODE_FACTOR: u32 = 5;
/// Each failed copy doubles the delay before the next handover, up to this many times.
const MAX_DOUBLING_COUNT: u32 = 6;

#[derive(Default)]
pub(super) struct HandoverTimers {
    copy: ChangeTimer<TransferId>,
    incoming_count: ChangeTimer<usize>,
    draining_count: ChangeTimer<usize>,
    /// The last epoch that was saved for a handover, with the time of its commit.
    pub commit: Option<(Epoch, Duration)>,
    /// `JobState::find_relocation` at this log index.
    relocation: Option<(u64, Option<(Incarnation, Incarnation)>)>,
    failure_count: u32,
    retry_at: Duration,
}

/// The nodes of a handover that can start.
pub(super) struct DueHandover<'a> {
    launch: LaunchId,
    departing: Vec<&'a Member>,
    spares: Vec<&'a Member>,
}

impl DueHandover<'_> {
    /// Returns whether a new epoch must precede the copies, as it must if ranks move.
    pub fn needs_epoch(&self, state: &JobState) -> bool {
        state.has_pieces() || self.departing.iter().any(|member| member.role == Role::Worker)
    }
}

impl Coordinator {
    /// Returns the voter that is to lead while this one leaves the Raft group.
    pub fn choose_successor(&mut self, view: View) -> Option<Incarnation> {
        let View { state, leader, .. } = view;
        let suspects = self.detector.find_suspects(view);
        let voters = state.get_voter_peers().map(|peer| peer.incarnation);
        voters.filter(|voter| *voter != leader && !suspects.contains(voter)).min_by_key(|&voter| {
            let member = &state.members[&voter];
            (state.is_misplaced_voter(voter), member.is_draining, member.role == Role::Worker)
        })
    }

    /// Returns whether nothing that `node` reports speaks against giving it a role.
    fn is_fit_successor(&self, node: Incarnation) -> bool {
        !self.detector.get_suspects().contains(&node)
            && self.get_report(node).is_some_and(|report| {
                report.output_token.is_some()
                    && !report.is_terminating
                    && report.fault.is_none()
                    && report.mount_fault.is_none()
            })
    }

    /// Returns the nodes that would move the roles of the `is_departing` members to `launch`.
    fn collect_handover_nodes<'a>(
        &self,
        state: &'a JobState,
        launch: LaunchId,
        is_departing: impl Fn(&Member) -> bool,
    ) -> DueHandover<'a> {
        let assigned = state.members.values().filter(|member| member.role != Role::Spare);
        let departing = Vec::from_iter(assigned.filter(|member| is_departing(member)));
        let mut spares = Vec::from_iter(state.get_spares().filter(|spare| {
            spare.launch == launch && self.is_fit_successor(spare.peer.incarnation)
        }));
        if departing.iter().any(|member| member.role == Role::Worker) {
            let required_bytes = self.get_successor_budget(state);
            spares.retain(|spare| self.has_budget(spare.peer.incarnation, required_bytes));
        }
        let has_all_ports = |spare: &&Member| {
            self.get_report(spare.peer.incarnation).is_some_and(|it| it.lost_ports.is_empty())
        };
        if spares.iter().copied().filter(has_all_ports).count() >= departing.len() {
            spares.retain(has_all_ports);
        }
        DueHandover { launch, departing, spares }
    }

    fn find_due_take_over<'a>(&mut self, view: View<'a>) -> Option<DueHandover<'a>> {
        let View { state, now, .. } = view;
        let incoming = state.members.values().filter(|member| member.launch != state.launch);
        let timer = &mut self.handover_timers.incoming_count;
        let may_grow = timer.get_elapsed(incoming.clone().count(), now)
            < state.config.failure_timeout * MISSING_NODE_FACTOR;
        // The program has been told to end.
        if state.has_signal_number(SIGTERM) {
            return None;
        }
        BTreeSet::from_iter(incoming.map(|member| member.launch)).into_iter().find_map(|launch| {
            let due = self.collect_handover_nodes(state, launch, |member| member.launch != launch);
            let required = due.departing.iter().filter(|it| may_grow || it.role != Role::Parity);
            (due.spares.len() >= required.count()).then_some(due)
        })
    }

    /// Returns a move that separates a stripe's members, if nothing else needs the spares.
    fn find_due_relocation<'a>(&mut self, state: &'a JobState) -> Option<DueHandover<'a>> {
        let is_idle = state.saved.is_some()
            && state.recovery.is_none()
            && state.outage.is_none()
            && !state.stop_requested
            && !state.has_signal_number(SIGTERM)
            && state.stripes.iter().all(|stripe| !stripe.is_degraded && stripe.pieces.is_none());
        if !is_idle {
            return None;
        }
        let relocation = &mut self.handover_timers.relocation;
        relocation.take_if(|(index, _)| *index != state.index);
        let (node, spare) =
            relocation.get_or_insert_with(|| (state.index, state.find_relocation())).1?;
        let is_due = state.members.values().all(|it| !it.is_draining && it.launch == state.launch)
            // The departing node is absent until it has rejoined.
            && state.count_extra_nodes() > state.config.min_extra_node_count as usize
            && state.can_drain(node)
            && self.is_fit_successor(spare)
            && self.has_budget(spare, self.get_successor_budget(state))
            && self.get_report(spare).is_some_and(|report| report.lost_ports.is_empty());
        let [departing, spares] = [node, spare].map(|node| vec![&state.members[&node]]);
        is_due.then_some(DueHandover { launch: state.launch, departing, spares })
    }

    pub(super) fn find_due_handover<'a>(&mut self, view: View<'a>) -> Option<DueHandover<'a>> {
        let View { state, now, .. } = view;
        // The requests of one command arrive one by one.
        let draining_count = state.members.values().filter(|member| member.is_draining).count();
        let is_complete = self.handover_timers.draining_count.get_elapsed(draining_count, now)
            >= state.config.get_tick_interval();
        let due = self.find_due_take_over(view).or_else(|| {
            let due = self.collect_handover_nodes(state, state.launch, |member| {
                member.is_draining && state.can_drain(member.peer.incarnation)
            });
            (is_complete && !due.departing.is_empty() && !due.spares.is_empty()).then_some(due)
        });
        let due = due.or_else(|| self.find_due_relocation(state))?;
        let is_ready = now >= self.handover_timers.retry_at
            && state.can_hand_over()
            && !state.stripes.iter().any(Stripe::keeps_pieces)
            && !self.has_assigned_suspect(state)
            && !state.voters.iter().any(|&voter| state.is_misplaced_voter(voter));
        is_ready.then_some(due)
    }

    fn has_assigned_suspect(&self, state: &JobState) -> bool {
        self.detector.get_suspects().iter().any(|&node| state.get_stripe_of(node).is_some())
    }

    /// Removes the spares that are draining, and those of a launch that is cancelled.
    pub(super) fn decide_spare_departure(&mut self, View { state, .. }: View) -> Option<Entry> {
        let departing = state.members.iter().filter(|&(&node, member)| {
            let is_cancelled = || self.get_report(node).is_some_and(|it| it.is_terminating);
            member.role == Role::Spare
                && (member.is_draining || member.launch != state.launch && is_cancelled())
                && !state.voters.contains(&node)
        });
        let removals = Vec::from_iter(
            departing
                .map(|(&incarnation, _)| Removal { incarnation, reason: FenceReason::Drained }),
        );
        (state.phase == Phase::Running && !removals.is_empty())
            .then_some(Entry::Fence { removals, silent_spares: Vec::new() })
    }

    pub(super) fn decide_handover(&mut self, view: View) -> Option<Entry> {
        let View { state, now, .. } = view;
        let mut cancelled = self.reports.values().filter_map(|it| it.report.cancelled_launch);
        if let Some(launch) = cancelled.find(|&launch| state.is_launch_waiting(launch)) {
            return Some(Entry::CancelLaunch(launch));
        }
        if let Some(handover) = &state.handover {
            return self.advance_handover(view, handover);
        }
        // No epoch opens during a handover, so it would delay the retry of an aborted one.
        let is_saving = state.open.is_some()
            || state.is_epoch_overdue && state.counters.refusal_count < PROMPT_ATTEMPT_COUNT;
        let due = self.find_due_handover(view).filter(|_| !is_saving)?;
        // The program repeats everything since the epoch.
        let is_recent = |(epoch, time)| {
            Some(epoch) == state.get_saved_epoch() && now - time < state.config.failure_timeout
        };
        if due.needs_epoch(state) && !self.handover_timers.commit.take().is_some_and(is_recent)
            || state.has_pieces()
        {
            return None;
        }
        let successors = assign_successors(state, due.departing, due.spares);
        Some(Entry::StartHandover { launch: due.launch, successors })
    }

    fn advance_handover(&mut self, view: View, handover: &Handover) -> Option<Entry> {
        let View { state, now, .. } = view;
        let Handover { id, successors, .. } = handover;
        // A new leader has no reports yet.
        let is_unfit = |&node| {
            self.detector.get_suspects().contains(&node)
                || self.get_report(node).is_some() && !self.is_fit_successor(node)
        };
        if self.has_assigned_suspect(state) || successors.values().any(is_unfit) {
            return Some(Entry::CancelHandover { reason: "a node fails or shuts down".to_owned() });
        }
        let elapsed = self.handover_timers.copy.get_elapsed(*id, now);
        let elapsed = self.detector.payload.limit_to_idle_time(None, elapsed, now);
        let get_result = |&node| {
            let (reported_id, result) = self.get_report(node)?.repair.as_ref()?;
            (reported_id == id).then_some(result)
        };
        let durations = successors.values().map(|node| get_result(node)?.as_ref().ok().copied());
        // A departing worker that still publishes would delay its successor, which repeats that.
        if let Some(durations) = durations.collect::<Option<Vec<_>>>()
            && self.is_saved_epoch_published(state)
        {
            let duration = durations.into_iter().max().unwrap_or_default();
            self.handover_timers.failure_count = 0;
            return self.switch_nodes(view, handover, duration);
        }
        let mut results = successors.keys().chain(successors.values()).filter_map(get_result);
        let shard_bytes = state.saved.map_or(0, |saved| saved.statistics.max_node_state_bytes);
        let reason = match results.find_map(|result| result.as_ref().err()) {
            Some(error) => error.to_string(),
            None if elapsed < get_transfer_deadline(state, shard_bytes) => return None,
            None => "it missed its deadline".to_owned(),
        };
        Some(self.fail_handover(view, reason))
    }

    /// Returns the next step after the copies: the successors of voters get the log, and then all roles.
    fn switch_nodes(
        &mut self,
        view: View,
        handover: &Handover,
        duration: Duration,
    ) -> Option<Entry> {
        let View { state, consensus, .. } = view;
        let is_departing = |voter: &&Incarnation| state.is_departing(&state.members[voter]);
        let outgoing = Vec::from_iter(state.voters.iter().filter(is_departing).copied());
        let incoming = outgoing.iter().filter_map(|voter| handover.successors.get(voter).copied());
        let incoming = BTreeSet::from_iter(incoming);
        if 2 * (outgoing.len() - incoming.len()) >= state.voters.len() {
            return Some(self.fail_handover(view, "too few voters would remain".to_owned()));
        }
        if let Some(&successor) = incoming.difference(&state.learners).next() {
            return Some(Entry::ChangeVoters(VoterChange::AddLearner(successor)));
        }
        let is_ready = incoming == state.learners
            && incoming.iter().all(|&learner| consensus.has_caught_up(learner));
        let promotions = incoming.into_iter().map(VoterChange::Promote);
        let voter_changes =
            promotions.chain(outgoing.into_iter().map(VoterChange::Remove)).collect();
        is_ready.then_some(Entry::CompleteHandover { duration, voter_changes })
    }

    fn fail_handover(&mut self, View { state, now, .. }: View, reason: String) -> Entry {
        let timers = &mut self.handover_timers;
        let factor = (1 << timers.failure_count.min(MAX_DOUBLING_COUNT)) - 1;
        timers.retry_at = now + state.config.failure_timeout * factor;
        timers.failure_count += 1;
        Entry::CancelHandover { reason }
    }
}

/// Returns the entry that lets the outgoing voters leave, which precedes every other decision.
pub(super) fn decide_outgoing_voters(state: &JobState) -> Option<Entry> {
    if !state.previous_voters.is_empty() {
        return Some(Entry::LeaveJointConsensus);
    }
    (!state.outgoing_voters.is_empty()).then_some(Entry::ReleaseOutgoingVoters)
}
