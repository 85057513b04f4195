//! Verifies from outside: runs `respare run`, kills workers after saved epochs and compares the output.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use respare_job_control::{Event, EventRecord, Job, JobCommand, JobResult, Role, Signal};
use respare_types::Step;
use respare_types::event::Outcome;
use respare_types::ranks::SnapshotKind;

use crate::compare::compare_outputs;
use crate::outside_files::{WRITE_LOG_VARIABLE, WriteLog, finish_capture, start_capture};
use crate::report::{Problem, Report};
use crate::{MAX_REPETITION_COUNT, MAX_STDERR_LINE_COUNT, RunError, Settings};

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Epochs per kill, so that a kill falls near its planned position in the run.
const EPOCHS_PER_KILL: u32 = 3;
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(20);

/// Starts the runs. Each publishes to the same path, since a program can print its working directory.
pub struct Runner<'a> {
    command: JobCommand,
    directory: &'a Path,
    settings: &'a Settings,
    run_count: u32,
    write_log: WriteLog,
}

struct Run {
    output_directory: PathBuf,
    result: JobResult,
}

impl<'a> Runner<'a> {
    /// `command` is `respare run` with the user's options. `directory` receives the runs' files.
    pub fn new(
        command: JobCommand,
        directory: &'a Path,
        settings: &'a Settings,
    ) -> std::io::Result<Self> {
        let write_log = WriteLog::create(directory)?;
        let mut command = JobCommand { temporary_directory: Some(directory.to_owned()), ..command }
            .with_option("--parity", 1)
            .with_option("--spares", 1)
            .with_flag("--replace-nodes");
        command.environment.push((WRITE_LOG_VARIABLE.into(), write_log.path.clone().into()));
        Ok(Self { command, directory, settings, run_count: 0, write_log })
    }

    /// Starts the program and ends it at its first saved epoch. Returns `None` if it exits before.
    pub fn probe_snapshot_kind(&self) -> anyhow::Result<Option<SnapshotKind>> {
        (self.settings.report_progress)("starting the program to find its kind of snapshot");
        let output_directory = self.directory.join("probe");
        let mut job = start_captured_job(self.command.clone(), &output_directory)?;
        let record = job.wait_for_event(Duration::MAX, |event| get_snapshot_kind(event).is_some());
        drop(job);
        finish_capture(&output_directory, self.settings)?;
        // The caller's cleanup removes what a read-only directory of the program keeps.
        _ = fs::remove_dir_all(output_directory);
        Ok(record.ok().and_then(|record| get_snapshot_kind(&record.event)))
    }

    pub fn verify_program(mut self) -> Result<Report, RunError> {
        let Settings { restore_count, filter, .. } = self.settings;
        let plain = self.run_without_kills("plain", None)?;
        let run_time = plain.result.measure_run_time();
        let kill_spacing = run_time / restore_count.saturating_add(1);
        let interval = (kill_spacing / EPOCHS_PER_KILL).max(MIN_CHECKPOINT_INTERVAL);
        let schedule = KillSchedule { count: *restore_count, spacing: kill_spacing, interval };
        let restored =
            self.run_program("restored", Some(interval), |job| schedule.kill_workers(job))?;
        let restore_steps = list_restore_steps(&restored.result.events);
        let mut report = Report::new(&restore_steps);
        if restore_steps.is_empty() {
            check_status(&restored.result)?;
            report.add_findings(
                Problem::NoSavedEpoch,
                "Why no epoch was saved",
                list_obstacles(&restored.result.events),
            );
            report.add_problem(Problem::NoRestore);
            return Ok(report);
        }
        if !restored.result.status.success() {
            report.add_failure(&describe_failure(&restored.result));
            return Ok(report);
        }

        // Plain runs precede and follow the restored one, so a date that it changes differs in them too.
        let mut repetitions = Vec::new();
        let compare = |run: &Run, repetitions: &[PathBuf]| {
            compare_outputs(&plain.output_directory, &run.output_directory, repetitions, filter)
        };
        let mut comparison = compare(&restored, &repetitions)?;
        while comparison.has_differences() && repetitions.len() < MAX_REPETITION_COUNT {
            repetitions.push(self.run_without_kills("plain", None)?.output_directory);
            comparison = compare(&restored, &repetitions)?;
        }
        if !comparison.list_entries(|it| &it.differences).is_empty() {
            if comparison.may_differ_by_chance() {
                report.add_problem(Problem::NondeterministicOutput);
            } else {
                let checkpointed = self.run_without_kills("checkpointed", Some(interval))?;
                repetitions.push(self.run_without_kills("plain", None)?.output_directory);
                report.add_checkpoint_differences(&compare(&checkpointed, &repetitions)?);
                comparison = compare(&restored, &repetitions)?;
            }
        }
        let saves_images = restored
            .result
            .count_events(|event| get_snapshot_kind(event) == Some(SnapshotKind::Image))
            > 0;
        let problem =
            if saves_images { Problem::WrongImageRestore } else { Problem::IncompleteState };
        report.add_differences(problem, &comparison);
        report.add_unchecked_parts(&comparison);
        if !has_restored_work(&restored.result.events) {
            report.add_problem(Problem::NoRestoredWork);
        }
        let unstaged_paths = self.write_log.list_changed_files(self.directory, Vec::new())?;
        report.add_ignored_parts(
            "Files that the runs have written and that are never staged, so they are not compared",
            unstaged_paths.iter().map(|path| path.display()),
        );
        Ok(report)
    }

    fn run_without_kills(
        &mut self,
        kind: &str,
        interval: Option<Duration>,
    ) -> Result<Run, RunError> {
        let run = self.run_program(kind, interval, |_| Ok(()))?;
        check_status(&run.result)?;
        Ok(run)
    }

    fn run_program(
        &mut self,
        kind: &str,
        interval: Option<Duration>,
        inject_faults: impl FnOnce(&mut Job) -> anyhow::Result<()>,
    ) -> anyhow::Result<Run> {
        self.run_count += 1;
        (self.settings.report_progress)(&format!("run {}, {kind}", self.run_count));
        let interval =
            interval.map_or("never".to_owned(), |time| format!("{}ms", time.as_millis()));
        let current_directory = self.directory.join("current");
        let command = self.command.clone().with_option("--checkpoint-interval", interval);
        let mut job = start_captured_job(command, &current_directory)?;
        inject_faults(&mut job)?;
        let result = job.wait(Duration::MAX)?;
        let output_directory = self.directory.join(format!("{}-{kind}", self.run_count));
        finish_capture(&current_directory, self.settings)?;
        fs::rename(current_directory, &output_directory)?;
        fs::write(output_directory.with_extension("stderr"), &result.stderr)
            .with_context(|| format!("cannot write to {}", self.directory.display()))?;
        Ok(Run { output_directory, result })
    }
}

fn start_captured_job(command: JobCommand, output_directory: &Path) -> anyhow::Result<Job> {
    start_capture(output_directory)?;
    JobCommand { output_directory: Some(output_directory.into()), ..command }.start()
}

fn get_snapshot_kind(event: &Event) -> Option<SnapshotKind> {
    match *event {
        Event::EpochSaved { snapshot, .. } => Some(snapshot),
        _ => None,
    }
}

fn list_restore_steps(events: &[EventRecord]) -> Vec<Step> {
    let steps = events.iter().filter_map(|record| match record.event {
        Event::RecoveryStarted { step, .. } => step,
        _ => None,
    });
    steps.collect()
}

/// Returns whether a restored epoch is later than the first, which precedes all work.
fn has_restored_work(events: &[EventRecord]) -> bool {
    let first_epoch = events.iter().find_map(|record| match record.event {
        Event::EpochSaved { epoch, .. } => Some(epoch),
        _ => None,
    });
    let mut events = events.iter().map(|record| &record.event);
    events
        .any(|event| matches!(event, Event::RecoveryStarted { epoch, .. } if *epoch > first_epoch))
}

/// Returns the reasons of the aborted epochs, unless one was saved.
fn list_obstacles(events: &[EventRecord]) -> BTreeSet<&str> {
    let has_saved = events.iter().any(|record| matches!(record.event, Event::EpochSaved { .. }));
    let reasons = events.iter().filter_map(|record| match &record.event {
        Event::EpochAborted { reason, .. } if !has_saved => Some(reason.as_str()),
        _ => None,
    });
    reasons.collect()
}

fn describe_failure(result: &JobResult) -> String {
    // Progress lines start with the elapsed time.
    let lines: Vec<_> =
        result.stderr.lines().filter(|line| !line.starts_with("respare: [")).collect();
    let tail = lines[lines.len().saturating_sub(MAX_STDERR_LINE_COUNT)..].join("\n  ");
    format!("`respare run` ended with {}:\n  {tail}", result.status)
}

fn check_status(result: &JobResult) -> Result<(), RunError> {
    match result.status.code() {
        Some(0) => Ok(()),
        Some(2) => Err(RunError::Ended(Outcome::Misconfigured(describe_failure(result)))),
        _ => Err(RunError::Ended(Outcome::Failed(describe_failure(result)))),
    }
}

/// Kills whenever the saved work has grown by `spacing`, and with several kills after the first epoch too.
struct KillSchedule {
    count: u32,
    spacing: Duration,
    interval: Duration,
}

impl KillSchedule {
    /// The epoch that a kill follows can come up to one interval after this time.
    fn get_min_work_seconds(&self) -> f64 {
        self.spacing.saturating_sub(self.interval).as_secs_f64()
    }

    fn kill_workers(&self, job: &mut Job) -> anyhow::Result<()> {
        let (mut event_count, mut kill_count) = (0, 0);
        let (mut is_recovering, mut is_degraded) = (false, false);
        // Event times, in Unix seconds. `None` until the first kill is recovered.
        let mut resume_time = None;
        let mut stall_seconds_sum = 0.0;
        let mut kill_time = None;
        while kill_count < self.count && job.get_session().get_exit_status()?.is_none() {
            std::thread::sleep(POLL_INTERVAL);
            let records = &job.read_events()?[event_count..];
            event_count += records.len();
            for record in records {
                match record.event {
                    Event::NodeFenced { .. } => (is_degraded, kill_time) = (true, None),
                    Event::JobStarted if self.count == 1 => resume_time = Some(record.time),
                    Event::RedundancyRestored { .. } => is_degraded = false,
                    Event::RecoveryCompleted { .. } => {
                        (is_recovering, resume_time, stall_seconds_sum) =
                            (false, Some(record.time), 0.0);
                    }
                    Event::EpochSaved { stall_seconds, .. } if !is_recovering && !is_degraded => {
                        stall_seconds_sum += stall_seconds;
                        let work_seconds =
                            resume_time.map(|time| record.time - time - stall_seconds_sum);
                        if work_seconds.is_none_or(|seconds| seconds >= self.get_min_work_seconds())
                        {
                            // The rollback must have work and output to discard.
                            kill_time.get_or_insert(Instant::now() + self.interval / 2);
                        }
                    }
                    Event::RanksFinished => return Ok(()),
                    _ => {}
                }
            }
            if kill_time.take_if(|time| *time <= Instant::now()).is_some() {
                let workers = job.get_cluster().list_nodes(|node| node.role == Some(Role::Worker));
                let node = workers[kill_count as usize % workers.len()];
                // The node has exited if the job has just ended.
                is_recovering = job.signal_node(node, Signal::KILL).is_ok();
                kill_count += 1;
            }
        }
        Ok(())
    }
}
