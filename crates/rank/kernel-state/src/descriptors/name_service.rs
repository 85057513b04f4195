//! What the client library of sssd keeps open: a connection to the daemon, and its cache files.
//!
//! Both belong to one host. A restore gives the library what it finds after a restart of the daemon,
//! a closed connection and a removed cache. It then opens those of the new host.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::event::PollFlags;
use rustix::fs::{FileType, MemfdFlags};
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, sockopt};
use serde::{Deserialize, Serialize};

use super::OpenDescriptor;
use super::pipe::poll_events;

pub const SSSD_CACHE_DIRECTORY: &str = "/var/lib/sss/mc";
const SSSD_SOCKET_PATH: &[u8] = b"/var/lib/sss/pipes/nss";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum NameServiceLink {
    Cache,
    /// Also any other Unix stream that is closed and empty, as this one is after a restore.
    Connection,
}

impl NameServiceLink {
    pub fn recognize(descriptor: &OpenDescriptor) -> Option<Self> {
        if descriptor.get_type() != FileType::Socket {
            let is_cache = descriptor.path.parent() == Some(Path::new(SSSD_CACHE_DIRECTORY));
            return (is_cache && !descriptor.is_writable()).then_some(Self::Cache);
        }
        let peer = SocketAddrUnix::try_from(rustix::net::getpeername(descriptor).ok()??).ok()?;
        let is_closed = || {
            let events = poll_events(descriptor, PollFlags::empty());
            events.is_ok_and(|events| events == PollFlags::HUP)
        };
        let is_link = sockopt::socket_type(descriptor) == Ok(SocketType::STREAM)
            && rustix::io::ioctl_fionread(descriptor) == Ok(0)
            && (peer.path_bytes() == Some(SSSD_SOCKET_PATH) || peer.is_unnamed() && is_closed());
        is_link.then_some(Self::Connection)
    }

    pub fn create(self) -> io::Result<OwnedFd> {
        let (family, flags) = (AddressFamily::UNIX, SocketFlags::CLOEXEC);
        Ok(match self {
            Self::Cache => rustix::fs::memfd_create(c"removed-cache", MemfdFlags::CLOEXEC)?,
            Self::Connection => rustix::net::socketpair(family, SocketType::STREAM, flags, None)?.0,
        })
    }
}
