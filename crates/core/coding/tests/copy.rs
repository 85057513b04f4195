//! The fused copies against plain concatenation.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use rand::RngCore;
use respare_coding::{
    ChecksumMismatch, SEGMENT_BYTES, SlotOffer, SnapshotView, ZERO_SEGMENT, compute_checksum,
    compute_segment_checksums, gather_into_slots, gather_with_checksums,
};

const GUARD_BYTE: u8 = 0xee;

fn generate_regions() -> impl Strategy<Value = Vec<Vec<u8>>> {
    let length = prop_oneof![8 => 0..130usize, 1 => Just(SEGMENT_BYTES), 1 => 0..3 * SEGMENT_BYTES];
    let region = length.prop_map(|length| {
        let mut bytes = vec![0; length];
        rand::rng().fill_bytes(&mut bytes);
        bytes
    });
    vec(region, 0..30)
}

#[test]
fn checksum_is_xxh3() {
    assert_eq!(compute_checksum(b""), 0x2d06_8005_38d3_94c2);
}

proptest! {
    #[test]
    fn regions_are_gathered_and_scattered(regions in generate_regions(), offset in 0..64usize) {
        let expected = regions.concat();
        let mut memory = vec![GUARD_BYTE; offset + expected.len() + 64];
        let checksums = gather_with_checksums(regions.iter().map(Vec::as_slice), &mut memory[offset..]);
        prop_assert_eq!(&checksums, &compute_segment_checksums(&expected));
        prop_assert!(memory == [&vec![GUARD_BYTE; offset][..], &expected, &[GUARD_BYTE; 64]].concat());

        let mut restored: Vec<_> = regions.iter().map(|region| vec![0; region.len()]).collect();
        let outputs = restored.iter_mut().map(Vec::as_mut_slice);
        let view = SnapshotView::from_bytes(&memory[offset..][..expected.len()], &checksums);
        prop_assert_eq!(view.scatter_verified(outputs), Ok(()));
        prop_assert!(restored == regions);
    }

    #[test]
    fn any_thread_count_gathers_the_same_snapshot(
        regions in generate_regions(),
        repeat_count in 0..24usize,
        thread_count in 1..5usize,
    ) {
        let pieces = (0..repeat_count).flat_map(|_| regions.iter().map(Vec::as_slice));
        let expected = regions.concat().repeat(repeat_count);
        let slot_count = expected.len().div_ceil(SEGMENT_BYTES);
        let mut store = vec![GUARD_BYTE; (slot_count + 1) * SEGMENT_BYTES];
        let offer = SlotOffer { base_slots: Vec::new(), free_slots: (1..=slot_count as u32).collect() };
        let table = gather_into_slots(pieces, &mut store, &offer, thread_count);
        prop_assert_eq!(&table.checksums, &compute_segment_checksums(&expected));
        let read_slot = |index: usize| {
            store.chunks(SEGMENT_BYTES).nth(table.slots[index] as usize).unwrap_or(&ZERO_SEGMENT)
        };
        let view = SnapshotView::from_slots(expected.len(), &table.checksums, read_slot);
        let mut restored = vec![0; expected.len()];
        prop_assert_eq!(view.scatter_in_parallel(restored.chunks_mut(99_999), thread_count, |_| ()), Ok(()));
        prop_assert!(restored == expected);
        prop_assert!(view.read_verified(0..expected.len()) == Ok(expected));
        prop_assert!(store[..SEGMENT_BYTES] == [GUARD_BYTE; SEGMENT_BYTES]);
    }

    #[test]
    fn flipped_bit_is_found(mut regions in generate_regions(), index: Index, bit in 0..8u8) {
        regions.push(vec![1]);
        let mut snapshot = regions.concat();
        let checksums = compute_segment_checksums(&snapshot);
        let offset = index.index(snapshot.len());
        snapshot[offset] ^= 1u8 << bit;
        let result = SnapshotView::from_bytes(&snapshot, &checksums).scatter_verified(regions.iter_mut().map(Vec::as_mut_slice));
        prop_assert_eq!(result, Err(ChecksumMismatch { segment_index: offset / SEGMENT_BYTES }));
    }
}

#[test]
fn regions_that_cover_part_of_the_snapshot_are_an_error() {
    let snapshot = vec![7; 2 * SEGMENT_BYTES];
    let checksums = compute_segment_checksums(&snapshot);
    let result = SnapshotView::from_bytes(&snapshot, &checksums)
        .scatter_verified([&mut vec![0; SEGMENT_BYTES][..]]);
    assert_eq!(result, Err(ChecksumMismatch { segment_index: 1 }));
}

#[test]
fn parallel_scatter_verifies_every_batch() {
    let mut snapshot = vec![7; 70 * SEGMENT_BYTES];
    let (checksums, mut restored) = (compute_segment_checksums(&snapshot), snapshot.clone());
    let view = SnapshotView::from_bytes(&snapshot, &checksums);
    let result = view.scatter_in_parallel([&mut restored[..64 * SEGMENT_BYTES]], 2, |_| ());
    assert_eq!(result, Err(ChecksumMismatch { segment_index: 64 }));
    snapshot[40 * SEGMENT_BYTES] = 0;
    let view = SnapshotView::from_bytes(&snapshot, &checksums);
    let result = view.scatter_in_parallel([&mut restored[..]], 2, |_| ());
    assert_eq!(result, Err(ChecksumMismatch { segment_index: 40 }));
}
