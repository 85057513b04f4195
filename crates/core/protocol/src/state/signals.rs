//! The signals for the ranks. The snapshots record how many of them each rank has received.

use std::time::Duration;

use respare_types::event::Event;
use respare_types::ranks::RankCommand;
use respare_types::signal::{JobSignal, SIGTERM, SignalDelivery};

use super::JobState;
use crate::entry::EpochPurpose;

/// Stands for the checkpoint interval of a job without checkpoints.
const UNPROTECTED_INTERVAL: Duration = Duration::from_secs(30 * 60);

impl JobState {
    pub fn has_signal(&self, signal: &JobSignal) -> bool {
        signal.is_logged_in(self.signals.iter().rev().map(|(other, _)| other))
    }

    pub fn has_signal_number(&self, number: i32) -> bool {
        self.signals.iter().any(|(signal, _)| signal.number == number)
    }

    pub(super) fn record_signal(&mut self, signal: JobSignal, events: &mut Vec<Event>) {
        if self.has_signal(&signal) {
            return;
        }
        self.signals.push((signal, self.generation));
        self.stop_requested |= signal.requests_stop;
        self.counters.has_pending_termination |= signal.number == SIGTERM && !signal.requests_stop;
        events.push(Event::SignalForwarded { signal: signal.number });
        // The program has little time left, and an epoch can hold its ranks until the commit.
        if signal.number == SIGTERM
            && self.open.is_some_and(|open| open.purpose != EpochPurpose::Final)
        {
            self.abort_epoch("the ranks received SIGTERM", events);
        }
    }

    /// Returns the most work that a rollback undoes if the cuts are punctual.
    pub(crate) fn get_unsaved_interval(&self) -> Duration {
        self.get_checkpoint_interval(self.run_time).unwrap_or(UNPROTECTED_INTERVAL)
    }

    /// Returns the command that sends the signal with `index` to the current generation, whose
    /// rollback has undone at most `lost_time` of work.
    pub(crate) fn create_signal_command<S>(
        &self,
        index: usize,
        lost_time: Duration,
    ) -> RankCommand<S> {
        let (signal, generation) = self.signals[index];
        // The program may have installed its handler in the work that the rollback has undone.
        // That is likely if it has survived this signal before, or repeats its whole initialization.
        let has_restarted = self.generation.0 > 0 && self.counters.saved_epoch_count < 2;
        // A program that makes no MPI call for long loses more than an interval.
        let interval = self.get_unsaved_interval().max(lost_time);
        let is_repeated = generation < self.generation;
        let (repeated_time, undone_time) = match is_repeated || has_restarted {
            true => (2 * interval, Duration::ZERO),
            false => (Duration::ZERO, 2 * interval),
        };
        let handler_timeout = self.config.failure_timeout + repeated_time;
        let is_broadcast = signal.is_broadcast && generation == self.generation;
        RankCommand::SendSignal(SignalDelivery {
            number: signal.number,
            handler_timeout,
            undone_time,
            is_repeated,
            is_broadcast,
            is_urgent: signal.number == SIGTERM && !signal.requests_stop,
        })
    }
}
