//! P2 and P3: every job ends, and it stops only if it may.

use respare_protocol::Termination;
use respare_protocol::state::Phase;
use respare_types::Incarnation;
use respare_types::event::Outcome;

use super::Checker;
use crate::model::agent::{Host, get_host_index};

use crate::{Mark, TIMEOUT, Time};

/// All agents must have exited this long after the last fault has ended, plus the time for the steps.
const COMPLETION_TIMEOUT: Time = 200 * TIMEOUT;
/// The longest time for one step and a blocking checkpoint after it.
const MAX_STEP_TIME: Time = 8 * TIMEOUT;
/// The transfers of one recovery, and the epochs of `Focus::LongTransfers`.
const MAX_LONG_TRANSFER_COUNT: Time = 12;

impl Checker<'_> {
    pub fn check_deadline(&mut self, now: Time, has_agents: bool) {
        // A late host can start long after the others have ended the job, and needs its own time to exit.
        if !has_agents && self.get_outcome().is_some() && now <= self.scenario.fault_deadline / 2 {
            self.idle_until = now;
        }
        let program = &self.scenario.program;
        // Rollbacks repeat some of the long steps.
        let long_step_time =
            2 * program.get_max_step_time() * Time::from(self.scenario.has_long_steps);
        let timeout = COMPLETION_TIMEOUT
            + program.step_count * (MAX_STEP_TIME + long_step_time)
            + MAX_LONG_TRANSFER_COUNT * self.scenario.get_max_link_time();
        assert!(
            now < self.healed_at.max(self.idle_until) + timeout,
            "liveness: the job does not end"
        );
    }

    pub fn check_termination(
        &mut self,
        hosts: &[Host],
        incarnation: Incarnation,
        termination: &Termination,
        now: Time,
    ) {
        if let Termination::Ended { outcome: Outcome::Succeeded, .. } = termination {
            let last_step = self.stop_step.unwrap_or(self.scenario.program.step_count);
            let is_complete = self.published_counts.iter().all(|&count| count == last_step);
            assert!(is_complete, "P2: the job succeeded with incomplete output");
        }
        self.check_loss(hosts, incarnation, termination, now);
        // A node that gives up because it is cut off becomes a permanent failure.
        if matches!(termination, Termination::GaveUp(_))
            && self.tolerance.was_impaired(incarnation)
            && self.get_outcome().is_none()
        {
            self.update_tolerance(hosts, now);
        }
        self.tolerance.may_stop |=
            matches!(termination, Termination::GaveUp(Outcome::Misconfigured(_)))
                && !self.is_job_established()
                && self.get_outcome().is_none()
                && self.were_kept_apart([get_host_index(incarnation), 0], now);
        self.terminations.push((incarnation, termination.clone()));
    }

    /// A member may declare the job lost only if the end of every passing fault would not save it, or if
    /// such faults have lasted for the timeout.
    fn check_loss(&self, hosts: &[Host], node: Incarnation, termination: &Termination, now: Time) {
        let (Termination::Ended { outcome: Outcome::Unrecoverable(message), .. }
        | Termination::GaveUp(Outcome::Unrecoverable(message))) = termination
        else {
            return;
        };
        let Some(state) = self.committed.as_ref().filter(|state| state.members.contains_key(&node))
        else {
            return;
        };
        let timeout =
            state.config.unrecoverable_timeout.div_f64(1.0 + self.scenario.max_clock_skew);
        let tolerance = &self.tolerance;
        let is_first =
            !self.terminations.iter().any(|(_, it)| matches!(it, Termination::Ended { .. }));
        assert!(
            !is_first
                || !state.is_established()
                || self.has_outage_timed_out
                || self.reset_count > 0 && message.contains("the rebuild failed")
                || tolerance.has_competing_job
                || tolerance.has_refusing_partition()
                || tolerance.has_continuous_fault(timeout.as_micros() as Time, now)
                || tolerance.heal_passing_faults().would_exceed(
                    state,
                    hosts,
                    &self.shards,
                    None,
                    now
                ),
            "P2: the job stopped although the end of its passing faults would have saved it: {message}"
        );
    }

    fn get_outcome(&self) -> Option<&Outcome> {
        match &self.committed.as_ref()?.phase {
            Phase::Ended(outcome) => Some(outcome),
            _ => None,
        }
    }

    /// Checks the end of a schedule, and returns its class.
    pub fn check_result(&self) -> Mark {
        let tolerance = &self.tolerance;
        let is_excused = tolerance.has_competing_job || tolerance.may_stop;
        let outcome = self.get_outcome();
        if !is_excused {
            self.check_complete_report();
        }
        // A transfer may be given up if the injector has reset every one of its attempts.
        let retry_limit = 17 + self.scenario.job.unrecoverable_timeout.as_secs() as u32;
        match outcome {
            _ if self.has_outage_timed_out => Mark::OutageTimedOut,
            Some(Outcome::Succeeded) if tolerance.is_exceeded => Mark::SucceededBeyondTolerance,
            Some(Outcome::Succeeded) if self.faulted_at.is_none() => Mark::SucceededWithoutFault,
            Some(Outcome::Succeeded) => Mark::SucceededWithinTolerance,
            Some(Outcome::Exited { .. } | Outcome::Failed(_))
                if self.scenario.program.defect.is_some() =>
            {
                Mark::ProgramFailed
            }
            Some(Outcome::Unrecoverable(_) | Outcome::Misconfigured(_)) if is_excused => {
                Mark::StoppedByLog
            }
            Some(Outcome::Failed(message) | Outcome::Unrecoverable(message))
                if message.contains(&format!(" failed {retry_limit} times"))
                    && self.reset_count > retry_limit =>
            {
                Mark::StoppedByLog
            }
            None if is_excused => Mark::StoppedWithoutQuorum,
            None => panic!(
                "P2: the job stopped within the tolerance: {:?}",
                self.terminations.last().map(|last| &last.1)
            ),
            Some(outcome) => panic!("P2: the job stopped without a sufficient cause: {outcome:?}"),
        }
    }

    /// Checks that every healthy member has learned the outcome, and that no event is missing.
    fn check_complete_report(&self) {
        let Some((state, outcome)) = self.committed.as_ref().zip(self.get_outcome()) else {
            return;
        };
        for (incarnation, termination) in &self.terminations {
            assert!(
                matches!(termination, Termination::Ended { outcome: own, .. } if own == outcome)
                    || !state.members.contains_key(incarnation)
                    || self.tolerance.is_exceeded
                    || self.tolerance.was_impaired(*incarnation),
                "liveness: host {} missed the outcome and ended with {termination:?}",
                get_host_index(*incarnation)
            );
        }
        let missing = (0..state.counters.event_count)
            .find(|sequence| !self.numbered_events.contains_key(sequence));
        assert!(missing.is_none(), "liveness: no leader emitted event {missing:?}");
    }
}
