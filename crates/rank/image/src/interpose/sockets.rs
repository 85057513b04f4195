//! The calls that fail with `EINTR` despite `SA_RESTART` if their socket has a timeout. After a
//! suspension they wait for the rest of that timeout. A write, a copy or a read of a memory
//! device that a suspension has ended early continues too.

use std::ffi::{c_int, c_short, c_uint, c_void};

use libc::{POLLIN, POLLOUT};
use respare_image_abi::system_call::invoke;

use super::clocks::{create_timespec, read_timeout_clock};
use super::waits::{retry_plain, watch_suspensions};

type Pointer = *mut c_void;

/// Returns `value` if the call fails. `T` is the type of `option`.
fn read_option<T>(socket: c_int, option: c_int, mut value: T) -> T {
    let mut length = size_of::<T>() as libc::socklen_t;
    // SAFETY: the call writes only to `value` and `length`.
    unsafe {
        libc::getsockopt(socket, libc::SOL_SOCKET, option, (&raw mut value).cast(), &mut length)
    };
    value
}

/// Returns 0 if the socket has no timeout for `event`.
fn read_timeout_nanoseconds(socket: c_int, event: c_short) -> i64 {
    let option = if event == POLLIN { libc::SO_RCVTIMEO } else { libc::SO_SNDTIMEO };
    let timeout = read_option(socket, option, libc::timeval { tv_sec: 0, tv_usec: 0 });
    timeout.tv_sec.saturating_mul(1_000_000_000).saturating_add(timeout.tv_usec * 1000)
}

pub fn retry_transfer(socket: c_int, event: c_short, call: impl Fn() -> isize) -> isize {
    let (start, mut is_repeated) = (read_timeout_clock(), false);
    retry_plain(|| {
        if std::mem::replace(&mut is_repeated, true)
            && let timeout @ 1.. = read_timeout_nanoseconds(socket, event)
        {
            let rest = create_timespec((timeout - (read_timeout_clock() - start)).max(0));
            let mut request = libc::pollfd { fd: socket, events: event, revents: 0 };
            // SAFETY: the call writes only to `request`.
            match unsafe { libc::ppoll(&mut request, 1, &rest, std::ptr::null()) } {
                0 => {
                    errno::set_errno(errno::Errno(libc::EAGAIN));
                    return -1;
                }
                -1 => return -1,
                _ => {}
            }
        }
        call() as i64
    }) as isize
}

/// For a `call` that transfers all the bytes at an address unless it is interrupted. Returns how
/// many, or -1.
pub fn transfer_all(
    file: c_int,
    event: c_short,
    data: Pointer,
    size: usize,
    call: impl Fn(Pointer, usize) -> isize,
) -> isize {
    let call = |done_bytes: usize| call(data.wrapping_add(done_bytes), size - done_bytes);
    continue_transfer(size, || true, |done_bytes| retry_transfer(file, event, || call(done_bytes)))
}

/// Repeats `call` with the bytes done so far, while a suspension has shortened it. `is_continuable`
/// returns whether only a signal can shorten it before the end of the data.
fn continue_transfer(
    size: usize,
    is_continuable: impl Fn() -> bool,
    call: impl Fn(usize) -> isize,
) -> isize {
    let mut done_bytes = 0;
    loop {
        let is_suspended = watch_suspensions();
        let count = call(done_bytes);
        if count <= 0 {
            return if done_bytes > 0 { done_bytes as isize } else { count };
        }
        done_bytes += count as usize;
        if done_bytes == size || !is_suspended() || !is_continuable() {
            return done_bytes as isize;
        }
    }
}

/// Returns the type of `file` and the major number of its device. It bypasses the replaced `fstat`.
fn read_file_type(file: c_int) -> Option<(libc::mode_t, c_uint)> {
    // SAFETY: zeros are a valid `stat`, and the kernel writes only to `status`.
    unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        (invoke(libc::SYS_fstat, [file as usize, &raw mut status as usize]) == 0)
            .then(|| (status.st_mode & libc::S_IFMT, libc::major(status.st_rdev)))
    }
}

/// Any pending signal shortens a read of a memory device, such as `/dev/zero` or `/dev/urandom`.
fn read_bytes(
    file: c_int,
    data: Pointer,
    size: usize,
    call: impl Fn(Pointer, usize) -> isize,
) -> isize {
    const MEMORY_DEVICE_MAJOR: c_uint = 1;
    let is_memory_device = || read_file_type(file) == Some((libc::S_IFCHR, MEMORY_DEVICE_MAJOR));
    continue_transfer(size, is_memory_device, |done_bytes| {
        retry_transfer(file, POLLIN, || call(data.wrapping_add(done_bytes), size - done_bytes))
    })
}

/// `call` copies a number of bytes to `target`, and advances the offsets. A copy to a pipe ends when that is full.
fn copy_bytes(target: c_int, size: usize, call: impl Fn(usize) -> isize) -> isize {
    let is_continuable = || read_file_type(target).is_some_and(|(kind, _)| kind != libc::S_IFIFO);
    continue_transfer(size, is_continuable, |done_bytes| {
        retry_transfer(target, POLLOUT, || call(size - done_bytes))
    })
}

/// `call` writes the `parts` that `get_parts` returns, and `write_rest` what a suspension has left.
fn write_parts<'a>(
    file: c_int,
    call: impl Fn() -> isize,
    get_parts: impl FnOnce() -> &'a [libc::iovec],
    write_rest: impl Fn(Pointer, usize) -> isize,
) -> isize {
    let is_suspended = watch_suspensions();
    let count = retry_transfer(file, POLLOUT, call);
    if count <= 0 || !is_suspended() {
        return count;
    }
    let (mut done_bytes, mut part_end) = (count as usize, 0);
    for part in get_parts() {
        part_end += part.iov_len;
        if let Some(rest_bytes @ 1..) = part_end.checked_sub(done_bytes) {
            let data = part.iov_base.wrapping_add(part.iov_len - rest_bytes);
            done_bytes += write_rest(data, rest_bytes).max(0) as usize;
        }
        if done_bytes < part_end {
            break;
        }
    }
    done_bytes as isize
}

fn receive_bytes(
    socket: c_int,
    data: Pointer,
    size: usize,
    flags: c_int,
    call: impl Fn(Pointer, usize) -> isize,
) -> isize {
    match flags & (libc::MSG_WAITALL | libc::MSG_PEEK | libc::MSG_TRUNC) {
        libc::MSG_WAITALL if read_option(socket, libc::SO_TYPE, 0) == libc::SOCK_STREAM => {
            transfer_all(socket, POLLIN, data, size, call)
        }
        _ => retry_transfer(socket, POLLIN, || call(data, size)),
    }
}

interpose! {
    fn read(file: c_int, data: Pointer, size: usize) -> isize
        = |next| read_bytes(file, data, size, |data, size| next(file, data, size));
    fn __read_chk(file: c_int, data: Pointer, size: usize, capacity: usize) -> isize
        = |next| read_bytes(file, data, size, |data, size| next(file, data, size, capacity));
    fn readv(file: c_int, parts: Pointer, count: c_int) -> isize
        = |next| retry_transfer(file, POLLIN, || next(file, parts, count));

    fn write(file: c_int, data: Pointer, size: usize) -> isize
        = |next| transfer_all(file, POLLOUT, data, size, |data, size| next(file, data, size));
    fn writev(file: c_int, parts: *const libc::iovec, count: c_int) -> isize = |next| {
        let get_parts = || std::slice::from_raw_parts(parts, count as usize);
        write_parts(file, || next(file, parts, count), get_parts, |data, size| write(file, data, size))
    };

    fn sendfile | sendfile64(target: c_int, source: c_int, offset: Pointer, size: usize) -> isize
        = |next| copy_bytes(target, size, |size| next(target, source, offset, size));
    fn copy_file_range(source: c_int, from: Pointer, target: c_int, to: Pointer, size: usize, flags: c_uint) -> isize
        = |next| copy_bytes(target, size, |size| next(source, from, target, to, size, flags));
    fn getrandom(data: Pointer, size: usize, flags: c_uint) -> isize = |next| {
        continue_transfer(size, || true, |done_bytes| next(data.wrapping_add(done_bytes), size - done_bytes, flags))
    };

    fn recv(socket: c_int, data: Pointer, size: usize, flags: c_int) -> isize
        = |next| receive_bytes(socket, data, size, flags, |data, size| next(socket, data, size, flags));
    fn __recv_chk(socket: c_int, data: Pointer, size: usize, capacity: usize, flags: c_int) -> isize
        = |next| receive_bytes(socket, data, size, flags, |data, size| next(socket, data, size, capacity, flags));
    fn recvfrom(socket: c_int, data: Pointer, size: usize, flags: c_int, peer: Pointer, length: Pointer)
        -> isize = |next| receive_bytes(socket, data, size, flags, |data, size| next(socket, data, size, flags, peer, length));
    fn recvmsg(socket: c_int, message: Pointer, flags: c_int) -> isize
        = |next| retry_transfer(socket, POLLIN, || next(socket, message, flags));

    fn send(socket: c_int, data: Pointer, size: usize, flags: c_int) -> isize
        = |next| transfer_all(socket, POLLOUT, data, size, |data, size| next(socket, data, size, flags));
    fn sendto(socket: c_int, data: Pointer, size: usize, flags: c_int, peer: Pointer, length: u32)
        -> isize = |next| transfer_all(socket, POLLOUT, data, size, |data, size| next(socket, data, size, flags, peer, length));
    fn sendmsg(socket: c_int, message: *const libc::msghdr, flags: c_int) -> isize = |next| {
        let get_parts = || std::slice::from_raw_parts((*message).msg_iov, (*message).msg_iovlen);
        write_parts(socket, || next(socket, message, flags), get_parts, |data, size| send(socket, data, size, flags))
    };
}
