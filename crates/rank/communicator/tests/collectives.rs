//! Collective operations on every mix of transports.

use respare_communicator::testing::ThreadCluster;
use respare_communicator::{Communicator, Rank};

const RANK_COUNTS: [u32; 8] = [1, 2, 3, 5, 8, 13, 33, 70];

fn run_ranks<R: Send>(
    rank_count: u32,
    ranks_per_node: u32,
    run_rank: impl Fn(&mut Communicator) -> R + Sync,
) -> Vec<R> {
    ThreadCluster::create(rank_count, ranks_per_node).unwrap().run_ranks(|communicator| {
        let result = run_rank(communicator);
        communicator.finalize().unwrap();
        result
    })
}

/// Neither associative nor commutative, so the result identifies the expression tree.
fn mix_operands(left: u64, right: u64) -> u64 {
    (left.rotate_left(17) ^ right).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(left)
}

/// The documented order: at most 32 contiguous groups, split at powers of two.
fn reduce_sequentially(values: &[u64]) -> u64 {
    fn reduce_tree(values: &[u64]) -> u64 {
        if let [value] = values {
            return *value;
        }
        let (left, right) = values.split_at(values.len().next_power_of_two() / 2);
        mix_operands(reduce_tree(left), reduce_tree(right))
    }
    let group_count = 32.min(1 << values.len().ilog2());
    let get_start = |group: usize| group * values.len() / group_count;
    let reduce_group = |group| reduce_tree(&values[get_start(group)..get_start(group + 1)]);
    reduce_tree(&(0..group_count).map(reduce_group).collect::<Vec<_>>())
}

#[test]
fn reductions_follow_one_order_for_every_placement_and_length() {
    let create_value = |rank: u32, index: u64| u64::from(rank) * 1_000_003 + index;
    for rank_count in RANK_COUNTS {
        let reduce_element = |index| {
            let column: Vec<_> = (0..rank_count).map(|rank| create_value(rank, index)).collect();
            reduce_sequentially(&column)
        };
        let expected: Vec<_> = (0..40_001).map(reduce_element).collect();
        for ranks_per_node in [1, 3, rank_count] {
            run_ranks(rank_count, ranks_per_node, |communicator| {
                let (rank, root) = (communicator.get_rank(), Rank(rank_count / 2));
                for length in [0, 1, 1023, 2047, 40_001] {
                    let mut values: Vec<_> =
                        (0..length).map(|index| create_value(rank.0, index)).collect();
                    let reduced = communicator.reduce(root, &values, mix_operands).unwrap();
                    communicator.all_reduce(&mut values, mix_operands).unwrap();
                    assert!(values == expected[..length as usize], "length {length}");
                    assert!(reduced == (rank == root).then_some(values), "length {length}");
                }
            });
        }
    }
}

#[test]
fn broadcast_and_gather_work_from_any_root_with_uneven_lengths() {
    let create_part = |rank: u32| vec![rank; rank as usize % 4 * 3000];
    for rank_count in RANK_COUNTS {
        let expected: Vec<_> = (0..rank_count).flat_map(create_part).collect();
        run_ranks(rank_count, 4, |communicator| {
            let rank = communicator.get_rank();
            for root in [0, rank_count / 2, rank_count - 1].map(Rank) {
                let mut data = vec![rank.0; 50_000];
                communicator.broadcast(root, &mut data).unwrap();
                assert!(data.iter().all(|value| *value == root.0));
                let gathered = communicator.gather(root, &create_part(rank.0)).unwrap();
                assert!(gathered.as_ref() == (rank == root).then_some(&expected));
            }
            assert!(communicator.all_gather(&create_part(rank.0)).unwrap() == expected);
        });
    }
}

#[test]
fn barrier_waits_for_every_rank() {
    use std::sync::atomic::{AtomicU32, Ordering};
    for rank_count in RANK_COUNTS {
        let arrival_count = AtomicU32::new(0);
        run_ranks(rank_count, 4, |communicator| {
            for round in 1..=50 {
                arrival_count.fetch_add(1, Ordering::SeqCst);
                communicator.barrier().unwrap();
                assert!(arrival_count.load(Ordering::SeqCst) >= round * rank_count);
            }
        });
    }
}
