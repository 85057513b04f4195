//! Decisions that admit nodes, start the job and keep the Raft group complete.

use std::collections::BTreeMap;

use respare_types::Incarnation;
use respare_types::environment::EnvironmentChanges;
use respare_types::event::Outcome;

use super::admission::find_shared_token;
use super::{Coordinator, View};
use crate::entry::{Entry, VoterChange};
use crate::placement::{get_max_domain_size, place_nodes};
use crate::seeds::SeedSet;
use crate::state::Phase;

impl Coordinator {
    pub(super) fn decide_admission(&mut self, View { state, now, .. }: View) -> Option<Entry> {
        // Each admission goes to every member, so a large group that forms admits in batches.
        let member_count = state.members.len();
        if state.is_relayed()
            && self.admission_timer.get_elapsed(member_count, now)
                < state.config.get_heartbeat_interval()
            && member_count + self.candidates.len() < state.config.expected_node_count as usize
        {
            return None;
        }
        let mut candidates: Vec<_> = std::mem::take(&mut self.candidates).into_values().collect();
        candidates.retain(|candidate| {
            let incarnation = &candidate.peer.incarnation;
            !state.members.contains_key(incarnation) && !state.fenced.contains_key(incarnation)
        });
        if !candidates.is_empty() {
            return Some(Entry::Admit(candidates));
        }
        let refusals = std::mem::take(&mut self.refusals);
        if state.phase == Phase::Forming && !refusals.is_empty() {
            return Some(Entry::RecordRefusals(refusals));
        }
        let mut verified =
            self.reports.iter().filter(|(_, received)| received.report.has_verified_links);
        let is_withheld = |spare| {
            state
                .members
                .get(spare)
                .is_some_and(|member| state.broken_links.contains_key(&member.node))
        };
        verified
            .find(|(spare, _)| is_withheld(*spare))
            .map(|(&spare, _)| Entry::ReleaseSpare(spare))
    }

    /// Removes fenced voters before it adds new ones, because a smaller group of live voters
    /// tolerates at least as many further failures.
    pub(super) fn decide_voters(
        &mut self,
        View { state, consensus, leader, .. }: View,
    ) -> Option<Entry> {
        let voter_count = state.config.layout.get_voter_count() as usize;
        // A successor in a handover gets its vote together with its role.
        let mut learners = state.learners.iter().filter(|&&it| {
            state.find_handover_pair(it).is_none_or(|(_, successor)| successor != it)
        });
        let mut raft_members = state.voters.iter().chain(learners.clone());
        // After a revoked placement the group shrinks to the leader, which the next one puts in stripe 0.
        let is_obsolete = |&&voter: &&Incarnation| {
            !state.members.contains_key(&voter)
                || state.phase == Phase::Forming && voter != leader
                || state.learners.contains(&voter) && state.get_next_voter().is_none()
                || state.is_misplaced_voter(voter)
                    && (state.learners.contains(&voter)
                        || state.get_voter_peers().count() > voter_count)
        };
        let change = match raft_members.find(is_obsolete) {
            Some(&obsolete) => VoterChange::Remove(obsolete),
            None => match learners.next() {
                Some(&learner) => {
                    consensus.has_caught_up(learner).then_some(VoterChange::Promote(learner))?
                }
                None => VoterChange::AddLearner(state.get_next_voter()?),
            },
        };
        Some(Entry::ChangeVoters(change))
    }

    pub(super) fn decide_startup(&mut self, view: View) -> Option<Entry> {
        let state = view.state;
        match state.phase {
            Phase::Forming => self.decide_placement(view),
            Phase::Electing => {
                // A member that has lost the leader for long dissolves, so each one must confirm.
                let is_ready = |&member| {
                    self.get_report(member).is_some_and(|report| report.is_ready_to_claim)
                };
                (state.is_ready_to_claim() && state.members.keys().all(is_ready))
                    .then_some(Entry::ClaimOutput)
            }
            Phase::Claiming => self.decide_start(view),
            Phase::Running | Phase::Ended(_) => None,
        }
    }

    /// Starts the job once no other group can: by the claim of a shared directory, or else by the
    /// claims of a quorum of the seeds.
    fn decide_start(&mut self, View { state, bootstrap_seeds, now, .. }: View) -> Option<Entry> {
        let (mut tokens, mut seeds) = (BTreeMap::new(), SeedSet::default());
        for &member in state.members.keys() {
            let report = self.get_report(member)?;
            tokens.insert(member, report.output_token?);
            seeds = seeds.merge_with(report.seeds);
        }
        let is_shared = tokens.len() > 1 && tokens.values().min() == tokens.values().max();
        if is_shared || seeds.is_quorum(bootstrap_seeds.len()) {
            let slots = state.stripes.iter().flat_map(|stripe| stripe.get_worker_slots());
            let environments = slots.map(|slot| match slot.holder {
                Some(worker) => self.get_report(worker)?.environment_changes.clone(),
                None => Some(EnvironmentChanges::default()),
            });
            let environments = (0..).zip(environments.collect::<Option<Vec<_>>>()?);
            let environments = environments.filter(|(_, it)| *it != EnvironmentChanges::default());
            return Some(Entry::Start {
                output_token: find_shared_token(state, &tokens),
                worker_environments: environments.collect(),
            });
        }
        (self.seed_timer.get_elapsed((), now) >= state.config.start_timeout).then(|| {
            let absent = bootstrap_seeds.iter().enumerate();
            let absent = absent.filter(|&(index, _)| !seeds.contains_index(index));
            Entry::End(Outcome::Misconfigured(format!(
                "the seeds {:?} did not join within --unrecoverable-timeout, and may belong to \
                 another run of this job; without a shared output directory, the start requires \
                 more than half of the first {} --seeds, or half of them \
                 including the first",
                Vec::from_iter(absent.map(|(_, address)| address)),
                crate::get_bootstrap_seed_limit(&state.config.layout),
            )))
        })
    }

    fn decide_placement(&mut self, View { state, leader, now, .. }: View) -> Option<Entry> {
        let config = &state.config;
        let node_count = state.members.len();
        self.max_member_count = self.max_member_count.max(node_count);
        let idle_time = self.member_count_timer.get_elapsed(self.max_member_count, now);
        let may_grow = idle_time < config.failure_timeout * 2;
        if node_count < config.expected_node_count as usize && may_grow {
            return None;
        }
        let mut members: Vec<_> = state.members.values().collect();
        // Neighboring hosts usually have neighboring addresses.
        members.sort_by_key(|member| (member.peer.address.ip(), member.node));
        let leader_index = members.iter().position(|member| member.peer.incarnation == leader)?;
        members.rotate_left(leader_index);
        let nodes: Vec<_> = members
            .iter()
            .map(|member| (member.peer.incarnation, member.domain.as_deref()))
            .collect();
        if node_count >= config.get_required_node_count() as usize {
            let mut layout = config.layout;
            if config.is_stripe_width_automatic {
                let domain_size = get_max_domain_size(&nodes);
                layout = layout.choose_stripe_width(domain_size, node_count as u32);
                // Further agents would separate the domains better.
                if may_grow && layout != layout.choose_stripe_width(domain_size, u32::MAX) {
                    return None;
                }
            }
            let placement = place_nodes(&layout, &nodes)?;
            return Some(Entry::Place { stripe_width: layout.stripe_width, placement });
        }
        let layout = &config.layout;
        // Short partitions can keep the agents apart although none is absent for the whole timeout.
        self.member_times.extend(members.iter().map(|member| (member.peer.address, now)));
        self.member_times.retain(|_, time| now - *time < config.start_timeout);
        let lacks_agents = self.member_times.len() < config.get_required_node_count() as usize;
        let timeout = config.start_timeout * if lacks_agents { 1 } else { 2 };
        (idle_time >= timeout).then(|| {
            Entry::End(Outcome::Misconfigured(format!(
                "only {node_count} agents joined within --unrecoverable-timeout; the job needs {}: {} \
                 workers, {} parity nodes and {} further voters{}",
                config.get_required_node_count(),
                layout.get_worker_count(),
                layout.get_stripe_count() * layout.parity_count,
                layout.get_extra_voter_count(),
                state.refusals.describe_agents(),
            )))
        })
    }
}
