//! Makes the PMIx server accept only connections of its own user. It is preloaded, because libpmix
//! accepts on a loopback port of its own, and trusts the user id that a TCP client claims.

#![no_std]

use core::ffi::{CStr, c_int};
use core::mem;

use libc::{AF_INET, nlmsghdr, sockaddr, sockaddr_in, socklen_t, uid_t};
use respare_interpose::{export, parse_number};

respare_interpose::define_runtime!();

const SOCK_DIAG_BY_FAMILY: u16 = 20;

/// `inet_diag_sockid`
#[repr(C)]
#[derive(Default)]
struct SocketId {
    ports: [u16; 2],
    addresses: [[u32; 4]; 2],
    interface: u32,
    cookie: [u32; 2],
}

/// A header and an `inet_diag_req_v2`.
#[repr(C)]
struct Request {
    header: nlmsghdr,
    family: u8,
    protocol: u8,
    extensions: u16,
    states: u32,
    id: SocketId,
}

/// A header and an `inet_diag_msg`.
#[repr(C)]
struct Reply {
    header: nlmsghdr,
    state: [u8; 4],
    id: SocketId,
    counters: [u32; 3],
    user_id: uid_t,
    inode: u32,
}

/// Looks up the socket from `source` to `target`. Fails on a kernel without the module `tcp_diag`.
fn query_socket(source: &sockaddr_in, target: &sockaddr_in) -> Option<Reply> {
    let request = Request {
        header: nlmsghdr {
            nlmsg_len: size_of::<Request>() as u32,
            nlmsg_type: SOCK_DIAG_BY_FAMILY,
            nlmsg_flags: libc::NLM_F_REQUEST as u16,
            nlmsg_seq: 0,
            nlmsg_pid: 0,
        },
        family: AF_INET as u8,
        protocol: libc::IPPROTO_TCP as u8,
        extensions: 0,
        states: u32::MAX,
        id: SocketId {
            ports: [source.sin_port, target.sin_port],
            addresses: [source, target].map(|address| [address.sin_addr.s_addr, 0, 0, 0]),
            interface: 0,
            cookie: [u32::MAX; 2],
        },
    };
    let socket_type = libc::SOCK_DGRAM | libc::SOCK_CLOEXEC;
    // SAFETY: any bytes are a valid reply, and each call gets the size of its structure.
    unsafe {
        let mut reply: Reply = mem::zeroed();
        let socket = libc::socket(libc::AF_NETLINK, socket_type, libc::NETLINK_SOCK_DIAG);
        let (request_size, reply_size) = (size_of::<Request>(), size_of::<Reply>());
        let is_answered = libc::send(socket, (&raw const request).cast(), request_size, 0)
            == request_size as isize
            && libc::recv(socket, (&raw mut reply).cast(), reply_size, libc::MSG_DONTWAIT)
                == reply_size as isize;
        libc::close(socket);
        (is_answered && reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY).then_some(reply)
    }
}

/// Returns the owner in a `line` of /proc/net/tcp, if it describes the open socket from `source` to `target`.
fn parse_owner(line: &[u8], source: &sockaddr_in, target: &sockaddr_in) -> Option<uid_t> {
    let mut fields = line.split(|&byte| byte == b' ').filter(|field| !field.is_empty()).skip(1);
    for expected in [source, target] {
        let (address, rest) = parse_number(fields.next()?, 16);
        let (port, _) = parse_number(rest.strip_prefix(b":")?, 16);
        if address != expected.sin_addr.s_addr.into()
            || port != u16::from_be(expected.sin_port).into()
        {
            return None;
        }
    }
    let (user_id, _) = parse_number(fields.nth(4)?, 10);
    let (inode, _) = parse_number(fields.nth(1)?, 10);
    (inode != 0).then_some(user_id as uid_t)
}

/// Finds the owner on every kernel, in a time that grows with the host's socket count.
fn search_owner(source: &sockaddr_in, target: &sockaddr_in) -> Option<uid_t> {
    // SAFETY: both arguments are strings.
    let table = unsafe { libc::fopen(c"/proc/self/net/tcp".as_ptr(), c"re".as_ptr()) };
    if table.is_null() {
        return None;
    }
    let mut line = [0_u8; 256];
    let mut owner = None;
    while owner.is_none() {
        // SAFETY: the stream is open, and the call gets the length of `line`.
        if unsafe { libc::fgets(line.as_mut_ptr().cast(), line.len() as c_int, table) }.is_null() {
            break;
        }
        owner = CStr::from_bytes_until_nul(&line)
            .ok()
            .and_then(|line| parse_owner(line.to_bytes(), source, target));
    }
    // SAFETY: the stream is open.
    unsafe { libc::fclose(table) };
    owner
}

type AddressFunction = unsafe extern "C" fn(c_int, *mut sockaddr, *mut socklen_t) -> c_int;

/// `function` is `getsockname` or `getpeername`. A longer address is truncated.
fn read_address(function: AddressFunction, connection: c_int) -> Option<sockaddr_in> {
    let mut length = size_of::<sockaddr_in>() as socklen_t;
    // SAFETY: any bytes are a valid address, and the call writes at most `length` of them.
    unsafe {
        let mut address: sockaddr_in = mem::zeroed();
        (function(connection, (&raw mut address).cast(), &mut length) == 0).then_some(address)
    }
}

fn is_permitted(connection: c_int) -> bool {
    let Some(local) = read_address(libc::getsockname, connection) else { return false };
    // The permissions of the session directory protect a Unix socket.
    if c_int::from(local.sin_family) != AF_INET {
        return c_int::from(local.sin_family) == libc::AF_UNIX;
    }
    let Some(peer) = read_address(libc::getpeername, connection) else { return false };
    let owner = match query_socket(&peer, &local) {
        // A closed socket has no inode.
        Some(reply) => (reply.inode != 0).then_some(reply.user_id),
        None => search_owner(&peer, &local),
    };
    // SAFETY: the call has no preconditions.
    owner == Some(unsafe { libc::geteuid() })
}

export! {
    fn accept4(listener: c_int, address: *mut sockaddr, length: *mut socklen_t, flags: c_int) -> c_int = loop {
        let connection = libc::syscall(libc::SYS_accept4, listener, address, length, flags) as c_int;
        if connection < 0 || is_permitted(connection) {
            return connection;
        }
        libc::close(connection);
    };

    fn accept(listener: c_int, address: *mut sockaddr, length: *mut socklen_t) -> c_int =
        accept4(listener, address, length, 0);
}
