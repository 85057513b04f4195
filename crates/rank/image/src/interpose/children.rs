//! Starts programs with the variables of the current generation, also from a copy of the environment
//! that is older than the last restore, such as Python's `os.environ`.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Release};

use crate::environment::split_variable;

/// The copy is on the stack, since a child of `vfork` cannot allocate.
const MAX_VARIABLE_COUNT: usize = 4096;

type Variables = *const *const c_char;
type Pointer = *const c_void;

/// It is null before the first restore.
static GENERATION_VARIABLES: AtomicPtr<Vec<CString>> = AtomicPtr::new(null_mut());

pub fn record_generation_variables() {
    let variables = crate::lower::get_lower_half().get_generation_variables().to_vec();
    // The previous list stays, since a suspended thread can be reading it.
    GENERATION_VARIABLES.store(Box::into_raw(Box::new(variables)), Release);
}

/// Calls `start` with the current value of each variable that the agent sets. Returns `None` if
/// there are too many variables.
unsafe fn start_program(
    variables: Variables,
    start: impl FnOnce(Variables) -> c_int,
) -> Option<c_int> {
    // SAFETY: the list is never freed.
    match unsafe { GENERATION_VARIABLES.load(Acquire).as_ref() } {
        // SAFETY: the caller provides the variables.
        Some(current) if !variables.is_null() => unsafe {
            start_with_copy(variables, current, start)
        },
        _ => Some(start(variables)),
    }
}

#[inline(never)]
unsafe fn start_with_copy(
    variables: Variables,
    current: &[CString],
    start: impl FnOnce(Variables) -> c_int,
) -> Option<c_int> {
    let mut copy = [std::ptr::null(); MAX_VARIABLE_COUNT];
    for index in 0..MAX_VARIABLE_COUNT {
        // SAFETY: `variables` is an array of strings that ends with a null pointer.
        let variable = match unsafe { *variables.add(index) } {
            variable if variable.is_null() => return Some(start(copy.as_ptr())),
            // SAFETY: as above.
            variable => unsafe { CStr::from_ptr(variable) },
        };
        let has_same_name =
            |other: &&CString| split_variable(other).0 == split_variable(variable).0;
        copy[index] =
            current.iter().find(has_same_name).map_or(variable, CString::as_c_str).as_ptr();
    }
    None
}

unsafe fn execute_program(variables: Variables, execute: impl FnOnce(Variables) -> c_int) -> c_int {
    // SAFETY: the caller's obligation is the same.
    unsafe { start_program(variables, execute) }.unwrap_or_else(|| {
        errno::set_errno(errno::Errno(libc::E2BIG));
        -1
    })
}

interpose! {
    fn execve(path: Pointer, arguments: Pointer, variables: Variables) -> c_int
        = |next| execute_program(variables, |variables| next(path, arguments, variables));

    fn execvpe(path: Pointer, arguments: Pointer, variables: Variables) -> c_int
        = |next| execute_program(variables, |variables| next(path, arguments, variables));

    fn fexecve(file: c_int, arguments: Pointer, variables: Variables) -> c_int
        = |next| execute_program(variables, |variables| next(file, arguments, variables));

    fn posix_spawn(
        id: Pointer, path: Pointer, actions: Pointer, attributes: Pointer, arguments: Pointer,
        variables: Variables,
    ) -> c_int, version "GLIBC_2.15" = |next| {
        let spawn = |variables| next(id, path, actions, attributes, arguments, variables);
        start_program(variables, spawn).unwrap_or(libc::E2BIG)
    };

    fn posix_spawnp(
        id: Pointer, path: Pointer, actions: Pointer, attributes: Pointer, arguments: Pointer,
        variables: Variables,
    ) -> c_int, version "GLIBC_2.15" = |next| {
        let spawn = |variables| next(id, path, actions, attributes, arguments, variables);
        start_program(variables, spawn).unwrap_or(libc::E2BIG)
    };
}
