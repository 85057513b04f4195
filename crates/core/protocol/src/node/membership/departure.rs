//! When a member leaves: its group yields to another, it has lost the coordinator, or the job has
//! ended.

use respare_types::event::Outcome;
use respare_types::{Incarnation, Peer};

use super::Membership;
use crate::JobState;
use crate::message::{Announcement, MemberMessage, Message};
use crate::node::leadership::create_announcement;
use crate::node::{Context, Termination};
use crate::state::Phase;

impl<S: Clone> Membership<S> {
    /// Of two groups that meet, the one that is not established dissolves, or else the one with the
    /// later bootstrap node. Only one of them may know of the other, so the superior one answers.
    pub(super) fn handle_other_group(
        &self,
        context: &mut Context<S>,
        sender: Peer,
        other: Announcement,
    ) {
        let state = &self.replica.state;
        let leader = self.get_live_leader(context.clock.now).map(|leader| leader.peer);
        let own = create_announcement(state, leader);
        let get_order =
            |group: Announcement| (!group.is_established, group.bootstrap_seed_index, group.job);
        if get_order(own) < get_order(other) {
            if !other.is_established {
                context.send_message(sender, Message::Announce(own));
            }
        // A complete group may have claimed the output directory without this node's knowledge.
        } else if !own.is_established && (other.is_established || !state.is_ready_to_claim()) {
            let successor = Announcement { leader: other.leader.or(Some(sender)), ..other };
            let members =
                state.members.values().filter(|member| member.peer != context.config.peer);
            for peer in
                Vec::from_iter(members.filter(|_| self.is_leader()).map(|member| member.peer))
            {
                context.send_message(peer, Message::Announce(successor));
            }
            context.terminate_node(Termination::Dissolved(Some(successor)));
        }
    }

    /// Asks other members for the leader, and stops if the quorum is lost for good.
    pub(super) fn search_leader(&mut self, context: &mut Context<S>, state: &JobState) {
        let (own, now) = (context.get_incarnation(), context.clock.now);
        let (config, silence) = (&state.config, now - self.leader_heard_at);
        // All known voters may have been replaced while this node was cut off, so it asks others too.
        let others = state
            .members
            .range(own..)
            .chain(state.members.range(..own))
            .map(|(_, member)| member.peer);
        let peers = state
            .get_voter_peers()
            .chain(state.outgoing_voters.values().copied())
            .chain(others.take(config.layout.get_voter_count() as usize + 1));
        // The voters that have exited may have been replaced, unless no peer knows a newer state.
        let mut is_state_current =
            self.outdated_at.is_none_or(|time| now - time >= config.get_suspicion_timeout());
        for peer in peers.filter(|peer| peer.incarnation != own) {
            self.prober.watch_peer(peer, now);
            is_state_current &= self.prober.is_gone(peer.incarnation)
                || self.prober.has_answered(peer.incarnation)
                    && self.prober.get_silence(peer.incarnation, now)
                        < config.get_suspicion_timeout();
        }
        let has_exited = |node| self.prober.has_exited(node);

        let exit_count = state.previous_voters.iter().filter(|&&voter| has_exited(voter)).count();
        let lacks_previous_quorum = exit_count > 0 && 2 * exit_count >= state.previous_voters.len();
        let is_quorum_gone = (lacks_previous_quorum || !state.has_quorum_without(has_exited))
            && silence >= config.failure_timeout;
        let is_lost =
            |node| has_exited(node) || self.prober.get_silence(node, now) >= config.failure_timeout;
        let termination = if !state.is_established() {
            (is_quorum_gone || silence >= config.failure_timeout * 3)
                .then_some(Termination::Dissolved(None))
        } else if matches!(state.phase, Phase::Ended(_)) {
            None
        // The output can become complete without a coordinator, once the final epoch is saved.
        } else if is_quorum_gone
            && is_state_current
            && !self.participant.is_publishing_final_epoch(state)
        {
            let cause = match state.outgoing_voters.is_empty() {
                true => "the coordinator's voters have exited",
                false => "they have exited just after the switch of a drain or a take-over",
            };
            Some(Termination::GaveUp(state.describe_loss(0, is_lost, cause)))
        } else {
            let cause = "this node has reached no coordinator for --unrecoverable-timeout";
            let has_timed_out =
                silence >= config.unrecoverable_timeout.max(config.failure_timeout * 3);
            has_timed_out.then(|| Termination::GaveUp(state.describe_loss(0, is_lost, cause)))
        };
        termination.into_iter().for_each(|termination| context.terminate_node(termination));
    }

    /// Voters stay until the other members have left, so that every one of them learns the outcome
    /// even if the leader fails now.
    pub(super) fn leave_ended_job(
        &mut self,
        context: &mut Context<S>,
        state: &JobState,
        outcome: &Outcome,
    ) {
        let now = context.clock.now;
        let elapsed = now - *self.ended_at.get_or_insert(now);
        let is_leader = self.is_leader();
        let has_left =
            |node: &Incarnation| state.voters.contains(node) || self.prober.is_gone(*node);
        let can_leave = match is_leader {
            true => elapsed >= state.config.failure_timeout || state.members.keys().all(has_left),
            false => {
                elapsed >= state.config.failure_timeout * 3
                    || !state.voters.contains(&context.get_incarnation())
            }
        };
        if !can_leave {
            return;
        }
        for voter in state
            .get_voter_peers()
            .filter(|&voter| is_leader && voter != context.config.peer)
            .collect::<Vec<_>>()
        {
            context.send_to_member(state.job, voter, MemberMessage::Dismiss(outcome.clone()));
        }
        context.terminate_node(Termination::Ended { outcome: outcome.clone(), is_leader });
    }
}
