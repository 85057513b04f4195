//! Lets the children of `respare run` write the ranks' remaining stderr before they are killed.

use std::sync::Weak;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use procfs::process::{Process, Task};
use respare_agent::diagnostics::{BLOCKED_TIMEOUT, STDERR_THREAD_NAME};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A child, with its pid, or a thread.
pub enum StderrWriter {
    /// Its other threads keep writing to sockets.
    Agent(i32),
    Srun(i32),
    /// The bytes that the thread has copied from a remote agent. The counter ends with the thread.
    Connection(Weak<AtomicU64>),
}

/// Returns `None` if the agent `pid` has had no text for stderr.
pub fn find_stderr_thread(pid: i32) -> Option<Task> {
    let is_writer = |task: &Task| {
        task.stat().is_ok_and(|stat| stat.comm.as_bytes() == STDERR_THREAD_NAME.to_bytes())
    };
    Process::new(pid).ok()?.tasks().ok()?.flatten().find(is_writer)
}

impl StderrWriter {
    /// Returns `None` once the process has exited.
    fn read_written_bytes(&self) -> Option<u64> {
        let pid = match self {
            Self::Agent(pid) | Self::Srun(pid) => *pid,
            Self::Connection(counter) => return Some(counter.upgrade()?.load(Relaxed)),
        };
        let process = Process::new(pid).ok().filter(Process::is_alive)?;
        let counters = match self {
            Self::Agent(_) => find_stderr_thread(pid).and_then(|thread| thread.io().ok()),
            _ => process.io().ok(),
        };
        Some(counters.map_or(0, |counters| counters.wchar))
    }
}

fn is_stderr_full() -> bool {
    let stderr = std::io::stderr();
    poll(&mut [PollFd::new(&stderr, PollFlags::OUT)], Some(&Timespec::default())) == Ok(0)
}

/// Returns once `writers` have exited, or have written nothing for `idle_timeout`. While stderr is full,
/// they get [`BLOCKED_TIMEOUT`].
pub async fn wait_for_writers(writers: Vec<StderrWriter>, idle_timeout: Duration) {
    let (mut written_bytes, mut progress_time) = (0, Instant::now());
    loop {
        let byte_counts = Vec::from_iter(writers.iter().filter_map(|it| it.read_written_bytes()));
        let byte_count: u64 = byte_counts.iter().sum();
        if std::mem::replace(&mut written_bytes, byte_count) != byte_count {
            progress_time = Instant::now();
        }
        let timeout = if is_stderr_full() { BLOCKED_TIMEOUT } else { Duration::ZERO };
        if byte_counts.is_empty() || progress_time.elapsed() >= timeout.max(idle_timeout) {
            return;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
