//! Tells a long transfer from a hang, since MPI reports no progress within a call.

use std::thread::{self, JoinHandle};
use std::time::Duration;

use respare_process_manager::count_tcp_bytes;
use rustix::process::Pid;

/// Of all ranks of a worker. The cuts of a deadlocked program need less.
const MIN_BYTES_PER_SECOND: f64 = (1 << 20) as f64;

/// The TCP traffic of a worker's ranks during one wait.
#[derive(Default)]
pub(super) struct TrafficMeter {
    /// A thread counts, since the ranks can have thousands of connections each.
    pending_count: Option<JoinHandle<u64>>,
    /// The waiting time at which the latest count has begun.
    started_at: Duration,
    /// The previous count, and its waiting time.
    previous_sample: Option<(u64, Duration)>,
}

impl TrafficMeter {
    /// Begins a count once per `period` of `waiting_time`. Returns whether one has just shown a transfer.
    /// Unless `may_include_cuts`, any byte does.
    pub fn detect_transfer(
        &mut self,
        waiting_time: Duration,
        period: Duration,
        may_include_cuts: bool,
        pids: impl Iterator<Item = u32>,
    ) -> bool {
        if self.pending_count.is_none() && waiting_time >= self.started_at + period {
            let pids = Vec::from_iter(pids.filter_map(|pid| Pid::from_raw(pid as i32)));
            let count_bytes = || pids.into_iter().map(count_tcp_bytes).sum();
            self.pending_count = thread::Builder::new().spawn(count_bytes).ok();
            self.started_at = waiting_time;
        }
        let Some(thread) = self.pending_count.take_if(|thread| thread.is_finished()) else {
            return false;
        };
        let byte_count = thread.join().expect("counting does not panic");
        let previous_sample = self.previous_sample.replace((byte_count, self.started_at));
        previous_sample.is_some_and(|(previous_count, time)| {
            let min_count = MIN_BYTES_PER_SECOND * (self.started_at - time).as_secs_f64();
            let new_count = byte_count.saturating_sub(previous_count);
            new_count as f64 >= if may_include_cuts { min_count } else { 1.0 }
        })
    }
}
