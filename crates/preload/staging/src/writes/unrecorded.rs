//! The functions whose writes cannot be recorded, and therefore invalidate the append log of their file.

use core::ffi::{c_int, c_uint};

use libc::off_t;
use respare_interpose::{Errno, SavedErrno, declare_next, export, interpose, set_errno};

use super::appends::invalidate_append_log;
use crate::failures::{check_preallocation, check_write_result};
use crate::reads::read_watched;
use crate::{Opaque, Text};

declare_next! {
    static NEXT_PWRITEV2 = fn pwritev2(c_int, Opaque, c_int, off_t, c_int) -> isize;
}

fn write_unrecorded<T>(descriptor: c_int, write: impl FnOnce() -> T) -> T {
    invalidate_append_log(descriptor);
    write()
}

fn copy_unrecorded(descriptor: c_int, copy: impl FnOnce() -> isize) -> isize {
    check_write_result(descriptor, write_unrecorded(descriptor, copy))
}

interpose! {
    // glibc makes its system call inline.
    fn herror(prefix: Text) -> () = |next| write_unrecorded(libc::STDERR_FILENO, || next(prefix));

    // From glibc 2.37 on, these write without a stream. A `va_list` is passed as a pointer.
    fn vdprintf(file: c_int, format: Text, arguments: Opaque) -> c_int =
        |next| write_unrecorded(file, || next(file, format, arguments));
    fn __vdprintf_chk(file: c_int, flag: c_int, format: Text, arguments: Opaque) -> c_int =
        |next| write_unrecorded(file, || next(file, flag, format, arguments));

    fn sendfile | sendfile64(target: c_int, source: c_int, offset: Opaque, size: usize) -> isize =
        |next| read_watched(source, || copy_unrecorded(target, || next(target, source, offset, size)));
    fn copy_file_range(
        source: c_int, from: Opaque, target: c_int, to: Opaque, size: usize, flags: c_uint
    ) -> isize =
        |next| read_watched(source, || copy_unrecorded(target, || next(source, from, target, to, size, flags)));

    fn aio_write | aio_write64(request: *mut libc::aiocb) -> c_int =
        |next| write_unrecorded((*request).aio_fildes, || next(request));
    fn lio_listio | lio_listio64(
        mode: c_int, requests: *const *mut libc::aiocb, count: c_int, event: Opaque
    ) -> c_int = |next| {
        for request in (0..count).filter_map(|index| (*requests.add(index as usize)).as_ref()) {
            invalidate_append_log(request.aio_fildes);
        }
        next(mode, requests, count, event)
    };

    fn posix_fallocate | posix_fallocate64(file: c_int, offset: off_t, length: off_t) -> c_int = |next| {
        let _errno = SavedErrno::save();
        let error = write_unrecorded(file, || {
            set_errno(0);
            next(file, offset, length)
        });
        // glibc's emulation returns `EBADF` if its `fstat` fails, and leaves the cause in `errno`.
        check_preallocation(file, if error == libc::EBADF { Errno::get_last() } else { Errno(error) });
        error
    };
}

export! {
    fn pwritev2 | pwritev64v2(
        file: c_int, parts: Opaque, count: c_int, offset: off_t, flags: c_int
    ) -> isize =
        copy_unrecorded(file, || NEXT_PWRITEV2.get_function()(file, parts, count, offset, flags));
}
