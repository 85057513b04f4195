//! A keyed allgather among the worker agents of one generation.
//!
//! Workers form a tree by worker index. Contributions travel to the root and the result travels
//! back, so a worker has at most `ARITY + 1` connections and 1,024 workers need three levels.
//! Connections belong to one generation and are opened by the first allgather.

mod link;

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::{Accepted, Dialer, Service};
pub use bytes::Bytes;
use respare_types::{Generation, Peer};
use tokio::net::TcpStream;
use tokio::sync::{OnceCell, SetOnce};

use self::link::{Contributions, Link};

/// The maximum number of children of a worker.
const ARITY: u32 = 16;
/// Marks the index in a contribution as that of its only recipient, instead of its sender.
const RECIPIENT_FLAG: u32 = 1 << 31;
/// Replaces the sender's index in a contribution that travels only once, however many workers make it.
const DISTINCT_TAG: u32 = RECIPIENT_FLAG - 1;

/// What one worker has sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub message_count: u64,
    pub byte_count: u64,
}

/// The connection to a neighbor in the tree has failed. Only a new generation repairs it.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the connection to worker {worker_index} failed: {reason}")]
pub struct ExchangeError {
    pub worker_index: u32,
    pub reason: String,
}

/// One worker's handle to the exchange. Dropping the last clone closes its connections.
#[derive(Clone)]
pub struct Exchange(Arc<Tree>);

struct Tree {
    dialer: Dialer,
    generation: Generation,
    worker_index: u32,
    workers: Vec<Peer>,
    failure_timeout: Duration,
    /// The first error of an allgather.
    failure: SetOnce<ExchangeError>,
    parent: OnceCell<Link>,
    children: Vec<SetOnce<Link>>,
    traffic: Mutex<Traffic>,
}

fn get_child_indexes(worker_index: u32, worker_count: usize) -> Range<u32> {
    let clamp = |index: u32| index.min(worker_count as u32);
    clamp(worker_index * ARITY + 1)..clamp((worker_index + 1) * ARITY + 1)
}

fn get_parent_index(worker_index: u32) -> Option<u32> {
    Some(worker_index.checked_sub(1)? / ARITY)
}

/// Returns whether the subtree of `worker_index` needs the contribution with `tag`.
fn is_needed(tag: u32, worker_index: u32) -> bool {
    let recipient = tag.checked_sub(RECIPIENT_FLAG);
    let mut ancestors = std::iter::successors(recipient, |&index| get_parent_index(index));
    recipient.is_none() || ancestors.any(|index| index == worker_index)
}

impl Exchange {
    /// Creates the handle of `workers[worker_index]`. It performs no I/O.
    pub fn new(
        dialer: Dialer,
        generation: Generation,
        worker_index: u32,
        workers: Vec<Peer>,
        failure_timeout: Duration,
    ) -> Self {
        let children =
            get_child_indexes(worker_index, workers.len()).map(|_| SetOnce::new()).collect();
        let (parent, traffic) = Default::default();
        Self(Arc::new(Tree {
            dialer,
            generation,
            worker_index,
            workers,
            failure_timeout,
            failure: SetOnce::new(),
            parent,
            children,
            traffic,
        }))
    }

    pub fn get_generation(&self) -> Generation {
        self.0.generation
    }

    pub fn get_worker_index(&self) -> u32 {
        self.0.worker_index
    }

    pub fn get_workers(&self) -> &[Peer] {
        &self.0.workers
    }

    pub fn get_traffic(&self) -> Traffic {
        *self.0.traffic.lock().expect("no holder panics")
    }

    /// Returns the indexes of the workers to which this worker connects.
    pub fn get_neighbor_indexes(&self) -> Vec<u32> {
        let children = get_child_indexes(self.0.worker_index, self.0.workers.len());
        get_parent_index(self.0.worker_index).into_iter().chain(children).collect()
    }

    /// Returns the workers from which a damaged frame has arrived since the last call.
    pub fn take_damaging_workers(&self) -> Vec<u32> {
        let links = self.0.children.iter().filter_map(SetOnce::get).chain(self.0.parent.get());
        links.filter_map(Link::take_damaging_worker).collect()
    }

    /// Returns the first error of any allgather on this worker, whatever its caller does with it.
    pub async fn wait_for_failure(&self) -> ExchangeError {
        self.0.failure.wait().await.clone()
    }

    /// Takes a `Service::Worker` connection, within a tokio runtime. A connection is dropped
    /// unless it is the first one from a child in this generation.
    pub fn accept(&self, accepted: Accepted) {
        let tree = &*self.0;
        let Service::Worker { generation, source_worker_index } = accepted.service else { return };
        let child_indexes = get_child_indexes(tree.worker_index, tree.workers.len());
        if generation == tree.generation
            && child_indexes.contains(&source_worker_index)
            && tree.workers[source_worker_index as usize].incarnation == accepted.peer.incarnation
            && let Ok(stream) = TcpStream::from_std(accepted.stream)
        {
            let child = &tree.children[(source_worker_index - child_indexes.start) as usize];
            let _ = child.set(Link::new(source_worker_index, stream, tree.failure_timeout));
        }
    }

    /// Returns the `data` of every worker, by worker index, once all have called this with `key`.
    ///
    /// A key is used once per generation. Calls with different keys may overlap, start in any order
    /// and be cancelled. The call waits for a late worker without a timeout.
    pub async fn allgather(&self, key: &str, data: Vec<u8>) -> Result<Vec<Bytes>, ExchangeError> {
        self.allgather_with_messages(key, data, Vec::new()).await
    }

    /// Like [`Self::allgather`], and delivers each of `messages` to the worker with its index. The
    /// messages for this worker follow the `data` of all in the result, in no particular order.
    pub async fn allgather_with_messages(
        &self,
        key: &str,
        data: Vec<u8>,
        messages: Vec<(u32, Vec<u8>)>,
    ) -> Result<Vec<Bytes>, ExchangeError> {
        let messages = messages.into_iter().map(|(index, data)| (index | RECIPIENT_FLAG, data));
        let contributions = [(self.0.worker_index, data)].into_iter().chain(messages);
        self.exchange_contributions(
            key,
            contributions.map(|(tag, data)| (tag, data.into())).collect(),
        )
        .await
    }

    /// Like [`Self::allgather`], and returns each distinct `data` once. Use it for what most workers
    /// know alike.
    pub async fn allgather_distinct(
        &self,
        key: &str,
        data: Vec<u8>,
    ) -> Result<Vec<Bytes>, ExchangeError> {
        self.exchange_contributions(key, vec![(DISTINCT_TAG, data.into())]).await
    }

    async fn exchange_contributions(
        &self,
        key: &str,
        contributions: Contributions,
    ) -> Result<Vec<Bytes>, ExchangeError> {
        let result = self.traverse_tree(key, contributions).await;
        result.inspect_err(|error| _ = self.0.failure.set(error.clone()))
    }

    async fn traverse_tree(
        &self,
        key: &str,
        mut contributions: Contributions,
    ) -> Result<Vec<Bytes>, ExchangeError> {
        let tree = &*self.0;
        // Connect first, so that the handshake overlaps the wait for the children.
        let parent = match get_parent_index(tree.worker_index) {
            Some(index) => Some(tree.parent.get_or_try_init(|| tree.connect(index)).await?),
            None => None,
        };
        for child in &tree.children {
            contributions.extend(child.wait().await.receive(key).await?);
        }
        if contributions[0].0 == DISTINCT_TAG {
            contributions.sort_unstable();
            contributions.dedup();
        }
        match parent {
            Some(parent) => {
                tree.send_frame(parent, parent.encode_message(key, &contributions)?);
                contributions = parent.receive(key).await?;
            }
            None => contributions.sort_unstable_by_key(|(worker_index, _)| *worker_index),
        }
        let has_messages = contributions.iter().any(|&(tag, _)| tag >= RECIPIENT_FLAG);
        let mut shared_frame = None;
        for (index, child) in
            get_child_indexes(tree.worker_index, tree.workers.len()).zip(&tree.children)
        {
            let child = child.wait().await;
            let needed = contributions.iter().filter(|&&(tag, _)| is_needed(tag, index));
            let encode = || child.encode_message(key, &needed.cloned().collect());
            let frame = shared_frame.take().map_or_else(encode, Ok)?;
            shared_frame = (!has_messages).then(|| frame.clone());
            tree.send_frame(child, frame);
        }
        contributions
            .retain(|&(tag, _)| tag < RECIPIENT_FLAG || tag == tree.worker_index | RECIPIENT_FLAG);
        Ok(contributions.into_iter().map(|(_, data)| data).collect())
    }
}

impl Tree {
    fn send_frame(&self, link: &Link, frame: Bytes) {
        let mut traffic = self.traffic.lock().expect("no holder panics");
        traffic.message_count += 1;
        traffic.byte_count += frame.len() as u64;
        link.send(frame);
    }

    async fn connect(&self, worker_index: u32) -> Result<Link, ExchangeError> {
        let service =
            Service::Worker { generation: self.generation, source_worker_index: self.worker_index };
        match self.dialer.connect_with_retries(self.workers[worker_index as usize], service).await {
            Ok(stream) => Ok(Link::new(worker_index, stream, self.failure_timeout)),
            Err(error) => Err(ExchangeError { worker_index, reason: error.to_string() }),
        }
    }
}
