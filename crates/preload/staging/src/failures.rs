//! Reports failed calls on files. For a staged file on a full or failing file system the job rolls
//! back, since the program may ignore the error. For a change of a protected input it ends.

use core::ffi::{CStr, c_int};
use core::ops::Range;

use libc::{EDQUOT, EHOSTDOWN, EIO, ENOSPC, ENOTCONN, ESHUTDOWN, ESTALE, ETIMEDOUT};
use respare_interpose::{Errno, ReturnValue, SavedErrno, get_errno, parse_number, set_errno};

use crate::agent::{CallKind, PathCall};
use crate::buffers::allocate_path;
use crate::call_state::ActiveCall;
use crate::deferred_errors::run_check;
use crate::descriptors::{INPUT_FLAG, report_path};
use crate::environment::{LAUNCH_DIRECTORY, has_agent};
use crate::kernel;
use crate::locations::{is_in_protected_directory, is_staging_path, split_staging_path};

/// As in staging's `call_errors.rs`.
const PREALLOCATION_FLAG: c_int = 1 << 30;

/// The errors of `OutputError::is_outage`.
fn is_outage_error(error: Errno) -> bool {
    matches!(error.0, ENOSPC | EDQUOT | EIO | ESTALE | ETIMEDOUT | ENOTCONN | ESHUTDOWN | EHOSTDOWN)
        || error.0 == libc::EACCES && is_launch_directory_refused()
}

/// An NFS 4 server that does not export a file system refuses even `statfs`, which needs no permission.
#[inline(never)]
fn is_launch_directory_refused() -> bool {
    let _errno = SavedErrno::save();
    let mut path = allocate_path();
    path.append_text(LAUNCH_DIRECTORY.get_bytes()).is_ok()
        && kernel::read_path_file_system(path.as_c_str()).err() == Some(Errno(libc::EACCES))
}

/// Returns whether `descriptor` is stale or closed, while `launch_directory` works. Another host has
/// then removed the file, which gives `ESTALE` in a plain run too.
#[inline(never)]
fn is_only_file_stale(descriptor: c_int, launch_directory: &[u8]) -> bool {
    let mut path = allocate_path();
    kernel::read_file_system(descriptor).is_err()
        && path.append_text(launch_directory).is_ok()
        && kernel::read_path_file_system(path.as_c_str()).is_ok()
}

/// No other host has removed a file that still has its name.
fn has_name(path: &CStr, inode: Option<u64>) -> bool {
    kernel::read_path_status(path).is_ok_and(|status| Some(status.st_ino) == inode)
}

fn report_failed_write(descriptor: c_int, path: &CStr, error: Errno) {
    let read_inode = || {
        kernel::read_cached_status(descriptor, libc::STATX_INO).ok().map(|status| status.stx_ino)
    };
    if let Some((launch_directory, _)) = split_staging_path(path.to_bytes())
        && !(error.0 == ESTALE
            && is_only_file_stale(descriptor, launch_directory)
            && !has_name(path, read_inode()))
    {
        report_path(CallKind::ReportFailedWrite, error.0, path);
    }
}

#[inline(never)]
fn with_descriptor_path(descriptor: c_int, report: impl FnOnce(&CStr)) {
    let mut path = allocate_path();
    kernel::read_descriptor_path(descriptor, &mut path);
    report(path.as_c_str());
}

/// Call it if a close has failed. The file had `path`, and `inode` unless it was stale already.
pub(crate) fn check_failed_close(path: &CStr, inode: Option<u64>, error: Errno) {
    let _errno = SavedErrno::save();
    if error.0 == ESTALE && is_staging_path(path.to_bytes()) && has_name(path, inode) {
        report_path(CallKind::ReportFailedWrite, error.0, path);
    } else if is_outage_error(error) {
        report_failed_write(-1, path, error);
    }
}

/// Call it if an `msync` of `range` has failed and set `errno`. The kernel returns the error of a write-back
/// only once, so no later call would.
#[cold]
pub(crate) fn check_failed_sync(range: Range<u64>) {
    let _errno = SavedErrno::save();
    let error = Errno::get_last();
    if !has_agent() || !is_outage_error(error) {
        return;
    }
    // An image cannot hold the directory's descriptor.
    let _call = ActiveCall::begin();
    let (mut link, mut path) = (allocate_path(), allocate_path());
    // Each name is the address range of a mapping.
    kernel::visit_names(c"/proc/self/map_files", |name| {
        let (start, rest) = parse_number(name, 16);
        let (end, _) = parse_number(rest.get(1..).unwrap_or_default(), 16);
        link.clear();
        if start < range.end
            && range.start < end
            && link.append_text(b"/proc/self/map_files/").is_ok()
            && link.append_text(name).is_ok()
            && kernel::read_link(link.as_c_str(), &mut path).is_ok()
        {
            let inode = kernel::read_path_status(path.as_c_str()).ok().map(|status| status.st_ino);
            check_failed_close(path.as_c_str(), inode, error);
        }
    });
}

/// Returns the result of `proceed`, which makes `call`. `actual_path` is the path that the agent has
/// put in place of the program's, if any: a working copy, a published file or an input.
pub(crate) fn check_path_call<T: ReturnValue>(
    call: PathCall,
    actual_path: Option<&CStr>,
    proceed: impl FnOnce() -> T,
) -> T {
    // `pathconf` returns -1 without an error, and leaves `errno` unchanged.
    let previous_errno = get_errno();
    set_errno(0);
    let result = proceed();
    if get_errno() == 0 {
        set_errno(previous_errno);
    } else if let Some(path) = actual_path.filter(|_| result == T::FAILURE) {
        report_failed_call(call, path);
    }
    result
}

/// The kernel repeats a lookup after `ESTALE`, so a file that another host has removed gives `ENOENT`.
#[cold]
#[inline(never)]
fn report_failed_call(call: PathCall, path: &CStr) {
    let _errno = SavedErrno::save();
    let error = Errno::get_last();
    // `inotify_add_watch` has its own meaning for `ENOSPC`, and a temporary directory can be full.
    let is_ordinary =
        matches!(error.0, ENOSPC | EDQUOT) && (call.is_read() || !is_staging_path(path.to_bytes()));
    if is_outage_error(error) && !is_ordinary {
        report_path(CallKind::ReportFailedWrite, error.0, path);
    }
}

/// Call it if an `execve` of `path` has failed and set `errno`. A search of `PATH` continues after an outage of
/// another directory, so only a working copy, a published file or an input is reported.
#[cold]
pub(crate) fn check_failed_start(path: &CStr) {
    let _errno = SavedErrno::save();
    let error = Errno::get_last();
    let check = || {
        let mut full_path = allocate_path();
        if is_outage_error(error)
            && (path.to_bytes().starts_with(b"/")
                || kernel::read_link(c"/proc/self/cwd", &mut full_path).is_ok()
                    && full_path.append_text(b"/").is_ok())
            && full_path.append_text(path.to_bytes()).is_ok()
            && (is_staging_path(&full_path) || is_in_protected_directory(&full_path))
        {
            report_path(CallKind::ReportFailedWrite, error.0, full_path.as_c_str());
        }
    };
    if has_agent() && error.0 != libc::ENOENT {
        run_check(&check);
    }
}

fn is_protected_input(descriptor: c_int) -> bool {
    kernel::read_status_flags(descriptor) & (libc::O_ACCMODE | libc::O_SYNC) == INPUT_FLAG
}

/// Call it if a change through `descriptor` has failed and set `errno`.
pub(crate) fn check_failed_change(descriptor: c_int) {
    let _errno = SavedErrno::save();
    let error = Errno::get_last();
    if is_outage_error(error) {
        with_descriptor_path(descriptor, |path| report_failed_write(descriptor, path, error));
    } else if !matches!(error.0, libc::EAGAIN | libc::EINTR) && is_protected_input(descriptor) {
        with_descriptor_path(descriptor, |path| report_path(CallKind::ChangeInput, 0, path));
    }
}

/// Returns `result`, that of a write, a copy, or a sync of `descriptor`. The error of a copy can be its
/// source's, so only an outage is reported.
pub(crate) fn check_write_result<T: ReturnValue>(descriptor: c_int, result: T) -> T {
    if result == T::FAILURE && is_outage_error(Errno::get_last()) {
        check_failed_change(descriptor);
    }
    result
}

/// Returns `result`, that of an `fstat` or a seek of `descriptor`. As for a path, an outage is reported for a
/// working copy, a published file or an input.
pub(crate) fn check_status_result<T: ReturnValue>(descriptor: c_int, result: T) -> T {
    if result == T::FAILURE && is_outage_error(Errno::get_last()) {
        let _errno = SavedErrno::save();
        let error = Errno::get_last();
        with_descriptor_path(descriptor, |path| {
            if is_staging_path(path.to_bytes()) {
                report_failed_write(descriptor, path, error);
            } else if (is_in_protected_directory(path.to_bytes()) || is_protected_input(descriptor))
                && !(error.0 == ESTALE
                    && is_only_file_stale(descriptor, LAUNCH_DIRECTORY.get_bytes()))
            {
                report_path(CallKind::ReportFailedWrite, error.0, path);
            }
        });
    }
    result
}

/// Call it after a preallocation for `descriptor` has ended with `error`, which can be 0.
pub(crate) fn check_preallocation(descriptor: c_int, error: Errno) {
    let _errno = SavedErrno::save();
    let is_full = || {
        let space = kernel::read_file_system(descriptor);
        space.is_ok_and(|space| space.f_blocks > 0 && space.f_bavail == 0)
    };
    if is_outage_error(error) {
        // It can ask for more than a disk that is not full has, and the program can then do without.
        let may_be_probe = matches!(error.0, ENOSPC | EDQUOT) && !is_full();
        let error = Errno(error.0 | if may_be_probe { PREALLOCATION_FLAG } else { 0 });
        with_descriptor_path(descriptor, |path| report_failed_write(descriptor, path, error));
    }
}
