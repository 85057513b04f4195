//! Ends the Slurm jobs of a launch that was taken over, also if its launcher is lost.
//!
//! Slurm would keep that launch's nodes until the time limit, or run its script again when the batch host
//! reboots. An exclusive link decides which of the two launchers cancels it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use respare_slurm::lifetime::{QUERY_RETRY_DELAY, read_launch_owner};
use respare_slurm::orphans::{cancel_requeued_job, cancel_superseded_job, release_allocation};
use respare_slurm::shared_file::propose_value;
use respare_slurm::spare_jobs::list_spare_jobs;
use respare_types::JobId;

use crate::console::print_diagnostic;
use crate::job_directory::repeat_during_outage;
use crate::options::JobOptions;
use crate::take_over::{has_launcher, write_until_success};

const CONFIRMED_VALUE: &str = "confirmed";
const LOST_VALUE: &str = "lost";

fn get_hand_over_path(output_directory: &Path, job: JobId, launch_index: usize) -> PathBuf {
    output_directory.join(format!(".respare/hand-over-{job}-{launch_index}"))
}

/// Tells the next launch that the launcher `launch_index` is alive, and ends its Slurm job itself.
pub fn confirm_hand_over(output_directory: &Path, job: JobId, launch_index: usize) {
    let path = get_hand_over_path(output_directory, job, launch_index);
    // Only a launch under Slurm is cancelled, and the next one removes the job directory at its end.
    let directory = output_directory.to_owned();
    write_until_success(move || match read_launch_owner(&directory, job, launch_index)? {
        Some(_) => propose_value(&path, CONFIRMED_VALUE).map(drop),
        None => Ok(()),
    });
}

/// Cancels the Slurm job of the launch `launch_index` unless its launcher confirms the hand-over within
/// `timeout`, and otherwise if it loses its batch host later. It runs for as long as that job.
pub fn end_lost_launch(options: &JobOptions, job: JobId, launch_index: usize, timeout: Duration) {
    let directory = &options.output_directory;
    std::thread::sleep(timeout);
    withdraw_spare_jobs(options, Requester::OtherLaunch);
    let find_owner = || {
        let owner = read_launch_owner(directory, job, launch_index)?;
        let is_other =
            |&(id, _): &(u32, u32)| respare_slurm::read_job_id().is_some_and(|it| it != id);
        // The script of agents that were started without a launcher gets their exit status.
        let has_script = has_launcher(directory, job, launch_index)?;
        Ok(owner.filter(|owner| has_script && is_other(owner)))
    };
    let Ok(Some((owner, restart_count))) = repeat_during_outage(Duration::MAX, find_owner) else {
        return;
    };
    let has_stopped = || {
        if propose_value(&get_hand_over_path(directory, job, launch_index), LOST_VALUE)?
            == LOST_VALUE
        {
            return cancel_superseded_job(directory, job, owner, print_diagnostic);
        }
        Ok(release_allocation(directory, job, owner, print_diagnostic, || {})?.is_none())
    };
    let has_ended = || match has_stopped()? {
        true => cancel_requeued_job(owner, restart_count).map(|()| true),
        false => Ok(false),
    };
    while !has_ended().inspect_err(|error| tracing::debug!("{error:#}")).unwrap_or(false) {
        std::thread::sleep(QUERY_RETRY_DELAY);
    }
}

/// Whose queued jobs of `--spares-on-demand` are withdrawn.
#[derive(PartialEq)]
pub enum Requester {
    ThisLaunch,
    OtherLaunch,
}

/// A user's `--spare-cancel-command` cannot tell the launches apart, so it runs only at the job's end.
pub fn withdraw_spare_jobs(options: &JobOptions, requester: Requester) {
    for jobs in list_spare_jobs(&options.output_directory) {
        let is_own =
            jobs.format_cancel_command().ok() == options.spare_requests.spare_cancel_command;
        if is_own == (requester == Requester::ThisLaunch) {
            jobs.withdraw_queued_jobs().unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
    }
}
