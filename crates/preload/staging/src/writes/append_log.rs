//! Finds and writes the logs that staging's `append_log.rs` creates and reads.

use core::ffi::{CStr, c_int};
use core::mem::MaybeUninit;

use libc::{O_ACCMODE, O_APPEND, O_WRONLY, iovec, off_t};
use respare_interpose::{ByteString, Errno, PathBuffer, TextBuffer};

use super::count_bytes;
use super::log::count_written_bytes;
use crate::buffers::allocate_path;
use crate::environment::{OUTSIDE_FLAG_PATH, TEMPORARY_DIRECTORY, get_client_id, get_socket_name};
use crate::kernel::{self, OwnedDescriptor};
use crate::locations::{is_staging_path, split_staging_path};

const MAX_LOG_BYTES: u64 = 16 << 20;
const MAX_PART_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u32)]
pub(super) enum RecordKind {
    Duplicate = 2,
    Close,
    Seek,
    Append,
    Overwrite,
}

#[derive(Clone, Copy)]
pub(super) struct Record<'a> {
    pub(super) kind: RecordKind,
    pub(super) offset: off_t,
    pub(super) parts: &'a [iovec],
}

#[repr(C)]
struct RecordHeader {
    process_id: u32,
    kind: RecordKind,
    position: off_t,
    descriptor_offset: off_t,
    byte_count: u64,
}

/// FNV-1a
fn hash_text(hash: u64, text: &[u8]) -> u64 {
    text.iter().fold(hash, |hash, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}

/// Writes the path of the entry `name` in the directory of the links to the logs.
fn format_entry_path<'a>(name: &[u8], path: &'a mut PathBuffer) -> Option<&'a CStr> {
    let (job, _) = split_staging_path(OUTSIDE_FLAG_PATH.get_bytes())?.1.split_before(b'/');
    path.assign_parts(&[TEMPORARY_DIRECTORY.get_bytes(), b"/.respare-undo-", job]).ok()?;
    // Another user's links could lead the records to any file, and that user can create an absent directory.
    let directory =
        kernel::read_status_at(libc::AT_FDCWD, path.as_c_str(), libc::AT_SYMLINK_NOFOLLOW);
    // SAFETY: the call has no arguments.
    let user_id = unsafe { call_unstaged!(libc::SYS_geteuid) } as libc::uid_t;
    if !directory.is_ok_and(|directory| directory.st_uid == user_id) {
        return None;
    }
    path.append_text(b"/links/").and_then(|()| path.append_text(name)).ok()?;
    Some(path.as_c_str())
}

/// Writes the path of `descriptor`. Returns whether that is an unstaged name.
fn read_unstaged_path(descriptor: c_int, path: &mut PathBuffer) -> bool {
    kernel::read_descriptor_path(descriptor, path);
    path.starts_with(b"/") && !is_staging_path(path)
}

/// Writes the path of the link to the log of `descriptor`, which need not exist.
pub(super) fn format_link_path(descriptor: c_int, path: &mut PathBuffer) -> Option<&CStr> {
    if !read_unstaged_path(descriptor, path) {
        return None;
    }
    let key = hash_text(hash_text(0xcbf2_9ce4_8422_2325, get_socket_name()), path);
    format_entry_path(
        &TextBuffer::<32>::format_text(format_args!("{}-{key:016x}", get_client_id())),
        path,
    )
}

/// Returns whether the directory of the links has the entry `name`, or with an empty `name` whether
/// it exists.
#[inline(never)]
pub(super) fn has_entry(name: &[u8]) -> bool {
    format_entry_path(name, &mut allocate_path()).is_some_and(kernel::is_present)
}

#[inline(never)]
pub(super) fn is_unstaged_file(descriptor: c_int) -> bool {
    split_staging_path(OUTSIDE_FLAG_PATH.get_bytes()).is_some()
        && read_unstaged_path(descriptor, &mut allocate_path())
        && kernel::is_regular_file(descriptor)
}

/// It opens no descriptor, so a cut may interrupt it. A restore changes the link's path.
#[inline(never)]
pub(super) fn has_link(descriptor: c_int) -> bool {
    let hash_client = || hash_text(get_client_id().into(), get_socket_name());
    let client_hash = hash_client();
    format_link_path(descriptor, &mut allocate_path())
        .is_some_and(|path| kernel::check_access(path, libc::F_OK) != Err(Errno(libc::ENOENT)))
        || client_hash != hash_client()
}

/// An empty log is invalid.
pub(super) fn truncate_path(path: &CStr) {
    // SAFETY: `path` is a string.
    unsafe { call_unstaged!(libc::SYS_truncate, path.as_ptr(), 0) };
}

/// It opens no descriptor, so a cut may interrupt it.
#[inline(never)]
pub(super) fn truncate_log(descriptor: c_int) {
    if let Some(path) = format_link_path(descriptor, &mut allocate_path()) {
        truncate_path(path);
    }
}

/// Returns the offset of `descriptor` if only appends and seeks move it, or else 0.
fn read_append_offset(descriptor: c_int) -> off_t {
    let is_append_only =
        kernel::read_status_flags(descriptor) & (O_ACCMODE | O_APPEND) == O_WRONLY | O_APPEND;
    if is_append_only { kernel::seek_descriptor(descriptor, 0, libc::SEEK_CUR) } else { 0 }
}

fn read_size_limit() -> Option<u64> {
    let mut limit = MaybeUninit::uninit();
    // SAFETY: a successful call fills `limit`.
    unsafe {
        (libc::getrlimit(libc::RLIMIT_FSIZE, limit.as_mut_ptr()) == 0)
            .then(|| limit.assume_init().rlim_cur)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LogState {
    Updated,
    /// A rollback has ended this generation, so that the write must be skipped.
    Fenced,
}

/// Appends `record`, which concerns `descriptor`, to `log`.
pub(super) fn write_record(
    log: &OwnedDescriptor,
    descriptor: c_int,
    record: Record,
) -> Option<LogState> {
    let mut parts = [kernel::describe_bytes(b""); MAX_PART_COUNT + 1];
    let parts = parts.get_mut(..=record.parts.len())?;
    let file = kernel::read_status(descriptor).ok()?;
    let log_file = kernel::read_status(log.get_number()).ok()?;
    let size_limit = read_size_limit()?.min(MAX_LOG_BYTES);
    if log_file.st_mode & libc::S_ISVTX != 0 {
        return Some(LogState::Fenced);
    }
    let mut header = RecordHeader {
        // SAFETY: the call has no arguments.
        process_id: unsafe { call_unstaged!(libc::SYS_getpid) } as u32,
        kind: record.kind,
        position: if record.kind == RecordKind::Append { file.st_size } else { record.offset },
        descriptor_offset: read_append_offset(descriptor),
        byte_count: count_bytes(Some(record.parts)),
    };
    let size = header.byte_count.saturating_add(size_of::<RecordHeader>() as u64);
    if log_file.st_size == 0 || size.saturating_add(log_file.st_size as u64) > size_limit {
        return None;
    }
    parts[0] = iovec { iov_base: (&raw mut header).cast(), iov_len: size_of::<RecordHeader>() };
    parts[1..].copy_from_slice(record.parts);
    // SAFETY: the kernel checks the addresses, and only reads from them.
    let result =
        unsafe { call_unstaged!(libc::SYS_writev, log.get_number(), parts.as_ptr(), parts.len()) };
    let written_size = u64::try_from(result).ok()?;
    count_written_bytes(written_size);
    (written_size == size).then_some(LogState::Updated)
}
