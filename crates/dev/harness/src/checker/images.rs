//! What process images add to the promises, from the progress that the MPI workload reports.

use std::collections::BTreeMap;

use respare_driver::{Event, EventRecord, Signal};
use respare_types::ranks::SnapshotKind;
use respare_types::{Epoch, Step};

use super::temporary_files::TEMPORARY_PREFIX;
use super::{EVENT_DELAY_SECONDS, Entry, Promise, Violations, merge_timeline, publication};
use crate::history::{FaultKind, History};
use crate::workload::{ProgressKind, ProgressRecord};

/// No injected fault ends a rank with one of these.
const CRASH_SIGNALS: [Signal; 4] = [Signal::SEGV, Signal::BUS, Signal::ILL, Signal::FPE];

/// A rollback.
struct Recovery {
    time: f64,
    /// `None` if the ranks start from the beginning.
    cut: Option<Cut>,
}

/// When the ranks of `generation` were cut for a saved epoch.
#[derive(Clone, Copy)]
struct Cut {
    epoch: Epoch,
    generation: u64,
    earliest_time: f64,
}

pub(super) fn check_images(history: &History, timeline: &[Entry<'_>], violations: &mut Violations) {
    for EventRecord { event, .. } in &history.events {
        match event {
            Event::EpochSaved { epoch, snapshot, .. } => violations.require(
                *snapshot == SnapshotKind::Image,
                Promise::Resumption,
                format_args!("epoch {epoch} holds {snapshot:?}"),
            ),
            Event::RankLost { rank, reason } => violations.require(
                !CRASH_SIGNALS
                    .iter()
                    .any(|signal| reason.contains(&format!("signal {} ", signal.as_raw()))),
                Promise::Resumption,
                format_args!("rank {rank} crashed: {reason}"),
            ),
            // The workload has no obstacle, so a refusal shows that a restore has left one.
            Event::EpochAborted { epoch, reason } => violations.require(
                !matches!(reason.split(' ').collect::<Vec<_>>()[..], ["rank", _, "has", ..]),
                Promise::Resumption,
                format_args!("epoch {epoch} was refused: {reason}"),
            ),
            _ => {}
        }
    }
    violations.require(
        !history.progress.is_empty() || history.exit_status != Some(0),
        Promise::Resumption,
        format_args!("the job succeeded, and no rank reported progress"),
    );

    let recoveries = list_recoveries(timeline);
    let mut last_steps = BTreeMap::new();
    let mut resumed_steps = BTreeMap::new();
    for record in &history.progress {
        let recovery = recoveries.get(&record.generation);
        let cut = recovery.and_then(|recovery| recovery.cut);
        match record.kind {
            ProgressKind::Mismatch => violations.require(
                false,
                Promise::Resumption,
                format_args!("a rank found a wrong value: {record:?}"),
            ),
            ProgressKind::Start => violations.require(
                cut.is_none(),
                Promise::Resumption,
                format_args!("a rank initialized again instead of resuming: {record:?}"),
            ),
            ProgressKind::Step => {
                let last_step = last_steps.insert((record.generation, record.rank), record.step);
                violations.require(
                    last_step.is_none_or(|step| step + 1 == record.step),
                    Promise::Fencing,
                    format_args!("{record:?} follows step {last_step:?}"),
                );
                if let (None, Some(recovery)) = (last_step, recovery) {
                    check_resumption(history, recovery, record, violations);
                }
                if let (None, Some(Cut { epoch, .. })) = (last_step, cut) {
                    let step = *resumed_steps.entry((epoch, record.rank)).or_insert(record.step);
                    violations.require(
                        step == record.step,
                        Promise::SavedEpoch,
                        format_args!("epoch {epoch} resumed before step {step} and {record:?}"),
                    );
                }
            }
        }
    }

    let events = convert_to_program_steps(history);
    let timeline = merge_timeline(&history.faults, &events);
    publication::check_publication_times(history, &timeline, violations);
}

/// Returns the recoveries by generation.
fn list_recoveries(timeline: &[Entry<'_>]) -> BTreeMap<u64, Recovery> {
    let (mut cuts, mut recoveries) = (BTreeMap::new(), BTreeMap::new());
    let mut current_generation = 0;
    // A new or resumed leader stamps earlier decisions late.
    let mut late_stamp_end = 0.0;
    for entry in timeline {
        let EventRecord { time, event, .. } = match entry {
            Entry::Event(record) => record,
            Entry::Fault(fault) => {
                if fault.kind == FaultKind::Resume {
                    late_stamp_end = fault.time + EVENT_DELAY_SECONDS;
                }
                continue;
            }
        };
        match *event {
            Event::CoordinatorElected { .. } => late_stamp_end = time + EVENT_DELAY_SECONDS,
            Event::EpochStarted { epoch } => {
                let earliest_time =
                    if *time > late_stamp_end { time - EVENT_DELAY_SECONDS } else { 0.0 };
                cuts.insert(epoch, Cut { epoch, generation: current_generation, earliest_time });
            }
            Event::RecoveryStarted { generation, epoch, .. } => {
                current_generation = generation.0;
                let get_cut = |epoch| {
                    let unknown_cut = Cut { epoch, generation: 0, earliest_time: 0.0 };
                    cuts.get(&epoch).copied().unwrap_or(unknown_cut)
                };
                recoveries
                    .insert(current_generation, Recovery { time: *time, cut: epoch.map(get_cut) });
            }
            _ => {}
        }
    }
    recoveries
}

/// `first` is the first step that a rank began after `recovery`, so it resumed in the one before.
fn check_resumption(
    history: &History,
    recovery: &Recovery,
    first: &ProgressRecord,
    violations: &mut Violations,
) {
    let lost_step = history.progress.iter().rfind(|record| {
        (record.kind, record.rank) == (ProgressKind::Step, first.rank)
            && recovery.cut.is_some_and(|cut| {
                record.generation == cut.generation && record.time < cut.earliest_time
            })
            && record.step >= first.step
    });
    violations.require(
        lost_step.is_none(),
        Promise::BoundedLoss,
        format_args!("{first:?} repeats {lost_step:?}, which precedes the saved epoch"),
    );
    let rank = first.rank;
    let paths =
        [format!("stdout/rank-{rank}.log"), format!("rank-{rank}.txt"), format!("latest-{rank}")];
    // A rank can resume in the step that has written its temporary file.
    let temporary_path = format!("{TEMPORARY_PREFIX}{rank}");
    let repeated_sample = history.samples.iter().find(|sample| {
        let is_repeated = match sample.path == *temporary_path {
            true => sample.last_step >= Some(first.step),
            false => {
                paths.iter().any(|path| sample.path == *path)
                    && sample.last_step >= Some(first.step.saturating_sub(1))
            }
        };
        is_repeated && sample.time < recovery.time.min(first.time)
    });
    violations.require(
        repeated_sample.is_none(),
        Promise::Publication,
        format_args!("{repeated_sample:?} was published, and then rolled back to {first:?}"),
    );
}

/// Returns the events, in which each epoch's step is the latest that a rank had begun by its commit.
fn convert_to_program_steps(history: &History) -> Vec<EventRecord> {
    let mut progress = history.progress.clone();
    progress.sort_by(|left, right| left.time.total_cmp(&right.time));
    let mut progress = progress.iter().peekable();
    let (mut latest_step, mut saved_step) = (0, None);
    let mut events = history.events.clone();
    for EventRecord { time, event, .. } in &mut events {
        while let Some(record) = progress.next_if(|record| record.time <= *time) {
            latest_step = latest_step.max(record.step);
        }
        match event {
            Event::EpochSaved { step, .. } => *step = *saved_step.insert(Step(latest_step)),
            Event::RecoveryStarted { step, .. } => *step = saved_step,
            _ => {}
        }
    }
    events
}
