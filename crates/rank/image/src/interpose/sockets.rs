//! The calls that fail with `EINTR` despite `SA_RESTART` if their socket has a timeout. After a
//! suspension they wait for the rest of that timeout.

use std::ffi::{c_int, c_short, c_void};

use libc::{CLOCK_MONOTONIC, POLLIN, POLLOUT};

use super::clocks::{create_timespec, read_clock};
use super::waits::retry_plain;

type Pointer = *mut c_void;

/// Returns 0 if the socket has no timeout for `event`.
fn read_timeout_nanoseconds(socket: c_int, event: c_short) -> i64 {
    let option = if event == POLLIN { libc::SO_RCVTIMEO } else { libc::SO_SNDTIMEO };
    let mut timeout = libc::timeval { tv_sec: 0, tv_usec: 0 };
    let mut length = size_of_val(&timeout) as libc::socklen_t;
    // SAFETY: the call writes only to `timeout` and `length`.
    unsafe {
        libc::getsockopt(socket, libc::SOL_SOCKET, option, (&raw mut timeout).cast(), &mut length)
    };
    timeout.tv_sec.saturating_mul(1_000_000_000).saturating_add(timeout.tv_usec * 1000)
}

fn retry_transfer(socket: c_int, event: c_short, call: impl Fn() -> isize) -> isize {
    let (start, mut is_repeated) = (read_clock(CLOCK_MONOTONIC), false);
    retry_plain(|| {
        if std::mem::replace(&mut is_repeated, true)
            && let timeout @ 1.. = read_timeout_nanoseconds(socket, event)
        {
            let rest = create_timespec((timeout - (read_clock(CLOCK_MONOTONIC) - start)).max(0));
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

interpose! {
    fn recv(socket: c_int, data: Pointer, size: usize, flags: c_int) -> isize
        = |next| retry_transfer(socket, POLLIN, || next(socket, data, size, flags));
    fn __recv_chk(socket: c_int, data: Pointer, size: usize, capacity: usize, flags: c_int) -> isize
        = |next| retry_transfer(socket, POLLIN, || next(socket, data, size, capacity, flags));
    fn recvfrom(socket: c_int, data: Pointer, size: usize, flags: c_int, peer: Pointer, length: Pointer)
        -> isize = |next| retry_transfer(socket, POLLIN, || next(socket, data, size, flags, peer, length));
    fn recvmsg(socket: c_int, message: Pointer, flags: c_int) -> isize
        = |next| retry_transfer(socket, POLLIN, || next(socket, message, flags));

    fn send(socket: c_int, data: Pointer, size: usize, flags: c_int) -> isize
        = |next| retry_transfer(socket, POLLOUT, || next(socket, data, size, flags));
    fn sendto(socket: c_int, data: Pointer, size: usize, flags: c_int, peer: Pointer, length: u32)
        -> isize = |next| retry_transfer(socket, POLLOUT, || next(socket, data, size, flags, peer, length));
    fn sendmsg(socket: c_int, message: Pointer, flags: c_int) -> isize
        = |next| retry_transfer(socket, POLLOUT, || next(socket, message, flags));
}
