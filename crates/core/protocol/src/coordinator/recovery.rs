//! Decisions about lost shards, rebuilds and failed ranks.

use std::collections::BTreeMap;
use std::time::Duration;

use respare_types::ranks::{RankFailure, RankFailureKind};
use respare_types::transfer::TransferError;
use respare_types::{Generation, Incarnation, TransferId};

use super::outages::is_failure_postponed;
use super::signals::resolve_signaled_failure;
use super::{ChangeTimer, Coordinator, View};
use crate::entry::{AbortCause, Entry, FenceReason};
use crate::message::RanksReport;
use crate::state::{Phase, Repair, Stripe};
use crate::{JobConfig, JobState};

/// Rollbacks for killed ranks that may occur before the saved step advances.
const MAX_KILL_COUNT: u32 = 16;
/// The same for crashed ranks, whose cause is more likely to repeat.
pub(super) const MAX_CRASH_COUNT: u32 = 4;
/// The same for premature signals and outages. It bounds only a program that signals its own process
/// group, and an outage that keeps returning.
pub(super) const MAX_INTERRUPTION_COUNT: u32 = 256;
/// The failure timeouts for which a crash that ends the job waits for the exit of the rank's wrapper.
const WRAPPER_EXIT_FACTOR: u32 = 5;
/// The failure timeouts for which the second crash without a newly saved step waits for the port probes.
const PORT_PROBE_FACTOR: u32 = 2;
/// The most doublings of a deadline.
const MAX_DEADLINE_COUNT: u32 = 16;
/// The transfer rate that deadlines assume, in bytes per second.
const MINIMUM_TRANSFER_RATE: f64 = 10e6;

#[derive(Default)]
pub(super) struct RecoveryTimers {
    repairs: BTreeMap<u32, ChangeTimer<(TransferId, bool)>>,
    rank_failure: ChangeTimer<Generation>,
    /// From when a failure could first be attributed to a worker's port.
    lost_port: ChangeTimer<Generation>,
    /// The first failure of the most significant kind in its generation. Its status is the job's.
    first_failure: Option<(Generation, RankFailure)>,
}

/// Returns the time without progress after which a transfer of `shard_bytes` per node starts again. Its
/// cut, its seal and its allocations move no payload, and take longer for larger shards.
pub(super) fn get_transfer_deadline(state: &JobState, shard_bytes: u64) -> Duration {
    let transfer_time = Duration::from_secs_f64(shard_bytes as f64 / MINIMUM_TRANSFER_RATE);
    (state.config.failure_timeout * 15 + transfer_time)
        * (1 << state.counters.deadline_count.min(MAX_DEADLINE_COUNT))
}

/// Returns the fewest of `count` doublings with which `deadline` stays above twice `elapsed`. A reset
/// to 0 would abort every epoch of a program whose steps or transfers are always slow.
pub(super) fn reduce_deadline_count(count: u32, deadline: Duration, elapsed: Duration) -> u32 {
    let count = count.min(MAX_DEADLINE_COUNT);
    (0..count).find(|reduced| deadline / (1 << (count - reduced)) > elapsed * 2).unwrap_or(count)
}

/// Returns the delay before the next attempt after `failure_count` failed ones.
pub(super) fn get_retry_delay(config: &JobConfig, failure_count: u32) -> Duration {
    // An epoch that the program's end aborts must not delay the final one by a share of a long timeout.
    const MAX_FIRST_DELAY: Duration = Duration::from_millis(500);
    let first_delay = MAX_FIRST_DELAY.min(config.failure_timeout / 16);
    config.failure_timeout.min(first_delay * (1 << failure_count.min(16)))
}

/// Returns whether attempts have failed for longer than the unrecoverable timeout.
pub(super) fn has_exhausted_retries(config: &JobConfig, failure_count: u32) -> bool {
    config.failure_timeout * failure_count.saturating_sub(16) > config.unrecoverable_timeout
}

/// Returns the rollbacks for failures of `kind` since the saved step advanced, and their limit.
pub(super) fn get_rollback_budget(state: &JobState, kind: RankFailureKind) -> Option<(u32, u32)> {
    Some(match kind {
        RankFailureKind::OutOfMemory | RankFailureKind::Killed => {
            (state.counters.kill_count, MAX_KILL_COUNT)
        }
        RankFailureKind::Interrupted => (state.counters.interruption_count, MAX_INTERRUPTION_COUNT),
        RankFailureKind::Signaled(_)
        | RankFailureKind::OutputFailed
        | RankFailureKind::Crashed
        | RankFailureKind::NotResumed => (state.counters.crash_count, MAX_CRASH_COUNT),
        RankFailureKind::Errored => return None,
    })
}

fn has_several_worker_hosts(state: &JobState) -> bool {
    let mut addresses = state.get_workers().map(|worker| state.members[&worker].peer.address.ip());
    addresses.next().is_some_and(|first| addresses.any(|other| other != first))
}

impl Coordinator {
    /// Returns each worker's report on the current generation, in the order of worker indexes.
    pub(super) fn get_ranks_reports<'a>(
        &'a self,
        state: &'a JobState,
    ) -> impl Iterator<Item = Option<&'a RanksReport>> {
        state.get_workers().map(|worker| {
            self.get_report(worker)?
                .ranks
                .as_ref()
                .filter(|ranks| ranks.generation == state.generation)
        })
    }

    pub(super) fn decide_lost_shard(&mut self, View { state, .. }: View) -> Option<Entry> {
        self.reports.iter().find_map(|(&sender, received)| {
            let shard_indexes = &received.report.missing_shard_indexes;
            shard_indexes.first()?;
            let stripe_index = state.members.get(&sender)?.stripe?;
            let stripe = &state.stripes[stripe_index as usize];
            // An older report describes the shard before its last rebuild or commit.
            let &shard_index = shard_indexes.iter().find(|&&shard_index| {
                stripe.slots.get(shard_index as usize).is_some_and(|slot| {
                    slot.holder == Some(sender)
                        && slot.intact_since.is_some_and(|index| index <= received.applied_index)
                })
            })?;
            if stripe.count_lost_shards(|_| false) < state.config.layout.parity_count as usize {
                return Some(Entry::LoseShard { stripe: stripe_index, shard_index });
            }
            let cause = "a saved shard failed its checksum or was lost with a rank";
            Some(Entry::End(state.describe_loss(
                stripe_index as usize,
                |node| node == sender,
                cause,
            )))
        })
    }

    pub(super) fn decide_repair(&mut self, view: View) -> Option<Entry> {
        let mut stripes = (0..).zip(&view.state.stripes);
        stripes.find_map(|(index, stripe)| {
            self.decide_stripe_repair(view, index, stripe, stripe.repair.as_ref()?)
        })
    }

    pub(super) fn decide_stripe_repair(
        &mut self,
        View { state, now, .. }: View,
        stripe_index: u32,
        stripe: &Stripe,
        repair: &Repair,
    ) -> Option<Entry> {
        let id = repair.id;
        let get_result = |holder| {
            let (reported_id, result) = self.reports.get(&holder)?.report.repair.as_ref()?;
            (*reported_id == id).then_some(result)
        };
        let required: Vec<_> = match state.saved {
            Some(_) => repair
                .destinations
                .iter()
                .filter_map(|&index| stripe.slots[index as usize].holder)
                .collect(),
            None => stripe.get_holders().collect(),
        };
        let durations =
            required.into_iter().map(|holder| get_result(holder)?.as_ref().ok().copied());
        if let Some(durations) = durations.collect::<Option<Vec<_>>>() {
            let duration = durations.into_iter().max().unwrap_or_default();
            return Some(Entry::CompleteRepair { stripe: stripe_index, id, duration });
        }

        let slow_node = stripe.get_holders().find_map(|holder| match get_result(holder)? {
            Err(TransferError::SlowSource(peer)) => Some(peer.incarnation),
            _ => None,
        });
        if let Some(slow_node) = slow_node {
            return Some(Entry::ReplaceSource { stripe: stripe_index, id, slow_node });
        }
        let error = stripe.get_holders().find_map(|holder| get_result(holder)?.as_ref().err());
        let timer = self.recovery_timers.repairs.entry(stripe_index).or_default();
        let elapsed = timer.get_elapsed((id, error.is_some()), now);
        let payload = &self.detector.payload;
        let idle_time = payload.limit_to_idle_time(Some(stripe_index as usize), elapsed, now);
        let shard_bytes = state.saved.map_or(0, |saved| saved.statistics.max_node_state_bytes);
        let (cause, is_due) = match error {
            Some(error) if has_exhausted_retries(&state.config, repair.failure_count) => {
                let cause = format!("the rebuild failed {} times: {error}", repair.failure_count);
                return Some(Entry::End(state.describe_loss(
                    stripe_index as usize,
                    |_| false,
                    &cause,
                )));
            }
            Some(_) => {
                let delay = get_retry_delay(&state.config, repair.failure_count);
                (AbortCause::TransferFailed, elapsed >= delay)
            }
            None => (AbortCause::Deadline, idle_time >= get_transfer_deadline(state, shard_bytes)),
        };
        is_due.then_some(Entry::RetryRepair { stripe: stripe_index, id, cause })
    }

    /// This entry follows the promotion of the last voter, so a majority of the new configuration
    /// knows that configuration before the failure stops counting.
    pub(super) fn decide_redundancy(&mut self, View { state, .. }: View) -> Option<Entry> {
        let is_restored = |&stripe: &usize| {
            state.stripes[stripe].is_degraded && state.has_full_redundancy(stripe)
        };
        let stripe = (0..state.stripes.len()).find(is_restored)?;
        Some(Entry::RestoreRedundancy { stripe: stripe as u32 })
    }

    /// Returns the rank failure of the current generation that can have caused the others.
    pub(super) fn find_rank_failure<'a>(&'a self, state: &'a JobState) -> Option<&'a RankFailure> {
        // Once the program has ended, only what fails after the exit of its ranks is news.
        let reports = self.get_ranks_reports(state).flatten();
        let reports = reports.filter(|ranks| state.program_failure.is_none() || ranks.has_exited);
        let failures = reports.filter_map(|ranks| ranks.failure.as_ref());
        failures.min_by_key(|failure| failure.kind).filter(|_| !state.is_finished())
    }

    /// Replaces `first_failure` with the report that has its pending exit status, if there is one.
    fn complete_first_failure(&mut self, state: &JobState) {
        let Some((generation, first)) = &self.recovery_timers.first_failure else { return };
        let reports = self.get_ranks_reports(state).flatten();
        let complete_failure = reports
            .filter_map(|ranks| ranks.failure.as_ref())
            .find(|failure| failure.completes_report(first));
        if let Some(failure) = complete_failure.filter(|_| *generation == state.generation) {
            self.recovery_timers.first_failure = Some((*generation, failure.clone()));
        }
    }

    pub(super) fn decide_rank_failure(&mut self, view: View) -> Option<Entry> {
        let View { state, now, .. } = view;
        let generation = state.generation;
        let failure = self.find_rank_failure(state)?.clone();
        self.complete_first_failure(state);
        let first_failure = &mut self.recovery_timers.first_failure;
        first_failure.take_if(|(first_generation, first)| {
            *first_generation != generation
                || first.kind != failure.kind
                || state.program_failure.is_some()
        });
        let failure = first_failure.get_or_insert((generation, failure)).1.clone();
        let failure = resolve_signaled_failure(state, failure);
        if is_failure_postponed(state, &failure) {
            return None;
        }
        // The ranks of a faulty worker can have caused the failure, and its fence rolls back.
        if state.get_workers().any(|worker| self.get_fault(worker).is_some()) {
            return None;
        }
        if !failure.kind.is_kill() {
            // A peer sees a dead rank's sockets close before that rank's agent sees it exit.
            let delay = (state.config.failure_timeout / 8).min(Duration::from_millis(250));
            if self.recovery_timers.rank_failure.get_elapsed(generation, now) < delay {
                return None;
            }
            let probe = Some((self.term, generation));
            self.queries.probe = probe;
            if !state
                .get_workers()
                .all(|worker| self.get_report(worker).is_some_and(|report| report.probe == probe))
            {
                return None;
            }
        }
        if let Some(worker) = self.find_worker_without_program(state, &failure) {
            // The other workers may yet fail in the same way.
            let elapsed = self.recovery_timers.rank_failure.get_elapsed(generation, now);
            if elapsed < state.config.failure_timeout {
                return None;
            }
            let reason = FenceReason::FailingRanks(failure.clone());
            if let Some(fence) = self.fence_live_worker(state, worker, reason) {
                return Some(fence);
            }
        }
        if failure.kind >= RankFailureKind::Crashed
            && !self.is_network_recovering()
            && let Some(fence) = self.replace_worker_without_port(state)
        {
            // The other nodes may be about to notice the loss of their ports too.
            let elapsed = self.recovery_timers.lost_port.get_elapsed(generation, now);
            return (elapsed >= state.config.failure_timeout / 2).then_some(fence);
        }
        // The rank that crashes can be the healthy peer of a faulty port. Workers probe theirs after a crash.
        if state.counters.crash_count == 1
            && failure.is_process_crash()
            && has_several_worker_hosts(state)
            && self.recovery_timers.rank_failure.get_elapsed(generation, now)
                < PORT_PROBE_FACTOR * state.config.failure_timeout
        {
            return None;
        }
        if let Some(fence) = self.replace_failing_worker(state, &failure) {
            return Some(fence);
        }
        let Some((count, limit)) = get_rollback_budget(state, failure.kind) else {
            return self.end_program(state, now, failure);
        };
        if count < limit {
            return Some(Entry::RollBack { generation, failure });
        }
        let description =
            format!("{}, after {count} restarts without a newly saved step", failure.description);
        self.end_program(state, now, RankFailure { description, ..failure })
    }

    /// Returns the entry with which `failure` ends the job, which has no rollback left.
    fn end_program(
        &mut self,
        state: &JobState,
        now: Duration,
        failure: RankFailure,
    ) -> Option<Entry> {
        // A rank of another worker can fail before this one has noticed the signal of its own ranks.
        if self.has_unconfirmed_termination(state, |report| report.is_terminating) {
            return None;
        }
        let generation = state.generation;
        let has_resumed =
            |ranks: Option<&RanksReport>| ranks.is_some_and(|ranks| ranks.is_computing);
        if failure.ending.is_some() && state.program_failure.is_none() {
            let elapsed = self.recovery_timers.rank_failure.get_elapsed(generation, now);
            if failure.is_status_pending()
                && elapsed < state.config.failure_timeout * WRAPPER_EXIT_FACTOR
            {
                return None;
            }
            // Until every rank has resumed, the files hold a repeated initialization.
            if state.saved.is_none() || self.get_ranks_reports(state).all(has_resumed) {
                return Some(Entry::EndProgram { generation, failure });
            }
            let shard_bytes = state.saved.map_or(0, |saved| saved.statistics.max_node_state_bytes);
            let idle_time = self.detector.payload.limit_to_idle_time(None, elapsed, now);
            if idle_time < get_transfer_deadline(state, shard_bytes) {
                return None;
            }
        }
        Some(Entry::End(RankFailure { ending: None, ..failure }.to_outcome()))
    }

    pub(super) fn decide_recovery_completion(&mut self, View { state, .. }: View) -> Option<Entry> {
        state.recovery?;
        let mut worker_slots = state.stripes.iter().flat_map(Stripe::get_worker_slots);
        let is_complete = worker_slots.all(|slot| slot.intact_since.is_some())
            && self
                .get_ranks_reports(state)
                .all(|ranks| ranks.is_some_and(|ranks| ranks.is_computing));
        is_complete.then_some(Entry::CompleteRecovery { generation: state.generation })
    }

    pub(super) fn is_saved_epoch_published(&self, state: &JobState) -> bool {
        state.saved.is_none() || state.get_workers().all(|worker| self.has_published(state, worker))
    }

    pub(super) fn decide_success(&mut self, View { state, .. }: View) -> Option<Entry> {
        let outcome = state.get_final_outcome()?;
        (state.phase == Phase::Running && self.is_saved_epoch_published(state))
            .then_some(Entry::End(outcome))
    }

    pub(super) fn has_published(&self, state: &JobState, worker: Incarnation) -> bool {
        self.get_report(worker).is_some_and(|report| report.published == state.get_saved_epoch())
    }

    /// Returns whether the final epoch is saved, and every worker that has yet to publish it is alive
    /// and has its shard. The job then succeeds however many other nodes are lost.
    pub(super) fn can_publish_without_suspects(&self, state: &JobState) -> bool {
        let mut slots = state.stripes.iter().flat_map(Stripe::get_worker_slots);
        let is_publishing = |worker| {
            !self.detector.get_suspects().contains(&worker)
                && self.get_fault(worker).is_none()
                && self.get_report(worker).is_some_and(|it| it.missing_shard_indexes.is_empty())
        };
        state.is_finished()
            && slots.all(|slot| {
                slot.holder.is_some_and(|worker| {
                    self.has_published(state, worker)
                        || slot.intact_since.is_some() && is_publishing(worker)
                })
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fast_epoch_resets_the_deadline_and_a_slow_one_keeps_it() {
        let reduce = |seconds| {
            reduce_deadline_count(3, Duration::from_secs(240), Duration::from_secs(seconds))
        };
        assert_eq!([1, 14, 15, 40, 100, 239].map(reduce), [0, 0, 1, 2, 3, 3]);
    }
}
