//! The memory budget, and the buffers that are set aside for the ranks' next snapshots.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::Arc;

use bytesize::ByteSize;
use respare_shard::{AllocationError, BufferDescription, SlotList, SlotLoan, run_in_background};
use respare_types::Rank;
use respare_types::ranks::{CheckpointMode, FreeMemory};

use crate::event_loop::Input;
use crate::generation::Worker;
use crate::rank::LocalRank;

pub(crate) enum NextBuffer {
    Absent,
    /// A helper thread allocates it, or has failed to.
    Allocating,
    Ready(SlotLoan),
}

/// Returns what a rank needs to map a store.
pub(crate) fn share_store(
    (description, file): (BufferDescription, BorrowedFd),
) -> io::Result<(BufferDescription, OwnedFd)> {
    Ok((description, file.try_clone_to_owned()?))
}

/// Runs `action` in the background on each snapshot that still exists then, with its length.
fn run_on_snapshots(
    snapshots: impl Iterator<Item = (Arc<SlotList>, usize)>,
    action: fn(&SlotList, usize),
) {
    for (snapshot, length) in snapshots {
        let snapshot = Arc::downgrade(&snapshot);
        run_in_background(move || {
            snapshot.upgrade().into_iter().for_each(|slots| action(&slots, length))
        });
    }
}

impl Worker {
    /// Returns the memory that the live state and the shards need in `mode`.
    fn compute_required_bytes(&self, mode: CheckpointMode) -> u64 {
        self.sum_required_bytes(mode, |rank| rank.size.total_bytes)
    }

    /// Like `compute_required_bytes`, for snapshots of the lengths that `get_length` returns.
    pub(crate) fn sum_required_bytes(
        &self,
        mode: CheckpointMode,
        get_length: fn(&LocalRank) -> usize,
    ) -> u64 {
        let region_copy_count = mode.get_copy_count() as usize;
        // Restart files are a copy from the start, of a live state that is about as large.
        let ranks = self.ranks.iter();
        ranks
            .map(|rank| region_copy_count * get_length(rank) + 3 * rank.restart_file_bytes)
            .sum::<usize>() as u64
    }

    pub(crate) fn is_within_budget(&self, mode: CheckpointMode) -> bool {
        self.compute_required_bytes(mode) <= self.context.config.memory_budget_bytes
    }

    pub(crate) fn compute_free_memory(&self) -> FreeMemory {
        let budget_bytes = self.context.config.memory_budget_bytes;
        let compute_bytes = |mode| budget_bytes.saturating_sub(self.compute_required_bytes(mode));
        FreeMemory {
            background_bytes: compute_bytes(CheckpointMode::Background),
            blocking_bytes: compute_bytes(CheckpointMode::Blocking),
        }
    }

    pub(crate) fn report_exceeded_budget(&self, mode: CheckpointMode) {
        let advice = match self.is_within_budget(CheckpointMode::Blocking) {
            true => "use --checkpoint-mode blocking or auto",
            false => "lower --ranks-per-node or the size of the state",
        };
        self.context.emit_node_fault(format!(
            "not enough memory: the state of its {} ranks and its checkpoints need {} in {mode} \
             mode, but {} are available; {advice}",
            self.ranks.len(),
            ByteSize(self.compute_required_bytes(mode)),
            ByteSize(self.context.config.memory_budget_bytes),
        ));
    }

    /// Moves the first touch of new buffers out of the next stall, if memory allows.
    pub(crate) fn prepare_buffers_for_next_epoch(&mut self) {
        if self.can_prepare_buffers() {
            (0..self.ranks.len()).for_each(|index| self.prepare_buffer(index));
        }
    }

    /// Returns whether the next epoch is expected to need buffers beside those of the saved shard.
    pub(crate) fn can_prepare_buffers(&self) -> bool {
        let mode = match self.checkpoints.has_saved_shard {
            true => CheckpointMode::Background,
            false => CheckpointMode::Blocking,
        };
        let expected_mode = self.checkpoints.latest_mode.or(self.context.config.checkpoint_mode);
        self.is_within_budget(mode)
            && (mode == CheckpointMode::Blocking || expected_mode != Some(CheckpointMode::Blocking))
    }

    pub(crate) fn is_allocating(&self) -> bool {
        self.ranks.iter().any(|rank| matches!(rank.next_buffer, NextBuffer::Allocating))
    }

    /// Fits the stores of the saved snapshots to the recent changes, if memory allows.
    pub(crate) fn resize_stores(&self) {
        if self.is_within_budget(CheckpointMode::Background) {
            let saved = self.ranks.iter().filter_map(|rank| {
                Some((self.checkpoints.find_saved_snapshot(rank.rank)?, rank.size.total_bytes))
            });
            // A failure is left for `prepare_buffer` to report.
            run_on_snapshots(saved, |saved, length| drop(saved.resize_store(length)));
        }
    }

    /// Sets aside slots for the expected size of the rank, at once or through `store_buffer`. They
    /// are in the store of its saved snapshot if possible, and otherwise in a buffer of the pool.
    pub(crate) fn prepare_buffer(&mut self, index: usize) {
        let rank = &mut self.ranks[index];
        let (number, length) = (rank.rank, rank.get_expected_bytes());
        let is_forecast = length != rank.size.total_bytes;
        let base = self.checkpoints.find_saved_snapshot(number);
        match &rank.next_buffer {
            NextBuffer::Allocating => return,
            NextBuffer::Ready(loan) if loan.is_fitting(length, base.as_ref()) => return,
            _ => {}
        }
        let mut old_buffer = match std::mem::replace(&mut rank.next_buffer, NextBuffer::Allocating)
        {
            NextBuffer::Ready(loan) => loan.into_buffer(),
            _ => None,
        };
        let pool = self.context.pool.clone();
        let loan = match &base {
            _ if old_buffer.is_some() => None,
            Some(base) => base.try_lend_slots(length),
            None => pool.try_acquire(length, number).map(SlotLoan::from_buffer),
        };
        let acquire_loan = move || {
            if let Some(base) = base {
                drop(old_buffer.take_if(|_| base.can_store_successor(length)));
                // A former spare or parity node has idle buffers, which the store cannot use.
                pool.trim(0);
                match base.lend_slots(length)? {
                    Some(loan) => return Ok(loan),
                    // The store must remain usable in case the growth is temporary.
                    None if is_forecast => {}
                    None => base.retire_store(),
                }
            }
            let buffer = match old_buffer {
                Some(buffer) => buffer.fit_to_length(length),
                None => pool.acquire(length, Some(number)),
            };
            buffer.map(SlotLoan::from_buffer)
        };
        match loan {
            Some(loan) => rank.next_buffer = NextBuffer::Ready(loan),
            None => {
                self.context.run_blocking(move || Input::BufferAcquired(number, acquire_loan()))
            }
        }
    }

    /// Returns a buffer for the current size of the rank. After `None`, an input follows.
    pub(crate) fn take_buffer(&mut self, index: usize) -> Option<SlotLoan> {
        self.prepare_buffer(index);
        let next_buffer = &mut self.ranks[index].next_buffer;
        match std::mem::replace(next_buffer, NextBuffer::Absent) {
            NextBuffer::Ready(buffer) => Some(buffer),
            other => {
                *next_buffer = other;
                None
            }
        }
    }

    pub(crate) fn store_buffer(&mut self, rank: Rank, result: Result<SlotLoan, AllocationError>) {
        let index = self.find_index(rank).expect("the local ranks never change");
        match result {
            Ok(buffer) => self.ranks[index].next_buffer = NextBuffer::Ready(buffer),
            // The length was a forecast, or is outdated. The cut asks again for the exact one.
            Err(error) if error.length != self.ranks[index].size.total_bytes => {
                self.ranks[index].next_buffer = NextBuffer::Absent;
            }
            Err(error) => self.context.emit_node_fault(format!(
                "not enough memory for the snapshot of rank {rank}: {error}; lower \
                 --ranks-per-node, or use --checkpoint-mode blocking"
            )),
        }
    }

    /// Frees the buffers that no shard uses, so that memory stays flat. Call it when every rank has
    /// its buffer for an epoch, or needs none.
    pub(crate) fn free_unused_buffers(&mut self) {
        for rank in &mut self.ranks {
            if let NextBuffer::Ready(_) = rank.next_buffer {
                rank.next_buffer = NextBuffer::Absent;
            }
        }
        self.context.pool.trim(0);
        if self.checkpoints.latest_mode == Some(CheckpointMode::Blocking) {
            let saved = self
                .ranks
                .iter()
                .filter_map(|rank| self.checkpoints.find_saved_snapshot(rank.rank));
            run_on_snapshots(saved.map(|saved| (saved, 0)), |saved, _| saved.retire_store());
        }
    }
}
