//! Chooses the rate of a background encoding, so that the program's packets find empty queues.
//!
//! The rate grows while the sources use it. A queue that stands between a source and the monitor
//! proves that one of their links is full, so the most that those links carry meanwhile is that
//! link's rate. The stripe then sends at a fraction of it, and searches again after a while. See
//! journal/pacing.md.
//!
//! The rate is that of the busiest link. The others carry less, in proportion to their bytes.

use std::time::Duration;

use respare_types::transfer::BACKGROUND_LINK_FRACTION;
use serde::{Deserialize, Serialize};

use crate::plan::LinkBytes;
use crate::traffic_meter::Traffic;

const INITIAL_RATE: f64 = 8e6;
/// The rate grows at most once in this time, in which every source has answered at the new rate.
const STEP_TIME: Duration = Duration::from_millis(20);
const GROWTH_FACTOR: f64 = 1.5;
/// Near a known link rate, smaller steps keep the queue short.
const SLOW_GROWTH_FACTOR: f64 = 1.25;
/// A search that passes the known link rate by this factor forgets it.
const OBSOLETE_FACTOR: f64 = 2.0;
/// The rate grows only if the sources have written this fraction of it.
const MIN_USED_FRACTION: f64 = 0.6;
/// A queue stands once it has delayed every probe for this time. The program's bursts are shorter.
const STANDING_TIME: Duration = Duration::from_millis(100);
/// The same for lowering a known link rate, which a stalled sender could otherwise do.
const DECREASE_TIME: Duration = Duration::from_millis(400);
/// The same for confirming it, which needs no measurement.
const CONFIRMATION_TIME: Duration = Duration::from_millis(30);
/// If a link carries this fraction of its share of the rate, its queue is the program's own.
const MAX_CARRIED_FRACTION: f64 = 0.75;
/// A measurement within this factor confirms the known link rate.
const TOLERANCE_FACTOR: f64 = 1.3;
/// Acknowledgements are a coarse measure, so they count only on a link that sends this much more
/// than it receives.
const MIN_SENDING_FACTOR: f64 = 1.5;
/// Beyond this progress, lanes that have ended make a link look slower.
const MAX_MEASURED_PROGRESS: f64 = 0.9;
/// One measurement lowers the link rate at most by this factor.
const MAX_DECREASE_FACTOR: f64 = 0.33;
/// The encoding time between two searches. It doubles while they find the same link rate.
const MIN_HOLD_TIME: Duration = Duration::from_secs(5);
const MAX_HOLD_TIME: Duration = Duration::from_secs(80);

/// What a stripe knows about its links. Every participant keeps it for the next transfer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RateEstimate {
    pub rate: f64,
    /// `None` while no link has been full.
    pub link_rate: Option<f64>,
    hold_time: Duration,
    remaining_hold_time: Duration,
}

impl RateEstimate {
    /// Returns a rate that the stripe's links have carried.
    pub fn get_proven_rate(&self) -> f64 {
        let has_grown = self.rate > INITIAL_RATE;
        let used_rate = if has_grown { self.rate / GROWTH_FACTOR * MIN_USED_FRACTION } else { 0.0 };
        self.link_rate.unwrap_or(used_rate)
    }
}

impl Default for RateEstimate {
    fn default() -> Self {
        let (hold_time, remaining_hold_time) = (MIN_HOLD_TIME, Duration::ZERO);
        Self { rate: INITIAL_RATE, link_rate: None, hold_time, remaining_hold_time }
    }
}

/// The result of one probe of one source.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub is_delayed: bool,
    pub written_bytes: u64,
    /// Present if the probe has asked for it.
    pub traffic: Option<Traffic>,
}

struct Link {
    planned_bytes: LinkBytes,
    /// The first and the last traffic of the time in which every probe was delayed.
    delayed_span: Option<[Traffic; 2]>,
}

impl Link {
    /// `None` ends the span.
    fn extend_span(&mut self, traffic: Option<Traffic>) {
        let first = self.delayed_span.map(|[first, _]| first);
        self.delayed_span = traffic.map(|last| [first.unwrap_or(last), last]);
    }

    fn has_span(&self, min_time: Duration) -> bool {
        self.delayed_span.is_some_and(|[first, last]| last.time >= first.time + min_time)
    }

    /// Returns the rate of the span in one direction, and the planned bytes of that direction.
    fn measure_rate(&self) -> Option<(f64, u64)> {
        let [first, last] = self.delayed_span.filter(|_| self.has_span(STANDING_TIME * 3 / 4))?;
        let LinkBytes { sent, received } = self.planned_bytes;
        let (bytes, planned_bytes) = match sent as f64 > MIN_SENDING_FACTOR * received as f64 {
            true => (last.delivered_bytes.saturating_sub(first.delivered_bytes), sent),
            false => (last.arrived_bytes.saturating_sub(first.arrived_bytes), received),
        };
        (bytes > 0)
            .then(|| (bytes as f64 / (last.end_time - first.time).as_secs_f64(), planned_bytes))
    }
}

pub struct RateController {
    estimate: RateEstimate,
    /// Each with its latest sample.
    sources: Vec<(Link, Sample)>,
    monitor: Link,
    max_link_bytes: f64,
    /// The time and the written bytes of all sources at the last step.
    last_step: (Duration, u64),
    last_change_time: Duration,
    /// Whether a queue has already stood at the previous rate, so that it confirms nothing.
    was_queued: bool,
}

impl RateController {
    pub fn new(estimate: RateEstimate, sources: &[LinkBytes], monitor: LinkBytes) -> Self {
        let create_link = |planned_bytes| Link { planned_bytes, delayed_span: None };
        let link_bytes = sources.iter().chain([&monitor]).map(LinkBytes::get_maximum);
        Self {
            estimate,
            sources: sources.iter().map(|&bytes| (create_link(bytes), Sample::default())).collect(),
            monitor: create_link(monitor),
            max_link_bytes: link_bytes.fold(1, u64::max) as f64,
            last_step: (Duration::ZERO, 0),
            last_change_time: Duration::ZERO,
            was_queued: false,
        }
    }

    pub fn get_estimate(&self) -> RateEstimate {
        self.estimate
    }

    /// Returns whether the next sample of the source at `position` should have its traffic.
    pub fn needs_traffic(&self, position: usize) -> bool {
        self.sources[position].1.is_delayed
    }

    pub fn record_sample(&mut self, position: usize, sample: Sample) {
        let (link, latest) = &mut self.sources[position];
        link.extend_span(sample.traffic.filter(|_| sample.is_delayed));
        *latest = sample;
    }

    /// `now` counts from the start of the transfer.
    pub fn adjust_rate(&mut self, now: Duration, measure_monitor: impl FnOnce() -> Traffic) {
        if now < self.last_step.0 + STEP_TIME {
            return;
        }
        let written_bytes = self.sources.iter().map(|(_, latest)| latest.written_bytes).sum();
        let (last_time, last_bytes) = std::mem::replace(&mut self.last_step, (now, written_bytes));
        let elapsed = now - last_time;
        self.estimate.remaining_hold_time =
            self.estimate.remaining_hold_time.saturating_sub(elapsed);
        // The monitor's queue delays the probes of all sources.
        let delayed_count = self.sources.iter().filter(|(_, latest)| latest.is_delayed).count();
        self.monitor.extend_span((2 * delayed_count > self.sources.len()).then(measure_monitor));
        let planned_bytes = self.sources.iter().map(|(link, _)| link.planned_bytes.sent).sum();
        let is_ending = written_bytes as f64 > MAX_MEASURED_PROGRESS * planned_bytes as f64;
        let is_trusted =
            |&rate: &f64| !is_ending || self.estimate.link_rate.is_none_or(|known| rate >= known);
        if let Some(link_rate) = self.measure_link_rate().filter(is_trusted) {
            return self.record_link_rate(link_rate, now);
        }

        let permitted_bytes = self.compute_share(planned_bytes) * elapsed.as_secs_f64();
        let is_used =
            written_bytes.saturating_sub(last_bytes) as f64 > MIN_USED_FRACTION * permitted_bytes;
        // The program's own traffic can delay some probe at any time, so this pause is bounded.
        let measuring_time = self.estimate.link_rate.map_or(STANDING_TIME, |_| DECREASE_TIME);
        let is_queued = self.sources.iter().any(|(_, latest)| latest.is_delayed)
            && now >= self.last_change_time + STANDING_TIME;
        let is_measuring = (self.monitor.delayed_span.is_some()
            || self.has_standing_queue(Duration::ZERO))
            && now < self.last_change_time + STANDING_TIME + measuring_time;
        let RateEstimate { rate, link_rate, remaining_hold_time, .. } = &mut self.estimate;
        if remaining_hold_time.is_zero() && is_used && !is_measuring {
            link_rate.take_if(|link_rate| *rate > OBSOLETE_FACTOR * *link_rate);
            *rate *= if link_rate.is_some() { SLOW_GROWTH_FACTOR } else { GROWTH_FACTOR };
            self.last_change_time = now;
            self.was_queued = is_queued;
            self.end_spans();
        } else if self.has_standing_queue(DECREASE_TIME) {
            // Only a search can tell the program's queue from a link that is just below the rate.
            self.estimate.remaining_hold_time =
                MIN_HOLD_TIME.min(self.estimate.remaining_hold_time);
            self.end_spans();
        }
    }

    /// Returns the rate at which `planned_bytes` are due.
    fn compute_share(&self, planned_bytes: u64) -> f64 {
        self.estimate.rate * planned_bytes as f64 / self.max_link_bytes
    }

    fn has_standing_queue(&self, min_time: Duration) -> bool {
        self.sources.iter().any(|(link, _)| link.has_span(min_time))
    }

    fn end_spans(&mut self) {
        let links = self.sources.iter_mut().map(|(link, _)| link);
        links.chain([&mut self.monitor]).for_each(|link| link.extend_span(None));
    }

    /// Returns the link rate, if a standing queue has shown a new one or has confirmed the known one.
    fn measure_link_rate(&self) -> Option<f64> {
        let RateEstimate { rate, link_rate, .. } = self.estimate;
        let is_near = |rate: f64, known: f64| rate.max(known) < TOLERANCE_FACTOR * rate.min(known);
        if link_rate.is_some_and(|known| is_near(rate, known))
            && !self.was_queued
            && self.has_standing_queue(CONFIRMATION_TIME)
        {
            return link_rate;
        }
        let (rate, planned_bytes) =
            self.measure_full_link().filter(|_| self.has_standing_queue(STANDING_TIME))?;
        if rate >= MAX_CARRIED_FRACTION * self.compute_share(planned_bytes) {
            return None;
        }
        match link_rate {
            Some(known) if is_near(rate, known) => link_rate,
            Some(known) if rate < known => (self.has_standing_queue(DECREASE_TIME))
                .then_some(rate.max(MAX_DECREASE_FACTOR * known)),
            _ => Some(rate),
        }
    }

    /// Returns `Link::measure_rate` of a link that is probably full. The highest ones can be too high,
    /// because a retransmission makes all later bytes arrive at once.
    fn measure_full_link(&self) -> Option<(f64, u64)> {
        let compare = |left: &(f64, u64), right: &(f64, u64)| left.0.total_cmp(&right.0);
        let mut rates =
            Vec::from_iter(self.sources.iter().filter_map(|(link, _)| link.measure_rate()));
        rates.sort_by(compare);
        let upper_quartile = rates.get(rates.len() * 3 / 4).copied();
        upper_quartile.into_iter().chain(self.monitor.measure_rate()).max_by(compare)
    }

    fn record_link_rate(&mut self, link_rate: f64, now: Duration) {
        let estimate = &mut self.estimate;
        estimate.hold_time = match estimate.link_rate == Some(link_rate) {
            true => MAX_HOLD_TIME.min(2 * estimate.hold_time),
            false => MIN_HOLD_TIME,
        };
        estimate.remaining_hold_time = estimate.hold_time;
        (estimate.link_rate, estimate.rate) =
            (Some(link_rate), BACKGROUND_LINK_FRACTION * link_rate);
        tracing::debug!(?now, link_rate, "a link is full");
        self.end_spans();
        self.last_change_time = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(10);
    const SOURCE_COUNT: usize = 4;

    /// A stripe of equal links, each with one queue.
    struct Model {
        controller: RateController,
        now: Duration,
        written_bytes: f64,
        arrived_bytes: f64,
        /// What the lanes' CPUs can write per second.
        max_rate: f64,
        /// The program's own traffic delays every probe.
        is_always_delayed: bool,
    }

    impl Model {
        fn new(estimate: RateEstimate) -> Self {
            let bytes = LinkBytes { sent: 1 << 40, received: 1 << 40 };
            Self {
                controller: RateController::new(estimate, &[bytes; SOURCE_COUNT], bytes),
                now: Duration::ZERO,
                written_bytes: 0.0,
                arrived_bytes: 0.0,
                max_rate: 10e9,
                is_always_delayed: false,
            }
        }

        /// Returns the mean rate, and the seconds in which a queue has stood.
        fn run_for(&mut self, seconds: u32, link_rate: f64) -> (f64, f64) {
            let (start_bytes, mut queued_time) = (self.arrived_bytes, Duration::ZERO);
            for _ in 0..seconds * 100 {
                self.now += TICK;
                let rate = self.controller.get_estimate().rate.min(self.max_rate);
                let max_backlog_bytes = link_rate / 2.0;
                self.written_bytes += rate * TICK.as_secs_f64();
                self.written_bytes = self.written_bytes.min(self.arrived_bytes + max_backlog_bytes);
                self.arrived_bytes += link_rate * TICK.as_secs_f64();
                let is_queued = self.arrived_bytes < self.written_bytes;
                self.arrived_bytes = self.arrived_bytes.min(self.written_bytes);
                queued_time += TICK * u32::from(is_queued);
                let bytes = self.arrived_bytes as u64;
                let traffic = Traffic {
                    time: self.now,
                    end_time: self.now,
                    delivered_bytes: bytes,
                    arrived_bytes: bytes,
                };
                for position in 0..SOURCE_COUNT {
                    let sample = Sample {
                        is_delayed: is_queued || self.is_always_delayed,
                        written_bytes: self.written_bytes as u64,
                        traffic: self.controller.needs_traffic(position).then_some(traffic),
                    };
                    self.controller.record_sample(position, sample);
                }
                self.controller.adjust_rate(self.now, || traffic);
            }
            ((self.arrived_bytes - start_bytes) / f64::from(seconds), queued_time.as_secs_f64())
        }

        #[track_caller]
        fn assert_half_rate(&mut self, seconds: u32, link_rate: f64, max_queued_seconds: f64) {
            let (rate, queued_seconds) = self.run_for(seconds, link_rate);
            assert!((0.45..0.6).contains(&(rate / link_rate)), "rate {rate} of {link_rate}");
            assert!(queued_seconds <= max_queued_seconds, "queued for {queued_seconds} s");
        }
    }

    #[test]
    fn the_first_encoding_takes_half_of_any_link_and_later_ones_seldom_queue() {
        for link_rate in [4e6, 20e6, 158e6, 1.25e9, 3.1e9] {
            let mut model = Model::new(RateEstimate::default());
            model.assert_half_rate(5, link_rate, 0.7);
            Model::new(model.controller.get_estimate()).assert_half_rate(300, link_rate, 2.0);
        }
    }

    #[test]
    fn a_link_that_is_faster_than_the_lanes_limits_nothing() {
        let mut model = Model::new(RateEstimate::default());
        model.run_for(1, 12.5e9);
        assert_eq!(model.run_for(100, 12.5e9), (model.max_rate, 0.0));
        assert!(model.controller.get_estimate().rate < 4.0 * model.max_rate);
    }

    #[test]
    fn follows_a_link_that_changes() {
        let mut model = Model::new(RateEstimate::default());
        model.run_for(10, 1e9);
        model.run_for(10, 50e6);
        model.assert_half_rate(10, 50e6, 0.5);
        model.run_for(MAX_HOLD_TIME.as_secs() as u32, 2e9);
        model.assert_half_rate(10, 2e9, 0.5);
    }

    #[test]
    fn a_queue_of_the_program_does_not_starve_the_encoding() {
        let mut model = Model { is_always_delayed: true, ..Model::new(RateEstimate::default()) };
        model.run_for(2, 158e6);
        let (rate, _) = model.run_for(100, 158e6);
        assert!(rate > 158e6 / 3.0, "rate {rate}");
    }
}
