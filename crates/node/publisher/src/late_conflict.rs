//! Ends a job with a conflict that another command has met while it took that job for killed.
//!
//! Such a command keeps the other process's file, only warns, and records the epoch as published. The job
//! may only have been silent, and must not continue as if its own version were there.

use std::path::{Path, PathBuf};

use crate::directory::{OutputDirectory, read_marker};
use crate::error::{OutputError, Result};
use crate::publishing_lock::PublishingLock;

fn get_marker_path(directory: &OutputDirectory) -> PathBuf {
    directory.staging.join("late-conflict")
}

/// Stores the message of `error`, because of which a late publication skips a change.
pub(crate) fn record_late_conflict(lock: &PublishingLock, error: &OutputError) -> Result<()> {
    lock.write_marker(Path::new(&error.to_string()), &get_marker_path(&lock.directory))
}

/// Fails if a late publication has skipped a change of the job. Call it once an epoch counts as published.
pub(crate) fn check_late_conflict(directory: &OutputDirectory) -> Result<()> {
    let message = read_marker(&get_marker_path(directory))?;
    message.map_or(Ok(()), |message| Err(OutputError::Other(message.display().to_string())))
}
