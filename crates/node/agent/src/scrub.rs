//! Verifies saved shards in the background, so that corruption is repaired before a failure needs
//! the shard.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use respare_protocol::Node;
use respare_shard::Shard;

use crate::inbox::{Inbox, Received};

pub(crate) struct Scrubber {
    interval: Duration,
    /// When the saved shards were last verified.
    verified_at: Instant,
    /// Set to end the running scrub, which holds its shards and so delays their reuse.
    cancellation: Arc<AtomicBool>,
}

/// Discards bytes until it is cancelled.
struct CancellableSink<'a>(&'a AtomicBool);

impl Write for CancellableSink<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.0.load(Ordering::Relaxed) {
            true => Err(io::Error::other("the scrub was cancelled")),
            false => Ok(bytes.len()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Scrubber {
    pub fn new(interval: Duration) -> Self {
        Self { interval, verified_at: Instant::now(), cancellation: Arc::default() }
    }

    /// Starts a scrub if one is due, and cancels it when an epoch opens.
    pub fn poll_shards(&mut self, node: &Node<Arc<Shard>>, inbox: &Inbox) {
        if node.get_state().is_none_or(|state| state.open.is_some()) {
            self.cancellation.store(true, Ordering::Relaxed);
            return;
        }
        let is_running = Arc::strong_count(&self.cancellation) > 1;
        if is_running || self.verified_at.elapsed() < self.interval {
            return;
        }
        self.verified_at = Instant::now();
        self.cancellation = Arc::default();
        for (_, _, shard) in node.get_saved_shards() {
            let (shard, cancellation, inbox) =
                (Arc::clone(shard), Arc::clone(&self.cancellation), inbox.clone());
            respare_shard::run_in_background(move || {
                let result = shard.write_verified(CancellableSink(&cancellation));
                if let Err(error) = result
                    && !cancellation.load(Ordering::Relaxed)
                {
                    tracing::warn!("the scrub found a damaged shard: {error}");
                    inbox.deliver_input(Received::DamagedShard(shard));
                }
            });
        }
    }
}
