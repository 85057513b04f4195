//! What the program's own files add to the checkpoints, the recoveries and the repeated work.

use serde::Serialize;

use crate::Scenario;

/// A copy reads and writes each byte.
const COPY_PASS_COUNT: f64 = 2.0;
/// The coordinator postpones an epoch for at most this part of the time between failures.
const MAX_WAIT_FRACTION: f64 = 0.25;

/// Sizes are those of the whole job. The units are those of [`Scenario`].
#[derive(Clone, Copy, Debug)]
pub struct OutputPattern {
    pub restart_bytes: f64,
    /// From the start of one restart to that of the next, without protection.
    pub restart_period: f64,
    /// The nodes that write a restart.
    pub writer_count: u32,
    /// What the files that stay open have at the end of the run. They grow steadily.
    pub history_bytes: f64,
    /// The rate at which one node writes to or reads from the shared file system.
    pub client_rate: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct OutputEstimate {
    /// The time to write one restart, with or without protection.
    pub restart_seconds: f64,
    /// What an epoch's copy of the new history adds to its stall.
    pub seal_seconds: f64,
    /// What the copy of the open history adds to the mean recovery.
    pub recovery_copy_seconds: f64,
    /// The goodput over that of the same job without files.
    pub goodput_factor: f64,
}

/// The cycle of a job without files.
#[derive(Clone, Copy)]
pub(crate) struct Cycle {
    /// The program's time from one cut to the next.
    pub work_seconds: f64,
    pub cost_seconds: f64,
    /// What a failure costs beside the work since the last cut.
    pub recovery_seconds: f64,
}

impl Scenario {
    fn get_file_system_rate(&self, node_count: u32) -> f64 {
        self.disk_rate.min(self.output.client_rate * f64::from(node_count))
    }

    pub fn get_restart_seconds(&self) -> f64 {
        let writer_count = self.output.writer_count.min(self.layout.get_worker_count());
        self.output.restart_bytes / self.get_file_system_rate(writer_count)
    }

    /// All workers share a large copy.
    fn get_file_copy_seconds(&self, bytes: f64) -> f64 {
        COPY_PASS_COUNT * bytes / self.get_file_system_rate(self.layout.get_worker_count())
    }

    pub(crate) fn estimate_output(&self, cycle: Cycle) -> OutputEstimate {
        let OutputPattern { restart_bytes, restart_period, history_bytes, client_rate, .. } =
            self.output;
        let (interval, restart_seconds) = (cycle.work_seconds, self.get_restart_seconds());
        let history_rate = history_bytes / self.run_length;
        let seal_seconds = self.get_file_copy_seconds(history_rate * interval);
        let recovery_copy_seconds = self.get_file_copy_seconds(history_bytes / 2.0);
        // One node appends the new history to the published files, and a recovery waits for that.
        let publishing_share = COPY_PASS_COUNT * history_rate / client_rate.min(self.disk_rate);
        let publication_wait = publishing_share.min(1.0).powi(2) * interval / 2.0;
        let recovery_seconds = cycle.recovery_seconds + recovery_copy_seconds + publication_wait;
        // `open_bytes` are those of a restart that the cut at the end of the work finds open.
        let compute_wall_seconds = |work_seconds: f64, open_bytes: f64| {
            let copy_seconds = self.get_file_copy_seconds(history_rate * work_seconds + open_bytes);
            self.compute_wall_seconds(
                work_seconds,
                cycle.cost_seconds + copy_seconds,
                recovery_seconds,
            )
        };

        // An epoch that is due during a restart waits for its end. That wait is uniform within the last interval.
        let postponed_count = (restart_seconds / interval).min(1.0);
        let wait_seconds = restart_seconds - restart_seconds.min(interval) / 2.0;
        let max_wait = MAX_WAIT_FRACTION * self.mean_time_between_failures;
        let postponed_work = interval + wait_seconds.min(max_wait);
        // Beyond the bound, each epoch copies what was written since the last one.
        let copied_seconds = (wait_seconds - max_wait).max(0.0);
        let restart_rate = if copied_seconds > 0.0 { restart_bytes / restart_seconds } else { 0.0 };
        let other_seconds =
            (restart_period - postponed_count * postponed_work - copied_seconds).max(0.0);
        let wall_seconds = postponed_count
            * compute_wall_seconds(
                postponed_work,
                restart_rate * (postponed_work - interval / 2.0),
            )
            + copied_seconds / interval * compute_wall_seconds(interval, restart_rate * interval)
            + other_seconds / interval * compute_wall_seconds(interval, 0.0);
        let work_seconds = postponed_count * postponed_work + copied_seconds + other_seconds;
        let goodput = (work_seconds / wall_seconds).min(1.0 / publishing_share);
        OutputEstimate {
            restart_seconds,
            seal_seconds,
            recovery_copy_seconds,
            goodput_factor: goodput
                / self.compute_goodput(interval, cycle.cost_seconds, cycle.recovery_seconds),
        }
    }
}
