//! A TCP connection with both ends in the rank's tree.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::event::PollFlags;
use rustix::net::{SocketType, sockopt};

use super::OpenDescriptor;
use super::pipe::poll_events;
use crate::error::check_result;

/// It exceeds the kernel's longest delay of an acknowledgement.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(250);
const DELIVERY_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Returns the addresses of a connected TCP socket and of its peer.
fn read_addresses(socket: &OpenDescriptor) -> Option<[SocketAddr; 2]> {
    let addresses =
        [rustix::net::getsockname(socket).ok()?, rustix::net::getpeername(socket).ok()??];
    let [own, peer] = addresses.map(|address| {
        let address = SocketAddr::try_from(address).ok()?;
        Some(SocketAddr::new(address.ip().to_canonical(), address.port()))
    });
    Some([own?, peer?]).filter(|_| sockopt::socket_type(socket) == Ok(SocketType::STREAM))
}

pub fn find_peer_inode(socket: &OpenDescriptor, descriptors: &[OpenDescriptor]) -> Option<u64> {
    let [own, peer] = read_addresses(socket)?;
    descriptors.iter().find(|it| read_addresses(it) == Some([peer, own])).map(|it| it.status.st_ino)
}

/// Returns whether both directions of `socket` are open, and its peer has all bytes that it has sent.
pub fn wait_for_delivery(socket: &OpenDescriptor) -> io::Result<bool> {
    let (started_at, mut queued_bytes) = (Instant::now(), 0i32);
    loop {
        // SAFETY: the kernel writes only to `queued_bytes`.
        check_result(unsafe { libc::ioctl(socket.number, libc::TIOCOUTQ, &mut queued_bytes) })?;
        if queued_bytes == 0 || started_at.elapsed() > DELIVERY_TIMEOUT {
            return Ok(queued_bytes == 0 && poll_events(socket, PollFlags::RDHUP)?.is_empty());
        }
        std::thread::sleep(DELIVERY_POLL_INTERVAL);
    }
}

pub fn create_pair(is_ipv6: bool) -> io::Result<[OwnedFd; 2]> {
    let host = if is_ipv6 { Ipv6Addr::LOCALHOST.into() } else { Ipv4Addr::LOCALHOST.into() };
    let listener = TcpListener::bind(SocketAddr::new(host, 0))?;
    let client = TcpStream::connect(listener.local_addr()?)?;
    loop {
        // Any process of the host can connect.
        let (server, peer) = listener.accept()?;
        if peer == client.local_addr()? {
            return Ok([client.into(), server.into()]);
        }
    }
}
