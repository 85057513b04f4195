//! Remembers that a fault of this node has ended, since the same fault of other nodes may soon end too.

use std::time::Duration;

use crate::JobConfig;
use crate::coordinator::SETTLING_FACTOR;

#[derive(Default)]
pub(super) struct RecoveryTracker {
    fault_count: usize,
    /// When `fault_count` last decreased.
    recovered_at: Option<Duration>,
}

impl RecoveryTracker {
    /// Records the current `fault_count`, and returns whether it has decreased within the settling time.
    pub fn track_faults(&mut self, config: &JobConfig, fault_count: usize, now: Duration) -> bool {
        if fault_count < std::mem::replace(&mut self.fault_count, fault_count) {
            self.recovered_at = Some(now);
        }
        self.recovered_at.is_some_and(|time| now - time < SETTLING_FACTOR * config.failure_timeout)
    }
}
