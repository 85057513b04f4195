//! How much of an epoch's history its publication may show. No I/O.
//!
//! A successor resumes a replay by the index of a step, so the limits follow from the plans alone.

use std::time::Duration;

use crate::journal::Journal;

/// No epoch shows more intermediate versions than this, and [`INTERMEDIATES_PER_MILLISECOND`] for its duration.
const BASE_INTERMEDIATE_COUNT: u128 = 4096;
const INTERMEDIATES_PER_MILLISECOND: u128 = 2;
const MAX_INTERMEDIATE_COUNT: u128 = 65_536;
/// No measurement lowers a limit below this.
const MIN_INTERMEDIATE_COUNT: u128 = 64;
/// The lines of open logs are shown one by one if the replay takes at most this part of the epoch, or this time.
const LOG_BUDGET: (u32, Duration) = (10, Duration::from_secs(1));
/// The same for all versions. A replay that is slower than the program would make each epoch longer than the last.
const TOTAL_BUDGET: (u32, Duration) = (2, Duration::from_secs(2));
/// A larger new file is not copied to show it while it was incomplete.
const MAX_COPIED_FILE_BYTES: u64 = 16 << 20;

pub(super) struct ReplayLimits {
    /// With more intermediate versions, an open log appears only at its last write.
    pub count_with_logs: usize,
    pub total_count: usize,
    pub copied_file_bytes: u64,
    /// Whether the successor of a dropped version precedes what the program has done after that version.
    pub advances_successors: bool,
}

impl ReplayLimits {
    pub fn from_journal(journal: &Journal) -> Self {
        let duration = journal.duration;
        let max_count = (BASE_INTERMEDIATE_COUNT
            + INTERMEDIATES_PER_MILLISECOND * duration.as_millis())
        .min(MAX_INTERMEDIATE_COUNT);
        // The plans of ab02e507 and earlier releases keep the steps that those have begun to apply.
        let Some(step_time) = journal.step_time else {
            return Self {
                count_with_logs: usize::MAX,
                total_count: max_count as usize,
                copied_file_bytes: u64::MAX,
                advances_successors: false,
            };
        };
        let count_steps = |(divisor, min_time): (u32, Duration)| {
            let count =
                (duration / divisor).max(min_time).as_nanos().checked_div(step_time.as_nanos());
            count.unwrap_or(max_count).clamp(MIN_INTERMEDIATE_COUNT, max_count) as usize
        };
        Self {
            count_with_logs: count_steps(LOG_BUDGET),
            total_count: count_steps(TOTAL_BUDGET),
            copied_file_bytes: MAX_COPIED_FILE_BYTES,
            advances_successors: true,
        }
    }
}
