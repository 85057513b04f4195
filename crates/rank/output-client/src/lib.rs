//! The rank's side of staged output, and what it shares with the agent's side.

mod agent;
mod client;
pub mod file_lock;
mod flush;
pub mod lazy_pages;
pub mod maps;
pub mod name;
pub mod open_files;
pub mod page;
pub mod private_directories;
pub mod protocol;
pub mod regions;
pub mod stdin;
pub mod symbols;
mod write_detector;

pub use agent::Agent;
pub use client::{OutputClient, make_progress_until_readable};
pub use flush::{StdoutFlusher, flush_all_streams};
pub use protocol::OutputMode;
