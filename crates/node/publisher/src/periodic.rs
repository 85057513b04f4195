//! The pace of a thread that visits the file system throughout a job. See journal/idle-agents.md.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, UNIX_EPOCH};

/// Waits until the calendar time is a multiple of `period`, so that all nodes delay their ranks at the same time.
/// Returns `false` as soon as the sender of `receiver` is dropped.
pub fn wait_for_period(receiver: &Receiver<()>, period: Duration) -> bool {
    let phase = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() % period.as_nanos();
    receiver.recv_timeout(period - Duration::from_nanos(phase as u64))
        == Err(RecvTimeoutError::Timeout)
}
