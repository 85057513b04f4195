//! The functions of the library for process images, which only a rank with images has.

use core::ffi::{c_int, c_long};

use crate::kernel::Arguments;

pub(crate) type KernelCall = unsafe extern "C" fn(c_long, &Arguments) -> c_long;

#[repr(C)]
pub(crate) struct ImageFunctions {
    /// Returns the kernel's id for one that a restored rank has kept.
    pub(crate) convert_process_id: Option<extern "C" fn(libc::pid_t) -> libc::pid_t>,
    pub(crate) convert_process_file: Option<extern "C" fn(c_int)>,
    pub(crate) is_image_rank: Option<extern "C" fn() -> bool>,
    /// Passes `execveat` to the given function, with this generation's variables.
    pub(crate) call_execveat: Option<unsafe extern "C" fn(&Arguments, KernelCall) -> c_long>,
}

// SAFETY: `c/image_functions.c` defines this constant, in the same order.
unsafe extern "C" {
    pub(crate) safe static IMAGE_FUNCTIONS: ImageFunctions;
}
