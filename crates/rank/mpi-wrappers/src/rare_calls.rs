//! Keeps a rank that rarely calls MPI in its call while a cut is negotiated.
//!
//! A negotiation needs several answers of each rank. If such a rank gave one per call, the others would be
//! held for its whole periods without a call.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use respare_image::{get_late_cut_state, read_host_time};
use respare_rank_ipc::MonotonicTime;

/// A shorter time without a call causes no wait.
const MIN_GAP: Duration = Duration::from_millis(100);
/// A rank waits for this part of the time that it has spent without a call.
const GAP_DIVISOR: u32 = 20;
const MAX_WAIT: Duration = Duration::from_millis(250);

/// Measures the times between the calls that serve a cut. Times are those of the host's monotonic clock.
#[derive(Default)]
pub(crate) struct CallGaps {
    requested_at: Duration,
    /// The end of the latest call since `requested_at`.
    served_at: Duration,
    longest_gap: Duration,
}

fn read_time() -> Duration {
    read_host_time().duration_since(MonotonicTime::from(Duration::ZERO))
}

impl CallGaps {
    /// Returns for how long the call that begins now should wait for the cut.
    pub fn begin_call(&mut self) -> Duration {
        let requested_at = get_late_cut_state().requested_at_nanoseconds.load(Relaxed);
        self.record_call(Duration::from_nanos(requested_at), read_time())
    }

    pub fn end_call(&mut self) {
        self.served_at = read_time();
    }

    fn record_call(&mut self, requested_at: Duration, now: Duration) -> Duration {
        // A request can come shortly before a call, so the first call also counts the gap of the previous cut.
        let mut previous_gap = Duration::ZERO;
        if std::mem::replace(&mut self.requested_at, requested_at) != requested_at {
            (self.served_at, previous_gap) = (requested_at, self.longest_gap);
            self.longest_gap /= 2;
        }
        let gap = now.saturating_sub(self.served_at);
        self.longest_gap = self.longest_gap.max(gap);
        match gap.max(previous_gap) {
            gap if gap < MIN_GAP => Duration::ZERO,
            gap => MAX_WAIT.min(gap / GAP_DIVISOR),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_call_after_a_long_gap_waits() {
        let mut gaps = CallGaps::default();
        let mut call = |requested_at, now| {
            let wait =
                gaps.record_call(Duration::from_millis(requested_at), Duration::from_millis(now));
            gaps.served_at = Duration::from_millis(now);
            wait.as_millis()
        };
        assert_eq!([call(1000, 1010), call(1000, 2010), call(1000, 2011)], [0, 50, 0]);
        assert_eq!(
            [call(5000, 5001), call(5000, 5002)],
            [50, 0],
            "the next request directly precedes a call"
        );
        assert_eq!(call(6000, 60_000), 250);
    }
}
