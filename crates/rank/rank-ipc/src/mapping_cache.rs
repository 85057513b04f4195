//! A rank's mappings of the buffers that its supervisor lends to it.

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;

use respare_coding::{SEGMENT_BYTES, SnapshotView, ZERO_SEGMENT, ZERO_SLOT};
pub use respare_shard::is_address_space_scarce;
use respare_shard::{BufferDescription, Mapping};

use crate::SnapshotSource;

/// The saved buffer, the next one, and one that was used in an exchange with another rank.
const MAX_MAPPING_COUNT: usize = 3;

/// The most recently used buffers, which stay mapped because filling page tables is slow.
#[derive(Default)]
pub struct MappingCache {
    entries: VecDeque<MappedStore>,
}

struct MappedStore {
    buffer: BufferDescription,
    mapping: Mapping,
    /// Whether all allocated slots have page tables.
    is_populated: bool,
}

impl MappingCache {
    /// Unmaps all buffers if `RLIMIT_AS` is near. Call it before the supervisor measures the free
    /// address space at a cut, and before the program continues.
    pub fn release_scarce_addresses(&mut self) {
        if !self.entries.is_empty() && is_address_space_scarce(0) {
            self.entries.clear();
        }
    }

    /// Returns the bytes of `buffer`, which the supervisor has lent to this rank.
    pub fn map_buffer(
        &mut self,
        buffer: BufferDescription,
        file: &OwnedFd,
    ) -> io::Result<&mut [u8]> {
        let store = self.map_store(buffer, file)?;
        if !std::mem::replace(&mut store.is_populated, true) {
            store.mapping.populate_page_tables(0..buffer.allocated_bytes.min(buffer.length));
        }
        Ok(&mut store.mapping)
    }

    fn map_store(
        &mut self,
        buffer: BufferDescription,
        file: &OwnedFd,
    ) -> io::Result<&mut MappedStore> {
        let index = self.entries.iter().position(|cached| cached.buffer.id == buffer.id);
        let cached = index.and_then(|index| self.entries.remove(index));
        let store = match cached.filter(|cached| cached.buffer == buffer) {
            Some(store) => store,
            None => {
                // SAFETY: the supervisor neither frees nor reuses the lent slots before the rank returns
                // them, the rank accesses no others, and the slice does not outlive the caller's use of the loan.
                let mapping = unsafe { Mapping::new_sparse(file, buffer.length, 0) }?;
                MappedStore { buffer, mapping, is_populated: false }
            }
        };
        self.entries.truncate(MAX_MAPPING_COUNT - 1);
        self.entries.push_front(store);
        Ok(&mut self.entries[0])
    }

    pub fn map_snapshot<'a>(
        &'a mut self,
        source: &'a SnapshotSource,
        file: &OwnedFd,
    ) -> io::Result<SnapshotView<'a>> {
        let store = &self.map_store(source.buffer, file)?.mapping;
        // The agent can free the other slots at any time, and a page table would allocate them again.
        let mut slots = source.table.slots.clone();
        slots.retain(|&slot| slot != ZERO_SLOT);
        slots.sort_unstable();
        for run in slots.chunk_by(|left, right| left + 1 == *right) {
            let start = run[0] as usize * SEGMENT_BYTES;
            store.populate_page_tables(start..start + run.len() * SEGMENT_BYTES);
        }
        let read_slot = |index: usize| match source.table.slots[index] {
            ZERO_SLOT => &ZERO_SEGMENT[..],
            slot => &store[slot as usize * SEGMENT_BYTES..][..SEGMENT_BYTES],
        };
        Ok(SnapshotView::from_slots(source.snapshot_bytes, &source.table.checksums, read_slot))
    }
}

/// Returns the number of threads, at most `max_count`, with which to fill a buffer of `length` bytes.
pub fn choose_copy_thread_count(length: usize, max_count: usize) -> usize {
    const MIN_BYTES_PER_THREAD: usize = 16 << 20;
    match max_count.min(length / MIN_BYTES_PER_THREAD) {
        0 | 1 => 1,
        // Each thread would map a stack and an arena.
        _ if is_address_space_scarce(0) => 1,
        // New threads inherit the CPU binding of this one.
        count => count.min(std::thread::available_parallelism().map_or(1, usize::from)),
    }
}
