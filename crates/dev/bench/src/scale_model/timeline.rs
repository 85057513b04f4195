//! Derives the cost of an epoch from the times of the program's steps.

use std::str::FromStr;

use anyhow::{Context, Result, bail};
use respare_driver::{Event, EventRecord};

use crate::report::compute_percentile;
use crate::run::{SavedEpoch, list_saved_epochs};

/// The first epochs allocate the snapshot and parity buffers, and are not measured.
pub const WARM_UP_EPOCH_COUNT: usize = 2;
/// The part at each end of the time between two epochs that does not count as idle.
const IDLE_MARGIN: f64 = 0.1;

#[derive(Clone, Copy)]
struct Sample {
    step_count: f64,
    /// The mean over the ranks, in Unix seconds.
    time: f64,
}

/// The stdout of `coupled_steps.c`.
#[derive(Default)]
pub struct ProgramOutput {
    pub step_count: u64,
    pub digest: String,
    samples: Vec<Sample>,
}

impl FromStr for ProgramOutput {
    type Err = anyhow::Error;

    fn from_str(stdout: &str) -> Result<Self> {
        let mut output = Self::default();
        for line in stdout.lines() {
            match line.split(' ').collect::<Vec<_>>()[..] {
                ["step", count, time] => {
                    output.samples.push(Sample { step_count: count.parse()?, time: time.parse()? })
                }
                ["steps", count] => output.step_count = count.parse()?,
                ["digest", digest] => return Ok(Self { digest: digest.to_owned(), ..output }),
                _ => bail!("the program printed the unexpected line {line:?}"),
            }
        }
        bail!("the program printed no digest")
    }
}

impl ProgramOutput {
    fn count_samples_before(&self, time: f64) -> usize {
        self.samples.partition_point(|sample| sample.time <= time)
    }

    /// Returns the mean step time between two Unix times, if at least one step lies between them.
    fn compute_step_seconds(&self, start_time: f64, end_time: f64) -> Option<f64> {
        let range = self.count_samples_before(start_time)..self.count_samples_before(end_time);
        let [first, .., last] = self.samples.get(range)? else { return None };
        Some((last.time - first.time) / (last.step_count - first.step_count))
    }
}

pub struct Cost {
    /// The run time lost per epoch.
    pub seconds: f64,
    /// The step time against which the loss is measured.
    pub step_seconds: f64,
    pub epochs: Vec<SavedEpoch>,
}

/// Returns the times at which the epochs after the warm-up started.
pub fn list_measured_start_times(events: &[EventRecord]) -> Vec<f64> {
    let mut saved_count = 0;
    let starts = events.iter().filter(|record| {
        saved_count += usize::from(matches!(record.event, Event::EpochSaved { .. }));
        saved_count >= WARM_UP_EPOCH_COUNT && matches!(record.event, Event::EpochStarted { .. })
    });
    starts.map(|record| record.time).collect()
}

/// Returns the cost of the first `epoch_count` epochs after the warm-up: the time from the start of
/// the first to the start of the one after the last, less the undisturbed time of its steps.
pub fn compute_cost(
    protected: &ProgramOutput,
    unprotected: &ProgramOutput,
    events: &[EventRecord],
    epoch_count: usize,
) -> Result<Cost> {
    let start_times = list_measured_start_times(events);
    let start_times = start_times.get(..=epoch_count).context("the job ended too early")?;
    let window = start_times[0]..start_times[epoch_count];
    let mut epochs = list_saved_epochs(events);
    epochs.retain(|epoch| window.contains(&epoch.time));
    if epochs.len() != epoch_count {
        bail!("only {} of {epoch_count} measured epochs were saved", epochs.len());
    }
    let idle_step_seconds =
        epochs.iter().zip(&start_times[1..]).filter_map(|(epoch, next_time)| {
            let margin = (next_time - epoch.time) * IDLE_MARGIN;
            protected.compute_step_seconds(epoch.time + margin, next_time - margin)
        });
    // The faster of two references, so that a disturbed unprotected job cannot hide any cost.
    let step_seconds = unprotected
        .compute_step_seconds(0.0, f64::INFINITY)
        .context("the job has fewer than 2 steps; lower --step-time")?
        .min(compute_percentile(idle_step_seconds, 50).unwrap_or(f64::INFINITY));
    let [first, last] = [window.start, window.end]
        .map(|time| protected.samples[protected.count_samples_before(time).saturating_sub(1)]);
    let lost_seconds = last.time - first.time - (last.step_count - first.step_count) * step_seconds;
    Ok(Cost { seconds: lost_seconds / epoch_count as f64, step_seconds, epochs })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns 10 s of steps, in which nothing advances for the first `stall_seconds` of each second.
    fn create_output(step_seconds: f64, stall_seconds: f64) -> ProgramOutput {
        let steps_per_second = ((1.0 - stall_seconds) / step_seconds).round() as u32;
        let lines = (0..10 * steps_per_second).map(|index| {
            let offset = stall_seconds + f64::from(index % steps_per_second + 1) * step_seconds;
            format!("step {} {}\n", index + 1, f64::from(index / steps_per_second) + offset)
        });
        (lines.collect::<String>() + "digest 0").parse().unwrap()
    }

    fn create_events() -> Vec<EventRecord> {
        let lines = (1..9).flat_map(|epoch| {
            let saved = r#""event": "epoch_saved", "step": 0, "state_bytes": 1, "stall_seconds": 0,
                "save_seconds": 0.5, "max_node_sent_bytes": 0, "mode": "background", "cost_seconds": 0"#;
            [
                format!(r#"{{"time": {epoch}.001, "epoch": {epoch}, "event": "epoch_started"}}"#),
                format!(r#"{{"time": {epoch}.5, "epoch": {epoch}, {saved}}}"#),
            ]
        });
        lines.map(|line| serde_json::from_str(&line).unwrap()).collect()
    }

    #[test]
    fn measures_the_loss_against_the_faster_reference() {
        let (protected, events) = (create_output(0.01, 0.2), create_events());
        for (unprotected_step_seconds, expected) in [(0.01, 0.2), (0.02, 0.2), (0.005, 0.6)] {
            let unprotected = create_output(unprotected_step_seconds, 0.0);
            let cost = compute_cost(&protected, &unprotected, &events, 4).unwrap();
            assert!((cost.seconds - expected).abs() < 1e-9, "{} != {expected}", cost.seconds);
            assert_eq!(cost.epochs[0].time, 3.5);
        }
        assert!(compute_cost(&protected, &protected, &events, 6).is_err());
    }
}
