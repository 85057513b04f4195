//! Decisions about a worker whose state has outgrown its memory.

use std::time::Duration;

use respare_types::Incarnation;
use respare_types::event::{Outcome, Role};
use respare_types::ranks::MemoryShortage;
use respare_types::signal::JobSignal;

use super::epochs::PROMPT_ATTEMPT_COUNT;
use super::{Coordinator, View};
use crate::JobState;
use crate::entry::Entry;
use crate::message::Report;
use crate::state::Stripe;

/// The budgets of equal nodes differ by less than this fraction.
const BUDGET_TOLERANCE_DIVISOR: u64 = 16;

impl Coordinator {
    pub(super) fn decide_memory_shortage(&mut self, view: View) -> Option<Entry> {
        let state = view.state;
        state.get_workers().find_map(|worker| {
            let report = self.get_report(worker)?;
            let shortage = report.memory_shortage.as_ref()?;
            // No cut precedes the publication, so this concerns the copy after a blocking commit.
            if !self.has_published(state, worker) {
                return self.decide_delayed_copy(view, worker, shortage);
            }
            if self.can_replacement_help(state, report, shortage)
                && let entry @ Entry::Fence { .. } =
                    self.decide_faulty_node(view, worker, &shortage.reason)?
            {
                return Some(entry);
            }
            if shortage.is_fatal {
                let message = format!("node {}: {}", state.members[&worker].node, shortage.reason);
                return Some(Entry::End(Outcome::Misconfigured(message)));
            }
            // The program may hold the memory only while it writes its output.
            if state.counters.refusal_count <= PROMPT_ATTEMPT_COUNT {
                return None;
            }
            match report.stop_signal.map(|number| JobSignal::create_shared(number, true)) {
                Some(signal) => (!state.has_signal(&signal)).then_some(Entry::Signal(signal)),
                None => (!state.stop_requested).then_some(Entry::RequestStop),
            }
        })
    }

    /// Replaces `worker`, whose ranks hold its saved shard, if the stripe can lose every worker that may
    /// still have to copy. Otherwise the worker retries until its own timeout.
    fn decide_delayed_copy(
        &self,
        view: View,
        worker: Incarnation,
        shortage: &MemoryShortage,
    ) -> Option<Entry> {
        let state = view.state;
        let may_be_copying =
            |node| state.members[&node].role == Role::Worker && !self.has_published(state, node);
        let entry = self.decide_faulty_node(view, worker, &shortage.reason)?;
        (matches!(entry, Entry::Fence { .. })
            && state.can_lose(state.get_stripe_of(worker)?, may_be_copying))
        .then_some(entry)
    }

    fn can_replacement_help(
        &self,
        state: &JobState,
        report: &Report,
        shortage: &MemoryShortage,
    ) -> bool {
        let own_bytes = report.memory_budget_bytes;
        // Another process may have taken memory of this node. If the shortage follows the ranks to the
        // next node, it is theirs.
        let may_be_local = shortage.required_bytes
            < own_bytes - own_bytes / BUDGET_TOLERANCE_DIVISOR
            && state.counters.fault_count == 0;
        let candidates = state.members.iter().filter(|(_, member)| member.role != Role::Worker);
        candidates.filter_map(|(&candidate, _)| self.get_report(candidate)).any(|candidate| {
            let bytes = candidate.memory_budget_bytes;
            bytes >= shortage.required_bytes
                && (may_be_local || bytes - bytes / BUDGET_TOLERANCE_DIVISOR > own_bytes)
        })
    }

    /// Returns the least memory beside two shards on a parity node whose stripe can get pieces. Such a node
    /// has one piece more than a shard in each epoch, as a worker has.
    pub(super) fn compute_free_parity_bytes(&self, state: &JobState) -> u64 {
        let shard_bytes = state.saved.map_or(0, |saved| saved.statistics.max_node_state_bytes);
        let has_vacancy = |stripe: &&Stripe| stripe.slots.iter().any(|slot| slot.holder.is_none());
        let holders = state.stripes.iter().filter(has_vacancy).flat_map(Stripe::get_holders);
        let parity_nodes = holders.filter(|node| state.members[node].role == Role::Parity);
        let budgets =
            parity_nodes.filter_map(|node| Some(self.get_report(node)?.memory_budget_bytes));
        budgets.min().map_or(u64::MAX, |bytes| bytes.saturating_sub(2 * shard_bytes))
    }

    /// Returns the delay of the next epoch while a worker lacks memory. Each attempt holds all ranks.
    pub(super) fn get_shortage_delay(
        &self,
        state: &JobState,
        interval: Option<Duration>,
    ) -> Duration {
        let mut reports = state.get_workers().filter_map(|worker| self.get_report(worker));
        let is_lasting = state.counters.refusal_count >= PROMPT_ATTEMPT_COUNT
            && reports.any(|report| report.memory_shortage.is_some());
        interval.filter(|_| is_lasting).unwrap_or_default()
    }
}
