//! Bounds the time for which a rank that runs commands waits in forced cuts.
//!
//! Such ranks can serve a cut only between two commands, so one often waits in vain for another.

use std::time::Duration;

/// The budget grows by this part of the run time.
const TIME_DIVISOR: u32 = 50;
const INITIAL_BUDGET: Duration = Duration::from_millis(300);
const MAX_BUDGET: Duration = Duration::from_secs(1);
/// A shorter wait rarely suffices for a negotiation.
const MIN_WAIT: Duration = Duration::from_millis(50);

pub(crate) struct WaitBudget {
    remaining: Duration,
    updated_at: Duration,
}

impl WaitBudget {
    pub fn new(now: Duration) -> Self {
        Self { remaining: INITIAL_BUDGET, updated_at: now }
    }

    /// Returns for how long the rank may wait from `now` on.
    pub fn compute_timeout(&mut self, now: Duration) -> Duration {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.remaining = MAX_BUDGET.min(self.remaining + elapsed / TIME_DIVISOR);
        if self.remaining < MIN_WAIT { Duration::ZERO } else { self.remaining }
    }

    pub fn record_wait(&mut self, duration: Duration) {
        self.remaining = self.remaining.saturating_sub(duration);
    }
}
