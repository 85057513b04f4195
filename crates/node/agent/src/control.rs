//! The connections that carry messages between node state machines.
//!
//! Delivery is best effort: a message is dropped if its queue is full or its connection fails. A
//! connection that closes without a goodbye is dialed again at once, which is how the exit of an
//! agent is noticed without a timeout.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use respare_net::frame::{encode_frame, read_frame, write_frame};
use respare_net::{Accepted, ConnectError, Dialer, Service};
use respare_protocol::{AddressFailure, Input, Message};
use respare_types::{Incarnation, Peer};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::claim::ExitCheck;
use crate::inbox::{Inbox, Received};
use crate::timers::{Timer, Timers};

const QUEUE_CAPACITY: usize = 256;
/// A dying agent can still accept a connection and then reset it.
const DIAL_ATTEMPT_COUNT: u32 = 4;
/// The kernel can drop a packet for a listener that is closing, and retransmits it only after 200 ms
/// or more. So an unanswered redial is accompanied by probes, after these delays in milliseconds.
const PROBE_DELAYS: [u64; 3] = [10, 20, 40];
const READ_BUFFER_BYTES: usize = 1024;

/// `None` is the goodbye before an idle connection closes.
type Frame = Option<(Peer, Message)>;

/// A stream and the incarnation that its handshake has authenticated.
type Connection = (TcpStream, Incarnation);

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
    timers: Timers,
    exit_check: ExitCheck,
    queues: HashMap<Destination, mpsc::Sender<Vec<u8>>>,
}

impl ControlNetwork {
    pub fn new(
        dialer: Dialer,
        inbox: Inbox,
        failure_timeout: Duration,
        timers: Timers,
        exit_check: ExitCheck,
    ) -> Self {
        Self { dialer, inbox, failure_timeout, timers, exit_check, queues: HashMap::new() }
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
            Some((TcpStream::from_std(accepted.stream)?, accepted.peer.incarnation)),
        );
        Ok(())
    }

    /// Waits until the connections to `peers` have ended.
    pub async fn wait_until_closed(&self, peers: impl Iterator<Item = Peer>) {
        for queue in peers.filter_map(|peer| self.queues.get(&Destination::Peer(peer))) {
            queue.closed().await;
        }
    }

    fn start_link(&mut self, destination: Destination, connection: Option<Connection>) {
        if self.queues.len() == self.queues.capacity() {
            self.queues.retain(|_, queue| !queue.is_closed());
        }
        let (sender, queue) = mpsc::channel(QUEUE_CAPACITY);
        self.queues.insert(destination, sender);
        let (dialer, inbox) = (self.dialer.clone(), self.inbox.clone());
        let link = Link {
            dialer,
            inbox,
            destination,
            failure_timeout: self.failure_timeout,
            timers: self.timers.clone(),
            exit_check: self.exit_check.clone(),
            queue,
        };
        tokio::spawn(link.carry_messages(connection));
    }
}

struct Link {
    dialer: Dialer,
    inbox: Inbox,
    destination: Destination,
    failure_timeout: Duration,
    timers: Timers,
    exit_check: ExitCheck,
    queue: mpsc::Receiver<Vec<u8>>,
}

/// Returns the error if a probe of `address` is refused.
async fn probe_listener(address: SocketAddr) -> Option<io::Error> {
    let mut next_probe_time = Instant::now() + Duration::from_millis(PROBE_DELAYS[0]);
    for delay in PROBE_DELAYS {
        sleep_until(next_probe_time).await;
        next_probe_time = Instant::now() + Duration::from_millis(delay);
        match timeout_at(next_probe_time, TcpStream::connect(address)).await {
            Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => {
                return Some(error);
            }
            _ => {}
        }
    }
    None
}

impl Link {
    async fn carry_messages(mut self, mut connection: Option<Connection>) {
        let mut is_redial = false;
        loop {
            if connection.is_none() {
                connection = self.dial_destination(is_redial).await;
            }
            let Some(connection) = connection.take() else { return };
            let result = self.exchange_frames(connection).await;
            is_redial = true;
            // A closed queue means that a newer connection has replaced this one.
            if result.is_ok()
                || self.queue.is_closed()
                || matches!(self.destination, Destination::Address(_))
            {
                return;
            }
        }
    }

    async fn dial_destination(&self, is_redial: bool) -> Option<Connection> {
        for attempt in 0..DIAL_ATTEMPT_COUNT {
            let dial = async {
                match self.destination {
                    Destination::Peer(peer) => tokio::select! {
                        stream = self.dialer.connect(peer, Service::Control) => {
                            Ok((stream?, peer.incarnation))
                        }
                        Some(error) = probe_listener(peer.address), if is_redial => Err(error.into()),
                    },
                    Destination::Address(address) => {
                        self.dialer.connect_address(address, Service::Control).await
                    }
                }
            };
            let error = match timeout(self.failure_timeout * 4, dial).await.ok()? {
                Ok(connection) => return Some(connection),
                Err(error) => error,
            };
            // One damaged byte causes these, and no MAC confirms them.
            let may_be_damage = matches!(
                (self.destination, &error),
                (
                    Destination::Peer(_),
                    ConnectError::NotAnAgent
                        | ConnectError::WrongVersion(_)
                        | ConnectError::WrongSecret
                )
            );
            if error.is_peer_gone() && !may_be_damage {
                if let (Destination::Peer(peer), ConnectError::Io(_)) = (self.destination, &error)
                    && !self.exit_check.may_have_exited(peer, self.failure_timeout).await
                {
                    break;
                }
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

    /// Returns `Ok` if either side closed the connection on purpose.
    async fn exchange_frames(&mut self, connection: Connection) -> io::Result<()> {
        let (mut stream, peer_incarnation) = connection;
        // Without this, retransmission backs off for minutes and outlasts a healed partition.
        let timeout_milliseconds =
            u32::try_from(self.failure_timeout.as_millis()).unwrap_or(u32::MAX);
        rustix::net::sockopt::set_tcp_user_timeout(&stream, timeout_milliseconds)?;
        let (reader, mut writer) = stream.split();
        let is_active = AtomicBool::new(false);
        let read_frames = async {
            let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, reader);
            while let Some((sender, message)) = read_frame::<Frame>(&mut reader).await? {
                if sender.incarnation != peer_incarnation {
                    tracing::warn!(
                        "closed the connection of incarnation {peer_incarnation}, which sent a \
                         message as incarnation {}",
                        sender.incarnation
                    );
                    break;
                }
                is_active.store(true, Ordering::Relaxed);
                self.inbox.deliver_input(Received::Input(Input::Message { sender, message }));
            }
            Ok(())
        };
        let write_frames = async {
            let mut period = pin!(self.timers.wait_for_period(Timer::UnusedConnection));
            let mut frames = Vec::new();
            loop {
                tokio::select! {
                    1.. = self.queue.recv_many(&mut frames, QUEUE_CAPACITY) => {
                        is_active.store(true, Ordering::Relaxed);
                        writer.write_all(&std::mem::take(&mut frames).concat()).await?;
                    }
                    () = &mut period => match is_active.swap(false, Ordering::Relaxed) {
                        true => period.set(self.timers.wait_for_period(Timer::UnusedConnection)),
                        false => return write_frame::<Frame>(&mut writer, &None).await,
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

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use respare_net::{Endpoint, Secret};
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;

    use super::*;

    /// Longer than any test, so that no result comes from a timeout.
    const FAILURE_TIMEOUT: Duration = Duration::from_secs(600);

    /// Returns a network that has accepted a connection from a peer at `address`, and its other end.
    async fn connect_peer(
        address: SocketAddr,
    ) -> (ControlNetwork, mpsc::UnboundedReceiver<Received>, Peer, TcpStream) {
        let secret = Secret::from_bytes(b"control test");
        let endpoint = Endpoint::bind_loopback(secret.clone()).unwrap();
        let (dialer, peer_dialer) = (endpoint.get_dialer(), Dialer::new(secret, address));
        let (connection_sender, mut connections) = mpsc::unbounded_channel();
        tokio::spawn(endpoint.serve(move |accepted| drop(connection_sender.send(accepted))));
        let stream = peer_dialer.connect(dialer.get_local_peer(), Service::Control).await.unwrap();
        let (sender, inputs) = mpsc::unbounded_channel();
        let mut network = ControlNetwork::new(
            dialer,
            Inbox(sender),
            FAILURE_TIMEOUT,
            Timers::new(FAILURE_TIMEOUT),
            ExitCheck::new(|_| false),
        );
        network.accept_connection(connections.recv().await.unwrap()).unwrap();
        (network, inputs, peer_dialer.get_local_peer(), stream)
    }

    #[tokio::test]
    async fn message_with_another_sender_closes_the_connection() {
        let address = (Ipv4Addr::LOCALHOST, 0).into();
        let (_network, mut inputs, peer, mut stream) = connect_peer(address).await;
        for sender in [peer, Peer { incarnation: Incarnation(7), ..peer }] {
            let frame: Frame = Some((sender, Message::NoJob { seed_index: None }));
            write_frame(&mut stream, &frame).await.unwrap();
        }
        timeout(Duration::from_secs(60), stream.read_u8()).await.unwrap().unwrap_err();
        let input = inputs.try_recv().unwrap();
        assert!(matches!(input, Received::Input(Input::Message { sender, .. }) if sender == peer));
        assert!(inputs.is_empty());
    }

    #[tokio::test]
    async fn exit_is_detected_although_the_redial_gets_no_answer() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let (_network, mut inputs, peer, stream) =
            connect_peer(listener.local_addr().unwrap()).await;
        drop(stream);
        let (mut redial, _) = listener.accept().await.unwrap();
        drop(listener);
        let input = timeout(Duration::from_secs(5), inputs.recv()).await.unwrap().unwrap();
        assert!(
            matches!(input, Received::Input(Input::PeerGone(gone)) if gone == peer.incarnation)
        );
        // The client speaks first, which resets a connection that the listener has discarded.
        redial.read_u8().await.unwrap();
    }
}
