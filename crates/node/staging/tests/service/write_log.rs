//! A seal reads only the written blocks of an open file, and misses no way to write.

use std::fs;
use std::io::{Read, Write};
use std::process::Command;

use crate::Node;

const LOGGED_WAYS: [&str; 5] = ["write", "append", "pwritev", "stream", "reopen"];
const OTHER_WAYS: [&str; 16] = [
    "wide",
    "direct",
    "dprintf",
    "sendfile",
    "splice",
    "aio",
    "child",
    "map",
    "store",
    "unmap",
    "map-briefly",
    "map-directly",
    "punch",
    "ftruncate",
    "truncate",
    "scatter",
];
/// Three blocks are compared and copied, and the file has 512.
const MAX_READ_BYTES: u64 = 1 << 20;

/// Returns the bytes that the output thread has read. Its helper threads start only after it has
/// taken 16 MiB of blocks for itself.
fn count_read_bytes(thread_path: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/{thread_path}/io")).unwrap();
    text.lines().find_map(|line| line.strip_prefix("rchar: ")?.parse().ok()).unwrap()
}

#[test]
fn seal_reads_only_logged_blocks_and_misses_no_write() {
    let mut node = Node::start();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/service/writers.c");
    let program = node.launch_directory.path().join("writers");
    assert!(
        Command::new("cc").args([source, "-lrt", "-o"]).arg(program).status().unwrap().success()
    );
    let mut rank = node.launch_rank(0, true, "exec ./writers");
    let ways = OTHER_WAYS.into_iter().flat_map(|way| [way, "write"]);
    let ways = ["fill"].into_iter().chain(LOGGED_WAYS).chain(ways);
    let mut is_mapped = false;
    for (epoch, way) in (1..).zip(ways) {
        writeln!(rank.stdin.as_mut().unwrap(), "{way}").unwrap();
        let mut answer = [0];
        rank.stderr.as_mut().unwrap().read_exact(&mut answer).unwrap();
        assert_eq!(&answer, b"\n", "{way} failed");
        // The answer is itself a write, which must end before the cut.
        while !fs::read_to_string(format!("/proc/{}/stat", rank.id())).unwrap().contains(") S ") {
            std::thread::yield_now();
        }

        let count_output_bytes =
            || node.output_thread.get().map_or(0, |path| count_read_bytes(path));
        let previous_bytes = count_output_bytes();
        let record = node.seal(epoch);
        let read_bytes = count_output_bytes() - previous_bytes;
        node.publish(epoch, record);
        let working_copy = fs::read(format!("/proc/{}/fd/3", rank.id())).unwrap();
        let published = fs::read(node.output_directory.join("history")).unwrap();
        assert!(published == working_copy, "the change by {way} is missing");
        is_mapped = way == "map" || is_mapped && way != "unmap";
        if LOGGED_WAYS.contains(&way) && !is_mapped {
            assert!(
                (1..MAX_READ_BYTES).contains(&read_bytes),
                "{way} in epoch {epoch}: {read_bytes} bytes"
            );
        }
    }
    drop(rank.stdin.take());
    assert!(rank.wait().unwrap().success());
}
