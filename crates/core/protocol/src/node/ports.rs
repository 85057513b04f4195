//! Tells the lost network ports that MPI may need from those without which the job has advanced.

use std::collections::BTreeMap;

use respare_types::Incarnation;

use crate::{JobState, LostPort};

/// The first of these epochs can have been cut before the loss. The ranks have advanced between the
/// cuts of the other two.
const PROOF_EPOCH_COUNT: u64 = 3;

#[derive(Default)]
pub(super) struct PortHistory {
    /// For each lost port, `Counters::progress_count` when this node first was a worker without it.
    progress_counts: BTreeMap<String, u64>,
}

impl PortHistory {
    /// Records the current `ports`, and returns `Report::may_need_lost_port`.
    pub fn update_ports(&mut self, state: &JobState, own: Incarnation, ports: &[LostPort]) -> bool {
        let count = state.counters.progress_count;
        let get_count = |name| self.progress_counts.get(name).copied().unwrap_or(count);
        let ports =
            ports.iter().filter(|port| port.has_worked && state.get_worker_index(own).is_some());
        self.progress_counts =
            ports.map(|port| (port.name.clone(), get_count(&port.name))).collect();
        self.progress_counts.values().any(|&lost_at| count < lost_at + PROOF_EPOCH_COUNT)
    }
}
