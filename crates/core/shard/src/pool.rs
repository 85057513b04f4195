//! Reusable shared-memory buffers. The first touch of a page costs several copies of it.
//!
//! The pool creates a buffer only when none is idle, and otherwise resizes the closest one. So the
//! number of buffers never exceeds the peak number in use or reserved, however sizes change.

use std::fs::File;
use std::ops::{Deref, DerefMut, Range};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, Weak};
use std::{fmt, io, thread};

use respare_coding::SEGMENT_BYTES;
use respare_types::Rank;
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use serde::{Deserialize, Serialize};

use crate::{Mapping, drop_in_background, wait_for_superseded_shards};

/// Identifies one memfd within a process. It survives reuse and resizing, so a cached `Mapping` is
/// current if both the id and the length are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BufferId(pub u64);

/// What another process needs to map a memfd.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BufferDescription {
    pub id: BufferId,
    pub length: usize,
    /// The length of the prefix whose pages exist.
    pub allocated_bytes: usize,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot allocate {length} bytes of shared memory: {source}")]
pub struct AllocationError {
    pub length: usize,
    pub source: io::Error,
}

/// A handle to a set of buffers. Clones share the set.
#[derive(Clone, Default)]
pub struct BufferPool {
    shared: Arc<SharedPool>,
}

#[derive(Default)]
struct SharedPool {
    state: Mutex<PoolState>,
    reservation_progressed: Condvar,
    rank_numa_nodes: Vec<Option<u32>>,
    piece_pool: OnceLock<BufferPool>,
    has_shortage: AtomicBool,
}

#[derive(Default)]
struct PoolState {
    idle: Vec<Allocation>,
    /// The lengths of the buffers that `reserve` has yet to allocate.
    pending_lengths: Vec<usize>,
    is_reserving: bool,
}

impl BufferPool {
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns a pool that places the buffers of rank r on the NUMA node
    /// `rank_numa_nodes[r % rank_numa_nodes.len()]`, if there is one and it has room.
    pub fn with_numa_nodes(rank_numa_nodes: Vec<Option<u32>>) -> Self {
        Self { shared: Arc::new(SharedPool { rank_numa_nodes, ..SharedPool::default() }) }
    }

    /// Returns the pool of a worker's parity pieces, which must not take the idle buffers of its ranks.
    pub fn get_piece_pool(&self) -> &Self {
        self.shared.piece_pool.get_or_init(Self::new)
    }

    /// Records that a user of this pool has lacked memory, until `take_shortage`.
    pub fn record_shortage(&self) {
        self.shared.has_shortage.store(true, Ordering::Relaxed);
    }

    pub fn take_shortage(&self) -> bool {
        self.shared.has_shortage.swap(false, Ordering::Relaxed)
    }

    /// Returns a buffer of at least `length` bytes with unspecified contents. It prefers one that
    /// `rank` used last, which that rank still has mapped. Blocks while pages are allocated.
    pub fn acquire(&self, length: usize, rank: Option<Rank>) -> Result<Buffer, AllocationError> {
        self.fit_to_rank(self.take_idle_for_rank(length, rank), length, rank)
    }

    /// Returns a new buffer that has pages only in `ranges`, and never becomes idle. Blocks.
    pub fn allocate_sparse(
        &self,
        length: usize,
        ranges: &[Range<usize>],
        rank: Rank,
    ) -> Result<Buffer, AllocationError> {
        let numa_node = self.shared.find_numa_node(rank.0 as usize);
        let result = Allocation::create(numa_node, |file| {
            // SAFETY: as in `Allocation::allocate_pages`.
            unsafe { Mapping::allocate_sparse(file, round_up(length), ranges, numa_node) }
        });
        let buffer =
            self.lend_allocation(result.map_err(|source| AllocationError { length, source })?);
        buffer.mark_sparse();
        Ok(buffer)
    }

    /// Returns for each length and rank the idle buffer that `acquire` would take, and frees all
    /// other idle buffers and pieces. It shrinks the buffers that are too long, and grows none. So
    /// the memory never exceeds its final size while the caller grows or acquires the rest.
    pub fn reclaim_idle(&self, requests: &[(usize, Rank)]) -> Vec<Option<Buffer>> {
        let take_idle = |&(length, rank): &_| self.take_idle_for_rank(length, Some(rank));
        let allocations = Vec::from_iter(requests.iter().map(take_idle));
        self.trim(0);
        self.get_piece_pool().trim(0);
        let buffers = allocations.into_iter().zip(requests).map(|(idle, &(length, rank))| {
            let length = length.min(idle.as_ref()?.mapping.len());
            self.fit_to_rank(idle, length, Some(rank)).ok()
        });
        buffers.collect()
    }

    fn take_idle_for_rank(&self, length: usize, rank: Option<Rank>) -> Option<Allocation> {
        let numa_node = rank.and_then(|rank| self.shared.find_numa_node(rank.0 as usize));
        self.take_idle(|idle| {
            let length_difference = idle.mapping.len().abs_diff(length);
            (idle.last_rank != rank, !idle.is_on_node(numa_node), length_difference)
        })
    }

    fn fit_to_rank(
        &self,
        idle: Option<Allocation>,
        length: usize,
        rank: Option<Rank>,
    ) -> Result<Buffer, AllocationError> {
        let numa_node = rank.and_then(|rank| self.shared.find_numa_node(rank.0 as usize));
        let mut allocation = Allocation::fit_to_length(idle, length, numa_node)?;
        if let Some(node) = numa_node.filter(|_| !allocation.is_on_node(numa_node)) {
            allocation.mapping.move_to_numa_node(node);
            allocation.numa_node = numa_node;
        }
        allocation.last_rank = rank;
        Ok(self.lend_allocation(allocation))
    }

    /// Like `acquire`, but never blocks: returns only an idle buffer that needs no resizing
    /// and no migration.
    pub fn try_acquire(&self, length: usize, rank: Rank) -> Option<Buffer> {
        let mut state = self.shared.lock_state();
        let numa_node = self.shared.find_numa_node(rank.0 as usize);
        let idle = state.idle.iter().enumerate();
        let fitting =
            idle.filter(|(_, idle)| idle.is_fitting(length) && idle.is_on_node(numa_node));
        let (index, _) = fitting.min_by_key(|(_, idle)| idle.last_rank != Some(rank))?;
        let mut allocation = state.idle.swap_remove(index);
        allocation.last_rank = Some(rank);
        Some(self.lend_allocation(allocation))
    }

    /// Returns buffers whose lengths are multiples of `SEGMENT_BYTES` and add up to at least
    /// `total_bytes`. It uses idle buffers of any length before it allocates.
    pub fn acquire_spread(&self, total_bytes: usize) -> Result<Vec<Buffer>, AllocationError> {
        let mut buffers = Vec::new();
        let mut missing_bytes = total_bytes;
        while missing_bytes > 0 {
            let allocation = match self.take_idle(|idle| idle.mapping.len().abs_diff(missing_bytes))
            {
                // Growing by a quarter is cheaper than cutting down another idle buffer.
                Some(idle) if idle.mapping.len() + idle.mapping.len() / 4 < missing_bytes => idle,
                idle => Allocation::fit_to_length(idle, missing_bytes, None)?,
            };
            missing_bytes = missing_bytes.saturating_sub(allocation.mapping.len());
            buffers.push(self.lend_allocation(allocation));
        }
        Ok(buffers)
    }

    /// Returns at once, and allocates buffers of `length` bytes on a temporary thread until
    /// `idle_count` are idle or acquired since this call. Smaller idle buffers are grown. It
    /// replaces an unfinished reservation. A failure is left for `acquire` to report.
    pub fn reserve(&self, idle_count: usize, length: usize) {
        let mut state = self.shared.lock_state();
        let ready_count = state.idle.iter().filter(|idle| idle.mapping.len() >= length).count();
        self.start_reservation(&mut state, vec![length; idle_count.saturating_sub(ready_count)]);
    }

    /// Like `reserve`, for an `acquire_spread` of `total_bytes`: grows one idle buffer by the
    /// missing bytes, or frees the idle buffers that `total_bytes` does not need.
    pub fn reserve_spread(&self, total_bytes: usize) {
        let mut state = self.shared.lock_state();
        // `allocate_pending` grows the first idle buffer that is shorter than the pending length.
        state.idle.sort_by_key(|allocation| allocation.mapping.len());
        let (mut missing_bytes, mut excess_count) = (total_bytes, state.idle.len());
        let mut last_length = 0;
        while missing_bytes > 0 && excess_count > 0 {
            excess_count -= 1;
            last_length = state.idle[excess_count].mapping.len();
            missing_bytes = missing_bytes.saturating_sub(last_length);
        }
        let excess: Vec<_> = state.idle.drain(..excess_count).collect();
        let grown_length = (missing_bytes > 0).then_some(last_length + missing_bytes);
        self.start_reservation(&mut state, Vec::from_iter(grown_length));
        drop(state);
        drop(excess);
    }

    fn start_reservation(&self, state: &mut PoolState, lengths: Vec<usize>) {
        state.pending_lengths = lengths;
        if !state.is_reserving && !state.pending_lengths.is_empty() {
            let shared = Arc::clone(&self.shared);
            let builder = thread::Builder::new().name("respare-reserve".into());
            state.is_reserving = builder.spawn(move || shared.allocate_pending()).is_ok();
        }
    }

    /// Cancels the reservation, and frees all idle buffers but the `idle_count` largest.
    pub fn trim(&self, idle_count: usize) {
        let mut state = self.shared.lock_state();
        state.pending_lengths.clear();
        state.idle.sort_by_key(|allocation| allocation.mapping.len());
        let excess_count = state.idle.len().saturating_sub(idle_count);
        let excess: Vec<_> = state.idle.drain(..excess_count).collect();
        drop(state);
        drop(excess);
    }

    /// Returns the total length of the idle buffers.
    pub fn get_idle_bytes(&self) -> usize {
        self.shared.lock_state().idle.iter().map(|allocation| allocation.mapping.len()).sum()
    }

    /// Removes the idle buffer with the smallest key. If none is idle, waits for a reserved one.
    fn take_idle<K: Ord>(&self, get_key: impl Fn(&Allocation) -> K) -> Option<Allocation> {
        wait_for_superseded_shards();
        let is_waiting = |state: &mut PoolState| state.idle.is_empty() && state.is_reserving;
        let progressed = &self.shared.reservation_progressed;
        let mut state =
            progressed.wait_while(self.shared.lock_state(), is_waiting).expect(POISONED);
        let index = (0..state.idle.len()).min_by_key(|&index| get_key(&state.idle[index]))?;
        let allocation = state.idle.swap_remove(index);
        // The reservation would have grown this buffer; it must not allocate another in its place.
        state.pending_lengths.pop_if(|length| allocation.mapping.len() < *length);
        Some(allocation)
    }

    fn lend_allocation(&self, allocation: Allocation) -> Buffer {
        Buffer { allocation: Some(allocation), pool: Arc::downgrade(&self.shared) }
    }
}

const POISONED: &str = "a thread panicked while it held the buffer pool";

/// The memfds of all pools.
static BUFFER_FILES: Mutex<Vec<Weak<File>>> = Mutex::new(Vec::new());

/// Returns the memory that all buffers of this process occupy, with the slots of their stores.
pub(crate) fn count_buffer_bytes() -> u64 {
    let files = BUFFER_FILES.lock().expect(POISONED);
    let statuses = files.iter().filter_map(|file| rustix::fs::fstat(file.upgrade()?).ok());
    statuses.map(|status| status.st_blocks as u64 * 512).sum()
}

impl SharedPool {
    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().expect(POISONED)
    }

    fn find_numa_node(&self, rank_index: usize) -> Option<u32> {
        self.rank_numa_nodes[rank_index.checked_rem(self.rank_numa_nodes.len())?]
    }

    fn allocate_pending(&self) {
        let mut state = self.lock_state();
        while let Some(&length) = state.pending_lengths.last() {
            let smaller = state.idle.iter().position(|idle| idle.mapping.len() < length);
            let smaller = smaller.map(|index| state.idle.swap_remove(index));
            // A reservation has about one buffer for each rank of a worker.
            let numa_node = self.find_numa_node(state.pending_lengths.len() - 1);
            drop(state);
            let result = Allocation::fit_to_length(smaller, length, numa_node);
            state = self.lock_state();
            let Ok(allocation) = result else { break };
            // `reserve` or `trim` can have replaced the reservation in the meantime.
            if state.pending_lengths.pop_if(|length| *length <= allocation.mapping.len()).is_some()
                || !state.pending_lengths.is_empty()
            {
                state.idle.push(allocation);
            }
            self.reservation_progressed.notify_all();
        }
        state.is_reserving = false;
        self.reservation_progressed.notify_all();
    }
}

impl fmt::Debug for BufferPool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("BufferPool").field("idle_bytes", &self.get_idle_bytes()).finish()
    }
}

/// A memfd whose pages are all allocated, unless it is sparse. It dereferences to its bytes, whose count is a positive
/// multiple of `SEGMENT_BYTES`, and returns to its pool when dropped.
#[derive(Debug)]
pub struct Buffer {
    /// `None` only during `drop` and `fit_to_length`.
    allocation: Option<Allocation>,
    pool: Weak<SharedPool>,
}

impl Buffer {
    pub fn get_id(&self) -> BufferId {
        self.get_allocation().id
    }

    /// Returns whether `BufferPool::acquire` would return this buffer for `length` unchanged.
    pub fn is_fitting(&self, length: usize) -> bool {
        self.get_allocation().is_fitting(length)
    }

    /// Resizes the buffer unless it fits `length`, and keeps its touched pages. Blocks.
    pub fn fit_to_length(mut self, length: usize) -> Result<Self, AllocationError> {
        self.allocation = Some(Allocation::fit_to_length(self.allocation.take(), length, None)?);
        Ok(self)
    }

    pub(crate) fn get_numa_node(&self) -> Option<u32> {
        self.get_allocation().numa_node
    }

    pub(crate) fn get_mapping(&self) -> &Mapping {
        &self.get_allocation().mapping
    }

    /// Records that the buffer has holes, so that `drop` frees it.
    pub(crate) fn mark_sparse(&self) {
        self.get_allocation().is_sparse.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_sparse(&self) -> bool {
        self.get_allocation().is_sparse.load(Ordering::Relaxed)
    }

    /// Allocates the pages that it writes. No slice of them may be in use.
    pub(crate) fn write_all_at(&self, bytes: &[u8], offset: usize) -> io::Result<()> {
        self.get_allocation().file.write_all_at(bytes, offset as u64)
    }

    /// Makes `drop` free the memory.
    pub(crate) fn detach_from_pool(mut self) -> Self {
        self.pool = Weak::new();
        self
    }

    fn get_allocation(&self) -> &Allocation {
        self.allocation.as_ref().expect("the buffer is not dropped")
    }
}

impl AsFd for Buffer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.get_allocation().file.as_fd()
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.get_allocation().mapping
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.allocation.as_mut().expect("the buffer is not dropped").mapping
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if self.allocation.is_some() && self.is_sparse() {
            drop_in_background(self.allocation.take());
        } else if let Some(pool) = self.pool.upgrade() {
            pool.lock_state().idle.extend(self.allocation.take());
        }
    }
}

#[derive(Debug)]
struct Allocation {
    id: BufferId,
    file: Arc<File>,
    is_sparse: AtomicBool,
    mapping: Mapping,
    last_rank: Option<Rank>,
    numa_node: Option<u32>,
}

fn round_up(length: usize) -> usize {
    length.max(1).next_multiple_of(SEGMENT_BYTES)
}

impl Allocation {
    /// Returns whether this holds `length` bytes with at most 3% to spare.
    fn is_fitting(&self, length: usize) -> bool {
        (length..=round_up(length + length / 32)).contains(&self.mapping.len())
    }

    /// Every allocation is on the node `None`.
    fn is_on_node(&self, numa_node: Option<u32>) -> bool {
        numa_node.is_none() || self.numa_node == numa_node
    }

    /// Returns `idle`, resized unless it fits `length`, or else a new allocation on `numa_node`.
    fn fit_to_length(
        idle: Option<Self>,
        length: usize,
        numa_node: Option<u32>,
    ) -> Result<Self, AllocationError> {
        let result = match idle {
            None => Self::create(numa_node, |file| {
                Self::allocate_pages(file, 0, round_up(length), numa_node)
            }),
            Some(idle) if idle.is_fitting(length) => Ok(idle),
            // A size that has changed once is likely to change again.
            Some(idle) => idle.resize(round_up(length + length / 128)),
        };
        result.map_err(|source| AllocationError { length, source })
    }

    fn create(
        numa_node: Option<u32>,
        map_file: impl FnOnce(BorrowedFd) -> io::Result<Mapping>,
    ) -> io::Result<Self> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let file = Arc::new(File::from(memfd_create("respare-buffer", MemfdFlags::CLOEXEC)?));
        let mut files = BUFFER_FILES.lock().expect(POISONED);
        files.retain(|file| file.strong_count() > 0);
        files.push(Arc::downgrade(&file));
        drop(files);
        let mapping = map_file(file.as_fd())?;
        let id = BufferId(NEXT_ID.fetch_add(1, Ordering::Relaxed));
        Ok(Self { id, file, is_sparse: false.into(), mapping, last_rank: None, numa_node })
    }

    fn resize(mut self, length: usize) -> io::Result<Self> {
        // `RLIMIT_AS` can be too low for both mappings.
        let old_length = std::mem::take(&mut self.mapping).len();
        self.mapping = Self::allocate_pages(self.file.as_fd(), old_length, length, self.numa_node)?;
        Ok(self)
    }

    fn allocate_pages(
        file: BorrowedFd,
        old_length: usize,
        length: usize,
        numa_node: Option<u32>,
    ) -> io::Result<Mapping> {
        // SAFETY: only the owner of the `Allocation` resizes the file. A rank writes to it only
        // while the supervisor holds the `Buffer` and borrows no bytes of it.
        unsafe { Mapping::allocate(file, old_length, length, numa_node) }
    }
}

impl Drop for Allocation {
    /// Frees the pages even if a rank still has the file mapped.
    fn drop(&mut self) {
        let _ = ftruncate(&self.file, 0);
    }
}
