//! Writes an agent's stderr on a thread of its own, so that a slow reader delays no other thread.

use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};

use respare_shard::run_in_background;

/// Beyond this backlog, text is dropped.
const CAPACITY_BYTES: usize = 16 << 20;
/// `flush_diagnostics` returns if nothing is written for this long.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(10);

static QUEUED_BYTES: AtomicUsize = AtomicUsize::new(0);
static DROPPED_BYTES: AtomicUsize = AtomicUsize::new(0);
static QUEUE: LazyLock<Sender<Vec<u8>>> = LazyLock::new(|| {
    let (sender, texts) = channel();
    run_in_background(|| texts.into_iter().for_each(write_text));
    sender
});

fn write_text(text: Vec<u8>) {
    // One write keeps a line whole. Diagnostics are dropped if nobody reads them.
    let _ = io::stderr().write_all(&text);
    if QUEUED_BYTES.load(Relaxed) == text.len()
        && let dropped_bytes @ 1.. = DROPPED_BYTES.swap(0, Relaxed)
    {
        let notice =
            format!("respare: dropped {dropped_bytes} bytes, because stderr was blocked\n");
        let _ = io::stderr().write_all(notice.as_bytes());
    }
    QUEUED_BYTES.fetch_sub(text.len(), Relaxed);
}

pub(crate) fn queue_text(text: Vec<u8>) {
    if QUEUED_BYTES.load(Relaxed) >= CAPACITY_BYTES {
        DROPPED_BYTES.fetch_add(text.len(), Relaxed);
    } else {
        QUEUED_BYTES.fetch_add(text.len(), Relaxed);
        QUEUE.send(text).expect("the writer never ends");
    }
}

/// Waits until the queue is empty or stderr is blocked.
pub fn flush_diagnostics() {
    let (mut previous_bytes, mut progress_time) = (0, Instant::now());
    while let queued_bytes @ 1.. = QUEUED_BYTES.load(Relaxed)
        && progress_time.elapsed() < FLUSH_TIMEOUT
    {
        if std::mem::replace(&mut previous_bytes, queued_bytes) > queued_bytes {
            progress_time = Instant::now();
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// A stderr that never blocks, for the log messages of an agent.
pub struct QueuedStderr;

impl Write for QueuedStderr {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        queue_text(bytes.to_vec());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
