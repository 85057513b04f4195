use super::*;

const GIGABYTE: u64 = 1_000_000_000;
const RATE: u64 = 2 * GIGABYTE;
/// Longer than a window.
const TEST_TIME: Duration = Duration::from_secs(6);
const MAX_WAIT_SECONDS: u64 = 600;

/// The open and the total bytes that one worker has written a number of seconds after the epoch became due.
/// With `None` it does not answer.
type Pattern = fn(f64) -> Option<(u64, u64)>;

/// Returns the seconds until the epoch after `previous_epoch` opens, and whether it was postponed.
fn measure_wait(
    postponer: &mut CutPostponer,
    previous_epoch: u64,
    pattern: Pattern,
) -> (u64, bool) {
    let due = DueEpoch {
        key: (Generation(0), Epoch(previous_epoch)),
        long_copy_time: MAX_LONG_COPY_TIME,
        max_wait: Duration::from_secs(MAX_WAIT_SECONDS),
        previous_seal_time: Some(Duration::from_secs(previous_epoch / 100 * 2))
            .filter(|it| !it.is_zero()),
    };
    let (mut sample, mut is_postponed) = (WriteSample::default(), false);
    let mut pending_answer = None;
    for elapsed in (0..).map(|tick| tick * Duration::from_millis(100)) {
        match postponer.decide_wait(1, due, &[sample], elapsed) {
            Verdict::Open => return (elapsed.as_secs(), is_postponed),
            verdict => is_postponed |= verdict != Verdict::Undecided,
        }
        let probe = postponer.probe.unwrap();
        if let Some((open, total)) = pattern(elapsed.as_secs_f64())
            .filter(|_| sample.probe_id != probe.id && pending_answer.is_none())
        {
            let [open, total] = [open, total]
                .map(|written_bytes| WriteCounts { written_bytes, extension_bytes: 0 });
            let test_bytes_per_second = probe.test_bytes.map(|_| RATE);
            let delay = probe.test_bytes.map_or(Duration::ZERO, |_| TEST_TIME);
            pending_answer = Some((
                elapsed + delay,
                WriteSample { probe_id: probe.id, open, total, test_bytes_per_second },
            ));
        }
        sample = pending_answer.take_if(|(time, _)| *time <= elapsed).map_or(sample, |it| it.1);
    }
    unreachable!("the range is endless")
}

fn measure_first_wait(pattern: Pattern) -> (u64, bool) {
    measure_wait(&mut CutPostponer::default(), 1, pattern)
}

/// Writes at the full rate, since 60 s before the epoch became due.
fn write_endlessly(seconds: f64) -> Option<(u64, u64)> {
    let bytes = ((seconds + 60.0) * RATE as f64) as u64;
    Some((bytes, bytes))
}

fn write_slow_history(seconds: f64) -> Option<(u64, u64)> {
    let bytes = 100 * GIGABYTE + (seconds * RATE as f64 / 8.0) as u64;
    Some((bytes, bytes))
}

#[test]
fn few_unsealed_bytes_cause_no_wait() {
    assert_eq!(measure_first_wait(|_| Some((1 << 20, GIGABYTE))), (0, false));
}

#[test]
fn epoch_opens_when_the_restart_is_closed() {
    let pattern: Pattern = |seconds| {
        write_endlessly(seconds)
            .map(|(open, total)| (if seconds < 100.0 { open } else { 0 }, total))
    };
    assert_eq!(measure_first_wait(pattern), (100, true));
}

#[test]
fn epoch_opens_when_a_restart_that_stays_open_stops_growing() {
    let (seconds, is_postponed) = measure_first_wait(|seconds| write_endlessly(seconds.min(100.0)));
    assert!(is_postponed && (100..=115).contains(&seconds), "{seconds} s");
}

#[test]
fn server_without_a_pause_is_cut_just_after_a_close() {
    let pattern: Pattern =
        |seconds| write_endlessly(seconds).map(|(open, total)| (open % (100 * RATE), total));
    assert_eq!(measure_first_wait(pattern), (40, true));
}

#[test]
fn slow_history_waits_for_a_window_and_a_test_until_a_seal_has_been_short() {
    let mut postponer = CutPostponer::default();
    assert_eq!(measure_wait(&mut postponer, 99, write_slow_history), (11, false));
    assert_eq!(measure_wait(&mut postponer, 100, write_slow_history), (0, false));
}

#[test]
fn write_that_outlasts_the_bound_postpones_one_epoch() {
    let mut postponer = CutPostponer::default();
    assert_eq!(measure_wait(&mut postponer, 1, write_endlessly), (MAX_WAIT_SECONDS, true));
    assert_eq!(measure_wait(&mut postponer, 2, write_endlessly), (11, false));
    assert_eq!(measure_wait(&mut postponer, 3, |_| Some((0, 0))), (0, false));
    assert_eq!(measure_wait(&mut postponer, 4, write_endlessly), (MAX_WAIT_SECONDS, true));
}

#[test]
fn silent_worker_ends_the_wait() {
    assert_eq!(measure_first_wait(|_| None), (10, false));
    let pattern: Pattern = |seconds| write_endlessly(seconds).filter(|_| seconds < 50.0);
    let (seconds, _) = measure_first_wait(pattern);
    assert!((50..=85).contains(&seconds), "{seconds} s");
}
