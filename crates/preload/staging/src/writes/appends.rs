//! Records what this process appends to an unstaged file, and what it overwrites in one that the job
//! has not created, so that an undo can spare what other processes have written.

use core::ffi::{c_int, c_long};
use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicBool, AtomicU32};

use libc::{O_ACCMODE, O_APPEND, O_TRUNC, iovec, off_t};
use respare_interpose::{Errno, SavedErrno, declare_next, interpose};

use super::append_log::{
    LogState, Record, RecordKind, format_link_path, has_entry, has_link, is_unstaged_file,
    truncate_log, truncate_path, write_record,
};
use super::{NO_OFFSET, borrow_parts, count_bytes, read_offset};
use crate::buffers::allocate_path;
use crate::call_state::{ActiveCall, DisabledCancellation, get_thread_state};
use crate::environment::{has_agent, is_verify_run};
use crate::failures::{check_status_result, check_write_result};
use crate::kernel::{self, Arguments, OwnedDescriptor};
use crate::streams::{Stream, replace_stream_function};
use crate::{descriptors, filter, lease};

const MAX_THREAD_COUNT: u32 = 2;

static HAS_OVERWRITE_LOGS: AtomicBool = AtomicBool::new(false);
static APPENDING_THREAD_COUNT: AtomicU32 = AtomicU32::new(0);
/// Set once that count has exceeded [`MAX_THREAD_COUNT`], since a cut needs a time at which it is 0.
static IS_RECORDING_DISABLED: AtomicBool = AtomicBool::new(false);

pub(super) struct AppendingThread(());

impl AppendingThread {
    fn begin() -> Self {
        if APPENDING_THREAD_COUNT.fetch_add(1, SeqCst) >= MAX_THREAD_COUNT {
            IS_RECORDING_DISABLED.store(true, SeqCst);
        }
        Self(())
    }
}

impl Drop for AppendingThread {
    fn drop(&mut self) {
        APPENDING_THREAD_COUNT.fetch_sub(1, SeqCst);
    }
}

fn detect_overwrite_logs() {
    if !HAS_OVERWRITE_LOGS.load(SeqCst) && has_agent() && has_entry(b"overwrites") {
        HAS_OVERWRITE_LOGS.store(true, SeqCst);
    }
}

/// Returns whether a descriptor without `O_APPEND` can have a log.
fn may_log_overwrites() -> bool {
    HAS_OVERWRITE_LOGS.load(SeqCst) || is_verify_run()
}

/// Call it after an open with `flags` has returned `descriptor`. The file can get its first log at a
/// later cut, so this does not look for the link.
pub(crate) fn prepare_write_records(descriptor: c_int, flags: c_int) {
    if descriptor < 0 || flags & O_ACCMODE == 0 || !has_agent() {
        return;
    }
    let _errno = SavedErrno::save();
    let is_update = flags & (O_TRUNC | libc::O_EXCL) == 0;
    if is_update {
        detect_overwrite_logs();
    }
    let may_get_log = if flags & O_APPEND != 0 {
        flags & O_TRUNC != 0 || has_entry(b"")
    } else {
        is_update && may_log_overwrites()
    };
    if may_get_log && is_unstaged_file(descriptor) {
        filter::trap_inline_writes();
    }
}

/// Returns the status flags of `descriptor` if it may have a log.
fn find_logged_flags(descriptor: c_int) -> Option<c_int> {
    has_agent().then(|| kernel::read_status_flags(descriptor)).filter(|&flags| {
        flags > 0
            && flags & O_ACCMODE != libc::O_RDONLY
            && (flags & O_APPEND != 0 || may_log_overwrites())
            && has_link(descriptor)
    })
}

/// Invalidates the log unless it can append `record`.
#[inline(never)]
fn update_log(descriptor: c_int, record: Option<Record>) -> Option<(LogState, AppendingThread)> {
    let mut path = allocate_path();
    let path = format_link_path(descriptor, &mut path)?;
    let log = match OwnedDescriptor::open_path(path, libc::O_WRONLY | O_APPEND) {
        Err(Errno(libc::ENOENT)) => return None,
        log => log.ok(),
    };
    let thread = AppendingThread::begin();
    let state = log.as_ref().and_then(|log| write_record(log, descriptor, record?));
    if state.is_none() {
        truncate_path(path);
    }
    Some((state?, thread))
}

fn record_event(descriptor: c_int, kind: RecordKind) {
    let _errno = SavedErrno::save();
    if find_logged_flags(descriptor).is_none() {
        return;
    }
    if IS_RECORDING_DISABLED.load(SeqCst) {
        return truncate_log(descriptor);
    }
    let _call = ActiveCall::begin();
    update_log(descriptor, Some(Record { kind, offset: 0, parts: &[] }));
}

/// Call it after `descriptor` was created as a duplicate.
pub(crate) fn record_duplicate(descriptor: c_int) {
    record_event(descriptor, RecordKind::Duplicate);
}

/// Call it before `descriptor` is closed.
pub(crate) fn record_close(descriptor: c_int) {
    record_event(descriptor, RecordKind::Close);
}

/// Returns `result`, that of a seek.
fn record_seek(descriptor: c_int, offset: off_t, origin: c_int, result: off_t) -> off_t {
    if result > 0 && (offset != 0 || origin != libc::SEEK_CUR) {
        record_event(descriptor, RecordKind::Seek);
    }
    check_status_result(descriptor, result)
}

/// A write in progress.
pub(super) enum Append {
    Unlogged,
    /// The file has a log, but recording is disabled.
    Untracked,
    /// No cut may separate a record from its write, and a cancelled thread would prevent all cuts.
    Recorded {
        state: LogState,
        thread: AppendingThread,
        call: ActiveCall,
        cancellation: DisabledCancellation,
    },
}

impl Append {
    /// Call it before `parts` are written at `offset`. Without them, the log becomes invalid.
    pub(super) fn start(descriptor: c_int, offset: off_t, parts: Option<&[iovec]>) -> Self {
        let _errno = SavedErrno::save();
        let Some(flags) = find_logged_flags(descriptor) else { return Self::Unlogged };
        if IS_RECORDING_DISABLED.load(SeqCst) {
            truncate_log(descriptor);
            return Self::Untracked;
        }
        let call = ActiveCall::begin();
        let kind = if flags & O_APPEND != 0 { RecordKind::Append } else { RecordKind::Overwrite };
        let has_position = kind == RecordKind::Append || offset != NO_OFFSET;
        let record = parts.filter(|_| has_position).map(|parts| Record { kind, offset, parts });
        match update_log(descriptor, record) {
            Some((state, thread)) => {
                Self::Recorded { state, thread, call, cancellation: DisabledCancellation::begin() }
            }
            None => Self::Unlogged,
        }
    }

    /// Returns whether the write must be skipped.
    pub(super) fn is_fenced(&self) -> bool {
        matches!(self, Self::Recorded { state: LogState::Fenced, .. })
    }

    pub(super) fn finish(self, descriptor: c_int, is_complete: bool) {
        match self {
            Self::Unlogged => {}
            // A cut before the write has started another log.
            Self::Untracked => truncate_log(descriptor),
            Self::Recorded { thread, call, cancellation, .. } => {
                drop(thread);
                if !is_complete {
                    invalidate_append_log(descriptor);
                }
                drop(call);
                cancellation.end();
            }
        }
    }
}

/// Call it before a change that cannot be recorded.
pub(crate) fn invalidate_append_log(descriptor: c_int) {
    lease::wait_for_write_lease(descriptor);
    Append::start(descriptor, NO_OFFSET, None);
}

/// Call it before the start of an executable that cannot load this library.
pub(crate) fn invalidate_inherited_logs() {
    let _errno = SavedErrno::save();
    let _call = ActiveCall::begin();
    descriptors::visit_descriptors(|descriptor| {
        if kernel::is_inheritable(descriptor) {
            invalidate_append_log(descriptor);
        }
    });
}

pub(crate) fn is_write_call(number: c_long) -> bool {
    matches!(number, libc::SYS_write | libc::SYS_writev | libc::SYS_pwrite64 | libc::SYS_pwritev)
}

/// Returns the result of `write`, which makes such a system call. It records the call unless a replaced
/// function has.
///
/// # Safety
/// `arguments` must be valid for the system call `number`.
pub(crate) unsafe fn record_write_call(
    number: c_long,
    arguments: &Arguments,
    write: impl FnOnce() -> c_long,
) -> c_long {
    let descriptor = arguments[0] as c_int;
    if descriptor == get_thread_state().logged_descriptor.get() {
        return write();
    }
    lease::wait_for_lease();
    let single_part = [iovec { iov_base: arguments[1] as _, iov_len: arguments[2] as usize }];
    let parts = match number {
        // SAFETY: the caller guarantees it.
        libc::SYS_writev | libc::SYS_pwritev => unsafe {
            borrow_parts(arguments[1] as _, arguments[2] as c_int)
        },
        _ => Some(&single_part[..]),
    };
    let is_sequential = matches!(number, libc::SYS_write | libc::SYS_writev);
    let offset = match is_sequential {
        false => arguments[3],
        true if may_log_overwrites() => read_offset(descriptor),
        true => NO_OFFSET,
    };
    let append = Append::start(descriptor, offset, parts);
    let is_recorded = matches!(append, Append::Recorded { .. });
    let byte_count = count_bytes(parts.filter(|_| is_recorded));
    let result = if append.is_fenced() { byte_count as c_long } else { write() };
    let errno = SavedErrno::save();
    // Another thread or process can have moved the offset.
    let is_displaced = is_recorded
        && is_sequential
        && read_offset(descriptor) != offset + result
        && kernel::read_status_flags(descriptor) & O_APPEND == 0;
    append.finish(descriptor, result as u64 == byte_count && !is_displaced);
    drop(errno);
    check_write_result(descriptor, result)
}

/// Call it before `F_SETFL`. No record would follow once `O_APPEND` is cleared, and a cut starts a log
/// once it is set.
pub(crate) fn check_new_status_flags(descriptor: c_int, flags: c_int) {
    let _errno = SavedErrno::save();
    let old_flags = kernel::read_status_flags(descriptor);
    if old_flags & !flags & O_APPEND != 0 {
        invalidate_append_log(descriptor);
    }
    if !old_flags & flags & O_APPEND != 0 && has_agent() && is_unstaged_file(descriptor) {
        filter::trap_inline_writes();
    }
}

interpose! {
    fn lseek | lseek64(file: c_int, offset: off_t, origin: c_int) -> off_t = |next| {
        if !matches!(origin, libc::SEEK_SET | libc::SEEK_CUR) {
            crate::reads::prepare_read(file);
        }
        record_seek(file, offset, origin, next(file, offset, origin))
    };
}

declare_next! {
    static NEXT_STREAM_SEEK = fn _IO_file_seek(*mut Stream, off_t, c_int) -> off_t;
}

unsafe extern "C" fn seek_stream(stream: *mut Stream, offset: off_t, origin: c_int) -> off_t {
    // SAFETY: glibc passes a valid stream.
    unsafe {
        record_seek(
            (*stream).descriptor,
            offset,
            origin,
            NEXT_STREAM_SEEK.get_function()(stream, offset, origin),
        )
    }
}

/// Call it once, at the start of the process.
pub(super) fn start_append_records() {
    // SAFETY: both have the same signature.
    unsafe { replace_stream_function(NEXT_STREAM_SEEK.get_function() as usize, seek_stream as _) };
    detect_overwrite_logs();
}
