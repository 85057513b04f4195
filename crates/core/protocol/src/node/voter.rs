//! A member of the Raft group: drives Raft, and the coordinator while it leads.

use std::sync::Arc;
use std::time::Duration;

use respare_types::event::Event;
use respare_types::{Incarnation, Peer};

use super::idle_heartbeats::HeartbeatStep;
use super::leadership::Leadership;
use super::quorum_contact::QuorumContact;
use super::replica::Replica;
use super::{Action, Context, PeriodicTimer};
use crate::consensus::Consensus;
use crate::coordinator::{ReceivedReport, View};
use crate::entry::{Entry, VoterChange};
use crate::message::MemberMessage;
use crate::prober::Prober;
use crate::{CheckpointInterval, JobState};

pub(super) struct Voter {
    pub leadership: Option<Leadership>,
    pub quorum_contact: QuorumContact,
    /// Whether this follower is not polled for the ticks between two heartbeats of an idle job.
    pub skips_ticks: bool,
    consensus: Consensus,
    tick_timer: PeriodicTimer,
    decision_timer: PeriodicTimer,
    decided_at: Duration,
    /// Whether a member has said something since then that can change a decision.
    has_news: bool,
    /// The last sender of a Raft message, which this node's replica may not list yet.
    last_sender: Option<Peer>,
    /// While the leader is known to be gone, when this voter campaigns next.
    campaign_at: Option<Duration>,
    proposed_at: Duration,
}

/// Returns the delay between the campaigns of successive voters after a leader has exited.
fn get_campaign_stagger(state: &JobState) -> Duration {
    state.config.get_tick_interval() / 5
}

/// Returns the time after a decision in which reports cause no other. A decision for each report
/// would be quadratic work, which matters only in a large job.
fn get_decision_spacing(state: &JobState) -> Duration {
    const SMALL_MEMBER_COUNT: u32 = 64;
    const TIME_PER_MEMBER: Duration = Duration::from_micros(5);
    TIME_PER_MEMBER * (state.members.len() as u32).saturating_sub(SMALL_MEMBER_COUNT)
}

fn is_outgoing<S>(context: &Context<S>, state: &JobState) -> bool {
    state.outgoing_voters.contains_key(&context.get_incarnation())
}

impl Voter {
    pub fn new(consensus: Consensus) -> Self {
        Self {
            leadership: None,
            quorum_contact: QuorumContact::default(),
            skips_ticks: false,
            consensus,
            tick_timer: PeriodicTimer::default(),
            decision_timer: PeriodicTimer::default(),
            decided_at: Duration::ZERO,
            has_news: false,
            last_sender: None,
            campaign_at: None,
            proposed_at: Duration::ZERO,
        }
    }

    /// A decision takes time linear in the node count, so it is made only after a change or a tick.
    pub fn request_decision(&mut self) {
        self.decision_timer = PeriodicTimer::default();
    }

    /// Requests a decision for a member's message, after [`get_decision_spacing`].
    pub fn record_news(&mut self) {
        self.has_news = true;
    }

    pub fn receive_message(&mut self, sender: Peer, bytes: &[u8], now: Duration) {
        self.last_sender = Some(sender);
        // The skipped ticks precede this message, which restarts the election timeout.
        if self.skips_ticks && self.consensus.get_leader() == Some(sender.incarnation) {
            self.tick_timer.due_at = self.tick_timer.due_at.max(now);
        }
        if self.consensus.receive_message(bytes) {
            self.quorum_contact.acknowledged_at.insert(sender.incarnation, now);
        }
        if !self.consensus.is_idle() || self.consensus.has_learners() {
            self.request_decision();
        }
    }

    pub fn record_report<S>(
        &mut self,
        context: &Context<S>,
        sender: Incarnation,
        received: ReceivedReport,
        sent_at: Duration,
        hears_leader: bool,
    ) {
        let Some(Leadership { coordinator, leases, .. }) = &mut self.leadership else { return };
        // A node that can send but not receive is as good as silent.
        if hears_leader {
            coordinator.detector.record_heard(&context.config.job, sender, context.clock.now);
            leases.record_report(sender, sent_at, context.clock.real_now);
        }
        if coordinator.record_report(sender, received, context.clock.real_now) {
            self.record_news();
        }
    }

    pub fn get_poll_interval(&self, state: &JobState, has_leader: bool, now: Duration) -> Duration {
        let interval = self.get_idle_interval(state, has_leader);
        let Some(leadership) = &self.leadership else { return interval };
        let interval = interval.min(leadership.heartbeats.get_delay(state, now));
        match self.has_news {
            true => interval.min(get_decision_spacing(state)),
            false => interval,
        }
    }

    fn get_idle_interval(&self, state: &JobState, has_leader: bool) -> Duration {
        let tick_interval = state.config.get_tick_interval();
        match state.config.checkpoint_interval {
            _ if !has_leader => get_campaign_stagger(state),
            CheckpointInterval::Fixed(interval) if self.leadership.is_some() => {
                (interval / 4).max(Duration::from_millis(2)).min(tick_interval)
            }
            _ => tick_interval,
        }
    }

    /// Applies what Raft has committed and passes it on. `previous_leader` comes with the time at
    /// which it was last heard. Returns whether this voter has just become the leader.
    pub fn advance_raft<S>(
        &mut self,
        context: &mut Context<S>,
        replica: &mut Replica,
        prober: &Prober,
        previous_leader: Option<(Incarnation, Duration)>,
    ) -> bool {
        self.advance_election(context, &replica.state, prober);
        let heartbeat_step = self.leadership.as_mut().map_or(HeartbeatStep::Inactive, |it| {
            it.heartbeats.take_step(&replica.state, &it.coordinator, context.clock.now)
        });
        if heartbeat_step != HeartbeatStep::Inactive {
            self.consensus.discard_heartbeats();
        }
        if matches!(heartbeat_step, HeartbeatStep::Send | HeartbeatStep::Resume) {
            self.consensus.send_heartbeats();
        }
        let output = self.consensus.take_output(context.clock.real_now);
        for (index, entry) in output.entries {
            replica.apply_entry(index, Arc::new(entry));
            self.request_decision();
        }

        let term = self.consensus.get_leader_term();
        self.leadership.take_if(|leadership| Some(leadership.coordinator.term) != term);
        let was_elected = term.is_some() && self.leadership.is_none();
        if let Some(term) = term.filter(|_| was_elected) {
            let mut leadership = Leadership::new(term, &replica.state, context.clock.real_now);
            if let Some(previous_leader) = previous_leader {
                leadership.coordinator.detector.record_election(
                    &replica.state,
                    previous_leader,
                    context.clock.now,
                );
            }
            (self.leadership, self.proposed_at) = (Some(leadership), context.clock.real_now);
        }
        if let Some(leadership) = &mut self.leadership
            && self.consensus.get_applied_index() == replica.state.index
        {
            leadership.leases.update_holders(&replica.state, self.consensus.get_confirmed_time());
        }
        // The events of a switch belong in the log of the launch that has the job.
        if self.leadership.is_some() && !is_outgoing(context, &replica.state) {
            self.emit_events(context, replica);
        }

        let state = &replica.state;
        for message in output.messages {
            let member = state.find_peer(message.destination);
            let Some(peer) =
                member.or(self.last_sender.filter(|peer| peer.incarnation == message.destination))
            else {
                continue;
            };
            let message = MemberMessage::Raft {
                bytes: message.bytes,
                state: message.is_snapshot.then(|| Arc::clone(state)),
                emitted_event_count: replica.emitted_event_count,
            };
            context.send_to_member(state.job, peer, message);
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.broadcast_changes(context, replica);
            if heartbeat_step == HeartbeatStep::Send {
                leadership.send_heartbeats(context, replica);
            }
        }
        was_elected
    }

    /// Ticks Raft. If the leader is known to be gone, voters campaign in turn without a timeout.
    fn advance_election<S>(&mut self, context: &Context<S>, state: &JobState, prober: &Prober) {
        let (own, now) = (context.get_incarnation(), context.clock.now);
        let is_gone = |node| prober.is_gone(node) || state.get_fence(node).is_some();
        let position = state.voters.range(..own).filter(|&&voter| !is_gone(voter)).count();
        let tick_count = match self.skips_ticks {
            true => self.tick_timer.take_due_count(now, state.config.get_tick_interval()),
            false => self.tick_timer.take_due(now, state.config.get_tick_interval()).into(),
        };
        (0..tick_count).for_each(|_| self.consensus.tick_clock(position));
        let stagger = get_campaign_stagger(state);
        match self.consensus.get_leader() {
            Some(leader) if is_gone(leader) && leader != own => {
                self.consensus.forget_leader();
                // The other voters need a moment to learn the same, or they ignore the campaign.
                self.campaign_at = Some(now + stagger * position as u32 + stagger / 2);
            }
            Some(_) => self.campaign_at = None,
            None => {}
        }
        if self.campaign_at.is_some_and(|time| now >= time) {
            self.consensus.start_campaign();
            self.campaign_at = Some(now + stagger * state.voters.len() as u32);
        }
    }

    fn emit_events<S>(&self, context: &mut Context<S>, replica: &mut Replica) {
        for (sequence, mut event) in replica.take_pending_events() {
            if let Event::EpochSaved { save_seconds, commit_seconds, .. } = &mut event {
                *commit_seconds = (context.clock.real_now - self.proposed_at).as_secs_f64();
                *save_seconds += *commit_seconds;
            }
            context.push_action(Action::Emit { event, sequence: Some(sequence) });
        }
    }

    /// As the leader, proposes the next entry. Returns whether there is anything to pass on.
    pub fn propose_next<S>(
        &mut self,
        context: &mut Context<S>,
        replica: &Replica,
        prober: &Prober,
    ) -> bool {
        let (state, clock) = (&*replica.state, context.clock);
        let decision_interval = self.get_idle_interval(state, true);
        if self.has_news && clock.now - self.decided_at >= get_decision_spacing(state) {
            self.has_news = false;
            self.request_decision();
        }
        let Some(leadership) = &mut self.leadership else { return false };
        let leader = context.get_incarnation();
        // A copy, because the probes below borrow the context mutably.
        let seeds = context.config.get_bootstrap_seeds().to_vec();
        let view = View {
            bootstrap_seeds: &seeds,
            state,
            consensus: &self.consensus,
            prober,
            leader,
            now: clock.now,
            real_now: clock.real_now,
        };
        leadership.probe_suspects(context, replica, view);
        leadership.announce_job(context, state);
        if !self.consensus.is_idle()
            || !self.decision_timer.take_due(clock.now, decision_interval / 2)
        {
            return false;
        }
        context.visit_count += state.members.len() as u64;
        (self.decided_at, self.has_news) = (clock.now, false);
        let queries = leadership.coordinator.queries;
        let Some(entry) = leadership.coordinator.decide_entry(view) else {
            return queries != leadership.coordinator.queries;
        };
        // The others might never learn that a leader has committed its own removal.
        let removes_leader = entry == Entry::ChangeVoters(VoterChange::Remove(leader))
            || is_outgoing(context, state);
        if removes_leader {
            let successor = leadership.coordinator.choose_successor(view);
            return successor.map(|voter| self.consensus.transfer_leadership(voter)).is_some();
        }
        tracing::debug!("proposing {entry:?}");
        self.proposed_at = clock.real_now;
        self.consensus.propose_entry(&entry)
    }
}
