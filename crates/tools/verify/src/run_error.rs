//! Why a verification ends without a report.

use respare_types::event::Outcome;

pub enum RunError {
    /// The program has failed, or was refused, before any restore.
    Ended(Outcome),
    System(anyhow::Error),
}

impl<E: Into<anyhow::Error>> From<E> for RunError {
    fn from(error: E) -> Self {
        Self::System(error.into())
    }
}
