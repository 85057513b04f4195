//! The sockets, NUMA nodes, caches and cores of bound ranks, in the format of PMIx's locality strings.

use serde::{Deserialize, Serialize};

use crate::Rank;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankLocalities {
    /// For each rank group, its first rank and the locality of each local rank; none if ranks are not bound.
    pub groups: Vec<(u32, Vec<String>)>,
}

impl RankLocalities {
    /// Returns `None` if `rank` is not bound.
    pub fn get_locality(&self, Rank(rank): Rank) -> Option<&str> {
        let (first_rank, localities) =
            self.groups.iter().rfind(|(first_rank, _)| *first_rank <= rank)?;
        let index = ((rank - first_rank) as usize).checked_rem(localities.len())?;
        Some(&localities[index])
    }
}
