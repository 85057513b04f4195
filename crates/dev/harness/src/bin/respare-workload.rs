//! The test program of the fault harness.

use clap::Parser;
use respare_harness::workload::{Options, run_workload};

fn main() -> std::process::ExitCode {
    run_workload(&Options::parse())
}
