//! The barriers among the workers of a generation. No I/O.
//!
//! Any rank may write any file, so files are sealed or reset only while no rank can change one. In
//! a round, each worker sends the names that its ranks used to their owners. If there is work, the
//! owners do it, and a second exchange confirms that before any rank continues. If a confirmation announces
//! large copies, all workers make their parts, report them in a third exchange, and then confirm again.
//!
//! A worker that has contributed stays frozen until the round ends, even if its epoch is aborted. A
//! worker that learns of the abort first abstains, which cancels the round for all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use respare_publisher::name::OutputName;
use respare_publisher::order::History;
use respare_types::Epoch;
use serde::{Deserialize, Serialize};

use crate::spread_copies::CopyTask;
use crate::workspace::Access;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Round {
    /// Every worker has published the epoch that the generation resumes.
    Start,
    /// Every rank has repeated its initialization.
    Reset,
    /// Every rank has reached the cut.
    Seal(Epoch),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub access: Access,
    pub is_open: bool,
    pub is_mapped: bool,
    /// For [`Access::Logged`], the ranges of block indexes, in any order.
    pub blocks: Vec<Range<u64>>,
    pub history: History,
    /// Whether the name has had a working copy with changes since the last seal.
    pub has_unsealed_copy: bool,
    /// On NFS, those of the published files of this name that ranks read.
    pub held_inodes: BTreeSet<u64>,
}

pub type Usages = BTreeMap<OutputName, Usage>;

pub fn add_usage(usages: &mut Usages, name: OutputName, usage: Usage) {
    let merged = usages.entry(name).or_default();
    merged.access = merged.access.max(usage.access);
    merged.is_open |= usage.is_open;
    merged.is_mapped |= usage.is_mapped;
    merged.blocks.extend(usage.blocks);
    merged.history.merge(&usage.history);
    merged.has_unsealed_copy |= usage.has_unsealed_copy;
    merged.held_inodes.extend(usage.held_inodes);
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Contribution {
    pub round: Round,
    pub is_abstention: bool,
    /// Whether the sender has any usage or eviction.
    pub has_work: bool,
    /// Whether the sender has renamed a working copy since its last contribution.
    pub has_new_renames: bool,
    /// Whether the sender's ranks hold a working copy open for writing.
    pub has_writers: bool,
    /// Only the owner of a name receives its usage.
    pub usages: Usages,
}

/// What a worker sends after its work. Most workers have nothing to say, and send no bytes instead.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Confirmation {
    pub has_plan: bool,
    /// Whether that plan changes a file.
    pub has_changes: bool,
    pub tasks: Vec<CopyTask>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Idle,
    Gathering {
        is_abstention: bool,
    },
    Confirming,
    /// From a confirmation with tasks until the parts of all workers have arrived.
    Copying,
}

/// What a worker does with the result of an exchange.
#[derive(Debug)]
pub enum Action {
    /// The round is cancelled, or must be started again.
    Nothing,
    /// Do the work for these names, then confirm it in another exchange.
    Work(Round, Usages),
    Finish(Round),
}

pub struct Rounds {
    /// The rounds that have not ended; the first is in `phase`.
    queue: VecDeque<Round>,
    phase: Phase,
    last_aborted_epoch: Epoch,
    last_queued_epoch: Epoch,
    /// Ranks that have passed the cut of this epoch may continue, unless the worker is frozen.
    released_epoch: Epoch,
}

impl Rounds {
    pub fn new(is_resumed: bool) -> Self {
        Self {
            queue: if is_resumed { [Round::Start, Round::Reset].into() } else { VecDeque::new() },
            phase: Phase::Idle,
            last_aborted_epoch: Epoch(0),
            last_queued_epoch: Epoch(0),
            released_epoch: Epoch(0),
        }
    }

    pub fn add_seal(&mut self, epoch: Epoch) {
        if epoch <= self.last_queued_epoch {
            return;
        }
        // Earlier epochs have ended, so those that wait were aborted. Other workers skip them too.
        let started_count = usize::from(self.phase != Phase::Idle);
        if self.queue.len() > started_count && matches!(self.queue.back(), Some(Round::Seal(_))) {
            self.queue.pop_back();
        }
        self.last_queued_epoch = epoch;
        self.queue.push_back(Round::Seal(epoch));
    }

    pub fn abort_seal(&mut self, epoch: Epoch) {
        self.add_seal(epoch);
        self.last_aborted_epoch = self.last_aborted_epoch.max(epoch);
        self.released_epoch = self.released_epoch.max(epoch);
    }

    /// Returns the round that is next to start, unless an exchange is in progress.
    pub fn get_next_round(&self) -> Option<Round> {
        self.queue.front().copied().filter(|_| self.phase == Phase::Idle)
    }

    pub fn get_phase(&self) -> Phase {
        self.phase
    }

    /// Call it instead of [`Self::complete_exchange`] if a confirmation has tasks.
    pub fn start_copies(&mut self) {
        assert_eq!(std::mem::replace(&mut self.phase, Phase::Copying), Phase::Confirming);
    }

    /// Call it when the parts of all workers have arrived. Another confirmation follows.
    pub fn finish_copies(&mut self) {
        assert_eq!(std::mem::replace(&mut self.phase, Phase::Confirming), Phase::Copying);
    }

    /// Starts the next round, and returns whether this worker abstains.
    pub fn start_round(&mut self) -> bool {
        let is_abstention =
            matches!(self.queue[0], Round::Seal(epoch) if epoch <= self.last_aborted_epoch);
        self.phase = Phase::Gathering { is_abstention };
        is_abstention
    }

    /// Takes all contributions to the exchange in progress; a confirmation has none.
    pub fn complete_exchange(&mut self, contributions: Vec<Contribution>) -> Action {
        assert_ne!(self.phase, Phase::Copying, "no round ends before its copies");
        let round = self.queue[0];
        if std::mem::replace(&mut self.phase, Phase::Idle) == Phase::Confirming {
            return self.finish_round();
        }
        // A worker can miss an aborted epoch. Those with the earlier round drop it.
        if contributions.iter().any(|other| other.round > round) {
            self.finish_round();
            return Action::Nothing;
        }
        if contributions.iter().any(|other| other.round < round) {
            return Action::Nothing;
        }
        if contributions.iter().any(|other| other.is_abstention) {
            self.finish_round();
            return Action::Nothing;
        }
        // A rank that reaches its cut late can rename a file after another worker has listed it as open. All
        // ranks wait now, so the next lists have the names of the seal.
        if contributions.iter().any(|other| other.has_new_renames)
            && contributions.iter().any(|other| other.has_writers)
        {
            return Action::Nothing;
        }
        let has_work = contributions.iter().any(|other| other.has_work);
        let mut usages = Usages::new();
        for (name, usage) in contributions.into_iter().flat_map(|other| other.usages) {
            add_usage(&mut usages, name, usage);
        }
        if !has_work {
            return self.finish_round();
        }
        self.phase = Phase::Confirming;
        Action::Work(round, usages)
    }

    fn finish_round(&mut self) -> Action {
        let Some(round) = self.queue.pop_front() else { return Action::Nothing };
        if let Round::Seal(epoch) = round {
            self.released_epoch = self.released_epoch.max(epoch);
        }
        Action::Finish(round)
    }

    /// Returns whether a rank that last passed the cut of `cut_epoch` may use files.
    pub fn may_use_files(&self, is_reinitializing: bool, cut_epoch: Epoch) -> bool {
        match self.queue.front() {
            Some(Round::Start) => false,
            Some(Round::Reset) => is_reinitializing,
            _ => {
                cut_epoch <= self.released_epoch
                    && matches!(self.phase, Phase::Idle | Phase::Gathering { is_abstention: true })
            }
        }
    }
}
