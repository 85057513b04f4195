//! The state machine of one incarnation of an agent.

mod discovery;
mod idle_heartbeats;
mod leadership;
mod lease;
mod links;
mod membership;
mod participant;
mod ports;
mod quorum_contact;
mod recovered_faults;
mod relay;
mod replica;
mod services;
#[cfg(test)]
mod tests;
mod voter;

use std::net::SocketAddr;
use std::time::Duration;

use respare_types::event::{Event, Outcome};
use respare_types::ranks::{RankCommand, RankEvent};
use respare_types::transfer::{TransferCommand, TransferEnded};
use respare_types::{Epoch, Incarnation, JobId, LaunchId, Peer};

use crate::message::{Announcement, MemberMessage, Message, Speed};
use crate::{JobState, NodeConfig, SeedSet};
use discovery::Discovery;
pub use lease::Lease;
use membership::Membership;

/// Something that happened to the node. `S` is a shared handle to a shard.
#[derive(Clone, Debug)]
pub enum Input<S> {
    Message {
        sender: Peer,
        message: Message,
    },
    /// The peer's host answered a connection attempt, and the incarnation is not there.
    PeerGone(Incarnation),
    /// The process of this one of `Node::list_suspects` is on this host, and is not stopped.
    PeerRunning(Incarnation),
    /// A connection attempt for `Action::SendToAddress` failed.
    AddressFailed {
        address: SocketAddr,
        failure: AddressFailure,
    },
    /// The answer to `Action::ClaimOutput`: the directory's token, or why it cannot be used.
    OutputClaimed(Result<u64, String>),
    Rank(RankEvent<S>),
    Transfer(TransferEnded<S>),
    /// By sender, the bytes that the running transfer has verified since the last such input.
    PayloadVerified(std::collections::BTreeMap<Incarnation, u64>),
    /// The scrub found that a shard of `Node::get_saved_shards` fails its checksum.
    ShardCorrupt {
        epoch: Epoch,
        shard_index: u32,
    },
    Request(Request),
    /// The command of `Action::RequestSpare` has failed.
    SpareRequestFailed {
        request: u32,
        reason: String,
    },
    /// The network ports of the host that were up and are down now.
    PortsLost(Vec<crate::LostPort>),
    /// The result of the probe of the shared file system has changed.
    MountProbed(Option<crate::MountFault>),
    /// The answer to `Action::CheckMount`.
    MountChecked(Epoch),
    /// The new value of `Report::has_steady_ranks`.
    RanksSteady(bool),
    /// The answer to the `Action::MeasureSpeed` with this id.
    SpeedMeasured((u64, u32), Speed),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SpeedProbe {
    pub id: (u64, u32),
    /// The nodes with which to measure the link.
    pub peers: Vec<Peer>,
    /// The time after which an exchange ends, and counts with this time.
    pub timeout: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AddressFailure {
    /// Nothing listens on the address.
    Refused,
    /// Something listens there and fails the handshake, for this reason.
    Rejected(String),
}

/// An operator's request, which any member relays to the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// Tells the program, at a common step, that it should stop.
    Stop,
    Signal(respare_types::signal::JobSignal),
    /// The agent has received SIGTERM, which is meant for the job if most shard holders have.
    Terminate,
    /// The local ranks have received a SIGTERM that the job has not sent. Their end is not the
    /// program's unless the log confirms that signal.
    ConfirmTermination,
    Drain(Incarnation),
    /// The launch must not take the job over. It has no effect after the switch.
    CancelLaunch(LaunchId),
}

/// Something that the agent must do. Actions are executed in order.
#[derive(Clone, Debug)]
pub enum Action<S> {
    Send {
        peer: Peer,
        message: Message,
    },
    SendToAddress {
        address: SocketAddr,
        message: Message,
    },
    ClaimOutput(JobId),
    /// Runs the spare command, unless the output directory records that a node has run it for
    /// `request` of `job`.
    RequestSpare {
        job: JobId,
        request: u32,
    },
    MeasureSpeed(SpeedProbe),
    /// Probe the shared file system before this epoch, and answer when that call returns.
    CheckMount(Epoch),
    Rank(RankCommand<S>),
    Transfer(TransferCommand<S>),
    Emit {
        event: Event,
        sequence: Option<u64>,
    },
    /// The last action of this incarnation. The agent kills its ranks and drops its shards.
    Terminate(Termination),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Termination {
    /// The log ended the job.
    Ended {
        outcome: Outcome,
        is_leader: bool,
    },
    /// This node stops on its own view; the job may be running without it.
    GaveUp(Outcome),
    /// The agent rejoins as a spare, with a new incarnation.
    Fenced,
    /// The group had not started the job and dissolved. The agent starts over, and first asks the
    /// group to which its own has yielded, if any.
    Dissolved(Option<Announcement>),
    Drained,
    /// This node has left the job because of this fault of its own, and must not rejoin.
    Faulty(String),
}

/// A clock that leaves out the node's own stalls, so that a suspended or overloaded node does not
/// take its peers for silent.
#[derive(Clone, Copy, Default)]
struct Clock {
    now: Duration,
    real_now: Duration,
}

/// What the parts of the state machine share.
struct Context<S> {
    config: NodeConfig,
    clock: Clock,
    actions: Vec<Action<S>>,
    is_terminated: bool,
    /// The first `RankEvent::NodeFault`, or a failed allocation of the data plane.
    fault: Option<String>,
    lost_ports: Vec<crate::LostPort>,
    mount_fault: Option<crate::MountFault>,
    has_steady_ranks: bool,
    /// The entries of the seed list that lead to this node.
    own_seeds: SeedSet,
    visit_count: u64,
}

impl<S> Context<S> {
    fn push_action(&mut self, action: Action<S>) {
        if !self.is_terminated {
            self.is_terminated = matches!(action, Action::Terminate(_));
            self.actions.push(action);
        }
    }

    fn send_message(&mut self, peer: Peer, message: Message) {
        self.push_action(Action::Send { peer, message });
    }

    fn send_to_member(&mut self, job: JobId, peer: Peer, message: MemberMessage) {
        self.send_message(peer, Message::Member { job, message });
    }

    fn terminate_node(&mut self, termination: Termination) {
        let termination = match (termination, &self.fault) {
            (Termination::Fenced | Termination::Dissolved(_), Some(fault)) => {
                Termination::Faulty(fault.clone())
            }
            (termination, _) => termination,
        };
        self.push_action(Action::Terminate(termination));
    }

    fn get_incarnation(&self) -> Incarnation {
        self.config.peer.incarnation
    }
}

enum Stage<S> {
    Discovery(Discovery),
    Member(Box<Membership<S>>),
}

/// Feed it inputs with [`Node::handle_input`], then call [`Node::poll_actions`], and call that
/// again at least every [`Node::get_poll_interval`]. Times are monotonic, from 0 at its creation.
pub struct Node<S> {
    context: Context<S>,
    stage: Stage<S>,
    poll_interval: Duration,
}

impl<S: Clone> Node<S> {
    pub fn new(config: NodeConfig) -> Self {
        let poll_interval = config.job.get_tick_interval();
        let context = Context {
            own_seeds: SeedSet::find_address(config.get_bootstrap_seeds(), config.peer.address),
            config,
            clock: Clock::default(),
            actions: Vec::new(),
            is_terminated: false,
            fault: None,
            lost_ports: Vec::new(),
            mount_fault: None,
            has_steady_ranks: false,
            visit_count: 0,
        };
        Self { context, stage: Stage::Discovery(Discovery::default()), poll_interval }
    }

    pub fn handle_input(&mut self, time: Duration, input: Input<S>) {
        self.advance_clock(time);
        if let Input::Rank(RankEvent::NodeFault(fault)) = input {
            // Before the start the node holds nothing, so it leaves without a decision of the log.
            if !self.get_state().is_some_and(JobState::is_established) {
                self.context.terminate_node(Termination::Faulty(fault.clone()));
            }
            self.context.fault.get_or_insert(fault);
            return;
        }
        let input = match input {
            Input::Message { sender, message } => {
                let (sender, message) = relay::unwrap_relay(&mut self.context, sender, message);
                Input::Message { sender, message }
            }
            Input::PortsLost(ports) => return self.context.lost_ports = ports,
            Input::MountProbed(fault) => return self.context.mount_fault = fault,
            Input::RanksSteady(is_steady) => return self.context.has_steady_ranks = is_steady,
            input => input,
        };
        // A seed's address can differ from the one that its agent advertises.
        if let Input::Message { sender, message: Message::Join(request) } = &input
            && *sender == self.context.config.peer
        {
            let dialed = SeedSet::from_iter(request.seed_index);
            self.context.own_seeds = self.context.own_seeds.merge_with(dialed);
        }
        match &mut self.stage {
            _ if self.context.is_terminated => {}
            Stage::Member(membership) => membership.handle_input(&mut self.context, input),
            Stage::Discovery(discovery) => {
                if let Some((state, leader)) = discovery.handle_input(&mut self.context, input) {
                    self.stage = Stage::Member(Box::new(Membership::new(
                        &self.context,
                        state,
                        Some(leader),
                    )));
                }
            }
        }
    }

    pub fn poll_actions(&mut self, time: Duration) -> Vec<Action<S>> {
        self.advance_clock(time);
        if let Stage::Discovery(discovery) = &mut self.stage
            && let Some(state) = discovery.poll_seeds(&mut self.context)
        {
            self.stage = Stage::Member(Box::new(Membership::new(&self.context, state, None)));
        }
        if let Stage::Member(membership) = &mut self.stage
            && !self.context.is_terminated
        {
            self.poll_interval = membership.poll_timers(&mut self.context);
        }
        std::mem::take(&mut self.context.actions)
    }

    pub fn get_poll_interval(&self) -> Duration {
        self.poll_interval
    }

    /// Returns the work of this node's decisions: the sum of their member counts.
    pub fn get_visit_count(&self) -> u64 {
        self.context.visit_count
    }

    /// Returns this node's replica, once it has joined a job.
    pub fn get_state(&self) -> Option<&JobState> {
        self.get_membership().map(Membership::get_state)
    }

    /// Returns the leader that this node has last heard of.
    pub fn get_leader(&self) -> Option<Peer> {
        self.get_membership()?.get_leader()
    }

    /// Returns whether this node is the leader, or has recently heard from it.
    pub fn has_live_leader(&self) -> bool {
        let now = self.context.clock.now;
        self.is_leader()
            || self.get_membership().is_some_and(|member| member.get_live_leader(now).is_some())
    }

    /// Returns whether the job may have replaced this node without its knowledge.
    pub fn is_cut_off(&self) -> bool {
        let Context { config, clock, .. } = &self.context;
        self.get_membership().is_some_and(|member| member.is_cut_off(config.peer, clock.now))
    }

    /// Returns the lease that the leaders have granted to this node.
    pub fn get_lease(&self) -> Lease {
        self.get_held_lease().map(|held| held.lease).unwrap_or_default()
    }

    /// Returns the time until which this node's ranks may act.
    pub fn get_rank_deadline(&self) -> Duration {
        self.get_held_lease().map_or(Duration::ZERO, |held| held.get_deadline(&self.context.config))
    }

    fn get_held_lease(&self) -> Option<&lease::HeldLease> {
        let own = self.context.get_incarnation();
        let member = self.get_membership().filter(|it| it.get_state().members.contains_key(&own));
        member.map(|member| &member.lease)
    }

    /// On the leader, returns what the current start or recovery waits for. It reads all reports.
    pub fn describe_pending_stage(&self) -> Option<String> {
        self.get_membership()?.get_coordinator()?.describe_pending_stage(self.get_state()?)
    }

    /// On the leader, returns the members that are silent.
    pub fn list_suspects(&self) -> impl Iterator<Item = Incarnation> {
        let coordinator = self.get_membership().and_then(Membership::get_coordinator);
        coordinator.into_iter().flat_map(|it| it.detector.get_suspects()).copied()
    }

    /// Returns whether the leader's last message was a heartbeat of an idle job, and the next is not overdue.
    pub fn is_idle(&self) -> bool {
        self.get_membership().is_some_and(|member| member.is_idle)
    }

    pub fn has_stalled_ranks(&self) -> bool {
        self.get_membership().is_some_and(|member| member.participant.has_stalled_ranks())
    }

    /// Returns the last epoch of which this worker has published its part.
    pub fn get_published_epoch(&self) -> Option<Epoch> {
        self.get_membership()?.participant.published
    }

    pub fn is_leader(&self) -> bool {
        self.get_membership().is_some_and(Membership::is_leader)
    }

    /// Returns this node's shards of the saved epoch, with their shard indexes.
    pub fn get_saved_shards(&self) -> impl Iterator<Item = (Epoch, u32, &S)> {
        self.get_membership().into_iter().flat_map(Membership::get_saved_shards)
    }

    fn get_membership(&self) -> Option<&Membership<S>> {
        match &self.stage {
            Stage::Discovery(_) => None,
            Stage::Member(membership) => Some(membership),
        }
    }

    fn advance_clock(&mut self, time: Duration) {
        let clock = &mut self.context.clock;
        let longest_step = self.poll_interval + self.context.config.job.get_tick_interval();
        clock.now += time.saturating_sub(clock.real_now).min(longest_step);
        clock.real_now = clock.real_now.max(time);
    }
}

/// Fires once per interval.
#[derive(Default)]
struct PeriodicTimer {
    due_at: Duration,
}

impl PeriodicTimer {
    fn take_due(&mut self, now: Duration, interval: Duration) -> bool {
        let is_due = now >= self.due_at;
        if is_due {
            // Keeping the phase stops a slightly early poll from skipping a whole period.
            self.due_at = (self.due_at + interval).max(now + interval / 2);
        }
        is_due
    }

    /// Like `take_due`, but also counts the intervals that have passed without a poll.
    fn take_due_count(&mut self, now: Duration, interval: Duration) -> u32 {
        let count =
            now.checked_sub(self.due_at).map_or(0, |it| 1 + it.div_duration_f64(interval) as u32);
        self.due_at += interval * count;
        count
    }

    /// Returns the time until the timer is due, or `interval` if the last poll has not used it.
    fn get_delay(&self, now: Duration, interval: Duration) -> Duration {
        if now < self.due_at { self.due_at - now } else { interval }
    }
}
