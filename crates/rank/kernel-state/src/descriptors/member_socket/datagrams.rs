//! The receive queue of a member's UDP or Unix datagram socket. A restore sends it to the new socket from this host.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;

use rustix::event::PollFlags;
use rustix::io::Errno;
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, sockopt};
use serde::{Deserialize, Serialize};

use super::SavedAddress;
use crate::descriptors::OpenDescriptor;
use crate::descriptors::socket::{read_option, write_option};

/// A sender outside the job can add datagrams during the cut.
const MAX_DATAGRAM_COUNT: usize = 1 << 16;
const PEEK_FLAGS: RecvFlags = RecvFlags::PEEK.union(RecvFlags::DONTWAIT).union(RecvFlags::TRUNC);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Datagram {
    /// `None` for a Unix socket without a name.
    source: Option<SavedAddress>,
    bytes: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReceiveQueue {
    /// Empty if the queue cannot be saved.
    datagrams: Vec<Datagram>,
    buffer_bytes: usize,
}

/// Appends the datagrams from the socket's `SO_PEEK_OFF` on, up to a total of `max_count`.
fn peek_datagrams(
    socket: &OpenDescriptor,
    datagrams: &mut Vec<Datagram>,
    max_count: usize,
) -> io::Result<()> {
    let (mut buffer, mut is_continued) = (vec![0; 1 << 16], false);
    while is_continued || datagrams.len() < max_count {
        let (read_count, length, source) =
            match rustix::net::recvfrom(socket, &mut buffer[..], PEEK_FLAGS) {
                Err(Errno::AGAIN) => break,
                result => result?,
            };
        if !is_continued {
            let source = source.as_ref().map(SavedAddress::new).filter(SavedAddress::has_name);
            datagrams.push(Datagram { source, bytes: Vec::new() });
        }
        let datagram = datagrams.last_mut().expect("the first read continues no datagram");
        datagram.bytes.extend(&buffer[..read_count]);
        is_continued = length > read_count;
    }
    Ok(())
}

/// Leaves the datagrams queued, and changes `SO_PEEK_OFF`.
fn peek_queue(socket: &OpenDescriptor) -> io::Result<Vec<Datagram>> {
    let mut datagrams = Vec::new();
    // With an offset, Linux shows an empty datagram only once, and not after this call.
    write_option(socket, libc::SO_PEEK_OFF, -1)?;
    if rustix::io::ioctl_fionread(socket)? == 0 {
        peek_datagrams(socket, &mut datagrams, 1)?;
    }
    write_option(socket, libc::SO_PEEK_OFF, 0)?;
    peek_datagrams(socket, &mut datagrams, MAX_DATAGRAM_COUNT)?;
    Ok(datagrams)
}

/// Binds `socket` to `address`, or else to one that this host can send to. Returns the destination for its datagrams.
fn bind_receiver(socket: &OwnedFd, address: &SavedAddress) -> io::Result<SavedAddress> {
    let Ok(mut local) = SocketAddr::try_from(address.convert()) else {
        // A bind to the family alone chooses an abstract name.
        let unnamed = SavedAddress((libc::AF_UNIX as u16).to_ne_bytes().into());
        address.bind_socket(socket).or_else(|_| unnamed.bind_socket(socket))?;
        return Ok(SavedAddress::new(&rustix::net::getsockname(socket)?));
    };
    // A datagram for the address of the first host, or of a multicast group, would leave this one.
    if local.ip().is_multicast() || UdpSocket::bind((local.ip(), 0)).is_err() {
        local.set_ip(match local {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        });
    }
    sockopt::set_socket_reuseaddr(socket, true)?;
    if rustix::net::bind(socket, &local).is_err() {
        local.set_port(0);
        rustix::net::bind(socket, &local)?;
    }
    // Linux takes the unspecified address of a destination for that of the loopback interface.
    Ok(SavedAddress::new(&rustix::net::getsockname(socket)?))
}

impl Datagram {
    /// Returns whether the socket with `address` has sent it to itself.
    fn is_sent_from(&self, address: &SavedAddress) -> bool {
        let Some(source) = &self.source else { return false };
        match [source, address].map(|it| SocketAddr::try_from(it.convert())) {
            [Ok(source), Ok(own)] if own.ip().is_unspecified() => {
                source.ip().is_loopback() && source.port() == own.port()
            }
            _ => source.0 == address.0,
        }
    }
}

impl ReceiveQueue {
    /// `socket` has unread datagrams, and `events` are the result of its `poll`.
    pub fn capture(socket: &OpenDescriptor, events: PollFlags) -> io::Result<Self> {
        let is_supported = sockopt::socket_type(socket)? == SocketType::DGRAM
            && (sockopt::socket_domain(socket)? == AddressFamily::UNIX
                || read_option(socket, libc::SO_PROTOCOL)? == libc::IPPROTO_UDP);
        let mut datagrams = Vec::new();
        // A read would consume a pending error.
        if is_supported && !events.contains(PollFlags::ERR) {
            let peek_offset = read_option(socket, libc::SO_PEEK_OFF)?;
            datagrams = peek_queue(socket).unwrap_or_default();
            write_option(socket, libc::SO_PEEK_OFF, peek_offset)?;
        }
        Ok(Self { datagrams, buffer_bytes: sockopt::socket_recv_buffer_size(socket)? })
    }

    pub fn is_saved(&self) -> bool {
        !self.datagrams.is_empty()
    }

    /// Returns what a restore changes of the queue of the socket with `address`. It completes "whose ...".
    pub fn describe_loss(&self, address: &SavedAddress) -> Option<&'static str> {
        if !self.is_saved() {
            return Some("unread datagrams are discarded");
        } else if self.datagrams.len() == MAX_DATAGRAM_COUNT {
            return Some("newest unread datagrams may be discarded");
        }
        let has_other_source = |it: &Datagram| it.source.is_some() && !it.is_sent_from(address);
        let mut datagrams = self.datagrams.iter();
        datagrams.any(has_other_source).then_some("unread datagrams get another source address")
    }

    /// Binds the new `socket`, and queues the datagrams in it.
    pub fn restore(&self, socket: &OwnedFd, address: &SavedAddress) -> io::Result<()> {
        // The kernel doubles the value.
        sockopt::set_socket_recv_buffer_size(socket, self.buffer_bytes / 2)?;
        let destination = bind_receiver(socket, address)?.convert();
        for datagram in &self.datagrams {
            // The queued datagrams of a Unix socket fill the buffer of their sender, so each has its own.
            let (family, flags) = (destination.address_family(), SocketFlags::CLOEXEC);
            let other_socket = rustix::net::socket_with(family, SocketType::DGRAM, flags, None)?;
            let sender = if datagram.is_sent_from(address) { socket } else { &other_socket };
            rustix::net::sendto(sender, &datagram.bytes, SendFlags::DONTWAIT, &destination)?;
        }
        Ok(())
    }
}
