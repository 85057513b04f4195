//! The chance that node failures end the run, for the message at its start.

use std::time::Duration;

use respare_plan::{FailureModel, MULTIPLE_FAILURE_FRACTION, MULTIPLE_FAILURE_SIZE};
use respare_types::Layout;

use super::RunArguments;
use crate::table::format_seconds;

/// The period to which the chance refers if the run has no time limit.
const DEFAULT_RUN_TIME: Duration = Duration::from_hours(24);
/// The size of the state is unknown yet. `plan` gives about these times for 64 GB at 100 Gb/s.
const REBUILD_SECONDS: f64 = 5.0;
const RECOVERY_AND_SAVE_SECONDS: f64 = 15.0;
const MIN_WARNED_PROBABILITY: f64 = 0.05;

/// Returns `None` without `--mean-time-between-failures`.
pub(super) fn describe_risk(arguments: &RunArguments, layout: Layout) -> Option<String> {
    let job = &arguments.job;
    let mean_seconds = job.mean_time_between_failures?.as_secs_f64();
    let time_limit = respare_slurm::read_job_id()
        .and_then(|job_id| respare_slurm::lifetime::query_remaining_time(job_id).ok()?);
    let run_seconds = time_limit.map_or(DEFAULT_RUN_TIME, |(remaining, _)| remaining).as_secs_f64();
    let requests_nodes =
        arguments.node.spares_on_demand || job.spare_requests.spare_command.is_some();
    let replacement_time = match arguments.replace_nodes {
        true => Some(0.0),
        false => requests_nodes.then_some(job.spare_requests.spare_timeout.as_secs_f64()),
    };
    let detection_seconds = job.failure_timeout.as_secs_f64();
    let model = FailureModel {
        layout,
        node_failure_rate: 1.0 / (mean_seconds * f64::from(layout.get_worker_count())),
        multiple_failure_fraction: MULTIPLE_FAILURE_FRACTION,
        multiple_failure_size: MULTIPLE_FAILURE_SIZE,
        repair_time: detection_seconds + REBUILD_SECONDS,
        parity_move_time: Some(detection_seconds + RECOVERY_AND_SAVE_SECONDS),
        replacement_time,
    };
    let probability = model.estimate_risk(run_seconds.max(1.0)).loss_probability;
    let prefix = if probability >= MIN_WARNED_PROBABILITY { "WARNING: " } else { "" };
    let replacements = replacement_time.map_or("no replacements".to_owned(), |seconds| {
        format!("replacements after {}", format_seconds(seconds))
    });
    Some(format!(
        "{prefix}the chance that node failures end this run within {} is {:.2}%, with a failure every \
         {} and {replacements}; `respare plan` compares layouts",
        format_seconds(run_seconds),
        100.0 * probability,
        format_seconds(mean_seconds),
    ))
}
