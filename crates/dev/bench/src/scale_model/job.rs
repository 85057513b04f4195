//! Runs the scale model's program on its emulated cluster.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use respare_driver::{EventRecord, Job, JobCommand};
use respare_harness::network::{SUBNET, run_command};
use tempfile::TempDir;

use super::options::{PARITY_COUNT, ScaleModelOptions};
use super::timeline::ProgramOutput;
use crate::workload::{add_job_options, locate_binary};

const PROGRAM_SOURCE: &str = include_str!("../../mpi/coupled_steps.c");
const DEBIAN_OPEN_MPI_COMPILER: &str = "/usr/bin/mpicc.openmpi";
/// Long enough that this process takes no measurable CPU time from the ranks.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A `respare` executable and its job options.
pub struct Subject<'a> {
    /// The prefix of its figures' names.
    pub label: &'static str,
    pub executable: PathBuf,
    pub job_options: &'a [String],
}

/// A protected job, and the unprotected one that has confirmed its digest.
pub struct VerifiedRun {
    pub protected: ProgramOutput,
    pub unprotected: ProgramOutput,
    /// The events of the protected job in the order of their times, without repetitions.
    pub events: Vec<EventRecord>,
}

pub struct ScaleModel<'a> {
    options: &'a ScaleModelOptions,
    /// Holds the program and its stop file.
    directory: TempDir,
}

impl<'a> ScaleModel<'a> {
    pub fn compile_program(options: &'a ScaleModelOptions) -> Result<Self> {
        let directory = tempfile::Builder::new().prefix("respare-scale-model-").tempdir()?;
        let source = directory.path().join("coupled_steps.c");
        fs::write(&source, PROGRAM_SOURCE)?;
        let default_compiler = Some(Path::new(DEBIAN_OPEN_MPI_COMPILER)).filter(|it| it.exists());
        let compiler = options.mpicc.as_deref().or(default_compiler).unwrap_or("mpicc".as_ref());
        let program = source.with_extension("");
        run_command(Command::new(compiler).arg("-O2").arg(source).arg("-o").arg(program))?;
        Ok(Self { options, directory })
    }

    /// Runs a protected job until `is_complete` returns true, then an unprotected one of the same
    /// step count. Fails unless their digests are equal.
    pub fn run_verified(
        &self,
        subject: &Subject<'_>,
        is_complete: impl FnMut(&mut Job) -> Result<bool>,
    ) -> Result<VerifiedRun> {
        let command = self.create_command(subject, i64::MAX as u64)?;
        let (protected, events) = self.execute_job(&command, is_complete)?;
        let command = self.create_command(subject, protected.step_count)?;
        let command = command.with_option("--checkpoint-interval", "never");
        let (unprotected, _) = self.execute_job(&command, |_| Ok(false))?;
        let (actual, expected) = (&protected.digest, &unprotected.digest);
        ensure!(actual == expected, "wrong result: digest {actual}, expected {expected}");
        Ok(VerifiedRun { protected, unprotected, events })
    }

    fn get_stop_file(&self) -> PathBuf {
        self.directory.path().join("stop")
    }

    fn create_command(&self, subject: &Subject<'_>, step_limit: u64) -> Result<JobCommand> {
        let options = self.options;
        let link_rate = options.link_rate_per_cpu.as_u64() * u64::from(options.ranks_per_node);
        let launcher = vec![
            locate_binary("respare-test-cluster")?.into(),
            "--namespaces".into(),
            "--restart-killed".into(),
            format!("--node-count={}", options.count_nodes()).into(),
            format!("--cpus-per-node={}", options.ranks_per_node).into(),
            format!("--link-rate={link_rate}").into(),
            subject.executable.clone().into(),
            "agent".into(),
        ];
        let program = vec![self.directory.path().join("coupled_steps").into()];
        let command = JobCommand { launcher, program, ..JobCommand::default() }
            .with_arguments([
                options.coupling.clone(),
                options.changed_fraction.to_string(),
                options.step_time.as_micros().to_string(),
                options.imbalance.to_string(),
                step_limit.to_string(),
            ])
            .with_arguments([self.get_stop_file()])
            .with_arguments(options.state_size.iter().map(|size| size.as_u64().to_string()))
            .with_variable("OMPI_MCA_btl_tcp_if_include", SUBNET)
            .with_option("--ranks", options.count_ranks())
            .with_option("--ranks-per-node", options.ranks_per_node)
            .with_option("--parity", PARITY_COUNT)
            .with_option("--spares", options.count_spares())
            .with_option("--checkpoint-interval", &options.checkpoint_interval);
        Ok(add_job_options(command, subject.job_options))
    }

    fn execute_job(
        &self,
        command: &JobCommand,
        mut is_complete: impl FnMut(&mut Job) -> Result<bool>,
    ) -> Result<(ProgramOutput, Vec<EventRecord>)> {
        let (mut job, start_time) = (command.start()?, Instant::now());
        let mut is_stopping = false;
        while job.get_session().get_exit_status()?.is_none()
            && start_time.elapsed() < self.options.timeout
        {
            if !is_stopping && is_complete(&mut job)? {
                fs::write(self.get_stop_file(), "")?;
                is_stopping = true;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        let result = job.wait(Duration::ZERO).context("the job exceeded --timeout")?;
        result.check_success()?;
        if is_stopping {
            fs::remove_file(self.get_stop_file())?;
        }
        let stdout = fs::read_to_string(result.output_directory.join("stdout/rank-0.log"))?;
        let mut events = result.events;
        events.sort_by(|left, right| left.time.total_cmp(&right.time));
        let mut sequences = std::collections::BTreeSet::new();
        events.retain(|record| record.sequence.is_none_or(|number| sequences.insert(number)));
        Ok((stdout.parse()?, events))
    }
}
