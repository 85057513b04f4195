//! Encodings that run in slices.

mod common;

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::time::Duration;

use common::{Node, Request, Stripe, create_shard};
use respare_net::bind_listener;
use respare_transfer::TransferConfig;
use respare_types::transfer::Pace;

const SHARD_BYTES: [usize; 3] = [24 << 20, 20 << 20, 1];

/// Returns 3 workers and 2 parity nodes on `host_count` loopback addresses.
fn start_stripe(host_count: u8, max_encoding_rate: Option<NonZeroU64>) -> Stripe {
    let config = TransferConfig {
        thread_count: 2,
        sliced_thread_count: 3,
        max_encoding_rate,
        ..TransferConfig::default()
    };
    let start_node = |index: u8| {
        let address = SocketAddr::from(([127, 0, 0, 1 + index % host_count], 0));
        let listener = bind_listener(address).unwrap();
        Node::start_with(config.clone(), listener.local_addr().unwrap(), listener)
    };
    let nodes: Vec<_> = (0..5).map(start_node).collect();
    let workers = nodes.iter().zip(SHARD_BYTES);
    let shards = workers.map(|(node, length)| create_shard(&node.pool, &[length])).collect();
    Stripe::new(nodes, shards)
}

/// Encodes with each node's own entry of `paces`, and returns the longest reported duration.
fn encode_stripe(stripe: &mut Stripe, paces: [Pace; 5]) -> Duration {
    let request = stripe.create_encoding();
    for (index, pace) in paces.into_iter().enumerate() {
        stripe.start_node(&Request { pace, ..request.clone() }, index);
    }
    let mut outcomes = stripe.wait_for_outcomes(&request);
    stripe.shards.truncate(stripe.worker_count);
    stripe.keep_parity(&mut outcomes);
    outcomes.iter().map(|outcome| outcome.duration).max().unwrap()
}

#[test]
fn every_pace_gives_the_same_parity_and_keeps_its_connections() {
    for host_count in [1, 5] {
        let mut stripe = start_stripe(host_count, None);
        let count_connections =
            |stripe: &Stripe| stripe.nodes.iter().map(Node::get_accepted_count).sum::<u64>();
        encode_stripe(&mut stripe, [Pace::Background; 5]);
        let connection_count = count_connections(&stripe);
        for pace in [Pace::Urgent, Pace::FullSpeed, Pace::Background] {
            let parity = stripe.shards[4].clone();
            encode_stripe(&mut stripe, [pace; 5]);
            stripe.check_shard(4, &parity);
        }
        assert_eq!(count_connections(&stripe), connection_count);
        stripe.check_rebuild(&[0, 1]);
    }
}

#[test]
fn only_a_background_encoding_between_hosts_gets_a_rate_from_its_monitor() {
    let count_steered_nodes = |host_count, pace| {
        let mut stripe = start_stripe(host_count, None);
        let initial_rate = stripe.nodes[0].engine.get_send_rate();
        let count = |stripe: &Stripe| {
            stripe.nodes.iter().filter(|node| node.engine.get_send_rate() != initial_rate).count()
        };
        // On a busy host, the lanes may not use even the initial rate.
        let max_attempt_count = if host_count > 1 && pace == Pace::Background { 20 } else { 1 };
        for _ in 0..max_attempt_count {
            encode_stripe(&mut stripe, [pace; 5]);
            if count(&stripe) > 0 {
                break;
            }
        }
        count(&stripe)
    };
    assert!(count_steered_nodes(5, Pace::Background) > 1, "the monitor and its sources");
    assert_eq!(count_steered_nodes(1, Pace::Background), 0);
    assert_eq!(count_steered_nodes(5, Pace::Urgent), 0);
}

/// A monitor that takes the encoding for urgent never raises the initial rate. Load only adds time.
#[test]
fn background_lanes_keep_to_their_rate() {
    let mut stripe = start_stripe(5, None);
    let min_seconds = SHARD_BYTES[0] as f64 / stripe.nodes[0].engine.get_send_rate();
    let (background, urgent) = (Pace::Background, Pace::Urgent);
    let duration = encode_stripe(&mut stripe, [background, background, background, urgent, urgent]);
    assert!(duration.as_secs_f64() > 0.9 * min_seconds, "{duration:?}, expected {min_seconds} s");
    stripe.check_rebuild(&[0, 1]);
}

/// Nodes derive the pace from different indexes of the log.
#[test]
fn nodes_can_disagree_about_the_pace() {
    let mut stripe = start_stripe(5, None);
    let (background, urgent) = (Pace::Background, Pace::Urgent);
    encode_stripe(&mut stripe, [urgent, urgent, background, urgent, background]);
    stripe.check_rebuild(&[0, 1]);
}

#[test]
fn a_configured_rate_limits_any_encoding() {
    let mut stripe = start_stripe(5, NonZeroU64::new(20 << 20));
    let duration = encode_stripe(&mut stripe, [Pace::FullSpeed; 5]);
    assert!(duration > Duration::from_secs(1), "the encoding took {duration:?}");
    stripe.check_rebuild(&[0, 1]);
}

#[test]
fn a_configured_rate_does_not_limit_a_rebuild() {
    let mut stripe = start_stripe(5, None);
    stripe.encode();
    // At this rate the rebuild would exceed the timeout of `wait_for_end`.
    stripe.nodes = start_stripe(5, NonZeroU64::new(1000)).nodes;
    stripe.check_rebuild(&[0]);
}
