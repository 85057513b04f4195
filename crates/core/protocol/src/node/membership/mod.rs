//! A node that belongs to a job: follows the leader, votes, reports and leaves.

mod departure;
mod reporting;

use std::sync::Arc;
use std::time::Duration;

use respare_types::event::{Event, Outcome, Role};
use respare_types::{Epoch, Incarnation, Peer};

use super::leadership::{Leadership, create_announcement};
use super::lease::HeldLease;
use super::links::LinkMonitor;
use super::participant::Participant;
use super::ports::PortHistory;
use super::recovered_faults::RecoveryTracker;
use super::replica::Replica;
use super::services::Services;
use super::voter::Voter;
use super::{Action, Context, Input, PeriodicTimer, Request, Termination};
use crate::JobState;
use crate::consensus::Consensus;
use crate::coordinator::{Coordinator, ReceivedReport};
use crate::message::{Announcement, Leader, MemberMessage, Message, Queries, Report, Update};
use crate::prober::Prober;
use crate::state::Phase;

/// A single voter commits at once, so an entry without an effect would keep its poll from returning.
const MAX_PROPOSALS_PER_POLL: u32 = 256;

pub(super) struct Membership<S> {
    replica: Replica,
    voter: Option<Voter>,
    prober: Prober,
    leader: Option<Leader>,
    leader_heard_at: Duration,
    pub(super) lease: HeldLease,
    /// When a member last answered with a newer state than this node's.
    outdated_at: Option<Duration>,
    pub(super) participant: Participant<S>,
    links: LinkMonitor,
    ports: PortHistory,
    port_recovery: RecoveryTracker,
    mount_recovery: RecoveryTracker,
    services: Services,
    queries: Queries,
    requests: Vec<Request>,
    is_claim_requested: bool,
    output_token: Option<u64>,
    /// The last report sent, with the index that it described.
    sent_report: (u64, Report),
    report_sequence: u64,
    heartbeat_timer: PeriodicTimer,
    /// See `Node::is_idle`.
    pub(super) is_idle: bool,
    /// Whether a heartbeat of the leader has yet to be answered.
    is_report_requested: bool,
    ended_at: Option<Duration>,
}

impl<S: Clone> Membership<S> {
    /// Creates a member that `leader` has admitted, or the bootstrap node if there is no leader.
    pub fn new(context: &Context<S>, state: JobState, leader: Option<Leader>) -> Self {
        let own = context.get_incarnation();
        Self {
            voter: leader.is_none().then(|| Voter::new(Consensus::create_bootstrap_voter(own))),
            prober: Prober::new(state.config.get_heartbeat_interval()),
            replica: Replica::new(state, own),
            leader,
            leader_heard_at: context.clock.now,
            lease: HeldLease::default(),
            outdated_at: None,
            participant: Participant::default(),
            links: LinkMonitor::default(),
            ports: PortHistory::default(),
            port_recovery: RecoveryTracker::default(),
            mount_recovery: RecoveryTracker::default(),
            services: Services::default(),
            queries: Queries::default(),
            requests: Vec::new(),
            is_claim_requested: false,
            output_token: None,
            sent_report: Default::default(),
            report_sequence: 0,
            heartbeat_timer: PeriodicTimer::default(),
            is_idle: false,
            is_report_requested: false,
            ended_at: None,
        }
    }

    pub fn get_state(&self) -> &JobState {
        &self.replica.state
    }

    pub fn get_leader(&self) -> Option<Peer> {
        self.leader.map(|leader| leader.peer)
    }

    pub fn is_leader(&self) -> bool {
        self.voter.as_ref().is_some_and(|voter| voter.leadership.is_some())
    }

    pub fn get_coordinator(&self) -> Option<&Coordinator> {
        Some(&self.voter.as_ref()?.leadership.as_ref()?.coordinator)
    }

    pub fn get_saved_shards(&self) -> impl Iterator<Item = (Epoch, u32, &S)> {
        let saved = self.replica.state.get_saved_epoch();
        self.participant.get_shards().filter(move |&(epoch, ..)| Some(epoch) == saved)
    }

    /// Returns the leader if it has been heard recently and is not known to be gone.
    pub(super) fn get_live_leader(&self, now: Duration) -> Option<Leader> {
        let is_recent =
            now - self.leader_heard_at < self.replica.state.config.get_suspicion_timeout();
        self.leader.filter(|leader| is_recent && !self.prober.is_gone(leader.peer.incarnation))
    }

    /// Returns whether a leader may have fenced this node without its knowledge.
    pub(super) fn is_cut_off(&self, own: Peer, now: Duration) -> bool {
        let is_deposed = self.get_leader() == Some(own) && !self.is_leader();
        let state = &self.replica.state;
        let has_lost_quorum =
            |voter: &Voter| voter.quorum_contact.is_lost(state, own.incarnation, now);
        is_deposed && self.voter.as_ref().is_none_or(has_lost_quorum)
            || now - self.leader_heard_at >= state.config.failure_timeout
            || state.outgoing_voters.contains_key(&own.incarnation)
    }

    fn get_leadership(&mut self) -> Option<&mut Leadership> {
        self.voter.as_mut()?.leadership.as_mut()
    }

    pub fn handle_input(&mut self, context: &mut Context<S>, input: Input<S>) {
        let now = context.clock.now;
        match input {
            Input::Message { sender, message } => self.handle_message(context, sender, message),
            Input::PeerGone(incarnation) => {
                self.prober.record_gone(incarnation, now);
                self.voter.iter_mut().for_each(Voter::request_decision);
            }
            Input::PeerRunning(suspect) => {
                if let Some(Leadership { coordinator, .. }) = self.get_leadership() {
                    coordinator.detector.record_running(suspect, now);
                }
            }
            Input::AddressFailed { .. }
            | Input::PortsLost(_)
            | Input::MountProbed(_)
            | Input::RanksSteady(_) => {}
            Input::OutputClaimed(result) => self.handle_claim(context, result),
            Input::Rank(event) => {
                self.participant.handle_rank_event(context, &self.replica.state, event)
            }
            Input::Transfer(ended) => self.participant.handle_transfer_end(context, ended),
            Input::PayloadVerified(bytes) => {
                self.participant.record_payload(&self.replica.state, &bytes, now)
            }
            Input::ShardCorrupt { epoch, shard_index } => {
                self.participant.drop_shard(epoch, shard_index)
            }
            Input::Request(request) if !self.requests.contains(&request) => {
                self.requests.push(request)
            }
            Input::Request(_) => {}
            Input::SpareRequestFailed { request, reason } => {
                self.services.record_failed_request(request, reason)
            }
            Input::MountChecked(epoch) => {
                self.services.mount_check = self.services.mount_check.max(Some(epoch))
            }
            Input::SpeedMeasured(id, speed) => self.services.speed = Some((id, speed)),
        }
    }

    fn handle_claim(&mut self, context: &mut Context<S>, result: Result<u64, String>) {
        let state = &self.replica.state;
        let error = match result {
            Ok(token) if state.output_token.is_none_or(|shared| shared == token) => {
                self.output_token = Some(token);
                return;
            }
            Ok(_) => "this node does not see the output directory that all nodes of the job share"
                .to_owned(),
            Err(error) => error,
        };
        // A node that joins a running job leaves alone; at the start the whole job stops.
        let is_spare = state
            .members
            .get(&context.get_incarnation())
            .is_none_or(|member| member.role == Role::Spare);
        match state.phase == Phase::Claiming && !is_spare {
            true => self.participant.fatal = Some(Outcome::Misconfigured(error)),
            false => context.terminate_node(Termination::GaveUp(Outcome::Misconfigured(error))),
        }
    }

    fn handle_message(&mut self, context: &mut Context<S>, sender: Peer, message: Message) {
        let state = &self.replica.state;
        // A node that this group has admitted and fenced can be the leader of another group.
        let is_from_other_job = match message {
            Message::Announce(Announcement { job, .. }) | Message::Member { job, .. } => {
                job != state.job
            }
            _ => false,
        };
        if let Some(is_drained) = state.get_fence(sender.incarnation).filter(|_| !is_from_other_job)
        {
            if !matches!(message, Message::Member { message: MemberMessage::Fenced { .. }, .. }) {
                context.send_to_member(state.job, sender, MemberMessage::Fenced { is_drained });
            }
            return;
        }
        match message {
            // The agent belongs to the next job, which has the same seeds.
            Message::Join(request)
                if matches!(state.phase, Phase::Ended(_))
                    && request.fingerprint != context.config.fingerprint => {}
            Message::Join(request) if request.previous_job.is_none_or(|job| job == state.job) => {
                let leader = self.get_live_leader(context.clock.now).map(|leader| leader.peer);
                context.send_message(sender, Message::Announce(create_announcement(state, leader)));
                if let Some(voter) = &mut self.voter
                    && let Some(leadership) = &mut voter.leadership
                {
                    leadership.handle_join(context, &self.replica, request);
                    voter.record_news();
                }
            }
            Message::Refuse { reason }
                if self.get_leader() == Some(sender)
                    && state.is_incoming(context.get_incarnation())
                    && state.get_stripe_of(context.get_incarnation()).is_none() =>
            {
                context.terminate_node(Termination::GaveUp(Outcome::Misconfigured(reason)))
            }
            Message::Announce(other) if other.job != state.job => {
                self.handle_other_group(context, sender, other)
            }
            Message::Member { job, message } if job == state.job => {
                self.prober.record_alive(sender.incarnation);
                self.handle_member_message(context, sender, message);
            }
            // Two groups have admitted this node, and it joined the one that will dissolve.
            Message::Member {
                message: MemberMessage::Update(Update { state: Some(other), .. }),
                ..
            } if other.is_established() && !state.is_established() => {
                self.handle_other_group(context, sender, create_announcement(&other, Some(sender)))
            }
            // A job admitted this node, whose leader then died; the node has bootstrapped its own group.
            Message::Member { message: MemberMessage::Update(_), .. }
                if !state.is_established() && state.members.len() == 1 =>
            {
                context.terminate_node(Termination::Dissolved(None))
            }
            _ => {}
        }
    }

    fn handle_member_message(
        &mut self,
        context: &mut Context<S>,
        sender: Peer,
        message: MemberMessage,
    ) {
        let (job, now) = (self.replica.state.job, context.clock.now);
        match message {
            MemberMessage::Raft { bytes, state, emitted_event_count } => {
                state.into_iter().for_each(|state| self.replica.install_state(state));
                self.replica.record_emitted(emitted_event_count);
                let create = || Voter::new(Consensus::create_follower(context.get_incarnation()));
                self.voter.get_or_insert_with(create).receive_message(sender, &bytes, now);
            }
            MemberMessage::Report {
                sequence,
                sent_at,
                applied_index,
                is_heartbeat,
                hears_leader,
                report,
            } => {
                if let Some(voter) = &mut self.voter
                    && self.replica.state.members.contains_key(&sender.incarnation)
                {
                    if self.replica.state.voters.contains(&sender.incarnation) {
                        voter.quorum_contact.reported_at.insert(sender.incarnation, now);
                    }
                    let received = ReceivedReport { sequence, applied_index, report: *report };
                    voter.record_report(
                        context,
                        sender.incarnation,
                        received,
                        sent_at,
                        hears_leader,
                    );
                    if let Some(leadership) = voter.leadership.as_ref().filter(|_| is_heartbeat) {
                        leadership.send_update(context, &self.replica, sender, applied_index);
                        let (coordinator, state) = (&leadership.coordinator, &self.replica.state);
                        if let Some(reason) =
                            coordinator.find_take_over_refusal(state, sender.incarnation)
                        {
                            context.send_message(sender, Message::Refuse { reason });
                        }
                    }
                }
            }
            MemberMessage::Update(update) => {
                self.is_idle = false;
                self.handle_update(context, sender, update)
            }
            MemberMessage::Heartbeat(update) => {
                if self.leader == Some(Leader { term: update.term, peer: sender }) {
                    (self.is_idle, self.is_report_requested) = (true, true);
                    // This node's own heartbeat is needed only if the leader's next one is late.
                    let interval = self.replica.state.config.get_heartbeat_interval();
                    self.heartbeat_timer.due_at = now + interval * 5 / 4;
                }
                self.handle_update(context, sender, update)
            }
            MemberMessage::Ping | MemberMessage::LargePing(_) => {
                // The voters may leave before they have elected a leader that would tell the sender.
                if let Phase::Ended(outcome) = &self.replica.state.phase
                    && !self.replica.state.voters.contains(&sender.incarnation)
                {
                    context.send_to_member(job, sender, MemberMessage::Dismiss(outcome.clone()));
                }
                let (leader, applied_index) = (self.get_live_leader(now), self.replica.state.index);
                context.send_to_member(job, sender, MemberMessage::Pong { leader, applied_index });
            }
            MemberMessage::Pong { leader, applied_index } => {
                if applied_index > self.replica.state.index {
                    self.outdated_at = Some(now);
                }
                self.prober.record_pong(sender.incarnation, now);
                leader.into_iter().for_each(|leader| self.follow_leader(leader));
            }
            MemberMessage::ConfirmSilence { mut suspects } => {
                let state = &self.replica.state;
                let members = suspects.iter().filter_map(|suspect| state.members.get(suspect));
                members.for_each(|member| self.prober.watch_peer(member.peer, now));
                let timeout = state.config.get_heartbeat_interval() * 3 / 2;
                suspects.retain(|&suspect| self.prober.get_silence(suspect, now) >= timeout);
                context.send_to_member(job, sender, MemberMessage::SilenceConfirmed { suspects });
            }
            MemberMessage::SilenceConfirmed { suspects } => {
                if let Some(Leadership { coordinator, .. }) = self.get_leadership() {
                    let record = |suspect| {
                        coordinator.detector.record_confirmation(suspect, sender.incarnation, now)
                    };
                    suspects.into_iter().for_each(record);
                }
            }
            MemberMessage::Fenced { is_drained } => {
                context.terminate_node(get_fence_termination(is_drained))
            }
            // A deposed leader can dismiss its successor, which has yet to tell some members.
            MemberMessage::Dismiss(_)
                if self.is_leader() && matches!(self.replica.state.phase, Phase::Ended(_)) => {}
            MemberMessage::Dismiss(outcome) => {
                context.terminate_node(Termination::Ended { outcome, is_leader: false })
            }
        }
    }

    fn follow_leader(&mut self, leader: Leader) {
        if self.leader.is_none_or(|known| known.term < leader.term) {
            self.leader = Some(leader);
            self.heartbeat_timer = PeriodicTimer::default();
        }
    }

    /// Applies the entries of any leader, since they are committed, and follows only the newest.
    fn handle_update(&mut self, context: &Context<S>, sender: Peer, update: Update) {
        self.lease.add_grant(&context.config.job, update.lease, context.clock.real_now);
        let leader = Leader { term: update.term, peer: sender };
        self.follow_leader(leader);
        update.state.into_iter().for_each(|state| self.replica.install_state(state));
        if self.leader == Some(leader) {
            (self.leader_heard_at, self.queries) = (context.clock.now, update.queries);
            if update.first_index > self.replica.state.index + 1 {
                self.heartbeat_timer = PeriodicTimer::default();
            }
        }
        (update.first_index..)
            .zip(update.entries)
            .for_each(|(index, entry)| self.replica.apply_entry(index, entry));
    }

    /// Does everything that is due, and returns the time until the next call.
    pub fn poll_timers(&mut self, context: &mut Context<S>) -> Duration {
        let (own, now) = (context.get_incarnation(), context.clock.now);
        for _ in 0..MAX_PROPOSALS_PER_POLL {
            self.advance_consensus(context);
            if let Some(is_drained) = self.replica.state.get_fence(own) {
                context.terminate_node(get_fence_termination(is_drained));
                return Duration::ZERO;
            }
            let is_outgoing = self.replica.state.outgoing_voters.contains_key(&own);
            // A revoked placement removes voters that are still members, and one can win an election.
            if self.is_leader() && !is_outgoing && !self.replica.state.voters.contains(&own) {
                context.terminate_node(Termination::Dissolved(None));
                return Duration::ZERO;
            }
            match is_outgoing {
                true => self.participant.kill_replaced_ranks(context),
                false => self.reconcile_node(context),
            }
            if !self
                .voter
                .as_mut()
                .is_some_and(|voter| voter.propose_next(context, &self.replica, &self.prober))
            {
                break;
            }
        }
        let state = Arc::clone(&self.replica.state);
        let has_leader = self.get_live_leader(now).is_some();
        if now - self.leader_heard_at >= get_search_delay(&state, own) {
            self.search_leader(context, &state);
        }
        if let Phase::Ended(outcome) = &state.phase {
            self.leave_ended_job(context, &state, outcome);
        }
        self.prober.retain_gone(now, |incarnation| state.find_peer(incarnation).is_some());
        for (peer, ping) in self.prober.take_due_pings(now) {
            context.send_to_member(state.job, peer, ping);
        }
        let heartbeat_delay =
            self.heartbeat_timer.get_delay(now, state.config.get_heartbeat_interval());
        self.is_idle &= has_leader;
        let Some(voter) = &mut self.voter else { return heartbeat_delay };
        voter.skips_ticks = self.is_idle && voter.leadership.is_none();
        if voter.skips_ticks {
            heartbeat_delay
        } else {
            voter.get_poll_interval(&state, has_leader, now)
        }
    }

    fn advance_consensus(&mut self, context: &mut Context<S>) {
        let Some(voter) = &mut self.voter else { return };
        let previous_leader =
            self.leader.map(|leader| (leader.peer.incarnation, self.leader_heard_at));
        let was_elected =
            voter.advance_raft(context, &mut self.replica, &self.prober, previous_leader);
        let Some(Leadership { coordinator, leases, .. }) = &mut voter.leadership else { return };
        let (own, real_now) = (context.get_incarnation(), context.clock.real_now);
        leases.record_report(own, real_now, real_now);
        let config = &context.config.job;
        self.lease.add_grant(config, leases.grant_lease(config, own, real_now), real_now);
        self.leader = Some(Leader { term: coordinator.term, peer: context.config.peer });
        (self.leader_heard_at, self.queries) = (context.clock.now, coordinator.queries);
        if let Some(member) =
            self.replica.state.members.get(&context.get_incarnation()).filter(|_| was_elected)
        {
            context.push_action(Action::Emit {
                event: Event::CoordinatorElected { node: member.node },
                sequence: None,
            });
            self.heartbeat_timer = PeriodicTimer::default();
            // This node may have been the one that was cut off.
            self.prober.restart_refusals();
            // The members that missed the end get the full time to learn it from this leader.
            self.ended_at = None;
        }
    }
}

fn get_fence_termination(is_drained: bool) -> Termination {
    if is_drained { Termination::Drained } else { Termination::Fenced }
}

/// Returns the silence of the leader after which `own` asks others. A new leader contacts every
/// member anyway, so the nodes of a large job spread out their connections to the voters.
fn get_search_delay(state: &JobState, own: Incarnation) -> Duration {
    const NODES_PER_FAILURE_TIMEOUT: u32 = 256;
    let position = if state.voters.contains(&own) { 0 } else { own.0 % state.members.len() as u64 };
    state.config.get_suspicion_timeout()
        + state.config.failure_timeout * position as u32 / NODES_PER_FAILURE_TIMEOUT
}
