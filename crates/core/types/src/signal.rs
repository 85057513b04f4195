//! The signals that a job forwards to its ranks.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The number on every architecture that Linux supports.
pub const SIGTERM: i32 = 15;
/// A scheduler signals all nodes of a job within this time, by their own clocks.
pub const BROADCAST_WINDOW: Duration = Duration::from_secs(2);

/// One signal for all ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSignal {
    pub number: i32,
    /// Identifies the process that has received or requested the signal.
    pub receiver: u64,
    /// Unix time, on the host of `receiver`.
    pub received_at: Duration,
    /// Whether it also sets the stop flag.
    pub requests_stop: bool,
    /// Whether it comes from a scheduler, which may also send it to the ranks itself.
    pub is_broadcast: bool,
}

/// How a worker sends one signal to its ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignalDelivery {
    pub number: i32,
    /// The time that a rank gets, from when it began to compute, to install a handler.
    pub handler_timeout: Duration,
    /// It is added for a rank that may have had a handler before a rollback.
    pub undone_time: Duration,
    /// Whether the ranks may be about to get it from a scheduler.
    pub is_broadcast: bool,
}

impl JobSignal {
    /// Returns a signal that several nodes can request at any times, and that the ranks get once.
    pub fn create_shared(number: i32, requests_stop: bool) -> Self {
        Self {
            number,
            receiver: 0,
            received_at: Duration::ZERO,
            requests_stop,
            is_broadcast: false,
        }
    }

    /// Returns whether both are one signal, which a request has repeated or which several
    /// processes have received. A job is terminated only once.
    pub fn is_same(&self, other: &Self) -> bool {
        let is_broadcast = self.receiver != other.receiver
            && self.received_at.abs_diff(other.received_at) < BROADCAST_WINDOW;
        self.number == other.number && (self == other || is_broadcast || self.number == SIGTERM)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broadcast_is_one_signal_and_a_repetition_is_another() {
        let create_signal = |number, receiver, milliseconds| JobSignal {
            number,
            receiver,
            received_at: Duration::from_millis(milliseconds),
            requests_stop: false,
            is_broadcast: true,
        };
        let first = create_signal(10, 1, 5000);
        assert!(first.is_same(&first) && first.is_same(&create_signal(10, 2, 4900)));
        for (number, receiver, milliseconds) in [(10, 1, 5100), (10, 2, 8000), (12, 2, 5000)] {
            assert!(!first.is_same(&create_signal(number, receiver, milliseconds)));
        }
        assert!(create_signal(SIGTERM, 1, 0).is_same(&create_signal(SIGTERM, 2, 9000)));
    }
}
