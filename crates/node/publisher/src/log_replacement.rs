//! Replaces a stdout log on NFS with the job's copy, so that a fenced node's late request cannot remove it.
//!
//! A rename over the log is not safe; see `replacement`. The log is therefore moved into a directory that
//! exists only once, and that is removed before the copy gets the name.
//!
//! ```text
//! logs/rank-N.log                    the copy
//! logs/rank-N.replacement/entrance/  the directory into which the old log is moved
//!     old                            the old log, after that
//!     finished/                      the copy has had the name
//! ```

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use crate::directory::{
    OutputDirectory, find_metadata, generate_unique_name, list_directory, remove_tree_if_present,
};
use crate::error::{IoContext, IoTolerance, Result};
use crate::nfs;
use crate::publisher::reach_fault_point;

pub(crate) const LOGS_DIRECTORY: &str = "logs";
const STATE_EXTENSION: &str = "replacement";
const ENTRANCE_NAME: &str = "entrance";
const OLD_NAME: &str = "old";
const FINISHED_NAME: &str = "finished";

/// Gives `copy` the name `path`. Any number of nodes may call it, and each completes what another has begun.
pub fn replace_log(directory: &OutputDirectory, copy: &Path, path: &Path) -> Result<()> {
    let state = copy.with_extension(STATE_EXTENSION);
    let temporary = copy.with_file_name(generate_unique_name(STATE_EXTENSION));
    directory.create_staging_directory(&temporary.join(ENTRANCE_NAME))?;
    // `state` is never empty, so only the first caller's rename succeeds.
    fs::write(temporary.join(OLD_NAME), "").context("create", &temporary)?;
    let result = nfs::rename_entry(&temporary, &state).tolerate(ErrorKind::DirectoryNotEmpty);
    result.tolerate(ErrorKind::AlreadyExists).context("create", &state)?;
    remove_tree_if_present(&temporary)?;
    let entrance = state.join(ENTRANCE_NAME);
    let moved = entrance.join(OLD_NAME);
    // The old log may be open, and would then keep `entrance` from being removed.
    for (source, target) in [(path, &moved), (&moved, &state.join(OLD_NAME))] {
        reach_fault_point()?;
        nfs::rename_entry(source, target).tolerate(ErrorKind::NotFound).context("move", source)?;
    }
    reach_fault_point()?;
    let result = nfs::use_current_entry(&entrance, || fs::remove_dir(&entrance));
    result.tolerate(ErrorKind::NotFound).context("remove", &entrance)?;
    reach_fault_point()?;
    let result = nfs::use_current_entry(path, || fs::hard_link(copy, path));
    result.tolerate(ErrorKind::AlreadyExists).context("create", path)?;
    directory.create_staging_directory(&state.join(FINISHED_NAME))
}

/// Completes the replacements during which the job was killed, and that have left no log.
pub(crate) fn complete_log_replacements(directory: &OutputDirectory) -> Result<()> {
    for state in list_directory(&directory.staging.join(LOGS_DIRECTORY))? {
        let copy = state.with_extension("log");
        let logs = directory.get_logs_path();
        let path = logs.join(copy.file_name().unwrap_or_default());
        if state.extension() == Some(STATE_EXTENSION.as_ref())
            && find_metadata(&state.join(FINISHED_NAME))?.is_none()
            && find_metadata(&path)?.is_none()
            && find_metadata(&logs)?.is_some()
        {
            replace_log(directory, &copy, &path)?;
        }
    }
    Ok(())
}
