//! The upper half's part of process images. It is preloaded into the application and saved with it.
//!
//! Code that runs while other threads are suspended must not take a lock that they can hold. It
//! therefore calls neither the application's `malloc` nor the dynamic loader.

#![cfg(target_arch = "x86_64")]

pub mod checkpoint_calls;
mod cut;
mod environment;
mod forced_cut;
pub mod interpose;
mod lease;
mod libraries;
mod loader;
mod loader_mappings;
mod lower;
mod member;
mod output_paths;
mod process;
mod program_start;
mod proxy_thread;
mod register_area;
mod reserved_addresses;
mod runtime_stack;
mod scheduling;
mod signal_frame;
mod signals;
mod staging;
mod stdout_buffering;
mod suspension;
mod thread_state;
mod thread_storage;
mod tile_registers;
mod tree_launch;
mod tree_manager;
mod unmapping;
mod wait_state;

pub use cut::{
    MpiLayer, announce_mpi_ready, call_lower_in_step, check_first_call_timeout,
    decline_requested_cut, enter_world_collective, is_cut_requested, is_next_cut_awaited,
    record_operation, report_waiting, take_requested_cut,
};
pub use environment::is_switch_on;
pub use forced_cut::get_late_cut_state;
pub use interpose::{get_recovery_nanoseconds, read_host_time};
pub use lower::{call_lower, call_upper, find_lower_symbol, report_input};
pub use process::{
    fail_generation, fail_restore, fail_unsupported, finish_mpi, finish_process,
    initialize_process, is_enabled, prepare_mpi_finalization, start_mpi,
};
pub use proxy_thread::{call_upper_from_any_thread, is_on_proxy_storage, start_proxy_thread};
pub use respare_image_abi::{ALIAS_REGION, patch_function_entries};
pub use suspension::CriticalSection;
pub use thread_storage::get_suspension_count;
pub use unmapping::replace_lower_pages;
pub use wait_state::{
    enter_runtime_wait, enter_runtime_work, enter_user_operation, get_abort_state,
};
