//! Starts the runs of the program, each under one supervisor in this process.

use std::collections::{BTreeSet, VecDeque};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use respare_shard::BufferPool;
use respare_supervisor::SupervisorConfig;
use respare_types::event::Outcome;

use super::job::Job;
use super::run::Run;
use super::schedule::Schedule;
use crate::{MAX_STDERR_LINE_COUNT, RunError, Settings};

/// The preloaded library appends the path of each write to this file.
const WRITE_LOG_VARIABLE: &str = "RESPARE_WRITE_LOG";

pub struct Runner<'a> {
    settings: &'a Settings,
    /// Its output directory is the parent of those of the runs.
    config: SupervisorConfig,
    pool: BufferPool,
    run_count: u32,
    write_log_path: PathBuf,
    unprotected_directories: Vec<PathBuf>,
    start_time: SystemTime,
    stderr_lines: Arc<Mutex<VecDeque<String>>>,
}

impl<'a> Runner<'a> {
    /// The output directory of `config` becomes the parent of those of the runs.
    pub fn new(mut config: SupervisorConfig, settings: &'a Settings) -> anyhow::Result<Self> {
        let write_log_path = config.ram_directory.join("unstaged-writes");
        // File times come from a coarser clock than `SystemTime::now`.
        let start_time = File::create(&write_log_path)?.metadata()?.modified()?;
        let log_path = write_log_path.clone();
        let configure_rank = config.configure_rank.take();
        config.configure_rank = Some(Arc::new(move |rank, child| {
            configure_rank.iter().for_each(|configure| configure(rank, child));
            child.command.env(WRITE_LOG_VARIABLE, &log_path);
        }));
        let unprotected_directories = config.unprotected_directories.clone();
        // The report lists all unstaged writes, instead of ending at the first.
        config.unprotected_directories.push("/".into());
        let stderr_lines = Arc::new(Mutex::new(VecDeque::new()));
        let (lines, report_progress) = (Arc::clone(&stderr_lines), settings.report_progress);
        config.stderr_sink = Arc::new(move |line| {
            // The library warns, for example, that it cannot see the writes of a static program.
            if line.contains("generation 0] respare: ") {
                report_progress(&line);
            }
            let mut lines = lines.lock().expect("no holder panics");
            lines.push_back(line);
            if lines.len() > MAX_STDERR_LINE_COUNT {
                lines.pop_front();
            }
        });
        Ok(Self {
            config,
            settings,
            pool: BufferPool::new(),
            run_count: 0,
            write_log_path,
            unprotected_directories,
            start_time,
            stderr_lines,
        })
    }

    pub fn run_program(&mut self, kind: &str, schedule: &Schedule) -> Result<Run, RunError> {
        self.run_count += 1;
        (self.settings.report_progress)(&format!(
            "run {}, {kind}: {} snapshots, {} restores",
            self.run_count,
            schedule.snapshot_calls.len(),
            schedule.restore_calls.len()
        ));
        let output_directory =
            self.config.output_directory.join(format!("{}-{kind}", self.run_count));
        respare_publisher::claim_output_directory(&output_directory, self.config.job, false)?;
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
