//! What `status.rs` provides, for the library of a rank whose paths are not staged.

use core::ffi::{c_int, c_uint};

use super::FileId;
use crate::kernel::check_result;
use crate::{Result, Text};

/// # Safety
/// As for `fstatat`.
pub(super) unsafe fn read_path_status(
    directory: c_int,
    path: Text,
    result: *mut libc::stat,
    flags: c_int,
) -> Result<FileId> {
    // SAFETY: the caller guarantees it.
    check_result(unsafe { call_unstaged!(libc::SYS_newfstatat, directory, path, result, flags) })
        .map(|_| FileId::default())
}

/// # Safety
/// As for `fstat`.
pub(super) unsafe fn read_descriptor_status(
    descriptor: c_int,
    result: *mut libc::stat,
) -> Result<()> {
    // SAFETY: the caller guarantees it.
    check_result(unsafe { call_unstaged!(libc::SYS_fstat, descriptor, result) }).map(drop)
}

/// # Safety
/// As for `statx`.
pub(super) unsafe fn read_extended_status(
    directory: c_int,
    path: Text,
    flags: c_int,
    mask: c_uint,
    result: *mut libc::statx,
) -> Result<FileId> {
    // SAFETY: the caller guarantees it.
    check_result(unsafe { call_unstaged!(libc::SYS_statx, directory, path, flags, mask, result) })
        .map(|_| FileId::default())
}

pub(super) fn find_working_copy(_descriptor: c_int) -> FileId {
    FileId::default()
}

pub(super) fn has_reserved_inode(_id: FileId, _change_seconds: i64) -> bool {
    false
}
