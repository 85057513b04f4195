//! Writes an agent's stderr on a thread of its own, so that a slow reader delays no other thread.

use std::ffi::CStr;
use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use respare_publisher::BlockingWriter;
use respare_shard::run_in_background;
pub use respare_supervisor::stderr_backlog::BLOCKED_TIMEOUT;
use respare_supervisor::stderr_backlog::{BACKLOG, CAPACITY_BYTES};

use crate::stderr_spool::{SpoolReader, SpoolWriter, start_spool};

/// `respare run` finds the writer by this name.
pub const STDERR_THREAD_NAME: &CStr = c"respare-stderr";

enum QueueEntry {
    Text(Vec<u8>),
    Spool(SpoolReader),
}

/// Takes all text from when the backlog has reached `CAPACITY_BYTES` until it is below half of that.
static SPOOL: Mutex<Option<SpoolWriter>> = Mutex::new(None);
static DROPPED_BYTES: AtomicUsize = AtomicUsize::new(0);
static QUEUE: LazyLock<Sender<QueueEntry>> = LazyLock::new(|| {
    let (sender, entries) = channel();
    run_in_background(|| {
        let _ = rustix::thread::set_name(STDERR_THREAD_NAME);
        for entry in entries {
            match entry {
                QueueEntry::Text(text) => write_text(&text),
                QueueEntry::Spool(reader) => reader.read_lines(write_text, drop_queued_text),
            }
        }
    });
    sender
});

fn write_text(text: &[u8]) {
    // One write keeps a line whole. Diagnostics are dropped if nobody reads them.
    let _ = BlockingWriter(io::stderr()).write_all(text);
    if BACKLOG.get_byte_count() == text.len()
        && let dropped_bytes @ 1.. = DROPPED_BYTES.swap(0, Relaxed)
    {
        let notice =
            format!("respare: dropped {dropped_bytes} bytes, because stderr was blocked\n");
        let _ = BlockingWriter(io::stderr()).write_all(notice.as_bytes());
    }
    BACKLOG.record_write(text.len());
}

fn drop_queued_text(length: usize) {
    DROPPED_BYTES.fetch_add(length, Relaxed);
    BACKLOG.record_drop(length);
}

pub(crate) fn queue_text(text: Vec<u8>) {
    let queue_entry = |entry| QUEUE.send(entry).expect("the writer never ends");
    let mut spool = SPOOL.lock().expect("no holder panics");
    let backlog_bytes = BACKLOG.get_byte_count();
    if backlog_bytes < CAPACITY_BYTES / 2 {
        *spool = None;
    } else if backlog_bytes >= CAPACITY_BYTES && spool.is_none() {
        let (writer, reader) = start_spool(drop_queued_text);
        queue_entry(QueueEntry::Spool(reader));
        *spool = Some(writer);
    }
    BACKLOG.record_text(text.len());
    match &*spool {
        Some(writer) if writer.has_capacity() => writer.append_text(text),
        Some(_) => drop_queued_text(text.len()),
        None => queue_entry(QueueEntry::Text(text)),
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
