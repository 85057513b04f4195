//! Derives the phases of a recovery from the event log.

use respare_driver::{Event, EventRecord};
use serde::{Deserialize, Serialize};

use crate::fault::{Fault, FaultKind};

/// The repair of one failure. Unless stated otherwise, times are seconds since the failure.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    pub kind: FaultKind,
    pub has_aborted_epoch: bool,
    pub leader_elected: Option<f64>,
    pub redundancy_restored: Option<f64>,
    /// `None` if no worker was lost.
    pub rollback: Option<Rollback>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollback {
    /// The first `recovery_started`.
    pub started: f64,
    /// The last `rank_started`.
    pub ranks_started: f64,
    /// The last `rebuild_completed`.
    pub rebuild_completed: f64,
    /// Every rank computes again.
    pub completed: f64,
    /// The duration of the rebuild, which overlaps process start and program initialization.
    pub rebuild_seconds: f64,
    /// The time that the job had computed past the restored step when it failed.
    pub recomputation_seconds: f64,
}

/// Returns the repairs of those `faults` whose repair ended before the job did.
pub fn analyze_faults(faults: &[Fault], events: &[EventRecord]) -> Vec<Recovery> {
    let end_times = faults.iter().skip(1).map(|fault| fault.time).chain([f64::INFINITY]);
    let windows = faults.iter().zip(end_times);
    windows.filter_map(|(fault, end_time)| analyze_fault(fault, end_time, events)).collect()
}

/// Returns the repair of `fault` from the events before `end_time`, or `None` if the job finished
/// before the repair did.
fn analyze_fault(fault: &Fault, end_time: f64, events: &[EventRecord]) -> Option<Recovery> {
    let window: Vec<_> =
        events.iter().filter(|record| (fault.time..end_time).contains(&record.time)).collect();
    let list_times = |predicate: fn(&Event) -> bool| {
        window
            .iter()
            .filter(move |record| predicate(&record.event))
            .map(|record| record.time - fault.time)
    };
    let started = list_times(|event| matches!(event, Event::RecoveryStarted { .. })).next();
    let mut rollback = None;
    if let Some(started) = started {
        let (time, epoch, rebuild_seconds) =
            window.iter().rev().find_map(|record| match record.event {
                Event::RecoveryCompleted { epoch, rebuild_seconds, .. } => {
                    Some((record.time, epoch, rebuild_seconds))
                }
                _ => None,
            })?;
        let completed = time - fault.time;
        let find_last_time = |predicate| {
            list_times(predicate).filter(|time| *time <= completed).fold(started, f64::max)
        };
        // When the job last computed at the restored step.
        let cut_times = events.iter().filter_map(|record| match record.event {
            Event::JobStarted => Some(record.time),
            Event::RecoveryCompleted { .. } if record.time < fault.time => Some(record.time),
            Event::EpochSaved { epoch: saved, save_seconds, .. } if Some(saved) == epoch => {
                Some(record.time - save_seconds)
            }
            _ => None,
        });
        rollback = Some(Rollback {
            started,
            ranks_started: find_last_time(|event| matches!(event, Event::RankStarted { .. })),
            rebuild_completed: find_last_time(|event| {
                matches!(event, Event::RebuildCompleted { .. })
            }),
            completed,
            rebuild_seconds,
            recomputation_seconds: fault.time - cut_times.reduce(f64::max)?,
        });
    }
    list_times(|event| matches!(event, Event::NodeFenced { .. })).nth(fault.targets.len() - 1)?;
    let redundancy_restored =
        list_times(|event| matches!(event, Event::RedundancyRestored { .. })).next_back();
    (fault.stripe.is_none() || redundancy_restored.is_some()).then(|| Recovery {
        kind: fault.kind,
        has_aborted_epoch: list_times(|event| matches!(event, Event::EpochAborted { .. }))
            .next()
            .is_some(),
        leader_elected: list_times(|event| matches!(event, Event::CoordinatorElected { .. }))
            .next(),
        redundancy_restored,
        rollback,
    })
}

#[cfg(test)]
mod tests {
    use respare_driver::NodeId;

    use super::*;

    const EVENTS: &str = r#"
        {"time": 1, "event": "job_started"}
        {"time": 7, "event": "recovery_completed", "generation": 1, "epoch": 2, "rebuild_seconds": 9}
        {"time": 11, "event": "node_fenced", "node": 3, "reason": ""}
        {"time": 11, "event": "recovery_started", "generation": 2, "epoch": 2}
        {"time": 12, "event": "rank_started", "rank": 3, "node": 9, "pid": 1, "generation": 2}
        {"time": 14, "event": "rebuild_completed", "stripe": 0, "rebuild_seconds": 2.5}
        {"time": 15, "event": "recovery_completed", "generation": 2, "epoch": 2, "rebuild_seconds": 2.5}
        {"time": 16, "event": "redundancy_restored", "stripe": 0}"#;

    #[test]
    fn splits_a_recovery_into_phases_and_rejects_an_unfinished_one() {
        let events = serde_json::Deserializer::from_str(EVENTS).into_iter();
        let events: Vec<EventRecord> = events.map(Result::unwrap).collect();
        let targets = vec![NodeId(3)];
        let fault = Fault { kind: FaultKind::OneWorker, time: 10.0, targets, stripe: Some(0) };
        let recovery = analyze_fault(&fault, f64::INFINITY, &events).unwrap();
        let expected = Rollback {
            started: 1.0,
            ranks_started: 2.0,
            rebuild_completed: 4.0,
            completed: 5.0,
            rebuild_seconds: 2.5,
            recomputation_seconds: 3.0,
        };
        assert_eq!((recovery.rollback, recovery.redundancy_restored), (Some(expected), Some(6.0)));
        assert_eq!(analyze_fault(&fault, 14.5, &events), None);
    }
}
