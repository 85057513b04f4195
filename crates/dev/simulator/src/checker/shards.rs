//! P1 and P2: a saved epoch is complete, stays in memory, and is rebuilt exactly.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};

use respare_protocol::JobState;
use respare_protocol::state::Stripe;
use respare_types::pieces::{PieceLayout, Symbol};
use respare_types::ranks::Cut;
use respare_types::{Epoch, Incarnation};

use crate::model::data_plane::compute_shards;
use crate::model::pieces::select_slice;
use crate::model::shard::{Shard, ShardHandle, WorkerContent};

/// A shard that a supervisor or a data plane has produced.
struct ShardRecord {
    epoch: Epoch,
    /// `None` for the snapshot of the node's own ranks.
    shard_index: Option<u32>,
    /// `None` for a whole shard.
    piece_index: Option<usize>,
    handle: Weak<Shard>,
    original_bytes: Vec<u8>,
    is_damaged: bool,
}

#[derive(Default)]
pub struct ShardChecker {
    /// Oldest first.
    records: BTreeMap<Incarnation, Vec<ShardRecord>>,
}

impl ShardChecker {
    pub fn record_shard(
        &mut self,
        holder: Incarnation,
        epoch: Epoch,
        shard_index: Option<u32>,
        shard: &ShardHandle,
    ) {
        self.add_record(holder, epoch, shard_index, None, shard);
    }

    pub fn record_pieces(
        &mut self,
        holder: Incarnation,
        epoch: Epoch,
        shard_index: u32,
        pieces: &[ShardHandle],
    ) {
        for (piece_index, piece) in pieces.iter().enumerate() {
            self.add_record(holder, epoch, Some(shard_index), Some(piece_index), piece);
        }
    }

    fn add_record(
        &mut self,
        holder: Incarnation,
        epoch: Epoch,
        shard_index: Option<u32>,
        piece_index: Option<usize>,
        shard: &ShardHandle,
    ) {
        let original_bytes = shard.read_verified().expect("a new shard is intact");
        let record = ShardRecord {
            epoch,
            shard_index,
            piece_index,
            handle: Rc::downgrade(shard),
            original_bytes,
            is_damaged: false,
        };
        self.records.entry(holder).or_default().push(record);
    }

    pub(super) fn record_damage(&mut self, holder: Incarnation, epoch: Epoch) {
        let records = self.records.get_mut(&holder).into_iter().flatten();
        records.filter(|record| record.epoch == epoch).for_each(|record| record.is_damaged = true);
    }

    fn get_records(&self, holder: Incarnation) -> &[ShardRecord] {
        self.records.get(&holder).map_or(&[], Vec::as_slice)
    }

    /// Returns the records of a slot's shard and pieces, newest first.
    fn list_slot_records(
        &self,
        holder: Incarnation,
        epoch: Epoch,
        shard_index: u32,
    ) -> impl Iterator<Item = &ShardRecord> + Clone {
        self.get_records(holder).iter().rev().filter(move |record| {
            record.epoch == epoch && record.shard_index.is_none_or(|index| index == shard_index)
        })
    }

    pub fn get_held_shards(&self, holder: Incarnation) -> Vec<(Epoch, ShardHandle)> {
        let records = self.get_records(holder).iter().filter(|it| !it.original_bytes.is_empty());
        records.filter_map(|record| Some((record.epoch, record.handle.upgrade()?))).collect()
    }

    pub(super) fn is_damaged(&self, holder: Incarnation, epoch: Epoch, shard_index: u32) -> bool {
        let mut piece_indexes = BTreeSet::new();
        self.list_slot_records(holder, epoch, shard_index)
            .any(|record| piece_indexes.insert(record.piece_index) && record.is_damaged)
    }

    /// Returns what the holder of `shard_index` has computed for `epoch`.
    fn get_original_bytes(
        &self,
        stripe: &Stripe,
        epoch: Epoch,
        shard_index: u32,
        piece_index: Option<usize>,
    ) -> &[u8] {
        let holder = stripe.slots[shard_index as usize].holder.expect("the slot has a holder");
        let mut records = self.list_slot_records(holder, epoch, shard_index);
        match records.find(|record| record.piece_index == piece_index) {
            Some(record) => &record.original_bytes,
            None => panic!("P1: epoch {epoch} is saved without shard {shard_index} of a stripe"),
        }
    }

    /// Checks that each member has a different symbol of each codeword, and that these agree.
    fn check_codewords(&self, stripe: &Stripe, layout: &PieceLayout, epoch: Epoch) {
        for codeword in 0..layout.codeword_count {
            let mut symbols = BTreeMap::new();
            for shard_index in (0..stripe.worker_count).chain(stripe.get_parity_shard_indexes()) {
                let get_bytes = |piece| self.get_original_bytes(stripe, epoch, shard_index, piece);
                let bytes = match layout.get_symbol(codeword, shard_index) {
                    Symbol::Slice(slice) => select_slice(get_bytes(None), slice),
                    Symbol::Piece(index) => get_bytes(Some(index)).to_vec(),
                };
                let index = layout.get_symbol_index(codeword, shard_index);
                assert!(
                    symbols.insert(index, bytes).is_none(),
                    "P1: two nodes have symbol {index}"
                );
            }
            let rows = symbols.split_off(&(stripe.worker_count - layout.rows.len() as u32));
            let expected = compute_shards(
                &Vec::from_iter(symbols.keys().copied()),
                &Vec::from_iter(symbols.values().map(Vec::as_slice)),
                &Vec::from_iter(rows.keys().copied()),
            );
            assert!(rows.values().eq(&expected), "P1: the pieces do not encode epoch {epoch}");
        }
    }

    /// Checks that every slot of a newly saved `epoch` was computed, from the correct state at one
    /// step. `previous` is the state before the commit. Returns that step.
    pub(super) fn check_commit(
        &mut self,
        previous: &JobState,
        epoch: Epoch,
        reference: &[Vec<u64>],
        opening_signal_count: usize,
    ) -> u64 {
        let mut common_step = None;
        for (stripe_index, stripe) in previous.stripes.iter().enumerate() {
            let get_bytes = |shard_index| self.get_original_bytes(stripe, epoch, shard_index, None);
            let sources = Vec::from_iter(0..stripe.worker_count);
            let source_bytes = Vec::from_iter(sources.iter().copied().map(get_bytes));
            for content in source_bytes.iter().copied().map(WorkerContent::decode_bytes) {
                // The ranks of a failed program are killed at different steps.
                common_step.take_if(|_| previous.program_failure.is_some());
                // Signals that follow the exit of the ranks reach nobody.
                let is_final = previous.open.is_some_and(|open| open.cut == Some(Cut::Final));
                let minimum_count = if is_final { 0 } else { opening_signal_count };
                assert!(
                    (minimum_count..=previous.signals.len()).contains(&content.signal_count),
                    "epoch {epoch} saves rank {} after {} of {} signals",
                    content.first_rank,
                    content.signal_count,
                    previous.signals.len()
                );
                let step = *common_step.get_or_insert(content.step);
                let expected = reference[content.first_rank as usize..]
                    .iter()
                    .map(|values| values[step as usize]);
                assert!(
                    expected.take(content.values.len()).eq(content.values),
                    "P2: epoch {epoch} saves a state of rank {} that is not that of step {step}",
                    content.first_rank
                );
            }
            if let Some(layout) = &stripe.open_pieces {
                self.check_codewords(stripe, layout, epoch);
                continue;
            }
            let rows = Vec::from_iter(stripe.get_parity_shard_indexes());
            assert!(
                rows.is_empty()
                    || rows.iter().copied().map(get_bytes).eq(&compute_shards(
                        &sources,
                        &source_bytes,
                        &rows
                    )),
                "P1: the parity of stripe {stripe_index} does not encode epoch {epoch}"
            );
        }
        for records in self.records.values_mut() {
            records.retain(|record| record.epoch >= epoch || record.handle.strong_count() > 0);
        }
        common_step.expect("a job has a worker")
    }

    /// Returns a shard of the saved epoch that the log calls intact and the live `holder` lacks.
    pub(super) fn find_missing_shard(&self, state: &JobState, holder: Incarnation) -> Option<u32> {
        let (epoch, stripe) = state.get_saved_epoch().zip(state.get_stripe_of(holder))?;
        let mut intact = stripe
            .get_shard_indexes(holder)
            .filter(|&index| stripe.slots[index as usize].intact_since.is_some());
        intact.find(|&shard_index| {
            let records = self.list_slot_records(holder, epoch, shard_index);
            let is_retained = |piece_index| {
                let mut versions = records.clone().filter(|it| it.piece_index == piece_index);
                versions.any(|record| record.is_damaged || record.handle.strong_count() > 0)
            };
            let Some(layout) = &stripe.pieces else { return !is_retained(None) };
            let has_symbol = |codeword| match layout.get_symbol(codeword, shard_index) {
                Symbol::Slice(_) => is_retained(None),
                Symbol::Piece(index) => is_retained(Some(index)),
            };
            // A node drops its shard and all of its pieces if one of them is damaged.
            !(0..layout.codeword_count).all(has_symbol) && !records.clone().any(|it| it.is_damaged)
        })
    }

    /// Checks that `holder` has dropped the shards that `epoch` supersedes, as the memory bound needs.
    pub(super) fn check_release(&self, holder: Incarnation, epoch: Epoch) {
        let held = self.get_held_shards(holder);
        let is_released = held.iter().all(|&(held_epoch, _)| held_epoch >= epoch);
        assert!(is_released, "contract: an older shard is held at the commit of epoch {epoch}");
    }
}
