//! One ring per direction, beside a Unix socket that carries ring files and wakeups.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, send, sendmsg,
};

use super::outcome::{Result, TransportError, WriteStatus};
use super::ring::{MAX_PAYLOAD_BYTES, RingReader, RingWriter};
use crate::error::describe_system_error;
use crate::inbox::Delivery;
use crate::message::Envelope;

const SEND_FLAGS: SendFlags = SendFlags::DONTWAIT.union(SendFlags::NOSIGNAL);

pub(crate) struct SharedMemoryTransport {
    socket: UnixStream,
    pub is_readable: bool,
    /// Created by the first send.
    writer: Option<RingWriter>,
    /// The file of `writer`, until the socket has taken it.
    unsent_file: Option<OwnedFd>,
    /// The offset of the next fragment in the message that is being written.
    outgoing_offset: usize,
    reader: Option<RingReader>,
    /// Reported once the ring is empty.
    is_closed: bool,
}

impl SharedMemoryTransport {
    pub fn new(socket: UnixStream) -> Self {
        Self {
            socket,
            is_readable: true,
            writer: None,
            unsent_file: None,
            outgoing_offset: 0,
            reader: None,
            is_closed: false,
        }
    }

    pub fn write_fragment(&mut self, envelope: &Envelope, message: &[u8]) -> Result<WriteStatus> {
        let writer = match &mut self.writer {
            Some(writer) => writer,
            None => {
                let (writer, file) = RingWriter::create()
                    .map_err(describe_system_error("create a shared-memory ring"))?;
                self.unsent_file = Some(file);
                self.writer.insert(writer)
            }
        };
        if let Some(file) = &self.unsent_file {
            match send_file(&self.socket, file) {
                // The descriptors in flight of all processes of a user count against this one's limit.
                Err(Errno::TOOMANYREFS) => return Ok(WriteStatus::Blocked),
                result => result?,
            };
            self.unsent_file = None;
        }
        let end = message.len().min(self.outgoing_offset + MAX_PAYLOAD_BYTES);
        if !writer.try_write(envelope, &message[self.outgoing_offset..end]) {
            return Ok(WriteStatus::Blocked);
        }
        if writer.take_wakeup_request() {
            wake_peer(&self.socket);
        }
        let is_last = end == message.len();
        self.outgoing_offset = if is_last { 0 } else { end };
        Ok(if is_last { WriteStatus::Complete } else { WriteStatus::Advanced })
    }

    pub fn read_data(&mut self, delivery: &mut Delivery<'_, '_>) -> Result<bool> {
        if let Some(reader) = &mut self.reader
            && let Some(result) =
                reader.try_read(|envelope, payload| delivery.copy_fragment(envelope, payload))
        {
            if reader.take_wakeup_request() {
                wake_peer(&self.socket);
            }
            result?;
            return Ok(true);
        }
        if self.is_closed {
            return Err(TransportError::describe_end_of_stream());
        }
        if !self.is_readable {
            return Ok(false);
        }
        self.read_socket()?;
        self.read_data(delivery)
    }

    /// Discards wakeups and maps the peer's ring.
    fn read_socket(&mut self) -> Result<()> {
        while self.is_readable && !self.is_closed {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
            let describe_error = describe_system_error("map a shared-memory ring");
            match recvmsg(&self.socket, &mut [IoSliceMut::new(&mut [0; 64])], &mut control, flags) {
                Err(Errno::AGAIN) => self.is_readable = false,
                Ok(message) if message.flags.contains(ReturnFlags::CTRUNC) => {
                    return Err(describe_error(io::Error::from(Errno::MFILE)).into());
                }
                Ok(message) => self.is_closed = message.bytes == 0,
                Err(_) => self.is_closed = true,
            }
            if let Some(RecvAncillaryMessage::ScmRights(mut files)) = control.drain().next()
                && let Some(file) = files.next()
            {
                let reader = RingReader::open(&file).map_err(describe_error)?;
                // The caller may be about to sleep, and could not ask an unmapped ring to wake it.
                reader.request_wakeup();
                self.reader = Some(reader);
            }
        }
        Ok(())
    }

    pub fn has_unsent_ring(&self) -> bool {
        self.unsent_file.is_some()
    }

    pub fn request_data_wakeup(&self) {
        if let Some(reader) = &self.reader {
            reader.request_wakeup();
        }
    }

    pub fn request_space_wakeup(&self) {
        if let Some(writer) = self.writer.as_ref().filter(|_| !self.has_unsent_ring()) {
            writer.request_wakeup();
            // The peer may be asleep in a wait for another rank; it drains all rings when it wakes.
            wake_peer(&self.socket);
        }
    }
}

fn send_file(socket: &UnixStream, file: &OwnedFd) -> rustix::io::Result<usize> {
    let files = [file.as_fd()];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SEND_FLAGS)
}

fn wake_peer(socket: &UnixStream) {
    // A full socket already holds a wakeup, and `read_socket` reports a closed one.
    let _ = send(socket, &[0], SEND_FLAGS);
}
