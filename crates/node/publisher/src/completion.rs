//! Records which workers have published the final epoch, so that agents without a coordinator can
//! tell that the output is complete.

use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

use respare_types::{Epoch, Generation};

use crate::directory::{OutputDirectory, is_present};
use crate::error::{IoContext, Result};
use crate::liveness::has_live_agents;
use crate::plans::stdout::complete_logs;
use crate::plans::unconfirmed::{discard_unsaved_epochs, list_unconfirmed_epochs};
use crate::publisher::{complete_publication, has_pending_plans};

fn get_marker_path(directory: &OutputDirectory, epoch: Epoch, worker_index: u32) -> PathBuf {
    directory.staging.join(format!("complete-{epoch}-{worker_index}"))
}

pub fn mark_worker_complete(
    directory: &OutputDirectory,
    epoch: Epoch,
    worker_index: u32,
) -> Result<()> {
    let path = get_marker_path(directory, epoch, worker_index);
    File::create(&path).map(drop).context("create", &path)
}

/// Returns false for every worker once the end of the job is recorded.
pub fn is_worker_complete(directory: &OutputDirectory, epoch: Epoch, worker_index: u32) -> bool {
    is_present(&get_marker_path(directory, epoch, worker_index))
}

/// Returns true for the first caller, which reports the end of the job.
pub fn claim_final_report(directory: &OutputDirectory) -> bool {
    File::create_new(directory.staging.join("complete")).is_ok()
}

/// Keeps later commands from publishing the epochs after `saved_epoch`, if the caller is the job's last agent.
/// It has seen the start of `started_epoch`, so a later epoch shows that the job has continued without it.
pub fn discard_orphaned_epochs(
    directory: &OutputDirectory,
    saved_epoch: Epoch,
    started_epoch: Epoch,
) -> Result<()> {
    let last_epoch = list_unconfirmed_epochs(directory)?.pop().map(|(epoch, _)| epoch);
    if last_epoch.is_none_or(|epoch| epoch <= saved_epoch || epoch > started_epoch)
        || has_live_agents(&directory.state_root, directory.job_id, Duration::ZERO)?
    {
        return Ok(());
    }
    discard_unsaved_epochs(directory, Generation(u64::MAX), saved_epoch)
}

/// Completes the publication of a job that has no live agent. Only the first such caller does. While
/// an agent is alive, the job may be running out of the caller's reach and need its publishing lock.
pub fn complete_orphaned_publication(directory: &OutputDirectory) -> Result<()> {
    if !has_pending_plans(directory)? {
        return complete_logs(directory);
    }
    if has_live_agents(&directory.state_root, directory.job_id, Duration::ZERO)?
        || File::create_new(directory.staging.join("orphaned")).is_err()
    {
        return Ok(());
    }
    complete_publication(directory)
}
