//! The two transports behind one interface. No operation blocks.

pub(crate) mod liveness;
mod outcome;
mod ring;
mod shared_memory;
mod tcp;

use std::io;
use std::os::fd::AsFd;

use rustix::event::epoll::{self, EventData, EventFlags};

use self::outcome::Result;
pub(crate) use self::outcome::{TransportError, WriteStatus};
use self::shared_memory::SharedMemoryTransport;
use self::tcp::TcpTransport;
use crate::inbox::Delivery;
use crate::message::Envelope;
use crate::provider::ChannelSocket;

/// The length of the buffer into which TCP reads whatever precedes a large payload.
pub(crate) const SCRATCH_BYTES: usize = 16 << 10;

pub(crate) enum Transport {
    Tcp(TcpTransport),
    SharedMemory(SharedMemoryTransport),
}

impl Transport {
    /// Wraps `socket` and registers it, edge-triggered, with `epoll_fd` under `token`.
    pub fn open(socket: ChannelSocket, epoll_fd: impl AsFd, token: u64) -> io::Result<Self> {
        let (token, flags) = (EventData::new_u64(token), EventFlags::IN | EventFlags::ET);
        Ok(match socket {
            ChannelSocket::Tcp(stream) => {
                epoll::add(epoll_fd, &stream, token, flags | EventFlags::OUT)?;
                Self::Tcp(TcpTransport::new(stream)?)
            }
            ChannelSocket::Unix(stream) => {
                epoll::add(epoll_fd, &stream, token, flags)?;
                Self::SharedMemory(SharedMemoryTransport::new(stream))
            }
        })
    }

    /// Writes the next fragment of `message`, which stays the same until `WriteStatus::Complete`.
    pub fn write_fragment(&mut self, envelope: &Envelope, message: &[u8]) -> Result<WriteStatus> {
        match self {
            Self::Tcp(transport) => transport.write_fragment(envelope, message),
            Self::SharedMemory(transport) => transport.write_fragment(envelope, message),
        }
    }

    /// Reads some data, and returns whether there was any. Without `is_awaited`, no system call is
    /// made unless `mark_readable` has been called since the socket was last found empty.
    pub fn read_data(
        &mut self,
        delivery: &mut Delivery<'_, '_>,
        scratch: &mut [u8],
        is_awaited: bool,
    ) -> Result<bool> {
        match self {
            Self::Tcp(transport) => transport.read_data(delivery, scratch, is_awaited),
            Self::SharedMemory(transport) => transport.read_data(delivery),
        }
    }

    /// Records an epoll event of the socket.
    pub fn mark_readable(&mut self) {
        match self {
            Self::Tcp(transport) => transport.is_readable = true,
            Self::SharedMemory(transport) => transport.is_readable = true,
        }
    }

    /// Arranges an epoll event for new data. The caller must read once more before it sleeps.
    pub fn request_data_wakeup(&self) {
        if let Self::SharedMemory(transport) = self {
            transport.request_data_wakeup();
        }
    }

    /// Returns whether a write is blocked for a reason whose end causes no epoll event.
    pub fn needs_polling(&self) -> bool {
        matches!(self, Self::SharedMemory(transport) if transport.has_unsent_ring())
    }

    /// Arranges an epoll event for free space. The caller must write once more before it sleeps.
    pub fn request_space_wakeup(&self) {
        if let Self::SharedMemory(transport) = self {
            transport.request_space_wakeup();
        }
    }
}
