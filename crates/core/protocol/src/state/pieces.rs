//! Decides which parity rows of an epoch the workers hold, because those rows have no node.
//!
//! A *vacant* row has lost its node. An *extra* row never has one, and exists only if it costs no other
//! memory or mode; see journal/four-parity-rows.md.

use std::ops::Range;

use respare_types::event::Event;
use respare_types::pieces::PieceLayout;

use super::{EpochPurpose, JobState, Stripe};
use crate::CheckpointInterval;

/// Each codeword is a transfer of its own, whose start is negligible for pieces of this size.
const PREFERRED_PIECE_BYTES: u64 = 64 << 20;
/// Small shards get this many codewords, so that a piece has a seventh of a shard.
const MIN_PREFERRED_CODEWORD_COUNT: u64 = 8;

impl Stripe {
    /// Returns whether the workers hold parity row `shard_index` of the saved epoch. A node in that
    /// slot holds nothing until the next epoch.
    pub fn is_row_on_workers(&self, shard_index: u32) -> bool {
        self.pieces.as_ref().is_some_and(|layout| layout.rows.contains(&shard_index))
    }

    /// Returns the number of members from which the saved epoch is decoded.
    pub fn get_source_count(&self) -> usize {
        self.worker_count as usize - self.pieces.as_ref().map_or(0, |layout| layout.rows.len())
    }

    /// Returns the shard indexes of the extra rows.
    pub fn get_extra_rows(&self) -> Range<u32> {
        self.slots.len() as u32 - self.extra_row_count..self.slots.len() as u32
    }

    /// Counts the extra rows that the saved epoch lacks.
    pub fn count_absent_extra_rows(&self) -> usize {
        self.get_extra_rows().filter(|&row| !self.is_row_on_workers(row)).count()
    }

    /// Returns whether the workers hold a row of the saved epoch that belongs on a node.
    pub(crate) fn has_node_row_on_workers(&self) -> bool {
        (self.worker_count..self.get_extra_rows().start).any(|row| self.is_row_on_workers(row))
    }

    /// Returns the shard indexes of the vacant rows.
    pub(super) fn get_vacant_rows(&self) -> impl Iterator<Item = u32> {
        let rows = self.worker_count..self.get_extra_rows().start;
        rows.filter(|&row| self.slots[row as usize].holder.is_none())
    }

    /// Counts the vacant rows that the workers do not hold.
    pub(super) fn count_missing_rows(&self) -> usize {
        self.get_vacant_rows().filter(|&row| !self.is_row_on_workers(row)).count()
    }

    /// Returns the layout with the most rows whose saved and new pieces fit into `free_bytes` on a
    /// worker, for shards of `shard_bytes`. The vacant rows come first.
    fn plan_pieces(
        &self,
        shard_bytes: u64,
        free_bytes: u64,
        has_extra_rows: bool,
    ) -> Option<PieceLayout> {
        let preferred_count = (shard_bytes / PREFERRED_PIECE_BYTES)
            .next_power_of_two()
            .max(MIN_PREFERRED_CODEWORD_COUNT);
        let min_count = 1 + shard_bytes.div_ceil((free_bytes / 2).max(1)).max(1);
        let max_row_count = u64::from(self.worker_count) / min_count;
        let rows = self.get_vacant_rows().chain(self.get_extra_rows().filter(|_| has_extra_rows));
        let rows = Vec::from_iter(rows.take(max_row_count as usize));
        let max_count = u64::from(self.worker_count).checked_div(rows.len() as u64)?;
        let codeword_count = preferred_count.clamp(min_count, max_count) as u32;
        Some(PieceLayout { worker_count: self.worker_count, rows, codeword_count })
    }
}

impl JobState {
    /// Returns each stripe's layout for workers with `free_bytes`. The size of the shards is unknown
    /// until an epoch is saved.
    fn plan_pieces(
        &self,
        free_bytes: u64,
        has_extra_rows: bool,
    ) -> impl Iterator<Item = Option<PieceLayout>> {
        let shard_bytes = self.saved.map(|saved| saved.statistics.max_node_state_bytes);
        self.stripes
            .iter()
            .map(move |stripe| stripe.plan_pieces(shard_bytes?, free_bytes, has_extra_rows))
    }

    /// Counts the vacant rows of all stripes that workers with `free_bytes` would hold.
    pub(crate) fn count_fitting_rows(&self, free_bytes: u64) -> usize {
        self.plan_pieces(free_bytes, false).flatten().map(|layout| layout.rows.len()).sum()
    }

    /// Returns whether an epoch should open at once, because it can restore a missing parity row.
    pub(crate) fn is_awaiting_pieces(&self) -> bool {
        self.stripes.iter().zip(self.plan_pieces(self.worker_free_bytes, true)).any(
            |(stripe, layout)| {
                let rows = stripe.get_vacant_rows().chain(stripe.get_extra_rows());
                let held_count = rows.filter(|&row| stripe.is_row_on_workers(row)).count();
                layout.is_some_and(|layout| layout.rows.len() > held_count)
            },
        )
    }

    /// Fixes the layouts of the open epoch, which has got its cut.
    pub(super) fn set_open_pieces(&mut self, free_bytes: u64) {
        self.worker_free_bytes = free_bytes;
        // A handover copies no pieces.
        let has_extra_rows = self.open.is_some_and(|open| open.purpose != EpochPurpose::Handover);
        let layouts = Vec::from_iter(self.plan_pieces(free_bytes, has_extra_rows));
        for (stripe, layout) in self.stripes.iter_mut().zip(layouts) {
            stripe.open_pieces = layout;
        }
    }

    /// Makes the layouts of the open epoch those of the saved one.
    pub(super) fn commit_pieces(&mut self, events: &mut Vec<Event>) {
        for index in 0..self.stripes.len() {
            let stripe = &mut self.stripes[index];
            stripe.pieces = stripe.open_pieces.take();
            stripe.is_degraded |= stripe.count_missing_rows() > 0;
            if self.describe_missing_parity(index) != self.stripes[index].warning {
                self.announce_missing_parity(index, events);
            }
        }
    }

    pub(super) fn announce_missing_parity(&mut self, index: usize, events: &mut Vec<Event>) {
        let warning = self.describe_missing_parity(index);
        self.stripes[index].warning.clone_from(&warning);
        let stripe = index as u32;
        events.extend(warning.map(|reason| Event::ProtectionReduced { stripe, reason }));
    }

    /// Returns a warning if `stripe`, which has all its parity nodes, lacks the memory for its extra rows.
    fn describe_missing_extra_rows(&self, stripe: &Stripe) -> Option<String> {
        let saved = self.saved.filter(|saved| !saved.is_final)?;
        let planned =
            stripe.plan_pieces(saved.statistics.max_node_state_bytes, self.worker_free_bytes, true);
        let missing_count = stripe.extra_row_count as usize - planned.map_or(0, |it| it.rows.len());
        let row_count = stripe.get_row_count();
        (missing_count > 0).then(|| {
            format!(
                "its nodes have too little free memory for the parity rows on its workers, so it \
                 survives {} failures at once instead of {row_count}",
                row_count - missing_count
            )
        })
    }

    /// Returns why stripe `index` survives fewer failures than configured for lack of nodes.
    fn describe_missing_parity(&self, index: usize) -> Option<String> {
        let (stripe, layout) = (&self.stripes[index], self.config.layout);
        let vacant_count = stripe.get_vacant_rows().count();
        let shard_bytes = self.saved.map_or(0, |saved| saved.statistics.max_node_state_bytes);
        let has_room = |free_bytes| {
            let planned = stripe.plan_pieces(shard_bytes, free_bytes, false);
            planned.is_some_and(|planned| planned.rows.len() == vacant_count)
        };
        let members = self.members.values().filter(|member| member.stripe == Some(0));
        let lacks_voters = index == 0 && members.count() < layout.get_voter_count() as usize;
        let condition = if vacant_count == 0 {
            return self.describe_missing_extra_rows(stripe);
        } else if lacks_voters || !has_room(u64::MAX) {
            "a node joins; the stripe is too small for its workers to replace them"
        } else if stripe.count_missing_rows() == 0 {
            return None;
        } else if self.config.checkpoint_interval == CheckpointInterval::Never {
            "a node joins"
        } else if !has_room(self.worker_free_bytes) {
            "a node joins; its nodes have too little free memory for the workers to replace them"
        } else {
            "a node joins; the workers hold the other parity from the next epoch on"
        };
        let parity_count = layout.parity_count as usize;
        Some(format!(
            "no spare is left, so it has {} of {parity_count} parity nodes until {condition}",
            parity_count - vacant_count
        ))
    }
}
