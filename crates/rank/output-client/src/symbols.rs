//! Finds symbols of libraries that the program may link and this library does not.

use std::ffi::{CStr, c_void};
use std::ptr::NonNull;

/// Returns the address of `name` if a loaded library defines it.
pub fn find_symbol(name: &CStr) -> Option<NonNull<c_void>> {
    // SAFETY: `name` is a C string, and the lookup loads nothing.
    NonNull::new(unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) })
}

/// # Safety
/// `F` is the function pointer type of the symbol `name`.
pub unsafe fn find_function<F: Copy>(name: &CStr) -> Option<F> {
    // SAFETY: guaranteed by the caller.
    find_symbol(name).map(|address| unsafe { std::mem::transmute_copy(&address) })
}
