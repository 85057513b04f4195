//! P2 and P3: whether the injected failures justify, or require, a stop.

use std::collections::{BTreeMap, BTreeSet};

use respare_driver::{Cluster, Event, EventRecord, NodeId};

use super::{EVENT_DELAY_SECONDS, Entry, Promise, Violations, merge_timeline};
use crate::history::{Fault, FaultKind, History};

/// Counts the failures of each stripe. A failure counts from its injection until the
/// `redundancy_restored` that follows its detection.
#[derive(Default)]
pub struct FailureLedger {
    cluster: Cluster,
    /// The faults that the job has not yet reacted to.
    impaired: BTreeSet<(NodeId, FaultKind)>,
    /// All nodes that ever had a fault. A pause can lead to fencing after its end.
    faulted: BTreeSet<NodeId>,
    /// The nodes whose corruption precedes the latest saved epoch.
    old_corruptions: BTreeSet<NodeId>,
    /// By stripe, the nodes that were fenced or lost their shard.
    lost: BTreeMap<u32, BTreeSet<NodeId>>,
}

impl FailureLedger {
    /// Returns the state after `faults` and `events`.
    pub fn from_records(faults: &[Fault], events: &[EventRecord]) -> Self {
        let mut ledger = Self::default();
        merge_timeline(faults, events).into_iter().for_each(|entry| ledger.apply_entry(entry));
        ledger
    }

    pub fn is_impaired(&self, node: NodeId) -> bool {
        self.list_impaired_nodes().any(|other| other == node)
    }

    /// Returns the number of failures, false suspicions included.
    pub fn count_failures(&self, stripe: u32) -> usize {
        self.list_failed_nodes(stripe).len()
    }

    fn list_failed_nodes(&self, stripe: u32) -> BTreeSet<NodeId> {
        let mut nodes = self.lost.get(&stripe).cloned().unwrap_or_default();
        nodes.extend(
            self.list_impaired_nodes().filter(|node| self.get_stripe(*node) == Some(stripe)),
        );
        nodes
    }

    fn list_impaired_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.impaired.iter().map(|(node, _)| *node)
    }

    fn end_faults(&mut self, node: NodeId, kinds: &[FaultKind]) {
        self.impaired.retain(|(other, kind)| *other != node || !kinds.contains(kind));
    }

    fn get_stripe(&self, node: NodeId) -> Option<u32> {
        self.cluster.nodes.get(&node)?.get_failure_stripe()
    }

    /// A false suspicion does not justify a stop, so only injected failures count here.
    fn get_max_failure_count(&self) -> usize {
        let impaired_stripes = self.list_impaired_nodes().filter_map(|node| self.get_stripe(node));
        let stripes = impaired_stripes.chain(self.lost.keys().copied());
        stripes
            .map(|stripe| self.list_failed_nodes(stripe).intersection(&self.faulted).count())
            .max()
            .unwrap_or(0)
    }

    /// Returns whether the nodes without a fault are too few for the ranks.
    fn lacks_workers(&self) -> bool {
        let nodes = self.cluster.nodes.iter();
        let unfailed = nodes.filter(|(id, node)| node.role.is_some() || !self.faulted.contains(id));
        unfailed.filter(|&(&id, _)| !self.is_impaired(id)).count()
            < self.cluster.list_nodes(|node| !node.ranks.is_empty()).len()
    }

    fn apply_entry(&mut self, entry: Entry<'_>) {
        match entry {
            Entry::Fault(fault) => {
                fault.nodes.iter().for_each(|node| self.apply_fault(fault, *node))
            }
            Entry::Event(record) => self.apply_event(&record.event),
        }
    }

    fn apply_fault(&mut self, fault: &Fault, node: NodeId) {
        self.faulted.insert(node);
        self.old_corruptions.remove(&node);
        match fault.kind {
            FaultKind::Resume => self.end_faults(node, &[FaultKind::Pause, FaultKind::Partition]),
            kind => _ = self.impaired.insert((node, kind)),
        }
    }

    fn apply_event(&mut self, event: &Event) {
        match *event {
            Event::NodeFenced { node, .. } | Event::ShardLost { node, .. } => {
                if let Some(stripe) = self.get_stripe(node) {
                    self.lost.entry(stripe).or_default().insert(node);
                }
                match event {
                    Event::NodeFenced { .. } => self.impaired.retain(|(other, _)| *other != node),
                    _ => self.end_faults(node, &[FaultKind::Corruption, FaultKind::RankFailure]),
                }
            }
            // A lost rank costs a shard only in blocking mode, and `shard_lost` then comes first.
            Event::RecoveryCompleted { .. } => {
                self.impaired.retain(|(_, kind)| *kind != FaultKind::RankFailure);
            }
            // Every buffer that existed at a corruption is rewritten or unused two epochs later.
            Event::EpochSaved { .. } => {
                for node in std::mem::take(&mut self.old_corruptions) {
                    self.end_faults(node, &[FaultKind::Corruption]);
                }
                let corrupted =
                    self.impaired.iter().filter(|(_, kind)| *kind == FaultKind::Corruption);
                self.old_corruptions.extend(corrupted.map(|(node, _)| *node));
            }
            Event::RedundancyRestored { stripe } => _ = self.lost.remove(&stripe),
            _ => {}
        }
        self.cluster.apply_event(event);
    }

    /// Returns whether `fault` kills more than `parity_count` members of one stripe at once.
    fn is_certain_loss(&self, fault: &Fault, parity_count: usize) -> bool {
        let stripes: Vec<_> =
            fault.nodes.iter().filter_map(|node| self.get_stripe(*node)).collect();
        let count_kills = |stripe| stripes.iter().filter(|other| *other == stripe).count();
        fault.kind == FaultKind::Kill
            && stripes.iter().any(|stripe| count_kills(stripe) > parity_count)
    }
}

pub(super) fn check_failures(
    history: &History,
    timeline: &[Entry<'_>],
    violations: &mut Violations,
) {
    let mut ledger = FailureLedger::default();
    let mut max_failure_count = 0;
    let mut has_lacked_workers = false;
    let mut loss_time = f64::INFINITY;
    let mut epoch_start_time = 0.0;
    for entry in timeline {
        match entry {
            Entry::Fault(fault) if ledger.is_certain_loss(fault, history.parity_count) => {
                loss_time = loss_time.min(fault.time);
            }
            Entry::Event(EventRecord { event: Event::EpochStarted { .. }, time, .. }) => {
                epoch_start_time = *time;
            }
            Entry::Event(EventRecord { event: Event::EpochSaved { epoch, .. }, .. }) => {
                violations.require(
                    epoch_start_time <= loss_time + EVENT_DELAY_SECONDS,
                    Promise::SafeStop,
                    format_args!("epoch {epoch} is saved after a stripe lost too many members"),
                );
            }
            Entry::Event(EventRecord {
                event: Event::RedundancyRestored { stripe: 0 }, ..
            }) => {
                let voters = &ledger.cluster.voters;
                let live_count =
                    voters.iter().filter(|it| ledger.get_stripe(**it) == Some(0)).count();
                violations.require(
                    live_count == 2 * history.parity_count + 1,
                    Promise::IdenticalOutput,
                    format_args!("stripe 0 has full redundancy with {live_count} live voters"),
                );
            }
            _ => {}
        }
        ledger.apply_entry(*entry);
        max_failure_count = max_failure_count.max(ledger.get_max_failure_count());
        has_lacked_workers |= ledger.lacks_workers();
    }
    violations.require(
        history.exit_status != Some(3)
            || max_failure_count > history.parity_count
            || has_lacked_workers,
        Promise::IdenticalOutput,
        format_args!(
            "the job stopped with at most {max_failure_count} failures per stripe and parity {}",
            history.parity_count
        ),
    );
}
