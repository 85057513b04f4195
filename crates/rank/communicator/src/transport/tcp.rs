//! Checksummed fragments on a TCP stream.

use std::io::{self, IoSlice};
use std::net::{Shutdown, TcpStream};

use bytemuck::{Pod, Zeroable};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendFlags, recv, sendmsg};
use twox_hash::XxHash3_64;

use super::liveness::is_peer_unresponsive;
use super::outcome::{Result, TransportError, WriteStatus};
use crate::inbox::Delivery;
use crate::message::Envelope;

/// A fragment stays in the L2 cache between its checksum and its copy.
const FRAGMENT_BYTES: usize = 256 << 10;
const HEADER_BYTES: usize = size_of::<Header>();

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    envelope: Envelope,
    payload_checksum: u64,
    /// Covers the other fields, so that a corrupt length is never acted on.
    header_checksum: u64,
}

impl Header {
    fn new(envelope: Envelope, payload: &[u8]) -> Self {
        let payload_checksum = XxHash3_64::oneshot(payload);
        let header = Self { envelope, payload_checksum, header_checksum: 0 };
        Self { header_checksum: header.compute_checksum(), ..header }
    }

    fn compute_checksum(&self) -> u64 {
        XxHash3_64::oneshot(&bytemuck::bytes_of(self)[..HEADER_BYTES - size_of::<u64>()])
    }
}

/// The offsets in its message of the payload that is being read.
#[derive(Clone, Copy)]
struct PayloadCursor {
    start: usize,
    position: usize,
    end: usize,
}

pub(crate) struct TcpTransport {
    stream: TcpStream,
    pub is_readable: bool,
    has_timed_out: bool,
    /// The header of the fragment that is being written.
    outgoing_header: Option<Header>,
    /// The offset of that fragment in its message.
    outgoing_offset: usize,
    /// The bytes of that fragment, header included, that the kernel has accepted.
    written_bytes: usize,
    incoming_header: Header,
    incoming_header_bytes: usize,
    incoming_payload: Option<PayloadCursor>,
}

impl TcpTransport {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self {
            stream,
            is_readable: true,
            has_timed_out: false,
            outgoing_header: None,
            outgoing_offset: 0,
            written_bytes: 0,
            incoming_header: Header::zeroed(),
            incoming_header_bytes: 0,
            incoming_payload: None,
        })
    }

    /// Makes later reads and writes fail if the connection loses all packets.
    pub fn check_liveness(&mut self) -> io::Result<()> {
        if !self.has_timed_out && is_peer_unresponsive(&self.stream)? {
            self.has_timed_out = true;
            // It fails only if the kernel has ended the connection already.
            let _ = self.stream.shutdown(Shutdown::Both);
        }
        Ok(())
    }

    pub fn write_fragment(&mut self, envelope: &Envelope, message: &[u8]) -> Result<WriteStatus> {
        let end = message.len().min(self.outgoing_offset + FRAGMENT_BYTES);
        let payload = &message[self.outgoing_offset..end];
        let header = self.outgoing_header.get_or_insert_with(|| Header::new(*envelope, payload));
        let slices = [
            IoSlice::new(&bytemuck::bytes_of(header)[self.written_bytes.min(HEADER_BYTES)..]),
            IoSlice::new(&payload[self.written_bytes.saturating_sub(HEADER_BYTES)..]),
        ];
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        match sendmsg(&self.stream, &slices, &mut SendAncillaryBuffer::default(), flags) {
            Err(Errno::AGAIN) => return Ok(WriteStatus::Blocked),
            result => self.written_bytes += result?,
        }
        if self.written_bytes < HEADER_BYTES + payload.len() {
            return Ok(WriteStatus::Advanced);
        }
        (self.outgoing_header, self.written_bytes) = (None, 0);
        let is_last = end == message.len();
        self.outgoing_offset = if is_last { 0 } else { end };
        Ok(if is_last { WriteStatus::Complete } else { WriteStatus::Advanced })
    }

    pub fn read_data(
        &mut self,
        delivery: &mut Delivery<'_, '_>,
        scratch: &mut [u8],
        is_awaited: bool,
    ) -> Result<bool> {
        if !is_awaited && !self.is_readable {
            return Ok(false);
        }
        let direct_cursor = self.incoming_payload;
        let buffer = match direct_cursor {
            Some(cursor) => &mut delivery.get_buffer()[cursor.position..cursor.end],
            None => &mut *scratch,
        };
        let byte_count = match recv(&self.stream, buffer, RecvFlags::DONTWAIT) {
            Err(Errno::AGAIN) => {
                self.is_readable = false;
                return Ok(false);
            }
            Ok((0, _)) if self.has_timed_out => return Err(Errno::TIMEDOUT.into()),
            Ok((0, _)) => return Err(TransportError::describe_end_of_stream()),
            result => result?.0,
        };
        match direct_cursor {
            Some(cursor) => self.advance_payload(delivery, cursor, byte_count)?,
            None => self.parse_bytes(delivery, &scratch[..byte_count])?,
        }
        Ok(true)
    }

    fn parse_bytes(&mut self, delivery: &mut Delivery<'_, '_>, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let target = match self.incoming_payload {
                Some(cursor) => &mut delivery.get_buffer()[cursor.position..cursor.end],
                None => &mut bytemuck::bytes_of_mut(&mut self.incoming_header)
                    [self.incoming_header_bytes..],
            };
            let byte_count = target.len().min(bytes.len());
            target[..byte_count].copy_from_slice(&bytes[..byte_count]);
            bytes = &bytes[byte_count..];
            match self.incoming_payload {
                Some(cursor) => self.advance_payload(delivery, cursor, byte_count)?,
                None => self.advance_header(delivery, byte_count)?,
            }
        }
        Ok(())
    }

    fn advance_header(&mut self, delivery: &mut Delivery<'_, '_>, byte_count: usize) -> Result<()> {
        self.incoming_header_bytes = (self.incoming_header_bytes + byte_count) % HEADER_BYTES;
        if self.incoming_header_bytes != 0 {
            return Ok(());
        }
        if self.incoming_header.header_checksum != self.incoming_header.compute_checksum() {
            return Err(TransportError::Broken("a message header has a wrong checksum".to_owned()));
        }
        let (start, remaining_bytes) = delivery.begin_fragment(&self.incoming_header.envelope)?;
        let end = start + remaining_bytes.min(FRAGMENT_BYTES);
        self.advance_payload(delivery, PayloadCursor { start, position: start, end }, 0)
    }

    fn advance_payload(
        &mut self,
        delivery: &mut Delivery<'_, '_>,
        mut cursor: PayloadCursor,
        byte_count: usize,
    ) -> Result<()> {
        cursor.position += byte_count;
        delivery.set_filled_bytes(cursor.position);
        self.incoming_payload = (cursor.position < cursor.end).then_some(cursor);
        if self.incoming_payload.is_some() {
            return Ok(());
        }
        let checksum = XxHash3_64::oneshot(&delivery.get_buffer()[cursor.start..cursor.end]);
        if checksum != self.incoming_header.payload_checksum {
            return Err(TransportError::Broken("a message has a wrong checksum".to_owned()));
        }
        delivery.end_fragment();
        Ok(())
    }
}
