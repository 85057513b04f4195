//! Reports failed changes of files. For a working copy on a full or failing file system the job rolls
//! back, since the program may ignore the error. For a protected input it ends.

use core::ffi::{CStr, c_int};

use libc::{EDQUOT, EHOSTDOWN, EIO, ENOSPC, ENOTCONN, ESHUTDOWN, ESTALE, ETIMEDOUT};
use respare_interpose::{Errno, PathBuffer, SavedErrno, get_errno};

use crate::agent::CallKind;
use crate::descriptors::{INPUT_FLAG, report_path};
use crate::kernel;
use crate::locations::split_staging_path;

/// The errors of `OutputError::is_outage`.
fn is_outage_error(error: Errno) -> bool {
    matches!(error.0, ENOSPC | EDQUOT | EIO | ESTALE | ETIMEDOUT | ENOTCONN | ESHUTDOWN | EHOSTDOWN)
}

fn is_disk_full() -> bool {
    matches!(get_errno(), ENOSPC | EDQUOT)
}

/// Returns whether `descriptor` is stale or closed, while `launch_directory` works. Another host has
/// then removed the file, which gives `ESTALE` in a plain run too.
#[inline(never)]
fn is_only_file_stale(descriptor: c_int, launch_directory: &[u8]) -> bool {
    let mut path = PathBuffer::new();
    kernel::read_file_system(descriptor).is_err()
        && path.append_text(launch_directory).is_ok()
        && kernel::read_path_file_system(path.as_c_str()).is_ok()
}

fn report_failed_write(descriptor: c_int, path: &CStr, error: Errno) {
    if let Some((launch_directory, _)) = split_staging_path(path.to_bytes())
        && !(error.0 == ESTALE && is_only_file_stale(descriptor, launch_directory))
    {
        report_path(CallKind::ReportFailedWrite, error.0, path);
    }
}

#[inline(never)]
fn with_descriptor_path(descriptor: c_int, report: impl FnOnce(&CStr)) {
    let mut path = PathBuffer::new();
    kernel::read_descriptor_path(descriptor, &mut path);
    report(path.as_c_str());
}

/// Call it if a change of `path` has failed, for which no descriptor is open.
pub(crate) fn check_failed_path(path: &CStr, error: Errno) {
    let _errno = SavedErrno::save();
    if is_outage_error(error) {
        report_failed_write(-1, path, error);
    }
}

/// Returns `result`, that of a call that creates `path`.
pub(crate) fn check_creation<T: Default + PartialOrd>(path: &CStr, result: T) -> T {
    if result < T::default() && is_disk_full() {
        check_failed_path(path, Errno::get_last());
    }
    result
}

/// Call it if a change through `descriptor` has failed and set `errno`.
pub(crate) fn check_failed_change(descriptor: c_int) {
    let _errno = SavedErrno::save();
    let error = Errno::get_last();
    if is_outage_error(error) {
        with_descriptor_path(descriptor, |path| report_failed_write(descriptor, path, error));
    } else if !matches!(error.0, libc::EAGAIN | libc::EINTR)
        && kernel::read_status_flags(descriptor) & (libc::O_ACCMODE | libc::O_SYNC) == INPUT_FLAG
    {
        with_descriptor_path(descriptor, |path| report_path(CallKind::ChangeInput, 0, path));
    }
}

/// Returns the `result` of a sync, which can be the error of an earlier write.
pub(crate) fn check_sync_result(descriptor: c_int, result: c_int) -> c_int {
    if result != 0 && is_outage_error(Errno::get_last()) {
        check_failed_change(descriptor);
    }
    result
}

/// Returns `result`, that of a write to `descriptor`. Any other error of a copy can be its source's.
pub(crate) fn report_full_disk<T: Default + PartialOrd>(descriptor: c_int, result: T) -> T {
    if result < T::default() && is_disk_full() {
        check_failed_change(descriptor);
    }
    result
}

/// Call it after a write that has stored only some of its bytes, and may have left `errno` unchanged.
pub(crate) fn check_short_write(descriptor: c_int) {
    let _errno = SavedErrno::save();
    if kernel::read_file_system(descriptor)
        .is_ok_and(|space| space.f_blocks > 0 && space.f_bavail == 0)
    {
        with_descriptor_path(descriptor, |path| {
            report_failed_write(descriptor, path, Errno(ENOSPC))
        });
    }
}
