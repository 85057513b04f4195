//! `--on-finish`: a command that the launcher starts, or else one of the agents that have lost it.
//!
//! A silent process may only be paused, so nobody starts the command after another process has claimed it.

use std::ffi::OsStr;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::LazyLock;

use respare_publisher::directory::generate_unique_name;
use respare_slurm::orphans::{get_finish_claim_path, get_finish_end_path};
use respare_slurm::shared_file::{propose_value, read_value};
use respare_slurm::variables::list_script_task_variables;
use respare_types::JobId;
use respare_types::event::{Event, EventRecord};

use crate::secret::get_secret_path;

/// Returns whether this process is the one that starts the command of `job`.
pub fn claim_finish_command(output_directory: &Path, job: JobId) -> bool {
    static CLAIMANT: LazyLock<String> = LazyLock::new(|| generate_unique_name("process"));
    // The removal of a job directory begins with the secret, and can have deleted an earlier claim.
    let has_secret = || read_value(&get_secret_path(output_directory)).is_ok();
    has_secret()
        && propose_value(&get_finish_claim_path(output_directory, job), &CLAIMANT)
            .inspect_err(|error| tracing::warn!("cannot start --on-finish: {error:#}"))
            .is_ok_and(|claimant| claimant == *CLAIMANT)
        && has_secret()
}

/// Tells those who wait for the command of `job` that it has ended.
pub fn record_finish_end(output_directory: &Path, job: JobId) -> anyhow::Result<()> {
    crate::secret::write_private_file(&get_finish_end_path(output_directory, job), b"")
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
    command.env("RESPARE_EXIT_STATUS", job_status.to_string());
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
