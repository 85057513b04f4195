//! The supervisor's inputs and the loop that dispatches them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use respare_net::{Accepted, Dialer, Service};
use respare_process_manager::{ManagerFailure, ProcessManager};
use respare_rank_ipc::{Greeting, RankIdentity, RankMessage};
use respare_shard::{AllocationError, BufferPool, Part, ReadError, SlotLoan};
use respare_staging::{OutputEvent, OutputService};
use respare_types::ranks::{GenerationPlan, RankCommand, RankEvent, RankFailure};
use respare_types::{Epoch, Generation, Rank};
use tempfile::TempDir;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

use crate::connection::NewConnection;
use crate::descendants::kill_descendants;
use crate::epoch::CutVote;
use crate::generation::Worker;
use crate::images::LaunchRuns;
use crate::pause::STOP_DELAY_FACTOR;
use crate::rank::RankProcess;
use crate::{SharedShard, SupervisorConfig};

/// The most connections that are held for generations that this node has not started.
const MAX_EARLY_CONNECTION_COUNT: usize = 1 << 16;
/// Bounds the wait for killed ranks, which can be stuck in the kernel.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
/// The ticks continue for this long after any other input.
const IDLE_TICK_COUNT: u32 = 4;

pub(crate) enum Input {
    Command(RankCommand<SharedShard>),
    Accepted(Accepted),
    ShutDown {
        succeeded: bool,
    },
    Tick,
    /// See `ProgressWatch`.
    WatchEnded,
    SetPaused(bool),
    NetworkOutage,
    /// The agent has received the signal with this number.
    AgentSignal(i32),
    Output(OutputEvent),
    Greeted(Greeting, NewConnection),
    Process(RankIdentity, ProcessInput),
    BufferAcquired(Rank, Result<SlotLoan, AllocationError>),
    /// It is dropped if the generation has ended.
    Task(Generation, TaskResult),
}

pub(crate) enum ProcessInput {
    Message(RankMessage),
    Disconnected,
    Exited(ExitStatus),
    /// From the rank's tree manager. `None` is the end of its connection.
    Tree(Option<respare_rank_ipc::process_tree::regions::TreeReply>),
}

/// The result of a task of one generation.
pub(crate) enum TaskResult {
    ProcessManagerStarted(Box<ProcessManager>),
    NodeFaulty(String),
    Failed(RankFailure),
    ChannelDialed {
        source: Rank,
        destination: Rank,
        result: Result<OwnedFd, String>,
    },
    /// The ranks of all nodes have finished their initialization.
    JobComputing(LaunchRuns),
    LaunchesOffered(LaunchRuns),
    AllWorkersWaited,
    GrowthSampleDue,
    HangDecided(Option<crate::hang::Hang>),
    LateCutReported(Vec<crate::late_cut::Report>),
    ForcingDue,
    RestartFilesCopied(Rank, Result<TempDir, ReadError>),
    RestartFilesChecksummed(Epoch, Rank, io::Result<Vec<Part>>),
    CutAgreed {
        epoch: Epoch,
        vote: CutVote,
    },
    SnapshotsDescribed(Epoch),
    SnapshotsCopied(Epoch),
    Sharing(crate::sharing::SharingResult),
    /// Whether all workers can restore their ranks' trees.
    TreesVoted(bool),
    TreesRestored,
    ProcessesSampled(Vec<crate::remaining_processes::ProcessSample>),
    /// The task has no result.
    Finished,
}

impl From<ManagerFailure> for TaskResult {
    fn from(failure: ManagerFailure) -> Self {
        match failure {
            ManagerFailure::Rank(failure) => Self::Failed(failure),
            ManagerFailure::Node(reason) => Self::NodeFaulty(reason),
        }
    }
}

/// The queue is bounded by its producers: each has one request per rank or one command per decision.
#[derive(Clone)]
pub(crate) struct InputSender(pub UnboundedSender<Input>);

impl InputSender {
    /// Drops `input` if the loop has ended.
    pub fn send(&self, input: Input) {
        let _ = self.0.send(input);
    }
}

/// What stays the same for the life of a supervisor.
pub(crate) struct Context {
    pub config: SupervisorConfig,
    pub pool: BufferPool,

    pub output: RefCell<OutputService>,
    /// Created for the first rank that may need it.
    pub image_runtime: RefCell<Option<respare_image_launcher::ImageRuntime>>,
    pub dialer: Dialer,
    pub lease_registry: crate::lease::LeaseRegistry,
    pub progress_watch: Arc<crate::idle::ProgressWatch>,
    pub socket_name: String,
    /// This node's subdirectory of `config.ram_directory`, created on demand.
    pub ram_directory: PathBuf,
    pub inputs: InputSender,
    /// Whether the ranks have received a SIGTERM that the supervisor has not sent.
    pub has_direct_termination: Arc<AtomicBool>,
    pub on_event: Arc<dyn Fn(RankEvent<SharedShard>) + Send + Sync>,
}

impl Context {
    pub fn emit_event(&self, event: RankEvent<SharedShard>) {
        (self.on_event)(event);
    }

    pub fn emit_node_fault(&self, problem: impl std::fmt::Display) {
        self.emit_event(RankEvent::NodeFault(problem.to_string()));
    }

    /// Ends the job with a `problem` that every node would have.
    pub fn emit_misconfiguration(&self, problem: String) {
        self.emit_event(RankEvent::Fatal(respare_types::event::Outcome::Misconfigured(problem)));
    }

    /// Runs `operation` on a helper thread, and passes its result to the loop.
    pub fn run_blocking(&self, operation: impl FnOnce() -> Input + Send + 'static) {
        let inputs = self.inputs.clone();
        tokio::task::spawn_blocking(move || inputs.send(operation()));
    }
}

struct EventLoop {
    context: Rc<Context>,
    /// `None` before the first generation.
    worker: Option<Worker>,
    commands: VecDeque<RankCommand<SharedShard>>,
    early_connections: VecDeque<Accepted>,
    /// Killed processes. They keep what they were lent until they are gone.
    dying_processes: Vec<RankProcess>,
    /// The searches for their descendants. A runtime that ends would drop those that have not started.
    kill_tasks: JoinSet<()>,
    /// No timeout applies to paused ranks.
    is_paused: bool,
    /// When the ranks of the current pause are stopped, until they are.
    stop_at: Option<Instant>,
    /// See `PageSharing`.
    follows_memory_kill: bool,
}

pub(crate) async fn run_event_loop(context: Context, mut inputs: UnboundedReceiver<Input>) {
    let tick_interval = crate::watchdog::get_tick_interval(&context.config);
    // `None` while the agent's control thread watches the ranks.
    let mut tick_time = Some(Instant::now());
    let mut input_time = Instant::now();
    let mut event_loop = EventLoop {
        context: Rc::new(context),
        worker: None,
        commands: VecDeque::new(),
        early_connections: VecDeque::new(),
        dying_processes: Vec::new(),
        kill_tasks: JoinSet::new(),
        is_paused: false,
        stop_at: None,
        follows_memory_kill: false,
    };
    loop {
        let input = tokio::select! {
            input = inputs.recv() => input.expect("the context holds a sender"),
            () = sleep_until(tick_time.unwrap_or(input_time).into()), if tick_time.is_some() => Input::Tick,
        };
        let is_tick = matches!(input, Input::Tick | Input::WatchEnded);
        if tick_time.is_none() || matches!(input, Input::Tick) {
            event_loop.end_progress_watch();
            tick_time = Some(Instant::now() + tick_interval);
        }
        if !is_tick {
            input_time = Instant::now();
        }
        if let Input::ShutDown { succeeded } = input {
            return event_loop.shut_down(inputs, succeeded).await;
        }
        event_loop.handle_input(input);
        if inputs.is_empty() {
            event_loop.advance_state();
            if is_tick
                && input_time.elapsed() >= IDLE_TICK_COUNT * tick_interval
                && event_loop.begin_progress_watch()
            {
                tick_time = None;
            }
        }
    }
}

impl EventLoop {
    /// No timeout applies to ranks that wait for their lease.
    fn is_timing_ranks(&self) -> bool {
        !self.is_paused && !self.context.lease_registry.has_expired()
    }

    /// Returns whether the ticks can stop.
    fn begin_progress_watch(&self) -> bool {
        self.is_timing_ranks()
            && self.commands.is_empty()
            && self.worker.as_ref().is_some_and(Worker::begin_progress_watch)
    }

    fn end_progress_watch(&mut self) {
        let (times, is_timing) = (self.context.progress_watch.end_watch(), self.is_timing_ranks());
        if let Some((worker, times)) = self.worker.as_mut().zip(times).filter(|_| is_timing) {
            worker.record_watched_times(times);
        }
    }

    fn handle_input(&mut self, input: Input) {
        let is_timing_ranks = matches!(input, Input::Tick) && self.is_timing_ranks();
        match (input, &mut self.worker) {
            (Input::Command(command), _) => {
                self.commands.push_back(command);
                self.advance_state();
            }
            (Input::Accepted(accepted), _) => self.route_connection(accepted),
            (Input::Process(identity, input), worker) => {
                let mut dying = self.dying_processes.iter_mut();
                if let Some(process) = dying.find(|process| process.identity == identity) {
                    process.record_end(&input);
                    self.dying_processes.retain(|process| !process.is_gone());
                } else if let Some(worker) = worker {
                    worker.handle_process_input(identity, input);
                }
            }
            (Input::Output(OutputEvent::Published { epoch }), _) => {
                self.context.emit_event(RankEvent::Published { epoch })
            }
            (Input::Output(OutputEvent::PublicationFailed(error)), _) => {
                self.context.emit_event(RankEvent::PublicationFailed(error))
            }
            (Input::Output(OutputEvent::EpochRequested), _) => {
                self.context.emit_event(RankEvent::EpochRequested)
            }
            (Input::Output(OutputEvent::Fatal(outcome)), _) => {
                self.context.emit_event(RankEvent::Fatal(outcome))
            }
            (Input::Output(OutputEvent::Panicked), _) => {
                let message = "internal error: a thread that saves the output panicked";
                self.context.emit_event(RankEvent::NodeFault(message.into()))
            }
            (Input::Output(event), Some(worker)) => worker.handle_output_event(event),
            (Input::AgentSignal(number), Some(worker)) => worker.record_agent_signal(number),
            (Input::Tick, Some(worker)) if is_timing_ranks => {
                worker.request_rollback_after_pause();
                worker.check_ranks();
            }
            (Input::Tick, Some(worker))
                if self.stop_at.is_some_and(|time| Instant::now() >= time) =>
            {
                self.stop_at = None;
                worker.stop_ranks();
            }
            (Input::SetPaused(is_paused), worker) => {
                self.is_paused = is_paused;
                let delay = STOP_DELAY_FACTOR * self.context.config.failure_timeout;
                self.stop_at = is_paused.then(|| Instant::now() + delay);
                worker.iter_mut().filter(|_| !is_paused).for_each(Worker::end_pause);
            }
            (Input::NetworkOutage, Some(worker)) if !self.is_paused => {
                worker.repeat_disturbed_restore()
            }
            (Input::Greeted(greeting, connection), Some(worker)) => {
                worker.handle_greeting(greeting, connection);
            }
            (Input::BufferAcquired(rank, result), Some(worker)) => {
                worker.store_buffer(rank, result)
            }
            (Input::Task(generation, result), Some(worker))
                if generation == worker.plan.generation =>
            {
                worker.handle_task_result(result);
            }
            _ => {}
        }
    }

    fn advance_state(&mut self) {
        loop {
            // Old processes free their memory while new ones are launched.
            self.kill_replaced_processes();
            if let Some(worker) = &mut self.worker {
                worker.advance_state();
            }
            self.kill_replaced_processes();
            // In blocking mode live memory is the saved shard until the copy after a commit ends.
            if self.worker.as_ref().is_some_and(Worker::is_committing) {
                return;
            }
            match (self.commands.pop_front(), &mut self.worker) {
                (None, _) => return,
                (Some(RankCommand::StartGeneration(plan)), _) => self.start_generation(plan),
                (Some(RankCommand::MinimizeMemory { is_kill_recent }), _) => {
                    self.follows_memory_kill = is_kill_recent;
                    self.context.config.has_memory_kill.store(true, Ordering::Relaxed)
                }
                // A node that takes over after the final epoch publishes without a generation.
                (Some(RankCommand::Publish { epoch, worker_index, shard, .. }), _) => {
                    // What a superseded shard, a parity shard or a reservation has left idle is
                    // beyond the budget of a worker.
                    self.context.pool.trim(0);
                    self.context.publish_output(epoch, worker_index, &shard)
                }
                (Some(command), Some(worker)) => worker.execute_command(command),
                (Some(command), None) => tracing::warn!("no generation has started: {command:?}"),
            }
        }
    }

    fn start_generation(&mut self, plan: GenerationPlan) {
        // A stopped process cannot roll back in place.
        if let Some(worker) = self.worker.as_mut().filter(|worker| worker.checkpoints.was_paused) {
            worker.replace_all_processes();
        }
        let mut worker = Worker::start(Rc::clone(&self.context), plan, self.worker.take());
        worker.checkpoints.sharing.follows_memory_kill = self.follows_memory_kill;
        self.worker = Some(worker);
        for accepted in std::mem::take(&mut self.early_connections) {
            self.route_connection(accepted);
        }
    }

    fn route_connection(&mut self, accepted: Accepted) {
        let (Service::Rank { generation, .. } | Service::Worker { generation, .. }) =
            accepted.service
        else {
            return;
        };
        match &mut self.worker {
            Some(worker) if worker.plan.generation == generation => worker.accept(accepted),
            Some(worker) if worker.plan.generation > generation => {}
            _ => {
                self.early_connections.truncate(MAX_EARLY_CONNECTION_COUNT - 1);
                self.early_connections.push_front(accepted);
            }
        }
    }

    fn kill_replaced_processes(&mut self) {
        let Some(worker) = &mut self.worker else { return };
        let mut processes = std::mem::take(&mut worker.replaced_processes);
        if !processes.is_empty() {
            processes.iter_mut().for_each(RankProcess::kill);
            let identities = processes.iter().map(|process| process.identity).collect();
            let socket_name = self.context.socket_name.clone();
            while self.kill_tasks.try_join_next().is_some() {}
            self.kill_tasks.spawn_blocking(move || kill_descendants(&socket_name, identities));
            self.dying_processes.extend(processes.into_iter().filter(|process| !process.is_gone()));
        }
    }

    async fn shut_down(mut self, mut inputs: UnboundedReceiver<Input>, succeeded: bool) {
        if let Some(worker) = &mut self.worker {
            worker.replace_all_processes();
        }
        self.kill_replaced_processes();
        let stderr_tasks = self.worker.take().map(Worker::into_stderr_tasks);
        let wait_for_processes = async {
            while self.kill_tasks.join_next().await.is_some() {}
            while !self.dying_processes.is_empty()
                && let Some(input) = inputs.recv().await
            {
                if let Input::Process(..) = input {
                    self.handle_input(input);
                }
            }
        };
        let _ = timeout(SHUTDOWN_TIMEOUT, wait_for_processes).await;
        // The last lines of a failed rank hold its error message. A process that left the process
        // group can keep the pipe open.
        if let Some(tasks) = stderr_tasks {
            let _ = timeout(Duration::from_secs(1), tasks.join_all()).await;
        }
        self.dying_processes.clear();
        let context = Rc::into_inner(self.context).expect("the worker has been dropped");
        let _ = std::fs::remove_dir_all(&context.ram_directory);
        context.output.into_inner().shut_down(succeeded);
    }
}
