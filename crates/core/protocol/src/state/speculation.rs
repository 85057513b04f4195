//! Rebuilds the shard of a silent worker on a spare before the worker is fenced.
//!
//! A speculation changes no role and aborts no epoch, so a false suspicion costs only its traffic.
//! If the worker is fenced, the speculation becomes the stripe's repair under the same transfer id,
//! and its participants continue. See journal/speculative-rebuild.md.

use std::collections::BTreeSet;

use respare_types::event::Role;
use respare_types::{Incarnation, TransferId};
use serde::{Deserialize, Serialize};

use super::{JobState, Repair, Stripe};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Speculation {
    pub id: TransferId,
    /// Shard indexes, ascending.
    pub sources: Vec<u32>,
    /// The shard index of the silent worker.
    pub destination: u32,
    pub spare: Incarnation,
}

impl Stripe {
    /// Returns the node that takes part in the stripe's transfer with `shard_index`.
    pub(crate) fn get_transfer_node(&self, shard_index: u32) -> Option<Incarnation> {
        let speculation =
            self.speculation.as_ref().filter(|speculation| speculation.destination == shard_index);
        speculation.map(|speculation| speculation.spare).or(self.slots[shard_index as usize].holder)
    }

    /// Ends the speculation. It replaces the planned repair if it computes the same shard on the
    /// same node from sources that are still intact.
    pub(super) fn adopt_speculation(&mut self) {
        let Some(Speculation { id, sources, destination, spare, .. }) = self.speculation.take()
        else {
            return;
        };
        if self.repair.as_ref().is_some_and(|repair| repair.destinations == [destination])
            && self.slots[destination as usize].holder == Some(spare)
            && sources.iter().all(|&source| self.slots[source as usize].intact_since.is_some())
        {
            self.repair = Some(Repair {
                id,
                sources,
                destinations: vec![destination],
                failure_count: 0,
                slow_nodes: BTreeSet::new(),
            });
        }
    }
}

impl JobState {
    /// Returns the index of the stripe in which `node` has a role or receives a shard.
    pub fn get_working_stripe_index(&self, node: Incarnation) -> Option<usize> {
        let assigned = self.members.get(&node)?.stripe.map(|index| index as usize);
        assigned.or_else(|| {
            if let Some((departing, _)) = self.find_handover_pair(node) {
                return self.members.get(&departing)?.stripe.map(|index| index as usize);
            }
            self.stripes.iter().position(|stripe| {
                stripe.speculation.as_ref().is_some_and(|speculation| speculation.spare == node)
            })
        })
    }

    /// Returns whether the shard of `suspect` can be decoded, and no other transfer is planned.
    pub(crate) fn can_speculate(&self, suspect: Incarnation) -> bool {
        self.saved.is_some_and(|saved| !saved.is_final)
            && self.open.is_none_or(|open| open.cut.is_none())
            && self.get_stripe_of(suspect).is_some_and(|stripe| {
                self.members[&suspect].role == Role::Worker
                    && stripe.repair.is_none()
                    && stripe.speculation.is_none()
                    && self.can_lose(stripe, |holder| holder == suspect)
            })
    }

    /// Returns whether `node` is a spare that can be assigned and has no speculation.
    pub(crate) fn is_idle_spare(&self, node: Incarnation) -> bool {
        self.get_available_spares().any(|spare| spare.peer.incarnation == node)
            && self.get_working_stripe_index(node).is_none()
    }

    pub(super) fn start_speculation(&mut self, suspect: Incarnation, spare: Incarnation) {
        let id = self.allocate_transfer();
        let stripe_index = self.get_working_stripe_index(suspect).expect("the node has a stripe");
        let stripe = &mut self.stripes[stripe_index];
        let destination = stripe.get_shard_indexes(suspect).next().expect("the node has a slot");
        let intact = stripe.select_shards(|slot| slot.intact_since.is_some());
        let sources =
            intact.filter(|&index| index != destination).take(stripe.get_source_count()).collect();
        stripe.speculation = Some(Speculation { id, sources, destination, spare });
    }

    /// Ends each speculation whose spare has been fenced or assigned elsewhere, and all of them once
    /// an epoch has its cut, since a node runs one transfer at a time.
    pub(super) fn end_obsolete_speculations(&mut self) {
        let is_encoding = self.open.is_some_and(|open| open.cut.is_some());
        for stripe in &mut self.stripes {
            stripe.speculation.take_if(|speculation| {
                is_encoding
                    || self
                        .members
                        .get(&speculation.spare)
                        .is_none_or(|member| member.role != Role::Spare)
            });
        }
    }
}
