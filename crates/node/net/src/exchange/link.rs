//! One connection of the tree, which carries the messages of overlapping allgathers.

use std::collections::VecDeque;
use std::time::Duration;

use crate::frame::{encode_chunked, read_chunked};
use bytes::Bytes;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::ExchangeError;

/// The network can drop one connection while new ones work, which no probe shows. This many failure timeouts
/// exceed the outages that the ranks' own connections survive.
const LINK_TIMEOUT_FACTOR: u32 = 15;

/// The bound on messages that no call has taken. Those of cancelled calls are never taken, so the
/// oldest is dropped beyond this count.
const MAX_PENDING_MESSAGE_COUNT: usize = 256;

/// Worker indexes with their data.
pub(crate) type Contributions = Vec<(u32, Bytes)>;

#[derive(Default)]
struct Inbox {
    messages: VecDeque<(String, Contributions)>,
    failure: Option<String>,
    /// Whether a damaged frame has caused `failure`, until that is taken.
    is_damaged: bool,
}

pub(crate) struct Link {
    worker_index: u32,
    /// Holds at most one frame per allgather call.
    outbox: mpsc::UnboundedSender<Bytes>,
    inbox: watch::Sender<Inbox>,
    _tasks: JoinSet<()>,
}

impl Link {
    /// The link fails once sent data or keepalive probes stay unacknowledged for `LINK_TIMEOUT_FACTOR` failure timeouts.
    pub fn new(worker_index: u32, stream: TcpStream, failure_timeout: Duration) -> Self {
        crate::enable_keepalive(&stream, failure_timeout)
            .unwrap_or_else(|error| tracing::warn!("cannot enable TCP keepalive: {error}"));
        let timeout = failure_timeout.saturating_mul(LINK_TIMEOUT_FACTOR);
        let milliseconds = timeout.as_millis().min(i32::MAX as u128) as u32;
        rustix::net::sockopt::set_tcp_user_timeout(&stream, milliseconds)
            .unwrap_or_else(|error| tracing::warn!("cannot set TCP_USER_TIMEOUT: {error}"));
        let (mut reader, mut writer) = stream.into_split();
        let (outbox, mut frames) = mpsc::unbounded_channel::<Bytes>();
        let inbox = watch::Sender::new(Inbox::default());
        let mut tasks = JoinSet::new();
        // The reader reports a broken connection.
        tasks.spawn(async move {
            while let Some(frame) = frames.recv().await
                && writer.write_all(&frame).await.is_ok()
            {}
        });
        let shared_inbox = inbox.clone();
        tasks.spawn(async move {
            let error = loop {
                match read_chunked(&mut reader).await {
                    Ok(message) => shared_inbox.send_modify(|inbox| {
                        if inbox.messages.len() == MAX_PENDING_MESSAGE_COUNT {
                            inbox.messages.pop_front();
                        }
                        inbox.messages.push_back(message);
                    }),
                    Err(error) => break error,
                }
            };
            shared_inbox.send_modify(|inbox| {
                inbox.failure = Some(error.to_string());
                inbox.is_damaged = error.kind() == std::io::ErrorKind::InvalidData;
            });
        });
        Self { worker_index, outbox, inbox, _tasks: tasks }
    }

    pub fn encode_message(
        &self,
        key: &str,
        contributions: &Contributions,
    ) -> Result<Bytes, ExchangeError> {
        encode_chunked(&(key, contributions)).map(Bytes::from).map_err(|error| ExchangeError {
            worker_index: self.worker_index,
            reason: error.to_string(),
        })
    }

    /// Returns the other worker's index once, if a frame from it was damaged.
    pub fn take_damaging_worker(&self) -> Option<u32> {
        let is_damaged = self.inbox.send_if_modified(|inbox| std::mem::take(&mut inbox.is_damaged));
        is_damaged.then_some(self.worker_index)
    }

    pub fn send(&self, frame: Bytes) {
        let _ = self.outbox.send(frame);
    }

    pub async fn receive(&self, key: &str) -> Result<Contributions, ExchangeError> {
        let mut changes = self.inbox.subscribe();
        loop {
            let mut result = None;
            self.inbox.send_if_modified(|inbox| {
                let index = inbox.messages.iter().position(|(other_key, _)| other_key == key);
                result = match index.and_then(|index| inbox.messages.remove(index)) {
                    Some((_, contributions)) => Some(Ok(contributions)),
                    None => inbox.failure.clone().map(Err),
                };
                false
            });
            if let Some(result) = result {
                return result
                    .map_err(|reason| ExchangeError { worker_index: self.worker_index, reason });
            }
            changes.changed().await.expect("the link holds a sender");
        }
    }
}
