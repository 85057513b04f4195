//! The leader's decisions: the next log entry as a function of the job state and the reports.
//!
//! Nothing here is replicated. A new leader starts with an empty coordinator and learns everything
//! from the next reports.

mod admission;
mod detector;
mod epochs;
mod faults;
mod handover;
mod memory;
mod mounts;
mod outages;
mod overload;
mod payload;
mod ports;
mod postponement;
mod progress;
mod reconnection;
mod recovery;
mod signals;
mod slow_nodes;
mod slow_transfers;
mod spares;
mod speculation;
mod startup;
mod successors;
mod suspect_workers;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use respare_types::Incarnation;
use respare_types::event::Role;

use crate::JobState;
use crate::consensus::Consensus;
use crate::entry::{Candidate, Entry};
use crate::message::{Queries, Report};
use crate::prober::Prober;
use crate::state::{Phase, Refusals};
use detector::Detector;
use epochs::EpochTimers;
use handover::HandoverTimers;
use mounts::MountTimers;
use outages::OutageTimers;
pub(crate) use outages::SETTLING_FACTOR;
use recovery::RecoveryTimers;
use slow_nodes::SpeedMonitor;
use slow_transfers::TransferRates;
use spares::RequestTimers;

/// Everything that a decision reads besides the coordinator itself.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub state: &'a JobState,
    pub consensus: &'a Consensus,
    pub prober: &'a Prober,
    pub leader: Incarnation,
    pub bootstrap_seeds: &'a [SocketAddr],
    /// The time without this node's own stalls, for timeouts.
    pub now: Duration,
    /// The unadjusted time, for measurements.
    pub real_now: Duration,
}

/// A member's latest report.
#[derive(Default)]
pub(crate) struct ReceivedReport {
    pub sequence: u64,
    pub applied_index: u64,
    pub report: Report,
}

/// Measures for how long a key has had its current value.
struct ChangeTimer<K>(Option<(K, Duration)>);

impl<K> Default for ChangeTimer<K> {
    fn default() -> Self {
        Self(None)
    }
}

impl<K: PartialEq> ChangeTimer<K> {
    fn get_elapsed(&mut self, key: K, now: Duration) -> Duration {
        self.0.take_if(|(current, _)| *current != key);
        now - self.0.get_or_insert((key, now)).1
    }
}

#[derive(Default)]
pub(crate) struct Coordinator {
    pub term: u64,
    pub queries: Queries,
    pub detector: Detector,
    reports: BTreeMap<Incarnation, ReceivedReport>,
    /// By whether any member reports a terminating signal that the log lacks.
    signal_timer: ChangeTimer<bool>,
    candidates: BTreeMap<Incarnation, Candidate>,
    /// Those that the log lacks.
    pub refusals: Refusals,
    /// A node that keeps joining and failing must not prolong the wait for further nodes.
    max_member_count: usize,
    /// When each address last had a member, while the job had too few.
    member_times: BTreeMap<SocketAddr, Duration>,
    member_count_timer: ChangeTimer<usize>,
    admission_timer: ChangeTimer<usize>,
    /// The time for which the start has waited for a quorum of the seeds.
    seed_timer: ChangeTimer<()>,
    epoch_timers: EpochTimers,
    handover_timers: HandoverTimers,
    mount_timers: MountTimers,
    outage_timers: OutageTimers,
    postponer: postponement::CutPostponer,
    recovery_timers: RecoveryTimers,
    request_timers: RequestTimers,
    speed_monitor: SpeedMonitor,
    transfer_rates: TransferRates,
}

impl Coordinator {
    pub fn new(term: u64) -> Self {
        Self { term, ..Self::default() }
    }

    pub fn add_candidate(&mut self, candidate: Candidate) {
        self.candidates.insert(candidate.peer.incarnation, candidate);
    }

    /// Returns whether the report can change a decision.
    pub fn record_report(
        &mut self,
        sender: Incarnation,
        received: ReceivedReport,
        real_now: Duration,
    ) -> bool {
        let latest = self.reports.entry(sender).or_default();
        if received.sequence <= latest.sequence {
            return false;
        }
        self.epoch_timers.record_report(&received.report, real_now);
        // The next periodic decision is early enough for progress.
        if latest.report.payload != received.report.payload {
            latest.report.payload.clone_from(&received.report.payload);
            let payload = latest.report.payload.iter();
            payload.for_each(|payload| self.detector.payload.record_report(sender, payload));
        }
        let previous = std::mem::replace(latest, received);
        previous.report != latest.report || !latest.report.missing_shard_indexes.is_empty()
    }

    pub fn forget_member(&mut self, incarnation: Incarnation) {
        self.reports.remove(&incarnation);
    }

    fn get_report(&self, incarnation: Incarnation) -> Option<&Report> {
        self.reports.get(&incarnation).map(|received| &received.report)
    }

    /// Returns the most urgent entry. Call it only when all earlier proposals are applied.
    pub fn decide_entry(&mut self, view: View) -> Option<Entry> {
        if matches!(view.state.phase, Phase::Ended(_)) {
            return None;
        }
        if let Some(entry) = handover::decide_outgoing_voters(view.state) {
            return Some(entry);
        }
        self.update_mount_timers(view);
        self.detector.payload.update_stripes(view.state, view.now);
        if view.state.count_unreplaced_members() > 0 {
            return self.decide_without_replacement(view);
        }
        let urgent_decisions = [
            // No failure matters once the whole output is published.
            Self::decide_success,
            Self::decide_fence,
            Self::decide_lost_mount,
            Self::decide_outage,
            // An agent takes a signal that the log lacks for the shutdown of its host.
            Self::decide_signal,
        ];
        let decisions = [
            Self::decide_fatal_error,
            Self::decide_node_fault,
            Self::decide_memory_shortage,
            Self::decide_lost_shard,
            Self::decide_repair,
            Self::decide_rank_failure,
            Self::decide_recovery_completion,
            Self::decide_speculation,
            Self::decide_voters,
            Self::decide_handover,
            Self::decide_spare_departure,
            Self::decide_redundancy,
            Self::decide_admission,
            Self::decide_startup,
            Self::decide_request,
            Self::decide_spare_request,
            Self::decide_node_shortage,
            Self::decide_slow_node,
            Self::decide_slow_transfer,
            Self::decide_epoch,
            Self::decide_postponement,
        ];
        // A worker without its files reports false errors, and can have computed a wrong epoch.
        let count = if self.is_confirming_lost_mount(view.state) { 0 } else { decisions.len() };
        let entry = urgent_decisions
            .iter()
            .chain(&decisions[..count])
            .find_map(|decide| decide(self, view))?;
        Some(self.avoid_spares_without_port(view.state, entry))
    }

    fn decide_fence(&mut self, view: View) -> Option<Entry> {
        let entry = self.detector.decide_fence(view, &self.reports)?;
        (!self.can_publish_without_suspects(view.state)).then_some(entry)
    }

    fn decide_fatal_error(&mut self, view: View) -> Option<Entry> {
        let assigned = view.state.members.values().filter(|member| member.role != Role::Spare);
        let mut reports = assigned.filter_map(|member| self.get_report(member.peer.incarnation));
        reports.find_map(|report| report.fatal.clone()).map(Entry::End)
    }

    /// Turns an operator's request, which any member can relay, into an entry.
    fn decide_request(&mut self, View { state, .. }: View) -> Option<Entry> {
        let is_drainable = |incarnation: &&Incarnation| {
            state.members.get(incarnation).is_some_and(|member| !member.is_draining)
        };
        self.reports.values().find_map(|ReceivedReport { report, .. }| {
            let drain = report.drain_requests.iter().find(is_drainable).copied().map(Entry::Drain);
            drain.or((report.stop_requested && !state.stop_requested).then_some(Entry::RequestStop))
        })
    }
}
