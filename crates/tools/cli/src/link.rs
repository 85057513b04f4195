//! The connection through which an agent that `respare run` did not start itself reports to it.
//!
//! The job does not depend on it: an agent waits only briefly for a launcher that does not answer,
//! and then writes to the [spool](crate::message_spool).

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, mpsc as blocking_mpsc};
use std::time::Duration;

use respare_agent::AgentExit;
use respare_net::frame::{encode_frame, read_frame, write_frame};
use respare_net::{Dialer, Endpoint, Secret, Service};
use respare_publisher::StdoutUpdate;
use respare_types::event::{EventRecord, Outcome};
use respare_types::{JobId, LaunchId};
use rustix::net::sockopt;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot, watch};

use crate::message_spool::{HEARTBEAT_INTERVAL, SpoolWriter};

/// Beyond this backlog, an agent drops events. They are in the event log.
const MAX_BACKLOG_BYTES: usize = 256 << 20;
/// After this much silence, the launcher's kernel probes whether the agent's host is alive.
const KEEPALIVE_DELAY: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
const RECONNECTION_DELAY: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub enum AgentMessage {
    /// An `EventRecord` as JSON.
    Event(String),
    Stdout(StdoutUpdate),
    Claimed(JobId),
    FinalOutcome(Outcome),
    Exit(AgentExit),
    /// This launch has the job, after this many earlier ones.
    TookOver(LaunchId, usize),
    /// A later launch has the job. Only the launcher sends this, to itself.
    Superseded,
}

impl AgentMessage {
    pub fn from_event(record: &EventRecord) -> Self {
        Self::Event(serde_json::to_string(record).expect("an event is serializable"))
    }
}

#[derive(Serialize, Deserialize)]
enum LauncherMessage {
    /// The launcher has the oldest message that it had not acknowledged.
    Acknowledgement,
    /// The job is over, so the agent must exit.
    Interruption,
}

/// Takes the stdout of the links, whose agents forget it at the acknowledgement.
#[derive(Clone)]
pub struct StdoutHandler {
    /// It drops the sender once the update is stored, and returns `None` if it takes no more.
    pub store_update: Arc<dyn Fn(StdoutUpdate, oneshot::Sender<()>) -> Option<()> + Send + Sync>,
    /// A blocked file system delays an acknowledgement by at most this time.
    pub timeout: Duration,
}

/// The launcher's side.
pub struct LinkServer {
    pub address: SocketAddr,
    /// Each link holds one receiver.
    interruption: Arc<watch::Sender<bool>>,
    task: tokio::task::JoinHandle<io::Result<()>>,
}

impl LinkServer {
    pub fn start(
        listener: TcpListener,
        secret: Secret,
        messages: &mpsc::UnboundedSender<AgentMessage>,
        stdout: StdoutHandler,
    ) -> io::Result<Self> {
        let address = listener.local_addr()?;
        let interruption = Arc::new(watch::Sender::new(false));
        // A link must not keep the queue open.
        let (source, messages) = (interruption.clone(), messages.downgrade());
        let endpoint = Endpoint::new(listener, Dialer::new(secret, address));
        let task = tokio::spawn(endpoint.serve(move |accepted| {
            let (messages, stdout) = (messages.clone(), stdout.clone());
            tokio::spawn(serve_link(accepted.stream, messages, stdout, source.subscribe()));
        }));
        Ok(Self { address, interruption, task })
    }

    pub fn has_links(&self) -> bool {
        !self.interruption.is_closed()
    }

    pub async fn wait_until_unlinked(&self) {
        self.interruption.closed().await;
    }

    pub fn send_interruption(&self) {
        self.interruption.send_replace(true);
    }

    /// Tells the linked agents to exit, and waits up to `timeout` for that.
    pub async fn interrupt_agents(&self, timeout: Duration) {
        self.send_interruption();
        let _ = tokio::time::timeout(timeout, self.wait_until_unlinked()).await;
        self.task.abort();
    }
}

async fn serve_link(
    stream: std::net::TcpStream,
    messages: mpsc::WeakUnboundedSender<AgentMessage>,
    stdout: StdoutHandler,
    mut interruption: watch::Receiver<bool>,
) -> io::Result<()> {
    sockopt::set_socket_keepalive(&stream, true)?;
    sockopt::set_tcp_keepidle(&stream, KEEPALIVE_DELAY)?;
    sockopt::set_tcp_keepintvl(&stream, KEEPALIVE_INTERVAL)?;
    let (reader, writer) = TcpStream::from_std(stream)?.into_split();
    let (mut reader, writer) = (BufReader::new(reader), tokio::sync::Mutex::new(writer));
    let send_message = async |message| write_frame(&mut *writer.lock().await, &message).await;
    let receive_messages = async {
        loop {
            let delivery = match read_frame(&mut reader).await? {
                AgentMessage::Stdout(update) if !update.chunks.is_empty() => {
                    let (acknowledger, storage) = oneshot::channel();
                    let delivery = (stdout.store_update)(update, acknowledger);
                    let _ = tokio::time::timeout(stdout.timeout, storage).await;
                    delivery
                }
                message => messages.upgrade().and_then(|messages| messages.send(message).ok()),
            };
            if delivery.is_none() {
                return io::Result::Ok(());
            }
            send_message(LauncherMessage::Acknowledgement).await?;
        }
    };
    let interrupt_agent = async {
        let _ = interruption.wait_for(|&is_interrupted| is_interrupted).await;
        send_message(LauncherMessage::Interruption).await
    };
    tokio::try_join!(receive_messages, interrupt_agent).map(drop)
}

/// A frame, and the channel on which its sender waits for the acknowledgement.
type Delivery = (Vec<u8>, blocking_mpsc::Sender<()>);

#[derive(Default)]
struct Backlog {
    bytes: AtomicUsize,
    /// Whether the launcher has missed a timeout and not caught up since.
    is_late: AtomicBool,
    /// Exists once the job has claimed its directory.
    spool: OnceLock<Mutex<SpoolWriter>>,
}

impl Backlog {
    /// Returns whether the spool has `message`. `None` is a heartbeat.
    fn spool_message(&self, message: Option<&AgentMessage>) -> bool {
        self.spool.get().is_some_and(|spool| {
            let result = spool.lock().expect("no writer panics").append_record(message);
            result.inspect_err(|error| tracing::warn!("{error:#}")).is_ok()
        })
    }
}

/// The agent's side. The connection closes when the process exits.
pub struct LauncherLink {
    pub address: SocketAddr,
    deliveries: mpsc::UnboundedSender<Delivery>,
    backlog: Arc<Backlog>,
    timeout: Duration,
}

impl LauncherLink {
    /// `timeout` bounds the wait for an acknowledgement.
    pub fn start(secret: Secret, address: SocketAddr, timeout: Duration) -> io::Result<Self> {
        let (deliveries, queue) = mpsc::unbounded_channel();
        let backlog = Arc::<Backlog>::default();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let carrier = Carrier { queue, unacknowledged: None, backlog: backlog.clone() };
        let thread = std::thread::Builder::new().name("respare-link".into());
        thread.spawn(move || runtime.block_on(carrier.carry_messages(secret, address)))?;
        Ok(Self { address, deliveries, backlog, timeout })
    }

    /// From now on, what the launcher misses goes to the spool in `directory`.
    pub fn open_spool(&self, directory: &Path) {
        if self.backlog.spool.set(Mutex::new(SpoolWriter::new(directory))).is_ok() {
            let backlog = self.backlog.clone();
            std::thread::spawn(move || {
                loop {
                    std::thread::sleep(HEARTBEAT_INTERVAL);
                    if backlog.is_late.load(Relaxed) {
                        backlog.spool_message(None);
                    }
                }
            });
        }
    }

    /// Returns whether the launcher has the message. If not, it can get it later, and unless that is an
    /// event, even after the loss of this node.
    pub fn send_message(&self, message: &AgentMessage) -> bool {
        let Backlog { bytes, is_late, .. } = &*self.backlog;
        let is_queued = !is_late.load(Relaxed);
        if is_queued {
            if self.queue_message(message).recv_timeout(self.timeout).is_ok() {
                return true;
            }
            is_late.fetch_or(bytes.load(Relaxed) > 0, Relaxed);
        }
        let is_spooled =
            !matches!(message, AgentMessage::Event(_)) && self.backlog.spool_message(Some(message));
        if !is_queued && !is_spooled {
            self.queue_message(message);
        }
        false
    }

    /// Returns whether the launcher is known to have exited, so that it gets no queued message.
    pub fn is_launcher_gone(&self) -> bool {
        self.deliveries.is_closed()
    }

    /// Never blocks. Returns the channel of the acknowledgement.
    pub fn queue_message(&self, message: &AgentMessage) -> blocking_mpsc::Receiver<()> {
        let bytes = &self.backlog.bytes;
        let (sender, acknowledgement) = blocking_mpsc::channel();
        if bytes.load(Relaxed) <= MAX_BACKLOG_BYTES {
            let frame = encode_frame(message).expect("a message fits in a frame");
            bytes.fetch_add(frame.len(), Relaxed);
            // This fails if the launcher is gone.
            let _ = self.deliveries.send((frame, sender));
        }
        acknowledgement
    }
}

struct Carrier {
    queue: mpsc::UnboundedReceiver<Delivery>,
    /// It is sent again on the next connection. The launcher ignores repeated stdout and decisions.
    unacknowledged: Option<Delivery>,
    backlog: Arc<Backlog>,
}

impl Carrier {
    /// Runs until the launcher is known to be gone.
    async fn carry_messages(mut self, secret: Secret, address: SocketAddr) {
        let dialer = Dialer::new(secret, address);
        loop {
            match dialer.connect_address(address, Service::Admin).await {
                Ok((stream, _)) => _ = self.exchange_frames(stream).await,
                Err(error) if error.is_peer_gone() => return,
                Err(_) => tokio::time::sleep(RECONNECTION_DELAY).await,
            }
        }
    }

    async fn exchange_frames(&mut self, stream: TcpStream) -> io::Result<()> {
        let (mut reader, mut writer) = stream.into_split();
        let (acknowledger, mut acknowledgements) = mpsc::unbounded_channel();
        let receive_messages = async {
            loop {
                match read_frame(&mut reader).await? {
                    LauncherMessage::Acknowledgement => _ = acknowledger.send(()),
                    LauncherMessage::Interruption => respare_agent::signals::interrupt_agent(),
                }
            }
        };
        let send_messages = async {
            loop {
                if self.unacknowledged.is_none() {
                    self.unacknowledged = self.queue.recv().await;
                }
                let Some((frame, sender)) = &self.unacknowledged else {
                    return std::future::pending().await;
                };
                writer.write_all(frame).await?;
                acknowledgements.recv().await;
                if self.backlog.bytes.fetch_sub(frame.len(), Relaxed) == frame.len() {
                    self.backlog.is_late.store(false, Relaxed);
                }
                let _ = sender.send(());
                self.unacknowledged = None;
            }
        };
        tokio::select! {
            result = receive_messages => result,
            result = send_messages => result,
        }
    }
}
