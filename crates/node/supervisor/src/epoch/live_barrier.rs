//! Keeps the ranks in their cut, and out of MPI, while live memory may be a saved shard.
//!
//! A rank that waits in its cut lets MPI progress, since others may need its queued messages. Open MPI
//! 5 aborts it in that call if a peer has died, and after the commit that would lose its shard too.
//!
//! A rank that has left its cut can change the memory of another node's rank, through an MPI window or a
//! mapped file. So none leaves before all workers have copied.

use respare_types::Epoch;
use respare_types::ranks::{RankFailure, RankFailureKind};

use super::Phase;
use crate::event_loop::TaskResult;
use crate::generation::Worker;

impl Worker {
    /// Calls `pause_progress` once every rank of the job has described its snapshot.
    pub(super) fn wait_for_live_snapshots(&mut self, epoch: Epoch) {
        self.start_barrier(format!("described-{epoch}"), TaskResult::SnapshotsDescribed(epoch));
    }

    /// Calls `release_copied_ranks` once every worker has copied its snapshots, or has lost its shard.
    pub(super) fn wait_for_copies(&mut self, epoch: Epoch) {
        self.start_barrier(format!("copied-{epoch}"), TaskResult::SnapshotsCopied(epoch));
    }

    fn start_barrier(&mut self, key: String, result: TaskResult) {
        let (exchange, rank) = (self.exchange.clone(), self.ranks[0].rank);
        self.spawn_task(async move {
            match exchange.allgather(&key, Vec::new()).await {
                Ok(_) => result,
                Err(error) => TaskResult::Failed(RankFailure {
                    ending: None,
                    rank,
                    kind: RankFailureKind::Crashed,
                    description: format!("cannot wait for the other snapshots: {error}"),
                }),
            }
        });
    }

    pub(crate) fn release_copied_ranks(&mut self, epoch: Epoch) {
        let phase = self.checkpoints.find_open_epoch(epoch).map(|open| &open.phase);
        if let Some(&Phase::Copied { is_stop_requested }) = phase {
            self.close_epoch(is_stop_requested);
        }
    }

    pub(crate) fn pause_progress(&mut self, epoch: Epoch) {
        let open = self.checkpoints.find_open_epoch(epoch);
        if open.is_some_and(|open| matches!(open.phase, Phase::Sealing)) {
            self.ranks.iter().for_each(|rank| rank.set_progress_paused(true));
            self.context.output.borrow().seal(epoch, false);
        }
    }
}
