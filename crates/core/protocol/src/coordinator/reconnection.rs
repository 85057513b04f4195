//! The time after an outage of the agents' network, in which silence proves no fault of a node.
//!
//! Switch ports, neighbor entries and TCP's backoff recover at different times on different hosts.

use std::ops::Range;
use std::time::Duration;

use crate::JobConfig;

/// In failure timeouts. An ordinary fence, or the election after a leader's death, takes less.
const MIN_OUTAGE_FACTOR: u32 = 4;
/// A backoff is shorter than its outage, and the grace period is at most this many failure timeouts.
const MAX_GRACE_FACTOR: u32 = 8;

#[derive(Default)]
pub(super) struct GracePeriod(Option<Range<Duration>>);

impl GracePeriod {
    /// Records that a contact which was lost at `lost_at` has returned.
    pub fn record_return(&mut self, config: &JobConfig, lost_at: Duration, now: Duration) {
        let (silence, timeout) = (now - lost_at, config.failure_timeout);
        if silence < MIN_OUTAGE_FACTOR * timeout {
            return;
        }
        let end = now + silence.min(MAX_GRACE_FACTOR * timeout);
        match self.0.as_mut().filter(|period| now < period.end) {
            Some(period) if lost_at <= period.start => period.end = period.end.max(end),
            // A flapping node must not prolong it for ever.
            Some(_) => {}
            None => self.0 = Some(now..end),
        }
    }

    /// Returns whether a contact that was lost at `lost_at` still has time to return.
    pub fn is_pending(&self, lost_at: Duration, now: Duration) -> bool {
        self.0.as_ref().is_some_and(|period| lost_at <= period.start && now < period.end)
    }
}
