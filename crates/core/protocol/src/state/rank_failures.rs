//! Counts the failures of ranks, for the job and for each node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use respare_types::event::Event;
use respare_types::ranks::{RankFailure, RankFailureKind};
use respare_types::{Incarnation, Rank};
use serde::{Deserialize, Serialize};

use super::JobState;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RankFailureHistory {
    /// The workers on which the process of a rank has ever crashed.
    pub crashed_workers: BTreeSet<Incarnation>,
    /// For each worker, its killed ranks since the saved step last advanced.
    pub kill_counts: BTreeMap<Incarnation, u32>,
    /// The worker indexes whose node was replaced for its ranks' failures since then.
    pub replaced_workers: BTreeSet<u32>,
    /// The job's count of saved epochs when the OOM killer first ended a rank.
    pub memory_kill_epoch_count: Option<u64>,
    /// Whether it has ended one since the saved step last advanced.
    pub has_recent_memory_kill: bool,
}

impl JobState {
    pub(crate) fn find_rank_worker(&self, rank: Rank) -> Option<Incarnation> {
        self.get_workers().nth(self.config.layout.get_worker_index(rank) as usize)
    }

    pub(crate) fn has_memory_kill(&self) -> bool {
        self.rank_failures.memory_kill_epoch_count.is_some()
    }

    /// Returns whether the saved snapshots are still those beside which the program's peak did not fit.
    pub(crate) fn needs_smaller_snapshots(&self) -> bool {
        self.rank_failures.memory_kill_epoch_count == Some(self.counters.saved_epoch_count)
    }

    pub(super) fn record_rank_failure(&mut self, failure: &RankFailure, events: &mut Vec<Event>) {
        let worker = self.find_rank_worker(failure.rank).expect("a running job has all workers");
        match failure.kind {
            kind if kind.is_kill() => {
                self.counters.kill_count += 1;
                *self.rank_failures.kill_counts.entry(worker).or_default() += 1;
            }
            RankFailureKind::Interrupted => self.counters.interruption_count += 1,
            _ => self.counters.crash_count += 1,
        }
        if failure.kind == RankFailureKind::OutOfMemory {
            self.rank_failures.has_recent_memory_kill = true;
            self.rank_failures
                .memory_kill_epoch_count
                .get_or_insert(self.counters.saved_epoch_count);
        }
        if failure.is_process_crash() {
            self.rank_failures.crashed_workers.insert(worker);
        }
        events.push(Event::RankLost { rank: failure.rank, reason: failure.description.clone() });
    }

    /// Starts every limit on failures again.
    pub(super) fn record_progress(&mut self) {
        self.counters.progress_count += 1;
        self.counters.kill_count = 0;
        self.counters.crash_count = 0;
        self.counters.interruption_count = 0;
        self.counters.fault_count = 0;
        self.counters.file_system_wait_time = Duration::ZERO;
        self.counters.has_pending_termination = false;
        self.rank_failures.kill_counts.clear();
        self.rank_failures.has_recent_memory_kill = false;
        self.rank_failures.replaced_workers.clear();
    }
}
