//! Gives `getenv`, and the programs that a restored process executes, the variables of this generation.
//! `exec` also ignores the suspension signal until the new program can handle it.
//!
//! `exec` runs after `vfork`, or after a `fork` of several threads, so it takes no lock.

use std::ffi::{CStr, c_char, c_long};
use std::io;

use respare_image_abi::signal_action::{SUSPENSION_SIGNAL, SignalAction};
use respare_image_abi::system_call::{check_result, invoke};
use respare_image_abi::{find_jump_target, patch_function_entries};
use respare_rank_ipc::environment::PROCESS_IDS;

use super::identity::find_process_id_variable;
use crate::environment::{
    find_substitute, find_substitute_value, has_substitutions, split_variable,
};
use crate::stdout_buffering::find_hydra_default;

/// The index of the environment among the arguments of `execveat`.
const ENVIRONMENT_INDEX: usize = 3;
/// The child of `posix_spawn` has 32 KiB of stack.
const MAX_STACK_SLOT_COUNT: usize = 512;

type Variable = *const c_char;
/// Makes a system call, and sets `errno` if it fails.
type SystemCall = unsafe extern "C" fn(c_long, &[usize; 6]) -> c_long;

/// Redirects libc's `execve`, unless the library that stages files has done so. That one calls
/// [`respare_call_execveat`] itself.
pub fn redirect_execve() -> io::Result<()> {
    // SAFETY: the entry is that of `execve`, and the target has its signature.
    unsafe {
        let entry = super::find_libc_entry(c"execve");
        match find_jump_target(entry) {
            Some(_) => Ok(()),
            None => patch_function_entries(&[(entry, enter_execve as *const () as usize)]),
        }
    }
}

unsafe extern "C" fn enter_execve(path: usize, words: usize, variables: usize) -> c_long {
    let arguments = [libc::AT_FDCWD as usize, path, words, variables, 0, 0];
    // SAFETY: the application keeps the contract of `execve`.
    unsafe { respare_call_execveat(&arguments, call_kernel) }
}

unsafe extern "C" fn call_kernel(number: c_long, arguments: &[usize; 6]) -> c_long {
    // SAFETY: the caller vouches for the arguments.
    check_result(unsafe { invoke(number, *arguments) }).map_or_else(set_error, |it| it as c_long)
}

fn set_error(error: io::Error) -> c_long {
    errno::set_errno(errno::Errno(error.raw_os_error().unwrap_or(libc::EIO)));
    -1
}

/// Passes `execveat` to `call`, with a copy of the environment in `arguments`.
#[unsafe(no_mangle)]
unsafe extern "C" fn respare_call_execveat(arguments: &[usize; 6], call: SystemCall) -> c_long {
    let action = SignalAction::read(SUSPENSION_SIGNAL);
    // SAFETY: the application keeps the contract of `execveat`, and the process has had `action`.
    unsafe {
        SignalAction { handler: libc::SIG_IGN, ..action }.install(SUSPENSION_SIGNAL);
        let result = call_with_substitutes(arguments, call);
        action.install(SUSPENSION_SIGNAL);
        result
    }
}

unsafe fn call_with_substitutes(arguments: &[usize; 6], call: SystemCall) -> c_long {
    let variables = arguments[ENVIRONMENT_INDEX] as *const Variable;
    // SAFETY: `variables` is null or an array of strings that ends with a null pointer. The mapping
    // replaces none, and has a slot for each element.
    unsafe {
        let id_variable = find_process_id_variable();
        if variables.is_null() || !has_substitutions() && id_variable.is_none() {
            return call(libc::SYS_execveat, arguments);
        }
        let count = (0..).take_while(|&index| !variables.add(index).read().is_null()).count();
        let call_with_copy = |slots: *mut Variable| {
            let entries = (0..count).map(|index| CStr::from_ptr(variables.add(index).read()));
            let entries = entries.filter(|entry| split_variable(entry).0 != PROCESS_IDS.as_bytes());
            let entries = entries.map(|entry| find_substitute(entry).unwrap_or(entry));
            for (index, entry) in entries.chain(id_variable).enumerate() {
                slots.add(index).write(entry.as_ptr());
            }
            let mut arguments = *arguments;
            arguments[ENVIRONMENT_INDEX] = slots as usize;
            call(libc::SYS_execveat, &arguments)
        };
        let slot_count = count + 2;
        if slot_count <= MAX_STACK_SLOT_COUNT {
            return call_with_copy([std::ptr::null(); MAX_STACK_SLOT_COUNT].as_mut_ptr());
        }
        // After `vfork`, a successful call leaves this mapping in the parent.
        let length = slot_count * size_of::<Variable>();
        let protection = (libc::PROT_READ | libc::PROT_WRITE) as usize;
        let flags = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS) as usize;
        let mapping =
            check_result(invoke(libc::SYS_mmap, [0, length, protection, flags, usize::MAX]));
        mapping.map_or_else(set_error, |start| {
            let result = call_with_copy(start as *mut Variable);
            invoke(libc::SYS_munmap, [start, length]);
            result
        })
    }
}

/// `value` is the result of `getenv` for `name`.
unsafe fn substitute_value(name: *const c_char, value: *const c_char) -> *const c_char {
    if value.is_null() {
        // SAFETY: `name` is a string.
        return find_hydra_default(unsafe { CStr::from_ptr(name) }).map_or(value, CStr::as_ptr);
    } else if !has_substitutions() {
        return value;
    }
    // SAFETY: both are strings.
    let (name, old_value) = unsafe { (CStr::from_ptr(name), CStr::from_ptr(value)) };
    find_substitute_value(name, old_value).map_or(value, CStr::as_ptr)
}

interpose! {
    fn getenv(name: *const c_char) -> *const c_char = |next| substitute_value(name, next(name));
    fn secure_getenv(name: *const c_char) -> *const c_char = |next| substitute_value(name, next(name));
}
