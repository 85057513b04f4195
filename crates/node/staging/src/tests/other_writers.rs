//! Another process appends a line at every step of publishing, also of a publisher that fails.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::rc::Rc;

use respare_publisher::directory::list_directory;
use respare_publisher::error::{IoContext, Result};
use respare_publisher::faults::run_with_fault;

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
