//! Warns while a program continues after `MPI_Finalize`, where no cut is possible.

use std::time::Duration;

use crate::generation::Worker;
use crate::rank::{LocalRank, Stage};

/// The first warning is due this many failure timeouts after an epoch would have been.
const WARNING_FACTOR: u32 = 30;

#[derive(Default)]
pub(super) struct FinalPhase {
    /// A run time.
    started_at: Option<Duration>,
    warned_age: Duration,
}

impl Worker {
    /// Runs at each tick, and warns at doubling intervals.
    pub(super) fn warn_about_final_phase(&mut self) {
        let Some(interval) = self.late_cuts.checkpoint_interval else { return };
        let has_finalized =
            |rank: &LocalRank| matches!(rank.stage, Stage::Finalized | Stage::Exited);
        if !self.ranks.iter().any(has_finalized) || self.plan.worker_index != 0 {
            return;
        }
        let (now, config) = (self.get_run_time(), &self.context.config);
        let phase = &mut self.late_cuts.final_phase;
        let age = now - *phase.started_at.get_or_insert(now);
        if age >= (interval + WARNING_FACTOR * config.failure_timeout).max(2 * phase.warned_age) {
            phase.warned_age = age;
            (config.stderr_sink)(format!(
                "respare: WARNING: protection is aging; no cut was possible for {age:.0?}, because the program \
                 continues after MPI_Finalize; call that last"
            ));
        }
    }
}
