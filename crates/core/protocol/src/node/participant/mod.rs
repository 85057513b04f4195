//! A node's part in its stripe: holds shards, and commands its ranks and its data plane.

mod handover;
mod payload;
mod ranks;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use respare_types::event::Outcome;
use respare_types::pieces::PieceLayout;
use respare_types::ranks::{CheckpointMode, MemoryShortage, MessageCount, SnapshotSummary};
use respare_types::transfer::TransferCommand;
use respare_types::transfer::TransferError;
use respare_types::{Epoch, Generation, Incarnation, Rank, TransferId};

use super::links::Stall;
use super::{Action, Context};
use crate::JobState;
use crate::message::{EpochProgress, Queries, RanksReport, Report};
use crate::state::{Phase, Stripe};
use handover::plan_copy;
use payload::Payload;
use transfers::plan_transfer;

/// After this many transfers in a row with a damaged segment, their links count as broken.
const MAX_DAMAGED_TRANSFER_COUNT: usize = 6;

/// The epoch in which the supervisor is engaged.
struct Snapshot {
    epoch: Epoch,
    shard_index: u32,
    stage: SnapshotStage,
    /// With the time at which it arrived.
    summary: Option<(SnapshotSummary, Duration)>,
    message_counts: Vec<MessageCount>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SnapshotStage {
    Holding,
    Taking,
    /// The epoch is saved. In blocking mode the shard is still live memory.
    Committing,
}

/// The transfer that the job state calls for in this node's stripe.
struct TransferPlan {
    id: TransferId,
    epoch: Epoch,
    is_repair: bool,
    is_speculative: bool,
    sources: Vec<u32>,
    destinations: Vec<u32>,
    pieces: Option<PieceLayout>,
}

struct ActiveTransfer {
    plan: TransferPlan,
    source: Option<u32>,
    destination: Option<u32>,
    /// The epoch of the request's base shards.
    base_epoch: Option<Epoch>,
    started_at: super::Clock,
    is_cancelled: bool,
}

pub(super) struct Participant<S> {
    pub fatal: Option<Outcome>,
    requested_epoch: Option<Epoch>,
    memory_shortage: Option<MemoryShortage>,
    /// By epoch and shard index. Dropping the last handle frees a shard.
    shards: BTreeMap<(Epoch, u32), S>,
    /// The same for an epoch with a `PieceLayout`. A worker's shard and piece are lost together.
    pieces: BTreeMap<(Epoch, u32), Vec<S>>,
    /// The stripe of `shards` and `pieces`. It never changes on a worker.
    stripe_index: Option<usize>,
    ranks: Option<RanksReport>,
    /// The last generation whose ranks the supervisor was told to kill.
    killed_generation: Option<Generation>,
    stalled_rank_peers: Option<Vec<u32>>,
    snapshot: Option<Snapshot>,
    last_snapshot_epoch: Epoch,
    epoch_progress: Option<(Epoch, EpochProgress)>,
    transfer: Option<ActiveTransfer>,
    payload: Option<Payload>,
    last_transfer: TransferId,
    has_transfer_failed: bool,
    /// The first rank of this worker.
    first_rank: Rank,
    /// When the rebuild of this worker's shard last lacked memory beside ranks that held their state.
    rebuild_shortage_at: Option<Duration>,
    copy_peer: Option<Incarnation>,
    /// The sender of each damaged segment or frame since the last successful transfer.
    damage_senders: Vec<Incarnation>,
    repair_result: Option<(TransferId, Result<Duration, TransferError>)>,
    /// The saved epoch that the ranks of this generation resume and have not been given yet.
    awaited_restore: Option<Epoch>,
    /// The epoch of a corrupt shard that the supervisor may still hold, and has yet to report.
    dropped_epoch: Option<Epoch>,
    resumed_epoch: Option<Epoch>,
    /// The current generation has been told of this many of `JobState::signals`.
    signal_count: usize,
    /// The saved epoch, with the time at which this node has learned of it.
    saved_since: Option<(Option<Epoch>, Duration)>,
    /// Whether that time is the one of the commit or of the job's start, and not that of a later join.
    has_seen_save: bool,
    /// The age of the saved epoch at the start of the current generation.
    lost_time: Duration,
    requested_publication: Option<Epoch>,
    pub published: Option<Epoch>,
    publication_error: Option<String>,
    last_write_probe: respare_types::writes::ProbeId,
}

impl<S> Default for Participant<S> {
    fn default() -> Self {
        Self {
            fatal: None,
            requested_epoch: None,
            memory_shortage: None,
            shards: BTreeMap::new(),
            pieces: BTreeMap::new(),
            stripe_index: None,
            ranks: None,
            killed_generation: None,
            stalled_rank_peers: None,
            snapshot: None,
            last_snapshot_epoch: Epoch(0),
            epoch_progress: None,
            transfer: None,
            payload: None,
            last_transfer: TransferId(0),
            has_transfer_failed: false,
            first_rank: Rank(0),
            rebuild_shortage_at: None,
            copy_peer: None,
            damage_senders: Vec::new(),
            repair_result: None,
            awaited_restore: None,
            dropped_epoch: None,
            resumed_epoch: None,
            signal_count: 0,
            saved_since: None,
            has_seen_save: false,
            lost_time: Duration::ZERO,
            requested_publication: None,
            published: None,
            publication_error: None,
            last_write_probe: Default::default(),
        }
    }
}

impl<S: Clone> Participant<S> {
    pub fn get_shards(&self) -> impl Iterator<Item = (Epoch, u32, &S)> {
        let pieces =
            self.pieces.iter().flat_map(|(key, pieces)| std::iter::repeat(key).zip(pieces));
        let shards = self.shards.iter().chain(pieces);
        shards.map(|(&(epoch, shard_index), shard)| (epoch, shard_index, shard))
    }

    /// Returns whether this node has everything of slot `shard_index` in the saved `epoch`.
    fn has_saved_shard(&self, stripe: &Stripe, epoch: Epoch, shard_index: u32) -> bool {
        let key = (epoch, shard_index);
        let has_shard = self.shards.contains_key(&key);
        match stripe.pieces {
            None => has_shard,
            Some(_) => {
                self.pieces.contains_key(&key) && (has_shard || shard_index >= stripe.worker_count)
            }
        }
    }

    pub fn drop_shard(&mut self, epoch: Epoch, shard_index: u32) {
        self.pieces.remove(&(epoch, shard_index));
        if self.shards.remove(&(epoch, shard_index)).is_some() {
            self.dropped_epoch = Some(epoch);
        }
    }

    pub fn is_publishing_final_epoch(&self, state: &JobState) -> bool {
        let epoch = state.get_saved_epoch();
        state.is_finished() && self.requested_publication == epoch && self.published != epoch
    }

    pub fn has_stalled_ranks(&self) -> bool {
        self.stalled_rank_peers.is_some()
            || self.ranks.as_ref().is_some_and(|ranks| ranks.failure.is_some())
    }

    pub fn get_stall(&self, state: &JobState, now: Duration) -> Stall<'_> {
        let timeout = state.config.failure_timeout;
        let is_slow = |transfer: &ActiveTransfer| now - transfer.started_at.now >= timeout;
        Stall {
            is_payload_moving: self.get_payload().is_some_and(|it| now - it.verified_at < timeout),
            is_transfer_stalled: self.has_transfer_failed
                || self.transfer.as_ref().is_some_and(is_slow),
            copy_peer: self.copy_peer,
            rank_peers: self.stalled_rank_peers.as_deref(),
        }
    }

    /// Returns the nodes whose links to this one damage the data of every transfer.
    pub fn list_damaging_peers(&self, state: &JobState) -> BTreeSet<Incarnation> {
        let senders = self.damage_senders.iter().filter(|node| state.members.contains_key(node));
        let is_lasting = senders.clone().count() >= MAX_DAMAGED_TRANSFER_COUNT;
        senders.copied().filter(|_| is_lasting).collect()
    }

    pub fn create_report(&self, state: &JobState, own: Incarnation, queries: Queries) -> Report {
        let mut missing_shard_indexes = Vec::new();
        if let Some((stripe, epoch)) = state.get_stripe_of(own).zip(state.get_saved_epoch())
            && self.snapshot.as_ref().is_none_or(|snapshot| snapshot.epoch != epoch)
        {
            missing_shard_indexes.extend(stripe.get_shard_indexes(own).filter(|&index| {
                stripe.slots[index as usize].intact_since.is_some()
                    && !self.has_saved_shard(stripe, epoch, index)
            }));
        }
        let queried = self.snapshot.as_ref().filter(|snapshot| {
            Some(snapshot.epoch) == queries.message_counts && snapshot.summary.is_some()
        });
        Report {
            ranks: self.ranks.clone(),
            epoch: self.epoch_progress.clone(),
            message_counts: queried
                .map(|snapshot| (snapshot.epoch, snapshot.message_counts.clone())),
            payload: self.get_payload().map(|payload| payload.report.clone()),
            repair: self.repair_result.clone(),
            missing_shard_indexes,
            published: self.published,
            publication_error: self.publication_error.clone(),
            fatal: self.fatal.clone(),
            requested_epoch: self.requested_epoch,
            memory_shortage: self.memory_shortage.clone(),
            ..Report::default()
        }
    }

    /// Issues every command that the difference between `state` and this node calls for.
    pub fn issue_commands(&mut self, context: &mut Context<S>, state: &JobState) {
        let own = context.get_incarnation();
        let (saved_epoch, now) = (state.get_saved_epoch(), context.clock.now);
        let outdated_save = (self.saved_since)
            .take_if(|(epoch, _)| *epoch != saved_epoch || state.phase != Phase::Running);
        self.has_seen_save |= outdated_save.is_some() || state.phase != Phase::Running;
        self.saved_since.get_or_insert((saved_epoch, now));
        let stripe_index = state.get_working_stripe_index(own);
        if std::mem::replace(&mut self.stripe_index, stripe_index) != stripe_index {
            self.shards.clear();
            self.pieces.clear();
        }
        let stripe = stripe_index.map(|index| &state.stripes[index]);
        let plan = plan_copy(state, own).or_else(|| plan_transfer(state, stripe?));
        if let Some(transfer) = &mut self.transfer
            && plan.as_ref().is_none_or(|plan| plan.id != transfer.plan.id)
            && !std::mem::replace(&mut transfer.is_cancelled, true)
        {
            context.push_action(Action::Transfer(TransferCommand::Cancel(transfer.plan.id)));
        }
        let Some(stripe) = stripe else { return };
        // Only the log frees a shard: its epoch is superseded or aborted, or its slot has moved.
        let live_epochs = [state.get_saved_epoch(), state.open.map(|open| open.epoch)];
        let holder = state.find_handover_pair(own).map_or(own, |(departing, _)| departing);
        let is_needed = |&(epoch, index): &(Epoch, u32)| {
            live_epochs.contains(&Some(epoch))
                && [stripe.slots[index as usize].holder, stripe.get_transfer_node(index)]
                    .contains(&Some(holder))
        };
        self.shards.retain(|key, _| is_needed(key));
        self.pieces.retain(|key, _| is_needed(key));
        if let Some(shard_index) = stripe.get_worker_shard_index(own) {
            self.end_snapshot(context, state);
            // In blocking mode, a promoted parity node has no memory for ranks beside its two shards.
            let lacks_memory = stripe.get_shard_indexes(own).count() > 1
                && state
                    .saved
                    .is_some_and(|saved| saved.statistics.mode == CheckpointMode::Blocking);
            if self.snapshot.is_none() && !lacks_memory {
                self.command_generation(
                    context,
                    state,
                    stripe.first_worker_index + shard_index,
                    shard_index,
                );
            }
            self.send_signals(context, state);
            self.start_snapshot(context, state, shard_index);
        }
        if let Some(plan) =
            plan.filter(|plan| self.transfer.is_none() && plan.id > self.last_transfer)
        {
            match state.has_handover() {
                true => self.start_copy(context, state, stripe, plan),
                false => self.start_transfer(context, state, stripe, plan),
            }
        }
    }
}
