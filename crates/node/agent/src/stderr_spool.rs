//! Holds the stderr that exceeds the queue's memory in an unlinked temporary file.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, Sender, channel, sync_channel};
use std::sync::{Arc, OnceLock};

use respare_shard::run_in_background;
use respare_supervisor::stderr_backlog::CAPACITY_BYTES;
use rustix::process::{Resource, getrlimit};

/// The reader can be a dead host, and the ranks need the temporary directory too.
const MAX_FILE_BYTES: u64 = 1 << 30;
const FREE_SPACE_DIVISOR: u64 = 8;

#[derive(Default)]
struct Spool {
    file: OnceLock<File>,
    stored_bytes: AtomicU64,
    /// The text that waits for the file, whose file system can block.
    unstored_bytes: AtomicUsize,
}

pub(crate) struct SpoolWriter {
    spool: Arc<Spool>,
    texts: Sender<Vec<u8>>,
}

pub(crate) struct SpoolReader {
    spool: Arc<Spool>,
    /// A message follows each growth of `stored_bytes`.
    notifications: Receiver<()>,
}

/// Returns the file and its maximum length. A file in memory gets none.
fn create_file() -> io::Result<(File, u64)> {
    let file = tempfile::tempfile()?;
    let status = rustix::fs::fstatfs(&file)?;
    let free_bytes = match status.f_type {
        libc::TMPFS_MAGIC => 0,
        _ => status.f_bavail * status.f_bsize as u64,
    };
    let size_limit = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
    Ok((file, MAX_FILE_BYTES.min(free_bytes / FREE_SPACE_DIVISOR).min(size_limit)))
}

/// `on_drop` gets the length of each accepted text that the file cannot hold.
pub(crate) fn start_spool(on_drop: fn(usize)) -> (SpoolWriter, SpoolReader) {
    let spool = Arc::new(Spool::default());
    let ((texts, received_texts), (notifier, notifications)) = (channel(), sync_channel(1));
    let writer = SpoolWriter { spool: spool.clone(), texts };
    let reader = SpoolReader { spool: spool.clone(), notifications };
    run_in_background(move || {
        let storage = create_file().map(|(file, limit)| (spool.file.get_or_init(|| file), limit));
        for text in received_texts {
            let offset = spool.stored_bytes.load(SeqCst);
            let end = offset + text.len() as u64;
            match storage {
                Ok((file, limit)) if end <= limit && file.write_all_at(&text, offset).is_ok() => {
                    spool.stored_bytes.store(end, SeqCst);
                    // It fails if the reader has yet to take an earlier one.
                    let _ = notifier.try_send(());
                }
                _ => on_drop(text.len()),
            }
            spool.unstored_bytes.fetch_sub(text.len(), SeqCst);
        }
    });
    (writer, reader)
}

impl SpoolWriter {
    pub fn has_capacity(&self) -> bool {
        self.spool.unstored_bytes.load(SeqCst) < CAPACITY_BYTES
    }

    /// Never blocks.
    pub fn append_text(&self, text: Vec<u8>) {
        self.spool.unstored_bytes.fetch_add(text.len(), SeqCst);
        self.texts.send(text).expect("the thread outlives its sender");
    }
}

impl SpoolReader {
    /// Passes each line to `on_line`, until the [`SpoolWriter`] is dropped. `on_drop` gets the length of unreadable text.
    pub fn read_lines(self, on_line: fn(&[u8]), on_drop: fn(usize)) {
        let mut offset = 0;
        for () in self.notifications {
            let file = self.spool.file.get().expect("the file has stored a text");
            let end = self.spool.stored_bytes.load(SeqCst);
            let (mut reader, mut line) = (BufReader::new(file.take(end - offset)), Vec::new());
            while let Ok(length @ 1..) = reader.read_until(b'\n', &mut line) {
                on_line(&line);
                line.clear();
                offset += length as u64;
            }
            if offset < end {
                on_drop((end - std::mem::replace(&mut offset, end)) as usize);
                let _ = io::Seek::seek(&mut &*file, io::SeekFrom::Start(end));
            }
        }
    }
}
