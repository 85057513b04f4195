//! Makes a spare leave the job before its rebuild if it could not restore an image.
//!
//! The fingerprint covers the program, its libraries and the host, and the claim covers a shared launch
//! directory. Without a shared file system, a restore still needs the path at which its rank has started.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::PathBuf;

use respare_protocol::{Input, JobState};
use respare_types::Incarnation;
use respare_types::ranks::{RankEvent, SnapshotKind};

use crate::inbox::{Inbox, Received};

#[derive(Default)]
pub(crate) struct RestoreCheck {
    has_started: bool,
}

impl RestoreCheck {
    /// Call it with each new state of the job. `own` is this node's incarnation.
    pub fn observe_state(&mut self, state: &JobState, own: Incarnation, inbox: &Inbox) {
        let Some(saved) = state.saved.filter(|_| !self.has_started) else { return };
        self.has_started = true;
        // A node that joins a waiting job gets its role in the same entry.
        let is_successor = state.get_stripe_of(own).is_none_or(|stripe| {
            let mut slots = stripe.get_worker_slots().iter();
            slots.any(|slot| slot.holder == Some(own) && slot.intact_since.is_none())
        });
        if !is_successor
            || saved.is_final
            || saved.statistics.snapshot != SnapshotKind::Image
            || state.output_token.is_some()
        {
            return;
        }
        let job_directory = state.config.environment.working_directory.as_ref();
        let directories = (0..state.config.layout.get_worker_count()).filter_map(|index| {
            let changes = state.worker_environments.get(&index);
            changes.and_then(|it| it.working_directory.as_ref()).or(job_directory)
        });
        let (directories, inbox) = (directories.cloned().collect(), inbox.clone());
        respare_shard::run_in_background(move || {
            if let Some(fault) = find_missing_directory(&directories) {
                inbox.deliver_input(Received::Input(Input::Rank(RankEvent::NodeFault(fault))));
            }
        });
    }
}

/// Returns a fault if this host has none of the workers' `directories`. Other errors can pass.
fn find_missing_directory(directories: &BTreeSet<PathBuf>) -> Option<String> {
    let is_missing =
        |path: &PathBuf| path.metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound);
    let path = directories.first().filter(|_| directories.iter().all(is_missing))?;
    Some(format!(
        "it could not restore a rank, because its host lacks the ranks' working directory {path:?}; \
         create that directory and start the agent in it"
    ))
}
