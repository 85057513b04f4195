//! Decides which snapshots fit into this node's memory.
//!
//! Two limits apply. The configured budget covers the state and its snapshots. The kernel's
//! available memory covers everything else too, such as MPI's memory and unregistered state.

use bytesize::ByteSize;
use respare_coding::SEGMENT_BYTES;
use respare_shard::{
    AddressUsage, PartLabel, is_within_limits, read_max_buffer_bytes, read_max_mapped_bytes,
};
use respare_types::ranks::{CheckpointMode, FreeMemory, MemoryShortage};

use crate::generation::Worker;
use crate::growth::read_anonymous_bytes;
use crate::rank::LocalRank;

/// This fraction of the node's memory is left to socket buffers, page tables and the page cache.
const RESERVE_DIVISOR: u64 = 32;
const MIN_RESERVE_BYTES: u64 = 8 << 20;
/// A saved snapshot cannot shrink before the next epoch. So it is packed unless the state could still
/// grow by this fraction beside it.
const GROWTH_DIVISOR: u64 = 2;

/// Returns an `oom_score_adj` with which the OOM killer takes any rank before the agent, whose death
/// would lose the saved shard.
pub(crate) fn choose_rank_oom_adjustment() -> Option<i16> {
    /// In thousandths of the memory. An agent holds at most two of the three copies.
    const MAX_AGENT_SHARE: i16 = 700;
    const MAX_ADJUSTMENT: i16 = 1000;
    let agent_adjustment = procfs::process::Process::myself().ok()?.oom_score_adj().ok()?;
    Some(MAX_ADJUSTMENT.min(agent_adjustment + MAX_AGENT_SHARE))
}

/// The latest measurement.
#[derive(Clone, Copy)]
pub(crate) struct MemoryUsage {
    /// The anonymous memory of the agent and the ranks.
    process_bytes: u64,
    /// The present buffers, and what the kernel could add to them.
    max_buffer_bytes: u64,
    /// Whether `RLIMIT_AS` keeps a rank or an agent from mapping unpacked snapshots.
    lacks_addresses: bool,
}

impl MemoryUsage {
    pub const UNMEASURED: Self =
        Self { process_bytes: 0, max_buffer_bytes: u64::MAX, lacks_addresses: false };

    /// Returns the usage once the processes hold at least `state_bytes`.
    fn extend_to_state(self, state_bytes: u64) -> Self {
        let growth_bytes = state_bytes.saturating_sub(self.process_bytes);
        Self {
            process_bytes: self.process_bytes + growth_bytes,
            max_buffer_bytes: self.max_buffer_bytes.saturating_sub(growth_bytes),
            ..self
        }
    }

    fn get_reserve_bytes(self) -> u64 {
        MIN_RESERVE_BYTES
            .max(self.max_buffer_bytes.saturating_add(self.process_bytes) / RESERVE_DIVISOR)
    }
}

impl Worker {
    pub(crate) fn measure_memory(&mut self) {
        let rank_bytes = self.ranks.iter().filter_map(LocalRank::read_resident_bytes);
        let process_bytes: usize = rank_bytes.chain(read_anonymous_bytes(std::process::id())).sum();
        let max_buffer_bytes = read_max_buffer_bytes().unwrap_or(u64::MAX);
        let lacks_addresses = self
            .ranks
            .iter()
            .any(|rank| self.find_address_shortage(rank, rank.size.total_bytes).is_some())
            || self
                .find_agent_address_shortage(self.sum_state_bytes(), self.sum_state_bytes())
                .is_some()
            || self
                .checkpoints
                .unmappable_state_bytes
                .is_some_and(|it| self.sum_state_bytes() >= it);
        self.checkpoints.memory =
            MemoryUsage { process_bytes: process_bytes as u64, max_buffer_bytes, lacks_addresses };
    }

    /// Returns whether the program's peak between two cuts has exceeded what the snapshots left to it.
    pub(crate) fn has_memory_kill(&self) -> bool {
        self.context.config.has_memory_kill.load(std::sync::atomic::Ordering::Relaxed)
    }

    fn sum_rank_bytes(&self, get_bytes: fn(&LocalRank) -> usize) -> u64 {
        self.ranks.iter().map(get_bytes).sum::<usize>() as u64
    }

    /// Returns the length of all local snapshots before packing.
    pub(crate) fn sum_state_bytes(&self) -> u64 {
        self.sum_rank_bytes(|rank| rank.size.total_bytes)
    }

    /// Returns the memory that `state_bytes` and `buffer_bytes` need, and the memory that they may have.
    fn compare_with_limits(
        &self,
        memory: MemoryUsage,
        state_bytes: u64,
        buffer_bytes: u64,
    ) -> (u64, u64) {
        // Restart files are a copy from the start, of a live state that is about as large.
        let other_bytes = state_bytes + 3 * self.sum_rank_bytes(|rank| rank.restart_file_bytes);
        let max_buffer_bytes = memory.max_buffer_bytes.saturating_sub(memory.get_reserve_bytes());
        let budget_bytes = self.context.config.memory_budget_bytes;
        (other_bytes + buffer_bytes, budget_bytes.min(max_buffer_bytes.saturating_add(other_bytes)))
    }

    /// Returns whether `buffer_bytes` fit beside `state_bytes` with a margin, which optional buffers need.
    fn has_room(&self, state_bytes: u64, buffer_bytes: u64) -> bool {
        let memory = self.checkpoints.memory.extend_to_state(state_bytes);
        let (required_bytes, limit_bytes) =
            self.compare_with_limits(memory, state_bytes, buffer_bytes);
        !self.has_memory_kill()
            && !self.is_initialization_too_large()
            && !memory.lacks_addresses
            && required_bytes <= limit_bytes
            && memory.process_bytes + buffer_bytes <= self.context.config.memory_budget_bytes
            && buffer_bytes + 2 * memory.get_reserve_bytes() <= memory.max_buffer_bytes
    }

    /// Returns whether `mode` has room for unpacked snapshots of the lengths that `get_length` returns.
    pub(crate) fn has_room_for_mode(
        &self,
        mode: CheckpointMode,
        get_length: fn(&LocalRank) -> usize,
    ) -> bool {
        let state_bytes = self.sum_rank_bytes(get_length);
        // A background copy lies beside the saved snapshots, which can be larger.
        let saved_bytes = (mode.get_copy_count() - 2) * self.sum_saved_bytes().max(state_bytes);
        self.has_room(state_bytes, state_bytes + saved_bytes)
    }

    /// Returns the length of the saved snapshots, including their shared pages.
    fn sum_saved_bytes(&self) -> u64 {
        let parts = self.checkpoints.saved_manifest.iter().flat_map(|saved| &saved.parts);
        let snapshots = parts.filter(|part| matches!(part.label, PartLabel::Snapshot(_)));
        snapshots.map(|part| part.length as u64).sum()
    }

    /// Returns whether `state_bytes` fit beside the saved snapshots without a holder.
    pub(crate) fn can_keep_whole_snapshots(&self, state_bytes: u64) -> bool {
        let memory = self.checkpoints.memory.extend_to_state(state_bytes);
        let (required_bytes, limit_bytes) =
            self.compare_with_limits(memory, state_bytes, self.sum_saved_bytes());
        required_bytes <= limit_bytes
    }

    /// Estimates the unpacked length of all saved snapshots from one of `packed_bytes` and `unpacked_bytes`.
    pub(crate) fn estimate_saved_state_bytes(
        &self,
        packed_bytes: usize,
        unpacked_bytes: usize,
    ) -> u64 {
        (self.sum_saved_bytes() as f64 * unpacked_bytes as f64 / packed_bytes as f64) as u64
    }

    /// With regions, a restore repeats the initialization beside the saved snapshots. Returns whether its
    /// temporary memory leaves no room for unpacked ones.
    fn is_initialization_too_large(&self) -> bool {
        let peak_bytes = self.sum_rank_bytes(|rank| {
            rank.process.as_ref().and_then(|process| process.initialization_bytes).unwrap_or(0)
        });
        let memory = self.checkpoints.memory.extend_to_state(peak_bytes);
        peak_bytes > self.checkpoints.memory.process_bytes
            && self.sum_state_bytes() + memory.get_reserve_bytes() > memory.max_buffer_bytes
    }

    pub(crate) fn is_within_budget(&self, mode: CheckpointMode) -> bool {
        self.has_room_for_mode(mode, |rank| rank.size.total_bytes)
    }

    /// A packed shard is expected to be as long as the saved one and the growth since.
    pub(crate) fn compute_free_memory(&self) -> FreeMemory {
        // The pieces were planned for the saved shards. One epoch without them shows the new size.
        if self.context.pool.get_piece_pool().take_shortage() {
            return FreeMemory { background_bytes: 0, blocking_bytes: 0 };
        }
        let state_bytes = self.sum_state_bytes();
        let compute_bytes = |buffer_bytes| {
            let (required_bytes, limit_bytes) =
                self.compare_with_limits(self.checkpoints.memory, state_bytes, buffer_bytes);
            limit_bytes.saturating_sub(required_bytes)
        };
        // An image's size is that of its last cut.
        let process_bytes =
            if self.uses_images() { self.checkpoints.memory.process_bytes } else { 0 };
        let unpacked_bytes = state_bytes.max(process_bytes);
        let growth_bytes = unpacked_bytes
            .saturating_sub(self.checkpoints.saved_state_bytes.unwrap_or(state_bytes));
        let saved = self.checkpoints.saved_manifest.as_ref().filter(|_| self.needs_packing());
        let shard_bytes = saved.map_or(unpacked_bytes, |saved| {
            let snapshots = self
                .ranks
                .iter()
                .filter_map(|rank| self.checkpoints.find_saved_snapshot(rank.rank));
            let shared_bytes: usize = snapshots.map(|slots| slots.count_shared_bytes()).sum();
            let saved_bytes: usize = saved.parts.iter().map(|part| part.length).sum();
            growth_bytes + saved_bytes.saturating_sub(shared_bytes) as u64
        });
        FreeMemory {
            background_bytes: compute_bytes(2 * state_bytes),
            blocking_bytes: compute_bytes(unpacked_bytes.min(shard_bytes)),
        }
    }

    /// Returns whether a blocking epoch should pack its snapshots. Registered state rarely grows, and
    /// without packing its epochs are incremental.
    pub(crate) fn needs_packing(&self) -> bool {
        let state_bytes = self.sum_state_bytes();
        if self.uses_images() {
            return !self.has_room(state_bytes, state_bytes + state_bytes / GROWTH_DIVISOR);
        }
        // A single-stepping job reads the regions in its shards.
        !self.context.config.is_single_stepping
            && (self.has_memory_kill()
                || self.is_initialization_too_large()
                || self.checkpoints.memory.lacks_addresses
                || self.find_shortage(CheckpointMode::Blocking, state_bytes).is_some())
    }

    /// Returns whether the state is growing, and could not triple beside two copies.
    pub(crate) fn needs_room_for_growth(&self) -> bool {
        let state_bytes = self.sum_state_bytes();
        self.preallocation.is_outgrown
            || self.ranks.iter().any(|rank| rank.growth.is_growing)
                && !self.has_room(3 * state_bytes, 2 * state_bytes)
    }

    /// Returns why no buffer can hold a snapshot of `length` bytes, if so.
    pub(crate) fn find_file_size_shortage(&self, length: usize) -> Option<MemoryShortage> {
        (!is_within_limits(length.next_multiple_of(SEGMENT_BYTES), 0)).then(|| MemoryShortage {
            required_bytes: u64::MAX,
            is_fatal: !self.checkpoints.has_useful_epoch,
            reason: format!(
                "a snapshot of {} exceeds the hard limit on file sizes; raise `ulimit -Hf`",
                ByteSize(length as u64)
            ),
        })
    }

    /// Returns why `rank` cannot map a buffer of `length` bytes, if so. A restore would map it too.
    pub(crate) fn find_address_shortage(
        &self,
        rank: &LocalRank,
        length: usize,
    ) -> Option<MemoryShortage> {
        let usage = AddressUsage::read(rank.process.as_ref()?.get_rank_pid())?;
        // A reused buffer can be this much longer.
        ((length + length / 32) as u64 > usage.get_free_bytes()).then(|| MemoryShortage {
            required_bytes: u64::MAX,
            is_fatal: !self.checkpoints.has_useful_epoch,
            reason: format!(
                "not enough memory: rank {} has mapped {}, and its snapshot of {} exceeds the rest of its {} of \
                 address space; raise `ulimit -v`",
                rank.rank,
                ByteSize(usage.mapped_bytes),
                ByteSize(length as u64),
                ByteSize(usage.limit_bytes),
            ),
        })
    }

    /// Returns why the agents cannot map a shard of `new_bytes`, if so. A parity node is taken to have
    /// this node's limit, and maps it beside the one of `saved_bytes`.
    pub(crate) fn find_agent_address_shortage(
        &self,
        new_bytes: u64,
        saved_bytes: u64,
    ) -> Option<MemoryShortage> {
        let has_parity = self.context.config.layout.parity_count > 0;
        let required_bytes = new_bytes + if has_parity { saved_bytes } else { 0 };
        let max_bytes = read_max_mapped_bytes();
        (required_bytes > max_bytes).then(|| MemoryShortage {
            required_bytes: u64::MAX,
            is_fatal: !self.checkpoints.has_useful_epoch,
            reason: format!(
                "not enough memory: an agent must map {} of checkpoints, but has address space for {}; raise \
                 `ulimit -Hv`, or lower --ranks-per-node",
                ByteSize(required_bytes),
                ByteSize(max_bytes),
            ),
        })
    }

    /// Returns why a parity node like this node cannot hold two shards of `shard_bytes`, if so.
    pub(crate) fn find_parity_shortage(&self, shard_bytes: u64) -> Option<MemoryShortage> {
        let (_, limit_bytes) =
            self.compare_with_limits(self.checkpoints.memory, self.sum_state_bytes(), 0);
        (self.context.config.layout.parity_count > 0 && 2 * shard_bytes > limit_bytes).then(|| MemoryShortage {
            required_bytes: u64::MAX,
            is_fatal: !self.checkpoints.has_useful_epoch,
            reason: format!(
                "not enough memory: a parity node needs {} for two epochs, but {} are available; lower \
                 --ranks-per-node or the size of the state",
                ByteSize(2 * shard_bytes),
                ByteSize(limit_bytes),
            ),
        })
    }

    /// Returns why an epoch in `mode` cannot have `buffer_bytes`, if so.
    pub(crate) fn find_shortage(
        &self,
        mode: CheckpointMode,
        buffer_bytes: u64,
    ) -> Option<MemoryShortage> {
        let (state_bytes, memory) = (self.sum_state_bytes(), self.checkpoints.memory);
        let (memory, advice) = match mode {
            CheckpointMode::Background => {
                (memory.extend_to_state(state_bytes), "use --checkpoint-mode blocking or auto")
            }
            // This measurement is from the cut itself.
            CheckpointMode::Blocking if self.uses_images() && !self.context.config.shares_pages => {
                (
                    memory,
                    "lower --ranks-per-node or the size of the state, or try --share-unwritten-pages",
                )
            }
            CheckpointMode::Blocking => (memory, "lower --ranks-per-node or the size of the state"),
        };
        let (required_bytes, limit_bytes) =
            self.compare_with_limits(memory, state_bytes, buffer_bytes);
        (required_bytes > limit_bytes).then(|| MemoryShortage {
            // Any other node would need the memory of MPI and of the agent too.
            required_bytes: required_bytes.max(memory.process_bytes + buffer_bytes),
            is_fatal: !self.checkpoints.has_useful_epoch,
            reason: format!(
                "not enough memory: the state of its {} ranks and its checkpoints need {} in {mode} \
                 mode, but {} are available; {advice}",
                self.ranks.len(),
                ByteSize(required_bytes),
                ByteSize(limit_bytes),
            ),
        })
    }
}
