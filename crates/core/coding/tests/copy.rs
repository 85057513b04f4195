//! The fused copies against plain concatenation.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use rand::RngCore;
use respare_coding::{
    ChecksumMismatch, SEGMENT_BYTES, compute_checksum, compute_segment_checksums,
    gather_in_parallel, gather_with_checksums, scatter_verified,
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
        prop_assert_eq!(scatter_verified(&memory[offset..], &checksums, outputs), Ok(()));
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
        let mut memory = vec![GUARD_BYTE; expected.len() + 1];
        let checksums = gather_in_parallel(pieces, &mut memory, thread_count);
        prop_assert_eq!(checksums, compute_segment_checksums(&expected));
        prop_assert!(memory.split_last() == Some((&GUARD_BYTE, &expected[..])));
    }

    #[test]
    fn flipped_bit_is_found(mut regions in generate_regions(), index: Index, bit in 0..8u8) {
        regions.push(vec![1]);
        let mut snapshot = regions.concat();
        let checksums = compute_segment_checksums(&snapshot);
        let offset = index.index(snapshot.len());
        snapshot[offset] ^= 1u8 << bit;
        let result = scatter_verified(&snapshot, &checksums, regions.iter_mut().map(Vec::as_mut_slice));
        prop_assert_eq!(result, Err(ChecksumMismatch { segment_index: offset / SEGMENT_BYTES }));
    }
}

#[test]
fn regions_that_cover_part_of_the_snapshot_are_an_error() {
    let snapshot = vec![7; 2 * SEGMENT_BYTES];
    let checksums = compute_segment_checksums(&snapshot);
    let result = scatter_verified(&snapshot, &checksums, [&mut vec![0; SEGMENT_BYTES][..]]);
    assert_eq!(result, Err(ChecksumMismatch { segment_index: 1 }));
}
