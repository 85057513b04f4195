//! Stages the output of a worker's ranks, and seals it at each epoch for `respare-publisher`.
//!
//! | Stage | Modules |
//! |---|---|
//! | Ranks write | `server`, `client`, `workspace`, `location`, `outside`, `histories`, `identities`, `journal`, `write_tickets`, `path_calls`, `listings`, `segments`, `respare-staging-preload` |
//! | Output that a restore would falsify is refused | `unstaged`, `readers`, `large_readers`, `renamed_inputs`, `split_links`, `step_files` |
//! | Locks and exclusive creations exclude others | `file_locks`, `other_jobs` |
//! | Calls that bypass glibc are trapped | `filter/` of `respare-staging-preload`, `static_tools` |
//! | A repeated initialization sees its first files | `initialization`, `code_files` |
//! | A large write postpones the epoch | `write_monitor` |
//! | An epoch is sealed | `timeline`, `rounds`, `write_log`, `large_files`, `sealer`, `sealed_copies`, `vanished_copies`, `nfs_holders`, `hard_links`, `linked_writes`, `published_entries`, `origins` |
//! | All workers make a large copy | `spread_copies`, `restored_files` |
//! | Images save temporary files | `temporary`, `undo_log`, `inode_history`, `cache_entries`, `append_log` |
//! | `respare verify` restores unstaged files | `originals`, `write_reversal` |
//! | A saved epoch is published | `background` |

mod append_log;
mod background;
mod cache_entries;
mod client;
mod code_files;
mod copied_links;
mod directory_handles;
mod directory_renames;
mod directory_times;
mod directory_transfers;
mod disk_space;
mod file_locks;
mod hard_links;
mod held_directories;
mod held_orphans;
mod histories;
mod identities;
mod imports;
mod initialization;
mod inode_history;
mod journal;
mod large_files;
mod large_readers;
mod launch_attributes;
mod linked_inputs;
mod linked_writes;
mod listener;
mod listings;
mod location;
mod lost_mount;
mod moved_files;
mod mpi_scratch_files;
mod name_locks;
mod new_names;
mod nfs_holders;
mod originals;
mod origins;
mod other_jobs;
mod outside;
mod path_calls;
mod path_status;
mod path_suffix;
mod published_entries;
mod read_only_directories;
mod readers;
mod remote_mappings;
mod removed_links;
mod renamed_inputs;
mod restored_files;
mod rounds;
mod sealed_copies;
mod sealer;
mod segments;
mod server;
mod service;
mod special_files;
mod split_links;
mod spool_directory;
mod spread_copies;
mod static_tools;
mod step_files;
mod sticky_directories;
mod temporary;
mod temporary_use;
#[cfg(test)]
mod tests;
mod ticket_delay;
mod timeline;
mod undo_log;
mod unstaged;
mod vanished_copies;
mod workspace;
mod write_log;
mod write_monitor;
mod write_reversal;
mod write_tickets;

pub use code_files::{find_code_file_outage, find_first_versions, hold_code_files};
pub use originals::Originals;
pub use service::{OutputConfig, OutputEvent, OutputService};
pub use undo_log::remove_undo_log;
