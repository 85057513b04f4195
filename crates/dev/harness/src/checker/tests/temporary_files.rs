//! Legal and illegal histories of the MPI workload's temporary file.

use super::*;

const TEMPORARY: &str = "incomplete-1";
const TARGET: &str = "latest-1";

type Version<'a> = (&'a str, &'a str);

const STEP_0: &str = "step 0 rank 1 a\n";
const STEP_5: &str = "step 5 rank 1 b\n";
const STEP_10: &str = "step 10 rank 1 c\n";
const STEP_20: &str = "step 20 rank 1 d\n";
const LAST_LINE: &str = "digest e of rank 1\n";
const FOREIGN_LINE: &str = "step 10 rank 0 f\n";

/// Returns the output's violations for the `observed` versions. Rank 0 writes no files. `left` are
/// the files after a job that has stopped, and `None` stands for the correct files after a success.
fn list_violations(observed: &[Version], left: Option<&[Version]>) -> Vec<Violation> {
    let (history, reference) = create_history(observed, left);
    list_output_violations(&history, &reference)
}

fn create_history(observed: &[Version], left: Option<&[Version]>) -> (History, Reference) {
    let log = [STEP_0, STEP_5, STEP_10, STEP_20, LAST_LINE].concat();
    let stdout = [FOREIGN_LINE, &log].concat();
    let files = [
        (STDOUT_NAME, &*stdout),
        ("stdout/rank-0.log", FOREIGN_LINE),
        ("stdout/rank-1.log", &log),
        (TARGET, STEP_20),
    ];
    let reference = Reference {
        files: files.map(|(path, content)| (path.into(), content.into())).into(),
        is_mpi_workload: true,
        ..create_reference()
    };
    let create_samples = |versions: &[Version]| {
        versions.iter().map(|(path, content)| Sample::new(0.0, path, content.as_bytes())).collect()
    };
    let history = History {
        samples: create_samples(observed),
        final_samples: create_samples(left.unwrap_or(&files)),
        exit_status: Some(if left.is_some() { 3 } else { 0 }),
        ..History::default()
    };
    (history, reference)
}

fn list_output_violations(history: &History, reference: &Reference) -> Vec<Violation> {
    let mut violations = Violations::default();
    output::check_output(history, reference, &mut violations);
    violations.0
}

#[track_caller]
fn assert_accepted(observed: &[Version], left: Option<&[Version]>) {
    assert_promises(&[], &list_violations(observed, left));
}

#[track_caller]
fn assert_rejected(observed: &[Version], left: Option<&[Version]>) {
    assert_promises(&[Promise::Publication], &list_violations(observed, left));
}

#[test]
fn accepts_the_next_version_before_its_rename() {
    for content in ["", STEP_10] {
        assert_accepted(&[(TARGET, STEP_0), (TEMPORARY, content), (TARGET, STEP_10)], None);
        let left = [(TEMPORARY, content), (TARGET, STEP_0)];
        assert_accepted(&left, Some(&left));
    }
    assert_accepted(&[(TEMPORARY, ""), (TEMPORARY, STEP_0)], Some(&[(TEMPORARY, STEP_0)]));
}

#[test]
fn accepts_versions_that_the_sampler_has_missed() {
    assert_accepted(&[(TARGET, STEP_0), (TEMPORARY, STEP_20), (TARGET, STEP_10)], None);
    assert_accepted(&[(TEMPORARY, STEP_0), (TEMPORARY, "")], None);
}

#[test]
fn accepts_a_renamed_version_if_a_later_one_is_left() {
    assert_accepted(&[(TEMPORARY, STEP_0)], Some(&[(TEMPORARY, STEP_20), (TARGET, STEP_10)]));
}

#[test]
fn rejects_a_stale_version() {
    for content in [STEP_0, STEP_10] {
        assert_rejected(&[(TARGET, STEP_10), (TEMPORARY, content)], None);
        assert_rejected(&[], Some(&[(TEMPORARY, content), (TARGET, STEP_10)]));
    }
}

#[test]
fn rejects_an_empty_file_after_the_last_rename() {
    assert_rejected(&[(TARGET, STEP_20), (TEMPORARY, "")], None);
    assert_rejected(&[], Some(&[(TEMPORARY, ""), (TARGET, STEP_20)]));
}

#[test]
fn rejects_a_retracted_version() {
    assert_rejected(&[(TEMPORARY, STEP_20), (TEMPORARY, STEP_10)], None);
    assert_rejected(&[(TEMPORARY, STEP_10)], Some(&[(TEMPORARY, ""), (TARGET, STEP_0)]));
}

#[test]
fn rejects_a_version_that_overtakes_the_previous_rename() {
    assert_rejected(&[(TEMPORARY, STEP_20), (TARGET, STEP_0)], None);
    assert_rejected(&[], Some(&[(TEMPORARY, STEP_20), (TARGET, STEP_0)]));
    assert_rejected(&[], Some(&[(TEMPORARY, STEP_10)]));
}

#[test]
fn rejects_a_removal_without_a_rename() {
    for content in ["", STEP_10] {
        assert_rejected(&[(TARGET, STEP_0), (TEMPORARY, content)], Some(&[(TARGET, STEP_0)]));
    }
}

#[test]
fn rejects_foreign_and_corrupt_content() {
    for content in [FOREIGN_LINE, STEP_5, LAST_LINE, "step 10 rank 1 x\n", "step 10 ra", "\0\0"] {
        assert_rejected(&[(TARGET, STEP_0), (TEMPORARY, content)], None);
    }
}

#[test]
fn rejects_the_file_of_a_rank_that_writes_none() {
    for path in ["incomplete-0", "incomplete-2"] {
        assert_rejected(&[], Some(&[(path, "")]));
    }
}

#[test]
fn rejects_a_file_that_is_left_after_a_success() {
    for content in ["", STEP_20] {
        let (mut history, reference) = create_history(&[], None);
        history.final_samples.push(Sample::new(0.0, TEMPORARY, content.as_bytes()));
        assert_promises(&[Promise::Publication], &list_output_violations(&history, &reference));
    }
}
