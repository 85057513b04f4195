//! Measures for how long the ranks of one worker have done nothing that shows progress.

use std::time::Duration;

use respare_types::Rank;

use super::policy::Silence;

/// What a rank has done in one tick.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RankActivity {
    /// It waits or polls in MPI.
    Waiting,
    /// It computes or sleeps outside MPI, and has read or written `io_bytes` so far.
    Silent { io_bytes: u64 },
    /// It waits for a child process, a file system or a debugger, or has not been sampled.
    Busy,
}

struct RankTimer {
    rank: Rank,
    activity: RankActivity,
    silent_time: Duration,
}

#[derive(Default)]
pub(super) struct ActivityTimers {
    /// For how long no rank has begun a send or a collective, or ended a wait.
    pub quiet_time: Duration,
    /// The last part of `quiet_time` in which all ranks have been in MPI.
    pub idle_time: Duration,
    /// The last part of `quiet_time` in which no rank has been busy, read or written.
    pub inactive_time: Duration,
    /// The longest `quiet_time` that has ended.
    pub longest_step: Duration,
    /// Empty outside `quiet_time`.
    ranks: Vec<RankTimer>,
}

impl ActivityTimers {
    pub fn create_successor(&self) -> Self {
        Self { longest_step: self.longest_step, ..Self::default() }
    }

    pub fn record_progress(&mut self) {
        *self = Self { longest_step: self.longest_step.max(self.quiet_time), ..Self::default() };
    }

    pub fn record_quiet_tick(&mut self, elapsed: Duration, activities: &[(Rank, RankActivity)]) {
        if self.ranks.is_empty() {
            self.ranks.extend(activities.iter().map(|&(rank, activity)| RankTimer {
                rank,
                activity,
                silent_time: Duration::ZERO,
            }));
        }
        let accumulate = |time: &mut Duration, continues: bool| {
            *time = if continues { *time + elapsed } else { Duration::ZERO };
        };
        let mut is_active = false;
        for (timer, &(_, activity)) in self.ranks.iter_mut().zip(activities) {
            let [was_silent, is_silent] =
                [timer.activity, activity].map(|it| matches!(it, RankActivity::Silent { .. }));
            is_active |= activity == RankActivity::Busy
                || was_silent && is_silent && timer.activity != activity;
            timer.activity = activity;
            accumulate(&mut timer.silent_time, is_silent);
        }
        let is_idle = self.ranks.iter().all(|timer| timer.activity == RankActivity::Waiting);
        self.quiet_time += elapsed;
        accumulate(&mut self.idle_time, is_idle);
        accumulate(&mut self.inactive_time, !is_active);
    }

    /// A rank that sleeps between its polls does not count as silent.
    pub fn describe_silence(&self, duration: Duration) -> Silence {
        let is_silent = |timer: &&RankTimer| timer.silent_time > self.inactive_time / 2;
        Silence {
            duration,
            first_rank: self.ranks.iter().find(is_silent).map(|timer| timer.rank),
            silent_rank_count: self.ranks.iter().filter(is_silent).count(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::RankActivity::*;
    use super::*;

    const TICK: Duration = Duration::from_secs(1);

    /// Rank 0 waits throughout.
    fn run_ticks(activities: &[RankActivity]) -> ActivityTimers {
        let mut timers = ActivityTimers::default();
        for &activity in activities {
            timers.record_quiet_tick(TICK, &[(Rank(0), Waiting), (Rank(1), activity)]);
        }
        timers
    }

    #[test]
    fn input_and_output_end_the_inactivity_but_not_the_step() {
        for activity in [Silent { io_bytes: 1 }, Busy] {
            let mut timers = run_ticks(&[Silent { io_bytes: 0 }, Silent { io_bytes: 0 }, activity]);
            assert_eq!(timers.inactive_time, Duration::ZERO);
            timers.record_progress();
            assert_eq!(timers.longest_step, 3 * TICK);
        }
    }

    #[test]
    fn rank_that_sleeps_between_polls_is_not_silent() {
        let sleep = Silent { io_bytes: 0 };
        let find_rank = |activities| run_ticks(activities).describe_silence(TICK).first_rank;
        let (polling, sleeping) = ([sleep, sleep, Waiting, sleep], [sleep; 4]);
        assert_eq!((find_rank(&polling), find_rank(&sleeping)), (None, Some(Rank(1))));
    }
}
