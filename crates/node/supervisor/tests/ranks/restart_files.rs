//! Programs that write their own restart files.

use std::fs;

use respare_types::ranks::CheckpointMode::{Background, Blocking};
use respare_types::ranks::{Cut, RankCommand, RankEvent, RankFailureKind};

use crate::cluster::{Cluster, wait_for, wait_until};

pub fn list_trials() -> Vec<libtest_mimic::Trial> {
    crate::list_trials![
        files_and_regions_share_an_epoch,
        checkpoint_is_due_on_all_ranks_or_none,
        file_that_is_still_open_is_not_saved,
        directory_outside_ram_is_refused,
    ]
}

fn check_due_counts(cluster: &Cluster, expected: u32) {
    let get_counts = || -> Vec<u32> {
        let lines = cluster.stderr_lines.lock().unwrap();
        lines.iter().filter_map(|line| line.split_once("due count ")?.1.parse().ok()).collect()
    };
    wait_until(|| get_counts().len() == 4);
    assert_eq!(get_counts(), [expected; 4]);
}

fn files_and_regions_share_an_epoch() {
    for mode in [Background, Blocking] {
        let mut cluster = Cluster::start(&["files"], |_| {});
        cluster.save_epoch(mode, 0);
        cluster.save_epoch(mode, 10);
        cluster.roll_back();
        cluster.stop_and_check_output();
        check_due_counts(&cluster, 3);
        cluster.nodes.clear();
        wait_until(|| fs::read_dir(cluster.ram_directory.path()).unwrap().count() == 0);
    }
}

fn checkpoint_is_due_on_all_ranks_or_none() {
    let mut cluster = Cluster::start(&["files", "invalid"], |_| {});
    // Due: rank 1 declares its files invalid.
    cluster.request_snapshots(Background, false, 0);
    let reason = wait_for!(cluster.nodes[0], RankEvent::SnapshotRefused { reason, .. } => reason);
    assert_eq!(reason, "rank 1 declared its restart files invalid");
    cluster.discard_epoch();
    // Not due: only one node receives the cut.
    let cut = Cut::AtCall {
        call: cluster.hold_ranks(),
        mode: Background,
        wait: false,
        requests_stop: false,
    };
    cluster.nodes[0].supervisor.send(RankCommand::TakeSnapshot { epoch: cluster.epoch, cut });
    cluster.discard_epoch();
    // Due: the abort arrives long before the slower ranks reach the cut.
    cluster.request_snapshots(Blocking, false, 50);
    cluster.discard_epoch();
    cluster.stop_and_check_output();
    check_due_counts(&cluster, 3);
}

fn file_that_is_still_open_is_not_saved() {
    let mut cluster = Cluster::start(&["files", "open-file"], |_| {});
    cluster.request_snapshots(Background, false, 0);
    let failure = cluster.nodes[0].wait_for_failure();
    assert_eq!((failure.rank.0, failure.kind), (1, RankFailureKind::Errored));
    assert!(failure.description.contains(r#""partial" cannot be saved: it is still open"#));
}

fn directory_outside_ram_is_refused() {
    let directory = tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut cluster =
        Cluster::start(&["files"], |config| config.ram_directory = directory.path().into());
    cluster.request_snapshots(Background, false, 0);
    let message = wait_for!(cluster.nodes[0], RankEvent::NodeFault(message) => message);
    assert!(message.contains("it is not in RAM"), "{message}");
}
