//! The leader's communication: it sends committed entries to every member and probes suspects.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use respare_types::{Incarnation, Peer};

use super::idle_heartbeats::HeartbeatSender;
use super::lease::LeaseGrantor;
use super::relay::{RecentRelays, forward_relay};
use super::replica::Replica;
use super::{Action, Context, PeriodicTimer};
use crate::coordinator::{Coordinator, View};
use crate::message::{Announcement, JoinRequest, MemberMessage, Message, Queries, Relay, Update};
use crate::{Entry, JobState};

pub(super) struct Leadership {
    pub coordinator: Coordinator,
    pub leases: LeaseGrantor,
    pub heartbeats: HeartbeatSender,
    /// The members and the outgoing voters as of the last broadcast.
    recipients: BTreeMap<Incarnation, Peer>,
    broadcast_index: u64,
    broadcast_queries: Option<Queries>,
    recent_relays: RecentRelays,
    probe_timer: PeriodicTimer,
    announcement_timer: PeriodicTimer,
}

impl Leadership {
    pub fn new(term: u64, state: &JobState, real_now: Duration) -> Self {
        Self {
            coordinator: Coordinator::new(term),
            leases: LeaseGrantor::new(state, real_now),
            heartbeats: HeartbeatSender::default(),
            recipients: get_member_peers(state),
            broadcast_index: state.index,
            broadcast_queries: None,
            recent_relays: RecentRelays::default(),
            probe_timer: PeriodicTimer::default(),
            announcement_timer: PeriodicTimer::default(),
        }
    }

    pub fn handle_join<S>(
        &mut self,
        context: &mut Context<S>,
        replica: &Replica,
        request: JoinRequest,
    ) {
        let peer = request.candidate.peer;
        if let Some(difference) =
            request.fingerprint.describe_difference(&context.config.fingerprint)
        {
            let host_name = &request.candidate.host_name;
            self.coordinator.refusals.record_agent(&difference, host_name, peer.address);
            let reason = format!("the job refused this agent: {difference}");
            context.send_message(peer, Message::Refuse { reason });
        } else if replica.state.members.contains_key(&peer.incarnation) {
            self.send_update(context, replica, peer, 0);
        } else if request.heard_leader == Some(context.get_incarnation()) {
            // An agent that this leader cannot reach would be assigned and fenced again and again.
            self.coordinator.add_candidate(request.candidate);
        }
    }

    pub fn send_update<S>(
        &self,
        context: &mut Context<S>,
        replica: &Replica,
        peer: Peer,
        applied_index: u64,
    ) {
        let mut update =
            replica.create_update(self.coordinator.term, applied_index, self.coordinator.queries);
        if replica.state.is_relayed()
            && self.recent_relays.is_on_its_way(peer.incarnation, applied_index, context.clock.now)
        {
            // A node that has no state yet would answer an empty update with another `Join`.
            if applied_index == 0 {
                return;
            }
            (update.state, update.first_index) = (None, applied_index + 1);
            update.entries.clear();
        }
        update.lease = self.leases.grant_lease(
            &replica.state.config,
            peer.incarnation,
            context.clock.real_now,
        );
        context.send_to_member(replica.state.job, peer, MemberMessage::Update(update));
    }

    /// Call it after `broadcast_changes`. A node that waits for a take-over keeps its own heartbeats, since
    /// their answer can be a refusal.
    pub fn send_heartbeats<S>(&self, context: &mut Context<S>, replica: &Replica) {
        let (state, own, now) = (&replica.state, context.get_incarnation(), context.clock.real_now);
        let update =
            replica.create_update(self.coordinator.term, state.index, self.coordinator.queries);
        for (&node, member) in &state.members {
            if node != own && !state.is_incoming(node) {
                let lease = self.leases.grant_lease(&state.config, node, now);
                let message = MemberMessage::Heartbeat(Update { lease, ..update.clone() });
                context.send_to_member(state.job, member.peer, message);
            }
        }
    }

    /// Sends every member what is new since the last call, and tells fenced members so.
    pub fn broadcast_changes<S>(&mut self, context: &mut Context<S>, replica: &Replica) {
        let state = &replica.state;
        let queries = Some(self.coordinator.queries);
        if (self.broadcast_index, self.broadcast_queries) == (state.index, queries) {
            return;
        }
        let previous = std::mem::replace(&mut self.recipients, get_member_peers(state));
        if state.is_relayed() {
            self.relay_changes(context, replica, &previous);
        }
        for (incarnation, &peer) in self.recipients.iter().filter(|_| !state.is_relayed()) {
            let applied_index =
                if previous.contains_key(incarnation) { self.broadcast_index } else { 0 };
            if peer != context.config.peer {
                self.send_update(context, replica, peer, applied_index);
            }
        }
        for (incarnation, peer) in previous {
            if let Some(is_drained) = state.get_fence(incarnation) {
                context.send_to_member(state.job, peer, MemberMessage::Fenced { is_drained });
                self.coordinator.forget_member(incarnation);
            }
        }
        self.coordinator.detector.update_members(state, context.clock.now);
        (self.broadcast_index, self.broadcast_queries) = (state.index, queries);
    }

    /// `previous` has the members of the last broadcast.
    fn relay_changes<S>(
        &mut self,
        context: &mut Context<S>,
        replica: &Replica,
        previous: &BTreeMap<Incarnation, Peer>,
    ) {
        let (state, leader) = (&replica.state, context.config.peer);
        let members = self.recipients.keys().copied();
        let new_members = Vec::from_iter(members.filter(|member| !previous.contains_key(member)));
        let create_update =
            |index| replica.create_update(self.coordinator.term, index, self.coordinator.queries);
        let mut update = create_update(self.broadcast_index);
        // An entry that overtakes an earlier relay is dropped, and the leader would repeat it.
        let is_placement = |entry: &Arc<Entry>| matches!(**entry, Entry::Place { .. });
        if !new_members.is_empty() || update.entries.iter().any(is_placement) {
            update = create_update(0);
        }
        let recipients = self.recipients.values().copied().filter(|&peer| peer != leader).collect();
        forward_relay(context, &Relay { job: state.job, leader, update, recipients });
        self.recent_relays.record_relay(
            state,
            self.broadcast_index,
            new_members,
            context.clock.now,
        );
    }

    /// Addresses each suspect again, and asks the voters whether they reach it.
    pub fn probe_suspects<S>(&mut self, context: &mut Context<S>, replica: &Replica, view: View) {
        let state = view.state;
        if !self.probe_timer.take_due(view.now, state.config.get_tick_interval()) {
            return;
        }
        let suspects = Vec::from_iter(self.coordinator.detector.find_suspects(view));
        for suspect in &suspects {
            self.send_update(context, replica, state.members[suspect].peer, state.index);
        }
        for voter in state.get_voter_peers().filter(|voter| voter.incarnation != view.leader) {
            if !suspects.is_empty() {
                let request = MemberMessage::ConfirmSilence { suspects: suspects.clone() };
                context.send_to_member(state.job, voter, request);
            }
        }
    }

    /// Names the job to each seed that is not a member, so that a restarted seed joins it and a
    /// second group dissolves.
    pub fn announce_job<S>(&mut self, context: &mut Context<S>, state: &JobState) {
        if !self
            .announcement_timer
            .take_due(context.clock.now, state.config.get_suspicion_timeout())
        {
            return;
        }
        let message = Message::Announce(create_announcement(state, Some(context.config.peer)));
        for address in context.config.get_bootstrap_seeds().to_vec() {
            if state.members.values().all(|member| member.peer.address != address) {
                context.push_action(Action::SendToAddress { address, message: message.clone() });
            }
        }
    }
}

pub(super) fn create_announcement(state: &JobState, leader: Option<Peer>) -> Announcement {
    Announcement {
        job: state.job,
        is_established: state.is_established(),
        bootstrap_seed_index: state.bootstrap_seed_index,
        leader,
    }
}

fn get_member_peers(state: &JobState) -> BTreeMap<Incarnation, Peer> {
    let members = state.members.iter().map(|(&incarnation, member)| (incarnation, member.peer));
    members.chain(state.outgoing_voters.clone()).collect()
}
