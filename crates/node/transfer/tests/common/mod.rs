//! Data-plane nodes on loopback TCP, shared by the tests and the benchmark.
#![allow(dead_code, reason = "each test binary uses a subset")]

use std::net::{SocketAddr, TcpListener};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, mpsc};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use respare_coding::{SEGMENT_BYTES, compute_segment_checksums};
use respare_net::{Dialer, Endpoint, Secret, bind_listener};
use respare_shard::{BufferPool, Part, PartLabel, Shard};
use respare_transfer::{TransferConfig, TransferEngine};
use respare_types::transfer::{
    Pace, Participant, TransferCommand, TransferEnded, TransferError, TransferOutcome,
    TransferRequest,
};
use respare_types::{Epoch, Peer, Rank, Step, TransferId};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

pub type Request = TransferRequest<Arc<Shard>>;
pub type Outcome = TransferOutcome<Arc<Shard>>;
pub type TransferResult = Result<Outcome, TransferError>;

/// Turns a hang into a failure.
pub const END_TIMEOUT: Duration = Duration::from_secs(120);

pub static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap());

pub fn get_secret() -> Secret {
    Secret::from_bytes(b"data-plane test")
}

pub fn bind_loopback() -> TcpListener {
    bind_listener(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap()
}

pub struct Node {
    pub peer: Peer,
    pub pool: BufferPool,
    pub engine: Arc<TransferEngine>,
    accepted_count: Arc<AtomicU64>,
    ended: mpsc::Receiver<TransferEnded<Arc<Shard>>>,
    listener_task: JoinHandle<std::io::Result<()>>,
}

impl Node {
    pub fn start(thread_count: usize) -> Self {
        let listener = bind_loopback();
        let config = TransferConfig { thread_count, ..TransferConfig::default() };
        Self::start_with(config, listener.local_addr().unwrap(), listener)
    }

    /// Starts a node that its peers dial at `address`.
    pub fn start_with(config: TransferConfig, address: SocketAddr, listener: TcpListener) -> Self {
        let (dialer, pool) = (Dialer::new(get_secret(), address), BufferPool::new());
        let (sender, ended) = mpsc::channel();
        let on_end = move |ended| drop(sender.send(ended));
        let engine = TransferEngine::spawn(config, pool.clone(), dialer.clone(), on_end).unwrap();
        let (engine, peer) = (Arc::new(engine), dialer.get_local_peer());
        let accepted_count = Arc::new(AtomicU64::new(0));
        let (weak_engine, counter) = (Arc::downgrade(&engine), Arc::clone(&accepted_count));
        let listener_task = RUNTIME.spawn(Endpoint::new(listener, dialer).serve(move |accepted| {
            counter.fetch_add(1, Ordering::Relaxed);
            weak_engine.upgrade().inspect(|engine| engine.accept(accepted));
        }));
        Self { peer, pool, engine, accepted_count, ended, listener_task }
    }

    pub fn get_accepted_count(&self) -> u64 {
        self.accepted_count.load(Ordering::Relaxed)
    }

    pub fn start_transfer(&self, request: &Request, shard: Option<&Arc<Shard>>) {
        let request = Request { local_shard: shard.cloned(), ..request.clone() };
        self.engine.send(TransferCommand::Start(request));
    }

    pub fn cancel_transfer(&self, request: &Request) {
        self.engine.send(TransferCommand::Cancel(request.id));
    }

    pub fn wait_for_end(&self, request: &Request) -> TransferResult {
        let ended = self.ended.recv_timeout(END_TIMEOUT).expect("the transfer did not end");
        assert_eq!(ended.id, request.id);
        ended.result
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.listener_task.abort();
    }
}

/// Returns a request with a new id. Participants are given as (shard index, peer).
pub fn create_request(
    sources: impl IntoIterator<Item = (usize, Peer)>,
    destinations: impl IntoIterator<Item = (usize, Peer)>,
    expected_digest: Option<u64>,
) -> Request {
    static NEXT_ID: AtomicU64 = AtomicU64::new(1);
    let convert = |(index, peer)| Participant { shard_index: index as u32, peer };
    Request {
        id: TransferId(NEXT_ID.fetch_add(1, Ordering::Relaxed)),
        epoch: Epoch(1),
        sources: sources.into_iter().map(convert).collect(),
        destinations: destinations.into_iter().map(convert).collect(),
        local_shard: None,
        base_shards: Vec::new(),
        expected_digest,
        pace: Pace::FullSpeed,
        can_replace_source: false,
        pieces: None,
    }
}

pub fn create_random_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    SmallRng::from_rng(&mut rand::rng()).fill_bytes(&mut bytes);
    bytes
}

/// Returns a shard with one incompressible snapshot per entry of `lengths`.
pub fn create_shard(pool: &BufferPool, lengths: &[usize]) -> Arc<Shard> {
    let parts = lengths.iter().zip((0..).map(Rank)).map(|(&length, rank)| {
        let mut buffer = pool.acquire(length, Some(rank)).unwrap();
        SmallRng::from_rng(&mut rand::rng()).fill_bytes(&mut buffer[..length]);
        let checksums = compute_segment_checksums(&buffer[..length]);
        Part::from_buffer(PartLabel::Snapshot(rank), buffer, length, checksums)
    });
    Arc::new(Shard::new(Step(7), parts.collect()))
}

/// Compares segment by segment, wherever parts end.
pub fn has_equal_bytes(left: &Shard, right: &Shard) -> bool {
    let (mut left_scratch, mut right_scratch) = (Vec::new(), Vec::new());
    let mut right_segments = iterate_segments(right);
    iterate_segments(left).all(|(part, range)| {
        right_segments.next().is_some_and(|(right_part, right_range)| {
            part.read_range(range, &mut left_scratch).unwrap()
                == right_part.read_range(right_range, &mut right_scratch).unwrap()
        })
    }) && right_segments.next().is_none()
}

fn iterate_segments(shard: &Shard) -> impl Iterator<Item = (&Part, Range<usize>)> {
    shard.get_parts().iter().flat_map(|part| {
        let length = part.get_manifest().length;
        (0..length)
            .step_by(SEGMENT_BYTES)
            .map(move |start| (part, start..length.min(start + SEGMENT_BYTES)))
    })
}

/// k workers followed by m parity nodes, with the shards that they hold.
pub struct Stripe {
    pub nodes: Vec<Node>,
    pub shards: Vec<Arc<Shard>>,
    /// By shard index, the shards that transfers start from.
    pub base_shards: Vec<Option<Arc<Shard>>>,
    pub worker_count: usize,
    pub digest: Option<u64>,
}

impl Stripe {
    pub fn new(nodes: Vec<Node>, worker_shards: Vec<Arc<Shard>>) -> Self {
        let (worker_count, base_shards) = (worker_shards.len(), Vec::new());
        Self { nodes, worker_count, shards: worker_shards, base_shards, digest: None }
    }

    /// Starts one worker per entry of `part_lengths`.
    pub fn start(part_lengths: &[Vec<usize>], parity_count: usize, thread_count: usize) -> Self {
        let nodes: Vec<_> =
            (0..part_lengths.len() + parity_count).map(|_| Node::start(thread_count)).collect();
        let workers = nodes.iter().zip(part_lengths);
        let shards = workers.map(|(node, lengths)| create_shard(&node.pool, lengths)).collect();
        Self::new(nodes, shards)
    }

    /// Returns a request in which each node keeps its own shard index.
    pub fn create_request(&self, sources: &[usize], destinations: &[usize]) -> Request {
        let get_participant = |&index: &usize| (index, self.nodes[index].peer);
        let sources = sources.iter().map(get_participant);
        create_request(sources, destinations.iter().map(get_participant), self.digest)
    }

    pub fn create_encoding(&self) -> Request {
        let indexes: Vec<_> = (0..self.nodes.len()).collect();
        let (workers, parity) = indexes.split_at(self.worker_count);
        Request { expected_digest: None, ..self.create_request(workers, parity) }
    }

    /// Returns a request that rebuilds `lost` from the first k other shards.
    pub fn create_rebuild(&self, lost: &[usize]) -> Request {
        let survivors = (0..self.nodes.len()).filter(|index| !lost.contains(index));
        self.create_request(&survivors.take(self.worker_count).collect::<Vec<_>>(), lost)
    }

    /// Returns the indexes of the nodes that take part in `request`.
    pub fn find_participants(&self, request: &Request) -> Vec<usize> {
        let participants = [&request.sources[..], &request.destinations].concat();
        let is_listed =
            |index: &usize| participants.iter().any(|p| p.peer == self.nodes[*index].peer);
        (0..self.nodes.len()).filter(is_listed).collect()
    }

    pub fn start_node(&self, request: &Request, index: usize) {
        let is_source = request.sources.iter().any(|source| source.peer == self.nodes[index].peer);
        let base = self.base_shards.get(index).cloned().flatten();
        let base_shards = Vec::from_iter(base.map(|shard| (index as u32, shard)));
        let request = &Request { base_shards, ..request.clone() };
        self.nodes[index].start_transfer(request, is_source.then(|| &self.shards[index]));
    }

    pub fn start_transfer(&self, request: &Request) {
        self.find_participants(request)
            .into_iter()
            .for_each(|index| self.start_node(request, index));
    }

    /// Returns the outcomes of the participants in node order.
    pub fn wait_for_outcomes(&self, request: &Request) -> Vec<Outcome> {
        let indexes = self.find_participants(request).into_iter();
        indexes.map(|index| self.nodes[index].wait_for_end(request).unwrap()).collect()
    }

    pub fn run_transfer(&self, request: &Request) -> Vec<Outcome> {
        self.start_transfer(request);
        self.wait_for_outcomes(request)
    }

    /// Encodes, and keeps the parity and the stripe digest.
    pub fn encode(&mut self) -> Vec<Outcome> {
        self.shards.truncate(self.worker_count);
        let mut outcomes = self.run_transfer(&self.create_encoding());
        self.keep_parity(&mut outcomes);
        outcomes
    }

    pub fn keep_parity(&mut self, outcomes: &mut [Outcome]) {
        let digest = outcomes[0].stripe_digest;
        assert!(outcomes.iter().all(|outcome| outcome.stripe_digest == digest));
        self.shards.extend(outcomes.iter_mut().filter_map(|outcome| outcome.shard.take()));
        self.digest = Some(digest);
    }

    /// Rebuilds `lost`, which is in ascending order, and compares every byte with the originals.
    pub fn check_rebuild(&self, lost: &[usize]) {
        let outcomes = self.run_transfer(&self.create_rebuild(lost));
        let shards: Vec<_> = outcomes.into_iter().filter_map(|outcome| outcome.shard).collect();
        assert_eq!(shards.len(), lost.len());
        lost.iter().zip(shards).for_each(|(&index, shard)| self.check_shard(index, &shard));
    }

    pub fn check_shard(&self, index: usize, shard: &Shard) {
        let original = &self.shards[index];
        assert!(has_equal_bytes(shard, original), "shard {index} differs");
        assert_eq!(shard.get_worker_manifests(), original.get_worker_manifests());
        if index < self.worker_count {
            assert_eq!(shard.build_manifest(), original.build_manifest());
        }
    }
}
