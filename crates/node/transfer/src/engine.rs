//! The data plane's threads, and the execution of commands on them.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use futures::future::join_all;
use respare_net::{Accepted, Dialer};
use respare_rank_ipc::SharedControlBlock;
use respare_shard::{AllocationError, BufferPool, Shard};
use respare_types::transfer::{
    TransferCommand, TransferEnded, TransferError, TransferOutcome, TransferRequest,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::task::coop::consume_budget;

use crate::clock::JobClock;
use crate::commit_memory::{check_commit_memory, has_live_parts};
use crate::connections::Connections;
use crate::lane_thread::CpuSelector;
use crate::layout::IndexedShard;
use crate::lent_cpus::LentCpus;
use crate::pacing::SendRate;
use crate::pieces::run_codewords;
use crate::plan::split_range;
use crate::session::{Completion, join_tasks, run_transfer};
use crate::stream::Result;

type Command = TransferCommand<Arc<Shard>>;

#[derive(Clone, Debug)]
pub struct TransferConfig {
    /// At least 1 is used. A transfer runs on as many threads as its smallest source has.
    pub thread_count: usize,
    /// The same for an encoding in slices, which costs least with a thread for each CPU.
    pub sliced_thread_count: usize,
    pub clock: JobClock,
    /// Determines the keepalive interval of idle connections.
    pub failure_timeout: Duration,
    /// The most that all lanes together ask for as socket buffers, in each direction. The kernel
    /// drops packets once the sockets of a host exceed `net.ipv4.tcp_mem`.
    pub socket_buffer_bytes: usize,
    /// The limit of the bytes per second that this node sends while it encodes; rebuilds are never
    /// limited. It replaces `TransferRequest::pace`.
    pub max_encoding_rate: Option<NonZeroU64>,
}

impl Default for TransferConfig {
    fn default() -> Self {
        Self {
            thread_count: 1,
            sliced_thread_count: 1,
            clock: JobClock::default(),
            failure_timeout: Duration::MAX,
            socket_buffer_bytes: usize::MAX,
            max_encoding_rate: None,
        }
    }
}

/// Executes transfers one at a time. Dropping it stops them, without a `TransferEnded`.
pub struct TransferEngine {
    commands: mpsc::UnboundedSender<Command>,
    connections: Arc<Connections>,
    lent_cpus: Arc<LentCpus>,
    _threads: Vec<RuntimeThread>,
}

impl TransferEngine {
    /// Starts the threads. `on_end` is called on one of them, once for each `Start`.
    pub fn spawn(
        config: TransferConfig,
        pool: BufferPool,
        dialer: Dialer,
        on_end: impl Fn(TransferEnded<Arc<Shard>>) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let thread_count = config.thread_count.max(config.sliced_thread_count).max(1);
        let threads = (0..thread_count).map(|_| RuntimeThread::spawn());
        let threads = threads.collect::<io::Result<Vec<_>>>()?;
        let runtimes: Vec<_> = threads.iter().map(|thread| thread.runtime.clone()).collect();
        let connections = Connections::new(dialer, config.failure_timeout, runtimes[0].clone());
        let (commands, receiver) = mpsc::unbounded_channel();
        let lent_cpus = Arc::<LentCpus>::default();
        let resources = Resources {
            config,
            pool,
            allocation_lock: Arc::default(),
            connections: Arc::clone(&connections),
            cpu_selector: CpuSelector::default(),
            lent_cpus: Arc::clone(&lent_cpus),
            send_rate: SendRate::default(),
            runtimes,
        };
        threads[0].runtime.spawn(resources.execute_commands(receiver, on_end));
        Ok(Self { commands, connections, lent_cpus, _threads: threads })
    }

    /// Never blocks. A `Start` cancels the running transfer, and begins after that one has ended.
    pub fn send(&self, command: Command) {
        self.commands.send(command).expect("the data plane runs until it is dropped");
    }

    pub fn get_verified_bytes(&self) -> crate::VerifiedBytes {
        self.connections.verified_bytes.clone()
    }

    /// Names the ranks whose waits `Pace::InWaits` uses. Without any, a running encoding continues in slices.
    pub fn set_lending_ranks(&self, ranks: Vec<Weak<SharedControlBlock>>) {
        self.lent_cpus.set_ranks(ranks);
    }

    /// Takes a connection for `Service::Transfer`.
    pub fn accept(&self, accepted: Accepted) {
        self.connections.watch_incoming(accepted.peer, accepted.stream);
    }
}

/// A thread that runs a single-threaded runtime until this value is dropped.
struct RuntimeThread {
    runtime: Handle,
    running: Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>,
}

impl RuntimeThread {
    fn spawn() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let (stop, stopped) = oneshot::channel();
        let thread = thread::Builder::new().name("respare-data".into()).spawn(move || {
            let _ = runtime.block_on(stopped);
            runtime.shutdown_background();
        })?;
        Ok(Self { runtime: handle, running: Some((stop, thread)) })
    }
}

impl Drop for RuntimeThread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

pub(crate) struct Resources {
    pub config: TransferConfig,
    pub pool: BufferPool,
    /// Locked during an allocation, so that one of a cancelled transfer ends before the next begins.
    allocation_lock: Arc<Mutex<()>>,
    pub connections: Arc<Connections>,
    pub cpu_selector: CpuSelector,
    pub lent_cpus: Arc<LentCpus>,
    pub send_rate: SendRate,
    /// The first one also runs `execute_commands`.
    pub runtimes: Vec<Handle>,
}

impl Resources {
    /// Runs `allocate` on a temporary thread, so that a cancellation does not wait for it.
    pub async fn allocate<T: Send + 'static>(
        &self,
        pool: &BufferPool,
        allocate: impl FnOnce(&BufferPool) -> std::result::Result<T, AllocationError> + Send + 'static,
    ) -> Result<T> {
        let guard = Arc::clone(&self.allocation_lock).lock_owned().await;
        let pool = pool.clone();
        let (sender, receiver) = oneshot::channel();
        respare_shard::run_on_new_thread("respare-memory", move || {
            let result = allocate(&pool);
            drop(sender.send(result));
            drop(guard);
        });
        let describe_panic = |_| TransferError::Interrupted("an allocation has panicked".into());
        let result = receiver.await.map_err(describe_panic)?;
        result.map_err(|error| TransferError::OutOfMemory(error.to_string()))
    }

    /// Returns consecutive ranges of segment indexes, each with the thread for it.
    pub fn divide_segments(&self, count: usize) -> impl Iterator<Item = (Range<usize>, &Handle)> {
        split_range(0..count, count / self.runtimes.len() + 1).zip(&self.runtimes)
    }

    async fn execute_commands(
        self,
        mut commands: mpsc::UnboundedReceiver<Command>,
        on_end: impl Fn(TransferEnded<Arc<Shard>>),
    ) {
        let mut next_request = None;
        loop {
            let request = match next_request.take() {
                Some(request) => request,
                None => match commands.recv().await {
                    Some(Command::Start(request)) => request,
                    Some(Command::Cancel(_)) => continue,
                    None => return,
                },
            };
            let id = request.id;
            let cancellation = async {
                loop {
                    match commands.recv().await {
                        Some(Command::Cancel(other)) if other != id => {}
                        Some(Command::Start(request)) => break next_request = Some(request),
                        Some(Command::Cancel(_)) | None => break,
                    }
                }
            };
            let result = self.execute_request(request, cancellation).await;
            on_end(TransferEnded { id, result });
        }
    }

    async fn execute_request(
        &self,
        request: TransferRequest<Arc<Shard>>,
        cancellation: impl Future<Output = ()>,
    ) -> Result<TransferOutcome<Arc<Shard>>> {
        let start_cpu_time = self.measure_cpu_time().await;
        let start_sent_bytes = self.connections.get_sent_bytes();
        let mut cancellation = std::pin::pin!(cancellation);
        let mut lanes = JoinSet::new();
        let transfer = async {
            let max_rate = self.config.max_encoding_rate;
            let completion = match &request.pieces {
                Some(pieces) => run_codewords(self, &request, pieces, &mut lanes).await?,
                None => {
                    self.pool.get_piece_pool().trim(0);
                    run_transfer(self, &self.pool, max_rate, &request, &mut lanes).await?
                }
            };
            if let Some(shard) = request.local_shard.as_ref().filter(|it| has_live_parts(it)) {
                // A change of the live memory costs only this epoch now, but the shard after the commit.
                self.verify_shard(Arc::clone(shard), &mut lanes).await?;
                check_commit_memory(shard, &completion.pieces)?;
            }
            Ok(completion)
        };
        let result = tokio::select! {
            result = transfer => result,
            () = &mut cancellation => Err(TransferError::Cancelled),
        };
        let error = match result {
            Ok(Completion { shard, pieces, stripe_digest, changed_bytes, duration }) => {
                let sent_bytes = self.connections.get_sent_bytes() - start_sent_bytes;
                let cpu_time = self.measure_cpu_time().await.saturating_sub(start_cpu_time);
                return Ok(TransferOutcome {
                    shard,
                    pieces,
                    stripe_digest,
                    sent_bytes,
                    changed_bytes,
                    cpu_time,
                    duration,
                });
            }
            Err(error) => error,
        };
        lanes.shutdown().await;
        self.connections.retain_peers(&[]);
        // The snapshot of a cancelled encoding is discarded, and a rebuild may be waiting to start.
        let is_encoding = request.expected_digest.is_none();
        if request.pieces.is_some() && matches!(error, TransferError::OutOfMemory(_)) {
            self.pool.get_piece_pool().record_shortage();
        }
        if is_encoding && error == TransferError::Cancelled {
            return Err(error);
        }
        let verification = async {
            let pieces = request.pieces.map(|pieces| pieces.local_pieces).unwrap_or_default();
            for shard in request.local_shard.into_iter().chain(pieces) {
                self.verify_shard(shard, &mut lanes).await?;
            }
            Ok(())
        };
        let result = tokio::select! {
            biased;
            result = verification => result,
            () = cancellation, if is_encoding => Err(TransferError::Cancelled),
        };
        lanes.shutdown().await;
        result.and(Err(error))
    }

    /// Verifies a share of the segments on each thread.
    async fn verify_shard(&self, shard: Arc<Shard>, tasks: &mut JoinSet<Result<()>>) -> Result<()> {
        let report_corruption = |cause| {
            tracing::warn!("the local shard is lost: {cause}");
            TransferError::LocalShardCorrupt
        };
        shard.verify_manifests().map_err(report_corruption)?;
        let shard = IndexedShard::new(&shard);
        for (indexes, runtime) in self.divide_segments(shard.layout.get_segment_count()) {
            let shard = Arc::clone(&shard);
            let verification = async move {
                let mut scratch = Vec::new();
                for index in indexes {
                    shard
                        .get_segment(index)
                        .read_verified(&mut scratch)
                        .map_err(report_corruption)?;
                    consume_budget().await;
                }
                Ok(())
            };
            tasks.spawn_on(verification, runtime);
        }
        join_tasks(tasks).await
    }

    async fn measure_cpu_time(&self) -> Duration {
        let read_clock = || async { Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)) };
        let times = join_all(self.runtimes.iter().map(|runtime| runtime.spawn(read_clock()))).await;
        times.into_iter().flatten().flatten().sum()
    }
}
