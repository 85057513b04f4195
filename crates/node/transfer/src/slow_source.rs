//! Finds the source that holds back a rebuild, so that the rebuild can start again without it.
//!
//! A transfer is one pipeline, and soon runs at its slowest source's rate everywhere. That source
//! is the one whose bytes lag behind, because the others have sent their whole window ahead.
//! See journal/slow-sources.md.

use std::time::Duration;

use crate::traffic_meter::Traffic;

/// The shortest time over which a source's rate is measured.
const MIN_SPAN_TIME: Duration = Duration::from_millis(100);
/// A source must be the last for this time.
const MIN_LAG_TIME: Duration = Duration::from_millis(200);
/// And for this fraction of the time of a new attempt, which outlasts retransmissions.
const MIN_OBSERVED_FRACTION: f64 = 0.04;
/// And for this time if it has been fast in this transfer. Repeated packet losses stall a source for less.
const MIN_SLOWDOWN_TIME: Duration = Duration::from_secs(2);
/// Its rate must be below this fraction of what the median source has shown.
const MAX_RATE_FRACTION: f64 = 0.5;
/// A source that reaches this fraction again has only been stalled, although it stays the last.
const RECOVERED_RATE_FRACTION: f64 = 0.8;
/// A new attempt takes this factor of the time that the median source needs, plus `RESTART_TIME`.
const RESTART_FACTOR: f64 = 1.2;
const RESTART_TIME: Duration = Duration::from_millis(200);

#[derive(Default)]
struct Source {
    planned_bytes: u64,
    latest: Traffic,
    span_start: Traffic,
    /// The rate of the last complete span.
    recent_rate: f64,
    /// The highest rate in any span of this transfer.
    peak_rate: f64,
    proven_rate: f64,
}

impl Source {
    fn get_progress(&self) -> f64 {
        (self.latest.delivered_bytes as f64 / self.planned_bytes as f64).min(1.0)
    }
}

pub struct SlowSourceDetector {
    sources: Vec<Source>,
    /// The order of the turns alone can put a source this far behind.
    min_lag_bytes: u64,
    /// The position of the last source, and its traffic when it became the last.
    laggard: Option<(usize, Traffic)>,
}

fn compute_rate(first: Traffic, last: Traffic) -> f64 {
    let bytes = last.delivered_bytes.saturating_sub(first.delivered_bytes);
    bytes as f64 / (last.end_time - first.time).as_secs_f64()
}

fn find_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    let index = values.len() / 2;
    *values.select_nth_unstable_by(index, f64::total_cmp).1
}

impl SlowSourceDetector {
    /// `planned_bytes` has the bytes that each source sends.
    pub fn new(planned_bytes: impl Iterator<Item = u64>, min_lag_bytes: u64) -> Self {
        let create_source = |planned_bytes| Source { planned_bytes, ..Source::default() };
        Self { sources: planned_bytes.map(create_source).collect(), min_lag_bytes, laggard: None }
    }

    /// `proven_rate` is what the source's stripe has reached in its last save.
    pub fn record_traffic(&mut self, position: usize, traffic: Traffic, proven_rate: f64) {
        let source = &mut self.sources[position];
        source.proven_rate = proven_rate;
        if source.latest.delivered_bytes == 0 {
            source.span_start = traffic;
        } else if traffic.time >= source.span_start.time + MIN_SPAN_TIME {
            let span_start = std::mem::replace(&mut source.span_start, traffic);
            source.recent_rate = compute_rate(span_start, traffic);
            source.peak_rate = source.peak_rate.max(source.recent_rate);
        }
        source.latest = traffic;
    }

    /// Returns the position of a source without which a new attempt would end sooner.
    pub fn find_slow_source(&mut self) -> Option<usize> {
        let senders = self.sources.iter().enumerate().filter(|(_, it)| it.planned_bytes > 0);
        let (position, last) = (senders.clone())
            .min_by(|left, right| left.1.get_progress().total_cmp(&right.1.get_progress()))?;
        let median_progress = find_median(senders.clone().map(|(_, it)| it.get_progress()));
        let lag_bytes = (median_progress - last.get_progress()) * last.planned_bytes as f64;
        let peer_rate =
            find_median(senders.clone().map(|(_, it)| it.peak_rate.max(it.proven_rate)));
        let is_lagging = last.recent_rate < RECOVERED_RATE_FRACTION * peer_rate
            && lag_bytes >= self.min_lag_bytes as f64
            && last.latest.delivered_bytes > 0;
        self.laggard.take_if(|(previous, _)| *previous != position || !is_lagging);
        let (_, first) =
            *is_lagging.then(|| self.laggard.get_or_insert((position, last.latest)))?;
        if last.latest.time < first.time + MIN_LAG_TIME {
            return None;
        }
        let rate = compute_rate(first, last.latest);
        // The source that replaces it is a parity shard, which is as long as the longest.
        let max_bytes = senders.map(|(_, it)| it.planned_bytes).max()? as f64;
        let remaining_seconds = (1.0 - last.get_progress()) * last.planned_bytes as f64 / rate;
        let restart_seconds = RESTART_FACTOR * max_bytes / peer_rate + RESTART_TIME.as_secs_f64();
        // A short pause looks like a slow link, so a later restart, which loses more, needs more time.
        let observed_seconds = (last.latest.time - first.time).as_secs_f64();
        let lost_seconds = last.get_progress().max(MIN_OBSERVED_FRACTION) * restart_seconds;
        let was_fast = last.peak_rate >= MAX_RATE_FRACTION * peer_rate;
        (rate < MAX_RATE_FRACTION * peer_rate
            && (!was_fast || observed_seconds >= MIN_SLOWDOWN_TIME.as_secs_f64())
            && restart_seconds < remaining_seconds
            && observed_seconds >= lost_seconds)
            .then_some(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: f64 = 100e6;
    const WINDOW_BYTES: f64 = 16e6;

    /// Runs a pipeline of 8 sources, of which the one at position 5 has the rate that `get_rate`
    /// returns for a time. Returns the detected position and the seconds until then.
    fn run_rebuild(
        planned_bytes: f64,
        proven_rate: f64,
        get_rate: impl Fn(f64) -> f64,
    ) -> Option<(usize, f64)> {
        let mut detector = SlowSourceDetector::new([planned_bytes as u64; 8].into_iter(), 2 << 20);
        let (mut bytes, mut time) = ([0.0_f64; 8], Duration::ZERO);
        while bytes.iter().any(|&bytes| bytes < planned_bytes) {
            time += Duration::from_millis(10);
            let limit =
                planned_bytes.min(bytes.into_iter().fold(f64::MAX, f64::min) + WINDOW_BYTES);
            for (position, bytes) in bytes.iter_mut().enumerate() {
                let rate = if position == 5 { get_rate(time.as_secs_f64()) } else { RATE };
                *bytes = limit.min(*bytes + rate * 0.01);
                let traffic = Traffic {
                    time,
                    end_time: time,
                    delivered_bytes: *bytes as u64,
                    arrived_bytes: 0,
                };
                detector.record_traffic(position, traffic, proven_rate);
            }
            if let Some(position) = detector.find_slow_source() {
                return Some((position, time.as_secs_f64()));
            }
        }
        None
    }

    #[test]
    fn finds_a_source_at_a_third_of_the_rate_early() {
        for proven_rate in [0.0, RATE] {
            let (position, seconds) = run_rebuild(4e9, proven_rate, |_| RATE / 3.0).unwrap();
            assert!(position == 5 && seconds < 2.5, "position {position} after {seconds} s");
        }
    }

    #[test]
    fn keeps_a_source_if_a_new_attempt_would_not_end_sooner() {
        assert_eq!(run_rebuild(4e9, RATE, |_| RATE), None);
        assert_eq!(run_rebuild(4e9, RATE, |_| 0.7 * RATE), None);
        assert_eq!(run_rebuild(10e6, RATE, |_| RATE / 3.0), None, "a short rebuild");
        let slow_end = |seconds| if seconds < 30.0 { RATE } else { RATE / 3.0 };
        assert_eq!(run_rebuild(4e9, RATE, slow_end), None);
        let losses = |seconds| if (0.3..1.5).contains(&seconds) { 0.0 } else { RATE };
        assert_eq!(run_rebuild(700e6, RATE, losses), None);
        let pause = |seconds| if (20.0..25.0).contains(&seconds) { 0.0 } else { RATE };
        assert_eq!(run_rebuild(4e9, RATE, pause), None);
    }
}
