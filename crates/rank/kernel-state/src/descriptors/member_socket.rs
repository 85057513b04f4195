//! A member's socket that is no end of a connection within the tree: a listener, a datagram socket, or a
//! connection to a service such as syslog.
//!
//! No image holds the peer's state, so such a connection ends with its node. A member that has only sent
//! gets a new one. Any other gets `ECONNRESET`, as it does after a restart of the service.

mod datagrams;

use std::ffi::OsStr;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::event::PollFlags;
use rustix::io::Errno;
use rustix::net::{
    AddressFamily, Protocol, RecvFlags, Shutdown, SocketAddrAny, SocketFlags, SocketType, sockopt,
};
use serde::{Deserialize, Serialize};

use self::datagrams::ReceiveQueue;
use super::pipe::poll_events;
use super::socket::{read_option, write_option};
use super::{CaptureContext, OpenDescriptor};
use crate::error::{Context, Obstacle, check_result};
use crate::locations::Location;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A killed process of the previous generation has this long to release an address.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_UNREAD_BYTES: usize = 32 << 10;
const OPTIONS: [i32; 4] =
    [libc::SO_REUSEPORT, libc::SO_BROADCAST, libc::SO_KEEPALIVE, libc::SO_PASSCRED];
/// The index of `tcpi_bytes_received` among the 64-bit words of `struct tcp_info`.
const RECEIVED_BYTES_INDEX: usize = 16;

/// The bytes of a `sockaddr`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedAddress(Vec<u8>);

impl SavedAddress {
    fn new(address: &SocketAddrAny) -> Self {
        let (start, length) = (address.as_ptr().cast::<u8>(), address.addr_len() as usize);
        // SAFETY: an address has `addr_len` initialized bytes.
        Self(unsafe { std::slice::from_raw_parts(start, length) }.into())
    }

    fn convert(&self) -> SocketAddrAny {
        // SAFETY: the bytes are those of an address.
        unsafe { SocketAddrAny::read(self.0.as_ptr().cast(), self.0.len() as u32) }
    }

    /// Returns the file of a Unix socket that is neither unnamed nor abstract.
    fn find_path(&self) -> Option<&Path> {
        let name = self.0.strip_prefix(&(libc::AF_UNIX as u16).to_ne_bytes())?;
        let name = name.split(|&byte| byte == 0).next().filter(|name| !name.is_empty())?;
        Some(Path::new(OsStr::from_bytes(name)))
    }

    fn has_name(&self) -> bool {
        let address = self.convert();
        match address.address_family() {
            AddressFamily::UNIX => self.0.len() > size_of::<libc::sa_family_t>(),
            _ => SocketAddr::try_from(address).ok().is_none_or(|address| address.port() != 0),
        }
    }

    fn bind_socket(&self, socket: &OwnedFd) -> io::Result<()> {
        if let Some(path) = self.find_path() {
            // Only `bind` can create a file that leads to the socket.
            if let Some(file) = path.symlink_metadata().ok().filter(|it| it.file_type().is_socket())
            {
                std::fs::remove_file(path)?;
                rustix::net::bind(socket, &self.convert())?;
                return std::fs::set_permissions(path, file.permissions());
            }
        } else if SocketAddr::try_from(self.convert()).is_ok() {
            sockopt::set_socket_reuseaddr(socket, true)?;
            // The address can be one of the first host.
            sockopt::set_ip_freebind(socket, true)?;
        }
        Ok(rustix::net::bind(socket, &self.convert())?)
    }
}

/// A socket without a stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Endpoint {
    socket_type: u32,
    protocol: u32,
    address: SavedAddress,
    peer: Option<SavedAddress>,
    is_listening: bool,
    /// Those of [`OPTIONS`] that are set.
    options: Vec<i32>,
    is_ipv6_only: bool,
    /// `None` without unread datagrams.
    queue: Option<ReceiveQueue>,
}

impl Endpoint {
    fn create(&self) -> io::Result<OwnedFd> {
        let family = self.address.convert().address_family();
        let protocol = self.protocol.try_into().ok().map(Protocol::from_raw);
        let socket_type = SocketType::from_raw(self.socket_type);
        let socket = rustix::net::socket_with(family, socket_type, SocketFlags::CLOEXEC, protocol)?;
        self.options.iter().try_for_each(|&option| write_option(&socket, option, 1))?;
        if family == AddressFamily::INET6 {
            sockopt::set_ipv6_v6only(&socket, self.is_ipv6_only)?;
        }
        let queue = self.queue.as_ref().filter(|queue| queue.is_saved());
        if let Some(Err(error)) = queue.map(|queue| queue.restore(&socket, &self.address)) {
            eprintln!("respare: warning: a restored wrapper has lost unread datagrams: {error}");
        }
        if self.is_listening {
            let started_at = Instant::now();
            while let Err(error) = self.address.bind_socket(&socket) {
                if error.kind() != io::ErrorKind::AddrInUse
                    || started_at.elapsed() > RELEASE_TIMEOUT
                {
                    return Err(error);
                }
                std::thread::sleep(RELEASE_POLL_INTERVAL);
            }
            rustix::net::listen(&socket, libc::SOMAXCONN)?;
        } else if let Some(peer) = &self.peer {
            // If this host lacks the service, the next message fails, as it does after a restart of that.
            let _ = rustix::net::connect(&socket, &peer.convert());
        } else if self.address.has_name() && queue.is_none() {
            // The kernel has usually chosen the address, and then chooses another one.
            let _ = self.address.bind_socket(&socket);
        }
        Ok(socket)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MemberSocket {
    Endpoint(Endpoint),
    /// A TCP connection that has received no byte.
    Sender {
        peer: SocketAddr,
    },
    /// `holder` is `None` if the connection had failed before the cut.
    Reset {
        holder: Option<String>,
        /// The member reads them before the error.
        unread_bytes: Vec<u8>,
    },
}

fn has_received_bytes(socket: &OpenDescriptor) -> io::Result<bool> {
    let mut information = [0u64; RECEIVED_BYTES_INDEX + 1];
    let (address, mut length) = (information.as_mut_ptr().cast(), size_of_val(&information) as u32);
    // SAFETY: the kernel writes only to `information` and `length`.
    check_result(unsafe {
        libc::getsockopt(socket.number, libc::IPPROTO_TCP, libc::TCP_INFO, address, &mut length)
    })?;
    Ok(information[RECEIVED_BYTES_INDEX] > 0)
}

/// Returns a socket whose reads fail with `ECONNRESET` after `unread_bytes`, and whose writes fail with `EPIPE`.
fn create_reset_socket(unread_bytes: &[u8]) -> io::Result<OwnedFd> {
    let (socket, mut peer) = UnixStream::pair()?;
    peer.set_nonblocking(true)?;
    peer.write_all(unread_bytes)?;
    rustix::io::write(&socket, &[0])?;
    Ok(socket.into())
}

/// Returns `None` unless one read shows all unread bytes of `socket`, and a new socket can hold them.
fn peek_bytes(socket: &OpenDescriptor, socket_type: SocketType) -> io::Result<Option<Vec<u8>>> {
    let length = rustix::io::ioctl_fionread(socket)? as usize;
    if length == 0 || socket_type != SocketType::STREAM || length > MAX_UNREAD_BYTES {
        return Ok((length == 0).then(Vec::new));
    }
    let mut bytes = vec![0; length];
    let (read_count, _) =
        rustix::net::recv(socket, &mut bytes[..], RecvFlags::PEEK | RecvFlags::DONTWAIT)?;
    Ok((read_count == length).then_some(bytes))
}

impl MemberSocket {
    pub fn capture(
        socket: &OpenDescriptor,
        context: &CaptureContext<'_>,
    ) -> Result<Self, Obstacle> {
        let action = "inspect a socket";
        let socket_type = sockopt::socket_type(socket).context(action)?;
        let events = poll_events(socket, PollFlags::IN | PollFlags::OUT | PollFlags::RDHUP)
            .context(action)?;
        let peer = match rustix::net::getpeername(socket) {
            Err(Errno::NOTCONN | Errno::OPNOTSUPP) => None,
            result => result.context(action)?,
        };
        let is_stream = matches!(socket_type, SocketType::STREAM | SocketType::SEQPACKET);
        let is_listening = sockopt::socket_acceptconn(socket).context(action)?;
        if is_stream && !is_listening {
            let Some(unread_bytes) = peek_bytes(socket, socket_type).context(action)? else {
                return Err(socket.refuse("a connection with unread bytes"));
            };
            if let Some(peer) = peer {
                return Self::capture_connection(socket, peer, events, unread_bytes, context);
            } else if !unread_bytes.is_empty() && context.is_rank_fed_by_member() {
                return Err(socket.refuse("a connection that can be the source of the rank's pipe"));
            } else if events.intersects(PollFlags::IN | PollFlags::ERR) {
                return Ok(Self::Reset { holder: None, unread_bytes });
            } else if !events.contains(PollFlags::HUP) {
                return Err(socket.refuse("a socket that is connecting"));
            }
        } else if is_listening && events.contains(PollFlags::IN) {
            return Err(socket.refuse("a socket with a connection that it has yet to accept"));
        }
        let address = SavedAddress::new(&rustix::net::getsockname(socket).context(action)?);
        if address
            .find_path()
            .is_some_and(|path| context.locations.classify_path(path) != Location::NodeLocal)
        {
            return Err(socket.refuse("a socket whose file is in no temporary directory"));
        }
        // A socket that is shut down for reading is always readable.
        let has_datagrams = !is_stream
            && events.contains(PollFlags::IN)
            && (!events.contains(PollFlags::RDHUP) || rustix::io::ioctl_fionread(socket) != Ok(0));
        let queue = has_datagrams.then(|| ReceiveQueue::capture(socket, events));
        let is_set = |&option: &i32| read_option(socket, option).is_ok_and(|value| value != 0);
        Ok(Self::Endpoint(Endpoint {
            socket_type: socket_type.as_raw(),
            protocol: read_option(socket, libc::SO_PROTOCOL).context(action)? as u32,
            address,
            peer: peer.as_ref().map(SavedAddress::new),
            is_listening,
            options: OPTIONS.into_iter().filter(is_set).collect(),
            is_ipv6_only: sockopt::ipv6_v6only(socket) == Ok(true),
            queue: queue.transpose().context(action)?,
        }))
    }

    fn capture_connection(
        socket: &OpenDescriptor,
        peer: SocketAddrAny,
        events: PollFlags,
        unread_bytes: Vec<u8>,
        context: &CaptureContext<'_>,
    ) -> Result<Self, Obstacle> {
        if events.contains(PollFlags::ERR) {
            return Ok(Self::Reset { holder: None, unread_bytes });
        } else if context.is_rank_fed_by_member() {
            // The rank would take the end of the connection for the end of its input.
            return Err(socket.refuse("a connection that can be the source of the rank's pipe"));
        }
        let is_accepted = |listener: &OpenDescriptor| {
            let read_port =
                |it| Some(SocketAddr::try_from(rustix::net::getsockname(it).ok()?).ok()?.port());
            sockopt::socket_acceptconn(listener) == Ok(true)
                && read_port(listener) == read_port(socket)
        };
        Ok(match SocketAddr::try_from(peer) {
            Ok(peer)
                if !has_received_bytes(socket).context("inspect a connection")?
                    && !context.descriptors.iter().any(is_accepted) =>
            {
                Self::Sender { peer }
            }
            _ => Self::Reset { holder: socket.holder.clone(), unread_bytes },
        })
    }

    /// Returns what a restore loses, which completes "rank N ...".
    pub fn describe_loss(&self) -> Option<String> {
        match self {
            Self::Endpoint(Endpoint { queue, address, .. }) => {
                let loss = queue.as_ref()?.describe_loss(address)?;
                Some(format!("has a wrapper or background process with a socket whose {loss}"))
            }
            Self::Sender { peer } => Some(format!(
                "has a wrapper or background process whose connection to {peer} is replaced by a new one"
            )),
            Self::Reset { holder, .. } => {
                holder.as_ref().map(|it| format!("{it}, a connection that is reset"))
            }
        }
    }

    pub fn create(&self) -> io::Result<OwnedFd> {
        match self {
            Self::Endpoint(endpoint) => endpoint.create(),
            Self::Sender { peer } => match TcpStream::connect_timeout(peer, CONNECT_TIMEOUT) {
                Ok(stream) => {
                    // A member that has sent a request must not wait for the reply.
                    let _ = rustix::net::shutdown(&stream, Shutdown::Read);
                    Ok(stream.into())
                }
                Err(_) => create_reset_socket(&[]),
            },
            Self::Reset { unread_bytes, .. } => create_reset_socket(unread_bytes),
        }
    }
}
