//! The memory of one rank's successive snapshots, which share their unchanged segments.
//!
//! A store begins as a pooled buffer. For a second snapshot its memfd is extended by a sparse tail,
//! of which only the slots that recent epochs have needed are allocated. A slot is lent for writing
//! only while no snapshot and no other loan refers to it.

mod sharing;

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, RwLock, Weak};

use respare_coding::{SEGMENT_BYTES, SlotOffer, ZERO_SEGMENT, ZERO_SLOT};
use rustix::fs::{FallocateFlags, fallocate};

pub use self::sharing::RestoreTicket;
use crate::available_memory::check_available_memory;
use crate::mapping::get_mapped_bytes;
use crate::resource_limits::is_within_limits;
use crate::{AllocationError, Buffer, BufferDescription, Mapping, PageHolder, drop_in_background};

/// The length of an extended memfd relative to its buffer. A state that outgrows it gets a new store.
const EXTENSION_FACTOR: usize = 8;
/// Slots are allocated for the largest of this many recent changes.
const HISTORY_LENGTH: usize = 16;
/// The allocation has between 0 and twice this fraction of the snapshot to spare.
const MARGIN_DIVISOR: usize = 64;
const POISONED: &str = "a thread panicked while it held a snapshot store";

#[derive(Debug)]
struct Store {
    /// `None` only during `drop`.
    buffer: Option<Buffer>,
    /// A mapping of the whole extended memfd.
    extension: OnceLock<Mapping>,
    usage: Mutex<Usage>,
    /// Held while slots are lent, allocated or freed, so that a free slot stays free meanwhile.
    resize_lock: Mutex<()>,
    /// It has the shared segments of the store's only snapshot.
    holder: RwLock<Option<PageHolder>>,
    restore_count: AtomicU64,
}

#[derive(Debug, Default)]
struct Usage {
    /// By slot, the number of `SlotList`s that contain it.
    reference_counts: Vec<u32>,
    /// The slots below this index have their pages.
    allocated_count: usize,
    /// The number of changed segments in each recent snapshot.
    changed_counts: VecDeque<usize>,
    is_retired: bool,
}

impl Store {
    fn create(buffer: Buffer) -> Arc<Self> {
        let reference_counts = vec![0; buffer.len() / SEGMENT_BYTES];
        let allocated_count = if buffer.is_sparse() { 0 } else { reference_counts.len() };
        let usage = Mutex::new(Usage { reference_counts, allocated_count, ..Usage::default() });
        let (extension, resize_lock, holder, restore_count) = Default::default();
        Arc::new(Self {
            buffer: Some(buffer),
            extension,
            usage,
            resize_lock,
            holder,
            restore_count,
        })
    }

    fn get_buffer(&self) -> &Buffer {
        self.buffer.as_ref().expect("the store is not dropped")
    }

    fn lock_usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect(POISONED)
    }

    fn describe(&self) -> BufferDescription {
        let (usage, id) = (self.lock_usage(), self.get_buffer().get_id());
        let length = usage.reference_counts.len() * SEGMENT_BYTES;
        BufferDescription { id, length, allocated_bytes: usage.allocated_count * SEGMENT_BYTES }
    }

    /// Frees the pages of the unreferenced slots from `first_slot` on. The caller holds `resize_lock`.
    fn free_slots(&self, first_slot: usize) -> io::Result<()> {
        let counts = self.lock_usage().reference_counts[first_slot..].to_vec();
        let mut offset = (first_slot * SEGMENT_BYTES) as u64;
        for run in counts.chunk_by(|left, right| (*left == 0) == (*right == 0)) {
            let length = (run.len() * SEGMENT_BYTES) as u64;
            if run[0] == 0 {
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(self.get_buffer(), flags, offset, length)?;
            }
            offset += length;
        }
        Ok(())
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        if let Some(extension) = self.extension.take() {
            drop_in_background((extension, self.buffer.take().map(Buffer::detach_from_pool)));
        }
    }
}

/// References to slots of a store. As the storage of a snapshot, it has one slot per segment.
#[derive(Debug)]
pub struct SlotList {
    store: Arc<Store>,
    slots: Vec<u32>,
}

impl SlotList {
    fn new(store: &Arc<Store>, slots: Vec<u32>) -> Self {
        let mut usage = store.lock_usage();
        iterate_stored(&slots).for_each(|slot| usage.reference_counts[slot] += 1);
        Self { store: Arc::clone(store), slots }
    }

    /// Returns the first `segment_count` segments of `buffer`.
    pub(crate) fn from_buffer(buffer: Buffer, segment_count: usize) -> Self {
        Self::new(&Store::create(buffer), (0..segment_count as u32).collect())
    }

    pub fn get_slots(&self) -> &[u32] {
        &self.slots
    }

    /// Returns what another process needs to map the store.
    pub fn describe_store(&self) -> (BufferDescription, BorrowedFd<'_>) {
        (self.store.describe(), self.store.get_buffer().as_fd())
    }

    /// Returns the buffer, if it starts with the segments in their order.
    pub(crate) fn get_contiguous_buffer(&self) -> Option<&Buffer> {
        let is_contiguous = self.slots.iter().copied().eq(0..self.slots.len() as u32);
        Some(self.store.get_buffer())
            .filter(|_| is_contiguous && self.store.extension.get().is_none())
    }

    pub(crate) fn locate_segment(&self, index: usize) -> Option<(BorrowedFd<'_>, usize)> {
        let slot = Some(self.slots[index]).filter(|&slot| slot != ZERO_SLOT)?;
        Some((self.store.get_buffer().as_fd(), slot as usize * SEGMENT_BYTES))
    }

    /// Returns the whole slot of segment `index`.
    pub(crate) fn read_slot(&self, index: usize) -> &[u8] {
        let Some((_, offset)) = self.locate_segment(index) else { return &ZERO_SEGMENT };
        let head = self.store.get_buffer().get_mapping();
        let mapping = self.store.extension.get().filter(|_| offset >= head.get_length());
        mapping.unwrap_or(head).get_range(offset..offset + SEGMENT_BYTES)
    }

    /// Returns the length that another process has to map once the store has a successor.
    pub fn get_extended_length(&self) -> usize {
        self.store.get_buffer().get_mapping().get_length() * EXTENSION_FACTOR
    }

    /// Returns whether the store suits a successor of `length` bytes.
    pub fn can_store_successor(&self, length: usize) -> bool {
        let buffer_bytes = self.store.get_buffer().get_mapping().get_length();
        let min_length = buffer_bytes.saturating_sub(4 * SEGMENT_BYTES + buffer_bytes / 16);
        !self.store.lock_usage().is_retired
            && (min_length..=buffer_bytes * (EXTENSION_FACTOR / 2 - 1)).contains(&length)
            && (self.store.extension.get().is_some()
                || is_within_limits(
                    buffer_bytes * EXTENSION_FACTOR,
                    get_mapped_bytes() * EXTENSION_FACTOR,
                ))
    }

    /// Returns the number of slots to allocate for a successor of `length` bytes, unless the present
    /// number is suitable.
    fn choose_allocated_count(&self, length: usize) -> Option<usize> {
        let (usage, segment_count) = (self.store.lock_usage(), length.div_ceil(SEGMENT_BYTES));
        let growth = segment_count.saturating_sub(self.slots.len());
        let changed_count =
            usage.changed_counts.iter().max().map_or(segment_count, |max| max + growth);
        let buffer_count = self.store.get_buffer().get_mapping().get_length() / SEGMENT_BYTES;
        let required_count = iterate_stored(&self.slots).count() + changed_count.min(segment_count);
        let (min_count, margin) =
            (required_count.max(buffer_count), segment_count / MARGIN_DIVISOR);
        let is_suitable = self.store.extension.get().is_some()
            && (min_count..=min_count + 2 * margin).contains(&usage.allocated_count);
        (!is_suitable).then_some(min_count + margin)
    }

    /// Allocates or frees slots for a successor of `length` bytes, if the store suits it. Blocks.
    pub fn resize_store(&self, length: usize) -> Result<(), AllocationError> {
        let store = &self.store;
        let _guard = store.resize_lock.lock().expect(POISONED);
        if !self.can_store_successor(length) {
            return Ok(());
        }
        let resize = || -> io::Result<()> {
            let Some(count) = self.choose_allocated_count(length) else { return Ok(()) };
            let buffer = store.get_buffer();
            let buffer_bytes = buffer.get_mapping().get_length();
            if store.extension.get().is_none() {
                let extended_bytes = buffer_bytes * EXTENSION_FACTOR;
                // SAFETY: the file is not truncated before the mapping is dropped, and only slots
                // that are not lent are read through it.
                let mapping = unsafe { Mapping::new_sparse(buffer, extended_bytes, 0) }?;
                rustix::fs::ftruncate(buffer, extended_bytes as u64)?;
                buffer.get_numa_node().inspect(|&node| mapping.prefer_numa_node(node));
                store.extension.get_or_init(|| mapping);
                store.lock_usage().reference_counts.resize(extended_bytes / SEGMENT_BYTES, 0);
            }
            let start = store.lock_usage().allocated_count * SEGMENT_BYTES;
            if start < count * SEGMENT_BYTES {
                check_available_memory(count * SEGMENT_BYTES - start)?;
                let extension = store.extension.get().expect("the store is extended");
                extension.allocate_range(
                    buffer.as_fd(),
                    start..count * SEGMENT_BYTES,
                    buffer_bytes,
                )?;
            }
            store.lock_usage().allocated_count = count;
            Ok(())
        };
        // Slots above the allocation are in use after a large change, until later epochs move them.
        let result = resize().and_then(|()| {
            let allocated_count = store.lock_usage().allocated_count;
            store.free_slots(allocated_count)
        });
        result.map_err(|source| AllocationError { length, source })
    }

    /// Frees all unreferenced slots of an extended store, which then takes no successor. Blocks.
    pub fn retire_store(&self) {
        let _guard = self.store.resize_lock.lock().expect(POISONED);
        let mut usage = self.store.lock_usage();
        if self.store.extension.get().is_some() && !std::mem::replace(&mut usage.is_retired, true) {
            usage.allocated_count = 0;
            drop(usage);
            // After an error the pages stay until the store is dropped.
            let _ = self.store.free_slots(0);
        }
    }

    /// Lends slots for a successor of `length` bytes, if that needs no `resize_store`. Never blocks.
    pub fn try_lend_slots(self: &Arc<Self>, length: usize) -> Option<SlotLoan> {
        let _guard = self.store.resize_lock.try_lock().ok()?;
        self.choose_allocated_count(length).is_none().then(|| self.create_loan(length))?
    }

    /// Resizes the store and lends slots. Returns `None` if it cannot take the successor. Blocks.
    pub fn lend_slots(
        self: &Arc<Self>,
        length: usize,
    ) -> Result<Option<SlotLoan>, AllocationError> {
        self.resize_store(length)?;
        let _guard = self.store.resize_lock.lock().expect(POISONED);
        Ok(self.create_loan(length))
    }

    /// The caller holds `resize_lock`.
    fn create_loan(self: &Arc<Self>, length: usize) -> Option<SlotLoan> {
        let segment_count = length.div_ceil(SEGMENT_BYTES);
        let usage = self.can_store_successor(length).then(|| self.store.lock_usage())?;
        let free_slots = (0..).zip(&usage.reference_counts).filter(|&(_, &count)| count == 0);
        let free_slots: Vec<_> = free_slots.map(|(slot, _)| slot).take(segment_count).collect();
        // A slot above the allocation is not shared, so that its segment moves into the allocation.
        let is_shared = |slot: u32| (slot as usize) < usage.allocated_count;
        let base_slots =
            self.slots.iter().map(|&slot| if is_shared(slot) { slot } else { ZERO_SLOT });
        let base_slots = base_slots.collect();
        drop(usage);
        (free_slots.len() == segment_count).then(|| SlotLoan {
            free_slots: SlotList::new(&self.store, free_slots),
            base_slots: SlotList::new(&self.store, base_slots),
            base: Arc::downgrade(self),
        })
    }
}

impl Drop for SlotList {
    fn drop(&mut self) {
        let mut usage = self.store.lock_usage();
        iterate_stored(&self.slots).for_each(|slot| usage.reference_counts[slot] -= 1);
    }
}

fn iterate_stored(slots: &[u32]) -> impl Iterator<Item = usize> {
    slots.iter().filter(|&&slot| slot != ZERO_SLOT).map(|&slot| slot as usize)
}

/// The slots for one copy. It must not be dropped before the rank has answered or is gone.
#[derive(Debug)]
pub struct SlotLoan {
    free_slots: SlotList,
    base_slots: SlotList,
    /// Dangling for a new store.
    base: Weak<SlotList>,
}

impl SlotLoan {
    /// Lends all of `buffer`, for a snapshot that shares nothing.
    pub fn from_buffer(buffer: Buffer) -> Self {
        let slot_count = buffer.len() / SEGMENT_BYTES;
        let free_slots = SlotList::from_buffer(buffer, slot_count);
        let base_slots = SlotList::new(&free_slots.store, Vec::new());
        Self { free_slots, base_slots, base: Weak::new() }
    }

    /// Ends the loan, and returns the buffer if it came from `from_buffer`.
    pub fn into_buffer(self) -> Option<Buffer> {
        let store = Arc::clone(&self.free_slots.store);
        drop(self);
        Arc::into_inner(store).filter(|store| store.extension.get().is_none())?.buffer.take()
    }

    /// Returns whether this loan suits a snapshot of `length` bytes that follows `base`.
    pub fn is_fitting(&self, length: usize, base: Option<&Arc<SlotList>>) -> bool {
        match self.free_slots.store.extension.get() {
            None => self.free_slots.store.get_buffer().is_fitting(length),
            Some(_) => {
                self.free_slots.slots.len() == length.div_ceil(SEGMENT_BYTES)
                    && base.is_some_and(|base| Arc::as_ptr(base) == self.base.as_ptr())
            }
        }
    }

    pub fn describe_store(&self) -> (BufferDescription, BorrowedFd<'_>) {
        self.free_slots.describe_store()
    }

    pub fn create_offer(&self) -> SlotOffer {
        let (base_slots, free_slots) = (&self.base_slots.slots, &self.free_slots.slots);
        SlotOffer { base_slots: base_slots.clone(), free_slots: free_slots.clone() }
    }

    /// Returns the snapshot that the rank has stored in `slots`.
    ///
    /// # Panics
    /// If one of `slots` was not offered for its segment.
    pub(crate) fn finish_copy(self, slots: Vec<u32>) -> SlotList {
        let (base_slots, mut changed_count) = (&self.base_slots.slots, 0);
        for (index, slot) in slots.iter().enumerate() {
            if *slot != ZERO_SLOT && base_slots.get(index) != Some(slot) {
                assert!(
                    self.free_slots.slots.binary_search(slot).is_ok(),
                    "slot {slot} is not lent"
                );
                changed_count += 1;
            }
        }
        let store = &self.free_slots.store;
        if store.extension.get().is_some() {
            let mut usage = store.lock_usage();
            usage.changed_counts.truncate(HISTORY_LENGTH - 1);
            usage.changed_counts.push_front(changed_count);
        }
        SlotList::new(store, slots)
    }
}
