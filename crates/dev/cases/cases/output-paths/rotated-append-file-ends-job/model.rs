//! Rotates its log in the first step, and keeps appending to both files.

mod gate;

use std::io::Write;
use std::time::Duration;
use std::{env, fs, thread};

struct Model {
    sum: u64,
    log_name: String,
    logs: Vec<respare::AppendFile>,
}

impl respare::State for Model {
    fn list_regions<'a>(&'a mut self, regions: &mut respare::Regions<'a>) {
        regions.protect_value("sum", &mut self.sum);
    }
}

fn create_state(info: respare::RankInfo) -> respare::ProgramResult<Model> {
    let log_name = format!("log-{}", info.rank);
    Ok(Model { sum: 0, logs: vec![respare::AppendFile::open(&log_name)?], log_name })
}

fn compute_steps(process: &mut respare::Process, model: &mut Model) -> respare::ProgramResult {
    for step in process.get_first_step()..600 {
        gate::checkpoint_at_gate(process, step, model)?;
        model.sum += step;
        if step == 0 {
            fs::rename(&model.log_name, format!("{}.old", model.log_name))?;
            if env::var("CONTROL").is_ok_and(|value| !value.is_empty()) {
                model.logs.clear();
            }
            model.logs.push(respare::AppendFile::open(&model.log_name)?);
        }
        for log in &mut model.logs {
            writeln!(log, "{}", model.sum)?;
        }
        thread::sleep(Duration::from_millis(12));
    }
    Ok(())
}

fn main() -> std::process::ExitCode {
    respare::run(create_state, compute_steps)
}
