//! With regions, the job's stdin can be a file. An open of `/dev/stdin` must still continue at its position, as it
//! does for the pipe of `mpiexec`, so it returns a duplicate.

use core::ffi::{CStr, c_int};
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicI32, AtomicI64};

use libc::{SEEK_CUR, STDIN_FILENO};
use respare_interpose::{SavedErrno, export, get_variable, parse_number};

use crate::file_locks::replace_locked_descriptor;
use crate::kernel;
use crate::process_links::split_own_link;

/// While descriptor 0 has this position, no buffer of this process holds unread bytes of it.
static UNBUFFERED_POSITION: AtomicI64 = AtomicI64::new(0);
/// The open duplicate that has started at that position, or -1.
static DUPLICATE: AtomicI32 = AtomicI32::new(-1);

fn read_position() -> i64 {
    kernel::seek_descriptor(STDIN_FILENO, 0, SEEK_CUR)
}

/// Call it when the process starts, and when it has closed the only descriptor through which it has read.
pub(crate) fn record_position() {
    let _errno = SavedErrno::save();
    UNBUFFERED_POSITION.store(read_position().max(0), Relaxed);
}

/// `RESPARE_STDIN` is `IDENTITY_VARIABLE` in `stdin.rs` of `respare-output-client`.
fn is_stdin_file(descriptor: c_int) -> bool {
    let Some(identity) = get_variable(c"RESPARE_STDIN") else { return false };
    let (device, rest) = parse_number(identity.to_bytes(), 10);
    let (inode, _) = parse_number(rest.get(1..).unwrap_or_default(), 10);
    kernel::read_status(descriptor).is_ok_and(|status| {
        kernel::has_type(status.st_mode, libc::S_IFREG)
            && (status.st_dev, status.st_ino) == (device, inode)
    })
}

/// Makes `descriptor`, the result of an open of `path`, a duplicate of the job's stdin if `path` is a link to that.
pub(super) fn share_position(descriptor: c_int, path: &CStr) -> bool {
    let link = if path == c"/dev/stdin" { Some((STDIN_FILENO, c"")) } else { split_own_link(path) };
    let Some((source @ 0.., _)) = link.filter(|(_, rest)| rest.is_empty()) else { return false };
    let _errno = SavedErrno::save();
    let is_shared = descriptor >= 0
        && descriptor != source
        && is_stdin_file(source)
        && replace_locked_descriptor(descriptor, source).is_ok();
    if is_shared && read_position() == UNBUFFERED_POSITION.load(Relaxed) {
        DUPLICATE.store(descriptor, Relaxed);
    }
    is_shared
}

/// Returns the result of `close`, which closes `descriptor`.
pub(super) fn track_close(descriptor: c_int, close: impl FnOnce() -> c_int) -> c_int {
    let is_duplicate =
        descriptor >= 0 && DUPLICATE.compare_exchange(descriptor, -1, Relaxed, Relaxed).is_ok();
    let result = close();
    if is_duplicate {
        record_position();
    }
    result
}

export! {
    fn respare_staging_get_unbuffered_position() -> i64 = UNBUFFERED_POSITION.load(Relaxed);
}
