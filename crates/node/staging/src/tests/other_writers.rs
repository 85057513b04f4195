//! Another process appends a line at every step of publishing, also of a publisher that fails.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::rc::Rc;
use std::sync::mpsc;
use std::thread;
use std::time::UNIX_EPOCH;

use respare_publisher::directory::list_directory;
use respare_publisher::error::{IoContext, Result};
use respare_publisher::faults::run_with_fault;
use respare_publisher::merger::StdoutPosition;
use respare_publisher::name::OutputName;
use respare_publisher::publishing_lock::PublishingLock;
use respare_types::Epoch;

use super::publishing::crash;
use super::scenario::{Edit, Scenario};

const NAME: &str = "published";
pub const OTHER_LINE: &[u8] = b"other\n";

pub fn append_other_line(path: &Path) -> Result<()> {
    let file = File::options().create(true).append(true).open(path);
    file.and_then(|mut file| file.write_all(OTHER_LINE)).context("append to", path)
}

fn open_appender(scenario: &Scenario) -> File {
    File::options().append(true).open(scenario.directory.root.join(NAME)).unwrap()
}

fn seal_append() -> Scenario {
    Scenario::seal_script(&vec![vec![(0, Edit::Append { length: 9 })]])
}

/// Returns the number of files that end with the other line: the published one, and displaced ones.
fn count_other_lines(scenario: &Scenario) -> usize {
    let mut paths = list_directory(&scenario.directory.get_staged_logs_path()).unwrap();
    paths.push(scenario.directory.root.join(NAME));
    paths.iter().flat_map(fs::read).filter(|bytes| bytes.ends_with(OTHER_LINE)).count()
}

#[test]
fn line_that_is_appended_during_a_replacement_or_removal_is_kept() {
    for edit in [Edit::Create { length: 9 }, Edit::Create { length: 100_000 }, Edit::Remove] {
        for point_index in 0.. {
            let scenario = Scenario::seal_script(&vec![vec![(0, edit.clone())]]);
            let path = scenario.directory.root.join(NAME);
            let append_line = move || append_other_line(&path);
            let Some(result) = run_with_fault(point_index, append_line, || scenario.publish_last())
            else {
                assert!(point_index > 3);
                break;
            };
            assert!(count_other_lines(&scenario) > 0, "{edit:?} at {point_index}: {result:?}");
        }
    }
}

#[test]
fn exclusive_file_that_another_process_creates_after_the_seal_ends_the_publication() {
    let kinds = [(libc::O_EXCL, true), (libc::O_EXCL, false), (0, true)];
    for ((flags, has_other_file), is_removed) in
        kinds.into_iter().flat_map(|kind| [(kind, false), (kind, true)])
    {
        for point_index in 0.. {
            let mut scenario = Scenario::create();
            scenario.create_empty_file("lock", flags);
            // A script's commands are other processes.
            scenario.workspace.journal_writer.process_id += 1;
            scenario.apply_edit("other", &Edit::Create { length: 9 });
            if is_removed {
                scenario.apply_edit("lock", &Edit::Remove);
            }
            scenario.seal_edits(&[]);
            let root = &scenario.directory.root;
            if has_other_file {
                File::create_new(root.join("lock")).unwrap().set_modified(UNIX_EPOCH).unwrap();
            }
            let first_result = run_with_fault(point_index, crash, || scenario.publish_last());
            let is_published = !(has_other_file && flags == libc::O_EXCL);
            assert_eq!(scenario.publish_last().is_ok(), is_published, "{flags} at {point_index}");
            assert_eq!(root.join("other").exists(), is_published, "{flags} at {point_index}");
            if first_result.is_none() {
                break;
            }
        }
    }
}

#[test]
fn directory_that_a_consumer_takes_at_once_does_not_reappear() {
    let mut removal_count = 0;
    for point_index in 0.. {
        let mut scenario = Scenario::create();
        scenario.create_directory("ready");
        scenario.seal_edits(&[]);
        let (path, (sender, receiver)) = (scenario.directory.root.join("ready"), mpsc::channel());
        let consumed_path = path.clone();
        let take_directory = move || {
            sender.send(fs::remove_dir(consumed_path).is_ok()).unwrap();
            Ok(())
        };
        let Some(result) = run_with_fault(point_index, take_directory, || scenario.publish_last())
        else {
            return assert!(removal_count > 0);
        };
        result.unwrap();
        let is_removed = receiver.recv().unwrap();
        assert_eq!(path.exists(), !is_removed, "at {point_index}");
        removal_count += u32::from(is_removed);
    }
}

#[test]
fn appender_stays_attached_after_the_publisher_dies() {
    for point_index in 0.. {
        let scenario = seal_append();
        let mut file = open_appender(&scenario);
        if run_with_fault(point_index, crash, || scenario.publish_last()).is_none() {
            return assert!(point_index > 3);
        }
        scenario.publish_last().unwrap();
        scenario.assert_all_published();
        file.write_all(OTHER_LINE).unwrap();
        assert_eq!(count_other_lines(&scenario), 1, "{point_index}");
    }
}

#[test]
fn line_in_a_file_that_was_detached_from_a_paused_publisher_is_kept() {
    let mut refusal_count = 0;
    for point_index in 0.. {
        let scenario = Rc::new(seal_append());
        let (mut file, shared) = (open_appender(&scenario), scenario.clone());
        let take_over = move || shared.publish_last();
        let Some(result) = run_with_fault(point_index, take_over, || scenario.publish_last())
        else {
            return assert!(refusal_count > 0);
        };
        result.unwrap();
        scenario.assert_all_published();
        file.write_all(OTHER_LINE).unwrap();
        if let Err(error) = scenario.publish_last() {
            assert!(error.to_string().contains("unpublished/published.displaced-"), "{error}");
            refusal_count += 1;
        }
        assert_eq!(count_other_lines(&scenario), 1, "{point_index}");
    }
}

#[test]
fn publisher_that_returns_at_any_step_of_its_successor_causes_no_conflict() {
    for pause_index in 0.. {
        for return_index in 0.. {
            let scenario = seal_append();
            let _appender = open_appender(&scenario);
            let (mut publisher, record) =
                (scenario.create_publisher(), scenario.records[0].clone());
            let ((pause_sender, pause_receiver), (return_sender, return_receiver)) =
                (mpsc::channel(), mpsc::channel());
            let predecessor = thread::spawn(move || {
                let pause = move || {
                    pause_sender.send(()).unwrap();
                    return_receiver.recv().or_else(|_| crash())
                };
                run_with_fault(pause_index, pause, || publisher.publish(Epoch(1), &record))
            });
            if pause_receiver.recv().is_err() {
                return assert!(pause_index > 3);
            }
            let resume = move || {
                return_sender.send(()).unwrap();
                predecessor.join().unwrap().unwrap()
            };
            let Some(result) = run_with_fault(return_index, resume, || scenario.publish_last())
            else {
                break;
            };
            assert!(result.is_ok(), "pause at {pause_index}, return at {return_index}: {result:?}");
            scenario.assert_all_published();
        }
    }
}

#[test]
fn fenced_publisher_keeps_a_new_empty_directory() {
    let scenario = Scenario::create();
    let (directory, path) = (scenario.directory.clone(), scenario.directory.root.join("restart"));
    fs::create_dir(&path).unwrap();
    let lock = PublishingLock::acquire(&directory).unwrap();
    // The second fault point follows all checks, and precedes the system call.
    let take_over = move || PublishingLock::acquire(&directory)?.fence_predecessors();
    assert!(run_with_fault(1, take_over, || lock.remove_empty_directory(&path)).unwrap().is_err());
    assert!(path.is_dir());
}

#[test]
fn successor_does_not_take_an_equal_line_for_its_own() {
    let mut scenario = Scenario::create();
    // The first epoch gives the lock a holder.
    scenario.seal_edits(&[(1, Edit::Create { length: 1 })]);
    scenario.publish_last().unwrap();
    scenario.seal_edits(&[(0, Edit::Append { length: 9 })]);
    let own_content = &scenario.expected_trees[1][Path::new(NAME)];
    let mut file = open_appender(&scenario);
    file.write_all(&own_content[own_content.len() - 9..]).unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    assert!(
        scenario.publish_last().unwrap_err().to_string().contains("give each job its own file")
    );
}

#[test]
fn interrupted_rewrite_in_place_is_completed_and_keeps_a_later_line() {
    for has_other_line in [false, true] {
        for point_index in 0.. {
            let scenario =
                Scenario::seal_script(&vec![vec![(0, Edit::Rewrite { length: 100_000 })]]);
            let mut file = open_appender(&scenario);
            if run_with_fault(point_index, crash, || scenario.publish_last()).is_none() {
                assert!(point_index > 5);
                break;
            }
            if has_other_line {
                file.write_all(OTHER_LINE).unwrap();
                let result = scenario.publish_last();
                assert_eq!(count_other_lines(&scenario), 1, "{point_index}: {result:?}");
            } else {
                scenario.publish_last().unwrap();
                scenario.assert_all_published();
            }
        }
    }
}

#[test]
fn hard_links_get_the_whole_content_after_two_publishers_fail() {
    let edits = [Edit::Append { length: 9 }, Edit::Rewrite { length: 100_000 }];
    for (edit, has_ended) in edits.iter().flat_map(|edit| [(edit, false), (edit, true)]) {
        for point_index in 0.. {
            let mut scenario = Scenario::seal_script(&vec![vec![(0, edit.clone())]]);
            scenario.records[0].watermark = StdoutPosition::End;
            let (directory, root) = (&scenario.directory, &scenario.directory.root);
            let outside = tempfile::tempdir_in(root.parent().unwrap()).unwrap();
            // The search for links does not enter this directory, and ends at the mount point.
            let hidden = outside.path().join(".respare-hidden");
            fs::create_dir(&hidden).unwrap();
            let (path, links) =
                (root.join(NAME), [root, &hidden, outside.path()].map(|it| it.join("link")));
            links.iter().for_each(|link| fs::hard_link(&path, link).unwrap());
            let read_inode = |path: &Path| path.metadata().unwrap().ino();

            // The first publisher pauses with an intent. The second one crashes at `point_index`.
            let lock = PublishingLock::acquire(directory).unwrap();
            let name = OutputName::from_path(NAME.as_ref()).unwrap();
            lock.write_in_place(&name, false, crash).unwrap_err();
            if has_ended {
                PublishingLock::acquire(directory).unwrap().fence_predecessors().unwrap();
                drop(lock);
            }
            let result = run_with_fault(point_index, crash, || scenario.publish_last());
            scenario.publish_last().unwrap();

            let label = format!("{edit:?}, has_ended {has_ended}, point {point_index}");
            for link in links.iter().chain([&path]) {
                let expected = &scenario.expected_trees.last().unwrap()[Path::new(NAME)];
                assert!(fs::read(link).unwrap() == *expected, "{label}: {}", link.display());
            }
            assert_eq!(read_inode(&links[0]), read_inode(&path), "{label}");
            assert_eq!(read_inode(&links[2]), read_inode(&path), "{label}");
            assert_eq!(read_inode(&links[1]) == read_inode(&path), has_ended, "{label}");
            if result.is_none() {
                assert!(point_index > 5);
                break;
            }
        }
    }
}
