//! Runs the files that the job has written, and keeps child processes staged.
//!
//! The exec functions run after `vfork`, so they allocate only on the stack.

#[cfg(target_arch = "x86_64")]
mod libc_entry;
mod lookup;
#[cfg(not(target_arch = "x86_64"))]
mod spawn_actions;
mod stack_array;
mod variables;

use core::ffi::{CStr, c_int};
use core::ptr;

use libc::AT_FDCWD;
use respare_interpose::{Errno, PathBuffer, borrow_text, export, interpose};

#[cfg(target_arch = "x86_64")]
pub(crate) use self::libc_entry::enter_execve;
use self::lookup::find_program;
pub(crate) use self::lookup::translate_path;
pub(crate) use self::stack_array::with_stack_array;
use self::variables::with_complete_environment;
pub(crate) use self::variables::{is_agent_library, prepare_shell};
use crate::agent::Message;
use crate::deferred_errors::check_deferred_errors;
use crate::environment::{StringList, get_environment};
use crate::system_calls::call_kernel_directly;
use crate::{Opaque, Result, Text, kernel};

fn get_pointer(path: Option<&CStr>) -> Text {
    path.map_or(ptr::null(), CStr::as_ptr)
}

/// Checks the descriptors that the kernel closes when it starts `file`. A search tries absent files.
fn check_closed_descriptors(file: Option<&CStr>) {
    if file.is_none_or(|file| kernel::check_access(file, libc::X_OK).is_ok()) {
        check_deferred_errors(|descriptor| !kernel::is_inheritable(descriptor));
    }
}

/// Makes the system call `execveat` for a `path` that is staged already, and that names `file`.
fn start_program(
    file: Option<&CStr>,
    directory: c_int,
    path: Option<&CStr>,
    words: StringList,
    variables: StringList,
    flags: c_int,
) -> c_int {
    check_closed_descriptors(file);
    let arguments = pack_arguments!(
        directory,
        get_pointer(path),
        words.as_pointer(),
        variables.as_pointer(),
        flags
    );
    // SAFETY: the arguments are those of `execveat`.
    let execute = || unsafe {
        match crate::image::IMAGE_FUNCTIONS.call_execveat {
            Some(call_execveat) => call_execveat(&arguments, call_kernel_directly),
            None => call_kernel_directly(libc::SYS_execveat, &arguments),
        }
    };
    let result = crate::filter::with_address_layout(file.is_some_and(lookup::is_ldconfig), execute);
    file.inspect(|file| crate::failures::check_failed_start(file));
    result as c_int
}

/// Serves the system call `execveat`.
pub(crate) fn execute_program(
    directory: c_int,
    path: Option<&CStr>,
    words: StringList,
    variables: StringList,
    flags: c_int,
) -> c_int {
    #[cfg(target_arch = "x86_64")]
    if directory == AT_FDCWD && flags == 0 && !crate::call_state::has_staged_paths() {
        return libc_entry::execute_path(path, words, variables);
    }
    execute_at_directory(directory, path, words, variables, flags)
        .unwrap_or_else(Errno::report_failure)
}

#[inline(never)]
fn execute_at_directory(
    directory: c_int,
    path: Option<&CStr>,
    words: StringList,
    variables: StringList,
    flags: c_int,
) -> Result<c_int> {
    let mut own_path = PathBuffer::new();
    let mut file = path;
    if let Some(path) =
        path.map(CStr::to_bytes).filter(|path| directory != AT_FDCWD && !path.starts_with(b"/"))
    {
        kernel::read_descriptor_path(directory, &mut own_path);
        if !path.is_empty() {
            own_path.append_text(b"/")?;
            own_path.append_text(path)?;
        }
        file = Some(own_path.as_c_str());
    }
    let mut message = Message::create_on_stack();
    let staged_path = find_program(&mut message, file, false)?;
    let path = staged_path.filter(|_| path.is_some_and(|path| !path.is_empty())).or(path);
    Ok(with_complete_environment(variables, |variables| {
        start_program(staged_path.or(file), directory, path, words, variables, flags)
    }))
}

/// Calls `execute`, a function of glibc, with the path and the variables that it must use.
fn execute_with_libc(
    path: Option<&CStr>,
    searches: bool,
    variables: StringList,
    execute: impl FnOnce(Text, StringList) -> c_int,
) -> c_int {
    let mut message = Message::create_on_stack();
    let staged_path = match find_program(&mut message, path, searches) {
        Ok(staged_path) => staged_path,
        Err(error) => return error.report_failure(),
    };
    // The redirected entry needs the path by which the program knows a script.
    #[cfg(target_arch = "x86_64")]
    let staged_path = staged_path.filter(|path| libc_entry::ScriptLine::read_file(path).is_none());
    #[cfg(not(target_arch = "x86_64"))]
    check_closed_descriptors(None);
    with_complete_environment(variables, |variables| {
        execute(get_pointer(staged_path.or(path)), variables)
    })
}

/// The child's calls reach the redirected entries of glibc, so each path is staged when it is used.
#[cfg(target_arch = "x86_64")]
fn spawn_with_libc(
    path: Option<&CStr>,
    _searches: bool,
    variables: StringList,
    spawn: impl FnOnce(Text, StringList) -> c_int,
) -> c_int {
    let _call = crate::call_state::ActiveCall::begin();
    let is_spawning = &crate::call_state::get_thread_state().is_spawning;
    is_spawning.set(true);
    let result =
        with_complete_environment(variables, |variables| spawn(get_pointer(path), variables));
    is_spawning.set(false);
    result
}

#[cfg(not(target_arch = "x86_64"))]
fn spawn_with_libc(
    path: Option<&CStr>,
    searches: bool,
    variables: StringList,
    spawn: impl FnOnce(Text, StringList) -> c_int,
) -> c_int {
    // The child inherits the signal mask.
    let call = crate::call_state::ForwardedCall::begin();
    match find_program(&mut Message::new(), path, searches) {
        Ok(staged_path) => with_complete_environment(variables, |variables| {
            call.run_interruptibly(|| spawn(get_pointer(staged_path.or(path)), variables))
        }),
        Err(error) => error.0,
    }
}

interpose! {
    fn execve(path: Text, words: StringList<'_>, variables: StringList<'_>) -> c_int =
        |next| execute_with_libc(borrow_text(path), false, variables, |path, variables| {
            next(path, words, variables)
        });
    fn execvpe(path: Text, words: StringList<'_>, variables: StringList<'_>) -> c_int =
        |next| execute_with_libc(borrow_text(path), true, variables, |path, variables| {
            next(path, words, variables)
        });

    fn posix_spawn(
        id: Opaque, path: Text, actions: Opaque, attributes: Opaque,
        words: StringList<'_>, variables: StringList<'_>
    ) -> c_int = |next| spawn_with_libc(borrow_text(path), false, variables, |path, variables| {
        next(id, path, actions, attributes, words, variables)
    });
    fn posix_spawnp(
        id: Opaque, path: Text, actions: Opaque, attributes: Opaque,
        words: StringList<'_>, variables: StringList<'_>
    ) -> c_int = |next| spawn_with_libc(borrow_text(path), true, variables, |path, variables| {
        next(id, path, actions, attributes, words, variables)
    });
}

export! {
    fn execv(path: Text, words: StringList<'_>) -> c_int = execve(path, words, get_environment());
    fn execvp(path: Text, words: StringList<'_>) -> c_int = execvpe(path, words, get_environment());

    fn fexecve(descriptor: c_int, words: StringList<'_>, variables: StringList<'_>) -> c_int = {
        if descriptor < 0 || words.as_pointer().is_null() || variables.as_pointer().is_null() {
            return Errno(libc::EINVAL).report_failure();
        }
        with_complete_environment(variables, |variables| {
            start_program(None, descriptor, Some(c""), words, variables, libc::AT_EMPTY_PATH)
        })
    };
}
