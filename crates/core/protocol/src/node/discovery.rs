//! Finds the job through the seeds, or bootstraps it.
//!
//! Bootstrapping needs no agreement: a group touches nothing before it has all the nodes that the job
//! requires, and of two groups that meet, one dissolves.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use respare_types::event::Outcome;
use respare_types::{Incarnation, Peer};

use super::{Action, AddressFailure, Context, Input, PeriodicTimer, Termination};
use crate::JobState;
use crate::entry::Candidate;
use crate::message::{JoinRequest, Leader, MemberMessage, Message, Update};

/// A request can precede the job, and a long failure timeout must not delay its repetition.
const MAX_JOIN_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Discovery {
    join_timer: PeriodicTimer,
    round_count: usize,
    seed_index: Option<u32>,
    /// When each seed last answered that it has no job.
    idle_seeds: BTreeMap<u32, Duration>,
    /// The agents at `NodeConfig::known_addresses` that have answered so.
    idle_addresses: BTreeSet<SocketAddr>,
    /// The latest failure at each address, and since when the address has not answered.
    failures: BTreeMap<SocketAddr, (AddressFailure, Duration)>,
    job_heard_at: Option<Duration>,
    /// When an established job last answered. Groups that still form are ignored for a while.
    established_heard_at: Option<Duration>,
    leader: Option<(Peer, Duration)>,
    heard_leader: Option<Incarnation>,
}

impl Discovery {
    /// Returns the job state once a leader has admitted this node.
    pub fn handle_input<S>(
        &mut self,
        context: &mut Context<S>,
        input: Input<S>,
    ) -> Option<(JobState, Leader)> {
        let now = context.clock.now;
        let (sender, message) = match input {
            Input::Message { sender, message } => (sender, message),
            Input::AddressFailed { address, failure } => {
                let since = self.failures.get(&address).map_or(now, |&(_, since)| since);
                self.failures.insert(address, (failure, since));
                return None;
            }
            _ => return None,
        };
        self.failures.remove(&sender.address);
        let timeout = context.config.job.failure_timeout;
        let accepts_forming_group =
            self.established_heard_at.is_none_or(|time| now - time >= timeout);
        match message {
            Message::Join(request) if sender == context.config.peer => {
                self.seed_index = self.seed_index.into_iter().chain(request.seed_index).min();
            }
            Message::Join(request) if context.config.previous_job.is_none() => {
                context.send_message(sender, Message::NoJob { seed_index: request.seed_index });
            }
            Message::NoJob { seed_index: Some(index) } => {
                self.idle_seeds.insert(index, now);
            }
            Message::NoJob { seed_index: None } => _ = self.idle_addresses.insert(sender.address),
            Message::Announce(announcement)
                if context.config.previous_job.is_none_or(|job| job == announcement.job)
                    && (announcement.is_established || accepts_forming_group) =>
            {
                self.job_heard_at = Some(now);
                if announcement.is_established {
                    self.established_heard_at = Some(now);
                }
                let leader = announcement.leader?;
                let is_new =
                    self.leader.replace((leader, now)).is_none_or(|(known, _)| known != leader);
                let is_first_answer = sender == leader
                    && self.heard_leader.replace(leader.incarnation) != Some(leader.incarnation);
                if is_new || is_first_answer {
                    context.send_message(leader, self.create_join(context, None));
                }
            }
            Message::Refuse { reason } => {
                context.terminate_node(Termination::GaveUp(Outcome::Misconfigured(reason)));
            }
            Message::Member {
                message: MemberMessage::Update(Update { state: Some(state), term, .. }),
                ..
            } if state.members.contains_key(&context.get_incarnation()) => {
                let is_accepted = state.is_established() || accepts_forming_group;
                return is_accepted
                    .then(|| (Arc::unwrap_or_clone(state), Leader { term, peer: sender }));
            }
            // A new leader does not know that its predecessor never sent this node the state.
            Message::Member { message: MemberMessage::Update(_), .. } => {
                context.send_message(sender, self.create_join(context, None));
            }
            Message::Member { message: MemberMessage::Fenced { .. }, .. } => {
                context.terminate_node(Termination::Fenced);
            }
            _ => {}
        }
        None
    }

    /// Asks to join, and returns the state of a new job if this node bootstraps one.
    pub fn poll_seeds<S>(&mut self, context: &mut Context<S>) -> Option<JobState> {
        let now = context.clock.now;
        let job = context.config.job.clone();
        self.leader.take_if(|(_, heard_at)| now - *heard_at >= job.get_suspicion_timeout());
        if self.join_timer.take_due(now, MAX_JOIN_INTERVAL.min(job.get_tick_interval() * 2)) {
            self.send_joins(context);
        }
        if let Some(outcome) = self.find_failure(context) {
            context.terminate_node(Termination::GaveUp(outcome));
        }
        let seed_index = self.seed_index.filter(|&index| self.should_bootstrap(context, index))?;
        Some(JobState::bootstrap(job, create_candidate(context), seed_index))
    }

    fn send_joins<S>(&mut self, context: &mut Context<S>) {
        if let Some((leader, _)) = self.leader {
            return context.send_message(leader, self.create_join(context, None));
        }
        let (first, rest) =
            context.config.seeds.split_at(context.config.get_bootstrap_seeds().len());
        let mut targets: Vec<_> =
            first.iter().zip(0..).map(|(&seed, index)| (seed, Some(index))).collect();
        targets.extend(context.config.known_addresses.iter().map(|&address| (address, None)));
        targets.extend(self.round_count.checked_rem(rest.len()).map(|index| (rest[index], None)));
        self.round_count += 1;
        for (address, seed_index) in targets {
            context.push_action(Action::SendToAddress {
                address,
                message: self.create_join(context, seed_index),
            });
        }
    }

    fn create_join<S>(&self, context: &Context<S>, seed_index: Option<u32>) -> Message {
        Message::Join(JoinRequest {
            candidate: create_candidate(context),
            fingerprint: context.config.fingerprint.clone(),
            previous_job: context.config.previous_job,
            heard_leader: self.heard_leader,
            seed_index,
        })
    }

    fn should_bootstrap<S>(&self, context: &Context<S>, own_index: u32) -> bool {
        let (config, now) = (&context.config, context.clock.now);
        let timeout = config.job.failure_timeout;
        let is_idle = |index| self.idle_seeds.get(&index).is_some_and(|&time| now - time < timeout);
        let have_all_answered =
            (0..).zip(context.config.get_bootstrap_seeds()).all(|(index, seed)| {
                index == own_index || is_idle(index) || self.failures.contains_key(seed)
            });
        let is_first = own_index == 0 && have_all_answered && config.known_addresses.is_empty();
        config.previous_job.is_none()
            && config.bootstrap_error.is_none()
            // A job that has stopped answering may have ended, and must not run a second time.
            && self.established_heard_at.is_none()
            && self.job_heard_at.is_none_or(|time| now - time >= timeout)
            && !(0..own_index).any(is_idle)
            && (is_first || now >= timeout * (own_index + 1))
    }

    /// Returns why this node stops looking for the job.
    fn find_failure<S>(&self, context: &Context<S>) -> Option<Outcome> {
        let (config, now) = (&context.config, context.clock.now);
        let timeout = config.job.failure_timeout;
        let silence = now - self.job_heard_at.unwrap_or_default();
        // Each seed waits one more failure timeout before it founds the job.
        let timeout_count = crate::get_bootstrap_seed_limit(&config.job.layout) as u32 + 4;
        let search_timeout = match config.previous_job {
            Some(_) => config.job.unrecoverable_timeout,
            None => config.job.start_timeout,
        };
        let has_timed_out = silence >= search_timeout.max(timeout * timeout_count);
        let own_seed = self.seed_index.map(|index| config.seeds[index as usize]);
        let addresses = context.config.get_bootstrap_seeds().iter().chain(&config.known_addresses);
        let mut addresses = addresses
            .filter(|&&address| Some(address) != own_seed && address != config.peer.address);
        let rejection = self.failures.iter().find_map(|(address, (failure, _))| match failure {
            AddressFailure::Rejected(reason) => {
                Some(format!("{address} refused this agent: {reason}"))
            }
            AddressFailure::Refused => None,
        });
        // A silent host can be a member of the job that keeps this node from bootstrapping one.
        let have_all_answered = addresses.clone().all(|address| {
            self.failures.contains_key(address)
                || self.idle_addresses.contains(address)
                || self
                    .idle_seeds
                    .keys()
                    .any(|&index| config.seeds.get(index as usize) == Some(address))
        });
        let have_all_failed = silence >= timeout
            && addresses.all(|address| {
                self.failures.get(address).is_some_and(|&(_, since)| now - since >= timeout)
            });

        if config.previous_job.is_some() {
            return (has_timed_out || have_all_failed).then(Outcome::describe_unreachable_job);
        }
        let message = match (rejection, &config.bootstrap_error) {
            (Some(rejection), _) if have_all_failed || has_timed_out => rejection,
            (_, Some(error)) if have_all_answered && silence >= timeout * 3 || has_timed_out => {
                error.clone()
            }
            _ if has_timed_out => format!(
                "no job answered at the seeds {:?} within --unrecoverable-timeout; at least one of them \
                 must be the --listen address of a running agent",
                context.config.get_bootstrap_seeds(),
            ),
            _ => return None,
        };
        Some(Outcome::Misconfigured(message))
    }
}

fn create_candidate<S>(Context { config, .. }: &Context<S>) -> Candidate {
    Candidate {
        peer: config.peer,
        node: config.node,
        host_name: config.host_name.clone(),
        domain: config.domain.clone(),
        launch: config.launch,
    }
}
