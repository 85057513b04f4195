//! Runs the user's commands that request nodes from a scheduler, and withdraws the requests.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use respare_agent::SpareProvider;
use respare_types::JobId;
use rustix::process::{Pid, Signal, kill_process_group};
use serde::{Deserialize, Serialize};

use crate::values::parse_duration;

pub const JOB_VARIABLE: &str = "RESPARE_JOB_ID";
pub const REQUEST_VARIABLE: &str = "RESPARE_SPARE_REQUEST";
/// The time in which the command of a lost node dies with it.
const COMMAND_EXIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The time for which a lost requester can keep its locks before its host counts as frozen.
const FROZEN_HOST_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns whether a spare command has led to this process, and the job that ran it has ended. A
/// scheduler can start a request on the nodes that the ending job frees, before its withdrawal.
pub fn has_requesting_job_ended(output_directory: &Path) -> bool {
    let job = std::env::var(JOB_VARIABLE).ok().and_then(|text| u64::from_str_radix(&text, 16).ok());
    job.is_some_and(|job| respare_publisher::has_job_ended(output_directory, JobId(job)))
}

#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct SpareOptions {
    /// A shell command that requests one node from the scheduler. It runs once for each spare that
    /// the pool lacks, and should lead to a `respare agent --join`.
    #[arg(long, value_name = "COMMAND")]
    pub spare_command: Option<OsString>,
    /// A shell command that withdraws all requests when the job has ended. It may run several times.
    #[arg(long, value_name = "COMMAND", requires = "spare_command")]
    pub spare_cancel_command: Option<OsString>,
    /// How long to wait for a requested node before requesting another.
    #[arg(long, value_name = "D", default_value = "1h", value_parser = parse_duration)]
    pub spare_timeout: Duration,
}

pub struct SpareCommands {
    options: SpareOptions,
    output_directory: PathBuf,
    has_requested: AtomicBool,
    /// The process groups of the commands that are still running.
    running: Mutex<HashSet<Pid>>,
    command_ended: Condvar,
}

impl SpareCommands {
    /// Returns `None` without `--spare-command`.
    pub fn new(options: &SpareOptions, output_directory: PathBuf) -> Option<Self> {
        options.spare_command.as_ref()?;
        let (has_requested, running, command_ended) = Default::default();
        Some(Self {
            options: options.clone(),
            output_directory,
            has_requested,
            running,
            command_ended,
        })
    }

    pub fn has_requested(&self) -> bool {
        self.has_requested.load(Ordering::Relaxed)
    }

    /// Runs the cancel command, and terminates the commands that still run after `grace_period`. In
    /// that time, an agent that a command runs in the foreground ends by itself.
    pub fn withdraw_requests(&self, job: JobId, grace_period: Duration) {
        if let Some(script) = &self.options.spare_cancel_command
            && let Err(error) = self.run_script(script, job, None, Stdio::null())
        {
            tracing::warn!("--spare-cancel-command failed: {error}");
        }
        let running = self.running.lock().expect("no holder panics");
        let result = self
            .command_ended
            .wait_timeout_while(running, grace_period, |groups| !groups.is_empty());
        for &group in result.expect("no holder panics").0.iter() {
            // The command may be exiting.
            let _ = kill_process_group(group, Signal::TERM);
        }
    }

    fn run_script(
        &self,
        script: &OsStr,
        job: JobId,
        request: Option<u32>,
        stdin: Stdio,
    ) -> io::Result<()> {
        let mut command = crate::script_environment::create_shell_command(script);
        // In a group of its own, the command survives a signal to this node.
        command.process_group(0).stdin(stdin).stdout(io::stderr());
        command.env(JOB_VARIABLE, job.to_string()).env_remove(crate::run::LAUNCH_VARIABLE);
        command.env(crate::job_directory::OUTPUT_DIRECTORY_VARIABLE, &self.output_directory);
        command.envs(request.map(|request| (REQUEST_VARIABLE, request.to_string())));
        let mut child = command.spawn()?;
        let group = Pid::from_child(&child);
        self.running.lock().expect("no holder panics").insert(group);
        let status = child.wait();
        self.running.lock().expect("no holder panics").remove(&group);
        self.command_ended.notify_all();
        let status = status?;
        status.success().then_some(()).ok_or_else(|| io::Error::other(status.to_string()))
    }
}

/// Returns the empty file `marker` with a lock, which the command inherits as its stdin. Returns `None`
/// if the command of an earlier requester still runs, or has ended while that requester was alive.
fn acquire_request(marker: &Path) -> io::Result<Option<File>> {
    let Some(file) = lock_file(marker, COMMAND_EXIT_TIMEOUT)? else { return Ok(None) };
    Ok((file.metadata()?.len() == 0).then_some(file))
}

/// Locks `path`, which no command inherits, so that the lock ends with this agent. If that of a lost requester
/// stays, its host has frozen or crashed, and its command's lock proves nothing either.
fn acquire_requester_lock(path: &Path) -> io::Result<File> {
    lock_file(path, FROZEN_HOST_TIMEOUT)?
        .ok_or_else(|| io::Error::other("a lost node has not finished its --spare-command"))
}

/// Returns `None` if another process keeps its lock for `timeout`.
fn lock_file(path: &Path, timeout: Duration) -> io::Result<Option<File>> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    let deadline = Instant::now() + timeout;
    // Without locks, the job may get one spare too many.
    while matches!(file.try_lock(), Err(TryLockError::WouldBlock)) {
        if Instant::now() >= deadline {
            return Ok(None);
        }
        std::thread::sleep(COMMAND_EXIT_TIMEOUT / 20);
    }
    Ok(Some(file))
}

impl SpareProvider for SpareCommands {
    fn get_timeout(&self) -> Duration {
        self.options.spare_timeout
    }

    fn request_spare(&self, job: JobId, request: u32) -> Result<(), String> {
        self.has_requested.store(true, Ordering::Relaxed);
        // The coordinator passes the requests of a lost node on, whether or not it had made them.
        let marker = self.output_directory.join(format!(".respare/spare-request-{job}-{request}"));
        let describe_error = |error| format!("cannot use {}: {error}", marker.display());
        let _lock =
            acquire_requester_lock(&marker.with_extension("lock")).map_err(describe_error)?;
        let Some(file) = acquire_request(&marker).map_err(describe_error)? else { return Ok(()) };
        let stdin = file.try_clone().map_err(describe_error)?;
        let script = self.options.spare_command.as_ref().expect("`new` requires it");
        let result = self.run_script(script, job, Some(request), stdin.into());
        file.set_len(1).map_err(describe_error)?;
        result.map_err(|error| format!("--spare-command failed: {error}"))
    }
}
