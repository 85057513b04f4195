//! Decides between spinning and sleeping from how contended the core is.
//!
//! A spinning rank yields regularly. If the yield runs another thread briefly, the rank yields after
//! every poll: it stays runnable, so the kernel moves it to a free core if one exists. If the yield
//! takes long, the core is busy computing; the rank then sleeps at once in its next waits, for
//! exponentially more of them. See journal/communicator.md.

use std::time::{Duration, Instant};

/// The time of uninterrupted polling between two yields.
const SLICE_DURATION: Duration = Duration::from_micros(10);
/// The longest spin. A wakeup takes tens of microseconds, which is small against this.
const SPIN_TIMEOUT: Duration = Duration::from_millis(1);
/// A yield that takes longer than this has run another thread.
const CONTENDED_YIELD_DURATION: Duration = Duration::from_micros(8);
const MAX_SKIPPED_SPIN_COUNT: u32 = 1024;
/// Polls between two readings of the clock.
const POLLS_PER_CLOCK_READING: u32 = 16;

pub(crate) enum IdleAction {
    PollAwaitedPeers,
    PollAllPeers,
    Sleep,
}

#[derive(Default)]
pub(crate) struct SpinPolicy {
    /// The number of coming idle periods that sleep without spinning.
    skipped_spin_count: u32,
    /// The value of `skipped_spin_count` after the next yield that exceeds `SPIN_TIMEOUT`.
    backoff_count: u32,
    /// Whether the last yield ran another thread.
    is_core_shared: bool,
}

/// A sequence of polls without progress.
#[derive(Default)]
pub(crate) struct IdlePeriod {
    poll_count: u32,
    /// The start of the period and of its current slice.
    start_times: Option<(Instant, Instant)>,
}

impl SpinPolicy {
    pub fn choose_action(&mut self, period: &mut IdlePeriod) -> IdleAction {
        if self.skipped_spin_count > 0 {
            self.skipped_spin_count -= 1;
            return IdleAction::Sleep;
        }
        period.poll_count += 1;
        if !self.is_core_shared && !period.poll_count.is_multiple_of(POLLS_PER_CLOCK_READING) {
            return IdleAction::PollAwaitedPeers;
        }
        let now = Instant::now();
        let (period_start, slice_start) = period.start_times.get_or_insert((now, now));
        if now - *period_start > SPIN_TIMEOUT {
            return IdleAction::Sleep;
        }
        if !self.is_core_shared && now - *slice_start < SLICE_DURATION {
            return IdleAction::PollAwaitedPeers;
        }
        std::thread::yield_now();
        *slice_start = Instant::now();
        self.is_core_shared = *slice_start - now > CONTENDED_YIELD_DURATION;
        if *slice_start - now > SPIN_TIMEOUT {
            self.skipped_spin_count = self.backoff_count;
            self.backoff_count = (self.backoff_count * 2 + 1).min(MAX_SKIPPED_SPIN_COUNT);
        } else {
            self.backoff_count /= 2;
        }
        IdleAction::PollAllPeers
    }
}
