//! Compares the saved state of runs.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use respare_types::Step;

use super::observation::{Observation, StateItem};
use super::run::Run;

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
