//! Connections with both ends in the rank's tree, and socket pairs with one end closed. Event loops use
//! them to wake themselves, ksh for its pipelines, and Python's `multiprocessing` for its managers.

use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::time::Duration;

use rustix::event::PollFlags;
use rustix::net::sockopt::{self, Timeout};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvFlags, ReturnFlags, SendFlags, Shutdown, SocketAddrAny,
    SocketFlags, SocketType, netlink,
};
use serde::{Deserialize, Serialize};

use super::pipe::poll_events;
use super::{Description, OpenDescriptor, tcp_pair};
use crate::error::{Context, Obstacle, check_result};

// From linux/sock_diag.h and linux/unix_diag.h.
const SOCK_DIAG_BY_FAMILY: u32 = 20;
const UDIAG_SHOW_PEER: u32 = 4;
const UNIX_DIAG_PEER: u32 = 2;
const UNIX_DIAG_SHUTDOWN: u32 = 6;
/// The bits of `UNIX_DIAG_SHUTDOWN`.
const SHUTDOWN_BITS: [(u8, Shutdown); 2] = [(1, Shutdown::Read), (2, Shutdown::Write)];

const INTEGER_OPTIONS: [i32; 2] = [libc::SO_RCVLOWAT, libc::SO_OOBINLINE];

#[derive(Clone, Debug, Serialize, Deserialize)]
struct SocketEnd {
    /// One of its descriptors.
    number: RawFd,
    send_buffer_bytes: usize,
    shutdown_bits: u8,
    /// The values of [`INTEGER_OPTIONS`].
    options: [i32; INTEGER_OPTIONS.len()],
    /// For receiving and for sending.
    timeouts: [Option<Duration>; 2],
    #[serde(with = "serde_bytes")]
    unread_bytes: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SocketPair {
    family: u16,
    socket_type: u32,
    /// The second is missing if it has been closed.
    ends: Vec<SocketEnd>,
}

/// Returns the inode of the other end, if that is among `descriptors`.
pub fn find_peer_inode(socket: &OpenDescriptor, descriptors: &[OpenDescriptor]) -> Option<u64> {
    if !is_unix_socket(socket) {
        return tcp_pair::find_peer_inode(socket, descriptors);
    }
    let (inode, _) = query_socket(socket).ok()?;
    let peer = descriptors.iter().find(|it| it.get_inode() == [socket.status.st_dev, inode])?;
    // A datagram socket can have any number of senders.
    (query_socket(peer).ok()?.0 == socket.status.st_ino).then_some(inode)
}

fn is_unix_socket(socket: &OpenDescriptor) -> bool {
    sockopt::socket_domain(socket) == Ok(AddressFamily::UNIX)
}

/// Returns whether `socketpair` has created the socket, and the other end is closed.
fn is_remaining_end(descriptor: &OpenDescriptor) -> Result<bool, Obstacle> {
    let is_unnamed = |address: SocketAddrAny| {
        address.address_family() == AddressFamily::UNIX
            && address.addr_len() as usize == size_of::<libc::sa_family_t>()
    };
    let is_pair = rustix::net::getsockname(descriptor).is_ok_and(is_unnamed)
        && rustix::net::getpeername(descriptor).ok().flatten().is_some_and(is_unnamed);
    if !is_pair {
        return Ok(false);
    }
    query_socket(descriptor).map(|(inode, _)| inode == 0).map_err(|error| {
        descriptor.refuse(&format!("a socket whose peer the kernel does not name: {error}"))
    })
}

/// Returns the inode of the peer or 0, and the bits of [`SHUTDOWN_BITS`].
fn query_socket(descriptor: &OpenDescriptor) -> io::Result<(u64, u8)> {
    let inode = descriptor.status.st_ino as u32;
    let (family, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
    let socket =
        rustix::net::socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol)?;
    // A `nlmsghdr`, then a `unix_diag_req` for all states and any cookie.
    let kind = SOCK_DIAG_BY_FAMILY | (libc::NLM_F_REQUEST as u32) << 16;
    let request = [40, kind, 0, 0, libc::AF_UNIX as u32, !0, inode, UDIAG_SHOW_PEER, !0, !0];
    rustix::net::send(&socket, bytemuck::bytes_of(&request), SendFlags::empty())?;
    let mut reply = [0u32; 32];
    rustix::net::recv(&socket, bytemuck::bytes_of_mut(&mut reply), RecvFlags::DONTWAIT)?;
    // A `nlmsghdr`, then an error number, or a `unix_diag_msg` and the attributes.
    match reply[..12] {
        [_, kind, _, _, error, ..] if kind & 0xffff == libc::NLMSG_ERROR as u32 => {
            Err(io::Error::from_raw_os_error(-(error as i32)))
        }
        [.., first_attribute, peer, second_attribute, bits]
            if [first_attribute >> 16, second_attribute >> 16]
                == [UNIX_DIAG_PEER, UNIX_DIAG_SHUTDOWN] =>
        {
            Ok((peer.into(), bits as u8))
        }
        _ => Err(io::ErrorKind::NotConnected.into()),
    }
}

pub fn read_option(socket: &OpenDescriptor, option: i32) -> io::Result<i32> {
    let (mut value, mut length) = (0, size_of::<i32>() as u32);
    // SAFETY: the kernel writes only to `value` and `length`.
    let result = unsafe {
        libc::getsockopt(
            socket.number,
            libc::SOL_SOCKET,
            option,
            (&raw mut value).cast(),
            &mut length,
        )
    };
    check_result(result).map(|_| value)
}

pub fn write_option(socket: impl AsFd, option: i32, value: i32) -> io::Result<()> {
    let (number, length) = (socket.as_fd().as_raw_fd(), size_of::<i32>() as u32);
    // SAFETY: the kernel only reads `value`.
    let result = unsafe {
        libc::setsockopt(number, libc::SOL_SOCKET, option, (&raw const value).cast(), length)
    };
    check_result(result).map(drop)
}

impl SocketEnd {
    /// Returns `None` if the socket has an error, or holds more than plain bytes of a stream.
    fn capture(descriptor: &OpenDescriptor, is_stream: bool) -> io::Result<Option<Self>> {
        let events = poll_events(descriptor, PollFlags::IN | PollFlags::PRI)?;
        // With a peek offset, reading the unread bytes would move it.
        let has_peek_offset = read_option(descriptor, libc::SO_PEEK_OFF).is_ok_and(|it| it >= 0);
        let is_unix = is_unix_socket(descriptor);
        if !(events - PollFlags::IN - PollFlags::HUP).is_empty()
            || !is_stream && !events.is_empty()
            || has_peek_offset
        {
            return Ok(None);
        }
        let mut unread_bytes = vec![0; rustix::io::ioctl_fionread(descriptor)? as usize];
        if !unread_bytes.is_empty() {
            let buffers = &mut [io::IoSliceMut::new(&mut unread_bytes)];
            let (control, flags) =
                (&mut RecvAncillaryBuffer::default(), RecvFlags::PEEK | RecvFlags::DONTWAIT);
            let message = rustix::net::recvmsg(descriptor, buffers, control, flags)?;
            if message.bytes != unread_bytes.len() || message.flags.contains(ReturnFlags::CTRUNC) {
                return Ok(None);
            }
        }
        let [first, second] = INTEGER_OPTIONS.map(|option| read_option(descriptor, option));
        Ok((!is_unix || !sockopt::socket_passcred(descriptor)?).then_some(Self {
            options: [first?, second?],
            number: descriptor.number,
            shutdown_bits: if is_unix { query_socket(descriptor)?.1 } else { 0 },
            send_buffer_bytes: sockopt::socket_send_buffer_size(descriptor)?,
            timeouts: [
                sockopt::socket_timeout(descriptor, Timeout::Recv)?,
                sockopt::socket_timeout(descriptor, Timeout::Send)?,
            ],
            unread_bytes,
        }))
    }

    /// Sends the unread bytes from `peer`, whose buffer [`Self::restore`] reduces again.
    fn restore_unread_bytes(&self, peer: impl AsFd) -> io::Result<()> {
        let mut bytes = &self.unread_bytes[..];
        sockopt::set_socket_send_buffer_size(&peer, 2 * bytes.len())?;
        while !bytes.is_empty() {
            bytes = &bytes[rustix::net::send(&peer, bytes, SendFlags::DONTWAIT)?..];
        }
        Ok(())
    }

    fn restore(&self, socket: impl AsFd) -> io::Result<()> {
        // The kernel doubles the value.
        sockopt::set_socket_send_buffer_size(&socket, self.send_buffer_bytes / 2)?;
        sockopt::set_socket_timeout(&socket, Timeout::Recv, self.timeouts[0])?;
        sockopt::set_socket_timeout(&socket, Timeout::Send, self.timeouts[1])?;
        for (option, value) in INTEGER_OPTIONS.into_iter().zip(self.options) {
            write_option(&socket, option, value)?;
        }
        for (_, direction) in SHUTDOWN_BITS.iter().filter(|(bit, _)| self.shutdown_bits & bit != 0)
        {
            rustix::net::shutdown(&socket, *direction)?;
        }
        Ok(())
    }
}

impl SocketPair {
    /// `group` has the descriptors of a socket and of its peer. Returns `None` for any other socket.
    pub fn capture(group: &[&OpenDescriptor]) -> Result<Option<Self>, Obstacle> {
        let (first, action) = (group[0], "inspect a socket pair");
        let second = group.iter().find(|end| end.get_inode() != first.get_inode());
        // That is a member's connection that an earlier restore has reset.
        let is_reset = || {
            let events = poll_events(first, PollFlags::empty());
            first.is_of_member() && events.is_ok_and(|it| it.contains(PollFlags::ERR))
        };
        if second.is_none() && (!is_remaining_end(first)? || is_reset()) {
            return Ok(None);
        }
        for end in group.iter().filter(|end| !is_unix_socket(end)) {
            if !tcp_pair::wait_for_delivery(end).context(action)? {
                return Err(end.refuse("a TCP connection that is full or half closed"));
            }
        }
        let socket_type = sockopt::socket_type(first).context(action)?;
        let capture_end = |end: &OpenDescriptor| {
            let saved =
                SocketEnd::capture(end, socket_type == SocketType::STREAM).context(action)?;
            saved.ok_or_else(|| {
                end.refuse("a socket with an error, packets or ancillary data, or SO_PEEK_OFF")
            })
        };
        Ok(Some(Self {
            family: sockopt::socket_domain(first).context(action)?.as_raw(),
            socket_type: socket_type.as_raw(),
            ends: [first]
                .into_iter()
                .chain(second.copied())
                .map(capture_end)
                .collect::<Result<_, _>>()?,
        }))
    }

    pub fn restore(&self, descriptions: &[Description]) -> io::Result<()> {
        let socket_type = SocketType::from_raw(self.socket_type);
        let sockets: [_; 2] = match AddressFamily::from_raw(self.family) {
            family @ AddressFamily::UNIX => {
                rustix::net::socketpair(family, socket_type, SocketFlags::CLOEXEC, None)?.into()
            }
            family => tcp_pair::create_pair(family == AddressFamily::INET6)?,
        };
        for (end, peer) in self.ends.iter().zip(sockets.iter().rev()) {
            end.restore_unread_bytes(peer)?;
        }
        for description in descriptions {
            let index = usize::from(description.numbers[0].0 != self.ends[0].number);
            self.ends[index].restore(&sockets[index])?;
            description.install(&sockets[index])?;
        }
        Ok(())
    }
}
