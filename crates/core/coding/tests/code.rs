//! The code against a scalar reference, and the recovery of every loss set.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::subsequence;
use respare_coding::{CodingMatrix, MatrixError};

/// Shift-and-add multiplication modulo x^8 + x^4 + x^3 + x^2 + 1.
fn multiply(left: u8, right: u8) -> u8 {
    (0..8).rev().fold(0, |product: u8, bit| {
        let doubled = (product << 1) ^ ((product >> 7) * 0x1d);
        doubled ^ ((right >> bit & 1) * left)
    })
}

fn apply_matrix(matrix: &CodingMatrix, sources: &[&[u8]]) -> Vec<Vec<u8>> {
    let length = sources.iter().map(|source| source.len()).max().unwrap();
    let mut outputs = vec![vec![0xff; length]; matrix.get_coefficients().len() / sources.len()];
    matrix.apply(sources, &mut outputs.iter_mut().map(Vec::as_mut_slice).collect::<Vec<_>>());
    outputs
}

/// Returns `workers` followed by their parity.
fn encode_stripe(workers: &[Vec<u8>], parity_count: usize) -> Vec<Vec<u8>> {
    let indexes: Vec<_> = (0..(workers.len() + parity_count) as u32).collect();
    let (sources, destinations) = indexes.split_at(workers.len());
    let matrix = CodingMatrix::new(sources, destinations).unwrap();
    let parity = apply_matrix(&matrix, &workers.iter().map(Vec::as_slice).collect::<Vec<_>>());
    [workers, &parity].concat()
}

fn check_recovery(shards: &[Vec<u8>], worker_count: usize, lost: &[u32]) {
    let survivors = (0..shards.len() as u32).rev().filter(|index| !lost.contains(index));
    let survivors: Vec<_> = survivors.take(worker_count).collect();
    let sources: Vec<_> = survivors.iter().map(|&index| &shards[index as usize][..]).collect();
    let outputs = apply_matrix(&CodingMatrix::new(&survivors, lost).unwrap(), &sources);
    for (&index, output) in lost.iter().zip(outputs) {
        let mut expected = shards[index as usize].clone();
        assert!(expected.len() <= output.len());
        expected.resize(output.len(), 0);
        assert_eq!(output, expected, "shard {index} after the loss of {lost:?}");
    }
}

fn generate_workers(max_count: usize) -> impl Strategy<Value = Vec<Vec<u8>>> {
    let unequal = vec(vec(any::<u8>(), 0..400), 1..=max_count);
    let equal =
        (0..400usize).prop_flat_map(move |length| vec(vec(any::<u8>(), length), 1..=max_count));
    prop_oneof![unequal, equal]
}

proptest! {
    #[test]
    fn kernels_match_the_scalar_reference(workers in generate_workers(20), row_count in 1..11u32) {
        let sources: Vec<_> = (0..workers.len() as u32).collect();
        let rows: Vec<_> = (0..row_count).map(|row| workers.len() as u32 + row).collect();
        let matrix = CodingMatrix::new(&sources, &rows).unwrap();
        let outputs = apply_matrix(&matrix, &workers.iter().map(Vec::as_slice).collect::<Vec<_>>());
        for (output, row) in outputs.iter().zip(matrix.get_coefficients().chunks(workers.len())) {
            let mut expected = vec![0; output.len()];
            for (worker, &coefficient) in workers.iter().zip(row) {
                for (sum, &byte) in expected.iter_mut().zip(worker) {
                    *sum ^= multiply(coefficient, byte);
                }
            }
            prop_assert_eq!(output, &expected);
        }
    }

    #[test]
    fn every_loss_set_is_recovered(workers in generate_workers(8), parity_count in 1..5usize) {
        let shards = encode_stripe(&workers, parity_count);
        for mask in (1..1u32 << shards.len()).filter(|mask| mask.count_ones() <= parity_count as u32) {
            let lost: Vec<_> = (0..32).filter(|index| mask >> index & 1 == 1).collect();
            check_recovery(&shards, workers.len(), &lost);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8))]

    #[test]
    fn stripe_of_256_shards_is_recovered(
        workers in vec(vec(any::<u8>(), 70), 200),
        lost in subsequence((0..256).collect::<Vec<u32>>(), 56),
    ) {
        check_recovery(&encode_stripe(&workers, 56), 200, &lost);
    }
}

#[test]
fn first_parity_row_is_all_ones() {
    for worker_count in [1, 2, 16, 255] {
        let matrix = CodingMatrix::new(&(0..worker_count).collect::<Vec<_>>(), &[worker_count]);
        assert_eq!(matrix.unwrap().get_coefficients(), vec![1; worker_count as usize]);
    }
}

#[test]
fn invalid_indexes_are_errors() {
    assert_eq!(CodingMatrix::new(&[], &[1]).err(), Some(MatrixError::Empty));
    assert_eq!(CodingMatrix::new(&[0], &[]).err(), Some(MatrixError::Empty));
    assert_eq!(CodingMatrix::new(&[0], &[256]).err(), Some(MatrixError::IndexTooLarge(256)));
    assert_eq!(CodingMatrix::new(&[2, 0, 2], &[1]).err(), Some(MatrixError::DuplicateSource(2)));
}
