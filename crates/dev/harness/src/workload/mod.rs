//! A deterministic parallel program whose ranks a test can hold, crash or corrupt at chosen points.

mod program;
mod progress;
mod script;

pub use program::{Options, run_workload};
pub use progress::{ProgressKind, ProgressRecord};
pub use script::{Action, ControlDirectory, Directive, Point, Script, Target, TraceRecord};

/// The environment variable that names the control directory. Without it the workload runs freely.
pub const CONTROL_VARIABLE: &str = "WORKLOAD_CONTROL_DIRECTORY";
/// The name prefix of the output files that each version replaces entirely.
pub const REWRITTEN_PREFIX: &str = "latest-";
