//! The seeds as the voters on which group starts the job.
//!
//! Without a shared output directory, nothing but the seeds is known to two groups that never meet.
//! A seed claims its directory for one job only, and any two quorums have a seed in common.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// Only the first seeds can bootstrap a job, so a list of all hosts causes no all-to-all traffic.
pub(crate) const BOOTSTRAP_SEED_COUNT: usize = u8::BITS as usize;

/// A set of indexes below `BOOTSTRAP_SEED_COUNT`. One agent has several if it is listed repeatedly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeedSet(u8);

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
        let (count, seed_count) = (self.0.count_ones(), seed_count.min(BOOTSTRAP_SEED_COUNT));
        (2 * count as usize, self.contains_index(0)) > (seed_count, false)
    }
}

impl FromIterator<u32> for SeedSet {
    /// Ignores the indexes from `BOOTSTRAP_SEED_COUNT` on.
    fn from_iter<I: IntoIterator<Item = u32>>(indexes: I) -> Self {
        let bits = indexes.into_iter().filter_map(|index| 1u8.checked_shl(index));
        Self(bits.fold(0, |set, bit| set | bit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_one_side_of_every_partition_is_a_quorum() {
        for seed_count in 1..=BOOTSTRAP_SEED_COUNT {
            let all_seeds = SeedSet::from_iter(0..seed_count as u32).0;
            for side in 0..=all_seeds {
                let sides = [side, all_seeds & !side].map(|set| SeedSet(set).is_quorum(seed_count));
                assert_ne!(sides[0], sides[1], "seeds {side:b} of {seed_count}");
            }
        }
    }
}
