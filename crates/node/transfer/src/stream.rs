//! One end of a stream. Its errors name the other participant.

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use respare_coding::compute_checksum;
use respare_net::frame::{encode_frame, read_frame};
use respare_types::transfer::{Participant, TransferError};
use rustix::net::SendFlags;
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::TcpStream;

use crate::polled_socket::{UnpolledReactor, retry_when_polled};
use crate::slices::{Slicer, Traffic};
use crate::traffic_meter::{MeteredSocket, SocketGroup};
use crate::wire::{CHECKSUM_BYTES, Reply, decode_checksums};

pub type Result<T> = std::result::Result<T, TransferError>;

/// A short queue of unsent data is cheaper per byte, and does not limit the bytes in flight.
pub const MAX_UNSENT_BYTES: u32 = 64 << 10;
/// With its headers, a packet for segmentation offload has at most 64 KiB.
const MAX_PACKET_BYTES: usize = 65_000;
/// A polled stream reads at most this much at a time, which fits into a grant.
const MAX_POLLED_READ_BYTES: usize = 128 << 10;
/// At every so many polls it also reads less, and so finds the end of the stream.
const SHORT_READ_PERIOD: u32 = 64;

pub struct Stream {
    /// Precedes `socket`, so that it is dropped first.
    metering: Option<MeteredSocket>,
    pub socket: TcpStream,
    pub remote: Participant,
    /// The position of `remote` in the transfer.
    pub position: usize,
    pub sent_bytes: u64,
    pub verified_bytes: Arc<AtomicU64>,
    slicing: Option<Slicing>,
    /// Whether the socket belongs to an `UnpolledReactor`. It then carries no messages.
    is_polled: bool,
    /// A polled stream waits until it can read this much, so its socket must have room for that.
    polled_read_bytes: usize,
}

struct Slicing {
    slicer: Arc<Slicer>,
    traffic: Traffic,
    /// The payload of one packet on the wire.
    segment_bytes: usize,
}

impl Stream {
    pub fn new(socket: TcpStream, remote: Participant, position: usize) -> Self {
        Self {
            metering: None,
            socket,
            remote,
            position,
            sent_bytes: 0,
            verified_bytes: Arc::default(),
            slicing: None,
            is_polled: false,
            polled_read_bytes: 0,
        }
    }

    /// Makes the stream independent of the current thread. Its owner must poll it without being woken.
    pub fn into_polled(mut self, reactor: &UnpolledReactor) -> Result<Self> {
        let remote = self.remote;
        self.socket = reactor
            .adopt_socket(self.socket)
            .map_err(|error| create_stream_error(remote, error))?;
        let buffer_bytes = SockRef::from(&self.socket)
            .recv_buffer_size()
            .map_err(|error| self.create_error(error))?;
        // The kernel's overhead takes up to half of the buffer.
        (self.is_polled, self.polled_read_bytes) =
            (true, MAX_POLLED_READ_BYTES.min(buffer_bytes / 4));
        Ok(self)
    }

    async fn write_with<T>(&self, write: impl FnMut() -> io::Result<T>) -> Result<T> {
        let result = match self.is_polled {
            true => retry_when_polled(write).await,
            false => self.socket.async_io(Interest::WRITABLE, write).await,
        };
        result.map_err(|error| self.create_error(error))
    }

    pub fn create_error(&self, cause: impl Display) -> TransferError {
        create_stream_error(self.remote, cause)
    }

    pub fn start_metering(&mut self, group: &Arc<SocketGroup>) {
        self.metering = Some(group.add_socket(&self.socket));
    }

    pub fn stop_metering(&mut self) {
        self.metering = None;
    }

    fn record_copy(&self, length: usize) {
        self.metering.iter().for_each(|metering| metering.record_copy(length));
    }

    /// Confines the reads and writes of this stream to the slices of `slicer`.
    pub fn start_slicing(&mut self, slicer: &Arc<Slicer>, traffic: Traffic) -> Result<()> {
        let segment_bytes =
            SockRef::from(&self.socket).tcp_mss().map_err(|error| self.create_error(error))?;
        let segment_bytes = segment_bytes as usize;
        self.slicing = Some(Slicing { slicer: Arc::clone(slicer), traffic, segment_bytes });
        // The quota keeps the queue short, and a slice cannot wait for it to drain.
        self.limit_unsent_bytes(i32::MAX as u32)
    }

    pub fn stop_slicing(&mut self) -> Result<()> {
        self.slicing.take().map_or(Ok(()), |_| self.limit_unsent_bytes(MAX_UNSENT_BYTES))
    }

    fn limit_unsent_bytes(&self, max_bytes: u32) -> Result<()> {
        let result = SockRef::from(&self.socket).set_tcp_notsent_lowat(max_bytes);
        result.map_err(|error| self.create_error(error))
    }

    /// Waits until some of `length` bytes may be sent, and returns how many.
    async fn admit_bytes(&mut self, mut length: usize) -> usize {
        if let Some(Slicing { slicer, traffic, segment_bytes }) = &self.slicing {
            // The kernel passes a write of this length to the device as one full packet.
            let max_bytes = MAX_PACKET_BYTES.min(slicer.get_quota_bytes().unwrap_or(0.0) as usize);
            length = length.min((max_bytes / segment_bytes).max(1) * segment_bytes);
            slicer.wait_for_quota(*traffic, length).await;
        }
        self.sent_bytes += length as u64;
        length
    }

    pub async fn write_bytes(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let (mut head, tail) = bytes.split_at(self.admit_bytes(bytes.len()).await);
            while !head.is_empty() {
                let send = || Ok(rustix::net::send(&self.socket, head, SendFlags::NOSIGNAL)?);
                let length = self.write_with(send).await?;
                self.record_copy(length);
                head = &head[length..];
            }
            bytes = tail;
        }
        Ok(())
    }

    /// Sends `range` of `file` without a copy. The pages must not change before `Reply::Verified`.
    pub async fn write_file(&mut self, file: BorrowedFd<'_>, range: Range<usize>) -> Result<()> {
        let (mut offset, mut admitted_end) = (range.start as u64, range.start as u64);
        while offset < range.end as u64 {
            if offset == admitted_end {
                admitted_end += self.admit_bytes(range.end - offset as usize).await as u64;
            }
            let count = (admitted_end - offset) as usize;
            let send = || match rustix::fs::sendfile(&self.socket, file, Some(&mut offset), count)?
            {
                0 => Err(io::Error::other("a local file is shorter than its manifest")),
                length => Ok(length),
            };
            self.record_copy(self.write_with(send).await?);
        }
        Ok(())
    }

    pub async fn read_bytes(&mut self, mut bytes: &mut [u8]) -> Result<()> {
        while !bytes.is_empty() {
            let length =
                self.read_some_bytes(bytes).await.map_err(|error| self.create_error(error))?;
            self.record_copy(length);
            bytes = &mut bytes[length..];
        }
        Ok(())
    }

    async fn read_some_bytes(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        if self.is_polled {
            let length = bytes.len().min(self.polled_read_bytes);
            return self.read_polled_bytes(&mut bytes[..length]).await;
        }
        if let Some(Slicing { slicer, .. }) = &self.slicing {
            self.socket.readable().await?;
            // Each read sends an acknowledgement, which costs as much as copying a packet.
            if (rustix::io::ioctl_fionread(&self.socket)? as usize) < bytes.len() {
                slicer.wait_for_next_slice().await;
            } else {
                slicer.wait_for_time().await;
            }
        }
        match self.socket.read(bytes).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            length => Ok(length),
        }
    }

    async fn read_polled_bytes(&self, bytes: &mut [u8]) -> io::Result<usize> {
        let (mut poll_count, length) = (0_u32, bytes.len());
        loop {
            let is_due = retry_when_polled(|| {
                poll_count = poll_count.wrapping_add(1);
                let is_complete = rustix::io::ioctl_fionread(&self.socket)? as usize >= length;
                match is_complete || poll_count.is_multiple_of(SHORT_READ_PERIOD) {
                    true => Ok(()),
                    false => Err(io::ErrorKind::WouldBlock.into()),
                }
            });
            is_due.await?;
            if let Some(Slicing { slicer, .. }) = &self.slicing {
                slicer.wait_for_time().await;
            }
            match rustix::io::read(&self.socket, &mut *bytes) {
                Err(rustix::io::Errno::AGAIN) => {}
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                result => return Ok(result?),
            }
        }
    }

    pub async fn write_message(&mut self, message: &impl Serialize) -> Result<()> {
        let frame = encode_frame(message).map_err(|error| self.create_error(error))?;
        self.write_bytes(&frame).await
    }

    pub async fn read_message<T: DeserializeOwned>(&mut self) -> Result<T> {
        assert!(!self.is_polled, "a polled socket never becomes ready");
        read_frame(&mut self.socket).await.map_err(|error| self.create_error(error))
    }

    pub async fn read_checksums(&mut self, count: usize) -> Result<Vec<u64>> {
        let mut bytes = vec![0; count * CHECKSUM_BYTES];
        self.read_bytes(&mut bytes).await?;
        Ok(decode_checksums(&bytes).collect())
    }

    pub fn verify_segment(&self, index: usize, segment: &[u8], checksum: u64) -> Result<()> {
        if compute_checksum(segment) != checksum {
            let error = self.create_error(format!("segment {index} does not match its checksum"));
            let (sender, description) = (self.remote.peer, error.to_string());
            return Err(TransferError::DamagedSegment { sender, description });
        }
        self.verified_bytes.fetch_add(segment.len() as u64, Ordering::Relaxed);
        Ok(())
    }

    pub async fn write_reply(&mut self, reply: Reply) -> Result<()> {
        self.write_bytes(&[reply as u8]).await
    }

    pub async fn expect_reply(&mut self, expected: Reply) -> Result<()> {
        let mut reply = [0];
        self.read_bytes(&mut reply).await?;
        if reply != [expected as u8] {
            return Err(self.create_error(format!("received {reply:?} in place of {expected:?}")));
        }
        Ok(())
    }
}

pub fn create_stream_error(remote: Participant, cause: impl Display) -> TransferError {
    let Participant { shard_index, peer } = remote;
    let address = peer.address;
    TransferError::Interrupted(format!("stream of shard {shard_index} at {address}: {cause}"))
}
