//! With regions, the job's stdin can be a file. An open of `/dev/stdin` must still continue at its position, as it
//! does for the pipe of `mpiexec`, so it returns a duplicate.

use core::ffi::{CStr, c_int};
use core::sync::atomic::Ordering::Relaxed;

use libc::STDIN_FILENO;
use respare_interpose::{SavedErrno, export, get_variable, parse_number};

use crate::file_locks::replace_locked_descriptor;
use crate::kernel::{self, OwnedDescriptor};
use crate::process_links::parse_descriptor_link;
use crate::reads::HAS_USED_STDIN;

pub(super) fn note_duplicate(descriptor: c_int) {
    if descriptor == STDIN_FILENO {
        HAS_USED_STDIN.store(true, Relaxed);
    }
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

/// Returns the descriptor of the job's stdin whose link `path` is.
fn find_linked_stdin(path: &CStr) -> Option<c_int> {
    parse_descriptor_link(path).filter(|&source| is_stdin_file(source))
}

/// Makes `descriptor`, the result of an open of `path`, a duplicate of the job's stdin if `path` is a link to that.
pub(super) fn share_position(descriptor: c_int, path: &CStr) -> bool {
    let _errno = SavedErrno::save();
    descriptor >= 0
        && find_linked_stdin(path).is_some_and(|source| {
            descriptor != source && replace_locked_descriptor(descriptor, source).is_ok()
        })
}

/// Returns the result of `reopen`, which replaces `descriptor` by an open of `path`. If that is the descriptor's own
/// link to the job's stdin, it keeps its position.
pub(crate) fn keep_position<T>(descriptor: c_int, path: &CStr, reopen: impl FnOnce() -> T) -> T {
    let errno = SavedErrno::save();
    let duplicate = (find_linked_stdin(path) == Some(descriptor)).then(|| {
        // SAFETY: the call takes no pointer.
        OwnedDescriptor::from_result(unsafe {
            call_unstaged!(libc::SYS_fcntl, descriptor, libc::F_DUPFD_CLOEXEC, 0)
        })
    });
    drop(errno);
    let result = reopen();
    let _errno = SavedErrno::save();
    // A failed `freopen` has closed the descriptor.
    if let Some(Ok(duplicate)) = duplicate
        && is_stdin_file(descriptor)
    {
        let _ = replace_locked_descriptor(descriptor, duplicate.get_number());
    }
    result
}

export! {
    // Returns whether a buffer of this process can hold bytes of descriptor 0.
    fn respare_staging_has_read_stdin() -> c_int = HAS_USED_STDIN.load(Relaxed).into();
}
