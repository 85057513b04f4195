//! Large files are sealed without checksums, renamed without copies, and copied by several workers.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Weak;
use std::time::UNIX_EPOCH;

use proptest::prelude::*;
use respare_publisher::complete_last_publication;
use respare_publisher::directory::list_directory;
use respare_publisher::faults::run_with_fault;
use respare_publisher::name::OutputName;
use respare_publisher::record::{BLOCK_BYTES, ChangeKind, Content};

use super::publishing::{check_each_epoch, check_two_crashes, crash, pause_at_every_point};
use super::scenario::{Edit, Scenario, copy_shares, generate_large_script};
use crate::restored_files::RestoredFiles;
use crate::spread_copies::CopyShare;

const BLOCK: usize = BLOCK_BYTES as usize;
/// The first edit of each scenario.
const LOWER_THRESHOLD: (usize, Edit) = (0, Edit::LowerThreshold);

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn successor_completes_after_two_crashes(script in generate_large_script(), second_point in 0..24usize) {
        check_two_crashes(&script, second_point);
    }

    #[test]
    fn paused_publisher_cannot_damage_newer_output(script in generate_large_script()) {
        pause_at_every_point(&script, |scenario| scenario.publish_last().unwrap(), |_| {});
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 300, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn published_files_match_model_after_each_epoch(script in generate_large_script(), lag_mask: u8) {
        check_each_epoch(&script, lag_mask);
    }

    #[test]
    fn next_command_completes_a_killed_publication(script in generate_large_script(), point_index in 0..60usize) {
        let (last_edits, earlier_edits) = script.split_last().unwrap();
        let mut scenario = Scenario::seal_script(&earlier_edits.to_vec());
        scenario.publish_last().unwrap();
        scenario.note_all_published();
        scenario.seal_edits(last_edits);
        run_with_fault(point_index, crash, || scenario.publish_last());
        complete_last_publication(&scenario.directory.root).unwrap();
        scenario.assert_files_published();
    }
}

fn get_last_kind(scenario: &Scenario) -> &ChangeKind {
    &scenario.records.last().unwrap().batches.last().unwrap().changes[0].kind
}

#[track_caller]
fn assert_unread(kind: &ChangeKind) {
    assert!(
        matches!(kind, ChangeKind::Replace { content, .. } if content.get_extents().is_none()),
        "{kind:?}"
    );
}

#[test]
fn block_that_returns_to_its_published_bytes_is_changed_while_a_link_is_unpublished() {
    let fill = |value, length| (0, Edit::Fill { value, length });
    let mut scenario = Scenario::seal_script(&vec![vec![LOWER_THRESHOLD, fill(1, 4 * BLOCK)]]);
    assert_unread(get_last_kind(&scenario));
    scenario.seal_edits(&[fill(0xee, 3 * BLOCK)]);
    scenario.publish_last().unwrap();
    scenario.assert_all_published();
}

#[test]
fn changed_sealed_link_is_not_published() {
    let changes: [fn(&File); 2] =
        [|file| file.set_len(BLOCK_BYTES).unwrap(), |file| file.write_all_at(&[9], 5).unwrap()];
    for change in changes {
        let create = (1, Edit::Create { length: 2 * BLOCK });
        let mut scenario = Scenario::create();
        scenario.seal_edits(&[LOWER_THRESHOLD, create]);
        assert_unread(get_last_kind(&scenario));
        let sealed = &list_directory(&scenario.directory.get_sealed_path()).unwrap()[0];
        let file = File::options().write(true).open(sealed).unwrap();
        change(&file);
        // The file system's clock advances in ticks.
        file.set_modified(UNIX_EPOCH).unwrap();
        let error = scenario.publish_last().unwrap_err().to_string();
        assert!(error.contains("its sealed content has changed from 131072 bytes"), "{error}");
        assert!(!scenario.directory.root.join("other").exists());
    }
}

#[test]
fn other_jobs_file_is_accepted_only_with_equal_bytes() {
    for (value, is_accepted) in [(2, true), (3, false)] {
        let create = (1, Edit::Create { length: 2 * BLOCK });
        let scenario = Scenario::seal_script(&vec![vec![LOWER_THRESHOLD, create]]);
        assert_unread(get_last_kind(&scenario));
        let (path, bytes) = (scenario.directory.root.join("other"), vec![value; 2 * BLOCK]);
        fs::write(&path, &bytes).unwrap();
        File::open(&path).unwrap().set_modified(UNIX_EPOCH).unwrap();
        assert_eq!(scenario.publish_last().is_ok(), is_accepted);
        assert!(fs::read(path).unwrap() == bytes);
    }
}

#[test]
fn last_epoch_links_a_file_with_few_changes() {
    let edits = [LOWER_THRESHOLD, (0, Edit::Logged { offset: 9, length: 1 }), (0, Edit::ExitRanks)];
    // A process that holds the file open stays attached.
    for has_writer in [false, true] {
        let scenario = Scenario::seal_script(&vec![edits.to_vec()]);
        assert_unread(get_last_kind(&scenario));
        let path = scenario.directory.root.join("published");
        let inode = path.metadata().unwrap().ino();
        let _writer = has_writer.then(|| File::options().write(true).open(&path).unwrap());
        scenario.publish_last().unwrap();
        scenario.assert_all_published();
        assert_eq!(path.metadata().unwrap().ino() == inode, has_writer);
    }
}

#[test]
fn sample_that_misses_unchanged_blocks_loses_no_change() {
    let fill = |value, length| (1, Edit::Fill { value, length });
    let create = (1, Edit::Create { length: 100 * BLOCK });
    let mut scenario = Scenario::seal_script(&vec![vec![LOWER_THRESHOLD, create]]);
    // The last sample is block 96.
    for (value, block_count, expected_count) in [(7, 98, 100), (8, 40, 40)] {
        scenario.publish_last().unwrap();
        scenario.note_all_published();
        scenario.seal_edits(&[fill(value, block_count * BLOCK)]);
        let length = get_last_kind(&scenario).get_content().map(Content::get_length);
        assert_eq!(length, Some(expected_count * BLOCK_BYTES));
    }
    scenario.publish_last().unwrap();
    scenario.assert_all_published();
}

#[test]
fn rename_keeps_the_inode_and_a_later_write_leaves_it_alone() {
    let rename = (0, Edit::Rename { target_index: 1 });
    for is_written in [false, true] {
        let mut scenario = Scenario::create();
        let root = scenario.directory.root.clone();
        let (original, bytes) = (
            File::open(root.join("published")).unwrap(),
            fs::read(root.join("published")).unwrap(),
        );
        let write = is_written.then_some((1, Edit::Logged { offset: 9, length: 1 }));
        scenario.seal_edits(&Vec::from_iter(
            [LOWER_THRESHOLD, rename.clone()].into_iter().chain(write),
        ));
        assert!(fs::read(root.join("published")).unwrap() == bytes);
        scenario.publish_last().unwrap();
        scenario.assert_all_published();
        let renamed = root.join("other").metadata().unwrap();
        assert_eq!(renamed.ino() == original.metadata().unwrap().ino(), !is_written);
        assert_eq!(renamed.nlink(), 1);
    }
}

#[test]
fn restored_copy_gets_its_name_only_if_it_is_complete_and_current() {
    let names = [OutputName::parse("published").unwrap()];
    for (worker_indexes, is_edited) in
        [(&[1, 2, 0][..], false), (&[0, 2], false), (&[0, 1, 2], true)]
    {
        let mut scenario = Scenario::create();
        scenario.workspace.max_small_bytes = 0;
        let (workspace, path) = (&scenario.workspace, scenario.directory.root.join("published"));
        let files = RestoredFiles::plan_copies(workspace, &names).unwrap();
        let mut receipts =
            copy_shares(workspace, &Vec::from_iter(files.iterate_tasks().cloned()), worker_indexes);
        if is_edited {
            File::open(&path).unwrap().set_modified(UNIX_EPOCH).unwrap();
        }
        let is_adopted = !files.finish_copies(workspace, &mut receipts).unwrap().is_empty();
        assert_eq!(is_adopted, worker_indexes.len() == 3 && !is_edited);
        let copy = workspace.find_staged(&names[0]).unwrap();
        assert_eq!(copy.is_some(), is_adopted);
        if let Some(copy) = copy {
            assert!(fs::read(&copy.path).unwrap() == fs::read(&path).unwrap());
            assert_eq!(
                copy.metadata.modified().unwrap(),
                path.metadata().unwrap().modified().unwrap()
            );
            assert_eq!(copy.metadata.nlink(), 1);
        }
    }
}

#[test]
fn share_of_an_ended_generation_stops() {
    let mut scenario = Scenario::create();
    scenario.workspace.max_small_bytes = 0;
    let names = [OutputName::parse("published").unwrap()];
    let files = RestoredFiles::plan_copies(&scenario.workspace, &names).unwrap();
    let share = CopyShare::new(&scenario.workspace, files.iterate_tasks().cloned().collect(), 0, 1);
    assert!(share.copy_blocks(&Weak::new()).unwrap_err().to_string().contains("has ended"));
}
