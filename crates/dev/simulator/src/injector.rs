//! Chooses and injects faults, at random times and right after the scenario's trigger marks.

use std::time::Duration;

use respare_protocol::{Input, Request};
use respare_types::ranks::{RankEvent, RankFailureKind};
use respare_types::signal::JobSignal;
use strum::EnumIter;

use crate::checker::Impairment;
use crate::model::agent::get_host_index;
use crate::model::host_faults::HostFault;
use crate::model::network::{BlockingBehavior, Partition};
use crate::model::services::Slowness;
use crate::scenario::{Profile, choose_time, choose_value};
use crate::simulation::{Event, Simulation};
use crate::{HostIndex, Mark, NEVER, TIMEOUT, Time};

/// The job may fail after more crashed ranks than this without a newly saved step.
const MAX_CRASH_COUNT: u32 = 4;
/// The same for killed ranks.
const MAX_KILL_COUNT: u32 = 16;
/// The same for faulty nodes.
const MAX_NODE_FAULT_COUNT: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter)]
pub enum FaultKind {
    /// The agent exits, and its host refuses connections.
    Crash,
    PowerLoss,
    /// All hosts of a failure domain lose power at once.
    DomainLoss,
    Pause,
    PauseJob,
    /// Some hosts are cut off from the others, in one or both directions.
    Partition,
    BrokenLink,
    /// All messages can be lost, repeated and delayed by up to two failure timeouts.
    UnreliableNetwork,
    ResetTransfer,
    KillRank,
    CrashRank,
    FlipBit,
    /// The node reports a fault of its own, and its supervisor stops.
    NodeFault,
    /// The host's probes show a slow processor or link from now on.
    SlowNode,
    Drain,
    /// A request to stop, a signal for the ranks, or both.
    Stop,
    /// One host has this fault from now on. Only `Focus::Outages` has this and the next two kinds.
    #[strum(disabled)]
    FaultyHost(HostFault),
    /// All hosts have this fault, and recover from it at different times within the timeout.
    #[strum(disabled)]
    Outage(HostFault),
    #[strum(disabled)]
    PermanentOutage(HostFault),
    /// Only `Focus::LongTransfers` has it, where `SlowNode` would not always be the link.
    #[strum(disabled)]
    SlowLink,
    /// Only `Focus::TakeOver` has this and the next kind.
    #[strum(disabled)]
    StartLaunch,
    #[strum(disabled)]
    CancelLaunch,
}

impl FaultKind {
    pub(crate) fn is_allowed(self, profile: Profile) -> bool {
        use FaultKind::*;
        match profile {
            Profile::FaultFree => matches!(self, PauseJob | ResetTransfer | Drain | Stop),
            Profile::Transient => {
                matches!(self, Pause | Partition | BrokenLink | UnreliableNetwork)
            }
            Profile::WithinTolerance | Profile::Unrestricted => true,
        }
    }
}

#[derive(Default)]
pub struct Injector {
    pub fault_count: u32,
    pub launch_count: usize,
    crash_count: u32,
    kill_count: u32,
    node_fault_count: u32,
    /// Two outages that follow each other closely would count as one.
    next_outage_at: Time,
    outage_time: Time,
}

impl Simulation<'_> {
    pub fn schedule_periodic_fault(&mut self) {
        let context = &mut self.context;
        let time = context.now + context.random.u64(..2 * context.scenario.mean_fault_interval);
        context.schedule_event(time, Event::InjectFault { origin: None });
    }

    pub fn inject_fault(&mut self, origin: Option<HostIndex>) {
        let scenario = self.context.scenario;
        if self.context.now > scenario.fault_deadline
            || self.injector.fault_count >= scenario.fault_count
        {
            return;
        }
        if origin.is_none() {
            self.schedule_periodic_fault();
        }
        let kind = choose_value(&mut self.context.random, &scenario.fault_kinds);
        let host = self.choose_host(origin);
        if self.hosts[host].agent.is_none() || !self.apply_fault(kind, host) {
            return;
        }
        self.context.print_trace(host, format_args!("FAULT {kind:?}"));
        self.injector.fault_count += 1;
        self.checker.record_fault(&self.hosts, self.context.now);
        if self.context.random.u32(..3) == 0 {
            let time = self.context.now
                + choose_time(&mut self.context.random, 2 * TIMEOUT)
                    * u64::from(self.context.random.bool());
            self.context.schedule_event(time, Event::InjectFault { origin: Some(host) });
        }
    }

    /// Returns `origin`, a member of its stripe, the leader, a voter or any host.
    fn choose_host(&mut self, origin: Option<HostIndex>) -> HostIndex {
        let random = &mut self.context.random;
        let any_host = random.usize(..self.hosts.len());
        let origin = origin.unwrap_or(any_host);
        let Some(state) = self.checker.get_committed_state() else { return origin };
        let chosen = match random.u32(..8) {
            0..=2 => Some(origin),
            3..=4 => {
                let is_own = |holder| get_host_index(holder) == origin;
                let stripe = state.stripes.iter().find(|stripe| stripe.get_holders().any(is_own));
                stripe.and_then(|stripe| random.choice(&stripe.slots)?.holder).map(get_host_index)
            }
            5 => self
                .hosts
                .iter()
                .position(|host| host.agent.as_ref().is_some_and(|agent| agent.node.is_leader())),
            6 => random.choice(&state.voters).copied().map(get_host_index),
            _ => None,
        };
        chosen.unwrap_or(any_host)
    }

    /// Returns when a fault that starts now ends. It is short if the job must outlast it.
    fn choose_end_time(&mut self, can_be_permanent: bool) -> Time {
        let is_established = self.checker.is_job_established();
        let context = &mut self.context;
        context.now
            + match context.random.u32(..16) {
                _ if !is_established || context.scenario.profile == Profile::Transient => {
                    choose_time(&mut context.random, 6 * TIMEOUT)
                }
                0 if can_be_permanent => return NEVER,
                1 => choose_time(&mut context.random, 60 * TIMEOUT),
                2..=7 => context.random.u64(TIMEOUT / 2..3 * TIMEOUT),
                _ => choose_time(&mut context.random, 8 * TIMEOUT),
            }
    }

    /// Records `impairment` and returns true, unless the profile forbids it.
    fn try_impair(&mut self, impairment: Impairment, ends_at: Time) -> bool {
        let is_restricted = self.context.scenario.profile == Profile::WithinTolerance;
        let now = self.context.now;
        let is_allowed = !is_restricted || self.checker.can_tolerate(&self.hosts, &impairment, now);
        if is_allowed {
            let time = ends_at as f64 / TIMEOUT as f64;
            self.context.print_trace(0, format_args!("IMPAIRED {impairment:?} until {time:.6}"));
            self.checker.record_impairment(impairment, now, ends_at);
        }
        is_allowed
    }

    /// Returns whether the fault was injected.
    fn apply_fault(&mut self, kind: FaultKind, host: HostIndex) -> bool {
        let (now, incarnation) = (self.context.now, self.get_agent(host).peer.incarnation);
        match kind {
            FaultKind::Crash | FaultKind::PowerLoss => {
                self.crash_host(host, kind == FaultKind::Crash)
            }
            FaultKind::DomainLoss => {
                let stride = self.context.scenario.domain_count.unwrap_or(self.hosts.len());
                let domain = (host % stride..self.hosts.len()).step_by(stride);
                domain
                    .filter(|&host| {
                        self.hosts[host].agent.is_some() && self.crash_host(host, false)
                    })
                    .count()
                    > 0
            }
            FaultKind::Pause => {
                let ends_at = self.choose_end_time(false);
                let is_injected = self.try_impair(Impairment::Hosts(vec![host]), ends_at);
                if is_injected {
                    self.pause_host(host, ends_at);
                }
                is_injected
            }
            FaultKind::PauseJob => {
                let ends_at = now + choose_time(&mut self.context.random, 60 * TIMEOUT);
                self.checker.record_impairment(Impairment::Hosts(Vec::new()), now, ends_at);
                for host in 0..self.hosts.len() {
                    let jitter = self.context.choose_arrival_time() - now;
                    self.pause_host(host, ends_at + jitter);
                }
                true
            }
            FaultKind::Partition | FaultKind::BrokenLink => self.partition_network(host, kind),
            FaultKind::UnreliableNetwork => {
                let ends_at = now + choose_time(&mut self.context.random, 6 * TIMEOUT);
                self.network.unreliable_until = self.network.unreliable_until.max(ends_at);
                let is_counted = self.try_impair(Impairment::Network, ends_at);
                if !is_counted {
                    // The messages are delayed nevertheless. That excuses only their own delay.
                    self.checker.delayed_until = self.network.unreliable_until + 2 * TIMEOUT;
                    self.context.record_mark(Mark::DelaysAtToleranceLimit, host);
                    self.context.print_trace(host, format_args!("FAULT {kind:?}, not counted"));
                }
                is_counted
            }
            FaultKind::ResetTransfer => {
                let is_injected = self.interrupt_transfer(host);
                self.checker.reset_count += u32::from(is_injected);
                is_injected
            }
            FaultKind::KillRank => {
                self.injector.kill_count += 1;
                self.injector.kill_count <= MAX_KILL_COUNT
                    && self.fail_rank(host, RankFailureKind::Killed)
            }
            FaultKind::CrashRank => {
                self.injector.crash_count += 1;
                self.injector.crash_count <= MAX_CRASH_COUNT
                    && self.fail_rank(host, RankFailureKind::Crashed)
            }
            FaultKind::StartLaunch => self.start_launch(),
            FaultKind::CancelLaunch => self.cancel_launch(),
            FaultKind::NodeFault => self.fail_node(host),
            FaultKind::FaultyHost(fault) => {
                let is_injected = self.checker.is_job_running()
                    && self.try_impair(Impairment::NodeFault(incarnation), NEVER);
                if is_injected {
                    self.hosts[host].faults.add_fault(fault, NEVER);
                    self.checker.faulty_hosts.insert(host);
                }
                is_injected
            }
            FaultKind::Outage(fault) => self.start_outage(fault, false),
            FaultKind::PermanentOutage(fault) => self.start_outage(fault, true),
            FaultKind::SlowNode => {
                // Beyond one, the slow hosts can be the majority, or both peers of a healthy one.
                let is_first = self.hosts.iter().all(|host| host.slowness.is_none());
                let kinds = [
                    Slowness::Processor,
                    Slowness::Contention,
                    Slowness::Link,
                    Slowness::MpiLink,
                    Slowness::FlappingMpiLink,
                    Slowness::Stops,
                ];
                self.hosts[host].slowness = self.hosts[host]
                    .slowness
                    .or(is_first.then(|| choose_value(&mut self.context.random, &kinds)));
                is_first
            }
            FaultKind::SlowLink => {
                let state = self.checker.get_committed_state();
                let has_shard = state.is_some_and(|state| state.find_slot(incarnation).is_some());
                self.hosts[host].slowness = has_shard.then_some(Slowness::Link);
                has_shard
            }
            FaultKind::FlipBit => {
                let shards = self.checker.shards.get_held_shards(incarnation);
                let Some((epoch, shard)) = self.context.random.choice(shards) else { return false };
                let is_injected = self.try_impair(Impairment::Shard(incarnation, epoch), now);
                if is_injected {
                    shard.flip_bit(self.context.random.u16(..).into());
                }
                is_injected
            }
            FaultKind::Drain | FaultKind::Stop => {
                let request = if kind == FaultKind::Stop && !now.is_multiple_of(3) {
                    let signal = JobSignal::create_shared(10, now % 3 == 1);
                    Request::Signal(JobSignal { received_at: Duration::from_micros(now), ..signal })
                } else if kind == FaultKind::Stop {
                    Request::Stop
                } else {
                    Request::Drain(incarnation)
                };
                let relay = &self.hosts[self.context.random.usize(..self.hosts.len())];
                let relay =
                    relay.agent.as_ref().map_or(incarnation, |agent| agent.peer.incarnation);
                self.context.schedule_input(now, relay, Input::Request(request));
                true
            }
        }
    }

    fn start_outage(&mut self, fault: HostFault, is_permanent: bool) -> bool {
        let (now, random) = (self.context.now, &mut self.context.random);
        // A crash counts if no leader has seen its outage, and so does the restart that tests a network.
        if !self.checker.is_job_running()
            || now < self.injector.next_outage_at
            || self.injector.crash_count + 2 > MAX_CRASH_COUNT
        {
            return false;
        }
        self.injector.crash_count += 2;
        let timeout = self.context.scenario.job.unrecoverable_timeout.as_micros() as Time;
        // Waits for the file system add up until the job advances.
        let duration = 8 * TIMEOUT
            + choose_time(random, (timeout * 5 / 9).saturating_sub(self.injector.outage_time));
        self.injector.outage_time += duration;
        let ends_at = if is_permanent { NEVER } else { now + duration };
        let spread = choose_time(random, 5 * TIMEOUT);
        for host in &mut self.hosts {
            host.faults.add_fault(fault, ends_at - random.u64(..=spread));
        }
        if is_permanent && random.bool() {
            let time = now + 10 * TIMEOUT + choose_time(random, 30 * TIMEOUT);
            let signal = JobSignal::create_shared(respare_types::signal::SIGTERM, false);
            for agent in self.hosts.iter().flat_map(|host| &host.agent) {
                let input = Input::Request(Request::Signal(signal));
                self.context.schedule_input(time, agent.peer.incarnation, input);
            }
        }
        self.injector.next_outage_at = ends_at + 10 * TIMEOUT;
        self.checker.record_outage(fault, now, ends_at);
        // A worker that alone has written cannot be told from one that alone fails.
        self.checker.trial_fence_count += u32::from(fault == HostFault::WriteErrors);
        true
    }

    fn pause_host(&mut self, host: HostIndex, ends_at: Time) {
        self.hosts[host].paused_until = self.hosts[host].paused_until.max(ends_at);
        self.context.schedule_event(ends_at, Event::ResumeHost(host));
    }

    /// Returns false if the profile forbids it.
    pub fn kill_agent(&mut self, host: HostIndex, is_powered: bool) -> bool {
        let incarnation = self.get_agent(host).peer.incarnation;
        if !self.try_impair(Impairment::Crash(incarnation), self.context.now) {
            return false;
        }
        self.hosts[host].is_powered = is_powered;
        self.hosts[host].lost_senders.push(incarnation);
        self.stop_agent(host);
        true
    }

    pub fn crash_host(&mut self, host: HostIndex, is_powered: bool) -> bool {
        if !self.kill_agent(host, is_powered) {
            return false;
        }
        if !self.checker.is_job_established() || self.context.random.bool() {
            let time = self.choose_end_time(false);
            self.schedule_start(time, host);
        }
        true
    }

    fn fail_node(&mut self, host: HostIndex) -> bool {
        let incarnation = self.get_agent(host).peer.incarnation;
        self.injector.node_fault_count += 1;
        let is_injected = self.checker.is_job_established()
            && self.injector.node_fault_count <= MAX_NODE_FAULT_COUNT
            && self.try_impair(Impairment::NodeFault(incarnation), NEVER);
        if is_injected {
            self.get_agent(host).is_faulty = true;
            let input = Input::Rank(RankEvent::NodeFault("a thread panicked".to_owned()));
            self.context.schedule_input(self.context.now, incarnation, input);
        }
        is_injected
    }

    fn partition_network(&mut self, host: HostIndex, kind: FaultKind) -> bool {
        let (host_count, ends_at) = (self.hosts.len(), self.choose_end_time(true));
        let mut inside = vec![host];
        let (outside, impairment) = if kind == FaultKind::BrokenLink {
            let other = self.choose_host(Some(host));
            (Vec::from_iter((other != host).then_some(other)), Impairment::Link(host, other))
        } else {
            for _ in 0..choose_value(&mut self.context.random, &[0, 0, 1, 2, host_count / 2]) {
                inside.push(self.choose_host(Some(host)));
            }
            let outside = (0..host_count).filter(|other| !inside.contains(other));
            (outside.collect(), Impairment::Hosts(inside.clone()))
        };
        if outside.is_empty() || !self.try_impair(impairment, ends_at) {
            return false;
        }
        let random = &mut self.context.random;
        let can_refuse = self.context.scenario.profile != Profile::Transient;
        let behavior = match random.u32(..8) {
            0 if can_refuse => BlockingBehavior::Refuse,
            1..=4 => BlockingBehavior::Hold,
            _ => BlockingBehavior::Drop,
        };
        let mut directions = vec![(&inside, &outside), (&outside, &inside)];
        if behavior == BlockingBehavior::Refuse {
            self.checker.record_impairment(Impairment::Network, self.context.now, self.context.now);
        } else if random.u32(..3) == 0 {
            directions.remove(random.usize(..2));
        }
        let create_mask =
            |hosts: &[HostIndex]| (0..host_count).map(|host| hosts.contains(&host)).collect();
        self.network.partitions.retain(|partition| partition.ends_at > self.context.now);
        for (sources, destinations) in directions {
            let (sources, destinations) = (create_mask(sources), create_mask(destinations));
            self.network.partitions.push(Partition { sources, destinations, behavior, ends_at });
        }
        true
    }

    fn fail_rank(&mut self, host: HostIndex, kind: RankFailureKind) -> bool {
        let (now, index) = (self.context.now, self.context.random.u8(..).into());
        let is_paused = self.hosts[host].paused_until > now;
        let agent = self.get_agent(host);
        let incarnation = agent.peer.incarnation;
        let Some(supervisor) = agent.supervisor.as_ref().filter(|_| !is_paused) else {
            return false;
        };
        if let Some((epoch, shard)) =
            supervisor.get_live_shard().map(|(epoch, shard)| (epoch, shard.clone()))
        {
            if !self.try_impair(Impairment::Shard(incarnation, epoch), now) {
                return false;
            }
            self.context.record_mark(Mark::RankLostInBlockingWindow, host);
            shard.flip_bit(index);
        }
        let supervisor = self.get_agent(host).supervisor.as_mut();
        let is_injected = supervisor.is_some_and(|supervisor| supervisor.fail_rank(index, kind));
        self.poll_supervisor(host, false);
        is_injected
    }
}
