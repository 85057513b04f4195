//! The job's calls on files in temporary directories.

use std::io::Read;
use std::sync::Arc;
use std::time::{Duration, Instant};

use respare_rank_ipc::Lease;

use crate::Node;
use crate::overlay::{check_refusal, run_natively};

#[test]
fn removal_waits_while_the_lease_has_expired() {
    let (mut node, file) = (Node::start(), tempfile::NamedTempFile::new().unwrap());
    let lease = Arc::<Lease>::default();
    lease.renew_until(Instant::now());
    node.service.set_lease(lease.clone());
    let script = format!(
        "rm {0} & for index in $(seq 20); do cat input; done; test -e {0}; echo $? >&2; wait",
        file.path().display()
    );
    let (mut rank, mut status) = (node.launch_rank(0, true, &script), [0]);
    rank.stderr.as_mut().unwrap().read_exact(&mut status).unwrap();
    assert_eq!(&status, b"0");
    lease.renew_until(Instant::now() + Duration::from_secs(3600));
    assert!(rank.wait().unwrap().success());
    assert!(!file.path().exists());
}

/// Returns a directory with the hard links `first` and `tree/second`, and the start of a script that uses it as `$D`.
fn create_hard_links() -> (tempfile::TempDir, String) {
    let directory = tempfile::tempdir().unwrap();
    run_natively(directory.path(), "mkdir tree; echo old > tree/second; ln tree/second first");
    let start = format!("set -e; D={};", directory.path().display());
    (directory, start)
}

#[test]
fn write_that_a_moved_hard_link_would_miss_is_refused() {
    for script in [
        "mv $D/first result; echo new > result",
        "mv $D/first result; echo new >> $D/tree/second",
        "mv $D/first result; mv result renamed; echo new 1<> renamed",
        "mv $D/first result; mv $D/tree/second $D/renamed; echo new 1<> $D/renamed",
        "mv $D/tree tree; echo new > tree/second",
    ] {
        let (_directory, start) = create_hard_links();
        check_refusal(&mut Node::start(), &(start + script), "the other name would miss the write");
    }
}

#[test]
fn moved_hard_link_can_be_read_and_replaced() {
    for (script, expected) in [
        ("cat <> result > copy; cat <> $D/tree/second >> copy; mv copy result", "old\nold\n"),
        ("mv $D/tree/second other; echo new > other", "new\n"),
        ("rm $D/tree/second; echo new >> result", "old\nnew\n"),
        ("rm result; echo new > result; echo new >> result; echo > $D/tree/second", "new\nnew\n"),
    ] {
        let (mut node, (_directory, start)) = (Node::start(), create_hard_links());
        let rank = node.launch_rank(0, true, &format!("{start} mv $D/first result; {script}"));
        let output = rank.wait_with_output().unwrap();
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        node.publish(1, node.seal(1));
        assert_eq!(node.read_output("result"), expected, "{script}");
    }
}
