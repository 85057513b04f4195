//! The agent: feeds a node its inputs, executes its actions and restarts it.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use fastrand::Rng;
use respare_protocol::state::Phase;
use respare_protocol::{
    Action, Fingerprint, Input, JobState, MemberMessage, Message, Node, NodeConfig, Termination,
};
use respare_types::{Incarnation, JobId, NodeId, Peer};

use super::data_plane::Transfer;
use super::host_faults::HostFaults;
use super::network::Packet;
use super::services::Slowness;
use super::shard::ShardHandle;
use super::supervisor::Supervisor;
use crate::simulation::{AgentEvent, Event, Simulation};
use crate::{HostIndex, Load, Mark, Scenario, Time};

pub struct Host {
    pub agent: Option<Box<Agent>>,
    /// A host without power answers nothing; one with power refuses connections to a dead agent.
    pub is_powered: bool,
    pub paused_until: Time,
    /// The incarnations that crashed here.
    pub lost_senders: Vec<Incarnation>,
    pub slowness: Option<Slowness>,
    pub faults: HostFaults,
    /// Counted only if the scenario serializes its messages.
    pub load: Load,
    /// The job that owns this host's output directory. Host 0 has the shared directory.
    directory_owner: Option<JobId>,
    pub clock_rate: f64,
}

pub struct Agent {
    pub peer: Peer,
    pub node: Node<ShardHandle>,
    pub supervisor: Option<Box<Supervisor>>,
    pub transfer: Option<Transfer>,
    /// Whether the supervisor has stopped for good.
    pub is_faulty: bool,
    /// What happened while the host was paused.
    pub deferred_events: Vec<AgentEvent>,
    /// The time of the next periodic poll.
    pub poll_at: Time,
    config: NodeConfig,
    pub started_at: Time,
}

impl Host {
    pub fn new(scenario: &Scenario, random: &mut Rng) -> Self {
        Self {
            agent: None,
            is_powered: random.bool(),
            paused_until: 0,
            lost_senders: Vec::new(),
            slowness: None,
            faults: HostFaults::default(),
            load: Load::default(),
            directory_owner: None,
            clock_rate: 1.0 + scenario.max_clock_skew * (2.0 * random.f64() - 1.0),
        }
    }

    pub fn find_agent(&self, incarnation: Incarnation) -> Option<&Agent> {
        self.agent.as_deref().filter(|agent| agent.peer.incarnation == incarnation)
    }
}

/// The low 16 bits of a simulated incarnation are its host's index, and so is its port.
pub fn get_host_index(incarnation: Incarnation) -> HostIndex {
    (incarnation.0 & 0xffff) as HostIndex
}

pub fn get_address(scenario: &Scenario, host: HostIndex) -> SocketAddr {
    let offset = if scenario.has_host_addresses { host as u32 } else { 0 };
    (Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + offset), host as u16).into()
}

impl Simulation<'_> {
    fn get_directory_index(&self, host: HostIndex) -> HostIndex {
        if self.context.scenario.has_shared_file_system { 0 } else { host }
    }

    /// Starts an incarnation that holds nothing. `previous` is the configuration that a running
    /// agent passes on.
    pub fn start_agent(&mut self, host: HostIndex, previous: Option<NodeConfig>) {
        let (scenario, now) = (self.context.scenario, self.context.now);
        let incarnation = Incarnation(self.context.random.u64(1..1 << 32) << 16 | host as u64);
        let peer = Peer { incarnation, address: get_address(scenario, host) };
        let owner = self.hosts[self.get_directory_index(host)].directory_owner;
        let launch = self.find_launch(host);
        let joined = self.checker.get_committed_state().filter(|_| launch.is_some());
        let voters = joined.into_iter().flat_map(JobState::get_voter_peers);
        let mut config = previous.unwrap_or_else(|| NodeConfig {
            job: scenario.job.clone(),
            fingerprint: Fingerprint::default(),
            peer,
            node: scenario.has_node_numbers.then_some(NodeId(host as u32)),
            host_name: format!("host{host}"),
            domain: scenario.domain_count.map(|count| format!("domain-{}", host % count)),
            seeds: (0..scenario.seed_count).map(|seed| get_address(scenario, seed)).collect(),
            known_addresses: voters.map(|voter| voter.address).collect(),
            previous_job: joined.map(|state| state.job),
            launch,
            bootstrap_error: None,
            memory_budget_bytes: u64::MAX,
            stop_signal: None,
            spare_timeout: scenario.has_spare_command.then_some(scenario.get_spare_timeout()),
            needs_exclusive_lease: false,
            cpu_cost_factor: 0.1,
        });
        config.peer = peer;
        config.bootstrap_error = owner.map(|job| format!("job {job} owns the output directory"));
        self.context.print_trace(host, format_args!("starts as {incarnation:?}"));
        self.hosts[host].is_powered = true;
        self.hosts[host].agent = Some(Box::new(Agent {
            peer,
            node: Node::new(config.clone()),
            supervisor: None,
            transfer: None,
            is_faulty: false,
            deferred_events: Vec::new(),
            poll_at: now,
            config,
            started_at: now,
        }));
        self.agent_count += 1;
        self.context.schedule_event(now, Event::Agent(incarnation, AgentEvent::PollNode));
        self.scrub_shards(host);
        self.probe_host(host);
    }

    /// Ends the incarnation on `host`, with its ranks and shards.
    pub fn stop_agent(&mut self, host: HostIndex) -> Box<Agent> {
        let agent = self.hosts[host].agent.take().expect("the host runs an agent");
        self.agent_count -= 1;
        self.close_connections(agent.peer.incarnation);
        agent
    }

    pub fn resume_host(&mut self, host: HostIndex) {
        let Some(agent) = &mut self.hosts[host].agent else { return };
        let incarnation = agent.peer.incarnation;
        let mut events = std::mem::take(&mut agent.deferred_events);
        // The timer can fire before or after the queued inputs are read.
        if self.context.random.bool() {
            events.sort_by_key(|event| !matches!(event, AgentEvent::PollNode));
        }
        events.into_iter().for_each(|event| self.handle_agent_event(incarnation, event));
    }

    fn get_local_time(&mut self, host: HostIndex) -> Duration {
        let elapsed = self.context.now - self.get_agent(host).started_at;
        Duration::from_micros((elapsed as f64 * self.hosts[host].clock_rate) as u64)
    }

    /// Passes `input` to the node, and polls it now or after further inputs.
    pub fn pass_input(&mut self, host: HostIndex, input: Input<ShardHandle>) {
        if !matches!(input, Input::Message { .. } | Input::AddressFailed { .. }) {
            self.context.print_trace(host, format_args!("<- {input:?}"));
        }
        self.record_rare_input(host, &input);
        let time = self.get_local_time(host);
        self.get_agent(host).node.handle_input(time, input);
        if self.context.random.u32(..8) != 0 {
            return self.poll_node(host);
        }
        let poll_at = self.context.choose_arrival_time();
        self.schedule_poll(host, poll_at);
    }

    fn record_rare_input(&mut self, host: HostIndex, input: &Input<ShardHandle>) {
        let Agent { node, peer, .. } = self.get_agent(host);
        if let Input::Rank(respare_types::ranks::RankEvent::ShardLost { epoch }) = input
            && node
                .get_saved_shards()
                .any(|(saved, _, shard)| saved == *epoch && shard.read_verified().is_some())
        {
            return self.context.record_mark(Mark::RebuiltShardReportedLost, host);
        }
        let (Input::Message { message, .. }, Some(state)) = (input, node.get_state()) else {
            return;
        };
        let mark = match message {
            Message::Member { message: MemberMessage::Dismiss(_), .. }
                if state.phase == Phase::Running && !state.voters.contains(&peer.incarnation) =>
            {
                Mark::EndLearnedFromDismissal
            }
            Message::Announce(other) if other.job != state.job && !other.is_established => {
                Mark::FormingGroupsMet
            }
            Message::Relay(_) => Mark::UpdateRelayed,
            _ => return,
        };
        self.context.record_mark(mark, host);
    }

    /// Makes the next poll happen at `poll_at` at the latest.
    fn schedule_poll(&mut self, host: HostIndex, poll_at: Time) {
        let now = self.context.now;
        let agent = self.get_agent(host);
        if agent.poll_at <= now || poll_at < agent.poll_at {
            agent.poll_at = poll_at;
            let event = Event::Agent(agent.peer.incarnation, AgentEvent::PollNode);
            self.context.schedule_event(poll_at, event);
        }
    }

    pub fn poll_node(&mut self, host: HostIndex) {
        let time = self.get_local_time(host);
        let Agent { node, config, peer, .. } = self.get_agent(host);
        let actions = node.poll_actions(time);
        // Later incarnations keep the number, which the state lacks once it records the fence.
        config.node = config.node.or_else(|| {
            let state = node.get_state().filter(|state| state.is_established())?;
            Some(state.members.get(&peer.incarnation)?.node)
        });
        let interval = node.get_poll_interval().as_micros() as f64 / self.hosts[host].clock_rate;
        self.schedule_poll(host, self.context.now + 1 + interval as Time);
        self.checker.check_node(&mut self.context, &self.hosts, host, &actions);
        // A node that terminates has ignored its last inputs, which can include a shard.
        if !matches!(actions.last(), Some(Action::Terminate(_))) {
            self.checker.check_retention(&self.hosts, host);
        }
        actions.into_iter().for_each(|action| self.execute_action(host, action));
    }

    fn execute_action(&mut self, host: HostIndex, action: Action<ShardHandle>) {
        let sender = self.get_agent(host).peer;
        self.checker.check_action(&mut self.context, sender.incarnation, &action);
        if !matches!(action, Action::Send { .. } | Action::SendToAddress { .. }) {
            self.context.print_trace(host, format_args!("-> {action:?}"));
        }
        match action {
            Action::Send { peer: Peer { incarnation, .. }, message } => {
                let host = get_host_index(incarnation);
                self.send_packet(Packet { sender, host, incarnation: Some(incarnation), message });
            }
            Action::SendToAddress { address, message } => {
                let host = address.port().into();
                self.send_packet(Packet { sender, host, incarnation: None, message });
            }
            Action::ClaimOutput(job) => {
                let directory_index = self.get_directory_index(host);
                let result = match *self.hosts[directory_index].directory_owner.get_or_insert(job) {
                    owner if owner == job => Ok(directory_index as u64),
                    owner => Err(format!("job {owner} owns the output directory")),
                };
                let time = self.context.choose_arrival_time();
                self.context.schedule_input(time, sender.incarnation, Input::OutputClaimed(result));
            }
            Action::Rank(command) => self.queue_rank_command(host, command),
            Action::Transfer(command) => self.execute_transfer_command(host, command),
            Action::RequestSpare { request, .. } => self.request_spare(host, request),
            Action::CheckMount(epoch) => self.check_mount(host, epoch),
            Action::MeasureSpeed(probe) => self.measure_speed(host, probe),
            Action::Emit { .. } => {}
            Action::Terminate(termination) => self.terminate_agent(host, termination),
        }
    }

    fn terminate_agent(&mut self, host: HostIndex, termination: Termination) {
        let Agent { node, mut config, peer, .. } = *self.stop_agent(host);
        self.checker.check_termination(
            &self.hosts,
            peer.incarnation,
            &termination,
            self.context.now,
        );
        match termination {
            Termination::Fenced => {
                if let Some(state) = node.get_state().filter(|state| state.is_established()) {
                    config.launch = state
                        .members
                        .get(&peer.incarnation)
                        .map(|own| own.launch)
                        .or(config.launch);
                    config.previous_job = Some(state.job);
                    config.known_addresses =
                        state.get_voter_peers().map(|peer| peer.address).collect();
                }
                self.context.record_mark(Mark::FencedNodeRejoined, host);
                self.start_agent(host, Some(config));
            }
            Termination::Dissolved(successor) => {
                self.context.record_mark(Mark::GroupDissolved, host);
                if let Some(successor) = successor {
                    (config.previous_job, config.known_addresses) = successor.get_contact();
                }
                self.start_agent(host, Some(config));
            }
            Termination::Drained => self.context.record_mark(Mark::NodeDrained, host),
            Termination::Faulty(_) => self.context.record_mark(Mark::FaultyNodeLeft, host),
            Termination::Ended { .. } | Termination::GaveUp(_) => {}
        }
    }

    pub fn scrub_shards(&mut self, host: HostIndex) {
        let Some(interval) = self.context.scenario.scrub_interval else { return };
        let agent = self.hosts[host].agent.as_ref().expect("the host runs an agent");
        let incarnation = agent.peer.incarnation;
        for (epoch, shard_index, shard) in agent.node.get_saved_shards() {
            if shard.read_verified().is_none() {
                self.context.record_mark(Mark::ScrubFoundCorruption, host);
                let time = self.context.choose_arrival_time();
                self.context.schedule_input(
                    time,
                    incarnation,
                    Input::ShardCorrupt { epoch, shard_index },
                );
            }
        }
        let event = Event::Agent(incarnation, AgentEvent::Scrub);
        self.context.schedule_event(self.context.now + interval, event);
    }
}
