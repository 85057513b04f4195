//! What the two halves of a rank's process share.
//!
//! The upper half is the application with its libc, and is saved in an image. The lower half is the
//! MPI library under a second dynamic loader and libc. It lives in [`WINDOW`], and is never saved.
//! One compiler invocation builds both halves, so they call each other through Rust's ABI. Each has
//! its own allocator, so no owned value crosses between them.

#![cfg(target_arch = "x86_64")]

pub mod context;
mod cpu_set;
pub mod host_variables;
mod interface;
mod layout;
pub mod layout_addresses;
mod patch;
pub mod placeholders;
mod process_ids;
mod readable_pages;
pub mod signal_action;
pub mod system_call;
pub mod thread_pointer;
pub mod variables;
pub mod vdso;

pub use cpu_set::CpuSet;
pub use interface::{
    FileId, Handshake, IdChanges, InodeChange, Instruction, LowerHalf, OutputPathRequest,
    Restoration, ResumeFunction, SuspendedProcess, Task, WatchedPath,
};
pub use layout::*;
pub use patch::{
    JUMP_BYTES, find_jump_target, map_code_near, patch_function_entries, protect_code,
};
pub use process_ids::{
    GENERATION_ID_STEP, ProcessIdChange, find_application_id, find_tree_kernel_id,
};
pub use readable_pages::find_readable_prefix;
