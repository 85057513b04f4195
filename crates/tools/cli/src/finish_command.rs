//! `--on-finish`: a command that the launcher starts, or else one of the agents that have lost it.
//!
//! A silent process may only be paused, so nobody starts the command after another process has claimed it.

use std::ffi::OsStr;
use std::io;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::LazyLock;
use std::time::Duration;

use respare_publisher::directory::generate_unique_name;
use respare_publisher::error::is_disk_full;
use respare_publisher::has_staged_output;
use respare_publisher::liveness::has_live_agents;
use respare_slurm::lifetime::is_job_cancelled;
use respare_slurm::orphans::{get_finish_claim_path, get_finish_end_path};
use respare_slurm::shared_file::{find_value, propose_value};
use respare_slurm::variables::list_script_task_variables;
use respare_types::JobId;
use respare_types::event::{Event, EventRecord};

use crate::job_directory::repeat_until_signal;
use crate::secret::get_secret_path;

/// Returns whether this process is the one that starts the command of `job`. It can be repeated after an error.
pub fn claim_finish_command(output_directory: &Path, job: JobId) -> anyhow::Result<bool> {
    static CLAIMANT: LazyLock<String> = LazyLock::new(|| generate_unique_name("process"));
    // The removal of a job directory begins with the secret, and can have deleted an earlier claim.
    let has_secret = || is_present(&get_secret_path(output_directory));
    Ok(has_secret()?
        && propose_value(&get_finish_claim_path(output_directory, job), &CLAIMANT)? == *CLAIMANT
        && has_secret()?)
}

/// Like [`claim_finish_command`], for the launcher. On a full disk it needs no claim if no agent has one, or is
/// left to make one.
pub fn claim_as_launcher(output_directory: &Path, job: JobId) -> anyhow::Result<bool> {
    match claim_finish_command(output_directory, job) {
        Err(error)
            if is_disk_full_error(&error)
                && !has_live_agents(output_directory, job, Duration::ZERO)? =>
        {
            Ok(!is_present(&get_finish_claim_path(output_directory, job))?)
        }
        result => result,
    }
}

/// Like [`claim_finish_command`], for an agent. It waits up to `timeout` for an outage, but not for a full disk,
/// on which the launcher can start the command without a claim.
pub fn claim_as_agent(
    output_directory: &Path,
    job: JobId,
    timeout: Duration,
) -> anyhow::Result<bool> {
    // The voters leave only once the output is complete. During an outage it counts as staged.
    let claim = || match has_staged_output(output_directory, job) {
        true => is_present(&get_secret_path(output_directory)).map(|_| false),
        false => claim_finish_command(output_directory, job),
    };
    repeat_until_signal(timeout, || match claim() {
        Err(error) if is_disk_full_error(&error) => Ok(Err(error)),
        result => result.map(Ok),
    })?
}

fn is_disk_full_error(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| is_disk_full(error.kind()))
}

fn is_present(path: &Path) -> anyhow::Result<bool> {
    Ok(find_value(path)?.is_some())
}

/// Tells those who wait for the command of `job` that it has ended.
pub fn record_finish_end(output_directory: &Path, job: JobId) -> anyhow::Result<()> {
    crate::secret::write_private_file(&get_finish_end_path(output_directory, job), b"")
}

/// Returns the status that the command gets. A cancelled Slurm job gives that of SIGTERM instead of 0, since its
/// script would not continue after `srun` either.
fn find_reported_status(job_status: u8) -> u8 {
    let is_cancelled =
        |id| is_job_cancelled(id).inspect_err(|error| tracing::warn!("{error:#}")).unwrap_or(false);
    match job_status == 0 && respare_slurm::read_job_id().is_some_and(is_cancelled) {
        true => 128 + libc::SIGTERM as u8,
        false => job_status,
    }
}

/// Runs `script` for a job that has ended with `job_status`. Its stdout and stderr go to `outputs`.
pub fn run_finish_command(
    script: &OsStr,
    job_status: u8,
    [stdout, stderr]: [Stdio; 2],
    mut write_event: impl FnMut(EventRecord),
) {
    let event = Event::FinishCommandStarted { host: crate::host::get_host_name() };
    write_event(EventRecord::create_now(event, None));
    let mut command = crate::script_environment::create_shell_command(script);
    command.envs(list_script_task_variables());
    command.env("RESPARE_EXIT_STATUS", find_reported_status(job_status).to_string());
    // These are the statuses of a shell.
    let exit_status = match command.stdin(Stdio::null()).stdout(stdout).stderr(stderr).status() {
        Ok(status) => status.code().unwrap_or(128 + status.signal().unwrap_or(0)),
        Err(error) => {
            tracing::warn!("cannot start --on-finish: {error}");
            126
        }
    };
    write_event(EventRecord::create_now(Event::FinishCommandEnded { exit_status }, None));
}
