//! The part of a cut that only images have: the ranks prepare it together, and can refuse it.

mod refusals;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use respare_rank_ipc::{LateCutState, MonotonicTime, NO_LIMIT, SnapshotSize};
use respare_shard::read_available_memory_bytes;
use respare_types::{Epoch, Step};

use self::refusals::Refusal;
pub(super) use self::refusals::Refusals;
use super::{CutProgress, Phase};
use crate::generation::Worker;
use crate::rank::LocalRank;

/// In failure timeouts.
const LATE_CUT_FACTOR: u32 = 30;

impl Worker {
    /// Returns whether the cut can be a checkpoint call, as far as the local ranks are concerned.
    pub(super) fn has_checkpoint_calls(&self) -> bool {
        self.ranks.iter().all(|rank| {
            !rank.uses_images
                || rank.get_control().is_none_or(|control| control.get_next_call() > 0)
        })
    }

    /// Tells the ranks how much memory the drain of their messages can use.
    pub(super) fn publish_available_memory(&self) {
        if !self.uses_images() {
            return;
        }
        let available_bytes = read_available_memory_bytes().unwrap_or(0);
        let available_bytes = available_bytes.min(self.context.config.memory_budget_bytes);
        for control in self.ranks.iter().filter_map(LocalRank::get_control) {
            control.late_cut.available_bytes.store(available_bytes, Relaxed);
            control.late_cut.local_rank_count.store(self.ranks.len() as u64, Relaxed);
        }
    }

    /// Asks every rank for a cut at any MPI call. They agree on one among themselves.
    pub(super) fn request_cuts(&mut self) {
        let open = self.get_open_epoch();
        open.is_requested = true;
        open.ranks.iter_mut().for_each(|cut| cut.progress = CutProgress::Preparing);
        let now = MonotonicTime::now().duration_since(Duration::ZERO.into()).as_nanos() as u64;
        let processes = self.ranks.iter().flat_map(|rank| &rank.process);
        processes.flat_map(|process| process.get_control()).for_each(|control| {
            control.late_cut.is_late.store(false, Relaxed);
            control.late_cut.is_forced.store(false, Relaxed);
            control.late_cut.is_held.store(false, Relaxed);
            control.late_cut.has_hold_timeout.store(false, Relaxed);
            control.late_cut.partial_collective.store(None);
            control.late_cut.requested_at_nanoseconds.store(now, Relaxed);
            control.set_cut_requested(true);
        });
        // A restored rank that waits for the request must see it first.
        self.set_all_limits(NO_LIMIT);
        let epoch = self.get_open_epoch().epoch;
        self.late_cuts.record_request(epoch, self.get_run_time());
    }

    /// Returns whether the cut of `epoch` is requested, and no local rank has answered.
    pub(crate) fn is_cut_pending(&self, epoch: Epoch) -> bool {
        self.checkpoints.open.as_ref().is_some_and(|open| open.epoch == epoch)
            && self
                .ranks
                .iter()
                .all(|rank| rank.get_control().is_some_and(|it| it.is_cut_requested()))
    }

    pub(crate) fn finish_preparation(
        &mut self,
        index: usize,
        step: Step,
        size: SnapshotSize,
        held_since: MonotonicTime,
    ) {
        self.ranks[index].record_image_size(size);
        let open = self.get_open_epoch();
        let cut = &mut open.ranks[index];
        cut.held_since = Some(held_since.max(open.opened_at));
        cut.progress = CutProgress::AwaitingBuffer;
        cut.restart_files = Some(Vec::new());
        self.check_step(index, step);
    }

    pub(crate) fn handle_refusal(&mut self, index: usize, obstacle: &str, is_transient: bool) {
        let open = self.get_open_epoch();
        open.ranks[index].progress = CutProgress::Released;
        if !matches!(open.phase, Phase::Snapshotting) {
            return;
        }
        let epoch = open.epoch;
        let is_forced = self.late_cuts.is_forced(epoch);
        let reason = format!("rank {} {obstacle}", self.ranks[index].rank);
        let now = self.get_run_time();
        let refusals = self.checkpoints.refusals.get_or_insert_with(|| Refusals::new(now));
        let verdict = refusals.record_refusal(Refusal { obstacle, is_transient, is_forced }, now);
        if verdict.is_lasting
            && !self.checkpoints.has_useful_epoch
            && obstacle != LateCutState::DRAIN_OBSTACLE
        {
            return self.context.emit_misconfiguration(format!("no image can be saved: {reason}"));
        }
        if let Some(age) = verdict.warning_age {
            (self.context.config.stderr_sink)(format!(
                "respare: WARNING: protection is aging; every checkpoint of the last {age:.1?} was \
                 refused, and a failure would repeat all work since the last saved epoch: {reason}"
            ));
        }
        self.refuse_snapshot(reason);
    }

    /// Warns, at doubling intervals, while the ranks find no point for a requested cut. A long step
    /// is legal, so that never ends the job.
    pub(crate) fn warn_about_late_cut(&mut self) {
        let Some(open) = self.checkpoints.open.as_mut().filter(|open| open.is_requested) else {
            return;
        };
        let age = MonotonicTime::now().duration_since(open.opened_at);
        let timeout = LATE_CUT_FACTOR * self.context.config.failure_timeout;
        if self.plan.worker_index == 0
            && matches!(open.ranks[0].progress, CutProgress::Preparing)
            && age >= timeout.max(2 * open.warned_age)
        {
            open.warned_age = age;
            (self.context.config.stderr_sink)(format!(
                "respare: WARNING: protection is aging; no cut was possible for {age:.0?}, because \
                 a rank makes no MPI call, or waits in a collective that others have not reached"
            ));
        }
    }

    /// The first epoch of a program without checkpoint calls directly follows `MPI_Init`. It saves
    /// no work, and says nothing about the state that the program holds while it computes.
    pub(super) fn record_commit(&mut self, is_requested: bool) {
        self.checkpoints.refusals = None;
        self.hang.record_commit();
        self.late_cuts.record_commit(self.get_run_time());
        self.checkpoints.has_useful_epoch |= !is_requested || self.checkpoints.has_saved_shard;
    }
}
