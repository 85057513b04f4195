//! Chooses the duration over which a background encoding spreads its traffic.
//!
//! An encoding that outruns the link keeps its queue full, and the program's messages wait in it.
//! The rate of the path is unknown, so the first encodings measure it. The later ones are paced to
//! take slightly longer than the fastest of those, which leaves the queues empty.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The duration of a steady encoding, relative to the fastest one.
pub const STEADY_FACTOR: f64 = 1.05;
/// The same for a probe. Packet loss can make an unpaced encoding slower than a paced one.
const PROBE_FACTOR: f64 = 0.8;
/// A probe that takes at most this fraction of the fastest encoding is followed by another one.
const IMPROVEMENT_FACTOR: f64 = 0.95;
/// Two steady encodings in a row beyond this factor show that the path has become slower.
const OVERRUN_FACTOR: f64 = 1.25;
/// Late slices and the end of the pipeline make a paced encoding take longer than requested. Steady
/// requests are shortened by that lag, up to this fraction of the fastest encoding.
const MAX_LAG_FACTOR: f64 = 0.1;
/// The steady encodings between two probes, which find out whether the path has become faster.
const STEADY_COUNT: u32 = 32;
/// Durations are scaled with the bytes sent up to this factor, and measured again beyond it.
const MAX_SIZE_FACTOR: f64 = 2.0;
/// Round trips and scheduling determine a shorter duration, which says little about the rate.
const MIN_PACED_DURATION: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodingPacer {
    phase: Phase,
    /// The duration of the fastest encoding, scaled to `sent_bytes`.
    fastest: Duration,
    sent_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    #[default]
    Unmeasured,
    /// The first measurement can include first touches of memory, so a second one follows.
    Unpaced,
    Probing,
    Steady {
        remaining_count: u32,
        has_overrun: bool,
        /// The least lag so far, because a larger one can be the effect of a full link.
        lag: Option<Duration>,
    },
}

impl EncodingPacer {
    /// Returns the duration of the next background encoding, or `None` if it is not paced.
    pub fn get_paced_duration(&self) -> Option<Duration> {
        let duration = match self.phase {
            Phase::Unmeasured | Phase::Unpaced => return None,
            Phase::Probing => self.fastest.mul_f64(PROBE_FACTOR),
            Phase::Steady { lag, .. } => {
                let max_lag = self.fastest.mul_f64(MAX_LAG_FACTOR);
                self.fastest.mul_f64(STEADY_FACTOR) - lag.unwrap_or_default().min(max_lag)
            }
        };
        (self.fastest >= MIN_PACED_DURATION).then_some(duration)
    }

    /// Records a background encoding that was paced as `get_paced_duration` returned.
    pub fn record_encoding(&mut self, duration: Duration, max_sent_bytes: u64) {
        let new_lag = duration.saturating_sub(self.get_paced_duration().unwrap_or(duration));
        let size_factor = max_sent_bytes as f64 / self.sent_bytes as f64;
        self.sent_bytes = max_sent_bytes;
        match (1.0 / MAX_SIZE_FACTOR..=MAX_SIZE_FACTOR).contains(&size_factor) {
            true => self.fastest = self.fastest.mul_f64(size_factor),
            false => self.phase = Phase::Unmeasured,
        }
        let is_improvement = duration <= self.fastest.mul_f64(IMPROVEMENT_FACTOR);
        let is_overrun = duration > self.fastest.mul_f64(OVERRUN_FACTOR);
        (self.phase, self.fastest) = match self.phase {
            Phase::Unmeasured => (Phase::Unpaced, duration),
            Phase::Steady { has_overrun: true, .. } if is_overrun => (Phase::Unpaced, duration),
            Phase::Unpaced => (Phase::Probing, self.fastest.min(duration)),
            Phase::Probing if is_improvement => (Phase::Probing, duration),
            Phase::Probing => {
                let steady =
                    Phase::Steady { remaining_count: STEADY_COUNT, has_overrun: false, lag: None };
                (steady, self.fastest.min(duration))
            }
            Phase::Steady { remaining_count: 1, .. } => (Phase::Probing, self.fastest),
            Phase::Steady { remaining_count, lag, .. } => {
                let lag = if is_overrun { lag } else { Some(new_lag.min(lag.unwrap_or(new_lag))) };
                let remaining_count = remaining_count - 1;
                (Phase::Steady { remaining_count, has_overrun: is_overrun, lag }, self.fastest)
            }
        };
    }

    /// Returns whether the search for the path's rate has ended.
    pub fn is_steady(&self) -> bool {
        matches!(self.phase, Phase::Steady { .. })
    }
}
