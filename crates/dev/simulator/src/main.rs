//! Runs a range of schedules, or replays one.

#![forbid(unsafe_code)]

use std::process::ExitCode;

use clap::Parser;
use respare_simulator::{Focus, Scenario, replace_workers, run_schedule, run_schedules};

/// Checks the protocol of respare under simulated faults. RAYON_NUM_THREADS limits the threads.
#[derive(Parser)]
struct Options {
    /// Replays this schedule and prints its trace.
    #[arg(long, conflicts_with_all = ["first_seed", "count"])]
    seed: Option<u64>,
    /// The seed of the first schedule.
    #[arg(long, default_value_t = 1)]
    first_seed: u64,
    /// The number of schedules.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..=100_000_000))]
    count: u64,
    /// The part of the job on which the faults concentrate.
    #[arg(long, default_value = "everything")]
    focus: Focus,
    /// Runs no schedule, but replaces this many workers of a job with 65,536 ranks on 512 workers.
    #[arg(long, conflicts_with_all = ["seed", "first_seed", "count", "focus"], value_parser = clap::value_parser!(u16).range(..=4000))]
    replacements: Option<u16>,
}

fn main() -> ExitCode {
    let Options { seed, first_seed, count, focus, replacements } = Options::parse();
    if let Some(count) = replacements {
        let state_bytes = replace_workers(512, 128, count.into());
        println!("{count} replacements, after which the job state has {state_bytes} bytes");
        return ExitCode::SUCCESS;
    }
    let summary = match seed {
        Some(seed) => {
            println!("{:?}", Scenario::generate(seed, focus));
            run_schedule(seed, focus, true)
        }
        None => {
            std::panic::set_hook(Box::new(|_| {}));
            let summary = run_schedules(first_seed..first_seed.saturating_add(count), focus);
            summary
                .coverage
                .get_counts()
                .for_each(|(mark, count)| println!("{count:>12} {mark:?}"));
            summary
        }
    };
    for violation in &summary.violations {
        println!("seed {}: {}", violation.seed, violation.message);
    }
    println!(
        "{} schedules, {} events, {} faults, up to {} nodes, {} violations",
        summary.schedule_count,
        summary.event_count,
        summary.fault_count,
        summary.max_node_count,
        summary.violations.len(),
    );
    ExitCode::from(u8::from(!summary.violations.is_empty()))
}
