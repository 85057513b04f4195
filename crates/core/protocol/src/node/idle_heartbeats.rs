//! While a job only computes, its leader starts the heartbeats. A member then wakes once per heartbeat, and
//! all members do so at the same time. See journal/idle-agents.md.

use std::time::Duration;

use super::PeriodicTimer;
use crate::JobState;
use crate::coordinator::Coordinator;
use crate::state::Phase;

/// The leader's part.
#[derive(Default)]
pub(super) struct HeartbeatSender {
    timer: PeriodicTimer,
    /// Whether the job has been idle since the last heartbeat.
    is_active: bool,
}

/// What a poll of the leader sends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum HeartbeatStep {
    /// The members and Raft use their own timers.
    Inactive,
    /// Likewise from now on. Raft's last heartbeat can be older than its own interval.
    Resume,
    /// Nothing is sent, and Raft's own heartbeats are omitted.
    Wait,
    /// Each member gets a `MemberMessage::Heartbeat`, and each voter one of Raft.
    Send,
}

fn is_job_idle(state: &JobState, coordinator: &Coordinator) -> bool {
    state.phase == Phase::Running
        && state.open.is_none()
        && state.recovery.is_none()
        && state.outage.is_none()
        && state.learners.is_empty()
        && state.outgoing_voters.is_empty()
        && !state.is_finished()
        && !state.has_handover()
        && state.stripes.iter().all(|stripe| stripe.repair.is_none())
        && coordinator.detector.get_suspects().is_empty()
        && coordinator.queries.probe.is_none_or(|(_, generation)| generation != state.generation)
}

impl HeartbeatSender {
    pub fn take_step(
        &mut self,
        state: &JobState,
        coordinator: &Coordinator,
        now: Duration,
    ) -> HeartbeatStep {
        let is_due = self.timer.take_due(now, state.config.get_idle_heartbeat_interval());
        let was_active = self.is_active;
        self.is_active = (is_due || was_active) && is_job_idle(state, coordinator);
        match (was_active, self.is_active) {
            (_, true) if is_due => HeartbeatStep::Send,
            (_, true) => HeartbeatStep::Wait,
            (true, false) => HeartbeatStep::Resume,
            (false, false) => HeartbeatStep::Inactive,
        }
    }

    pub fn get_delay(&self, state: &JobState, now: Duration) -> Duration {
        self.timer.get_delay(now, state.config.get_idle_heartbeat_interval())
    }
}
