//! Replaces the entry of glibc's `execve`. The child of `posix_spawn` has 32 KiB of stack there, which
//! is too small for the lookup or a large environment.

use core::ffi::{CStr, c_int};

use respare_interpose::{ByteString, PathBuffer, borrow_text};

use super::lookup::{find_program, open_program};
use super::stack_array::with_string_list;
use super::start_program;
use super::variables::{is_environment_complete, with_complete_environment};
use crate::agent::Message;
use crate::call_state::has_staged_paths;
use crate::environment::StringList;
use crate::writes::note_unlogged_writes;
use crate::{Result, Text, filter, kernel};

const MAX_SCRIPT_LINE_BYTES: usize = 256;

/// The first line of a script, with a zero byte after each of its two parts.
pub(super) struct ScriptLine {
    bytes: [u8; MAX_SCRIPT_LINE_BYTES],
    interpreter_start: usize,
    argument_start: Option<usize>,
}

impl ScriptLine {
    /// If `path` is an executable file that names its interpreter, splits that line as Linux does.
    pub(super) fn read_file(path: &CStr) -> Option<Self> {
        const BLANKS: &[u8] = b" \t";
        kernel::check_access(path, libc::X_OK).ok()?;
        let mut bytes = [0; MAX_SCRIPT_LINE_BYTES];
        open_program(path)?.read_at(&mut bytes[..MAX_SCRIPT_LINE_BYTES - 1], 0).ok()?;
        let line = bytes.split_before(0).0.split_before(b'\n').0;
        let end = line.iter().rposition(|byte| !BLANKS.contains(byte))? + 1;
        let words = line[..end].strip_prefix(b"#!")?.skip_bytes(BLANKS);
        let interpreter_start = end - words.len();
        let interpreter_length = words.iter().take_while(|byte| !BLANKS.contains(byte)).count();
        let argument_start = end - words[interpreter_length..].skip_bytes(BLANKS).len();
        bytes[interpreter_start + interpreter_length] = 0;
        bytes[end] = 0;
        let argument_start = (argument_start < end).then_some(argument_start);
        (interpreter_length > 0).then_some(Self { bytes, interpreter_start, argument_start })
    }

    fn get_part(&self, start: usize) -> &CStr {
        CStr::from_bytes_until_nul(&self.bytes[start..]).unwrap_or_default()
    }

    fn get_interpreter(&self) -> &CStr {
        self.get_part(self.interpreter_start)
    }
}

/// Writes the path that replaces `path`, if there is one. For a staged script, it writes that of the
/// interpreter, and returns the script's line.
#[inline(never)]
fn look_up_program(path: Option<&CStr>, result: &mut PathBuffer) -> Result<Option<ScriptLine>> {
    let mut message = Message::new();
    let Some(staged_path) = find_program(&mut message, path, false)? else { return Ok(None) };
    // The kernel would pass the path of the working copy to the interpreter.
    let Some(line) = ScriptLine::read_file(staged_path) else {
        return result.append_text(staged_path.to_bytes()).map(|()| None);
    };
    let interpreter = line.get_interpreter();
    result.append_text(
        find_program(&mut message, Some(interpreter), false)?.unwrap_or(interpreter).to_bytes(),
    )?;
    Ok(Some(line))
}

#[inline(never)]
pub(super) fn execute_path(path: Option<&CStr>, words: StringList, variables: StringList) -> c_int {
    let mut staged_path = PathBuffer::new();
    let mut script_line = None;
    if !has_staged_paths() {
        match filter::call_with_large_stack(|| look_up_program(path, &mut staged_path)).flatten() {
            Ok(line) => script_line = line,
            Err(error) => return error.report_failure(),
        }
    }
    let file = if staged_path.is_empty() { path } else { Some(staged_path.as_c_str()) };
    let start_with_words = |words: StringList| {
        let start =
            |variables: StringList| start_program(file, libc::AT_FDCWD, file, words, variables, 0);
        if !is_environment_complete(variables) {
            return with_complete_environment(variables, start);
        }
        note_unlogged_writes();
        start(variables)
    };
    let Some(line) = &script_line else { return start_with_words(words) };
    let first_words =
        [Some(line.get_interpreter()), line.argument_start.map(|start| line.get_part(start)), path];
    with_string_list(
        first_words.into_iter().flatten().chain(words.list_strings().skip(1)),
        start_with_words,
    )
}

pub(crate) unsafe extern "C" fn enter_execve(
    path: Text,
    words: StringList,
    variables: StringList,
) -> c_int {
    // SAFETY: the caller keeps the contract of `execve`.
    execute_path(unsafe { borrow_text(path) }, words, variables)
}
