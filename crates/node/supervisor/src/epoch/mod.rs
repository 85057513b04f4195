//! The local part of an epoch: the choice of the cut, the snapshots, and the commit.

mod commit;
mod cut;
mod image_cut;
mod live_barrier;
mod slowdown;
mod snapshot;
mod stop_flag;
mod tree_cut;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use respare_rank_ipc::{MonotonicTime, NO_LIMIT};
use respare_shard::{Manifest, Part, PartLabel, Shard, SlotList};
use respare_types::ranks::{CheckpointMode, GenerationPlan, MessageCount};
use respare_types::{Epoch, Rank, Step};

pub(crate) use self::cut::CutVote;
use crate::SharedShard;
use crate::budget::MemoryUsage;
use crate::generation::Worker;
use crate::sharing::{HolderProgress, PageSharing};

/// The assumed time from `CallLimit` to `TakeSnapshot` until it has been measured.
const INITIAL_DECISION_DELAY: Duration = Duration::from_millis(2);

/// The checkpoints of one generation.
pub(crate) struct Checkpoints {
    open: Option<OpenEpoch>,
    /// An epoch whose `HoldRanks` waits for the ranks' initialization, for the end of `open`, or for
    /// its buffers.
    pub queued_epoch: Option<Epoch>,
    pub is_holding_first_call: bool,
    /// The latest time from `CallLimit` to `TakeSnapshot`.
    decision_delay: Duration,
    slowdown: slowdown::SlowdownMeter,
    pub latest_mode: Option<CheckpointMode>,
    pub has_saved_shard: bool,
    /// Whether this generation has resumed or saved an epoch that follows a stop request.
    has_saved_stop_request: bool,
    /// The manifest of the saved shard, whose segment indexes the next one keeps.
    pub saved_manifest: Option<Manifest>,
    /// Its snapshots, with which the next ones share slots. Only the shard keeps them in memory.
    saved_snapshots: HashMap<Rank, Weak<SlotList>>,
    /// Whether a saved epoch holds any of the program's work.
    pub has_useful_epoch: bool,
    pub memory: MemoryUsage,
    /// The length of the saved snapshots before packing, if this generation has saved them.
    pub saved_state_bytes: Option<u64>,
    /// The epochs that have lacked memory since the last saved one.
    shortage_count: u32,
    /// The size of the state at the last cut at which a rank could not map its background copy. A rank
    /// maps less between cuts, so a measurement there can miss that.
    pub unmappable_state_bytes: Option<u64>,
    pub sharing: PageSharing,
    refusals: Option<image_cut::Refusals>,
    /// Whether the agent has stopped running ranks. No further snapshot is then reported.
    pub was_paused: bool,
}

impl Checkpoints {
    pub fn new(plan: &GenerationPlan) -> Self {
        Self {
            open: None,
            queued_epoch: None,
            is_holding_first_call: plan.hold_first_call,
            decision_delay: INITIAL_DECISION_DELAY,
            slowdown: Default::default(),
            latest_mode: None,
            has_saved_shard: plan.resume.is_some(),
            has_saved_stop_request: plan.resume.is_some_and(|resume| resume.stop_requested),
            saved_manifest: None,
            saved_snapshots: HashMap::new(),
            has_useful_epoch: plan.resume.is_some(),
            memory: MemoryUsage::UNMEASURED,
            saved_state_bytes: None,
            shortage_count: 0,
            unmappable_state_bytes: None,
            sharing: PageSharing::default(),
            refusals: None,
            was_paused: false,
        }
    }

    /// Makes `shard` the predecessor of the next one.
    pub fn record_saved_shard(&mut self, shard: &Shard) {
        self.saved_manifest = Some(shard.build_manifest());
        let snapshots =
            shard.get_parts().iter().filter_map(|part| match part.get_manifest().label {
                PartLabel::Snapshot(rank) => Some((rank, Arc::downgrade(part.get_slot_list()?))),
                _ => None,
            });
        self.saved_snapshots = snapshots.collect();
    }

    pub fn find_saved_snapshot(&self, rank: Rank) -> Option<Arc<SlotList>> {
        self.saved_snapshots.get(&rank)?.upgrade()
    }

    fn find_open_epoch(&mut self, epoch: Epoch) -> Option<&mut OpenEpoch> {
        self.open.as_mut().filter(|open| open.epoch == epoch)
    }
}

struct OpenEpoch {
    epoch: Epoch,
    phase: Phase,
    /// Time that a rank was held before this does not count as stall.
    opened_at: MonotonicTime,
    /// What `CallLimit` has reported.
    background_fits: bool,
    /// The cut, known from `Phase::Agreeing` on.
    call: u64,
    /// Whether the cut is at any MPI call instead.
    is_requested: bool,
    /// The age of the epoch at the last warning that its cut is late.
    warned_age: Duration,
    mode: CheckpointMode,
    /// Whether the ranks of a blocking epoch pack their snapshots; `None` until all sizes are known.
    is_packed: Option<bool>,
    /// Whether ranks wait for the log's decision.
    must_wait: bool,
    /// Whether the workers' agreement on the cut sets the program's stop flag in `call`.
    requests_stop: bool,
    /// The first rank at the cut, and its step.
    first_step: Option<(usize, Step)>,
    first_copy_at: Option<MonotonicTime>,
    message_counts: Vec<MessageCount>,
    /// By index of the local rank; empty in the final epoch.
    ranks: Vec<RankCut>,
}

impl OpenEpoch {
    fn new(epoch: Epoch, phase: Phase, rank_count: usize) -> Self {
        Self {
            epoch,
            phase,
            opened_at: MonotonicTime::now(),
            background_fits: true,
            call: 0,
            is_requested: false,
            warned_age: Duration::ZERO,
            mode: CheckpointMode::Background,
            is_packed: None,
            must_wait: false,
            requests_stop: false,
            first_step: None,
            first_copy_at: None,
            message_counts: Vec::new(),
            ranks: (0..rank_count).map(|_| RankCut::default()).collect(),
        }
    }
}

enum Phase {
    /// `CallLimit` is reported.
    Holding,
    /// Collective cuts only: the workers find out whether all of them have received the cut.
    Agreeing {
        is_abandoned: bool,
    },
    Snapshotting,
    /// The epoch will not be saved, but every rank still takes its part in a collective cut.
    Draining,
    Sealing,
    /// `SnapshotReady` is reported.
    Ready(SharedShard),
    /// Blocking mode only: the ranks copy their live state.
    Committing {
        is_stop_requested: bool,
        /// Present once the buffers are requested. Failed allocations are retried until it is dropped.
        allocation_token: Option<Arc<()>>,
        is_lost: bool,
        record: Part,
    },
    /// Blocking mode only: the local ranks have copied their state, and wait for those of other workers.
    Copied {
        is_stop_requested: bool,
    },
}

/// One rank's way through an epoch.
#[derive(Default)]
struct RankCut {
    progress: CutProgress,
    snapshot: Option<Part>,
    holder: HolderProgress,
    /// The wrapper of a rank with regions.
    tree: Option<Part>,
    /// `None` while they are checksummed.
    restart_files: Option<Vec<Part>>,
    /// The stall so far, without the time since `held_since`.
    stall: Duration,
    held_since: Option<MonotonicTime>,
    signals: Option<crate::signals::SavedSignals>,
}

#[derive(Default)]
enum CutProgress {
    #[default]
    Approaching,
    WritingFiles,
    /// The rank makes MPI quiescent together with the others, and lists its state.
    Preparing,
    AwaitingBuffer,
    /// The rank copies or checksums its regions.
    Busy,
    /// The rank waits for the log's decision.
    Waiting,
    /// The rank has left the call.
    Released,
}

impl Worker {
    pub(crate) fn advance_epoch(&mut self) {
        match self.checkpoints.open.as_ref().map(|open| &open.phase) {
            Some(Phase::Snapshotting) => self.advance_snapshots(),
            Some(Phase::Committing { .. }) => self.advance_commit(),
            _ => {}
        }
        if let Some(OpenEpoch { phase: Phase::Draining, .. }) = self.checkpoints.open {
            self.advance_draining();
        }
        if self.checkpoints.open.is_none()
            && self.has_reported_computing
            && let Some(epoch) = self.checkpoints.queued_epoch
            && self.advance_preallocation()
        {
            self.checkpoints.queued_epoch = None;
            self.open_epoch(epoch);
        }
    }

    pub(crate) fn is_in_epoch(&self) -> bool {
        self.checkpoints.open.is_some()
    }

    /// Returns whether the open epoch waits for an allgather of the workers.
    pub(crate) fn is_in_exchange(&self) -> bool {
        let phase = self.checkpoints.open.as_ref().map(|open| &open.phase);
        matches!(phase, Some(Phase::Agreeing { .. } | Phase::Sealing | Phase::Copied { .. }))
    }

    pub(crate) fn is_committing(&self) -> bool {
        matches!(self.checkpoints.open, Some(OpenEpoch { phase: Phase::Committing { .. }, .. }))
    }

    /// Returns whether the log can have saved, or can still save, a shard that only the ranks hold.
    pub(crate) fn is_shard_in_live_memory(&self) -> bool {
        self.checkpoints.open.as_ref().is_some_and(|open| {
            open.mode == CheckpointMode::Blocking
                && matches!(open.phase, Phase::Ready(_) | Phase::Committing { .. })
        })
    }

    /// Returns whether ranks of other nodes can be held at their limits.
    pub(crate) fn is_choosing_cut(&self) -> bool {
        let open = self.checkpoints.open.as_ref();
        open.map_or(self.checkpoints.queued_epoch.is_some(), |open| {
            matches!(open.phase, Phase::Holding | Phase::Agreeing { .. })
        })
    }

    /// Returns whether the rank is in the runtime's part of the cut.
    pub(crate) fn is_held_by_epoch(&self, index: usize) -> bool {
        matches!(
            self.get_cut_progress(index),
            Some(CutProgress::AwaitingBuffer | CutProgress::Busy | CutProgress::Waiting)
        )
    }

    fn get_cut_progress(&self, index: usize) -> Option<&CutProgress> {
        Some(&self.checkpoints.open.as_ref()?.ranks.get(index)?.progress)
    }

    /// Returns whether the rank has yet to tell the supervisor that it is at the open epoch's cut.
    pub(crate) fn is_before_snapshot(&self, index: usize) -> bool {
        matches!(
            self.get_cut_progress(index),
            Some(CutProgress::Approaching | CutProgress::Preparing)
        )
    }

    pub(crate) fn is_taking_snapshot(&self, index: usize) -> bool {
        self.is_held_by_epoch(index)
            || matches!(self.get_cut_progress(index), Some(CutProgress::WritingFiles))
    }

    /// Returns whether a rank has begun to record its state, for a shard that is still incomplete.
    pub(crate) fn has_begun_snapshots(&self) -> bool {
        let has_begun = |index: usize| {
            !self.is_before_snapshot(index)
                || self.ranks[index]
                    .get_control()
                    .is_some_and(|control| control.signal_gate.is_closed())
        };
        matches!(self.checkpoints.open, Some(OpenEpoch { phase: Phase::Snapshotting, .. }))
            && (0..self.ranks.len()).any(has_begun)
    }

    /// Returns the limit of a rank that has nothing more to do for the open epoch.
    fn get_limit_after_cut(&self) -> u64 {
        match &self.checkpoints.open {
            Some(open) if self.context.config.is_single_stepping => open.call + 1,
            _ => NO_LIMIT,
        }
    }

    fn get_open_epoch(&mut self) -> &mut OpenEpoch {
        self.checkpoints.open.as_mut().expect("an epoch is open")
    }

    /// Returns whether ranks may communicate in a cut, so that all must take it or none.
    fn has_collective_cuts(&self) -> bool {
        self.ranks.iter().any(|rank| rank.uses_images || rank.uses_restart_files == Some(true))
    }
}
