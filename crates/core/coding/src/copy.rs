//! Copies between a program's regions and a snapshot that read each byte from memory once.

use crate::SegmentHasher;
use crate::streaming::{CACHE_LINE_BYTES, StreamingStores};

/// The bytes that are copied and then checksummed while they are in the L1 cache.
const BLOCK_BYTES: usize = 4096;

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

pub(crate) fn copy_with_checksums<'s, 'd>(
    pairs: impl Iterator<Item = (&'s [u8], &'d mut [u8])>,
) -> Vec<u64> {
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
