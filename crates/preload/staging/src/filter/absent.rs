//! What `mod.rs` provides, for the architectures that have no filter.

use core::ffi::c_long;

use crate::kernel::Arguments;

pub(crate) fn is_filtered_call(_number: c_long) -> bool {
    false
}

pub(crate) fn check_memory_call(_number: c_long, _arguments: &Arguments, result: c_long) -> c_long {
    result
}

pub(crate) fn with_address_layout<T>(_is_ldconfig: bool, execute: impl FnOnce() -> T) -> T {
    execute()
}

pub(crate) fn finish_setup() {}
pub(crate) fn restore_filters() {}
pub(crate) fn unblock_filter_signal() {}
pub(crate) fn check_loaded_sites() {}
pub(crate) fn trap_inline_writes() {}
pub(crate) fn trap_libc_code() {}
pub(crate) fn redirect_handle_symbols() {}

pub(crate) fn call_with_large_stack<T>(function: impl FnOnce() -> T) -> crate::Result<T> {
    Ok(function())
}
