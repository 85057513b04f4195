//! Replaces the functions that change an open file, and logs which blocks they change.

mod append_log;
pub(crate) mod appends;
mod log;
mod order;
mod short_writes;
mod unrecorded;

use core::ffi::{c_int, c_long, c_ulong};
use core::ops::Range;
use core::slice;

use libc::{FALLOC_FL_KEEP_SIZE, iovec, off_t};
use respare_interpose::{Errno, SavedErrno, declare_next, export, get_errno, interpose, set_errno};

use self::appends::{Append, invalidate_append_log};
use self::log::{ActiveWrite, count_written_bytes, log_range};
pub(crate) use self::log::{announce_write_log, disable_write_log, note_unlogged_writes};
use self::order::report_write;
use crate::call_state::get_thread_state;
use crate::deferred_errors::check_write_during_exit;
use crate::failures::{check_failed_change, check_preallocation};
use crate::functions::{inspect_directory, is_attribute_query};
use crate::kernel::{self, Arguments};
use crate::reads::read_watched;
use crate::streams::{Stream, replace_stream_function};
use crate::system_calls::{Caller, IO_URING_SETUP_NUMBER, call_for, syscall};
use crate::{Opaque, foreign_memory};

const FILE_END: u64 = i64::MAX as u64;
const WHOLE_FILE: Range<u64> = 0..FILE_END;
/// Stands for the descriptor's own offset, and for the lack of one.
const NO_OFFSET: off_t = -1;

/// Returns [`NO_OFFSET`] for a pipe or socket.
fn read_offset(descriptor: c_int) -> off_t {
    let _errno = SavedErrno::save();
    kernel::seek_descriptor(descriptor, 0, libc::SEEK_CUR)
}

/// Returns `None` for arguments that the kernel refuses.
///
/// # Safety
/// As for `writev`.
unsafe fn borrow_parts<'a>(parts: *const iovec, count: c_int) -> Option<&'a [iovec]> {
    let is_valid = !parts.is_null() && (0..=libc::UIO_MAXIOV).contains(&count);
    // SAFETY: the caller passes `count` parts.
    is_valid.then(|| unsafe { slice::from_raw_parts(parts, count as usize) })
}

fn count_bytes(parts: Option<&[iovec]>) -> u64 {
    parts.unwrap_or_default().iter().fold(0, |sum, part| sum.wrapping_add(part.iov_len as u64))
}

/// Logs `byte_count` bytes that were written at the descriptor's offset, which was `start`.
fn log_sequential_write(descriptor: c_int, start: off_t, byte_count: isize) {
    let end = read_offset(descriptor);
    if end - start == byte_count as off_t {
        log_range(descriptor, start as u64..end as u64);
    } else if kernel::read_status_flags(descriptor) & libc::O_APPEND == 0 {
        // With that flag, the agent reads all that follows the previous end of the file.
        log_range(descriptor, WHOLE_FILE);
        invalidate_append_log(descriptor);
    }
}

/// Returns the result of `write`, which writes `parts` at `offset`.
fn log_write(
    descriptor: c_int,
    offset: off_t,
    parts: Option<&[iovec]>,
    write: &dyn Fn() -> isize,
) -> isize {
    match log_write_attempt(descriptor, offset, parts, write) {
        (count, true) => {
            let parts = parts.unwrap_or_default();
            short_writes::complete_write(descriptor, offset, parts, count as usize) as isize
        }
        (result, false) => result,
    }
}

/// Returns the result of `write`, and whether that has left bytes of a file unwritten without an error.
fn log_write_attempt(
    descriptor: c_int,
    offset: off_t,
    parts: Option<&[iovec]>,
    write: &dyn Fn() -> isize,
) -> (isize, bool) {
    let active_write = ActiveWrite::begin();
    let start = if offset == NO_OFFSET { read_offset(descriptor) } else { offset };
    let is_seekable = start >= 0;
    let size = if is_seekable { count_bytes(parts) } else { 0 };
    let compute_range = |length: u64| start as u64..(start as u64).wrapping_add(length);
    if is_seekable {
        report_write(descriptor, compute_range(size), true);
    }
    let append = if size == 0 { Append::Unlogged } else { Append::start(descriptor, start, parts) };

    let previous_errno = get_errno();
    set_errno(0);
    let logged_descriptor = &get_thread_state().logged_descriptor;
    let previous_descriptor = logged_descriptor.replace(descriptor);
    let result = if append.is_fenced() { size as isize } else { write() };
    logged_descriptor.set(previous_descriptor);
    let write_errno = get_errno();

    append.finish(descriptor, result as u64 == size);
    if result > 0 {
        if is_seekable && offset == NO_OFFSET {
            log_sequential_write(descriptor, start, result);
        } else if is_seekable {
            log_range(descriptor, compute_range(result as u64));
        }
        count_written_bytes(result as u64);
    }
    drop(active_write);

    // A stream returns the number of bytes that it has written before an error.
    if write_errno != 0 {
        set_errno(write_errno);
        check_failed_change(descriptor);
        return (result, false);
    }
    check_write_during_exit(descriptor);
    set_errno(previous_errno);
    (result, (result as u64) < size)
}

fn log_single_write(
    descriptor: c_int,
    offset: off_t,
    bytes: Opaque,
    size: usize,
    write: impl Fn() -> isize,
) -> isize {
    log_write(descriptor, offset, Some(&[iovec { iov_base: bytes, iov_len: size }]), &write)
}

/// Returns the result of `change`, which the kernel does not count as written bytes. It changes the
/// bytes from `start` on, or with `None` only allocates.
fn log_change<T: Default + PartialOrd>(
    descriptor: c_int,
    start: Option<off_t>,
    change: impl FnOnce() -> T,
) -> T {
    if let Some(start) = start {
        let _write = ActiveWrite::begin();
        report_write(descriptor, start as u64..FILE_END, false);
        log_range(descriptor, start as u64..FILE_END);
    }
    invalidate_append_log(descriptor);
    let result = change();
    if result < T::default() {
        if start.is_some() {
            check_failed_change(descriptor);
        } else {
            check_preallocation(descriptor, Errno::get_last());
        }
    }
    result
}

fn is_clone_request(request: c_ulong) -> bool {
    [libc::FICLONE as u32, libc::FICLONERANGE as u32].contains(&(request as u32))
}

/// The start of the kernel's `struct iocb`.
#[repr(C)]
pub(crate) struct AsynchronousRequest {
    other_fields: [u64; 2],
    operation: u16,
    priority: i16,
    descriptor: c_int,
}

/// A write can end at any later time. respare itself submits polls.
///
/// # Safety
/// As for `io_submit`.
unsafe fn check_requests(count: c_long, requests: *const *const AsynchronousRequest) {
    const IOCB_CMD_PWRITE: u16 = 1;
    const IOCB_CMD_PWRITEV: u16 = 8;
    for index in (0..count).take_while(|_| !requests.is_null()) {
        // SAFETY: the caller passes `count` requests.
        let request = unsafe { &**requests.add(index as usize) };
        if matches!(request.operation, IOCB_CMD_PWRITE | IOCB_CMD_PWRITEV) {
            disable_write_log();
            invalidate_append_log(request.descriptor);
        }
    }
}

/// Call it before `mmap`. Returns the access mode of the mapped file.
pub(crate) fn log_mapping(flags: c_int, descriptor: c_int) -> Option<c_int> {
    if flags & libc::MAP_ANONYMOUS != 0 {
        return None;
    }
    let access_mode = kernel::read_status_flags(descriptor) & libc::O_ACCMODE;
    // `mprotect` and `mremap` can later make any part of the file writable.
    if flags & libc::MAP_SHARED != 0 && access_mode == libc::O_RDWR {
        foreign_memory::check_huge_page_mapping(descriptor);
        invalidate_append_log(descriptor);
        let _write = ActiveWrite::begin();
        log_range(descriptor, WHOLE_FILE);
    }
    Some(access_mode)
}

/// Logs the changes by a system call that the kernel does not count as written bytes.
///
/// # Safety
/// `arguments` must be valid for the system call `number`.
pub(crate) unsafe fn log_system_call(number: c_long, arguments: &Arguments) {
    let [first, second, third, fourth, fifth, _] = arguments.map(|argument| argument as c_int);
    let log_whole_file = |descriptor| {
        log_range(descriptor, WHOLE_FILE);
        invalidate_append_log(descriptor);
    };
    match number {
        libc::SYS_ftruncate => log_whole_file(first),
        libc::SYS_splice => log_whole_file(third),
        libc::SYS_fallocate if second & !FALLOC_FL_KEEP_SIZE != 0 => log_whole_file(first),
        libc::SYS_ioctl if is_clone_request(second as c_ulong) => log_whole_file(first),
        libc::SYS_fallocate | libc::SYS_pwritev2 | libc::SYS_sendfile => {
            invalidate_append_log(first)
        }
        libc::SYS_copy_file_range => invalidate_append_log(third),
        libc::SYS_fcntl if second == libc::F_SETFL => appends::check_new_status_flags(first, third),
        libc::SYS_mmap => _ = log_mapping(fourth, fifth),
        libc::SYS_truncate | libc::SYS_clone | libc::SYS_clone3 => note_unlogged_writes(),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_fork => note_unlogged_writes(),
        // SAFETY: the caller guarantees it.
        libc::SYS_io_submit => unsafe { check_requests(arguments[1], arguments[2] as _) },
        IO_URING_SETUP_NUMBER => disable_write_log(),
        _ => {}
    }
}

interpose! {
    fn write(file: c_int, bytes: Opaque, size: usize) -> isize =
        |next| log_single_write(file, NO_OFFSET, bytes, size, || next(file, bytes, size));
}

interpose! {
    fn writev(file: c_int, parts: *const iovec, count: c_int) -> isize =
        |next| log_write(file, NO_OFFSET, borrow_parts(parts, count), &|| next(file, parts, count));
    fn pwrite | pwrite64(file: c_int, bytes: Opaque, size: usize, offset: off_t) -> isize =
        |next| log_single_write(file, offset, bytes, size, || next(file, bytes, size, offset));
    fn pwritev | pwritev64(file: c_int, parts: *const iovec, count: c_int, offset: off_t) -> isize =
        |next| log_write(file, offset, borrow_parts(parts, count), &|| next(file, parts, count, offset));

    fn ftruncate | ftruncate64(file: c_int, length: off_t) -> c_int =
        |next| log_change(file, Some(length), || next(file, length));
    fn fallocate | fallocate64(file: c_int, mode: c_int, offset: off_t, length: off_t) -> c_int = |next| {
        let start = (mode & !FALLOC_FL_KEEP_SIZE != 0).then_some(offset);
        log_change(file, start, || next(file, mode, offset, length))
    };
    fn splice(source: c_int, from: Opaque, file: c_int, to: Opaque, size: usize, flags: c_int) -> isize =
        |next| read_watched(source, || log_change(file, Some(0), || next(source, from, file, to, size, flags)));

    fn ioctl(file: c_int, request: c_ulong, argument: Opaque) -> c_int = |next| {
        if is_attribute_query(request) {
            return inspect_directory(file, |file| next(file, request, argument));
        } else if !is_clone_request(request) {
            return next(file, request, argument);
        }
        let result = call_for(Caller::Syscall, libc::SYS_ioctl, pack_arguments!(file, request, argument));
        if result < 0 {
            check_failed_change(file);
        }
        result as c_int
    };
}

export! {
    // libaio's entry point.
    fn io_submit(context: Opaque, count: c_long, requests: Opaque) -> c_int = {
        let result = syscall(libc::SYS_io_submit, context as c_long, count, requests as c_long, 0, 0, 0);
        if result < 0 { -get_errno() } else { result as c_int }
    };
}

declare_next! {
    static NEXT_STREAM_WRITE = fn _IO_file_write(*mut Stream, Opaque, usize) -> isize;
}

unsafe extern "C" fn write_stream(stream: *mut Stream, bytes: Opaque, size: usize) -> isize {
    // SAFETY: glibc passes a valid stream and its bytes.
    unsafe {
        let write = || NEXT_STREAM_WRITE.get_function()(stream, bytes, size);
        log_single_write((*stream).descriptor, NO_OFFSET, bytes, size, write)
    }
}

pub(crate) fn start_logging() {
    // No filter traps the calls of inline code.
    if cfg!(not(target_arch = "x86_64")) {
        disable_write_log();
    }
    // SAFETY: both have the same signature.
    unsafe {
        replace_stream_function(NEXT_STREAM_WRITE.get_function() as usize, write_stream as _)
    };
    appends::start_append_records();
    // A child inherits descriptors.
    // SAFETY: the handler only changes an atomic.
    unsafe { libc::pthread_atfork(Some(note_unlogged_writes), None, None) };
    announce_write_log(false);
}
