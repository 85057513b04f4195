//! Keeps the ranks out of MPI while their live memory may become the saved shard.
//!
//! A rank that waits in its cut lets MPI progress, since others may need its queued messages. Open MPI
//! 5 aborts it in that call if a peer has died, and after the commit that would lose its shard too.

use respare_types::Epoch;
use respare_types::ranks::{RankFailure, RankFailureKind};

use super::Phase;
use crate::event_loop::TaskResult;
use crate::generation::Worker;

impl Worker {
    /// Calls `pause_progress` once every rank of the job has described its snapshot.
    pub(super) fn wait_for_live_snapshots(&mut self, epoch: Epoch) {
        let (exchange, rank) = (self.exchange.clone(), self.ranks[0].rank);
        self.spawn_task(async move {
            match exchange.allgather(&format!("described-{epoch}"), Vec::new()).await {
                Ok(_) => TaskResult::SnapshotsDescribed(epoch),
                Err(error) => TaskResult::Failed(RankFailure {
                    ending: None,
                    rank,
                    kind: RankFailureKind::Crashed,
                    description: format!("cannot wait for the other snapshots: {error}"),
                }),
            }
        });
    }

    pub(crate) fn pause_progress(&mut self, epoch: Epoch) {
        let open = self.checkpoints.find_open_epoch(epoch);
        if open.is_some_and(|open| matches!(open.phase, Phase::Sealing)) {
            self.ranks.iter().for_each(|rank| rank.set_progress_paused(true));
            self.context.output.borrow().seal(epoch, false);
        }
    }
}
