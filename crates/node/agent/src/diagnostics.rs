//! Writes an agent's stderr on a thread of its own, so that a slow reader delays no other thread.

use std::ffi::CStr;
use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use respare_publisher::BlockingWriter;
use respare_shard::run_in_background;
pub use respare_supervisor::stderr_backlog::BLOCKED_TIMEOUT;
use respare_supervisor::stderr_backlog::{BACKLOG, CAPACITY_BYTES};

/// `respare run` finds the writer by this name.
pub const STDERR_THREAD_NAME: &CStr = c"respare-stderr";

static DROPPED_BYTES: AtomicUsize = AtomicUsize::new(0);
static QUEUE: LazyLock<Sender<Vec<u8>>> = LazyLock::new(|| {
    let (sender, texts) = channel();
    run_in_background(|| {
        let _ = rustix::thread::set_name(STDERR_THREAD_NAME);
        texts.into_iter().for_each(write_text)
    });
    sender
});

fn write_text(text: Vec<u8>) {
    // One write keeps a line whole. Diagnostics are dropped if nobody reads them.
    let _ = BlockingWriter(io::stderr()).write_all(&text);
    if BACKLOG.get_byte_count() == text.len()
        && let dropped_bytes @ 1.. = DROPPED_BYTES.swap(0, Relaxed)
    {
        let notice =
            format!("respare: dropped {dropped_bytes} bytes, because stderr was blocked\n");
        let _ = BlockingWriter(io::stderr()).write_all(notice.as_bytes());
    }
    BACKLOG.record_write(text.len());
}

pub(crate) fn queue_text(text: Vec<u8>) {
    if BACKLOG.get_byte_count() >= CAPACITY_BYTES {
        DROPPED_BYTES.fetch_add(text.len(), Relaxed);
    } else {
        BACKLOG.record_text(text.len());
        QUEUE.send(text).expect("the writer never ends");
    }
}

/// Waits until the queue is empty or stderr is blocked.
pub fn flush_diagnostics() {
    while BACKLOG.is_draining_above(0) {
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
