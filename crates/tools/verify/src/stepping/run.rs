//! What one run of the program leaves for comparison.

use std::path::PathBuf;

use respare_types::Step;

use super::observation::Observation;

pub struct Run {
    pub output_directory: PathBuf,
    /// Known only if the run has neither ended early nor failed.
    pub call_count: u64,
    pub observations: Vec<Observation>,
    pub restore_steps: Vec<Step>,
    /// How the program failed after a restore. A failure before any restore is a `RunError`.
    pub failure: Option<String>,
}
