//! Checks the exit status of an ending, and that the published files neither lag nor run ahead.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use respare_driver::{Event, JobResult};

use crate::checker::EVENT_DELAY_SECONDS;
use crate::restart_chain::{ChainDirectory, Observations};

/// How a job ends. The program has no handler for a signal unless the name says so.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ending {
    Success,
    Exit,
    Abort,
    HandledSigterm,
    Sigterm,
    Sigusr1,
    Sigint,
    Sigkill,
}

impl Ending {
    pub const ALL: [Self; 8] = [
        Self::Success,
        Self::Exit,
        Self::Abort,
        Self::HandledSigterm,
        Self::Sigterm,
        Self::Sigusr1,
        Self::Sigint,
        Self::Sigkill,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Success => "endings by success",
            Self::Exit => "endings by exit(42)",
            Self::Abort => "endings by MPI_Abort",
            Self::HandledSigterm => "endings by a handled SIGTERM",
            Self::Sigterm => "endings by SIGTERM",
            Self::Sigusr1 => "endings by SIGUSR1",
            Self::Sigint => "endings by SIGINT",
            Self::Sigkill => "endings by SIGKILL",
        }
    }

    fn get_exit_status(self) -> Option<i32> {
        match self {
            Self::Success | Self::HandledSigterm => Some(0),
            Self::Exit => Some(42),
            Self::Abort => Some(7),
            Self::Sigterm => Some(143),
            Self::Sigusr1 => Some(138),
            Self::Sigint => Some(130),
            Self::Sigkill => None,
        }
    }

    pub fn has_handlers(self) -> bool {
        !matches!(self, Self::Sigterm | Self::Sigusr1)
    }

    /// Returns whether respare ends before the program does.
    pub fn is_abrupt(self) -> bool {
        matches!(self, Self::Sigint | Self::Sigkill)
    }
}

/// Rank 0's report, outside the job's output, that all ranks have completed `step - 1`.
#[derive(Clone, Copy, Debug)]
pub(super) struct StepStart {
    generation: u64,
    step: u64,
    time: f64,
}

/// Omits the reports of fenced ranks.
pub(super) fn read_step_starts(control_directory: &Path) -> Vec<StepStart> {
    let text = fs::read_to_string(control_directory.join("steps")).unwrap_or_default();
    let parse_line = |line: &str| {
        let mut fields = line.split(' ');
        let (generation, step) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        Some(StepStart { generation, step, time: fields.next()?.parse().ok()? })
    };
    let mut latest_generation = 0;
    let is_current = |start: &StepStart| {
        latest_generation = latest_generation.max(start.generation);
        start.generation == latest_generation
    };
    text.lines().filter_map(parse_line).filter(is_current).collect()
}

pub(super) struct EndingRecord<'a> {
    pub ending: Ending,
    pub result: &'a JobResult,
    pub step_starts: Vec<StepStart>,
    pub observations: Observations,
    /// The step of the pointer after the next command.
    pub step: u64,
    /// Whether `respare run` merges stdout.
    pub has_launcher: bool,
}

impl EndingRecord<'_> {
    /// The checker of the history decides whether the failures justify status 3.
    pub fn check_promises(&self, directory: &ChainDirectory, signal_count: u32) -> Result<()> {
        let Self { ending, step, result, .. } = *self;
        let (status, expected) = (result.status.code(), ending.get_exit_status());
        ensure!(status == expected || status == Some(3), "status {status:?}, not {expected:?}");
        let is_program_end = status != Some(3) && !ending.is_abrupt();
        let min_step = match is_program_end {
            true => self.get_completed_step(),
            false => self.get_saved_step(),
        };
        ensure!(step >= min_step, "the pointer names step {step}; expected at least {min_step}");
        let has_diagnostics = is_program_end && ending.has_handlers();
        let diagnostics = directory.read_step("diagnostics");
        ensure!(!has_diagnostics || diagnostics? == Some(step), "the diagnostics are missing");
        for rank in 0..directory.rank_count {
            let count = directory.read_log(rank)?.last().copied().unwrap_or(0);
            ensure!(
                count == signal_count || (count < signal_count && status == Some(3)),
                "rank {rank} has handled SIGUSR1 {count} times; expected {signal_count}"
            );
        }
        if self.has_launcher {
            self.check_stdout(if is_program_end { min_step } else { 0 })?;
        }
        self.check_no_published_step_is_repeated()
    }

    /// Returns the last step that the last generation is known to have completed.
    fn get_completed_step(&self) -> u64 {
        let is_recovery = |event: &Event| matches!(event, Event::RecoveryStarted { .. });
        let recovery = self.result.events.iter().rfind(|record| is_recovery(&record.event));
        let generation = match recovery.map(|record| &record.event) {
            Some(Event::RecoveryStarted { generation, .. }) => generation.0,
            _ => 0,
        };
        let start = self.step_starts.last().filter(|start| start.generation >= generation);
        start.map_or(0, |start| start.step - 1).max(self.get_saved_step())
    }

    /// Returns a step that was complete before the last epoch that has to be published. A kill, or
    /// the loss of the workers, can precede the publication of the last saved one.
    fn get_saved_step(&self) -> u64 {
        let (mut start_time, mut recovery_time, mut steps) = (0.0, 0.0, vec![0]);
        for record in &self.result.events {
            match record.event {
                Event::RecoveryStarted { .. } => recovery_time = record.time + EVENT_DELAY_SECONDS,
                Event::EpochStarted { .. } => start_time = record.time - EVENT_DELAY_SECONDS,
                Event::EpochSaved { .. } => {
                    let is_covered =
                        |it: &&StepStart| (recovery_time..start_time).contains(&it.time);
                    let step = self.step_starts.iter().rfind(is_covered).map(|it| it.step - 1);
                    steps.push(step.unwrap_or(steps[steps.len() - 1]));
                }
                _ => {}
            }
        }
        if self.ending == Ending::Sigkill || self.result.status.code() == Some(3) {
            steps.pop();
        }
        steps.pop().unwrap_or(0)
    }

    fn check_stdout(&self, min_step: u64) -> Result<()> {
        let lines = |last_step| String::from_iter((1..=last_step).map(|it| format!("step {it}\n")));
        let stdout = String::from_utf8_lossy(&self.result.stdout);
        ensure!(
            lines(self.step).starts_with(&*stdout) && stdout.starts_with(&lines(min_step)),
            "stdout has {} lines and ends with {:?}; expected steps 1 to {min_step}..={}",
            stdout.lines().count(),
            stdout.lines().last(),
            self.step
        );
        Ok(())
    }

    fn check_no_published_step_is_repeated(&self) -> Result<()> {
        for &(step, time) in &self.observations.pointers {
            let repeat = self.step_starts.iter().find(|it| it.time > time && it.step <= step);
            ensure!(repeat.is_none(), "{repeat:?} follows the publication of step {step}");
        }
        Ok(())
    }
}
