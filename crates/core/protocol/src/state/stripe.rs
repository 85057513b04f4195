//! Which node holds each shard of a stripe, and which shards are being rebuilt.

use std::collections::BTreeSet;

use respare_types::pieces::PieceLayout;
use respare_types::{Incarnation, NodeId, TransferId};
use serde::{Deserialize, Serialize};

use super::Speculation;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stripe {
    pub first_worker_index: u32,
    pub worker_count: u32,
    /// By shard index: the workers, then the parity rows. A parity node that takes over a worker
    /// holds both slots until the rebuild is verified.
    pub slots: Vec<Slot>,
    /// The last slots, which never get a holder: `Layout::extra_row_count`.
    pub extra_row_count: u32,
    /// The digest of the workers' manifests in the saved epoch.
    pub digest: u64,
    /// The parity rows that the workers hold of the saved epoch.
    pub pieces: Option<PieceLayout>,
    /// The same for the last epoch that has got a cut.
    pub open_pieces: Option<PieceLayout>,
    /// The announced reason for which the stripe lacks parity.
    pub warning: Option<String>,
    pub repair: Option<Repair>,
    /// Never present together with `repair`.
    pub speculation: Option<Speculation>,
    /// True from a failure until `redundancy_restored`.
    pub is_degraded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slot {
    pub holder: Option<Incarnation>,
    /// The log index since which `holder` has its shard of the saved epoch; `None` while it is lost.
    pub intact_since: Option<u64>,
    /// The node whose failure last made the shard lost.
    pub lost_node: Option<NodeId>,
}

/// One attempt to rebuild the lost shards of a stripe. Without a saved epoch nothing is
/// transferred, and the attempt only proves that all participants are alive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Repair {
    pub id: TransferId,
    /// Shard indexes, ascending.
    pub sources: Vec<u32>,
    pub destinations: Vec<u32>,
    /// The failed attempts with the same nodes.
    pub failure_count: u32,
    /// The former sources that have held back an attempt.
    pub slow_nodes: BTreeSet<Incarnation>,
}

impl Slot {
    pub(super) fn mark_lost(&mut self, node: NodeId) {
        if self.intact_since.take().is_some() {
            self.lost_node = Some(node);
        }
    }

    pub(super) fn mark_intact(&mut self, index: u64) {
        self.intact_since = Some(index);
    }
}

impl Stripe {
    pub fn get_worker_slots(&self) -> &[Slot] {
        &self.slots[..self.worker_count as usize]
    }

    /// Returns the shard indexes that `incarnation` holds, ascending.
    pub fn get_shard_indexes(&self, incarnation: Incarnation) -> impl Iterator<Item = u32> {
        self.select_shards(move |slot| slot.holder == Some(incarnation))
    }

    /// Returns the shard index of `incarnation`, if it is a worker.
    pub fn get_worker_shard_index(&self, incarnation: Incarnation) -> Option<u32> {
        self.get_shard_indexes(incarnation).next().filter(|&index| index < self.worker_count)
    }

    /// Returns the shard indexes of the parity rows that have a node.
    pub fn get_parity_shard_indexes(&self) -> impl Iterator<Item = u32> {
        self.select_shards(|slot| slot.holder.is_some()).filter(|&index| index >= self.worker_count)
    }

    pub fn get_holders(&self) -> impl Iterator<Item = Incarnation> {
        self.slots.iter().filter_map(|slot| slot.holder)
    }

    /// Counts the shards that are lost, or held by a node for which `is_lost` holds.
    pub fn count_lost_shards(&self, is_lost: impl Fn(Incarnation) -> bool) -> usize {
        self.select_shards(|slot| slot.intact_since.is_none() || slot.holder.is_some_and(&is_lost))
            .filter(|&index| !self.is_row_on_workers(index))
            .count()
    }

    pub fn get_row_count(&self) -> usize {
        self.slots.len() - self.worker_count as usize
    }

    /// Counts the shards that the stripe can lose beyond those of `count_lost_shards`.
    pub fn count_tolerated_losses(&self, is_lost: impl Fn(Incarnation) -> bool) -> usize {
        self.get_row_count().saturating_sub(self.count_lost_shards(is_lost))
    }

    /// Removes `holder`, which is `node`, from its slots.
    pub(super) fn vacate_slots(&mut self, holder: Incarnation, node: NodeId) {
        for slot in self.slots.iter_mut().filter(|slot| slot.holder == Some(holder)) {
            slot.holder = None;
            slot.mark_lost(node);
        }
    }

    pub(super) fn select_shards(
        &self,
        predicate: impl Fn(&Slot) -> bool,
    ) -> impl Iterator<Item = u32> {
        (0..).zip(&self.slots).filter(move |(_, slot)| predicate(slot)).map(|(index, _)| index)
    }

    /// Frees each parity slot whose node has become a worker, unless its rebuild needs the parity.
    pub(super) fn release_promoted_parity(&mut self) {
        let (workers, parity) = self.slots.split_at_mut(self.worker_count as usize);
        for slot in parity {
            let Some(holder) = slot.holder else { continue };
            let Some(worker) = workers.iter().find(|worker| worker.holder == Some(holder)) else {
                continue;
            };
            if worker.intact_since.is_some() || slot.intact_since.is_none() {
                slot.holder = None;
                slot.mark_lost(
                    worker.lost_node.expect("a parity node replaces only a lost worker"),
                );
            }
        }
    }

    /// Returns whether a rebuild from `sources` may be abandoned for a slow one among them. That
    /// happens at most once per unused shard, and never after a failure.
    pub(crate) fn can_replace_source(&self, sources: &[u32], destinations: &[u32]) -> bool {
        let intact = self.select_shards(|slot| slot.intact_since.is_some());
        let unused = intact.filter(|it| !sources.contains(it) && !destinations.contains(it));
        let (failure_count, slow_count) =
            self.repair.as_ref().map_or((0, 0), |it| (it.failure_count, it.slow_nodes.len()));
        failure_count == 0 && unused.count() > slow_count
    }

    pub(super) fn replace_source(
        &mut self,
        id: TransferId,
        slow_node: Incarnation,
        unreachable: &BTreeSet<Incarnation>,
    ) {
        let Repair { failure_count, mut slow_nodes, .. } =
            self.repair.take().expect("the stripe is being repaired");
        // An unreachable shard can be the only unused one, and the attempt then keeps its sources.
        let failure_count = failure_count + u32::from(!slow_nodes.insert(slow_node));
        self.plan_sources(id, failure_count, slow_nodes, unreachable);
    }

    /// Plans the rebuild of every lost shard that has a node. Successive failures rotate through
    /// the holders of parity, in case one of them is wrong. `unreachable` nodes are the last sources.
    pub(super) fn plan_repair(
        &mut self,
        id: TransferId,
        failure_count: u32,
        unreachable: &BTreeSet<Incarnation>,
    ) {
        self.plan_sources(id, failure_count, BTreeSet::new(), unreachable);
    }

    fn plan_sources(
        &mut self,
        id: TransferId,
        failure_count: u32,
        slow_nodes: BTreeSet<Incarnation>,
        unreachable: &BTreeSet<Incarnation>,
    ) {
        let destinations: Vec<u32> = self
            .select_shards(|slot| slot.intact_since.is_none() && slot.holder.is_some())
            .filter(|&index| !self.is_row_on_workers(index))
            .collect();
        let (mut sources, mut parity): (Vec<u32>, Vec<u32>) = self
            .select_shards(|slot| slot.intact_since.is_some())
            .partition(|&index| index < self.worker_count && self.pieces.is_none());
        let rotation = (failure_count as usize).checked_rem(parity.len()).unwrap_or(0);
        parity.rotate_left(rotation);
        sources.extend(parity);
        sources.sort_by_key(|&index| {
            let holder = self.slots[index as usize].holder;
            [unreachable, &slow_nodes].map(|nodes| holder.is_some_and(|it| nodes.contains(&it)))
        });
        assert!(sources.len() >= self.get_source_count(), "the stripe cannot be decoded");
        sources.truncate(self.get_source_count());
        sources.sort_unstable();
        self.repair = (!destinations.is_empty()).then_some(Repair {
            id,
            sources,
            destinations,
            failure_count,
            slow_nodes,
        });
    }
}
