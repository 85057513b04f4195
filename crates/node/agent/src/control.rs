//! The connections that carry messages between node state machines.
//!
//! Delivery is best effort: a message is dropped if its queue is full or its connection fails. A
//! connection that closes without a goodbye is dialed again at once, which is how the exit of an
//! agent is noticed without a timeout.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use respare_net::frame::{encode_frame, read_frame, write_frame};
use respare_net::{Accepted, ConnectError, Dialer, Service};
use respare_protocol::{AddressFailure, Input, Message};
use respare_types::Peer;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::incarnation::{Inbox, Received};

const QUEUE_CAPACITY: usize = 256;
/// A dying agent can still accept a connection and then reset it.
const DIAL_ATTEMPT_COUNT: u32 = 4;
const READ_BUFFER_BYTES: usize = 1024;

/// `None` is the goodbye before an idle connection closes.
type Frame = Option<(Peer, Message)>;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Destination {
    Peer(Peer),
    /// Whichever agent listens there.
    Address(SocketAddr),
}

pub(crate) struct ControlNetwork {
    dialer: Dialer,
    inbox: Inbox,
    failure_timeout: Duration,
    queues: HashMap<Destination, mpsc::Sender<Vec<u8>>>,
}

impl ControlNetwork {
    pub fn new(dialer: Dialer, inbox: Inbox, failure_timeout: Duration) -> Self {
        Self { dialer, inbox, failure_timeout, queues: HashMap::new() }
    }

    pub fn send_message(&mut self, destination: Destination, message: Message) -> io::Result<()> {
        let frame = encode_frame::<Frame>(&Some((self.dialer.get_local_peer(), message)))?;
        if self.queues.get(&destination).is_none_or(mpsc::Sender::is_closed) {
            self.start_link(destination, None);
        }
        // A full queue belongs to a peer that does not read. The state machines repeat themselves.
        let _ = self.queues[&destination].try_send(frame);
        Ok(())
    }

    /// Takes an incoming connection, which also carries all further messages to its peer.
    pub fn accept_connection(&mut self, accepted: Accepted) -> io::Result<()> {
        self.start_link(
            Destination::Peer(accepted.peer),
            Some(TcpStream::from_std(accepted.stream)?),
        );
        Ok(())
    }

    /// Waits until the connections to `peers` have ended.
    pub async fn wait_until_closed(&self, peers: impl Iterator<Item = Peer>) {
        for queue in peers.filter_map(|peer| self.queues.get(&Destination::Peer(peer))) {
            queue.closed().await;
        }
    }

    fn start_link(&mut self, destination: Destination, stream: Option<TcpStream>) {
        if self.queues.len() == self.queues.capacity() {
            self.queues.retain(|_, queue| !queue.is_closed());
        }
        let (sender, queue) = mpsc::channel(QUEUE_CAPACITY);
        self.queues.insert(destination, sender);
        let (dialer, inbox) = (self.dialer.clone(), self.inbox.clone());
        let link =
            Link { dialer, inbox, destination, failure_timeout: self.failure_timeout, queue };
        tokio::spawn(link.carry_messages(stream));
    }
}

struct Link {
    dialer: Dialer,
    inbox: Inbox,
    destination: Destination,
    failure_timeout: Duration,
    queue: mpsc::Receiver<Vec<u8>>,
}

impl Link {
    async fn carry_messages(mut self, mut stream: Option<TcpStream>) {
        loop {
            if stream.is_none() {
                stream = self.dial_destination().await;
            }
            let Some(stream) = stream.take() else { return };
            let result = self.exchange_frames(stream).await;
            // A closed queue means that a newer connection has replaced this one.
            if result.is_ok()
                || self.queue.is_closed()
                || matches!(self.destination, Destination::Address(_))
            {
                return;
            }
        }
    }

    async fn dial_destination(&self) -> Option<TcpStream> {
        for attempt in 0..DIAL_ATTEMPT_COUNT {
            let dial = async {
                match self.destination {
                    Destination::Peer(peer) => self.dialer.connect(peer, Service::Control).await,
                    Destination::Address(address) => {
                        Ok(self.dialer.connect_address(address, Service::Control).await?.0)
                    }
                }
            };
            let error = match timeout(self.failure_timeout * 4, dial).await.ok()? {
                Ok(stream) => return Some(stream),
                Err(error) => error,
            };
            if error.is_peer_gone() {
                self.inbox.deliver_input(Received::Input(match (self.destination, error) {
                    (Destination::Peer(peer), _) => Input::PeerGone(peer.incarnation),
                    (Destination::Address(address), ConnectError::Io(_)) => {
                        Input::AddressFailed { address, failure: AddressFailure::Refused }
                    }
                    (Destination::Address(address), error) => Input::AddressFailed {
                        address,
                        failure: AddressFailure::Rejected(error.to_string()),
                    },
                }));
                break;
            }
            sleep(Duration::from_millis(1 << (2 * attempt))).await;
        }
        None
    }

    /// Returns `Ok` if either side closed the connection for being idle.
    async fn exchange_frames(&mut self, mut stream: TcpStream) -> io::Result<()> {
        // Without this, retransmission backs off for minutes and outlasts a healed partition.
        let timeout_milliseconds =
            u32::try_from(self.failure_timeout.as_millis()).unwrap_or(u32::MAX);
        rustix::net::sockopt::set_tcp_user_timeout(&stream, timeout_milliseconds)?;
        let (reader, mut writer) = stream.split();
        let is_active = AtomicBool::new(true);
        let read_frames = async {
            let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, reader);
            while let Some((sender, message)) = read_frame::<Frame>(&mut reader).await? {
                is_active.store(true, Ordering::Relaxed);
                self.inbox.deliver_input(Received::Input(Input::Message { sender, message }));
            }
            Ok(())
        };
        let write_frames = async {
            let mut idle_timer = tokio::time::interval(self.failure_timeout * 8);
            idle_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
            let mut frames = Vec::new();
            loop {
                tokio::select! {
                    1.. = self.queue.recv_many(&mut frames, QUEUE_CAPACITY) => {
                        is_active.store(true, Ordering::Relaxed);
                        writer.write_all(&std::mem::take(&mut frames).concat()).await?;
                    }
                    _ = idle_timer.tick() => if !is_active.swap(false, Ordering::Relaxed) {
                        return write_frame::<Frame>(&mut writer, &None).await;
                    }
                }
            }
        };
        tokio::select! {
            result = read_frames => result,
            result = write_frames => result,
        }
    }
}
