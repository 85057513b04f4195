//! Drives a set of sends and receives to completion.
//!
//! A waiting rank reads from all of its peers and buffers what it has not asked for. Therefore a
//! send completes as soon as its destination is in any wait, and sends cannot deadlock.

use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use respare_types::Rank;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::io::Errno;

use crate::error::{CommunicatorError, Result, describe_system_error};
use crate::inbox::Receiver;
use crate::message::{Envelope, Incoming, Outgoing, WireTag};
use crate::peer::{Peer, PeerTable};
use crate::provider::ChannelProvider;
use crate::spin::{IdleAction, IdlePeriod, SpinPolicy};
use crate::transport::liveness::LIVENESS_CHECK_INTERVAL;
use crate::transport::{SCRATCH_BYTES, Transport};

/// After this time a receiver opens the channel itself, to learn whether the sender has finalized.
const SENDER_PROBE_DELAY: Duration = Duration::from_secs(2);
/// In a mutual exchange, the higher rank waits this long for the lower rank's channel before it
/// requests one. A single channel halves the connections, and its data carries the TCP ACKs.
const MUTUAL_REQUEST_DELAY: Duration = Duration::from_millis(100);
/// The epoll token of the provider. A channel's token is its index, followed by 32 bits of rank./// See `Transport::needs_polling`.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

const PROVIDER_TOKEN: u64 = u64::MAX;

struct Network {
    provider: Box<dyn ChannelProvider>,
    epoll_fd: OwnedFd,
}

pub(crate) struct Engine {
    pub receiver: Receiver,
    pub table: PeerTable,
    /// In `finalize`, peers exit, so a closed channel matters only if an operation needs it.
    pub is_finalizing: bool,
    /// `None` for a single rank, whose operations never wait.
    network: Option<Network>,
    spin_policy: SpinPolicy,
    scratch: Vec<u8>,
    liveness_checked_at: Instant,
}

/// The operations of one exchange.
struct Batch<'a, 's, 'r> {
    sends: &'a mut [Outgoing<'s>],
    receives: &'a mut [Incoming<'r>],
    first_sleep_time: Option<Instant>,
}

impl Batch<'_, '_, '_> {
    fn is_complete(&self) -> bool {
        self.receives.iter().all(|receive| receive.is_complete)
            && self.sends.iter().all(|send| send.is_complete)
    }
}

impl Engine {
    pub fn new(rank: Rank, rank_count: u32) -> Self {
        Self {
            receiver: Receiver::new(rank),
            table: PeerTable::new(rank_count),
            is_finalizing: false,
            network: None,
            spin_policy: SpinPolicy::default(),
            scratch: vec![0; SCRATCH_BYTES],
            liveness_checked_at: Instant::now(),
        }
    }

    pub fn attach_provider(&mut self, provider: Box<dyn ChannelProvider>) -> Result {
        let describe_error = describe_system_error("create an epoll instance");
        let epoll_fd = epoll::create(CreateFlags::CLOEXEC).map_err(&describe_error)?;
        let token = EventData::new_u64(PROVIDER_TOKEN);
        epoll::add(&epoll_fd, provider.get_poll_fd(), token, EventFlags::IN)
            .map_err(describe_error)?;
        self.network = Some(Network { provider, epoll_fd });
        Ok(())
    }

    /// Returns the connected peers that have not been told that this rank has finalized.
    pub fn find_unannounced_peers(&self) -> impl Iterator<Item = Rank> {
        let peers = self.table.peers.iter();
        peers
            .filter(|peer| !peer.channels.is_empty() && !peer.is_finalize_announced)
            .map(|peer| peer.rank)
    }

    /// Completes all operations. Only in `finalize` can it return earlier: a receive is cancelled
    /// when `find_unannounced_peers` has a result.
    pub fn exchange(
        &mut self,
        sends: &mut [Outgoing<'_>],
        receives: &mut [Incoming<'_>],
    ) -> Result {
        self.check_interruption()?;
        let batch = &mut Batch { sends, receives, first_sleep_time: None };
        self.post_operations(batch)?;
        let mut idle_period = IdlePeriod::default();
        let mut action = IdleAction::PollAwaitedPeers;
        loop {
            let has_progressed = match action {
                IdleAction::PollAwaitedPeers => self.poll_awaited_peers(batch)?,
                IdleAction::PollAllPeers => {
                    self.collect_events(Duration::ZERO)?;
                    self.poll_all_peers(batch)?
                }
                IdleAction::Sleep => self.sleep_until_event(batch)?,
            };
            if batch.is_complete() {
                return Ok(());
            }
            self.check_interruption()?;
            if self.is_announcement_due(batch) {
                self.table.peers.iter_mut().for_each(|peer| peer.inbox.pending_receive_count = 0);
                return Ok(());
            }
            action = if has_progressed {
                idle_period = IdlePeriod::default();
                IdleAction::PollAwaitedPeers
            } else if matches!(action, IdleAction::Sleep) {
                IdleAction::Sleep
            } else {
                self.spin_policy.choose_action(&mut idle_period)
            };
        }
    }

    fn is_announcement_due(&self, batch: &Batch<'_, '_, '_>) -> bool {
        self.is_finalizing
            && batch.sends.is_empty()
            && self.find_unannounced_peers().next().is_some()
    }

    fn check_interruption(&self) -> Result {
        match &self.network {
            Some(network) if network.provider.is_interrupted() => {
                Err(CommunicatorError::Interrupted)
            }
            _ => Ok(()),
        }
    }

    fn post_operations(&mut self, batch: &mut Batch<'_, '_, '_>) -> Result {
        let rank = self.receiver.rank;
        for (index, receive) in batch.receives.iter_mut().enumerate() {
            let inbox = &mut self.table.get_peer(receive.source)?.inbox;
            inbox.post_receive(&mut self.receiver, receive, index)?;
        }
        for send in batch.sends.iter_mut() {
            let envelope = create_envelope(send, &self.receiver);
            let peer = self.table.get_peer(send.destination)?;
            peer.sent_count += 1;
            peer.is_finalize_announced |= send.tag.is_final();
            send.is_complete = send.destination == rank;
            if send.is_complete {
                let mut delivery = peer.create_delivery(&mut self.receiver, batch.receives);
                delivery.copy_fragment(&envelope, send.bytes)?;
            } else if peer.channels.is_empty()
                && (rank < peer.rank || peer.inbox.pending_receive_count == 0)
            {
                self.request_channel(send.destination)?;
            }
        }
        match batch.receives.iter().find(|receive| receive.source == rank && !receive.is_complete) {
            Some(receive) => {
                Err(CommunicatorError::MissingSelfMessage { rank, tag: receive.tag.to_string() })
            }
            None => Ok(()),
        }
    }

    fn request_channel(&mut self, rank: Rank) -> Result {
        // The peer's own channel may have been delivered already.
        self.accept_channels()?;
        let peer = self.table.get_peer(rank)?;
        if peer.channels.is_empty() && !std::mem::replace(&mut peer.is_channel_requested, true) {
            let provider = &mut get_network(&mut self.network).provider;
            provider.request_channel(rank).map_err(describe_system_error("request a channel"))?;
        }
        Ok(())
    }

    fn accept_channels(&mut self) -> Result {
        let Network { provider, epoll_fd } = get_network(&mut self.network);
        let describe_error = describe_system_error("accept a channel");
        for channel in provider.take_channels().map_err(&describe_error)? {
            let peer = self.table.get_peer(channel.peer)?;
            let token = (peer.channels.len() as u64) << 32 | u64::from(channel.peer.0);
            let transport = Transport::open(channel.socket, &*epoll_fd, token);
            peer.add_channel(transport.map_err(&describe_error)?);
        }
        Ok(())
    }

    /// Advances every operation by one fragment, and returns whether any of them moved.
    fn poll_awaited_peers(&mut self, batch: &mut Batch<'_, '_, '_>) -> Result<bool> {
        let mut has_progressed = false;
        for (index, send) in batch.sends.iter_mut().enumerate() {
            if send.is_complete {
                continue;
            }
            let peer = self.table.get_peer(send.destination)?;
            if *peer.active_send_index.get_or_insert(index) != index {
                continue;
            }
            if peer.write_fragment(send, &create_envelope(send, &self.receiver))? {
                has_progressed = true;
            } else {
                // The peer may be blocked in a send to this rank.
                has_progressed |=
                    peer.read_data(&mut self.receiver, batch.receives, &mut self.scratch)?;
                match peer.check_outgoing_channel() {
                    // The peer has passed the final barrier and exited.
                    Err(_) if send.tag == WireTag::FINALIZED => send.is_complete = true,
                    result => result?,
                }
            }
            if send.is_complete {
                peer.active_send_index = None;
            }
        }
        for index in 0..batch.receives.len() {
            let Incoming { source, tag, is_complete: false, .. } = batch.receives[index] else {
                continue;
            };
            let peer = self.table.get_peer(source)?;
            if peer.read_data(&mut self.receiver, batch.receives, &mut self.scratch)? {
                has_progressed = true;
            } else if !batch.receives[index].is_complete {
                peer.create_delivery(&mut self.receiver, batch.receives).check_sender(tag)?;
                peer.check_incoming_channel()?;
            }
        }
        Ok(has_progressed)
    }

    /// Like `poll_awaited_peers`, but if no operation moves, reads from every peer.
    fn poll_all_peers(&mut self, batch: &mut Batch<'_, '_, '_>) -> Result<bool> {
        if self.poll_awaited_peers(batch)? {
            return Ok(true);
        }
        let mut has_progressed = false;
        for peer in &mut self.table.peers {
            has_progressed |=
                peer.read_data(&mut self.receiver, batch.receives, &mut self.scratch)?;
        }
        if !has_progressed && !self.is_finalizing {
            self.table.peers.iter().try_for_each(Peer::check_all_channels)?;
        }
        // An awaited channel may have failed just now, and no further event would report it.
        Ok(has_progressed || self.poll_awaited_peers(batch)?)
    }

    /// Sleeps unless data is available, and returns whether any data moved.
    fn sleep_until_event(&mut self, batch: &mut Batch<'_, '_, '_>) -> Result<bool> {
        self.accept_channels()?;
        let timeout = self.request_overdue_channels(batch)?;
        for send in batch.sends.iter().filter(|send| !send.is_complete) {
            if let Some(channel) = self.table.get_peer(send.destination)?.channels.first() {
                channel.transport.request_space_wakeup();
            }
        }
        for receive in batch.receives.iter().filter(|receive| !receive.is_complete) {
            let channels = &self.table.get_peer(receive.source)?.channels;
            channels.iter().for_each(|channel| channel.transport.request_data_wakeup());
        }
        let has_progressed = self.poll_all_peers(batch)?;
        if has_progressed || self.is_announcement_due(batch) || batch.is_complete() {
            return Ok(has_progressed);
        }
        self.check_interruption()?;
        self.check_liveness()?;
        let mut timeout = timeout.unwrap_or(LIVENESS_CHECK_INTERVAL);
        for send in batch.sends.iter().filter(|send| !send.is_complete) {
            let channel = self.table.get_peer(send.destination)?.channels.first();
            if channel.is_some_and(|channel| channel.transport.needs_polling()) {
                timeout = timeout.min(POLL_INTERVAL);
            }
        }
        self.collect_events(timeout)?;
        self.poll_awaited_peers(batch)
    }

    fn check_liveness(&mut self) -> Result {
        if self.liveness_checked_at.elapsed() < LIVENESS_CHECK_INTERVAL {
            return Ok(());
        }
        self.liveness_checked_at = Instant::now();
        for channel in self.table.peers.iter_mut().flat_map(|peer| &mut peer.channels) {
            if let Transport::Tcp(transport) = &mut channel.transport {
                transport.check_liveness().map_err(describe_system_error("inspect a channel"))?;
            }
        }
        Ok(())
    }

    /// Requests the channels that receives have lacked for too long. Returns the time until the
    /// next request is due.
    fn request_overdue_channels(
        &mut self,
        batch: &mut Batch<'_, '_, '_>,
    ) -> Result<Option<Duration>> {
        let mut timeout = None;
        for receive in batch.receives.iter().filter(|receive| !receive.is_complete) {
            let peer = self.table.get_peer(receive.source)?;
            if !peer.channels.is_empty() || peer.is_channel_requested || self.is_finalizing {
                continue;
            }
            let is_mutual = batch.sends.iter().any(|send| send.destination == receive.source);
            let delay = if is_mutual { MUTUAL_REQUEST_DELAY } else { SENDER_PROBE_DELAY };
            match delay
                .checked_sub(batch.first_sleep_time.get_or_insert_with(Instant::now).elapsed())
            {
                Some(remaining) => timeout = Some(remaining.min(timeout.unwrap_or(remaining))),
                None => self.request_channel(receive.source)?,
            }
        }
        Ok(timeout)
    }

    fn collect_events(&mut self, timeout: Duration) -> Result {
        let timeout = Timespec::try_from(timeout).ok();
        let mut buffer = [MaybeUninit::uninit(); 64];
        let epoll_fd = &get_network(&mut self.network).epoll_fd;
        let (events, _) = match epoll::wait(epoll_fd, &mut buffer, timeout.as_ref()) {
            Err(Errno::INTR) => return Ok(()),
            result => result.map_err(describe_system_error("wait for messages"))?,
        };
        for event in events {
            match event.data.u64() {
                PROVIDER_TOKEN => self.accept_channels()?,
                token => {
                    let peer = self.table.get_peer(Rank(token as u32))?;
                    peer.channels[(token >> 32) as usize].transport.mark_readable();
                }
            }
        }
        Ok(())
    }
}

fn get_network(network: &mut Option<Network>) -> &mut Network {
    network.as_mut().expect("a single rank has no other rank to wait for")
}

fn create_envelope(send: &Outgoing<'_>, receiver: &Receiver) -> Envelope {
    Envelope {
        tag: send.tag,
        message_bytes: send.bytes.len() as u64,
        call_count: receiver.call_count,
    }
}
