//! Opens, duplicates and closes files.

use core::ffi::{CStr, c_int, c_long, c_uint};

use libc::{
    AT_FDCWD, FILE, O_CREAT, O_EXCL, O_RDONLY, O_RDWR, O_TMPFILE, O_TRUNC, O_WRONLY, mode_t, off_t,
};
use respare_interpose::{ByteString, ReturnValue, SavedErrno, borrow_text, export, interpose};

use super::{stage_call, stage_with_message};
use crate::agent::{CallKind, PathCall};
use crate::deferred_errors::{check_deferred_error, check_deferred_errors, is_staged_writer};
use crate::descriptors::{close_file, stdin, track_duplicate, track_open};
use crate::failures::check_write_result;
use crate::writes::{self, appends};
use crate::{Text, file_locks, kernel, reads};

/// A descriptor or a stream.
trait OpenedFile: ReturnValue {
    /// # Safety
    /// `self` must be the result of a function that opens a file.
    unsafe fn get_descriptor(self) -> c_int;
}

impl OpenedFile for c_int {
    unsafe fn get_descriptor(self) -> c_int {
        self
    }
}

impl OpenedFile for *mut FILE {
    unsafe fn get_descriptor(self) -> c_int {
        // SAFETY: the stream is open.
        if self.is_null() { -1 } else { unsafe { libc::fileno(self) } }
    }
}

/// # Safety
/// `path` must be null or a string, and `open` must open the path that it gets.
unsafe fn open_file<T: OpenedFile>(
    directory: c_int,
    path: Text,
    flags: c_int,
    open: impl FnOnce(Text) -> T,
) -> T {
    // SAFETY: the caller guarantees it.
    unsafe {
        stage_with_message(
            CallKind::Open.at_directory(directory, flags),
            path,
            |actual_path, message| {
                let file = open(actual_path);
                let descriptor = file.get_descriptor();
                track_open(descriptor, message, borrow_text(path).unwrap_or_default());
                reads::watch_reads(
                    descriptor,
                    actual_path != path && flags & (O_TRUNC | O_EXCL) == 0,
                );
                appends::prepare_write_records(descriptor, flags);
                file
            },
        )
    }
}

/// `open` is variadic. On 64-bit Linux, its optional `mode` is passed like a fixed argument.
fn select_mode(flags: c_int, mode: mode_t) -> mode_t {
    if flags & O_CREAT != 0 || flags & O_TMPFILE == O_TMPFILE { mode } else { 0 }
}

fn parse_stream_mode(mode: &CStr) -> c_int {
    let (letters, _) = mode.to_bytes().split_before(b',');
    let (access_mode, creation_flags) = match letters.first() {
        Some(b'r') => (O_RDONLY, 0),
        Some(b'a') => (O_WRONLY, O_CREAT | libc::O_APPEND),
        _ => (O_WRONLY, O_CREAT | O_TRUNC),
    };
    let access_mode = if letters.contains(&b'+') { O_RDWR } else { access_mode };
    access_mode | creation_flags | if letters.contains(&b'x') { O_EXCL } else { 0 }
}

/// Call it before `number` becomes a duplicate of `descriptor`.
fn prepare_replacement(descriptor: c_int, number: c_int) {
    if descriptor != number {
        check_deferred_error(number);
    }
    appends::record_close(number);
}

/// `freopen` ignores the errors of the file that it closes.
///
/// # Safety
/// `stream` must be a stream.
unsafe fn check_replaced_stream(stream: *mut FILE) {
    let _errno = SavedErrno::save();
    // SAFETY: the caller guarantees it.
    let descriptor = unsafe { libc::fileno(stream) };
    if is_staged_writer(descriptor) {
        // SAFETY: see above.
        unsafe { libc::fflush(stream) };
        check_deferred_error(descriptor);
    }
}

interpose! {
    fn open | open64(path: Text, flags: c_int, mode: mode_t) -> c_int =
        |next| open_file(AT_FDCWD, path, flags, |path| next(path, flags, select_mode(flags, mode)));
    fn openat | openat64(at: c_int, path: Text, flags: c_int, mode: mode_t) -> c_int =
        |next| open_file(at, path, flags, |path| next(at, path, flags, select_mode(flags, mode)));
    fn __open_2 | __open64_2(path: Text, flags: c_int) -> c_int =
        |next| open_file(AT_FDCWD, path, flags, |path| next(path, flags));
    fn __openat_2 | __openat64_2(at: c_int, path: Text, flags: c_int) -> c_int =
        |next| open_file(at, path, flags, |path| next(at, path, flags));
    fn creat | creat64(path: Text, mode: mode_t) -> c_int =
        |next| stage_call(PathCall::CREATE_FILE, path, |path| next(path, mode));
    fn fopen | fopen64(path: Text, mode: Text) -> *mut FILE = |next| {
        let flags = parse_stream_mode(CStr::from_ptr(mode));
        open_file(AT_FDCWD, path, flags, |path| next(path, mode))
    };
    fn freopen | freopen64(path: Text, mode: Text, stream: *mut FILE) -> *mut FILE = |next| {
        let flags = parse_stream_mode(CStr::from_ptr(mode));
        check_replaced_stream(stream);
        let errno = SavedErrno::save();
        let descriptor = libc::fileno(stream);
        drop(errno);
        // glibc opens this link for a null path.
        let link = kernel::format_descriptor_link(descriptor);
        let opened_path = borrow_text(path).unwrap_or(link.as_c_str());
        stdin::keep_position(descriptor, opened_path, || {
            open_file(AT_FDCWD, opened_path.as_ptr(), flags, |staged_path| {
                let is_unchanged = staged_path == opened_path.as_ptr();
                next(if is_unchanged { path } else { staged_path }, mode, stream)
            })
        })
    };
    fn truncate | truncate64(path: Text, length: off_t) -> c_int =
        |next| stage_call(CallKind::Open.with_flags(O_WRONLY), path, |path| {
            writes::note_unlogged_writes();
            next(path, length)
        });

    fn close(file: c_int) -> c_int = |next| close_file(file, || next(file));
    fn fclose(stream: *mut FILE) -> c_int = |next| {
        let errno = SavedErrno::save();
        let descriptor = libc::fileno(stream);
        drop(errno);
        close_file(descriptor, || next(stream))
    };
    fn close_range(first: c_uint, last: c_uint, flags: c_uint) -> c_int = |next| {
        if flags & libc::CLOSE_RANGE_CLOEXEC == 0 {
            check_deferred_errors(|file| (first..=last).contains(&(file as c_uint)));
        }
        next(first, last, flags)
    };
    fn closefrom(first: c_int) -> () = |next| {
        check_deferred_errors(|file| file >= first);
        next(first)
    };
    fn fsync | fdatasync(file: c_int) -> c_int = |next| check_write_result(file, next(file));

    fn dup(file: c_int) -> c_int = |next| track_duplicate(file, next(file));
    fn dup2(file: c_int, number: c_int) -> c_int = |next| {
        prepare_replacement(file, number);
        track_duplicate(file, next(file, number))
    };
    fn dup3(file: c_int, number: c_int, flags: c_int) -> c_int = |next| {
        prepare_replacement(file, number);
        track_duplicate(file, next(file, number, flags))
    };
}

export! {
    fn fcntl | fcntl64(file: c_int, command: c_int, argument: c_long) -> c_int = {
        if command == libc::F_SETFL {
            appends::check_new_status_flags(file, argument as c_int);
        }
        let result = file_locks::control_descriptor(file, command, argument);
        let is_duplication = matches!(command, libc::F_DUPFD | libc::F_DUPFD_CLOEXEC);
        if is_duplication { track_duplicate(file, result) } else { result }
    };
}
