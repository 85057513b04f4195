//! Measures the run time that a background save takes from the program, whatever the cause: CPU,
//! memory bandwidth, waiting for a delayed rank, or messages that queue behind bulk traffic.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::generation::Worker;

/// The mean of the local ranks' `ControlBlock::get_work_count` at one time.
#[derive(Clone, Copy)]
pub(super) struct WorkSample {
    time: Instant,
    work_count: f64,
}

impl Worker {
    /// Runs at each tick, which has lasted for `elapsed`.
    pub(crate) fn sample_negotiation(&mut self, elapsed: Duration) {
        if self.list_controls().any(|it| it.is_cut_requested() && it.late_cut.is_held.load(Relaxed))
        {
            self.checkpoints.slowdown.held_time += elapsed;
        }
    }

    pub(super) fn sample_work(&self) -> WorkSample {
        let controls = self.ranks.iter().filter_map(|rank| rank.get_control());
        let total_count: u64 = controls.map(|control| control.get_work_count()).sum();
        WorkSample {
            time: Instant::now(),
            work_count: total_count as f64 / self.ranks.len() as f64,
        }
    }
}

/// Compares the rate of work from the opening of an epoch to its commit with the rate from that
/// commit to the next opening.
#[derive(Default)]
pub(super) struct SlowdownMeter {
    opening: Option<WorkSample>,
    stall: Duration,
    commit: Option<WorkSample>,
    previous_slowdown: Option<Duration>,
    /// For how long the negotiation of the open epoch's cut has held a rank.
    held_time: Duration,
}

impl SlowdownMeter {
    pub fn record_opening(&mut self, sample: WorkSample) {
        self.held_time = Duration::ZERO;
        let previous = self.opening.replace(sample).zip(self.commit.take());
        self.previous_slowdown = previous.map(|(opening, commit)| {
            compute_lost_time([opening, commit, sample]).saturating_sub(self.stall)
        });
    }

    /// Records the stall of the open epoch, and returns the time that the previous epoch took from
    /// the program beyond its own stall.
    pub fn record_stall(&mut self, stall: Duration) -> Option<Duration> {
        self.stall = stall;
        self.previous_slowdown
    }

    /// Returns the run time that the negotiation of the open epoch has taken from the program. A held rank
    /// may have had to wait anyway, so it is at most the measured slowdown.
    pub fn estimate_negotiation_cost(&self) -> Duration {
        self.held_time.min(self.previous_slowdown.unwrap_or_default())
    }

    pub fn record_commit(&mut self, sample: WorkSample) {
        self.commit = Some(sample);
    }
}

/// Each period can contain almost one unit of work more than its count shows. Where few units fit
/// in a save, this result is therefore a lower bound.
fn compute_lost_time([opening, commit, next_opening]: [WorkSample; 3]) -> Duration {
    let quiet_count = (next_opening.work_count - commit.work_count).max(1.0);
    let unit_time = (next_opening.time - commit.time).div_f64(quiet_count);
    let saving_count = (commit.work_count - opening.work_count).max(0.0) + 1.0;
    (commit.time - opening.time).saturating_sub(unit_time.mul_f64(saving_count))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the milliseconds that a save of 3 s with a stall of 200 ms has taken beyond that
    /// stall, if 10 s without a save follow.
    fn measure_milliseconds(saving_count: u32, quiet_count: u32) -> f64 {
        let start = Instant::now();
        let create_sample = |seconds, work_count: u32| WorkSample {
            time: start + Duration::from_secs(seconds),
            work_count: work_count.into(),
        };
        let mut meter = SlowdownMeter::default();
        meter.record_opening(create_sample(0, 0));
        assert_eq!(meter.record_stall(Duration::from_millis(200)), None);
        meter.record_commit(create_sample(3, saving_count));
        meter.record_opening(create_sample(13, saving_count + quiet_count));
        (meter.record_stall(Duration::ZERO).unwrap().as_secs_f64() * 1e3).round()
    }

    #[test]
    fn counts_only_the_missing_work() {
        assert_eq!(measure_milliseconds(2800, 10_000), 0.0, "only the stall is lost");
        assert_eq!(measure_milliseconds(1999, 10_000), 800.0);
        assert_eq!(measure_milliseconds(4000, 10_000), 0.0, "faster than without a save");
        assert_eq!(measure_milliseconds(0, 2), 0.0, "a step is longer than the save");
        assert_eq!(measure_milliseconds(0, 0), 0.0, "a program that does not communicate");
    }
}
