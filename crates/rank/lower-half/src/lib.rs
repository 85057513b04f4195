//! The lower half of a rank's process. It hosts the MPI library, talks to the agent, and saves and
//! restores the upper half. Nothing in it is saved.

#![cfg(target_arch = "x86_64")]

mod agent_link;
mod collectives;
mod confinement;
mod finalization;
mod host_variables;
mod image;
mod image_bytes;
mod memory;
mod mpi;
mod polling;
mod progress_hook;
mod runtime;
mod scratch_contents;
mod thread_pointers;
mod tree;
mod xpmem;

pub use confinement::redirect_heap;
pub use runtime::start_runtime;
pub use tree::run_tree_manager;
