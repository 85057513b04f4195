//! Passes published stdout to its sink on another thread, so that a stalled reader delays no epoch.
//!
//! Text that is still queued stays in the records of later epochs, from which a successor sends it.

use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, mpsc};
use std::time::Duration;

use respare_publisher::stdout_publisher::QueuedUpdateGuard;
use respare_publisher::{StdoutSink, StdoutUpdate};
use respare_types::Epoch;

/// Beyond this backlog, a publication waits for the reader.
const CAPACITY_BYTES: usize = 64 << 20;
/// A sink that has taken no update for this long is stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

enum Entry {
    Update(StdoutUpdate, QueuedUpdateGuard),
    EndOfEpoch(Epoch),
}

#[derive(Default)]
struct Progress {
    queued_bytes: usize,
    /// The last epoch whose stdout the sink has taken completely.
    forwarded_epoch: Epoch,
    is_stalled: bool,
    error: Option<String>,
}

#[derive(Clone)]
pub struct StdoutQueue {
    entries: mpsc::Sender<Entry>,
    progress: Arc<(Mutex<Progress>, Condvar)>,
}

fn count_bytes(update: &StdoutUpdate) -> usize {
    update.chunks.iter().map(|chunk| chunk.bytes.len() + size_of_val(chunk)).sum()
}

impl StdoutQueue {
    /// Also returns the work of the queue's thread, which ends with the last handle.
    pub fn new(sink: StdoutSink) -> (Self, impl FnOnce() + Send) {
        let (entries, receiver) = mpsc::channel();
        let queue = Self { entries, progress: Arc::default() };
        let shared = Arc::clone(&queue.progress);
        let forward_entry = move |entry| {
            let lock_progress = || shared.0.lock().expect("no holder panics");
            match entry {
                Entry::Update(update, _guard) => {
                    let (byte_count, result) = (count_bytes(&update), sink(update));
                    let mut progress = lock_progress();
                    progress.queued_bytes -= byte_count;
                    progress.is_stalled = false;
                    if let Err(error) = result {
                        progress.error = Some(error.to_string());
                    }
                }
                Entry::EndOfEpoch(epoch) => lock_progress().forwarded_epoch = epoch,
            }
            shared.1.notify_all();
        };
        (queue, || receiver.into_iter().for_each(forward_entry))
    }

    fn lock_progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.0.lock().expect("no holder panics")
    }

    /// The thread ends early only by a panic, which it reports as this node's fault. An error would end the job.
    fn send_entry(&self, entry: Entry) {
        let _ = self.entries.send(entry);
    }

    pub fn get_forwarded_epoch(&self) -> Epoch {
        self.lock_progress().forwarded_epoch
    }

    pub fn push_update(&self, update: StdoutUpdate) -> io::Result<()> {
        let (guard, byte_count) = (QueuedUpdateGuard::default(), count_bytes(&update));
        let must_wait =
            |progress: &mut Progress| byte_count > 0 && progress.queued_bytes >= CAPACITY_BYTES;
        let progress = self.progress.1.wait_while(self.lock_progress(), must_wait);
        progress.expect("no holder panics").queued_bytes += byte_count;
        self.send_entry(Entry::Update(update, guard));
        Ok(())
    }

    /// Waits until the sink has the stdout of `epoch` or, unless `is_final`, is stalled.
    pub fn finish_epoch(&self, epoch: Epoch, is_final: bool) -> io::Result<()> {
        self.send_entry(Entry::EndOfEpoch(epoch));
        let mut progress = self.lock_progress();
        while progress.forwarded_epoch < epoch && (is_final || !progress.is_stalled) {
            let wait;
            (progress, wait) =
                self.progress.1.wait_timeout(progress, STALL_TIMEOUT).expect("no holder panics");
            progress.is_stalled = wait.timed_out();
        }
        progress.error.clone().map_or(Ok(()), |error| Err(io::Error::other(error)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_without_its_thread_stalls_instead_of_failing() {
        let (queue, forward_entries) = StdoutQueue::new(Arc::new(|_| Ok(())));
        drop(forward_entries);
        queue.finish_epoch(Epoch(1), false).unwrap();
        assert_eq!(queue.get_forwarded_epoch(), Epoch(0));
    }
}
