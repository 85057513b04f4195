//! Reads the status of a staged path, with the kernel's device and inode numbers. Each function for a
//! path returns the numbers that the agent has assigned.

use core::ffi::{c_int, c_uint};
use core::sync::atomic::AtomicI64;
use core::sync::atomic::Ordering::SeqCst;

use libc::{AT_FDCWD, AT_SYMLINK_NOFOLLOW};
use respare_interpose::{
    ByteString, PathBuffer, SavedErrno, TextBuffer, borrow_text, declare_next,
};

use super::{FileId, is_empty_path};
use crate::agent::{CallKind, Message, PathCall, forward_call};
use crate::buffers::allocate_path;
use crate::call_state::ForwardedCall;
use crate::environment::OUTSIDE_FLAG_PATH;
use crate::failures::{check_path_call, check_status_result};
use crate::kernel::{self, check_result, has_type};
use crate::locations::{is_in_staging, is_staging_path};
use crate::{Result, Text};

declare_next! {
    static NEXT_FSTATAT = fn fstatat(c_int, Text, *mut libc::stat, c_int) -> c_int;
    static NEXT_STATX = fn statx(c_int, Text, c_int, c_uint, *mut libc::statx) -> c_int;
}

/// Returns the path that the kernel must inspect.
///
/// # Safety
/// `path` must be null or a string.
unsafe fn stage_path(
    message: &mut Message,
    directory: c_int,
    path: Text,
    flags: c_int,
) -> Result<Text> {
    // SAFETY: the caller guarantees it.
    if let Some(path) = unsafe { borrow_text(path) } {
        forward_call(message, CallKind::Inspect.at_directory(directory, flags), path)?;
    }
    Ok(message.select_path(path))
}

/// Calls `inspect`, which reads the status of the path in `message`, or else of `directory` if `is_descriptor`.
fn check_inspection(
    message: &Message,
    directory: c_int,
    is_descriptor: bool,
    inspect: impl FnOnce() -> c_int,
) -> Result<()> {
    let result = match is_descriptor {
        true => check_status_result(directory, inspect()),
        false => check_path_call(CallKind::Inspect.into(), message.get_path(), inspect),
    };
    check_result(result).map(drop)
}

/// Gives a listing the status of its directory, since programs that walk a tree compare the two.
fn replace_listing_status(descriptor: c_int, result: &mut libc::stat) {
    let _errno = SavedErrno::save();
    if has_type(result.st_mode, libc::S_IFDIR) && is_in_staging(descriptor) {
        // SAFETY: the pointers are those of a string and of a reference.
        let _ = unsafe { read_path_status(descriptor, c".".as_ptr(), result, 0) };
    }
}

/// # Safety
/// As for `fstatat`.
#[inline(never)]
pub(super) unsafe fn read_path_status(
    directory: c_int,
    path: Text,
    result: *mut libc::stat,
    flags: c_int,
) -> Result<FileId> {
    let _call = ForwardedCall::begin();
    let mut message = Message::new();
    // SAFETY: the caller passes a path and a buffer, which a successful call fills.
    let (result, is_descriptor) = unsafe {
        let path = stage_path(&mut message, directory, path, flags)?;
        let inspect = || match NEXT_FSTATAT.find_function() {
            Some(next) => next(directory, path, result, flags),
            // Before version 2.33, glibc exports no function of the `stat` family under its own name.
            None => call_unstaged!(libc::SYS_newfstatat, directory, path, result, flags) as c_int,
        };
        check_inspection(&message, directory, is_empty_path(path), inspect)?;
        (&mut *result, is_empty_path(path))
    };
    if message.identity.link_count != 0 {
        result.st_nlink = message.identity.link_count as _;
    }
    if let Some(status) = message.identity.directory {
        result.st_mtime = status.modification_time.tv_sec;
        result.st_mtime_nsec = status.modification_time.tv_nsec;
        result.st_ctime = status.change_time.tv_sec;
        result.st_ctime_nsec = status.change_time.tv_nsec;
        result.st_size = status.size as i64;
    }
    if is_descriptor {
        replace_listing_status(directory, result);
    }
    Ok(message.identity.id)
}

/// # Safety
/// As for `fstat`.
pub(super) unsafe fn read_descriptor_status(
    descriptor: c_int,
    result: *mut libc::stat,
) -> Result<()> {
    // SAFETY: the caller passes a buffer, which a successful call fills.
    unsafe {
        let status = call_unstaged!(libc::SYS_fstat, descriptor, result);
        check_result(check_status_result(descriptor, status))?;
        replace_listing_status(descriptor, &mut *result);
    }
    Ok(())
}

/// # Safety
/// As for `statx`.
#[inline(never)]
pub(super) unsafe fn read_extended_status(
    directory: c_int,
    path: Text,
    flags: c_int,
    mask: c_uint,
    result: *mut libc::statx,
) -> Result<FileId> {
    let _call = ForwardedCall::begin();
    let mut message = Message::new();
    // SAFETY: the caller passes a path and a buffer, which a successful call fills.
    let result = unsafe {
        let path = stage_path(&mut message, directory, path, flags)?;
        let inspect = || NEXT_STATX.get_function()(directory, path, flags, mask, result);
        check_inspection(&message, directory, is_empty_path(path), inspect)?;
        // As in `replace_listing_status`.
        if is_empty_path(path)
            && has_type((*result).stx_mode, libc::S_IFDIR)
            && is_in_staging(directory)
        {
            let _errno = SavedErrno::save();
            if let Ok(path) = stage_path(&mut message, directory, c".".as_ptr(), 0) {
                NEXT_STATX.get_function()(directory, path, flags, mask, result);
            }
        }
        &mut *result
    };
    if message.identity.link_count != 0 {
        result.stx_nlink = message.identity.link_count;
    }
    if let Some(status) = message.identity.directory {
        result.stx_size = status.size;
        for (field, time) in [
            (&mut result.stx_mtime, status.modification_time),
            (&mut result.stx_ctime, status.change_time),
        ] {
            field.tv_sec = time.tv_sec;
            field.tv_nsec = time.tv_nsec as u32;
        }
    }
    Ok(message.identity.id)
}

/// Returns the numbers that the agent has assigned, if `descriptor` refers to a working copy, or to a large
/// published file, of which a reader gets no copy.
#[inline(never)]
pub(super) fn find_working_copy(descriptor: c_int) -> FileId {
    /// As in `open_files.rs` of `respare-output-client`.
    const MAX_SMALL_FILE_BYTES: i64 = 16 << 20;
    #[inline(never)]
    fn request_id(path: &PathBuffer) -> FileId {
        let _call = ForwardedCall::begin();
        let mut message = Message::new();
        let _ = forward_call(&mut message, PathCall::INSPECT_LINK, path.as_c_str());
        // The program can have given the name of a published file to another one.
        let is_same_file = is_staging_path(path) || message.get_path() == Some(path.as_c_str());
        if is_same_file { message.identity.id } else { FileId::default() }
    }
    #[inline(never)]
    fn is_large_file(descriptor: c_int) -> bool {
        kernel::read_status(descriptor).is_ok_and(|status| {
            has_type(status.st_mode, libc::S_IFREG) && status.st_size > MAX_SMALL_FILE_BYTES
        })
    }
    let mut path = allocate_path();
    kernel::read_descriptor_path(descriptor, &mut path);
    if is_staging_path(&path) || is_large_file(descriptor) {
        request_id(&path)
    } else {
        FileId::default()
    }
}

/// Writes the path of `name` in the staging directory.
fn format_staging_path(path: &mut PathBuffer, name: &[u8]) -> bool {
    let (directory, _) = OUTSIDE_FLAG_PATH.get_bytes().split_file_name();
    !directory.is_empty() && path.assign_parts(&[directory, name]).is_ok()
}

/// Returns whether the kernel has given a file the inode of one that a publication has replaced, and
/// whose name still shows it; see `identity.rs` of `respare-publisher`.
#[inline(never)]
pub(super) fn has_reserved_inode(id: FileId, change_seconds: i64) -> bool {
    /// For the clock of another file server.
    const MARGIN_SECONDS: i64 = 3600;
    static CLAIM_SECONDS: AtomicI64 = AtomicI64::new(0);
    let mut path = allocate_path();
    if CLAIM_SECONDS.load(SeqCst) == 0
        && format_staging_path(&mut path, b"../job")
        && let Ok(status) = kernel::read_path_status(path.as_c_str())
    {
        CLAIM_SECONDS.store(status.st_mtime, SeqCst);
    }
    if change_seconds < CLAIM_SECONDS.load(SeqCst) - MARGIN_SECONDS {
        return false;
    }
    let name = TextBuffer::<48>::format_text(format_args!("identities/inode-{}", id.inode));
    if !format_staging_path(&mut path, &name) {
        return false;
    }
    // SAFETY: the kernel reads the path before it overwrites it, and initializes as many bytes as it returns.
    let _ = unsafe {
        kernel::fill_text(&mut path, |bytes, capacity| {
            call_unstaged!(libc::SYS_readlinkat, AT_FDCWD, bytes, bytes, capacity)
        })
    };
    // The nearest ancestor that exists is on the file's device.
    while !path.is_empty() {
        if let Ok(status) = kernel::read_status_at(AT_FDCWD, path.as_c_str(), AT_SYMLINK_NOFOLLOW) {
            return status.st_dev == id.device;
        }
        let parent_length = path.split_file_name().0.len().saturating_sub(1);
        path.truncate(parent_length);
    }
    false
}
