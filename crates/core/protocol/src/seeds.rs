//! The seeds as the voters on which group starts the job.
//!
//! Without a shared output directory, nothing but the seeds is known to two groups that never meet.
//! A seed claims its directory for one job only, and any two quorums have a seed in common.

use std::net::SocketAddr;

use respare_types::Layout;
use serde::{Deserialize, Serialize};

const MIN_BOOTSTRAP_SEED_COUNT: u32 = 8;

/// Only this many seeds can bootstrap a job, so a list of all hosts causes no all-to-all traffic.
pub fn get_bootstrap_seed_limit(layout: &Layout) -> usize {
    layout.get_voter_count().clamp(MIN_BOOTSTRAP_SEED_COUNT, u128::BITS) as usize
}

/// A set of indexes of bootstrap seeds. One agent has several if it is listed repeatedly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeedSet(u128);

impl SeedSet {
    /// Returns the indexes at which `seeds` lists `address`.
    pub(crate) fn find_address(seeds: &[SocketAddr], address: SocketAddr) -> Self {
        (0..).zip(seeds).filter(|&(_, &seed)| seed == address).map(|(index, _)| index).collect()
    }

    pub(crate) fn merge_with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub(crate) fn contains_index(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    /// Returns whether this is more than half of `seed_count` seeds, or half with the first one.
    pub fn is_quorum(self, seed_count: usize) -> bool {
        (2 * self.0.count_ones() as usize, self.contains_index(0)) > (seed_count, false)
    }
}

impl FromIterator<u32> for SeedSet {
    fn from_iter<I: IntoIterator<Item = u32>>(indexes: I) -> Self {
        let bits = indexes.into_iter().map(|index| 1 << index);
        Self(bits.fold(0, |set, bit| set | bit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_m_of_2m_plus_1_seeds_may_be_down() {
        for parity_count in 1..20 {
            let layout = Layout {
                rank_count: 1,
                ranks_per_node: 1,
                rank_groups: Default::default(),
                stripe_width: 1,
                parity_count,
                extra_row_count: 0,
                spare_count: 0,
            };
            let count = get_bootstrap_seed_limit(&layout).min(2 * parity_count as usize + 1);
            assert!(SeedSet::from_iter(parity_count..count as u32).is_quorum(count), "{layout:?}");
        }
    }

    #[test]
    fn exactly_one_side_of_every_partition_is_a_quorum() {
        for seed_count in 1..=11 {
            let all_seeds = SeedSet::from_iter(0..seed_count as u32).0;
            for side in 0..=all_seeds {
                let sides = [side, all_seeds & !side].map(|set| SeedSet(set).is_quorum(seed_count));
                assert_ne!(sides[0], sides[1], "seeds {side:b} of {seed_count}");
            }
        }
    }
}
