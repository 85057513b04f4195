//! The part of a cut that only a wrapped rank with regions has: its wrapper waits from the cut to the seal.

use respare_shard::Part;

use super::Phase;
use crate::generation::Worker;

impl Worker {
    /// Returns `false` while the rank at the cut has to wait for the image of its tree.
    pub(super) fn save_tree(&mut self, index: usize) -> bool {
        let epoch = self.get_open_epoch().epoch;
        let rank = &mut self.ranks[index];
        let manager = rank.process.as_mut().and_then(|process| process.tree_manager.as_mut());
        rank.arrival.is_none() || manager.is_none_or(|manager| manager.request_capture(epoch))
    }

    /// Returns the epoch whose output is not sealed yet.
    fn find_unsealed_epoch(&self) -> Option<respare_types::Epoch> {
        let open = self.checkpoints.open.as_ref()?;
        let is_sealed =
            matches!(open.phase, Phase::Ready(_) | Phase::Committing { .. } | Phase::Copied { .. });
        (!is_sealed).then_some(open.epoch)
    }

    /// `part` is `None` if the members of the rank have continued before the seal.
    pub(crate) fn store_tree(
        &mut self,
        index: usize,
        epoch: respare_types::Epoch,
        part: Option<Part>,
    ) {
        if self.find_unsealed_epoch() == Some(epoch) {
            self.get_open_epoch().ranks[index].tree = part;
        }
    }

    pub(crate) fn continue_trees(&mut self) {
        let epoch = self.find_unsealed_epoch();
        let processes = self.ranks.iter_mut().flat_map(|rank| &mut rank.process);
        for manager in processes.flat_map(|process| &mut process.tree_manager) {
            manager.continue_unless_in(epoch);
        }
    }
}
