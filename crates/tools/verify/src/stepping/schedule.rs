//! The checkpoint calls at which a run takes snapshots and restores.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

/// Programs treat their first steps specially, for example with another time-stepping scheme.
const INITIAL_RESTORE_COUNT: u64 = 4;
/// The number of snapshots with which one refinement divides a range of calls.
const REFINEMENT_SNAPSHOT_COUNT: u64 = 64;

/// Calls count from the start of the program.
#[derive(Clone, Debug, Default)]
pub struct Schedule {
    /// Includes `restore_calls`.
    pub snapshot_calls: BTreeSet<u64>,
    pub restore_calls: BTreeSet<u64>,
    /// Whether the run ends at its last snapshot.
    pub ends_early: bool,
}

impl Schedule {
    /// Spreads restores over `call_count` calls. They fall on primes and, in turn, on doubled primes,
    /// which lie inside averaging windows of any round length, and at both parities of the step.
    pub fn spread_restores(call_count: u64, restore_count: u32) -> Self {
        let restore_count = u64::from(restore_count).min(call_count);
        let spread_calls = (1..=restore_count).map(|index| {
            let target = call_count * index / (restore_count + 1);
            let factor = 2 - index % 2;
            let previous_target = call_count * (index - 1) / (restore_count + 1);
            let mut candidates = (previous_target + 1..=target).rev();
            candidates.find(|call| call % factor == 0 && is_prime(call / factor)).unwrap_or(target)
        });
        let restore_calls: BTreeSet<u64> =
            (0..INITIAL_RESTORE_COUNT.min(call_count)).chain(spread_calls).collect();
        let later_calls = restore_calls.iter().flat_map(|call| [*call, call + 1, call + 2]);
        let snapshot_calls =
            later_calls.chain([call_count - 1]).filter(|&call| call < call_count).collect();
        Self { snapshot_calls, restore_calls, ends_early: false }
    }

    pub fn without_restores(&self) -> Self {
        Self { restore_calls: BTreeSet::new(), ..self.clone() }
    }

    /// Returns a schedule that tells at which of `calls` a difference starts, unless it is one call.
    pub fn refine_range(&self, calls: RangeInclusive<u64>) -> Option<Self> {
        let (first, last) = calls.into_inner();
        let restore_calls: BTreeSet<u64> = self.restore_calls.range(..last).copied().collect();
        let stride = (last - first).div_ceil(REFINEMENT_SNAPSHOT_COUNT).max(1);
        let new_calls = (first.saturating_sub(1)..last).step_by(stride as usize).chain([last]);
        let snapshot_calls = new_calls.chain(restore_calls.iter().copied()).collect();
        (first < last).then_some(Self { snapshot_calls, restore_calls, ends_early: true })
    }
}

fn is_prime(number: u64) -> bool {
    number > 1 && (2..=number.isqrt()).all(|divisor| !number.is_multiple_of(divisor))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_avoid_round_steps() {
        let calls = Vec::from_iter(Schedule::spread_restores(900, 8).restore_calls);
        assert_eq!(calls, [0, 1, 2, 3, 97, 194, 293, 398, 499, 586, 691, 794]);
    }

    #[test]
    fn short_programs_are_restored_at_every_call() {
        for call_count in 1..=9 {
            let schedule = Schedule::spread_restores(call_count, 8);
            assert!(schedule.restore_calls.iter().copied().eq(0..call_count), "{schedule:?}");
            assert_eq!(schedule.snapshot_calls, schedule.restore_calls);
        }
    }
}
