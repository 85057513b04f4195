//! Shows the other users of a launch directory that a job has published only a part of an epoch.
//!
//! They cannot read its job directory `.respare/NAME`. While it changes files, `.respare/NAME.publishing` is
//! therefore a hard link of its lock file, which also tells whether the job is alive.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::directory::{
    HIDDEN_DIRECTORY, OutputDirectory, find_launch_directory, find_metadata, list_directory,
    remove_file_if_present,
};
use crate::error::{IoContext, IoTolerance, OutputError, Result};
use crate::liveness::{AGENT_EXIT_TIMEOUT, Liveness, find_liveness, get_lock_path};

const MARKER_EXTENSION: &str = "publishing";

/// Returns `None` unless `directory` is a job directory beside which other users can create theirs.
fn find_marker_path(directory: &OutputDirectory) -> Result<Option<PathBuf>> {
    let Some(launch_directory) = find_launch_directory(&directory.state_root) else {
        return Ok(None);
    };
    let parent = find_metadata(&launch_directory.join(HIDDEN_DIRECTORY))?;
    let is_shared = parent.is_some_and(|parent| parent.mode() & 0o022 != 0);
    Ok(is_shared.then(|| directory.state_root.with_added_extension(MARKER_EXTENSION)))
}

pub(crate) fn create_publication_marker(directory: &OutputDirectory) -> Result<()> {
    let Some(path) = find_marker_path(directory)? else { return Ok(()) };
    let result = fs::hard_link(get_lock_path(&directory.state_root, directory.job_id), &path);
    // The job of release 0.2.0 has no lock file, and some file systems have no hard links.
    let tolerated_kinds = [
        ErrorKind::AlreadyExists,
        ErrorKind::CrossesDevices,
        ErrorKind::NotFound,
        ErrorKind::PermissionDenied,
        ErrorKind::Unsupported,
    ];
    match result {
        Err(error) if tolerated_kinds.contains(&error.kind()) => Ok(()),
        result => result.context("create", &path),
    }
}

pub(crate) fn remove_publication_marker(directory: &OutputDirectory) -> Result<()> {
    find_marker_path(directory)?.map_or(Ok(()), |path| remove_marker(&path))
}

fn remove_marker(path: &Path) -> Result<()> {
    match remove_file_if_present(path) {
        // The name belongs to another user.
        Err(error) if error.get_io_kind() == Some(ErrorKind::PermissionDenied) => Ok(()),
        result => result,
    }
}

/// Fails if a job of `launch_directory` for whose job directory `is_foreign` holds has died during a
/// publication. It removes the markers of the other dead jobs, so call it once their publications are complete.
pub fn check_publication_markers(
    launch_directory: &Path,
    is_foreign: impl Fn(&Path) -> bool,
) -> Result<()> {
    let parent = launch_directory.join(HIDDEN_DIRECTORY);
    for path in list_directory(&parent)? {
        if path.extension() != Some(MARKER_EXTENSION.as_ref()) {
            continue;
        }
        let read_marker = || fs::symlink_metadata(&path).tolerate(ErrorKind::NotFound);
        let is_removed = || matches!(read_marker(), Ok(None));
        let liveness = match find_liveness(&parent, &path, AGENT_EXIT_TIMEOUT, is_removed) {
            // That user's umask hides the published files as well.
            Err(error) if error.get_io_kind() == Some(ErrorKind::PermissionDenied) => continue,
            result => result?,
        };
        if liveness.is_none_or(|liveness| liveness == Liveness::Alive) {
            continue;
        }
        let job_directory = path.with_extension("");
        if !is_foreign(&job_directory) {
            remove_marker(&path)?;
        } else if let Some(marker) = read_marker().context("read", &path)? {
            return Err(OutputError::Other(format!(
                "a job of user {} has ended after publishing only a part of its last saved files; any \
                 `respare run` of that user in this directory completes them, and to do without them \
                 that user removes {}",
                marker.uid(),
                job_directory.display()
            )));
        }
    }
    Ok(())
}
