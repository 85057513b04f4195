//! The position of a process among those that a rank's command has started.

use std::sync::LazyLock;

use procfs::process::{Process, Stat};

/// The start time tells a process from a later one with its id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ProcessIdentity {
    pub id: u32,
    start_time: u64,
}

/// A process and its ancestors below the agent, innermost first. It is empty if the process has exited.
#[derive(Clone, Default)]
pub struct Lineage(Vec<ProcessIdentity>);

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
        Self(
            statuses
                .map(|it| ProcessIdentity { id: it.pid as u32, start_time: it.starttime })
                .collect(),
        )
    }

    pub fn is_running(&self) -> bool {
        self.0.first().is_some_and(|process| process.is_running())
    }

    pub fn has_process_id(&self, id: u32) -> bool {
        self.0.first().is_some_and(|process| process.id == id)
    }

    pub fn contains(&self, process: ProcessIdentity) -> bool {
        self.0.contains(&process)
    }

    /// Returns whether this process is that of `other`, or its descendant.
    pub fn descends_from(&self, other: &Self) -> bool {
        other.0.first().is_some_and(|&process| self.contains(process))
    }

    pub fn list_ancestors(&self) -> &[ProcessIdentity] {
        self.0.get(1..).unwrap_or_default()
    }

    /// Returns the innermost process that is in both.
    pub fn find_common_ancestor(&self, other: &Self) -> Option<ProcessIdentity> {
        self.0.iter().copied().find(|&process| other.contains(process))
    }

    /// Returns the outermost process that is not in `other`, such as the subshell of a background job.
    pub fn find_branch(&self, other: &Self) -> Option<ProcessIdentity> {
        self.0.iter().copied().rfind(|&process| !other.contains(process))
    }
}
