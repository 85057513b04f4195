//! Sends and receives, on shared memory (2 ranks per node) and on TCP (1 rank per node).

use respare_communicator::testing::ThreadCluster;
use respare_communicator::{Communicator, Incoming, Outgoing, Rank};
use respare_types::ranks::MessageCount;

fn run_on_both_transports(rank_count: u32, run_rank: impl Fn(&mut Communicator) + Sync) {
    for ranks_per_node in [1, rank_count] {
        ThreadCluster::create(rank_count, ranks_per_node).unwrap().run_ranks(|communicator| {
            run_rank(communicator);
            communicator.finalize().unwrap();
        });
    }
}

fn create_payload(seed: u64, length: usize) -> Vec<u8> {
    let create_byte = |index: u64| ((index + seed * 7919).wrapping_mul(0x9e37_79b9) >> 16) as u8;
    (0..length as u64).map(create_byte).collect()
}

#[test]
fn sends_before_receives_do_not_deadlock_and_tags_select_in_any_order() {
    // Around the lengths of a cache line, a ring record, a ring, a TCP fragment and socket buffers.
    let lengths = [0, 1, 32, 33, 16_384, 16_385, 131_072, 262_144, 262_145, 20 << 20];
    run_on_both_transports(3, |communicator| {
        let rank = communicator.get_rank().0;
        let (next, previous) = (Rank((rank + 1) % 3), Rank((rank + 2) % 3));
        let create_message = |sender: u32, tag: usize| {
            create_payload(u64::from(sender) * 100 + tag as u64, lengths[tag])
        };
        for tag in 0..lengths.len() {
            communicator.send(next, tag as u32, &create_message(rank, tag)).unwrap();
        }
        for tag in (0..lengths.len()).rev() {
            let mut buffer = vec![0_u8; lengths[tag]];
            communicator.receive(previous, tag as u32, &mut buffer).unwrap();
            assert!(buffer == create_message(previous.0, tag), "tag {tag}");
        }
    });
}

#[test]
fn messages_with_equal_tags_keep_their_order_also_to_the_sender_itself() {
    run_on_both_transports(4, |communicator| {
        let rank = communicator.get_rank().0;
        for step in 0..200_u32 {
            communicator.record_checkpoint_call();
            let create_message = |source: u32, destination: u32, index: u32| {
                let seed = u64::from(((step * 4 + source) * 4 + destination) * 2 + index);
                create_payload(seed, seed.wrapping_mul(2_654_435_761) as usize % (8 << (seed % 17)))
            };
            let slots = || (0..8).map(|slot| (slot % 4, slot / 4));
            let messages: Vec<_> =
                slots().map(|(peer, index)| create_message(rank, peer, index)).collect();
            let expected: Vec<_> =
                slots().map(|(peer, index)| create_message(peer, rank, index)).collect();
            let mut buffers: Vec<_> =
                expected.iter().map(|bytes| vec![0_u8; bytes.len()]).collect();
            let mut sends: Vec<_> = slots()
                .zip(&messages)
                .map(|((peer, _), bytes)| Outgoing::new(Rank(peer), 5, bytes))
                .collect();
            let mut receives: Vec<_> = slots()
                .zip(&mut buffers)
                .map(|((peer, _), bytes)| Incoming::new(Rank(peer), 5, bytes))
                .collect();
            if (step + rank).is_multiple_of(3) {
                communicator.exchange(&mut sends, &mut []).unwrap();
                communicator.exchange(&mut [], &mut receives).unwrap();
            } else {
                communicator.exchange(&mut sends, &mut receives).unwrap();
            }
            assert!(buffers == expected, "step {step}");
        }
    });
}

#[test]
fn a_sender_that_is_many_steps_ahead_is_throttled_and_resumes() {
    use std::sync::atomic::{AtomicU32, Ordering};
    const STEP_COUNT: u32 = 400;
    let sent_count = AtomicU32::new(0);
    run_on_both_transports(3, |communicator| {
        let mut message = vec![0_u32; 1 << 18];
        let rank = communicator.get_rank();
        if rank == Rank(0) {
            sent_count.store(0, Ordering::SeqCst);
        }
        communicator.barrier().unwrap();
        if rank == Rank(2) {
            std::thread::sleep(std::time::Duration::from_millis(500));
            communicator.send(Rank(1), 0, &[0]).unwrap();
        } else if rank == Rank(1) {
            communicator.receive(Rank(2), 0, &mut [0]).unwrap();
            assert!(sent_count.load(Ordering::SeqCst) < STEP_COUNT / 2);
        }
        for step in 0..STEP_COUNT {
            communicator.record_checkpoint_call();
            if rank == Rank(0) {
                message.fill(step);
                communicator.send(Rank(1), 0, &message).unwrap();
                sent_count.fetch_add(1, Ordering::SeqCst);
            } else if rank == Rank(1) {
                communicator.receive(Rank(0), 0, &mut message).unwrap();
                assert!(message.iter().all(|value| *value == step));
            }
        }
    });
}

#[test]
fn message_counts_show_an_unreceived_message() {
    let counts = ThreadCluster::create(2, 1).unwrap().run_ranks(|communicator| {
        if communicator.get_rank() == Rank(0) {
            (1..=2).for_each(|tag| communicator.send(Rank(1), tag, &[0]).unwrap());
        } else {
            communicator.receive(Rank(0), 2, &mut [0]).unwrap();
        }
        communicator.get_message_counts()
    });
    let create_count = |balance| [MessageCount { source: Rank(0), destination: Rank(1), balance }];
    assert_eq!(counts, [create_count(2), create_count(-1)]);
}

#[test]
fn a_rank_may_exit_as_soon_as_finalize_returns() {
    for ranks_per_node in [1, 2, 7].repeat(30) {
        let cluster = ThreadCluster::create(7, ranks_per_node).unwrap();
        std::thread::scope(|scope| {
            for rank in 0..7 {
                let mut communicator = cluster.create_communicator(Rank(rank));
                scope.spawn(move || {
                    communicator.send(Rank((rank + 3) % 7), 0, &[rank]).unwrap();
                    communicator.receive(Rank((rank + 4) % 7), 0, &mut [0]).unwrap();
                    communicator.finalize().unwrap();
                });
            }
        });
    }
}

#[test]
fn collectives_need_few_channels_per_rank() {
    let peer_counts = ThreadCluster::create(96, 96).unwrap().run_ranks(|communicator| {
        assert_eq!(communicator.all_reduce_value(1, |left, right| left + right), Ok(96));
        communicator.get_message_counts().iter().filter(|count| count.balance > 0).count()
    });
    assert!(peer_counts.iter().all(|count| *count <= 7), "{peer_counts:?}");
}

#[test]
fn an_exchange_completes_with_a_peer_that_receives_before_it_sends() {
    for exchanging_rank in [0, 1] {
        run_on_both_transports(2, |communicator| {
            let (peer, mut buffer) = (Rank(1 - communicator.get_rank().0), [0]);
            if communicator.get_rank().0 == exchanging_rank {
                let mut receives = [Incoming::new(peer, 0, &mut buffer)];
                communicator.exchange(&mut [Outgoing::new(peer, 0, &[7])], &mut receives).unwrap();
            } else {
                communicator.receive(peer, 0, &mut buffer).unwrap();
                communicator.send(peer, 0, &buffer).unwrap();
            }
            assert_eq!(buffer, [7]);
        });
    }
}

#[test]
fn sends_from_a_later_step_to_a_finalized_rank_do_not_hang() {
    run_on_both_transports(4, |communicator| {
        // Rank 3 awaits only rank 2 in `finalize`, so nothing else makes it read from rank 0.
        if communicator.get_rank() == Rank(0) {
            communicator.record_checkpoint_call();
            communicator.send(Rank(3), 0, &vec![0_u8; 64 << 20]).unwrap();
        }
    });
}
