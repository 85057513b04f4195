//! Postpones the interval's epoch while the program writes a large file.
//!
//! A seal copies what was written to open files, while the ranks wait. A closed file is only linked. So
//! a due epoch first probes the workers, and waits while that copy would be long and its bytes grow about
//! as fast as the file system takes them. journal/postponed-cut.md has the reasons for the constants.

#[cfg(test)]
mod tests;

use std::time::Duration;

use respare_types::writes::{ProbeId, WriteCounts, WriteProbe, WriteSample};
use respare_types::{Epoch, Generation};

use super::{Coordinator, View};
use crate::JobState;
use crate::entry::Entry;
use crate::state::Postponement;

/// A copy is long if it takes more than this part of the interval, within the two limits.
const LONG_COPY_DIVISOR: u32 = 16;
const MIN_LONG_COPY_TIME: Duration = Duration::from_millis(500);
const MAX_LONG_COPY_TIME: Duration = Duration::from_secs(5);
/// Fewer unsealed bytes never delay an epoch.
const MIN_UNSEALED_BYTES: u64 = 32 << 20;
/// A write continues while each window adds this much, and this part of the file system's rate.
const MIN_GROWTH_BYTES: u64 = 1 << 20;
const GROWTH_DIVISOR: u64 = 4;
/// A window lasts at least this part of the wait, so that a short pause does not end a long write.
const WINDOW_DIVISOR: u32 = 16;
const PROBES_PER_WINDOW: u32 = 5;
/// A test of the rate writes this part of a window's growth, within the two limits per worker.
const TEST_DIVISOR: u64 = 4;
const MIN_TEST_BYTES: u64 = 256 << 10;
const MAX_TEST_BYTES: u64 = 16 << 20;
/// The test is repeated whenever the wait has grown by this factor, since it can have met a short stall.
const RETEST_FACTOR: u32 = 4;
/// The longest wait is this part of the time between failures, or `DEFAULT_MAX_WAIT` if that is unknown.
const MAX_WAIT_DIVISOR: u32 = 4;
const DEFAULT_MAX_WAIT: Duration = Duration::from_secs(45 * 60);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Verdict {
    Open,
    Undecided,
    Postpone(Postponement),
}

/// What the job state says about the epoch that is due.
#[derive(Clone, Copy)]
struct DueEpoch {
    /// The current generation and the previous epoch.
    key: (Generation, Epoch),
    /// Also the least length of a window in which the growth is measured.
    long_copy_time: Duration,
    max_wait: Duration,
    /// An upper limit on the duration of the previous epoch's seal, if that was saved.
    previous_seal_time: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Wait {
    key: (Generation, Epoch),
    started_at: Duration,
    probed_at: Duration,
    is_answered: bool,
    /// The start of the current window, with the workers' totals then.
    window: Option<(Duration, WriteCounts)>,
    /// In the last complete window, in bytes per second.
    growth_rate: u64,
    /// The workers' total in the last test, in bytes per second, with the age of the wait then.
    tested_rate: Option<(u64, Duration)>,
    unsealed_bytes: u64,
    verdict: Verdict,
}

#[derive(Default)]
pub(super) struct CutPostponer {
    probe: Option<WriteProbe>,
    wait: Option<Wait>,
    /// The unsealed bytes that an earlier seal has shown to need no long copy.
    short_copy_bytes: u64,
    /// Whether the current write has outlasted a whole wait. It then postpones no further epoch.
    is_exhausted: bool,
}

fn count_bytes_in(duration: Duration, bytes_per_second: u64) -> u64 {
    (bytes_per_second as f64 * duration.as_secs_f64()) as u64
}

fn compute_rate(bytes: u64, duration: Duration) -> u64 {
    (bytes as f64 / duration.as_secs_f64()) as u64
}

impl CutPostponer {
    /// `samples` are the latest of each worker whose ranks use files. It may change `self.probe`.
    fn decide_wait(
        &mut self,
        term: u64,
        due: DueEpoch,
        samples: &[WriteSample],
        now: Duration,
    ) -> Verdict {
        if samples.is_empty() {
            return Verdict::Open;
        }
        let mut wait = match self.wait {
            Some(wait) if wait.key == due.key => wait,
            _ => self.start_wait(term, due, now),
        };
        let probe = self.probe.expect("a wait has a probe");
        let probe_age = now - wait.probed_at;
        if wait.verdict == Verdict::Open {
            // The epoch still waits for something else, and the program can begin a write meanwhile.
            if probe_age >= 2 * due.long_copy_time {
                wait = self.start_wait(term, DueEpoch { previous_seal_time: None, ..due }, now);
            } else {
                return Verdict::Open;
            }
        } else if now - wait.started_at >= due.max_wait {
            self.is_exhausted |= wait.verdict != Verdict::Undecided;
            wait.verdict = Verdict::Open;
        } else if wait.is_answered {
            if probe_age >= due.long_copy_time / PROBES_PER_WINDOW {
                self.send_probe(term, &mut wait, None, now);
            }
        } else if samples.iter().all(|sample| sample.probe_id == probe.id)
            || probe_age >= 2 * due.long_copy_time
        {
            wait.is_answered = true;
            if let Some(test_bytes) = probe.test_bytes {
                let rate =
                    combine_tested_rates(samples, probe.id, compute_rate(test_bytes, probe_age));
                wait.tested_rate = Some((rate, now - wait.started_at));
            }
            self.evaluate_samples(term, due, &mut wait, samples, now);
        }
        self.wait = Some(wait);
        wait.verdict
    }

    fn start_wait(&mut self, term: u64, due: DueEpoch, now: Duration) -> Wait {
        if let Some((previous, seal_time)) = self.wait.zip(due.previous_seal_time)
            && previous.key == (due.key.0, Epoch(due.key.1.0.wrapping_sub(1)))
            && previous.unsealed_bytes >= MIN_UNSEALED_BYTES
        {
            let rate = compute_rate(previous.unsealed_bytes, seal_time);
            self.short_copy_bytes = count_bytes_in(due.long_copy_time, rate);
        }
        let mut wait = Wait {
            key: due.key,
            started_at: now,
            probed_at: now,
            is_answered: false,
            window: None,
            growth_rate: 0,
            tested_rate: None,
            unsealed_bytes: 0,
            verdict: Verdict::Undecided,
        };
        self.send_probe(term, &mut wait, None, now);
        wait
    }

    fn send_probe(&mut self, term: u64, wait: &mut Wait, test_bytes: Option<u64>, now: Duration) {
        let id = (term, self.probe.map_or(0, |probe| probe.id.1) + 1);
        self.probe = Some(WriteProbe { id, test_bytes });
        (wait.probed_at, wait.is_answered) = (now, false);
    }

    fn evaluate_samples(
        &mut self,
        term: u64,
        due: DueEpoch,
        wait: &mut Wait,
        samples: &[WriteSample],
        now: Duration,
    ) {
        let combine_counts = |select: fn(&WriteSample) -> WriteCounts| {
            samples.iter().map(select).fold(WriteCounts::default(), WriteCounts::combine_workers)
        };
        let total = combine_counts(|sample| sample.total);
        let unsealed_bytes = combine_counts(|sample| sample.open).estimate_bytes();
        wait.unsealed_bytes = unsealed_bytes;
        // A worker takes its sample before its test.
        let sampled_at = wait.probed_at;
        let (window_start, window_total) = *wait.window.get_or_insert((sampled_at, total));
        let age = now - wait.started_at;
        let window_time = due.long_copy_time.max(age / WINDOW_DIVISOR);
        let window_growth = (sampled_at - window_start >= window_time).then(|| {
            let growth_bytes = total.estimate_growth_since(window_total);
            wait.growth_rate = compute_rate(growth_bytes, sampled_at - window_start);
            wait.window = Some((sampled_at, total));
            growth_bytes
        });
        let is_within_rate = |(rate, _)| {
            unsealed_bytes <= count_bytes_in(due.long_copy_time, rate)
                || wait.growth_rate < rate / GROWTH_DIVISOR
        };
        if unsealed_bytes < MIN_UNSEALED_BYTES.max(self.short_copy_bytes)
            || window_growth.is_some_and(|bytes| bytes < MIN_GROWTH_BYTES)
            || wait.tested_rate.is_some_and(is_within_rate)
        {
            if unsealed_bytes >= MIN_UNSEALED_BYTES {
                tracing::debug!(unsealed_bytes, wait.growth_rate, ?wait.tested_rate, "no large write");
            }
            (wait.verdict, self.is_exhausted) = (Verdict::Open, false);
            return;
        }
        if wait.tested_rate.is_some() {
            wait.verdict = match self.is_exhausted {
                true => Verdict::Open,
                false => Verdict::Postpone(Postponement { unsealed_bytes, max_wait: due.max_wait }),
            };
        }
        if window_growth.is_some()
            && wait.verdict != Verdict::Open
            && wait.tested_rate.is_none_or(|(_, tested_age)| age >= RETEST_FACTOR * tested_age)
        {
            let writer_count = samples.iter().filter(|sample| sample.is_writer()).count().max(1);
            let window_bytes = count_bytes_in(due.long_copy_time, wait.growth_rate);
            let test_bytes = window_bytes / TEST_DIVISOR / writer_count as u64;
            self.send_probe(
                term,
                wait,
                Some(test_bytes.clamp(MIN_TEST_BYTES, MAX_TEST_BYTES)),
                now,
            );
        }
    }
}

/// Returns the bytes of all tests over the time of the slowest. A writer that has not finished has at most
/// `pending_rate`. Without any result, as on a full disk, the rate is unlimited, so that nothing is postponed.
fn combine_tested_rates(samples: &[WriteSample], probe_id: ProbeId, pending_rate: u64) -> u64 {
    let rates = samples.iter().filter_map(|sample| match sample.probe_id == probe_id {
        true => sample.test_bytes_per_second,
        false => sample.is_writer().then_some(pending_rate),
    });
    rates.clone().min().map_or(u64::MAX, |rate| rate.saturating_mul(rates.count() as u64))
}

impl DueEpoch {
    fn from_state(state: &JobState, run_time: Duration) -> Self {
        let interval = state.get_checkpoint_interval(run_time).unwrap_or_default();
        let mean_time = state.estimate_time_between_failures(run_time);
        let previous = state.saved.filter(|saved| saved.epoch == state.counters.last_epoch);
        Self {
            key: (state.generation, state.counters.last_epoch),
            long_copy_time: (interval / LONG_COPY_DIVISOR)
                .clamp(MIN_LONG_COPY_TIME, MAX_LONG_COPY_TIME),
            max_wait: mean_time.map_or(DEFAULT_MAX_WAIT, |time| time / MAX_WAIT_DIVISOR),
            previous_seal_time: previous.map(|saved| {
                let statistics = saved.statistics;
                statistics.save_time.saturating_sub(statistics.encoding_time).max(statistics.stall)
            }),
        }
    }
}

impl Coordinator {
    /// Returns whether the interval's epoch, which is due, may open now.
    pub(super) fn check_writes(&mut self, view: View, run_time: Duration) -> bool {
        let View { state, now, .. } = view;
        let ranks = self.get_ranks_reports(state).flatten();
        let samples = Vec::from_iter(ranks.filter_map(|ranks| ranks.write_sample));
        let due = DueEpoch::from_state(state, run_time);
        let verdict = self.postponer.decide_wait(self.term, due, &samples, now);
        self.queries.write_probe = self.postponer.probe;
        verdict == Verdict::Open
    }

    /// Records in the log that the due epoch waits, for `status` and the event log.
    pub(super) fn decide_postponement(&mut self, View { state, .. }: View) -> Option<Entry> {
        let Wait { key, verdict: Verdict::Postpone(postponement), .. } = self.postponer.wait?
        else {
            return None;
        };
        (key == (state.generation, state.counters.last_epoch) && state.postponement.is_none())
            .then_some(Entry::PostponeEpoch { generation: key.0, postponement })
    }
}
