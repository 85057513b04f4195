//! Stages the output of a worker's ranks, seals it at each epoch and publishes it exactly once.
//!
//! | Stage | Modules |
//! |---|---|
//! | Ranks write | `server`, `client`, `workspace`, `location`, `path_calls`, `segments`, `preload/` |
//! | Output that a restore would falsify is refused | `unstaged`, `readers` |
//! | An epoch is sealed | `timeline`, `rounds`, `sealer`, `record` |
//! | A saved epoch is published | `publisher`, `publishing_lock`, `stdout_publisher`, `merger` |

mod attributes;
mod background;
mod change_time;
mod claim;
mod client;
mod directory;
mod error;
mod file_system;
mod last_message;
mod listener;
mod location;
mod merger;
mod name;
mod nfs;
mod parallel;
mod path_calls;
mod publisher;
mod publishing_lock;
mod readers;
mod record;
mod rounds;
mod sealer;
mod segments;
mod server;
mod service;
mod stdout_publisher;
#[cfg(test)]
mod tests;
mod timeline;
mod unstaged;
mod workspace;

pub use claim::{
    check_output_directory, claim_output_directory, get_staged_logs_path, has_job_succeeded,
    has_staged_output, mark_job_finished,
};
pub use error::OutputError;
pub use last_message::format_last_messages;
pub use merger::{StdoutChunk, StdoutMerger, StdoutPosition, StdoutUpdate};
pub use service::{OutputConfig, OutputEvent, OutputService, StdoutSink};
