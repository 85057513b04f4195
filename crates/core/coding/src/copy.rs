//! Copies between a program's regions and a snapshot that read each byte from memory once.

use std::sync::Mutex;
use std::thread;

use crate::streaming::{CACHE_LINE_BYTES, StreamingStores};
use crate::{ChecksumMismatch, SEGMENT_BYTES, SegmentHasher};

/// The bytes that are copied and then checksummed while they are in the L1 cache.
const BLOCK_BYTES: usize = 4096;
/// The segments that a thread takes at once. A late or slow thread takes fewer batches.
const BATCH_SEGMENTS: usize = 32;

/// Writes the concatenation of `regions` to the start of `snapshot`, and returns its segment
/// checksums.
///
/// # Panics
/// If `snapshot` is shorter than the concatenation.
pub fn gather_with_checksums<'a>(
    regions: impl IntoIterator<Item = &'a [u8]>,
    mut snapshot: &mut [u8],
) -> Vec<u64> {
    copy_with_checksums(regions.into_iter().map(|region| {
        let destination = snapshot.split_off_mut(..region.len());
        (region, destination.expect("the snapshot is shorter than the regions"))
    }))
}

/// Like `gather_with_checksums`, on this thread and up to `thread_count - 1` temporary ones.
pub fn gather_in_parallel<'a>(
    regions: impl IntoIterator<Item = &'a [u8]>,
    snapshot: &mut [u8],
    thread_count: usize,
) -> Vec<u64> {
    const BATCH_BYTES: usize = BATCH_SEGMENTS * SEGMENT_BYTES;
    let (mut batches, mut length) = (Vec::<Vec<&[u8]>>::new(), 0);
    for mut region in regions {
        while !region.is_empty() {
            let (head, tail) =
                region.split_at(region.len().min(BATCH_BYTES - length % BATCH_BYTES));
            batches.resize_with(length / BATCH_BYTES + 1, Vec::new);
            batches[length / BATCH_BYTES].push(head);
            (region, length) = (tail, length + head.len());
        }
    }
    let mut checksums = vec![0; length.div_ceil(SEGMENT_BYTES)];
    let outputs =
        snapshot[..length].chunks_mut(BATCH_BYTES).zip(checksums.chunks_mut(BATCH_SEGMENTS));
    let queue = Mutex::new(batches.into_iter().zip(outputs));
    let take_batch = || queue.lock().expect("no holder panics").next();
    let copy_batches = || {
        while let Some((pieces, (bytes, checksums))) = take_batch() {
            checksums.copy_from_slice(&gather_with_checksums(pieces, bytes));
        }
    };
    thread::scope(|scope| {
        for _ in 1..thread_count {
            // The other threads take the batches of one that cannot start.
            let _ = thread::Builder::new().spawn_scoped(scope, copy_batches);
        }
        copy_batches();
    });
    checksums
}

/// Fills `regions` from consecutive bytes of `snapshot`, and checks those bytes against
/// `checksums`. After an error the contents of `regions` are unspecified.
///
/// # Panics
/// If `snapshot` is shorter than the concatenation of `regions`.
pub fn scatter_verified<'a>(
    mut snapshot: &[u8],
    checksums: &[u64],
    regions: impl IntoIterator<Item = &'a mut [u8]>,
) -> Result<(), ChecksumMismatch> {
    let actual = copy_with_checksums(regions.into_iter().map(|region| {
        let source = snapshot.split_off(..region.len());
        (source.expect("the snapshot is shorter than the regions"), region)
    }));
    (0..actual.len().max(checksums.len()))
        .find(|&index| actual.get(index) != checksums.get(index))
        .map_or(Ok(()), |segment_index| Err(ChecksumMismatch { segment_index }))
}

fn copy_with_checksums<'s, 'd>(pairs: impl Iterator<Item = (&'s [u8], &'d mut [u8])>) -> Vec<u64> {
    let stores = StreamingStores;
    let mut hasher = SegmentHasher::default();
    for (source, destination) in pairs {
        // Blocks start on cache lines of the destination, so that no line is written in two parts.
        let head_bytes = destination.as_ptr().align_offset(CACHE_LINE_BYTES).min(source.len());
        let (source_head, source_body) = source.split_at(head_bytes);
        let (head, body) = destination.split_at_mut(head_bytes);
        let blocks = source_body.chunks(BLOCK_BYTES).zip(body.chunks_mut(BLOCK_BYTES));
        for (source_block, block) in [(source_head, head)].into_iter().chain(blocks) {
            stores.copy(source_block, block);
            hasher.update(source_block);
        }
    }
    hasher.finish()
}
