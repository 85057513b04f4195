//! The communicator's lifecycle and its point-to-point operations.

use std::fmt;

use bytemuck::Pod;
use respare_types::Rank;
use respare_types::ranks::MessageCount;

use crate::error::{CommunicatorError, Result};
use crate::message::{Incoming, Outgoing, Tag, WireTag};
use crate::progress::Engine;
use crate::provider::ChannelProvider;
use crate::tree::BinomialTree;

/// One rank's endpoint in one generation.
///
/// Every operation returns only when its data has left this process or has arrived, so nothing is
/// queued between calls and nothing needs flushing.
pub struct Communicator {
    engine: Engine,
    /// The first error, which every later operation repeats.
    failure: Option<CommunicatorError>,
    /// The partner's operand in a reduction.
    pub(crate) operand_buffer: Vec<u8>,
}

impl Communicator {
    pub fn new(rank: Rank, rank_count: u32, provider: Box<dyn ChannelProvider>) -> Result<Self> {
        let mut communicator = Self::create_unconnected(rank, rank_count);
        communicator.validate_rank(rank)?;
        communicator.engine.attach_provider(provider)?;
        Ok(communicator)
    }

    /// Returns the communicator of a program that runs alone.
    pub fn create_single_rank() -> Self {
        Self::create_unconnected(Rank(0), 1)
    }

    fn create_unconnected(rank: Rank, rank_count: u32) -> Self {
        Self { engine: Engine::new(rank, rank_count), failure: None, operand_buffer: Vec::new() }
    }

    pub fn get_rank(&self) -> Rank {
        self.engine.receiver.rank
    }

    pub fn get_rank_count(&self) -> u32 {
        self.engine.table.get_rank_count()
    }

    /// Sends `data`. It never waits for the matching receive, whatever the length of `data`; at
    /// most it waits until `destination` is inside any operation of its communicator.
    pub fn send<T: Pod>(&mut self, destination: Rank, tag: Tag, data: &[T]) -> Result {
        self.exchange(&mut [Outgoing::new(destination, tag, data)], &mut [])
    }

    /// Receives the oldest message with `tag` from `source`, which must fill `buffer` exactly.
    pub fn receive<T: Pod>(&mut self, source: Rank, tag: Tag, buffer: &mut [T]) -> Result {
        self.exchange(&mut [], &mut [Incoming::new(source, tag, buffer)])
    }

    /// Performs all `sends` and `receives` concurrently. This is the fastest halo exchange: data
    /// arrives directly in the buffers of `receives`.
    pub fn exchange(
        &mut self,
        sends: &mut [Outgoing<'_>],
        receives: &mut [Incoming<'_>],
    ) -> Result {
        if let Some(error) = &self.failure {
            return Err(error.clone());
        }
        let result = self.engine.exchange(sends, receives);
        result.inspect_err(|error| self.failure = Some(error.clone()))
    }

    /// Returns the error that has ended this communicator, if any.
    pub fn get_failure(&self) -> Option<&CommunicatorError> {
        self.failure.as_ref()
    }

    /// For the rank library: counts one checkpoint call. A message must be sent and received at
    /// the same count.
    #[inline]
    pub fn record_checkpoint_call(&mut self) {
        self.engine.receiver.call_count += 1;
    }

    /// For the rank library: returns the messages sent and received so far, per peer.
    pub fn get_message_counts(&self) -> Vec<MessageCount> {
        let rank = self.get_rank();
        let counts = self.engine.table.peers.iter().flat_map(|peer| {
            let received_count = peer.inbox.received_count;
            [
                MessageCount { source: rank, destination: peer.rank, balance: peer.sent_count },
                MessageCount { source: peer.rank, destination: rank, balance: -received_count },
            ]
        });
        counts.filter(|count| count.balance != 0).collect()
    }

    /// For the rank library: waits until every rank has called `finalize`, after which the process
    /// may exit. Meanwhile a rank that waits for this one gets `PeerFinalized`.
    pub fn finalize(&mut self) -> Result {
        self.engine.is_finalizing = true;
        // No step follows, so no sender may be throttled for being in a later one.
        self.engine.receiver.call_count = u64::MAX;
        let tree = BinomialTree::new(self.get_rank().0, self.get_rank_count());
        for child in tree.get_children() {
            self.receive_final_barrier(Rank(child))?;
        }
        if let Some(parent) = tree.get_parent() {
            self.send_signal(Rank(parent), WireTag::FINAL_BARRIER)?;
            self.receive_final_barrier(Rank(parent))?;
        }
        for child in tree.get_children().rev() {
            self.send_signal(Rank(child), WireTag::FINAL_BARRIER)?;
        }
        self.failure = Some(CommunicatorError::Finalized);
        Ok(())
    }

    fn receive_final_barrier(&mut self, source: Rank) -> Result {
        let mut receives = [Incoming::with_wire_tag::<u8>(source, WireTag::FINAL_BARRIER, &mut [])];
        while !receives[0].is_complete {
            for peer in self.engine.find_unannounced_peers().collect::<Vec<_>>() {
                self.send_signal(peer, WireTag::FINALIZED)?;
            }
            self.exchange(&mut [], &mut receives)?;
        }
        Ok(())
    }

    fn send_signal(&mut self, destination: Rank, tag: WireTag) -> Result {
        self.exchange(&mut [Outgoing::with_wire_tag::<u8>(destination, tag, &[])], &mut [])
    }

    pub(crate) fn validate_rank(&mut self, rank: Rank) -> Result {
        let rank_count = self.get_rank_count();
        if rank.0 >= rank_count {
            self.failure.get_or_insert(CommunicatorError::InvalidRank { rank, rank_count });
        }
        self.failure.clone().map_or(Ok(()), Err)
    }
}

impl fmt::Debug for Communicator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Communicator(rank {} of {})", self.get_rank(), self.get_rank_count())
    }
}
