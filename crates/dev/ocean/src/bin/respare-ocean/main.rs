//! The ocean model as a protected program.

#![forbid(unsafe_code)]

mod model;
mod options;
mod output;
mod restart;

use std::process::ExitCode;

use clap::Parser;
use respare::{Process, ProgramResult};

use crate::model::Model;
use crate::options::Options;

fn main() -> ExitCode {
    let options = Options::parse();
    respare::run(
        |rank_info| Model::allocate(&options, rank_info),
        |process, model| run_model(&options, process, model),
    )
}

fn run_model(options: &Options, process: &mut Process, model: &mut Model) -> ProgramResult {
    let mut first_step = process.get_first_step();
    if process.get_restored_step().is_none() {
        model.initialize();
        if options.uses_restart {
            first_step = restart::read_restart(process, model)?;
        }
    }
    for step in first_step..options.step_count {
        process.checkpoint(step, model)?;
        if options.uses_restart && process.is_stop_requested() {
            return restart::write_restart(process, model, step);
        }
        model.run_step(process.get_communicator())?;
        output::write_periodic_output(options, process, model, step + 1)?;
    }
    if options.uses_restart && first_step < options.step_count {
        restart::write_restart(process, model, options.step_count)?;
    }
    if let Some(name) = &options.picture {
        output::write_picture(process, model, name)?;
    }
    output::print_digest(process, model)
}
