//! The results of a transport's operations.

use crate::error::CommunicatorError;

pub(crate) enum TransportError {
    /// The channel is unusable, for the stated reason.
    Broken(String),
    Local(CommunicatorError),
}

impl From<CommunicatorError> for TransportError {
    fn from(error: CommunicatorError) -> Self {
        Self::Local(error)
    }
}

impl From<rustix::io::Errno> for TransportError {
    fn from(error: rustix::io::Errno) -> Self {
        Self::Broken(error.to_string())
    }
}

impl TransportError {
    pub(super) fn describe_end_of_stream() -> Self {
        Self::Broken("the peer closed it".to_owned())
    }
}

pub(super) type Result<T> = std::result::Result<T, TransportError>;

/// The outcome of one attempt to write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteStatus {
    Blocked,
    Advanced,
    Complete,
}
