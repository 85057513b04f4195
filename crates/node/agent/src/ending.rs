//! Finishes the output directory of an ended job, also if its leader dies or pauses meanwhile.

use std::time::{Duration, Instant};

use respare_publisher::{has_staged_output, mark_job_finished};
use respare_types::JobId;
use respare_types::event::Outcome;

use crate::config::AgentConfig;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) fn finish_output(config: &AgentConfig, job: JobId, outcome: &Outcome) {
    mark_job_finished(&config.output_directory, job, outcome)
        .unwrap_or_else(|error| tracing::warn!("{error}"));
}

/// Waits for the leader to finish the output, and otherwise does it. Call it with all connections
/// closed, because the leader waits up to `failure_timeout` for that.
pub(crate) fn finish_output_after_leader(config: &AgentConfig, job: JobId, outcome: &Outcome) {
    let deadline = Instant::now() + config.job.failure_timeout * 2;
    while has_staged_output(&config.output_directory, job) {
        if Instant::now() >= deadline {
            return finish_output(config, job, outcome);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
