//! The event loop of one incarnation: feeds the state machine and executes its actions.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use respare_net::frame::{read_frame, write_frame};
use respare_net::{Dialer, Endpoint, Service};
use respare_protocol::state::Phase;
use respare_protocol::{
    Action, Input, JobState, Node, NodeConfig, Request, SpeedProbe, Termination,
};
use respare_shard::{Shard, run_in_background};
use respare_supervisor::Supervisor;
use respare_transfer::JobClock;
use respare_types::event::{Event, EventRecord, OutageCause};
use respare_types::interval::compute_background_cost;
use respare_types::ranks::RankEvent;
use respare_types::signal::{JobSignal, SIGTERM};
use respare_types::{Epoch, JobId, LaunchId, NodeId};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::addresses::AddressRecorder;
use crate::admin::{AdminRequest, AdminResponse};
use crate::claim::Claimant;
use crate::completion::{FinalPublication, record_final_publication};
use crate::components::Components;
use crate::config::AgentConfig;
use crate::control::{ControlNetwork, Destination};
use crate::earlier_job::{VoterRecorder, get_voters_path};
use crate::ending::{commit_saved_plans, finish_output};
use crate::event_queue::EventQueue;
use crate::inbox::{Inbox, Received};
use crate::inspection::serve_inspection;
use crate::link_probe::serve_link_probe;
use crate::local_peers::LocalPeers;
use crate::loss_probe::serve_loss_probe;
use crate::mount_probe::find_hung_mount;
use crate::outcome_notice::OutcomeNotices;
use crate::ports::{DisturbedStart, ProbePlan, probe_ports, watch_ports};
use crate::scrub::Scrubber;
use crate::signal_clock::{follow_job_time, serve_job_time};
use crate::signals::{
    MAX_IDLE_TIME, SignalReceiver, StallDetector, USER_SIGNALS, create_job_signal,
    list_termination_signals, wait_for_interruption,
};
use crate::speed_probe::{SpeedProber, serve_exchange};
use crate::timers::{Alarm, Timers};
use crate::waiting::WaitMonitor;

/// The inputs handled between two polls of the state machine.
const MAX_BATCH_SIZE: usize = 4096;
/// The time that the last messages of a fenced leader get to leave.
const FLUSH_DELAY: Duration = Duration::from_millis(5);
/// In failure timeouts: how long a worker that has received SIGTERM waits for its drain. The default
/// is below the 30 s after which Slurm sends SIGKILL.
const DRAIN_TIMEOUT_FACTOR: u32 = 10;
/// In failure timeouts: how long a signal with `needs_quorum` waits for the log. It covers an election.
const SIGNAL_QUORUM_FACTOR: u32 = 4;

pub(crate) enum Exit {
    Terminated(Termination),
    Interrupted(i32),
}

/// What an agent remembers across incarnations.
pub(crate) struct History {
    node: Option<NodeId>,
    launch: Option<LaunchId>,
    /// Whether this agent's launch has yet to take the job over.
    is_incoming: bool,
    /// The index of this agent's launch, once it has seen that a later one has the job.
    pub retired_launch_index: Option<usize>,
    pub claimant: Claimant,
    pub job: Option<JobId>,
    pub known_addresses: Vec<SocketAddr>,
    /// An ended job whose output directory this voter must finish if the leader does not.
    pub supervised_job: Option<JobId>,
    /// Why this agent could not finish the output.
    pub finishing_error: Option<String>,
    /// Whether this node is worker 0, which applies the changes of all workers to the output.
    pub is_publisher: bool,
    /// The last one that this agent knows of.
    pub saved_epoch: Option<Epoch>,
    /// The last one whose start this agent has seen.
    pub started_epoch: Epoch,
    pub final_publication: Option<FinalPublication>,
    /// The signals that this agent has received and the log lacks.
    signals: Vec<JobSignal>,
    stall_detector: StallDetector,
    /// Whether the agent has received SIGTERM.
    is_terminating: bool,
    wait_monitor: WaitMonitor,
    pub outcome_notices: OutcomeNotices,
}

impl History {
    pub fn new(config: &AgentConfig) -> io::Result<Self> {
        Ok(Self {
            claimant: Claimant::new(config)?,
            node: config.node,
            launch: config.take_over.map(|(_, launch)| launch),
            is_incoming: config.take_over.is_some(),
            retired_launch_index: None,
            job: None,
            known_addresses: config.known_addresses.clone(),
            supervised_job: None,
            finishing_error: None,
            is_publisher: false,
            saved_epoch: None,
            started_epoch: Epoch::default(),
            final_publication: None,
            signals: Vec::new(),
            stall_detector: StallDetector::default(),
            is_terminating: false,
            wait_monitor: WaitMonitor::new(),
            outcome_notices: OutcomeNotices::default(),
        })
    }
}

struct EventLoop<'a> {
    config: &'a AgentConfig,
    history: &'a mut History,
    dialer: Dialer,
    inbox: Inbox,
    node: Node<Arc<Shard>>,
    started_at: Instant,
    /// When the last terminating signal has arrived.
    signal_time: Instant,
    /// When `observe_signal_obstacles` last found one.
    obstacle_time: Option<Instant>,
    control: ControlNetwork,
    components: Components<'a>,
    events: EventQueue,
    scrubber: Scrubber,
    /// Present if the ranks of this host have a lower priority.
    local_peers: Option<LocalPeers>,
    speed_prober: SpeedProber,
    /// Why this leader has left the end of the output to the other voters.
    mount_fault: Option<String>,
    disturbed_start: DisturbedStart,
    observed_index: u64,
    /// Present on the leader of a running job.
    address_recorder: Option<AddressRecorder>,
    voter_recorder: Option<VoterRecorder>,
    clock_reference: watch::Sender<Option<SocketAddr>>,
}

pub(crate) async fn run_incarnation(
    config: &AgentConfig,
    endpoint: Endpoint,
    history: &mut History,
    signal_receiver: &mut Option<SignalReceiver>,
) -> io::Result<Exit> {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let (inbox, dialer) = (Inbox(sender), endpoint.get_dialer());
    let (timers, alarm) = (Timers::new(config.job.failure_timeout), Alarm::new()?);
    let is_undisturbed = watch::Sender::new(false);
    // Agents on loopback share their host, whose interfaces their ranks do not need.
    if !config.address.ip().is_loopback() {
        tokio::spawn(watch_ports(inbox.clone(), timers.clone(), is_undisturbed.subscribe()));
        tokio::spawn(probe_ports(
            inbox.clone(),
            dialer.clone(),
            config.job.failure_timeout,
            timers.clone(),
        ));
    }
    let connection_inbox = inbox.clone();
    tokio::spawn(
        endpoint
            .serve(move |accepted| connection_inbox.deliver_input(Received::Connection(accepted))),
    );
    let interruption_inbox = inbox.clone();
    tokio::spawn(async move {
        wait_for_interruption().await;
        interruption_inbox.deliver_input(Received::Interruption)
    });
    let signal_receiver = match signal_receiver {
        Some(receiver) => receiver,
        None => {
            let forwarded_signals = config.forwarded_signals.iter().copied();
            signal_receiver
                .insert(SignalReceiver::new(list_termination_signals().chain(forwarded_signals))?)
        }
    };

    let directory_check = respare_publisher::check_output_directory(
        &config.output_directory,
        config.allow_continuation,
    );
    let node = Node::new(NodeConfig {
        job: config.job.clone(),
        fingerprint: config.fingerprint.clone(),
        peer: dialer.get_local_peer(),
        node: history.node,
        host_name: rustix::system::uname().nodename().to_string_lossy().into_owned(),
        domain: config.failure_domain.clone(),
        seeds: config.seeds.clone(),
        known_addresses: history.known_addresses.clone(),
        previous_job: history.job.or(config.take_over.map(|(job, _)| job)),
        launch: history.launch,
        bootstrap_error: directory_check.err().map(|error| error.to_string()),
        memory_budget_bytes: config.resources.memory_budget_bytes,
        stop_signal: config.stop_signal,
        spare_timeout: config.spare_provider.as_ref().map(|provider| provider.get_timeout()),
        needs_exclusive_lease: !config.unprotected_directories.is_empty(),
        cpu_cost_factor: compute_background_cost(
            Duration::from_secs(1),
            config.resources.cpu_share,
        )
        .as_secs_f64(),
    });
    let (clock_reference, reference) = watch::channel(None);
    tokio::spawn(follow_job_time(dialer.clone(), reference));
    let own = dialer.get_local_peer().incarnation;
    let local_peers = (config.resources.rank_niceness > 0)
        .then(|| LocalPeers::bind(own, config.job.failure_timeout / 8))
        .transpose()?;
    let exit_check = history.claimant.create_exit_check(dialer.get_local_peer().address);
    let control = ControlNetwork::new(
        dialer.clone(),
        inbox.clone(),
        config.job.failure_timeout,
        timers.clone(),
        exit_check,
    );
    let mut event_loop = EventLoop {
        config,
        history,
        node,
        started_at: Instant::now(),
        signal_time: Instant::now(),
        obstacle_time: None,
        control,
        components: Components::spawn(config, dialer.clone(), inbox.clone(), timers.clone())?,
        events: EventQueue::spawn(Arc::clone(&config.reporter), config.job.failure_timeout)?,
        scrubber: Scrubber::new(config.scrub_interval),
        local_peers,
        speed_prober: SpeedProber::default(),
        mount_fault: None,
        disturbed_start: DisturbedStart::default(),
        observed_index: 0,
        address_recorder: None,
        voter_recorder: None,
        clock_reference,
        dialer,
        inbox,
    };
    if event_loop.history.is_terminating {
        return Ok(Exit::Interrupted(SIGTERM));
    }
    if let Some(signal) = event_loop.history.signals.iter().find(|signal| signal.needs_quorum) {
        return Ok(Exit::Interrupted(signal.number));
    }
    let mut batch = Vec::new();
    loop {
        let termination = event_loop.execute_actions()?;
        // Messages leave only when this task yields.
        event_loop.events.flush_events();
        if let Some(termination) = termination {
            event_loop.leave_job(&termination).await;
            if let Some(fault) = event_loop.mount_fault.take() {
                return Ok(Exit::Terminated(Termination::Faulty(fault)));
            }
            if termination == Termination::Drained && event_loop.history.is_terminating {
                return Ok(Exit::Interrupted(SIGTERM));
            }
            return Ok(Exit::Terminated(termination));
        }
        let value = event_loop.components.watch_ranks() && event_loop.node.is_idle();
        is_undisturbed.send_if_modified(|it| std::mem::replace(it, value) != value);
        let poll_interval = event_loop.node.get_poll_interval().min(MAX_IDLE_TIME);
        timers.expire_timers(poll_interval);
        tokio::select! {
            _ = receiver.recv_many(&mut batch, MAX_BATCH_SIZE) => {}
            result = alarm.wait_for_delay(poll_interval) => result?,
            number = signal_receiver.receive_signal() => batch.push(Received::Signal(number)),
        }
        event_loop.history.stall_detector.record_activity();
        for received in batch.drain(..) {
            if let Some(exit) = event_loop.handle_received(received)? {
                return Ok(exit);
            }
        }
    }
}

async fn serve_admin(stream: std::net::TcpStream, inbox: Inbox) -> io::Result<()> {
    let mut stream = TcpStream::from_std(stream)?;
    let (sender, response) = oneshot::channel();
    inbox.deliver_input(Received::Admin(read_frame(&mut stream).await?, sender));
    write_frame(&mut stream, &response.await.map_err(io::Error::other)?).await
}

impl EventLoop<'_> {
    fn handle_received(&mut self, received: Received) -> io::Result<Option<Exit>> {
        let mut input = None;
        if let (Received::Signal(number), Some(supervisor)) =
            (&received, self.components.get_supervisor())
        {
            supervisor.report_agent_signal(*number);
        }
        match received {
            Received::Input(received) => {
                if let Input::PortsLost(ports) = &received {
                    self.disturbed_start.has_lost_port = !ports.is_empty();
                    self.disturbed_start.observe_state(self.node.get_state());
                }
                input = Some(received)
            }
            Received::Connection(accepted) => match accepted.service {
                Service::Control => self.control.accept_connection(accepted)?,
                Service::Transfer => self.components.transfer_engine.accept(accepted),
                Service::Rank { .. } | Service::Worker { .. } => {
                    self.components.accept_worker_connection(accepted)
                }
                Service::SpeedProbe => {
                    let deadline = self.config.job.unrecoverable_timeout;
                    tokio::spawn(timeout(deadline, serve_exchange(accepted.stream)));
                }
                Service::LinkProbe => {
                    let deadline = self.config.job.slow_node_timeout.unwrap_or_default();
                    tokio::spawn(timeout(deadline, serve_link_probe(accepted.stream)));
                }
                Service::LossProbe => {
                    let deadline = 2 * self.config.job.failure_timeout;
                    tokio::spawn(timeout(deadline, serve_loss_probe(accepted.stream)));
                }
                Service::SignalClock => _ = tokio::spawn(serve_job_time(accepted.stream)),
                Service::Clock => {
                    let deadline = self.config.job.failure_timeout;
                    tokio::spawn(timeout(deadline, JobClock::serve_time(accepted.stream)));
                }
                Service::Inspection => {
                    let deadline = self.config.job.unrecoverable_timeout;
                    tokio::spawn(timeout(deadline, serve_inspection(accepted.stream)));
                }
                Service::Admin => {
                    let deadline = self.config.job.unrecoverable_timeout;
                    tokio::spawn(timeout(
                        deadline,
                        serve_admin(accepted.stream, self.inbox.clone()),
                    ));
                }
            },
            Received::Supervisor(Ok(supervisor)) => self.components.install_supervisor(supervisor),
            Received::Supervisor(Err(error)) => {
                let fault = format!("cannot start the supervisor of the ranks: {error}");
                input = Some(Input::Rank(RankEvent::NodeFault(fault)));
            }
            Received::Published(epoch) => {
                let own = self.dialer.get_local_peer().incarnation;
                let state = self.node.get_state().filter(|state| state.is_finished());
                let state = state.filter(|state| state.get_saved_epoch() == Some(epoch));
                match state.and_then(|state| Some((state.job, state.get_worker_index(own)?))) {
                    Some((job, index)) => {
                        record_final_publication(self.config, self.inbox.clone(), job, index, epoch)
                    }
                    None => input = Some(Input::Rank(RankEvent::Published { epoch })),
                }
            }
            Received::DamagedShard(damaged) => {
                let held =
                    self.node.get_saved_shards().find(|(.., shard)| Arc::ptr_eq(shard, &damaged));
                input =
                    held.map(|(epoch, shard_index, _)| Input::ShardCorrupt { epoch, shard_index });
            }
            Received::Admin(request, responder) => {
                let state = self.node.get_state();
                input = match request {
                    AdminRequest::Status | AdminRequest::Program => None,
                    AdminRequest::Checkpoint => Some(Input::Rank(RankEvent::EpochRequested)),
                    AdminRequest::Stop => Some(Input::Request(Request::Stop)),
                    AdminRequest::Signal(signal) => Some(Input::Request(Request::Signal(signal))),
                    AdminRequest::CancelLaunch(launch) => {
                        Some(Input::Request(Request::CancelLaunch(launch)))
                    }
                    AdminRequest::Drain(node) => {
                        let member = state.and_then(|state| state.find_node(node));
                        member.map(|member| Input::Request(Request::Drain(member.peer.incarnation)))
                    }
                };
                let wait = self.history.wait_monitor.find_wait(self.config, &self.node);
                let leader = self.node.get_leader();
                let mut response = AdminResponse {
                    state: state.cloned(),
                    leader,
                    wait,
                    published: self.node.get_published_epoch(),
                    program: Vec::new(),
                };
                match state
                    .filter(|state| request == AdminRequest::Program && state.saved.is_some())
                {
                    Some(state) => {
                        let (directory, job) = (self.config.output_directory.clone(), state.job);
                        response.program.clone_from(&self.config.program_description);
                        run_in_background(move || {
                            respare_supervisor::hold_code_files(&directory, job);
                            _ = responder.send(response);
                        });
                    }
                    // The operator's command may have timed out.
                    None => _ = responder.send(response),
                }
            }
            Received::PortRestored => {
                if let Some(supervisor) = self.components.get_supervisor() {
                    supervisor.report_network_outage();
                    let own = self.dialer.get_local_peer().incarnation;
                    input = self.disturbed_start.find_failure(self.node.get_state(), own);
                }
            }
            Received::ProbePlanRequest(responder) => _ = responder.send(self.plan_port_probe()),
            // The cancellation of a take-over must not reach the job, whose votes this node can hold.
            Received::Interruption if self.history.is_incoming && self.is_running() => {
                self.begin_termination()
            }
            Received::Signal(number)
                if self.history.is_incoming
                    && self.is_running()
                    && !USER_SIGNALS.contains(&number)
                    && number != libc::SIGURG =>
            {
                self.begin_termination()
            }
            Received::Interruption => return Ok(Some(Exit::Interrupted(libc::SIGINT))),
            Received::Signal(number) if self.is_signal_forwarded(number) => {
                let max_delay = self.history.stall_detector.measure_max_delay();
                let needs_quorum = !USER_SIGNALS.contains(&number) && number != libc::SIGURG;
                let signal =
                    JobSignal { needs_quorum, ..create_job_signal(number, true, max_delay) };
                self.history.signals.push(signal);
                if needs_quorum {
                    self.signal_time = Instant::now();
                    self.schedule_input(
                        SIGNAL_QUORUM_FACTOR,
                        Received::SignalQuorumTimeout(signal),
                    );
                }
            }
            Received::SignalQuorumTimeout(signal)
                if self.history.signals.contains(&signal) && self.is_signal_undecided() =>
            {
                self.schedule_input(1, received)
            }
            Received::SignalQuorumTimeout(signal) => {
                return Ok(self
                    .history
                    .signals
                    .contains(&signal)
                    .then_some(Exit::Interrupted(signal.number)));
            }
            // Under `mpiexec`, the process group of a rank does not include its launcher.
            Received::Signal(SIGTERM) if respare_supervisor::is_termination_from_rank() => {}
            // Slurm sends it twice at a time limit, and again at the end of a grace time.
            Received::Signal(SIGTERM) if self.is_running() || self.history.is_terminating => {
                self.begin_termination()
            }
            Received::Signal(number) => return Ok(Some(Exit::Interrupted(number))),
            Received::TerminationTimeout { may_drain: true } if self.history.is_incoming => {
                self.schedule_input(
                    DRAIN_TIMEOUT_FACTOR,
                    Received::TerminationTimeout { may_drain: false },
                );
            }
            // Unless the whole job has got the signal, it is this node that shuts down.
            Received::TerminationTimeout { .. }
                if self.node.get_state().is_some_and(|state| state.has_signal_number(SIGTERM)) => {}
            Received::TerminationTimeout { may_drain: true } if self.is_signal_undecided() => {
                self.schedule_input(1, received)
            }
            Received::TerminationTimeout { may_drain: true } if self.can_hand_over_ranks() => {
                let own = self.dialer.get_local_peer().incarnation;
                input = Some(Input::Request(Request::Drain(own)));
                self.schedule_input(
                    DRAIN_TIMEOUT_FACTOR,
                    Received::TerminationTimeout { may_drain: false },
                );
            }
            Received::TerminationTimeout { .. } => return Ok(Some(Exit::Interrupted(SIGTERM))),
        }
        input
            .into_iter()
            .for_each(|input| self.node.handle_input(self.started_at.elapsed(), input));
        Ok(None)
    }

    fn plan_port_probe(&self) -> Option<ProbePlan> {
        let (state, own) = (self.node.get_state()?, self.dialer.get_local_peer());
        let is_worker = state.get_worker_index(own.incarnation).is_some();
        let peers = state.members.values().map(|member| member.peer).filter(|&peer| peer != own);
        let is_stalled = self.node.has_stalled_ranks();
        let is_undisturbed = is_worker && !is_stalled && state.outage.is_none();
        let epoch = state.get_saved_epoch().filter(|_| is_undisturbed && state.recovery.is_none());
        self.is_running().then(|| ProbePlan {
            is_worker,
            is_progressing: is_undisturbed && state.counters.crash_count == 0,
            has_outage: state.get_outage_cause() == Some(OutageCause::Network),
            computing_position: epoch.map(|epoch| (state.generation, epoch)),
            stall: is_stalled.then_some((state.generation, state.recovery.is_some())),
            other_members: peers.collect(),
        })
    }

    fn is_signal_forwarded(&self, number: i32) -> bool {
        let has_started = self.history.job.is_some();
        USER_SIGNALS.contains(&number)
            || has_started && number != SIGTERM && self.config.forwarded_signals.contains(&number)
    }

    fn begin_termination(&mut self) {
        if !std::mem::replace(&mut self.history.is_terminating, true) {
            self.node.handle_input(self.started_at.elapsed(), Input::Request(Request::Terminate));
            self.signal_time = Instant::now();
            self.schedule_input(1, Received::TerminationTimeout { may_drain: true });
        }
    }

    /// Notes whether the coordinator could not log a signal now, or this node's exit could lose a stripe.
    fn observe_signal_obstacles(&mut self) {
        let own = self.dialer.get_local_peer().incarnation;
        let is_blocked = |state: &JobState| {
            let stripe =
                state.members.get(&own).and_then(|it| state.stripes.get(it.stripe? as usize));
            state.get_outage_cause() == Some(OutageCause::UnreachableNodes)
                || stripe.is_some_and(|stripe| stripe.repair.is_some())
        };
        if !self.node.has_live_leader()
            || self.node.list_suspects().next().is_some()
            || self.node.get_state().is_some_and(is_blocked)
        {
            self.obstacle_time = Some(Instant::now());
        }
    }

    /// Returns whether a terminating signal that the log lacks can still turn out to be the whole job's.
    fn is_signal_undecided(&self) -> bool {
        let job = &self.config.job;
        self.is_running()
            && self.obstacle_time.is_some_and(|time| time.elapsed() < job.failure_timeout)
            && self.signal_time.elapsed() < job.get_termination_timeout()
    }

    /// Call it before each poll, so that no report shows the ranks' exit without its cause.
    fn report_direct_termination(&mut self) {
        if self.components.get_supervisor().is_some_and(Supervisor::has_direct_termination) {
            self.begin_termination();
            let input = Input::Request(Request::ConfirmTermination);
            self.node.handle_input(self.started_at.elapsed(), input);
        }
    }

    fn schedule_input(&self, failure_timeout_count: u32, input: Received) {
        let delay = failure_timeout_count * self.config.job.failure_timeout;
        let inbox = self.inbox.clone();
        tokio::spawn(async move {
            sleep(delay).await;
            inbox.deliver_input(input);
        });
    }

    /// Returns whether a spare can continue this worker's ranks from a new epoch.
    fn can_hand_over_ranks(&self) -> bool {
        let own = self.dialer.get_local_peer().incarnation;
        self.components
            .get_supervisor()
            .is_some_and(|supervisor| !supervisor.has_direct_termination())
            && self.node.get_state().is_some_and(|state| {
                state.get_worker_index(own).is_some()
                    && state.get_available_spares().next().is_some()
            })
    }

    fn is_running(&self) -> bool {
        self.node.get_state().is_some_and(|state| state.phase == Phase::Running)
    }

    /// Repeats the request for each signal until the log has it. Only a member relays requests.
    fn relay_signals(&mut self) {
        let state = self.node.get_state();
        self.history.signals.retain(|signal| state.is_none_or(|state| !state.has_signal(signal)));
        for &signal in &self.history.signals {
            let input = Input::Request(Request::Signal(signal));
            self.node.handle_input(self.started_at.elapsed(), input);
        }
    }

    fn report_running_suspects(&mut self) {
        let Some(peers) = &mut self.local_peers else { return };
        for suspect in peers.list_running(self.node.list_suspects()) {
            self.node.handle_input(self.started_at.elapsed(), Input::PeerRunning(suspect));
        }
    }

    fn execute_actions(&mut self) -> io::Result<Option<Termination>> {
        self.relay_signals();
        self.report_direct_termination();
        self.report_running_suspects();
        let actions = self.node.poll_actions(self.started_at.elapsed());
        self.observe_state();
        self.observe_signal_obstacles();
        self.components.set_lease(self.started_at + self.node.get_rank_deadline());
        self.components.set_cut_off(self.node.is_cut_off());
        for action in actions {
            match action {
                Action::Send { peer, message } => {
                    self.control.send_message(Destination::Peer(peer), message)?
                }
                Action::SendToAddress { address, message } => {
                    self.control.send_message(Destination::Address(address), message)?
                }
                Action::ClaimOutput(job) => self.claim_output(job),
                Action::Rank(command) => {
                    let state = self.node.get_state().expect("only a member commands ranks");
                    self.components.send_rank_command(state, command);
                }
                Action::Transfer(command) => {
                    let state = self.node.get_state().expect("only a member has transfers");
                    self.components.send_transfer_command(state, command);
                }
                Action::RequestSpare { job, request } => self.request_spare(job, request),
                Action::CheckMount(epoch) => self.components.mount_probe.check_mount(epoch),
                Action::MeasureSpeed(probe) => self.measure_speed(probe),
                Action::Emit { event, sequence } => {
                    // On an oversubscribed host, the job's own ranks make each other wait.
                    if let Event::RankStarted { rank, pid, .. } = event
                        && !self.config.resources.is_oversubscribed
                    {
                        self.speed_prober.rank_pids.insert(rank, pid);
                    }
                    self.events.push_event(EventRecord::create_now(event, sequence))
                }
                Action::Terminate(termination) => return Ok(Some(termination)),
            }
        }
        self.scrubber.poll_shards(&self.node, &self.inbox);
        Ok(self.history.wait_monitor.poll_wait(self.config, &self.node).map(Termination::GaveUp))
    }

    /// Follows the job state in what the state machine leaves to the agent.
    fn observe_state(&mut self) {
        let Some(state) = self.node.get_state().filter(|state| state.index != self.observed_index)
        else {
            return;
        };
        self.observed_index = state.index;
        self.dialer.set_job(state.job);
        // An entry during an encoding, such as a drain or a signal, can need the next epoch soon.
        self.components.transfer_engine.set_lending_ranks(Vec::new());
        self.components.reserve_buffers(state);
        self.components.hold_code_files(state);
        let own = self.dialer.get_local_peer().incarnation;
        self.components.restore_check.observe_state(state, own, &self.inbox);
        self.history.claimant.observe_state(state, self.dialer.get_local_peer().incarnation);
        self.components.mount_probe.observe_state(state, self.dialer.get_local_peer().incarnation);
        self.disturbed_start.observe_state(Some(state));
        let is_shared = state.phase == Phase::Running && state.output_token.is_some();
        self.components.mount_probe.set_target(
            is_shared.then(|| (self.config.output_directory.clone(), state.job)),
            state.voters.contains(&self.dialer.get_local_peer().incarnation)
                || state.outage.is_some(),
        );
        if !state.is_established() {
            return;
        }
        if let Some(member) = state.members.get(&self.dialer.get_local_peer().incarnation) {
            self.history.launch = Some(member.launch);
            // The report ends the previous launch, whose voters are needed until their release.
            if member.launch == state.launch
                && state.outgoing_voters.is_empty()
                && std::mem::take(&mut self.history.is_incoming)
            {
                let (job, launch_index) = (state.job, state.retired_launches.len());
                let reporter = Arc::clone(&self.config.reporter);
                run_in_background(move || reporter.report_take_over(job, launch_index));
            }
        }
        self.history.retired_launch_index =
            state.retired_launches.iter().position(|&launch| Some(launch) == self.history.launch);
        self.clock_reference.send_replace(self.node.get_leader().map(|leader| leader.address));
        // This precedes the command to publish the final epoch.
        state
            .get_final_outcome()
            .inspect(|outcome| self.config.reporter.report_final_outcome(outcome));
        self.history.saved_epoch = state.get_saved_epoch();
        self.history.started_epoch = state.counters.last_epoch;
        self.history.is_publisher =
            state.get_workers().next() == Some(self.dialer.get_local_peer().incarnation);
        let voter_addresses: Vec<_> = state.get_voter_peers().map(|voter| voter.address).collect();
        if !self.node.is_leader() || state.phase != Phase::Running {
            self.address_recorder = None;
        } else if self.address_recorder.as_ref().is_none_or(|it| *it.addresses != voter_addresses) {
            self.address_recorder = Some(AddressRecorder::spawn(self.config, &voter_addresses));
        }
        if state.phase == Phase::Running && state.output_token.is_none() {
            let path = get_voters_path(&self.config.output_directory, state.job);
            self.voter_recorder
                .get_or_insert_with(|| VoterRecorder::spawn(path))
                .record_voters(state);
            self.history.outcome_notices.record_members(self.config, state);
        }
        (self.history.job, self.history.known_addresses) = (Some(state.job), voter_addresses);
        if self.history.node.is_none()
            && let Some(member) = state.members.get(&self.dialer.get_local_peer().incarnation)
        {
            self.history.node = Some(member.node);
            let event = Event::NodeStarted {
                node: member.node,
                pid: std::process::id(),
                address: self.config.address,
            };
            self.events.push_event(EventRecord::create_now(event, None));
        }
    }

    fn request_spare(&self, job: JobId, request: u32) {
        let provider = self.config.spare_provider.clone().expect("only its node is a requester");
        let inbox = self.inbox.clone();
        run_in_background(move || {
            if let Err(reason) = provider.request_spare(job, request) {
                inbox.deliver_input(Received::Input(Input::SpareRequestFailed { request, reason }));
            }
        });
    }

    fn measure_speed(&self, probe: SpeedProbe) {
        let (id, inbox) = (probe.id, self.inbox.clone());
        let measurement = self.speed_prober.measure_speed(probe, self.dialer.clone());
        tokio::spawn(async move {
            if let Some(speed) = measurement.await {
                inbox.deliver_input(Received::Input(Input::SpeedMeasured(id, speed)));
            }
        });
    }

    fn claim_output(&self, job: JobId) {
        let (claimant, reporter) = (self.history.claimant.clone(), self.config.reporter.clone());
        let inbox = self.inbox.clone();
        let is_shared = self.node.get_state().is_some_and(|state| state.output_token.is_some());
        run_in_background(move || {
            let result = claimant.claim_directory(job, is_shared, || inbox.has_incarnation_ended());
            let result = result.inspect(|_| reporter.report_claim(job));
            inbox.deliver_input(Received::Input(Input::OutputClaimed(result)));
        });
    }

    async fn leave_job(&mut self, termination: &Termination) {
        let &Termination::Ended { ref outcome, is_leader } = termination else {
            self.history.final_publication = self.node.get_state().and_then(FinalPublication::find);
            if *termination == Termination::Fenced {
                tracing::warn!("this node was fenced; it rejoins as a spare");
            }
            return sleep(FLUSH_DELAY).await;
        };
        self.components.stop_ranks(outcome.has_complete_output());
        let Some(state) = self.node.get_state().filter(|state| state.is_established()) else {
            return sleep(FLUSH_DELAY).await;
        };
        respare_supervisor::remove_undo_log(state.job);
        if is_leader {
            self.wait_for_voters(state).await;
        }
        let (job, own) = (state.job, self.dialer.get_local_peer().incarnation);
        if is_leader || state.output_token.is_none() {
            self.mount_fault = state.output_token.and_then(|_| find_hung_mount(self.config, job));
            if self.mount_fault.is_some() {
                return;
            }
            commit_saved_plans(self.config, self.history);
            self.history.finishing_error = finish_output(self.config, job, outcome);
        } else if state.voters.contains(&own) {
            self.history.supervised_job = Some(job);
        }
    }

    /// Lets the other voters stop publishing before the staging directory is removed.
    async fn wait_for_voters(&self, state: &JobState) {
        let voters = state.get_voter_peers().filter(|&voter| voter != self.dialer.get_local_peer());
        // A voter that is paused or cut off never closes its connection.
        let _ =
            timeout(self.config.job.failure_timeout, self.control.wait_until_closed(voters)).await;
    }
}
