//! The signals that a job forwards to its ranks.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The number on every architecture that Linux supports.
pub const SIGTERM: i32 = 15;
/// A scheduler signals all nodes of a job within this time.
pub const BROADCAST_WINDOW: Duration = Duration::from_secs(2);
/// Slurm's copy for a node can be this late, after a timeout on an unresponsive node.
const SLURM_BROADCAST_WINDOW: Duration = Duration::from_secs(60);

/// One signal for all ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSignal {
    pub number: i32,
    /// Identifies the process that has received the signal. It is 0 for a request.
    pub receiver: u64,
    /// Unix time, by the clock that the job's nodes share.
    pub received_at: Duration,
    /// How long it can have been pending before `received_at`, because `receiver` was stalled.
    pub max_delay: Duration,
    /// Whether it also sets the stop flag.
    pub requests_stop: bool,
    /// Whether it comes from a scheduler, which may also send it to the ranks itself.
    pub is_broadcast: bool,
    /// Whether it can also mean the end of the receiver alone, so that it counts as SIGTERM does: only
    /// if enough nodes have received it.
    pub needs_quorum: bool,
    pub burst: Burst,
    /// If Slurm has sent it to an agent, the number of such signals that have closely preceded it.
    pub slurm_index: Option<u32>,
}

/// The signals with one number that one process has received in quick succession.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Burst {
    /// The earliest time at which the first one can have arrived.
    pub started_at: Duration,
    /// How many precede this one.
    pub earlier_count: u32,
}

/// How a worker sends one signal to its ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignalDelivery {
    pub number: i32,
    /// The time that a rank gets, from when it began to compute, to install a handler.
    pub handler_timeout: Duration,
    /// It is added for a rank that may have had a handler before a rollback.
    pub undone_time: Duration,
    /// Whether an earlier generation was sent it too.
    pub is_repeated: bool,
    /// Whether the ranks may be about to get it from a scheduler.
    pub is_broadcast: bool,
    /// Whether it may kill a starting rank that has yet to install its handler.
    pub is_urgent: bool,
}

impl JobSignal {
    /// Returns a signal that several nodes can request at any times, and that the ranks get once.
    pub fn create_shared(number: i32, requests_stop: bool) -> Self {
        Self {
            number,
            receiver: 0,
            received_at: Duration::ZERO,
            max_delay: Duration::ZERO,
            requests_stop,
            is_broadcast: false,
            needs_quorum: false,
            burst: Burst::default(),
            slurm_index: None,
        }
    }

    /// Returns the burst of the same receiver's next signal with this number, at `received_at`.
    pub fn extend_burst(&self, received_at: Duration) -> Burst {
        // At a greater distance, no signal of another receiver can match both.
        match received_at.saturating_sub(self.received_at) < 2 * BROADCAST_WINDOW {
            true => Burst { earlier_count: self.burst.earlier_count + 1, ..self.burst },
            false => Burst { started_at: received_at, earlier_count: 0 },
        }
    }

    /// Returns the `slurm_index` of a signal at `received_at`, if its receiver's `previous` one from
    /// Slurm had the same number.
    pub fn compute_slurm_index(previous: Option<&Self>, received_at: Duration) -> u32 {
        let is_recent = |previous: &&Self| {
            received_at.saturating_sub(previous.received_at) < 2 * SLURM_BROADCAST_WINDOW
        };
        previous.filter(is_recent).and_then(|it| it.slurm_index).map_or(0, |index| index + 1)
    }

    /// Slurm signals all agents, so each one's n-th signal is the same.
    fn is_slurm_copy_of(&self, other: &Self) -> bool {
        self.slurm_index.is_some()
            && self.slurm_index <= other.slurm_index
            && self.receiver != other.receiver
            && self.received_at.abs_diff(other.received_at) < SLURM_BROADCAST_WINDOW
    }

    /// Returns whether `log` has this signal, which a request may have repeated or which another
    /// process may have received too. A job is terminated only once.
    pub fn is_logged_in<'a>(&self, log: impl IntoIterator<Item = &'a Self>) -> bool {
        let (mut has_copy, mut burst_signal_count) = (false, 0);
        let burst_times = self.burst.started_at.saturating_sub(BROADCAST_WINDOW)
            ..self.received_at.saturating_add(BROADCAST_WINDOW);
        let earliest_time = self.received_at.saturating_sub(self.max_delay);
        for other in log.into_iter().filter(|other| other.number == self.number) {
            if self == other || self.number == SIGTERM || self.is_slurm_copy_of(other) {
                return true;
            }
            if self.receiver != 0 && other.receiver != 0 {
                has_copy |= self.receiver != other.receiver
                    && earliest_time.saturating_sub(other.received_at) < BROADCAST_WINDOW
                    && other.received_at.saturating_sub(self.received_at) < BROADCAST_WINDOW;
                burst_signal_count += u32::from(burst_times.contains(&other.received_at));
            }
        }
        // One logged signal stands for at most one signal of each receiver.
        has_copy && burst_signal_count > self.burst.earlier_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many signals are logged of `arrivals`, which are receivers and milliseconds.
    fn count_logged_signals(number: i32, arrivals: &[(u64, u64)]) -> usize {
        count_signals_of_sender(number, arrivals, false)
    }

    fn count_signals_of_sender(number: i32, arrivals: &[(u64, u64)], is_slurm: bool) -> usize {
        let (mut received, mut log) = (Vec::<JobSignal>::new(), Vec::new());
        for &(receiver, milliseconds) in arrivals {
            let received_at = Duration::from_millis(milliseconds);
            let previous = received.iter().rfind(|signal| signal.receiver == receiver);
            let first_burst = Burst { started_at: received_at, earlier_count: 0 };
            let burst = previous.map_or(first_burst, |signal| signal.extend_burst(received_at));
            let shared = JobSignal::create_shared(number, false);
            let slurm_index =
                is_slurm.then(|| JobSignal::compute_slurm_index(previous, received_at));
            let signal = JobSignal { receiver, received_at, burst, slurm_index, ..shared };
            received.push(signal);
            if !signal.is_logged_in(&log) {
                log.push(signal);
            }
        }
        assert!(received.iter().all(|signal| signal.is_logged_in(&log)));
        log.len()
    }

    #[test]
    fn a_late_copy_from_slurm_is_no_further_signal() {
        for (arrivals, expected) in [
            (&[(1, 5000), (2, 5000), (3, 15_000)][..], 1),
            (&[(1, 5000), (1, 10_000), (2, 15_000), (2, 20_000)], 2),
            (&[(1, 5000), (2, 15_000), (2, 20_000), (1, 30_000)], 2),
            // Receiver 2 misses the first signal, and receiver 1 dies.
            (&[(1, 5000), (2, 70_000)], 2),
            (&[(1, 5000), (1, 6000), (1, 300_000), (2, 310_000), (2, 320_000)], 4),
        ] {
            assert_eq!(count_signals_of_sender(10, arrivals, true), expected, "{arrivals:?}");
        }
    }

    #[test]
    fn a_broadcast_is_one_signal_and_a_repetition_is_another() {
        for (arrivals, expected) in [
            (&[(1, 5000), (2, 4900)][..], 1),
            (&[(1, 5000), (1, 5100)], 2),
            (&[(1, 5000), (2, 8000)], 2),
            (&[(1, 5000), (2, 5000), (2, 5500), (1, 5500), (3, 5000), (3, 5500)], 2),
            // Receiver 1 dies after its first signal; in the second row its clock is ahead.
            (&[(1, 5000), (2, 5000), (3, 5000), (2, 5500), (3, 5500), (3, 6000), (2, 6000)], 3),
            (&[(1, 6500), (2, 5000), (2, 7500)], 2),
            // Requests are never broadcasts.
            (&[(1, 5000), (0, 5100), (0, 5200)], 3),
        ] {
            assert_eq!(count_logged_signals(10, arrivals), expected, "{arrivals:?}");
        }
        assert_eq!(count_logged_signals(SIGTERM, &[(1, 0), (2, 9000), (2, 9100)]), 1);
        // These signals would be one broadcast if their numbers were equal.
        let create_signal =
            |number, receiver| JobSignal { receiver, ..JobSignal::create_shared(number, false) };
        assert!(create_signal(12, 1).is_logged_in([&create_signal(12, 2)]));
        for number in [10, SIGTERM] {
            assert!(!create_signal(number, 1).is_logged_in([&create_signal(12, 2)]));
        }
    }
}
