//! Chooses the period of a lane's slices, and the bytes that it sends in each.

use std::num::NonZeroU64;
use std::time::Duration;

use respare_types::transfer::TransferRequest;

use crate::plan::Plan;
use crate::roles::Roles;

/// A shorter period spends more on timers and context switches. A longer one sends bursts that
/// queue before the link, and the kernel then transmits them between the slices.
const BASE_PERIOD: Duration = Duration::from_micros(700);
/// Three packets of 64 KiB. That is 268 MB/s per CPU, and takes 15 to 25% of its time.
const MAX_SLICE_BYTES: f64 = 188e3;
/// A requested duration follows the measured ones, which exceed that of full slices by the start
/// and the end of the pipeline. Up to this factor it is no sign of a slower link.
const MAX_FULL_SLICE_FACTOR: f64 = 1.2;
/// A slow CPU prolongs the encoding, and not the slices of all others.
const MAX_TIME_FRACTION: f64 = 0.29;
/// A configured rate can ask for more than `MAX_SLICE_BYTES`.
const MAX_TIME_FRACTION_AT_RATE: f64 = 0.9;
/// For fewer bytes the period doubles, so that the slices of all nodes still coincide.
const MIN_SLICE_BYTES: f64 = 16e3;
/// A lane's thread sleeps for up to one period, and meanwhile notices no cancellation.
const MAX_PERIOD_FACTOR: u32 = 16;

/// The limit of one node's traffic in one transfer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pacing {
    /// Bytes per second of all outgoing streams together.
    Rate(NonZeroU64),
    /// The shortest duration. `MAX_SLICE_BYTES` can make it longer.
    Duration(Duration),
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
    /// A configured `max_encoding_rate` replaces the request's duration. The nodes of one host pass
    /// no queue and own no CPUs, so they ignore that duration.
    pub fn choose<S>(
        request: &TransferRequest<S>,
        max_encoding_rate: Option<NonZeroU64>,
        roles: &Roles,
    ) -> Option<Self> {
        let is_encoding = request.expected_digest.is_none();
        let duration =
            request.paced_duration.filter(|_| !roles.is_on_one_address()).map(Self::Duration);
        max_encoding_rate.map(Self::Rate).or(duration).filter(|_| is_encoding)
    }

    /// Returns the schedule of `lane` on the node that is the source at `position`, if any. Quotas
    /// are in proportion to the lanes' bytes, so that all of them end together.
    pub fn create_schedule(
        self,
        plan: &Plan,
        position: Option<usize>,
        lane: usize,
    ) -> SliceSchedule {
        let max_node_bytes = plan.get_max_sent_bytes().max(1) as f64;
        let max_lane_bytes = max_node_bytes / plan.get_lane_count() as f64;
        let (period_count, max_time_fraction) = match self {
            Self::Rate(rate) => {
                let seconds = max_node_bytes / rate.get() as f64;
                (seconds / BASE_PERIOD.as_secs_f64(), MAX_TIME_FRACTION_AT_RATE)
            }
            Self::Duration(duration) => {
                (count_periods(max_lane_bytes, duration), MAX_TIME_FRACTION)
            }
        };
        let slice_bytes = max_lane_bytes / period_count;
        let factor = (MIN_SLICE_BYTES / slice_bytes).ceil().min(MAX_PERIOD_FACTOR.into()) as u32;
        let factor = factor.next_power_of_two();
        let quota_bytes = position.map(|position| {
            // The margin is for checksums and manifests, which the plan does not count.
            let lane_bytes = plan.count_lane_bytes(position, lane) as f64 + MIN_SLICE_BYTES;
            lane_bytes * f64::from(factor) / period_count
        });
        let max_time = BASE_PERIOD.mul_f64(max_time_fraction);
        SliceSchedule { period: BASE_PERIOD * factor, max_time, quota_bytes }
    }
}

/// Returns the periods over which `lane_bytes` are spread if `duration` is requested. Each slice
/// costs the program a wake-up, so the slices are full unless the link is too slow for that.
fn count_periods(lane_bytes: f64, duration: Duration) -> f64 {
    let (full_count, requested_count) =
        (lane_bytes / MAX_SLICE_BYTES, duration.div_duration_f64(BASE_PERIOD));
    if requested_count > MAX_FULL_SLICE_FACTOR * full_count { requested_count } else { full_count }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_are_full_unless_the_link_is_slower() {
        let count =
            |milliseconds| count_periods(188e6, Duration::from_millis(milliseconds)).round();
        assert_eq!([0, 500, 700, 805].map(count), [1000.0; 4]);
        assert_eq!([875, 7000].map(count), [1250.0, 10_000.0]);
    }
}
