//! Attributes a failed start of a rank to the node or to the file system.

use std::io;
use std::sync::Mutex;
use std::time::Instant;

use respare_publisher::error::{is_file_system_refused, is_outage_error};
use respare_staging::find_code_file_outage;
use respare_types::ranks::{RankFailure, RankFailureKind};
use respare_types::{Epoch, Rank};

use crate::event_loop::TaskResult;
use crate::generation::Worker;
use crate::spawn::ExecError;

/// The failure timeouts for which a node retries a program or library with errors, before it leaves the job.
const CODE_ERROR_FACTOR: u32 = 15;
/// Several such nodes in a row must fit into the unrecoverable timeout.
const UNRECOVERABLE_TIMEOUT_DIVISOR: u32 = 8;

/// The resumed epoch at this node's last such error, and the time of the first one at that epoch.
static FIRST_CODE_ERROR: Mutex<Option<(Option<Epoch>, Instant)>> = Mutex::new(None);

impl Worker {
    /// Returns the function that records an error of a code file, and tells whether a later generation may retry
    /// it on this node. The node cannot tell an outage from a fault of its own mount.
    fn create_retry_check(&self) -> impl FnOnce() -> bool + use<> {
        let (config, epoch) = (&self.context.config, self.plan.resume.map(|resume| resume.epoch));
        let timeout = (CODE_ERROR_FACTOR * config.failure_timeout)
            .min(config.unrecoverable_timeout / UNRECOVERABLE_TIMEOUT_DIVISOR);
        move || {
            let mut first_error = FIRST_CODE_ERROR.lock().expect("no holder panics");
            first_error.take_if(|(earlier_epoch, _)| *earlier_epoch != epoch);
            first_error.get_or_insert((epoch, Instant::now())).1.elapsed() < timeout
        }
    }

    /// Reports that the loader or a shell has exited with `code` instead of executing the resumed `rank`.
    pub(crate) fn report_launch_exit(&mut self, rank: Rank, code: i32) {
        let (directory, job) =
            (self.context.config.output_directory.clone(), self.context.config.job);
        let may_retry = self.create_retry_check();
        self.spawn_blocking_task(move || match find_code_file_outage(&directory, job) {
            Some(error) if may_retry() => {
                let (kind, description) =
                    (RankFailureKind::OutputFailed, format!("cannot start: {error}"));
                TaskResult::Failed(RankFailure { ending: None, rank, kind, description })
            }
            _ => TaskResult::NodeFaulty(format!(
                "rank {rank} exited with status {code} before it started"
            )),
        });
    }

    /// After an outage of the file system, the next generation tries again.
    pub(crate) fn report_launch_error(&mut self, error: &io::Error) {
        let description = format!("cannot start a rank: {error}");
        let exec_error = error.get_ref().and_then(|payload| payload.downcast_ref::<ExecError>());
        // Most other errors have lost their number.
        let directory = &self.context.config.output_directory;
        let probe = rustix::fs::statfs(directory);
        if is_outage_error(error)
            || probe.is_err_and(|error| is_outage_error(&error.into()))
            || is_file_system_refused(directory)
            || exec_error
                .is_some_and(|it| is_outage_error(&it.cause) && self.create_retry_check()())
        {
            let (rank, kind) = (self.ranks[0].rank, RankFailureKind::OutputFailed);
            self.emit_failure(RankFailure { ending: None, rank, kind, description });
        } else {
            self.context.emit_node_fault(description);
        }
    }
}
