//! Notices a node on which the kernel kills a rank for lack of memory after every restore.
//!
//! No budget can exclude that, since the program's own peak between two cuts is unknown.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use respare_shard::read_cgroup_kill_count;
use respare_supervisor::may_be_kill;
use respare_types::Generation;
use respare_types::ranks::{MemoryShortage, RankEvent, RankFailureKind};

/// The generations that may end in that way without a newly saved epoch.
const MAX_KILL_COUNT: u32 = 3;

pub(crate) struct MemoryKillMonitor {
    /// The count of OOM kills at the start of the current generation, until that has failed.
    start_count: Option<(Generation, u64)>,
    kill_count: u32,
    has_memory_kill: Arc<AtomicBool>,
}

/// The ranks inherit the agent's cgroup. Without one, only the host counts, also the kills in other cgroups.
fn read_kill_count() -> Option<u64> {
    read_cgroup_kill_count().or_else(|| {
        let statistics = std::fs::read_to_string("/proc/vmstat").ok()?;
        statistics.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
    })
}

impl MemoryKillMonitor {
    /// The monitor sets `has_memory_kill` at the first kill.
    pub fn new(has_memory_kill: &Arc<AtomicBool>) -> Self {
        Self { start_count: None, kill_count: 0, has_memory_kill: Arc::clone(has_memory_kill) }
    }

    /// Returns the shortage that `event` shows, if any, and attributes a kill to the OOM killer.
    pub fn record_event<S>(&mut self, event: &mut RankEvent<S>) -> Option<MemoryShortage> {
        match *event {
            RankEvent::RankStarted { generation, .. }
                if self.start_count.is_none_or(|(started, _)| started < generation) =>
            {
                self.start_count = read_kill_count().map(|count| (generation, count));
            }
            RankEvent::SnapshotCommitted { .. } => self.kill_count = 0,
            RankEvent::RankFailed { ref mut failure, .. } if may_be_kill(failure) => {
                let (_, start_count) = self.start_count.take()?;
                if read_kill_count()? > start_count {
                    failure.kind = RankFailureKind::OutOfMemory;
                    // Only a crash waits for the status of its wrapper.
                    failure.ending.iter_mut().for_each(|ending| ending.is_status_pending = false);
                    self.kill_count += 1;
                    self.has_memory_kill.store(true, Ordering::Relaxed);
                }
                return (self.kill_count >= MAX_KILL_COUNT).then(|| MemoryShortage {
                    required_bytes: 0,
                    is_fatal: true,
                    reason: format!(
                        "not enough memory: the OOM killer has ended a rank {MAX_KILL_COUNT} times \
                         without a newly saved epoch; lower --ranks-per-node or --node-memory"
                    ),
                });
            }
            _ => {}
        }
        None
    }
}
