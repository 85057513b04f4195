//! Encodings on the CPUs of ranks that wait. A thread stands in for each rank.

mod common;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use common::{END_TIMEOUT, Node, Request, Stripe, create_shard};
use respare_net::bind_listener;
use respare_rank_ipc::SharedControlBlock;
use respare_transfer::TransferConfig;
use respare_types::transfer::{Pace, TransferError};

const SHARD_BYTES: [usize; 3] = [20 << 20, 18 << 20, 1];

/// Returns 3 workers and 2 parity nodes on 5 loopback addresses, which have found their rate.
fn start_stripe() -> Stripe {
    let start_node = |index: u8| {
        let listener = bind_listener(SocketAddr::from(([127, 0, 0, 1 + index], 0))).unwrap();
        let config = TransferConfig { sliced_thread_count: 2, ..TransferConfig::default() };
        Node::start_with(config, listener.local_addr().unwrap(), listener)
    };
    let nodes: Vec<_> = (0..5).map(start_node).collect();
    let workers = nodes.iter().zip(SHARD_BYTES);
    let shards = workers.map(|(node, length)| create_shard(&node.pool, &[length])).collect();
    Stripe::new(nodes, shards)
}

/// Runs `test` while each worker has one rank. The first `waiting_count` of those wait all the time.
fn run_beside_ranks(waiting_count: usize, test: impl FnOnce(&mut Stripe, &Request)) {
    let mut stripe = start_stripe();
    let controls = SHARD_BYTES.map(|_| Arc::new(SharedControlBlock::create().unwrap().0));
    for (node, control) in stripe.nodes.iter().zip(&controls) {
        node.engine.set_lending_ranks(vec![Arc::downgrade(control)]);
    }
    let has_ended = Arc::new(AtomicBool::new(false));
    for control in controls.iter().take(waiting_count).cloned() {
        let has_ended = Arc::clone(&has_ended);
        std::thread::spawn(move || {
            while !has_ended.load(Relaxed) {
                control.cpu_lender.continue_wait();
            }
        });
    }
    let request = Request { pace: Pace::InWaits(END_TIMEOUT), ..stripe.create_encoding() };
    test(&mut stripe, &request);
    has_ended.store(true, Relaxed);
    controls.iter().for_each(|control| control.cpu_lender.close());
}

/// Returns the CPU time of the helper threads of this process, or `None` if it has none.
fn measure_helper_time() -> Option<Duration> {
    let threads = procfs::process::Process::myself().unwrap().tasks().unwrap().flatten();
    let helpers = threads.filter(|thread| thread.stat().is_ok_and(|it| it.comm == "respare-lent"));
    helpers
        .flat_map(|it| it.schedstat())
        .map(|it| Duration::from_nanos(it.sum_exec_runtime))
        .reduce(|sum, time| sum + time)
}

#[test]
fn parity_is_right_whichever_nodes_have_waiting_ranks() {
    for waiting_count in [0, 2, 3] {
        run_beside_ranks(waiting_count, |stripe, request| {
            let mut outcomes = stripe.run_transfer(request);
            stripe.keep_parity(&mut outcomes);
            stripe.check_rebuild(&[0, 1]);
            let helper_time = measure_helper_time().expect("the lanes have asked for CPUs");
            assert!(waiting_count < 3 || helper_time > Duration::from_millis(1), "{helper_time:?}");
        });
    }
}

#[test]
fn cancellation_releases_the_shard_and_ends_the_peers() {
    run_beside_ranks(3, |stripe, request| {
        stripe.start_transfer(request);
        std::thread::sleep(Duration::from_millis(30));
        stripe.nodes[0].cancel_transfer(request);
        let result = stripe.nodes[0].wait_for_end(request);
        assert!(matches!(result, Ok(_) | Err(TransferError::Cancelled)));
        assert_eq!(Arc::strong_count(&stripe.shards[0]), 1);
        for node in &stripe.nodes[1..] {
            node.cancel_transfer(request);
            let _ = node.wait_for_end(request);
        }
        let mut outcomes =
            stripe.run_transfer(&Request { pace: request.pace, ..stripe.create_encoding() });
        stripe.keep_parity(&mut outcomes);
        stripe.check_rebuild(&[0, 2]);
    });
}
