//! Chooses the checkpoint call at which an epoch is taken, and abandons an epoch.
//!
//! Ranks prepare images, and can write restart files, with collective operations. So all ranks must be
//! told to do so, or none. An abort reaches the nodes at different calls. Therefore the workers first
//! agree that all of them have received the cut, and then honor it even if the epoch is aborted.

use std::time::Duration;

use respare_rank_ipc::{MonotonicTime, SupervisorMessage};
use respare_types::Epoch;
use respare_types::ranks::{CheckpointMode, Cut, RankEvent, RankFailure, RankFailureKind};

use super::{CutProgress, OpenEpoch, Phase};
use crate::event_loop::TaskResult;
use crate::generation::Worker;
use crate::rank::{LocalRank, Stage};

/// Bounds the delay of a cut if a program's steps suddenly become slow.
const MAX_MARGIN_CALLS: u64 = 256;
/// A longer decision was delayed by a failure, which predicts nothing.
const MAX_DECISION_DELAY: Duration = Duration::from_millis(250);

/// A worker's answer to a cut. The smallest of all answers decides.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CutVote {
    NoCut,
    AtAnyMpiCall,
    AtCheckpointCall,
}

impl Worker {
    pub(crate) fn hold_ranks(&mut self, epoch: Epoch) {
        self.checkpoints.queued_epoch = Some(epoch);
        self.start_preallocation();
    }

    pub(super) fn open_epoch(&mut self, epoch: Epoch) {
        let mut open = OpenEpoch::new(epoch, Phase::Holding, self.ranks.len());
        let background_fits = self.is_within_budget(CheckpointMode::Background);
        open.background_fits = background_fits;
        self.count_direct_signals();
        self.checkpoints.open = Some(open);
        self.publish_available_memory();
        let sample = self.sample_work();
        self.checkpoints.slowdown.record_opening(sample);
        let call = match self.checkpoints.is_holding_first_call
            || self.context.config.is_single_stepping
        {
            true => self
                .ranks
                .iter()
                .filter(|rank| rank.stage == Stage::Computing)
                .map(LocalRank::get_limit)
                .max()
                .unwrap_or(0),
            false => self.choose_limit(),
        };
        let call = self.ranks.iter().map(|rank| rank.final_call_count).fold(call, u64::max);
        let free_memory = self.compute_free_memory();
        self.context.emit_event(RankEvent::CallLimit { epoch, call, background_fits, free_memory });
    }

    /// Sets and returns a limit that no rank has passed, and that none is expected to reach before
    /// the coordinator has announced the cut.
    fn choose_limit(&mut self) -> u64 {
        let margin_time = 2 * self.checkpoints.decision_delay;
        let limits = self.ranks.iter_mut().filter_map(|rank| {
            rank.set_limit(0);
            let next_call = rank.get_control()?.get_next_call();
            let margin = rank.activity.estimate_call_count(next_call, margin_time);
            Some(next_call + margin.min(MAX_MARGIN_CALLS))
        });
        let limit = limits.max().unwrap_or(0);
        self.set_all_limits(limit);
        limit
    }

    pub(super) fn set_all_limits(&mut self, limit: u64) {
        (0..self.ranks.len()).for_each(|index| self.set_rank_limit(index, limit));
    }

    /// Sets the limit of a rank, and counts the time for which it was held at an earlier call.
    pub(crate) fn set_rank_limit(&mut self, index: usize, limit: u64) {
        let rank = &mut self.ranks[index];
        if let Some(arrival) = rank.arrival.as_ref().filter(|arrival| arrival.call < limit)
            && let Some(open) = &mut self.checkpoints.open
            && let Some(cut) = open.ranks.get_mut(index)
        {
            cut.stall +=
                MonotonicTime::now().duration_since(arrival.arrived_at.max(open.opened_at));
        }
        rank.set_limit(limit);
    }

    pub(crate) fn take_snapshot(&mut self, epoch: Epoch, cut: Cut) {
        let Cut::AtCall { call, mode, wait, requests_stop } = cut else {
            self.checkpoints.open = Some(OpenEpoch::new(epoch, Phase::Sealing, 0));
            return self.context.output.borrow().seal(epoch, true);
        };
        let was_holding_first_call = std::mem::take(&mut self.checkpoints.is_holding_first_call);
        let lacks_barrier = self.lacks_cut_barrier();
        let Some(open) = self.checkpoints.find_open_epoch(epoch) else { return };
        let now = MonotonicTime::now();
        (open.call, open.mode) = (call, mode);
        open.must_wait = wait || lacks_barrier || mode == CheckpointMode::Blocking;
        open.phase = Phase::Snapshotting;
        if was_holding_first_call {
            // The ranks have waited for the initialization of other nodes.
            open.opened_at = now;
        } else {
            self.checkpoints.decision_delay =
                now.duration_since(open.opened_at).min(MAX_DECISION_DELAY);
        }
        self.checkpoints.latest_mode = Some(mode);
        let is_safe = |rank: &LocalRank| rank.stage != Stage::Computing || rank.get_limit() <= call;
        assert!(self.ranks.iter().all(is_safe), "cut {call} precedes the reported limit");
        self.set_all_limits(call);
        if mode == CheckpointMode::Blocking && self.checkpoints.has_saved_shard {
            self.free_unused_buffers();
        }
        self.prepare_buffers_for_next_epoch();
        if self.has_collective_cuts() {
            self.get_open_epoch().phase = Phase::Agreeing { is_abandoned: false };
            self.get_open_epoch().requests_stop = requests_stop;
            let vote = match self.has_checkpoint_calls() {
                true => CutVote::AtCheckpointCall,
                false => CutVote::AtAnyMpiCall,
            };
            self.start_agreement(epoch, vote);
        }
    }

    /// Ranks of the C API can write to each other's regions, so they wait for the round that seals the
    /// output. Without a shared file system that round has only one worker.
    fn lacks_cut_barrier(&self) -> bool {
        !self.plan.shared_file_system
            && self.plan.workers.len() > 1
            && self.ranks.iter().any(LocalRank::uses_raw_regions)
    }

    /// Every worker that has reported `CallLimit` contributes once, and all have if one has the cut.
    fn start_agreement(&mut self, epoch: Epoch, vote: CutVote) {
        let (exchange, rank) = (self.exchange.clone(), self.ranks[0].rank);
        self.spawn_task(async move {
            match exchange.allgather(&format!("cut-{epoch}"), vec![vote as u8]).await {
                Ok(votes) => {
                    let votes = votes.concat();
                    let mut options = [CutVote::NoCut, CutVote::AtAnyMpiCall].into_iter();
                    let vote = options.find(|&option| votes.contains(&(option as u8)));
                    TaskResult::CutAgreed { epoch, vote: vote.unwrap_or(CutVote::AtCheckpointCall) }
                }
                Err(_) if vote == CutVote::NoCut => TaskResult::CutAgreed { epoch, vote },
                Err(error) => TaskResult::Failed(RankFailure {
                    ending: None,
                    rank,
                    kind: RankFailureKind::Crashed,
                    description: format!("cannot agree on a checkpoint: {error}"),
                }),
            }
        });
    }

    pub(crate) fn finish_agreement(&mut self, epoch: Epoch, vote: CutVote) {
        let Some(open) = self.checkpoints.find_open_epoch(epoch) else { return };
        match open.phase {
            Phase::Agreeing { .. } if vote == CutVote::NoCut => return self.close_epoch(false),
            Phase::Agreeing { is_abandoned: true } => open.phase = Phase::Draining,
            Phase::Agreeing { is_abandoned: false } => open.phase = Phase::Snapshotting,
            _ => return,
        }
        if open.requests_stop {
            let controls = self.ranks.iter().filter_map(LocalRank::get_control);
            controls.for_each(|control| control.request_stop_at(open.call));
        }
        if vote == CutVote::AtAnyMpiCall {
            self.request_cuts();
        }
    }

    pub(crate) fn discard_snapshot(&mut self, epoch: Epoch) {
        self.checkpoints.queued_epoch.take_if(|queued| *queued == epoch);
        if self.checkpoints.find_open_epoch(epoch).is_some() {
            self.abandon_epoch();
        } else if self.checkpoints.open.is_none() {
            self.close_epoch(false);
        }
    }

    pub(crate) fn refuse_snapshot(&mut self, reason: String) {
        let epoch = self.get_open_epoch().epoch;
        self.context.emit_event(RankEvent::SnapshotRefused { epoch, reason });
        self.abandon_epoch();
    }

    /// Ends the open epoch without saving it, as soon as the ranks allow.
    pub(super) fn abandon_epoch(&mut self) {
        let has_collective_cuts = self.has_collective_cuts();
        let open = self.get_open_epoch();
        match open.phase {
            Phase::Holding if has_collective_cuts => {
                let epoch = open.epoch;
                self.close_epoch(false);
                self.start_agreement(epoch, CutVote::NoCut);
            }
            Phase::Agreeing { .. } => open.phase = Phase::Agreeing { is_abandoned: true },
            Phase::Holding => self.close_epoch(false),
            // A rank that is copying has its buffer until it answers.
            _ => open.phase = Phase::Draining,
        }
    }

    /// Releases each rank from an abandoned epoch once it has nothing more to do for it.
    pub(super) fn advance_draining(&mut self) {
        let mut is_drained = true;
        for index in 0..self.get_open_epoch().ranks.len() {
            let rank = &self.ranks[index];
            let is_computing = rank.stage == Stage::Computing;
            let is_collective = rank.uses_images || rank.uses_restart_files == Some(true);
            match self.get_open_epoch().ranks[index].progress {
                _ if !is_computing => {}
                CutProgress::Approaching if is_collective => {
                    self.admit_rank(index);
                    is_drained = false;
                }
                CutProgress::WritingFiles | CutProgress::Preparing | CutProgress::Busy => {
                    is_drained = false
                }
                _ => self.release_rank(index, false),
            }
        }
        if is_drained {
            self.close_epoch(false);
        }
    }

    /// Lets the rank leave the open epoch.
    pub(super) fn release_rank(&mut self, index: usize, is_stop_requested: bool) {
        let cut = &mut self.get_open_epoch().ranks[index];
        let progress = std::mem::replace(&mut cut.progress, CutProgress::Released);
        if self.checkpoints.was_paused {
            return;
        }
        let limit = self.get_limit_after_cut();
        self.ranks[index].set_limit(limit);
        self.ranks[index].set_progress_paused(false);
        if let CutProgress::AwaitingBuffer | CutProgress::Waiting = progress {
            let is_stop_requested = is_stop_requested || self.get_open_epoch().requests_stop;
            self.ranks[index].send(&SupervisorMessage::Continue { is_stop_requested }, None);
        }
    }

    /// Releases all ranks and forgets the open epoch, if there is one.
    pub(super) fn close_epoch(&mut self, is_stop_requested: bool) {
        let rank_count = self.checkpoints.open.as_ref().map_or(0, |open| open.ranks.len());
        (0..rank_count).for_each(|index| self.release_rank(index, is_stop_requested));
        let limit = self.get_limit_after_cut();
        self.checkpoints.open = None;
        self.checkpoints.is_holding_first_call = false;
        self.set_all_limits(limit);
    }
}
