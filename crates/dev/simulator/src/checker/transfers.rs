//! Checks the decisions about transfers over links with a limited rate.

use respare_protocol::JobState;
use respare_protocol::state::EpochPurpose;

use super::Checker;
use crate::simulation::Context;
use crate::{HostIndex, Mark, TIMEOUT, Time};

/// A transfer must not miss its deadline this soon after it has moved payload.
const MIN_IDLE_TIME: Time = 8 * TIMEOUT;
/// The final epoch opens at most this long after the exit of the last rank.
const FINAL_EPOCH_TIMEOUT: Time = 10 * TIMEOUT;

impl Checker<'_> {
    pub(super) fn check_long_transfers(
        &self,
        context: &mut Context,
        host: HostIndex,
        previous: &JobState,
        state: &JobState,
    ) {
        let (now, Some(moved_at)) = (context.now, self.payload_moved_at) else { return };
        assert!(
            state.counters.deadline_count <= previous.counters.deadline_count
                || now - moved_at >= MIN_IDLE_TIME
                || self.faulted_at.is_some_and(|_| now < self.healed_at + MIN_IDLE_TIME),
            "liveness: a transfer misses its deadline {} microseconds after it has moved payload",
            now - moved_at
        );
        let is_final =
            |state: &JobState| state.open.is_some_and(|open| open.purpose == EpochPurpose::Final);
        if is_final(state) && !is_final(previous) && self.faulted_at.is_none() {
            let delay = now - self.ranks_exited_at;
            assert!(
                delay <= FINAL_EPOCH_TIMEOUT,
                "liveness: the final epoch opens {delay} microseconds after the exit of the ranks"
            );
            if now - moved_at < FINAL_EPOCH_TIMEOUT && previous.is_epoch_overdue {
                context.record_mark(Mark::SaveAbandonedAtProgramEnd, host);
            }
        }
    }
}
