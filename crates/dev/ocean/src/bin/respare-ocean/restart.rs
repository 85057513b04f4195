//! The model's own restart files, through which one job continues another.

use std::io::ErrorKind;

use respare::{OutputMode, Process, ProgramResult};

use crate::model::Model;
use crate::output::write_file;

fn get_restart_name(process: &Process) -> String {
    format!("restart/rank-{}-of-{}", process.get_rank(), process.get_rank_count())
}

/// Writes the state at the top of `step`.
pub fn write_restart(process: &mut Process, model: &Model, step: u64) -> ProgramResult {
    let globals = bytemuck::bytes_of(&model.globals);
    let bytes = [&step.to_le_bytes(), globals, bytemuck::cast_slice(model.get_fields())].concat();
    write_file(process, &get_restart_name(process), OutputMode::Create, &bytes)
}

/// Fills `model` from the restart in the output directory and returns its step; 0 if there is none.
pub fn read_restart(process: &mut Process, model: &mut Model) -> ProgramResult<u64> {
    let name = get_restart_name(process);
    let bytes = match std::fs::read(process.get_output_path(&name, OutputMode::Update)?) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        bytes => bytes?,
    };
    let mut step = 0;
    if let Some((step_bytes, state)) = bytes.split_first_chunk() {
        let globals_size = size_of_val(&model.globals);
        if state.len() != globals_size + size_of_val(model.get_fields()) {
            return Err(format!(
                "{name} does not fit this --state-size; use the options of the job that wrote it"
            )
            .into());
        }
        let (globals, fields) = state.split_at(globals_size);
        model.globals = bytemuck::pod_read_unaligned(globals);
        model.field_memory.copy_from_slice(fields);
        step = u64::from_le_bytes(*step_bytes);
    }
    // A job that was killed while it published can leave files of two restarts.
    let max_step = process.get_communicator().all_reduce_value(step, u64::max)?;
    if step != max_step {
        return Err(format!(
            "{name} is at step {step} and another rank's at {max_step}; the restart is incomplete"
        )
        .into());
    }
    Ok(step)
}
