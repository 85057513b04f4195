//! Delivers control messages with delays, and loses, repeats or holds them during faults.

use respare_protocol::{AddressFailure, Input, Message};
use respare_types::{Incarnation, Peer};

use super::agent::{Host, get_address, get_host_index};
use super::links::Flows;
use crate::scenario::choose_time;
use crate::simulation::{AgentEvent, Event, Simulation};
use crate::{HostIndex, Mark, NEVER, TIMEOUT, Time};

#[derive(Clone)]
pub struct Packet {
    pub sender: Peer,
    pub host: HostIndex,
    /// `None` addresses whichever agent runs on `host`.
    pub incarnation: Option<Incarnation>,
    pub message: Message,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockingBehavior {
    Drop,
    /// Messages arrive after the partition has ended, as retransmitted segments do.
    Hold,
    /// A firewall refuses connections, so live peers appear to have exited.
    Refuse,
}

/// Blocks the traffic from the hosts in `sources` to the hosts in `destinations`.
pub struct Partition {
    pub sources: Vec<bool>,
    pub destinations: Vec<bool>,
    pub behavior: BlockingBehavior,
    pub ends_at: Time,
}

pub struct Network {
    pub partitions: Vec<Partition>,
    /// Until this time, messages are lost, repeated and delayed, and transfers are interrupted.
    pub unreliable_until: Time,
    pub flows: Flows,
    /// By destination and source: whether the source has a connection, whose end it notices.
    connections: Vec<Vec<bool>>,
}

impl Network {
    pub fn new(host_count: usize) -> Self {
        let connections = vec![vec![false; host_count]; host_count];
        Self { partitions: Vec::new(), unreliable_until: 0, flows: Flows::default(), connections }
    }

    fn find_partition(
        &self,
        source: HostIndex,
        target: HostIndex,
        now: Time,
    ) -> Option<&Partition> {
        self.partitions.iter().find(|partition| {
            now < partition.ends_at && partition.sources[source] && partition.destinations[target]
        })
    }

    /// Returns whether traffic passes in both directions, as a stream requires.
    pub fn are_connected(&self, first: HostIndex, second: HostIndex, now: Time) -> bool {
        self.find_partition(first, second, now)
            .or(self.find_partition(second, first, now))
            .is_none()
    }
}

impl Simulation<'_> {
    pub fn send_packet(&mut self, mut packet: Packet) {
        let context = &mut self.context;
        if context.scenario.serializes_messages {
            let bytes = postcard::to_stdvec(&packet.message).expect("a message is serializable");
            packet.message = postcard::from_bytes(&bytes).expect("a message is deserializable");
            for host in [get_host_index(packet.sender.incarnation), packet.host] {
                let load = &mut self.hosts[host].load;
                load.message_count += 1;
                load.byte_count += bytes.len() as u64;
            }
        }
        let is_unreliable = context.now < self.network.unreliable_until;
        let copy_count = if is_unreliable { context.random.usize(..3) } else { 1 };
        for packet in std::iter::repeat_n(packet, copy_count) {
            let delay =
                if is_unreliable { choose_time(&mut context.random, 2 * TIMEOUT) } else { 0 };
            let time = context.choose_arrival_time() + delay;
            context.schedule_event(time, Event::Deliver(Box::new(packet)));
        }
    }

    pub fn deliver_packet(&mut self, packet: Box<Packet>) {
        let context = &mut self.context;
        let now = context.now;
        let (source, host) = (get_host_index(packet.sender.incarnation), packet.host);
        // An agent that ends may not have written its last messages.
        if self.hosts[source].lost_senders.contains(&packet.sender.incarnation)
            && context.random.bool()
        {
            return;
        }
        if self.network.flows.is_congested([source, host], now) {
            let time = context.choose_arrival_time() + TIMEOUT / 4;
            context.record_mark(Mark::MessageDelayedByPayload, host);
            return context.schedule_event(time, Event::Deliver(packet));
        }
        match self.network.find_partition(source, host, now) {
            Some(&Partition { behavior: BlockingBehavior::Hold, ends_at, .. })
                if ends_at < NEVER =>
            {
                let time = context.choose_arrival_time() - now + ends_at;
                return context.schedule_event(time, Event::Deliver(packet));
            }
            Some(Partition { behavior: BlockingBehavior::Refuse, .. }) => {
                return self.refuse_packet(&packet);
            }
            Some(_) => return,
            None => {}
        }
        let listener = self.hosts[host].agent.as_ref().map(|agent| agent.peer.incarnation);
        match listener.filter(|&listener| packet.incarnation.is_none_or(|own| own == listener)) {
            Some(incarnation) => {
                self.network.connections[host][source] = true;
                let input = Input::Message { sender: packet.sender, message: packet.message };
                self.handle_agent_event(incarnation, AgentEvent::Input(Box::new(input)));
            }
            None if self.can_refuse(host, source) => self.refuse_packet(&packet),
            None => {}
        }
    }

    fn can_refuse(&self, host: HostIndex, source: HostIndex) -> bool {
        let now = self.context.now;
        let Host { is_powered, paused_until, .. } = self.hosts[host];
        is_powered && paused_until <= now && self.network.are_connected(host, source, now)
    }

    fn refuse_packet(&mut self, packet: &Packet) {
        let (address, failure) =
            (get_address(self.context.scenario, packet.host), AddressFailure::Refused);
        let input =
            packet.incarnation.map_or(Input::AddressFailed { address, failure }, Input::PeerGone);
        let time = self.context.choose_arrival_time();
        self.context.schedule_input(time, packet.sender.incarnation, input);
    }

    /// Lets the peers that had a connection to `incarnation` dial again, and find it gone.
    pub fn close_connections(&mut self, incarnation: Incarnation) {
        let host = get_host_index(incarnation);
        for source in 0..self.hosts.len() {
            self.network.connections[source][host] = false;
            if std::mem::take(&mut self.network.connections[host][source])
                && self.can_refuse(host, source)
                && let Some(agent) = &self.hosts[source].agent
            {
                let time = self.context.choose_arrival_time() + self.context.scenario.max_latency;
                self.context.schedule_input(
                    time,
                    agent.peer.incarnation,
                    Input::PeerGone(incarnation),
                );
            }
        }
    }
}
