//! Supervisors in one process, and the coordinator's side of the protocol.

use std::fs;
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use respare_net::{Endpoint, Secret};
use respare_shard::BufferPool;
use respare_supervisor::{SharedShard, Supervisor, SupervisorConfig};
use respare_types::ranks::{
    CheckpointMode, Cut, GenerationPlan, RankCommand, RankEvent, RankFailure, ResumePoint,
};
use respare_types::{Epoch, Generation, JobId, Layout, NodeId, Peer};
use rustix::process::{Pid, Signal};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(120);
const WORKER_COUNT: u32 = 2;
pub const RANK_COUNT: u32 = 4;

pub type Event = RankEvent<SharedShard>;

/// Waits for the first unconsumed event of a node that matches a pattern, and evaluates `$value`.
macro_rules! wait_for {
    ($node:expr, $pattern:pat $(if $guard:expr)? => $value:expr) => {
        $node.wait_for_event(|event| match event.clone() {
            $pattern $(if $guard)? => Some($value),
            _ => None,
        })
    };
}
pub(crate) use wait_for;

pub struct Node {
    pub supervisor: Arc<Supervisor>,
    events: Receiver<Event>,
    pub unconsumed_events: Vec<Event>,
    pub saved_shard: Option<SharedShard>,
}

impl Node {
    #[track_caller]
    pub fn wait_for_event<T>(&mut self, match_event: impl Fn(&Event) -> Option<T>) -> T {
        loop {
            let mut events = self.unconsumed_events.iter().enumerate();
            if let Some((index, value)) =
                events.find_map(|(index, event)| Some((index, match_event(event)?)))
            {
                self.unconsumed_events.remove(index);
                return value;
            }
            match self.events.recv_timeout(TIMEOUT) {
                Ok(event) => self.unconsumed_events.push(event),
                Err(_) => panic!("no expected event among {:#?}", self.unconsumed_events),
            }
        }
    }

    #[track_caller]
    pub fn wait_for_failure(&mut self) -> RankFailure {
        wait_for!(self, RankEvent::RankFailed { failure, .. } => failure)
    }
}

/// Two nodes with two ranks each.
pub struct Cluster {
    pub nodes: Vec<Node>,
    peers: Vec<Peer>,
    pub generation: Generation,
    pub epoch: Epoch,
    pub resume: Option<ResumePoint>,
    pub stderr_lines: Arc<Mutex<Vec<String>>>,
    pub ram_directory: TempDir,
    output_directory: TempDir,
    _runtime: tokio::runtime::Runtime,
}

impl Cluster {
    /// Starts generation 0 of the program of `program.rs`.
    pub fn start(arguments: &[&str], adjust_config: impl Fn(&mut SupervisorConfig)) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let output_directory = TempDir::new().unwrap();
        let ram_directory = TempDir::new_in("/dev/shm").unwrap();
        respare_publisher::claim_output_directory(output_directory.path(), JobId(1), false)
            .unwrap();
        let stderr_lines = Arc::new(Mutex::new(Vec::new()));
        let lines = Arc::clone(&stderr_lines);
        let mut config = SupervisorConfig {
            layout: Layout {
                rank_count: RANK_COUNT,
                ranks_per_node: RANK_COUNT / WORKER_COUNT,
                rank_groups: Default::default(),
                stripe_width: 16,
                parity_count: 1,
                extra_row_count: 0,
                spare_count: 0,
            },
            job: JobId(1),
            node: NodeId(0),
            program: std::env::current_exe().unwrap().into(),
            arguments: arguments.iter().map(Into::into).collect(),
            output_directory: output_directory.path().into(),
            launch_directory: None,
            unprotected_directories: Vec::new(),
            ram_directory: ram_directory.path().into(),
            mpi: Default::default(),
            failure_timeout: TIMEOUT,
            step_timeout: None,
            unrecoverable_timeout: 60 * TIMEOUT,
            memory_budget_bytes: u64::MAX,
            shares_pages: false,
            has_memory_kill: Default::default(),
            checkpoint_mode: None,
            snapshot: Some(respare_types::ranks::SnapshotKind::Regions),
            is_single_stepping: false,
            rank_niceness: 0,
            is_oversubscribed: false,
            copy_thread_count: 2,
            open_file_limit: None,
            configure_rank: None,
            stdout_sink: Arc::new(|_| Ok(())),
            stderr_sink: Arc::new(move |line| lines.lock().unwrap().push(line)),
        };
        adjust_config(&mut config);
        let start_node = |_| {
            let endpoint = Endpoint::bind_loopback(Secret::from_bytes(b"test")).unwrap();
            let (dialer, (sender, events)) = (endpoint.get_dialer(), channel());
            let peer = dialer.get_local_peer();
            let on_event = move |event| drop(sender.send(event));
            let supervisor = Supervisor::spawn(config.clone(), BufferPool::new(), dialer, on_event);
            let supervisor = Arc::new(supervisor.unwrap());
            let weak: Weak<Supervisor> = Arc::downgrade(&supervisor);
            runtime.spawn(endpoint.serve(move |accepted| {
                weak.upgrade().inspect(|supervisor| supervisor.accept(accepted));
            }));
            (Node { supervisor, events, unconsumed_events: Vec::new(), saved_shard: None }, peer)
        };
        let (nodes, peers) = (0..WORKER_COUNT).map(start_node).unzip();
        let (generation, epoch) = (Generation(0), Epoch(0));
        let cluster = Self {
            nodes,
            peers,
            generation,
            epoch,
            resume: None,
            stderr_lines,
            ram_directory,
            output_directory,
            _runtime: runtime,
        };
        cluster.start_generation();
        cluster
    }

    fn start_generation(&self) {
        for (node, worker_index) in self.nodes.iter().zip(0..) {
            node.supervisor.send(RankCommand::StartGeneration(GenerationPlan {
                environment_changes: Default::default(),
                generation: self.generation,
                worker_index,
                workers: self.peers.clone(),
                resume: self.resume,
                undone_time: Duration::ZERO,
                hold_first_call: self.resume.is_none(),
                shared_file_system: true,
            }));
        }
    }

    pub fn broadcast(&self, command: RankCommand<SharedShard>) {
        self.nodes.iter().for_each(|node| node.supervisor.send(command.clone()));
    }

    /// Returns the pid of the process that is launched for `rank` in the current generation.
    pub fn wait_for_pid(&mut self, expected_rank: u32) -> u32 {
        let expected = (self.generation, expected_rank);
        let node = &mut self.nodes[(expected_rank * WORKER_COUNT / RANK_COUNT) as usize];
        wait_for!(node, RankEvent::RankStarted { generation, rank, pid } if (generation, rank.0) == expected => pid)
    }

    pub fn wait_until_computing(&mut self) {
        for node in &mut self.nodes {
            wait_for!(node, RankEvent::Computing { generation } if generation == self.generation => ());
        }
    }

    /// Opens an epoch and returns its earliest cut.
    pub fn hold_ranks(&mut self) -> u64 {
        self.epoch.0 += 1;
        self.broadcast(RankCommand::HoldRanks { epoch: self.epoch, interval: None });
        let get_limit = |node: &mut Node| wait_for!(node, RankEvent::CallLimit { epoch, call, .. } if epoch == self.epoch => call);
        self.nodes.iter_mut().map(get_limit).max().unwrap()
    }

    /// Opens an epoch whose cut is `delay_calls` after the earliest one.
    pub fn request_snapshots(&mut self, mode: CheckpointMode, wait: bool, delay_calls: u64) {
        let cut =
            Cut::AtCall { call: self.hold_ranks() + delay_calls, mode, wait, requests_stop: false };
        self.broadcast(RankCommand::TakeSnapshot { epoch: self.epoch, cut });
    }

    pub fn wait_for_snapshots(&mut self) -> Vec<SharedShard> {
        let mut balance = 0;
        let shards: Vec<SharedShard> = (self.nodes.iter_mut())
            .map(|node| {
                let (shard, counts) = wait_for!(node, RankEvent::SnapshotReady { epoch, shard, message_counts, .. } if epoch == self.epoch => (shard, message_counts));
                balance += counts.iter().map(|count| count.balance).sum::<i64>();
                shard.verify().unwrap();
                shard
            })
            .collect();
        assert_eq!((shards[0].get_step(), balance), (shards[1].get_step(), 0));
        shards
    }

    /// Commits the open epoch once its snapshots are ready.
    pub fn commit_snapshots(&mut self, stop_requested: bool) {
        let digests: Vec<_> =
            self.wait_for_snapshots().iter().map(|shard| shard.get_digest()).collect();
        self.nodes.iter_mut().for_each(|node| node.saved_shard = None);
        self.broadcast(RankCommand::CommitSnapshot { epoch: self.epoch, stop_requested });
        for ((node, worker_index), digest) in self.nodes.iter_mut().zip(0..).zip(digests) {
            let shard = wait_for!(node, RankEvent::SnapshotCommitted { shard, .. } => shard);
            assert_eq!(shard.get_digest(), digest);
            let (epoch, step) = (self.epoch, shard.get_step());
            self.resume = Some(ResumePoint {
                mean_snapshot_bytes: 0,
                epoch,
                step,
                snapshot: Default::default(),
                stop_requested,
            });
            node.saved_shard = Some(shard.clone());
            node.supervisor.send(RankCommand::Publish {
                epoch,
                worker_index,
                shared_file_system: true,
                shard,
            });
        }
        for node in &mut self.nodes {
            wait_for!(node, RankEvent::Published { .. } => ());
        }
    }

    pub fn save_epoch(&mut self, mode: CheckpointMode, delay_calls: u64) {
        self.request_snapshots(mode, false, delay_calls);
        self.commit_snapshots(false);
    }

    pub fn discard_epoch(&self) {
        self.broadcast(RankCommand::DiscardSnapshot { epoch: self.epoch });
    }

    /// Starts the next generation from the saved shards.
    pub fn roll_back(&mut self) {
        self.generation.0 += 1;
        self.start_generation();
        for node in &self.nodes {
            if let Some(shard) = node.saved_shard.clone() {
                node.supervisor.send(RankCommand::Restore { generation: self.generation, shard });
            }
        }
    }

    /// Stops the program, and checks that no rank failed and that each step is published once.
    pub fn stop_and_check_output(&mut self) {
        if !self.resume.is_some_and(|resume| resume.stop_requested) {
            self.request_snapshots(CheckpointMode::Background, true, 5);
            self.commit_snapshots(true);
        }
        let step_count = self.resume.unwrap().step.0;
        for node in &mut self.nodes {
            let event = wait_for!(node, event @ (RankEvent::Exited { generation } | RankEvent::RankFailed { generation, .. }) if generation == self.generation => event);
            assert!(matches!(event, RankEvent::Exited { .. }), "{event:?} {:?}", self.stderr_lines);
        }
        self.epoch.0 += 1;
        self.broadcast(RankCommand::TakeSnapshot { epoch: self.epoch, cut: Cut::Final });
        self.commit_snapshots(false);
        let expected: String = (0..step_count).map(|step| format!("step {step}\n")).collect();
        let path = self.output_directory.path().join("stdout/rank-0.log");
        assert_eq!(fs::read_to_string(path).unwrap(), expected);
    }

    /// Returns the number of processes that were launched in the current generation and that no
    /// `wait_for_pid` has returned.
    pub fn count_launches(&self) -> usize {
        let events = self.nodes.iter().flat_map(|node| &node.unconsumed_events);
        events.filter(|event| matches!(event, RankEvent::RankStarted { generation, .. } if *generation == self.generation)).count()
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    rustix::process::kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is false after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(5));
    }
}
