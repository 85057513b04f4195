//! Damaged copies of a correct history of the MPI workload.

use super::*;
use crate::workload::{ProgressKind, ProgressRecord};

const LOG_NAME: &str = "stdout/rank-1.log";

fn create_progress(time: f64, kind: ProgressKind, generation: u64, step: u64) -> ProgressRecord {
    ProgressRecord { time, kind, rank: 1, generation, step }
}

/// Rank 1 begins step N at time N + 2.4. Epoch 2 cuts it in step 3, where generation 1 resumes.
#[track_caller]
fn assert_image_violations(expected: &[Promise], change: impl FnOnce(&mut History)) {
    let (mut history, reference) = create_image_history();
    change(&mut history);
    assert_promises(expected, &check_history(&history, &reference));
}

fn create_image_history() -> (History, Reference) {
    let mut history = create_correct_history();
    for record in &mut history.events {
        if let Event::EpochSaved { snapshot, .. } = &mut record.event {
            *snapshot = respare_types::ranks::SnapshotKind::Image;
        }
    }
    let create_step = |start_time: f64, generation, step: u64| {
        create_progress(start_time + step as f64, ProgressKind::Step, generation, step)
    };
    history.progress.push(create_progress(2.2, ProgressKind::Start, 0, 0));
    history.progress.extend((0..7).map(|step| create_step(2.4, 0, step)));
    history.progress.extend((4..9).map(|step| create_step(11.4, 1, step)));
    let mut reference =
        Reference { has_step_lines: false, is_mpi_workload: true, ..create_reference() };
    let log = b"step 2 a\nstep 3 b\nstep 8 c\n";
    reference.files.insert(LOG_NAME.into(), log.into());
    history.samples.push(Sample::new(8.0, LOG_NAME, &log[..9]));
    history.final_samples.push(Sample::new(31.0, LOG_NAME, log));
    (history, reference)
}

#[test]
fn accepts_a_resumed_rank() {
    assert_image_violations(&[], |_| {});
}

#[test]
fn rejects_a_second_initialization_a_wrong_value_and_a_crash() {
    for kind in [ProgressKind::Start, ProgressKind::Mismatch] {
        assert_image_violations(&[Promise::Resumption], |history| {
            history.progress.push(create_progress(14.5, kind, 1, 0));
        });
    }
    assert_image_violations(&[Promise::Resumption], |history| {
        let reason = "was terminated by signal 11 (Segmentation fault)";
        set_event(history, 20.0, "rank_lost", json!({"rank": 1, "reason": reason}));
    });
    assert_image_violations(&[Promise::Resumption], |history| {
        set_event(history, 19.0, "epoch_saved", json!({"epoch": 3, "step": 9}));
    });
}

#[test]
fn rejects_a_refused_cut() {
    assert_image_violations(&[Promise::Resumption], |history| {
        let reason = "rank 1 has a thread (id 7) that did not stop within 5s";
        set_event(history, 20.0, "epoch_aborted", json!({"epoch": 4, "reason": reason}));
    });
}

#[test]
fn rejects_a_resumption_before_the_saved_epoch() {
    assert_image_violations(&[Promise::BoundedLoss], |history| {
        history.samples.pop();
        history.progress.insert(8, create_progress(15.3, ProgressKind::Step, 1, 3));
    });
}

#[test]
fn rejects_two_resumptions_of_one_epoch_in_different_steps() {
    assert_image_violations(&[Promise::SavedEpoch], |history| {
        let recovery = json!({"generation": 2, "epoch": 2, "step": 5});
        set_event(history, 17.0, "recovery_started", recovery);
        history.progress.push(create_progress(17.5, ProgressKind::Step, 2, 5));
    });
}

#[test]
fn rejects_two_copies_of_a_rank() {
    assert_image_violations(&[Promise::Fencing], |history| {
        history.progress.push(create_progress(20.0, ProgressKind::Step, 1, 8));
    });
}

#[test]
fn rejects_output_that_runs_ahead() {
    // The epoch's commit follows step 3, but its cut does not.
    assert_image_violations(&[Promise::Publication], |history| {
        history.samples.push(Sample::new(9.0, LOG_NAME, b"step 2 a\nstep 3 b\n"));
    });
    // No rollback follows.
    assert_image_violations(&[Promise::Publication], |history| {
        history.samples.push(Sample::new(25.0, LOG_NAME, b"step 2 a\nstep 3 b\nstep 8 c\n"));
    });
}

#[test]
fn rejects_a_temporary_file_that_is_rolled_back() {
    for (step, expected) in [(3, &[][..]), (4, &[Promise::Publication])] {
        let (mut history, _) = create_image_history();
        let line = format!("step {step} a\n");
        history.samples.push(Sample::new(9.0, "incomplete-1", line.as_bytes()));
        let timeline = merge_timeline(&history.faults, &history.events);
        let mut violations = Violations::default();
        super::super::images::check_images(&history, &timeline, &mut violations);
        violations.0.retain(|violation| violation.description.contains("rolled back"));
        assert_promises(expected, &violations.0);
    }
}
