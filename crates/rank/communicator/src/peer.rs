//! The channels to one other rank.

use respare_types::Rank;

use crate::error::{CommunicatorError, Result};
use crate::inbox::{Delivery, Inbox, Receiver};
use crate::message::{Envelope, Incoming, Outgoing};
use crate::transport::{Transport, TransportError, WriteStatus};

pub(crate) struct PeerChannel {
    pub transport: Transport,
    /// Why the channel is unusable.
    failure: Option<String>,
}

pub(crate) struct Peer {
    pub rank: Rank,
    /// In the order of delivery. Messages are sent on the first.
    pub channels: Vec<PeerChannel>,
    /// The channel on which the peer sends, once it has sent something.
    incoming_channel_index: Option<usize>,
    pub is_channel_requested: bool,
    pub inbox: Inbox,
    pub sent_count: i64,
    /// The send of the running exchange that has the channel. Later ones wait for it.
    pub active_send_index: Option<usize>,
    pub is_finalize_announced: bool,
}

impl Peer {
    pub fn new(rank: Rank) -> Self {
        Self {
            rank,
            channels: Vec::new(),
            incoming_channel_index: None,
            is_channel_requested: false,
            inbox: Inbox::default(),
            sent_count: 0,
            active_send_index: None,
            is_finalize_announced: false,
        }
    }

    pub fn add_channel(&mut self, transport: Transport) {
        self.channels.push(PeerChannel { transport, failure: None });
    }

    pub fn create_delivery<'a, 'b>(
        &'a mut self,
        receiver: &'a mut Receiver,
        receives: &'a mut [Incoming<'b>],
    ) -> Delivery<'a, 'b> {
        Delivery { sender: self.rank, inbox: &mut self.inbox, receiver, receives }
    }

    /// Writes the next fragment of `send`, and returns whether anything was written.
    pub fn write_fragment(&mut self, send: &mut Outgoing<'_>, envelope: &Envelope) -> Result<bool> {
        let Some(channel) = self.channels.first_mut().filter(|first| first.failure.is_none())
        else {
            return Ok(false);
        };
        let status = channel.transport.write_fragment(envelope, send.bytes);
        let status = channel.record_failure(status)?.unwrap_or(WriteStatus::Blocked);
        send.is_complete = status == WriteStatus::Complete;
        Ok(status != WriteStatus::Blocked)
    }

    /// Reads some data, and returns whether there was any.
    pub fn read_data(
        &mut self,
        receiver: &mut Receiver,
        receives: &mut [Incoming<'_>],
        scratch: &mut [u8],
    ) -> Result<bool> {
        if self.inbox.is_throttled(receiver.call_count) {
            return Ok(false);
        }
        let is_receive_pending = self.inbox.pending_receive_count > 0;
        let mut delivery =
            Delivery { sender: self.rank, inbox: &mut self.inbox, receiver, receives };
        for (index, channel) in self.channels.iter_mut().enumerate() {
            if channel.failure.is_some() {
                continue;
            }
            let is_awaited =
                is_receive_pending && self.incoming_channel_index.is_none_or(|used| used == index);
            let result = channel.transport.read_data(&mut delivery, scratch, is_awaited);
            if channel.record_failure(result)? == Some(true) {
                self.incoming_channel_index = Some(index);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails if any channel has failed.
    pub fn check_all_channels(&self) -> Result {
        (0..self.channels.len()).try_for_each(|index| self.check_channel(index))
    }

    /// Fails if no further message can be sent.
    pub fn check_outgoing_channel(&self) -> Result {
        self.check_channel(0)
    }

    /// Fails if no further message can arrive.
    pub fn check_incoming_channel(&self) -> Result {
        let usable_index = || self.channels.iter().position(|channel| channel.failure.is_none());
        self.check_channel(self.incoming_channel_index.or_else(usable_index).unwrap_or(0))
    }

    fn check_channel(&self, index: usize) -> Result {
        match self.channels.get(index).and_then(|channel| channel.failure.clone()) {
            Some(reason) => Err(CommunicatorError::ChannelBroken { peer: self.rank, reason }),
            None => Ok(()),
        }
    }
}

impl PeerChannel {
    /// Returns `None` if `result` broke the channel.
    fn record_failure<T>(
        &mut self,
        result: std::result::Result<T, TransportError>,
    ) -> Result<Option<T>> {
        match result {
            Ok(value) => Ok(Some(value)),
            Err(TransportError::Local(error)) => Err(error),
            Err(TransportError::Broken(reason)) => {
                self.failure = Some(reason);
                Ok(None)
            }
        }
    }
}

/// The peers of one rank, created on first use.
pub(crate) struct PeerTable {
    /// By rank: the index in `peers` plus 1, or 0.
    slots: Vec<u32>,
    pub peers: Vec<Peer>,
}

impl PeerTable {
    pub fn new(rank_count: u32) -> Self {
        Self { slots: vec![0; rank_count as usize], peers: Vec::new() }
    }

    pub fn get_rank_count(&self) -> u32 {
        self.slots.len() as u32
    }

    pub fn get_peer(&mut self, rank: Rank) -> Result<&mut Peer> {
        let rank_count = self.get_rank_count();
        let Some(slot) = self.slots.get_mut(rank.0 as usize) else {
            return Err(CommunicatorError::InvalidRank { rank, rank_count });
        };
        if *slot == 0 {
            self.peers.push(Peer::new(rank));
            *slot = self.peers.len() as u32;
        }
        Ok(&mut self.peers[*slot as usize - 1])
    }
}
