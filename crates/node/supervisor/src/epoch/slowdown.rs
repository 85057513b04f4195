//! Measures the run time that a background save takes from the program, whatever the cause: CPU,
//! memory bandwidth, or messages that queue behind bulk traffic.

use std::time::Duration;

use respare_rank_ipc::MonotonicTime;

/// Compares the rate of checkpoint calls from a cut to its commit with the rate from that commit to
/// the next cut.
#[derive(Default)]
pub(super) struct SlowdownMeter {
    cut: Option<(MonotonicTime, u64)>,
    /// The time of the commit of `cut`, and the index of the last call before it.
    commit: Option<(MonotonicTime, u64)>,
}

impl SlowdownMeter {
    /// Records that `call` was entered at `time`, and returns the time lost to the previous save.
    pub fn record_cut(&mut self, time: MonotonicTime, call: u64) -> Option<Duration> {
        let previous = self.cut.replace((time, call)).zip(self.commit.take());
        previous.map(|((cut_time, cut_call), (commit_time, commit_call))| {
            let saving =
                (commit_time.duration_since(cut_time), commit_call.saturating_sub(cut_call));
            compute_lost_time(
                saving,
                (time.duration_since(commit_time), call.saturating_sub(commit_call)),
            )
        })
    }

    pub fn record_commit(&mut self, time: MonotonicTime, last_call: u64) {
        self.commit = Some((time, last_call));
    }
}

/// Each period is a duration and the calls in it. On average the commit falls in the middle of a step.
fn compute_lost_time(saving: (Duration, u64), quiet: (Duration, u64)) -> Duration {
    let step_time = quiet.0.div_f64((quiet.1 as f64 - 0.5).max(0.5));
    saving.0.saturating_sub(step_time.mul_f64(saving.1 as f64 + 0.5))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_only_the_missing_steps() {
        let get_lost_milliseconds = |call_count| {
            let quiet = (Duration::from_millis(9950), 100);
            (compute_lost_time((Duration::from_millis(3050), call_count), quiet).as_secs_f64()
                * 1e3)
                .round()
        };
        assert_eq!(get_lost_milliseconds(30), 0.0, "steps of 100 ms at full speed");
        assert_eq!(get_lost_milliseconds(10), 2000.0);
        assert_eq!(get_lost_milliseconds(40), 0.0);
    }
}
