//! The locks that an agent holds on behalf of its processes.

use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;

use respare_output_client::file_lock::{Lock, LockKind};
use rustix::fs::{FlockOperation, flock};

/// Who holds a conflicting lock. An agent locks one file for each known holder, in this order, and unlocks
/// them in reverse. The first conflict therefore tells the kind of its holder.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holder {
    /// An agent of this generation, whose process may have just closed the file.
    CurrentAgent,
    /// An agent of an earlier generation, which is paused or whose host has crashed, or one whose rank has exited.
    FencedAgent,
    OtherProcess,
    /// The call has failed, so there can be any.
    Unknown,
}

struct LockedFile {
    file: File,
    /// They can overlap, with equal types.
    locks: Vec<Lock>,
}

fn get_range(lock: &Lock) -> Range<u64> {
    lock.start..if lock.length == 0 { u64::MAX } else { lock.start + lock.length }
}

/// Returns whether `lock` rules out any other holder.
fn is_sole_lock(lock: &Lock) -> bool {
    lock.is_exclusive && get_range(lock) == (0..u64::MAX)
}

fn restrict_lock(lock: Lock, Range { start, end }: Range<u64>) -> Lock {
    Lock { start, length: if end == u64::MAX { 0 } else { end - start }, ..lock }
}

fn is_flock(lock: &Lock) -> bool {
    lock.kind == LockKind::Flock
}

impl LockedFile {
    /// Fails with `holder` on a conflict. A file that supports no such lock has no other holder either.
    fn acquire_lock(&mut self, lock: Lock, holder: Holder) -> Result<(), Holder> {
        if self.locks.contains(&lock) {
            return Ok(());
        }
        let result = match (lock.kind, lock.is_exclusive) {
            (LockKind::Flock, true) => {
                flock(&self.file, FlockOperation::NonBlockingLockExclusive).map_err(io::Error::from)
            }
            (LockKind::Flock, false) => {
                flock(&self.file, FlockOperation::NonBlockingLockShared).map_err(io::Error::from)
            }
            _ => lock.run_command(&self.file, libc::F_OFD_SETLK).map(drop),
        };
        // Even a conversion that fails releases the previous `flock`.
        self.locks.retain(|previous| !(is_flock(previous) && is_flock(&lock)));
        match result.map_err(|error| error.raw_os_error()) {
            // `EBADF` means that the user may not write the file, so the program could not lock it either.
            Ok(()) | Err(Some(libc::ENOSYS | libc::EOPNOTSUPP | libc::EBADF)) => {
                self.locks.push(lock);
                Ok(())
            }
            Err(Some(libc::EAGAIN | libc::EACCES)) => Err(holder),
            Err(_) => Err(Holder::Unknown),
        }
    }

    /// Closing the file releases a lock for which this fails.
    fn release_lock(&self, lock: Lock) {
        match lock.kind {
            LockKind::Flock => drop(flock(&self.file, FlockOperation::Unlock)),
            _ => drop(lock.run_command_with_type(&self.file, libc::F_OFD_SETLK, libc::F_UNLCK)),
        }
    }

    /// Releases or downgrades all that exceeds `required_locks`.
    fn retain_locks(&mut self, required_locks: &[Lock]) {
        for held in std::mem::take(&mut self.locks) {
            let required = required_locks.iter().filter(|lock| is_flock(lock) == is_flock(&held));
            let range = get_range(&held);
            let bounds = required.clone().map(get_range).flat_map(|other| [other.start, other.end]);
            let mut bounds = Vec::from_iter(
                bounds.filter(|bound| range.contains(bound)).chain([range.start, range.end]),
            );
            bounds.sort();
            bounds.dedup();
            for (&start, &end) in bounds.iter().zip(&bounds[1..]) {
                let part = restrict_lock(held, start..end);
                let covering = required.clone().filter(|lock| get_range(lock).contains(&start));
                match covering.map(|lock| lock.is_exclusive).max() {
                    None => self.release_lock(part),
                    Some(false) if held.is_exclusive => {
                        let _ = self
                            .acquire_lock(Lock { is_exclusive: false, ..part }, Holder::Unknown);
                    }
                    Some(_) if self.locks.contains(&part) => {}
                    Some(_) => self.locks.push(part),
                }
            }
        }
    }
}

pub struct Proxy {
    /// One for each known [`Holder`]. An unpublished directory lacks the last.
    files: Vec<LockedFile>,
    pub published_inode: Option<u64>,
    /// A predecessor's record locks, which stay until every local rank has taken its own again.
    pub adopted_locks: Vec<Lock>,
}

impl Proxy {
    pub fn new(files: impl Iterator<Item = File>, published_inode: Option<u64>) -> Self {
        Self {
            files: files.map(|file| LockedFile { file, locks: Vec::new() }).collect(),
            published_inode,
            adopted_locks: Vec::new(),
        }
    }

    pub fn acquire_lock(&mut self, lock: Lock) -> Result<(), Holder> {
        let holders = [Holder::CurrentAgent, Holder::FencedAgent, Holder::OtherProcess];
        let mut files = self.files.iter_mut().zip(holders);
        let result = files.try_for_each(|(file, holder)| file.acquire_lock(lock, holder));
        // A fenced agent rules out another holder only within its own range.
        if result == Err(Holder::FencedAgent)
            && !is_flock(&lock)
            && let Some(conflict) = self.test_lock(Holder::FencedAgent, lock)
        {
            let (start, length) = (conflict.l_start as u64, conflict.l_len as u64);
            let (own, fenced) = (get_range(&lock), get_range(&Lock { start, length, ..lock }));
            for range in [own.start..fenced.start, fenced.end..own.end] {
                if !range.is_empty()
                    && let result @ Err(Holder::OtherProcess | Holder::Unknown) =
                        self.acquire_lock(restrict_lock(lock, range))
                {
                    return result;
                }
            }
        }
        result
    }

    pub fn retain_locks(&mut self, required_locks: &[Lock]) {
        let outside_locks = [required_locks, &self.adopted_locks].concat();
        let (own_file, files) = self.files.split_at_mut(Holder::FencedAgent as usize);
        files.iter_mut().rev().for_each(|file| file.retain_locks(&outside_locks));
        own_file.iter_mut().for_each(|file| file.retain_locks(required_locks));
    }

    /// Makes this proxy a [`Holder::FencedAgent`], which excludes only the processes outside the job.
    pub fn release_within_job(&mut self) {
        self.files[Holder::CurrentAgent as usize].retain_locks(&[]);
    }

    /// Keeps only the locks that rule out another holder: the exclusive ones of the whole published file.
    /// The job's processes are granted any lock that conflicts with a [`Holder::FencedAgent`].
    pub fn retain_whole_file_locks(&mut self) {
        self.adopted_locks.clear();
        let published = self.files.get(Holder::OtherProcess as usize);
        let mut locks = published.map_or(Vec::new(), |file| file.locks.clone());
        locks.retain(is_sole_lock);
        self.retain_locks(&locks);
    }

    /// Returns the status of the published file, if this proxy has an exclusive lock of all of it.
    pub fn inspect_locked_file(&self) -> Option<Metadata> {
        let published = self.files.get(Holder::OtherProcess as usize)?;
        published.locks.iter().find(|lock| is_sole_lock(lock))?;
        published.file.metadata().ok()
    }

    pub fn has_published_lock(&self) -> bool {
        self.files.get(Holder::OtherProcess as usize).is_some_and(|file| !file.locks.is_empty())
    }

    /// Takes the open files of `predecessor`, an earlier generation's proxy of the same published file.
    pub fn adopt_locks(&mut self, mut predecessor: Self) {
        let start = Holder::FencedAgent as usize;
        self.files.splice(start.., predecessor.files.drain(start..));
        let locks = self.files[Holder::OtherProcess as usize].locks.iter();
        self.adopted_locks = locks.filter(|lock| !is_flock(lock)).copied().collect();
    }

    fn test_lock(&self, holder: Holder, lock: Lock) -> Option<libc::flock> {
        let result = lock.run_command(&self.files.get(holder as usize)?.file, libc::F_OFD_GETLK);
        result.ok().filter(|conflict| i32::from(conflict.l_type) != libc::F_UNLCK)
    }

    /// Returns a record lock of a [`Holder::OtherProcess`] that conflicts with `lock`.
    pub fn find_conflict(&self, lock: Lock) -> Option<libc::flock> {
        let test_lock = |holder| self.test_lock(holder, lock);
        // An agent can release both of its locks between the first two tests.
        test_lock(Holder::OtherProcess).filter(|_| test_lock(Holder::FencedAgent).is_none())?;
        test_lock(Holder::OtherProcess)
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.adopted_locks.clear();
        self.retain_locks(&[]);
    }
}
