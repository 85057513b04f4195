//! Runs an unmodified MPI program under `respare run` and kills, and compares its stdout and its
//! files with those of a plain `mpiexec` run.
//!
//! A program must be deterministic, and follow two conventions, which `programs/common.h` has for C:
//!
//! - While the file `$THROTTLE_FILE` exists, it delays each step, by more as the steps go on. The
//!   kills thus come before its end on any machine.
//! - Each rank prints [`START_MARKER`] to stderr right after `MPI_Init`. A further marker shows
//!   that a rank started again instead of resuming.
//!
//! `$SCRATCH_DIRECTORY` is an empty temporary directory for one run.

#![forbid(unsafe_code)]
pub mod rotation;

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub use respare_driver::Mpi;
use respare_driver::{
    Event, Job, JobCommand, JobResult, PosixSession, Rank, Signal, compare_directories, get_binary,
    poll_until,
};
use tempfile::TempDir;

pub const START_MARKER: &str = "program started";
pub const TIMEOUT: Duration = Duration::from_secs(120);
/// Overrides the number of kills in each run, for longer campaigns.
const KILL_COUNT_VARIABLE: &str = "RESPARE_TEST_KILL_COUNT";

/// Defines a module with one test per MPI. `$body` is an expression of `$mpi`.
#[macro_export]
macro_rules! test_every_mpi {
    ($(#[$attribute:meta])* $name:ident, |$mpi:ident| $body:expr) => {
        mod $name {
            use super::*;

            fn run_test($mpi: $crate::Mpi) -> anyhow::Result<()> {
                $body
            }
            $crate::test_every_mpi!(@test $(#[$attribute])* mpich4 Mpich4);
            $crate::test_every_mpi!(@test $(#[$attribute])* mpich5 Mpich5);
            $crate::test_every_mpi!(@test $(#[$attribute])* open_mpi4 OpenMpi4);
            $crate::test_every_mpi!(@test $(#[$attribute])* open_mpi5 OpenMpi5);
            $crate::test_every_mpi!(@test $(#[$attribute])* intel Intel);
        }
    };
    (@test $(#[$attribute:meta])* $name:ident $variant:ident) => {
        #[test]
        $(#[$attribute])*
        fn $name() -> anyhow::Result<()> {
            run_test($crate::Mpi::$variant)
        }
    };
}

/// Returns the path of `name` in this crate's `programs` directory.
pub fn get_program_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("programs").join(name)
}

/// A compiled program and the way to run it.
pub struct Program {
    mpi: Mpi,
    directory: TempDir,
    pub arguments: Vec<OsString>,
    /// Further options of `respare run`.
    pub options: Vec<(&'static str, String)>,
    /// The words before `respare run`, such as `prlimit --stack=unlimited`.
    pub launcher: Vec<OsString>,
    /// The names and contents of files in the launch directory. The first is also stdin.
    pub inputs: Vec<(&'static str, String)>,
    /// Further environment variables of `respare run`.
    pub variables: Vec<(&'static str, OsString)>,
    /// Further environment variables of both `mpiexec` and `respare run`.
    pub shared_variables: Vec<(&'static str, &'static str)>,
    pub rank_count: u32,
    pub kill_count: u32,
}

impl Program {
    /// Compiles `source` as C or C++ if its extension is `c` or `cpp`, otherwise as Fortran.
    /// `options` follow it.
    pub fn compile(mpi: Mpi, source: &Path, options: &[&str]) -> Result<Self> {
        let program = Self::new(mpi)?;
        let is_c =
            source.extension().is_some_and(|extension| extension == "c" || extension == "cpp");
        let mut compiler =
            if is_c { mpi.create_c_compiler() } else { mpi.create_fortran_compiler() };
        compiler.args(["-O1", "-g", "-pthread", "-o", "program", "-I"]).arg(get_program_path(""));
        run_command(compiler.arg(source).args(options).current_dir(&program.directory), None)?;
        Ok(program)
    }

    /// Returns a program without an executable; see [`Self::wrap_in_script`].
    pub fn new(mpi: Mpi) -> Result<Self> {
        Ok(Self {
            mpi,
            directory: tempfile::tempdir()?,
            arguments: Vec::new(),
            options: Vec::new(),
            launcher: Vec::new(),
            inputs: Vec::new(),
            variables: Vec::new(),
            shared_variables: Vec::new(),
            rank_count: 4,
            kill_count: std::env::var(KILL_COUNT_VARIABLE).map_or(Ok(3), |text| text.parse())?,
        })
    }

    /// Makes `script` the program. It finds the previous executable at `$0.wrapped`.
    pub fn wrap_in_script(self, script: &str) -> Result<Self> {
        let path = self.get_path("program");
        if path.exists() {
            fs::rename(&path, self.get_path("program.wrapped"))?;
        }
        fs::write(&path, script)?;
        fs::set_permissions(path, fs::Permissions::from_mode(0o755))?;
        Ok(self)
    }

    pub fn with_argument(mut self, argument: impl Into<OsString>) -> Self {
        self.arguments.push(argument.into());
        self
    }

    /// Returns the path of `name` in the directory of the executable, `program`.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn create_empty_directory(&self, name: &str) -> Result<PathBuf> {
        Ok(tempfile::Builder::new().prefix(name).tempdir_in(&self.directory)?.keep())
    }

    /// Returns a new directory with the inputs, and the path of stdin.
    fn create_launch_directory(&self, name: &str) -> Result<(PathBuf, Option<PathBuf>)> {
        let directory = self.create_empty_directory(name)?;
        self.inputs.iter().try_for_each(|(name, text)| fs::write(directory.join(name), text))?;
        let stdin = self.inputs.first().map(|(name, _)| directory.join(name));
        Ok((directory, stdin))
    }

    /// Returns a job with a short checkpoint interval that runs in a new directory.
    pub fn create_job(&self) -> Result<JobCommand> {
        let mut command = JobCommand::new(get_binary("respare"), self.get_path("program"));
        command.launcher.splice(0..0, self.launcher.clone());
        let (directory, stdin) = self.create_launch_directory("launch")?;
        let command = JobCommand { working_directory: Some(directory), stdin, ..command }
            .with_variable("SCRATCH_DIRECTORY", self.create_empty_directory("scratch")?)
            .with_arguments(&self.arguments)
            .with_variable("THROTTLE_FILE", self.get_path("throttled"))
            .with_option("--ranks", self.rank_count)
            .with_option("--ranks-per-node", 2)
            .with_option("--checkpoint-interval", "20ms")
            .with_flag("--replace-nodes");
        let variables = self.variables.iter().map(|(name, value)| (name, value.as_os_str()));
        let shared_variables = self.shared_variables.iter();
        let variables =
            variables.chain(shared_variables.map(|(name, value)| (name, value.as_ref())));
        let command =
            variables.fold(command, |command, (name, value)| command.with_variable(name, value));
        Ok(self
            .options
            .iter()
            .fold(command, |command, (name, value)| command.with_option(name, value)))
    }

    /// Starts the job, whose steps become ever slower.
    pub fn start_throttled(&self) -> Result<Job> {
        fs::write(self.get_path("throttled"), [])?;
        self.create_job()?.start()
    }

    /// Runs the job, and kills a rank or a worker after a newly saved epoch, `kill_count` times.
    /// Fails unless each kill is followed by a restore of that epoch or a later one.
    pub fn run_under_kills(&self) -> Result<JobResult> {
        let mut job = self.start_throttled()?;
        for kill_index in 0..self.kill_count {
            // The first epoch after a start would mostly have the same position in a step.
            for _ in 0..2 {
                job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. }))?;
            }
            let saved_epoch = job.get_cluster().saved.map(|(epoch, _)| epoch);
            let rank = Rank(kill_index * 3 % self.rank_count);
            if kill_index % 2 == 0 {
                job.signal_rank(rank, Signal::KILL)?;
            } else {
                let node = job.get_cluster().find_worker(rank).context("the rank has no worker")?;
                job.signal_node(node, Signal::KILL)?;
            }
            let record = job.wait_for_event(TIMEOUT, |event| {
                matches!(event, Event::RecoveryCompleted { .. })
            })?;
            let Event::RecoveryCompleted { epoch, .. } = record.event else { unreachable!() };
            ensure!(epoch >= saved_epoch, "restored {epoch:?} after {saved_epoch:?} was saved");
        }
        fs::remove_file(self.get_path("throttled"))?;
        let result = job.wait(TIMEOUT)?;
        result.check_success()?;
        let stderr = &result.stderr;
        let start_count = stderr.matches(START_MARKER).count();
        ensure!(start_count == self.rank_count as usize, "{start_count} starts:\n{stderr}");
        // A restore that crashes is retried, and would otherwise go unnoticed.
        let recovery_count =
            result.count_events(|event| matches!(event, Event::RecoveryStarted { .. }));
        ensure!(
            recovery_count <= 2 * self.kill_count as usize && !stderr.contains("SIGSEGV"),
            "{recovery_count} recoveries after {} kills:\n{stderr}",
            self.kill_count
        );
        ensure!(result.leftover_pids.is_empty(), "processes {:?} remain", result.leftover_pids);
        Ok(result)
    }

    /// Runs the program with `mpiexec`, and returns its stdout and its working directory.
    pub fn run_reference(&self) -> Result<(String, PathBuf)> {
        let (directory, stdin) = self.create_launch_directory("reference")?;
        let mut command = self.mpi.create_mpiexec(self.rank_count);
        command.arg(self.get_path("program")).args(&self.arguments).current_dir(&directory);
        command.env("SCRATCH_DIRECTORY", self.create_empty_directory("scratch")?);
        command.envs(self.shared_variables.iter().copied());
        let stdout = run_command(command.env("THROTTLE_FILE", ""), stdin.as_deref())?;
        Ok((stdout, directory))
    }

    /// Fails unless a run under kills has the files and, in any order, the stdout lines of `mpiexec`.
    pub fn check_restores(&self) -> Result<()> {
        let (expected_stdout, expected_directory) = self.run_reference()?;
        let result = self.run_under_kills()?;
        compare_lines(&expected_stdout, str::from_utf8(&result.stdout)?)?;
        // An unchanged input is published only if the program has opened it for writing.
        for (name, text) in &self.inputs {
            let path = expected_directory.join(name);
            if fs::read(&path)? == text.as_bytes() && !result.output_directory.join(name).exists() {
                fs::remove_file(path)?;
            }
        }
        let mut differences = compare_directories(&expected_directory, &result.output_directory)?;
        differences.retain(|difference| !difference.starts_with("stdout/rank-"));
        ensure!(differences.is_empty(), "the files differ: {}", differences.join("; "));
        Ok(())
    }

    /// Fails unless the job ends by itself with exit status 2 and `text` in its stderr.
    pub fn check_refusal(&self, text: &str) -> Result<()> {
        let JobResult { status, stderr, .. } = self.start_throttled()?.wait(TIMEOUT)?;
        let is_refused = status.code() == Some(2) && stderr.contains(text);
        ensure!(is_refused, "expected exit status 2 and {text:?}; got {status}:\n{stderr}");
        Ok(())
    }
}

fn compare_lines(expected: &str, actual: &str) -> Result<()> {
    let [expected, actual] = [expected, actual].map(|text| {
        let mut lines: Vec<_> = text.lines().collect();
        lines.sort_unstable();
        lines
    });
    ensure!(!expected.is_empty(), "the reference run printed nothing");
    let index = expected.iter().zip(&actual).take_while(|(left, right)| left == right).count();
    let (expected_line, actual_line) = (expected.get(index), actual.get(index));
    ensure!(expected == actual, "stdout has {actual_line:?}; expected {expected_line:?}");
    Ok(())
}

/// Returns the stdout of `command`, which must succeed within [`TIMEOUT`].
fn run_command(command: &mut Command, stdin: Option<&Path>) -> Result<String> {
    let directory = tempfile::tempdir()?;
    let [stdout, stderr] = ["stdout", "stderr"].map(|name| directory.path().join(name));
    command.stdin(File::open(stdin.unwrap_or("/dev/null".as_ref()))?);
    command.stdout(File::create(&stdout)?).stderr(File::create(&stderr)?);
    let session = PosixSession::start(command)?;
    let status = poll_until(TIMEOUT, || session.get_exit_status())?;
    let is_successful = status.is_some_and(|status| status.success());
    ensure!(is_successful, "{command:?} ended with {status:?}:\n{}", fs::read_to_string(stderr)?);
    Ok(fs::read_to_string(stdout)?)
}
