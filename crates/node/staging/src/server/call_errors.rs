//! Decides who learns of an error of the agent while it serves a call. The program gets only those that
//! a plain run on a healthy file system can get. Any other ends the generation, since the program can
//! ignore it, or take it for an absent file.

use std::io;
use std::path::Path;

use procfs::process::Process;
use respare_output_client::protocol::{Operation, PathCall, STAGED_DESCRIPTOR_FLAG};
use respare_publisher::error::{
    OutputError, Result, is_disk_full, is_file_system_refused, is_outage_error,
};

use crate::path_calls::is_write_open;

/// In the `errno` of [`PathCall::ReportFailedWrite`]: a preallocation did not fit, which is an outage only if
/// the program then fails.
pub const PREALLOCATION_FLAG: u32 = 1 << 30;

/// Returns whether `error` describes the names or the arguments of a call.
fn is_caused_by_call(error: &io::Error) -> bool {
    use libc::*;
    #[rustfmt::skip]
    const ERRORS: [i32; 21] = [
        ENOENT, ENOTDIR, ELOOP, ENAMETOOLONG, EACCES, EPERM, EROFS, EEXIST, ENOTEMPTY, EISDIR, EXDEV,
        EINVAL, EILSEQ, EMLINK, ETXTBSY, EBUSY, EFBIG, EOPNOTSUPP, ENXIO, EBADF, ESRCH,
    ];
    // An error without a number is respare's own finding, such as a file that has become shorter.
    match error.raw_os_error() {
        Some(errno) => ERRORS.contains(&errno),
        None => error.kind() == io::ErrorKind::NotFound,
    }
}

/// Returns whether `operation` is for a file that the process holds open, and not for a name.
fn concerns_open_file(operation: &Operation) -> bool {
    match operation {
        Operation::Path(PathCall::ChangeAttributes { flags, .. }) => {
            flags & STAGED_DESCRIPTOR_FLAG != 0
        }
        Operation::Path(call) => matches!(
            call,
            PathCall::CloseReader { .. }
                | PathCall::CloseWriter { .. }
                | PathCall::RefreshCopy { .. }
        ),
        operation => !matches!(operation, Operation::GetOutputPath { .. }),
    }
}

/// Returns whether the error `cause` of `operation` is one for the program. `staging` is the job's
/// staging directory.
pub fn is_program_error(operation: &Operation, cause: &io::Error, staging: &Path) -> bool {
    if cause.raw_os_error() == Some(libc::EACCES) {
        return !is_file_system_refused(staging);
    }
    // A descriptor is stale in a plain run too, once another host has removed its file.
    is_caused_by_call(cause)
        || cause.kind() == io::ErrorKind::StaleNetworkFileHandle
            && concerns_open_file(operation)
            && rustix::fs::statfs(staging).is_ok()
}

/// Returns whether `operation` only reads a name, and can have failed with `result` because another host
/// has removed or replaced that name meanwhile. A second attempt then finds the new state.
pub fn should_repeat_call(operation: &Operation, result: &Result<()>) -> bool {
    let is_stale = result.as_ref().err().and_then(OutputError::get_io_kind)
        == Some(io::ErrorKind::StaleNetworkFileHandle);
    is_stale
        && match operation {
            Operation::Path(PathCall::Open { flags, .. }) => {
                !is_write_open(*flags as i32) && *flags as i32 & libc::O_CREAT == 0
            }
            Operation::Path(call) => matches!(
                call,
                PathCall::Inspect { .. }
                    | PathCall::ChangeDirectory { .. }
                    | PathCall::Resolve { .. }
            ),
            _ => false,
        }
}

/// Returns whether the error `cause` at `path` is one that a plain run gets too: that of a file system which
/// has no staged file, and which may be stale or locked for good. `own_paths` are on those of the job.
pub fn is_foreign_error<'a>(
    path: &Path,
    cause: &io::Error,
    mut own_paths: impl Iterator<Item = &'a Path>,
) -> bool {
    let is_transient =
        matches!(cause.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
            || is_disk_full(cause.kind())
            || is_outage_error(cause) && cause.kind() != io::ErrorKind::StaleNetworkFileHandle;
    if is_transient {
        return false;
    }
    // The table answers without a call to that file system.
    let Ok(mounts) = Process::myself().and_then(|process| process.mountinfo()) else {
        return false;
    };
    let find_device = |path: &Path| {
        let mounts = mounts.iter().filter(|mount| path.starts_with(&mount.mount_point));
        mounts.max_by_key(|mount| mount.mount_point.as_os_str().len()).map(|mount| &mount.majmin)
    };
    find_device(path).is_some_and(|device| own_paths.all(|own| find_device(own) != Some(device)))
}
