//! A datagram socket from which a member sends messages to a fixed address, as to syslog or statsd.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;

use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, sockopt};
use serde::{Deserialize, Serialize};

use super::OpenDescriptor;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DatagramSocket {
    Internet { peer: SocketAddr },
    Local { peer_path: Vec<u8> },
}

impl DatagramSocket {
    pub fn recognize(socket: &OpenDescriptor) -> Option<Self> {
        if !socket.is_of_member()
            || sockopt::socket_type(socket) != Ok(SocketType::DGRAM)
            || rustix::io::ioctl_fionread(socket) != Ok(0)
        {
            return None;
        }
        let peer = rustix::net::getpeername(socket).ok()??;
        match SocketAddrUnix::try_from(peer.clone()) {
            Ok(peer) => (peer.path_bytes().filter(|path| path.starts_with(b"/")))
                .map(|path| Self::Local { peer_path: path.into() }),
            Err(_) => Some(Self::Internet { peer: peer.try_into().ok()? }),
        }
    }

    pub fn create(&self) -> io::Result<OwnedFd> {
        let family = match self {
            Self::Internet { peer: SocketAddr::V4(_) } => AddressFamily::INET,
            Self::Internet { peer: SocketAddr::V6(_) } => AddressFamily::INET6,
            Self::Local { .. } => AddressFamily::UNIX,
        };
        let socket =
            rustix::net::socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
        match self {
            Self::Internet { peer } => rustix::net::connect(&socket, peer)?,
            // If this host lacks the service, the next message fails, as it does after a restart of that.
            Self::Local { peer_path } => {
                _ = rustix::net::connect(&socket, &SocketAddrUnix::new(&peer_path[..])?);
            }
        }
        Ok(socket)
    }
}
