//! Times the data path alone: copy, encoding and rebuild over loopback TCP, with verified results.
//!
//! `cargo run --release -p respare-transfer --example data_path -- --help`

#[path = "../../tests/common/mod.rs"]
mod common;
mod copy;
mod incremental;
mod interference;
mod measurement;
mod network;
mod send_methods;
mod topologies;

use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

use bytesize::ByteSize;
use clap::{Parser, ValueEnum};
use common::{Node, Request, Stripe, create_shard, has_equal_bytes};
use measurement::{Samples, map_in_parallel};
use network::{Network, NetworkOptions};
use respare_transfer::TransferConfig;
use respare_types::transfer::Pace;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Operation {
    /// The snapshot copy and the copy back, beside simpler copies.
    Copy,
    Encode,
    /// Copies and encodings of the first stripe when a part of its state changes.
    Incremental,
    /// Rebuilds of 1 to m workers per stripe.
    Rebuild,
    /// The latency of a message-bound compute loop during unpaced and paced encodings.
    Interference,
    /// Encoding by a chain pipeline and by a funnel, for comparison.
    Topologies,
    /// Point-to-point transfers by `write`, `sendfile`, `vmsplice` and `MSG_ZEROCOPY`.
    SendMethods,
}

#[derive(Parser)]
struct Options {
    #[arg(value_enum, default_values = ["copy", "encode", "rebuild"])]
    operations: Vec<Operation>,
    #[arg(long, default_value_t = 16)]
    workers: usize,
    #[arg(long, default_value = "256MiB")]
    shard_size: ByteSize,
    /// The size of the first shard of each stripe, if it differs.
    #[arg(long)]
    first_shard_size: Option<ByteSize>,
    #[arg(long, default_value_t = 16)]
    stripe_width: usize,
    #[arg(long, default_value_t = 2)]
    parity: usize,
    /// Data-plane threads per node.
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Per node and direction.
    #[arg(long, default_value = "1GiB")]
    socket_buffer_size: ByteSize,
    /// Bytes per second and node.
    #[arg(long)]
    max_encoding_rate: Option<ByteSize>,
    #[arg(long, default_value_t = 5)]
    repeats: usize,
    /// Disables huge pages.
    #[arg(long)]
    small_pages: bool,
    #[command(flatten)]
    network: NetworkOptions,
}

fn start_stripe(options: &Options, network: &Network, nodes: Range<usize>) -> Stripe {
    let worker_count = nodes.len() - options.parity;
    let config = TransferConfig {
        thread_count: options.threads,
        sliced_thread_count: options.threads,
        socket_buffer_bytes: options.socket_buffer_size.0 as usize,
        max_encoding_rate: options.max_encoding_rate.and_then(|rate| NonZeroU64::new(rate.0)),
        ..TransferConfig::default()
    };
    let nodes: Vec<_> = nodes
        .map(|node| {
            let listener = network.bind_listener(node);
            let address = listener.local_addr().unwrap();
            network.run_on_node(node, || Node::start_with(config.clone(), address, listener))
        })
        .collect();
    let pools = nodes[..worker_count].iter().map(|node| &node.pool).enumerate();
    let shards = map_in_parallel(pools, |(index, pool)| {
        let size = options.first_shard_size.filter(|_| index == 0).unwrap_or(options.shard_size);
        create_shard(pool, &[size.0 as usize])
    });
    Stripe::new(nodes, shards)
}

/// Runs one request per stripe at the same time.
fn run_transfers(
    stripes: &[Stripe],
    create_request: impl Fn(&Stripe) -> Request,
    samples: &mut Samples,
) -> Vec<Vec<common::Outcome>> {
    let requests: Vec<_> = stripes.iter().map(|stripe| (stripe, create_request(stripe))).collect();
    samples.measure(|| {
        requests.iter().for_each(|(stripe, request)| stripe.start_transfer(request));
        requests.iter().map(|(stripe, request)| stripe.wait_for_outcomes(request)).collect()
    })
}

/// Returns the bytes that the busiest node sent.
fn encode_stripes(stripes: &mut [Stripe], pace: Pace, samples: &mut Samples) -> u64 {
    stripes.iter_mut().for_each(|stripe| stripe.shards.truncate(stripe.worker_count));
    let create_request = |stripe: &Stripe| Request { pace, ..stripe.create_encoding() };
    let mut outcomes = run_transfers(stripes, create_request, samples);
    stripes.iter_mut().zip(&mut outcomes).for_each(|(stripe, list)| stripe.keep_parity(list));
    outcomes.iter().flatten().map(|outcome| outcome.sent_bytes).max().unwrap_or(0)
}

/// Rebuilds the first `lost_count` workers of each stripe, and compares them with the originals.
fn rebuild_stripes(stripes: &[Stripe], lost_count: usize, samples: &mut Samples) {
    let lost: Vec<_> = (0..lost_count).collect();
    let outcomes = run_transfers(stripes, |stripe| stripe.create_rebuild(&lost), samples);
    let rebuilt =
        stripes.iter().zip(&outcomes).flat_map(|pair| lost.iter().map(move |&index| (pair, index)));
    map_in_parallel(
        rebuilt.map(|((stripe, outcomes), index)| (&stripe.shards[index], &outcomes[index])),
        |(original, outcome)| assert!(has_equal_bytes(original, outcome.shard.as_ref().unwrap())),
    );
}

fn main() {
    let options = Options::parse();
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let limit = rustix::process::Rlimit { current: limit.maximum, ..limit };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();

    rustix::thread::disable_transparent_huge_pages(options.small_pages).unwrap();

    let is_selected = |operation| options.operations.contains(&operation);
    if is_selected(Operation::Copy) {
        copy::measure_copies(options.workers, options.shard_size.0 as usize, options.repeats);
    }
    if options.operations == [Operation::Copy] {
        return;
    }
    let stripe_count = options.workers.div_ceil(options.stripe_width);
    let node_count = options.workers + stripe_count * options.parity;
    let socket_count = node_count * (options.stripe_width + options.parity) * options.threads * 3;
    assert!(
        limit.current.is_none_or(|limit| socket_count as u64 <= limit),
        "{node_count} nodes in one process need about {socket_count} open files; lower --workers"
    );
    let network = Network::create(&options.network, node_count);
    if is_selected(Operation::SendMethods) {
        send_methods::measure_send_methods(
            &network,
            options.workers,
            options.shard_size.0 as usize,
            options.repeats,
        );
    }
    let get_first_node = |stripe| stripe * node_count / stripe_count;
    let mut stripes: Vec<_> = (0..stripe_count)
        .map(|index| {
            start_stripe(&options, &network, get_first_node(index)..get_first_node(index + 1))
        })
        .collect();
    let mut first = Samples::default();
    let sent_bytes = encode_stripes(&mut stripes, Pace::FullSpeed, &mut first);
    if is_selected(Operation::Encode) {
        first.print("first encode");
        let mut samples = Samples::default();
        for _ in 0..options.repeats {
            encode_stripes(&mut stripes, Pace::FullSpeed, &mut samples);
            rebuild_stripes(&stripes, options.parity, &mut Samples::default());
        }
        let largest_bytes = stripes[0].shards.iter().map(|shard| shard.get_length()).max().unwrap();
        samples.print(&format!("encode, sent {:.3} S", sent_bytes as f64 / largest_bytes as f64));
    }
    for lost_count in (1..=options.parity).filter(|_| is_selected(Operation::Rebuild)) {
        rebuild_stripes(&stripes, lost_count, &mut Samples::default());
        let mut samples = Samples::default();
        (0..options.repeats).for_each(|_| rebuild_stripes(&stripes, lost_count, &mut samples));
        samples.print(&format!("rebuild {lost_count}"));
    }
    if is_selected(Operation::Interference) {
        interference::measure_step_times("steps, idle", &network, || {
            std::thread::sleep(Duration::from_secs(1))
        });
        for (name, pace) in [("unpaced", Pace::FullSpeed), ("paced", Pace::Background)] {
            let mut samples = Samples::default();
            interference::measure_step_times(&format!("steps, {name} encoding"), &network, || {
                for _ in 0..options.repeats {
                    encode_stripes(&mut stripes, pace, &mut samples);
                }
            });
            samples.print(&format!("{name} encoding beside steps"));
        }
        rebuild_stripes(&stripes, options.parity, &mut Samples::default());
    }
    if is_selected(Operation::Topologies) {
        topologies::measure_topologies(&network, &stripes[0], options.repeats);
    }
    if is_selected(Operation::Incremental) {
        incremental::measure_incremental_epochs(&mut stripes[0], options.repeats);
    }
}
