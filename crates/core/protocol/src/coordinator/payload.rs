//! When each stripe, and each of its nodes, last moved verified payload. See journal/long-transfers.md.

use std::collections::BTreeMap;
use std::time::Duration;

use respare_types::Incarnation;

use crate::JobState;
use crate::message::PayloadReport;

#[derive(Default)]
struct StripePayload {
    moved_at: Duration,
    /// By shard index, when a node last verified payload from its holder.
    sent_at: Vec<Option<Duration>>,
}

#[derive(Default)]
pub(crate) struct PayloadMonitor {
    /// By receiver, the shard indexes of the senders in the reports since the last decision.
    new_senders: BTreeMap<Incarnation, Vec<u32>>,
    stripes: BTreeMap<usize, StripePayload>,
}

impl PayloadMonitor {
    /// Call it only for a report that differs from the previous one of `receiver`.
    pub(super) fn record_report(&mut self, receiver: Incarnation, report: &PayloadReport) {
        self.new_senders.insert(receiver, report.sender_indexes.clone());
    }

    /// Call it before each decision.
    pub(super) fn update_stripes(&mut self, state: &JobState, now: Duration) {
        for (receiver, sender_indexes) in std::mem::take(&mut self.new_senders) {
            let Some(stripe_index) = state.get_working_stripe_index(receiver) else { continue };
            let stripe = self.stripes.entry(stripe_index).or_default();
            stripe.moved_at = now;
            stripe.sent_at.resize(state.stripes[stripe_index].slots.len(), None);
            for index in sender_indexes {
                if let Some(sent_at) = stripe.sent_at.get_mut(index as usize) {
                    *sent_at = Some(now);
                }
            }
        }
    }

    /// Returns the part of `elapsed` since the last payload of a stripe, or for `None` of any stripe.
    pub(super) fn limit_to_idle_time(
        &self,
        stripe_index: Option<usize>,
        elapsed: Duration,
        now: Duration,
    ) -> Duration {
        let stripes = self.stripes.range(stripe_index.map_or(0..=usize::MAX, |it| it..=it));
        stripes.map(|(_, stripe)| now - stripe.moved_at).fold(elapsed, Duration::min)
    }

    /// Returns when the stripe in which `node` works last moved payload.
    pub(super) fn get_stripe_time(&self, state: &JobState, node: Incarnation) -> Option<Duration> {
        Some(self.stripes.get(&state.get_working_stripe_index(node)?)?.moved_at)
    }

    /// Returns when payload last proved that `node` runs. A node that only receives stops the whole
    /// transfer once its buffers are full, so any payload of its stripe counts for it.
    pub(super) fn get_node_time(&self, state: &JobState, node: Incarnation) -> Option<Duration> {
        let payload = self.stripes.get(&state.get_working_stripe_index(node)?)?;
        // A spare receives a speculation or a handover.
        let Some(stripe) = state.get_stripe_of(node) else { return Some(payload.moved_at) };
        let is_destination = |index: u32| match &stripe.repair {
            Some(repair) => repair.destinations.contains(&index),
            None => index >= stripe.worker_count && state.open.is_some_and(|it| it.cut.is_some()),
        };
        let times = stripe.get_shard_indexes(node).map(|index| match is_destination(index) {
            true => Some(payload.moved_at),
            false => *payload.sent_at.get(index as usize)?,
        });
        times.max()?
    }
}
