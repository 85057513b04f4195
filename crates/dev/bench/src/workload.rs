//! The measured program: its command line, its length and the verification of its output.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use respare_driver::JobCommand;

use crate::fault::FaultInjector;
use crate::options::{JobOptions, WorkloadOptions};
use crate::run::Run;

const STEPS_PLACEHOLDER: &str = "{steps}";
const MAX_CALIBRATION_RUN_COUNT: u32 = 10;

/// Returns the path of the binary `name` beside this one.
pub fn locate_binary(name: &str) -> Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name(name);
    ensure!(path.exists(), "{} does not exist; run `cargo build --release`", path.display());
    Ok(path)
}

/// Returns the `respare run` command of `program`. Options that the user has set override
/// `default_interval`.
pub fn create_command(
    options: &JobOptions,
    default_interval: &str,
    program: &[String],
) -> Result<JobCommand> {
    let respare = options.respare.clone().map_or_else(|| locate_binary("respare"), Ok)?;
    let interval = options.checkpoint_interval.as_deref().unwrap_or(default_interval);
    let mut command = JobCommand::new(respare, &program[0])
        .with_arguments(&program[1..])
        .with_option("--ranks", options.ranks)
        .with_option("--ranks-per-node", options.ranks_per_node)
        .with_option("--checkpoint-interval", interval);
    if let Some(mode) = &options.checkpoint_mode {
        command = command.with_option("--checkpoint-mode", mode);
    }
    Ok(add_job_options(command, &options.job_options))
}

/// Adds `options`, each of the form `NAME[=VALUE]`, to `command`.
pub fn add_job_options(mut command: JobCommand, options: &[String]) -> JobCommand {
    for option in options {
        let option = format!("--{}", option.trim_start_matches('-'));
        command = match option.split_once('=') {
            Some((name, value)) => command.with_option(name, value),
            None => command.with_flag(&option),
        };
    }
    command
}

pub struct Workload<'a> {
    pub options: &'a WorkloadOptions,
    default_interval: &'static str,
    program_template: Vec<String>,
    step_count: u64,
    /// The unprotected runs at `step_count`. The first is the reference of all runs.
    pub unprotected_runs: Vec<Run>,
    pub verified_run_count: u32,
}

impl<'a> Workload<'a> {
    /// Chooses the step count, with short unprotected runs unless `--steps` is given.
    pub fn prepare(options: &'a WorkloadOptions, default_interval: &'static str) -> Result<Self> {
        let mut program_template = options.program.clone();
        if program_template.is_empty() {
            let ocean = locate_binary("respare-ocean")?.display().to_string();
            let size = options.state_size.as_u64().to_string();
            let words = [
                &ocean,
                "--output-interval=0",
                "--state-size",
                &size,
                "--steps",
                STEPS_PLACEHOLDER,
            ];
            program_template = words.map(str::to_owned).into();
        }
        let mut workload = Self {
            options,
            default_interval,
            program_template,
            step_count: options.steps.unwrap_or(4),
            unprotected_runs: Vec::new(),
            verified_run_count: 0,
        };
        if options.steps.is_some() {
            workload.check_placeholder()?;
        } else if workload.check_placeholder().is_ok() {
            workload.calibrate_step_count()?;
        }
        Ok(workload)
    }

    fn check_placeholder(&self) -> Result<()> {
        ensure!(
            self.program_template.iter().any(|word| word.contains(STEPS_PLACEHOLDER)),
            "cannot set the program's step count; put {STEPS_PLACEHOLDER} in its arguments"
        );
        Ok(())
    }

    /// Extrapolates from the difference between two runs, which cancels the fixed time of a job.
    fn calibrate_step_count(&mut self) -> Result<()> {
        let target_seconds = self.options.duration.as_secs_f64();
        let required_seconds = (target_seconds / 10.0).min(20.0);
        let first_step_count = self.step_count;
        let fixed_seconds = self.execute_unprotected_job()?.get_compute_seconds();
        self.step_count *= 4;
        for _ in 0..MAX_CALIBRATION_RUN_COUNT {
            let seconds = self.execute_unprotected_job()?.get_compute_seconds() - fixed_seconds;
            let step_rate = (self.step_count - first_step_count) as f64 / seconds.max(1e-3);
            // A difference below the fixed time could be its noise, and inflate the step count.
            let required_seconds = required_seconds.max(fixed_seconds);
            if seconds >= required_seconds {
                self.step_count = (step_rate * target_seconds).ceil() as u64;
                return Ok(());
            }
            let estimate = (step_rate * required_seconds * 1.5) as u64;
            self.step_count = estimate.clamp(self.step_count * 2, self.step_count * 16);
        }
        bail!("the run time does not grow with {STEPS_PLACEHOLDER}; check the program's arguments")
    }

    /// Multiplies the step count by `factor`, which discards the unprotected runs.
    pub fn lengthen_job(&mut self, factor: f64) -> Result<()> {
        self.check_placeholder()?;
        self.step_count = (self.step_count as f64 * factor).ceil() as u64;
        self.unprotected_runs.clear();
        Ok(())
    }

    pub fn get_program(&self) -> Vec<String> {
        let steps = self.step_count.to_string();
        self.program_template.iter().map(|word| word.replace(STEPS_PLACEHOLDER, &steps)).collect()
    }

    fn create_command(&self) -> Result<JobCommand> {
        create_command(&self.options.job, self.default_interval, &self.get_program())
    }

    fn execute_unprotected_job(&self) -> Result<Run> {
        let command = self.create_command()?.with_option("--checkpoint-interval", "never");
        self.execute_job("unprotected", &command, None)
    }

    fn execute_job(
        &self,
        label: &str,
        command: &JobCommand,
        injector: Option<&mut FaultInjector>,
    ) -> Result<Run> {
        let run =
            Run::execute_job(command, self.options.job.timeout, injector).with_context(|| {
                format!("the {label} run of {:?} failed", self.get_program().join(" "))
            })?;
        let (step_count, fault_count) = (self.step_count, run.faults.len());
        eprintln!(
            "{label}: {step_count} steps, {fault_count} failures, {:.2} s",
            run.get_wall_seconds()
        );
        Ok(run)
    }

    pub fn run_unprotected(&mut self) -> Result<()> {
        let run = self.execute_unprotected_job()?;
        self.verify_run(&run)?;
        self.unprotected_runs.push(run);
        Ok(())
    }

    /// Runs the job with checkpoints, after at least one `run_unprotected`.
    pub fn run_protected(&mut self, injector: Option<&mut FaultInjector>) -> Result<Run> {
        let mut command = self.create_command()?;
        if injector.is_some() {
            command = command.with_flag("--replace-nodes");
        }
        let run = self.execute_job("protected", &command, injector)?;
        self.verify_run(&run)?;
        Ok(run)
    }

    fn verify_run(&mut self, run: &Run) -> Result<()> {
        let reference = &self.unprotected_runs.first().unwrap_or(run).result;
        if self.options.digest_only {
            let expected = reference.get_digest().context("stdout has no `digest HEX` line")?;
            let actual = run.result.get_digest().unwrap_or("missing");
            ensure!(actual == expected, "wrong result: digest {actual}, expected {expected}");
        } else {
            ensure!(!reference.stdout.is_empty(), "nothing to verify; print a digest to stdout");
            run.result.check_identical(reference).context("wrong result")?;
        }
        self.verified_run_count += 1;
        Ok(())
    }
}
