//! Every state of the published files is one that the program has had, in the program's order, also
//! when the publisher crashes at any point.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use rand::prelude::*;
use respare_publisher::complete_last_publication;
use respare_publisher::directory::{OutputDirectory, list_directory};
use respare_publisher::error::OutputError;
use respare_publisher::faults::{run_with_fault, run_with_handler};
use respare_publisher::publisher::Publisher;
use respare_publisher::publishing_lock::PublishingLock;
use respare_publisher::record::OutputRecord;
use respare_types::{Epoch, Generation};

use crate::Node;
use crate::overlay::run_natively;

const SEED_COUNT: u64 = 60;

type Files = BTreeMap<String, Vec<u8>>;

/// The calls of `file_calls.c`, and the states through which they take the files.
#[derive(Default)]
struct Program {
    arguments: String,
    call_count: u8,
    contents: Vec<Vec<u8>>,
    /// The indexes into `contents`, by name, and by descriptor with whether that appends.
    names: BTreeMap<String, usize>,
    descriptors: BTreeMap<usize, (usize, bool)>,
    /// Each with the name that the next call changes in place, if any.
    states: Vec<(Files, Option<String>)>,
}

impl Program {
    fn add_state(&mut self) {
        let files =
            self.names.iter().map(|(name, &index)| (name.clone(), self.contents[index].clone()));
        self.states.push((files.collect(), None));
    }

    /// Adds `calls`, such as `open 0 NAME w|a|r; write 0 OFFSET LENGTH; truncate 0 LENGTH; close 0;
    /// rename SOURCE TARGET; remove NAME; link NAME TARGET; touch NAME`.
    fn add_calls(&mut self, calls: &str) {
        for call in calls.split(';') {
            let mut words = Vec::from_iter(call.split_whitespace());
            if let ["touch", name] = words[..] {
                self.add_calls(&format!("open 9 {name} w; write 9 0 1; close 9"));
                continue;
            }
            words.resize(4, "0");
            self.call_count = self.call_count % u8::MAX + 1;
            self.arguments += &format!(" {} {}", words.join(" "), self.call_count);
            self.apply_call(&words);
            self.add_state();
        }
    }

    fn apply_call(&mut self, words: &[&str]) {
        let parse_number = |index: usize| words[index].parse::<usize>().unwrap();
        match words[0] {
            "open" => {
                let index = *self.names.entry(words[2].into()).or_insert(self.contents.len());
                self.contents.resize(self.contents.len().max(index + 1), Vec::new());
                if words[3] == "w" {
                    self.contents[index].clear();
                }
                self.descriptors.insert(parse_number(1), (index, words[3] == "a"));
            }
            "link" => {
                self.names.insert(words[1].into(), self.contents.len());
                self.contents.push(words[2].into());
            }
            "close" => drop(self.descriptors.remove(&parse_number(1))),
            "remove" => drop(self.names.remove(words[1])),
            // POSIX allows a moment in which both names exist.
            "rename" => {
                self.names.insert(words[2].into(), self.names[words[1]]);
                self.add_state();
                self.names.remove(words[1]);
            }
            call => {
                let (index, is_append) = self.descriptors[&parse_number(1)];
                let name = self.names.iter().find(|(_, other)| **other == index);
                self.states.last_mut().unwrap().1 = name.map(|(name, _)| name.clone());
                let content = &mut self.contents[index];
                if call == "truncate" {
                    return content.resize(parse_number(2), 0);
                }
                let start = if is_append { content.len() } else { parse_number(2) };
                let end = start + parse_number(3);
                content.resize(content.len().max(end), 0);
                content[start..end].fill(self.call_count);
            }
        }
    }

    fn add_random_call(&mut self, random: &mut StdRng) {
        let [name, target] =
            [(); 2].map(|()| *["a", "b", "old-a", "old-b"].choose(random).unwrap());
        let [offset, length] =
            [(); 2].map(|()| *[1, 7, 40, 20_000, 70_000].choose(random).unwrap());
        let descriptor = random.random_range(0..3);
        let is_open = self.descriptors.contains_key(&descriptor);
        // Writes to different files have an order only if another call is between them.
        let write = format!("write {descriptor} {offset} {length}; open 8 idle a; close 8");
        let call = match random.random_range(0..12) {
            0 if self.names.contains_key(name) => format!("remove {name}"),
            1 | 2 if self.names.contains_key(name) && name != target => {
                format!("rename {name} {target}")
            }
            3 => format!("touch {name}"),
            4 => format!("touch marker-{}", self.call_count),
            5 if is_open => format!("close {descriptor}"),
            // The first two files are published before these calls.
            6 if is_open && self.descriptors[&descriptor].0 >= 2 => {
                format!("truncate {descriptor} {length}; open 8 idle a; close 8")
            }
            _ if is_open => write,
            _ => {
                format!("open {descriptor} {name} {}", ["w", "a", "r", "r"].choose(random).unwrap())
            }
        };
        self.add_calls(&call);
    }

    /// Runs the calls since the last run as a rank, and seals `epoch`.
    fn run_and_seal(&mut self, node: &mut Node, epoch: u64) -> Vec<u8> {
        let script = format!("exec ./file-calls{}", std::mem::take(&mut self.arguments));
        let mut rank = match epoch {
            1 => node.launch_rank(0, true, &script),
            _ => node.launch_in_generation(&script),
        };
        assert!(rank.wait().unwrap().success(), "{script}");
        self.descriptors.clear();
        node.seal(epoch)
    }
}

/// The content of a symbolic link is its target.
fn read_files(directory: &Path) -> Files {
    let read_file = |path: PathBuf| {
        let target = fs::read_link(&path).map(|target| target.into_os_string().into_vec());
        let content = target.or_else(|_| fs::read(&path)).ok()?;
        Some((path.file_name()?.display().to_string(), content))
    };
    list_directory(directory).unwrap().into_iter().filter_map(read_file).collect()
}

/// Removes the states before the first one that `directory` has.
fn advance_states(states: &mut Vec<(Files, Option<String>)>, directory: &Path, description: &str) {
    let files = read_files(directory);
    let is_match = |(expected, patched_name): &(Files, Option<String>)| {
        let is_equal = |(name, content): (&String, &Vec<u8>)| {
            Some(name) == patched_name.as_ref() || files[name] == *content
        };
        files.keys().eq(expected.keys()) && expected.iter().all(is_equal)
    };
    let summary =
        Vec::from_iter(files.iter().map(|(name, content)| (name, content.len(), content.last())));
    let index = states.iter().position(is_match);
    states
        .drain(..index.unwrap_or_else(|| panic!("{description}: no later state has {summary:?}")));
}

/// Publishes `first_calls` as one epoch and the calls of `add_calls` as the next, with a publisher that
/// crashes at ever later points. With an odd `seed`, the next command takes over after the first crash.
fn check_order(
    executable: &Path,
    first_calls: &str,
    add_calls: impl FnOnce(&mut Program),
    seed: u64,
) {
    let (mut node, mut program) = (Node::start(), Program::default());
    std::os::unix::fs::symlink(executable, node.launch_directory.path().join("file-calls"))
        .unwrap();
    program.add_calls(first_calls);
    let record = program.run_and_seal(&mut node, 1);
    node.publish(1, record);
    program.states.drain(..program.states.len() - 1);
    add_calls(&mut program);
    let description = format!("seed {seed},{}", program.arguments);
    let record: OutputRecord = postcard::from_bytes(&program.run_and_seal(&mut node, 2)).unwrap();

    let expected = program.states.last().unwrap().0.clone();
    let (states, root) = (Rc::new(RefCell::new(program.states)), &node.output_directory);
    let mut random = StdRng::seed_from_u64(seed);
    for attempt_index in 0.. {
        let (states, path, description) = (states.clone(), root.clone(), description.clone());
        let mut point_count = random.random_range(8..40) + attempt_index;
        let check_state = move || {
            advance_states(&mut states.borrow_mut(), &path, &description);
            point_count -= 1;
            if point_count == 0 { Err(OutputError::Other("crashed".into())) } else { Ok(()) }
        };
        let publish = || match seed % 2 == 1 && attempt_index > 0 {
            true => complete_last_publication(root),
            false => {
                Publisher::new(OutputDirectory::new(root, node.job_id), 0, None, Default::default())
                    .publish(Epoch(2), &record)
            }
        };
        match run_with_handler(check_state, publish) {
            Ok(()) => break,
            Err(error) => assert_eq!(error.to_string(), "crashed"),
        }
    }
    assert!(read_files(root) == expected, "{description}: the last state is wrong");
}

fn compile_program() -> (tempfile::TempDir, PathBuf) {
    let directory = tempfile::tempdir().unwrap();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/service/file_calls.c");
    run_natively(directory.path(), &format!("cc {source} -o file-calls"));
    let path = directory.path().join("file-calls");
    (directory, path)
}

#[test]
fn restart_cycles_of_one_epoch_are_published_in_order() {
    let (_directory, executable) = compile_program();
    let cycle =
        "open 0 restart w; write 0 0 70000; close 0; touch pointer.new; rename pointer.new pointer";
    for seed in 0..4 {
        let add_calls = |program: &mut Program| {
            for step in 1..4 {
                let marker = format!("ready-{step}");
                program.add_calls(&format!(
                    "{cycle}; link link.new {marker}; rename link.new latest; touch {marker}"
                ));
            }
        };
        check_order(&executable, cycle, add_calls, seed);
    }
}

#[test]
fn writes_to_open_files_are_ordered_against_markers() {
    let (_directory, executable) = compile_program();
    for seed in 0..4 {
        let add_calls = |program: &mut Program| {
            program.add_calls("open 0 log w; open 1 history r");
            for step in 1..4 {
                let offset = 300_000 + 100 * step;
                program.add_calls(&format!(
                    "write 0 {step}0 10; touch logged-{step}; write 1 {offset} 100; write 1 4 4; touch ready-{step}"
                ));
            }
        };
        check_order(&executable, "open 0 history w; write 0 0 300000", add_calls, seed);
    }
}

#[test]
fn random_calls_are_published_in_order() {
    let (_directory, executable) = compile_program();
    let first_calls = "open 0 old-a w; write 0 0 500000; open 1 old-b w; write 1 0 30; touch idle";
    for seed in 0..SEED_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let add_calls =
            |program: &mut Program| (0..30).for_each(|_| program.add_random_call(&mut random));
        check_order(&executable, first_calls, add_calls, seed);
    }
}

#[test]
fn versions_of_a_scratch_file_are_merged() {
    let mut node = Node::start();
    let script = "index=0; while [ $index -lt 10000 ]; do
                      printf %20000s $index > scratch; index=$((index + 1)); done; echo > ready";
    assert!(node.launch_rank(0, true, script).wait().unwrap().success());
    let record = node.seal(1);
    assert!(record.len() < 2000, "the record has {} bytes", record.len());
    let sealed = OutputDirectory::new(&node.output_directory, node.job_id).get_sealed_path();
    assert_eq!(list_directory(&sealed).unwrap().len(), 2);
    node.publish(1, record);
    assert_eq!(node.read_output("scratch"), format!("{:20000}", 9999));
}

/// Runs `scripts` as the epochs 1 and 2, and publishes the first. Returns the record of the second.
fn seal_second_script(node: &mut Node, scripts: [&str; 2]) -> OutputRecord {
    assert!(node.launch_rank(0, true, scripts[0]).wait().unwrap().success());
    node.publish(1, node.seal(1));
    assert!(node.launch_in_generation(scripts[1]).wait().unwrap().success());
    postcard::from_bytes(&node.seal(2)).unwrap()
}

/// Publishes `record` with a crash at `point_index`, calls `inspect`, and lets a successor or the next command
/// complete it. Returns whether the publication has that many fault points.
fn publish_with_crash(
    node: &Node,
    record: &OutputRecord,
    point_index: usize,
    inspect: impl FnOnce(),
) -> bool {
    let directory = OutputDirectory::new(&node.output_directory, node.job_id);
    let publish =
        || Publisher::new(directory.clone(), 0, None, Default::default()).publish(Epoch(2), record);
    let result = run_with_fault(point_index, || Err(OutputError::Other("crashed".into())), publish);
    inspect();
    match point_index % 2 {
        0 => publish().unwrap(),
        _ => complete_last_publication(&node.output_directory).unwrap(),
    }
    result.is_some()
}

#[test]
fn published_files_have_one_link_once_their_marker_appears() {
    let script =
        "mkdir new; for name in direct temporary new/tile; do head -c 20000 /dev/zero > $name; done
                  mv temporary renamed; mv new tree; echo > ready";
    for point_index in 0.. {
        let mut node = Node::start();
        let record = seal_second_script(&mut node, ["echo > direct", script]);
        let check_link_counts = || {
            let read_count = |name| node.output_directory.join(name).metadata().unwrap().nlink();
            assert_eq!(
                ["direct", "renamed", "tree/tile"].map(read_count),
                [1; 3],
                "at {point_index}"
            );
        };
        let has_crashed = publish_with_crash(&node, &record, point_index, || {
            if node.output_directory.join("ready").exists() {
                check_link_counts();
            }
        });
        check_link_counts();
        if !has_crashed {
            return assert!(point_index > 20);
        }
    }
}

/// Lets a consumer take the directory `restart` at each fault point of the epoch that renames it.
fn check_renamed_directory(has_replay: bool) {
    let create = "mkdir -p new/sub; echo 1 > new/small; head -c 20000 /dev/zero > new/sub/large; ln -s small new/link";
    let mut consumed_count = 0;
    for point_index in 0.. {
        let mut node = Node::start();
        let mut record = seal_second_script(&mut node, [create, "mv new restart"]);
        let batch = std::sync::Arc::get_mut(record.batches.last_mut().unwrap()).unwrap();
        batch.journal.has_overflowed = !has_replay;
        // The plan of the seal has the whole journal.
        let directory = OutputDirectory::new(&node.output_directory, node.job_id);
        respare_publisher::prepare_plans(&directory, 0, Generation(0), Epoch(2), &record.batches)
            .unwrap();
        let [path, archived] = ["restart", "archived"].map(|name| node.output_directory.join(name));
        let mut is_consumed = false;
        let has_crashed = publish_with_crash(&node, &record, point_index, || {
            is_consumed = fs::rename(&path, &archived).is_ok();
        });
        let tree = if is_consumed { &archived } else { &path };
        let lengths = ["small", "sub/large", "link"]
            .map(|name| fs::read(tree.join(name)).ok().map(|it| it.len()));
        assert_eq!(lengths, [2, 20_000, 2].map(Some), "at {point_index}");
        assert_eq!(path.exists(), !is_consumed, "at {point_index}");
        consumed_count += u32::from(is_consumed);
        if !has_crashed {
            return assert!(consumed_count > 5 && !node.output_directory.join("new").exists());
        }
    }
}

#[test]
fn renamed_directory_appears_complete_and_once() {
    check_renamed_directory(true);
}

#[test]
fn renamed_directory_appears_complete_in_an_epoch_without_a_replay() {
    check_renamed_directory(false);
}

#[test]
fn appender_follows_the_rename_of_a_published_file() {
    for (script, name) in
        [("mv run/log run/old", "run/old"), ("mv run year; mv year final", "final/log")]
    {
        for point_index in 0.. {
            let mut node = Node::start();
            let record = seal_second_script(&mut node, ["mkdir run; echo own > run/log", script]);
            let mut file = fs::File::options()
                .append(true)
                .open(node.output_directory.join("run/log"))
                .unwrap();
            let has_crashed = publish_with_crash(&node, &record, point_index, || {});
            file.write_all(b"other\n").unwrap();
            assert_eq!(node.read_output(name), "own\nother\n", "{script} at {point_index}");
            assert_eq!(file.metadata().unwrap().nlink(), 1, "{script} at {point_index}");
            if !has_crashed {
                break;
            }
        }
    }
}

#[test]
fn appender_follows_a_rename_in_an_epoch_without_a_replay() {
    for script in ["mv log old", "mv old older; mv log old; echo next > log"] {
        for point_index in 0.. {
            let mut node = Node::start();
            let mut record =
                seal_second_script(&mut node, ["echo 1 > old; echo own > log", script]);
            let batch = std::sync::Arc::get_mut(record.batches.last_mut().unwrap()).unwrap();
            batch.journal.has_overflowed = true;
            let directory = OutputDirectory::new(&node.output_directory, node.job_id);
            respare_publisher::prepare_plans(
                &directory,
                0,
                Generation(0),
                Epoch(2),
                &record.batches,
            )
            .unwrap();
            let mut file =
                fs::File::options().append(true).open(directory.root.join("log")).unwrap();
            let has_crashed = publish_with_crash(&node, &record, point_index, || {});
            file.write_all(b"other\n").unwrap();
            assert_eq!(node.read_output("old"), "own\nother\n", "{script} at {point_index}");
            assert_eq!(file.metadata().unwrap().nlink(), 1, "{script} at {point_index}");
            if !has_crashed {
                break;
            }
        }
    }
}

/// Fences the publisher of `node`. Returns a function that waits until a later one counts as ended: a child that
/// another test has just forked shares its lock.
fn watch_publishers(node: &Node) -> impl Fn() {
    let directory = OutputDirectory::new(&node.output_directory, node.job_id);
    PublishingLock::acquire(&directory).and_then(|lock| lock.fence_predecessors()).unwrap();
    move || {
        let list_entries =
            |path: PathBuf| fs::read_dir(path).into_iter().flatten().map(|it| it.unwrap().path());
        for path in list_entries(directory.staging.join("publisher"))
            .flat_map(list_entries)
            .flat_map(list_entries)
        {
            if path.file_name().unwrap().to_string_lossy().starts_with("alive-") {
                let file = fs::File::open(path).unwrap();
                file.lock().and_then(|()| file.unlock()).unwrap();
            }
        }
    }
}

#[test]
fn appender_follows_a_file_that_one_epoch_changes_and_renames() {
    for (script, expected) in [
        ("echo a >> log; mv log old; echo next > log", "own\na\n"),
        ("mv log old; echo next > log; echo b >> old", "own\nb\n"),
        ("echo a >> log; mv log old; echo next > log; echo b >> old", "own\na\nb\n"),
        ("echo a > log; mv log old; echo next > log", "a\n"),
        ("echo a > log; echo > marker; echo bc > log; mv log old; echo next > log", "bc\n"),
        ("mv log old; echo next > log; echo b > old", "b\n"),
    ] {
        for point_index in 0.. {
            let mut node = Node::start();
            let record = seal_second_script(&mut node, ["echo own > log", script]);
            let mut file =
                fs::File::options().append(true).open(node.output_directory.join("log")).unwrap();
            let has_crashed =
                publish_with_crash(&node, &record, point_index, watch_publishers(&node));
            file.write_all(b"other\n").unwrap();
            let actual = ["old", "log"].map(|name| node.read_output(name));
            assert_eq!(
                actual,
                [&format!("{expected}other\n"), "next\n"],
                "{script} at {point_index}"
            );
            if !has_crashed {
                break;
            }
        }
    }
}

#[test]
fn appends_follow_a_log_that_is_rotated_before_their_publication() {
    for point_index in 0.. {
        let mut node = Node::start();
        let scripts = ["echo 1 > log", "echo 2 >> log; echo x > marker; echo 3 >> log"];
        let record = seal_second_script(&mut node, scripts);
        let directory = OutputDirectory::new(&node.output_directory, node.job_id);
        respare_publisher::prepare_plans(&directory, 0, Generation(0), Epoch(2), &record.batches)
            .unwrap();
        fs::rename(directory.root.join("log"), directory.root.join("log.1")).unwrap();
        let publish = || {
            Publisher::new(directory.clone(), 0, None, Default::default())
                .publish(Epoch(2), &record)
        };
        let wait_for_publisher = watch_publishers(&node);
        let crash = || Err(OutputError::Other("crashed".into()));
        let has_crashed = run_with_fault(point_index, crash, publish).is_some();
        wait_for_publisher();
        publish().unwrap();
        assert_eq!(node.read_output("log.1"), "1\n2\n3\n", "at {point_index}");
        assert!(!directory.root.join("log").exists(), "at {point_index}");
        if !has_crashed {
            break;
        }
    }
}

#[test]
fn line_that_is_appended_before_the_publication_of_a_rename_is_kept() {
    let mut node = Node::start();
    let record = seal_second_script(&mut node, ["echo own > log", "mv log old"]);
    let mut file =
        fs::File::options().append(true).open(node.output_directory.join("log")).unwrap();
    file.write_all(b"other\n").unwrap();
    node.publish(2, postcard::to_stdvec(&record).unwrap());
    assert_eq!(node.read_output("old"), "own\nother\n");
    assert!(!node.output_directory.join("log").exists());
}

/// The threshold is read once per process.
#[test]
fn calls_on_large_files_are_published_in_order() {
    let names = [
        "order::random_calls_are_published_in_order",
        "order::restart_cycles_of_one_epoch_are_published_in_order",
        "order::writes_to_open_files_are_ordered_against_markers",
        "order::published_files_have_one_link_once_their_marker_appears",
        "overlay::modes_and_times_are_published",
    ];
    let output = std::process::Command::new(std::env::current_exe().unwrap())
        .env("RESPARE_TEST_MAX_SMALL_FILE_BYTES", "0")
        .arg("--exact")
        .args(names)
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(report.contains(&format!("ok. {} passed", names.len())), "{report}");
}
