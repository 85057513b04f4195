//! Stages the output of a worker's ranks, and seals it at each epoch for `respare-publisher`.
//!
//! | Stage | Modules |
//! |---|---|
//! | Ranks write | `server`, `client`, `workspace`, `location`, `outside`, `histories`, `identities`, `journal`, `path_calls`, `segments`, `preload/` |
//! | Output that a restore would falsify is refused | `unstaged`, `readers`, `renamed_inputs`, `step_files` |
//! | Calls that bypass glibc are trapped | `preload/filter.c` |
//! | A repeated initialization sees its first files | `initialization` |
//! | An epoch is sealed | `timeline`, `rounds`, `write_log`, `sealer`, `sealed_copies`, `vanished_copies`, `nfs_holders`, `hard_links`, `published_entries`, `origins` |
//! | Images save temporary files | `temporary`, `undo_log`, `cache_entries`, `script_processes` |
//! | A saved epoch is published | `background` |

mod background;
mod cache_entries;
mod client;
mod directory_handles;
mod directory_renames;
mod directory_times;
mod hard_links;
mod histories;
mod identities;
mod imports;
mod initialization;
mod journal;
mod listener;
mod location;
mod mpi_scratch_files;
mod name_locks;
mod nfs_holders;
mod origins;
mod outside;
mod path_calls;
mod path_status;
mod path_suffix;
mod published_entries;
mod readers;
mod renamed_inputs;
mod rounds;
mod script_processes;
mod sealed_copies;
mod sealer;
mod segments;
mod server;
mod service;
mod special_files;
mod spool_directory;
mod step_files;
mod temporary;
#[cfg(test)]
mod tests;
mod ticket_delay;
mod timeline;
mod undo_log;
mod unstaged;
mod vanished_copies;
mod workspace;
mod write_log;

pub use service::{OutputConfig, OutputEvent, OutputService};
pub use undo_log::remove_undo_log;
