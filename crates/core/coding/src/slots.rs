//! Copies a snapshot into a *store* of segment-sized *slots*, and shares with the saved snapshot the
//! slots whose bytes are still current.

use std::sync::Mutex;

use serde::{Deserialize, Serialize};

use crate::parallel::{BATCH_SEGMENTS, run_on_threads, split_into_units};
use crate::{SEGMENT_BYTES, SegmentHasher, gather_with_checksums};

/// Stands for a segment of zeros, which is not stored.
pub const ZERO_SLOT: u32 = u32::MAX;
pub static ZERO_SEGMENT: [u8; SEGMENT_BYTES] = [0; SEGMENT_BYTES];

/// The slots that one copy may use.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SlotOffer {
    /// By segment index, a slot that is only read, and is shared if it holds the segment's bytes.
    pub base_slots: Vec<u32>,
    /// The slots that may be written, in the order of their use.
    pub free_slots: Vec<u32>,
}

/// The slot and the checksum of each segment of a snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SegmentTable {
    pub slots: Vec<u32>,
    pub checksums: Vec<u64>,
}

/// Stores the concatenation of `regions` in `store`, on this thread and up to `thread_count - 1`
/// temporary ones. Every byte is read, so a change is found whatever has made it.
///
/// # Panics
/// If `offer` has too few free slots, lists a free slot twice, or lists one outside `store`.
pub fn gather_into_slots<'a>(
    regions: impl IntoIterator<Item = &'a [u8]>,
    store: &mut [u8],
    offer: &SlotOffer,
    thread_count: usize,
) -> SegmentTable {
    let mut slots: Vec<_> = store.chunks_exact_mut(SEGMENT_BYTES).map(Some).collect();
    let mut take_slot = |slot: u32| slots[slot as usize].take().expect("a slot is offered once");
    let free_slots = Vec::from_iter(offer.free_slots.iter().map(|&slot| (slot, take_slot(slot))));
    let free_slots = Mutex::new(free_slots.into_iter());
    let read_slot = |slot| if slot == ZERO_SLOT { &ZERO_SEGMENT[..] } else { take_slot(slot) };
    let base_segments: Vec<&[u8]> = offer.base_slots.iter().copied().map(read_slot).collect();

    let segments = split_into_units(regions, SEGMENT_BYTES, <[u8]>::split_at);
    let mut entries = vec![(0, 0); segments.len()];
    let batches = entries.chunks_mut(BATCH_SEGMENTS).zip((0..).step_by(BATCH_SEGMENTS));
    run_on_threads(batches, thread_count, |(entries, first_index)| {
        let mut changed = Vec::new();
        for (entry, index) in entries.iter_mut().zip(first_index..) {
            let pieces = &segments[index];
            let base = base_segments.get(index).map(|&bytes| (offer.base_slots[index], bytes));
            let mut candidates = [(ZERO_SLOT, &ZERO_SEGMENT[..])].into_iter().chain(base);
            match candidates.find(|(_, bytes)| is_prefix(pieces, bytes)) {
                Some((slot, _)) => *entry = (slot, compute_piecewise_checksum(pieces)),
                None => changed.push((entry, pieces)),
            }
        }
        // One batch gets consecutive slots, which the data plane sends with one call.
        let slots = Vec::from_iter(
            free_slots.lock().expect("no holder panics").by_ref().take(changed.len()),
        );
        assert_eq!(slots.len(), changed.len(), "too few free slots were offered");
        for ((entry, pieces), (slot, bytes)) in changed.into_iter().zip(slots) {
            *entry = (slot, gather_with_checksums(pieces.iter().copied(), bytes)[0]);
        }
    });
    let (slots, checksums) = entries.into_iter().unzip();
    SegmentTable { slots, checksums }
}

/// Returns whether `bytes` starts with the concatenation of `pieces`.
fn is_prefix(pieces: &[&[u8]], bytes: &[u8]) -> bool {
    pieces.iter().try_fold(bytes, |bytes, piece| bytes.strip_prefix(*piece)).is_some()
}

fn compute_piecewise_checksum(pieces: &[&[u8]]) -> u64 {
    let mut hasher = SegmentHasher::default();
    pieces.iter().for_each(|piece| hasher.update(piece));
    hasher.finish()[0]
}
