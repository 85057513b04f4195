//! Attributes a failed start of a rank to the node or to the file system.

use std::io;

use respare_publisher::error::{is_file_system_refused, is_outage_error};
use respare_staging::find_code_file_outage;
use respare_types::Rank;
use respare_types::ranks::{RankFailure, RankFailureKind};

use crate::event_loop::TaskResult;
use crate::generation::Worker;
use crate::spawn::ExecError;

impl Worker {
    /// Reports that the loader or a shell has exited with `code` instead of executing the resumed `rank`.
    pub(crate) fn report_launch_exit(&mut self, rank: Rank, code: i32) {
        let (directory, job) =
            (self.context.config.output_directory.clone(), self.context.config.job);
        self.spawn_blocking_task(move || match find_code_file_outage(&directory, job) {
            Some(error) => {
                let (kind, description) =
                    (RankFailureKind::OutputFailed, format!("cannot start: {error}"));
                TaskResult::Failed(RankFailure { ending: None, rank, kind, description })
            }
            None => TaskResult::NodeFaulty(format!(
                "rank {rank} exited with status {code} before it started"
            )),
        });
    }

    /// After an outage of the file system, the next generation tries again.
    pub(crate) fn report_launch_error(&mut self, error: &io::Error) {
        let description = format!("cannot start a rank: {error}");
        let exec_error = error.get_ref().and_then(|payload| payload.downcast_ref::<ExecError>());
        let error = exec_error.map_or(error, |exec_error| &exec_error.cause);
        // Most other errors have lost their number.
        let directory = &self.context.config.output_directory;
        let probe = rustix::fs::statfs(directory);
        if is_outage_error(error)
            || probe.is_err_and(|error| is_outage_error(&error.into()))
            || is_file_system_refused(directory)
        {
            let (rank, kind) = (self.ranks[0].rank, RankFailureKind::OutputFailed);
            self.emit_failure(RankFailure { ending: None, rank, kind, description });
        } else {
            self.context.emit_node_fault(description);
        }
    }
}
