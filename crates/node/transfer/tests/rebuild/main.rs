//! Encoding and rebuilding without faults.

#[path = "../common/mod.rs"]
mod common;
mod pieces;

use std::io::Write;
use std::sync::Arc;

use common::{Node, Stripe, create_random_bytes, create_request};
use proptest::collection::vec;
use proptest::prelude::*;
use respare_coding::{SEGMENT_BYTES, compute_segment_checksums};
use respare_shard::{LiveMemory, Part, PartLabel, Shard};
use respare_types::{Rank, Step};

const MIB: usize = 1 << 20;

fn check_every_loss_set(stripe: &Stripe) {
    let node_count = stripe.nodes.len();
    for mask in 1..1u32 << node_count {
        if mask.count_ones() as usize <= node_count - stripe.worker_count {
            let lost: Vec<_> = (0..node_count).filter(|index| mask >> index & 1 == 1).collect();
            stripe.check_rebuild(&lost);
        }
    }
}

fn generate_part_length() -> impl Strategy<Value = usize> {
    let near_boundary = (1..4usize, 0..3usize).prop_map(|(n, delta)| n * SEGMENT_BYTES + delta - 1);
    prop_oneof![Just(0), 1..200usize, near_boundary, 0..12 * SEGMENT_BYTES]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn every_loss_set_is_rebuilt(
        part_lengths in vec(vec(generate_part_length(), 0..4), 1..6),
        parity_count in 1..4usize,
    ) {
        let mut stripe = Stripe::start(&part_lengths, parity_count, 1);
        stripe.encode();
        check_every_loss_set(&stripe);
    }
}

#[test]
fn nodes_with_different_thread_counts_use_several_lanes() {
    let nodes: Vec<_> = [3, 4, 3, 1, 5].map(Node::start).into();
    let lengths = [[20 * MIB + 5, 9 * MIB], [MIB, 77], [13 * MIB, 13 * MIB + 1]];
    let shards = lengths.iter().map(|lengths| common::create_shard(&nodes[0].pool, lengths));
    let shards = shards.collect();
    let mut stripe = Stripe::new(nodes, shards);
    stripe.encode();
    assert_eq!(stripe.nodes[3].get_accepted_count(), 3 * 3, "3 sources with 3 lanes each");
    check_every_loss_set(&stripe);
}

#[test]
fn four_losses_in_a_wide_stripe_are_rebuilt() {
    let mut stripe = Stripe::start(&vec![vec![3 * SEGMENT_BYTES + 1]; 20], 4, 1);
    stripe.encode();
    stripe.check_rebuild(&[0, 7, 19, 21]);
}

#[test]
fn parity_node_rebuilds_a_worker_for_itself() {
    let mut stripe = Stripe::start(&[vec![MIB + 1], vec![2 * MIB], vec![5]], 1, 1);
    stripe.encode();
    let sources = [0, 2, 3].map(|index| (index, stripe.nodes[index].peer));
    let request = create_request(sources, [(1, stripe.nodes[3].peer)], stripe.digest);
    let outcomes = stripe.run_transfer(&request);
    stripe.check_shard(1, outcomes[2].shard.as_ref().unwrap());
}

#[test]
fn every_kind_of_storage_is_encoded() {
    let (header, region) = (create_random_bytes(100), create_random_bytes(2 * MIB + 3));
    let checksums = compute_segment_checksums(&[&header[..], &region].concat());
    let addresses = region.chunks(1000).map(|piece| piece.as_ptr_range());
    let ranges = addresses.map(|range| range.start as usize..range.end as usize);
    let live = LiveMemory::new(std::process::id(), header, ranges);
    let create_file = |name: &str, length| {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&create_random_bytes(length)).unwrap();
        Part::from_file(
            PartLabel::RestartFile { rank: Rank(0), name: name.into(), mode: 0o100644 },
            file,
        )
        .unwrap()
    };
    let parts = vec![
        Part::from_live_memory(PartLabel::Snapshot(Rank(0)), live, checksums),
        create_file("large", 3 * MIB + 1),
        create_file("empty", 0),
        create_file("small", 10),
        Part::from_bytes(PartLabel::Output, create_random_bytes(SEGMENT_BYTES + 9)),
    ];
    let mut stripe = Stripe::start(&[vec![], vec![MIB], vec![4 * MIB]], 2, 1);
    stripe.shards[0] = Arc::new(Shard::new(Step(7), parts));
    stripe.encode();
    check_every_loss_set(&stripe);
}

#[test]
fn equal_shards_send_the_minimum_and_keep_their_connections() {
    let length = 4 * MIB + 100;
    let mut stripe = Stripe::start(&vec![vec![length]; 16], 2, 1);
    for _ in 0..3 {
        let busiest = stripe.encode().iter().map(|outcome| outcome.sent_bytes).max().unwrap();
        assert!(busiest as f64 <= 1.03 * 17.0 / 16.0 * length as f64, "sent {busiest} bytes");
    }
    assert_eq!(stripe.nodes[0].get_accepted_count(), 15);
    assert_eq!(stripe.nodes[17].get_accepted_count(), 16);
}

#[test]
fn padding_is_neither_sent_nor_stored() {
    let mut lengths = vec![vec![MIB / 2, 10]; 8];
    lengths[3] = vec![16 * MIB, 10, 10];
    let mut stripe = Stripe::start(&lengths, 2, 1);
    let sent: Vec<_> = stripe.encode().iter().map(|outcome| outcome.sent_bytes as usize).collect();
    assert_eq!(stripe.shards[8].get_length(), 16 * MIB + 20);
    assert!(
        sent.iter().all(|&bytes| bytes <= 17 * MIB),
        "the largest shard is the limit: {sent:?}"
    );
    assert!(sent.iter().sum::<usize>() <= (16 + 4 + 2 * 16) * MIB, "{sent:?}");
}

#[test]
fn parity_spreads_over_the_buffers_of_a_spare() {
    let mut stripe = Stripe::start(&vec![vec![MIB + 64; 4]; 3], 1, 1);
    let pool = stripe.nodes[3].pool.clone();
    drop([(); 4].map(|()| pool.acquire(MIB + 64, None).unwrap()));
    let reserved_bytes = pool.get_idle_bytes();
    stripe.encode();
    stripe.check_rebuild(&[1]);
    assert_eq!(pool.get_idle_bytes(), 0);
    stripe.shards.clear();
    assert!(pool.get_idle_bytes() <= reserved_bytes);
}

#[test]
fn packed_restart_files_and_short_parity_segments_are_rebuilt() {
    let mut stripe = Stripe::start(&[vec![], vec![MIB + 1], vec![5]], 2, 1);
    let files = (0..150).map(|index| {
        let label =
            PartLabel::RestartFile { rank: Rank(0), name: format!("{index}"), mode: 0o100644 };
        Part::from_bytes(label, create_random_bytes(index * 7919 % 100_003))
    });
    stripe.shards[0] = Arc::new(Shard::new(Step(7), files.collect()));
    // Short segments meet the ends of these buffers.
    drop([(); 40].map(|()| stripe.nodes[3].pool.acquire(3 * SEGMENT_BYTES, None).unwrap()));
    stripe.encode();
    assert_eq!(stripe.nodes[3].pool.get_idle_bytes() / MIB, 0);
    check_every_loss_set(&stripe);
}
