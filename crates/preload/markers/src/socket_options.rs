//! Reads and sets the options of a socket.

use core::ffi::c_int;
use core::ptr;

use libc::socklen_t;

pub(crate) fn get_option(descriptor: c_int, level: c_int, name: c_int) -> Option<c_int> {
    let mut value = 0;
    let mut length = size_of::<c_int>() as socklen_t;
    // SAFETY: `value` has `length` bytes.
    let result =
        unsafe { libc::getsockopt(descriptor, level, name, (&raw mut value).cast(), &mut length) };
    (result == 0).then_some(value)
}

pub(crate) fn set_option<T>(descriptor: c_int, level: c_int, name: c_int, value: &T) -> bool {
    let length = size_of::<T>() as socklen_t;
    // SAFETY: `value` has `length` bytes, which the kernel only reads.
    unsafe { libc::setsockopt(descriptor, level, name, ptr::from_ref(value).cast(), length) == 0 }
}

pub(crate) fn is_tcp_socket(descriptor: c_int) -> bool {
    get_option(descriptor, libc::SOL_SOCKET, libc::SO_PROTOCOL) == Some(libc::IPPROTO_TCP)
}
