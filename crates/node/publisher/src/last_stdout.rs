//! Completes the merged stdout of a job that has ended during the publication of a saved epoch.
//!
//! The merger needs the text and the watermark of every worker. A worker stores its text and announces its
//! watermark before the epoch can be saved, so neither depends on its survival.

use std::collections::BTreeMap;
use std::io::{self, Write};

use respare_types::Epoch;
use serde::{Deserialize, Serialize};

use crate::directory::OutputDirectory;
use crate::merger::{StdoutMerger, StdoutUpdate};
use crate::plans::stdout::take_unprinted_stdout;

/// What the sender of a [`StdoutUpdate`] knows about its epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochStage {
    /// The update has no chunks, and counts only if the epoch is saved.
    Sealed(Epoch),
    Saved(Epoch),
}

/// Holds the updates of sealed epochs back from the merger.
#[derive(Default)]
pub struct LastStdout {
    /// Set once the agents have ended, if the merged stdout is incomplete and has a reader.
    pub merger: Option<StdoutMerger>,
    by_epoch: BTreeMap<Epoch, Vec<StdoutUpdate>>,
    saved_epoch: Epoch,
}

impl LastStdout {
    /// Returns `update` if it is for the merger.
    pub fn filter_update(&mut self, update: StdoutUpdate) -> Option<StdoutUpdate> {
        match update.stage {
            EpochStage::Sealed(epoch) => {
                self.by_epoch.entry(epoch).or_default().push(update);
                None
            }
            EpochStage::Saved(epoch) => {
                self.saved_epoch = self.saved_epoch.max(epoch);
                self.by_epoch.retain(|&sealed_epoch, _| sealed_epoch >= epoch);
                Some(update)
            }
        }
    }

    /// Writes what the workers have not sent of the last saved epoch, which is at least `saved_epoch`.
    /// Call it once the job is marked as finished.
    pub fn print_saved_stdout(
        mut self,
        directory: &OutputDirectory,
        saved_epoch: Epoch,
        writer: &mut impl Write,
    ) -> io::Result<()> {
        let mut merger = self.merger.take();
        let mut write_result = Ok(());
        let mut print_update = |update| {
            if let (Some(merger), Ok(())) = (&mut merger, &write_result) {
                write_result = merger.add_update(update, writer);
            }
        };
        let read_result = take_unprinted_stdout(directory, |update| {
            self.filter_update(update).into_iter().for_each(&mut print_update)
        });
        self.take_saved_updates(saved_epoch).into_iter().for_each(print_update);
        read_result.map_err(io::Error::other).and(write_result)
    }

    fn take_saved_updates(&mut self, saved_epoch: Epoch) -> Vec<StdoutUpdate> {
        self.by_epoch.remove(&self.saved_epoch.max(saved_epoch)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_announcements_of_the_last_saved_epoch_count() {
        let create_update = |stage| StdoutUpdate {
            stage,
            worker_index: 0,
            preceding_bytes: 0,
            chunks: Vec::new(),
            watermark: Default::default(),
        };
        for (reported_epoch, expected_epoch) in [(0, 2), (3, 3)] {
            let mut updates = LastStdout::default();
            for epoch in (1..=4).map(Epoch) {
                assert_eq!(updates.filter_update(create_update(EpochStage::Sealed(epoch))), None);
            }
            assert!(updates.filter_update(create_update(EpochStage::Saved(Epoch(2)))).is_some());
            let expected = [create_update(EpochStage::Sealed(Epoch(expected_epoch)))];
            assert_eq!(updates.take_saved_updates(Epoch(reported_epoch)), expected);
        }
    }
}
