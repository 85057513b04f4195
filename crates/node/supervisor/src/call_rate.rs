//! Notices that a rank has slowed down. That shows no faulty node, but makes the speed probes worth their cost.

use std::sync::Weak;
use std::time::{Duration, Instant};

use respare_rank_ipc::SharedControlBlock;

/// A rank has slowed down if its rate is below this fraction of its highest since the last slowdown.
const MIN_RATE_FRACTION: f64 = 0.85;
/// A window with fewer calls cannot show such a change.
const MIN_CALL_COUNT: u64 = 20;
/// For this many windows after a slowdown, the ranks do not count as steady.
const UNSTEADY_WINDOW_COUNT: u32 = 12;

struct RankRate {
    control: Weak<SharedControlBlock>,
    /// At the start of the window.
    call_count: u64,
    calls_per_second: f64,
}

impl RankRate {
    /// Ends a window, and returns whether the rank has kept its rate in it.
    fn end_window(&mut self, duration: Duration) -> bool {
        let call_count = read_call_count(&self.control);
        let new_count =
            call_count.saturating_sub(std::mem::replace(&mut self.call_count, call_count));
        let rate = new_count as f64 / duration.as_secs_f64();
        let is_steady =
            new_count >= MIN_CALL_COUNT && rate >= MIN_RATE_FRACTION * self.calls_per_second;
        self.calls_per_second = if is_steady { rate.max(self.calls_per_second) } else { rate };
        is_steady
    }
}

fn read_call_count(control: &Weak<SharedControlBlock>) -> u64 {
    control.upgrade().map_or(0, |control| control.get_work_count())
}

#[derive(Default)]
pub(crate) struct CallRateMonitor {
    ranks: Vec<RankRate>,
    window_started_at: Option<Instant>,
    /// The windows that must pass without a slowdown.
    remaining_window_count: u32,
}

impl CallRateMonitor {
    /// Returns whether each of `controls` has kept its rate lately.
    pub fn sample_ranks(
        &mut self,
        controls: &[Weak<SharedControlBlock>],
        window: Duration,
        now: Instant,
    ) -> bool {
        let known_controls = self.ranks.iter().map(|rank| rank.control.as_ptr());
        let started_at =
            self.window_started_at.filter(|_| known_controls.eq(controls.iter().map(Weak::as_ptr)));
        match started_at.map(|time| now - time) {
            None => {
                let create_rate = |control: &Weak<_>| RankRate {
                    control: control.clone(),
                    call_count: read_call_count(control),
                    calls_per_second: 0.0,
                };
                self.ranks = controls.iter().map(create_rate).collect();
                self.window_started_at = Some(now);
                self.remaining_window_count = self.remaining_window_count.max(1);
            }
            Some(duration) if duration >= window => {
                let results = self.ranks.iter_mut().map(|rank| rank.end_window(duration));
                self.remaining_window_count = match results.filter(|is_steady| !is_steady).count() {
                    0 => self.remaining_window_count.saturating_sub(1),
                    _ => UNSTEADY_WINDOW_COUNT,
                };
                self.window_started_at = Some(now);
            }
            Some(_) => {}
        }
        self.remaining_window_count == 0 && !self.ranks.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    /// Returns the result after each window, in which the second of two ranks makes that many calls.
    fn sample_windows(call_counts: &[u64]) -> Vec<bool> {
        let controls = [(); 2].map(|()| Arc::new(SharedControlBlock::create().unwrap().0));
        let references = controls.each_ref().map(Arc::downgrade);
        let (mut monitor, start, window) =
            (CallRateMonitor::default(), Instant::now(), Duration::from_secs(6));
        assert!(!monitor.sample_ranks(&references, window, start));
        let windows = call_counts.iter().zip(1..).map(|(&call_count, number)| {
            (0..100).for_each(|_| controls[0].record_operation());
            (0..call_count).for_each(|_| controls[1].record_operation());
            monitor.sample_ranks(&references, window, start + window * number)
        });
        windows.collect()
    }

    #[test]
    fn gradual_slowdown_of_one_rank_counts_until_the_new_rate_has_lasted() {
        let results = sample_windows(&[&[100, 95, 90, 86][..], &[80; 13]].concat());
        assert_eq!(results, [&[true; 4][..], &[false; 12], &[true]].concat());
    }

    #[test]
    fn rank_with_few_calls_is_never_steady() {
        assert_eq!(sample_windows(&[19; 20]), [false; 20]);
    }
}
