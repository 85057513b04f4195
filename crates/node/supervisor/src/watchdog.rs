//! Notices ranks that are stopped, hung or stalled, and measures their call rate.
//!
//! Time advances only by ticks of bounded length, so a pause of the supervisor itself, as in a
//! suspended job, counts for almost nothing.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use respare_types::ranks::{RankEvent, RankFailureKind};

use crate::SupervisorConfig;
use crate::generation::Worker;
use crate::hang::file_copies::FileCopyMonitor;
use crate::idle::{WatchedRank, WatchedTimes, read_position};
use crate::rank::Stage;
use crate::restore::RestoreProgress;

/// A rank that has not rolled back after this many failure timeouts is in a long step or hangs.
/// A new process is then faster.
const ROLLBACK_TIMEOUT_FACTOR: u32 = 3;
/// The job warns if its first rank has not connected after this many failure timeouts.
const LATE_CONNECTION_FACTOR: u32 = 30;
/// Bounds the wait for the socket of an exited rank, which a forked child can keep open.
const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) fn get_tick_interval(config: &SupervisorConfig) -> Duration {
    let shortest_timeout = config.failure_timeout.min(config.step_timeout.unwrap_or(Duration::MAX));
    (shortest_timeout / 4).clamp(Duration::from_millis(10), Duration::from_millis(250))
}

pub(crate) struct Watchdog {
    last_tick: Instant,
    /// The age of the generation at `last_tick`, without the pauses of the supervisor.
    run_time: Duration,
    /// For how long this worker has been in a stage that ends with an allgather.
    exchange_time: Duration,
    /// Until then a rank can be blocked by the initialization of another one.
    pub is_job_computing: bool,
    pub file_copies: FileCopyMonitor,
    pub is_stalled: bool,
    /// The number of workers that the latest `Stalled` has listed.
    reported_peer_count: usize,
    has_reported_connection: bool,
    has_warned_about_connection: bool,
    pub has_checked_interception: bool,
    pub contact_check_count: usize,
}

impl Watchdog {
    pub fn new() -> Self {
        Self {
            last_tick: Instant::now(),
            run_time: Duration::ZERO,
            exchange_time: Duration::ZERO,
            is_job_computing: false,
            file_copies: FileCopyMonitor::default(),
            is_stalled: false,
            reported_peer_count: 0,
            has_reported_connection: false,
            has_warned_about_connection: false,
            has_checked_interception: false,
            contact_check_count: 0,
        }
    }
}

/// The observations of one rank.
#[derive(Default)]
pub(crate) struct Activity {
    /// The stage and the next call at the latest tick.
    position: Option<(Stage, u64)>,
    /// Whether `position` has changed at that tick.
    has_advanced: bool,
    /// The first `position` at which the rank was seen computing.
    initial_position: Option<(Stage, u64)>,
    /// Samples of the next call, at least one tick apart; the older one first.
    call_samples: [Option<(Instant, u64)>; 2],
    /// The time at `position`, without the time in which the runtime held the rank.
    idle_time: Duration,
    /// The part of `idle_time` that counts for the step timeout.
    step_time: Duration,
    /// With images: whether the rank has waited or polled in MPI at `position`.
    pub has_waited_in_mpi: bool,
    stopped_time: Duration,
    /// Whether the rank was stopped for too long, and lives only until it has copied its state.
    is_kill_postponed: bool,
    exited_time: Duration,
    broken_channel: Option<(String, Duration)>,
}

impl Activity {
    /// A peer that dies or exits with an error also breaks its channels. Its own agent reports that
    /// better, so this is reported only if the generation lasts for another failure timeout.
    pub fn record_broken_channel(&mut self, description: String) {
        self.broken_channel.get_or_insert((description, Duration::ZERO));
    }

    pub fn has_disconnect_timed_out(&self) -> bool {
        self.exited_time >= DISCONNECT_TIMEOUT
    }

    pub fn sample_call(&mut self, next_call: u64) {
        self.call_samples = [self.call_samples[1], Some((Instant::now(), next_call))];
    }

    /// Returns the number of calls that the rank has recently made per `duration`.
    pub fn estimate_call_count(&self, next_call: u64, duration: Duration) -> u64 {
        let Some((time, call)) = self.call_samples.iter().flatten().next() else { return 0 };
        let call_count = next_call.saturating_sub(*call) as f64;
        (call_count * duration.div_duration_f64(time.elapsed())) as u64
    }
}

impl Worker {
    /// Returns the age of the generation, without the time in which the job was suspended.
    pub(crate) fn get_run_time(&self) -> Duration {
        let max_elapsed = 2 * get_tick_interval(&self.context.config);
        self.watchdog.run_time + self.watchdog.last_tick.elapsed().min(max_elapsed)
    }

    /// Returns `SnapshotSummary::has_idle_rank`.
    pub(crate) fn has_idle_rank(&self) -> bool {
        let is_timed = self.context.config.step_timeout.is_some() && self.plan.resume.is_some();
        let ranks =
            self.ranks.iter().filter(|rank| rank.uses_images && rank.stage == Stage::Computing);
        let mut activities = ranks.map(|rank| &rank.activity);
        is_timed
            && activities
                .any(|it| it.initial_position.is_none() || it.initial_position == it.position)
    }

    pub(crate) fn check_ranks(&mut self) {
        self.advance_timers(self.get_run_time() - self.watchdog.run_time);
    }

    /// Hands the ranks to the control thread if no timer runs, and returns whether it has. Call it after a tick.
    pub(crate) fn begin_progress_watch(&self) -> bool {
        let ranks = self.ranks.iter().map(|rank| {
            let (activity, process) = (&rank.activity, rank.process.as_ref()?);
            let is_healthy = rank.stage == Stage::Computing
                && activity.has_advanced
                && activity.broken_channel.is_none()
                && !activity.is_kill_postponed
                && !rank.signals.has_waiting_signal()
                && process.exit_status.is_none();
            let control = &process.session.as_ref().filter(|_| is_healthy)?.control;
            Some(WatchedRank::new(control, rank.uses_images))
        });
        let (config, watch) = (&self.context.config, &self.context.progress_watch);
        self.watchdog.is_job_computing
            && config.step_timeout.is_none()
            && !self.is_in_epoch()
            && self.checkpoints.queued_epoch.is_none()
            && !self.checkpoints.was_paused
            && self.kill_deadline.is_none()
            && ranks
                .collect::<Option<_>>()
                .is_some_and(|ranks| watch.begin_watch(ranks, get_tick_interval(config)))
    }

    /// Replaces the ticks that a `ProgressWatch` has saved.
    pub(crate) fn record_watched_times(&mut self, times: WatchedTimes) {
        // The run time must not fall below any result of `get_run_time`.
        self.watchdog.run_time =
            self.watchdog.run_time.max(self.get_run_time().saturating_sub(times.progress_time));
        self.advance_timers(times.progress_time);
        times.idle_time.into_iter().for_each(|elapsed| self.advance_timers(elapsed));
    }

    fn advance_timers(&mut self, elapsed: Duration) {
        self.watchdog.run_time += elapsed;
        self.watchdog.last_tick = Instant::now();
        for index in 0..self.ranks.len() {
            self.observe_rank(index, elapsed);
            self.enforce_timeouts(index);
        }
        self.count_direct_signals();
        self.report_stall(elapsed);
        self.observe_waiting(elapsed);
        self.observe_late_cut(elapsed);
        self.warn_about_late_cut();
        self.report_connection();
        self.warn_about_late_connection();
        self.check_interception();
        while self.tasks.try_join_next().is_some() || self.stderr_tasks.try_join_next().is_some() {}
    }

    fn observe_rank(&mut self, index: usize, elapsed: Duration) {
        let is_held = self.is_held_by_epoch(index);
        let is_needed_for_copy = self.is_needed_for_copy(index);
        let is_step_timed = self.watchdog.is_job_computing
            && !self.is_choosing_cut()
            && !self.watchdog.file_copies.is_any_worker_copying()
            && !self.checkpoints.was_paused;
        let rank = &mut self.ranks[index];
        let Some(process) = &rank.process else { return };
        let is_awaiting_restore = rank.stage == Stage::Initializing
            && self.plan.resume.is_some()
            && !matches!(rank.restore, RestoreProgress::Offered { .. });
        let next_call = rank.get_control().map(|control| control.get_next_call());
        let count =
            rank.get_control().map_or(0, |control| read_position(control, rank.uses_images));
        let position = Some((rank.stage, count));
        let is_in_mpi = rank.get_control().filter(|_| rank.uses_images).is_some_and(|control| {
            control.is_waiting() || control.late_cut.has_polled.load(Relaxed)
        });
        let activity = &mut rank.activity;
        next_call.inspect(|&next_call| activity.sample_call(next_call));
        let is_idle = std::mem::replace(&mut activity.position, position) == position;
        activity.has_advanced = !is_idle;
        if rank.stage == Stage::Computing {
            activity.initial_position = activity.initial_position.or(position);
        }
        let accumulate = |time: &mut Duration, continues: bool| {
            *time = if continues { *time + elapsed } else { Duration::ZERO };
        };
        let is_runnable = !is_held && rank.arrival.is_none() && !is_awaiting_restore;
        accumulate(&mut activity.idle_time, is_idle && is_runnable);
        activity.has_waited_in_mpi = is_idle && (activity.has_waited_in_mpi || is_in_mpi);
        // A rank may wait for others that work. The hang detector times the case that none does.
        if is_step_timed || !is_idle {
            accumulate(&mut activity.step_time, is_idle && is_runnable && !is_in_mpi);
        }
        let has_exited = process.exit_status.is_some();
        accumulate(&mut activity.exited_time, has_exited);
        let pids = [process.pid, process.get_rank_pid()];
        let pids = &pids[..if pids[0] == pids[1] { 1 } else { 2 }];
        // After a pause the agent itself keeps the ranks stopped until their rollback.
        let is_stopped = is_idle
            && !has_exited
            && (!self.checkpoints.was_paused || is_needed_for_copy)
            && pids.iter().copied().any(is_process_stopped);
        accumulate(&mut activity.stopped_time, is_stopped);
        if let Some((_, time)) = &mut activity.broken_channel {
            *time += elapsed;
        }
    }

    fn enforce_timeouts(&mut self, index: usize) {
        let SupervisorConfig { failure_timeout, step_timeout, .. } = self.context.config;
        let is_needed_for_copy = self.is_needed_for_copy(index);
        let rank = &mut self.ranks[index];
        let (Some(process), activity) = (&mut rank.process, &mut rank.activity) else { return };
        let rollback_timeout =
            (ROLLBACK_TIMEOUT_FACTOR * failure_timeout).min(step_timeout.unwrap_or(Duration::MAX));
        if activity.has_disconnect_timed_out() {
            self.classify_exit(index);
        } else if activity.stopped_time >= failure_timeout && is_needed_for_copy {
            activity.is_kill_postponed = !self.checkpoints.was_paused;
            // A stopped wrapper does not delay the copy.
            if is_process_stopped(process.get_rank_pid()) {
                self.continue_rank(index);
            }
        } else if activity.stopped_time >= failure_timeout
            || activity.is_kill_postponed && !is_needed_for_copy
        {
            activity.is_kill_postponed = false;
            process.kill();
            let description = format!("was stopped for {failure_timeout:?} and has been killed");
            self.fail_rank(index, RankFailureKind::Killed, description);
        } else if rank.stage == Stage::RollingBack && activity.idle_time >= rollback_timeout {
            let description = format!("did not roll back within {rollback_timeout:?}");
            self.fail_rank(index, RankFailureKind::Crashed, description);
        } else if let Some((reason, _)) =
            activity.broken_channel.take_if(|(_, time)| *time >= failure_timeout)
        {
            // The process is healthy, and can roll back in place.
            let (rank, kind) = (rank.rank, RankFailureKind::Crashed);
            let description = format!("cannot communicate: {reason}");
            self.emit_failure(respare_types::ranks::RankFailure {
                ending: None,
                rank,
                kind,
                description,
            });
        } else if let Some(timeout) = step_timeout
            && rank.stage == Stage::Computing
            && activity.step_time >= timeout
        {
            let description =
                format!("made no checkpoint call for the step timeout of {timeout:?}");
            self.fail_rank(index, RankFailureKind::Crashed, description);
        }
    }

    fn report_connection(&mut self) {
        let mut stages = self.ranks.iter().map(|rank| rank.stage);
        if !self.has_reported_computing
            && !stages.any(|stage| matches!(stage, Stage::Launching | Stage::RollingBack))
            && !std::mem::replace(&mut self.watchdog.has_reported_connection, true)
        {
            self.context.emit_event(RankEvent::Connected { generation: self.plan.generation });
        }
    }

    /// A long initialization is legal, but a rank without MPI and without the API never connects.
    fn warn_about_late_connection(&mut self) {
        let (rank, config) = (&self.ranks[0], &self.context.config);
        let timeout = LATE_CONNECTION_FACTOR * config.failure_timeout;
        if self.plan.worker_index == 0
            && rank.activity.idle_time >= timeout
            && rank.process.as_ref().is_some_and(|process| process.session.is_none())
            && !std::mem::replace(&mut self.watchdog.has_warned_about_connection, true)
        {
            (config.stderr_sink)(format!(
                "respare: WARNING: the job is not protected yet; in {timeout:?}, rank 0 has called \
                 neither MPI_Init of a shared MPI library nor respare_init. If it never does, the \
                 job will fail at its end"
            ));
        }
    }

    fn report_stall(&mut self, elapsed: Duration) {
        // The allgathers of the workers use links that the ranks may not, and also run without ranks.
        self.watchdog.exchange_time = match !self.has_reported_computing || self.is_in_exchange() {
            true => self.watchdog.exchange_time + elapsed,
            false => Duration::ZERO,
        };
        let is_exchange_stalled =
            self.watchdog.exchange_time >= self.context.config.failure_timeout;
        let is_stalled = is_exchange_stalled
            || self.ranks.iter().any(|rank| {
                !matches!(rank.stage, Stage::Exited | Stage::Failed)
                    && rank.activity.idle_time >= self.context.config.failure_timeout
            });
        let was_stalled = std::mem::replace(&mut self.watchdog.is_stalled, is_stalled);
        if is_stalled {
            if is_exchange_stalled
                || self.context.config.mpi.is_enabled()
                    && !self
                        .process_manager
                        .as_ref()
                        .is_some_and(|manager| manager.borrow().is_unused())
            {
                self.peer_worker_indexes.extend(self.exchange.get_neighbor_indexes());
            }
            let peer_count = self.peer_worker_indexes.len();
            if std::mem::replace(&mut self.watchdog.reported_peer_count, peer_count) != peer_count
                || !was_stalled
            {
                let worker_indexes = self.peer_worker_indexes.iter().copied().collect();
                self.context.emit_event(RankEvent::Stalled { worker_indexes });
            }
        } else if was_stalled {
            self.context.emit_event(RankEvent::Progressing);
        }
    }
}

/// Returns whether a signal has stopped `pid`. A stop by a debugger has another state letter.
fn is_process_stopped(pid: u32) -> bool {
    let status = procfs::process::Process::new(pid as i32).and_then(|process| process.stat());
    status.is_ok_and(|status| status.state == 'T')
}
