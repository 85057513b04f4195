//! Opens streams, and keeps their connections between transfers.
//!
//! A connection is reused only after its stream was verified to the last byte, and every failure
//! closes it. So bytes of an earlier transfer can never be read by a later one.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use respare_net::{Dialer, Service, enable_keepalive};
use respare_types::Peer;
use respare_types::transfer::Participant;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};

use crate::stream::{MAX_UNSENT_BYTES, Result, Stream, create_stream_error};
use crate::verified_bytes::VerifiedBytes;
use crate::wire::{Introduction, Opening, Reply, StreamKey};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
/// About 10 s. A dead peer is replaced sooner, so the cause is probably local.
const RETRY_COUNT_FOR_WARNING: u64 = 45;
/// DSCP CS1, which switches commonly map to their lowest-priority queue.
const BULK_TRAFFIC_CLASS: u32 = 0x20;
/// `TC_PRIO_BULK`, the lowest band of the kernel's priority queueing disciplines.
const BULK_SOCKET_PRIORITY: u32 = 2;

type Claim = oneshot::Sender<(std::net::TcpStream, Introduction)>;

pub struct Connections {
    dialer: Dialer,
    failure_timeout: Duration,
    /// The runtime that watches idle incoming connections.
    runtime: Handle,
    state: Mutex<State>,
    claim_added: Notify,
    sent_bytes: AtomicU64,
    pub verified_bytes: VerifiedBytes,
}

#[derive(Default)]
struct State {
    idle_outgoing: HashMap<Peer, Vec<std::net::TcpStream>>,
    /// The incoming streams for which the current transfer waits.
    claims: HashMap<(Peer, StreamKey), Claim>,
}

impl Connections {
    pub fn new(dialer: Dialer, failure_timeout: Duration, runtime: Handle) -> Arc<Self> {
        Arc::new(Self {
            dialer,
            failure_timeout,
            runtime,
            state: Mutex::default(),
            claim_added: Notify::new(),
            sent_bytes: 0.into(),
            verified_bytes: VerifiedBytes::default(),
        })
    }

    pub fn get_local_peer(&self) -> Peer {
        self.dialer.get_local_peer()
    }

    /// Returns the bytes of all finished outgoing streams.
    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }

    /// Withdraws all claims, and closes the idle outgoing connections except those to `peers`.
    pub fn retain_peers(&self, peers: &[Peer]) {
        let mut state = self.lock_state();
        state.claims.clear();
        state.idle_outgoing.retain(|peer, _| peers.contains(peer));
    }

    /// Returns once `remote` runs the transfer. It retries until then, because a kept connection
    /// can be stale, and because only the coordinator decides that a peer is dead.
    pub async fn open_outgoing(
        &self,
        remote: Participant,
        opening: Opening,
        buffer_bytes: usize,
    ) -> Result<Stream> {
        let frame = opening.encode().map_err(|error| create_stream_error(remote, error))?;
        let (mut delay, mut retry_count) = (FIRST_RETRY_DELAY, 0);
        loop {
            let attempt = async {
                let socket = self.take_or_dial(remote.peer, buffer_bytes).await;
                let socket = socket.map_err(|error| create_stream_error(remote, error))?;
                let mut stream = Stream::new(socket, remote, opening.key.receiver);
                stream.write_bytes(&frame).await?;
                stream.expect_reply(Reply::Ready).await.map(|()| stream)
            };
            match attempt.await {
                Err(error) if retry_count == RETRY_COUNT_FOR_WARNING => {
                    tracing::warn!("still retrying: {error}")
                }
                Err(error) => tracing::debug!("retrying: {error}"),
                stream => return stream,
            }
            tokio::time::sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(delay * 2);
            retry_count += 1u64;
        }
    }

    /// Waits until the receiver has verified all data, and keeps the connection.
    pub async fn finish_outgoing(&self, mut stream: Stream) -> Result<()> {
        stream.expect_reply(Reply::Verified).await?;
        stream.stop_slicing()?;
        stream.stop_metering();
        self.sent_bytes.fetch_add(stream.sent_bytes, Ordering::Relaxed);
        if let Ok(socket) = stream.socket.into_std() {
            self.lock_state().idle_outgoing.entry(stream.remote.peer).or_default().push(socket);
        }
        Ok(())
    }

    /// Waits until `remote` opens the stream `key`.
    pub async fn open_incoming(
        &self,
        remote: Participant,
        key: StreamKey,
        buffer_bytes: usize,
    ) -> Result<(Stream, Introduction)> {
        let (claim, arrival) = oneshot::channel();
        self.lock_state().claims.insert((remote.peer, key), claim);
        self.claim_added.notify_waiters();
        let (socket, introduction) =
            arrival.await.map_err(|error| create_stream_error(remote, error))?;
        let socket = SockRef::from(&socket)
            .set_recv_buffer_size(buffer_bytes)
            .and_then(|()| TcpStream::from_std(socket))
            .map_err(|error| create_stream_error(remote, error))?;
        let mut stream = Stream::new(socket, remote, key.sender);
        stream.verified_bytes = self.verified_bytes.get_counter(remote.peer.incarnation);
        stream.write_reply(Reply::Ready).await?;
        Ok((stream, introduction))
    }

    /// Confirms that all data is verified, and keeps the connection.
    pub async fn finish_incoming(self: &Arc<Self>, mut stream: Stream) -> Result<()> {
        stream.stop_slicing()?;
        stream.stop_metering();
        stream.write_reply(Reply::Verified).await?;
        if let Ok(socket) = stream.socket.into_std() {
            self.watch_incoming(stream.remote.peer, socket);
        }
        Ok(())
    }

    /// Holds `socket` until a transfer claims the stream that it opens, or until `peer` closes it.
    pub fn watch_incoming(self: &Arc<Self>, peer: Peer, socket: std::net::TcpStream) {
        let connections = Arc::clone(self);
        self.runtime.spawn(async move {
            if let Err(error) = connections.deliver_incoming(peer, socket).await {
                tracing::debug!("closing a data connection from {}: {error}", peer.address);
            }
        });
    }

    async fn deliver_incoming(&self, peer: Peer, socket: std::net::TcpStream) -> io::Result<()> {
        // This also releases an idle connection whose peer's host has gone.
        enable_keepalive(&socket, self.failure_timeout)?;
        let mut socket = TcpStream::from_std(socket)?;
        let Opening { key, introduction } = Opening::read(&mut socket).await?;
        let mut next_byte = [0];
        loop {
            let claim_added = self.claim_added.notified();
            if let Some(claim) = self.lock_state().claims.remove(&(peer, key)) {
                // If the transfer has ended in the meantime, the connection closes.
                let _ = claim.send((socket.into_std()?, introduction));
                return Ok(());
            }
            tokio::select! {
                () = claim_added => {}
                // The sender writes nothing before `Ready`, so it has abandoned the stream.
                result = socket.peek(&mut next_byte) => return result.map(drop),
            }
        }
    }

    async fn take_or_dial(&self, peer: Peer, buffer_bytes: usize) -> io::Result<TcpStream> {
        let idle = self.lock_state().idle_outgoing.get_mut(&peer).and_then(Vec::pop);
        let socket = match idle {
            Some(socket) => TcpStream::from_std(socket)?,
            None => self.dial_peer(peer).await?,
        };
        SockRef::from(&socket).set_send_buffer_size(buffer_bytes)?;
        Ok(socket)
    }

    async fn dial_peer(&self, peer: Peer) -> io::Result<TcpStream> {
        let socket =
            self.dialer.connect(peer, Service::Transfer).await.map_err(io::Error::other)?;
        let options = SockRef::from(&socket);
        // Closing discards unsent data, so a paused peer pins no pages of a cancelled transfer.
        options.set_linger(Some(Duration::ZERO))?;
        match peer.address.is_ipv4() {
            true => options.set_tos_v4(BULK_TRAFFIC_CLASS)?,
            false => options.set_tclass_v6(BULK_TRAFFIC_CLASS)?,
        }
        options.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        options.set_priority(BULK_SOCKET_PRIORITY)?;
        Ok(socket)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}
