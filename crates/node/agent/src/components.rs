//! The supervisor, the data plane and the buffers of one incarnation.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use respare_coding::SEGMENT_BYTES;
use respare_net::{Accepted, Dialer};
use respare_protocol::{Input, JobState};
use respare_shard::{BufferPool, MAX_FILE_DESCRIPTORS_PER_RANK, Shard};
use respare_supervisor::{Supervisor, SupervisorConfig};
use respare_transfer::{JobClock, TransferConfig, TransferEngine};
use respare_types::event::Role;
use respare_types::ranks::{RankCommand, RankEvent, RankFailureKind};
use respare_types::transfer::{Pace, TransferCommand};
use respare_types::{Epoch, Incarnation};

use crate::config::AgentConfig;
use crate::diagnostics::queue_text;
use crate::inbox::{Inbox, Received};
use crate::memory_kills::MemoryKillMonitor;
use crate::mount_probe::MountProbe;
use crate::payload_sampler::PayloadSampler;
use crate::priority::{compute_data_plane_niceness, get_background_niceness, run_with_niceness};
use crate::restore_check::RestoreCheck;
use crate::timers::Timers;

/// Bounds the connections that wait for this node to learn that it is a worker.
const MAX_EARLY_CONNECTION_COUNT: usize = 8192;
/// A reservation has no buffer for a remainder below this fraction of the longest part.
const MIN_REMAINDER_DIVISOR: u64 = 16;

pub(crate) struct Components<'a> {
    pub transfer_engine: TransferEngine,
    pub mount_probe: MountProbe,
    payload_sampler: PayloadSampler,
    pub restore_check: RestoreCheck,
    clock: JobClock,
    config: &'a AgentConfig,
    dialer: Dialer,
    inbox: Inbox,
    pool: BufferPool,
    supervisor: Option<Supervisor>,
    /// Not empty while the supervisor is starting.
    early_commands: Vec<RankCommand<Arc<Shard>>>,
    early_connections: Vec<Accepted>,
    reserved_for: Option<(Epoch, Role)>,
    /// The members at the last call of `respare_supervisor::hold_code_files`.
    code_file_holders: BTreeSet<Incarnation>,
    is_cut_off: bool,
    has_steady_ranks: bool,
    lease_deadline: Instant,
}

impl<'a> Components<'a> {
    pub fn spawn(
        config: &'a AgentConfig,
        dialer: Dialer,
        inbox: Inbox,
        timers: Timers,
    ) -> io::Result<Self> {
        if config.resources.shares_pages {
            respare_supervisor::enable_page_sharing()?;
        }
        let pool = BufferPool::with_numa_nodes(config.rank_numa_nodes.clone());
        let clock = JobClock::default();
        let transfer_config = TransferConfig {
            thread_count: config.resources.transfer_thread_count,
            sliced_thread_count: config.resources.sliced_thread_count,
            clock: clock.clone(),
            failure_timeout: config.job.failure_timeout,
            socket_buffer_bytes: config.resources.socket_buffer_bytes,
            max_encoding_rate: config.max_encoding_rate,
        };
        let transfer_inbox = inbox.clone();
        let payload_sampler = PayloadSampler::default();
        let sampler = payload_sampler.clone();
        let on_end = move |ended| {
            sampler.stop_sampling();
            transfer_inbox.deliver_input(Received::Input(Input::Transfer(ended)))
        };
        let (engine_pool, engine_dialer) = (pool.clone(), dialer.clone());
        let (sender, engine) = std::sync::mpsc::channel();
        run_with_niceness(compute_data_plane_niceness(&config.resources), move || {
            let _ = sender.send(TransferEngine::spawn(
                transfer_config,
                engine_pool,
                engine_dialer,
                on_end,
            ));
        });
        let transfer_engine = engine.recv().expect("starting the data plane does not panic")?;
        let (supervisor, early_connections, reserved_for) = (None, Vec::new(), None);
        Ok(Self {
            transfer_engine,
            payload_sampler,
            restore_check: RestoreCheck::default(),
            mount_probe: MountProbe::spawn(inbox.clone(), config.job.failure_timeout, timers),
            clock,
            config,
            dialer,
            inbox,
            pool,
            supervisor,
            early_commands: Vec::new(),
            early_connections,
            reserved_for,
            code_file_holders: BTreeSet::new(),
            is_cut_off: false,
            has_steady_ranks: false,
            lease_deadline: Instant::now(),
        })
    }

    /// A background encoding also corrects the clock of its slices, but does not wait for that.
    pub fn send_transfer_command(&self, state: &JobState, command: TransferCommand<Arc<Shard>>) {
        let (clock, dialer) = (self.clock.clone(), self.dialer.clone());
        // The last holder is a parity node, whose CPUs are free to answer at once.
        if matches!(&command, TransferCommand::Start(request) if request.pace != Pace::FullSpeed)
            && let Some(holder) = state.stripes[0].get_holders().last()
            && let Some(reference) = state.members.get(&holder).map(|member| member.peer)
            && reference.address.ip() != dialer.get_local_peer().address.ip()
        {
            tokio::spawn(tokio::time::timeout(self.config.job.failure_timeout, async move {
                let result = clock.synchronize_with(&dialer, reference).await;
                result.unwrap_or_else(|error| {
                    tracing::debug!("cannot read the job's clock: {error}")
                });
            }));
        }
        if matches!(command, TransferCommand::Start(_)) {
            let (counters, inbox) = (self.transfer_engine.get_verified_bytes(), self.inbox.clone());
            self.payload_sampler.start_sampling(counters, inbox, self.config.job.failure_timeout);
        }
        if let (TransferCommand::Start(_), Some(supervisor)) = (&command, &self.supervisor) {
            self.transfer_engine.set_lending_ranks(supervisor.list_ranks());
        }
        self.transfer_engine.send(command);
    }

    pub fn send_rank_command(&mut self, state: &JobState, command: RankCommand<Arc<Shard>>) {
        if let Some(supervisor) = &self.supervisor {
            return supervisor.send(command);
        }
        if self.early_commands.is_empty() {
            self.spawn_supervisor(state);
        }
        self.early_commands.push(command);
    }

    /// Call it after every poll of the node.
    pub fn set_lease(&mut self, deadline: Instant) {
        self.lease_deadline = deadline;
        self.supervisor.iter_mut().for_each(|it| it.renew_leases(self.lease_deadline));
    }

    /// Stops the ranks if the node stays cut off.
    pub fn set_cut_off(&mut self, is_cut_off: bool) {
        let Some(supervisor) = &mut self.supervisor else { return };
        if std::mem::replace(&mut self.is_cut_off, is_cut_off) != is_cut_off {
            supervisor.set_ranks_paused(is_cut_off);
        }
    }

    /// Call it after every poll of the node. Returns whether there are ranks, and all of them progress.
    pub fn watch_ranks(&mut self) -> bool {
        let Some(supervisor) = &mut self.supervisor else { return false };
        // A slowdown shows before the next round of speed probes would be due.
        let window = self.config.job.get_speed_probe_interval().map(|interval| interval / 2);
        let is_steady = window.is_some_and(|window| supervisor.has_steady_ranks(window));
        if std::mem::replace(&mut self.has_steady_ranks, is_steady) != is_steady {
            self.inbox.deliver_input(Received::Input(Input::RanksSteady(is_steady)));
        }
        supervisor.watch_progress()
    }

    pub fn get_supervisor(&self) -> Option<&Supervisor> {
        self.supervisor.as_ref()
    }

    /// Passes on everything that arrived while `supervisor` was starting.
    pub fn install_supervisor(&mut self, mut supervisor: Supervisor) {
        supervisor.renew_leases(self.lease_deadline);
        self.early_commands.drain(..).for_each(|command| supervisor.send(command));
        self.early_connections.drain(..).for_each(|accepted| supervisor.accept(accepted));
        self.supervisor = Some(supervisor);
    }

    /// Takes a connection for a rank or for the supervisor.
    pub fn accept_worker_connection(&mut self, accepted: Accepted) {
        match &self.supervisor {
            Some(supervisor) => supervisor.accept(accepted),
            None if self.early_connections.len() < MAX_EARLY_CONNECTION_COUNT => {
                self.early_connections.push(accepted)
            }
            None => {}
        }
    }

    /// Kills the ranks and waits for them.
    pub fn stop_ranks(&mut self, has_succeeded: bool) {
        if let Some(supervisor) = self.supervisor.take() {
            supervisor.shut_down(has_succeeded);
        }
    }

    /// Opens the files that the ranks run at the first saved epoch, before the user replaces any, and
    /// stores the replaced ones for new members whenever a node has joined or left.
    pub fn hold_code_files(&mut self, state: &JobState) {
        if state.saved.is_some_and(|saved| !saved.is_final)
            && state.members.keys().ne(&self.code_file_holders)
        {
            self.code_file_holders = state.members.keys().copied().collect();
            let (directory, job) = (self.config.output_directory.clone(), state.job);
            run_with_niceness(compute_data_plane_niceness(&self.config.resources), move || {
                respare_supervisor::hold_code_files(&directory, job);
            });
        }
    }

    /// On a spare or a parity node, touches the memory of its next shard ahead of time.
    pub fn reserve_buffers(&mut self, state: &JobState) {
        let member = state.members.get(&self.dialer.get_local_peer().incarnation);
        let Some((saved, member)) = state.saved.filter(|saved| !saved.is_final).zip(member) else {
            return;
        };
        let key = Some((saved.epoch, member.role));
        let is_idle = state.open.is_none()
            && state.recovery.is_none()
            && !state.has_handover()
            && state.stripes.iter().all(|stripe| stripe.repair.is_none());
        // The buffers of superseded pieces already have the lengths of the next ones.
        let stripe = state.get_stripe_of(member.peer.incarnation);
        if !matches!(member.role, Role::Spare | Role::Parity)
            || stripe.is_some_and(|stripe| stripe.pieces.is_some())
            || self.reserved_for == key
            || !is_idle
        {
            return;
        }
        self.reserved_for = key;
        let buffer_bytes = saved.statistics.max_part_bytes.max(SEGMENT_BYTES as u64);
        let total_bytes = saved.statistics.max_node_state_bytes;
        let is_parity = member.role == Role::Parity;
        // Each buffer takes a descriptor.
        let buffers_per_rank = if is_parity { 1 } else { MAX_FILE_DESCRIPTORS_PER_RANK as u64 };
        let max_buffer_count = buffers_per_rank * u64::from(self.config.job.layout.ranks_per_node);
        // The total includes short parts, such as the region tables of ranks with restart files.
        let long_part_bytes = total_bytes.saturating_sub(buffer_bytes / MIN_REMAINDER_DIVISOR);
        let buffer_count = long_part_bytes.div_ceil(buffer_bytes).min(max_buffer_count);
        // Parity needs no buffer per part, and ranks of unequal sizes would inflate its reservation.
        let mean_bytes = total_bytes / buffer_count.max(1);
        let buffer_bytes = match is_parity {
            true => {
                buffer_bytes.clamp(mean_bytes, mean_bytes + mean_bytes / 64 + SEGMENT_BYTES as u64)
            }
            false => buffer_bytes,
        };
        let pool = self.pool.clone();
        // Without a reservation the buffers are allocated when they are needed.
        run_with_niceness(get_background_niceness(&self.config.resources), move || {
            respare_shard::wait_for_superseded_shards();
            pool.trim(buffer_count as usize);
            // The buffers of a superseded parity shard can have any lengths.
            match is_parity && pool.get_idle_bytes() > 0 {
                true => pool.reserve_spread(total_bytes as usize),
                false => pool.reserve(buffer_count as usize, buffer_bytes as usize),
            }
        });
    }

    /// Starts the supervisor on another thread, because that touches the shared file system.
    fn spawn_supervisor(&self, state: &JobState) {
        let config = self.config;
        let reporter = Arc::clone(&config.reporter);
        let supervisor_niceness = get_background_niceness(&config.resources);
        let mut mpi = config.mpi.clone();
        mpi.processor_variables.clone_from(&state.config.processor_variables);
        mpi.rank_localities.clone_from(&state.config.rank_localities);
        let supervisor_config = SupervisorConfig {
            layout: config.job.layout,
            job: state.job,
            node: state
                .members
                .get(&self.dialer.get_local_peer().incarnation)
                .map(|member| member.node)
                .unwrap_or_default(),
            program: config.program.clone(),
            arguments: config.arguments.clone(),
            output_directory: config.output_directory.clone(),
            launch_directory: config.launch_directory.clone(),
            unprotected_directories: config.unprotected_directories.clone(),
            ram_directory: config.ram_directory.clone(),
            mpi,
            failure_timeout: config.job.failure_timeout,
            step_timeout: config.step_timeout,
            unrecoverable_timeout: config.job.unrecoverable_timeout,
            memory_budget_bytes: config.resources.memory_budget_bytes,
            shares_pages: config.resources.shares_pages,
            has_memory_kill: Default::default(),
            checkpoint_mode: config.job.checkpoint_mode,
            snapshot: config.snapshot,
            is_single_stepping: false,
            rank_niceness: config.resources.rank_niceness - supervisor_niceness,
            is_oversubscribed: config.resources.is_oversubscribed,
            copy_thread_count: config.resources.copy_thread_count,
            open_file_limit: config.resources.open_file_limit,
            configure_rank: config.configure_rank.clone(),
            stdout_sink: Arc::new(move |update| {
                reporter.report_stdout(update);
                Ok(())
            }),
            stderr_sink: Arc::new(|line| queue_text((line + "\n").into_bytes())),
        };
        let (inbox, pool, dialer) = (self.inbox.clone(), self.pool.clone(), self.dialer.clone());
        let (event_inbox, mount_probe) = (inbox.clone(), self.mount_probe.clone());
        let start_probe = mount_probe.clone();
        let memory_kills = Mutex::new(MemoryKillMonitor::new(&supervisor_config.has_memory_kill));
        let on_event = move |mut event| {
            if let Some(shortage) =
                memory_kills.lock().expect("no holder panics").record_event(&mut event)
            {
                event_inbox.deliver_input(Received::Input(Input::Rank(RankEvent::MemoryExceeded(
                    shortage,
                ))));
            }
            match &event {
                RankEvent::RankFailed { failure, .. } if failure.kind.is_kill() => {}
                RankEvent::RankFailed { failure, .. }
                    if failure.kind == RankFailureKind::OutputFailed =>
                {
                    mount_probe.suspect_full_disk();
                    mount_probe.probe_before_error()
                }
                RankEvent::RankFailed { .. } | RankEvent::Fatal(_) => {
                    mount_probe.probe_before_error()
                }
                _ => {}
            }
            event_inbox.deliver_input(match event {
                RankEvent::Published { epoch } => Received::Published(epoch),
                event => Received::Input(Input::Rank(event)),
            })
        };
        run_with_niceness(supervisor_niceness, move || {
            let on_event = Arc::new(on_event);
            inbox.deliver_input(Received::Supervisor(start_probe.repeat_during_outage(|| {
                let (config, on_event) = (supervisor_config.clone(), on_event.clone());
                Supervisor::spawn(config, pool.clone(), dialer.clone(), move |it| on_event(it))
            })));
        });
    }
}

impl Drop for Components<'_> {
    fn drop(&mut self) {
        self.stop_ranks(false);
        self.pool.trim(0);
    }
}
