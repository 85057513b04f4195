//! The rank's side of staged output, and what it shares with the agent's side (`respare-output`).

mod client;
mod cpp_streams;
mod file_buffers;
mod fortran;
mod held_file;
mod inputs;
mod memory;
pub mod name;
pub mod open_files;
pub mod page;
pub mod protocol;
mod reopen;
mod streams;
pub mod symbols;
mod write_detector;

pub use client::OutputClient;
pub use inputs::{InputError, InputTracker, Language, MONITOR_LIBRARY, note_language};
pub use protocol::OutputMode;
pub use streams::flush_all_streams;
