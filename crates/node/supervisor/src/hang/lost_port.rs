//! Rolls back ranks that stay without progress after the return of a lost port.
//!
//! MPI can lose a message in such an outage without an error. Ranks that then poll for it look like ranks
//! that work, so no other detector reports them. A saved epoch proves that no message is missing.

use std::time::Duration;

use crate::generation::Worker;
use crate::rank::Stage;

/// The ranks may pause for this many times their longest pause so far.
const PAUSE_FACTOR: u32 = 4;

#[derive(Default)]
pub(super) struct LostPortMonitor {
    /// The time without progress since the port's return, until an epoch is saved.
    suspect_time: Option<Duration>,
    activity_count: u64,
    pause: Duration,
    longest_pause: Duration,
    /// A step that is only long must not be rolled back again, however often the port fails.
    has_rolled_back: bool,
}

impl LostPortMonitor {
    pub fn create_successor(&self) -> Self {
        let Self { longest_pause, has_rolled_back, .. } = *self;
        Self { longest_pause, has_rolled_back, ..Self::default() }
    }

    pub fn record_commit(&mut self) {
        (self.suspect_time, self.has_rolled_back) = (None, false);
    }

    fn record_return(&mut self) {
        self.suspect_time = (!self.has_rolled_back).then_some(Duration::ZERO);
    }

    /// Returns whether a rollback is due. `may_wait` is false if a rank is known to compute.
    fn record_tick(
        &mut self,
        activity_count: u64,
        may_wait: bool,
        elapsed: Duration,
        timeout: Duration,
    ) -> bool {
        let has_progressed =
            std::mem::replace(&mut self.activity_count, activity_count) != activity_count;
        if has_progressed {
            self.longest_pause = self.longest_pause.max(std::mem::take(&mut self.pause));
        } else {
            self.pause += elapsed;
        }
        let Some(time) = &mut self.suspect_time else { return false };
        *time = if may_wait && !has_progressed { *time + elapsed } else { Duration::ZERO };
        let timeout = timeout.max(PAUSE_FACTOR * self.longest_pause);
        let is_due = self.suspect_time.take_if(|time| *time >= timeout).is_some();
        self.has_rolled_back |= is_due;
        is_due
    }
}

impl Worker {
    pub(crate) fn record_port_return(&mut self) {
        self.hang.lost_port.record_return();
    }

    pub(super) fn observe_lost_port(&mut self, elapsed: Duration) {
        if !self.has_reported_computing || self.is_any_rank_held() {
            return;
        }
        let controls = self.list_controls();
        let activity_count = controls.map(|it| it.get_work_count() + it.get_progress_count()).sum();
        // With regions, the agent does not see the polls.
        let may_wait = self.plan.workers.len() > 1
            && self.ranks.iter().enumerate().all(|(index, rank)| {
                rank.stage == Stage::Computing
                    && !self.is_held_by_epoch(index)
                    && (!rank.uses_images || rank.activity.has_waited_in_mpi)
            });
        let timeout = self.get_hang_timeout();
        if self.hang.lost_port.record_tick(activity_count, may_wait, elapsed, timeout) {
            self.report_interruption("has made no progress since an outage of a network port");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_secs(1);

    /// Returns after how many ticks without progress a rollback is due, up to 100.
    fn count_ticks(monitor: &mut LostPortMonitor) -> Option<u32> {
        (1..=100).find(|_| monitor.record_tick(monitor.activity_count, true, TICK, 10 * TICK))
    }

    #[test]
    fn each_rollback_needs_a_returned_port_and_a_saved_epoch_since_the_last_one() {
        let mut monitor = LostPortMonitor::default();
        assert_eq!(count_ticks(&mut monitor), None);
        monitor.record_return();
        assert_eq!(count_ticks(&mut monitor), Some(10));
        let mut monitor = monitor.create_successor();
        monitor.record_return();
        assert_eq!(count_ticks(&mut monitor), None);
        monitor.record_commit();
        monitor.record_return();
        assert_eq!(count_ticks(&mut monitor), Some(10));
    }

    #[test]
    fn long_steps_extend_the_timeout() {
        let mut monitor = LostPortMonitor::default();
        monitor.record_tick(0, true, 8 * TICK, 10 * TICK);
        monitor.record_tick(1, true, TICK, 10 * TICK);
        monitor.record_return();
        assert_eq!(count_ticks(&mut monitor), Some(32));
    }
}
