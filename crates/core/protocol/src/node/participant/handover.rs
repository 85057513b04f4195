//! The copy of a departing node's shard to its successor.

use std::time::Duration;

use respare_types::Incarnation;
use respare_types::ranks::RankCommand;
use respare_types::transfer::{self, Pace, TransferCommand, TransferRequest};

use super::{ActiveTransfer, Participant, TransferPlan};
use crate::JobState;
use crate::node::{Action, Context};
use crate::state::Stripe;

/// Returns the copy in which `own` takes part. That of a node which only votes has no shard index.
pub(super) fn plan_copy(state: &JobState, own: Incarnation) -> Option<TransferPlan> {
    let (departing, _) = state.find_handover_pair(own)?;
    let shard_indexes = Vec::from_iter(state.find_slot(departing).map(|(_, index)| index));
    Some(TransferPlan {
        id: state.handover.as_ref()?.id,
        epoch: state.get_saved_epoch().unwrap_or_default(),
        is_repair: true,
        is_speculative: false,
        pieces: None,
        sources: shard_indexes.clone(),
        destinations: shard_indexes,
    })
}

impl<S: Clone> Participant<S> {
    /// Ends the ranks of an outgoing voter, whose successor runs them.
    pub fn kill_replaced_ranks(&mut self, context: &mut Context<S>) {
        if self.snapshot.is_none() && self.ranks.take().is_some() {
            context
                .push_action(Action::Rank(RankCommand::KillRanks { waits_for_finalized: false }));
        }
    }

    /// Starts `plan`, a result of [`plan_copy`]; on the departing node, once that has its shard.
    pub(super) fn start_copy(
        &mut self,
        context: &mut Context<S>,
        state: &JobState,
        stripe: &Stripe,
        plan: TransferPlan,
    ) {
        let own = context.get_incarnation();
        let (departing, successor) = state.find_handover_pair(own).expect("the node has a plan");
        let Some(&index) = plan.sources.first().filter(|_| state.saved.is_some()) else {
            self.last_transfer = plan.id;
            self.repair_result = Some((plan.id, Ok(Duration::ZERO)));
            return;
        };
        let source = (own == departing).then_some(index);
        let local_shard = source.and_then(|index| self.shards.get(&(plan.epoch, index))).cloned();
        if source.is_some() && local_shard.is_none() {
            return;
        }
        self.last_transfer = plan.id;
        self.copy_peer = Some(if own == departing { successor } else { departing });
        // For the data plane, this is a rebuild in a stripe of one worker.
        let shard_index = u32::from(index >= stripe.worker_count);
        let list_participant =
            |node| vec![transfer::Participant { shard_index, peer: state.members[&node].peer }];
        context.push_action(Action::Transfer(TransferCommand::Start(TransferRequest {
            id: plan.id,
            epoch: plan.epoch,
            sources: list_participant(departing),
            destinations: list_participant(successor),
            local_shard,
            base_shards: Vec::new(),
            expected_digest: (shard_index > 0).then_some(stripe.digest),
            pace: Pace::FullSpeed,
            can_replace_source: false,
            pieces: None,
        })));
        self.transfer = Some(ActiveTransfer {
            plan,
            source,
            destination: (own == successor).then_some(index),
            base_epoch: None,
            started_at: context.clock,
            is_cancelled: false,
        });
    }
}
