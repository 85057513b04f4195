//! A successor repeats exactly those steps whose effect is missing, and that no consumer has seen.

use std::cell::Cell;
use std::cmp::Ordering;
use std::path::Path;
use std::process::Command;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use respare_publisher::complete_last_publication;
use respare_publisher::faults::{run_with_fault, run_with_handler};
use respare_publisher::log_replacement::replace_log;
use respare_publisher::name::OutputName;
use respare_publisher::publisher::complete_publication;
use respare_publisher::stdout_publisher::get_log_path;
use respare_types::Rank;

use super::publishing::crash;
use super::scenario::{Edit, Scenario};

/// Crashes the publisher of `prepare_edits` at each fault point, and a successor at each of its first ones.
/// A consumer takes `name` if that is complete.
fn check_consumed_name(name: &str, prepare_edits: impl Fn(&mut Scenario)) {
    let mut removal_count = 0;
    for point_index in 0.. {
        for second_index in 0..6 {
            let mut scenario = Scenario::create();
            prepare_edits(&mut scenario);
            let modified = |path: &Path| path.metadata().and_then(|file| file.modified()).ok();
            let staged_time = modified(&scenario.workspace.root.join("files").join(name));
            scenario.seal_edits(&[]);
            if run_with_fault(point_index, crash, || scenario.publish_last()).is_none() {
                return assert!(removal_count > 0);
            }
            let path = scenario.directory.root.join(name);
            let is_taken = fs::remove_dir(&path).is_ok()
                || fs::read(&path).is_ok_and(|bytes| bytes.first() == Some(&1))
                    && staged_time.is_none_or(|time| Some(time) == modified(&path))
                    && fs::remove_file(&path).is_ok();
            run_with_fault(second_index, crash, || scenario.publish_last());
            scenario.publish_last().unwrap();
            assert_eq!(path.exists(), !is_taken, "{name} at {point_index} and {second_index}");
            removal_count += u32::from(is_taken);
        }
    }
}

#[test]
fn name_that_a_consumer_takes_from_a_failed_publisher_does_not_reappear() {
    check_consumed_name("ready", |scenario| scenario.create_directory("ready"));
    for length in [8, 100_000] {
        check_consumed_name("ready", |it| it.apply_edit("ready", &Edit::Create { length }));
        check_consumed_name("published", |scenario| {
            scenario.apply_edit("other", &Edit::Create { length });
            scenario.apply_edit("other", &Edit::Rename { target_index: 0 });
        });
    }
    check_consumed_name("published", |scenario| {
        // The rewrite is in place.
        let root = &scenario.directory.root;
        fs::hard_link(root.join("published"), root.join("link")).unwrap();
        scenario.apply_edit("published", &Edit::Rewrite { length: 8 });
        let staged = fs::File::open(scenario.workspace.root.join("files/published")).unwrap();
        staged.set_modified(std::time::UNIX_EPOCH).unwrap();
    });
}

/// At each fault point, a node that replaces a log as on NFS pauses while another does so, or is killed.
#[test]
fn log_is_replaced_with_its_copy_after_a_pause_or_a_kill() {
    for is_killed in [false, true] {
        for point_index in 0.. {
            let scenario = Scenario::create();
            let directory = &scenario.directory;
            let (copy, path) =
                (directory.staging.join("logs/rank-0.log"), get_log_path(directory, Rank(0)));
            directory.create_staging_parents(&copy).unwrap();
            fs::write(&path, "old").and_then(|()| fs::write(&copy, "copy")).unwrap();
            let directory_copy = directory.clone();
            let log_path = path.clone();
            let replace = move || replace_log(&directory_copy, &copy, &log_path);
            let successor = replace.clone();
            let fault = move || if is_killed { crash() } else { successor() };
            // The paused node makes only its next call.
            let point_count = Rc::new(Cell::new(0));
            let counter = point_count.clone();
            let handle_point = move || match counter.replace(counter.get() + 1).cmp(&point_index) {
                Ordering::Less => Ok(()),
                Ordering::Equal => fault(),
                Ordering::Greater => crash(),
            };
            let _ = run_with_handler(handle_point, replace);
            if is_killed {
                complete_publication(directory).unwrap();
            }
            let expected = if is_killed && point_index == 0 { "old" } else { "copy" };
            assert_eq!(
                fs::read_to_string(&path).unwrap(),
                expected,
                "{is_killed} at {point_index}"
            );
            if point_count.get() <= point_index {
                assert!(point_index > 3);
                break;
            }
        }
    }
}

fn copy_tree(source: &Path, target: &Path) {
    assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
}

/// A power loss sets the second file system back to each fault point of its unsynced steps.
#[test]
fn next_command_repeats_the_steps_that_a_second_file_system_has_lost() {
    let (mut absence_count, mut loss_count) = (0, 0);
    for point_index in 0.. {
        let (mut scenario, second_root) = (Scenario::create(), tempfile::tempdir().unwrap());
        let [results, snapshot] = ["results", "snapshot"].map(|name| second_root.path().join(name));
        fs::create_dir(&results).unwrap();
        // With its parent staged, `results` itself gets the remote staging directory.
        let parent = OutputName::from_path(second_root.path()).unwrap();
        fs::create_dir_all(scenario.workspace.get_staged_path(&parent)).unwrap();
        let [first, log] = ["first", "log"].map(|name| results.join(name));
        let local_names = ["a", "b", "c", "d", "e", "f", "g"];
        for (path, local_name) in
            [&first, &first, &log, &log, &log, &first, &log].iter().zip(local_names)
        {
            for name in [path.to_str().unwrap(), local_name] {
                scenario.append_bytes(name, local_name.as_bytes());
            }
        }
        // The budget of the syncs then does not depend on the load.
        scenario.seal_edits(&[]);
        let batch = Arc::get_mut(&mut scenario.records[0].batches[0]).unwrap();
        batch.journal.duration = Duration::ZERO;
        let root = scenario.directory.root.clone();
        let (point_count, has_slept) = (Rc::new(Cell::new(0)), Cell::new(false));
        let (counter, paths) =
            (point_count.clone(), [&first, &results, &snapshot].map(|it| it.clone()));
        let handle_point = move || {
            let [first, results, snapshot] = &paths;
            // The first step uses up the budget of the syncs.
            if first.exists() && !has_slept.replace(true) {
                thread::sleep(Duration::from_millis(60));
            }
            if root.join("b").exists() && counter.replace(counter.get() + 1) == point_index {
                copy_tree(results, snapshot);
            }
            if root.join("e").exists() { crash() } else { Ok(()) }
        };
        run_with_handler(handle_point, || scenario.publish_last()).unwrap_err();
        if point_count.get() <= point_index {
            break;
        }
        fs::remove_dir_all(&results).and_then(|()| fs::rename(&snapshot, &results)).unwrap();
        absence_count += u32::from(!log.exists());
        loss_count += 1;
        complete_last_publication(&scenario.directory.root).unwrap();
        for (path, expected) in [(&first, "abf"), (&log, "cdeg")] {
            assert_eq!(
                fs::read_to_string(path).ok().as_deref(),
                Some(expected),
                "at {point_index}"
            );
        }
        assert!(scenario.directory.root.join("g").exists(), "at {point_index}");
    }
    assert!(absence_count > 0 && loss_count > absence_count);
}
