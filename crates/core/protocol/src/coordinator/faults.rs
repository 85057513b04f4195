//! Decisions about nodes that report a fault of their own.

use respare_types::Incarnation;
use respare_types::event::Outcome;

use super::detector::list_unreplaced_faulty_nodes;
use super::{Coordinator, View};
use crate::entry::{Entry, FenceReason, Removal};

/// The faulty nodes, beyond `--spares`, that may be fenced before the saved step advances. Without
/// a limit, a fault of the program would consume every node that joins.
pub(super) const MAX_FAULT_COUNT: u32 = 16;

impl Coordinator {
    pub(super) fn get_fault(&self, incarnation: Incarnation) -> Option<&String> {
        self.get_report(incarnation)?.fault.as_ref()
    }

    pub(super) fn decide_node_fault(&mut self, view: View) -> Option<Entry> {
        let mut faults = self.reports.iter().filter_map(|(&incarnation, received)| {
            Some((incarnation, received.report.fault.as_ref()?))
        });
        faults.find_map(|(incarnation, fault)| self.decide_faulty_node(view, incarnation, fault))
    }

    /// Fences the faulty node if the job can continue without it, and ends the job if it never can.
    pub(super) fn decide_faulty_node(
        &self,
        View { state, .. }: View,
        incarnation: Incarnation,
        fault: &str,
    ) -> Option<Entry> {
        let node = state.members.get(&incarnation)?.node;
        let suspects = self.detector.get_suspects();
        let is_faulty = |holder| self.get_fault(holder).is_some();
        // A new leader has yet to hear, or to suspect, the members without a report.
        let is_lost = |holder| {
            holder == incarnation || suspects.contains(&holder) || self.get_report(holder).is_none()
        };
        let end = Entry::End(Outcome::Misconfigured(format!("node {node}: {fault}")));
        if let Some(stripe) = state.get_stripe_of(incarnation) {
            if state.counters.fault_count >= MAX_FAULT_COUNT + state.config.layout.spare_count {
                return Some(end);
            }
            if !state.can_lose(stripe, is_faulty) {
                // The faulty node may still serve as a source of the rebuild that makes it dispensable.
                let is_repairing =
                    stripe.repair.as_ref().is_some_and(|repair| repair.failure_count == 0);
                // The detector ends that wait.
                let awaits_node =
                    list_unreplaced_faulty_nodes(state, &self.reports).contains(&incarnation);
                return (!is_repairing && !awaits_node).then_some(end);
            }
            // Each suspect either returns or is fenced.
            if !state.can_lose(stripe, is_lost) {
                return None;
            }
        }
        if state.voters.contains(&incarnation) && !state.has_quorum_without(is_lost) {
            // Fenced voters leave the group one entry at a time, which may restore the majority.
            let is_final = state.voters.len() == state.get_voter_peers().count()
                && state.learners.is_empty()
                && state.get_next_voter().is_none()
                && !state.has_quorum_without(|voter| voter == incarnation);
            return is_final.then_some(end);
        }
        let removal = Removal { incarnation, reason: FenceReason::Faulty(fault.to_owned()) };
        let silent_spares = state.members.keys().copied().filter(|&member| {
            state.get_stripe_of(member).is_none() && (is_faulty(member) || is_lost(member))
        });
        Some(Entry::Fence { removals: vec![removal], silent_spares: silent_spares.collect() })
    }
}
