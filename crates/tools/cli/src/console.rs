//! The command's diagnostics, results and exit statuses.

use std::io::Write;
use std::path::Path;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use respare_agent::diagnostics::QueuedStderr;
use respare_publisher::BlockingWriter;
use respare_types::event::Outcome;

static IS_QUEUED: AtomicBool = AtomicBool::new(false);

/// From now on diagnostics never block. The stderr of an agent can lead to a dead host.
pub fn queue_diagnostics() {
    IS_QUEUED.store(true, Relaxed);
}

/// Prints one line of diagnostics. It is dropped if nobody reads stderr.
pub fn print_diagnostic(message: &str) {
    let line = format!("respare: {message}\n");
    let _ = match IS_QUEUED.load(Relaxed) {
        true => QueuedStderr.write_all(line.as_bytes()),
        false => BlockingWriter(std::io::stderr()).write_all(line.as_bytes()),
    };
}

/// Prints the result of a command. If the reader has gone, the exit status is that of SIGPIPE.
pub fn print_result(text: &str) -> anyhow::Result<ExitCode> {
    convert_write_result(writeln!(BlockingWriter(std::io::stdout()), "{text}"))
}

/// Returns the exit status after a write to stdout.
pub fn convert_write_result(result: std::io::Result<()>) -> anyhow::Result<ExitCode> {
    match result {
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => {
            Ok(get_signal_exit_code(rustix::process::Signal::PIPE.as_raw()))
        }
        result => Ok(result.map(|()| ExitCode::SUCCESS)?),
    }
}

/// Says where the output of a failed job is, and shows the end of it if the program has failed.
pub fn report_unpublished_output(output_directory: &Path, outcome: &Outcome) {
    let directory = output_directory.join(".respare/unpublished");
    if let Outcome::Failed(reason) = outcome {
        let messages = respare_publisher::format_last_messages(&directory, reason);
        messages.lines().for_each(print_diagnostic);
    }
    if directory.exists() {
        print_diagnostic(&format!("the ranks' unpublished output is in {}", directory.display()));
    }
}

/// Prints why a job did not succeed, and returns its exit status.
pub fn report_outcome(outcome: &Outcome) -> ExitCode {
    match outcome {
        Outcome::Succeeded => {}
        Outcome::Exited { reason: message, .. } | Outcome::Failed(message) => {
            print_diagnostic(&format!("the job failed: {message}"))
        }
        Outcome::Misconfigured(message) => print_diagnostic(&format!("error: {message}")),
        Outcome::Unrecoverable(message) => print_diagnostic(message),
    }
    ExitCode::from(outcome.get_exit_status())
}

/// Returns the exit status that a shell gives a process which `signal` ended.
pub fn get_signal_exit_code(signal: i32) -> ExitCode {
    ExitCode::from(128 + signal as u8)
}
