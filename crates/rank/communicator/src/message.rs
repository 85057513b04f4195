//! Sends, receives and the envelope that matches them.

use std::fmt;

use bytemuck::{Pod, Zeroable};
use respare_types::Rank;

/// Selects among the messages of one sender. Messages with equal tags arrive in the order sent.
pub type Tag = u32;

/// A [`Tag`], or one of the communicator's own tags, which lie above them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct WireTag(u64);

impl WireTag {
    pub const COLLECTIVE: Self = Self(1 << 32);
    /// Announces that the sender has finalized.
    pub const FINALIZED: Self = Self(2 << 32);
    /// The barrier in `finalize`. It implies `FINALIZED`.
    pub const FINAL_BARRIER: Self = Self(3 << 32);

    pub fn is_final(self) -> bool {
        self.0 >= Self::FINALIZED.0
    }
}

impl fmt::Display for WireTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match Tag::try_from(self.0) {
            Ok(tag) => write!(formatter, "tag {tag}"),
            Err(_) => formatter.write_str("the tag of a collective operation"),
        }
    }
}

/// Precedes every fragment of a message. All nodes of a job have the same byte order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Envelope {
    pub tag: WireTag,
    pub message_bytes: u64,
    /// The number of checkpoint calls that the sender has made in this generation.
    pub call_count: u64,
}

/// One send of [`Communicator::exchange`](crate::Communicator::exchange).
#[derive(Debug)]
pub struct Outgoing<'a> {
    pub(crate) destination: Rank,
    pub(crate) tag: WireTag,
    pub(crate) bytes: &'a [u8],
    pub(crate) is_complete: bool,
}

impl<'a> Outgoing<'a> {
    pub fn new<T: Pod>(destination: Rank, tag: Tag, data: &'a [T]) -> Self {
        Self::with_wire_tag(destination, WireTag(tag.into()), data)
    }

    pub(crate) fn with_wire_tag<T: Pod>(destination: Rank, tag: WireTag, data: &'a [T]) -> Self {
        Self { destination, tag, bytes: bytemuck::cast_slice(data), is_complete: false }
    }
}

/// One receive of [`Communicator::exchange`](crate::Communicator::exchange).
#[derive(Debug)]
pub struct Incoming<'a> {
    pub(crate) source: Rank,
    pub(crate) tag: WireTag,
    pub(crate) bytes: &'a mut [u8],
    pub(crate) is_complete: bool,
}

impl<'a> Incoming<'a> {
    /// The message must have exactly the length of `buffer`.
    pub fn new<T: Pod>(source: Rank, tag: Tag, buffer: &'a mut [T]) -> Self {
        Self::with_wire_tag(source, WireTag(tag.into()), buffer)
    }

    pub(crate) fn with_wire_tag<T: Pod>(source: Rank, tag: WireTag, buffer: &'a mut [T]) -> Self {
        Self { source, tag, bytes: bytemuck::cast_slice_mut(buffer), is_complete: false }
    }
}
