//! Bounds the time that ranks with images take to find a cut, and rolls back a rank that hangs outside
//! MPI; see [`LateCutState`] for the terms.
//!
//! A worker whose cut is late, or whose ranks have long been inactive, contributes a report to the next round.
//! A round is an allgather, so a job whose cuts are punctual has none. [`policy`] chooses the remedy.

mod activity;
mod final_phase;
mod policy;
mod rank_thread;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use respare_publisher::file_copy::is_copying_file;
use respare_rank_ipc::{CollectiveId, ControlBlock, GUARD_COUNT, LateCutState, ReferencedFile};
use respare_types::ranks::{RankFailure, RankFailureKind};
use respare_types::{Epoch, Rank};

use self::activity::{ActivityTimers, RankActivity};
pub(crate) use self::policy::Report;
use self::policy::{History, Remedy, Stall};
use self::rank_thread::ThreadSample;
use crate::event_loop::TaskResult;
use crate::generation::Worker;
use crate::rank::{LocalRank, Stage};

/// A stall lasts for this many rounds after its first report. One more makes a checkpoint interval.
const RECENT_ROUND_COUNT: usize = 4;
/// Just below the usual tick interval.
const MIN_ROUND_PERIOD: Duration = Duration::from_millis(200);
/// Ranks that rarely communicate may only be slow, so their cut must be this late for a rollback.
const MIN_QUIET_ROLLBACK_DELAY: Duration = Duration::from_secs(30);
/// The shortest timeout for a hung rank, in failure timeouts.
const MIN_HANG_FACTOR: u32 = 30;
/// The same if a rollback can repeat writes that are not staged.
const MIN_UNSTAGED_HANG_FACTOR: u32 = 300;
/// Most ranks reach an MPI call within this time, where a cut has the fewest obstacles.
const MIN_FIRST_FORCING_DELAY: Duration = Duration::from_secs(2);
/// Of one attempt to force the ranks. Each failed one doubles the period of the attempts.
const FORCING_DURATION: Duration = Duration::from_secs(1);
const MAX_FORCING_PERIOD: Duration = Duration::from_secs(16);
/// A rank ignores a signal in a call on a file name, where some spend most of their time.
const SIGNAL_PERIOD: Duration = Duration::from_millis(10);
/// A guard lasts for twice the collectives before its stall, and this many more. A stall in the
/// initialization thus slows no long run, and recurring stalls cost few rollbacks.
const GUARD_MARGIN: u64 = 1 << 20;
const HANG_RESPONSE: &str = "the job rolls back once, in case that is a hang";

/// What outlasts a generation.
#[derive(Clone)]
struct Remedies {
    history: History,
    guard_limits: [u64; GUARD_COUNT],
    /// By local rank and communicator: the collective whose guard no release ends for that rank.
    pinned_collectives: BTreeMap<(Rank, u64), CollectiveId>,
    has_seen_start: bool,
}

impl Default for Remedies {
    fn default() -> Self {
        Self {
            history: History::default(),
            guard_limits: [0; _],
            pinned_collectives: BTreeMap::new(),
            has_seen_start: false,
        }
    }
}

/// One rank at one report.
struct RankSample {
    /// The blocking and the partial one.
    collectives: [Option<CollectiveId>; 2],
    /// `None` if the rank is in MPI, or has served the cut since the previous report.
    silent_thread: Option<ThreadSample>,
}

struct WorkerSample {
    work_count: u64,
    ranks: Vec<RankSample>,
}

/// A requested cut that no local rank has reached. Times are run times.
struct PendingCut {
    epoch: Epoch,
    requested_at: Duration,
    /// Of the latest reports, the oldest first.
    samples: VecDeque<WorkerSample>,
    forced_at: Option<Duration>,
    forcing_period: Duration,
}

#[derive(Default)]
pub(crate) struct LateCuts {
    remedies: Remedies,
    /// Of the latest `HoldRanks`.
    checkpoint_interval: Option<Duration>,
    /// The numbers of the latest epochs that this generation has opened and saved, or 0.
    opened_epoch: u64,
    saved_epoch: u64,
    /// What the local images of these epochs refer to. At first, the saved ones are those of the restore.
    opened_files: BTreeSet<ReferencedFile>,
    saved_files: BTreeSet<ReferencedFile>,
    pending: Option<PendingCut>,
    /// Those of all workers in the previous round.
    blocking_collectives: BTreeSet<CollectiveId>,
    round: u32,
    is_in_round: bool,
    reported_at: Duration,
    /// Of the latest epoch that this generation has saved.
    committed_at: Duration,
    /// The sum of the ranks' work and progress counts at the latest tick.
    activity_count: u64,
    /// The sum of the work counts alone, and when it has last changed.
    work_count: u64,
    worked_at: Duration,
    timers: ActivityTimers,
    final_phase: final_phase::FinalPhase,
    /// The inactive time at the latest report, unless it has ended since.
    reported_inactive_time: Option<Duration>,
    is_idle_since_report: bool,
    are_guards_released: bool,
    /// Whether the user knows that the saved epoch refers to a changed file.
    has_warned: bool,
    /// Whether the user knows that the saved epoch may hold a hang.
    has_reported_saved_hang: bool,
}

impl LateCuts {
    pub fn create_successor(&self) -> Self {
        Self {
            remedies: self.remedies.clone(),
            timers: self.timers.create_successor(),
            ..Self::default()
        }
    }

    /// Precedes a rank's start of MPI.
    pub fn publish_guards(&self, shared: &LateCutState) {
        for (shared_limit, limit) in shared.guard_limits.iter().zip(self.remedies.guard_limits) {
            shared_limit.store(limit, Relaxed);
        }
    }

    /// A spare learns the guards only in this way.
    fn adopt_guards(&mut self, shared: &LateCutState) {
        for (shared_limit, limit) in shared.guard_limits.iter().zip(&mut self.remedies.guard_limits)
        {
            *limit = shared_limit.load(Relaxed).max(*limit);
        }
    }

    pub fn record_opening(&mut self, epoch: Epoch, checkpoint_interval: Option<Duration>) {
        self.opened_epoch = epoch.0;
        self.opened_files.clear();
        self.checkpoint_interval = checkpoint_interval;
    }

    pub fn record_commit(&mut self, now: Duration) {
        self.saved_epoch = self.opened_epoch;
        self.saved_files = std::mem::take(&mut self.opened_files);
        self.committed_at = now;
        self.has_warned = false;
    }

    /// Returns a task that finds a file which has changed since the saved epoch, whose restore needs it.
    pub fn find_changed_path(&self) -> impl Future<Output = Option<String>> + use<> {
        let files = self.saved_files.clone();
        async move {
            let find_changed_file = || files.into_iter().find(|file| !file.is_unchanged());
            match tokio::task::spawn_blocking(find_changed_file).await {
                Ok(file) => file.map(|file| file.path.display().to_string()),
                // The runtime shuts down.
                Err(_) => std::future::pending().await,
            }
        }
    }

    pub fn record_request(&mut self, epoch: Epoch, now: Duration) {
        let samples = VecDeque::new();
        self.pending = Some(PendingCut {
            epoch,
            requested_at: now,
            samples,
            forced_at: None,
            forcing_period: Duration::ZERO,
        });
    }

    /// Returns whether ranks have been forced to serve the cut of `epoch`.
    pub fn is_forced(&self, epoch: Epoch) -> bool {
        self.pending.as_ref().is_some_and(|cut| cut.epoch == epoch && cut.forced_at.is_some())
    }

    /// The silence of these `reports` may hold the job until it has saved the next few epochs.
    fn trust_silence(&mut self, reports: &[Report]) {
        let latest_epoch =
            reports.iter().map(|it| it.saved_epoch).fold(self.opened_epoch, u64::max);
        self.remedies.history.trusted_until = latest_epoch + policy::TRUSTED_EPOCH_COUNT;
    }

    fn get_round_period(&self) -> Duration {
        let interval = self.checkpoint_interval.unwrap_or(MIN_QUIET_ROLLBACK_DELAY);
        MIN_ROUND_PERIOD.max(interval / (RECENT_ROUND_COUNT as u32 + 1))
    }
}

fn sample_rank(rank: &LocalRank) -> RankSample {
    let Some(control) = rank.get_control() else {
        return RankSample { collectives: [None; 2], silent_thread: None };
    };
    let shared = &control.late_cut;
    let collectives = [shared.blocking_collective.load(), shared.partial_collective.load()];
    let is_silent = !shared.has_served.swap(false, Relaxed)
        && !control.is_waiting()
        && collectives[0].is_none();
    let silent_thread = is_silent.then(|| rank_thread::sample_thread(rank)).flatten();
    RankSample { collectives, silent_thread }
}

fn classify_activity(thread: Option<ThreadSample>) -> RankActivity {
    match thread.filter(|thread| thread.is_running || thread.is_sleeping) {
        Some(ThreadSample { io_bytes, .. }) => RankActivity::Silent { io_bytes },
        None => RankActivity::Busy,
    }
}

impl Worker {
    pub(crate) fn record_referenced_files(&mut self, files: Vec<ReferencedFile>) {
        match self.late_cuts.opened_epoch {
            0 => self.late_cuts.saved_files.extend(files),
            _ => self.late_cuts.opened_files.extend(files),
        }
    }

    /// Returns whether a rollback undoes all writes to files.
    fn are_all_writes_staged(&self) -> bool {
        let config = &self.context.config;
        config.launch_directory.is_some() && config.unprotected_directories.is_empty()
    }

    /// A rollback for a step that is only long should not discard much more time than has passed.
    fn get_min_hang_timeout(&self, now: Duration) -> Duration {
        let (config, late_cuts) = (&self.context.config, &self.late_cuts);
        if config.step_timeout.is_some() {
            return Duration::MAX;
        }
        let unsaved_time =
            now.saturating_sub(late_cuts.committed_at + late_cuts.timers.inactive_time);
        let factor =
            if self.are_all_writes_staged() { MIN_HANG_FACTOR } else { MIN_UNSTAGED_HANG_FACTOR };
        (factor * config.failure_timeout).max(unsaved_time / 2)
    }

    pub(crate) fn list_controls(&self) -> impl Iterator<Item = &ControlBlock> {
        self.ranks.iter().filter_map(LocalRank::get_control)
    }

    fn find_pending_cut(&self) -> Option<&PendingCut> {
        self.late_cuts.pending.as_ref().filter(|cut| self.is_cut_pending(cut.epoch))
    }

    /// Runs at each tick.
    pub(crate) fn observe_late_cut(&mut self, elapsed: Duration) {
        if !self.uses_images() || !self.has_reported_computing {
            return;
        }
        if let Some(control) = self.ranks[0].get_control() {
            self.late_cuts.adopt_guards(&control.late_cut);
        }
        self.late_cuts.remedies.has_seen_start |= self.plan.resume.is_none();
        self.warn_about_final_phase();
        self.sample_negotiation(elapsed);
        let is_forcing = self.notify_ranks();
        self.measure_activity(elapsed, is_forcing);
        let (now, late_cuts) = (self.get_run_time(), &self.late_cuts);
        let is_cut_late = self.find_pending_cut().is_some_and(|cut| {
            now >= cut.requested_at.max(late_cuts.reported_at) + late_cuts.get_round_period()
        });
        let may_be_deadlocked = self.may_wait_for_guard()
            && !late_cuts.are_guards_released
            && late_cuts.remedies.guard_limits != [0; _];
        let hang_timeout =
            late_cuts.remedies.history.get_hang_timeout(self.get_min_hang_timeout(now));
        let may_hang = late_cuts.timers.inactive_time >= hang_timeout;
        let is_hang_report_due =
            may_hang && now >= late_cuts.reported_at + self.context.config.failure_timeout;
        if !late_cuts.is_in_round && (is_cut_late || may_be_deadlocked || is_hang_report_due) {
            self.join_round(now, may_hang);
        }
    }

    /// Tells the ranks how urgent the cut is. Returns whether they are being forced.
    fn notify_ranks(&self) -> bool {
        let (now, cut) = (self.get_run_time(), self.find_pending_cut());
        let is_late = cut.is_some_and(|cut| now >= cut.requested_at + MIN_ROUND_PERIOD / 2);
        let is_forcing =
            cut.and_then(|cut| cut.forced_at).is_some_and(|time| now < time + FORCING_DURATION);
        for control in self.list_controls() {
            control.late_cut.is_late.store(is_late, Relaxed);
            control.late_cut.is_forced.store(is_forcing, Relaxed);
        }
        is_forcing
    }

    /// Signals the ranks that are outside MPI, and schedules its next call, until the attempt ends.
    pub(crate) fn force_ranks(&mut self) {
        if !self.notify_ranks() {
            return;
        }
        let is_outside_mpi =
            |rank: &&LocalRank| rank.get_control().is_some_and(|it| !it.is_waiting());
        self.ranks.iter().filter(is_outside_mpi).for_each(rank_thread::force_cut);
        self.spawn_task(async {
            tokio::time::sleep(SIGNAL_PERIOD).await;
            TaskResult::ForcingDue
        });
    }

    fn measure_activity(&mut self, elapsed: Duration, is_forcing: bool) {
        let work_count = self.list_controls().map(ControlBlock::get_work_count).sum();
        if std::mem::replace(&mut self.late_cuts.work_count, work_count) != work_count {
            self.late_cuts.worked_at = self.get_run_time();
        }
        let activity_count = self
            .list_controls()
            .map(|control| control.get_work_count() + control.get_progress_count())
            .sum();
        if std::mem::replace(&mut self.late_cuts.activity_count, activity_count) != activity_count {
            self.late_cuts.timers.record_progress();
            for control in self.list_controls() {
                control.late_cut.has_polled.store(false, Relaxed);
                control.late_cut.has_waited_in_guard.store(false, Relaxed);
            }
        } else if is_forcing {
            // A forced rank appears to wait in MPI.
            self.late_cuts.timers.quiet_time += elapsed;
            self.late_cuts.timers.idle_time = Duration::ZERO;
        } else if !self.is_any_rank_held() {
            let activities = Vec::from_iter(self.ranks.iter().map(|rank| {
                let is_in_mpi = rank.get_control().is_some_and(|control| {
                    control.late_cut.has_polled.swap(false, Relaxed) || control.is_waiting()
                });
                let activity = match rank.stage {
                    Stage::Computing if is_in_mpi || rank.arrival.is_some() => {
                        RankActivity::Waiting
                    }
                    Stage::Computing => classify_activity(rank_thread::sample_thread(rank)),
                    _ => RankActivity::Busy,
                };
                (rank.rank, activity)
            }));
            self.late_cuts.timers.record_quiet_tick(elapsed, &activities);
        }
        if self.late_cuts.timers.inactive_time.is_zero() {
            self.late_cuts.reported_inactive_time = None;
        }
        self.late_cuts.is_idle_since_report &= self.may_wait_for_guard();
    }

    /// A rank outside MPI can wait for a guarded one too, but cannot be told from one that computes.
    fn may_wait_for_guard(&self) -> bool {
        let LateCuts { timers, checkpoint_interval, remedies, .. } = &self.late_cuts;
        let quiet_timeout =
            MIN_QUIET_ROLLBACK_DELAY.max(3 * checkpoint_interval.unwrap_or_default());
        let factor: u32 = 1 << remedies.history.release_count;
        // The first timeout stays below that of the hang detector.
        timers.idle_time >= factor * self.context.config.failure_timeout
            || timers.quiet_time >= factor * quiet_timeout
    }

    fn join_round(&mut self, now: Duration, may_hang: bool) {
        // Both reports of each worker enclose the end of the previous round, so all were idle at once.
        let is_idle = self.may_wait_for_guard();
        let inactive_time = self.late_cuts.timers.inactive_time;
        let inactive_time = self.late_cuts.reported_inactive_time.replace(inactive_time);
        let resumed_epoch = self.plan.resume.map_or(0, |resume| resume.epoch.0);
        let mut report = Report {
            rank_count: self.ranks.len(),
            saved_epoch: self.late_cuts.saved_epoch.max(resumed_epoch),
            silence: inactive_time.map(|time| self.late_cuts.timers.describe_silence(time)),
            longest_step: self.late_cuts.timers.longest_step,
            has_seen_start: self.late_cuts.remedies.has_seen_start,
            min_hang_timeout: self.get_min_hang_timeout(now),
            time_without_work: now.saturating_sub(self.late_cuts.worked_at),
            history: self.late_cuts.remedies.history,
            is_idle: std::mem::replace(&mut self.late_cuts.is_idle_since_report, is_idle),
            has_waited_in_guard: self
                .list_controls()
                .any(|control| control.late_cut.has_waited_in_guard.load(Relaxed)),
            ..Report::default()
        };
        if self.find_pending_cut().is_some() {
            self.sample_ranks();
            self.describe_pending_cut(&mut report, now);
        }
        self.late_cuts.is_in_round = true;
        self.late_cuts.reported_at = now;
        let (key, exchange) = (format!("late-cut-{}", self.late_cuts.round), self.exchange.clone());
        let is_rollback_near = may_hang || report.allows_rollback;
        let changed_path = is_rollback_near.then(|| self.late_cuts.find_changed_path());
        self.spawn_task(async move {
            if let Some(changed_path) = changed_path {
                report.changed_path = changed_path.await;
            }
            let data = postcard::to_stdvec(&report).expect("a report is serializable");
            let reports = exchange.allgather(&key, data).await.ok().and_then(|reports| {
                reports.iter().map(|report| postcard::from_bytes(report).ok()).collect()
            });
            reports.map_or(TaskResult::Finished, TaskResult::LateCutReported)
        });
    }

    fn sample_ranks(&mut self) {
        let sample = WorkerSample {
            work_count: self.list_controls().map(ControlBlock::get_work_count).sum(),
            ranks: self.ranks.iter().map(sample_rank).collect(),
        };
        let samples = &mut self.late_cuts.pending.as_mut().expect("a cut is pending").samples;
        samples.push_back(sample);
        if samples.len() > RECENT_ROUND_COUNT + 1 {
            samples.pop_front();
        }
    }

    fn describe_pending_cut(&self, report: &mut Report, now: Duration) {
        let LateCuts { remedies, checkpoint_interval, pending: Some(cut), .. } = &self.late_cuts
        else {
            return;
        };
        let (samples, delay) = (&cut.samples, now - cut.requested_at);
        let Some(previous) = samples.iter().nth_back(1) else { return };
        let latest = &samples[samples.len() - 1];
        let is_interval_late = samples.len() > RECENT_ROUND_COUNT;
        // With a step timeout, that rolls a silent rank back, and no forced cut may save its hang.
        let has_step_timeout = self.context.config.step_timeout.is_some();
        report.epoch = Some(cut.epoch);
        report.allows_forcing = cut.forced_at.is_none_or(|time| now >= time + cut.forcing_period)
            && delay >= checkpoint_interval.unwrap_or_default()
            && (remedies.history.has_forced_cut || delay >= MIN_FIRST_FORCING_DELAY);
        // After refused epochs, a short stall must not discard much more work than it endangers.
        let unsaved_time = cut.requested_at.saturating_sub(self.late_cuts.committed_at);
        // Without a failure, not even a file that is not staged may get a write twice.
        report.allows_rollback = is_interval_late
            && self.are_all_writes_staged()
            && checkpoint_interval.is_some_and(|interval| delay >= interval.max(unsaved_time / 2));
        report.allows_quiet_rollback = report.allows_rollback && delay >= MIN_QUIET_ROLLBACK_DELAY;
        for (index, (older, newer)) in samples.iter().zip(samples.range(1..)).enumerate() {
            report.has_communicated[index] = older.work_count != newer.work_count;
        }
        for &collective in &self.late_cuts.blocking_collectives {
            let departed_ranks = self.list_controls().filter(|control| {
                let shared = &control.late_cut;
                let count = shared.entered_collectives.find_count(collective.communicator_id);
                count >= Some(collective.count)
                    && shared.blocking_collective.load() != Some(collective)
            });
            if let count @ 1.. = departed_ranks.count() as u32 {
                report.departed_counts.insert(collective, count);
            }
        }
        for (index, (rank, sample)) in self.ranks.iter().zip(&latest.ranks).enumerate() {
            report.blocking_collectives.extend(sample.collectives[0]);
            for (kind, collective) in sample.collectives.into_iter().enumerate() {
                if let Some(collective) = collective
                    && samples
                        .iter()
                        .all(|it| it.ranks[index].collectives[kind] == Some(collective))
                {
                    let limit = remedies.guard_limits[collective.guard_index as usize];
                    let (is_blocking, is_guarded) = (kind == 0, collective.count <= limit);
                    let pinned =
                        remedies.pinned_collectives.get(&(rank.rank, collective.communicator_id));
                    let is_pinnable = is_blocking
                        && is_guarded
                        && pinned.is_none_or(|pinned| pinned.count < collective.count);
                    report.stalls.push(Stall {
                        is_pinnable,
                        collective,
                        rank: rank.rank,
                        is_blocking,
                        is_guarded,
                    });
                }
            }
            let threads = sample.silent_thread.zip(previous.ranks[index].silent_thread);
            report.first_silent_rank = report.first_silent_rank.or(threads.map(|_| rank.rank));
            match threads {
                Some((newer, older)) if newer.activity_count != older.activity_count => {
                    report.has_silent_rank = !has_step_timeout;
                }
                Some((newer, _)) if !newer.is_sleeping || is_copying_file() => {
                    report.has_stuck_rank = true
                }
                Some(_) if !has_step_timeout => _ = report.suspect.get_or_insert(rank.rank),
                _ => {}
            }
        }
    }

    pub(crate) fn finish_late_cut_round(&mut self, reports: &[Report]) {
        let (now, is_pending) = (self.get_run_time(), self.find_pending_cut().is_some());
        let late_cuts = &mut self.late_cuts;
        late_cuts.round += 1;
        late_cuts.is_in_round = false;
        late_cuts.remedies.history = policy::merge_histories(reports);
        late_cuts.blocking_collectives =
            reports.iter().flat_map(|report| &report.blocking_collectives).copied().collect();
        // A worker can have contributed during an earlier cut.
        let cut = late_cuts.pending.as_mut().filter(|cut| {
            is_pending && reports.iter().all(|report| report.epoch == Some(cut.epoch))
        });
        match (policy::choose_remedy(reports, late_cuts.are_guards_released), cut) {
            (Some(Remedy::ReleaseGuards), _) => self.release_guards(),
            (Some(Remedy::ForceCut), Some(cut)) => {
                cut.forced_at = Some(now);
                cut.forcing_period =
                    (2 * cut.forcing_period).clamp(FORCING_DURATION, MAX_FORCING_PERIOD);
                late_cuts.remedies.history.has_forced_cut = true;
                if policy::is_silence_trusted(reports) {
                    late_cuts.trust_silence(reports);
                }
                self.force_ranks();
                self.warn_about_saved_hang(reports);
            }
            (Some(Remedy::RollBackHang { stalls, rank, duration }), _) => {
                late_cuts.trust_silence(reports);
                let problem =
                    format!("has made no MPI call for {duration:.0?}, while other ranks wait");
                if self.check_restore(reports, rank, &problem) {
                    self.guard_stalls(reports, &stalls);
                    self.start_rollback(rank, format!("{problem}; {HANG_RESPONSE}"));
                }
            }
            (Some(Remedy::RollBack { stalls, suspect }), Some(_)) => {
                self.roll_back_late_cut(reports, &stalls, suspect);
            }
            _ => {}
        }
    }

    /// A forced cut is about to save a silence that a rollback has not ended.
    fn warn_about_saved_hang(&mut self, reports: &[Report]) {
        if let Some((rank, duration)) = policy::find_overdue_rank(reports)
            && self.plan.worker_index == 0
            && !std::mem::replace(&mut self.late_cuts.has_reported_saved_hang, true)
        {
            (self.context.config.stderr_sink)(format!(
                "respare: WARNING: rank {rank} has again made no MPI call for {duration:.0?}, while other \
                 ranks wait. If that is no long step but a hang, the saved epoch holds it, and the job \
                 never ends; --step-timeout keeps such a hang from being saved"
            ));
        }
    }

    fn release_guards(&mut self) {
        self.late_cuts.are_guards_released = true;
        for rank in &self.ranks {
            let Some(control) = rank.get_control() else { continue };
            let keys = (rank.rank, 0)..=(rank.rank, u64::MAX);
            for (_, &collective) in self.late_cuts.remedies.pinned_collectives.range(keys) {
                control.late_cut.pinned_collectives.insert(collective);
            }
            control.late_cut.are_guards_released.store(true, Release);
        }
    }

    /// A release counts only if it may have helped the program. Otherwise the blocked ranks stay in their guard.
    fn guard_stalls(&mut self, reports: &[Report], stalls: &[Stall]) {
        let remedies = &mut self.late_cuts.remedies;
        remedies.history.release_count +=
            u8::from(stalls.iter().any(|stall| stall.is_guarded && !stall.is_pinnable));
        let local_stalls = &reports[self.plan.worker_index as usize].stalls;
        for &Stall { collective, is_pinnable, .. } in stalls {
            let limit = &mut remedies.guard_limits[collective.guard_index as usize];
            *limit = (2 * collective.count + GUARD_MARGIN).max(*limit);
            let is_pinned =
                |it: &&Stall| is_pinnable && it.is_pinnable && it.collective == collective;
            for stall in local_stalls.iter().filter(is_pinned) {
                remedies
                    .pinned_collectives
                    .insert((stall.rank, collective.communicator_id), collective);
            }
        }
    }

    fn roll_back_late_cut(&mut self, reports: &[Report], stalls: &[Stall], suspect: Option<Rank>) {
        let (rank, problem, response) = match suspect {
            Some(rank) => (
                rank,
                "has been blocked outside MPI for a whole checkpoint interval",
                HANG_RESPONSE,
            ),
            None => (
                stalls[0].rank,
                "has found no cut for a whole checkpoint interval, because only some members have \
                 reached one of its collectives",
                "after this rollback they first wait for each other",
            ),
        };
        self.late_cuts.remedies.history.has_cleared_suspect |= suspect.is_some();
        if !self.check_restore(reports, rank, problem) {
            return;
        }
        self.guard_stalls(reports, stalls);
        self.start_rollback(rank, format!("{problem}; {response}"));
    }

    /// Returns whether all saved images can be restored. Otherwise a rollback could end a healthy job.
    fn check_restore(&mut self, reports: &[Report], rank: Rank, problem: &str) -> bool {
        let Some(path) = reports.iter().find_map(|report| report.changed_path.as_ref()) else {
            return true;
        };
        if self.plan.worker_index == 0 && !std::mem::replace(&mut self.late_cuts.has_warned, true) {
            (self.context.config.stderr_sink)(format!(
                "respare: WARNING: rank {rank} {problem}; the job does not roll back, because \
                 {path:?} has changed since the last saved epoch, whose restore needs it"
            ));
        }
        false
    }

    fn start_rollback(&mut self, rank: Rank, description: String) {
        // No further round may force the cut before the generation ends.
        self.late_cuts.is_in_round = true;
        if self.plan.worker_index == 0 {
            let kind = RankFailureKind::Interrupted;
            self.emit_failure(RankFailure { rank, kind, description, ending: None });
        }
    }
}
