//! File locks, as `/proc/self/fdinfo` lists them for a description.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use rustix::fs::FlockOperation;
use serde::{Deserialize, Serialize};

use super::OpenDescriptor;
use crate::error::{Obstacle, check_result};

/// The byte whose lock announces that a rank has saved the file's content.
const MARKER_OFFSET: i64 = i64::MAX - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum LockKind {
    Flock,
    Posix,
    OpenFileDescription,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lock {
    kind: LockKind,
    pub is_exclusive: bool,
    start: i64,
    /// 0 if the lock has no end.
    length: i64,
}

/// Parses a line such as `1: POSIX  ADVISORY  WRITE 42 08:01:1234 0 EOF`.
fn parse_lock(line: &str) -> Option<Lock> {
    let [_, kind, _, mode, _, _, start, end] = line.split_whitespace().collect::<Vec<_>>()[..]
    else {
        return None;
    };
    let kind = match kind {
        "FLOCK" => LockKind::Flock,
        "POSIX" => LockKind::Posix,
        "OFDLCK" => LockKind::OpenFileDescription,
        _ => return None,
    };
    let start = start.parse().ok()?;
    let length = if end == "EOF" { 0 } else { end.parse::<i64>().ok()? - start + 1 };
    Some(Lock { kind, is_exclusive: mode == "WRITE", start, length })
}

pub fn capture_locks(descriptor: &OpenDescriptor) -> Result<Vec<Lock>, Obstacle> {
    let locks = descriptor.details.list_values("lock").map(parse_lock);
    let locks = locks.filter(|lock| lock.as_ref().is_none_or(|lock| lock.start != MARKER_OFFSET));
    locks.collect::<Option<_>>().ok_or_else(|| descriptor.refuse("which has a lease"))
}

/// Refuses an exclusive lock on an inode that a restore opens again: a paused rank of an earlier
/// generation can still hold it then.
pub fn check_shared(descriptor: &OpenDescriptor, locks: &[&Lock]) -> Result<(), Obstacle> {
    if locks.iter().any(|lock| lock.is_exclusive) {
        return Err(
            descriptor.refuse("with an exclusive lock on a file that the job does not write")
        );
    }
    Ok(())
}

pub fn restore_locks(descriptor: BorrowedFd<'_>, locks: &[Lock]) -> io::Result<()> {
    locks.iter().try_for_each(|lock| match (lock.kind, lock.is_exclusive) {
        (LockKind::Flock, true) => {
            Ok(rustix::fs::flock(descriptor, FlockOperation::NonBlockingLockExclusive)?)
        }
        (LockKind::Flock, false) => {
            Ok(rustix::fs::flock(descriptor, FlockOperation::NonBlockingLockShared)?)
        }
        (LockKind::Posix, _) => lock.run_command(descriptor, libc::F_SETLK).map(drop),
        (LockKind::OpenFileDescription, _) => {
            lock.run_command(descriptor, libc::F_OFD_SETLK).map(drop)
        }
    })
}

/// Returns whether another rank holds this file too, and this `descriptor` can write it. Each rank locks the marker
/// before it tests it, so at least one of two notices the other. The lock lasts until the close.
pub fn has_other_holder(descriptor: &OpenDescriptor, locks: &[&Lock]) -> bool {
    let create_marker = |is_exclusive| Lock {
        kind: LockKind::Posix,
        is_exclusive,
        start: MARKER_OFFSET,
        length: 1,
    };
    // The program's own lock without an end already covers the marker.
    if locks.iter().all(|lock| lock.length != 0 || lock.kind == LockKind::Flock) {
        let _ = create_marker(!descriptor.is_readable()).run_command(descriptor, libc::F_SETLK);
    }
    let conflict = create_marker(true).run_command(descriptor, libc::F_GETLK);
    // The process id is -1 for the lock of a description, which can be the program's own.
    conflict.is_ok_and(|conflict| {
        descriptor.is_writable()
            && conflict.l_type != libc::F_UNLCK as i16
            && conflict.l_pid != -1
            && conflict.l_pid != rustix::process::getpid().as_raw_pid()
    })
}

impl Lock {
    fn run_command(&self, descriptor: impl AsFd, command: i32) -> io::Result<libc::flock> {
        let mut request = libc::flock {
            l_type: if self.is_exclusive { libc::F_WRLCK } else { libc::F_RDLCK } as i16,
            l_whence: libc::SEEK_SET as i16,
            l_start: self.start,
            l_len: self.length,
            l_pid: 0,
        };
        // SAFETY: the lock commands access only `request`.
        check_result(unsafe {
            libc::fcntl(descriptor.as_fd().as_raw_fd(), command, &mut request)
        })?;
        Ok(request)
    }
}
