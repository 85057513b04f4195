//! Starts the runs of the program, each under one supervisor in this process.

use std::collections::{BTreeSet, VecDeque};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use anyhow::Context;
use respare_shard::BufferPool;
use respare_supervisor::SupervisorConfig;
use respare_types::event::Outcome;
use respare_types::{JobId, Layout, NodeId, Step};

use super::job::Job;
use super::schedule::Schedule;
use super::state::Observation;
use crate::host::{HostLoad, divide_host};
use crate::options::JobOptions;
use crate::print_diagnostic;
use crate::run::Cleanup;

/// The lines of the program's stderr that accompany a failure.
const MAX_STDERR_LINE_COUNT: usize = 20;
/// The preloaded library appends the path of each write to this file.
const WRITE_LOG_VARIABLE: &str = "RESPARE_WRITE_LOG";

pub enum RunError {
    Ended(Outcome),
    System(anyhow::Error),
}

impl<E: Into<anyhow::Error>> From<E> for RunError {
    fn from(error: E) -> Self {
        Self::System(error.into())
    }
}

pub struct Run {
    pub output_directory: PathBuf,
    /// Known only if the run has neither ended early nor failed.
    pub call_count: u64,
    pub observations: Vec<Observation>,
    pub restore_steps: Vec<Step>,
    /// How the program failed after a restore. A failure before any restore is a `RunError`.
    pub failure: Option<String>,
}

pub struct Runner {
    /// Its output directory is the parent of those of the runs.
    config: SupervisorConfig,
    pool: BufferPool,
    run_count: u32,
    write_log_path: PathBuf,
    unprotected_directories: Vec<PathBuf>,
    start_time: SystemTime,
    stderr_lines: Arc<Mutex<VecDeque<String>>>,
    _cleanups: Vec<Cleanup>,
}

impl Runner {
    pub fn new(options: &JobOptions, kept_directory: Option<&Path>) -> anyhow::Result<Self> {
        let (program, rank_count) = (options.validate()?, options.layout.ranks);
        let resources =
            divide_host(options, &HostLoad { rank_count, member_count: 1, spare_count: 0 })?;
        let ram_directory = options.create_ram_directory()?;
        let (ram_path, mut cleanups) =
            (ram_directory.path().canonicalize()?, vec![Cleanup::spawn(ram_directory)?]);
        let output_directory = if let Some(path) = kept_directory {
            fs::create_dir(path)
                .with_context(|| format!("cannot create --keep {}", path.display()))?;
            path.canonicalize()?
        } else {
            let directory = tempfile::Builder::new().prefix("respare-verify-").tempdir()?;
            let path = directory.path().canonicalize()?;
            cleanups.push(Cleanup::spawn(directory)?);
            path
        };
        let write_log_path = ram_path.join("unstaged-writes");
        // File times come from a coarser clock than `SystemTime::now`.
        let start_time = File::create(&write_log_path)?.metadata()?.modified()?;
        let stderr_lines = Arc::new(Mutex::new(VecDeque::new()));
        let (lines, log_path) = (Arc::clone(&stderr_lines), write_log_path.clone());
        let unprotected_directories = options.list_unprotected_directories()?;
        let config = SupervisorConfig {
            layout: Layout { ranks_per_node: rank_count, ..options.get_layout() },
            // The process manager kills the older MPI ranks of this job anywhere on the host.
            job: JobId(rand::random()),
            node: NodeId(0),
            program: program.path.into(),
            arguments: options.command[1..].to_vec(),
            output_directory,
            launch_directory: (!options.no_stage_relative_paths)
                .then(std::env::current_dir)
                .transpose()?,
            // The report lists all unstaged writes, instead of ending at the first.
            unprotected_directories: [&unprotected_directories[..], &["/".into()]].concat(),
            ram_directory: ram_path,
            mpi: program.mpi,
            failure_timeout: options.failure_timeout,
            step_timeout: options.step_timeout,
            memory_budget_bytes: resources.memory_budget_bytes,
            checkpoint_mode: None,
            is_single_stepping: true,
            rank_niceness: 0,
            is_oversubscribed: resources.is_oversubscribed,
            copy_thread_count: resources.copy_thread_count,
            open_file_limit: resources.open_file_limit,
            configure_rank: Some(Arc::new(move |_, command| {
                command.env(WRITE_LOG_VARIABLE, &log_path);
            })),
            stdout_sink: Arc::new(|_| Ok(())),
            stderr_sink: Arc::new(move |line| {
                // The library warns, for example, that it cannot see the writes of a static program.
                if line.contains("generation 0] respare: ") {
                    print_diagnostic(&line);
                }
                let mut lines = lines.lock().expect("no holder panics");
                lines.push_back(line);
                if lines.len() > MAX_STDERR_LINE_COUNT {
                    lines.pop_front();
                }
            }),
        };
        let pool = BufferPool::new();
        Ok(Self {
            config,
            pool,
            run_count: 0,
            write_log_path,
            unprotected_directories,
            start_time,
            stderr_lines,
            _cleanups: cleanups,
        })
    }

    pub fn run_program(&mut self, kind: &str, schedule: &Schedule) -> Result<Run, RunError> {
        self.run_count += 1;
        print_diagnostic(&format!(
            "run {}, {kind}: {} snapshots, {} restores",
            self.run_count,
            schedule.snapshot_calls.len(),
            schedule.restore_calls.len()
        ));
        let output_directory =
            self.config.output_directory.join(format!("{}-{kind}", self.run_count));
        respare_staging::claim_output_directory(&output_directory, self.config.job, false)?;
        let config =
            SupervisorConfig { output_directory: output_directory.clone(), ..self.config.clone() };
        let job = Job::spawn(config, self.pool.clone())?;
        let mut run = Run {
            output_directory,
            call_count: 0,
            observations: Vec::new(),
            restore_steps: Vec::new(),
            failure: None,
        };
        let result = job.run_schedule(schedule, &mut run);
        let stderr_lines =
            std::mem::take(&mut *self.stderr_lines.lock().expect("no holder panics"));
        match result {
            Err(RunError::Ended(Outcome::Failed(message))) => {
                let message = stderr_lines.iter().fold(message, |text, line| text + "\n  " + line);
                if run.restore_steps.is_empty() {
                    return Err(RunError::Ended(Outcome::Failed(message)));
                }
                run.failure = Some(message);
            }
            result => result?,
        }
        Ok(run)
    }

    /// Returns the regular files that the runs have changed outside staging and left behind.
    pub fn list_unstaged_writes(&self) -> anyhow::Result<BTreeSet<PathBuf>> {
        let log = fs::read(&self.write_log_path)?;
        let logged_paths: BTreeSet<_> =
            log.split(|&byte| byte == 0).map(OsStr::from_bytes).collect();
        let SupervisorConfig { output_directory, ram_directory, .. } = &self.config;
        let mut ignored_directories =
            vec![output_directory.clone(), ram_directory.clone(), "/proc".into(), "/sys".into()];
        ignored_directories.extend(self.unprotected_directories.iter().flat_map(fs::canonicalize));
        let temporary_directory = std::env::temp_dir().canonicalize().unwrap_or("/tmp".into());
        // `/dev/stdout` resolves to the stdout of this process.
        let paths = logged_paths.into_iter().map(Path::new).filter(|path| {
            !["/dev/stdout", "/dev/stderr", "/dev/fd", "/proc"]
                .iter()
                .any(|prefix| path.starts_with(prefix))
        });
        let paths = paths.flat_map(Path::canonicalize).filter(|path| {
            let is_changed = |file: fs::Metadata| {
                // A restore can kill a rank between `mkstemp` and `unlink`, as for Fortran's scratch files.
                let is_scratch = file.len() == 0 && path.starts_with(&temporary_directory);
                file.is_file()
                    && !is_scratch
                    && file.modified().is_ok_and(|time| time >= self.start_time)
            };
            !ignored_directories.iter().any(|directory| path.starts_with(directory))
                && fs::metadata(path).is_ok_and(is_changed)
        });
        Ok(paths.collect())
    }
}
