//! Decisions that open an epoch, choose its cut, and commit or abort it.

use std::collections::BTreeMap;
use std::time::Duration;

use respare_types::event::Outcome;
use respare_types::interval::{MINIMUM_FACTOR, estimate_save_cost};
use respare_types::ranks::{CheckpointMode, Cut, SnapshotSummary};
use respare_types::transfer::combine_manifest_digests;
use respare_types::{Epoch, Generation, Incarnation, Step};

use super::recovery::{
    get_retry_delay, get_transfer_deadline, has_exhausted_retries, reduce_deadline_count,
};
use super::{ChangeTimer, Coordinator, View};
use crate::JobState;
use crate::entry::{AbortCause, Commit, Entry, EpochPurpose, EpochStatistics};
use crate::message::{Acknowledgement, EpochProgress, Report};
use crate::state::{OpenEpoch, Stripe};

/// A refused epoch is repeated at once this often.
pub(super) const PROMPT_ATTEMPT_COUNT: u32 = 3;
/// A late cut is forced after one checkpoint interval. The transfer deadline begins with the first
/// snapshot, or after this many intervals.
const LATE_CUT_INTERVAL_COUNT: u32 = 2;

#[derive(Default)]
pub(super) struct EpochTimers {
    /// The time since the last commit or completed recovery.
    interval: ChangeTimer<(Option<Epoch>, Generation, bool)>,
    last_commit: ChangeTimer<Option<Epoch>>,
    last_abort: ChangeTimer<Epoch>,
    cut: ChangeTimer<Epoch>,
    first_snapshot: ChangeTimer<Epoch>,
    /// The earliest start of a copy in the newest epoch, on this node's clock.
    first_copy: Option<(Epoch, Duration)>,
}

impl EpochTimers {
    pub(super) fn record_report(&mut self, report: &Report, real_now: Duration) {
        if let Some((epoch, EpochProgress::Acknowledged(acknowledgement))) = report.epoch
            && let Some(snapshot) = acknowledgement.snapshot
        {
            let started_at = real_now.saturating_sub(snapshot.age);
            let is_first =
                |(newest, first)| epoch > newest || epoch == newest && started_at < first;
            if self.first_copy.is_none_or(is_first) {
                self.first_copy = Some((epoch, started_at));
            }
        }
    }
}

impl Coordinator {
    pub(super) fn decide_epoch(&mut self, view: View) -> Option<Entry> {
        let View { state, now, .. } = view;
        let timers = &mut self.epoch_timers;
        let key = (state.get_saved_epoch(), state.generation, state.recovery.is_some());
        let interval_time = timers.interval.get_elapsed(key, now);
        let run_time = state.run_time + timers.last_commit.get_elapsed(key.0, now);
        match state.open {
            Some(open) => self.decide_open_epoch(view, open, run_time),
            None => {
                let purpose = self.choose_purpose(view, interval_time, run_time)?;
                (purpose == EpochPurpose::Final || self.check_mounts(state))
                    .then_some(Entry::OpenEpoch { generation: state.generation, purpose })
            }
        }
    }

    fn choose_purpose(
        &mut self,
        view: View,
        interval_time: Duration,
        run_time: Duration,
    ) -> Option<EpochPurpose> {
        let View { state, now, .. } = view;
        if !state.can_open_epoch() || self.find_rank_failure(state).is_some() {
            return None;
        }
        let idle_time = self.epoch_timers.last_abort.get_elapsed(state.counters.last_epoch, now);
        if let Some(retry_count) = state.counters.abort_count.checked_sub(1)
            && idle_time < get_retry_delay(&state.config, retry_count)
        {
            return None;
        }
        let is_computing = state.recovery.is_none();
        if self.get_ranks_reports(state).all(|ranks| ranks.is_some_and(|ranks| ranks.has_exited)) {
            if self.has_unconfirmed_termination(state, |report| report.has_direct_termination) {
                return None;
            }
            return (is_computing || state.program_failure.is_some())
                .then_some(EpochPurpose::Final);
        }
        // A worker that still publishes could not take the cut, while the others hold their ranks.
        if state.program_failure.is_some() || !self.is_saved_epoch_published(state) {
            return None;
        }
        // A cut would cancel the handover.
        if state.has_handover() {
            return None;
        }
        // A worker can miss an epoch that is aborted at once, and only another one releases its ranks.
        if self.get_ranks_reports(state).flatten().any(|ranks| ranks.is_first_call_held) {
            return Some(EpochPurpose::Periodic);
        }
        if self.get_ranks_reports(state).flatten().any(|ranks| ranks.is_finalizing) {
            return None;
        }
        let interval = state.get_checkpoint_interval(run_time);
        if state.saved.is_none() && interval.is_some() {
            return Some(EpochPurpose::Periodic);
        }
        if !is_computing || idle_time < self.get_shortage_delay(state, interval) {
            return None;
        }
        if state.stop_requested && !state.saved.is_some_and(|saved| saved.stop_requested) {
            return Some(EpochPurpose::Stop);
        }
        if self.find_due_handover(view).is_some_and(|due| due.needs_epoch(state)) {
            return Some(EpochPurpose::Handover);
        }
        let is_requested = state
            .get_workers()
            .filter_map(|worker| self.get_report(worker))
            .any(|report| report.requested_epoch > state.get_saved_epoch());
        if idle_time < get_refusal_delay(state) {
            return None;
        }
        // A newly saved step ends that outage, in which no further crash gets a rollback.
        let can_end_outage =
            state.has_restarted_without_network() && interval_time >= state.config.failure_timeout;
        let is_due = is_requested || interval_time >= interval?;
        (is_requested
            || can_end_outage
            || state.is_epoch_overdue
            || state.is_awaiting_pieces()
            || is_due && self.check_writes(view, run_time))
        .then_some(EpochPurpose::Periodic)
    }

    fn get_progress(&self, holder: Incarnation, epoch: Epoch) -> Option<&EpochProgress> {
        let (reported_epoch, progress) = self.get_report(holder)?.epoch.as_ref()?;
        (*reported_epoch == epoch).then_some(progress)
    }

    fn decide_open_epoch(
        &mut self,
        view: View,
        open: OpenEpoch,
        run_time: Duration,
    ) -> Option<Entry> {
        let (state, epoch) = (view.state, open.epoch);
        let abort = |cause, reason: &str| {
            Some(Entry::AbortEpoch { epoch, cause, reason: reason.to_owned() })
        };
        let mut shard_bytes = state.saved.map_or(0, |saved| saved.statistics.max_node_state_bytes);
        for holder in state.stripes.iter().flat_map(Stripe::get_holders) {
            match self.get_progress(holder, epoch) {
                Some(EpochProgress::Refused(reason)) => return abort(AbortCause::Refused, reason),
                Some(EpochProgress::Failed(reason)) => {
                    let count = state.counters.failed_encoding_count;
                    if has_exhausted_retries(&state.config, count) {
                        let message = format!("encoding failed {count} times in a row: {reason}");
                        return Some(Entry::End(Outcome::Failed(message)));
                    }
                    return abort(AbortCause::TransferFailed, reason);
                }
                Some(&EpochProgress::Encoding { state_bytes }) => {
                    shard_bytes = shard_bytes.max(state_bytes)
                }
                // The workers acknowledge before the parity nodes do.
                Some(EpochProgress::Acknowledged(Acknowledgement {
                    snapshot: Some(snapshot),
                    ..
                })) => shard_bytes = shard_bytes.max(snapshot.state_bytes),
                _ => {}
            }
        }
        let Some(cut) = open.cut else {
            return self.choose_cut(state, open);
        };
        let elapsed = self.measure_transfer_time(view, open, run_time);
        let elapsed = self.detector.payload.limit_to_idle_time(None, elapsed, view.now);
        let deadline = get_transfer_deadline(state, shard_bytes);
        if let Some(acknowledgements) = self.collect_acknowledgements(state, epoch) {
            let deadline_count =
                reduce_deadline_count(state.counters.deadline_count, deadline, elapsed);
            if open.purpose == EpochPurpose::Handover {
                self.handover_timers.commit = Some((epoch, view.now));
            }
            return self.decide_commit(
                view,
                epoch,
                cut,
                &acknowledgements,
                run_time,
                deadline_count,
            );
        }
        if elapsed >= deadline {
            return abort(AbortCause::Deadline, "it missed its deadline");
        }
        if self.is_epoch_obsolete(view, open) {
            return abort(AbortCause::Refused, "the program has ended");
        }
        None
    }

    /// Returns whether `open` only delays the final epoch. A save that is about to end still counts.
    fn is_epoch_obsolete(&mut self, View { state, now, .. }: View, open: OpenEpoch) -> bool {
        open.purpose == EpochPurpose::Periodic
            && self.epoch_timers.cut.get_elapsed(open.epoch, now)
                >= state.config.get_suspicion_timeout()
            && self.get_ranks_reports(state).all(|ranks| ranks.is_some_and(|it| it.has_exited))
            && self.find_rank_failure(state).is_none()
            && !self.has_unconfirmed_termination(state, |report| report.has_direct_termination)
    }

    /// Returns the part of the time since the choice of the cut that counts for the transfer deadline.
    fn measure_transfer_time(
        &mut self,
        view: View,
        open: OpenEpoch,
        run_time: Duration,
    ) -> Duration {
        let (View { state, now, .. }, epoch) = (view, open.epoch);
        let elapsed = self.epoch_timers.cut.get_elapsed(epoch, now);
        let has_snapshot = |worker| {
            matches!(
                self.get_progress(worker, epoch),
                Some(EpochProgress::Encoding { .. } | EpochProgress::Acknowledged(_))
            )
        };
        let snapshot_age = match state.get_workers().any(has_snapshot) {
            _ if open.purpose == EpochPurpose::Final => return elapsed,
            true => self.epoch_timers.first_snapshot.get_elapsed(epoch, now),
            false => Duration::ZERO,
        };
        let interval = state.get_checkpoint_interval(run_time).unwrap_or_default();
        snapshot_age.max(elapsed.saturating_sub(interval.saturating_mul(LATE_CUT_INTERVAL_COUNT)))
    }

    /// Sets the cut to the latest of the workers' call limits, which no rank has passed.
    fn choose_cut(&self, state: &JobState, open: OpenEpoch) -> Option<Entry> {
        let (mut latest_call, mut all_fit) = (0, true);
        let mut background_bytes = self.compute_free_parity_bytes(state);
        let mut blocking_bytes = background_bytes;
        for worker in state.get_workers() {
            let &EpochProgress::Held { call, background_fits, free_memory } =
                self.get_progress(worker, open.epoch)?
            else {
                return None;
            };
            latest_call = latest_call.max(call);
            all_fit &= background_fits;
            background_bytes = background_bytes.min(free_memory.background_bytes);
            blocking_bytes = blocking_bytes.min(free_memory.blocking_bytes);
        }
        // Parity takes precedence over the shorter stall of background mode.
        all_fit &=
            state.count_fitting_rows(background_bytes) >= state.count_fitting_rows(blocking_bytes);
        let automatic = if all_fit { CheckpointMode::Background } else { CheckpointMode::Blocking };
        let mode = state.config.checkpoint_mode.unwrap_or(automatic);
        let free_bytes = match mode {
            CheckpointMode::Background => background_bytes,
            CheckpointMode::Blocking => blocking_bytes,
        };
        let cut = Cut::AtCall {
            call: latest_call,
            mode,
            wait: open.purpose != EpochPurpose::Periodic,
            requests_stop: open.purpose == EpochPurpose::Stop,
        };
        Some(Entry::SetCut { epoch: open.epoch, cut, free_bytes })
    }

    /// Returns the acknowledgements by stripe, once every shard holder has sent one.
    fn collect_acknowledgements(
        &self,
        state: &JobState,
        epoch: Epoch,
    ) -> Option<Vec<Vec<Acknowledgement>>> {
        let get_acknowledgement = |holder| match self.get_progress(holder, epoch)? {
            EpochProgress::Acknowledged(acknowledgement) => Some(*acknowledgement),
            _ => None,
        };
        state
            .stripes
            .iter()
            .map(|stripe| stripe.get_holders().map(get_acknowledgement).collect())
            .collect()
    }

    fn decide_commit(
        &mut self,
        View { state, real_now, .. }: View,
        epoch: Epoch,
        cut: Cut,
        stripes: &[Vec<Acknowledgement>],
        run_time: Duration,
        deadline_count: u32,
    ) -> Option<Entry> {
        let snapshots: Vec<SnapshotSummary> =
            stripes.iter().flatten().filter_map(|ack| ack.snapshot).collect();
        let mut step = snapshots[0].step;
        if let Some(index) = snapshots.iter().position(|snapshot| snapshot.step != step) {
            return Some(Entry::End(Outcome::Failed(format!(
                "rank 0 is at step {step} and rank {} at step {} in the same checkpoint call; every \
                 rank must make the same sequence of checkpoint calls",
                state.config.layout.get_worker_ranks(index as u32).start,
                snapshots[index].step,
            ))));
        }
        if stripes.iter().flatten().fold(0, |sum: u64, ack| sum.wrapping_add(ack.message_hash)) != 0
        {
            self.queries.message_counts = Some(epoch);
            return self.describe_crossing_message(state, epoch, step).map(Entry::End);
        }
        if snapshots.iter().any(|snapshot| snapshot.has_left_barrier) {
            let reason = "a rank timed out waiting for the others at the cut".to_owned();
            return Some(Entry::AbortEpoch { epoch, cause: AbortCause::Refused, reason });
        }

        let mut stripe_digests = Vec::new();
        for (stripe, acknowledgements) in state.stripes.iter().zip(stripes) {
            let manifest_digests =
                acknowledgements.iter().filter_map(|ack| Some(ack.snapshot?.manifest_digest));
            // The slices of a shard have manifests of their own, which only the data plane knows.
            let slice_digest = stripe.open_pieces.as_ref().and(acknowledgements[0].stripe_digest);
            let digest = slice_digest.unwrap_or_else(|| combine_manifest_digests(manifest_digests));
            if acknowledgements
                .iter()
                .any(|ack| ack.stripe_digest.is_some_and(|encoded| encoded != digest))
            {
                let reason = "the parity does not match the workers' manifests".to_owned();
                return Some(Entry::AbortEpoch {
                    epoch,
                    cause: AbortCause::TransferFailed,
                    reason,
                });
            }
            stripe_digests.push(digest);
        }
        let mode = match cut {
            Cut::AtCall { mode, .. } => mode,
            Cut::Final => {
                step = state.saved.map_or(step, |saved| saved.step);
                CheckpointMode::Background
            }
        };
        let save_time =
            self.epoch_timers.first_copy.map_or(Duration::ZERO, |(_, time)| real_now - time);
        let last_slowdown = state.saved.map_or(Duration::ZERO, |saved| saved.statistics.slowdown);
        let statistics = compute_statistics(mode, save_time, last_slowdown, &snapshots, stripes);
        Some(Entry::CommitEpoch(Commit {
            epoch,
            step,
            has_idle_rank: snapshots.iter().any(|snapshot| snapshot.has_idle_rank),
            stripe_digests,
            statistics,
            run_time,
            deadline_count,
        }))
    }

    /// Names a message that is in flight at the cut, once every worker has sent its counts.
    fn describe_crossing_message(
        &self,
        state: &JobState,
        epoch: Epoch,
        step: Step,
    ) -> Option<Outcome> {
        let mut balances = BTreeMap::new();
        for worker in state.get_workers() {
            let counts = self.get_report(worker)?.message_counts.as_ref();
            for count in &counts.filter(|(reported_epoch, _)| *reported_epoch == epoch)?.1 {
                let balance = balances.entry((count.source, count.destination)).or_insert(0);
                *balance = count.balance.wrapping_add(*balance);
            }
        }
        let ((source, destination), _) = balances.into_iter().find(|&(_, balance)| balance != 0)?;
        Some(Outcome::Failed(format!(
            "a message from rank {source} to rank {destination} is in flight across the checkpoint at \
             step {step}; receive every message before the next checkpoint call"
        )))
    }
}

/// Returns the delay of the next periodic epoch while the program keeps refusing. The ranks that do
/// not refuse copy their state in every attempt.
fn get_refusal_delay(state: &JobState) -> Duration {
    let saved = state.saved.filter(|_| state.counters.refusal_count >= PROMPT_ATTEMPT_COUNT);
    saved.map_or(Duration::ZERO, |saved| saved.statistics.cost.mul_f64(MINIMUM_FACTOR))
}

fn compute_statistics(
    mode: CheckpointMode,
    save_time: Duration,
    last_slowdown: Duration,
    snapshots: &[SnapshotSummary],
    stripes: &[Vec<Acknowledgement>],
) -> EpochStatistics {
    fn get_maximum<T: Ord + Default>(values: impl Iterator<Item = T>) -> T {
        values.max().unwrap_or_default()
    }
    let acknowledgements = stripes.iter().flatten();
    let snapshot_time = get_maximum(snapshots.iter().map(|snapshot| snapshot.stall));
    let background_cost = get_maximum(acknowledgements.clone().map(|ack| ack.background_cost));
    // CPU time misses the delay of the program's messages on a saturated link. The median discounts
    // workers whose share of the work varies.
    let mut slowdowns: Vec<_> =
        snapshots.iter().filter_map(|snapshot| snapshot.previous_slowdown).collect();
    slowdowns.sort_unstable();
    let slowdown = slowdowns.get(slowdowns.len() / 2).copied().unwrap_or(last_slowdown);
    let (stall, cost) = match mode {
        CheckpointMode::Background => {
            (snapshot_time, estimate_save_cost(snapshot_time, background_cost, slowdown, save_time))
        }
        // The copy after the commit reads and writes what the checksum pass only reads.
        CheckpointMode::Blocking => (save_time, save_time + 2 * snapshot_time),
    };
    EpochStatistics {
        mode,
        state_bytes: snapshots.iter().map(|snapshot| snapshot.state_bytes).sum(),
        changed_bytes: acknowledgements.clone().map(|ack| ack.changed_bytes).sum(),
        max_node_state_bytes: get_maximum(snapshots.iter().map(|snapshot| snapshot.stored_bytes)),
        max_part_bytes: get_maximum(snapshots.iter().map(|snapshot| snapshot.max_part_bytes)),
        snapshot: snapshots[0].snapshot,
        lacks_stop_flag: snapshots.iter().all(|snapshot| snapshot.lacks_stop_flag),
        max_node_sent_bytes: get_maximum(acknowledgements.clone().map(|ack| ack.sent_bytes)),
        stall,
        save_time,
        encoding_time: get_maximum(acknowledgements.map(|ack| ack.encoding_time)),
        slowdown,
        cost,
    }
}
