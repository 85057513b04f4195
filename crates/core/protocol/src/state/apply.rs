//! Applies a committed entry to the job state.

use std::time::Duration;

use respare_types::TransferId;
use respare_types::event::Event;

use super::{EpochPurpose, JobState, OpenEpoch, Phase, Recovery};
use crate::entry::{AbortCause, Entry, VoterChange};

impl JobState {
    /// Applies the entry that follows `self.index`, and returns its events. Events before the start
    /// are dropped, since a group that has not started can dissolve.
    pub fn apply_entry(&mut self, entry: &Entry) -> Vec<Event> {
        self.index += 1;
        let mut events = Vec::new();
        match entry {
            // Raft has already changed its configuration, so this entry is always valid.
            Entry::ChangeVoters(change) => self.change_voters(*change, &mut events),
            Entry::LeaveJointConsensus => self.previous_voters.clear(),
            _ if matches!(self.phase, Phase::Ended(_)) => {}
            _ => self.apply_decision(entry, &mut events),
        }
        self.end_obsolete_speculations();
        self.end_obsolete_handover();
        if !self.is_established() {
            events.clear();
        }
        self.counters.event_count += events.len() as u64;
        events
    }

    fn apply_decision(&mut self, entry: &Entry, events: &mut Vec<Event>) {
        match *entry {
            Entry::Admit(ref candidates) => {
                candidates.iter().for_each(|candidate| self.admit_candidate(candidate, events));
                self.reconfigure(&[], &[], events);
            }
            Entry::RecordRefusals(ref refusals) => self.refusals.merge_with(refusals),
            Entry::Place { stripe_width, ref placement } if self.phase == Phase::Forming => {
                self.config.layout.stripe_width = stripe_width;
                self.place_members(placement)
            }
            Entry::ClaimOutput if self.is_ready_to_claim() => self.phase = Phase::Claiming,
            Entry::Start { output_token, ref worker_environments }
                if self.phase == Phase::Claiming =>
            {
                self.phase = Phase::Running;
                self.refusals = Default::default();
                self.output_token = output_token;
                self.worker_environments = worker_environments.clone().into();
                self.recovery = Some(Recovery::default());
                self.announce_roles(events);
            }
            Entry::Fence { ref removals, ref silent_spares } => {
                self.reconfigure(removals, silent_spares, events);
            }
            Entry::ReleaseSpare(spare) if self.members.contains_key(&spare) => {
                self.broken_links.remove(&self.members[&spare].node);
                self.reconfigure(&[], &[], events);
            }
            Entry::StartSpeculation { suspect, spare }
                if self.can_speculate(suspect) && self.is_idle_spare(spare) =>
            {
                self.start_speculation(suspect, spare)
            }
            Entry::CancelSpeculation { stripe } => self.stripes[stripe as usize].speculation = None,
            Entry::RollBack { generation, ref failure }
                if generation == self.generation && !self.is_finished() =>
            {
                self.record_rank_failure(failure, events);
                self.counters.failure_count += 1;
                self.roll_back(events);
            }
            Entry::EndProgram { generation, ref failure }
                if generation == self.generation
                    && !self.is_finished()
                    && self.program_failure.is_none() =>
            {
                self.abort_epoch("the program has ended", events);
                self.program_failure = Some(failure.clone());
            }
            Entry::CompleteRecovery { generation } if generation == self.generation => {
                self.complete_recovery(events);
            }
            Entry::LoseShard { stripe, shard_index } => {
                self.lose_shard(stripe, shard_index, events)
            }
            Entry::CompleteRepair { stripe, id, duration } if self.is_repairing(stripe, id) => {
                self.complete_repair(stripe, duration, events);
            }
            Entry::ReplaceSource { stripe, id, slow_node } if self.is_repairing(stripe, id) => {
                let (id, unreachable) = (self.allocate_transfer(), self.list_unreachable_members());
                self.stripes[stripe as usize].replace_source(id, slow_node, &unreachable);
            }
            Entry::RetryRepair { stripe, id, cause } if self.is_repairing(stripe, id) => {
                self.counters.deadline_count += u32::from(cause == AbortCause::Deadline);
                let id = self.allocate_transfer();
                let unreachable = self.list_unreachable_members();
                let stripe = &mut self.stripes[stripe as usize];
                let failure_count = stripe.repair.as_ref().map_or(0, |repair| repair.failure_count);
                stripe.plan_repair(id, failure_count + 1, &unreachable);
            }
            Entry::RestoreRedundancy { stripe } if self.has_full_redundancy(stripe as usize) => {
                self.stripes[stripe as usize].is_degraded = false;
                events.push(Event::RedundancyRestored { stripe });
            }
            Entry::PostponeEpoch { generation, postponement }
                if generation == self.generation && self.open.is_none() =>
            {
                self.postponement = Some(postponement);
                events.push(Event::EpochPostponed {
                    unsealed_bytes: postponement.unsealed_bytes,
                    max_seconds: postponement.max_wait.as_secs_f64(),
                });
            }
            Entry::OpenEpoch { generation, purpose }
                if generation == self.generation
                    && self.can_open_epoch()
                    && (self.program_failure.is_none() || purpose == EpochPurpose::Final) =>
            {
                self.open_epoch(purpose, events);
            }
            Entry::SetCut { epoch, cut, free_bytes } => {
                if let Some(open) =
                    self.open.filter(|open| open.epoch == epoch && open.cut.is_none())
                {
                    // The encoding needs a higher id than any speculation since the epoch was opened.
                    self.open = Some(OpenEpoch {
                        cut: Some(cut),
                        transfer: self.allocate_transfer(),
                        ..open
                    });
                    self.set_open_pieces(free_bytes);
                }
            }
            Entry::CommitEpoch(ref commit) => self.commit_epoch(commit, events),
            Entry::AbortEpoch { epoch, cause, ref reason }
                if self.open.is_some_and(|open| open.epoch == epoch) =>
            {
                self.counters.abort_count += 1;
                self.counters.refusal_count += u32::from(cause == AbortCause::Refused);
                self.counters.failed_encoding_count +=
                    u32::from(cause == AbortCause::TransferFailed);
                self.counters.deadline_count += u32::from(cause == AbortCause::Deadline);
                self.abort_epoch(reason, events);
            }
            Entry::Drain(incarnation) => {
                self.members.entry(incarnation).and_modify(|member| member.is_draining = true);
            }
            Entry::DrainSlowNode { incarnation, ref reason } => {
                self.slow_slots.extend(self.find_slot(incarnation));
                if let Some(member) = self.members.get_mut(&incarnation) {
                    member.is_draining = true;
                    events.push(Event::SlowNodeDetected {
                        node: member.node,
                        reason: reason.clone(),
                    });
                }
            }
            Entry::RequestSpare { request, requester }
                if request > self.counters.last_spare_request =>
            {
                self.counters.last_spare_request = request;
                self.spare_requests.insert(request, requester);
                events.push(Event::SpareRequested { request });
            }
            Entry::RequestSpare { request, requester } => {
                self.spare_requests.entry(request).and_modify(|previous| *previous = requester);
                self.reassigned_requests.retain(|it| self.spare_requests.contains_key(it));
                self.reassigned_requests.insert(request);
            }
            Entry::FailSpareRequest { request, ref reason }
                if self.spare_requests.contains_key(&request) =>
            {
                self.spare_requests.remove(&request);
                self.counters.failed_request_count += 1;
                events.push(Event::SpareRequestFailed { request, reason: reason.clone() });
            }
            Entry::StartHandover { launch, ref successors } => {
                self.start_handover(launch, successors)
            }
            Entry::CancelHandover { ref reason } => {
                self.handover = None;
                events.push(Event::HandoverCancelled { reason: reason.clone() });
            }
            Entry::CompleteHandover { duration, ref voter_changes } => {
                self.complete_handover(duration, voter_changes, events)
            }
            Entry::CancelLaunch(launch) if self.is_launch_waiting(launch) => {
                self.cancelled_launches.insert(launch);
                self.members.values_mut().for_each(|it| it.is_draining |= it.launch == launch);
            }
            Entry::ReleaseOutgoingVoters => {
                self.outgoing_voters.clear();
                let fences = self.unannounced_fences.drain(..);
                events.extend(fences.map(|(node, reason)| Event::NodeFenced { node, reason }));
                events.push(self.describe_voters());
            }
            Entry::RecordOutage { cause, ref nodes, ref error } => {
                self.record_outage(cause, nodes, error.clone(), events)
            }
            Entry::EndOutage { rolls_back, duration } => {
                self.end_outage(rolls_back, duration, events)
            }
            Entry::RequestStop => {
                self.stop_requested = true;
                let lacks_flag = self.saved.is_some_and(|saved| saved.statistics.lacks_stop_flag);
                events.extend((!lacks_flag).then_some(Event::StopRequested));
            }
            Entry::Signal(signal) => self.record_signal(signal, events),
            Entry::End(ref outcome) => {
                self.open = None;
                self.outage = None;
                self.phase = Phase::Ended(outcome.clone());
                events.push(outcome.to_event());
            }
            _ => {}
        }
    }

    pub(super) fn change_voters(&mut self, change: VoterChange, events: &mut Vec<Event>) {
        let has_changed = match change {
            VoterChange::AddLearner(incarnation) => {
                self.learners.insert(incarnation);
                false
            }
            VoterChange::Promote(incarnation) => {
                self.learners.remove(&incarnation);
                self.voters.insert(incarnation)
            }
            VoterChange::Remove(incarnation) => {
                self.learners.remove(&incarnation);
                self.voters.remove(&incarnation)
            }
        };
        if has_changed && self.phase == Phase::Running {
            events.push(self.describe_voters());
        }
    }

    pub(super) fn describe_voters(&self) -> Event {
        let nodes = self.get_voter_peers().map(|peer| self.members[&peer.incarnation].node);
        Event::VotersChanged { nodes: nodes.collect() }
    }

    /// Starts a new generation from whichever epoch is saved now.
    pub(super) fn roll_back(&mut self, events: &mut Vec<Event>) {
        self.abort_epoch("the job rolled back", events);
        self.is_epoch_overdue = false;
        self.postponement = None;
        self.generation.0 += 1;
        self.program_failure = None;
        self.recovery = Some(Recovery::default());
        events.push(Event::RecoveryStarted {
            generation: self.generation,
            epoch: self.get_saved_epoch(),
            step: self.saved.map(|saved| saved.step),
        });
    }

    fn complete_recovery(&mut self, events: &mut Vec<Event>) {
        let Some(recovery) = self.recovery.take() else { return };
        events.push(match self.generation.0 {
            0 => Event::JobStarted,
            _ => Event::RecoveryCompleted {
                generation: self.generation,
                epoch: self.get_saved_epoch(),
                step: self.saved.map(|saved| saved.step),
                rebuild_seconds: recovery.rebuild_time.as_secs_f64(),
            },
        });
    }

    pub(super) fn is_repairing(&self, stripe: u32, id: TransferId) -> bool {
        self.stripes[stripe as usize].repair.as_ref().is_some_and(|repair| repair.id == id)
    }

    fn lose_shard(&mut self, stripe_index: u32, shard_index: u32, events: &mut Vec<Event>) {
        let stripe = &self.stripes[stripe_index as usize];
        let slot = &stripe.slots[shard_index as usize];
        let Some(holder) = slot.holder.filter(|_| slot.intact_since.is_some()) else { return };
        if stripe.count_lost_shards(|_| false) >= self.config.layout.parity_count as usize {
            return;
        }
        let node = self.members[&holder].node;
        events.push(Event::ShardLost { node, stripe: stripe_index });
        self.stripes[stripe_index as usize].slots[shard_index as usize].mark_lost(node);
        self.restart_repair(stripe_index as usize, events);
        self.reconfigure(&[], &[], events);
    }

    pub(super) fn complete_repair(
        &mut self,
        stripe_index: u32,
        duration: Duration,
        events: &mut Vec<Event>,
    ) {
        let stripe = &mut self.stripes[stripe_index as usize];
        for shard_index in stripe.repair.take().into_iter().flat_map(|repair| repair.destinations) {
            stripe.slots[shard_index as usize].mark_intact(self.index);
        }
        stripe.release_promoted_parity();
        if let Some(recovery) = &mut self.recovery {
            recovery.rebuild_time = recovery.rebuild_time.max(duration);
        }
        let rebuild_seconds = duration.as_secs_f64();
        events.push(Event::RebuildCompleted { stripe: stripe_index, rebuild_seconds });
        self.reconfigure(&[], &[], events);
    }
}
