//! The snapshot copy of all ranks at once, with each of its techniques added in turn.

use std::hint::black_box;

use respare_coding::{
    SnapshotView, compute_segment_checksums, copy_streaming, gather_with_checksums,
};
use respare_shard::{Buffer, BufferPool};

use crate::common::create_random_bytes;
use crate::measurement::{Samples, map_in_parallel};

/// Regions follow a region table, so they do not start on a cache line.
const HEADER_BYTES: usize = 40;

struct RankMemory {
    state: Vec<u8>,
    buffer: Buffer,
    checksums: Vec<u64>,
}

impl RankMemory {
    fn split(&mut self) -> (&mut [u8], &mut [u8]) {
        let length = self.state.len();
        (&mut self.state, &mut self.buffer[..length])
    }
}

type Copy = fn(&mut RankMemory);

const COPIES: [(&str, Copy); 5] = [
    ("memcpy", |rank| {
        let (state, snapshot) = rank.split();
        snapshot.copy_from_slice(state);
    }),
    ("streaming", |rank| {
        let (state, snapshot) = rank.split();
        copy_streaming(state, snapshot);
    }),
    ("streaming, then checksums", |rank| {
        let (state, snapshot) = rank.split();
        copy_streaming(state, snapshot);
        black_box(compute_segment_checksums(state));
    }),
    ("snapshot copy", |rank| {
        let (header, region) = rank.state.split_at(HEADER_BYTES);
        rank.checksums = gather_with_checksums([header, region], &mut rank.buffer);
    }),
    ("restore copy", |rank| {
        let (header, region) = rank.state.split_at_mut(HEADER_BYTES);
        let snapshot = &rank.buffer[..header.len() + region.len()];
        SnapshotView::from_bytes(snapshot, &rank.checksums)
            .scatter_verified([header, region])
            .unwrap();
    }),
];

pub fn measure_copies(rank_count: usize, state_bytes: usize, repeat_count: usize) {
    let mut allocation = Samples::default();
    let buffers = allocation.measure(|| {
        map_in_parallel(0..rank_count, |_| BufferPool::new().acquire(state_bytes, None).unwrap())
    });
    allocation.print("allocate");
    let mut ranks = map_in_parallel(buffers, |buffer| RankMemory {
        state: create_random_bytes(state_bytes),
        buffer,
        checksums: Vec::new(),
    });
    let mut samples = COPIES.map(|_| Samples::default());
    for _ in 0..repeat_count {
        for ((_, copy), samples) in COPIES.iter().zip(&mut samples) {
            // Changes the state, so that a copy that does nothing fails the comparison.
            ranks.iter_mut().for_each(|rank| rank.state[0] = rank.state[0].wrapping_add(1));
            samples.measure_in_parallel(&mut ranks, copy);
            map_in_parallel(&ranks, |rank| assert!(rank.state == rank.buffer[..state_bytes]));
        }
    }
    COPIES.iter().zip(samples).for_each(|((name, _), samples)| samples.print(name));
}
