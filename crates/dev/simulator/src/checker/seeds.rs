//! Checks that a start is refused for missing seeds only if a quorum of them is really unavailable.

use respare_protocol::state::Phase;
use respare_protocol::{JobState, SeedSet};
use respare_types::event::Outcome;

use super::Checker;
use crate::model::agent::Host;
use crate::simulation::Context;
use crate::{HostIndex, Mark, TIMEOUT, Time};

/// The time in which a healthy seed must have joined and claimed its directory.
const JOIN_TIMEOUT: Time = 8 * TIMEOUT;

impl Checker<'_> {
    pub(super) fn check_refused_start(
        &mut self,
        context: &mut Context,
        hosts: &[Host],
        leader: HostIndex,
        previous: &JobState,
        state: &JobState,
    ) {
        let Phase::Ended(Outcome::Misconfigured(message)) = &state.phase else { return };
        if previous.phase != Phase::Claiming || !message.starts_with("the seeds") {
            return;
        }
        let (scenario, since) = (self.scenario, context.now.saturating_sub(JOIN_TIMEOUT));
        let is_available = |&index: &u32| {
            hosts[index as usize].agent.as_ref().is_some_and(|agent| {
                agent.started_at <= since
                    && !self.tolerance.was_impaired_since(agent.peer.incarnation, since)
            })
        };
        let seeds: SeedSet = (0..scenario.seed_count as u32).filter(is_available).collect();
        assert!(
            !scenario.has_shared_file_system || state.members.len() == 1,
            "liveness: the start is refused although the output directory is shared"
        );
        assert!(
            !seeds.is_quorum(scenario.seed_count)
                || !is_available(&(leader as u32))
                || self.tolerance.has_competing_job,
            "liveness: the start is refused although {seeds:?} is available"
        );
        self.tolerance.may_stop = true;
        context.record_mark(Mark::StartRefusedWithoutSeeds, leader);
    }
}
