//! The command line.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::{Args, Parser, Subcommand, ValueEnum, value_parser};
use humantime::parse_duration;

use crate::scale_model::ScaleModelOptions;

/// Measures jobs under `respare run`. The output of every run is compared with an unprotected run.
#[derive(Parser)]
#[command(version)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    #[command(flatten)]
    Measure(Box<Scenario>),
    /// The run time that an epoch costs in a scale model of a cluster: nodes with their own CPUs
    /// and rate-limited links, and an MPI rank on every CPU. Needs root, iproute2 and an MPI
    CheckpointCost(Box<ScaleModelOptions>),
    /// The time from the kill of a node to its fencing
    Fencing {
        #[arg(long, default_value_t = 2000)]
        kills: u32,
        /// The directory of `respare` and `respare-ocean`
        #[arg(long, value_name = "DIR", default_value = "target/release")]
        binaries: PathBuf,
    },
    /// Draws an SVG file from reports that --json has written
    Plot {
        kind: PlotKind,
        #[arg(required = true)]
        reports: Vec<PathBuf>,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// One rank of a microbenchmark
    #[command(hide = true)]
    Rank { program: RankProgram },
}

#[derive(Subcommand)]
pub enum Scenario {
    /// Stall, save time, checkpoint cost, bytes sent, recovery after 1 and 2 kills, goodput, memory
    Overview(WorkloadOptions),
    /// The distribution of recovery time: kills at any time, during encoding and of the leader, and
    /// silent failures
    Recovery {
        /// The number of failures, spread over as many jobs as they need
        #[arg(long, default_value_t = 120, value_parser = value_parser!(u32).range(1..))]
        failures: u32,
        #[command(flatten)]
        workload: WorkloadOptions,
    },
    /// Overhead without failures, with the automatic checkpoint interval
    Overhead(WorkloadOptions),
    /// Goodput while randomly chosen nodes are killed at random times
    Goodput {
        /// The mean of the exponentially distributed time between two kills
        #[arg(long, default_value = "5m", value_parser = parse_duration)]
        mean_time_between_kills: Duration,
        #[command(flatten)]
        workload: WorkloadOptions,
    },
    /// Commit latency, false fencing and the time to a new leader
    ControlPlane(WorkloadOptions),
    /// Memory of a worker node over many epochs
    Memory {
        /// The job is lengthened until it saves this many epochs
        #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(4..))]
        epochs: u32,
        #[command(flatten)]
        workload: WorkloadOptions,
    },
    /// The time of a checkpoint call when no checkpoint is due
    CheckpointCall(JobOptions),
    /// Halo exchange and allreduce of the built-in communicator
    Communicator(JobOptions),
}

impl Scenario {
    pub fn get_job_options(&self) -> &JobOptions {
        match self {
            Self::Overview(workload)
            | Self::Recovery { workload, .. }
            | Self::Overhead(workload)
            | Self::Goodput { workload, .. }
            | Self::ControlPlane(workload)
            | Self::Memory { workload, .. } => &workload.job,
            Self::CheckpointCall(job) | Self::Communicator(job) => job,
        }
    }
}

#[derive(Args)]
pub struct JobOptions {
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u32).range(1..))]
    pub ranks: u32,
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub ranks_per_node: u32,
    /// `auto` or a duration [default: suits the scenario]
    #[arg(long, value_name = "INTERVAL")]
    pub checkpoint_interval: Option<String>,
    /// `auto`, `background` or `blocking`
    #[arg(long, value_name = "MODE")]
    pub checkpoint_mode: Option<String>,
    /// Any other option of `respare run`, such as `--job-option stripe-width=8`
    #[arg(long = "job-option", value_name = "NAME[=VALUE]", allow_hyphen_values = true)]
    pub job_options: Vec<String>,
    /// How often each kind of run is repeated; the kinds alternate [default: suits the scenario]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub repeats: Option<u32>,
    /// The time after which one job counts as hung
    #[arg(long, default_value = "4h", value_parser = parse_duration)]
    pub timeout: Duration,
    /// The `respare` binary [default: the one beside this binary]
    #[arg(long, value_name = "FILE")]
    pub respare: Option<PathBuf>,
    /// Also writes the report to this file, as JSON
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
}

#[derive(Args)]
pub struct WorkloadOptions {
    #[command(flatten)]
    pub job: JobOptions,
    /// The state per rank of the ocean model
    #[arg(long, default_value = "16MiB", conflicts_with = "program")]
    pub state_size: ByteSize,
    /// The unprotected compute time of one job, from which the step count is calibrated
    #[arg(long, default_value = "8s", value_parser = parse_duration)]
    pub duration: Duration,
    /// The step count of one job, in place of --duration
    #[arg(long, conflicts_with = "duration", value_parser = value_parser!(u64).range(1..))]
    pub steps: Option<u64>,
    /// Compares only the `digest HEX` line, for a program whose other output holds timings
    #[arg(long)]
    pub digest_only: bool,
    /// Selects the targets and the times of failures
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// A program in place of the ocean model; `{steps}` in its arguments becomes the step count
    #[arg(last = true)]
    pub program: Vec<String>,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum PlotKind {
    /// Checkpoint and recovery times against the rank count, one report per point
    Scaling,
    /// The phases of the median recovery of each kind of failure
    Timeline,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum RankProgram {
    CheckpointCall,
    Communicator,
}
