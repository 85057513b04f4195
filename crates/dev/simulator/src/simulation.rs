//! The event queue and the loop that drives all models.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::fmt;

use fastrand::Rng;
use respare_protocol::Input;
use respare_types::{Epoch, Incarnation};

use crate::checker::Checker;
use crate::injector::Injector;
use crate::model::agent::{Agent, Host, get_host_index};
use crate::model::network::{Network, Packet};
use crate::model::shard::ShardHandle;
use crate::scenario::choose_time;
use crate::{Coverage, HostIndex, Mark, Scenario, Summary, TIMEOUT, Time};

pub(crate) enum Event {
    StartAgent(HostIndex),
    /// Dropped if the job has ended, which withdraws its requests.
    StartSpare(HostIndex),
    ResumeHost(HostIndex),
    Deliver(Box<Packet>),
    /// Waits while the agent's host is paused, and is dropped if the incarnation has ended.
    Agent(Incarnation, AgentEvent),
    /// `origin` is the host whose mark triggered the fault.
    InjectFault {
        origin: Option<HostIndex>,
    },
}

pub(crate) enum AgentEvent {
    PollNode,
    Input(Box<Input<ShardHandle>>),
    PollSupervisor,
    StepRanks,
    PollTransfer,
    ProbeHost,
    Scrub,
}

struct QueueEntry {
    /// The time, and a sequence number that keeps simultaneous events in order.
    key: Reverse<(Time, u64)>,
    event: Event,
}

impl Ord for QueueEntry {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key.cmp(&other.key)
    }
}

impl PartialOrd for QueueEntry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for QueueEntry {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Eq for QueueEntry {}

/// The time, the randomness and the outputs that all models share.
pub(crate) struct Context<'a> {
    pub scenario: &'a Scenario,
    pub now: Time,
    pub random: Rng,
    pub is_traced: bool,
    queue: BinaryHeap<QueueEntry>,
    event_count: u64,
    coverage: Coverage,
}

impl Context<'_> {
    pub fn schedule_event(&mut self, time: Time, event: Event) {
        self.event_count += 1;
        self.queue.push(QueueEntry { key: Reverse((time, self.event_count)), event });
    }

    pub fn schedule_input(&mut self, time: Time, node: Incarnation, input: Input<ShardHandle>) {
        self.schedule_event(time, Event::Agent(node, AgentEvent::Input(Box::new(input))));
    }

    /// Returns the time at which a message that is sent now arrives.
    pub fn choose_arrival_time(&mut self) -> Time {
        self.now + self.random.u64(1..=self.scenario.max_latency)
    }

    /// Returns the time at which a copy, transfer or publication that starts now ends.
    pub fn choose_completion_time(&mut self) -> Time {
        self.now + 1 + choose_time(&mut self.random, self.scenario.max_operation_time)
    }

    /// Counts `mark`, and may trigger a fault right after it.
    pub fn record_mark(&mut self, mark: Mark, host: HostIndex) {
        self.coverage.record_mark(mark);
        if self.scenario.triggers.contains(&mark) && self.random.u32(..3) == 0 {
            let delay = match self.random.bool() {
                true => 0,
                false => choose_time(&mut self.random, 4 * self.scenario.max_latency),
            };
            self.schedule_event(self.now + delay, Event::InjectFault { origin: Some(host) });
        }
    }

    pub fn print_trace(&self, host: HostIndex, message: fmt::Arguments) {
        if self.is_traced {
            println!("{:>11.6} host {host:<3} {message}", self.now as f64 / TIMEOUT as f64);
        }
    }
}

pub(crate) struct Simulation<'a> {
    pub context: Context<'a>,
    pub hosts: Vec<Host>,
    pub network: Network,
    pub injector: Injector,
    pub checker: Checker<'a>,
    /// The hosts that the scheduler can still give to the job.
    pub idle_hosts: Vec<HostIndex>,
    /// The last epoch whose file changes worker 0 has applied.
    pub applied_epoch: Epoch,
    pub agent_count: usize,
    pub pending_start_count: usize,
}

impl<'a> Simulation<'a> {
    pub fn new(scenario: &'a Scenario, seed: u64, is_traced: bool) -> Self {
        let mut random = Rng::with_seed(seed).fork();
        let hosts = (0..scenario.host_count).map(|_| Host::new(scenario, &mut random)).collect();
        let (queue, coverage) = Default::default();
        Self {
            context: Context {
                scenario,
                now: 0,
                random,
                is_traced,
                queue,
                event_count: 0,
                coverage,
            },
            hosts,
            network: Network::new(scenario.host_count),
            injector: Injector::default(),
            checker: Checker::new(scenario),
            idle_hosts: Vec::new(),
            applied_epoch: Epoch(0),
            agent_count: 0,
            pending_start_count: 0,
        }
    }

    /// Runs until every agent has exited.
    pub fn run_to_end(mut self) -> Summary {
        let scenario = self.context.scenario;
        for host in 0..scenario.launches.first().map_or(scenario.host_count, |hosts| hosts.start) {
            let is_late = host >= scenario.job.expected_node_count as usize;
            if is_late && scenario.has_spare_command {
                self.idle_hosts.push(host);
                continue;
            }
            let latest = if is_late { scenario.fault_deadline / 2 } else { scenario.start_spread };
            let time = self.context.random.u64(..=latest);
            self.schedule_start(time, host);
        }
        self.schedule_periodic_fault();
        while self.agent_count + self.pending_start_count > 0 {
            self.handle_next_event();
        }
        self.context.coverage.record_mark(self.checker.check_result());
        Summary {
            schedule_count: 1,
            event_count: self.context.event_count,
            fault_count: self.injector.fault_count.into(),
            max_node_count: scenario.job.expected_node_count as usize,
            coverage: self.context.coverage,
            violations: Vec::new(),
        }
    }

    pub fn handle_next_event(&mut self) {
        let entry = self.context.queue.pop().expect("an agent always has a pending poll");
        self.context.now = entry.key.0.0;
        self.checker.check_deadline(self.context.now, self.agent_count > 0);
        self.handle_event(entry.event);
    }

    pub fn schedule_start(&mut self, time: Time, host: HostIndex) {
        self.pending_start_count += 1;
        self.context.schedule_event(time, Event::StartAgent(host));
    }

    pub fn get_agent(&mut self, host: HostIndex) -> &mut Agent {
        self.hosts[host].agent.as_mut().expect("the host runs an agent")
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::StartAgent(host) => {
                self.pending_start_count -= 1;
                self.start_agent(host, None);
            }
            Event::StartSpare(host) if self.checker.is_job_running() => {
                self.start_agent(host, None)
            }
            Event::StartSpare(_) => {}
            Event::ResumeHost(host) => self.resume_host(host),
            Event::Deliver(packet) => self.deliver_packet(packet),
            Event::Agent(incarnation, event) => self.handle_agent_event(incarnation, event),
            Event::InjectFault { origin } => self.inject_fault(origin),
        }
    }

    pub fn handle_agent_event(&mut self, incarnation: Incarnation, event: AgentEvent) {
        let host = get_host_index(incarnation);
        if self.hosts[host].find_agent(incarnation).is_none() {
            return;
        }
        if self.hosts[host].paused_until > self.context.now {
            return self.get_agent(host).deferred_events.push(event);
        }
        match event {
            AgentEvent::PollNode if self.context.now < self.get_agent(host).poll_at => {}
            AgentEvent::PollNode => self.poll_node(host),
            AgentEvent::Input(input) => self.pass_input(host, *input),
            AgentEvent::PollSupervisor => self.poll_supervisor(host, false),
            AgentEvent::StepRanks => self.poll_supervisor(host, true),
            AgentEvent::PollTransfer => self.poll_transfer(host),
            AgentEvent::ProbeHost => self.probe_host(host),
            AgentEvent::Scrub => self.scrub_shards(host),
        }
    }
}
