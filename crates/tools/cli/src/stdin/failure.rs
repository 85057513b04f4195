//! Ends the process when stdin cannot be kept.

use std::io;

/// Handles the result of a thread. The RAM directory disappears when the job has ended.
pub(super) fn exit_on_error(result: io::Result<()>) {
    if let Some(error) = result.err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
        exit_after_error(&error);
    }
}

/// Ends this process, because rank 0 must not take a missing part of stdin for its end.
pub(super) fn exit_after_error(error: &io::Error) -> ! {
    crate::console::print_diagnostic(&format!(
        "cannot keep stdin for rank 0 in --ram-directory: {error}"
    ));
    std::process::exit(2)
}
