//! Which nodes are left for the ranks of lost workers.
//!
//! A worker's slot always has a holder. A lost worker that no node can replace stays a member, and
//! the job waits for a requested node.

use std::collections::BTreeSet;

use respare_types::Incarnation;
use respare_types::event::{OutageCause, Role};

use super::{JobState, Slot, Stripe};

impl JobState {
    /// Returns whether the job can continue without the members of `stripe` for which `is_lost` holds.
    pub(crate) fn can_lose(&self, stripe: &Stripe, is_lost: impl Fn(Incarnation) -> bool) -> bool {
        self.can_decode(stripe, &is_lost)
            && (self.count_surplus_nodes(stripe, &is_lost) >= 0 || self.can_replace(&is_lost))
    }

    /// Returns whether every worker for which `is_lost` holds has a replacement for which it does not.
    pub(crate) fn can_replace(&self, is_lost: impl Fn(Incarnation) -> bool) -> bool {
        let spares = self.get_available_spares().filter(|spare| !is_lost(spare.peer.incarnation));
        let surplus = self.stripes.iter().map(|stripe| self.count_surplus_nodes(stripe, &is_lost));
        !self.is_established() || spares.count() as isize + surplus.sum::<isize>() >= 0
    }

    /// Like `can_replace`, but also counts the parity nodes whose shards a running repair still needs.
    pub(crate) fn can_replace_after_repairs(&self, is_lost: impl Fn(Incarnation) -> bool) -> bool {
        let assigned =
            self.members.values().filter(|it| matches!(it.role, Role::Worker | Role::Parity));
        let nodes = assigned.chain(self.get_available_spares());
        let live_count = nodes.filter(|node| !is_lost(node.peer.incarnation)).count();
        live_count >= self.get_workers().count()
    }

    /// Returns whether those workers of `stripe` for which `is_lost` holds outnumber its parity nodes.
    pub(crate) fn needs_other_stripe(
        &self,
        stripe: &Stripe,
        is_lost: impl Fn(Incarnation) -> bool,
    ) -> bool {
        self.can_decode(stripe, &is_lost) && self.count_surplus_nodes(stripe, &is_lost) < 0
    }

    /// Returns how many parity nodes `stripe` can give to other stripes, or minus the number of
    /// workers that it needs from them.
    fn count_surplus_nodes(&self, stripe: &Stripe, is_lost: impl Fn(Incarnation) -> bool) -> isize {
        let workers = stripe.get_worker_slots().iter();
        let lost_count = workers.filter(|slot| slot.holder.is_none_or(&is_lost)).count();
        let mut parity_count = 0;
        let mut dispensable_count = stripe.count_tolerated_losses(&is_lost);
        for (_, slot) in self.get_parity_nodes(stripe).filter(|&(node, _)| !is_lost(node)) {
            parity_count += 1;
            dispensable_count += usize::from(slot.intact_since.is_none());
        }
        (parity_count - lost_count as isize).min(dispensable_count as isize)
    }

    /// Returns the members of `stripe` that hold a parity row and run no ranks, with their slots.
    pub(super) fn get_parity_nodes<'a>(
        &self,
        stripe: &'a Stripe,
    ) -> impl Iterator<Item = (Incarnation, &'a Slot)> {
        let slots = stripe.slots[stripe.worker_count as usize..].iter();
        let nodes = slots.filter_map(|slot| Some((slot.holder?, slot)));
        nodes.filter(|(node, _)| self.members[node].role == Role::Parity)
    }

    /// Removes a parity node from the stripe that then has the fewest lost or `silent` shards, for
    /// the ranks of another stripe. Returns it with the index of its former stripe.
    pub(super) fn take_parity_node(
        &mut self,
        silent: &[Incarnation],
    ) -> Option<(Incarnation, usize)> {
        let candidates = self.stripes.iter().enumerate().flat_map(|(index, stripe)| {
            self.get_parity_nodes(stripe).map(move |(node, _)| (node, index, stripe))
        });
        let (node, index, _) = candidates
            .filter(|&(node, _, stripe)| self.can_decode(stripe, |holder| holder == node))
            .min_by_key(|&(node, _, stripe)| {
                let is_lost = |holder| holder == node || silent.contains(&holder);
                let is_voter = self.voters.contains(&node);
                (silent.contains(&node), stripe.count_lost_shards(is_lost), is_voter)
            })?;
        self.stripes[index].vacate_slots(node, self.members[&node].node);
        Some((node, index))
    }

    /// Counts the spares and the parity nodes, each of which can replace a worker.
    pub fn count_extra_nodes(&self) -> usize {
        let parity_nodes = self.members.values().filter(|member| member.role == Role::Parity);
        parity_nodes.chain(self.get_available_spares()).count()
    }

    /// Returns the members for whose return, or replacement, the job waits.
    pub(crate) fn list_unreachable_members(&self) -> BTreeSet<Incarnation> {
        let outage = self.outage.iter().filter(|it| it.cause == OutageCause::UnreachableNodes);
        let nodes = outage.flat_map(|outage| &outage.nodes).copied();
        nodes.filter(|node| self.members.contains_key(node)).collect()
    }

    /// Counts the unreachable members that stay only because no node can replace them.
    pub fn count_unreplaced_members(&self) -> usize {
        let unreachable = self.list_unreachable_members();
        let is_lost = |node| unreachable.contains(&node);
        let lacks_only_nodes = !unreachable.is_empty()
            && self.stripes.iter().all(|stripe| self.can_decode(stripe, is_lost))
            && !self.can_replace(is_lost);
        if lacks_only_nodes { unreachable.len() } else { 0 }
    }

    /// Returns whether the job continues once the requested nodes have joined.
    pub fn is_awaiting_replacement(&self) -> bool {
        !self.spare_requests.is_empty() && self.count_unreplaced_members() > 0
    }
}
