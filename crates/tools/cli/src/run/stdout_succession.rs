//! Prints the ranks' published stdout, of which each launch of a job has a consecutive part.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use respare_publisher::{EpochStage, StdoutMerger, StdoutUpdate};
use respare_types::JobId;

use super::printer::Printer;

pub enum PrinterInput {
    Update(StdoutUpdate),
    /// This launch has the job now. A previous launcher that is alive writes `state_path` within `timeout`.
    Resume {
        state_path: PathBuf,
        timeout: Duration,
    },
    /// The next launch continues from `state_path`.
    Suspend {
        state_path: PathBuf,
    },
}

/// Returns the file with the state of the merger at the start of the launch `launch_index`.
pub fn get_state_path(output_directory: &Path, job: JobId, launch_index: usize) -> PathBuf {
    output_directory.join(format!(".respare/stdout-state-{job}-{launch_index}"))
}

fn wait_for_state(path: &Path, timeout: Duration) -> Option<Vec<u8>> {
    let deadline = Instant::now() + timeout;
    loop {
        let bytes = respare_publisher::nfs::refresh_entry(path).and_then(|()| std::fs::read(path));
        if bytes.is_ok() || Instant::now() >= deadline {
            return bytes.ok();
        }
        std::thread::sleep(super::take_over::RECORD_POLL_INTERVAL);
    }
}

/// Returns the merger of the previous launcher, and adds the inputs that arrive meanwhile to `pending`.
/// Returns `None` if this launch never gets the job.
fn resume_merger(
    worker_count: u32,
    inputs: &mpsc::Receiver<PrinterInput>,
    pending: &mut Vec<PrinterInput>,
) -> Option<StdoutMerger> {
    let state = loop {
        match inputs.recv() {
            Ok(PrinterInput::Resume { state_path, timeout }) => {
                break wait_for_state(&state_path, timeout);
            }
            Ok(input) => pending.push(input),
            Err(_) => return None,
        }
    };
    if let Some(Ok(merger)) = state.as_deref().map(StdoutMerger::decode_state) {
        return Some(merger);
    }
    crate::console::print_diagnostic(
        "WARNING: the previous `respare run` is lost, so stdout can omit or repeat lines here; the ranks' \
         logs are complete",
    );
    pending.extend(inputs.try_iter());
    let updates = pending.iter().filter_map(|input| match input {
        PrinterInput::Update(update) if matches!(update.stage, EpochStage::Saved(_)) => {
            Some(update)
        }
        _ => None,
    });
    Some(StdoutMerger::resume_after_gaps(worker_count, updates.collect()))
}

/// Returns once `inputs` is closed.
pub fn print_stdout(
    worker_count: u32,
    is_take_over: bool,
    inputs: mpsc::Receiver<PrinterInput>,
) -> Printer {
    let mut pending = Vec::new();
    let merger = match is_take_over {
        true => resume_merger(worker_count, &inputs, &mut pending),
        false => Some(StdoutMerger::new(worker_count)),
    };
    let Some(merger) = merger else { return Printer::new(StdoutMerger::new(worker_count)) };
    let mut printer = Printer::new(merger);
    for input in pending.into_iter().chain(inputs) {
        match input {
            PrinterInput::Update(update) => printer.add_update(update),
            PrinterInput::Resume { .. } => {}
            PrinterInput::Suspend { state_path } => {
                printer.save_state(&state_path).unwrap_or_else(|error| tracing::warn!("{error:#}"))
            }
        }
    }
    printer
}
