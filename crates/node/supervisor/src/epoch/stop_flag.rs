//! Reports a stop request that cannot reach the program.

use std::sync::atomic::Ordering::Relaxed;

use crate::generation::Worker;
use crate::rank::LocalRank;

/// Returns whether `ranks` have not loaded the API, which alone can read the stop flag.
pub(super) fn lacks_stop_flag(ranks: &[LocalRank]) -> bool {
    ranks.iter().all(|rank| rank.get_control().is_some_and(|it| it.lacks_api.load(Relaxed)))
}

impl Worker {
    /// Runs at each commit after a stop request.
    pub(super) fn warn_about_unread_stop_flag(&mut self) {
        if !std::mem::replace(&mut self.checkpoints.has_saved_stop_request, true)
            && self.plan.worker_index == 0
            && self.signals.logged_counts.is_empty()
            && lacks_stop_flag(&self.ranks)
        {
            (self.context.config.stderr_sink)(
                "respare: WARNING: the program cannot see the request to stop, because it does not \
                 use respare's API, and continues. Its checkpoints end with this job. If it writes \
                 its restart at a signal, send that with `respare stop --signal SIGNAL`, and pass \
                 --stop-signal in later jobs; otherwise move it with `respare run --take-over`"
                    .into(),
            );
        }
    }
}
