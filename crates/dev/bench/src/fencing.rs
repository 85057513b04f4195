//! Measures the time from the kill of a node to its fencing.

use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use rand::seq::IndexedRandom;
use respare_driver::{Event, JobCommand, Signal};

const TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the event log and the list of fenced nodes of one job.
const KILLS_PER_JOB: u32 = 200;

/// Kills random stripe members of jobs that run the binaries in `directory`, and prints the result.
pub fn measure_fencing(directory: &Path, kill_count: u32) -> Result<()> {
    let command = JobCommand::new(directory.join("respare"), directory.join("respare-ocean"))
        .with_option("--ranks", 4)
        .with_option("--spares", 4)
        .with_option("--checkpoint-interval", "10ms")
        .with_flag("--replace-nodes")
        .with_arguments(["--state-size", "1MiB", "--steps", "1000000000"]);
    let (mut follower_seconds, mut leader_seconds) = (Vec::new(), Vec::new());
    for first_kill in (0..kill_count).step_by(KILLS_PER_JOB as usize) {
        let mut job = command.start()?;
        for _ in first_kill..kill_count.min(first_kill + KILLS_PER_JOB) {
            job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. }))?;
            let members = job.get_cluster().list_members(0);
            let node = *members.choose(&mut rand::rng()).context("the stripe has no member")?;
            let is_leader = job.get_cluster().leader == Some(node);
            let kill_time = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64();
            job.signal_node(node, Signal::KILL)?;
            let record =
                job.wait_for_event(TIMEOUT, |event| matches!(event, Event::NodeFenced { .. }))?;
            let samples = if is_leader { &mut leader_seconds } else { &mut follower_seconds };
            samples.push(record.time - kill_time);
            job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RedundancyRestored { .. }))?;
        }
    }
    print_distribution("other members", follower_seconds);
    print_distribution("the leader", leader_seconds);
    Ok(())
}

fn print_distribution(label: &str, mut seconds: Vec<f64>) {
    seconds.sort_by(f64::total_cmp);
    let Some(last_index) = seconds.len().checked_sub(1) else { return };
    let [median, p99, worst] =
        [50, 99, 100].map(|percent| 1e3 * seconds[last_index * percent / 100]);
    println!(
        "{} kills of {label}: median {median:.1} ms, p99 {p99:.1} ms, worst {worst:.1} ms",
        seconds.len()
    );
}
