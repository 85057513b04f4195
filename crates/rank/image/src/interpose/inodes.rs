//! Device and inode numbers. A restore opens another instance of each file that the job writes, but
//! libgfortran, HDF5 and SQLite recognize their open files by these numbers. So a file keeps them
//! while it is open, and no other file gets them.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{c_int, c_uint, c_void};
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Release};

use respare_image_abi::{FileId, InodeChange};

use super::read_adjusted;
use crate::CriticalSection;

/// It is added to an inode number that an open file had in an earlier generation.
const COLLISION_STEP: u64 = 1 << 56;

struct Translation {
    /// By the kernel's numbers.
    application_ids: BTreeMap<FileId, FileId>,
    /// The values of `application_ids`.
    taken_ids: BTreeSet<FileId>,
}

/// It is null before the first restore. Readers are in a critical section.
static TRANSLATION: AtomicPtr<Translation> = AtomicPtr::new(std::ptr::null_mut());

impl Translation {
    fn new(previous: Option<&Self>, changes: &[InodeChange]) -> Self {
        let translate_old = |id| previous.map_or(id, |previous| previous.translate_id(id));
        let pairs = changes.iter().map(|change| (change.new, translate_old(change.old)));
        let application_ids: BTreeMap<_, _> = pairs.collect();
        Self { taken_ids: application_ids.values().copied().collect(), application_ids }
    }

    fn translate_id(&self, mut id: FileId) -> FileId {
        if let Some(&application_id) = self.application_ids.get(&id) {
            return application_id;
        }
        while self.taken_ids.contains(&id) {
            id.1 = id.1.wrapping_add(COLLISION_STEP);
        }
        id
    }
}

/// The other threads must be suspended.
pub fn apply_changes(changes: &[InodeChange]) {
    let pointer = TRANSLATION.load(Acquire);
    // SAFETY: the pointer is from a box, and no reader is suspended while it uses it.
    let previous = (!pointer.is_null()).then(|| unsafe { Box::from_raw(pointer) });
    TRANSLATION
        .store(Box::into_raw(Box::new(Translation::new(previous.as_deref(), changes))), Release);
}

fn translate_id(id: FileId) -> FileId {
    let _section = CriticalSection::enter();
    // SAFETY: only a suspension frees the translation.
    unsafe { TRANSLATION.load(Acquire).as_ref() }.map_or(id, |table| table.translate_id(id))
}

/// Calls `read`, which fills `status` if it returns 0.
unsafe fn read_status(status: Status, read: impl Fn() -> c_int) -> c_int {
    read_adjusted(read, |result| {
        if result == 0 {
            // SAFETY: the call has filled the structure.
            let status = unsafe { &mut *status };
            (status.st_dev, status.st_ino) = translate_id((status.st_dev, status.st_ino));
        }
        result
    })
}

type Status = *mut libc::stat;
type Path = *const c_void;

macro_rules! interpose_status_functions {
    ($([$($name:ident)|+] $parameters:tt $arguments:tt, $status:ident;)*) => {$($(
        interpose! {
            fn $name $parameters -> c_int = |next| read_status($status, || next $arguments);
        }
    )+)*};
}

// Programs that were built with glibc before 2.33 call the functions with a version.
interpose_status_functions! {
    [stat | stat64 | lstat | lstat64] (path: Path, status: Status) (path, status), status;
    [fstat | fstat64] (file: c_int, status: Status) (file, status), status;
    [fstatat | fstatat64] (base: c_int, path: Path, status: Status, flags: c_int)
        (base, path, status, flags), status;
    [__xstat | __xstat64 | __lxstat | __lxstat64] (version: c_int, path: Path, status: Status)
        (version, path, status), status;
    [__fxstat | __fxstat64] (version: c_int, file: c_int, status: Status) (version, file, status), status;
    [__fxstatat | __fxstatat64] (version: c_int, base: c_int, path: Path, status: Status, flags: c_int)
        (version, base, path, status, flags), status;
}

interpose! {
    fn statx(base: c_int, path: Path, flags: c_int, mask: c_uint, status: *mut libc::statx) -> c_int
        = |next| read_adjusted(|| next(base, path, flags, mask, status), |result| {
        if result == 0 {
            let status = &mut *status;
            let device = libc::makedev(status.stx_dev_major, status.stx_dev_minor);
            let (device, inode) = translate_id((device, status.stx_ino));
            (status.stx_dev_major, status.stx_dev_minor) = (libc::major(device), libc::minor(device));
            status.stx_ino = inode;
        }
        result
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn open_files_keep_their_numbers_and_no_other_file_gets_them() {
        let change = |old, new| InodeChange { old: (1, old), new: (1, new) };
        let first = Translation::new(None, &[change(10, 20)]);
        // Another file has reused inode 10, and is open at the second cut.
        let reused_id = first.translate_id((1, 10));
        let second = Translation::new(Some(&first), &[change(20, 10), change(10, 30)]);
        let ids = [10, 30, 20].map(|inode| second.translate_id((1, inode)));
        assert_eq!(ids, [(1, 10), reused_id, (1, 20)]);
        assert_ne!(reused_id, (1, 10));
    }
}
