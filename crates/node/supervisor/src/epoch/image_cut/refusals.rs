//! Decides when refused cuts end the job, and when they cause a warning.

use std::time::Duration;

/// How long an obstacle may last in a job that has no useful epoch, by whether it usually passes.
const TRANSIENT_OBSTACLE_TIMEOUT: Duration = Duration::from_secs(10);
const LASTING_OBSTACLE_TIMEOUT: Duration = Duration::from_millis(300);
const MIN_REFUSAL_COUNT: u32 = 3;

/// The cuts that local ranks have refused since the last saved epoch.
pub(in crate::epoch) struct Refusals {
    /// In run time.
    first_at: Duration,
    count: u32,
    /// The same two values for the cuts that were not forced. Only they can end the job.
    unforced: Option<(Duration, u32)>,
    /// Of the latest of those.
    unforced_obstacle: String,
    /// The age of `first_at` at the last warning.
    warned_age: Duration,
}

/// One refused cut.
#[derive(Clone, Copy)]
pub(super) struct Refusal<'a> {
    pub obstacle: &'a str,
    /// Whether an obstacle of this kind usually passes.
    pub is_transient: bool,
    /// A forced cut can fall where the program holds what it never holds in an MPI call.
    pub is_forced: bool,
}

pub(super) struct Verdict {
    /// Whether the obstacle stays, which ends a job without a useful epoch.
    pub is_lasting: bool,
    /// The time since the first refusal, if a warning is due.
    pub warning_age: Option<Duration>,
}

impl Refusals {
    pub(super) fn new(first_at: Duration) -> Self {
        Self {
            first_at,
            count: 0,
            unforced: None,
            unforced_obstacle: String::new(),
            warned_age: Duration::ZERO,
        }
    }

    pub(super) fn record_refusal(&mut self, refusal: Refusal, now: Duration) -> Verdict {
        let Refusal { obstacle, is_transient, is_forced } = refusal;
        self.count += 1;
        if !is_forced {
            self.unforced.get_or_insert((now, 0)).1 += 1;
            obstacle.clone_into(&mut self.unforced_obstacle);
        }
        let timeout =
            if is_transient { TRANSIENT_OBSTACLE_TIMEOUT } else { LASTING_OBSTACLE_TIMEOUT };
        // A forced cut can confirm that the obstacle of the others has stayed.
        let is_lasting = self.unforced_obstacle == obstacle
            && self.unforced.is_some_and(|(first_at, count)| {
                count >= MIN_REFUSAL_COUNT && now >= first_at + timeout
            });
        let age = now - self.first_at;
        let is_warning_due =
            self.count >= MIN_REFUSAL_COUNT && age >= timeout.max(2 * self.warned_age);
        if is_warning_due {
            self.warned_age = age;
        }
        Verdict { is_lasting, warning_age: is_warning_due.then_some(age) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNFORCED: Refusal =
        Refusal { obstacle: "holds a removed file", is_transient: true, is_forced: false };
    const FORCED: Refusal = Refusal { is_forced: true, ..UNFORCED };

    /// Returns the times, in seconds, of those `refusals` whose verdict `is_selected`.
    fn select_times(refusals: &[(u64, Refusal)], is_selected: fn(Verdict) -> bool) -> Vec<u64> {
        let mut history = Refusals::new(Duration::from_secs(refusals[0].0));
        let selected = refusals.iter().filter(|&&(seconds, refusal)| {
            is_selected(history.record_refusal(refusal, Duration::from_secs(seconds)))
        });
        selected.map(|&(seconds, _)| seconds).collect()
    }

    fn list_fatal_times(refusals: &[(u64, Refusal)]) -> Vec<u64> {
        select_times(refusals, |verdict| verdict.is_lasting)
    }

    #[test]
    fn an_obstacle_lasts_after_three_refusals_and_the_timeout_of_its_kind() {
        assert_eq!(list_fatal_times(&[0, 1, 2, 9, 10].map(|time| (time, UNFORCED))), [10]);
        let lasting = Refusal { is_transient: false, ..UNFORCED };
        assert_eq!(list_fatal_times(&[0, 1, 2].map(|time| (time, lasting))), [2]);
    }

    #[test]
    fn a_forced_cut_keeps_the_count_of_the_unforced_ones() {
        let refusals = [(0, UNFORCED), (1, UNFORCED), (9, FORCED), (10, UNFORCED)];
        assert_eq!(list_fatal_times(&refusals), [10]);
    }

    #[test]
    fn a_forced_cut_confirms_only_the_obstacle_of_three_unforced_ones() {
        let other = Refusal { obstacle: "has a child process", ..FORCED };
        let refusals =
            [(0, UNFORCED), (1, UNFORCED), (2, UNFORCED), (9, FORCED), (10, other), (11, FORCED)];
        assert_eq!(list_fatal_times(&refusals), [11]);
    }

    #[test]
    fn forced_cuts_cause_warnings_at_doubling_ages_but_are_not_among_the_three() {
        let mut refusals = vec![(0, UNFORCED), (1, UNFORCED)];
        refusals.extend((2..50).map(|time| (time, FORCED)));
        assert!(list_fatal_times(&refusals).is_empty());
        assert_eq!(select_times(&refusals, |verdict| verdict.warning_age.is_some()), [10, 20, 40]);
    }
}
