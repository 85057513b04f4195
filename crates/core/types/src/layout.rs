//! The arithmetic that maps ranks to workers and workers to stripes.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::Rank;

/// Consecutive ranks that share no node with other ranks. Their last node may hold fewer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankGroup {
    pub rank_count: u32,
    pub ranks_per_node: u32,
}

impl RankGroup {
    fn get_worker_count(self) -> u32 {
        self.rank_count.div_ceil(self.ranks_per_node)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankGroups(tinyvec::ArrayVec<[RankGroup; Layout::MAX_RANK_GROUP_COUNT]>);

/// The shape of a job. A worker index identifies a fixed group of ranks, whichever node runs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub rank_count: u32,
    /// The most ranks on a worker.
    pub ranks_per_node: u32,
    /// A partition of the ranks. If it is empty, they form one group with `ranks_per_node`.
    pub rank_groups: RankGroups,
    /// The maximum number of workers in a stripe (k).
    pub stripe_width: u32,
    /// The number of parity nodes per stripe (m).
    pub parity_count: u32,
    /// The further parity rows per stripe, which have no node. The workers hold them if they have the memory.
    pub extra_row_count: u32,
    pub spare_count: u32,
}

/// A layout that no job can have.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    #[error("{0} is 0; it must be at least 1")]
    Zero(&'static str),
    #[error(
        "--stripe-width {stripe_width} plus --parity {parity_count} exceeds 256, the limit of \
         Reed-Solomon over GF(2^8); lower one of them"
    )]
    StripeTooWide { stripe_width: u32, parity_count: u32 },
    #[error("{option} is {value}; the limit is {limit}")]
    TooLarge { option: &'static str, value: u32, limit: u32 },
}

impl Layout {
    pub const MAX_RANK_COUNT: u32 = 1 << 20;
    pub const MAX_NODE_COUNT: u32 = 8192;
    pub const MAX_RANK_GROUP_COUNT: usize = 8;

    /// The range of `--stripe-width auto`.
    pub const AUTOMATIC_STRIPE_WIDTHS: RangeInclusive<u32> = 16..=64;

    /// The parity nodes per stripe without `--parity`.
    pub const DEFAULT_PARITY_COUNT: u32 = 2;
    const DEFAULT_EXTRA_ROW_COUNT: u32 = 2;
    /// In a narrower stripe, those rows would take over 13% of a worker's state.
    const MIN_EXTRA_ROW_WIDTH: u32 = 32;

    /// Returns this layout with the extra rows of a job without `--parity`.
    pub fn with_default_extra_rows(self) -> Self {
        let extended = Self { extra_row_count: Self::DEFAULT_EXTRA_ROW_COUNT, ..self };
        let is_wide = extended.validate().is_ok()
            && self.get_worker_count() / self.get_stripe_count() >= Self::MIN_EXTRA_ROW_WIDTH;
        if is_wide { extended } else { Self { extra_row_count: 0, ..self } }
    }

    /// Returns this layout with the widest automatic stripes over which `domain_size` nodes that fail
    /// together spread one to a stripe, or else at most m to a stripe. Narrower stripes than the
    /// widest are considered only if they fit, with the spares, on `node_count` nodes.
    pub fn choose_stripe_width(self, domain_size: u32, node_count: u32) -> Self {
        let widths = Self::AUTOMATIC_STRIPE_WIDTHS.rev();
        let layouts = widths.map(|stripe_width| Self { stripe_width, ..self });
        let affordable = layouts.filter(|layout| {
            layout.validate().is_ok() && layout.get_member_count() + self.spare_count <= node_count
        });
        let find_layout = |share| {
            affordable
                .clone()
                .find(|layout| domain_size.div_ceil(layout.get_stripe_count()) <= share)
        };
        let widest = Self { stripe_width: *Self::AUTOMATIC_STRIPE_WIDTHS.end(), ..self };
        let separated = (self.parity_count > 0).then(|| find_layout(1)).flatten();
        separated.or_else(|| find_layout(self.parity_count)).unwrap_or(widest)
    }

    /// Checks the limits that every other method assumes.
    pub fn validate(&self) -> Result<(), LayoutError> {
        let Self { rank_count, ranks_per_node, stripe_width, parity_count, spare_count, .. } =
            *self;
        let densities = self.rank_groups.0.iter().map(|group| group.ranks_per_node);
        for (option, value) in [
            ("--ranks", rank_count),
            ("--ranks-per-node", densities.fold(ranks_per_node, u32::min)),
            ("--stripe-width", stripe_width),
        ] {
            if value == 0 {
                return Err(LayoutError::Zero(option));
            }
        }
        if stripe_width.saturating_add(parity_count).saturating_add(self.extra_row_count) > 256 {
            return Err(LayoutError::StripeTooWide { stripe_width, parity_count });
        }
        let check_limit = |option, value, limit| match value > limit {
            true => Err(LayoutError::TooLarge { option, value, limit }),
            false => Ok(()),
        };
        check_limit("--ranks", rank_count, Self::MAX_RANK_COUNT)?;
        check_limit("--spares", spare_count, Self::MAX_NODE_COUNT)?;
        let node_count = self.get_member_count() + spare_count;
        check_limit("the node count (workers, parity and spares)", node_count, Self::MAX_NODE_COUNT)
    }

    /// Returns this layout with the ranks of `groups`.
    ///
    /// # Panics
    /// If there are more than [`Self::MAX_RANK_GROUP_COUNT`].
    pub fn with_rank_groups(self, groups: &[RankGroup]) -> Self {
        let densities = groups.iter().map(|group| group.ranks_per_node.min(group.rank_count));
        Self {
            rank_count: groups.iter().map(|group| group.rank_count).sum(),
            ranks_per_node: densities.max().unwrap_or(0),
            rank_groups: RankGroups(groups.iter().copied().collect()),
            ..self
        }
    }

    /// Returns the groups in rank order.
    pub fn list_rank_groups(&self) -> impl Iterator<Item = RankGroup> {
        let all_ranks =
            RankGroup { rank_count: self.rank_count, ranks_per_node: self.ranks_per_node };
        self.rank_groups.0.iter().copied().chain(self.rank_groups.0.is_empty().then_some(all_ranks))
    }

    /// Returns the longest runs of workers with equally many ranks, each with that number.
    pub fn list_worker_runs(&self) -> Vec<(Range<u32>, u32)> {
        let mut runs: Vec<(Range<u32>, u32)> = Vec::new();
        for worker_index in 0..self.get_worker_count() {
            let rank_count = self.get_worker_ranks(worker_index).len() as u32;
            match runs.last_mut() {
                Some((workers, count)) if *count == rank_count => workers.end += 1,
                _ => runs.push((worker_index..worker_index + 1, rank_count)),
            }
        }
        runs
    }

    pub fn get_worker_count(&self) -> u32 {
        self.list_rank_groups().map(RankGroup::get_worker_count).sum()
    }

    pub fn get_stripe_count(&self) -> u32 {
        self.get_worker_count().div_ceil(self.stripe_width)
    }

    /// Returns the number of worker and parity nodes.
    pub fn get_member_count(&self) -> u32 {
        self.get_worker_count() + self.get_stripe_count() * self.parity_count
    }

    /// Returns the parity rows per stripe, which are the most failures that it can survive.
    pub fn get_row_count(&self) -> u32 {
        self.parity_count + self.extra_row_count
    }

    /// Returns the size of the coordinator's Raft group, which survives as many failures as a stripe.
    pub fn get_voter_count(&self) -> u32 {
        2 * self.get_row_count() + 1
    }

    /// Returns the number of voters that stripe 0 is too small to supply.
    pub fn get_extra_voter_count(&self) -> u32 {
        let member_count = self.get_stripe_workers(0).len() as u32 + self.parity_count;
        self.get_voter_count().saturating_sub(member_count)
    }

    /// Returns the worker indexes of `stripe`. Widths differ by at most 1, widest first.
    pub fn get_stripe_workers(&self, stripe: u32) -> Range<u32> {
        let width = self.get_worker_count() / self.get_stripe_count();
        let remainder = self.get_worker_count() % self.get_stripe_count();
        let get_start = |stripe: u32| stripe * width + stripe.min(remainder);
        get_start(stripe)..get_start(stripe + 1)
    }

    /// Returns the rank numbers of `worker_index`.
    pub fn get_worker_ranks(&self, mut worker_index: u32) -> Range<u32> {
        let mut first_rank = 0;
        for group in self.list_rank_groups() {
            let end = first_rank + group.rank_count;
            if worker_index < group.get_worker_count() {
                let start = first_rank + worker_index * group.ranks_per_node;
                return start..end.min(start.saturating_add(group.ranks_per_node));
            }
            worker_index -= group.get_worker_count();
            first_rank = end;
        }
        first_rank..first_rank
    }

    pub fn get_worker_index(&self, Rank(mut rank_offset): Rank) -> u32 {
        let mut first_worker = 0;
        for group in self.list_rank_groups() {
            if rank_offset < group.rank_count {
                return first_worker + rank_offset / group.ranks_per_node;
            }
            rank_offset -= group.rank_count;
            first_worker += group.get_worker_count();
        }
        first_worker
    }
}
