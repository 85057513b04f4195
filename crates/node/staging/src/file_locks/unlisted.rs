//! Remembers the `flock` calls that a FUSE server has granted, since the kernel does not list those locks.

use std::collections::BTreeMap;

use respare_output_client::file_lock::{Lock, LockKind};

use super::table::{FileId, ProcessDescriptor};

const KCMP_FILE: libc::c_int = 0;

fn is_same_description(left: ProcessDescriptor, right: ProcessDescriptor) -> bool {
    let (left_id, right_id) = (left.process_id, right.process_id);
    let [left_number, right_number] = [left.number, right.number].map(|it| it as libc::c_ulong);
    // SAFETY: the call accesses no memory.
    left == right
        || unsafe {
            libc::syscall(libc::SYS_kcmp, left_id, right_id, KCMP_FILE, left_number, right_number)
        } == 0
}

/// The locks of one file, by each descriptor of the open file description that holds one.
#[derive(Default)]
pub struct UnlistedLocks(BTreeMap<ProcessDescriptor, Lock>);

impl UnlistedLocks {
    /// Returns whether the kernel does not list the `flock` that `descriptor` has just been granted.
    pub fn is_unlisted(descriptor: ProcessDescriptor) -> bool {
        !descriptor.read_locks().iter().any(|lock| lock.kind == LockKind::Flock)
            // On other file systems, another thread has released it already.
            && rustix::fs::statfs(descriptor.get_link()).is_ok_and(|it| it.f_type == libc::FUSE_SUPER_MAGIC)
    }

    /// Records the lock of `descriptor`, and of its duplicates in `process_ids`.
    pub fn add_lock(
        &mut self,
        descriptor: ProcessDescriptor,
        is_exclusive: bool,
        process_ids: impl Iterator<Item = u32>,
    ) {
        let lock = Lock { kind: LockKind::Flock, is_exclusive, start: 0, length: 0 };
        let descriptors = process_ids.flat_map(ProcessDescriptor::list_staged);
        let duplicates = descriptors.filter(|&other| is_same_description(other, descriptor));
        self.0.extend(duplicates.map(|duplicate| (duplicate, lock)));
    }

    pub fn remove_lock(&mut self, descriptor: ProcessDescriptor) {
        self.0.retain(|&holder, _| !is_same_description(holder, descriptor));
    }

    /// Forgets the descriptors that no longer refer to `file_id`.
    pub fn remove_closed_descriptors(&mut self, file_id: FileId) {
        self.0.retain(|descriptor, _| descriptor.read_file_id() == Some(file_id));
    }

    /// Returns all locks of `descriptor`, also those that the kernel lists.
    pub fn read_locks(&self, descriptor: ProcessDescriptor) -> Vec<Lock> {
        descriptor.read_locks().into_iter().chain(self.0.get(&descriptor).copied()).collect()
    }
}
