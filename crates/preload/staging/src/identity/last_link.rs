//! Lets a process confirm the hard link that it has just made between a staged and an unstaged name, as git does.
//!
//! The new name is a copy. It shows the numbers of its source until the process opens a file, which could get the
//! number of either.

use core::ffi::{CStr, c_int};
use core::mem::MaybeUninit;
use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};

use respare_interpose::SavedErrno;

use super::{FileId, stat_at};

static IS_RECORDED: AtomicBool = AtomicBool::new(false);
/// The device and the inode of the new name, and those of its source.
static NUMBERS: [AtomicU64; 4] = [const { AtomicU64::new(0) }; _];
static CHANGE_SECONDS: AtomicI64 = AtomicI64::new(0);

fn read_status((directory, path): (c_int, Option<&CStr>)) -> Option<libc::stat> {
    let mut status = MaybeUninit::uninit();
    // SAFETY: `path` is a string, and a successful call fills `status`.
    unsafe {
        (stat_at(directory, path?.as_ptr(), status.as_mut_ptr(), libc::AT_SYMLINK_NOFOLLOW) == 0)
            .then(|| status.assume_init())
    }
}

/// Call it after the agent has linked `source` to `target`. Each is a directory descriptor and a path.
#[cfg_attr(not(feature = "staging"), expect(dead_code))]
#[inline(never)]
pub(crate) fn record_link(source: (c_int, Option<&CStr>), target: (c_int, Option<&CStr>)) {
    let _errno = SavedErrno::save();
    forget_link();
    if let Some((source, target)) = read_status(source).zip(read_status(target))
        && source.st_mode == target.st_mode
    {
        let numbers = [target.st_dev, target.st_ino, source.st_dev, source.st_ino];
        NUMBERS.iter().zip(numbers).for_each(|(cell, number)| cell.store(number, SeqCst));
        CHANGE_SECONDS.store(target.st_ctime, SeqCst);
        IS_RECORDED.store(true, SeqCst);
    }
}

pub(super) fn forget_link() {
    if IS_RECORDED.load(SeqCst) {
        IS_RECORDED.store(false, SeqCst);
    }
}

/// Returns the numbers that a path shows, given its own `id` and the seconds of its `st_ctime`.
pub(super) fn translate_link_id(id: FileId, change_seconds: i64) -> FileId {
    let load_id = |index: usize| FileId {
        device: NUMBERS[index].load(SeqCst),
        inode: NUMBERS[index + 1].load(SeqCst),
    };
    let is_link = IS_RECORDED.load(SeqCst)
        && load_id(0) == id
        && CHANGE_SECONDS.load(SeqCst) == change_seconds;
    if is_link { load_id(2) } else { id }
}
