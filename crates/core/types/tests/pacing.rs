//! The duration of background encodings, against a model of a network path.

use std::time::Duration;

use proptest::prelude::*;
use respare_types::pacing::EncodingPacer;

const SHARD_BYTES: u64 = 1 << 30;

/// Runs one encoding per entry of `limits`, which is the least time in milliseconds that the path
/// allows it. Returns the requested durations, with 0 for an unpaced encoding.
fn run_encodings(pacer: &mut EncodingPacer, limits: &[u64], shard_bytes: u64) -> Vec<u64> {
    let requests = limits.iter().map(|&limit| {
        let paced = pacer.get_paced_duration().unwrap_or_default();
        pacer.record_encoding(paced.max(Duration::from_millis(limit)), shard_bytes);
        (paced.as_secs_f64() * 1e3).round() as u64
    });
    requests.collect()
}

fn create_steady_pacer() -> EncodingPacer {
    let mut pacer = EncodingPacer::default();
    assert_eq!(run_encodings(&mut pacer, &[5000, 1000, 1000], SHARD_BYTES), [0, 0, 800]);
    pacer
}

#[test]
fn stays_above_the_fastest_encoding_and_probes_rarely() {
    let requests = run_encodings(&mut create_steady_pacer(), &[1000; 34], SHARD_BYTES);
    assert_eq!(requests, [&[1050; 32][..], &[800, 1050]].concat());
}

#[test]
fn becomes_faster_than_unpaced_encodings_that_lost_packets() {
    let limits = [3000, 2000, 1200, 1200, 1200, 1200, 1200];
    let requests = run_encodings(&mut EncodingPacer::default(), &limits, SHARD_BYTES);
    assert_eq!(requests, [0, 0, 1600, 1280, 1024, 960, 1260]);
}

#[test]
fn shortens_requests_by_their_lag_unless_the_link_was_full() {
    let mut pacer = create_steady_pacer();
    for expected in [1050, 970, 970] {
        let paced = pacer.get_paced_duration().unwrap();
        assert_eq!(paced, Duration::from_millis(expected));
        pacer.record_encoding(paced + Duration::from_millis(80), SHARD_BYTES);
    }
    assert_eq!(run_encodings(&mut pacer, &[1000; 4], SHARD_BYTES), [970, 1020, 1050, 1050]);
}

#[test]
fn ignores_one_slow_encoding_and_follows_a_slower_path() {
    let limits = [3000, 1000, 2000, 2000, 2000, 2000, 2000];
    let requests = run_encodings(&mut create_steady_pacer(), &limits, SHARD_BYTES);
    assert_eq!(requests, [1050, 1050, 1050, 1050, 0, 1600, 2100]);
}

#[test]
fn scales_with_the_shard_size_and_measures_again_after_a_jump() {
    let mut pacer = create_steady_pacer();
    assert_eq!(run_encodings(&mut pacer, &[2000; 3], 2 * SHARD_BYTES), [1050, 1900, 2000]);
    assert_eq!(run_encodings(&mut pacer, &[200; 4], SHARD_BYTES / 5), [2100, 0, 160, 210]);
}

#[test]
fn short_encodings_and_empty_shards_are_not_paced() {
    assert_eq!(run_encodings(&mut EncodingPacer::default(), &[99; 6], SHARD_BYTES), [0; 6]);
    assert_eq!(run_encodings(&mut EncodingPacer::default(), &[500; 6], 0), [0; 6]);
}

proptest! {
    /// Paced durations must not feed on themselves.
    #[test]
    fn never_exceeds_the_slowest_encoding_by_more_than_the_headroom(
        limits in prop::collection::vec(1..10_000u64, 1..200),
    ) {
        let requests = run_encodings(&mut EncodingPacer::default(), &limits, SHARD_BYTES);
        let bound = limits.iter().max().unwrap() * 105 / 100 + 1;
        prop_assert!(requests.iter().all(|&request| request <= bound));
    }
}
