//! Tells whether any agent copies a file. A rank waits for the working copy of an output that it opens, and
//! the ranks of other workers wait for that rank, so this time belongs to no step.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use respare_publisher::file_copy::is_copying_file;

use crate::event_loop::TaskResult;
use crate::generation::Worker;

const ROUNDS_PER_STEP_TIMEOUT: u32 = 4;
const MIN_ROUND_PERIOD: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct FileCopyMonitor {
    /// The result of the latest round.
    was_any_worker_copying: Arc<AtomicBool>,
}

impl FileCopyMonitor {
    pub fn is_any_worker_copying(&self) -> bool {
        is_copying_file() || self.was_any_worker_copying.load(Relaxed)
    }
}

impl Worker {
    /// With a step timeout, starts the rounds in which the workers exchange whether they copy.
    pub(crate) fn watch_file_copies(&mut self) {
        let Some(timeout) = self.context.config.step_timeout else { return };
        let period = MIN_ROUND_PERIOD.max(timeout / ROUNDS_PER_STEP_TIMEOUT);
        let was_copying = Arc::clone(&self.watchdog.file_copies.was_any_worker_copying);
        let exchange = self.exchange.clone();
        self.spawn_task(async move {
            for round in 0_u64.. {
                tokio::time::sleep(period).await;
                let (key, flag) = (format!("copying-{round}"), u8::from(is_copying_file()));
                let Ok(flags) = exchange.allgather_distinct(&key, vec![flag]).await else { break };
                was_copying.store(flags.concat().contains(&1), Relaxed);
            }
            was_copying.store(false, Relaxed);
            TaskResult::Finished
        });
    }
}
