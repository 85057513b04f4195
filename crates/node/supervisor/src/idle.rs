//! While all ranks progress, the supervisor's thread has no ticks. The agent's control thread, which wakes
//! for each heartbeat anyway, compares their counters instead. See journal/idle-agents.md.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use respare_rank_ipc::{ControlBlock, SharedControlBlock};

/// In ticks: the longest watch. It bounds the delay of what no counter shows, such as a signal for the ranks alone.
const MAX_WATCH_TICK_COUNT: u32 = 30;
/// In ticks: the most that the time between two samples counts, so that a pause of the agent does not.
const MAX_SAMPLE_TICK_COUNT: u32 = 2;

/// Returns a count that grows whenever the rank ends a step. With regions, only a checkpoint call does.
pub(crate) fn read_position(control: &ControlBlock, uses_images: bool) -> u64 {
    control.get_next_call() + if uses_images { control.get_progress_count() } else { 0 }
}

pub(crate) struct WatchedRank {
    control: Arc<SharedControlBlock>,
    uses_images: bool,
    position: u64,
}

impl WatchedRank {
    pub fn new(control: &Arc<SharedControlBlock>, uses_images: bool) -> Self {
        Self {
            control: control.clone(),
            uses_images,
            position: read_position(control, uses_images),
        }
    }

    fn take_progress(&mut self) -> bool {
        let position = read_position(&self.control, self.uses_images);
        std::mem::replace(&mut self.position, position) != position
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct WatchedTimes {
    /// Up to the last sample at which every rank had advanced.
    pub progress_time: Duration,
    /// The time after that sample, if a rank has not advanced in it.
    pub idle_time: Option<Duration>,
}

struct Watch {
    ranks: Vec<WatchedRank>,
    tick_interval: Duration,
    sampled_at: Instant,
    times: WatchedTimes,
}

impl Watch {
    fn has_ended(&self) -> bool {
        self.times.idle_time.is_some()
            || self.times.progress_time >= MAX_WATCH_TICK_COUNT * self.tick_interval
    }

    fn sample_ranks(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.sampled_at);
        // A healthy rank need not advance between two inputs of the control thread.
        if elapsed < self.tick_interval * 3 / 4 {
            return;
        }
        self.sampled_at = now;
        let elapsed = elapsed.min(MAX_SAMPLE_TICK_COUNT * self.tick_interval);
        match self.ranks.iter_mut().all(WatchedRank::take_progress) {
            true => self.times.progress_time += elapsed,
            // The rank has stopped before the previous sample. Half a tick of that time keeps a timeout from
            // expiring just after a tick.
            false => self.times.idle_time = Some(elapsed + self.tick_interval / 2),
        }
    }
}

#[derive(Default)]
pub(crate) struct ProgressWatch {
    /// Whether a thread calls `sample_ranks`. None does under `respare verify`.
    has_sampler: AtomicBool,
    watch: Mutex<Option<Watch>>,
}

impl ProgressWatch {
    /// For the supervisor's thread. Returns whether it may stop its ticks.
    pub fn begin_watch(&self, ranks: Vec<WatchedRank>, tick_interval: Duration) -> bool {
        let watch = Watch {
            ranks,
            tick_interval,
            sampled_at: Instant::now(),
            times: WatchedTimes::default(),
        };
        let has_sampler = self.has_sampler.load(Relaxed);
        *self.watch.lock().expect("no holder panics") = has_sampler.then_some(watch);
        has_sampler
    }

    /// For the supervisor's thread. Returns `None` without a watch.
    pub fn end_watch(&self) -> Option<WatchedTimes> {
        self.watch.lock().expect("no holder panics").take().map(|watch| watch.times)
    }

    /// For the control thread, which never waits for the other. Calls `on_end` once per watch, and returns
    /// whether all ranks are watched and progress.
    pub fn sample_ranks(&self, on_end: impl FnOnce()) -> bool {
        self.has_sampler.store(true, Relaxed);
        let Ok(mut guard) = self.watch.try_lock() else { return false };
        let Some(watch) = guard.as_mut() else { return false };
        let had_ended = watch.has_ended();
        if !had_ended {
            watch.sample_ranks(Instant::now());
        }
        let (has_ended, is_progressing) = (watch.has_ended(), watch.times.idle_time.is_none());
        drop(guard);
        if has_ended && !had_ended {
            on_end();
        }
        is_progressing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(250);

    #[test]
    fn watch_ends_at_the_first_heartbeat_without_progress_of_one_rank() {
        let controls = [(); 2].map(|()| Arc::new(SharedControlBlock::create().unwrap().0));
        let ranks = controls.iter().map(|control| WatchedRank::new(control, true)).collect();
        let start = Instant::now();
        let mut watch =
            Watch { ranks, tick_interval: TICK, sampled_at: start, times: WatchedTimes::default() };
        watch.sample_ranks(start + TICK / 2);
        controls.iter().for_each(|control| control.record_progress());
        watch.sample_ranks(start + 2 * TICK);
        assert!(!watch.has_ended());
        controls[0].record_progress();
        // The agent has been paused.
        watch.sample_ranks(start + 100 * TICK);
        assert!(watch.has_ended());
        assert_eq!(
            watch.times,
            WatchedTimes { progress_time: 2 * TICK, idle_time: Some(TICK * 5 / 2) }
        );
    }
}
