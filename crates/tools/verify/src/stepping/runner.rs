//! Starts the runs of the program, each under one supervisor in this process.

use std::collections::{BTreeSet, VecDeque};
use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use respare_publisher::{claim_output_directory, mark_job_finished};
use respare_shard::BufferPool;
use respare_supervisor::SupervisorConfig;
use respare_types::event::Outcome;

use super::job::Job;
use super::run::Run;
use super::schedule::Schedule;
use crate::outside_files::{WRITE_LOG_VARIABLE, WriteLog, finish_capture, start_capture};
use crate::{MAX_STDERR_LINE_COUNT, RunError, Settings};

pub struct Runner<'a> {
    settings: &'a Settings,
    /// Its output directory is the parent of those of the runs.
    config: SupervisorConfig,
    pool: BufferPool,
    run_count: u32,
    write_log: WriteLog,
    stderr_lines: Arc<Mutex<VecDeque<String>>>,
}

impl<'a> Runner<'a> {
    /// The output directory of `config` becomes the parent of those of the runs.
    pub fn new(mut config: SupervisorConfig, settings: &'a Settings) -> anyhow::Result<Self> {
        let write_log = WriteLog::create(&config.ram_directory)?;
        let log_path = write_log.path.clone();
        let configure_rank = config.configure_rank.take();
        config.configure_rank = Some(Arc::new(move |rank, child| {
            configure_rank.iter().for_each(|configure| configure(rank, child));
            child.command.env(WRITE_LOG_VARIABLE, &log_path);
        }));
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
            write_log,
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
        start_capture(&output_directory)?;
        claim_output_directory(&output_directory, self.config.job, false)?;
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
        if result.is_ok() && !schedule.ends_early {
            // The end of a job gives its directories their modes, and keeps the records of removed inputs.
            mark_job_finished(&run.output_directory, self.config.job, &Outcome::Succeeded)?;
        }
        finish_capture(&run.output_directory, self.settings)?;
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

    pub fn list_unstaged_writes(&self) -> anyhow::Result<BTreeSet<PathBuf>> {
        let SupervisorConfig { output_directory, ram_directory, .. } = &self.config;
        let mut ignored_directories = vec![ram_directory.clone()];
        ignored_directories
            .extend(self.config.unprotected_directories.iter().flat_map(fs::canonicalize));
        self.write_log.list_changed_files(output_directory, ignored_directories)
    }
}
