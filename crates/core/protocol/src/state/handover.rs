//! Moves the shard and the vote of a draining node to a spare before that node leaves, so that a
//! drain does not count as a failure.
//!
//! The shard moves by a speculation. The spare then joins the voters, the node leaves them, and one
//! entry replaces the node.

use std::time::Duration;

use respare_types::Incarnation;
use respare_types::event::Event;

use super::{JobState, Phase, Speculation, Stripe};
use crate::entry::{FenceReason, Removal};

impl Stripe {
    /// Returns the draining node, and the speculation that moves its shard.
    pub fn get_handover(&self) -> Option<(Incarnation, &Speculation)> {
        let speculation =
            self.speculation.as_ref().filter(|speculation| speculation.is_handover)?;
        Some((self.slots[speculation.destination as usize].holder?, speculation))
    }
}

impl JobState {
    pub fn has_handover(&self) -> bool {
        self.stripes.iter().any(|stripe| stripe.get_handover().is_some())
    }

    /// Returns whether `voter` is the spare of a handover that was cancelled.
    pub(crate) fn is_misplaced_voter(&self, voter: Incarnation) -> bool {
        let handover = self.stripes.first().and_then(Stripe::get_handover);
        self.phase == Phase::Running
            && self.members.get(&voter).is_some_and(|member| member.stripe != Some(0))
            && handover.is_none_or(|(_, handover)| handover.spare != voter)
    }

    /// Starts to drain `node`. It leaves at once if it has no shard that could move.
    pub(super) fn start_handover(&mut self, node: Incarnation, events: &mut Vec<Event>) {
        if !self.can_drain(node) {
            return;
        }
        let stripe_index = self.find_slot(node).and_then(|(stripe_index, shard_index)| {
            let stripe_index = stripe_index as usize;
            (!self.stripes[stripe_index].is_row_on_workers(shard_index)).then_some(stripe_index)
        });
        let spare = stripe_index.and_then(|index| self.choose_spare(index, &[]));
        match spare.filter(|&spare| self.is_idle_spare(spare)) {
            Some(spare) if self.saved.is_some_and(|saved| !saved.is_final) => {
                self.abort_epoch("a node is drained", events);
                self.start_speculation(node, spare, true);
            }
            _ => self.remove_drained_node(node, events),
        }
    }

    /// Replaces `node` by the spare that has its shard.
    pub(super) fn complete_handover(
        &mut self,
        node: Incarnation,
        duration: Duration,
        events: &mut Vec<Event>,
    ) {
        let Some((stripe_index, _)) = self.find_slot(node) else { return };
        let id =
            self.stripes[stripe_index as usize].get_handover().map(|(_, handover)| handover.id);
        self.remove_drained_node(node, events);
        if id.is_some_and(|id| self.is_repairing(stripe_index, id)) {
            self.complete_repair(stripe_index, duration, events);
        }
    }

    fn remove_drained_node(&mut self, incarnation: Incarnation, events: &mut Vec<Event>) {
        self.reconfigure(&[Removal { incarnation, reason: FenceReason::Drained }], &[], events);
    }
}
