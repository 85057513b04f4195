//! Ends the ranks of a program that has itself ended the job, so that their output can be sealed.

use respare_types::ranks::{ProgramEnding, RankFailure, RankFailureKind};

use crate::generation::Worker;
use crate::rank::{LocalRank, RankProcess, Stage};
use crate::restore::RestoreProgress;

/// After the failure of a finalized rank, the other finalized ranks may run for this many failure
/// timeouts. The limit is for those that wait for it inside `MPI_Finalize`.
const FINALIZED_EXIT_FACTOR: u32 = 15;

impl Worker {
    /// Reports a failure with which `mpiexec` would exit with `exit_status`.
    pub(crate) fn fail_program(
        &mut self,
        index: usize,
        kind: RankFailureKind,
        exit_status: i32,
        description: String,
    ) {
        let rank = &self.ranks[index];
        let ending =
            ProgramEnding { exit_status: exit_status as u8, has_finalized: rank.is_finalized() };
        let failure = RankFailure { rank: rank.rank, kind, description, ending: Some(ending) };
        self.report_failure(index, self.attribute_failure(failure));
    }

    /// A plain run has no restore, and does not repeat its initialization, so the end of a rank
    /// that has not resumed is not the program's.
    pub(crate) fn attribute_failure(&self, failure: RankFailure) -> RankFailure {
        let is_resuming = self.plan.resume.is_some()
            && self.find_index(failure.rank).is_some_and(|index| {
                !matches!(self.ranks[index].restore, RestoreProgress::Finished)
            });
        let kind = match failure.kind {
            _ if !is_resuming => return failure,
            RankFailureKind::Crashed if failure.ending.is_none() => RankFailureKind::Crashed,
            RankFailureKind::Crashed | RankFailureKind::Errored => RankFailureKind::NotResumed,
            kind => kind,
        };
        RankFailure { kind, ending: None, ..failure }
    }

    pub(crate) fn start_killing(&mut self, waits_for_finalized: bool) {
        self.record_unhandled_signals();
        let factor = if waits_for_finalized { FINALIZED_EXIT_FACTOR } else { 0 };
        self.kill_deadline =
            Some(self.get_run_time() + self.context.config.failure_timeout * factor);
    }

    pub(crate) fn kill_remaining_ranks(&mut self) {
        let Some(deadline) = self.kill_deadline else { return };
        let is_due = self.get_run_time() >= deadline;
        let may_run = |rank: &LocalRank| rank.is_finalized() && !is_due;
        for rank in self.ranks.iter_mut().filter(|rank| !may_run(rank)) {
            rank.stage = Stage::Failed;
            rank.process.iter_mut().for_each(RankProcess::kill);
        }
    }

    pub(crate) fn have_ranks_exited(&self) -> bool {
        self.ranks.iter().all(|rank| match rank.stage {
            Stage::Failed if self.kill_deadline.is_some() => {
                rank.process.as_ref().is_none_or(|process| {
                    process.is_gone() || rank.activity.has_disconnect_timed_out()
                })
            }
            stage => stage == Stage::Exited,
        })
    }
}
