//! Encodings that are spread over a requested duration.

mod common;

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::time::Duration;

use common::{END_TIMEOUT, Node, Request, Stripe, create_shard};
use respare_net::bind_listener;
use respare_transfer::TransferConfig;

const SHARD_BYTES: [usize; 3] = [24 << 20, 20 << 20, 1];
/// A transfer that honours this duration exceeds the timeout of `wait_for_end`.
const EXCESSIVE_DURATION: Option<Duration> = END_TIMEOUT.checked_mul(100);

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

/// Returns the longest duration that a participant reports.
fn encode_stripe(stripe: &mut Stripe, paced_duration: Option<Duration>) -> Duration {
    let mut outcomes = stripe.run_transfer(&Request { paced_duration, ..stripe.create_encoding() });
    stripe.keep_parity(&mut outcomes);
    outcomes.iter().map(|outcome| outcome.duration).max().unwrap()
}

#[test]
fn spreads_an_encoding_between_hosts_but_not_a_rebuild() {
    let mut stripe = start_stripe(5, None);
    let duration = encode_stripe(&mut stripe, Some(Duration::from_secs(2)));
    assert!(duration > Duration::from_secs(1), "the encoding took {duration:?}");
    let rebuild = Request { paced_duration: EXCESSIVE_DURATION, ..stripe.create_rebuild(&[0]) };
    stripe.check_shard(0, stripe.run_transfer(&rebuild)[0].shard.as_ref().unwrap());
}

#[test]
fn ignores_the_duration_within_one_host() {
    let mut stripe = start_stripe(1, None);
    encode_stripe(&mut stripe, EXCESSIVE_DURATION);
    stripe.check_rebuild(&[0, 1]);
}

#[test]
fn a_configured_rate_replaces_the_duration() {
    let mut stripe = start_stripe(5, NonZeroU64::new(1 << 40));
    encode_stripe(&mut stripe, EXCESSIVE_DURATION);
    stripe.check_rebuild(&[0, 1]);
}
