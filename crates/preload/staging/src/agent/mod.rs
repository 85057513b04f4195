//! The client of the agent's socket; see staging's `location.rs` and `path_calls.rs`.

mod descriptor_limit;
mod message;
mod path_calls;

use libc::EPERM;
use respare_interpose::{Errno, SavedErrno, TextBuffer};

pub(crate) use self::descriptor_limit::{TaskKind, run_with_free_descriptor};
pub(crate) use self::message::{Message, Operation, Outcome, Packet, create_address};
pub(crate) use self::path_calls::{
    CallKind, PathCall, forward_call, forward_descriptor, forward_pair, resolve_call,
};
use crate::call_state::ForwardedCall;

/// Appends to a message the remedy for a program that staging cannot serve.
macro_rules! add_remedy {
    ($text:literal) => {
        concat!($text, "pass --no-stage-relative-paths to run without the protection of files")
    };
}
pub(crate) use add_remedy;

/// Ends the job. The three strings together complete "rank N ...".
#[cold]
#[inline(never)]
pub(crate) fn refuse_process(start: &str, middle: &[u8], end: &str) -> Errno {
    const MAX_MIDDLE_BYTES: usize = 512;
    let mut cause = TextBuffer::<1024>::new();
    let middle = &middle[..middle.len().min(MAX_MIDDLE_BYTES)];
    for &byte in [start.as_bytes(), middle, end.as_bytes()].into_iter().flatten() {
        // The agent expects UTF-8.
        let _ = cause.append_text(&[if byte.is_ascii() { byte } else { b'?' }]);
    }
    let _call = ForwardedCall::begin();
    Packet::<1088>::new().send_report(Operation::ReportUnprotected, Some(&cause), &[]);
    Errno(EPERM)
}

/// Sends an operation whose fields are a few integers, and waits for the reply.
pub(crate) fn send_short_report(operation: Operation, fields: &[u64]) {
    let _errno = SavedErrno::save();
    Packet::<64>::new().send_report(operation, None, fields);
}
