//! Saves and restores the file locks of a description.

use std::io;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

pub use respare_output_client::file_lock::Lock;
use respare_output_client::file_lock::LockKind;
use rustix::fs::FlockOperation;

use super::OpenDescriptor;
use crate::error::Obstacle;

/// The byte whose lock announces that a rank has saved the file's content.
const MARKER_OFFSET: u64 = i64::MAX as u64 - 1;
/// A killed process of the previous generation has this long to release a lock.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub fn capture_locks(descriptor: &OpenDescriptor) -> Result<Vec<Lock>, Obstacle> {
    let locks = descriptor.details.list_values("lock").map(Lock::parse);
    let locks = locks.filter(|lock| lock.as_ref().is_none_or(|lock| lock.start != MARKER_OFFSET));
    locks.collect::<Option<_>>().ok_or_else(|| descriptor.refuse("which has a lease"))
}

/// Refuses an exclusive lock on an inode that a restore opens again: a paused rank of an earlier
/// generation can still hold it then. A wrapper script's lock is accepted, and its restore then fails.
pub fn check_shared(group: &[&OpenDescriptor], locks: &[&Lock]) -> Result<(), Obstacle> {
    if let Some(descriptor) = group.iter().find(|it| !it.is_of_member())
        && locks.iter().any(|lock| lock.is_exclusive)
    {
        return Err(
            descriptor.refuse("with an exclusive lock on a file that the job does not write")
        );
    }
    Ok(())
}

pub fn restore_locks(descriptor: BorrowedFd<'_>, locks: &[Lock]) -> io::Result<()> {
    let started_at = Instant::now();
    for lock in locks {
        while let Err(error) = take_lock(descriptor, lock) {
            if error.kind() != io::ErrorKind::WouldBlock || started_at.elapsed() > RELEASE_TIMEOUT {
                return Err(error);
            }
            std::thread::sleep(RELEASE_POLL_INTERVAL);
        }
    }
    Ok(())
}

fn take_lock(descriptor: BorrowedFd<'_>, lock: &Lock) -> io::Result<()> {
    match (lock.kind, lock.is_exclusive) {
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
    }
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
