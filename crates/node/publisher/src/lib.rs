//! Owns a job's output directory, and publishes the records of saved epochs into it exactly once.
//! `respare-staging` makes those records.
//!
//! | Job | Modules |
//! |---|---|
//! | A job takes and releases the directory | `claim`, `liveness`, `voter_addresses`, `completion`, `file_system`, `group_access`, `last_message` |
//! | Files are published | `record`, `plans`, `order`, `publisher`, `change_writer`, `patch_writer`, `sealed_content`, `durability`, `progress`, `rename_records`, `directory_attributes`, `input_permissions`, `foreign_groups`, `group_sources`, `identity`, `identity_tables`, `publishing_lock`, `replacement`, `open_paths`, `remote`, `retention` |
//! | Other writers lose nothing | `revision`, `other_writers`, `appends`, `displaced_files`, `fenced_publisher`, `late_publication`, `late_conflict`, `exclusive_names`, `directory_inodes`, `outside_directory_changes` |
//! | Every version of a file is shown in order | `journal`, `versions`, `replay`, `replay_writer`, `version_content` |
//! | Stdout is published | `stdout_publisher`, `merger`, `rank_label`, `last_stdout`, `log_replacement`, `spool`, `blocking_writer` |
//! | File operations that all hosts see alike | `directory`, `long_markers`, `attributes`, `extended_attributes`, `file_copy`, `holes`, `file_layout`, `nfs`, `change_time`, `clock_offset`, `shared_log` |

pub mod appends;
pub mod attributes;
mod blocking_writer;
pub mod change_time;
mod change_writer;
pub mod claim;
mod clock_offset;
pub mod completion;
mod copied_publication;
pub mod deferred_locks;
pub mod directory;
mod directory_attributes;
pub mod directory_inodes;
pub mod directory_search;
mod displaced_files;
pub mod durability;
pub mod error;
mod exclusive_names;
pub mod extended_attributes;
#[cfg(feature = "fault-injection")]
pub mod faults;
mod fenced_publisher;
pub mod file_copy;
pub mod file_layout;
pub mod file_system;
mod foreign_groups;
mod group_access;
mod group_sources;
mod hidden_inputs;
pub mod holes;
pub mod identity;
mod identity_tables;
mod input_directories;
pub mod input_fingerprint;
mod input_permissions;
pub mod journal;
mod last_message;
pub mod last_stdout;
mod late_conflict;
mod late_publication;
pub mod launch_record;
pub mod link_search;
pub mod liveness;
pub mod log_replacement;
mod long_markers;
pub mod merger;
pub mod name;
pub mod nfs;
mod open_paths;
pub mod order;
pub mod other_writers;
mod output_fingerprints;
mod outside_directory_changes;
pub mod parallel;
mod patch_writer;
pub mod periodic;
mod plans;
mod progress;
pub mod publication_marker;
mod published_renames;
pub mod publisher;
pub mod publishing_lock;
pub mod rank_label;
pub mod recent_stdout;
pub mod record;
mod record_refresh;
pub mod remote;
mod rename_records;
mod renamed_directories;
mod replacement;
mod replay;
mod replay_writer;
mod retention;
pub mod revision;
mod sealed_content;
pub mod shared_log;
mod spool;
pub mod stdout_publisher;
mod time_reset;
pub mod unsealed_files;
mod version_content;
mod versions;
pub mod voter_addresses;
pub mod working_copies;

pub use blocking_writer::BlockingWriter;
pub use claim::{
    check_output_directory, claim_output_directory, complete_last_publication,
    get_staged_logs_path, has_job_ended, has_staged_output, mark_job_finished,
    read_complete_outcome,
};
pub use error::OutputError;
pub use last_message::{format_last_messages, format_tail};
pub use merger::{StdoutChunk, StdoutMerger, StdoutPosition, StdoutUpdate};
pub use plans::unconfirmed::discard_unsaved_epochs;
pub use plans::{commit_plans, prepare_plans};
pub use spool::{SpoolReader, SpoolWriter, create_spooled_pipe};
pub use stdout_publisher::StdoutSink;
