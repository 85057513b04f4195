//! The automatic checkpoint interval.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Background work delays a tightly coupled program by more than its share of the CPUs.
const IMBALANCE_FACTOR: f64 = 1.5;
/// Interval in checkpoint costs while the failure rate is unknown; the overhead is below 1%.
const UNKNOWN_RATE_FACTOR: f64 = 110.0;
/// Shortest interval in checkpoint costs; the overhead is at most 4%.
pub const MINIMUM_FACTOR: f64 = 25.0;
/// Shortest automatic interval, which bounds the load on the shared file system for tiny states.
const MINIMUM_INTERVAL: Duration = Duration::from_secs(1);
/// The number of epochs from which the checkpoint cost is estimated.
const COST_SAMPLE_COUNT: usize = 5;
/// The first epoch touches new memory, and an epoch's slowdown is measured at the next cut. So the
/// third epoch is the first whose cost is free of both effects.
const CALIBRATION_EPOCH_COUNT: usize = 3;
/// Interval in save times during the calibration. The next buffers are touched in this time, and
/// the program's undisturbed step time is measured.
const CALIBRATION_FACTOR: u32 = 4;

/// The costs of the last epochs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CostHistory {
    epoch_count: usize,
    /// Oldest first.
    costs: Vec<Duration>,
    last_save_time: Duration,
}

impl CostHistory {
    pub fn record_epoch(&mut self, cost: Duration, save_time: Duration) {
        // The second epoch replaces the first, whose cost can be several times too high or too low.
        if self.epoch_count == 1 || self.costs.len() == COST_SAMPLE_COUNT {
            self.costs.remove(0);
        }
        self.costs.push(cost);
        self.epoch_count += 1;
        self.last_save_time = save_time;
    }

    /// Returns the time from the last commit to the next epoch.
    pub fn choose_interval(&self, mean_time_between_failures: Option<Duration>) -> Duration {
        let mut costs = self.costs.clone();
        costs.sort_unstable();
        let lower_median = costs.get(costs.len().saturating_sub(1) / 2).copied();
        let interval =
            compute_interval(lower_median.unwrap_or_default(), mean_time_between_failures);
        match self.epoch_count < CALIBRATION_EPOCH_COUNT {
            true => (CALIBRATION_FACTOR * self.last_save_time).clamp(MINIMUM_INTERVAL, interval),
            false => interval,
        }
    }
}

/// Returns the run time that a background save takes from the program: the `stall` plus the
/// larger of the measured `slowdown` and the `background_cost`, which follows from CPU time.
/// `save_time` includes the copy, and a program loses at most the whole save.
pub fn estimate_save_cost(
    stall: Duration,
    background_cost: Duration,
    slowdown: Duration,
    save_time: Duration,
) -> Duration {
    (stall + background_cost.max(slowdown)).min(save_time).max(stall)
}

/// Returns the run time that a program loses when its node, which has `cpu_count` CPUs, spends
/// `cpu_time` on encoding.
pub fn compute_background_cost(cpu_time: Duration, cpu_count: f64) -> Duration {
    cpu_time.mul_f64(IMBALANCE_FACTOR / cpu_count)
}

/// Returns the time from one commit to the next epoch, for a checkpoint that costs `cost`.
///
/// With a known failure rate this is Daly's optimum, `sqrt(2 C M) - C`.
pub fn compute_interval(cost: Duration, mean_time_between_failures: Option<Duration>) -> Duration {
    let cost = cost.as_secs_f64();
    let seconds = match mean_time_between_failures {
        None => UNKNOWN_RATE_FACTOR * cost,
        Some(mean) => ((2.0 * cost * mean.as_secs_f64()).sqrt() - cost).max(MINIMUM_FACTOR * cost),
    };
    Duration::from_secs_f64(seconds).max(MINIMUM_INTERVAL)
}
