//! Ends the ranks of a program that has itself ended the job, so that their output can be sealed.

use respare_process_manager::SECONDARY_FAILURE_DELAY;
use respare_types::ranks::{ProgramEnding, RankFailure, RankFailureKind};

use crate::event_loop::TaskResult;
use crate::exits::is_launch_failure;
use crate::generation::Worker;
use crate::rank::{LocalRank, RankProcess, Stage};
use crate::restore::RestoreProgress;

/// After the failure of a finalized rank, the other finalized ranks may run for this many failure
/// timeouts. The limit is for those that wait for it inside `MPI_Finalize`.
const FINALIZED_EXIT_FACTOR: u32 = 15;
/// A preallocation that did not fit explains the program's failure for this many failure timeouts.
const PREALLOCATION_FACTOR: u32 = 5;

/// Returns the error code with which the program has called `MPI_Abort` on `rank`.
pub(crate) fn find_abort_code(rank: &LocalRank) -> Option<i32> {
    rank.process.as_ref()?.get_control()?.abort_state.get_program_error_code()
}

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
        let ending = ProgramEnding {
            exit_status: exit_status as u8,
            has_finalized: rank.is_finalized(),
            is_status_pending: kind == RankFailureKind::Crashed
                && rank.process.as_ref().is_some_and(|process| process.exit_status.is_none()),
            is_launch_failure: rank.process.as_ref().is_some_and(is_launch_failure),
        };
        let failure = RankFailure { rank: rank.rank, kind, description, ending: Some(ending) };
        let failure = self.attribute_failure(failure);
        let control = rank.get_control().filter(|control| !control.is_exiting());
        let is_from_library = control.is_some_and(|it| it.abort_state.has_library_exited());
        if !self.defer_mpi_failure(index, &failure, is_from_library) {
            self.report_failure(index, failure);
        }
    }

    /// Reports an error as a crash if MPI's transport or its launcher can have caused it, and returns
    /// whether that is so. A rollback repairs a transport error. An error in the program repeats, and
    /// then ends the job with the same status.
    fn defer_mpi_failure(
        &mut self,
        index: usize,
        failure: &RankFailure,
        is_from_library: bool,
    ) -> bool {
        let rank = &self.ranks[index];
        let is_running =
            matches!(rank.stage, Stage::Launching | Stage::Initializing | Stage::Computing);
        let is_error = failure.kind == RankFailureKind::Errored;
        let Some(ending) = failure.ending.filter(|_| is_error && is_running) else { return false };
        let abort_state = rank.get_control().map(|control| &control.abort_state);
        let is_argument_error = is_from_library
            && abort_state.is_some_and(|state| state.is_argument_error(ending.exit_status));
        let description = if abort_state.is_some_and(|state| state.has_returned_transport_error()) {
            format!("{} after an MPI call had failed", failure.description)
        } else if is_argument_error || find_abort_code(rank).is_some() {
            return false;
        } else if is_from_library {
            format!("failed inside MPI, which {}", failure.description)
        } else if self.has_lost_launcher() {
            format!("{} after a process of --mpi-launcher had ended", failure.description)
        } else {
            return false;
        };
        let failure =
            RankFailure { kind: RankFailureKind::Crashed, description, ..failure.clone() };
        self.ranks[index].stage = Stage::Failed;
        self.spawn_task(async {
            tokio::time::sleep(SECONDARY_FAILURE_DELAY).await;
            TaskResult::Failed(failure)
        });
        true
    }

    fn has_lost_launcher(&self) -> bool {
        self.process_manager.as_ref().is_some_and(|manager| manager.borrow().has_lost_launcher())
    }

    /// Reports each `MPI_Abort` that has reached the site's launcher, which kills only its proxies.
    pub(crate) fn report_launcher_aborts(&mut self) {
        for index in 0..self.ranks.len() {
            if let Some(error_code) = find_abort_code(&self.ranks[index])
                && self.ranks[index].stage != Stage::Failed
                && self.has_lost_launcher()
            {
                self.report_program_abort(index, error_code);
            }
        }
    }

    pub(crate) fn report_program_abort(&mut self, index: usize, error_code: i32) {
        let description = format!("called MPI_Abort with error code {error_code}");
        self.fail_program(index, RankFailureKind::Errored, error_code, description);
    }

    /// Returns whether `failure`, from the process manager, is an abort that needs no report now.
    /// With regions, only a rank that reports its waits also records the program's own aborts.
    pub(crate) fn defer_library_abort(&mut self, failure: &RankFailure) -> bool {
        let Some(index) = self.find_index(failure.rank) else { return false };
        let rank = &self.ranks[index];
        let is_abort = failure.kind == RankFailureKind::Errored && failure.ending.is_some();
        let is_from_library =
            rank.get_control().is_some_and(|it| rank.uses_images || it.is_waiting());
        is_abort && rank.stage == Stage::Failed
            || self.defer_mpi_failure(index, failure, is_from_library)
    }

    /// A plain run has no restore, and does not repeat its initialization, so the end of a rank
    /// that has not resumed is not the program's. Nor is one that a full disk has caused.
    pub(crate) fn attribute_failure(&self, failure: RankFailure) -> RankFailure {
        let max_age = PREALLOCATION_FACTOR * self.context.config.failure_timeout;
        if failure.ending.is_some_and(|ending| ending.exit_status != 0)
            && matches!(failure.kind, RankFailureKind::Errored | RankFailureKind::Crashed)
            && let Some(error) = self
                .context
                .output
                .borrow()
                .find_failed_preallocation(self.plan.generation, max_age)
        {
            let description =
                format!("{} after a failed preallocation: {error}", failure.description);
            let kind = RankFailureKind::OutputFailed;
            return RankFailure { kind, description, ending: None, ..failure };
        }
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
