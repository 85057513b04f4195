//! Tells an overloaded job from a failed node: under overload, suspects keep coming back.

use std::collections::BTreeMap;
use std::time::Duration;

use respare_types::Incarnation;

/// The false suspicions within the window that indicate overload.
const MINIMUM_RETURN_COUNT: usize = 3;
/// The length of the window, in failure timeouts.
const WINDOW_FACTOR: u32 = 3;

#[derive(Default)]
pub(super) struct OverloadMonitor {
    /// For each member that was suspected falsely, when it came back and after which silence.
    returns: BTreeMap<Incarnation, (Duration, Duration)>,
}

impl OverloadMonitor {
    pub fn record_return(&mut self, incarnation: Incarnation, now: Duration, silence: Duration) {
        self.returns.insert(incarnation, (now, silence));
    }

    /// Returns the silence that counts as a failure now: `failure_timeout`, or under overload twice
    /// the longest silence that has proved harmless.
    pub fn compute_timeout(&mut self, failure_timeout: Duration, now: Duration) -> Duration {
        self.returns.retain(|_, (time, _)| now - *time < failure_timeout * WINDOW_FACTOR);
        let is_overloaded = self.returns.len() >= MINIMUM_RETURN_COUNT;
        let silences =
            self.returns.values().filter(|_| is_overloaded).map(|&(_, silence)| silence * 2);
        silences.fold(failure_timeout, Duration::max)
    }
}
