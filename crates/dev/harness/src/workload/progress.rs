//! What the ranks of `programs/mpi-workload.c` report, outside the output directory.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProgressKind {
    /// `main` has begun. The rank is not known yet.
    Start,
    /// The rank has written the output of all earlier steps, and begins `step`.
    Step,
    /// The rank has found a wrong value in its memory, a message or a file.
    Mismatch,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProgressRecord {
    /// Unix seconds.
    pub time: f64,
    pub kind: ProgressKind,
    pub rank: i32,
    pub generation: u64,
    /// An iteration of the program's loop, which is unrelated to the steps of the event log.
    pub step: u64,
}
