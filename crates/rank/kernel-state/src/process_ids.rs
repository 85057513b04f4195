//! The process ids that a rank knows from its first generation: its own, its parent's, and those of
//! the other ranks of its host.

use respare_image_abi::ProcessIdChange;
use serde::{Deserialize, Serialize};

use crate::ranks::{RankGroup, compute_hash, get_host_id};

/// No process has it, since Linux's ids are below 2^22.
const UNUSED_PROCESS_ID: i32 = i32::MAX;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProcessIds {
    /// Identifies the host and the PID namespace.
    namespace_id: u64,
    process_id: i32,
    /// 0 if the parent is outside the namespace.
    parent_id: i32,
}

impl ProcessIds {
    pub fn read() -> Self {
        let namespace = rustix::fs::stat("/proc/self/ns/pid").map(|status| status.st_ino).ok();
        Self {
            namespace_id: compute_hash((get_host_id(), namespace)),
            process_id: rustix::process::getpid().as_raw_pid(),
            parent_id: rustix::process::Pid::as_raw(rustix::process::getppid()),
        }
    }

    /// `self` has the ids of the first generation. The result begins with the rank's own id, and
    /// the first entry for an id decides.
    pub fn exchange_changes(self, ranks: RankGroup<'_>) -> Vec<ProcessIdChange> {
        let current = Self::read();
        let others = ranks.gather_values((self, current)).into_iter();
        let others = others.filter(|(first, _)| first.namespace_id == self.namespace_id);
        let pairs = [(self, current)].into_iter().chain(others).flat_map(|(first, other)| {
            let is_visible = other.namespace_id == current.namespace_id;
            [(first.process_id, other.process_id), (first.parent_id, other.parent_id)].map(
                |(old, new)| ProcessIdChange {
                    old,
                    new: if is_visible { new } else { UNUSED_PROCESS_ID },
                    is_in_tree: false,
                },
            )
        });
        pairs.filter(|change| change.old != 0 && change.new != 0).collect()
    }
}
