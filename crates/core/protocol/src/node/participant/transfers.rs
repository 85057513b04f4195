//! The commands to the data plane, and the acknowledgement that follows an encoding.

use std::time::Duration;

use respare_types::Epoch;
use respare_types::ranks::{MessageCount, SnapshotSummary};
use respare_types::transfer::{
    self, Pace, PieceRequest, TransferCommand, TransferEnded, TransferError, TransferOutcome,
    TransferRequest,
};

use super::{ActiveTransfer, Participant, TransferPlan};
use crate::JobState;
use crate::message::{Acknowledgement, EpochProgress};
use crate::node::{Action, Context};
use crate::state::Stripe;

impl<S: Clone> Participant<S> {
    /// Starts `plan` once this node has the shard that it contributes.
    pub(super) fn start_transfer(
        &mut self,
        context: &mut Context<S>,
        state: &JobState,
        stripe: &Stripe,
        plan: TransferPlan,
    ) {
        let own = context.get_incarnation();
        let find_own = |indexes: &[u32]| {
            indexes.iter().copied().find(|&index| stripe.get_transfer_node(index) == Some(own))
        };
        let (source, destination) = (find_own(&plan.sources), find_own(&plan.destinations));
        let local_shard = source.and_then(|index| self.shards.get(&(plan.epoch, index))).cloned();
        let has_data = !plan.is_repair || state.saved.is_some();
        let has_input = |index| match plan.is_repair {
            true => self.has_saved_shard(stripe, plan.epoch, index),
            false => local_shard.is_some(),
        };
        if has_data && !source.is_none_or(has_input) {
            return;
        }
        self.last_transfer = plan.id;
        if !has_data {
            self.repair_result = Some((plan.id, Ok(Duration::ZERO)));
        } else if plan.destinations.is_empty() && plan.pieces.is_none() {
            self.acknowledge_epoch(context, plan.epoch, None);
        } else if source.or(destination).is_some() {
            let get_participants = |indexes: &[u32]| {
                let participants = indexes.iter().map(|&shard_index| {
                    let holder =
                        stripe.get_transfer_node(shard_index).expect("a planned slot has a holder");
                    transfer::Participant { shard_index, peer: state.members[&holder].peer }
                });
                participants.collect()
            };
            let base_epoch = state.get_saved_epoch().filter(|_| !plan.is_repair);
            let base_shards = source
                .into_iter()
                .chain(destination)
                .filter_map(|index| Some((index, self.shards.get(&(base_epoch?, index))?.clone())));
            let get_pieces = |key: Option<(Epoch, u32)>| {
                key.and_then(|key| self.pieces.get(&key)).cloned().unwrap_or_default()
            };
            let base_key = base_epoch.zip(source.or(destination));
            let pieces = plan.pieces.clone().map(|layout| PieceRequest {
                layout,
                local_pieces: get_pieces(source.map(|index| (plan.epoch, index))),
                base_pieces: get_pieces(base_key.filter(|_| stripe.pieces == plan.pieces)),
            });
            context.push_action(Action::Transfer(TransferCommand::Start(TransferRequest {
                id: plan.id,
                epoch: plan.epoch,
                sources: get_participants(&plan.sources),
                destinations: get_participants(&plan.destinations),
                local_shard,
                base_shards: base_shards.collect(),
                expected_digest: plan.is_repair.then_some(stripe.digest),
                pace: if plan.is_repair { Pace::FullSpeed } else { state.get_encoding_pace() },
                can_replace_source: plan.is_repair
                    && stripe.can_replace_source(&plan.sources, &plan.destinations),
                pieces,
            })));
            let started_at = context.clock;
            self.transfer = Some(ActiveTransfer {
                plan,
                source,
                destination,
                base_epoch,
                started_at,
                is_cancelled: false,
            });
        }
    }

    pub fn handle_transfer_end(
        &mut self,
        context: &mut Context<S>,
        TransferEnded { id, result }: TransferEnded<S>,
    ) {
        let Some(transfer) = self.transfer.take_if(|transfer| transfer.plan.id == id) else {
            return;
        };
        let ActiveTransfer {
            plan: TransferPlan { epoch, is_repair, is_speculative, ref pieces, .. },
            source,
            destination,
            base_epoch,
            ..
        } = transfer;
        match (&result, source) {
            (Err(TransferError::LocalShardCorrupt), Some(shard_index)) => {
                self.drop_shard(epoch, shard_index)
            }
            (&Err(TransferError::BaseShardCorrupt(shard_index)), _) => {
                self.drop_shard(base_epoch.expect("the request had a base shard"), shard_index)
            }
            // A worker's next epoch has no piece, or is refused with the size of the shortage.
            (Err(TransferError::OutOfMemory(_)), Some(_)) if !is_repair => {}
            (Err(TransferError::OutOfMemory(_)), _)
                if destination.is_some() && self.release_memory_for_rebuild(context) => {}
            (Err(error @ TransferError::OutOfMemory(_)), _) if !is_speculative => {
                context.fault.get_or_insert(error.to_string());
            }
            _ => {}
        }
        if transfer.is_cancelled {
            return;
        }
        self.has_transfer_failed = result.is_err();
        match &result {
            Ok(_) => self.damage_senders.clear(),
            Err(TransferError::DamagedSegment { sender, .. }) => {
                self.damage_senders.push(sender.incarnation)
            }
            Err(_) => {}
        }
        match result {
            Ok(mut outcome) => {
                if let Some((shard_index, shard)) = destination.zip(outcome.shard.take()) {
                    self.shards.insert((epoch, shard_index), shard);
                }
                if let Some(shard_index) = destination.or(source).filter(|_| pieces.is_some())
                    && (destination.is_some() || !is_repair)
                {
                    self.pieces.insert((epoch, shard_index), std::mem::take(&mut outcome.pieces));
                }
                match is_repair {
                    true => {
                        self.repair_result =
                            Some((id, Ok(context.clock.real_now - transfer.started_at.real_now)))
                    }
                    false => self.acknowledge_epoch(context, epoch, Some(outcome)),
                }
            }
            Err(error) if is_repair => self.repair_result = Some((id, Err(error))),
            Err(error) => {
                self.epoch_progress = Some((epoch, EpochProgress::Failed(error.to_string())))
            }
        }
    }

    fn acknowledge_epoch(
        &mut self,
        context: &Context<S>,
        epoch: Epoch,
        outcome: Option<TransferOutcome<S>>,
    ) {
        let snapshot = self.snapshot.as_ref().filter(|snapshot| snapshot.epoch == epoch);
        let summary =
            snapshot.and_then(|snapshot| snapshot.summary).map(|(summary, arrived_at)| {
                SnapshotSummary {
                    age: summary.age + (context.clock.real_now - arrived_at),
                    ..summary
                }
            });
        let cpu_time = outcome.as_ref().map_or(Duration::ZERO, |outcome| outcome.cpu_time);
        let acknowledgement = Acknowledgement {
            snapshot: summary,
            message_hash: snapshot
                .map_or(0, |snapshot| hash_message_counts(&snapshot.message_counts)),
            stripe_digest: outcome.as_ref().map(|outcome| outcome.stripe_digest),
            encoding_time: outcome.as_ref().map_or(Duration::ZERO, |outcome| outcome.duration),
            changed_bytes: summary.map_or(0, |summary| {
                let changed_bytes = outcome.as_ref().map(|outcome| outcome.changed_bytes);
                changed_bytes.unwrap_or(u64::MAX).min(summary.state_bytes)
            }),
            sent_bytes: outcome.map_or(0, |outcome| outcome.sent_bytes),
            background_cost: cpu_time.mul_f64(context.config.cpu_cost_factor),
        };
        self.epoch_progress = Some((epoch, EpochProgress::Acknowledged(acknowledgement)));
    }
}

pub(super) fn plan_transfer(state: &JobState, stripe: &Stripe) -> Option<TransferPlan> {
    if let Some(repair) = &stripe.repair {
        return Some(TransferPlan {
            id: repair.id,
            epoch: state.get_saved_epoch().unwrap_or_default(),
            is_repair: true,
            is_speculative: false,
            sources: repair.sources.clone(),
            destinations: repair.destinations.clone(),
            pieces: stripe.pieces.clone(),
        });
    }
    if let Some((speculation, epoch)) = stripe.speculation.as_ref().zip(state.get_saved_epoch()) {
        return Some(TransferPlan {
            id: speculation.id,
            epoch,
            is_repair: true,
            is_speculative: true,
            sources: speculation.sources.clone(),
            destinations: vec![speculation.destination],
            pieces: stripe.pieces.clone(),
        });
    }
    state.open.filter(|open| open.cut.is_some()).map(|open| TransferPlan {
        id: open.transfer,
        epoch: open.epoch,
        is_repair: false,
        is_speculative: false,
        sources: (0..stripe.worker_count).collect(),
        destinations: stripe.get_parity_shard_indexes().collect(),
        pieces: stripe.open_pieces.clone(),
    })
}

/// Returns a sum that cancels over all workers if every sent message has been received.
fn hash_message_counts(counts: &[MessageCount]) -> u64 {
    counts.iter().fold(0, |sum: u64, count| {
        let pair = u64::from(count.source.0) << 32 | u64::from(count.destination.0);
        let weight = twox_hash::XxHash3_64::oneshot(&pair.to_le_bytes()) | 1;
        sum.wrapping_add(weight.wrapping_mul(count.balance as u64))
    })
}
