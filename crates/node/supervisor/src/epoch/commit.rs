//! Ends an epoch that the log has saved.

use std::ops::Range;
use std::sync::Arc;

use respare_shard::{Part, PartLabel, Storage};
use respare_types::Epoch;
use respare_types::ranks::{CheckpointMode, RankEvent};

use super::{CutProgress, Phase, RankCut};
use crate::generation::Worker;
use crate::rank::Stage;
use crate::sharing::HolderProgress;

impl Worker {
    pub(crate) fn commit_snapshot(&mut self, epoch: Epoch, is_stop_requested: bool) {
        let Some(open) = self.checkpoints.find_open_epoch(epoch) else { return };
        let Phase::Ready(shard) = &open.phase else { return };
        let (shard, is_requested) = (shard.clone(), open.is_requested);
        self.checkpoints.record_saved_shard(&shard);
        self.checkpoints.shortage_count = 0;
        self.checkpoints.saved_state_bytes = Some(self.sum_state_bytes());
        self.record_commit(is_requested);
        if is_stop_requested {
            self.warn_about_unread_stop_flag();
        }
        let open = self.get_open_epoch();
        if open.mode == CheckpointMode::Blocking {
            let record = shard.find_part(&PartLabel::Output).expect("a shard has a record").clone();
            open.phase = Phase::Committing {
                is_stop_requested,
                allocation_token: None,
                is_lost: false,
                record,
            };
            open.ranks.iter_mut().for_each(|cut| cut.progress = CutProgress::AwaitingBuffer);
            return;
        }
        let is_final = open.ranks.is_empty();
        let sample = self.sample_work();
        self.checkpoints.slowdown.record_commit(sample);
        self.close_epoch(is_stop_requested);
        self.context.emit_event(RankEvent::SnapshotCommitted { epoch, shard });
        self.checkpoints.has_saved_shard = true;
        if !is_final {
            self.resize_stores();
        }
    }

    pub(crate) fn has_requested_commit_buffers(&self) -> bool {
        let phase = self.checkpoints.open.as_ref().map(|open| &open.phase);
        matches!(phase, Some(Phase::Committing { allocation_token: Some(_), .. }))
    }

    /// Returns the length of the rank's next copy. That of a blocking epoch can be packed.
    pub(crate) fn get_copy_length(&self, index: usize) -> usize {
        let open = self.checkpoints.open.as_ref().filter(|_| self.is_committing());
        let live = open.and_then(|open| open.ranks[index].snapshot.as_ref());
        live.map_or(self.ranks[index].size.total_bytes, |part| part.get_manifest().length)
    }

    /// Returns the bytes of the rank's copy that need pages, unless all do.
    pub(crate) fn find_unshared_ranges(&self, index: usize) -> Option<Vec<Range<usize>>> {
        let cut = &self.checkpoints.open.as_ref()?.ranks[index];
        let part = cut.snapshot.as_ref()?;
        let (HolderProgress::Verified(_), Storage::Live(memory)) =
            (&cut.holder, part.get_storage())
        else {
            return None;
        };
        Some(memory.get_packing().list_byte_ranges(part.get_manifest().checksums.len(), false))
    }

    /// Replaces a snapshot in live memory by its copy.
    pub(super) fn finish_commit_copy(&mut self, index: usize, copy: Part) {
        let open = self.get_open_epoch();
        let Phase::Committing { ref mut is_lost, .. } = open.phase else {
            return;
        };
        let cut = &mut open.ranks[index];
        // Another thread of the program has changed a region since parity was computed.
        *is_lost |= cut.snapshot.as_ref().map(Part::get_manifest) != Some(copy.get_manifest());
        if let HolderProgress::Verified(holder) = std::mem::take(&mut cut.holder) {
            copy.get_slot_list().expect("a copy is in slots").attach_holder(holder);
        }
        cut.snapshot = Some(copy);
        cut.progress = CutProgress::Waiting;
    }

    /// No rank continues before all have copied. Otherwise its temporary memory could make another's
    /// allocation fail, or the OOM killer end another, on all workers at once. `wait_for_copies` extends
    /// this to the ranks of other workers.
    pub(super) fn advance_commit(&mut self) {
        let is_allocating = self.is_allocating();
        let Phase::Committing { is_stop_requested, ref mut allocation_token, .. } =
            self.get_open_epoch().phase
        else {
            return;
        };
        if allocation_token.is_none() {
            // An allocation from before the commit holds memory that the snapshots may need.
            if !is_allocating {
                let token = Arc::downgrade(allocation_token.insert(Arc::default()));
                self.request_commit_buffers(&token);
            }
            return;
        }
        let (mut is_finished, mut has_lost_rank) = (true, false);
        for index in 0..self.ranks.len() {
            let has_failed = self.ranks[index].stage == Stage::Failed;
            match self.get_open_epoch().ranks[index].progress {
                CutProgress::Waiting => {}
                _ if has_failed => has_lost_rank = true,
                CutProgress::AwaitingBuffer => {
                    self.request_copy(index, true);
                    is_finished = false;
                }
                _ => is_finished = false,
            }
        }
        if !is_finished {
            return;
        }
        let open = self.checkpoints.open.as_mut().expect("an epoch is open");
        let phase = std::mem::replace(&mut open.phase, Phase::Copied { is_stop_requested });
        let Phase::Committing { is_lost, record, .. } = phase else { return };
        let epoch = open.epoch;
        let shard = (!is_lost && !has_lost_rank)
            .then(|| open.build_shard(record, self.checkpoints.saved_manifest.as_ref()));
        // Only the shard may keep the snapshots in memory.
        for cut in &mut open.ranks {
            *cut = RankCut { progress: std::mem::take(&mut cut.progress), ..RankCut::default() };
        }
        self.checkpoints.has_saved_shard = true;
        self.free_unused_buffers();
        let event = match shard {
            None => RankEvent::ShardLost { epoch },
            Some(shard) => {
                self.checkpoints.record_saved_shard(&shard);
                RankEvent::SnapshotCommitted { epoch, shard }
            }
        };
        self.context.emit_event(event);
        self.wait_for_copies(epoch);
    }
}
