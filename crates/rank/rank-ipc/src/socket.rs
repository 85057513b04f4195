//! Length-prefixed messages with file descriptors on a Unix stream socket.
//!
//! Both types work on blocking and on nonblocking sockets: after `WouldBlock`, call again.

use std::collections::VecDeque;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::{MaybeUninit, take};
use std::os::fd::{AsFd, OwnedFd};

use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) const PREFIX_BYTES: usize = size_of::<u32>();
/// Holds the segment checksums of a snapshot of more than 1 TiB.
const MAX_MESSAGE_BYTES: usize = 256 << 20;
const MAX_DESCRIPTOR_COUNT: usize = 4;
const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT));

/// The receiving side. It never reads beyond the current message, so `poll` on the socket tells
/// whether another message waits.
#[derive(Debug, Default)]
pub struct FrameReader {
    frame: Vec<u8>,
    received_bytes: usize,
    descriptors: Vec<OwnedFd>,
}

impl FrameReader {
    /// Returns the next message and its descriptors. The end of the stream is `UnexpectedEof`.
    pub fn read_message<M: DeserializeOwned>(
        &mut self,
        socket: impl AsFd,
        flags: RecvFlags,
    ) -> io::Result<(M, Vec<OwnedFd>)> {
        self.receive_until(&socket, PREFIX_BYTES, flags)?;
        let prefix = self.frame.first_chunk().expect("the prefix has been received");
        let length = u32::from_le_bytes(*prefix) as usize;
        if length > MAX_MESSAGE_BYTES {
            let message = format!("a message of {length} bytes exceeds {MAX_MESSAGE_BYTES} bytes");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        self.receive_until(&socket, PREFIX_BYTES + length, flags)?;
        let Self { frame, descriptors, .. } = take(self);
        let message = postcard::from_bytes(&frame[PREFIX_BYTES..])
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        Ok((message, descriptors))
    }

    fn receive_until(&mut self, socket: impl AsFd, end: usize, flags: RecvFlags) -> io::Result<()> {
        self.frame.resize(end.max(self.frame.len()), 0);
        while self.received_bytes < end {
            let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
            let mut ancillary = RecvAncillaryBuffer::new(&mut space);
            let slices = &mut [IoSliceMut::new(&mut self.frame[self.received_bytes..end])];
            let flags = flags | RecvFlags::CMSG_CLOEXEC;
            let received = retry_on_intr(|| recvmsg(&socket, slices, &mut ancillary, flags))?;
            if received.flags.contains(ReturnFlags::CTRUNC) {
                return Err(rustix::io::Errno::MFILE.into());
            }
            if received.bytes == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.received_bytes += received.bytes;
            for message in ancillary.drain() {
                if let RecvAncillaryMessage::ScmRights(descriptors) = message {
                    self.descriptors.extend(descriptors);
                }
            }
        }
        Ok(())
    }
}

/// One message on its way into a socket.
#[derive(Debug)]
pub struct FrameWriter<Descriptor = OwnedFd> {
    unsent_bytes: VecDeque<u8>,
    descriptors: Vec<Descriptor>,
}

impl FrameWriter {
    pub fn new(message: &impl Serialize, descriptors: Vec<OwnedFd>) -> Self {
        Self::with_descriptors(message, descriptors)
    }
}

impl<Descriptor: AsFd> FrameWriter<Descriptor> {
    pub fn with_descriptors(message: &impl Serialize, descriptors: Vec<Descriptor>) -> Self {
        assert!(descriptors.len() <= MAX_DESCRIPTOR_COUNT);
        let mut frame =
            postcard::to_extend(message, vec![0; PREFIX_BYTES]).expect("a message is serializable");
        let length = u32::try_from(frame.len() - PREFIX_BYTES).unwrap_or(u32::MAX);
        frame[..PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
        Self { unsent_bytes: frame.into(), descriptors }
    }

    /// Writes the rest of the message. A closed peer is an error and raises no SIGPIPE.
    pub fn write_message(&mut self, socket: impl AsFd) -> io::Result<()> {
        while !self.unsent_bytes.is_empty() {
            let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
            let mut ancillary = SendAncillaryBuffer::new(&mut space);
            let descriptors: Vec<_> = self.descriptors.iter().map(AsFd::as_fd).collect();
            if !descriptors.is_empty() {
                ancillary.push(SendAncillaryMessage::ScmRights(&descriptors));
            }
            let slices = [IoSlice::new(self.unsent_bytes.as_slices().0)];
            let sent_bytes =
                retry_on_intr(|| sendmsg(&socket, &slices, &mut ancillary, SendFlags::NOSIGNAL))?;
            self.unsent_bytes.drain(..sent_bytes);
            self.descriptors.clear();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn large_message_crosses_nonblocking_socket_with_its_descriptor() {
        let (sender, receiver) = UnixStream::pair().unwrap();
        sender.set_nonblocking(true).unwrap();
        let expected: Vec<u64> = (0..500_000).collect();
        let mut writer = FrameWriter::new(&expected, vec![io::pipe().unwrap().0.into()]);
        let mut reader = FrameReader::default();
        let (actual, descriptors) = loop {
            let _ = writer.write_message(&sender);
            match reader.read_message::<Vec<u64>>(&receiver, RecvFlags::DONTWAIT) {
                Ok(received) => break received,
                Err(error) => assert_eq!(error.kind(), io::ErrorKind::WouldBlock),
            }
        };
        assert!(actual == expected);
        assert_eq!(descriptors.len(), 1);
    }

    #[test]
    fn oversized_prefix_is_rejected() {
        let (mut sender, receiver) = UnixStream::pair().unwrap();
        sender.write_all(&u32::MAX.to_le_bytes()).unwrap();
        let result = FrameReader::default().read_message::<u8>(&receiver, RecvFlags::empty());
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
