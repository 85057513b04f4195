//! The memory of a shard under construction, which all lanes fill concurrently.

use std::sync::{Arc, OnceLock};

use respare_coding::{SEGMENT_BYTES, copy_streaming};
use respare_shard::{AllocationError, Buffer, BufferPool, PartLabel, Storage};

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

impl ResultMemory {
    /// Allocates one part per part of `outline`.
    pub fn allocate_worker(pool: &BufferPool, outline: &Outline) -> Result<Self, AllocationError> {
        let parts = &outline.parts;
        // The longest parts choose first among the idle buffers.
        let mut indexes: Vec<_> = (0..parts.len()).collect();
        indexes.sort_by_key(|&index| std::cmp::Reverse(parts[index].1));
        let mut memories = Vec::new();
        for index in indexes {
            let length = parts[index].1;
            let acquire_part = |rank| {
                pool.acquire(length, rank)
                    .map(|buffer| BufferRemainder::new(buffer).take_part(length))
            };
            let memory = match parts[index].0 {
                PartLabel::Snapshot(rank) => acquire_part(Some(rank))?,
                _ if length >= MIN_BUFFER_PART_BYTES => acquire_part(None)?,
                _ => PartMemory::allocate_on_heap(length),
            };
            memories.push((index, memory));
        }
        memories.sort_by_key(|(index, _)| *index);
        Ok(Self::new(
            outline.build_layout(),
            memories.into_iter().map(|(_, memory)| memory).collect(),
        ))
    }

    /// Spreads the full segments of a `ShardLayout::for_parity` over the pool's buffers, and puts
    /// the short ones on the heap.
    pub fn allocate_parity(
        pool: &BufferPool,
        layout: &ShardLayout,
    ) -> Result<Self, AllocationError> {
        let lengths = layout.get_part_lengths();
        let full_bytes = lengths.iter().filter(|&&length| length >= SEGMENT_BYTES).sum();
        let buffers = pool.acquire_spread(full_bytes)?;
        let mut remainders: Vec<_> = buffers.into_iter().rev().map(BufferRemainder::new).collect();
        let mut parts = Vec::new();
        for &length in lengths {
            let mut missing_bytes = length;
            while missing_bytes > 0 {
                remainders.pop_if(|remainder| remainder.offset == remainder.capacity);
                let part = match remainders.last_mut() {
                    Some(remainder) if length >= SEGMENT_BYTES => {
                        remainder.take_part(missing_bytes)
                    }
                    _ => PartMemory::allocate_on_heap(missing_bytes),
                };
                missing_bytes -= part.length;
                parts.push(part);
            }
        }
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
