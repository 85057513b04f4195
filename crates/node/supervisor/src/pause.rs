//! Stops the ranks of a node that stays cut off after their lease has ended, and then rolls them back.
//!
//! A program can observe SIGSTOP: a blocking `write` returns a short count, and a shell with job
//! control stops waiting for its command. So nothing that a paused generation computes is saved.

use respare_types::ranks::{RankFailure, RankFailureKind};
use rustix::process::{Pid, Signal};

use crate::descendants::{continue_process, signal_descendants};
use crate::generation::Worker;

/// In failure timeouts: how long only the lease holds the ranks. It covers the elections of an overloaded
/// job. After a longer outage, TCP's backoff could delay MPI by more than a rollback costs.
pub(crate) const STOP_DELAY_FACTOR: u32 = 5;

impl Worker {
    pub(crate) fn stop_ranks(&mut self) {
        self.checkpoints.was_paused |= !self.have_ranks_exited();
        let processes = self.ranks.iter().flat_map(|rank| &rank.process);
        let identities = processes.map(|process| process.identity).collect();
        signal_descendants(&self.context.socket_name, identities, Signal::STOP);
        self.request_rollback_after_pause();
    }

    /// Stopped processes stay so until the rollback, except the ranks on whose copy the saved shard
    /// may depend. Those never leave their cut.
    pub(crate) fn end_pause(&mut self) {
        let indexes = (0..self.ranks.len())
            .filter(|&index| self.checkpoints.was_paused && self.is_needed_for_copy(index));
        indexes.for_each(|index| self.continue_rank(index));
        self.report_disturbed_restore();
    }

    /// Returns whether the rank's memory can be the only copy of its part of a saved shard.
    pub(crate) fn is_needed_for_copy(&self, index: usize) -> bool {
        self.is_shard_in_live_memory() && self.is_held_by_epoch(index)
    }

    /// Sends SIGCONT to the rank itself, and not to its wrapper.
    pub(crate) fn continue_rank(&self, index: usize) {
        let processes = self.ranks[index].process.iter().filter(|process| !process.is_gone());
        let pids = processes.flat_map(|process| Pid::from_raw(process.get_rank_pid() as i32));
        pids.for_each(continue_process);
    }

    /// Call it periodically, because the end of the program clears a reported failure.
    pub(crate) fn request_rollback_after_pause(&self) {
        if self.checkpoints.was_paused {
            self.report_interruption("was paused while its node had no coordinator");
        }
    }

    /// Call it when a lost port has returned. Ranks that compute are repeated only if they then hang.
    pub(crate) fn repeat_disturbed_restore(&mut self) {
        self.record_port_return();
        self.report_disturbed_restore();
    }

    /// MPI can have started without a network, and then hangs. These ranks have no work to lose.
    fn report_disturbed_restore(&self) {
        if self.plan.resume.is_some() && !self.has_reported_computing {
            self.report_interruption("was cut off while it was being restored");
        }
    }

    pub(crate) fn report_interruption(&self, description: &str) {
        self.emit_failure(RankFailure {
            rank: self.ranks[0].rank,
            kind: RankFailureKind::Interrupted,
            description: description.into(),
            ending: None,
        });
    }
}
