//! The buffers that are set aside for the ranks' next snapshots.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::{Arc, LazyLock, Mutex, Weak};
use std::time::{Duration, Instant};

use respare_shard::{
    AllocationError, BufferDescription, SlotList, SlotLoan, run_in_background,
    wait_for_background_drops, wait_for_superseded_shards,
};
use respare_types::Rank;
use respare_types::ranks::{CheckpointMode, MemoryShortage, RankEvent};

use crate::SupervisorConfig;
use crate::event_loop::Input;
use crate::generation::Worker;
use crate::rank::LocalRank;

const COMMIT_RETRY_INTERVAL: Duration = Duration::from_millis(20);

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
        !self.preallocation.is_outgrown
            && self.is_within_budget(mode)
            && (mode == CheckpointMode::Blocking || expected_mode != Some(CheckpointMode::Blocking))
    }

    pub(crate) fn is_allocating(&self) -> bool {
        self.ranks.iter().any(|rank| matches!(rank.next_buffer, NextBuffer::Allocating))
    }

    /// Returns the saved snapshot of `rank`, unless that rank could not map its extended store. A wrapper can
    /// have given it a lower `ulimit -v` than this agent has.
    fn find_base_snapshot(&self, rank: &LocalRank) -> Option<Arc<SlotList>> {
        let saved = self.checkpoints.find_saved_snapshot(rank.rank);
        saved
            .filter(|saved| self.find_address_shortage(rank, saved.get_extended_length()).is_none())
    }

    /// Fits the stores of the saved snapshots to the recent changes, if memory allows.
    pub(crate) fn resize_stores(&mut self) {
        self.measure_memory();
        if self.needs_room_for_growth() {
            self.free_unused_buffers();
        } else if self.is_within_budget(CheckpointMode::Background) {
            let saved = self
                .ranks
                .iter()
                .filter_map(|rank| Some((self.find_base_snapshot(rank)?, rank.size.total_bytes)));
            // A failure is left for `prepare_buffer` to report.
            run_on_snapshots(saved, |saved, length| drop(saved.resize_store(length)));
        }
    }

    /// Sets aside slots for the expected size of the rank, at once or through `store_buffer`. They
    /// are in the store of its saved snapshot if possible, and otherwise in a buffer of the pool.
    pub(crate) fn prepare_buffer(&mut self, index: usize) {
        if self.is_committing() {
            return;
        }
        let base = self.find_base_snapshot(&self.ranks[index]);
        let rank = &mut self.ranks[index];
        let length = rank.get_expected_bytes();
        let (number, is_forecast) = (rank.rank, length != rank.size.total_bytes);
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

    /// Turns the memory of the superseded shard into the buffers of a blocking epoch that is saved.
    /// All that shrinks or is freed does so before anything grows. Failed allocations are retried for as
    /// long as `token` has a strong reference.
    pub(crate) fn request_commit_buffers(&mut self, token: &Weak<()>) {
        let lengths = (0..self.ranks.len()).map(|index| self.get_copy_length(index));
        let requests = Vec::from_iter(lengths.zip(self.ranks.iter().map(|rank| rank.rank)));
        self.ranks.iter_mut().for_each(|rank| rank.next_buffer = NextBuffer::Allocating);
        let sparse_ranges =
            Vec::from_iter((0..requests.len()).map(|index| self.find_unshared_ranges(index)));
        // A sparse buffer is new, so one rank with a holder frees all idle buffers.
        let is_reusing = sparse_ranges.iter().all(Option::is_none);
        let (pool, all_requests) = (self.context.pool.clone(), requests.clone());
        let reclaimed = Arc::new(LazyLock::new(move || {
            wait_for_superseded_shards();
            wait_for_background_drops();
            if !is_reusing {
                pool.trim(0);
            }
            Mutex::new(pool.reclaim_idle(&all_requests))
        }));
        let SupervisorConfig { failure_timeout, unrecoverable_timeout, .. } = self.context.config;
        for (index, ((length, rank), ranges)) in requests.into_iter().zip(sparse_ranges).enumerate()
        {
            let (pool, reclaimed) = (self.context.pool.clone(), Arc::clone(&reclaimed));
            let (token, on_event) = (token.clone(), Arc::clone(&self.context.on_event));
            let (node, stderr_sink) =
                (self.context.config.node, self.context.config.stderr_sink.clone());
            self.context.run_blocking(move || {
                let buffer = reclaimed.lock().expect("no holder panics")[index].take();
                let started_at = Instant::now();
                let allocate_buffer = || match &ranges {
                    Some(ranges) => pool.allocate_sparse(length, ranges, rank),
                    None => pool.acquire(length, Some(rank)),
                };
                let mut result = match buffer {
                    Some(buffer) => buffer.fit_to_length(length),
                    None => allocate_buffer(),
                };
                // The memory was available just before the commit, and a failure costs the shard.
                // The coordinator replaces this node for the shortage only if the job can lose it.
                let mut has_reported_shortage = false;
                while let Err(error) = &result
                    && token.strong_count() > 0
                    && started_at.elapsed() < unrecoverable_timeout
                {
                    if started_at.elapsed() >= failure_timeout
                        && !std::mem::replace(&mut has_reported_shortage, true)
                    {
                        let reason = format!("not enough memory for the snapshot of rank {rank}: {error}");
                        stderr_sink(format!(
                            "respare: WARNING: the ranks wait until this node has memory or is replaced, for \
                             up to --unrecoverable-timeout: node {node}: {reason}"
                        ));
                        let shortage = MemoryShortage { required_bytes: 0, is_fatal: false, reason };
                        on_event(RankEvent::MemoryExceeded(shortage));
                    }
                    std::thread::sleep(COMMIT_RETRY_INTERVAL);
                    result = allocate_buffer();
                }
                Input::BufferAcquired(rank, result.map(SlotLoan::from_buffer))
            });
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
            Err(error) if error.length != self.get_copy_length(index) => {
                self.ranks[index].next_buffer = NextBuffer::Absent;
            }
            // The ranks have grown since the measurement. The next epoch measures again.
            Err(error)
                if error.source.kind() == io::ErrorKind::OutOfMemory
                    && error.source.raw_os_error().is_none()
                    && !self.has_requested_commit_buffers() =>
            {
                self.ranks[index].next_buffer = NextBuffer::Absent;
                self.refuse_missing_buffer(index, &error);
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
        if self.is_committing() {
            return;
        }
        for rank in &mut self.ranks {
            if let NextBuffer::Ready(_) = rank.next_buffer {
                rank.next_buffer = NextBuffer::Absent;
            }
        }
        self.context.pool.trim(0);
        if self.checkpoints.latest_mode == Some(CheckpointMode::Blocking)
            || self.has_memory_kill()
            || self.needs_room_for_growth()
        {
            let saved = self
                .ranks
                .iter()
                .filter_map(|rank| self.checkpoints.find_saved_snapshot(rank.rank));
            run_on_snapshots(saved.map(|saved| (saved, 0)), |saved, _| saved.retire_store());
        }
    }
}
