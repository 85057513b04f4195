//! A network file system can report a failed write only when its descriptor is closed. The kernel
//! discards that error if it closes the descriptor itself, so a duplicate is closed first.

use core::ffi::{c_int, c_long};
use core::sync::atomic::AtomicI64;
use core::sync::atomic::Ordering::SeqCst;

use libc::{O_ACCMODE, O_RDONLY};
use respare_interpose::{SavedErrno, get_errno};

use crate::call_state::ActiveCall;
use crate::descriptors::visit_descriptors;
use crate::environment::has_agent;
use crate::failures::check_write_result;
use crate::filter::call_with_large_stack;
use crate::kernel;
use crate::locations::is_in_staging;
use crate::system_calls::call_kernel_directly;

/// The process that has run this library's destructor, or 0. A child of `vfork` shares the value.
static EXITING_PROCESS_ID: AtomicI64 = AtomicI64::new(0);

fn is_writer(descriptor: c_int) -> bool {
    let flags = kernel::read_status_flags(descriptor);
    flags >= 0 && flags & O_ACCMODE != O_RDONLY
}

/// Returns whether `descriptor` is open for writing to a working copy.
pub(crate) fn is_staged_writer(descriptor: c_int) -> bool {
    let _errno = SavedErrno::save();
    has_agent() && is_writer(descriptor) && is_in_staging(descriptor)
}

/// Returns whether any process may hold a POSIX lock on the file of `descriptor`. Unlike `F_GETLK`, this query
/// also finds the caller's own, which can be from before its `exec`.
fn may_be_locked(descriptor: c_int) -> bool {
    let mut lock = libc::flock {
        l_type: libc::F_WRLCK as _,
        l_whence: libc::SEEK_SET as _,
        l_start: 0,
        l_len: 0,
        l_pid: 0,
    };
    let arguments = pack_arguments!(descriptor, libc::F_OFD_GETLK, &raw mut lock);
    // SAFETY: the call accesses only `lock`.
    match unsafe { call_kernel_directly(libc::SYS_fcntl, &arguments) } {
        0 => c_int::from(lock.l_type) != libc::F_UNLCK,
        _ => !matches!(get_errno(), libc::ENOSYS | libc::EOPNOTSUPP),
    }
}

#[inline(never)]
fn check_descriptor(descriptor: c_int) {
    if !is_staged_writer(descriptor) {
        return;
    }
    // The lower half's `syscall` would move the duplicate to another number, and discard the error.
    // SAFETY: the calls take no pointers, and close only the new descriptor.
    let call = |number, arguments| unsafe { call_kernel_directly(number, &arguments) };
    // Any close releases the POSIX locks of the process on that file, which it can still need.
    let duplicate = match may_be_locked(descriptor) {
        true => -1,
        false => call(libc::SYS_fcntl, pack_arguments!(descriptor, libc::F_DUPFD_CLOEXEC)),
    };
    let result = match duplicate {
        // A sync returns the error too, but takes longer.
        ..0 => call(libc::SYS_fdatasync, pack_arguments!(descriptor)),
        duplicate => call(libc::SYS_close, pack_arguments!(duplicate)),
    };
    check_write_result(descriptor, result as c_int);
}

/// The caller can be a signal handler with a small stack, or the child of `posix_spawn`.
pub(crate) fn run_check(check: &dyn Fn()) {
    let _call = ActiveCall::begin();
    call_with_large_stack(check).unwrap_or_else(|_| check());
}

/// Call it before `descriptor` is closed in a way that returns no error.
pub(crate) fn check_deferred_error(descriptor: c_int) {
    let _errno = SavedErrno::save();
    if has_agent() && is_writer(descriptor) {
        run_check(&|| check_descriptor(descriptor));
    }
}

/// Applies [`check_deferred_error`] to each descriptor that `is_closed` selects.
pub(crate) fn check_deferred_errors(is_closed: impl Fn(c_int) -> bool) {
    let _errno = SavedErrno::save();
    if has_agent() {
        run_check(&|| {
            visit_descriptors(|descriptor| {
                if is_closed(descriptor) {
                    check_descriptor(descriptor);
                }
            })
        });
    }
}

fn read_process_id() -> c_long {
    // SAFETY: the call ignores its arguments.
    unsafe { call_unstaged!(libc::SYS_getpid, 0) }
}

/// Call it from this library's destructor. Other destructors follow, and glibc's flush of the streams.
pub(crate) fn begin_exit() {
    EXITING_PROCESS_ID.store(read_process_id(), SeqCst);
    check_deferred_errors(|_| true);
}

/// Call it after each write to `descriptor`, which can be the last one after [`begin_exit`].
pub(crate) fn check_write_during_exit(descriptor: c_int) {
    let process_id = EXITING_PROCESS_ID.load(SeqCst);
    if process_id != 0 && process_id == read_process_id() {
        check_deferred_error(descriptor);
    }
}
