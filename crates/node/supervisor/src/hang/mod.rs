//! Detects a job in which every rank waits in MPI without progress, as after a lost connection or
//! in a deadlock. A rank that computes, however long, keeps the job from counting as hung.
//!
//! A worker whose ranks have waited for the timeout joins an allgather. When all have joined, each
//! reports in a second one whether its ranks have waited ever since. Then all waited at once.

mod connections;
pub(crate) mod file_copies;
mod lost_port;
mod traffic;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use procfs::process::Process;
use respare_publisher::file_copy::is_copying_file;
use respare_rank_ipc::LateCutState;
use respare_types::ranks::{RankFailure, RankFailureKind};
use serde::{Deserialize, Serialize};

use self::lost_port::LostPortMonitor;
use self::traffic::TrafficMeter;
use crate::event_loop::TaskResult;
use crate::generation::Worker;
use crate::rank::{LocalRank, RankProcess};
use crate::restore::RestoreProgress;

/// The first timeout, in failure timeouts. It doubles after each hang, in case a call is only slow.
const TIMEOUT_FACTOR: u32 = 15;
/// `MPI_Init` can take minutes in a large job, or on a busy file system, and shows no progress.
const INITIALIZATION_FACTOR: u32 = 30;
/// This hang in a row causes no rollback. The job fails once it has lasted for the unrecoverable timeout.
const MAX_HANG_COUNT: u8 = 3;
const MAX_DOUBLING_COUNT: u8 = 2;
/// An epoch that follows this many timeouts of progress ends a series of hangs.
const PROGRESS_FACTOR: u32 = 4;
/// With a step timeout, progress in MPI at this many ticks is enough. A restore into a deadlock shows fewer.
const MIN_PROGRESS_TICK_COUNT: u32 = 3;

/// What outlasts a generation.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct HangHistory {
    /// The hangs in a row, up to the latest one.
    hang_count: u8,
    /// Of the timeout, which never decreases.
    doubling_count: u8,
    /// Since the latest hang. Unsaved progress may only repeat what a rollback has discarded.
    has_saved_progress: bool,
}

impl HangHistory {
    fn count_recent_hangs(self) -> u8 {
        if self.has_saved_progress { 0 } else { self.hang_count }
    }

    fn record_hang(self) -> Self {
        Self {
            hang_count: self.count_recent_hangs() + 1,
            doubling_count: MAX_DOUBLING_COUNT.min(self.doubling_count + 1),
            has_saved_progress: false,
        }
    }
}

/// A wait of all ranks of one or more workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Hang {
    history: HangHistory,
    waiting_time: Duration,
    /// A file that the restore needs, and that has changed since the saved epoch.
    changed_path: Option<String>,
}

impl Hang {
    /// A spare knows no earlier hang, and a worker with idle ranks sees no progress.
    fn merge(self, other: Self) -> Self {
        let (first, second) = (self.history, other.history);
        let history = HangHistory {
            hang_count: first.hang_count.max(second.hang_count),
            doubling_count: first.doubling_count.max(second.doubling_count),
            has_saved_progress: first.has_saved_progress || second.has_saved_progress,
        };
        let waiting_time = self.waiting_time.min(other.waiting_time);
        Self { history, waiting_time, changed_path: self.changed_path.or(other.changed_path) }
    }
}

#[derive(Default)]
pub(crate) struct HangDetector {
    history: HangHistory,
    /// The sum of the ranks' progress counts at the latest tick.
    progress_count: u64,
    waiting_time: Duration,
    /// The `waiting_time` before which no round begins. It is 0 until a hang has caused no rollback.
    next_round_time: Duration,
    progressing_time: Duration,
    /// The ticks of the computing job at which `progress_count` had changed.
    progress_tick_count: u32,
    /// Whether the progress is enough to end a series of hangs.
    has_progressed: bool,
    traffic: TrafficMeter,
    lost_port: LostPortMonitor,
    round: u32,
    /// Whether a round is in progress, and whether the ranks have waited throughout it.
    round_state: Option<bool>,
}

impl HangDetector {
    pub fn create_successor(&self) -> Self {
        Self {
            history: self.history,
            lost_port: self.lost_port.create_successor(),
            ..Self::default()
        }
    }

    pub fn record_commit(&mut self) {
        self.history.has_saved_progress |= self.has_progressed;
        self.lost_port.record_commit();
    }

    fn record_progress(&mut self, elapsed: Duration, timeout: Duration) {
        (self.waiting_time, self.next_round_time) = (Duration::ZERO, Duration::ZERO);
        self.traffic = TrafficMeter::default();
        self.round_state = self.round_state.map(|_| false);
        self.progressing_time += elapsed;
        self.has_progressed |= self.progressing_time > PROGRESS_FACTOR * timeout;
    }

    fn end_round(&mut self) {
        self.round += 1;
        self.round_state = None;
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

impl Worker {
    /// Returns whether respare itself keeps a local rank from running.
    pub(crate) fn is_any_rank_held(&self) -> bool {
        self.is_any_rank_held_with(|late_cut| &late_cut.is_held)
    }

    /// Like `is_any_rank_held`, without the waits of a cut that only another rank's message ends.
    fn is_hang_timer_paused(&self) -> bool {
        self.is_any_rank_held_with(|late_cut| &late_cut.has_hold_timeout)
    }

    fn is_any_rank_held_with(&self, get_flag: fn(&LateCutState) -> &AtomicBool) -> bool {
        is_copying_file()
            || self.list_controls().any(|control| {
                control.wait_state.is_runtime_working()
                    || control.is_cut_requested() && get_flag(&control.late_cut).load(Relaxed)
            })
    }

    /// Returns whether the ranks can exchange the messages of cuts. None is negotiated without a rank whose
    /// only thread in MPI is in the library's collective.
    fn can_negotiate_cuts(&self) -> bool {
        self.list_controls().all(|control| {
            control.late_cut.blocking_collective.load().is_none()
                || control.wait_state.is_thread_multiple.load(Relaxed)
        })
    }

    /// Returns the step timeout if it applies here, since the watchdog times only the ranks outside MPI.
    fn find_step_timeout(&self) -> Option<Duration> {
        let is_timed =
            self.uses_images() && self.has_reported_computing && self.watchdog.is_job_computing;
        self.context.config.step_timeout.filter(|_| is_timed)
    }

    fn get_hang_timeout(&self) -> Duration {
        let config = &self.context.config;
        let timeout = self.find_step_timeout().unwrap_or(
            (TIMEOUT_FACTOR * config.failure_timeout).max(config.step_timeout.unwrap_or_default()),
        );
        let is_initializing = self.hang.progress_count == 0 && !self.has_reported_computing;
        let factor = if is_initializing { INITIALIZATION_FACTOR } else { 1 };
        timeout * factor * (1 << self.hang.history.doubling_count)
    }

    fn is_waiting_in_mpi(&self, rank: &LocalRank) -> bool {
        let is_rebuilding =
            self.plan.resume.is_some() && matches!(rank.restore, RestoreProgress::Waiting);
        let control = rank.process.as_ref().and_then(|process| process.get_control());
        !is_rebuilding && control.is_some_and(|control| control.is_waiting())
            || self.find_step_timeout().is_some() && rank.activity.has_waited_in_mpi
    }

    pub(crate) fn observe_waiting(&mut self, elapsed: Duration) {
        self.observe_lost_port(elapsed);
        let processes = || self.ranks.iter().flat_map(|rank| &rank.process);
        let controls = processes().flat_map(|process| process.get_control());
        // The end of the initialization is progress, since it shortens the timeout.
        let progress_count = controls.map(|control| control.get_progress_count()).sum::<u64>()
            + u64::from(self.has_reported_computing);
        let timeout = self.get_hang_timeout();
        let is_waiting = progress_count == self.hang.progress_count
            && self.ranks.iter().all(|rank| self.is_waiting_in_mpi(rank))
            && (self.hang.waiting_time < timeout / 2
                || self.find_step_timeout().is_some()
                || !processes().any(has_computing_thread));
        // A deadlocked program still takes cuts, so they only pause the count.
        let (is_paused, may_include_cuts) =
            (self.is_hang_timer_paused(), self.can_negotiate_cuts());
        let has_step_timeout = self.find_step_timeout().is_some();
        let hang = &mut self.hang;
        if has_step_timeout && progress_count != hang.progress_count {
            hang.progress_tick_count = hang.progress_tick_count.saturating_add(1);
            hang.has_progressed |= hang.progress_tick_count >= MIN_PROGRESS_TICK_COUNT;
        }
        hang.progress_count = progress_count;
        let pids = processes().map(RankProcess::get_rank_pid);
        if is_waiting
            && !hang.traffic.detect_transfer(hang.waiting_time, timeout / 4, may_include_cuts, pids)
        {
            hang.waiting_time += if is_paused { Duration::ZERO } else { elapsed };
        } else {
            hang.record_progress(
                if self.has_reported_computing { elapsed } else { Duration::ZERO },
                timeout,
            );
        }
        if hang.waiting_time >= timeout.max(hang.next_round_time) && hang.round_state.is_none() {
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
        let HangDetector { history, waiting_time, round_state, .. } = self.hang;
        let is_hung = round_state == Some(true) && !self.is_hang_timer_paused();
        let changed_path = is_hung.then(|| self.late_cuts.find_changed_path());
        self.spawn_task(async move {
            let answer = match changed_path {
                Some(path) => Some(Hang { history, waiting_time, changed_path: path.await }),
                None => None,
            };
            let data = postcard::to_stdvec(&answer).expect("an answer is serializable");
            let answers = exchange.allgather(&key, data).await.into_iter().flatten();
            let hangs: Option<Vec<Hang>> =
                answers.map(|answer| postcard::from_bytes(&answer).ok().flatten()).collect();
            TaskResult::HangDecided(hangs.and_then(|hangs| hangs.into_iter().reduce(Hang::merge)))
        });
    }

    /// `hang` is `None` unless all workers have waited at once.
    pub(crate) fn finish_hang_round(&mut self, hang: Option<Hang>) {
        let Some(Hang { history, waiting_time, changed_path }) = hang else {
            return self.hang.end_round();
        };
        let config = &self.context.config;
        let problem = format!(
            "and all other ranks have waited in MPI for {waiting_time:.1?} without progress"
        );
        let causes = "either the program has a deadlock, or MPI cannot connect its ranks (check \
                      --interface and firewalls); if one MPI call may take that long, set --step-timeout";
        let count = history.count_recent_hangs() + 1;
        let is_overdue =
            config.step_timeout.is_some() || waiting_time >= config.unrecoverable_timeout;
        // The call may only be slow, and a restore that fails would end the job.
        let (kind, description) = if count < MAX_HANG_COUNT
            && (changed_path.is_none() || is_overdue)
        {
            self.hang.history = history.record_hang();
            (RankFailureKind::Crashed, problem)
        } else if is_overdue {
            (RankFailureKind::Errored, format!("{problem}, {count} times in a row; {causes}"))
        } else {
            if self.plan.worker_index == 0 && self.hang.next_round_time.is_zero() {
                let details = match changed_path.filter(|_| count < MAX_HANG_COUNT) {
                    Some(path) => format!(
                        "; {path:?} has changed since the last saved epoch, whose restore needs it. \
                         The job rolls back only"
                    ),
                    None => format!(", {count} times in a row; {causes}. The job ends"),
                };
                (config.stderr_sink)(format!(
                    "respare: WARNING: rank 0 {problem}{details} if this wait reaches the \
                     --unrecoverable-timeout of {:?}",
                    config.unrecoverable_timeout
                ));
            }
            self.hang.next_round_time =
                self.hang.waiting_time + TIMEOUT_FACTOR * config.failure_timeout;
            return self.hang.end_round();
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

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    fn create_detector(history: HangHistory) -> HangDetector {
        HangDetector { history, ..HangDetector::default() }
    }

    #[test]
    fn only_saved_progress_ends_a_series_of_hangs_and_the_timeout_stays() {
        let mut detector = create_detector(HangHistory::default().record_hang());
        detector.record_commit();
        detector.record_progress(100 * TIMEOUT, TIMEOUT);
        assert_eq!(detector.create_successor().history.count_recent_hangs(), 1);
        detector.record_commit();
        assert_eq!(
            (detector.history.count_recent_hangs(), detector.history.doubling_count),
            (0, 1)
        );
    }

    #[test]
    fn idle_worker_and_spare_adopt_the_history_of_a_busy_worker() {
        let idle = HangHistory::default().record_hang().record_hang();
        let busy = HangHistory { has_saved_progress: true, ..idle };
        let merge = |histories: [HangHistory; 2]| {
            let [first, second] = histories.map(|history| Hang {
                history,
                waiting_time: TIMEOUT,
                changed_path: None,
            });
            first.merge(second).history.count_recent_hangs()
        };
        assert_eq!((merge([idle, busy]), merge([HangHistory::default(), idle])), (0, 2));
    }
}
