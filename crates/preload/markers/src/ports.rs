//! Lets the outgoing connections of all ranks on a host share their local ports.
//!
//! Open MPI binds each of them to port 0, which takes a port for that socket alone, also during its
//! `TIME_WAIT` after a rollback. `connect` needs only a unique pair of addresses, so the choice is left to it.

use core::ffi::c_int;
use core::mem;

use libc::{IP_BIND_ADDRESS_NO_PORT, IPPROTO_IP, sockaddr, sockaddr_in, sockaddr_in6, socklen_t};
use respare_interpose::{SavedErrno, interpose};

use crate::listeners::NEXT_BIND;
use crate::socket_options::{get_option, is_tcp_socket, set_option};

/// Returns the port of an IPv4 or IPv6 address, which both have it at the same offset.
///
/// # Safety
/// `address` must be null or have `length` bytes.
pub(crate) unsafe fn read_port(address: *const sockaddr, length: socklen_t) -> Option<u16> {
    if address.is_null() || (length as usize) < size_of::<sockaddr_in>() {
        return None;
    }
    // SAFETY: the address has that many bytes.
    let address = unsafe { address.cast::<sockaddr_in>().read_unaligned() };
    matches!(address.sin_family.into(), libc::AF_INET | libc::AF_INET6)
        .then(|| u16::from_be(address.sin_port))
}

/// Call it before a `bind` to port 0. `connect`, `listen` or `getsockname` then selects the port.
pub(crate) fn defer_port_selection(descriptor: c_int) {
    let _errno = SavedErrno::save();
    if is_tcp_socket(descriptor) {
        set_option(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &1);
    }
}

/// Completes a deferred `bind`. `get_name` is libc's `getsockname`. Returns whether the socket is usable.
fn select_deferred_port(
    descriptor: c_int,
    get_name: impl FnOnce(*mut sockaddr, *mut socklen_t) -> c_int,
) -> bool {
    let errno = SavedErrno::save();
    // SAFETY: zeros are a valid address.
    let mut address: sockaddr_in6 = unsafe { mem::zeroed() };
    let (pointer, mut length) = ((&raw mut address).cast(), size_of_val(&address) as socklen_t);
    let is_deferred = get_option(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT) == Some(1)
        && get_name(pointer, &mut length) == 0
        && address.sin6_port == 0;
    drop(errno);
    // SAFETY: `pointer` has `length` bytes. The kernel accepts a second `bind` of a socket without a port.
    !is_deferred
        || set_option(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &0)
            && unsafe { NEXT_BIND.get_function()(descriptor, pointer, length) } == 0
}

interpose! {
    fn getsockname(descriptor: c_int, address: *mut sockaddr, length: *mut socklen_t) -> c_int = |next| {
        let has_port = select_deferred_port(descriptor, |address, length| next(descriptor, address, length));
        if has_port { next(descriptor, address, length) } else { -1 }
    };
}
