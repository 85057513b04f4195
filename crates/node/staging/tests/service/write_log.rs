//! A seal reads only the written blocks of an open file, and misses no way to write.

use std::fs;
use std::io::{Read, Write};

use crate::Node;
use crate::overlay::run_natively;

const LOGGED_WAYS: [&str; 5] = ["write", "append", "pwritev", "stream", "reopen"];
const OTHER_WAYS: [&str; 18] = [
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
    "map-before-restore",
    "map-directly",
    "map-read-only-inline",
    "punch",
    "ftruncate",
    "truncate",
    "scatter",
];
/// Each sequence changes the file with calls that no wrapper sees, and then removes that code.
const DIRECT_WAYS: [&[&str]; 6] = [
    &["inline-map", "inline-map", "unload", "unload"],
    &["inline-punch", "unload"],
    &["inline-unknown", "unload"],
    &["inline-branch", "unload"],
    &["inline-briefly"],
    &["generated", "mark-tail", "call-pointer", "discard"],
];
/// These disable the log for the life of the process.
const LAST_WAYS: [&str; 3] = ["libc-handle", "mark-tail", "call-pointer"];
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
    let sources = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/service");
    let script = format!(
        "cc {sources}/writers.c -fPIE -pie -lrt -ldl -o writers
         for name in map punch unknown branch; do
             cc -O2 -shared -fPIC -DVARIANT=$name {sources}/direct_calls.c -o lib$name.so
         done"
    );
    run_natively(node.launch_directory.path(), &script);
    let mut rank = node.launch_rank(0, true, "exec ./writers");
    let ways = OTHER_WAYS.into_iter().flat_map(|way| [way, "write"]);
    let direct_ways = DIRECT_WAYS.iter().flat_map(|ways| ways.iter().copied().chain(["write"]));
    // Libraries with inline system calls must not make the agent distrust the log.
    let first_ways = ["fill", "libraries"].into_iter().chain(LOGGED_WAYS);
    let ways = first_ways.chain(direct_ways).chain(ways).chain(LAST_WAYS);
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
