//! The replicated state of a job: a pure function of the log.

mod apply;
mod encoding_choice;
mod epochs;
mod handover;
mod membership;
mod neighbors;
mod outage;
mod pieces;
mod rank_failures;
mod refusals;
mod replacements;
mod signals;
mod speculation;
mod stripe;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use respare_types::environment::EnvironmentChanges;
use respare_types::event::{Outcome, Role};
use respare_types::interval::CostHistory;
use respare_types::ranks::{Cut, RankFailure};
use respare_types::signal::JobSignal;
use respare_types::{
    Epoch, Generation, Incarnation, JobId, LaunchId, NodeId, Peer, Step, TransferId,
};
use serde::{Deserialize, Serialize};

use crate::entry::Candidate;
pub use crate::entry::{EpochPurpose, EpochStatistics};
use crate::{CheckpointInterval, JobConfig};
pub use encoding_choice::EncodingChoice;
pub use handover::Handover;
pub use neighbors::HostHistory;
pub use outage::Outage;
pub use rank_failures::RankFailureHistory;
pub use refusals::Refusals;
pub use speculation::Speculation;
pub use stripe::{Repair, Slot, Stripe};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobState {
    /// The Raft index of the last applied entry.
    pub index: u64,
    pub job: JobId,
    /// The bootstrap node's position among the seeds. Of two groups that form at once, the lower stays.
    pub bootstrap_seed_index: u32,
    pub config: JobConfig,
    pub phase: Phase,
    pub members: BTreeMap<Incarnation, Member>,
    /// Every incarnation that was ever removed, and whether it was being drained, so that it must not rejoin.
    pub fenced: BTreeMap<Incarnation, bool>,
    /// For a node that was fenced for broken links, the other ends. It is not assigned again
    /// before it has reached them.
    pub broken_links: BTreeMap<NodeId, Vec<NodeId>>,
    /// The nodes that were fenced for a fault while they were alive. As spares they are assigned last.
    pub faulty_nodes: BTreeSet<NodeId>,
    pub hosts: HostHistory,
    /// Empty once the job runs.
    pub refusals: Refusals,
    pub voters: BTreeSet<Incarnation>,
    pub learners: BTreeSet<Incarnation>,
    /// The voters before the last handover, while an entry needs a majority of them too.
    pub previous_voters: BTreeSet<Incarnation>,
    /// The voters that the last handover has fenced. They only take part in Raft, until they are released.
    pub outgoing_voters: BTreeMap<Incarnation, Peer>,
    /// The nodes and reasons of the `node_fenced` events that wait for that release.
    pub unannounced_fences: Vec<(NodeId, String)>,
    pub stripes: Vec<Stripe>,
    /// The nodes that pad the Raft group when stripe 0 has fewer than 2m + 1 members.
    pub extra_voters: Vec<Option<Incarnation>>,
    pub handover: Option<Handover>,
    /// The launch whose nodes have the job.
    pub launch: LaunchId,
    /// The launches from which the job was taken over, oldest first.
    pub retired_launches: Vec<LaunchId>,
    /// The launches that have been cancelled before they had the job.
    pub cancelled_launches: BTreeSet<LaunchId>,
    /// The launches of which a node has been fenced, whether or not they had the job at that time.
    pub launches_with_fenced_nodes: BTreeSet<LaunchId>,
    /// The token of the output directory, if all nodes share it.
    pub output_token: Option<u64>,
    /// By worker index, how the first worker has differed from `config.environment`. Its ranks get that
    /// environment in every generation. Equal ones are omitted, because every member gets this map.
    pub worker_environments: Arc<BTreeMap<u32, EnvironmentChanges>>,
    pub generation: Generation,
    /// Present until every rank of `generation` computes.
    pub recovery: Option<Recovery>,
    /// The failure with which the program has ended `generation`.
    pub program_failure: Option<RankFailure>,
    pub rank_failures: RankFailureHistory,
    pub outage: Option<Outage>,
    pub saved: Option<SavedEpoch>,
    pub open: Option<OpenEpoch>,
    /// Present until the next epoch opens, or the job rolls back.
    pub postponement: Option<Postponement>,
    /// The memory that every worker had for parity at the last cut.
    pub worker_free_bytes: u64,
    /// Whether a periodic epoch was aborted since the last commit or rollback.
    pub is_epoch_overdue: bool,
    pub stop_requested: bool,
    /// Every signal for the ranks, with the generation in which it arrived.
    pub signals: Vec<(JobSignal, Generation)>,
    /// The requests for spares that no node has answered yet, with the nodes that make them.
    pub spare_requests: BTreeMap<u32, Incarnation>,
    /// The requests that have passed to another node, which may yet find that no command has made them.
    pub reassigned_requests: BTreeSet<u32>,
    /// The slots, by stripe and shard index, from which a slow node was drained. If its successor is
    /// slow too, the cause is the work, so no slot is drained twice.
    pub slow_slots: BTreeSet<(u32, u32)>,
    pub counters: Counters,
    pub cost_history: CostHistory,
    pub encoding_choice: EncodingChoice,
    /// The job's run time at the last commit.
    pub run_time: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// The bootstrap node waits for nodes.
    Forming,
    /// Roles are assigned, and the Raft group grows to 2m + 1 voters.
    Electing,
    /// Every node claims the output directory.
    Claiming,
    Running,
    Ended(Outcome),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub peer: Peer,
    pub node: NodeId,
    pub host_name: String,
    pub domain: Option<String>,
    pub role: Role,
    /// `None` for a spare.
    pub stripe: Option<u32>,
    pub is_draining: bool,
    pub launch: LaunchId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    /// The longest rebuild of this recovery so far.
    pub rebuild_time: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedEpoch {
    pub epoch: Epoch,
    pub step: Step,
    /// Whether the ranks have finished, and only their output remains to be published.
    pub is_final: bool,
    pub stop_requested: bool,
    pub statistics: EpochStatistics,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenEpoch {
    pub epoch: Epoch,
    pub purpose: EpochPurpose,
    pub transfer: TransferId,
    /// `None` until the workers have reported their call limits.
    pub cut: Option<Cut>,
}

/// Why the epoch that is due has not opened.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Postponement {
    /// What a seal would have copied when the wait began.
    pub unsealed_bytes: u64,
    pub max_wait: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    pub last_epoch: Epoch,
    pub last_transfer: TransferId,
    pub next_node: NodeId,
    /// The number of events that the log has produced.
    pub event_count: u64,
    pub saved_epoch_count: u64,
    /// The saved epochs in which the program had advanced since the previous one.
    pub progress_count: u64,
    /// Rollbacks other than for a drain.
    pub failure_count: u32,
    /// Rollbacks for a killed rank since the saved step last advanced.
    pub kill_count: u32,
    /// Rollbacks for a crashed rank since the saved step last advanced.
    pub crash_count: u32,
    /// Rollbacks for a premature signal or an outage since the saved step last advanced.
    pub interruption_count: u32,
    /// Nodes fenced for a fault of their own since the saved step last advanced.
    pub fault_count: u32,
    /// The time spent in past outages with errors of the file system since then.
    pub file_system_wait_time: Duration,
    /// Whether the job has got SIGTERM since then, other than as an early request to stop.
    pub has_pending_termination: bool,
    /// The number of the last request for a spare.
    pub last_spare_request: u32,
    /// Requests for spares that have failed since a new node last joined.
    pub failed_request_count: u32,
    /// Epochs aborted since the last commit.
    pub abort_count: u32,
    /// Of those, the epochs whose cut the program refused.
    pub refusal_count: u32,
    /// Of those, the epochs whose encoding failed.
    pub failed_encoding_count: u32,
    /// The doublings of the transfer deadline: one more for each miss, and fewer after a fast epoch.
    pub deadline_count: u32,
}

impl JobState {
    /// The index of the state that a bootstrap node starts from.
    pub(crate) const INITIAL_INDEX: u64 = 1;

    /// Returns the state of a job whose only member and voter is `first_member`.
    pub(crate) fn bootstrap(
        config: JobConfig,
        first_member: Candidate,
        bootstrap_seed_index: u32,
    ) -> Self {
        let incarnation = first_member.peer.incarnation;
        let mut state = Self {
            index: Self::INITIAL_INDEX,
            job: JobId(incarnation.0),
            bootstrap_seed_index,
            config,
            phase: Phase::Forming,
            members: BTreeMap::new(),
            fenced: BTreeMap::new(),
            broken_links: BTreeMap::new(),
            faulty_nodes: BTreeSet::new(),
            hosts: HostHistory::default(),
            refusals: Refusals::default(),
            voters: BTreeSet::from([incarnation]),
            learners: BTreeSet::new(),
            previous_voters: BTreeSet::new(),
            outgoing_voters: BTreeMap::new(),
            unannounced_fences: Vec::new(),
            stripes: Vec::new(),
            extra_voters: Vec::new(),
            handover: None,
            launch: LaunchId::default(),
            retired_launches: Vec::new(),
            cancelled_launches: BTreeSet::new(),
            launches_with_fenced_nodes: BTreeSet::new(),
            output_token: None,
            worker_environments: Arc::default(),
            generation: Generation(0),
            recovery: None,
            program_failure: None,
            rank_failures: RankFailureHistory::default(),
            outage: None,
            saved: None,
            open: None,
            postponement: None,
            worker_free_bytes: u64::MAX,
            is_epoch_overdue: false,
            stop_requested: false,
            signals: Vec::new(),
            spare_requests: BTreeMap::new(),
            reassigned_requests: BTreeSet::new(),
            slow_slots: BTreeSet::new(),
            counters: Counters::default(),
            encoding_choice: EncodingChoice::default(),
            cost_history: CostHistory::default(),
            run_time: Duration::ZERO,
        };
        state.admit_candidate(&first_member, &mut Vec::new());
        state
    }

    /// Returns whether the job may own the output directory, so that it cannot be bootstrapped again.
    pub fn is_established(&self) -> bool {
        !matches!(self.phase, Phase::Forming | Phase::Electing)
    }

    /// Returns whether the final epoch is saved.
    pub fn is_finished(&self) -> bool {
        self.saved.is_some_and(|saved| saved.is_final)
    }

    /// Returns the outcome that the job has once its final epoch, which is saved, is published.
    pub fn get_final_outcome(&self) -> Option<Outcome> {
        self.is_finished().then(|| self.get_program_outcome())
    }

    /// Returns how the program has ended, once the final epoch is open.
    pub fn get_program_outcome(&self) -> Outcome {
        self.program_failure.as_ref().map_or(Outcome::Succeeded, RankFailure::to_outcome)
    }

    pub fn get_saved_epoch(&self) -> Option<Epoch> {
        self.saved.map(|saved| saved.epoch)
    }

    /// Returns the workers in the order of their worker indexes.
    pub fn get_workers(&self) -> impl Iterator<Item = Incarnation> {
        self.stripes
            .iter()
            .flat_map(|stripe| stripe.get_worker_slots())
            .filter_map(|slot| slot.holder)
    }

    /// Returns the voters that are not fenced.
    pub fn get_voter_peers(&self) -> impl Iterator<Item = Peer> {
        self.voters.iter().filter_map(|voter| Some(self.members.get(voter)?.peer))
    }

    pub fn get_stripe_of(&self, incarnation: Incarnation) -> Option<&Stripe> {
        Some(&self.stripes[self.members.get(&incarnation)?.stripe? as usize])
    }

    pub fn find_node(&self, node: NodeId) -> Option<&Member> {
        self.members.values().find(|member| member.node == node)
    }

    /// Returns the spares of the current launch that can be assigned.
    pub fn get_available_spares(&self) -> impl Iterator<Item = &Member> {
        self.get_spares().filter(|spare| spare.launch == self.launch)
    }

    /// Returns the spares of all launches that can be assigned.
    pub(crate) fn get_spares(&self) -> impl Iterator<Item = &Member> {
        self.members.values().filter(|member| {
            member.role == Role::Spare
                && !member.is_draining
                && !self.broken_links.contains_key(&member.node)
        })
    }

    /// Returns how many more nodes the vacancies and the pool of spares need than are requested.
    pub(crate) fn count_missing_spares(&self) -> usize {
        let slots = self.stripes.iter().flat_map(|stripe| &stripe.slots).map(|slot| slot.holder);
        let holders: BTreeSet<_> =
            slots.chain(self.extra_voters.iter().copied()).flatten().collect();
        let required_count = self.config.get_required_node_count() + self.config.layout.spare_count;
        (required_count as usize + self.count_unreplaced_members()).saturating_sub(
            holders.len() + self.get_available_spares().count() + self.spare_requests.len(),
        )
    }

    /// Returns the stripe and the first shard index of a shard holder.
    pub fn find_slot(&self, incarnation: Incarnation) -> Option<(u32, u32)> {
        let stripe = self.members.get(&incarnation)?.stripe?;
        Some((stripe, self.stripes[stripe as usize].get_shard_indexes(incarnation).next()?))
    }

    /// Returns the member of stripe 0 that should become a voter next.
    pub(crate) fn get_next_voter(&self) -> Option<Incarnation> {
        let voters = self.voters.iter().filter(|&&voter| !self.is_misplaced_voter(voter));
        if voters.count() >= self.config.layout.get_voter_count() as usize {
            return None;
        }
        // Parity nodes come first: they run no ranks, so they answer fastest.
        let holders = self.stripes.first()?.slots.iter().rev().filter_map(|slot| slot.holder);
        let extra_voters = self.extra_voters.iter().flatten().copied();
        extra_voters.chain(holders).find(|&node| !self.voters.contains(&node))
    }

    /// Returns whether the Raft group is complete, and the output directory is not claimed yet.
    pub(crate) fn is_ready_to_claim(&self) -> bool {
        self.phase == Phase::Electing && self.get_next_voter().is_none()
    }

    /// Returns whether `stripe` tolerates as many failures as configured.
    pub(crate) fn has_full_redundancy(&self, stripe: usize) -> bool {
        let voter_count = self.config.layout.get_voter_count() as usize;
        // A voter that has become a worker of another stripe fails with that stripe.
        let has_moved = |voter: Peer| self.members[&voter.incarnation].stripe > Some(0);
        let has_voters =
            self.get_voter_peers().count() >= voter_count && !self.get_voter_peers().any(has_moved);
        // The extra rows depend on the memory, and not on a repair.
        let absent_count = self.stripes[stripe].count_absent_extra_rows();
        self.stripes[stripe].count_lost_shards(|_| false) == absent_count
            && (stripe != 0 || has_voters)
    }

    /// Returns whether `stripe` can be decoded without the nodes for which `is_lost` holds.
    pub(crate) fn can_decode(
        &self,
        stripe: &Stripe,
        is_lost: impl Fn(Incarnation) -> bool,
    ) -> bool {
        !self.is_established() || stripe.count_lost_shards(is_lost) <= stripe.get_row_count()
    }

    /// Returns whether a majority of the voters is neither fenced nor one for which `is_lost` holds.
    pub(crate) fn has_quorum_without(&self, is_lost: impl Fn(Incarnation) -> bool) -> bool {
        2 * self.get_voter_peers().filter(|voter| !is_lost(voter.incarnation)).count()
            > self.voters.len()
    }

    /// Returns the time from a commit to the next periodic epoch, after `run_time` of the job.
    pub fn get_checkpoint_interval(&self, run_time: Duration) -> Option<Duration> {
        match self.config.checkpoint_interval {
            CheckpointInterval::Never => None,
            CheckpointInterval::Fixed(interval) => Some(interval),
            CheckpointInterval::Auto => Some(
                self.cost_history.choose_interval(self.estimate_time_between_failures(run_time)),
            ),
        }
    }

    pub(crate) fn estimate_time_between_failures(&self, run_time: Duration) -> Option<Duration> {
        self.config.mean_time_between_failures.or(run_time.checked_div(self.counters.failure_count))
    }

    /// Returns the outcome for `stripe`, which has also lost the nodes for which `is_lost` holds.
    pub(crate) fn describe_loss(
        &self,
        stripe: usize,
        is_lost: impl Fn(Incarnation) -> bool,
        cause: &str,
    ) -> Outcome {
        let lost_slots = self.stripes.get(stripe).into_iter().flat_map(|stripe| {
            let indexes = stripe.select_shards(|slot| slot.intact_since.is_none());
            let indexes = indexes.filter(|&index| !stripe.is_row_on_workers(index));
            indexes.map(|index| stripe.slots[index as usize])
        });
        let mut nodes: BTreeSet<NodeId> = lost_slots.filter_map(|slot| slot.lost_node).collect();
        let members = self.members.values().filter(|member| member.stripe == Some(stripe as u32));
        nodes.extend(
            members.filter(|member| is_lost(member.peer.incarnation)).map(|member| member.node),
        );
        let saved = self.saved.map(|saved| (saved.epoch, saved.step));
        let absent_count = self.stripes.get(stripe).map_or(0, Stripe::count_absent_extra_rows);
        let row_count = self.config.layout.get_row_count() - absent_count as u32;
        Outcome::describe_loss(stripe, &nodes, row_count, cause, saved)
    }

    fn allocate_transfer(&mut self) -> TransferId {
        self.counters.last_transfer.0 += 1;
        self.counters.last_transfer
    }
}
