//! Divides a job's wall time among its activities. Times are seconds since the first event.

use std::collections::{BTreeMap, BTreeSet};

use respare_types::event::{Event, EventRecord, JobStatus};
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

impl Timeline {
    /// `records` is sorted by time and not empty.
    pub fn from_records(records: &[EventRecord]) -> Self {
        let start_unix_seconds = records[0].time;
        let duration = records[records.len() - 1].time - start_unix_seconds;
        let mut timeline = Self { start_unix_seconds, duration, ..Self::default() };
        timeline.begin_activity(Activity::Startup, 0.0);
        let mut node_stripes = BTreeMap::new();
        let mut fenced_nodes = BTreeSet::new();
        let mut degraded_since = BTreeMap::new();
        let mut has_started = false;
        for EventRecord { event, time, .. } in records {
            let time = time - start_unix_seconds;
            let description = crate::events::describe_event(event);
            let mut failed_stripe = None;
            match *event {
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

    /// Returns the runtime's estimate of the computing time that checkpoints took.
    pub fn sum_checkpoint_cost(&self) -> f64 {
        let cost = self.epochs.iter().fold(0.0, |sum, epoch| sum + epoch.value.cost_seconds);
        cost.min(self.sum_activity(Activity::Computing))
    }
}
