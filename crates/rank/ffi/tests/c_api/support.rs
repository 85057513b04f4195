//! Compiles the test programs and runs them under faults.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use respare_driver::{
    Event, Job, JobCommand, JobResult, Mpi, Rank, Signal, get_binary, get_binary_directory,
};
pub use respare_harness::TIMEOUT;
pub use respare_harness::network::run_command;
use tempfile::TempDir;

/// Defines a module with one test per MPI family for each named function.
macro_rules! test_both_families {
    ($($(#[$attribute:meta])? $name:ident),* $(,)?) => {$(
        mod $name {
            #[test]
            $(#[$attribute])?
            fn mpich() -> anyhow::Result<()> {
                super::$name(crate::support::Family::Mpich)
            }
            #[test]
            $(#[$attribute])?
            fn open_mpi() -> anyhow::Result<()> {
                super::$name(crate::support::Family::OpenMpi)
            }
        }
    )*};
}
pub(crate) use test_both_families;

#[derive(Clone, Copy, PartialEq)]
pub enum Family {
    Mpich,
    OpenMpi,
}

impl Family {
    /// Returns the name that Debian gives this family's `tool`, such as `mpicc.mpich`.
    pub fn get_tool(self, tool: &str) -> String {
        format!("{tool}.{}", if self == Self::Mpich { "mpich" } else { "openmpi" })
    }

    /// Returns the words of an `mpiexec` command, up to the rank count.
    pub fn get_launcher(self) -> &'static str {
        match self {
            Self::Mpich => "mpiexec.mpich -n",
            Self::OpenMpi => {
                "mpiexec.openmpi --allow-run-as-root --oversubscribe --bind-to none -n"
            }
        }
    }
}

pub fn get_repository_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}

/// A temporary directory for the programs of one test.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn create() -> Result<Self> {
        Ok(Self(tempfile::tempdir()?))
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Compiles `tests/programs/{source}` with `arguments` before it, and links `librespare.so`.
    pub fn compile_with(
        &self,
        compiler: &str,
        arguments: &[&OsStr],
        source: &str,
    ) -> Result<PathBuf> {
        self.run_compiler(Command::new(compiler), arguments, source)
    }

    pub fn compile_with_mpi(&self, mpi: Mpi, source: &str) -> Result<PathBuf> {
        self.run_compiler(mpi.create_c_compiler(), &[], source)
    }

    pub fn run_compiler(
        &self,
        mut compiler: Command,
        arguments: &[&OsStr],
        source: &str,
    ) -> Result<PathBuf> {
        let program = self.get_path(source).with_extension("");
        let library_directory = get_binary_directory().display();
        run_command(
            compiler
                .current_dir(self.0.path())
                .args(["-O2", "-I"])
                .arg(get_repository_path("include"))
                .args(arguments)
                .arg(get_repository_path("crates/rank/ffi/tests/programs").join(source))
                .args([format!("-L{library_directory}"), format!("-Wl,-rpath,{library_directory}")])
                // Unlike RUNPATH, RPATH precedes the debug directory in the LD_LIBRARY_PATH of cargo.
                .args(["-Wl,--disable-new-dtags", "-lrespare", "-o"])
                .arg(&program),
        )?;
        Ok(program)
    }

    pub fn compile_program(&self, compiler: &str, source: &str) -> Result<PathBuf> {
        self.compile_with(compiler, &[], source)
    }

    /// Returns the path of an executable shell script with `commands`.
    pub fn write_script(&self, commands: &str) -> Result<PathBuf> {
        let (text, script) = (self.get_path("script.txt"), self.get_path("script"));
        fs::write(&text, format!("#!/bin/sh\n{commands}\n"))?;
        // A file that this process writes can be inherited by another test's child, and be busy.
        run_command(Command::new("install").args([&text, &script]))?;
        Ok(script)
    }

    /// Returns a job of `rank_count` ranks that runs in an empty directory.
    pub fn create_job(&self, program: impl AsRef<OsStr>, rank_count: u32) -> Result<JobCommand> {
        let directory = self.get_path("launch");
        fs::create_dir_all(&directory)?;
        let command = JobCommand::new(get_binary("respare"), program.as_ref());
        Ok(JobCommand { working_directory: Some(directory), ..command }
            .with_option("--ranks", rank_count)
            .with_option("--checkpoint-interval", "20ms"))
    }

    pub fn create_regions_job(
        &self,
        program: impl AsRef<OsStr>,
        rank_count: u32,
    ) -> Result<JobCommand> {
        Ok(self.create_job(program, rank_count)?.with_option("--snapshot", "regions"))
    }

    /// Starts `command`, whose steps become ever slower until `finish_throttled`.
    pub fn start_throttled(&self, command: &JobCommand) -> Result<Job> {
        let throttle =
            self.compile_with("cc", &["-shared".as_ref(), "-fPIC".as_ref()], "throttle.c")?;
        let throttle_file = self.get_path("throttled");
        fs::write(&throttle_file, [])?;
        let mut command = command.clone().with_variable("THROTTLE_FILE", &throttle_file);
        command = command.with_variable("LD_PRELOAD", throttle);
        command.start()
    }

    pub fn finish_throttled(&self, job: Job) -> Result<JobResult> {
        fs::remove_file(self.get_path("throttled"))?;
        let result = job.wait(TIMEOUT)?;
        result.check_success()?;
        ensure!(result.leftover_pids.is_empty(), "processes {:?} remain", result.leftover_pids);
        Ok(result)
    }

    /// Runs `command`, which has about 100 steps. Kills the node of its last rank, and later the
    /// process of rank 0, each after a newly saved step.
    pub fn run_under_kills(&self, command: &JobCommand) -> Result<JobResult> {
        let mut job = self.start_throttled(command)?;

        let first_step = wait_for_saved_step(&mut job, 6)?;
        let last_process = job.get_cluster().ranks.values().last().expect("ranks have started");
        job.signal_node(last_process.node, Signal::KILL)?;
        let restored_step = wait_for_recovery(&mut job)?;
        ensure!(restored_step >= Some(first_step), "restored {restored_step:?} after {first_step}");

        let second_step = wait_for_saved_step(&mut job, restored_step.unwrap_or_default() + 1)?;
        job.signal_rank(Rank(0), Signal::KILL)?;
        let restored_step = wait_for_recovery(&mut job)?;
        ensure!(
            restored_step >= Some(second_step),
            "restored {restored_step:?} after {second_step}"
        );

        self.finish_throttled(job)
    }
}

/// Waits for an epoch of at least `minimum_step`, and returns its step.
pub fn wait_for_saved_step(job: &mut Job, minimum_step: u64) -> Result<u64> {
    let mut saved_step = 0;
    job.wait_for_event(TIMEOUT, |event| match event {
        Event::EpochSaved { step, .. } => {
            saved_step = step.0;
            saved_step >= minimum_step
        }
        _ => false,
    })?;
    Ok(saved_step)
}

/// Waits until all ranks compute again, and returns the restored step.
pub fn wait_for_recovery(job: &mut Job) -> Result<Option<u64>> {
    let record =
        job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. }))?;
    let Event::RecoveryCompleted { step, .. } = record.event else { unreachable!() };
    Ok(step.map(|step| step.0))
}

/// Fails unless the job exited with `status` and its stderr contains `text`.
pub fn check_failure(result: &JobResult, status: i32, text: &str) -> Result<()> {
    let is_expected = result.status.code() == Some(status) && result.stderr.contains(text);
    ensure!(
        is_expected,
        "expected status {status} and {text:?}; got {}:\n{}",
        result.status,
        result.stderr
    );
    Ok(())
}
