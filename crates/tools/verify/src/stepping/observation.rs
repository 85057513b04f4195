//! The saved state at one checkpoint call, as one digest per region and restart file.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use respare_coding::{SnapshotView, compute_checksum};
use respare_rank_ipc::RegionTable;
use respare_shard::{PartLabel, Shard};
use respare_types::{Rank, Step};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StateItem {
    rank: Rank,
    kind: &'static str,
    name: String,
}

impl fmt::Display for StateItem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "rank {}, {} {:?}", self.rank, self.kind, self.name)
    }
}

/// The state of all ranks at one checkpoint call.
pub struct Observation {
    pub call: u64,
    pub step: Step,
    /// Whether the ranks have just been restored to this call.
    pub is_after_restore: bool,
    /// The size and the checksum of each item.
    digests: BTreeMap<StateItem, (usize, u64)>,
}

impl Observation {
    pub fn new(call: u64, is_after_restore: bool, shard: &Shard) -> anyhow::Result<Self> {
        let mut digests = BTreeMap::new();
        for part in shard.get_parts() {
            let manifest = part.get_manifest();
            match manifest.label.clone() {
                PartLabel::Snapshot(rank) => {
                    let mut scratch = Vec::new();
                    let snapshot = part.read_range(0..manifest.length, &mut scratch)?;
                    let table = RegionTable::read(&SnapshotView::from_bytes(
                        snapshot,
                        &manifest.checksums,
                    ))?;
                    let mut offset = table.header_bytes;
                    for (name, size) in table.entries {
                        let digest = compute_checksum(&snapshot[offset..offset + size]);
                        digests.insert(StateItem { rank, kind: "region", name }, (size, digest));
                        offset += size;
                    }
                }
                PartLabel::RestartFile { rank, name, .. } => {
                    let digest = compute_checksum(&postcard::to_stdvec(manifest)?);
                    digests.insert(
                        StateItem { rank, kind: "restart file", name },
                        (manifest.length, digest),
                    );
                }
                PartLabel::Output
                | PartLabel::Parity
                | PartLabel::Slice
                | PartLabel::ProcessTree(_)
                | PartLabel::TerminationHandlers(_)
                | PartLabel::SignalCounts(_) => {}
            }
        }
        Ok(Self { call, step: shard.get_step(), is_after_restore, digests })
    }

    /// Returns whether `items` hold more than half of the bytes.
    pub fn is_dominated_by(&self, items: &BTreeSet<StateItem>) -> bool {
        let item_bytes: usize =
            items.iter().filter_map(|item| Some(self.digests.get(item)?.0)).sum();
        2 * item_bytes > self.digests.values().map(|(size, _)| size).sum()
    }

    pub fn list_differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = StateItem> {
        let items = self.digests.keys().chain(other.digests.keys());
        items.filter(|item| self.digests.get(item) != other.digests.get(item)).cloned()
    }
}
