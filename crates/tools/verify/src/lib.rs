//! Checks that restores do not change a program's output.
//!
//! A *plain* run takes no checkpoint, and a *restored* run restarts from some. [`kills`] restores by
//! killing nodes, which works for every kind of snapshot. [`stepping`] restores at chosen checkpoint
//! calls and compares the registered state too, so it can name a region that differs.

#![forbid(unsafe_code)]

mod compare;
pub mod kills;
mod launch_copy;
mod outside_files;
mod report;
mod run_error;
pub mod stepping;

pub use compare::Filter;
pub use launch_copy::LaunchCopy;
pub use outside_files::{finish_originals, run_with_originals};
pub use report::Report;
pub use run_error::RunError;

/// How often the runs without a restore are repeated to explain a difference.
const MAX_REPETITION_COUNT: usize = 2;
/// The lines of stderr that accompany a failure.
const MAX_STDERR_LINE_COUNT: usize = 20;

pub struct Settings {
    /// The restores that are spread over the run.
    pub restore_count: u32,
    pub filter: Filter,
    /// The working directory of runs whose relative paths are not staged.
    pub launch_copy: Option<LaunchCopy>,
    /// Receives one line before each run, and the warnings of the ranks.
    pub report_progress: fn(&str),
}
