//! Each rank prepares two logs under one temporary name, and appends to both in every step.

mod gate;

use std::io::Write;
use std::time::Duration;
use std::{env, fs, thread};

struct Model {
    sum: u64,
    logs: Vec<respare::AppendFile>,
}

impl respare::State for Model {
    fn list_regions<'a>(&'a mut self, regions: &mut respare::Regions<'a>) {
        regions.protect_value("sum", &mut self.sum);
    }
}

fn create_state(info: respare::RankInfo) -> respare::ProgramResult<Model> {
    let mut logs = Vec::new();
    for field in ["ocean", "ice"] {
        let stem = if env::var("CONTROL").is_ok_and(|value| !value.is_empty()) { field } else { "log" };
        let temporary_name = format!("{stem}-{}.partial", info.rank);
        let mut log = respare::AppendFile::open(&temporary_name)?;
        writeln!(log, "{field}")?;
        fs::rename(temporary_name, format!("{field}-{}.txt", info.rank))?;
        logs.push(log);
    }
    Ok(Model { sum: 0, logs })
}

fn compute_steps(process: &mut respare::Process, model: &mut Model) -> respare::ProgramResult {
    for step in process.get_first_step()..120 {
        gate::checkpoint_at_gate(process, step, model)?;
        model.sum += process.get_communicator().all_reduce_value(step, |left, right| left + right)?;
        for (index, log) in model.logs.iter_mut().enumerate() {
            writeln!(log, "{index} {}", model.sum)?;
        }
        thread::sleep(Duration::from_millis(12));
    }
    Ok(())
}

fn main() -> std::process::ExitCode {
    respare::run(create_state, compute_steps)
}
