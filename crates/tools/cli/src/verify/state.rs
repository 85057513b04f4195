//! Compares the saved state of runs, by one digest per region and restart file.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;

use respare_coding::compute_checksum;
use respare_rank_ipc::RegionTable;
use respare_shard::{PartLabel, Shard};
use respare_types::{Rank, Step};

use super::runner::Run;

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
                    let table = RegionTable::read(snapshot, &manifest.checksums)?;
                    let mut offset = table.header_bytes;
                    for (name, size) in table.entries {
                        let digest = compute_checksum(&snapshot[offset..offset + size]);
                        digests.insert(StateItem { rank, kind: "region", name }, (size, digest));
                        offset += size;
                    }
                }
                PartLabel::RestartFile { rank, name } => {
                    let digest = compute_checksum(&postcard::to_stdvec(manifest)?);
                    digests.insert(
                        StateItem { rank, kind: "restart file", name },
                        (manifest.length, digest),
                    );
                }
                PartLabel::Output | PartLabel::Parity => {}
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

    fn list_differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = StateItem> {
        let items = self.digests.keys().chain(other.digests.keys());
        items.filter(|item| self.digests.get(item) != other.digests.get(item)).cloned()
    }
}

/// Returns each observation of `run` with the one that `reference` made at the same call.
fn pair_observations<'a>(
    reference: &'a Run,
    run: &'a Run,
) -> impl Iterator<Item = (&'a Observation, &'a Observation)> {
    run.observations.iter().filter_map(|observation| {
        let index = reference
            .observations
            .binary_search_by_key(&observation.call, |expected| expected.call);
        Some((&reference.observations[index.ok()?], observation))
    })
}

pub fn list_differing_items(pairs: &[(&Run, &Run)]) -> BTreeSet<StateItem> {
    let observations = pairs.iter().flat_map(|(first, second)| pair_observations(first, second));
    observations.flat_map(|(first, second)| first.list_differences(second)).collect()
}

/// The first observation at which a restored run differs.
pub struct StateDifference {
    /// The calls at which the difference can have started; the last one is observed.
    pub calls: RangeInclusive<u64>,
    step: Step,
    restore_step: Option<Step>,
    pub items: BTreeSet<StateItem>,
}

impl StateDifference {
    pub fn is_narrower_than(&self, other: &Self) -> bool {
        self.calls.end() - self.calls.start() < other.calls.end() - other.calls.start()
    }

    pub fn format_heading(&self) -> String {
        let preposition =
            if self.calls.start() == self.calls.end() { "at" } else { "at or before" };
        let cause = match self.restore_step {
            Some(step) => format!("after the restore at step {step}"),
            None => "before any restore".to_owned(),
        };
        format!("The state first differs {preposition} step {}, {cause}", self.step)
    }
}

pub fn find_first_difference(
    reference: &Run,
    restored: &Run,
    ignored_items: &BTreeSet<StateItem>,
) -> Option<StateDifference> {
    let (mut first_unobserved_call, mut restore_step) = (0, None);
    for (expected, actual) in pair_observations(reference, restored) {
        if actual.is_after_restore {
            restore_step = Some(actual.step);
        }
        let items: BTreeSet<_> = expected
            .list_differences(actual)
            .filter(|item| !ignored_items.contains(item))
            .collect();
        if !items.is_empty() {
            let calls = actual.call.min(first_unobserved_call)..=actual.call;
            return Some(StateDifference { calls, step: expected.step, restore_step, items });
        }
        first_unobserved_call = actual.call + 1;
    }
    None
}
