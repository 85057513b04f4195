//! Any process can publish the last saved epoch from what its workers stored before the commit.

use std::fs;
use std::sync::Arc;

use respare_publisher::directory::OutputDirectory;
use respare_publisher::last_stdout::LastStdout;
use respare_publisher::liveness::JobLock;
use respare_publisher::name::OutputName;
use respare_publisher::publisher::complete_publication;
use respare_publisher::record::{Batch, Change, ChangeKind, OutputRecord, RankState};
use respare_publisher::stdout_publisher::{
    create_sealed_update, get_log_path, get_prepared_stdout_path, prepare_stdout,
};
use respare_publisher::{
    StdoutChunk, StdoutMerger, StdoutPosition, claim_output_directory, commit_plans,
    complete_last_publication, discard_unsaved_epochs, prepare_plans,
};
use respare_types::{Epoch, Generation, JobId, Rank, Step};

fn claim_directory() -> (tempfile::TempDir, OutputDirectory) {
    let root = tempfile::tempdir().unwrap();
    claim_output_directory(root.path(), JobId(1), false).unwrap();
    let directory = OutputDirectory::new(root.path(), JobId(1));
    (root, directory)
}

/// Returns the record of epoch 1 for a worker whose only rank has printed `text` in step 0.
fn create_record(rank: Rank, text: &str) -> OutputRecord {
    let chunk = StdoutChunk {
        rank,
        offset: 0,
        position: StdoutPosition::Step(Step(0)),
        keeps_lines_whole: true,
        bytes: text.into(),
    };
    let batch = Batch { epoch: Epoch(1), chunks: vec![chunk], ..Batch::default() };
    OutputRecord {
        batches: Vec::from_iter((!text.is_empty()).then(|| Arc::new(batch))),
        ranks: vec![RankState { rank, stdout_length: text.len() as u64, ..RankState::default() }],
        watermark: StdoutPosition::Step(Step(1)),
        ..OutputRecord::default()
    }
}

#[test]
fn stdout_of_dead_workers_is_published_only_if_its_epoch_is_saved() {
    for (saved_epoch, expected) in [(Epoch(0), ""), (Epoch(1), "line\n")] {
        let (_root, directory) = claim_directory();
        let mut last_stdout = LastStdout::default();
        for (worker_index, text) in [(0, ""), (1, "line\n")] {
            let record = create_record(Rank(worker_index), text);
            last_stdout.filter_update(create_sealed_update(worker_index, Epoch(1), &record));
            if let Some(path) =
                get_prepared_stdout_path(&directory, worker_index, Epoch(1), &record)
            {
                prepare_stdout(&directory, &path, Generation(0), &record.ranks, &record.batches)
                    .unwrap();
            }
        }
        commit_plans(&directory, saved_epoch).unwrap();
        complete_publication(&directory).unwrap();
        let mut printed = Vec::new();
        last_stdout.merger = Some(StdoutMerger::new(2, &std::env::temp_dir()));
        last_stdout.print_saved_stdout(&directory, saved_epoch, &mut printed).unwrap();
        assert_eq!(printed, expected.as_bytes());
        let log = fs::read_to_string(get_log_path(&directory, Rank(1))).unwrap_or_default();
        assert_eq!(log, expected);
    }
}

#[test]
fn next_command_logs_the_stdout_of_an_epoch_without_file_changes() {
    for (plan_count, is_rolled_back, expected) in
        [(0, false, "line\n"), (0, true, ""), (1, false, "")]
    {
        let (_root, directory) = claim_directory();
        directory.create_staging_directory(&directory.staging.join("generation-0")).unwrap();
        let mut record = create_record(Rank(0), "line\n");
        // With a `plan_count` of 1, another worker's plan is missing.
        Arc::get_mut(&mut record.batches[0]).unwrap().plan_count = plan_count;
        let path = get_prepared_stdout_path(&directory, 0, Epoch(1), &record).unwrap();
        prepare_stdout(&directory, &path, Generation(0), &record.ranks, &record.batches).unwrap();
        if is_rolled_back {
            discard_unsaved_epochs(&directory, Generation(1), Epoch(0)).unwrap();
        }
        complete_last_publication(&directory.root).unwrap();
        let log = fs::read_to_string(get_log_path(&directory, Rank(0))).unwrap_or_default();
        assert_eq!(log, expected);
        let may_roll_back = discard_unsaved_epochs(&directory, Generation(1), Epoch(0)).is_ok();
        assert_eq!(may_roll_back, expected.is_empty());
    }
}

const LINK_NAMES: [&str; 2] = ["first", "second"];

/// Prepares the plan with which the worker creates its link in epoch 1 of generation 0.
fn prepare_link(directory: &OutputDirectory, worker_index: u32) {
    directory.create_staging_directory(&directory.staging.join("generation-0")).unwrap();
    let name = OutputName::parse(LINK_NAMES[worker_index as usize]).unwrap();
    let kind = ChangeKind::MakeSymbolicLink { target: "target".into() };
    let changes = vec![Change::new(name, kind, Default::default(), None)];
    let batch = Batch { epoch: Epoch(1), changes, plan_count: 2, ..Batch::default() };
    prepare_plans(directory, worker_index, Generation(0), Epoch(1), &[Arc::new(batch)]).unwrap();
}

fn find_links(directory: &OutputDirectory) -> [bool; 2] {
    LINK_NAMES.map(|name| directory.root.join(name).is_symlink())
}

fn run_next_command(directory: &OutputDirectory) -> [bool; 2] {
    complete_last_publication(&directory.root).unwrap();
    find_links(directory)
}

#[test]
fn one_committed_plan_publishes_the_plans_of_all_workers() {
    let (_root, directory) = claim_directory();
    (0..2).for_each(|worker_index| prepare_link(&directory, worker_index));
    complete_publication(&directory).unwrap();
    assert_eq!(find_links(&directory), [false; 2]);
    let plans = directory.staging.join("plans");
    fs::rename(plans.join("prepared-1-0"), plans.join("1-0.sealed")).unwrap();
    complete_publication(&directory).unwrap();
    assert_eq!(find_links(&directory), [true; 2]);
}

#[test]
fn next_command_publishes_a_complete_epoch_of_a_killed_job() {
    let (root, directory) = claim_directory();
    prepare_link(&directory, 0);
    assert_eq!(run_next_command(&directory), [false; 2]);
    prepare_link(&directory, 1);
    let lock = JobLock::acquire(root.path(), JobId(1), 1).unwrap();
    assert_eq!(run_next_command(&directory), [false; 2]);
    drop(lock);
    assert_eq!(run_next_command(&directory), [true; 2]);
    // The job was only silent. It can resume from that epoch, but not from an earlier one.
    discard_unsaved_epochs(&directory, Generation(1), Epoch(1)).unwrap();
    let error = discard_unsaved_epochs(&directory, Generation(1), Epoch(0)).unwrap_err();
    assert!(error.to_string().contains("has published the files of epoch 1"), "{error}");
}

#[test]
fn next_command_publishes_no_epoch_that_a_rollback_has_discarded() {
    for (resumed_epoch, is_published) in [(Epoch(0), false), (Epoch(1), true)] {
        let (_root, directory) = claim_directory();
        prepare_link(&directory, 0);
        discard_unsaved_epochs(&directory, Generation(1), resumed_epoch).unwrap();
        prepare_link(&directory, 1);
        assert_eq!(run_next_command(&directory), [is_published; 2]);
    }
}
