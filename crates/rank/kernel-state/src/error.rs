//! Why a cut or a restore is not possible.

use std::fmt::Display;
use std::io;

/// Kernel state that cannot be saved exactly.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, thiserror::Error)]
#[error("{description}")]
pub struct Obstacle {
    /// Completes the sentence "rank N ...".
    pub description: String,
    /// Whether the state usually ends soon, so that a later cut can succeed.
    pub is_transient: bool,
}

impl Obstacle {
    pub fn permanent(description: impl Into<String>) -> Self {
        Self { description: description.into(), is_transient: false }
    }

    pub fn transient(description: impl Into<String>) -> Self {
        Self { description: description.into(), is_transient: true }
    }
}

impl From<Error> for Obstacle {
    fn from(error: Error) -> Self {
        Self::transient(error.to_string())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("cannot {action}: {cause}")]
pub struct Error {
    action: String,
    cause: io::Error,
}

pub(crate) trait Context<T> {
    /// `action` completes "cannot ...".
    fn context(self, action: impl Display) -> Result<T, Error>;
}

impl<T, E: Into<io::Error>> Context<T> for Result<T, E> {
    fn context(self, action: impl Display) -> Result<T, Error> {
        self.map_err(|cause| Error { action: action.to_string(), cause: cause.into() })
    }
}

/// Converts the result of a libc function that sets `errno`.
pub(crate) fn check_result<T: PartialOrd + Default>(result: T) -> io::Result<T> {
    if result < T::default() { Err(io::Error::last_os_error()) } else { Ok(result) }
}
