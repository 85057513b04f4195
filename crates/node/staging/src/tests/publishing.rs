//! The published files equal a model after a crash or a pause at every step of publishing.

use std::io::Write;
use std::os::unix::fs::FileExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use proptest::prelude::*;
use respare_publisher::directory::list_directory;
use respare_publisher::error::{IoContext, OutputError, Result};
use respare_publisher::faults::{run_with_fault, run_with_handler};
use respare_publisher::name::OutputName;
use respare_publisher::publisher::Publisher;
use respare_publisher::publishing_lock::PublishingLock;
use respare_publisher::record::{BLOCK_BYTES, ChangeKind};
use respare_publisher::{complete_last_publication, mark_job_finished};
use respare_types::Epoch;
use respare_types::event::Outcome;

use super::other_writers::{OTHER_LINE, append_other_line};
use super::scenario::{Edit, Scenario, Script, generate_script};

pub fn crash() -> Result<()> {
    Err(OutputError::Other("crashed".into()))
}

/// Pauses a publisher of the next-to-last epoch at each fault point in turn, while `take_over` runs.
pub fn pause_at_every_point(
    script: &Script,
    take_over: impl Fn(&Scenario) + Copy + 'static,
    check: impl Fn(&Scenario),
) {
    for point_index in 0.. {
        let scenario = Rc::new(Scenario::seal_script(script));
        let shared = scenario.clone();
        let pause = move || {
            take_over(&shared);
            Ok(())
        };
        let Some(result) =
            run_with_fault(point_index, pause, || scenario.publish(script.len() - 2))
        else {
            return assert!(point_index > 0);
        };
        result.unwrap();
        scenario.assert_all_published();
        check(&scenario);
    }
}

/// Seals `script` twice, and publishes after the epochs whose bit in `lag_mask` is 0.
pub fn check_each_epoch(script: &Script, lag_mask: u8) {
    let mut scenario = Scenario::create();
    for (index, edits) in script.iter().chain(script).enumerate() {
        scenario.seal_edits(edits);
        if lag_mask.rotate_right(index as u32) & 1 == 0 {
            scenario.publish_last().unwrap();
            scenario.assert_all_published();
            scenario.note_all_published();
        }
    }
}

/// Crashes a publisher at each fault point in turn, and its successor at `second_point`.
pub fn check_two_crashes(script: &Script, second_point: usize) {
    for point_index in 0.. {
        let scenario = Scenario::seal_script(script);
        let first_result = run_with_fault(point_index, crash, || scenario.publish_last());
        run_with_fault(second_point, crash, || scenario.publish_last());
        scenario.publish_last().unwrap();
        scenario.assert_all_published();
        assert!(list_directory(&scenario.directory.get_sealed_path()).unwrap().is_empty());
        let Some(first_result) = first_result else { break };
        assert!(first_result.is_err());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn published_files_match_model_after_each_epoch(script in generate_script(), lag_mask: u8) {
        check_each_epoch(&script, lag_mask);
    }

    #[test]
    fn successor_completes_after_two_crashes(script in generate_script(), second_point in 0..24usize) {
        check_two_crashes(&script, second_point);
    }

    #[test]
    fn paused_publisher_cannot_damage_newer_output(script in generate_script(), successor_crash_point in 0..24usize) {
        let take_over = move |scenario: &Scenario| {
            run_with_fault(successor_crash_point, crash, || scenario.publish_last());
            scenario.publish_last().unwrap();
        };
        pause_at_every_point(&script, take_over, |_| {});
    }

    #[test]
    fn publisher_that_wakes_after_job_end_recreates_nothing(script in generate_script()) {
        let finish_job = |scenario: &Scenario| {
            scenario.publish_last().unwrap();
            let directory = &scenario.directory;
            mark_job_finished(&directory.root, directory.job_id, &Outcome::Succeeded).unwrap();
        };
        let has_input_records =
            Scenario::seal_script(&script).directory.get_hidden_path("inputs").exists();
        pause_at_every_point(&script, finish_job, |scenario| {
            let directory = &scenario.directory;
            let mut expected = vec![directory.get_finished_path()];
            expected.extend(has_input_records.then(|| directory.get_hidden_path("inputs")));
            expected.push(directory.get_hidden_path("job"));
            assert_eq!(list_directory(&directory.get_hidden_path("")).unwrap(), expected);
        });
    }

    #[test]
    fn concurrent_publishers_of_different_epochs_converge(script in generate_script()) {
        let scenario = Scenario::seal_script(&script);
        let delay = || {
            thread::sleep(Duration::from_micros(rand::random_range(0..200)));
            Ok(())
        };
        thread::scope(|scope| {
            for epoch_index in script.len().saturating_sub(3)..script.len() {
                let scenario = &scenario;
                scope.spawn(move || run_with_handler(delay, || scenario.publish(epoch_index)).unwrap());
            }
        });
        scenario.assert_all_published();
    }
}

#[test]
fn paused_patch_is_detached_from_the_published_file() {
    let update = || vec![(0, Edit::Update { offset: 5, length: 10 })];
    let script = vec![update(), update()];
    let scenario = Scenario::seal_script(&script);
    assert!(matches!(scenario.records[0].batches[0].changes[0].kind, ChangeKind::Patch { .. }));
    pause_at_every_point(&script, |scenario| scenario.publish_last().unwrap(), |_| {});
}

/// Returns the lock of a publisher that is paused while it writes the file `published`.
fn begin_write_in_place(scenario: &Scenario) -> PublishingLock {
    let lock = PublishingLock::acquire(&scenario.directory).unwrap();
    let name = OutputName::from_path(Path::new("published")).unwrap();
    lock.write_in_place(&name, false, crash).unwrap_err();
    lock
}

/// A late publisher of epoch 1 checks the displaced file at each fault point of the successor in epoch 2.
#[test]
fn append_of_a_fenced_publisher_is_no_conflict_while_its_successor_repeats_it() {
    let script = vec![vec![(1, Edit::Create { length: 9 })], vec![(0, Edit::Append { length: 9 })]];
    let scenario = Rc::new(Scenario::seal_script(&script));
    scenario.publish(0).unwrap();
    let path = scenario.directory.root.join("published");
    let mut old_file = fs::File::options().append(true).open(&path).unwrap();
    let _fenced_lock = begin_write_in_place(&scenario);
    let shared = scenario.clone();
    let check_displaced_file = move || {
        let metadata = old_file.metadata().unwrap();
        if metadata.ino() != path.metadata().unwrap().ino() {
            let content = &shared.expected_trees[1][Path::new("published")];
            old_file.write_all(&content[metadata.len() as usize..]).unwrap();
            shared.publish(0).unwrap();
        }
        Ok(())
    };
    run_with_handler(check_displaced_file, || scenario.publish_last()).unwrap();
    scenario.assert_all_published();
}

/// The second publisher crashes at each fault point. The first has ended when the third takes the lock.
#[test]
fn file_whose_displacement_was_interrupted_is_no_conflict() {
    let append = || vec![(0, Edit::Append { length: 9 })];
    let script = vec![append(), append(), vec![(0, Edit::Remove)]];
    for point_index in 0.. {
        let scenario = Scenario::seal_script(&script);
        let fenced_lock = begin_write_in_place(&scenario);
        if run_with_fault(point_index, crash, || scenario.publish(0)).is_none() {
            return assert!(point_index > 5);
        }
        drop(fenced_lock);
        scenario.publish_last().unwrap();
        scenario.assert_all_published();
    }
}

#[test]
fn publisher_that_is_fenced_while_it_reattaches_a_file_reports_no_conflict() {
    let script = vec![vec![(0, Edit::Append { length: 9 })]; 3];
    for point_index in 0.. {
        let scenario = Rc::new(Scenario::seal_script(&script));
        let path = scenario.directory.root.join("published");
        let _other_writer = fs::File::options().append(true).open(path).unwrap();
        let fenced_lock = begin_write_in_place(&scenario);
        scenario.publish(0).unwrap();
        drop(fenced_lock);
        let shared = scenario.clone();
        let take_over = move || shared.publish_last();
        let Some(result) = run_with_fault(point_index, take_over, || scenario.publish(1)) else {
            return assert!(point_index > 5);
        };
        result.unwrap();
        scenario.assert_all_published();
    }
}

/// Returns a handler that takes the lock from the publisher `theft_count` times, and then fails once
/// with `NotFound` while the publisher holds it.
fn contend_for_lock(scenario: &Scenario, theft_count: u32) -> impl FnMut() -> Result<()> + use<> {
    let (directory, mut fault_count) = (scenario.directory.clone(), 0);
    let mut lock = PublishingLock::acquire(&directory).unwrap();
    let mut point_count = 0;
    move || {
        // The first point after the publisher's rename precedes the creation of its work directory.
        point_count += u32::from(!lock.is_held());
        if point_count < 2 || fault_count > theft_count {
            return Ok(());
        }
        (point_count, fault_count) = (0, fault_count + 1);
        if fault_count > theft_count {
            let cause = std::io::ErrorKind::NotFound.into();
            return Err(OutputError::Io { action: "remove", path: "moved".into(), cause });
        }
        lock = PublishingLock::acquire(&directory)?;
        Ok(())
    }
}

#[test]
fn moved_file_is_tolerated_after_many_lost_locks() {
    let scenario = Scenario::seal_script(&vec![vec![(1, Edit::Create { length: 10 })]]);
    run_with_handler(contend_for_lock(&scenario, 9), || scenario.publish_last()).unwrap();
    scenario.assert_all_published();
}

#[test]
fn stopped_publisher_does_not_take_the_lock_back() {
    let scenario = Scenario::seal_script(&vec![vec![(1, Edit::Create { length: 10 })]]);
    let mut publisher = Publisher::new(scenario.directory.clone(), 0, None, Arc::new(true.into()));
    let publish = || publisher.publish(Epoch(1), &scenario.records[0]);
    assert!(run_with_handler(contend_for_lock(&scenario, 1), publish).is_err());
    scenario.publish_last().unwrap();
    scenario.assert_all_published();
}

#[test]
fn sealed_bytes_follow_the_change() {
    let edits = [Edit::Append { length: 9 }, Edit::Update { offset: 5, length: 10 }];
    let scenario = Scenario::seal_script(&edits.map(|edit| vec![(0, edit)]).into());
    let sealed_bytes =
        scenario.records[1].batches.iter().map(|batch| match &batch.changes[0].kind {
            ChangeKind::Patch { content, .. } => content.get_length(),
            kind => panic!("expected a patch, found {kind:?}"),
        });
    // The second seal also repeats the last block, whose appended bytes are not published yet.
    assert_eq!(sealed_bytes.collect::<Vec<u64>>(), [9, BLOCK_BYTES + 7 + 9]);
}

#[test]
fn corrupted_sealed_file_is_not_published() {
    let scenario = Scenario::seal_script(&vec![vec![(1, Edit::Create { length: 100_000 })]]);
    let sealed = &list_directory(&scenario.directory.get_sealed_path()).unwrap()[0];
    let mut bytes = fs::read(sealed).unwrap();
    bytes[70_000] ^= 1;
    fs::write(sealed, bytes).unwrap();
    assert!(scenario.publish_last().unwrap_err().to_string().contains("fails its checksum"));
    assert!(!scenario.directory.root.join("other").exists());
}

#[test]
fn link_in_output_directory_is_not_followed() {
    let scenario = Scenario::seal_script(&vec![vec![(2, Edit::Create { length: 1 })]]);
    let outside = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(outside.path(), scenario.directory.root.join("sub")).unwrap();
    assert!(scenario.publish_last().unwrap_err().to_string().contains("expected a directory"));
    assert!(list_directory(outside.path()).unwrap().is_empty());
}

#[test]
fn change_in_a_file_read_by_several_threads_is_found() {
    let length = 700 * BLOCK_BYTES as usize;
    let mut scenario = Scenario::seal_script(&vec![vec![(1, Edit::Create { length })]]);
    // Such a file has no checksums, so it is compared with its published version.
    scenario.publish_last().unwrap();
    scenario.note_all_published();
    scenario.seal_edits(&[(1, Edit::Update { offset: length - 70_000, length: 1 })]);
    assert!(matches!(scenario.records[1].batches[1].changes[0].kind, ChangeKind::Patch { .. }));
    scenario.publish_last().unwrap();
    scenario.assert_all_published();
}

#[test]
fn next_command_completes_a_killed_publication_and_keeps_newer_files() {
    let script = vec![vec![
        (1, Edit::Create { length: 100_000 }),
        (2, Edit::Create { length: 9 }),
        (0, Edit::Remove),
    ]];
    for point_index in 0.. {
        let scenario = Scenario::seal_script(&script);
        let root = &scenario.directory.root;
        if run_with_fault(point_index, crash, || scenario.publish_last()).is_none() {
            return assert!(point_index > 5);
        }
        let is_edited = point_index % 2 == 1;
        if is_edited {
            // The file system's clock advances in ticks.
            thread::sleep(Duration::from_millis(20));
            fs::write(root.join("published"), "edited").unwrap();
        }
        complete_last_publication(root).unwrap();
        assert_eq!(fs::read(root.join("other")).unwrap().len(), 100_000);
        assert_eq!(fs::read(root.join("sub/first")).unwrap().len(), 9);
        assert_eq!(root.join("published").exists(), is_edited);
    }
}

/// Appends `OTHER_LINE` to `name` at each fault point of the publication of an append to that file.
#[test]
fn bytes_that_another_writer_appends_during_publication_are_kept() {
    let append = |name_index| vec![(name_index, Edit::Append { length: 9 })];
    let cases =
        [("published", vec![append(0)]), ("other", vec![append(1)]), ("other", vec![append(1); 2])];
    for (name, script) in cases {
        for point_index in 0.. {
            let mut scenario = Scenario::create();
            for edits in &script {
                if !scenario.records.is_empty() {
                    scenario.publish_last().unwrap();
                    scenario.note_all_published();
                }
                scenario.seal_edits(edits);
            }
            let path = scenario.directory.root.join(name);
            let other_path = path.clone();
            let append_line = move || append_other_line(&other_path);
            let Some(result) = run_with_fault(point_index, append_line, || scenario.publish_last())
            else {
                assert!(point_index > 3);
                break;
            };
            let own_content = &scenario.expected_trees.last().unwrap()[Path::new(name)];
            let (old_bytes, new_bytes) = own_content.split_at(own_content.len() - 9);
            let content = fs::read(&path).unwrap();
            match result {
                Ok(()) => assert!(content == [own_content, OTHER_LINE].concat(), "{point_index}"),
                Err(error) => {
                    assert!(error.to_string().contains("give each job its own file"), "{error}");
                    let refused = [old_bytes, OTHER_LINE].concat();
                    assert!(content == refused || content == [&refused, new_bytes].concat());
                    complete_last_publication(&scenario.directory.root).unwrap();
                    assert!(fs::read(&path).unwrap() == content, "{point_index}");
                }
            }
        }
    }
}

#[test]
fn next_command_completes_files_that_one_epoch_has_overwritten_twice() {
    let create_cycle = |length| [0, 2, 1].map(|name_index| (name_index, Edit::Create { length }));
    for point_index in 0.. {
        let mut scenario = Scenario::seal_script(&vec![create_cycle(100_000).into()]);
        scenario.publish_last().unwrap();
        scenario.seal_edits(&[create_cycle(90_000), create_cycle(9)].concat());
        if run_with_fault(point_index, crash, || scenario.publish_last()).is_none() {
            return assert!(point_index > 5);
        }
        complete_last_publication(&scenario.directory.root).unwrap();
        for name in ["published", "sub/first", "other"] {
            let content = fs::read(scenario.directory.root.join(name)).unwrap();
            assert!(
                content == scenario.expected_trees[1][Path::new(name)],
                "{name} at {point_index}"
            );
        }
    }
}

/// ext4 can keep the length and the time of an append, and lose its bytes.
#[test]
fn successor_restores_unsynced_bytes_of_an_intermediate_version() {
    let old_length = 4 * BLOCK_BYTES + 7;
    let append = (0, Edit::Append { length: 9 });
    let script =
        vec![vec![append.clone(), append.clone(), (1, Edit::Create { length: 2 }), append]];
    let mut loss_count = 0;
    for point_index in 0.. {
        let scenario = Scenario::seal_script(&script);
        if run_with_fault(point_index, crash, || scenario.publish_last()).is_none() {
            break;
        }
        let path = scenario.directory.root.join("published");
        let file = fs::File::options().write(true).open(path).unwrap();
        let metadata = file.metadata().unwrap();
        if metadata.len() == old_length + 9 {
            file.write_all_at(&[0; 9], old_length).unwrap();
            file.set_modified(metadata.modified().unwrap()).unwrap();
            loss_count += 1;
        }
        scenario.publish_last().unwrap();
        scenario.assert_all_published();
    }
    assert!(loss_count > 0);
}

/// A power loss can undo several steps on another file system than that of the markers.
#[test]
fn next_command_completes_a_file_that_is_several_versions_behind() {
    let mut loss_count = 0;
    for edit in [|length| Edit::Create { length }, |length| Edit::Append { length }] {
        let mut first_version = None;
        for point_index in 0.. {
            let mut scenario = Scenario::create();
            for length in [10, 20, 30] {
                for name in ["other", "sub/first"] {
                    scenario.apply_edit(name, &edit(length));
                    // The file system's clock advances in ticks.
                    thread::sleep(Duration::from_millis(10));
                }
            }
            scenario.seal_edits(&[]);
            let path = scenario.directory.root.join("other");
            let read_version =
                || Some((fs::read(&path).ok()?, path.metadata().ok()?.modified().ok()?));
            let crash_at = |index| run_with_fault(index, crash, || scenario.publish_last());
            let old_version = first_version.and_then(|index| crash_at(index).and(read_version()));
            if crash_at(point_index - first_version.unwrap_or(0)).is_none() {
                break;
            }
            match (old_version, read_version()) {
                (None, Some((bytes, _))) if bytes.len() == 10 => first_version = Some(point_index),
                (Some((old_bytes, old_time)), Some((bytes, _))) if bytes.last() == Some(&3) => {
                    fs::remove_file(&path).unwrap();
                    fs::write(&path, old_bytes).unwrap();
                    fs::File::open(&path).unwrap().set_modified(old_time).unwrap();
                    loss_count += 1;
                    complete_last_publication(&scenario.directory.root).unwrap();
                    scenario.assert_files_published();
                }
                _ => {}
            }
        }
    }
    assert!(loss_count > 0);
}

#[test]
fn successor_does_not_recreate_a_file_that_a_consumer_has_taken() {
    let script = vec![[1, 2, 3].map(|name_index| (name_index, Edit::Create { length: 8 })).into()];
    let mut removal_count = 0;
    for point_index in 0.. {
        let scenario = Scenario::seal_script(&script);
        if run_with_fault(point_index, crash, || scenario.publish_last()).is_none() {
            break;
        }
        let [data, marker] = ["other", "sub/first"].map(|name| scenario.directory.root.join(name));
        if marker.exists() {
            fs::remove_file(&data).unwrap();
            removal_count += 1;
            scenario.publish_last().unwrap();
            assert!(!data.exists(), "{point_index}");
        }
    }
    assert!(removal_count > 0);
}

#[test]
fn one_io_error_does_not_fail_a_publication() {
    let script = vec![vec![(0, Edit::Append { length: 9 }), (2, Edit::Create { length: 100_000 })]];
    let fail =
        || Err(std::io::Error::from_raw_os_error(libc::EIO)).context("write", "a file".as_ref());
    for point_index in 0.. {
        let scenario = Scenario::seal_script(&script);
        let Some(result) = run_with_fault(point_index, fail, || scenario.publish_last()) else {
            return assert!(point_index > 5);
        };
        result.unwrap();
        scenario.assert_all_published();
    }
}

#[test]
fn next_command_completes_a_rename_to_a_name_whose_removal_was_unpublished() {
    let rename = |name_index, target_index| vec![(name_index, Edit::Rename { target_index })];
    let scenario = Scenario::seal_script(&vec![rename(0, 1), rename(1, 0)]);
    scenario.publish(0).unwrap();
    assert!(run_with_fault(0, crash, || scenario.publish_last()).is_some());
    complete_last_publication(&scenario.directory.root).unwrap();
    scenario.assert_files_published();
}
