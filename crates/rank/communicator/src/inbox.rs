//! Matches the messages of one sender with receives, and buffers those that arrive early.

use std::collections::VecDeque;

use respare_types::Rank;

use crate::error::{CommunicatorError, Result, describe_system_error};
use crate::message::{Envelope, Incoming, WireTag};

/// The backlog above which a sender that is in a later step is no longer read.
const BACKLOG_LIMIT_BYTES: usize = 1 << 20;
const MAX_SPARE_BUFFER_COUNT: usize = 8;
const MAX_SPARE_BUFFER_BYTES: usize = 16 << 20;

/// The receiving rank's state that all of its inboxes share.
pub(crate) struct Receiver {
    pub rank: Rank,
    pub call_count: u64,
    /// Buffers of earlier early messages. Reuse avoids page faults in every step.
    spare_buffers: Vec<Vec<u8>>,
}

impl Receiver {
    pub fn new(rank: Rank) -> Self {
        Self { rank, call_count: 0, spare_buffers: Vec::new() }
    }

    /// Returns a buffer of at least `length` bytes.
    fn take_buffer(&mut self, length: usize) -> Result<Vec<u8>> {
        let mut buffer = self.spare_buffers.pop().unwrap_or_default();
        if buffer.len() < length {
            buffer.clear();
            buffer.try_reserve_exact(length).map_err(describe_system_error("buffer a message"))?;
            buffer.resize(length, 0);
        }
        Ok(buffer)
    }

    fn recycle_buffer(&mut self, buffer: Vec<u8>) {
        let spare_bytes: usize = self.spare_buffers.iter().map(Vec::len).sum();
        if self.spare_buffers.len() < MAX_SPARE_BUFFER_COUNT
            && spare_bytes + buffer.len() <= MAX_SPARE_BUFFER_BYTES
        {
            self.spare_buffers.push(buffer);
        }
    }

    fn validate_match(&self, envelope: &Envelope, receive: &Incoming<'_>) -> Result {
        let (sender, receiver) = (receive.source, self.rank);
        if envelope.call_count != self.call_count && !envelope.tag.is_final() {
            return Err(CommunicatorError::MessageAcrossCheckpoint {
                sender,
                receiver,
                tag: envelope.tag.to_string(),
                sender_call_count: envelope.call_count,
                receiver_call_count: self.call_count,
            });
        }
        if envelope.message_bytes != receive.bytes.len() as u64 {
            return Err(CommunicatorError::LengthMismatch {
                sender,
                receiver,
                tag: envelope.tag.to_string(),
                sent_bytes: envelope.message_bytes,
                expected_bytes: receive.bytes.len() as u64,
            });
        }
        Ok(())
    }
}

/// A message that arrived, or began to arrive, before its receive.
struct EarlyMessage {
    envelope: Envelope,
    buffer: Vec<u8>,
}

impl EarlyMessage {
    fn get_footprint_bytes(&self) -> usize {
        size_of::<Self>() + self.buffer.len()
    }
}

/// The message whose fragments are arriving.
struct PartialMessage {
    message_bytes: usize,
    filled_bytes: usize,
    /// The receive of the running exchange that it fills; `None` for the last early message.
    receive_index: Option<usize>,
}

#[derive(Default)]
pub(crate) struct Inbox {
    backlog: VecDeque<EarlyMessage>,
    backlog_bytes: usize,
    partial: Option<PartialMessage>,
    /// The incomplete receives of the running exchange from this sender.
    pub pending_receive_count: usize,
    /// The messages that have been matched with a receive.
    pub received_count: i64,
    pub has_sender_finalized: bool,
}

impl Inbox {
    /// Registers `receive`, which has `receive_index` in its exchange, and fills it from the
    /// backlog if its message has arrived.
    pub fn post_receive(
        &mut self,
        receiver: &mut Receiver,
        receive: &mut Incoming<'_>,
        receive_index: usize,
    ) -> Result {
        receive.is_complete = false;
        let position = self.backlog.iter().position(|early| early.envelope.tag == receive.tag);
        let is_last = position.is_some_and(|position| position + 1 == self.backlog.len());
        let Some(early) = position.and_then(|position| self.backlog.remove(position)) else {
            self.pending_receive_count += 1;
            return Ok(());
        };
        receiver.validate_match(&early.envelope, receive)?;
        self.backlog_bytes -= early.get_footprint_bytes();
        self.received_count += 1;
        let filled_bytes = match &mut self.partial {
            Some(partial) if is_last && partial.receive_index.is_none() => {
                partial.receive_index = Some(receive_index);
                self.pending_receive_count += 1;
                partial.filled_bytes
            }
            _ => {
                receive.is_complete = true;
                receive.bytes.len()
            }
        };
        receive.bytes[..filled_bytes].copy_from_slice(&early.buffer[..filled_bytes]);
        receiver.recycle_buffer(early.buffer);
        Ok(())
    }

    /// Returns whether the sender must wait. That cannot deadlock: no rank needs a message of a
    /// later step to finish step `call_count`.
    pub fn is_throttled(&self, call_count: u64) -> bool {
        self.backlog_bytes > BACKLOG_LIMIT_BYTES
            && self.pending_receive_count == 0
            && self.backlog.back().is_some_and(|early| early.envelope.call_count > call_count)
    }
}

/// Where a transport writes the byte stream of one sender.
pub(crate) struct Delivery<'a, 'b> {
    pub sender: Rank,
    pub inbox: &'a mut Inbox,
    pub receiver: &'a mut Receiver,
    pub receives: &'a mut [Incoming<'b>],
}

impl Delivery<'_, '_> {
    /// Starts a message unless one is arriving. Returns its offset and its remaining length.
    pub fn begin_fragment(&mut self, envelope: &Envelope) -> Result<(usize, usize)> {
        if let Some(partial) = &self.inbox.partial {
            return Ok((partial.filled_bytes, partial.message_bytes - partial.filled_bytes));
        }
        let message_bytes = envelope.message_bytes as usize;
        let receive_index = self.receives.iter().position(|receive| {
            !receive.is_complete && receive.source == self.sender && receive.tag == envelope.tag
        });
        self.inbox.has_sender_finalized |= envelope.tag.is_final();
        if let Some(index) = receive_index {
            self.receiver.validate_match(envelope, &self.receives[index])?;
            self.inbox.received_count += 1;
        } else {
            let buffer = self.receiver.take_buffer(message_bytes)?;
            let early = EarlyMessage { envelope: *envelope, buffer };
            self.inbox.backlog_bytes += early.get_footprint_bytes();
            self.inbox.backlog.push_back(early);
        }
        self.inbox.partial = Some(PartialMessage { message_bytes, filled_bytes: 0, receive_index });
        Ok((0, message_bytes))
    }

    /// Returns the whole destination of the arriving message.
    pub fn get_buffer(&mut self) -> &mut [u8] {
        let partial = self.inbox.partial.as_ref().expect("a fragment has begun");
        match partial.receive_index {
            Some(index) => self.receives[index].bytes,
            None => &mut self.inbox.backlog.back_mut().expect("an early message exists").buffer,
        }
    }

    /// Records that the first `filled_bytes` of `get_buffer` are written. The transport verifies
    /// the last fragment before it calls `end_fragment`.
    pub fn set_filled_bytes(&mut self, filled_bytes: usize) {
        self.inbox.partial.as_mut().expect("a fragment has begun").filled_bytes = filled_bytes;
    }

    /// Completes the arriving message if all of its bytes are filled.
    pub fn end_fragment(&mut self) {
        let message = self.inbox.partial.take_if(|part| part.filled_bytes == part.message_bytes);
        if let Some(PartialMessage { receive_index: Some(index), .. }) = message {
            self.receives[index].is_complete = true;
            self.inbox.pending_receive_count -= 1;
        }
    }

    /// Delivers the next fragment of a message from memory.
    pub fn copy_fragment(&mut self, envelope: &Envelope, fragment: &[u8]) -> Result {
        let (offset, _) = self.begin_fragment(envelope)?;
        self.get_buffer()[offset..][..fragment.len()].copy_from_slice(fragment);
        self.set_filled_bytes(offset + fragment.len());
        self.end_fragment();
        Ok(())
    }

    /// Returns the error of a receive with `tag` that can never complete, if any.
    pub fn check_sender(&self, tag: WireTag) -> Result {
        if !self.inbox.has_sender_finalized || tag.is_final() {
            return Ok(());
        }
        let (sender, receiver) = (self.sender, self.receiver.rank);
        Err(CommunicatorError::PeerFinalized { sender, receiver, tag: tag.to_string() })
    }
}
