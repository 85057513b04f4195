//! Chooses the faults of one run from the job's current state.

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::prelude::*;
use respare_driver::{Cluster, Event, NodeId, Signal, poll_until};

use super::{Counts, FAILURE_TIMEOUT, SoakConfig};
use crate::history::FaultKind;
use crate::{Scenario, network};

/// More rank failures without a new saved epoch can legitimately fail the job.
const MAX_RANK_FAULT_COUNT: usize = 2;
const RANK_FAULTS: &str = "ranks killed or stopped";

/// How far the faults of a run go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Severity {
    /// At most m failures count against a stripe at any time.
    WithinTolerance,
    /// Like `WithinTolerance`, and then m + 1 members of a stripe are killed at once.
    CertainLoss,
    /// No limit. The checker decides from the history whether a stop is justified.
    Unlimited,
}

/// A pause or a partition that is in effect.
struct Outage {
    kind: FaultKind,
    /// The affected node, and for a broken link its other end.
    nodes: Vec<NodeId>,
    end: Instant,
}

pub(super) struct Schedule<'a> {
    config: &'a SoakConfig,
    pub random: StdRng,
    pub scenario: Scenario,
    severity: Severity,
    outages: Vec<Outage>,
    killed: Vec<NodeId>,
    counts: Counts,
}

impl<'a> Schedule<'a> {
    pub fn new(config: &'a SoakConfig, mut random: StdRng, scenario: Scenario) -> Self {
        let severity = match random.random_range(0..10) {
            0 => Severity::CertainLoss,
            1 => Severity::Unlimited,
            _ => Severity::WithinTolerance,
        };
        let (outages, killed, counts) = Default::default();
        Self { config, random, scenario, severity, outages, killed, counts }
    }

    pub fn run(mut self) -> Result<Counts> {
        self.scenario.wait_for_event(|event| matches!(event, Event::RoleAssigned { .. }))?;
        if self.random.random_bool(0.8) {
            self.scenario.wait_for_event(|event| matches!(event, Event::EpochSaved { .. }))?;
            self.scenario.record_shared_memory();
        }
        let fault_count = self.random.random_range(1..=10);
        // In some runs the last faults race with the job's end.
        let races_with_end = self.severity != Severity::CertainLoss && self.random.random_bool(0.3);
        for index in 0..fault_count {
            if races_with_end && index == fault_count / 2 {
                self.scenario.remove_step_delay()?;
            }
            self.wait_for_trigger()?;
            self.inject_fault_if_running()?;
        }
        let is_lost = self.severity == Severity::CertainLoss && self.kill_beyond_tolerance()?;
        if self.severity != Severity::Unlimited
            && !self.config.has_partitions
            && self.random.random_bool(0.2)
        {
            // These nodes never return, so `respare run` has to end them.
            self.outages.clear();
        }
        self.end_outages()?;

        self.scenario.remove_step_delay()?;
        // Another program than the workload can have finished before the loss.
        let must_stop = is_lost && self.config.setup.reference.is_workload;
        let result = self.scenario.wait_for_exit(if must_stop { &[3] } else { &[0, 3] })?;
        let ending = match (result.status.success(), self.severity) {
            (true, _) => "runs that succeeded",
            (false, Severity::WithinTolerance) => "runs that stopped after an unplanned overlap",
            (false, _) => "runs that stopped after a planned loss",
        };
        let count_events = |predicate: fn(&Event) -> bool| result.count_events(predicate);
        self.counts.extend([
            (ending, 1),
            ("epochs saved", count_events(|it| matches!(it, Event::EpochSaved { .. }))),
            ("epochs aborted", count_events(|it| matches!(it, Event::EpochAborted { .. }))),
            ("nodes fenced", count_events(|it| matches!(it, Event::NodeFenced { .. }))),
            ("shards lost", count_events(|it| matches!(it, Event::ShardLost { .. }))),
            ("elections", count_events(|it| matches!(it, Event::CoordinatorElected { .. }))),
            ("recoveries started", count_events(|it| matches!(it, Event::RecoveryStarted { .. }))),
            (
                "recoveries completed",
                count_events(|it| matches!(it, Event::RecoveryCompleted { .. })),
            ),
        ]);
        Ok(self.counts)
    }

    pub fn into_parts(self) -> (Scenario, Counts) {
        (self.scenario, self.counts)
    }

    /// Waits until every pause and partition has ended.
    pub fn end_outages(&mut self) -> Result<()> {
        while !self.outages.is_empty() {
            self.wait_for_trigger()?;
        }
        Ok(())
    }

    /// Waits for a random time or for a few more events, and ends the outages that are due.
    pub fn wait_for_trigger(&mut self) -> Result<()> {
        let (timeout, event_count) = match self.random.random_range(0..4) {
            0 => (Duration::from_micros(self.random.random_range(0..20_000)), usize::MAX / 2),
            1 => (Duration::from_millis(self.random.random_range(0..1500)), usize::MAX / 2),
            _ => (2 * FAILURE_TIMEOUT, self.random.random_range(1..12)),
        };
        let target_count = self.scenario.count_events(|_| true)? + event_count;
        poll_until(timeout, || {
            while let Some(index) = self.outages.iter().position(|it| it.end <= Instant::now()) {
                let outage = self.outages.swap_remove(index);
                // The node can have been killed since, or the job can have ended.
                let _ = self.end_outage(outage);
            }
            let is_due = self.scenario.count_events(|_| true)? >= target_count;
            Ok((is_due || self.scenario.has_exited()?).then_some(()))
        })?;
        Ok(())
    }

    /// Returns whether another failure of `node` keeps every stripe within its tolerance.
    fn is_fault_allowed(&mut self, cluster: &Cluster, node: NodeId) -> Result<bool> {
        let (ledger, layout) = (self.scenario.read_ledger()?, self.scenario.layout);
        // A spare can be assigned to any stripe before its failure is detected.
        let spares =
            cluster.list_nodes(|node| node.get_failure_stripe().is_none() && node.role.is_some());
        let impaired_spare_count =
            spares.iter().filter(|spare| ledger.is_impaired(**spare)).count();
        let mut stripes = match cluster.nodes[&node].get_failure_stripe() {
            Some(stripe) => stripe..stripe + 1,
            None => 0..layout.get_stripe_count(),
        };
        let has_room = |stripe| {
            ledger.count_failures(stripe) + impaired_spare_count < layout.parity_count as usize
        };
        Ok(self.severity == Severity::Unlimited || stripes.all(has_room))
    }

    /// Returns the nodes that have a role and no fault, in random order.
    fn list_healthy_nodes(&mut self, cluster: &Cluster) -> Vec<NodeId> {
        let mut nodes = cluster.list_nodes(|node| node.pid.is_some() && node.role.is_some());
        let mut faulty = self.killed.clone();
        faulty.extend(self.outages.iter().flat_map(|outage| &outage.nodes));
        nodes.retain(|node| !faulty.contains(node));
        nodes.shuffle(&mut self.random);
        nodes
    }

    /// Without `respare run`, one agent has to remain to report the job's end.
    fn lacks_reporter(&self, survivor_count: usize) -> bool {
        self.config.has_partitions && survivor_count == 0
    }

    pub fn inject_fault_if_running(&mut self) -> Result<()> {
        if self.scenario.has_exited()? {
            return Ok(());
        }
        let cluster = self.scenario.read_cluster()?;
        let mut nodes = self.list_healthy_nodes(&cluster);
        if self.random.random_bool(0.25) {
            nodes.sort_by_key(|node| Some(*node) != cluster.leader);
        } else if (self.config.setup.reference.is_mpi_workload || self.config.has_endings)
            && self.random.random_bool(0.6)
        {
            // Only the fault of a worker causes a restore.
            nodes.sort_by_key(|node| cluster.nodes[node].ranks.is_empty());
        }
        let kind_index =
            self.random.random_range(0..if self.config.has_partitions { 24 } else { 12 });
        if self.lacks_reporter(nodes.len().saturating_sub(1)) {
            return Ok(());
        }
        for node in nodes {
            if self.is_fault_allowed(&cluster, node)? {
                let can_drain = self.config.has_drains && !cluster.list_spares().is_empty();
                if can_drain && self.random.random_bool(0.4) {
                    self.scenario.start_drain(node)?;
                    *self.counts.entry("drains requested").or_default() += 1;
                } else {
                    self.inject_node_fault(&cluster, node, kind_index);
                }
                break;
            }
        }
        Ok(())
    }

    /// An injection fails if its process has just ended; that fault is not counted.
    fn inject_node_fault(&mut self, cluster: &Cluster, node: NodeId, kind_index: u32) {
        let rank_fault_count = self.counts.get(RANK_FAULTS).copied().unwrap_or(0);
        let rank = cluster.nodes[&node].ranks.choose(&mut self.random);
        let (name, result) = match (kind_index, rank) {
            (0..3, Some(rank)) if rank_fault_count < MAX_RANK_FAULT_COUNT => {
                let signal = if kind_index == 0 { Signal::STOP } else { Signal::KILL };
                (RANK_FAULTS, self.scenario.signal_rank(*rank, signal))
            }
            (3..6, _) => {
                self.add_outage(FaultKind::Pause, vec![node]);
                ("nodes paused", self.scenario.pause_nodes(&[node]))
            }
            (6, _) => {
                let offset = self.random.random_range(0..100_000);
                ("nodes with flipped bits", self.scenario.flip_bits(node, offset).map(drop))
            }
            (12.., _) => ("partitions", self.inject_partition(cluster, node)),
            _ => {
                self.killed.push(node);
                ("nodes killed", self.scenario.kill_nodes(&[node]))
            }
        };
        *self.counts.entry(name).or_default() += usize::from(result.is_ok());
    }

    fn add_outage(&mut self, kind: FaultKind, nodes: Vec<NodeId>) {
        let duration = FAILURE_TIMEOUT.mul_f64(self.random.random_range(0.0..2.0f64).powi(2));
        self.outages.push(Outage { kind, nodes, end: Instant::now() + duration });
    }

    /// Drops the packets to `node`, from it, or both; all of them, or those of one other node.
    fn inject_partition(&mut self, cluster: &Cluster, node: NodeId) -> Result<()> {
        let other = self.list_healthy_nodes(cluster).into_iter().find(|other| *other != node);
        let other = other.filter(|_| self.random.random_bool(0.4));
        let nodes = [&[node], other.as_slice()].concat();
        let host = other.and_then(|other| cluster.nodes[&other].address).map(|it| it.ip());
        let pid = self.scenario.get_agent_pid(node)?;
        self.scenario.record_fault(FaultKind::Partition, &nodes);
        self.add_outage(FaultKind::Partition, nodes);
        let rules = [("input", "iif", "saddr"), ("output", "oif", "daddr")];
        let directions = [0..1, 1..2, 0..2].choose(&mut self.random).cloned().unwrap_or_default();
        rules[directions].iter().try_for_each(|(hook, interface, field)| {
            let filter = host.map_or(String::new(), |host| format!("ip {field} {host}"));
            network::add_rule(pid, hook, &format!("{interface} eth0 {filter} drop"))
        })
    }

    fn end_outage(&mut self, Outage { kind, nodes, .. }: Outage) -> Result<()> {
        if kind == FaultKind::Pause {
            return self.scenario.resume_nodes(&nodes);
        }
        let result = self.scenario.get_agent_pid(nodes[0]).and_then(network::remove_rules);
        self.scenario.record_fault(FaultKind::Resume, &nodes);
        result
    }

    /// Kills m + 1 members of a random stripe, or all that it has left. Returns whether it did.
    fn kill_beyond_tolerance(&mut self) -> Result<bool> {
        let layout = self.scenario.layout;
        let stripe = self.random.random_range(0..layout.get_stripe_count());
        let mut members = self.scenario.read_cluster()?.list_members(stripe);
        members.retain(|node| !self.killed.contains(node));
        members.shuffle(&mut self.random);
        members.truncate(layout.parity_count as usize + 1);
        let cluster = self.scenario.read_cluster()?;
        let mut survivors = self.list_healthy_nodes(&cluster);
        survivors.retain(|node| !members.contains(node));
        if self.lacks_reporter(survivors.len()) {
            return Ok(false);
        }
        let is_killed = self.scenario.kill_nodes(&members).is_ok();
        *self.counts.entry("nodes killed").or_default() += members.len();
        Ok(is_killed && members.len() > layout.parity_count as usize)
    }
}
