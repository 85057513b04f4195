//! Divides a job's wall time among its activities. Times are seconds since the first event.

use std::collections::{BTreeMap, BTreeSet};

use respare_types::event::{Event, EventRecord, JobStatus, Role};
use respare_types::{NodeId, Step};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Startup,
    Computing,
    /// Computing whose result a rollback discarded, and the time to detect the failure.
    LostWork,
    Recovery,
    Finishing,
}

#[derive(Clone, Copy, Debug)]
pub struct Span<T> {
    pub start: f64,
    pub end: f64,
    pub value: T,
}

#[derive(Clone, Copy, Debug)]
pub struct SavedEpoch {
    pub step: Step,
    pub stall_seconds: f64,
    pub cost_seconds: f64,
}

#[derive(Default)]
pub struct Timeline {
    pub start_unix_seconds: f64,
    pub duration: f64,
    /// The job's identifier. The logs of version 0.1 have none.
    pub job_name: Option<String>,
    pub slurm_jobs: BTreeSet<u32>,
    /// The sum of the times for which each node was in the job.
    pub node_seconds: f64,
    pub worker_count: usize,
    pub command: Vec<String>,
    /// The names, or else the addresses, of the hosts of lost nodes.
    pub failed_hosts: BTreeSet<String>,
    /// Each stripe that lacks its full protection at the last event, with the reason.
    pub reduced_stripes: BTreeMap<u32, String>,
    pub outcome: Option<(JobStatus, String)>,
    /// Why agents stopped on their own, except those without which the job has continued.
    pub stopped_agents: BTreeMap<NodeId, String>,
    /// Contiguous, from 0 to `duration`.
    pub activities: Vec<Span<Activity>>,
    /// From the first copy to the commit.
    pub epochs: Vec<Span<SavedEpoch>>,
    /// The periods in which a stripe lacked its full redundancy.
    pub degraded_stripes: Vec<Span<u32>>,
    /// The times of lost nodes, ranks and shards.
    pub failures: Vec<(f64, String)>,
    /// Everything but routine events.
    pub incidents: Vec<(f64, String)>,
}

fn list_hosts(records: &[EventRecord]) -> BTreeMap<NodeId, String> {
    let mut hosts = BTreeMap::new();
    for record in records {
        match &record.event {
            Event::NodeStarted { node, address, .. } => {
                _ = hosts.entry(*node).or_insert(address.ip().to_string())
            }
            Event::HostIdentified { node, host } => _ = hosts.insert(*node, host.clone()),
            _ => {}
        }
    }
    hosts
}

/// A node counts from its first event until it is fenced, and again once it has rejoined.
fn sum_node_seconds(records: &[EventRecord]) -> f64 {
    let (mut nodes, mut node_seconds) = (BTreeSet::new(), 0.0);
    for pair in records.windows(2) {
        match pair[0].event {
            Event::NodeStarted { node, .. } | Event::RoleAssigned { node, .. } => {
                _ = nodes.insert(node)
            }
            Event::NodeFenced { node, .. } => _ = nodes.remove(&node),
            Event::JobFinished { .. } => nodes.clear(),
            _ => {}
        }
        node_seconds += nodes.len() as f64 * (pair[1].time - pair[0].time);
    }
    node_seconds
}

fn count_workers(records: &[EventRecord]) -> usize {
    let first_ranks = records.iter().filter_map(|record| match &record.event {
        Event::RoleAssigned { ranks, .. } => ranks.first(),
        _ => None,
    });
    BTreeSet::from_iter(first_ranks).len()
}

impl Timeline {
    /// `records` is sorted by time and not empty.
    pub fn from_records(records: &[EventRecord]) -> Self {
        let start_unix_seconds = records[0].time;
        let duration = records[records.len() - 1].time - start_unix_seconds;
        let mut timeline = Self {
            start_unix_seconds,
            duration,
            node_seconds: sum_node_seconds(records),
            worker_count: count_workers(records),
            ..Self::default()
        };
        timeline.begin_activity(Activity::Startup, 0.0);
        let hosts = list_hosts(records);
        let mut node_stripes = BTreeMap::new();
        let mut fenced_nodes = BTreeSet::new();
        let mut degraded_since = BTreeMap::new();
        let mut has_started = false;
        for EventRecord { event, time, .. } in records {
            let time = time - start_unix_seconds;
            let description = crate::events::describe_event(event, &hosts);
            if let Event::NodeFenced { node, reason } = event
                && let Some(host) = hosts.get(node)
            {
                timeline.failed_hosts.extend((reason != "drained").then(|| host.clone()));
            }
            let mut failed_stripe = None;
            match *event {
                Event::JobIdentified { ref job, ref command, slurm_job } => {
                    timeline.slurm_jobs.extend(slurm_job);
                    if timeline.job_name.replace(job.clone()).is_none() {
                        timeline.command.clone_from(command);
                    }
                }
                Event::ProtectionReduced { stripe, ref reason } => {
                    _ = timeline.reduced_stripes.insert(stripe, reason.clone())
                }
                // The coordinator reports a reduction again if it outlasts the new member.
                Event::RoleAssigned {
                    node,
                    role: Role::Worker | Role::Parity,
                    stripe: Some(stripe),
                    ..
                } => {
                    fenced_nodes.remove(&node);
                    timeline.reduced_stripes.remove(&stripe);
                }
                Event::NodeFenced { node, .. } => _ = fenced_nodes.insert(node),
                Event::RoleAssigned { node, .. } => _ = fenced_nodes.remove(&node),
                Event::AgentStopped { node, ref message, .. } => {
                    _ = timeline.stopped_agents.insert(node, message.clone())
                }
                _ => {}
            }
            match *event {
                Event::RoleAssigned { node, stripe, .. } => _ = node_stripes.insert(node, stripe),
                Event::JobStarted | Event::RecoveryCompleted { .. } => {
                    timeline.begin_activity(Activity::Computing, time)
                }
                Event::EpochSaved { step, stall_seconds, save_seconds, cost_seconds, .. } => {
                    let value = SavedEpoch { step, stall_seconds, cost_seconds };
                    timeline.epochs.push(Span {
                        start: (time - save_seconds).max(0.0),
                        end: time,
                        value,
                    });
                    continue;
                }
                Event::RecoveryStarted { .. } => timeline.begin_recovery(time),
                Event::RanksFinished => timeline.begin_activity(Activity::Finishing, time),
                Event::NodeFenced { node, ref reason } if reason != "drained" => {
                    failed_stripe = Some(node_stripes.get(&node).copied().flatten())
                }
                Event::ShardLost { stripe, .. } => failed_stripe = Some(Some(stripe)),
                Event::RankLost { .. } => failed_stripe = Some(None),
                Event::RedundancyRestored { stripe } => {
                    let span = degraded_since.remove(&stripe).map(|start| Span {
                        start,
                        end: time,
                        value: stripe,
                    });
                    timeline.degraded_stripes.extend(span);
                }
                Event::JobFinished { status, ref message } => {
                    _ = timeline.outcome.get_or_insert((status, message.clone()))
                }
                _ => {}
            }
            if let Some(stripe) = failed_stripe {
                stripe
                    .into_iter()
                    .for_each(|stripe| _ = degraded_since.entry(stripe).or_insert(time));
                timeline.failures.extend(description.clone().map(|text| (time, text)));
            }
            has_started |= crate::events::follows_initial_roles(event);
            timeline.incidents.extend(description.filter(|_| has_started).map(|text| (time, text)));
        }
        timeline.stopped_agents.retain(|node, _| !fenced_nodes.contains(node));
        for &stripe in degraded_since.keys() {
            timeline
                .reduced_stripes
                .entry(stripe)
                .or_insert_with(|| "a lost shard was not rebuilt".to_owned());
        }
        let still_degraded =
            degraded_since.into_iter().map(|(value, start)| Span { start, end: duration, value });
        timeline.degraded_stripes.extend(still_degraded);
        timeline
    }

    fn begin_activity(&mut self, activity: Activity, time: f64) {
        if let Some(last) = self.activities.last_mut() {
            last.end = time;
        }
        self.activities.push(Span { start: time, end: self.duration, value: activity });
    }

    /// What was computed since the cut of the saved epoch is lost.
    fn begin_recovery(&mut self, time: f64) {
        let last = self.activities[self.activities.len() - 1];
        if last.value == Activity::Computing {
            let cut_time = self.epochs.last().map_or(0.0, |epoch| epoch.start);
            self.begin_activity(Activity::LostWork, cut_time.max(last.start));
        }
        if last.value != Activity::Recovery {
            self.begin_activity(Activity::Recovery, time);
        }
    }

    pub fn sum_activity(&self, activity: Activity) -> f64 {
        let spans = self.activities.iter().filter(|span| span.value == activity);
        spans.fold(0.0, |sum, span| sum + span.end - span.start)
    }

    pub fn sum_useful_seconds(&self) -> f64 {
        self.sum_activity(Activity::Computing) - self.sum_checkpoint_cost()
    }

    /// Returns the runtime's estimate of the computing time that checkpoints took.
    pub fn sum_checkpoint_cost(&self) -> f64 {
        let cost = self.epochs.iter().fold(0.0, |sum, epoch| sum + epoch.value.cost_seconds);
        cost.min(self.sum_activity(Activity::Computing))
    }
}
