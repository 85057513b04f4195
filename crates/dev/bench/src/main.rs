//! `respare-bench`: measures jobs from outside, through `respare run` and its event log.

#![forbid(unsafe_code)]

mod fault;
mod fencing;
mod figures;
mod memory;
mod microbenchmark;
mod options;
mod plot;
mod recovery;
mod report;
mod run;
mod scale_model;
mod scenario;
mod workload;

use std::path::Path;

use anyhow::{Context, Result};
use clap::Parser;

use crate::options::{Arguments, Command};
use crate::report::Report;

fn main() -> Result<std::process::ExitCode> {
    match Arguments::parse().command {
        Command::Measure(scenario) => {
            let report = scenario::run_scenario(&scenario)?;
            publish_report(&report, scenario.get_job_options().json.as_deref())?;
        }
        Command::CheckpointCost(options) => {
            publish_report(&scale_model::measure_scale_model(&options)?, options.json.as_deref())?;
        }
        Command::Fencing { kills, binaries } => fencing::measure_fencing(&binaries, kills)?,
        Command::Plot { kind, reports, output } => plot::draw_plot(kind, &reports, &output)?,
        Command::Rank { program } => return Ok(microbenchmark::run_rank(program)),
    }
    Ok(std::process::ExitCode::SUCCESS)
}

fn publish_report(report: &Report, json_path: Option<&Path>) -> Result<()> {
    println!("{report}");
    let Some(path) = json_path else { return Ok(()) };
    std::fs::write(path, serde_json::to_vec_pretty(report)?)
        .with_context(|| format!("cannot write --json {}", path.display()))
}
