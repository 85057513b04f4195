//! Completes the merged stdout of a job that has ended during the publication of a saved epoch.
//!
//! The merger needs the text and the watermark of every worker. A worker stores its text and announces its
//! watermark before the epoch can be saved, so neither depends on its survival.

use std::collections::BTreeMap;

use respare_types::Epoch;
use serde::{Deserialize, Serialize};

use crate::merger::StdoutUpdate;

/// What the sender of a [`StdoutUpdate`] knows about its epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochStage {
    /// The update has no chunks, and counts only if the epoch is saved.
    Sealed(Epoch),
    Saved(Epoch),
}

/// Holds the updates of sealed epochs back from the merger.
#[derive(Default)]
pub struct SealedUpdates {
    by_epoch: BTreeMap<Epoch, Vec<StdoutUpdate>>,
    saved_epoch: Epoch,
}

impl SealedUpdates {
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

    /// Returns those of the last saved epoch, which is at least `saved_epoch`.
    pub fn take_saved_updates(&mut self, saved_epoch: Epoch) -> Vec<StdoutUpdate> {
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
            let mut updates = SealedUpdates::default();
            for epoch in (1..=4).map(Epoch) {
                assert_eq!(updates.filter_update(create_update(EpochStage::Sealed(epoch))), None);
            }
            assert!(updates.filter_update(create_update(EpochStage::Saved(Epoch(2)))).is_some());
            let expected = [create_update(EpochStage::Sealed(Epoch(expected_epoch)))];
            assert_eq!(updates.take_saved_updates(Epoch(reported_epoch)), expected);
        }
    }
}
