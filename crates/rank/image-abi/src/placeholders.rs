//! Descriptors that only occupy their numbers. These functions do not call libc, in which the lower
//! half records its descriptors.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};

use crate::system_call::{check_result, invoke};

/// The numbers that `MPI_Init` gets, since a restore runs it before it knows the application's.
/// They end at `FD_SETSIZE`, so that MPI can pass them to `select`.
pub const RESERVED_NUMBERS: Range<RawFd> = 896..1024;

pub fn open_placeholder() -> io::Result<OwnedFd> {
    let arguments = [c"/".as_ptr() as usize, (libc::O_PATH | libc::O_CLOEXEC) as usize];
    // SAFETY: the path is terminated, and a successful call returns a new descriptor.
    unsafe { Ok(OwnedFd::from_raw_fd(check_result(invoke(libc::SYS_open, arguments))? as RawFd)) }
}

/// Returns the lowest free number from `minimum` on as a duplicate.
pub fn duplicate_descriptor(source: impl AsFd, minimum: RawFd) -> io::Result<OwnedFd> {
    let arguments = [source.as_fd().as_raw_fd(), libc::F_DUPFD_CLOEXEC, minimum];
    // SAFETY: a successful call returns a new descriptor.
    unsafe {
        let result = invoke(libc::SYS_fcntl, arguments.map(|argument| argument as usize));
        Ok(OwnedFd::from_raw_fd(check_result(result)? as RawFd))
    }
}

/// Makes room for the reserved numbers and those just above, as far as the limit allows. Once a process has
/// a second thread, each doubling of its table waits for an RCU grace period.
pub fn grow_descriptor_table() {
    let Ok(source) = open_placeholder() else { return };
    let minimums = [RESERVED_NUMBERS.end, RESERVED_NUMBERS.start];
    let duplicate = minimums.into_iter().find_map(|it| duplicate_descriptor(&source, it).ok());
    duplicate.into_iter().chain([source]).for_each(close_placeholder);
}

fn close_placeholder(placeholder: OwnedFd) {
    // SAFETY: the descriptor has no other owner.
    unsafe { invoke(libc::SYS_close, [placeholder.into_raw_fd() as usize]) };
}

/// Puts a placeholder at each free number of `range`, and returns them.
pub fn fill_range(range: Range<RawFd>) -> io::Result<Vec<OwnedFd>> {
    let source = open_placeholder()?;
    let mut placeholders = Vec::new();
    let mut keep_placeholder = |placeholder: OwnedFd| {
        let is_in_range = range.contains(&placeholder.as_raw_fd());
        if is_in_range {
            placeholders.push(placeholder);
        } else {
            close_placeholder(placeholder);
        }
        is_in_range
    };
    while duplicate_descriptor(&source, range.start).is_ok_and(&mut keep_placeholder) {}
    keep_placeholder(source);
    Ok(placeholders)
}
