//! Protects what processes outside the job write to a file that is being published.
//!
//! A rename over a file detaches the descriptors of other writers. Where the publisher cannot avoid
//! one, it keeps a link to the *displaced* file, and fails if that file then changes.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::path::Path;

use crate::attributes::copy_file;
use crate::directory::{OutputDirectory, generate_unique_name, rename_path, report_damage};
use crate::error::{IoContext, OutputError};
use crate::file_system::is_on_shareable_file_system;

/// With its suffix, the name of a kept file fits into `NAME_MAX`.
const MAX_KEPT_NAME_BYTES: usize = 228;
/// `libc` lacks this command of `fcntl`.
const F_SETSIG: i32 = 10;

/// Returns the error for the file `path`, which both the program and another process have changed.
pub fn report_conflict(path: &Path) -> OutputError {
    let reason = "the program has changed it too; the file keeps the other process's version, and \
                  the program's stays unpublished; give each job its own file";
    report_damage(path, reason)
}

/// Returns whether any process has `path` open for writing, or `None` if the kernel cannot tell.
pub fn has_writer(path: &Path) -> Option<bool> {
    is_lease_refused(path, libc::F_RDLCK)
}

/// Like [`has_writer`], for a process that has `path` open in any mode.
pub fn has_holder(path: &Path) -> Option<bool> {
    is_lease_refused(path, libc::F_WRLCK)
}

fn is_lease_refused(path: &Path, lease_type: i32) -> Option<bool> {
    // An NFS client refuses a lease whenever the server has not delegated the file to it.
    if rustix::fs::statfs(path).ok()?.f_type == rustix::fs::NFS_SUPER_MAGIC {
        return None;
    }
    let file = File::open(path).ok()?;
    // SAFETY: these commands take an integer argument, and access no memory.
    let run_command =
        |command, argument: i32| unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } == 0;
    // An `open` during the lease sends a signal. Unlike SIGIO, SIGURG is ignored by default.
    if run_command(F_SETSIG, libc::SIGURG) && run_command(libc::F_SETLEASE, lease_type) {
        run_command(libc::F_SETLEASE, libc::F_UNLCK);
        // The client of a cluster file system can grant it although another host has the file open.
        return (!is_on_shareable_file_system(&file).ok()?).then_some(false);
    }
    (io::Error::last_os_error().kind() == ErrorKind::WouldBlock).then_some(true)
}

/// Moves `displaced`, the former file at `path`, among the unpublished output. Returns the error
/// that says so.
pub(crate) fn keep_displaced_file(
    directory: &OutputDirectory,
    displaced: &Path,
    path: &Path,
) -> OutputError {
    let mut file_name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    while file_name.len() > MAX_KEPT_NAME_BYTES {
        file_name.pop();
    }
    let prefix = format!("{file_name}.displaced");
    let kept_name = generate_unique_name(&prefix);
    let kept = directory.get_staged_logs_path().join(&kept_name);
    let result = directory.create_staging_parents(&kept).and_then(|()| {
        rename_path(displaced, &kept)
            .or_else(|_| copy_file(displaced, &kept).map(drop).context("keep", displaced))
    });
    result.err().unwrap_or_else(|| {
        let reason = format!(
            "another process wrote to it while the program's version replaced it; that process's \
             version is {}; give each job its own file",
            directory.get_unpublished_path().join(kept_name).display()
        );
        report_damage(path, reason)
    })
}

#[cfg(test)]
mod tests {
    use std::fs;

    use respare_types::JobId;

    use super::*;
    use crate::directory::list_directory;

    #[test]
    fn displaced_file_with_the_longest_name_is_kept() {
        let root = tempfile::tempdir().unwrap();
        crate::claim_output_directory(root.path(), JobId(1), false).unwrap();
        let (directory, path) =
            (OutputDirectory::new(root.path(), JobId(1)), root.path().join("n".repeat(255)));
        fs::write(&path, "line").unwrap();
        keep_displaced_file(&directory, &path, &path);
        let kept_paths = list_directory(&directory.get_staged_logs_path()).unwrap();
        assert_eq!(Vec::from_iter(kept_paths.iter().flat_map(fs::read)), [b"line"]);
    }
}
