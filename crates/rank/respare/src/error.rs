//! The errors of the rank library.

use std::io;

use respare_communicator::CommunicatorError;

/// The result of a call into the rank library.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a call into the rank library failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The job returns to its latest saved epoch. Propagate this error to [`run`](crate::run).
    #[error("the job is rolling back to its latest saved epoch")]
    Rollback,
    /// An argument is invalid, or calls came in the wrong order.
    #[error("{0}")]
    Usage(String),
    /// The protected regions differ in name or size from those of the epoch being resumed.
    #[error("{0}")]
    Mismatch(String),
    /// An earlier operation of the communicator failed.
    #[error(transparent)]
    Communicator(#[from] CommunicatorError),
    /// The operating system refused an operation.
    #[error("cannot {operation}: {source}")]
    Io {
        /// Completes the sentence "cannot ...".
        operation: String,
        source: io::Error,
    },
}

impl Error {
    /// Returns a function that wraps an I/O error of `operation`.
    pub(crate) fn wrap_io<E: Into<io::Error>>(operation: &str) -> impl FnOnce(E) -> Self {
        move |source| Self::Io { operation: operation.to_owned(), source: source.into() }
    }
}
