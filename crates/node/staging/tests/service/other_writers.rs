//! What a process outside the job does to a file is neither lost nor hidden from the program.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::process::Child;

use respare_publisher::mark_job_finished;
use respare_types::Epoch;
use respare_types::event::Outcome;

use crate::Node;
use crate::overlay::run_natively;

/// Appends `own` to `log` without `O_APPEND`, as Fortran does.
const SEEK_SCRIPT: &str = "echo own | dd of=log bs=4 seek=1 conv=notrunc";

/// Returns a node whose job has published `log` with `old` in epoch 1.
fn start_with_own_log() -> Node {
    let mut node = Node::start();
    node.launch_rank(0, true, "echo old > log").wait().unwrap();
    node.publish(1, node.seal(1));
    node
}

fn run_script(node: &mut Node, script: &str) -> String {
    let output = node.launch_in_generation(&format!("({script}) >&2")).wait_with_output().unwrap();
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn descriptor_of_another_writer_stays_attached_unless_the_program_unlinks_the_file() {
    let cases = [
        (SEEK_SCRIPT, "old\nown\nlast\n"),
        ("echo own > log", "own\nlast\n"),
        ("echo own > new; mv new log", "own\n"),
    ];
    for (script, expected) in cases {
        let mut node = start_with_own_log();
        let mut file =
            File::options().append(true).open(node.output_directory.join("log")).unwrap();
        run_script(&mut node, script);
        node.publish(2, node.seal(2));
        file.write_all(b"last\n").unwrap();
        assert_eq!(node.read_output("log"), expected, "{script}");
    }
}

#[test]
fn change_by_another_writer_before_the_publication_keeps_both_versions() {
    let scripts = [
        (SEEK_SCRIPT, Some("old\nown\n")),
        ("echo own > log", Some("own\n")),
        ("echo own > new; mv new log", Some("own\n")),
        ("rm log", None),
    ];
    // The second edit keeps the length, and the clock may not have advanced.
    let edits = [
        ("echo other >> log", "old\nother\n"),
        ("echo OLD > log; touch -d 2001-02-03 log", "OLD\n"),
    ];
    for (script, own_content) in scripts {
        for (edit, other_content) in edits {
            let mut node = start_with_own_log();
            run_script(&mut node, script);
            let record = node.seal(2);
            run_natively(&node.output_directory, edit);
            node.service.publish(Epoch(2), 0, record);
            let event = format!("{:?}", node.receive_event());
            assert!(event.contains("give each job its own file"), "{script}; {edit}: {event}");
            mark_job_finished(&node.output_directory, node.job_id, &Outcome::Failed(event))
                .unwrap();
            assert_eq!(node.read_output("log"), other_content, "{script}");
            let kept = node.output_directory.join(".respare/unpublished/files/log");
            assert_eq!(fs::read_to_string(kept).ok().as_deref(), own_content, "{script}");
        }
    }
}

#[test]
fn lines_that_the_program_discards_later_are_no_conflict() {
    let mut node = start_with_own_log();
    run_script(&mut node, "echo first > log");
    run_natively(&node.output_directory, "echo other >> log");
    run_script(&mut node, "echo second > log");
    node.publish(2, node.seal(2));
    assert_eq!(node.read_output("log"), "second\n");
}

#[test]
fn edit_of_a_published_file_is_visible_at_once() {
    let edits = [
        ("echo edited > log", "edited\n"),
        ("sed -i s/old/edited/ log", "edited\n"),
        ("echo other >> log", "old\nother\n"),
        ("mv log moved", ""),
    ];
    for (edit, expected) in edits {
        let mut node = start_with_own_log();
        // A second edit finds a copy that was made from the published file.
        for epoch in 2..4 {
            run_natively(&node.output_directory, edit);
            assert_eq!(run_script(&mut node, "cat log 2> /dev/null"), expected, "{edit}");
            run_script(&mut node, "echo own >> log");
            node.publish(2 * epoch, node.seal(2 * epoch));
            assert_eq!(node.read_output("log"), format!("{expected}own\n"), "{edit}");
            run_natively(&node.output_directory, "echo old > log; touch -d 2001-02-03 log");
            assert_eq!(run_script(&mut node, "cat log"), "old\n", "{edit}");
        }
    }
}

#[test]
fn file_that_the_user_creates_after_its_removal_is_visible_at_once() {
    let mut node = start_with_own_log();
    run_script(&mut node, "rm log");
    node.publish(2, node.seal(2));
    run_natively(&node.output_directory, "echo new > log");
    assert_eq!(run_script(&mut node, "cat log; echo own >> log"), "new\n");
    node.publish(3, node.seal(3));
    assert_eq!(node.read_output("log"), "new\nown\n");
}

#[test]
fn read_of_a_file_that_both_have_changed_ends_the_job() {
    let mut node = start_with_own_log();
    run_script(&mut node, "echo own >> log");
    run_natively(&node.output_directory, "echo other >> log");
    run_script(&mut node, "cat log");
    let event = format!("{:?}", node.receive_event());
    assert!(event.contains("give each job its own file"), "{event}");
}

/// Returns once the rank has opened `log`. It runs `script` when its stdin ends.
fn launch_holder(node: &mut Node, script: &str) -> Child {
    let mut rank =
        node.launch_in_generation(&format!("exec 3<> log; echo >&2; read line; {script}"));
    rank.stderr.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    rank
}

#[test]
fn holder_reads_an_edit_that_a_seal_has_followed() {
    for (edit, expected) in
        [("echo edited > log", "edited\n"), ("touch -d 2001-02-03 log", "old\n")]
    {
        let mut node = start_with_own_log();
        let mut rank = launch_holder(&mut node, "cat <&3 >&2");
        run_natively(&node.output_directory, edit);
        node.publish(2, node.seal(2));
        drop(rank.stdin.take());
        assert_eq!(String::from_utf8(rank.wait_with_output().unwrap().stderr).unwrap(), expected);
        assert_eq!(node.read_output("log"), expected);
    }
}

#[test]
fn holder_that_misses_an_edit_is_refused() {
    for (edit, is_refused) in [("echo edited > log", true), ("touch -d 2001-02-03 log", false)] {
        // No call sees the inode with which the held file is published, so the edit could be a replacement.
        let mut node = Node::start();
        let mut rank = node.launch_rank(0, true, "exec 3<> log; echo old >&3; echo >&2; read line");
        rank.stderr.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        node.publish(1, node.seal(1));
        run_natively(&node.output_directory, edit);
        node.service.seal(Epoch(2), true);
        let event = format!("{:?}", node.receive_event());
        assert!(
            event.contains(if is_refused { "while a rank holds it" } else { "Sealed" }),
            "{event}"
        );
        rank.wait().unwrap();
    }
}

#[test]
fn rotation_of_a_log_with_unsaved_lines_fails_only_the_generation() {
    // The second start has no sealed version of the log, only a copy of the published one.
    for (rotation, starts_again) in
        ["mv log log.1", "mv log log.1; : > log", "cp log log.1; : > log"]
            .into_iter()
            .flat_map(|rotation| [(rotation, false), (rotation, true)])
    {
        let mut node = start_with_own_log();
        if starts_again {
            node.launch_rank(1, true, "true").wait().unwrap();
        }
        run_script(&mut node, "echo first >> log");
        run_natively(&node.output_directory, rotation);
        assert_eq!(run_script(&mut node, "echo second >> log"), "", "{rotation}");
        node.service.seal(Epoch(2), true);
        let event = format!("{:?}", node.receive_event());
        assert!(event.contains("RoundFailed") && event.contains("Crashed"), "{rotation}: {event}");

        node.launch_rank(2, true, "echo first >> log; echo second >> log").wait().unwrap();
        node.publish(3, node.seal(3));
        assert_eq!(
            ["log.1", "log"].map(|name| node.read_output(name)),
            ["old\n", "first\nsecond\n"]
        );
    }
}

#[test]
fn write_to_a_held_file_that_was_moved_ends_the_job() {
    let mut node = start_with_own_log();
    let mut rank = launch_holder(&mut node, "read line <&3; echo own >&3");
    node.publish(2, node.seal(2));
    run_natively(&node.output_directory, "mv log log.1");
    rank.wait().unwrap();
    node.service.seal(Epoch(3), true);
    let event = format!("{:?}", node.receive_event());
    assert!(event.contains("while a rank held it open") && event.contains("Errored"), "{event}");
}

#[test]
fn program_sees_what_a_consumer_does_to_a_large_published_file() {
    let write = "mkdir -p run; rm -f run/restart; head -c 20000 /dev/zero > run/restart";
    let edits = [
        ("true", 20_000),
        ("gzip run/restart", 0),
        ("mv run/restart archived; chmod 400 archived", 0),
        ("echo edit >> run/restart", 20_005),
    ];
    for (edit, length) in edits {
        let mut node = start_with_own_log();
        // The second version follows a removal.
        for epoch in 2..4 {
            run_script(&mut node, write);
            node.publish(epoch, node.seal(epoch));
        }
        run_natively(&node.output_directory, edit);
        assert_eq!(
            run_script(&mut node, "ls run | grep -cx restart"),
            format!("{}\n", u8::from(length > 0))
        );
        run_script(&mut node, "echo own >> run/restart");
        node.publish(4, node.seal(4));
        let content = node.read_output("run/restart");
        assert_eq!((content.len(), content.ends_with("own\n")), (length + 4, true), "{edit}");
    }
}
