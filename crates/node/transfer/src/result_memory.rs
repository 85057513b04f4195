//! The memory of a shard under construction, which all lanes fill concurrently.

use std::sync::{Arc, OnceLock};

use respare_coding::{SEGMENT_BYTES, copy_streaming};
use respare_shard::{
    AllocationError, Buffer, BufferPool, MAX_FILE_DESCRIPTORS_PER_RANK, PartLabel, Storage,
    is_within_limits,
};

use crate::layout::ShardLayout;
use crate::wire::Outline;

/// Shorter restart files and output records are not worth a file descriptor.
const MIN_BUFFER_PART_BYTES: usize = 1 << 20;

pub struct ResultMemory {
    layout: ShardLayout,
    parts: Vec<PartMemory>,
    /// For each part, the checksum of each segment, set by its only writer.
    checksums: Vec<Vec<OnceLock<u64>>>,
}

struct PartMemory {
    storage: Storage,
    /// Points to `length` bytes that `storage` owns, and that nothing else borrows or points to.
    address: *mut u8,
    length: usize,
}

// SAFETY: `storage` is `Send`, and `address` only points into it.
unsafe impl Send for PartMemory {}
// SAFETY: `address` is used only by `write_segment`, which gives each byte one writer.
unsafe impl Sync for PartMemory {}

impl PartMemory {
    fn allocate_on_heap(length: usize) -> Self {
        let mut bytes = vec![0; length];
        Self { address: bytes.as_mut_ptr(), storage: Storage::Heap(Arc::new(bytes)), length }
    }
}

/// The unassigned end of a buffer.
struct BufferRemainder {
    buffer: Arc<Buffer>,
    address: *mut u8,
    offset: usize,
    capacity: usize,
}

impl BufferRemainder {
    fn new(mut buffer: Buffer) -> Self {
        let (capacity, address) = (buffer.len(), buffer.as_mut_ptr());
        Self { buffer: Arc::new(buffer), address, offset: 0, capacity }
    }

    fn take_part(&mut self, max_length: usize) -> PartMemory {
        let (offset, length) = (self.offset, max_length.min(self.capacity - self.offset));
        self.offset += length;
        let storage = Storage::Buffer { buffer: Arc::clone(&self.buffer), offset };
        PartMemory { storage, address: self.address.wrapping_add(offset), length }
    }
}

/// Returns whether `RLIMIT_FSIZE`, which does not apply to the heap, allows a buffer for `length` bytes.
fn fits_file_size_limit(length: usize) -> bool {
    is_within_limits(length.next_multiple_of(SEGMENT_BYTES), 0)
}

impl ResultMemory {
    /// Allocates one part per part of `outline`. The restart files that get no buffer of their own
    /// share one, so the descriptor count does not depend on the file count.
    pub fn allocate_worker(pool: &BufferPool, outline: &Outline) -> Result<Self, AllocationError> {
        let parts = &outline.parts;
        // The longest parts choose first among the idle buffers.
        let mut indexes: Vec<_> = (0..parts.len()).collect();
        indexes.sort_by_key(|&index| std::cmp::Reverse(parts[index].1));
        let snapshots = parts.iter().filter(|(label, _)| matches!(label, PartLabel::Snapshot(_)));
        let mut free_descriptor_count = snapshots.count() * MAX_FILE_DESCRIPTORS_PER_RANK;
        let (mut memories, mut packed_indexes) = (Vec::new(), Vec::new());
        for index in indexes {
            let length = parts[index].1;
            let acquire_part = |rank| {
                pool.acquire(length, rank)
                    .map(|buffer| BufferRemainder::new(buffer).take_part(length))
            };
            let memory = match parts[index].0 {
                PartLabel::Snapshot(rank) => acquire_part(Some(rank))?,
                PartLabel::RestartFile { .. } | PartLabel::Slice => {
                    if length < MIN_BUFFER_PART_BYTES || free_descriptor_count == 0 {
                        packed_indexes.push(index);
                        continue;
                    }
                    free_descriptor_count -= 1;
                    acquire_part(None)?
                }
                _ if length >= MIN_BUFFER_PART_BYTES => acquire_part(None)?,
                _ => PartMemory::allocate_on_heap(length),
            };
            memories.push((index, memory));
        }
        let packed_bytes: usize = packed_indexes.iter().map(|&index| parts[index].1).sum();
        let mut remainder = None;
        if packed_bytes >= MIN_BUFFER_PART_BYTES && fits_file_size_limit(packed_bytes) {
            // The rest of a reservation would stay allocated beside the grown buffer.
            pool.trim(1);
            remainder = Some(BufferRemainder::new(pool.acquire(packed_bytes, None)?));
        }
        memories.extend(packed_indexes.into_iter().map(|index| match &mut remainder {
            Some(remainder) => (index, remainder.take_part(parts[index].1)),
            None => (index, PartMemory::allocate_on_heap(parts[index].1)),
        }));
        memories.sort_by_key(|(index, _)| *index);
        Ok(Self::new(
            outline.build_layout(),
            memories.into_iter().map(|(_, memory)| memory).collect(),
        ))
    }

    /// Spreads the segments of a `ShardLayout::for_parity` over the pool's buffers. The short ones
    /// are on the heap if they add up to less than `MIN_BUFFER_PART_BYTES`, or exceed `RLIMIT_FSIZE`.
    pub fn allocate_parity(
        pool: &BufferPool,
        layout: &ShardLayout,
    ) -> Result<Self, AllocationError> {
        let lengths = layout.get_part_lengths();
        let (full_parts, short_parts): (Vec<_>, Vec<_>) =
            lengths.iter().copied().enumerate().partition(|&(_, length)| length >= SEGMENT_BYTES);
        let short_bytes: usize = short_parts.iter().map(|(_, length)| length).sum();
        let total_bytes: usize = lengths.iter().sum();
        let is_packed = short_bytes >= MIN_BUFFER_PART_BYTES && fits_file_size_limit(total_bytes);
        let heap_bytes = if is_packed { 0 } else { short_bytes };
        let buffers = pool.acquire_spread(total_bytes - heap_bytes)?;
        let mut remainders: Vec<_> = buffers.into_iter().rev().map(BufferRemainder::new).collect();
        let mut parts = Vec::new();
        // Full segments come first, so that the end of a buffer never splits one.
        for (index, mut missing_bytes) in full_parts {
            while missing_bytes > 0 {
                remainders.pop_if(|remainder| remainder.offset == remainder.capacity);
                let remainder = remainders.last_mut().expect("the buffers hold all full segments");
                let part = remainder.take_part(missing_bytes);
                missing_bytes -= part.length;
                parts.push((index, part));
            }
        }
        for (index, length) in short_parts.into_iter().filter(|&(_, length)| length > 0) {
            // The next buffer is unused, so it has at least `SEGMENT_BYTES`.
            remainders.pop_if(|remainder| remainder.capacity - remainder.offset < length);
            parts.push(match remainders.last_mut() {
                Some(remainder) if is_packed => (index, remainder.take_part(length)),
                _ => (index, PartMemory::allocate_on_heap(length)),
            });
        }
        // The sort is stable, so the pieces of a run of full segments keep their order.
        parts.sort_by_key(|(index, _)| *index);
        let parts: Vec<_> = parts.into_iter().map(|(_, part)| part).collect();
        let lengths = parts.iter().map(|part| part.length).collect();
        Ok(Self::new(ShardLayout::for_consecutive_parts(lengths), parts))
    }

    fn new(layout: ShardLayout, parts: Vec<PartMemory>) -> Self {
        let counts = parts.iter().map(|part| part.length.div_ceil(SEGMENT_BYTES));
        Self {
            checksums: counts.map(|count| vec![OnceLock::new(); count]).collect(),
            layout,
            parts,
        }
    }

    /// # Panics
    /// If segment `index` does not exist, has another length, or was written before.
    pub fn write_segment(&self, index: usize, segment: &[u8], checksum: u64) {
        let (part_index, span) = self.layout.locate_segment(index).expect("the segment exists");
        let cell = &self.checksums[part_index][span.start / SEGMENT_BYTES];
        cell.set(checksum).expect("each segment has one writer");
        // SAFETY: the span lies inside the part, segments do not overlap, this is the only call for
        // `index`, and nothing reads the storage before `into_parts` consumes `self`.
        let destination = unsafe {
            let address = self.parts[part_index].address.add(span.start);
            std::slice::from_raw_parts_mut(address, span.len())
        };
        copy_streaming(segment, destination);
    }

    /// Returns the storage, length and segment checksums of each part.
    ///
    /// # Panics
    /// If a segment was not written.
    pub fn into_parts(self) -> impl Iterator<Item = (Storage, usize, Vec<u64>)> {
        self.parts.into_iter().zip(self.checksums).map(
            |(PartMemory { storage, length, .. }, cells)| {
                let checksums = cells.into_iter().map(OnceLock::into_inner);
                (
                    storage,
                    length,
                    checksums.collect::<Option<_>>().expect("every segment is written"),
                )
            },
        )
    }
}
