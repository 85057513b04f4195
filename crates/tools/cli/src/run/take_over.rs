//! Both sides of `respare run --take-over`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use respare_agent::addresses::read_addresses;
use respare_agent::admin::AdminRequest;
use respare_protocol::state::Phase;
use respare_publisher::liveness::has_live_agents;
use respare_slurm::orphans::cancel_own_job;
use respare_slurm::shared_file::read_value;
use respare_types::signal::SIGTERM;
use respare_types::{JobId, LaunchId};

use super::batch_script::LauncherLock;
use super::stdout_journal::JournalFiles;
use crate::console::print_diagnostic;
use crate::host::DescriptorNeed;
use crate::job_directory::{list_unfinished_jobs, repeat_during_outage, select_only_job};
use crate::monitor::{JobLocation, JobView};
use crate::options::JobOptions;
use crate::secret::{get_secret_path, read_secret, write_private_file};
use crate::take_over::read_launch_index;

/// `EX_TEMPFAIL` of sysexits.h.
pub const HANDED_OVER_STATUS: u8 = 75;
/// `EX_UNAVAILABLE`.
const NO_JOB_STATUS: u8 = 69;
const SEARCH_INTERVAL: Duration = Duration::from_millis(500);
/// A silent node delays the take-over by this long.
const HOST_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
pub const RECORD_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The job that this command takes over.
pub struct TakeOver {
    pub job: JobId,
    pub launch: LaunchId,
    pub secret: Vec<u8>,
    pub addresses: Vec<SocketAddr>,
    pub ranks_per_node: u32,
}

/// Returns the file that exists once any launch has tried to take `job` over.
fn get_request_path(output_directory: &Path, job: JobId) -> PathBuf {
    output_directory.join(format!(".respare/take-over-{job}"))
}

pub fn is_take_over_possible(options: &JobOptions) -> bool {
    options.mpi_launcher.as_deref().and_then(respare_slurm::launcher::strip_srun).is_none()
}

impl TakeOver {
    /// Finds the running job, if there is one, and sets `options.output_directory`.
    pub fn find_job(options: &mut JobOptions) -> anyhow::Result<Option<Self>> {
        repeat_during_outage(options.get_unrecoverable_timeout(), || Self::attempt_search(options))
    }

    fn attempt_search(options: &mut JobOptions) -> anyhow::Result<Option<Self>> {
        options.check_options()?;
        ensure!(
            is_take_over_possible(options),
            "--take-over is not possible with --mpi-launcher srun, since a step cannot span jobs"
        );
        let Some((directory, view)) = wait_for_running_job(options)? else { return Ok(None) };
        let state = &view.state;
        let hosts = view.fetch_hosts(HOST_REQUEST_TIMEOUT)?;
        if let Some(limit) = hosts.values().map(|host| host.open_file_limit).min() {
            DescriptorNeed::compute(&state.config.layout)
                .check_take_over(limit, "the running job")?;
        }
        write_private_file(&get_request_path(&directory, state.job), b"")?;
        let take_over = Self {
            job: state.job,
            launch: LaunchId(rand::random_range(1..=u64::MAX)),
            secret: read_secret(&get_secret_path(&directory))?,
            addresses: read_addresses(&directory).context("cannot read the job's addresses")?,
            ranks_per_node: state.config.layout.ranks_per_node,
        };
        options.output_directory = directory;
        Ok(Some(take_over))
    }
}

/// Waits for a job that starts, ends or is silent, so that `None` means that no job uses the directory.
fn wait_for_running_job(options: &JobOptions) -> anyhow::Result<Option<(PathBuf, JobView)>> {
    let mut answered_at = Instant::now();
    let mut printed_messages = BTreeSet::new();
    loop {
        let mut answers = Vec::new();
        for (path, job) in list_unfinished_jobs(options.requested_output_directory.as_deref())? {
            let answer = JobLocation::new(path.clone(), None).send_request(AdminRequest::Status);
            if answer.is_ok() || has_live_agents(&path, job, Duration::ZERO)? {
                answers.push((path, answer));
            }
        }
        if answers.is_empty() {
            return Ok(None);
        }
        let path = select_only_job(&Vec::from_iter(answers.iter().map(|(path, _)| path.clone())))?;
        match answers.remove(0).1 {
            Ok(view)
                if view.state.phase == Phase::Running
                    && !view.state.is_finished()
                    && !view.state.has_signal_number(SIGTERM) =>
            {
                return Ok(Some((path, view)));
            }
            Ok(_) => answered_at = Instant::now(),
            Err(error) if answered_at.elapsed() < options.get_unrecoverable_timeout() => {
                if printed_messages.insert(error.root_cause().to_string()) {
                    print_diagnostic(&format!("--take-over waits for the job: {error:#}"));
                }
            }
            Err(error) => {
                return Err(error.context(format!(
                    "--take-over has not reached the job in {} within --unrecoverable-timeout",
                    path.display()
                )));
            }
        }
        std::thread::sleep(SEARCH_INTERVAL);
    }
}

pub fn report_missing_job() -> ExitCode {
    print_diagnostic("--take-over found no running job, and has started nothing");
    NO_JOB_STATUS.into()
}

/// Returns whether a launch after `launch_index` has recorded that it has `job`.
pub fn is_superseded(output_directory: &Path, job: JobId, launch_index: usize) -> bool {
    read_launch_index(output_directory, job).is_ok_and(|index| index > Some(launch_index))
}

/// Like [`is_superseded`], for a launch whose agents are gone. The record follows the take-over, so this
/// waits for up to `timeout` while other agents are alive.
pub fn wait_until_superseded(
    output_directory: &Path,
    job: JobId,
    launch_index: usize,
    timeout: Duration,
) -> bool {
    let deadline = Instant::now() + timeout;
    while read_value(&get_request_path(output_directory, job)).is_ok() {
        if is_superseded(output_directory, job, launch_index) {
            return true;
        }
        if Instant::now() >= deadline
            || has_live_agents(output_directory, job, Duration::ZERO).is_ok_and(|is_live| !is_live)
        {
            return is_superseded(output_directory, job, launch_index);
        }
        std::thread::sleep(RECORD_POLL_INTERVAL);
    }
    false
}

/// Ends the command whose job another launch has taken over. In a batch script it cancels the Slurm job and
/// waits for the end of the script, whose later lines must not run.
pub fn end_superseded_launch(
    output_directory: &Path,
    job: JobId,
    files: &JournalFiles,
    lock: Option<LauncherLock>,
) -> ExitCode {
    print_diagnostic("`respare run --take-over` has taken the job over");
    let Some((script, lock)) = super::batch_script::find_batch_script().zip(lock) else {
        return HANDED_OVER_STATUS.into();
    };
    // Slurm would kill a filter with the text that it has yet to write.
    if !super::pipeline::close_output_pipes() {
        files.record_delivery(false).unwrap_or_else(|error| tracing::warn!("stdout: {error}"));
    }
    // The exit status would let a script without `set -e` continue.
    while let Err(error) = cancel_own_job(output_directory, job, || lock.wait_for_other_launchers())
    {
        tracing::warn!("cannot cancel this Slurm job: {error:#}");
        std::thread::sleep(respare_slurm::lifetime::QUERY_RETRY_DELAY);
    }
    if script.pid as u32 != std::process::id() {
        super::batch_script::wait_for_exit(&script);
    }
    HANDED_OVER_STATUS.into()
}
