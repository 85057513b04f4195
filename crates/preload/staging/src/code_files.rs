//! Reports the executables, libraries and scripts that a process runs, and its inputs; see staging's
//! `code_files.rs` and `initialization/outside_inputs.rs`.

use core::ffi::{CStr, c_int};
use core::sync::atomic::Ordering::{Relaxed, SeqCst};
use core::sync::atomic::{AtomicBool, AtomicI32};

use libc::{AT_FDCWD, AT_SYMLINK_NOFOLLOW};
use respare_interpose::{ByteString, SavedErrno, borrow_text};

use crate::agent::{CallKind, Message, Outcome, PathCall, forward_call};
use crate::call_state::ForwardedCall;
use crate::environment::{StringList, has_agent, has_image_snapshots};
use crate::process_links::may_have_process_link;

// As in `protocol.rs`.
pub(crate) const CODE_FILE_FLAG: c_int = 1 << 29;
const LIBRARY_FLAG: c_int = 1 << 28;
const INPUT_READ_FLAG: c_int = 1 << 27;
const INPUT_STATUS_FLAG: c_int = 1 << 26;
/// Marks the script that an interpreter has started with. The agent ignores it.
pub(crate) const MAIN_SCRIPT_FLAG: c_int = 1 << 25;

const INTERPRETERS: [&str; 11] =
    ["sh", "bash", "dash", "ksh", "zsh", "csh", "tcsh", "perl", "ruby", "julia", "python"];
const SCRIPT_EXTENSIONS: [&str; 7] = [".sh", ".bash", ".csh", ".ksh", ".zsh", ".env", ".py"];

static IS_INTERPRETER: AtomicBool = AtomicBool::new(false);
static USES_IMAGES: AtomicBool = AtomicBool::new(false);

#[inline(never)]
fn report_file(directory: c_int, path: &CStr, flags: c_int) {
    let _errno = SavedErrno::save();
    let _call = ForwardedCall::begin();
    let _ = forward_call(
        &mut Message::new(),
        CallKind::Inspect.at_directory(directory, CODE_FILE_FLAG | flags),
        path,
    );
}

pub(crate) fn report_library(path: &CStr) {
    report_file(AT_FDCWD, path, LIBRARY_FLAG);
}

/// An installation of Python has thousands of modules, and an image holds those that it needs.
fn is_python_module(path: &[u8]) -> bool {
    path.contains_text(b"/lib/python") || path.contains_text(b"/lib64/python")
}

/// Reports `path` if this process is an interpreter, and the name is that of a script.
pub(crate) fn report_included_script(directory: c_int, path: &CStr) {
    if IS_INTERPRETER.load(Relaxed)
        && SCRIPT_EXTENSIONS.iter().any(|extension| path.to_bytes().ends_with(extension.as_bytes()))
        && !(USES_IMAGES.load(Relaxed) && is_python_module(path.to_bytes()))
    {
        report_file(directory, path, 0);
    }
}

/// Reports a call that reads or inspects `path`. Returns whether `message` has the path of a copy of
/// its first version.
pub(crate) fn redirect_input(message: &mut Message, call: PathCall, path: &CStr) -> bool {
    /// The kinds of report that the agent needs no more.
    static STOPPED_FLAGS: AtomicI32 = AtomicI32::new(0);
    let is_open = call.kind == CallKind::Open;
    let report_flag =
        if is_open && call.flags & libc::O_PATH == 0 { INPUT_READ_FLAG } else { INPUT_STATUS_FLAG };
    if STOPPED_FLAGS.load(SeqCst) & report_flag != 0
        || may_have_process_link(path.to_bytes())
        || path.to_bytes().starts_with(b"/proc/")
        || (is_open && call.flags & libc::O_TRUNC != 0)
    {
        return false;
    }
    let follows_link =
        call.flags & if is_open { libc::O_NOFOLLOW } else { AT_SYMLINK_NOFOLLOW } == 0;
    let flags = CODE_FILE_FLAG | report_flag | if follows_link { 0 } else { AT_SYMLINK_NOFOLLOW };
    let _errno = SavedErrno::save();
    let outcome =
        forward_call(message, CallKind::Inspect.at_directory(call.directory, flags), path);
    if outcome == Ok(Outcome::Done) {
        STOPPED_FLAGS.fetch_or(report_flag, SeqCst);
    }
    outcome == Ok(Outcome::Proceed) && message.get_payload().is_some()
}

/// `arguments` are those of `main`.
pub(crate) fn report_program(arguments: StringList) {
    let mut arguments = arguments.list_strings();
    let Some(program) = arguments.next().filter(|_| has_agent()) else { return };
    // SAFETY: this entry of the auxiliary vector is a string.
    if let Some(path) = unsafe { borrow_text(libc::getauxval(libc::AT_EXECFN) as _) } {
        report_file(AT_FDCWD, path, 0);
    }
    USES_IMAGES.store(has_image_snapshots(), Relaxed);
    let name = program.to_bytes().get_file_name().split(u8::is_ascii_digit).next();
    let is_interpreter =
        INTERPRETERS.iter().any(|interpreter| Some(interpreter.as_bytes()) == name);
    IS_INTERPRETER.store(is_interpreter, Relaxed);
    if is_interpreter
        && let Some(script) = arguments.find(|word| !word.to_bytes().starts_with(b"-"))
    {
        report_file(AT_FDCWD, script, MAIN_SCRIPT_FLAG);
    }
}
