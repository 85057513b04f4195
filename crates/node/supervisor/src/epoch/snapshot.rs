//! Takes each rank's snapshot at the cut, and assembles the shard.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use respare_coding::{PackingIndex, SegmentTable};
use respare_rank_ipc::{LiveSnapshot, MonotonicTime, SupervisorMessage};
use respare_shard::{AllocationError, LiveMemory, Manifest, PageHolder, Part, PartLabel, Shard};
use respare_types::ranks::{
    CheckpointMode, MemoryShortage, RankEvent, RankFailureKind, SnapshotKind, SnapshotSummary,
};
use respare_types::{Epoch, Rank, Step};

use super::{CutProgress, OpenEpoch, Phase, RankCut};
use crate::buffers::share_store;
use crate::event_loop::TaskResult;
use crate::generation::Worker;
use crate::restart_files;
use crate::sharing::{HolderProgress, SharingResult};
use crate::signals::create_signal_parts;

/// The coordinator repeats this many refused epochs at once, and the next one after an interval.
const MAX_OBSERVING_EPOCH_COUNT: u32 = 3;
const OUTGROWN_REASON: &str = "the state has outgrown background mode";

impl Worker {
    pub(super) fn advance_snapshots(&mut self) {
        for index in 0..self.ranks.len() {
            if let CutProgress::Approaching | CutProgress::Preparing =
                self.get_open_epoch().ranks[index].progress
            {
                self.admit_rank(index);
            }
            let open = self.get_open_epoch();
            if !matches!(open.phase, Phase::Snapshotting) {
                return;
            }
            if let CutProgress::AwaitingBuffer = open.ranks[index].progress {
                self.request_snapshot(index);
            }
        }
        let open = self.get_open_epoch();
        let is_complete = |cut: &RankCut| {
            cut.snapshot.is_some()
                && cut.restart_files.is_some()
                && !matches!(cut.holder, HolderProgress::Verifying)
        };
        if !matches!(open.phase, Phase::Snapshotting) || !open.ranks.iter().all(is_complete) {
            return;
        }
        self.count_direct_signals();
        let has_unconfirmed_termination = self.has_unconfirmed_termination();
        let open = self.get_open_epoch();
        if !matches!(open.phase, Phase::Snapshotting) {
            return;
        }
        if has_unconfirmed_termination {
            self.refuse_snapshot("the ranks of one node have received SIGTERM".into());
        } else if let Some(shortage) = self.find_commit_shortage() {
            self.refuse_for_memory(shortage);
        } else {
            let open = self.get_open_epoch();
            open.phase = Phase::Sealing;
            let epoch = open.epoch;
            match open.mode {
                CheckpointMode::Background => self.context.output.borrow().seal(epoch, false),
                CheckpointMode::Blocking => self.wait_for_live_snapshots(epoch),
            }
        }
    }

    /// Starts the rank's part of the epoch if it waits at the cut.
    pub(super) fn admit_rank(&mut self, index: usize) {
        let number = self.ranks[index].rank;
        if self.ranks[index].is_finalized() {
            return self.refuse_snapshot(format!("rank {number} finalized before the cut"));
        }
        if !self.save_tree(index) {
            return;
        }
        let Some(arrival) = self.ranks[index].arrival.take() else { return };
        let limit = self.get_limit_after_cut();
        self.ranks[index].set_limit(limit);
        let open = self.get_open_epoch();
        assert_eq!(arrival.call, open.call, "rank {number} has passed the cut");
        open.message_counts.extend(arrival.message_counts);
        open.ranks[index].held_since = Some(arrival.arrived_at.max(open.opened_at));
        open.ranks[index].progress = CutProgress::AwaitingBuffer;
        if !self.check_step(index, arrival.step) {
            return;
        }
        if self.ranks[index].uses_images {
            self.get_open_epoch().ranks[index].progress = CutProgress::Preparing;
            self.ranks[index].send(&SupervisorMessage::PrepareCut, None);
        } else if arrival.uses_restart_files {
            self.request_restart_files(index);
        } else {
            self.get_open_epoch().ranks[index].restart_files = Some(Vec::new());
        }
    }

    /// Fails the rank, and returns `false`, unless all local ranks at the cut are at `step`.
    pub(super) fn check_step(&mut self, index: usize, step: Step) -> bool {
        let open = self.get_open_epoch();
        let (call, (first_index, first_step)) =
            (open.call, *open.first_step.get_or_insert((index, step)));
        if step != first_step {
            let description = format!(
                "is at step {step} in its checkpoint call {call}, but rank {} is at step \
                 {first_step}; every rank must make the same checkpoint calls with the same steps",
                self.ranks[first_index].rank
            );
            self.fail_at_cut(index, description);
        }
        step == first_step
    }

    /// Leaves the rank in its call, so that the epoch cannot complete.
    fn fail_at_cut(&mut self, index: usize, description: String) {
        self.get_open_epoch().ranks[index].progress = CutProgress::Busy;
        self.fail_rank(index, RankFailureKind::Errored, description);
    }

    fn request_restart_files(&mut self, index: usize) {
        self.context.pool.trim(0);
        self.get_open_epoch().ranks[index].progress =
            match restart_files::create_directory(&self.context.ram_directory) {
                Ok(directory) => {
                    let path = directory.path().to_owned();
                    self.ranks[index]
                        .send(&SupervisorMessage::WriteRestartFiles { directory: path }, None);
                    let process = self.ranks[index].process.as_mut().expect("the rank runs");
                    process.restart_directory = Some(directory);
                    CutProgress::WritingFiles
                }
                Err(error) => {
                    self.context.emit_node_fault(error);
                    CutProgress::Busy
                }
            };
    }

    pub(crate) fn collect_restart_files(&mut self, index: usize, is_valid: bool) {
        let rank = self.ranks[index].rank;
        let directory =
            self.ranks[index].process.as_mut().and_then(|it| it.restart_directory.take());
        let directory = directory.expect("the rank was asked for restart files");
        let open = self.get_open_epoch();
        let epoch = open.epoch;
        open.ranks[index].progress = CutProgress::AwaitingBuffer;
        if let Phase::Draining = open.phase {
            return;
        }
        if !is_valid {
            return self.refuse_snapshot(format!("rank {rank} declared its restart files invalid"));
        }
        match restart_files::take_files(rank, directory) {
            Ok(files) => self.spawn_blocking_task(move || {
                TaskResult::RestartFilesChecksummed(epoch, rank, files.into_parts())
            }),
            Err(description) => self.fail_at_cut(index, description),
        }
    }

    pub(crate) fn store_restart_files(
        &mut self,
        epoch: Epoch,
        rank: Rank,
        result: io::Result<Vec<Part>>,
    ) {
        let index = self.find_index(rank).expect("the rank is local");
        match (self.checkpoints.find_open_epoch(epoch), result) {
            (Some(open @ OpenEpoch { phase: Phase::Snapshotting, .. }), Ok(parts)) => {
                let lengths = parts.iter().map(|part| part.get_manifest().length);
                self.ranks[index].restart_file_bytes = lengths.sum();
                open.ranks[index].restart_files = Some(parts);
            }
            (Some(OpenEpoch { phase: Phase::Snapshotting, .. }), Err(error)) => {
                self.refuse_snapshot(format!(
                    "cannot read the restart files of rank {rank}: {error}"
                ));
            }
            _ => {}
        }
    }

    fn request_snapshot(&mut self, index: usize) {
        let open = self.get_open_epoch();
        let OpenEpoch { epoch, mode, must_wait, background_fits, .. } = *open;
        // State can move between ranks, so a sum with sizes of the previous cut proves nothing.
        let has_old_size = open.ranks.iter().any(|cut| {
            matches!(cut.progress, CutProgress::Approaching | CutProgress::Preparing)
                || cut.restart_files.is_none()
        });
        if mode == CheckpointMode::Background {
            return match self.find_shortage(mode, 2 * self.sum_state_bytes()) {
                // The other ranks have probably grown too, and left no room for this copy.
                None if has_old_size && self.ranks[index].growth.is_growing => {}
                None => self.request_copy(index, must_wait),
                Some(_) if has_old_size => {}
                Some(_) if background_fits => self.refuse_snapshot(OUTGROWN_REASON.into()),
                Some(shortage) => self.refuse_for_memory(shortage),
            };
        }
        if has_old_size {
            return;
        }
        let is_packed = self.get_open_epoch().is_packed.unwrap_or_else(|| {
            self.measure_memory();
            self.needs_packing()
        });
        self.get_open_epoch().is_packed = Some(is_packed);
        self.get_open_epoch().ranks[index].progress = CutProgress::Busy;
        if is_packed && let Some(socket) = self.request_shared_snapshot(index, epoch) {
            self.get_open_epoch().ranks[index].holder = HolderProgress::Offered(socket);
            return;
        }
        let message = match is_packed {
            true => SupervisorMessage::DescribePackedSnapshot { epoch },
            false => SupervisorMessage::DescribeSnapshot { epoch },
        };
        self.ranks[index].send(&message, None);
    }

    /// A blocking epoch allocates after its commit, when a failure would lose the shard. The data
    /// plane checks again at the end of the encoding.
    fn find_commit_shortage(&mut self) -> Option<MemoryShortage> {
        let open =
            Some(self.get_open_epoch()).filter(|open| open.mode == CheckpointMode::Blocking)?;
        let snapshots = open.ranks.iter().flat_map(|cut| &cut.snapshot);
        let stored_bytes = snapshots.clone().map(Part::count_stored_bytes).sum::<usize>() as u64;
        let lengths = Vec::from_iter(snapshots.map(|part| part.get_manifest().length));
        self.measure_memory();
        let shard_bytes = lengths.iter().sum::<usize>() as u64;
        let saved_parts = self.checkpoints.saved_manifest.iter().flat_map(|saved| &saved.parts);
        self.find_agent_address_shortage(
            shard_bytes,
            saved_parts.map(|part| part.length as u64).sum(),
        )
        .or_else(|| self.find_shortage(CheckpointMode::Blocking, stored_bytes))
        .or_else(|| self.find_parity_shortage(shard_bytes).filter(|_| stored_bytes < shard_bytes))
        .or_else(|| self.find_file_size_shortage(*lengths.iter().max()?))
        .or_else(|| {
            let mut requests = self.ranks.iter().zip(lengths);
            requests.find_map(|(rank, length)| self.find_address_shortage(rank, length))
        })
    }

    /// Refuses the open epoch if the rank waits for the buffer that `error` concerns.
    pub(crate) fn refuse_missing_buffer(&mut self, index: usize, error: &AllocationError) {
        let is_snapshotting =
            matches!(self.checkpoints.open, Some(OpenEpoch { phase: Phase::Snapshotting, .. }));
        if is_snapshotting && let Some(CutProgress::AwaitingBuffer) = self.get_cut_progress(index) {
            self.refuse_snapshot(error.to_string());
        }
    }

    fn refuse_for_memory(&mut self, mut shortage: MemoryShortage) {
        self.checkpoints.shortage_count += 1;
        self.resume_sharing();
        // The ranks find their unwritten pages in the interval that follows the prompt attempts.
        if self.find_min_unchanged_time().is_some()
            && self.checkpoints.shortage_count <= MAX_OBSERVING_EPOCH_COUNT
        {
            shortage.is_fatal = false;
        }
        let reason = format!("node {}: {}", self.context.config.node, shortage.reason);
        if self.checkpoints.shortage_count == 1 && !shortage.is_fatal {
            (self.context.config.stderr_sink)(format!(
                "respare: WARNING: protection is aging; a failure would repeat all work since the \
                 last saved epoch, and the program is asked to stop if this lasts: {reason}"
            ));
        }
        self.context.emit_event(RankEvent::MemoryExceeded(shortage));
        self.refuse_snapshot(reason);
    }

    /// Lends a buffer to a rank in `CutProgress::AwaitingBuffer`, if one is ready.
    pub(super) fn request_copy(&mut self, index: usize, must_wait: bool) {
        let Some(buffer) = self.take_buffer(index) else { return };
        let (rank, length) = (&self.ranks[index], buffer.describe_store().0.length);
        if !self.is_committing()
            && let Some(shortage) = self.find_address_shortage(rank, length)
        {
            let is_outgrown = self.find_address_shortage(rank, rank.size.total_bytes).is_some();
            return match is_outgrown && self.get_open_epoch().background_fits {
                true => {
                    self.checkpoints.unmappable_state_bytes = Some(self.sum_state_bytes());
                    self.refuse_snapshot(OUTGROWN_REASON.into());
                }
                false => self.refuse_for_memory(shortage),
            };
        }
        let epoch = self.get_open_epoch().epoch;
        self.get_open_epoch().ranks[index].progress = CutProgress::Busy;
        let rank = &mut self.ranks[index];
        match share_store(buffer.describe_store()) {
            Ok((description, file)) => {
                let thread_count = self.context.config.copy_thread_count;
                let message = SupervisorMessage::CopySnapshot {
                    epoch,
                    buffer: description,
                    offer: buffer.create_offer(),
                    must_wait,
                    thread_count,
                };
                rank.send(&message, Some(file));
                rank.process.as_mut().expect("the rank runs").lent_buffer = Some(buffer);
            }
            Err(error) => self.context.emit_node_fault(format!("cannot share a buffer: {error}")),
        }
    }

    pub(crate) fn finish_copy(
        &mut self,
        index: usize,
        table: SegmentTable,
        time: Range<MonotonicTime>,
    ) {
        let rank = &mut self.ranks[index];
        let buffer = rank.process.as_mut().and_then(|process| process.lent_buffer.take());
        let buffer = buffer.expect("the rank was asked for a copy");
        let label = PartLabel::Snapshot(rank.rank);
        let snapshot = Part::from_loan(label, buffer, self.get_copy_length(index), table);
        if self.is_committing() {
            return self.finish_commit_copy(index, snapshot);
        }
        self.store_snapshot(index, snapshot, time.start);
        let open = self.get_open_epoch();
        if !open.must_wait {
            let cut = &mut open.ranks[index];
            cut.progress = CutProgress::Released;
            cut.stall += time.end.duration_since(cut.held_since.take().unwrap_or(time.start));
            let (epoch, stall, copy_time) =
                (open.epoch.0, cut.stall, time.end.duration_since(time.start));
            tracing::debug!(rank = self.ranks[index].rank.0, epoch, ?stall, ?copy_time, "copied");
        }
    }

    pub(crate) fn store_live_snapshot(
        &mut self,
        index: usize,
        snapshot: LiveSnapshot,
        packing: PackingIndex,
    ) {
        let LiveSnapshot { header, ranges, checksums, started_at } = snapshot;
        if let HolderProgress::Offered(socket) =
            std::mem::take(&mut self.get_open_epoch().ranks[index].holder)
            && !packing.get_shared_pages().is_empty()
        {
            let (ranges, packing, checksums) = (ranges.clone(), packing.clone(), checksums.clone());
            let (epoch, rank) = (self.get_open_epoch().epoch, self.ranks[index].rank);
            self.get_open_epoch().ranks[index].holder = HolderProgress::Verifying;
            self.spawn_blocking_task(move || {
                let result = PageHolder::connect(socket, ranges, packing, &checksums);
                TaskResult::Sharing(SharingResult::HolderVerified(epoch, rank, result))
            });
        }
        let rank = &self.ranks[index];
        let pid = rank.process.as_ref().expect("the rank runs").get_rank_pid();
        let mut memory = LiveMemory::new(pid, header, ranges).with_packing(packing);
        // If the rank has died or denies the access, so will every read.
        if self.context.config.shares_pages {
            memory.open_memory_file().ok();
        }
        let part = Part::from_live_memory(PartLabel::Snapshot(rank.rank), memory, checksums);
        // Otherwise every epoch would fail in its transfer, with no hint at the cause.
        let last_byte = part.get_manifest().length - 1..part.get_manifest().length;
        if let Err(respare_shard::ReadError::Io { source, .. }) =
            part.read_range(last_byte, &mut Vec::new())
            && source.kind() == io::ErrorKind::PermissionDenied
        {
            return self.context.emit_node_fault(format!(
                "blocking mode cannot read the memory of rank {}: {source}; allow \
                 process_vm_readv (kernel.yama.ptrace_scope, seccomp), or use --checkpoint-mode \
                 background",
                rank.rank
            ));
        }
        self.store_snapshot(index, part, started_at);
    }

    pub(crate) fn store_holder(
        &mut self,
        epoch: Epoch,
        rank: Rank,
        result: io::Result<PageHolder>,
    ) {
        let index = self.find_index(rank).expect("the rank is local");
        match (self.checkpoints.find_open_epoch(epoch), result) {
            (Some(open @ OpenEpoch { phase: Phase::Snapshotting, .. }), Ok(holder)) => {
                open.ranks[index].holder = HolderProgress::Verified(holder);
            }
            (Some(OpenEpoch { phase: Phase::Snapshotting, .. }), Err(error)) => {
                self.record_holder_failure(rank, &error);
                self.refuse_snapshot(format!(
                    "a fork of rank {rank} cannot hold its pages: {error}"
                ));
            }
            _ => {}
        }
    }

    fn store_snapshot(&mut self, index: usize, snapshot: Part, started_at: MonotonicTime) {
        let signals = self.ranks[index].save_signals();
        let open = self.get_open_epoch();
        open.ranks[index].signals = Some(signals);
        open.first_copy_at =
            Some(open.first_copy_at.map_or(started_at, |first| first.min(started_at)));
        open.ranks[index].snapshot = Some(snapshot);
        open.ranks[index].progress = CutProgress::Waiting;
    }

    pub(crate) fn report_snapshot(
        &mut self,
        epoch: Epoch,
        output_stall: std::time::Duration,
        record: Vec<u8>,
    ) {
        if self.checkpoints.was_paused {
            return;
        }
        let snapshot = if self.uses_images() { SnapshotKind::Image } else { SnapshotKind::Regions };
        let is_sealed =
            |open: &&mut OpenEpoch| open.epoch == epoch && matches!(open.phase, Phase::Sealing);
        let has_idle_rank = self.has_idle_rank();
        let Some(open) = self.checkpoints.open.as_mut().filter(is_sealed) else { return };
        let first_copy_at = open.first_copy_at.unwrap_or(open.opened_at);
        let record = Part::from_bytes(PartLabel::Output, record);
        let shard = open.build_shard(record, self.checkpoints.saved_manifest.as_ref());
        let now = MonotonicTime::now();
        let stalls = open
            .ranks
            .iter()
            .map(|cut| cut.stall + now.duration_since(cut.held_since.unwrap_or(now)));
        let ranks = self.ranks.iter().take(open.ranks.len());
        let mut controls = ranks.clone().filter_map(|rank| rank.process.as_ref()?.get_control());
        let has_left_barrier = controls.any(|control| control.has_left_barrier.load(SeqCst));
        let part_lengths = Vec::from_iter(
            open.iterate_state_parts().map(|part| part.get_manifest().length as u64),
        );
        let stall = stalls.max().unwrap_or_default() + output_stall;
        let summary = SnapshotSummary {
            step: shard.get_step(),
            manifest_digest: shard.get_digest(),
            state_bytes: ranks
                .map(|rank| (rank.size.region_bytes + rank.restart_file_bytes) as u64)
                .sum(),
            snapshot,
            stored_bytes: part_lengths.iter().sum(),
            max_part_bytes: part_lengths.into_iter().max().unwrap_or(0),
            stall: stall + self.checkpoints.slowdown.estimate_negotiation_cost(),
            age: now.duration_since(first_copy_at),
            previous_slowdown: self.checkpoints.slowdown.record_stall(stall),
            has_left_barrier,
            has_idle_rank,
            lacks_stop_flag: super::stop_flag::lacks_stop_flag(&self.ranks),
        };
        let message_counts = std::mem::take(&mut open.message_counts);
        open.phase = Phase::Ready(Arc::clone(&shard));
        if open.mode == CheckpointMode::Background {
            self.free_unused_buffers();
        }
        self.context.emit_event(RankEvent::SnapshotReady { epoch, shard, summary, message_counts });
    }
}

impl OpenEpoch {
    /// Returns the snapshots, then the restart files.
    fn iterate_state_parts(&self) -> impl Iterator<Item = &Part> {
        let snapshots = self.ranks.iter().flat_map(|cut| &cut.snapshot);
        let trees = self.ranks.iter().flat_map(|cut| &cut.tree);
        snapshots
            .chain(trees)
            .chain(self.ranks.iter().flat_map(|cut| cut.restart_files.iter().flatten()))
    }

    /// Returns the shard of the ranks' state and the output `record`.
    pub(super) fn build_shard(&self, record: Part, predecessor: Option<&Manifest>) -> Arc<Shard> {
        let signals = create_signal_parts(self.ranks.iter().flat_map(|cut| &cut.signals));
        let parts = self.iterate_state_parts().cloned().chain([record]).chain(signals).collect();
        let step = self.first_step.map_or(Step(0), |(_, step)| step);
        Arc::new(match predecessor {
            Some(predecessor) => Shard::new_successor(step, parts, predecessor),
            None => Shard::new(step, parts),
        })
    }
}
