//! One generation of a worker: its start, its ranks' messages and its end.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use respare_net::exchange::Exchange;
use respare_process_manager::{ManagerFailure, ProcessManager, ProcessManagerConfig};
use respare_rank_ipc::{
    ControlBlock, Greeting, LINK_VERSION, RankIdentity, RankMessage, SupervisorMessage,
};
use respare_types::Rank;
use respare_types::ranks::{
    GenerationPlan, RankCommand, RankEvent, RankFailure, RankFailureKind, SnapshotKind,
};
use tokio::task::JoinSet;

use crate::SharedShard;
use crate::connection::NewConnection;
use crate::direct_signals::SignalProbe;
use crate::epoch::Checkpoints;
use crate::event_loop::{Context, Input, ProcessInput, TaskResult};
use crate::growth::Preallocation;
use crate::hang::HangDetector;
use crate::images::{JobLaunches, LaunchRuns};
use crate::late_cut::LateCuts;
use crate::rank::{LocalRank, RankProcess, Stage};
use crate::remaining_processes::ProcessWait;
use crate::signals::WorkerSignals;
use crate::trees::Trees;
use crate::watchdog::Watchdog;

/// The state of this node in one generation.
pub(crate) struct Worker {
    pub context: Rc<Context>,
    pub plan: GenerationPlan,
    pub ranks: Vec<LocalRank>,
    pub exchange: Exchange,
    pub checkpoints: Checkpoints,
    pub preallocation: Preallocation,
    pub watchdog: Watchdog,
    pub signals: WorkerSignals,
    /// It starts before the first rank.
    pub signal_probe: Option<SignalProbe>,
    /// It starts with `signal_probe`, outside the ranks' process group.
    pub shutdown_probe: Option<SignalProbe>,
    /// The shard to restore from, until every rank has done so.
    pub saved_shard: Option<SharedShard>,
    /// The workers with which local ranks have or want a channel.
    pub peer_worker_indexes: BTreeSet<u32>,
    /// The processes for the event loop to kill.
    pub replaced_processes: Vec<RankProcess>,
    pub tasks: JoinSet<()>,
    pub stderr_tasks: JoinSet<()>,
    /// `None` without MPI, and while it starts.
    pub process_manager: Option<Rc<RefCell<ProcessManager>>>,
    /// False while the process manager starts, and after a launch has failed.
    pub can_launch: bool,
    pub hang: HangDetector,
    pub late_cuts: LateCuts,
    pub job_launches: JobLaunches,
    pub trees: Trees,
    pub has_reported_computing: bool,
    /// Whether the output service has met an outage, which explains the later errors of ranks.
    pub has_output_failed: bool,
    has_reported_finalizing: bool,
    /// `None` until all ranks have exited.
    pub process_wait: Option<ProcessWait>,
    /// Set by `RankCommand::KillRanks`: the run time until which finalized ranks may still run.
    pub kill_deadline: Option<Duration>,
}

impl Worker {
    /// Rolls the processes of `previous` back in place where that is possible.
    pub fn start(context: Rc<Context>, mut plan: GenerationPlan, previous: Option<Self>) -> Self {
        if let Some(resume) = plan.resume.as_mut().filter(|_| context.config.shares_pages) {
            // A rank would allocate this much beside the shared segments.
            resume.mean_snapshot_bytes = 0;
        }
        let ranks = context.config.layout.get_worker_ranks(plan.worker_index);
        tracing::debug!(?ranks, "starting generation {}", plan.generation);
        if let Some(umask) = plan.environment_changes.umask {
            // The agent creates the ranks' staged files, so it needs their umask too.
            rustix::process::umask(rustix::fs::Mode::from_raw_mode(umask));
        }
        context.output.borrow_mut().start_generation(&plan, ranks.clone());
        let (dialer, workers) = (context.dialer.clone(), plan.workers.clone());
        let mut worker = Self {
            ranks: ranks.map(|rank| LocalRank::new(Rank(rank), &plan)).collect(),
            exchange: Exchange::new(
                dialer,
                plan.generation,
                plan.worker_index,
                workers,
                context.config.failure_timeout,
            ),
            checkpoints: Checkpoints::new(&plan),
            preallocation: Preallocation::new(),
            watchdog: Watchdog::new(),
            signals: WorkerSignals::default(),
            signal_probe: None,
            shutdown_probe: None,
            saved_shard: None,
            peer_worker_indexes: BTreeSet::new(),
            replaced_processes: Vec::new(),
            tasks: JoinSet::new(),
            stderr_tasks: JoinSet::new(),
            process_manager: None,
            can_launch: !context.config.mpi.is_enabled(),
            hang: HangDetector::default(),
            late_cuts: LateCuts::default(),
            job_launches: JobLaunches::default(),
            trees: Trees::default(),
            has_reported_computing: false,
            has_output_failed: false,
            has_reported_finalizing: false,
            process_wait: None,
            kill_deadline: None,
            context,
            plan,
        };
        if let Some(previous) = previous {
            worker.inherit_ranks(previous);
        }
        worker.watch_exchange();
        if worker.resumes_images() {
            worker.exchange_launches();
        } else if worker.plan.resume.is_some() {
            worker.start_tree_restore();
        }
        if !worker.can_launch {
            worker.start_process_manager();
        }
        worker
    }

    fn inherit_ranks(&mut self, mut previous: Self) {
        self.inherit_unhandled_signals(&mut previous);
        self.signal_probe = previous.signal_probe;
        self.shutdown_probe = previous.shutdown_probe;
        // These signals belong to the previous generation.
        self.count_direct_signals();
        assert_eq!(previous.plan.worker_index, self.plan.worker_index, "the worker index changed");
        self.stderr_tasks = previous.stderr_tasks;
        self.hang = previous.hang.create_successor();
        self.late_cuts = previous.late_cuts.create_successor();
        self.job_launches = previous.job_launches;
        self.trees = previous.trees.create_successor(previous.plan.workers == self.plan.workers);
        self.replaced_processes = previous.replaced_processes;
        self.watchdog.is_stalled = previous.watchdog.is_stalled;
        // A start from the beginning repeats the initialization, which can write output.
        let can_keep_processes =
            self.plan.resume.is_some() && !self.context.config.is_single_stepping;
        for (rank, old_rank) in self.ranks.iter_mut().zip(previous.ranks) {
            let is_running = matches!(
                old_rank.stage,
                Stage::RollingBack | Stage::Initializing | Stage::Computing
            );
            (rank.next_buffer, rank.launch) = (old_rank.next_buffer, old_rank.launch);
            let Some(process) = old_rank.process else { continue };
            let session = process.session.as_ref();
            // A wrapper would keep its descriptors and working directory in the lost generation.
            let is_capable = session.is_some_and(|session| session.can_roll_back_in_place)
                && process.get_rank_pid() == process.pid
                && process.tree_manager.as_ref().is_none_or(|it| it.can_enter_generation());
            let manager = process.process_manager.as_ref();
            let is_without_mpi = manager.is_none_or(|manager| manager.borrow().is_unused());
            if can_keep_processes && is_running && is_capable && is_without_mpi {
                process.start_generation(&self.plan);
                rank.stage = Stage::RollingBack;
                rank.process = Some(process);
            } else {
                self.replaced_processes.push(process);
            }
        }
    }

    /// Only a new generation repairs a failed connection between workers. `Interrupted` takes precedence over
    /// the failures that result from it, so none of them counts against the program.
    fn watch_exchange(&mut self) {
        let (exchange, rank) = (self.exchange.clone(), self.ranks[0].rank);
        self.spawn_task(async move {
            let description = format!("is interrupted: {}", exchange.wait_for_failure().await);
            let kind = RankFailureKind::Interrupted;
            TaskResult::Failed(RankFailure { ending: None, rank, kind, description })
        });
    }

    fn start_process_manager(&mut self) {
        let mut settings = self.context.config.mpi.clone();
        settings.launcher_environment_changes = self.plan.environment_changes.clone();
        let config = ProcessManagerConfig {
            settings,
            layout: self.context.config.layout,
            job: self.context.config.job,
            is_oversubscribed: self.context.config.is_oversubscribed,
            failure_timeout: self.context.config.failure_timeout,
            ram_directory: self.context.config.ram_directory.clone(),
        };
        let (inputs, generation) = (self.context.inputs.clone(), self.plan.generation);
        let on_failure =
            move |failure| inputs.send(Input::Task(generation, TaskResult::from(failure)));
        let exchange = self.exchange.clone();
        self.spawn_task(async move {
            let result = ProcessManager::start(config, exchange, on_failure).await;
            result.map(Box::new).map_or_else(TaskResult::from, TaskResult::ProcessManagerStarted)
        });
    }

    /// Runs `task` until the generation ends, and passes its result to `handle_task_result`.
    pub fn spawn_task(&mut self, task: impl Future<Output = TaskResult> + Send + 'static) {
        let (inputs, generation) = (self.context.inputs.clone(), self.plan.generation);
        self.tasks.spawn(async move { inputs.send(Input::Task(generation, task.await)) });
    }

    /// Like `spawn_task`, on a helper thread.
    pub fn spawn_blocking_task(&self, operation: impl FnOnce() -> TaskResult + Send + 'static) {
        let generation = self.plan.generation;
        self.context.run_blocking(move || Input::Task(generation, operation()));
    }

    /// Returns the position of `rank` in `ranks`, if it is local.
    pub fn find_index(&self, rank: Rank) -> Option<usize> {
        let index = rank.0.checked_sub(self.ranks[0].rank.0)? as usize;
        (index < self.ranks.len()).then_some(index)
    }

    fn find_process_index(&self, identity: RankIdentity) -> Option<usize> {
        let index = self.find_index(identity.rank)?;
        (self.ranks[index].process.as_ref()?.identity == identity).then_some(index)
    }

    pub fn execute_command(&mut self, command: RankCommand<SharedShard>) {
        match command {
            RankCommand::StartGeneration(_)
            | RankCommand::MinimizeMemory { .. }
            | RankCommand::Publish { .. } => {
                unreachable!("the event loop executes the commands that need no generation")
            }
            RankCommand::Restore { generation, shard } => {
                if generation == self.plan.generation {
                    self.checkpoints.record_saved_shard(&shard);
                    self.restore_signal_counts(&shard);
                    self.saved_shard = Some(shard);
                }
            }
            RankCommand::KillRanks { waits_for_finalized } => {
                self.start_killing(waits_for_finalized)
            }
            RankCommand::SendSignal(delivery) => self.queue_signal(delivery),
            RankCommand::ProbeWrites(probe) => self.context.output.borrow().probe_writes(probe),
            RankCommand::HoldRanks { epoch, interval } => {
                self.late_cuts.record_opening(epoch, interval);
                self.checkpoints.sharing.checkpoint_interval = interval;
                self.hold_ranks(epoch);
            }
            RankCommand::TakeSnapshot { epoch, cut } => self.take_snapshot(epoch, cut),
            RankCommand::CommitSnapshot { epoch, stop_requested } => {
                self.commit_snapshot(epoch, stop_requested);
            }
            RankCommand::DiscardSnapshot { epoch } => {
                self.context.output.borrow().discard(epoch);
                self.discard_snapshot(epoch);
            }
        }
    }

    pub fn handle_task_result(&mut self, result: TaskResult) {
        match result {
            TaskResult::ProcessManagerStarted(manager) => {
                self.process_manager = Some(Rc::new(RefCell::new(*manager)));
                self.can_launch = true;
            }
            TaskResult::NodeFaulty(reason) => self.context.emit_node_fault(reason),
            TaskResult::Failed(failure)
                if failure.ending.is_some() && self.kill_deadline.is_some() => {}
            TaskResult::Failed(failure) if self.is_caused_by_killed_wrapper(&failure) => {}
            TaskResult::Failed(failure) if self.defer_library_abort(&failure) => {}
            TaskResult::Failed(failure) => {
                let is_error = failure.kind == RankFailureKind::Errored;
                let failure = self.attribute_failure(failure);
                // After `MPI_Abort` a rank can end by a signal, which must not cause a rollback.
                if is_error
                    && let Some(index) = self.find_index(failure.rank)
                    && self.ranks[index].stage != Stage::RollingBack
                {
                    self.ranks[index].stage = Stage::Failed;
                }
                self.emit_failure(failure);
            }
            TaskResult::ChannelDialed { source, destination, result } => {
                self.finish_dialing(source, destination, result);
            }
            TaskResult::JobComputing(launches) => {
                self.watchdog.is_job_computing = true;
                self.watch_file_copies();
                self.store_job_launches(launches);
            }
            TaskResult::SnapshotsDescribed(epoch) => self.pause_progress(epoch),
            TaskResult::SnapshotsCopied(epoch) => self.release_copied_ranks(epoch),
            TaskResult::Sharing(result) => self.handle_sharing_result(result),
            TaskResult::GrowthSampleDue => self.sample_growth(),
            TaskResult::AllWorkersWaited => self.confirm_waiting(),
            TaskResult::HangDecided(earlier_count) => self.finish_hang_round(earlier_count),
            TaskResult::LateCutReported(reports) => self.finish_late_cut_round(&reports),
            TaskResult::ForcingDue => self.force_ranks(),
            TaskResult::LaunchesOffered(launches) => self.accept_launches(&launches),
            TaskResult::RestartFilesCopied(rank, result) => self.finish_copying_files(rank, result),
            TaskResult::RestartFilesChecksummed(epoch, rank, result) => {
                self.store_restart_files(epoch, rank, result);
            }
            TaskResult::CutAgreed { epoch, vote } => self.finish_agreement(epoch, vote),
            TaskResult::TreesVoted(is_restorable) => self.finish_tree_vote(is_restorable),
            TaskResult::TreesRestored => self.finish_tree_restore(),
            TaskResult::ProcessesSampled(samples) => self.advance_process_wait(&samples),
            TaskResult::Finished => {}
        }
    }

    pub fn handle_greeting(&mut self, greeting: Greeting, connection: NewConnection) {
        let identity = greeting.get_identity();
        let Some(index) = self.find_process_index(identity) else { return };
        let process = self.ranks[index].process.as_mut().expect("the rank has this process");
        let description = match greeting {
            Greeting::Abort { exit_status, message, .. } => {
                let description = format!("aborted with status {exit_status}: {message}");
                return self.fail_program(
                    index,
                    RankFailureKind::Errored,
                    exit_status,
                    description,
                );
            }
            Greeting::Unsupported { cause, .. } => {
                self.ranks[index].stage = Stage::Failed;
                return self
                    .context
                    .emit_misconfiguration(format!("rank {} {cause}", identity.rank));
            }
            Greeting::Crashed { cause, .. } if !self.trees.is_restoring() => {
                return self.fail_rank(index, RankFailureKind::Crashed, cause);
            }
            Greeting::ManageTree { .. } => return self.add_tree_manager(index, connection),
            Greeting::Crashed { cause, .. } => cause,
            Greeting::CannotRestore { cause, .. } if self.trees.is_restoring() => {
                format!("cannot restore its wrapper: {cause}")
            }
            Greeting::CannotRestore { cause, .. } => {
                self.ranks[index].stage = Stage::Failed;
                return self.report_unrestorable(index, &cause);
            }
            Greeting::Join { version, .. } | Greeting::JoinWithImage { version, .. }
                if version != LINK_VERSION =>
            {
                format!(
                    "uses version {version} of the rank interface, but the agent uses version \
                     {LINK_VERSION}; build the program against this installation of respare"
                )
            }
            _ if process.session.is_some() => {
                "initialized respare twice; only one process of a rank may do so, once".to_owned()
            }
            Greeting::Join { .. } if self.context.config.snapshot == Some(SnapshotKind::Image) => {
                return self.context.emit_misconfiguration(format!(
                    "rank {} is static, uses the Rust API or runs without respare's LD_PRELOAD, so \
                     it has no image; use --snapshot regions or auto",
                    identity.rank
                ));
            }
            Greeting::Join { .. } | Greeting::JoinWithImage { .. } => {
                let is_in_place =
                    matches!(greeting, Greeting::Join { can_roll_back_in_place: true, .. });
                match process.open_session(&self.context, connection, is_in_place) {
                    Ok(()) => {
                        process
                            .get_control()
                            .inspect(|it| self.late_cuts.publish_guards(&it.late_cut));
                        process.start_generation(&self.plan);
                        let settings = std::mem::take(&mut process.settings);
                        let rank = &mut self.ranks[index];
                        rank.uses_images = matches!(greeting, Greeting::JoinWithImage { .. });
                        if rank.uses_images {
                            rank.send(&SupervisorMessage::Settings(settings), None);
                        }
                        if let (Some(launch), Some(_)) = (rank.launch.clone(), self.plan.resume) {
                            rank.send(&SupervisorMessage::Relaunch(launch), None);
                        }
                        return;
                    }
                    Err(error) => format!("cannot join its agent: {error}"),
                }
            }
        };
        self.fail_rank(index, RankFailureKind::Errored, description);
    }

    pub fn handle_process_input(&mut self, identity: RankIdentity, input: ProcessInput) {
        let Some(index) = self.find_process_index(identity) else { return };
        match input {
            ProcessInput::Message(message) => self.handle_message(index, message),
            ProcessInput::Tree(reply) => self.handle_tree_reply(index, reply),
            end => self.handle_process_end(index, &end),
        }
    }

    pub(crate) fn handle_message(&mut self, index: usize, message: RankMessage) {
        let rank = &mut self.ranks[index];
        let process = rank.process.as_mut().expect("the sender is the rank's process");
        match (rank.stage, message) {
            (Stage::Launching | Stage::RollingBack, RankMessage::GenerationStarted(generation))
                if generation == self.plan.generation =>
            {
                tracing::debug!(rank = rank.rank.0, "generation {generation} started");
                process.generation.set(generation);
                (process.lent_buffer, process.lent_snapshot) = (None, None);
                process.restart_directory = None;
                rank.stage = Stage::Initializing;
                for (message, socket) in std::mem::take(&mut rank.pending_channels) {
                    rank.send(&message, Some(socket));
                }
            }
            (Stage::Launching | Stage::RollingBack | Stage::Exited | Stage::Failed, _)
            | (_, RankMessage::GenerationStarted(_)) => {}
            (_, RankMessage::Launched(launch)) => rank.launch = Some(launch),
            (_, RankMessage::Computing) => self.record_computing(index),
            (_, RankMessage::CutPrepared { step, size, held_since }) => {
                self.finish_preparation(index, step, size, held_since);
            }
            (_, RankMessage::CutRefused { obstacle, is_transient }) => {
                self.handle_refusal(index, &obstacle, is_transient);
            }
            (_, RankMessage::FilesReferenced(files)) => self.record_referenced_files(files),
            (_, RankMessage::RestoreFailed) => self.reject_lent_snapshot(index),
            (_, RankMessage::RequestChannel { peer }) => self.open_channel(index, peer),
            (_, RankMessage::ChannelBroken { description }) => {
                rank.activity.record_broken_channel(description);
            }
            (_, RankMessage::ArrivedAtLimit(arrival)) if self.trees.defers_ranks() => {
                rank.tree.first_arrival = Some(arrival);
            }
            (_, RankMessage::ArrivedAtLimit(arrival)) => {
                tracing::debug!(rank = rank.rank.0, "arrived at call {}", arrival.call);
                rank.uses_restart_files = Some(arrival.uses_restart_files);
                rank.size = if rank.uses_images { rank.size } else { arrival.size };
                rank.arrival = Some(arrival);
                self.record_computing(index);
            }
            (_, RankMessage::RestartFilesWritten { is_valid, size }) => {
                rank.size = size;
                self.collect_restart_files(index, is_valid);
            }
            (_, RankMessage::SnapshotCopied { table, started_at, finished_at }) => {
                self.finish_copy(index, table, started_at..finished_at);
            }
            (_, RankMessage::SnapshotDescribed(snapshot)) => {
                self.store_live_snapshot(index, snapshot, Default::default())
            }
            (_, RankMessage::PackedSnapshotDescribed(snapshot, packing)) => {
                self.store_live_snapshot(index, snapshot, *packing)
            }
            (_, RankMessage::SharedPagesRestored(ranges, packing)) => {
                self.start_restored_holder(index, ranges, *packing)
            }
            (_, RankMessage::ImageUnpacked { page_bytes }) => rank.size.total_bytes = page_bytes,
            (_, RankMessage::Finalizing) => {
                rank.final_call_count = rank.get_control().map_or(0, ControlBlock::get_next_call);
                rank.stage = Stage::Finalized;
                rank.finish_restore();
                if !std::mem::replace(&mut self.has_reported_finalizing, true) {
                    self.context
                        .emit_event(RankEvent::Finalizing { generation: self.plan.generation });
                }
            }
        }
    }

    fn record_computing(&mut self, index: usize) {
        if !self.ranks[index].is_initialized() {
            self.ranks[index].measure_initialization();
            self.count_direct_signals();
            if self.resumes_images() {
                self.ranks[index].restart_forecast();
            }
        }
        self.ranks[index].stage = Stage::Computing;
        self.ranks[index].finish_restore();
        self.set_rank_limit(index, self.ranks[index].get_limit());
    }

    /// Does whatever the current state allows.
    pub fn advance_state(&mut self) {
        if self.resumes_images() {
            self.read_missing_launches();
        }
        self.advance_tree_restore();
        self.launch_missing_processes();
        self.offer_saved_snapshots();
        if !self.has_reported_computing && self.ranks.iter().all(LocalRank::is_initialized) {
            self.report_computing();
        }
        self.report_launcher_aborts();
        self.send_waiting_signals();
        self.advance_epoch();
        self.continue_trees();
        self.kill_remaining_ranks();
        self.start_process_wait();
    }

    fn report_computing(&mut self) {
        self.has_reported_computing = true;
        let manager = self.process_manager.as_ref();
        let world = manager.map(|manager| manager.borrow().verify_world());
        if let Some(Err(failure)) = world {
            self.ranks.iter_mut().for_each(|rank| rank.stage = Stage::Failed);
            return match failure {
                ManagerFailure::Rank(failure) => self.emit_failure(failure),
                ManagerFailure::Node(reason) => self.context.emit_node_fault(reason),
            };
        }
        self.context.emit_event(RankEvent::Computing { generation: self.plan.generation });
        self.wait_for_job_computing();
        if self.plan.resume.is_some() || self.plan.hold_first_call {
            self.prepare_buffers_for_next_epoch();
        }
    }

    /// Learns when all ranks of the job compute, and checks that they save the same kind of state.
    fn wait_for_job_computing(&mut self) {
        let mut sessions =
            self.ranks.iter().flat_map(|rank| rank.process.as_ref()?.session.as_ref());
        let is_safe_interface = sessions.all(|session| session.can_roll_back_in_place);
        if is_safe_interface && self.context.config.step_timeout.is_none() {
            return;
        }
        let ranks = self.ranks.iter().filter(|rank| rank.stage == Stage::Computing);
        let usages: BTreeSet<_> =
            ranks.map(|rank| (rank.uses_images, rank.uses_restart_files == Some(true))).collect();
        let data = postcard::to_stdvec(&(usages, self.list_local_launches()));
        let (exchange, rank) = (self.exchange.clone(), self.ranks[0].rank);
        self.spawn_task(async move {
            let data = data.expect("a report is serializable");
            let reports = exchange.allgather("computing", data).await.unwrap_or_default();
            let (mut usages, mut launches) = (BTreeSet::<(bool, bool)>::new(), Vec::new());
            for report in reports.iter().flat_map(|report| postcard::from_bytes(report)) {
                let (worker_usages, worker_launches): (Vec<(bool, bool)>, LaunchRuns) = report;
                usages.extend(worker_usages);
                launches.extend(worker_launches);
            }
            let description = match usages.len() {
                0 | 1 => return TaskResult::JobComputing(launches),
                _ if usages.contains(&(true, false)) => {
                    "runs in a job where only some ranks can have images; use --snapshot regions"
                }
                _ => {
                    "runs in a job where only some ranks call begin_checkpoint; call it on every \
                     rank, even one that writes no restart file"
                }
            };
            let (kind, description) = (RankFailureKind::Errored, description.into());
            TaskResult::Failed(RankFailure { ending: None, rank, kind, description })
        });
    }

    pub fn emit_failure(&self, failure: RankFailure) {
        let failure = self.trees.convert_failure(failure);
        for worker_index in self.exchange.take_damaging_workers() {
            let sender = self.plan.workers[worker_index as usize].incarnation;
            self.context.emit_event(RankEvent::FrameDamaged { sender });
        }
        self.context
            .emit_event(RankEvent::RankFailed { generation: self.plan.generation, failure });
    }

    /// Reports the first failure of a rank. A rank that has not rolled back yet fails because of
    /// the previous generation, so it is relaunched instead.
    pub fn fail_rank(&mut self, index: usize, kind: RankFailureKind, description: String) {
        self.report_failure(
            index,
            RankFailure { rank: self.ranks[index].rank, kind, description, ending: None },
        );
    }

    pub fn report_failure(&mut self, index: usize, failure: RankFailure) {
        let rank = &mut self.ranks[index];
        match rank.stage {
            Stage::Failed => {}
            Stage::RollingBack => {
                tracing::debug!("relaunching rank {}, which {}", rank.rank, failure.description);
                rank.stage = Stage::Launching;
                rank.activity = Default::default();
                self.replaced_processes.extend(rank.process.take());
            }
            _ => {
                rank.stage = Stage::Failed;
                rank.pending_failure = failure.is_status_pending().then(|| failure.clone());
                self.emit_failure(failure);
            }
        }
    }

    pub fn replace_all_processes(&mut self) {
        self.record_unhandled_signals();
        self.replaced_processes.extend(self.ranks.iter_mut().flat_map(|rank| rank.process.take()));
    }

    pub fn into_stderr_tasks(self) -> JoinSet<()> {
        self.stderr_tasks
    }
}
