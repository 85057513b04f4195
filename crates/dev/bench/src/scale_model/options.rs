//! The command line of `checkpoint-cost`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::{Args, value_parser};
use humantime::parse_duration;

pub const PARITY_COUNT: u32 = 2;

#[derive(Args)]
pub struct ScaleModelOptions {
    /// At least 3, since 2 parity nodes need 5 voters [default: 8, or 7 with --kills, which adds a spare]
    #[arg(long, value_parser = value_parser!(u32).range(3..=250))]
    workers: Option<u32>,
    /// Also the number of CPUs of each node
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..=1024))]
    pub ranks_per_node: u32,
    /// Bytes per second. The default is 100 Gb/s for 32 CPUs
    #[arg(long, value_name = "SIZE", default_value = "390.625MB")]
    pub link_rate_per_cpu: ByteSize,
    /// The communication of each step; `none` gives the cost without amplification
    #[arg(long, default_value = "allreduce", value_parser = ["allreduce", "halo", "none"])]
    pub coupling: String,
    /// The state per rank. A list, such as `1GiB,64MiB,64MiB,64MiB`, is repeated over the ranks
    #[arg(long, value_name = "SIZES", default_value = "256MiB", value_delimiter = ',')]
    pub state_size: Vec<ByteSize>,
    /// The part of the state that is rewritten every 0.7 s
    #[arg(long, default_value_t = 0.65, value_parser = parse_fraction)]
    pub changed_fraction: f64,
    /// The approximate compute time of one step
    #[arg(long, default_value = "1ms", value_parser = parse_duration)]
    pub step_time: Duration,
    /// Ranks have up to this fraction less work per step
    #[arg(long, default_value_t = 0.0, value_parser = parse_fraction)]
    pub imbalance: f64,
    /// `auto` or a duration
    #[arg(long, value_name = "INTERVAL", default_value = "1s")]
    pub checkpoint_interval: String,
    /// A job runs until this many epochs have been measured, after two that allocate memory
    #[arg(long, default_value_t = 6, value_parser = value_parser!(u32).range(1..))]
    pub epochs: u32,
    /// Measures recovery in place of the cost: kills a worker during a save, this many times per job
    #[arg(long, conflicts_with = "epochs", value_parser = value_parser!(u32).range(1..))]
    pub kills: Option<u32>,
    /// The number of jobs of each executable [default: 1, or 3 with --baseline]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub repeats: Option<u32>,
    /// The `respare` executable [default: the one beside this binary]
    #[arg(long, value_name = "FILE")]
    pub respare: Option<PathBuf>,
    /// A second `respare` executable. The two alternate, and the report has their ratios
    #[arg(long, value_name = "FILE")]
    pub baseline: Option<PathBuf>,
    /// Another job option for --respare, such as `--job-option checkpoint-mode=blocking`
    #[arg(long = "job-option", value_name = "NAME[=VALUE]", allow_hyphen_values = true)]
    pub job_options: Vec<String>,
    /// The same for --baseline
    #[arg(long = "baseline-option", value_name = "NAME[=VALUE]", allow_hyphen_values = true)]
    #[arg(requires = "baseline")]
    pub baseline_options: Vec<String>,
    /// The compiler of the MPI to use [default: `mpicc.openmpi` if it exists, else `mpicc`]
    #[arg(long, value_name = "FILE")]
    pub mpicc: Option<PathBuf>,
    /// Lets nodes share CPUs if the host has too few. The times then mean nothing
    #[arg(long)]
    pub oversubscribe: bool,
    /// Selects the targets and the times of --kills
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The time after which one job counts as hung
    #[arg(long, default_value = "1h", value_parser = parse_duration)]
    pub timeout: Duration,
    /// Also writes the report to this file, as JSON
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
}

fn parse_fraction(text: &str) -> Result<f64> {
    let fraction = match text.strip_suffix('%') {
        Some(percent) => percent.trim().parse::<f64>()? / 100.0,
        None => text.parse()?,
    };
    ensure!((0.0..=1.0).contains(&fraction), "expected 0 to 1, or 0% to 100%");
    Ok(fraction)
}

impl ScaleModelOptions {
    pub fn count_spares(&self) -> u32 {
        self.kills.is_some().into()
    }

    pub fn count_workers(&self) -> u32 {
        self.workers.unwrap_or(8 - self.count_spares())
    }

    pub fn count_nodes(&self) -> u32 {
        self.count_workers() + PARITY_COUNT + self.count_spares()
    }

    pub fn count_ranks(&self) -> u32 {
        self.count_workers() * self.ranks_per_node
    }

    pub fn compute_mean_state_bytes(&self) -> f64 {
        let sizes = self.state_size.iter().cycle().take(self.count_ranks() as usize);
        sizes.map(|size| size.as_u64() as f64).sum::<f64>() / f64::from(self.count_ranks())
    }

    /// Checks what the parser cannot: the bounds of values with units, and the host's CPU count.
    pub fn check_values(&self) -> Result<()> {
        ensure!(self.step_time.as_micros() > 0, "--step-time {:?} is below 1us", self.step_time);
        let rate = self.link_rate_per_cpu;
        ensure!(rate >= ByteSize::kb(1), "--link-rate-per-cpu {rate} is below 1kB");
        for size in &self.state_size {
            ensure!(*size >= ByteSize::kib(4), "--state-size {size} is below 4KiB");
        }
        ensure!(self.checkpoint_interval != "never", "--checkpoint-interval never saves no epoch");
        let required_count = self.count_nodes() * self.ranks_per_node;
        let available_count = rustix::thread::sched_getaffinity(None)?.count();
        ensure!(
            self.oversubscribe || required_count <= available_count,
            "{} nodes of {} CPUs need {required_count} CPUs, but {available_count} are available; \
             lower --workers or --ranks-per-node",
            self.count_nodes(),
            self.ranks_per_node
        );
        Ok(())
    }
}
