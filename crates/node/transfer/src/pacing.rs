//! Chooses the period of a lane's slices, and the bytes that it sends in each.

use std::num::NonZeroU64;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use respare_types::transfer::Pace;

use crate::plan::{LinkBytes, Plan};
use crate::rate_control::RateEstimate;

/// A shorter period spends more on timers and context switches. A longer one sends bursts that
/// queue before the link, and the kernel then transmits them between the slices.
const BASE_PERIOD: Duration = Duration::from_micros(700);
/// Three packets of 64 KiB. That is 268 MB/s per CPU, and takes 15 to 25% of its time.
const MAX_SLICE_BYTES: f64 = 188e3;
/// A slow CPU prolongs the encoding, and not the slices of all others.
const MAX_TIME_FRACTION: f64 = 0.29;
/// A configured rate can ask for more than `MAX_SLICE_BYTES`.
const MAX_TIME_FRACTION_AT_RATE: f64 = 0.9;
/// For fewer bytes the period doubles, so that the slices of all nodes still coincide.
const MIN_SLICE_BYTES: f64 = 16e3;
/// The bytes of one period leave together, and delay the program's packets for a part of it.
const MAX_PERIOD_FACTOR: u32 = 4;
/// An encoding uses the ranks' waits for at most this many times as long as full slices would take.
const MAX_WAIT_FACTOR: u32 = 10;
/// It needs this many times as long as the slices at the current rate, since ranks wait only part of the time.
const MIN_WAIT_FACTOR: u32 = 2;
/// A shorter encoding costs too little to be worth the helpers.
const MIN_FULL_SLICE_COUNT: f64 = 32.0;

/// The rate that the monitor of a background encoding has last sent to this node. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct SendRate(Arc<Mutex<RateEstimate>>);

impl SendRate {
    pub fn get_estimate(&self) -> RateEstimate {
        *self.0.lock().expect("no holder panics")
    }

    pub fn set_estimate(&self, estimate: RateEstimate) {
        *self.0.lock().expect("no holder panics") = estimate;
    }
}

/// The limit of one node's traffic in one transfer.
#[derive(Clone, Debug)]
pub enum Pacing {
    /// Bytes per second of all outgoing streams together.
    Configured(NonZeroU64),
    /// `MAX_SLICE_BYTES` per lane and period.
    FullSlices,
    /// The same, but at most the current rate.
    Controlled(SendRate),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SliceSchedule {
    pub period: Duration,
    /// The greatest time limit of a slice on a node that sends.
    pub max_time: Duration,
    /// The bytes that the lane may send in one slice; `None` on a node that only receives.
    pub quota_bytes: Option<f64>,
}

impl Pacing {
    /// A configured `max_encoding_rate` replaces the request's pace. The nodes of one host pass no
    /// queue and own no CPUs, so they ignore that pace.
    pub fn choose(
        pace: Pace,
        is_encoding: bool,
        is_on_one_address: bool,
        max_encoding_rate: Option<NonZeroU64>,
        send_rate: &SendRate,
    ) -> Option<Self> {
        let automatic = match pace {
            Pace::FullSpeed => None,
            Pace::Urgent => Some(Self::FullSlices),
            Pace::Background | Pace::InWaits(_) => Some(Self::Controlled(send_rate.clone())),
        };
        let automatic = automatic.filter(|_| !is_on_one_address);
        max_encoding_rate.map(Self::Configured).or(automatic).filter(|_| is_encoding)
    }
}

/// One lane's share of its node's `Pacing`. Quotas are in proportion to the lanes' bytes, so that
/// all of them end together.
pub struct LanePacing {
    pacing: Pacing,
    /// The bytes of the busiest link in one direction.
    max_link_bytes: f64,
    /// The bytes that the busiest source sends, in all and in its mean lane.
    max_node_bytes: f64,
    max_lane_bytes: f64,
    /// `None` on a node that only receives.
    lane_bytes: Option<f64>,
}

impl LanePacing {
    /// `position` is that of the local source, if any.
    pub fn new(pacing: Pacing, plan: &Plan, position: Option<usize>, lane: usize) -> Self {
        let links = plan.list_link_bytes();
        let max_node_bytes = links.iter().map(|link| link.sent).fold(1, u64::max) as f64;
        let max_link_bytes = links.iter().map(LinkBytes::get_maximum).fold(1, u64::max) as f64;
        let max_lane_bytes = max_node_bytes / plan.get_lane_count() as f64;
        // The margin is for checksums and manifests, which the plan does not count.
        let lane_bytes =
            position.map(|position| plan.count_lane_bytes(position, lane) as f64 + MIN_SLICE_BYTES);
        Self { pacing, max_link_bytes, max_node_bytes, max_lane_bytes, lane_bytes }
    }

    /// Returns the bytes that this lane sends, or 0 on a node that only receives.
    pub fn get_lane_bytes(&self) -> f64 {
        self.lane_bytes.unwrap_or(0.0)
    }

    /// Returns the time that the slices of the current schedule take for the whole transfer.
    fn estimate_duration(&self) -> Duration {
        let SliceSchedule { period, quota_bytes, .. } = self.compute_schedule();
        quota_bytes.map_or(Duration::ZERO, |bytes| period.mul_f64(self.get_lane_bytes() / bytes))
    }

    /// Returns the bytes per second that the busiest source sends in those slices.
    pub fn compute_node_rate(&self) -> f64 {
        self.max_node_bytes / self.estimate_duration().as_secs_f64().max(f64::EPSILON)
    }

    /// Returns for how long this lane should rely on the ranks' waits, if at all.
    pub fn choose_wait_timeout(&self, pace: Pace) -> Option<Duration> {
        let (Pace::InWaits(timeout), Pacing::Controlled(_), Some(_)) =
            (pace, &self.pacing, self.lane_bytes)
        else {
            return None;
        };
        let full_count = self.max_lane_bytes / MAX_SLICE_BYTES;
        let min_timeout = MIN_WAIT_FACTOR * self.estimate_duration();
        let max_timeout = min_timeout.max(MAX_WAIT_FACTOR * BASE_PERIOD.mul_f64(full_count));
        (full_count >= MIN_FULL_SLICE_COUNT && timeout >= min_timeout)
            .then_some(timeout.min(max_timeout))
    }

    /// Returns the schedule of the next slice.
    pub fn compute_schedule(&self) -> SliceSchedule {
        let count_periods = |bytes: f64, rate| bytes / rate / BASE_PERIOD.as_secs_f64();
        let full_count = self.max_lane_bytes / MAX_SLICE_BYTES;
        let (period_count, max_time_fraction) = match &self.pacing {
            Pacing::Configured(rate) => {
                (count_periods(self.max_node_bytes, rate.get() as f64), MAX_TIME_FRACTION_AT_RATE)
            }
            Pacing::FullSlices => (full_count, MAX_TIME_FRACTION),
            Pacing::Controlled(send_rate) => {
                let rate = send_rate.get_estimate().rate;
                (count_periods(self.max_link_bytes, rate).max(full_count), MAX_TIME_FRACTION)
            }
        };
        let slice_bytes = self.max_lane_bytes / period_count;
        let factor = (MIN_SLICE_BYTES / slice_bytes).ceil().min(MAX_PERIOD_FACTOR.into()) as u32;
        let factor = factor.next_power_of_two();
        let quota_bytes = self.lane_bytes.map(|bytes| bytes * f64::from(factor) / period_count);
        let max_time = BASE_PERIOD.mul_f64(max_time_fraction);
        SliceSchedule { period: BASE_PERIOD * factor, max_time, quota_bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the period in microseconds and the quota in kilobytes of one of 4 equal lanes.
    fn compute_schedule(rate: f64) -> (u128, f64) {
        let send_rate = SendRate::default();
        let mut estimate = RateEstimate::default();
        estimate.rate = rate;
        send_rate.set_estimate(estimate);
        let pacing = Pacing::Controlled(send_rate);
        let lane = LanePacing {
            pacing,
            max_link_bytes: 4e9,
            max_node_bytes: 4e9,
            max_lane_bytes: 1e9,
            lane_bytes: Some(1e9),
        };
        let schedule = lane.compute_schedule();
        (schedule.period.as_micros(), (schedule.quota_bytes.unwrap() / 1e3).round())
    }

    #[test]
    fn one_host_and_rebuilds_ignore_the_pace() {
        let choose = |pace, is_encoding, is_on_one_address| {
            Pacing::choose(pace, is_encoding, is_on_one_address, None, &SendRate::default())
        };
        assert!(matches!(choose(Pace::Background, true, false), Some(Pacing::Controlled(_))));
        assert!(matches!(choose(Pace::Urgent, true, false), Some(Pacing::FullSlices)));
        assert!(choose(Pace::Background, true, true).is_none());
        assert!(choose(Pace::Background, false, false).is_none());
    }

    #[test]
    fn slices_are_full_unless_the_rate_is_lower() {
        assert_eq!([1e12, 1.1e9].map(compute_schedule), [(700, 188.0); 2]);
        assert_eq!([400e6, 40e6].map(compute_schedule), [(700, 70.0), (2800, 28.0)]);
    }
}
