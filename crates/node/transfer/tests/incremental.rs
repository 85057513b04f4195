//! Encodings that start from the saved epoch: their bytes, and the equality of their parity with
//! that of a full encoding.

mod common;

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use common::{Node, Outcome, Stripe, create_random_bytes};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use respare_coding::{SEGMENT_BYTES, compute_checksum, compute_segment_checksums};
use respare_shard::{LiveMemory, Part, PartLabel, Shard};
use respare_types::transfer::TransferError;
use respare_types::{Rank, Step};

/// The bytes of each part of each worker.
type States = Vec<Vec<Vec<u8>>>;

const PARITY_COUNT: usize = 2;

fn create_states(worker_count: usize, part_lengths: &[usize]) -> States {
    let create_parts = |_| part_lengths.iter().map(|&length| create_random_bytes(length)).collect();
    (0..worker_count).map(create_parts).collect()
}

fn start_stripe(states: &States, thread_count: usize) -> Stripe {
    let nodes = (0..states.len() + PARITY_COUNT).map(|_| Node::start(thread_count)).collect();
    let mut stripe = Stripe { worker_count: states.len(), ..Stripe::new(nodes, Vec::new()) };
    take_snapshots(&mut stripe, states);
    stripe.encode();
    stripe
}

/// Makes the shards of `stripe` its base shards, and gives its workers those of `states`.
fn take_snapshots(stripe: &mut Stripe, states: &States) {
    stripe.base_shards = stripe.shards.drain(..).map(Some).collect();
    for (index, state) in states.iter().enumerate() {
        let parts = state.iter().zip((0..).map(Rank)).map(|(bytes, rank)| {
            let mut buffer = stripe.nodes[index].pool.acquire(bytes.len(), Some(rank)).unwrap();
            buffer[..bytes.len()].copy_from_slice(bytes);
            let checksums = compute_segment_checksums(bytes);
            Part::from_buffer(PartLabel::Snapshot(rank), buffer, bytes.len(), checksums)
        });
        let parts = parts.collect();
        stripe.shards.push(Arc::new(match stripe.base_shards.get(index) {
            Some(Some(base)) => Shard::new_successor(Step(1), parts, &base.build_manifest()),
            _ => Shard::new(Step(1), parts),
        }));
    }
}

/// Encodes, and compares the parity with that of a full encoding, and rebuilt workers with theirs.
fn encode_and_check(stripe: &mut Stripe) -> Vec<Outcome> {
    let outcomes = stripe.encode();
    stripe.base_shards.clear();
    stripe.check_rebuild(&[stripe.worker_count, stripe.worker_count + 1]);
    stripe.check_rebuild(&[0, stripe.worker_count - 1]);
    outcomes
}

fn find_max_sent_bytes(outcomes: &[Outcome]) -> usize {
    outcomes.iter().map(|outcome| outcome.sent_bytes as usize).max().unwrap()
}

#[test]
fn parity_stays_exact_while_parts_change_grow_shrink_and_become_zeros() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut states = create_states(5, &[90 * SEGMENT_BYTES + 5, 170 * SEGMENT_BYTES, 300]);
    let mut stripe = start_stripe(&states, 2);
    for _ in 0..12 {
        for part in states.iter_mut().flatten() {
            let probability = [0.0, 0.1, 0.9][random.random_range(0..3)];
            for segment in part.chunks_mut(SEGMENT_BYTES) {
                match (random.random_bool(probability), random.random_bool(0.3)) {
                    (true, true) => segment.fill(0),
                    (true, false) => segment[random.random_range(0..segment.len())] ^= 1,
                    (false, _) => {}
                }
            }
            let difference = random.random_range(0..3 * SEGMENT_BYTES);
            match random.random_range(0..5) {
                0 => part.extend(create_random_bytes(difference)),
                1 => part.truncate(part.len().saturating_sub(difference)),
                _ => {}
            }
        }
        take_snapshots(&mut stripe, &states);
        encode_and_check(&mut stripe);
    }
}

#[test]
fn sent_bytes_follow_the_changed_fraction() {
    const SEGMENT_COUNT: usize = 160;
    let (worker_count, shard_bytes) = (8, (SEGMENT_COUNT * SEGMENT_BYTES) as f64);
    let mut states = create_states(worker_count, &[SEGMENT_COUNT * SEGMENT_BYTES]);
    let mut stripe = start_stripe(&states, 1);
    for (changed_count, shift) in [(0, 0), (16, 0), (16, 20), (104, 0), (104, 20), (160, 0)] {
        for (index, state) in states.iter_mut().enumerate() {
            let segments =
                (0..changed_count).map(|offset| (index * shift + offset) % SEGMENT_COUNT);
            segments.for_each(|segment| state[0][segment * SEGMENT_BYTES + 9] ^= 1);
        }
        take_snapshots(&mut stripe, &states);
        let outcomes = encode_and_check(&mut stripe);
        assert_eq!(outcomes[0].changed_bytes as usize, changed_count * SEGMENT_BYTES);
        let fraction = changed_count as f64 / SEGMENT_COUNT as f64;
        let result_share = if shift == 0 { fraction } else { 1.0 };
        let limit = fraction + result_share * PARITY_COUNT as f64 / worker_count as f64 + 0.002;
        let sent = find_max_sent_bytes(&outcomes) as f64 / shard_bytes;
        assert!(sent <= limit, "sent {sent} S for the fraction {fraction} and the shift {shift}");
    }
}

#[test]
fn growth_of_the_first_part_does_not_move_the_second() {
    let mut states = create_states(3, &[10 * SEGMENT_BYTES, 100 * SEGMENT_BYTES]);
    let mut stripe = start_stripe(&states, 1);
    states[1][0].extend(create_random_bytes(2 * SEGMENT_BYTES));
    take_snapshots(&mut stripe, &states);
    assert_eq!(encode_and_check(&mut stripe)[1].changed_bytes as usize, 2 * SEGMENT_BYTES);
}

#[test]
fn zero_segments_are_not_sent() {
    let mut states = create_states(3, &[60 * SEGMENT_BYTES]);
    let mut stripe = start_stripe(&states, 1);
    states.iter_mut().for_each(|state| state[0][3 * SEGMENT_BYTES..].fill(0));
    take_snapshots(&mut stripe, &states);
    stripe.base_shards.clear();
    assert!(find_max_sent_bytes(&encode_and_check(&mut stripe)) < 5 * SEGMENT_BYTES);
}

#[test]
fn change_with_a_colliding_checksum_is_encoded() {
    let mut states = create_states(4, &[2 * SEGMENT_BYTES]);
    // These words cancel XXH3's secret, so that only the sum of bytes 4 and 68 counts.
    states[0][0][..5].copy_from_slice(&[0xb8, 0xfe, 0x6c, 0x39, 1]);
    states[0][0][64..69].copy_from_slice(&[0x7c, 0x01, 0x81, 0x2c, 0]);
    let mut stripe = start_stripe(&states, 1);
    let old_checksum = compute_checksum(&states[0][0][..SEGMENT_BYTES]);
    states[0][0].swap(4, 68);
    assert_eq!(compute_checksum(&states[0][0][..SEGMENT_BYTES]), old_checksum);
    take_snapshots(&mut stripe, &states);
    assert_eq!(encode_and_check(&mut stripe)[0].changed_bytes as usize, SEGMENT_BYTES);
}

#[test]
fn missing_or_outdated_base_gives_a_full_encoding() {
    let mut states = create_states(4, &[40 * SEGMENT_BYTES]);
    let mut stripe = start_stripe(&states, 1);
    let outdated_shards = stripe.shards.clone();
    states[2][0][0] ^= 1;
    take_snapshots(&mut stripe, &states);
    stripe.encode();
    for (index, is_missing) in [(2, true), (2, false), (4, true), (5, false)] {
        take_snapshots(&mut stripe, &states);
        stripe.base_shards[index] = (!is_missing).then(|| Arc::clone(&outdated_shards[index]));
        assert!(find_max_sent_bytes(&encode_and_check(&mut stripe)) > 40 * SEGMENT_BYTES);
    }
}

#[test]
fn corrupt_base_is_reported_by_its_holder() {
    // Segment 0 is a delta, and segment 1 is retained.
    for (holder, segment) in [(0, 0), (0, 1), (4, 0), (5, 1)] {
        let mut states = create_states(4, &[8 * SEGMENT_BYTES]);
        let mut stripe = start_stripe(&states, 1);
        states[0][0][0] ^= 1;
        take_snapshots(&mut stripe, &states);
        let part = &stripe.base_shards[holder].as_ref().unwrap().get_parts()[0];
        let (file, offset) = part.locate_in_file(segment * SEGMENT_BYTES).unwrap();
        let file = std::fs::File::from(file.try_clone_to_owned().unwrap());
        file.write_all_at(&create_random_bytes(16), offset as u64).unwrap();
        let request = stripe.create_encoding();
        stripe.start_transfer(&request);
        let error = stripe.nodes[holder].wait_for_end(&request).unwrap_err();
        assert_eq!(error, TransferError::BaseShardCorrupt(holder as u32));
    }
}

/// The encoding itself reads no segment that equals that of the saved epoch.
#[test]
fn change_of_live_memory_after_its_checksums_fails_the_encoding() {
    let mut states = create_states(3, &[20 * SEGMENT_BYTES]);
    let mut stripe = start_stripe(&states, 2);
    take_snapshots(&mut stripe, &states);
    let bytes = &mut states[0][0];
    let checksums = compute_segment_checksums(bytes);
    bytes[11 * SEGMENT_BYTES] ^= 1;
    let start = bytes.as_ptr().expose_provenance();
    let ranges = std::iter::once(start..start + bytes.len());
    let memory = LiveMemory::new(std::process::id(), Vec::new(), ranges);
    let part = Part::from_live_memory(PartLabel::Snapshot(Rank(0)), memory, checksums);
    stripe.shards[0] = Arc::new(Shard::new(Step(1), vec![part]));
    let request = stripe.create_encoding();
    stripe.start_transfer(&request);
    let result = stripe.nodes[0].wait_for_end(&request);
    assert_eq!(result.err(), Some(TransferError::LocalShardCorrupt));
}
