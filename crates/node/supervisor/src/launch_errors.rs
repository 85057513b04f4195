//! Attributes a failed start of a rank to the node or to the file system.

use std::io;

use respare_publisher::error::is_outage_error;
use respare_types::ranks::{RankFailure, RankFailureKind};

use crate::generation::Worker;

impl Worker {
    /// After an outage of the file system, the next generation tries again.
    pub(crate) fn report_launch_error(&mut self, error: &io::Error) {
        let description = format!("cannot start a rank: {error}");
        // Most errors have lost their number.
        let probe = rustix::fs::statfs(&self.context.config.output_directory);
        if is_outage_error(error) || probe.is_err_and(|error| is_outage_error(&error.into())) {
            let (rank, kind) = (self.ranks[0].rank, RankFailureKind::OutputFailed);
            self.emit_failure(RankFailure { ending: None, rank, kind, description });
        } else {
            self.context.emit_node_fault(description);
        }
    }
}
