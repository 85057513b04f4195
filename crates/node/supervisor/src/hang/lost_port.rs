//! Rolls back a job whose ranks all stay without progress after the return of a lost port, or after the
//! reset of a connection.
//!
//! MPI can lose a message in such an outage without an error. Ranks that then poll for it look like ranks
//! that work, so no other detector reports them. A saved epoch, or lasting progress, ends the suspicion.
//!
//! A worker whose ranks have stalled for the timeout joins a round. When all have joined, each reports
//! whether its ranks have stalled ever since, and whether it suspects its port.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use respare_rank_ipc::ControlBlock;
use respare_types::ranks::{RankFailure, RankFailureKind};

use super::connections::{ConnectionMonitor, encode_addresses, has_local_address};
use crate::event_loop::TaskResult;
use crate::generation::Worker;
use crate::rank::{RankProcess, Stage};

/// The ranks may pause for this many times their longest pause so far.
const PAUSE_FACTOR: u32 = 4;
const ROUNDS_PER_TIMEOUT: u32 = 4;

/// This worker's answer in a round.
#[derive(Default)]
struct Answer {
    has_ended_stall: AtomicBool,
    suspects_port: AtomicBool,
    /// MPI also closes connections itself, so this counts only if no worker `has_rank_outside_mpi`.
    suspects_connection: AtomicBool,
    has_rank_outside_mpi: AtomicBool,
    /// Whether this host has one of any worker's `reset_addresses`. A connection to a server is not MPI's.
    is_reset_peer: AtomicBool,
}

#[derive(Default)]
pub(super) struct LostPortMonitor {
    /// The time since the port's return, until the suspicion ends.
    suspect_time: Option<Duration>,
    /// Whether the suspicion comes from a reset connection alone.
    is_reset_only: bool,
    /// The remote addresses of the reset connections of the current suspicion.
    reset_addresses: BTreeSet<IpAddr>,
    connections: ConnectionMonitor,
    activity_count: u64,
    pause: Duration,
    longest_pause: Duration,
    /// The last part of `pause` in which no rank was known to compute.
    stall_time: Duration,
    /// The `stall_time` before which no round begins.
    next_round_time: Duration,
    round: u32,
    /// The task of a round holds a clone.
    answer: Arc<Answer>,
    /// Since the last commit. Each one after the first doubles the timeout, so that a step that is only long
    /// completes however often the port fails.
    rollback_count: Arc<AtomicU32>,
}

impl LostPortMonitor {
    pub fn create_successor(&self) -> Self {
        let rollback_count = Arc::clone(&self.rollback_count);
        Self { longest_pause: self.longest_pause, rollback_count, ..Self::default() }
    }

    pub fn record_commit(&mut self) {
        self.suspect_time = None;
        self.rollback_count.store(0, Relaxed);
    }

    fn record_return(&mut self) {
        (self.suspect_time, self.is_reset_only) = (Some(Duration::ZERO), false);
    }

    fn record_resets(&mut self, addresses: BTreeSet<IpAddr>) {
        if self.suspect_time.is_none() {
            self.reset_addresses.clear();
        }
        if addresses.is_empty() {
            return;
        }
        self.reset_addresses.extend(addresses);
        self.is_reset_only |= self.suspect_time.replace(Duration::ZERO).is_none();
    }

    /// Returns whether this worker joins a round. `may_wait` is false if a rank is known to compute.
    fn record_tick(
        &mut self,
        activity_count: u64,
        may_wait: bool,
        elapsed: Duration,
        timeout: Duration,
    ) -> bool {
        let has_progressed =
            std::mem::replace(&mut self.activity_count, activity_count) != activity_count;
        self.suspect_time = self.suspect_time.map(|time| time + elapsed);
        if has_progressed {
            self.longest_pause = self.longest_pause.max(std::mem::take(&mut self.pause));
            self.suspect_time.take_if(|time| *time >= timeout);
        } else {
            self.pause += elapsed;
        }
        if may_wait && !has_progressed {
            self.stall_time += elapsed;
        } else {
            (self.stall_time, self.next_round_time) = Default::default();
            self.answer.has_ended_stall.store(true, Relaxed);
        }
        let factor = 2_u32.saturating_pow(self.rollback_count.load(Relaxed).saturating_sub(1));
        let stall_timeout = timeout.saturating_mul(factor).max(PAUSE_FACTOR * self.longest_pause);
        let joins_round = Arc::strong_count(&self.answer) == 1
            && self.stall_time >= timeout.max(self.next_round_time);
        if joins_round {
            self.next_round_time = self.stall_time + timeout / ROUNDS_PER_TIMEOUT;
            self.round += 1;
            self.answer = Arc::default();
        }
        let is_overdue = |time: Duration| time.min(self.stall_time) >= stall_timeout;
        let is_suspect = self.suspect_time.is_some_and(is_overdue);
        self.answer.suspects_port.store(is_suspect && !self.is_reset_only, Relaxed);
        self.answer.suspects_connection.store(is_suspect, Relaxed);
        joins_round
    }
}

impl Worker {
    pub(crate) fn record_port_return(&mut self) {
        self.hang.lost_port.record_return();
    }

    pub(super) fn observe_lost_port(&mut self, elapsed: Duration) {
        if !self.has_reported_computing || self.plan.workers.len() == 1 || self.is_any_rank_held() {
            return;
        }
        let controls = self.list_controls();
        let activity_count = controls.map(|it| it.get_work_count() + it.get_progress_count()).sum();
        if !self.uses_images() && activity_count != self.hang.lost_port.activity_count {
            self.list_controls().for_each(|it| it.late_cut.has_polled.store(false, Relaxed));
        }
        let is_in_mpi = |it: &ControlBlock| it.is_waiting() || it.late_cut.has_polled.load(Relaxed);
        let has_rank_outside_mpi = self.ranks.iter().any(|rank| {
            !rank.uses_images
                && rank.arrival.is_none()
                && !rank.get_control().is_some_and(is_in_mpi)
        });
        // With regions, the agent does not see every kind of poll.
        let may_wait = self.ranks.iter().enumerate().all(|(index, rank)| {
            rank.stage == Stage::Computing
                && !self.is_held_by_epoch(index)
                && (!rank.uses_images || rank.activity.has_waited_in_mpi)
        });
        let timeout = self.get_hang_timeout();
        let pids = self.ranks.iter().flat_map(|rank| &rank.process).map(RankProcess::get_rank_pid);
        let monitor = &mut self.hang.lost_port;
        let is_stalled = monitor.stall_time >= timeout / ROUNDS_PER_TIMEOUT;
        let addresses = monitor.connections.detect_resets(elapsed, is_stalled, pids);
        monitor.record_resets(addresses);
        let joins_round = monitor.record_tick(activity_count, may_wait, elapsed, timeout);
        monitor.answer.has_rank_outside_mpi.store(has_rank_outside_mpi, Relaxed);
        if joins_round {
            self.join_stall_round();
        }
    }

    fn join_stall_round(&mut self) {
        let LostPortMonitor { round, ref answer, ref rollback_count, .. } = self.hang.lost_port;
        let (answer, rollback_count) = (Arc::clone(answer), Arc::clone(rollback_count));
        let (exchange, rank) = (self.exchange.clone(), self.ranks[0].rank);
        let addresses = encode_addresses(&self.hang.lost_port.reset_addresses);
        self.spawn_task(async move {
            let exchange_answers = async {
                let lists = exchange
                    .allgather_distinct(&format!("stalled-{round}"), addresses)
                    .await
                    .ok()?;
                answer.is_reset_peer.store(lists.iter().any(|it| has_local_address(it)), Relaxed);
                let flags = [
                    &answer.has_ended_stall,
                    &answer.suspects_port,
                    &answer.suspects_connection,
                    &answer.has_rank_outside_mpi,
                    &answer.is_reset_peer,
                ];
                let data = flags.map(|flag| u8::from(flag.load(Relaxed))).into();
                exchange.allgather_distinct(&format!("port-{round}"), data).await.ok()
            };
            let answers = exchange_answers.await.unwrap_or_default();
            let is_set = |index: usize| answers.iter().any(|flags| flags.get(index) == Some(&1));
            let [
                has_ended_stall,
                suspects_port,
                suspects_connection,
                has_rank_outside_mpi,
                has_reset_peer,
            ] = [0, 1, 2, 3, 4].map(is_set);
            let is_suspect =
                suspects_port || suspects_connection && has_reset_peer && !has_rank_outside_mpi;
            if has_ended_stall || !is_suspect {
                return TaskResult::Finished;
            }
            rollback_count.fetch_add(1, Relaxed);
            TaskResult::Failed(RankFailure {
                rank,
                kind: RankFailureKind::Interrupted,
                description: "has made no progress since an outage of a network port or connection"
                    .into(),
                ending: None,
            })
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_secs(1);

    /// Returns after how many ticks without progress the worker suspects its port, up to 100.
    fn count_ticks(monitor: &mut LostPortMonitor) -> Option<u32> {
        (1..=100).find(|_| {
            monitor.record_tick(monitor.activity_count, true, TICK, 10 * TICK);
            monitor.answer.suspects_port.load(Relaxed)
        })
    }

    #[test]
    fn each_rollback_needs_a_returned_port_and_the_timeout_doubles_until_a_saved_epoch() {
        let mut monitor = LostPortMonitor::default();
        assert_eq!(count_ticks(&mut monitor), None);
        for expected_count in [10, 10, 20, 40, 80] {
            monitor.record_return();
            assert_eq!(count_ticks(&mut monitor), Some(expected_count));
            monitor.rollback_count.fetch_add(1, Relaxed);
            monitor = monitor.create_successor();
            assert_eq!(count_ticks(&mut monitor), None);
        }
        monitor.record_commit();
        monitor.record_return();
        assert_eq!(count_ticks(&mut monitor), Some(10));
    }

    #[test]
    fn long_steps_extend_the_timeout() {
        let mut monitor = LostPortMonitor::default();
        monitor.record_tick(0, true, 8 * TICK, 10 * TICK);
        monitor.record_tick(1, true, TICK, 10 * TICK);
        monitor.record_return();
        assert_eq!(count_ticks(&mut monitor), Some(32));
    }

    #[test]
    fn progress_for_one_timeout_ends_the_suspicion() {
        let mut monitor = LostPortMonitor::default();
        monitor.record_return();
        (1..=10).for_each(|count| _ = monitor.record_tick(count, true, TICK, 10 * TICK));
        assert_eq!(count_ticks(&mut monitor), None);
    }
}
