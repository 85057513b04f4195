//! Checks the promises against what the models really hold and publish. A violation is a panic
//! whose message starts with the name of the promise.

mod launches;
mod lead;
mod leases;
mod log;
mod neighbors;
mod outages;
mod result;
mod seeds;
mod services;
mod shards;
mod tolerance;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};

use respare_protocol::state::Phase;
use respare_protocol::{Action, JobState, MemberMessage, Message, Termination};
use respare_types::event::Event;
use respare_types::ranks::{GenerationPlan, RankCommand};
use respare_types::{Epoch, Generation, Incarnation, LaunchId, Peer};

use crate::model::agent::{Host, get_host_index};
use crate::model::shard::{ShardHandle, WorkerContent};
use crate::scenario::Profile;
use crate::simulation::Context;
use crate::{HostIndex, Mark, NEVER, Scenario, Time};
use lead::LeadTracker;
use shards::ShardChecker;
pub use tolerance::Impairment;
use tolerance::Tolerance;

pub struct Checker<'a> {
    scenario: &'a Scenario,
    /// The values of a run without failures, by rank and step.
    reference: Vec<Vec<u64>>,
    /// The number of published lines of each rank.
    published_counts: Vec<u64>,
    pub shards: ShardChecker,
    pub lead: LeadTracker,
    /// The log index of the last transition with an event.
    last_event_index: u64,
    /// The transfers that the injector has reset since the last commit.
    pub reset_count: u32,
    /// How many more healthy workers the job may replace to find the cause of errors.
    pub trial_fence_count: u32,
    tolerance: Tolerance,
    lease_holders: leases::LeaseHolders,
    /// The newest state that any node has applied.
    committed: Option<JobState>,
    /// The index of the state that each host had at its last check.
    applied_indexes: Vec<u64>,
    /// The saved epoch and the generation that each member had at its last check.
    applied_epochs: BTreeMap<Incarnation, (Option<Epoch>, Generation)>,
    /// The step of the last saved epoch of ranks, and the time of the last commit or recovery.
    saved_step: Option<u64>,
    saved_at: Time,
    /// The signals that preceded the opening of the newest epoch.
    opening_signal_count: usize,
    /// The step at which the program was told to stop.
    stop_step: Option<u64>,
    generation_workers: BTreeMap<Generation, Vec<Peer>>,
    numbered_events: BTreeMap<u64, Event>,
    /// The requests for which the spare command has run.
    spare_commands: BTreeSet<u32>,
    /// Since when an aborted epoch could have been opened again.
    retry_due_at: Option<Time>,
    replacement_awaited_since: Option<Time>,
    /// The launch of every node that has been a member.
    member_launches: BTreeMap<Incarnation, LaunchId>,
    elected_at: Time,
    terminations: Vec<(Incarnation, Termination)>,
    /// The time at which the last fault that is not permanent ends.
    healed_at: Time,
    /// The last time at which the job had ended and no agent was running.
    idle_until: Time,
    /// The end of the network delays that count as no fault.
    pub delayed_until: Time,
    /// The time of the last fault, and of the last change of a member.
    faulted_at: Option<Time>,
    reconfigured_at: Time,
    /// The commits since that change and since the recovery from the last fault.
    steady_commit_count: u32,
    /// For each worker, the generations in which one of its ranks has failed.
    failed_generations: BTreeMap<Incarnation, BTreeSet<Generation>>,
    /// The hosts with a fault of their own, which outlasts their agents.
    pub faulty_hosts: BTreeSet<HostIndex>,
    /// The nodes on those hosts that the job had no reason or no way to keep from becoming workers.
    last_resort_workers: BTreeSet<Incarnation>,
    permanent_outage_at: Option<Time>,
    has_outage_timed_out: bool,
    /// When a transfer over links with a limited rate last advanced.
    pub payload_moved_at: Option<Time>,
    /// When the ranks of a worker last exited.
    pub ranks_exited_at: Time,
}

impl<'a> Checker<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self {
            scenario,
            reference: scenario.program.compute_reference(),
            published_counts: vec![0; scenario.program.rank_count as usize],
            shards: ShardChecker::default(),
            lead: LeadTracker::default(),
            last_event_index: 0,
            reset_count: 0,
            trial_fence_count: 0,
            tolerance: Tolerance::default(),
            lease_holders: Default::default(),
            committed: None,
            applied_indexes: vec![0; scenario.host_count],
            applied_epochs: BTreeMap::new(),
            saved_step: None,
            opening_signal_count: 0,
            saved_at: 0,
            stop_step: None,
            generation_workers: BTreeMap::new(),
            numbered_events: BTreeMap::new(),
            spare_commands: BTreeSet::new(),
            retry_due_at: None,
            replacement_awaited_since: None,
            member_launches: BTreeMap::new(),
            elected_at: 0,
            terminations: Vec::new(),
            healed_at: 0,
            idle_until: 0,
            delayed_until: 0,
            faulted_at: None,
            reconfigured_at: 0,
            steady_commit_count: 0,
            failed_generations: BTreeMap::new(),
            faulty_hosts: BTreeSet::new(),
            last_resort_workers: BTreeSet::new(),
            permanent_outage_at: None,
            has_outage_timed_out: false,
            payload_moved_at: None,
            ranks_exited_at: 0,
        }
    }

    pub fn get_committed_state(&self) -> Option<&JobState> {
        self.committed.as_ref()
    }

    pub fn is_job_established(&self) -> bool {
        self.committed.as_ref().is_some_and(JobState::is_established)
    }

    pub fn is_job_running(&self) -> bool {
        self.committed.as_ref().is_some_and(|state| state.phase == Phase::Running)
    }

    /// Returns whether every stripe would have at most m failures with `impairment`.
    pub fn can_tolerate(&self, hosts: &[Host], impairment: &Impairment, now: Time) -> bool {
        let Some(state) = &self.committed else { return true };
        !self.tolerance.would_exceed(state, hosts, &self.shards, Some(impairment), now)
    }

    pub fn record_impairment(&mut self, impairment: Impairment, now: Time, ends_at: Time) {
        self.tolerance.start_times.push(now);
        if let Impairment::Shard(incarnation, epoch) = impairment {
            self.shards.record_damage(incarnation, epoch);
        }
        if ends_at < NEVER {
            self.healed_at = self.healed_at.max(ends_at);
        }
        self.tolerance.impairments.push((impairment, ends_at));
    }

    /// Notes a fault that the injector has completed.
    pub fn record_fault(&mut self, hosts: &[Host], now: Time) {
        (self.healed_at, self.faulted_at) = (self.healed_at.max(now), Some(now));
        self.update_tolerance(hosts, now);
    }

    fn update_tolerance(&mut self, hosts: &[Host], now: Time) {
        if let Some(state) = self.committed.as_ref().filter(|state| state.is_established())
            && self.tolerance.would_exceed(state, hosts, &self.shards, None, now)
        {
            self.tolerance.is_exceeded = true;
            // Before the start, a node that is cut off for long leaves the group.
            self.tolerance.may_stop |=
                self.scenario.profile != Profile::Transient || state.phase == Phase::Claiming;
        }
    }

    /// Checks the node on `host` after a poll that has returned `actions`.
    pub fn check_node(
        &mut self,
        context: &mut Context,
        hosts: &[Host],
        host: HostIndex,
        actions: &[Action<ShardHandle>],
    ) {
        // A leader commits the entries of earlier terms in the poll in which it is elected.
        let is_election = |action| {
            matches!(action, &Action::Emit { event: Event::CoordinatorElected { .. }, .. })
        };
        if actions.iter().any(is_election) {
            self.elected_at = context.now;
        }
        let agent = hosts[host].agent.as_ref().expect("the host runs an agent");
        let Some(state) = agent.node.get_state() else { return };
        self.check_lease(&hosts[host], host, context.now);
        let has_changed =
            std::mem::replace(&mut self.applied_indexes[host], state.index) != state.index;
        let (epoch, generation) = (state.get_saved_epoch(), state.generation);
        if has_changed
            && let Some(old) =
                self.applied_epochs.insert(agent.peer.incarnation, (epoch, generation))
            && old.0 < epoch
            && old.1 < generation
            && state.get_worker_index(agent.peer.incarnation).is_some()
        {
            context.record_mark(Mark::CommitAndRollbackSeenTogether, host);
        }
        match &self.committed {
            Some(committed) if committed.job == state.job => {
                if state.index > committed.index {
                    self.check_transition(context, hosts, host, state);
                } else if has_changed && state.index == committed.index {
                    assert!(state == committed, "P4: replicas differ at index {}", state.index);
                }
            }
            Some(committed) if committed.is_established() => {
                self.tolerance.has_competing_job |= state.is_established();
                if !has_started(state) {
                    return;
                }
                assert!(
                    !has_started(committed),
                    "P4: job {} runs beside job {}",
                    state.job,
                    committed.job
                );
                self.check_transition(context, hosts, host, state);
            }
            _ if has_changed => self.check_transition(context, hosts, host, state),
            _ => {}
        }
    }

    /// Checks that the node on `host` has every shard of the saved epoch that the log calls intact.
    pub fn check_retention(&self, hosts: &[Host], host: HostIndex) {
        let agent = hosts[host].agent.as_ref().expect("the host runs an agent");
        let find_missing = |state| self.shards.find_missing_shard(state, agent.peer.incarnation);
        if let Some(shard_index) = self.committed.as_ref().and_then(find_missing) {
            panic!("P1: host {host} lacks shard {shard_index} of the saved epoch");
        }
    }

    pub fn check_action(
        &mut self,
        context: &mut Context,
        own: Incarnation,
        action: &Action<ShardHandle>,
    ) {
        let host = get_host_index(own);
        match action {
            Action::Rank(RankCommand::StartGeneration(plan)) => {
                self.check_generation(context, own, plan)
            }
            Action::Rank(RankCommand::CommitSnapshot { epoch, .. }) => {
                self.shards.check_release(own, *epoch)
            }
            Action::Emit { event, sequence } => self.check_event(context, host, event, *sequence),
            Action::Send {
                message: Message::Member { message: MemberMessage::Raft { state: Some(_), .. }, .. },
                ..
            } => context.record_mark(Mark::RaftSnapshotSent, host),
            _ => {}
        }
    }

    fn check_generation(&mut self, context: &mut Context, own: Incarnation, plan: &GenerationPlan) {
        let GenerationPlan { generation, worker_index, resume, .. } = *plan;
        let workers =
            self.generation_workers.entry(generation).or_insert_with(|| plan.workers.clone());
        assert!(
            *workers == plan.workers && workers[worker_index as usize].incarnation == own,
            "P4: two nodes run worker {worker_index} in generation {generation}"
        );
        let state = self.committed.as_ref().expect("a job runs");
        if generation == state.generation {
            let resumed = resume.map(|resume| (resume.epoch, resume.step.0));
            let saved = state.get_saved_epoch().zip(self.saved_step);
            assert_eq!(
                resumed, saved,
                "P5: generation {generation} does not resume the latest saved epoch"
            );
        }
        if resume.is_none() && generation.0 > 0 {
            context.record_mark(Mark::RestartedFromBeginning, get_host_index(own));
        }
    }

    /// Checks that the output grows without gaps, by correct lines of saved epochs only.
    pub fn check_publication(
        &mut self,
        context: &mut Context,
        publisher: Incarnation,
        content: &WorkerContent,
    ) {
        let state = self.committed.as_ref().expect("a job runs");
        let step = content.step;
        assert!(
            state.is_finished() || Some(step) <= self.saved_step,
            "P3: the unsaved step {step} is published"
        );
        if state.fenced.contains_key(&publisher) {
            context.record_mark(Mark::FencedNodePublished, get_host_index(publisher));
        }
        for (rank, lines) in (content.first_rank as usize..).zip(&content.output) {
            let (first_step, count) = (content.first_output_step, &mut self.published_counts[rank]);
            assert!(
                first_step <= *count,
                "P3: the output of rank {rank} skips from step {count} to {first_step}"
            );
            let expected = &self.reference[rank][first_step as usize + 1..][..lines.len()];
            assert!(lines == expected, "P3: rank {rank} publishes wrong output before step {step}");
            *count = step.max(*count);
        }
    }
}

fn has_started(state: &JobState) -> bool {
    state.counters.last_epoch.0 > 0 || state.recovery.is_some() || state.phase == Phase::Running
}
