//! One end of a stream. Its errors name the other participant.

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

use respare_coding::compute_checksum;
use respare_net::frame::{encode_frame, read_frame};
use respare_types::transfer::{Participant, TransferError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::TcpStream;

use crate::wire::{CHECKSUM_BYTES, Reply, decode_checksums};

pub type Result<T> = std::result::Result<T, TransferError>;

/// A short queue of unsent data is cheaper per byte, and does not limit the bytes in flight.
pub const MAX_UNSENT_BYTES: u32 = 64 << 10;

pub struct Stream {
    pub socket: TcpStream,
    pub remote: Participant,
    /// The position of `remote` in the transfer.
    pub position: usize,
    pub sent_bytes: u64,
    pub is_paced: bool,
}

impl Stream {
    pub fn new(socket: TcpStream, remote: Participant, position: usize) -> Self {
        Self { socket, remote, position, sent_bytes: 0, is_paced: false }
    }

    pub fn create_error(&self, cause: impl Display) -> TransferError {
        create_stream_error(self.remote, cause)
    }

    /// Makes the kernel space the packets of this connection. `None` removes the limit.
    pub fn set_pacing_rate(&mut self, bytes_per_second: Option<u64>) -> Result<()> {
        self.is_paced = bytes_per_second.is_some();
        // A paced stream cannot make up for time in which its queue was empty.
        let max_unsent_bytes = if self.is_paced { i32::MAX as u32 } else { MAX_UNSENT_BYTES };
        SockRef::from(&self.socket)
            .set_tcp_notsent_lowat(max_unsent_bytes)
            .map_err(|error| self.create_error(error))?;
        let bytes_per_second = bytes_per_second.unwrap_or(u64::MAX);
        let (socket, value) = (self.socket.as_raw_fd(), (&raw const bytes_per_second).cast());
        let length = size_of::<u64>() as libc::socklen_t;
        // SAFETY: `value` points to `length` readable bytes.
        match unsafe {
            libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, value, length)
        } {
            0 => Ok(()),
            _ => Err(self.create_error(io::Error::last_os_error())),
        }
    }

    pub async fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.sent_bytes += bytes.len() as u64;
        self.socket.write_all(bytes).await.map_err(|error| self.create_error(error))
    }

    /// Sends `range` of `file` without a copy. The pages must not change before `Reply::Verified`.
    pub async fn write_file(&mut self, file: BorrowedFd<'_>, range: Range<usize>) -> Result<()> {
        self.sent_bytes += range.len() as u64;
        let (mut offset, end) = (range.start as u64, range.end as u64);
        while offset < end {
            let count = (end - offset) as usize;
            let send = || match rustix::fs::sendfile(&self.socket, file, Some(&mut offset), count)?
            {
                0 => Err(io::Error::other("a local file is shorter than its manifest")),
                _ => Ok(()),
            };
            let result = self.socket.async_io(Interest::WRITABLE, send).await;
            result.map_err(|error| self.create_error(error))?;
        }
        Ok(())
    }

    pub async fn read_bytes(&mut self, bytes: &mut [u8]) -> Result<()> {
        self.socket.read_exact(bytes).await.map(drop).map_err(|error| self.create_error(error))
    }

    pub async fn write_message(&mut self, message: &impl Serialize) -> Result<()> {
        let frame = encode_frame(message).map_err(|error| self.create_error(error))?;
        self.write_bytes(&frame).await
    }

    pub async fn read_message<T: DeserializeOwned>(&mut self) -> Result<T> {
        read_frame(&mut self.socket).await.map_err(|error| self.create_error(error))
    }

    pub async fn read_checksums(&mut self, count: usize) -> Result<Vec<u64>> {
        let mut bytes = vec![0; count * CHECKSUM_BYTES];
        self.read_bytes(&mut bytes).await?;
        Ok(decode_checksums(&bytes).collect())
    }

    pub fn verify_segment(&self, index: usize, segment: &[u8], checksum: u64) -> Result<()> {
        if compute_checksum(segment) != checksum {
            return Err(self.create_error(format!("segment {index} does not match its checksum")));
        }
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
