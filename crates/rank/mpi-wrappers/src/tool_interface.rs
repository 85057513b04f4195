//! The `MPI_T` functions. They work without `MPI_Init`, so the application's own copy of the library runs
//! them, and their indexes and handles are part of the image. That copy does not communicate.

use std::ffi::c_int;

use crate::abi;

/// Their handles would observe the idle copy.
const MEASURING_FUNCTIONS: [&str; 2] = ["T_pvar_handle_alloc", "T_event_handle_alloc"];

/// `name` lacks the prefix `MPI_`. A control variable that is written can select another order of a sum.
pub(crate) fn runs_in_upper_half(name: &str) -> bool {
    name.starts_with("T_") && name != "T_cvar_write" && !MEASURING_FUNCTIONS.contains(&name)
}

/// Returns names without the prefix `MPI_`, and the addresses of their wrappers.
pub(crate) fn list_wrappers() -> [(&'static str, usize); 2] {
    MEASURING_FUNCTIONS.map(|name| (name, deny_handle as *const () as usize))
}

extern "C" fn deny_handle() -> c_int {
    abi::get_out_of_handles_error()
}
