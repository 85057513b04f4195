//! Any process can publish the last saved epoch from what its workers stored before the commit.

use std::fs;
use std::sync::Arc;

use respare_publisher::directory::OutputDirectory;
use respare_publisher::last_stdout::LastStdout;
use respare_publisher::name::OutputName;
use respare_publisher::publisher::complete_publication;
use respare_publisher::record::{Batch, Change, ChangeKind, OutputRecord, RankState};
use respare_publisher::stdout_publisher::{
    create_sealed_update, get_log_path, get_prepared_stdout_path, prepare_stdout,
};
use respare_publisher::{
    StdoutChunk, StdoutMerger, StdoutPosition, claim_output_directory, commit_plans, prepare_plans,
};
use respare_types::{Epoch, JobId, Rank, Step};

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
                prepare_stdout(&directory, &path, &record.ranks, &record.batches).unwrap();
            }
        }
        commit_plans(&directory, saved_epoch).unwrap();
        complete_publication(&directory).unwrap();
        let mut printed = Vec::new();
        last_stdout.merger = Some(StdoutMerger::new(2));
        last_stdout.print_saved_stdout(&directory, saved_epoch, &mut printed).unwrap();
        assert_eq!(printed, expected.as_bytes());
        let log = fs::read_to_string(get_log_path(&directory, Rank(1))).unwrap_or_default();
        assert_eq!(log, expected);
    }
}

#[test]
fn one_committed_plan_publishes_the_plans_of_all_workers() {
    let (root, directory) = claim_directory();
    let names = ["first", "second"];
    for (worker_index, name) in (0..).zip(names) {
        let kind = ChangeKind::MakeSymbolicLink { target: "target".into() };
        let change = Change::new(OutputName::parse(name).unwrap(), kind, Default::default(), None);
        let batch =
            Batch { epoch: Epoch(1), changes: vec![change], plan_count: 2, ..Batch::default() };
        prepare_plans(&directory, worker_index, Epoch(1), &[Arc::new(batch)]).unwrap();
    }
    let publish_links = || {
        complete_publication(&directory).unwrap();
        names.map(|name| root.path().join(name).is_symlink())
    };
    assert_eq!(publish_links(), [false; 2]);
    let plans = directory.staging.join("plans");
    fs::rename(plans.join("prepared-1-0"), plans.join("1-0.sealed")).unwrap();
    assert_eq!(publish_links(), [true; 2]);
}
