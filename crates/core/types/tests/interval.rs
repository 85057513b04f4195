//! The automatic checkpoint interval.

use std::time::Duration;

use proptest::prelude::*;
use respare_types::interval::{CostHistory, compute_interval, estimate_save_cost};

fn compute_seconds(cost_seconds: f64, mean_seconds: Option<f64>) -> f64 {
    compute_interval(
        Duration::from_secs_f64(cost_seconds),
        mean_seconds.map(Duration::from_secs_f64),
    )
    .as_secs_f64()
}

#[test]
fn matches_known_values() {
    assert_eq!(compute_seconds(2.0, None), 220.0);
    assert_eq!(compute_seconds(2.0, Some(10_000.0)), 198.0);
    assert_eq!(compute_seconds(2.0, Some(10.0)), 50.0);
    assert_eq!(compute_seconds(0.0, None), 1.0);
    assert_eq!(compute_seconds(0.0, Some(0.0)), 1.0);
}

/// Returns the interval after each epoch, for epochs that cost their whole save time.
fn list_intervals(costs: &[u64], mean_seconds: Option<u64>) -> Vec<u64> {
    let mut history = CostHistory::default();
    let intervals = costs.iter().map(|&cost| {
        history.record_epoch(Duration::from_secs(cost), Duration::from_secs(cost));
        history.choose_interval(mean_seconds.map(Duration::from_secs)).as_secs()
    });
    intervals.collect()
}

#[test]
fn first_touch_costs_never_set_a_full_interval() {
    assert_eq!(list_intervals(&[6, 1, 1, 1], None), [24, 4, 110, 110]);
    assert_eq!(list_intervals(&[6, 9, 1, 1], None), [24, 36, 110, 110]);
    assert_eq!(list_intervals(&[6, 1, 1, 1], Some(300)), [24, 4, 25, 25]);
}

#[test]
fn a_low_first_cost_is_discarded() {
    assert_eq!(list_intervals(&[0, 3, 3], None), [1, 12, 330]);
}

#[test]
fn follows_a_lasting_change_and_ignores_an_outlier() {
    let intervals = list_intervals(&[1, 1, 1, 1, 1, 1, 9, 1, 1, 1, 1, 2, 2, 2], None);
    assert_eq!(intervals[2..], [110, 110, 110, 110, 110, 110, 110, 110, 110, 110, 110, 220]);
}

#[test]
fn a_save_costs_at_most_its_duration() {
    let estimate_milliseconds = |times: [u64; 4]| {
        let [stall, background_cost, slowdown, save_time] = times.map(Duration::from_millis);
        estimate_save_cost(stall, background_cost, slowdown, save_time).as_millis()
    };
    assert_eq!(estimate_milliseconds([250, 1200, 1050, 1100]), 1100);
    assert_eq!(estimate_milliseconds([60, 400, 0, 3000]), 460);
    assert_eq!(estimate_milliseconds([60, 400, 2500, 3000]), 2560);
    assert_eq!(estimate_milliseconds([60, 400, 8000, 3000]), 3000, "the slowdown of a cold epoch");
    assert_eq!(estimate_milliseconds([500, 10, 0, 100]), 500, "held before the first copy");
}

proptest! {
    #[test]
    fn bounds_the_overhead(cost in 0.0..1000.0, mean in 0.0..1e7) {
        prop_assert!(cost / compute_seconds(cost, None) < 0.01);
        prop_assert!(cost / compute_seconds(cost, Some(mean)) < 0.040_001);
    }

    /// Each period costs one checkpoint, and each failure loses half of a period.
    #[test]
    fn minimizes_the_lost_time(cost in 0.1..10.0, mean in 1e4..1e7, other_interval in 1.0..1e5) {
        let get_loss = |interval: f64| cost / (interval + cost) + (interval + cost) / (2.0 * mean);
        prop_assert!(get_loss(compute_seconds(cost, Some(mean))) <= get_loss(other_interval) + 1e-9);
    }
}
