//! Checks each change of the committed state and each numbered event, and counts their marks.

use std::collections::BTreeSet;

use respare_protocol::state::Phase;
use respare_protocol::{CheckpointInterval, JobState};
use respare_types::event::{Event, OutageCause, Role};

use super::Checker;
use super::launches::{check_take_over, has_waiting_launch};
use super::neighbors::{check_relocation, was_relocated};
use crate::model::agent::{Host, get_host_index};
use crate::model::program::Defect;
use crate::model::writes::WritePattern;
use crate::simulation::Context;
use crate::{HostIndex, Mark, TIMEOUT, Time};

/// The voters have compacted their logs before this index.
const COMPACTED_INDEX: u64 = 520;
/// The time in which the job must have dealt with a fault.
const RECOVERY_TIMEOUT: Time = 20 * TIMEOUT;
/// A take-over waits for the epoch that is open and for its own. Each of these waits for a step.
const TAKE_OVER_COMMIT_COUNT: u32 = 2;
/// Bounds a schedule whose leader repeats an entry without an effect, which takes little or no time.
const MAX_ENTRIES_WITHOUT_EVENT: u64 = 10_000;

impl Checker<'_> {
    /// Checks and records `state`, which the node on `host` is the first to have applied.
    pub(super) fn check_transition(
        &mut self,
        context: &mut Context,
        hosts: &[Host],
        host: HostIndex,
        state: &JobState,
    ) {
        if context.is_traced {
            context.print_trace(host, format_args!("LOG {}", describe_state(state)));
        }
        let previous = self.committed.take().filter(|previous| previous.job == state.job);
        if previous.as_ref().is_none_or(|it| it.counters.event_count != state.counters.event_count)
        {
            self.last_event_index = state.index;
        }
        assert!(
            state.index - self.last_event_index <= MAX_ENTRIES_WITHOUT_EVENT,
            "liveness: the log has grown by {MAX_ENTRIES_WITHOUT_EVENT} entries without an event"
        );
        match &previous {
            Some(previous) => {
                if previous.members != state.members {
                    (self.reconfigured_at, self.steady_commit_count) = (context.now, 0);
                }
                self.check_fencing(context, hosts, previous, state);
                self.record_last_resorts(previous, state);
                self.check_program_failure(state);
                check_take_over(previous, state);
                check_relocation(previous, state);
                self.check_outage(context, host, previous, state);
                self.check_long_transfers(context, host, previous, state);
                if previous.saved != state.saved && self.lead.is_beyond_deadline(context.scenario) {
                    context.record_mark(Mark::SavedAfterLongCatchUp, host);
                }
                self.check_saved_epoch(previous, state, context.now);
                // One transition can commit an epoch and open the next, so this follows that check.
                if state
                    .open
                    .is_some_and(|open| previous.open.is_none_or(|old| old.epoch != open.epoch))
                {
                    self.opening_signal_count = state.signals.len();
                }
                self.check_services(hosts, previous, state, context.now);
                self.check_refused_start(context, hosts, host, previous, state);
                find_marks(previous, state).for_each(|mark| context.record_mark(mark, host));
            }
            None => context.record_mark(Mark::JobFounded, host),
        }
        self.tolerance.record_transition(previous.as_ref(), state);
        self.committed = Some(state.clone());
        if !matches!(state.phase, Phase::Ended(_)) {
            self.update_tolerance(hosts, context.now);
        }
    }

    fn check_fencing(
        &mut self,
        context: &mut Context,
        hosts: &[Host],
        previous: &JobState,
        state: &JobState,
    ) {
        assert!(
            previous.fenced.keys().all(|fenced| !state.members.contains_key(fenced)),
            "P4: a fenced incarnation is a member again"
        );
        let is_rolled_back = state.generation > previous.generation;
        assert!(
            previous.phase != Phase::Running
                || state.is_finished()
                || is_rolled_back
                || previous.get_workers().eq(state.get_workers()),
            "P4: a worker changed within generation {}",
            state.generation
        );
        for (&incarnation, &is_drained) in &state.fenced {
            let host = get_host_index(incarnation);
            let is_justified = previous.fenced.contains_key(&incarnation)
                || is_drained
                || was_relocated(previous, state, incarnation)
                || !previous.is_established()
                || hosts[host].find_agent(incarnation).is_none()
                || self.tolerance.is_exceeded
                || self.has_repeated_rank_failures(incarnation)
                    && state.rank_failures.replaced_workers
                        != previous.rank_failures.replaced_workers
                || self.last_resort_workers.contains(&incarnation)
                || self.tolerance.was_impaired(incarnation);
            if !is_justified {
                let has_write_errors = previous
                    .outage
                    .as_ref()
                    .is_some_and(|outage| outage.cause == OutageCause::FileSystemErrors);
                assert!(
                    self.trial_fence_count > 0
                        && has_write_errors
                        && previous.get_worker_index(incarnation).is_some(),
                    "liveness: host {host} is fenced without a fault"
                );
                self.trial_fence_count -= 1;
                context.record_mark(Mark::HealthyWriterReplaced, host);
            }
        }
    }

    /// A later rollback can withdraw this decision, so the job's outcome rarely shows a wrong one.
    fn check_program_failure(&self, state: &JobState) {
        if let Some(failure) = &state.program_failure {
            assert!(
                self.scenario.program.defect.is_some(),
                "P2: the job stopped a program without a defect for {failure:?}"
            );
        }
    }

    fn check_saved_epoch(&mut self, previous: &JobState, state: &JobState, now: Time) {
        let (old_epoch, epoch) = (previous.get_saved_epoch(), state.get_saved_epoch());
        assert!(
            old_epoch <= epoch,
            "P1: the saved epoch went back from {old_epoch:?} to {epoch:?}"
        );
        if previous.recovery.is_some() {
            self.saved_at = now;
        }
        let Some(saved) = state.saved.filter(|_| old_epoch != epoch) else { return };
        let step = self.shards.check_commit(
            previous,
            saved.epoch,
            &self.reference,
            self.opening_signal_count,
        );
        self.check_steady_state(state, now);
        check_protection(previous);
        self.reset_count = 0;
        if saved.is_final && state.program_failure.is_some() {
            return;
        }
        if saved.is_final {
            let last_step = self.stop_step.unwrap_or(self.scenario.program.step_count);
            return assert_eq!(step, last_step, "P2: the ranks finished at a wrong step");
        }
        assert!(
            saved.step.0 == step && Some(step) >= self.saved_step,
            "P5: epoch {} has a wrong step",
            saved.epoch
        );
        match self.scenario.program.defect {
            Some(Defect::LeavesMessageInFlight { step: first_step, .. }) if step >= first_step => {
                panic!("P2: epoch {} is saved with a message in flight", saved.epoch)
            }
            Some(Defect::MiscountsSteps { step: first_step })
                if step >= first_step && state.get_workers().count() > 1 =>
            {
                panic!("P2: epoch {} is saved at unequal steps", saved.epoch)
            }
            _ => {}
        }
        self.saved_step = Some(step);
        self.stop_step = self.stop_step.or(saved.stop_requested.then_some(step));
    }

    /// Returns the time by which the job must have recovered from all faults so far.
    pub fn get_recovery_deadline(&self) -> Time {
        self.faulted_at.map_or(0, |time| time.max(self.healed_at) + self.get_recovery_timeout())
    }

    /// A recovery can need the rebuild of a worker, that of the parity, an epoch and a handover.
    fn get_recovery_timeout(&self) -> Time {
        let slow_node_time =
            self.scenario.link_rates.as_ref().and(self.scenario.job.slow_node_timeout);
        RECOVERY_TIMEOUT
            + 4 * self.scenario.get_max_link_time()
            + 3 * slow_node_time.unwrap_or_default().as_micros() as Time
    }

    /// Checks, at the commit that leads to `state`, that a job without recent faults saves an epoch
    /// about once per interval, and has used its spares.
    fn check_steady_state(&mut self, state: &JobState, now: Time) {
        let scenario = self.scenario;
        let steady_since = self.get_recovery_deadline().max(self.delayed_until);
        let elapsed =
            now.saturating_sub(std::mem::replace(&mut self.saved_at, now).max(steady_since));
        let (lead, lead_time) = self.lead.take_allowance(&scenario.program);
        if let CheckpointInterval::Fixed(interval) = scenario.job.checkpoint_interval {
            let limit = 2 * interval.as_micros() as Time
                + 10 * scenario.max_operation_time
                + scenario.get_max_link_time()
                + lead_time
                + scenario.write_pattern.map_or(0, |pattern| pattern.get_max_delay())
                + 2 * TIMEOUT;
            assert!(
                elapsed <= limit,
                "P5: no epoch was saved for {elapsed} microseconds; the limit is {limit} for ranks \
                 that are {lead} steps apart"
            );
        }
        let is_degraded = state.stripes.iter().any(|stripe| stripe.is_degraded);
        assert!(
            elapsed == 0
                || !is_degraded
                || state.get_available_spares().next().is_none()
                || now < self.reconfigured_at + self.get_recovery_timeout(),
            "liveness: the redundancy is not restored although a spare is available"
        );
        self.steady_commit_count = if elapsed == 0 { 0 } else { self.steady_commit_count + 1 };
        assert!(
            elapsed == 0
                || now < self.reconfigured_at + self.get_recovery_timeout()
                || scenario.has_long_steps && self.steady_commit_count <= TAKE_OVER_COMMIT_COUNT
                || self.tolerance.has_permanent_impairment()
                || !has_waiting_launch(state),
            "liveness: a launch with all its nodes does not take the job over"
        );
    }

    pub(super) fn check_event(
        &mut self,
        context: &mut Context,
        host: HostIndex,
        event: &Event,
        sequence: Option<u64>,
    ) {
        if let Some(sequence) = sequence
            && !self.tolerance.has_competing_job
        {
            let mut event = event.clone();
            // Each leader measures these durations itself.
            if let Event::EpochSaved { save_seconds, commit_seconds, .. } = &mut event {
                (*save_seconds, *commit_seconds) = (0.0, 0.0);
            }
            let first = self.numbered_events.entry(sequence).or_insert_with(|| event.clone());
            assert_eq!(*first, event, "P4: two events have the number {sequence}");
        }
        if matches!(event, Event::CoordinatorElected { .. })
            && self.committed.as_ref().is_some_and(|state| state.outage.is_some())
        {
            context.record_mark(Mark::LeaderElectedDuringOutage, host);
        }
        let mark = match event {
            Event::CoordinatorElected { .. } => Mark::LeaderElected,
            Event::EpochAborted { .. } => Mark::EpochAborted,
            Event::EpochPostponed { .. } => {
                let pattern =
                    self.scenario.write_pattern.expect("P5: an epoch without files is postponed");
                // A worker that answers its test late looks like a slow file system.
                assert!(
                    !matches!(pattern, WritePattern::History)
                        || self.faulted_at.is_some()
                        || self.delayed_until > 0
                        || self.scenario.max_operation_time > TIMEOUT / 2,
                    "P5: a slow history postpones an epoch"
                );
                Mark::EpochPostponed
            }
            Event::NodeFenced { reason, .. } if reason.starts_with("broken link") => {
                Mark::BrokenLinkFenced
            }
            Event::NodeFenced { reason, .. } if reason.contains("holds a transfer") => {
                Mark::SlowTransferNodeReplaced
            }
            Event::NodeFenced { reason, .. } if reason.starts_with("its ranks") => {
                Mark::CrashingWorkerReplaced
            }
            Event::NodeFenced { reason, .. } if reason.starts_with("its network port") => {
                Mark::WorkerWithoutPortReplaced
            }
            Event::NodeFenced { reason, .. } if reason.contains("staging directory") => {
                Mark::WorkerWithoutMountReplaced
            }
            Event::NodeFenced { reason, .. } if reason.contains("fails only for") => {
                Mark::FailingWriterReplaced
            }
            Event::OutageDetected { cause, .. } => match cause {
                OutageCause::UnreachableNodes => Mark::WaitedForUnreachableNodes,
                OutageCause::Network => Mark::WaitedForNetwork,
                OutageCause::FileSystemErrors => Mark::WaitedForFileSystemErrors,
                OutageCause::UnresponsiveFileSystem => Mark::WaitedForUnresponsiveFileSystem,
            },
            Event::ProtectionReduced { reason, .. }
                if reason.contains("too little free memory") =>
            {
                Mark::WorkersTooFullForParity
            }
            Event::OutageEnded { .. } => Mark::OutageEnded,
            Event::SlowNodeDetected { .. } => Mark::SlowNodeDetected,
            Event::SpareRequestFailed { .. } => Mark::SpareRequestFailed,
            Event::ShardLost { .. } => Mark::ShardLostOnLiveNode,
            Event::RebuildCompleted { .. } => Mark::RebuildCompleted,
            Event::RedundancyRestored { .. } => Mark::RedundancyRestored,
            _ => return,
        };
        context.record_mark(mark, host);
    }
}

/// Checks that the open epoch of `state` has all m parity rows if the workers can hold them.
fn check_protection(state: &JobState) {
    let Some(saved) = state.saved else { return };
    for stripe in &state.stripes {
        let vacant_count = stripe.slots.iter().filter(|slot| slot.holder.is_none()).count();
        assert!(
            stripe.open_pieces.as_ref().map_or(0, |layout| layout.rows.len()) == vacant_count
                || 2 * vacant_count > stripe.worker_count as usize
                || state.worker_free_bytes < 2 * saved.statistics.max_node_state_bytes,
            "P1: an epoch lacks a parity row that the workers can hold"
        );
    }
}

fn find_marks(old: &JobState, new: &JobState) -> impl Iterator<Item = Mark> {
    let has_become = |predicate: fn(&JobState) -> bool| !predicate(old) && predicate(new);
    let get_repair_ids = |state: &JobState| {
        Vec::from_iter(state.stripes.iter().map(|stripe| Some(stripe.repair.as_ref()?.id)))
    };
    let is_replanned = get_repair_ids(old)
        .into_iter()
        .zip(get_repair_ids(new))
        .any(|(old, new)| old.is_some() && new > old);
    let was_parity =
        |worker| old.members.get(&worker).is_some_and(|member| member.role == Role::Parity);
    let has_changed_stripe =
        |worker| was_parity(worker) && old.members[&worker].stripe != new.members[&worker].stripe;
    let count_piece_layouts =
        |state: &JobState| state.stripes.iter().filter(|stripe| stripe.pieces.is_some()).count();
    let get_speculation_ids = |state: &JobState| {
        BTreeSet::from_iter(
            state.stripes.iter().filter_map(|stripe| Some(stripe.speculation.as_ref()?.id)),
        )
    };
    let (old_ids, new_ids) = (get_speculation_ids(old), get_speculation_ids(new));
    let is_adopted = |id: &_| get_repair_ids(new).contains(&Some(*id));
    let is_saved = old.get_saved_epoch() != new.get_saved_epoch();
    let marks = [
        (Mark::NodesPlaced, has_become(|state| !state.stripes.is_empty())),
        (Mark::JobEstablished, has_become(JobState::is_established)),
        (Mark::LearnerAdded, new.learners.len() > old.learners.len()),
        (Mark::VoterPromoted, !new.voters.is_subset(&old.voters)),
        (
            Mark::VoterRemoved,
            new.voters.len() < old.voters.len()
                || new.previous_voters.len() < old.previous_voters.len(),
        ),
        (Mark::EpochOpened, new.counters.last_epoch > old.counters.last_epoch),
        (Mark::EpochSaved, is_saved),
        (Mark::AbortedEpochRetried, is_saved && old.is_epoch_overdue),
        (Mark::NodeFenced, new.fenced.len() > old.fenced.len()),
        (Mark::SpeculationStarted, !new_ids.is_subset(&old_ids)),
        (Mark::SpeculationAdopted, old_ids.iter().any(is_adopted)),
        (Mark::SpeculationCancelled, old_ids.difference(&new_ids).any(|id| !is_adopted(id))),
        (Mark::RolledBack, new.generation > old.generation),
        (Mark::RanksFinished, has_become(JobState::is_finished)),
        (Mark::JobEnded, has_become(|state| matches!(state.phase, Phase::Ended(_)))),
        (Mark::ParityNodePromoted, new.get_workers().any(was_parity)),
        (Mark::ParityNodeChangedStripe, new.get_workers().any(has_changed_stripe)),
        (Mark::ParityMovedToWorkers, count_piece_layouts(new) > count_piece_layouts(old)),
        (
            Mark::ParityReturnedToNodes,
            count_piece_layouts(new) < count_piece_layouts(old)
                && new.stripes.iter().all(|stripe| !stripe.is_degraded),
        ),
        (
            Mark::AwaitedReplacementJoined,
            old.is_awaiting_replacement() && new.members.len() > old.members.len(),
        ),
        (Mark::RebuildRestarted, is_replanned),
        (
            Mark::VoterAddedAfterCompaction,
            new.index > COMPACTED_INDEX && new.voters.len() > old.voters.len(),
        ),
        (
            Mark::CommitAndOpeningAfterSignal,
            is_saved && new.open.is_some() && !new.signals.is_empty(),
        ),
        (Mark::HandoverStarted, !old.has_handover() && new.has_handover()),
        (Mark::MemberRelocated, old.members.keys().any(|&node| was_relocated(old, new, node))),
        (Mark::JobTakenOver, old.launch != new.launch),
        (
            Mark::TakenOverWithoutParityNode,
            old.launch != new.launch
                && new.stripes.iter().any(|stripe| stripe.count_lost_shards(|_| false) > 0),
        ),
        (
            Mark::HandoverCancelled,
            old.has_handover() && !new.has_handover() && old.fenced == new.fenced,
        ),
        (Mark::PublishingReassigned, old.is_finished() && !old.get_workers().eq(new.get_workers())),
        (
            Mark::StopRequestHonored,
            has_become(|state| state.saved.is_some_and(|saved| saved.stop_requested)),
        ),
    ];
    marks.into_iter().filter_map(|(mark, is_reached)| is_reached.then_some(mark))
}

/// Returns one line for a trace. Nodes appear as host indexes, and `!` marks a lost shard.
fn describe_state(state: &JobState) -> String {
    let get_hosts =
        |nodes: &mut dyn Iterator<Item = &_>| Vec::from_iter(nodes.copied().map(get_host_index));
    let stripes = state.stripes.iter().map(|stripe| {
        let slots = stripe.slots.iter().map(|slot| {
            let host =
                slot.holder.map_or("-".to_owned(), |holder| get_host_index(holder).to_string());
            host + if slot.intact_since.is_some() { "" } else { "!" }
        });
        let repair = stripe.repair.as_ref().map(|repair| format!(" repair {}", repair.id));
        let speculation = stripe
            .speculation
            .as_ref()
            .map(|speculation| format!(" speculation on {}", get_host_index(speculation.spare)));
        format!(
            "[{}{}{}]",
            Vec::from_iter(slots).join(" "),
            stripe.pieces.as_ref().map(|it| format!(" pieces {:?}", it.rows)).unwrap_or_default(),
            repair.or(speculation).unwrap_or_default()
        )
    });
    format!(
        "{} {:?} generation {} saved {:?} open {:?} voters {:?} learners {:?} members {:?} {}",
        state.index,
        state.phase,
        state.generation,
        state.get_saved_epoch().map(|epoch| epoch.0),
        state.open.map(|open| (open.epoch.0, open.purpose, open.cut.is_some())),
        get_hosts(&mut state.voters.iter()),
        get_hosts(&mut state.learners.iter()),
        get_hosts(&mut state.members.keys()),
        String::from_iter(stripes),
    )
}
