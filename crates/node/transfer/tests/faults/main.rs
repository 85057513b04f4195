//! Transfers under cancellation, corruption, stalls and malformed input.

#[path = "../common/mod.rs"]
mod common;
mod proxy;

use std::num::NonZeroU64;
use std::sync::Arc;

use common::{
    END_TIMEOUT, Node, RUNTIME, Request, Stripe, TransferResult, bind_loopback, create_request,
    create_shard, get_secret,
};
use proxy::{Fault, Proxy};
use respare_net::frame::encode_frame;
use respare_net::{Endpoint, Service};
use respare_shard::{Part, PartLabel, Shard};
use respare_transfer::TransferConfig;
use respare_types::transfer::TransferError;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const MIB: usize = 1 << 20;
/// An offset in the segments of every stream of `start_stripe`.
const DATA_OFFSET: usize = 300_000;

/// Returns 3 workers and 2 parity nodes.
fn start_stripe() -> Stripe {
    Stripe::start(&[vec![24 * MIB], vec![20 * MIB + 1], vec![9 * MIB, 9 * MIB]], 2, 2)
}

fn insert_proxy(stripe: &mut Stripe, index: usize, fault: Fault) -> Proxy {
    let (node, proxy) = Proxy::start_node(fault);
    stripe.nodes[index] = node;
    proxy
}

/// Acts as the coordinator: waits for the failure of node `first`, then cancels the others.
/// Returns the results by node index.
fn fail_transfer(stripe: &Stripe, request: &Request, first: usize) -> Vec<Option<TransferResult>> {
    let mut results = vec![None; stripe.nodes.len()];
    stripe.start_transfer(request);
    results[first] = Some(stripe.nodes[first].wait_for_end(request));
    for index in stripe.find_participants(request).into_iter().filter(|&index| index != first) {
        stripe.nodes[index].cancel_transfer(request);
        results[index] = Some(stripe.nodes[index].wait_for_end(request));
    }
    results
}

fn get_error(result: &Option<TransferResult>) -> Option<&TransferError> {
    result.as_ref()?.as_ref().err()
}

fn flip_bit(shard: &Shard, offset: usize) {
    let (file, start) = shard.get_parts()[0].locate_in_file(0).unwrap();
    let (mut byte, offset) = ([0], (start + offset) as u64);
    rustix::io::pread(file, &mut byte, offset).unwrap();
    rustix::io::pwrite(file, &[byte[0] ^ 1], offset).unwrap();
}

#[test]
fn participants_start_at_different_times() {
    let mut stripe = start_stripe();
    let (stale, request) = (stripe.create_encoding(), stripe.create_encoding());
    stripe.start_node(&stale, 1);
    [0, 2, 3].into_iter().for_each(|index| stripe.start_node(&request, index));
    while stripe.nodes[4].get_accepted_count() < 3 {
        std::thread::yield_now();
    }
    [4, 1].into_iter().for_each(|index| stripe.start_node(&request, index));
    assert_eq!(stripe.nodes[1].wait_for_end(&stale).unwrap_err(), TransferError::Cancelled);
    stripe.nodes[1].cancel_transfer(&stale);
    let mut outcomes = stripe.wait_for_outcomes(&request);
    stripe.keep_parity(&mut outcomes);
    stripe.check_rebuild(&[0, 1]);
}

#[test]
fn cancellation_does_not_wait_for_a_stalled_peer_and_old_segments_are_discarded() {
    for stalled in [1, 4] {
        let mut stripe = start_stripe();
        let proxy = insert_proxy(&mut stripe, stalled, Fault::Stall(DATA_OFFSET));
        let request = stripe.create_encoding();
        stripe.start_transfer(&request);
        proxy.wait_for_injection();
        for (index, node) in stripe.nodes.iter().enumerate() {
            node.cancel_transfer(&request);
            assert!(node.wait_for_end(&request).is_err() || index == 3);
        }
        assert!(stripe.shards.iter().all(|shard| Arc::strong_count(shard) == 1));

        // The held segments of the old state arrive during the encoding of a new one.
        stripe.shards[0] = create_shard(&stripe.nodes[0].pool, &[24 * MIB]);
        let request = stripe.create_encoding();
        stripe.start_transfer(&request);
        proxy.set_fault(Fault::None);
        let mut outcomes = stripe.wait_for_outcomes(&request);
        stripe.keep_parity(&mut outcomes);
        stripe.check_rebuild(&[0, 2]);
    }
}

#[test]
fn cancellation_at_any_time_leaves_the_next_transfer_intact() {
    let mut stripe = start_stripe();
    for delay_microseconds in (0..30).map(|index| index * index * 20) {
        let request = stripe.create_encoding();
        stripe.start_transfer(&request);
        std::thread::sleep(std::time::Duration::from_micros(delay_microseconds));
        stripe.nodes.iter().for_each(|node| node.cancel_transfer(&request));
        stripe.nodes.iter().for_each(|node| drop(node.wait_for_end(&request)));
        stripe.encode();
    }
    stripe.check_rebuild(&[1, 2]);
}

#[test]
fn damage_in_transit_interrupts_the_transfer_and_blames_no_shard() {
    for fault in [Fault::FlipBit(DATA_OFFSET), Fault::Disconnect(DATA_OFFSET)] {
        for receiver in [1, 3] {
            let mut stripe = start_stripe();
            let proxy = insert_proxy(&mut stripe, receiver, fault);
            let results = fail_transfer(&stripe, &stripe.create_encoding(), receiver);
            assert!(matches!(
                (fault, get_error(&results[receiver])),
                (Fault::FlipBit(_), Some(TransferError::DamagedSegment { .. }))
                    | (Fault::Disconnect(_), Some(TransferError::Interrupted(_)))
            ));
            let is_blamed = |result| get_error(result) == Some(&TransferError::LocalShardCorrupt);
            assert!(!results.iter().any(is_blamed));
            proxy.set_fault(Fault::None);
            stripe.encode();
            stripe.check_rebuild(&[0, 1]);
        }
    }
}

#[test]
fn damaged_manifest_checksums_are_not_stored() {
    let mut stripe = start_stripe();
    let _proxy = insert_proxy(&mut stripe, 3, Fault::FlipBit(1000));
    let results = fail_transfer(&stripe, &stripe.create_encoding(), 3);
    let message = get_error(&results[3]).unwrap().to_string();
    assert!(message.contains("a manifest does not match its digest"), "{message}");
}

#[test]
fn corrupt_source_reports_itself_whichever_node_reduces_the_segment() {
    let mut stripe = start_stripe();
    stripe.encode();
    for (corrupt, offset) in
        [1, 3].into_iter().flat_map(|index| (0..4).map(move |n| (index, n * MIB)))
    {
        flip_bit(&stripe.shards[corrupt], offset);
        let results = fail_transfer(&stripe, &stripe.create_rebuild(&[0]), corrupt);
        for (index, result) in results.iter().enumerate() {
            let is_blamed = get_error(result) == Some(&TransferError::LocalShardCorrupt);
            assert_eq!(is_blamed, index == corrupt, "node {index} ended with {result:?}");
        }
        assert!(get_error(&results[0]).is_some());
        flip_bit(&stripe.shards[corrupt], offset);
    }
}

#[test]
fn wrong_parity_with_valid_checksums_is_a_result_mismatch() {
    let mut stripe = start_stripe();
    stripe.encode();
    let parity = &stripe.shards[3];
    flip_bit(parity, 5 * MIB);
    let parts = parity.get_parts().iter().map(|part| {
        let bytes =
            part.read_range(0..part.get_manifest().length, &mut Vec::new()).unwrap().to_vec();
        Part::from_bytes(PartLabel::Parity, bytes)
    });
    let manifests = parity.get_worker_manifests().to_vec();
    stripe.shards[3] = Arc::new(Shard::new_parity(parity.get_step(), parts.collect(), manifests));
    let results = fail_transfer(&stripe, &stripe.create_rebuild(&[0]), 0);
    assert_eq!(get_error(&results[0]), Some(&TransferError::ResultMismatch));
}

#[test]
fn shards_of_another_epoch_are_rejected() {
    let mut stripe = start_stripe();
    stripe.encode();
    let old_parity = Arc::clone(&stripe.shards[3]);
    stripe.shards[1] = create_shard(&stripe.nodes[1].pool, &[20 * MIB + 1]);
    let request = stripe.create_rebuild(&[4]);
    stripe.start_transfer(&request);
    let errors = [0, 1, 2, 4].map(|index| stripe.nodes[index].wait_for_end(&request).unwrap_err());
    assert!(errors.iter().all(|error| error.to_string().contains("stripe digest")), "{errors:?}");

    stripe.encode();
    stripe.shards[3] = old_parity;
    let results = fail_transfer(&stripe, &stripe.create_rebuild(&[0]), 3);
    assert_eq!(get_error(&results[3]), Some(&TransferError::LocalShardCorrupt));
}

#[test]
fn replaced_peer_ends_its_connections_and_the_stripe_continues() {
    let mut stripe = start_stripe();
    stripe.encode();
    stripe.nodes[1] = Node::start(1);
    stripe.check_rebuild(&[1]);
    stripe.encode();
    stripe.check_rebuild(&[0, 4]);
}

#[test]
fn malformed_and_oversized_frames_close_the_connection() {
    let mut stripe = start_stripe();
    let dialer = Endpoint::bind_loopback(get_secret()).unwrap().get_dialer();
    let (oversized, not_an_opening) = (vec![0xff; 4], encode_frame(&[0xffu8; 2]).unwrap());
    let mut damaged = encode_frame(&[0u8; 6]).unwrap();
    *damaged.last_mut().unwrap() ^= 1;
    for frame in [oversized, not_an_opening, damaged] {
        RUNTIME.block_on(async {
            let mut socket = dialer.connect(stripe.nodes[3].peer, Service::Transfer).await.unwrap();
            socket.write_all(&frame).await.unwrap();
            let reply = tokio::time::timeout(END_TIMEOUT, socket.read_u8()).await;
            assert!(reply.expect("the connection stayed open").is_err());
        });
    }
    stripe.encode();
    stripe.check_rebuild(&[0]);
}

#[test]
fn invalid_requests_are_errors() {
    let (node, other) = (Node::start(1), Node::start(1).peer);
    let shard = create_shard(&node.pool, &[1]);
    for (sources, destinations, shard, expected) in [
        (vec![(0, node.peer)], vec![], Some(&shard), "at least one source and one destination"),
        (vec![(0, node.peer), (0, other)], vec![(2, other)], Some(&shard), "appears twice"),
        (vec![(0, node.peer), (1, node.peer)], vec![(2, other)], Some(&shard), "listed twice"),
        (vec![(0, node.peer)], vec![(1, other)], None, "without a shard"),
        (vec![(0, other)], vec![(1, other)], None, "has no role"),
    ] {
        let request = create_request(sources, destinations, None);
        node.start_transfer(&request, shard);
        let message = node.wait_for_end(&request).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn rate_limit_holds_encodings_but_not_rebuilds() {
    let mut stripe = start_stripe();
    stripe.encode();
    // At this rate an unfinished encoding is certain, and a limited rebuild would time out.
    let config =
        TransferConfig { max_encoding_rate: NonZeroU64::new(1000), ..TransferConfig::default() };
    let listener = bind_loopback();
    stripe.nodes[1] = Node::start_with(config, listener.local_addr().unwrap(), listener);
    let request = stripe.create_encoding();
    stripe.start_transfer(&request);
    std::thread::sleep(std::time::Duration::from_millis(500));
    for node in &stripe.nodes {
        node.cancel_transfer(&request);
        assert!(node.wait_for_end(&request).is_err());
    }
    stripe.check_rebuild(&[0]);
}
