//! Prints the ranks' published stdout, of which each launch of a job has a consecutive part.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::Context;
use respare_publisher::last_stdout::{EpochStage, LastStdout};
use respare_publisher::{BlockingWriter, StdoutMerger, StdoutUpdate, create_spooled_pipe};
use respare_types::JobId;

const STDOUT_BUFFER_BYTES: usize = 256 << 10;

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
) -> anyhow::Result<Option<StdoutMerger>> {
    let state = loop {
        match inputs.recv() {
            Ok(PrinterInput::Resume { state_path, timeout }) => {
                break wait_for_state(&state_path, timeout);
            }
            Ok(input) => pending.push(input),
            Err(_) => return Ok(None),
        }
    };
    if let Some(state) = state {
        return Ok(Some(StdoutMerger::decode_state(&state)?));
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
    Ok(Some(StdoutMerger::resume_after_gaps(worker_count, updates.collect())))
}

/// Returns whether all of stdout is printed; it is not if its reader has left. It takes each update
/// at once, so that what a paused reader has not taken goes to a spool.
pub fn print_stdout(
    worker_count: u32,
    is_take_over: bool,
    inputs: mpsc::Receiver<PrinterInput>,
    last_stdout: &mut LastStdout,
) -> anyhow::Result<bool> {
    let mut pending = Vec::new();
    let merger = match is_take_over {
        true => resume_merger(worker_count, &inputs, &mut pending)?,
        false => Some(StdoutMerger::new(worker_count)),
    };
    let Some(mut merger) = merger else { return Ok(false) };
    let (reader, writer) = create_spooled_pipe();
    let printer = std::thread::spawn(|| reader.copy_to(&mut BlockingWriter(std::io::stdout())));
    let mut writer = std::io::BufWriter::with_capacity(STDOUT_BUFFER_BYTES, writer);
    let mut is_suspended = false;
    let result = pending.into_iter().chain(inputs).try_for_each(|input| match input {
        PrinterInput::Update(update) => last_stdout
            .filter_update(update)
            .map_or(Ok(()), |update| merger.add_update(update, &mut writer)),
        PrinterInput::Resume { .. } => Ok(()),
        PrinterInput::Suspend { state_path } => {
            is_suspended = true;
            crate::secret::write_private_file(&state_path, &merger.take_state()?)
                .map_err(std::io::Error::other)
        }
    });
    drop(writer);
    match printer.join().expect("the printer does not panic").and(result) {
        // The reader has seen enough, as `head` has.
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => return Ok(false),
        result => {
            result.context("cannot write to stdout; the output directory has the ranks' logs")?
        }
    }
    last_stdout.merger = (!merger.is_complete() && !is_suspended).then_some(merger);
    anyhow::ensure!(
        last_stdout.merger.is_none(),
        "stdout is incomplete; the output directory has the ranks' logs"
    );
    Ok(!is_suspended)
}
