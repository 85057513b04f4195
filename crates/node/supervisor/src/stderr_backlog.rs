//! Counts the stderr that this process has yet to write, so that a slow reader slows the ranks down as
//! under `mpiexec`. A blocked one does not, since stderr can lead to a dead host.

use std::os::fd::AsFd;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Beyond this backlog, text goes to a temporary file, or is dropped. The ranks wait at half of it.
pub const CAPACITY_BYTES: usize = 16 << 20;
/// Stderr is blocked if nothing is written for this long.
pub const BLOCKED_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub static BACKLOG: Backlog = Backlog(Mutex::new((0, None)));

/// The number of queued bytes, and since when the oldest ones are being written.
pub struct Backlog(Mutex<(usize, Option<Instant>)>);

impl Backlog {
    pub fn get_byte_count(&self) -> usize {
        self.0.lock().expect("no user of the backlog panics").0
    }

    pub fn record_text(&self, length: usize) {
        let (byte_count, progress_time) =
            &mut *self.0.lock().expect("no user of the backlog panics");
        *byte_count += length;
        progress_time.get_or_insert_with(Instant::now);
    }

    pub fn record_write(&self, length: usize) {
        let (byte_count, progress_time) =
            &mut *self.0.lock().expect("no user of the backlog panics");
        *byte_count -= length;
        *progress_time = (*byte_count > 0).then(Instant::now);
    }

    /// Unlike a write, this is no progress of the reader.
    pub fn record_drop(&self, length: usize) {
        let (byte_count, progress_time) =
            &mut *self.0.lock().expect("no user of the backlog panics");
        *byte_count -= length;
        progress_time.take_if(|_| *byte_count == 0);
    }

    /// Returns whether more than `limit_bytes` are queued, and stderr is not blocked.
    pub fn is_draining_above(&self, limit_bytes: usize) -> bool {
        let (byte_count, progress_time) = *self.0.lock().expect("no user of the backlog panics");
        byte_count > limit_bytes && progress_time.is_some_and(|it| it.elapsed() < BLOCKED_TIMEOUT)
    }
}

/// Delays the next read of a rank's `pipe`, unless that has no writer left.
pub(crate) async fn wait_for_capacity(pipe: impl AsFd) {
    let is_closed =
        || poll(&mut [PollFd::new(&pipe, PollFlags::empty())], Some(&Timespec::default())) == Ok(1);
    while BACKLOG.is_draining_above(CAPACITY_BYTES / 2) && !is_closed() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
