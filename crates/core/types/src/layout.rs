//! The arithmetic that maps ranks to workers and workers to stripes.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::Rank;

/// The shape of a job. A worker index identifies a fixed group of ranks, whichever node runs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub rank_count: u32,
    pub ranks_per_node: u32,
    /// The maximum number of workers in a stripe (k).
    pub stripe_width: u32,
    /// The number of parity nodes per stripe (m).
    pub parity_count: u32,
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

    /// The range of `--stripe-width auto`.
    pub const AUTOMATIC_STRIPE_WIDTHS: RangeInclusive<u32> = 16..=64;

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
        let Self { rank_count, ranks_per_node, stripe_width, parity_count, spare_count } = *self;
        for (option, value) in [
            ("--ranks", rank_count),
            ("--ranks-per-node", ranks_per_node),
            ("--stripe-width", stripe_width),
        ] {
            if value == 0 {
                return Err(LayoutError::Zero(option));
            }
        }
        if stripe_width.saturating_add(parity_count) > 256 {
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

    pub fn get_worker_count(&self) -> u32 {
        self.rank_count.div_ceil(self.ranks_per_node)
    }

    pub fn get_stripe_count(&self) -> u32 {
        self.get_worker_count().div_ceil(self.stripe_width)
    }

    /// Returns the number of worker and parity nodes.
    pub fn get_member_count(&self) -> u32 {
        self.get_worker_count() + self.get_stripe_count() * self.parity_count
    }

    /// Returns the size of the coordinator's Raft group, 2m + 1.
    pub fn get_voter_count(&self) -> u32 {
        2 * self.parity_count + 1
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
    pub fn get_worker_ranks(&self, worker_index: u32) -> Range<u32> {
        let start = worker_index * self.ranks_per_node;
        start..self.rank_count.min(start.saturating_add(self.ranks_per_node))
    }

    pub fn get_worker_index(&self, rank: Rank) -> u32 {
        rank.0 / self.ranks_per_node
    }
}
