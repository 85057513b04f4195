//! Detects a job in which every rank waits in MPI without progress, as after a lost connection or
//! in a deadlock. A rank that computes, however long, keeps the job from counting as hung.
//!
//! A worker whose ranks have waited for the timeout joins an allgather. When all have joined, each
//! reports in a second one whether its ranks have waited ever since. Then all waited at once.

mod traffic;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use procfs::process::Process;
use respare_types::ranks::{RankFailure, RankFailureKind};

use self::traffic::TrafficMeter;
use crate::event_loop::TaskResult;
use crate::generation::Worker;
use crate::rank::{LocalRank, RankProcess};
use crate::restore::RestoreProgress;

/// The first timeout, in failure timeouts. It doubles after each hang, in case a call is only slow.
const TIMEOUT_FACTOR: u32 = 15;
/// `MPI_Init` can take minutes in a large job, or on a busy file system, and shows no progress.
const INITIALIZATION_FACTOR: u32 = 30;
/// The job fails at this many hangs in a row.
const MAX_HANG_COUNT: u8 = 3;

#[derive(Default)]
pub(crate) struct HangDetector {
    /// The recent hangs, also of earlier generations.
    hang_count: u8,
    /// The sum of the ranks' progress counts at the latest tick.
    progress_count: u64,
    waiting_time: Duration,
    progressing_time: Duration,
    traffic: TrafficMeter,
    round: u32,
    /// Whether a round is in progress, and whether the ranks have waited throughout it.
    round_state: Option<bool>,
}

impl HangDetector {
    pub fn create_successor(&self) -> Self {
        Self { hang_count: self.hang_count, ..Self::default() }
    }
}

/// Returns whether a second thread of the process runs, and may end the wait of the one that polls MPI.
fn has_computing_thread(process: &RankProcess) -> bool {
    let control = process.get_control();
    if !control.is_some_and(|control| control.wait_state.is_thread_multiple.load(Relaxed)) {
        return false;
    }
    let pid = process.get_rank_pid();
    let threads =
        Process::new(pid as i32).and_then(|process| process.tasks()).into_iter().flatten();
    let states = threads.flatten().flat_map(|thread| thread.stat()).map(|status| status.state);
    states.filter(|state| matches!(state, 'R' | 'D')).count() > 1
}

fn is_held_by_runtime(rank: &LocalRank) -> bool {
    let control = rank.process.as_ref().and_then(RankProcess::get_control);
    control.is_some_and(|control| control.wait_state.is_runtime_working())
}

impl Worker {
    fn get_hang_timeout(&self) -> Duration {
        let config = &self.context.config;
        let timeout =
            (TIMEOUT_FACTOR * config.failure_timeout).max(config.step_timeout.unwrap_or_default());
        let is_initializing = self.hang.progress_count == 0 && !self.has_reported_computing;
        let factor = if is_initializing { INITIALIZATION_FACTOR } else { 1 };
        timeout * factor * (1 << self.hang.hang_count.min(MAX_HANG_COUNT))
    }

    fn is_waiting_in_mpi(&self, rank: &LocalRank) -> bool {
        let is_rebuilding =
            self.plan.resume.is_some() && matches!(rank.restore, RestoreProgress::Waiting);
        let control = rank.process.as_ref().and_then(|process| process.get_control());
        !is_rebuilding && control.is_some_and(|control| control.is_waiting())
    }

    pub(crate) fn observe_waiting(&mut self, elapsed: Duration) {
        let processes = || self.ranks.iter().flat_map(|rank| &rank.process);
        let controls = processes().flat_map(|process| process.get_control());
        // The end of the initialization is progress, since it shortens the timeout.
        let progress_count = controls.map(|control| control.get_progress_count()).sum::<u64>()
            + u64::from(self.has_reported_computing);
        let timeout = self.get_hang_timeout();
        let is_waiting = progress_count == self.hang.progress_count
            && self.ranks.iter().all(|rank| self.is_waiting_in_mpi(rank))
            && (self.hang.waiting_time < timeout / 2 || !processes().any(has_computing_thread));
        // A deadlocked program still takes cuts, so they only pause the count.
        let is_paused = self.ranks.iter().any(is_held_by_runtime);
        let hang = &mut self.hang;
        hang.progress_count = progress_count;
        let pids = processes().map(RankProcess::get_rank_pid);
        if is_waiting && !hang.traffic.detect_transfer(hang.waiting_time, timeout / 4, pids) {
            hang.waiting_time += if is_paused { Duration::ZERO } else { elapsed };
        } else {
            hang.waiting_time = Duration::ZERO;
            hang.traffic = TrafficMeter::default();
            hang.round_state = hang.round_state.map(|_| false);
            hang.progressing_time += elapsed;
            if hang.progressing_time > 4 * timeout {
                hang.hang_count = 0;
            }
        }
        if hang.waiting_time >= timeout && hang.round_state.is_none() {
            hang.round_state = Some(true);
            let (key, exchange) = (format!("waiting-{}", hang.round), self.exchange.clone());
            self.spawn_task(async move {
                let result = exchange.allgather(&key, Vec::new()).await;
                result.map_or(TaskResult::Finished, |_| TaskResult::AllWorkersWaited)
            });
        }
    }

    pub(crate) fn confirm_waiting(&mut self) {
        let (key, exchange) = (format!("hung-{}", self.hang.round), self.exchange.clone());
        let is_hung =
            self.hang.round_state == Some(true) && !self.ranks.iter().any(is_held_by_runtime);
        let answer = is_hung.then_some(self.hang.hang_count);
        self.spawn_task(async move {
            let answers = exchange.allgather(&key, answer.into_iter().collect()).await;
            let counts = answers.into_iter().flatten().map(|answer| answer.first().copied());
            let counts: Option<Vec<u8>> = counts.collect();
            TaskResult::HangDecided(counts.and_then(|counts| counts.into_iter().max()))
        });
    }

    /// `earlier_count` is the number of recent hangs before this one, or `None` if there is none.
    pub(crate) fn finish_hang_round(&mut self, earlier_count: Option<u8>) {
        let Some(earlier_count) = earlier_count else {
            self.hang.round += 1;
            self.hang.round_state = None;
            return;
        };
        let problem = format!(
            "and all other ranks have waited in MPI for {:.1?} without progress",
            self.hang.waiting_time
        );
        self.hang.hang_count = earlier_count.saturating_add(1);
        let (kind, description) = match self.hang.hang_count < MAX_HANG_COUNT {
            true => (RankFailureKind::Crashed, problem),
            false => (
                RankFailureKind::Errored,
                format!(
                    "{problem}, {MAX_HANG_COUNT} times in a row; either the program has a \
                     deadlock, or MPI cannot connect its ranks (check --interface and firewalls); \
                     if one MPI call may take that long, set --step-timeout"
                ),
            ),
        };
        if self.plan.worker_index == 0 {
            self.emit_failure(RankFailure {
                ending: None,
                rank: self.ranks[0].rank,
                kind,
                description,
            });
        }
    }
}
