//! The position of a process among those that a rank's command has started.

use std::sync::LazyLock;
use std::time::Duration;

use procfs::process::{Process, Stat};
use rustix::time::{ClockId, clock_gettime};

/// The start time tells a process from a later one with its id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ProcessIdentity {
    pub id: u32,
    start_time: u64,
}

/// A process and its ancestors below the agent, innermost first. It is empty if the process has exited.
#[derive(Clone, Default)]
pub struct Lineage {
    processes: Vec<ProcessIdentity>,
    /// In the unit of a start time.
    read_at: u64,
}

fn read_clock_ticks() -> u64 {
    let time = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
    time.as_millis() as u64 * procfs::ticks_per_second() / 1000
}

fn read_status(id: u32) -> Option<Stat> {
    Process::new(id as i32).and_then(|process| process.stat()).ok()
}

impl ProcessIdentity {
    pub fn is_running(self) -> bool {
        read_status(self.id).is_some_and(|it| it.starttime == self.start_time && it.state != 'Z')
    }
}

impl Lineage {
    pub fn read(process_id: u32) -> Self {
        static AGENT_START_TIME: LazyLock<u64> =
            LazyLock::new(|| read_status(std::process::id()).map_or(0, |it| it.starttime));
        let read_own_status = |id| read_status(id).filter(|_| id != std::process::id());
        let statuses = std::iter::successors(read_own_status(process_id), |it| {
            read_own_status(it.ppid as u32)
        });
        // An ancestor of the agent can adopt an orphan.
        let statuses = statuses.take_while(|it| it.pid > 1 && it.starttime >= *AGENT_START_TIME);
        let processes =
            statuses.map(|it| ProcessIdentity { id: it.pid as u32, start_time: it.starttime });
        Self { processes: processes.collect(), read_at: read_clock_ticks() }
    }

    pub fn is_running(&self) -> bool {
        self.processes.first().is_some_and(|process| process.is_running())
    }

    pub fn get_process_id(&self) -> Option<u32> {
        self.processes.first().map(|process| process.id)
    }

    pub fn has_process_id(&self, id: u32) -> bool {
        self.processes.first().is_some_and(|process| process.id == id)
    }

    pub fn contains(&self, process: ProcessIdentity) -> bool {
        self.processes.contains(&process)
    }

    /// Returns whether this process descends from that of `other`, or from an orphan that has started since
    /// `other` was read, as after `system("command &")`.
    pub fn is_started_by(&self, other: &Self) -> bool {
        other.processes.first().is_some_and(|&process| self.contains(process))
            || self.find_common_ancestor(other).is_none()
                && self.processes.last().is_some_and(|orphan| orphan.start_time >= other.read_at)
    }

    pub fn list_ancestors(&self) -> &[ProcessIdentity] {
        self.processes.get(1..).unwrap_or_default()
    }

    /// Returns the innermost process that is in both.
    pub fn find_common_ancestor(&self, other: &Self) -> Option<ProcessIdentity> {
        self.processes.iter().copied().find(|&process| other.contains(process))
    }

    /// Returns the outermost process that is not in `other`, such as the subshell of a background job.
    pub fn find_branch(&self, other: &Self) -> Option<ProcessIdentity> {
        self.processes.iter().copied().rfind(|&process| !other.contains(process))
    }
}
