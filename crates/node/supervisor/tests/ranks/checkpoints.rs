//! Epochs and restores of registered regions.

use std::collections::HashSet;
use std::sync::Arc;

use respare_shard::{BufferPool, Part, Shard};
use respare_types::ranks::CheckpointMode::{Background, Blocking};
use respare_types::ranks::{RankCommand, RankEvent, RankFailureKind};
use rustix::process::Signal;

use crate::cluster::{Cluster, RANK_COUNT, send_signal, wait_for};

pub fn list_trials() -> Vec<libtest_mimic::Trial> {
    crate::list_trials![
        survivors_roll_back_in_place,
        raw_ranks_are_relaunched,
        each_rank_keeps_one_buffer,
        epoch_opens_after_its_allocation,
        discards_at_any_point_lose_nothing,
        overlapping_rollbacks_converge,
        corrupt_snapshot_waits_for_another_restore,
        rank_lost_before_blocking_commit_loses_the_shard,
        stop_request_survives_a_rollback,
        finalized_rank_refuses_the_snapshot,
        unequal_steps_are_an_error,
        memory_budget_limits_the_mode,
        packed_regions_survive_rollbacks,
    ]
}

fn survivors_roll_back_in_place() {
    for mode in [Background, Blocking] {
        let mut cluster = Cluster::start(&["safe"], |_| {});
        cluster.save_epoch(mode, 0);
        assert_eq!(cluster.resume.unwrap().step.0, 0);
        cluster.save_epoch(mode, 10);
        send_signal(cluster.wait_for_pid(2), Signal::KILL);
        let failure = cluster.nodes[1].wait_for_failure();
        assert_eq!((failure.rank.0, failure.kind), (2, RankFailureKind::Killed));
        cluster.roll_back();
        cluster.save_epoch(mode, 10);
        assert_eq!(cluster.count_launches(), 1);
        cluster.stop_and_check_output();
    }
}

fn raw_ranks_are_relaunched() {
    for mode in [Background, Blocking] {
        let mut cluster = Cluster::start(&["raw"], |_| {});
        cluster.save_epoch(mode, 0);
        cluster.save_epoch(mode, 30);
        cluster.roll_back();
        cluster.save_epoch(mode, 10);
        assert_eq!(cluster.count_launches(), RANK_COUNT as usize);
        cluster.stop_and_check_output();
    }
}

fn each_rank_keeps_one_buffer() {
    for mode in [Background, Blocking] {
        let mut cluster = Cluster::start(&["safe"], |_| {});
        let mut buffer_ids = HashSet::new();
        for _ in 0..30 {
            cluster.save_epoch(mode, 0);
            let parts = cluster.nodes[0].saved_shard.as_ref().unwrap().get_parts();
            let snapshots = parts.iter().filter_map(Part::get_slot_list);
            buffer_ids.extend(snapshots.map(|slots| slots.describe_store().0.id));
        }
        assert_eq!(buffer_ids.len(), 2, "{mode}");
    }
}

fn epoch_opens_after_its_allocation() {
    let mut cluster = Cluster::start(&["safe"], |_| {});
    // A blocking epoch extends no store, so that begins only when the ranks compute again.
    cluster.save_epoch(Blocking, 0);
    cluster.roll_back();
    cluster.hold_ranks();
    for node in &cluster.nodes {
        for part in node.saved_shard.as_ref().unwrap().get_parts() {
            let Some(slots) = part.get_slot_list() else { continue };
            let allocated_bytes = slots.describe_store().0.allocated_bytes;
            assert!(allocated_bytes >= 2 * part.get_manifest().length, "{allocated_bytes} bytes");
        }
    }
    cluster.discard_epoch();
    cluster.stop_and_check_output();
}

fn discards_at_any_point_lose_nothing() {
    let mut cluster = Cluster::start(&["safe"], |_| {});
    for round in 0..60 {
        let mode = if round % 2 == 0 { Background } else { Blocking };
        match round % 5 {
            0 => drop(cluster.hold_ranks()),
            1 => {
                cluster.epoch.0 += 1;
                cluster.broadcast(RankCommand::HoldRanks { epoch: cluster.epoch, interval: None });
            }
            2 => {
                cluster.request_snapshots(mode, round % 3 == 0, 0);
                cluster.wait_for_snapshots();
            }
            3 => {
                cluster.request_snapshots(mode, round % 3 == 0, 0);
                std::thread::sleep(std::time::Duration::from_micros(100 * round));
            }
            _ => {
                cluster.save_epoch(mode, 0);
                cluster.request_snapshots(mode, false, 0);
                cluster.discard_epoch();
                cluster.roll_back();
                continue;
            }
        }
        cluster.discard_epoch();
    }
    cluster.stop_and_check_output();
}

fn overlapping_rollbacks_converge() {
    for interface in ["safe", "raw"] {
        let mut cluster = Cluster::start(&[interface], |_| {});
        cluster.roll_back();
        cluster.save_epoch(Background, 0);
        cluster.save_epoch(Background, 5);
        for round in 0..40 {
            cluster.roll_back();
            std::thread::sleep(std::time::Duration::from_micros(round * round * 5));
        }
        cluster.stop_and_check_output();
    }
}

fn corrupt_snapshot_waits_for_another_restore() {
    // The first offset is in the region table.
    for offset in [9, 140_000] {
        let mut cluster = Cluster::start(&["safe"], |_| {});
        cluster.save_epoch(Background, 0);
        cluster.save_epoch(Background, 5);
        let intact = cluster.nodes[0].saved_shard.take().unwrap();
        let mut parts = intact.get_parts().to_vec();
        let (manifest, bytes) =
            (parts[1].get_manifest().clone(), parts[1].read_verified().unwrap());
        let mut buffer = BufferPool::new().acquire(bytes.len(), None).unwrap();
        buffer[..bytes.len()].copy_from_slice(&bytes);
        buffer[offset] ^= 1;
        parts[1] = Part::from_buffer(manifest.label, buffer, manifest.length, manifest.checksums);
        cluster.nodes[0].saved_shard = Some(Arc::new(Shard::new(intact.get_step(), parts)));
        cluster.roll_back();
        let epoch = wait_for!(cluster.nodes[0], RankEvent::ShardLost { epoch } => epoch);
        assert_eq!(epoch, cluster.epoch);
        let generation = cluster.generation;
        cluster.nodes[0].supervisor.send(RankCommand::Restore { generation, shard: intact });
        cluster.stop_and_check_output();
    }
}

fn rank_lost_before_blocking_commit_loses_the_shard() {
    let mut cluster = Cluster::start(&["safe"], |_| {});
    cluster.request_snapshots(Blocking, false, 0);
    cluster.wait_for_snapshots();
    send_signal(cluster.wait_for_pid(0), Signal::KILL);
    cluster.broadcast(RankCommand::CommitSnapshot { epoch: cluster.epoch, stop_requested: false });
    // A rollback must not overtake the copy on the other node.
    cluster.roll_back();
    wait_for!(cluster.nodes[0], RankEvent::ShardLost { .. } => ());
    let shard = wait_for!(cluster.nodes[1], RankEvent::SnapshotCommitted { shard, .. } => shard);
    cluster.wait_until_computing();
    shard.verify().unwrap();
}

fn stop_request_survives_a_rollback() {
    let mut cluster = Cluster::start(&["safe"], |_| {});
    cluster.save_epoch(Background, 0);
    cluster.request_snapshots(Blocking, true, 5);
    cluster.commit_snapshots(true);
    cluster.roll_back();
    cluster.stop_and_check_output();
}

fn finalized_rank_refuses_the_snapshot() {
    let mut cluster = Cluster::start(&["raw", "finalize"], |_| {});
    cluster.save_epoch(Background, 0);
    cluster.request_snapshots(Blocking, false, 20);
    let reason = wait_for!(cluster.nodes[0], RankEvent::SnapshotRefused { reason, .. } => reason);
    assert_eq!(reason, "rank 1 finalized before the cut");
    wait_for!(cluster.nodes[0], RankEvent::Finalizing { .. } => ());
    cluster.discard_epoch();
    cluster.roll_back();
    cluster.stop_and_check_output();
}

fn unequal_steps_are_an_error() {
    let mut cluster = Cluster::start(&["raw", "skew"], |_| {});
    cluster.request_snapshots(Background, false, 0);
    let failure = cluster.nodes[0].wait_for_failure();
    assert_eq!((failure.rank.0, failure.kind), (1, RankFailureKind::Errored));
    assert!(
        failure
            .description
            .starts_with("is at step 1 in its checkpoint call 0, but rank 0 is at step 0")
    );
}

fn packed_regions_survive_rollbacks() {
    for interface in ["safe", "raw"] {
        // After an OOM kill, every blocking epoch is packed.
        let mut cluster = Cluster::start(&[interface, "packable"], |config| {
            config.has_memory_kill = Arc::new(true.into())
        });
        for _ in 0..3 {
            cluster.save_epoch(Blocking, 5);
            let parts = cluster.nodes[0].saved_shard.as_ref().unwrap().get_parts();
            let length = parts[0].get_manifest().length;
            assert!(length < 150_000, "a state of at least 150000 bytes is saved in {length}");
            cluster.roll_back();
        }
        cluster.stop_and_check_output();
    }
}

fn memory_budget_limits_the_mode() {
    // The two ranks of node 0 have 350,001 bytes of state at step 0.
    let mut cluster = Cluster::start(&["safe"], |config| config.memory_budget_bytes = 800_000);
    cluster.broadcast(RankCommand::HoldRanks { epoch: respare_types::Epoch(1), interval: None });
    assert!(
        !wait_for!(cluster.nodes[0], RankEvent::CallLimit { background_fits, .. } => background_fits)
    );

    let mut cluster = Cluster::start(&["safe"], |config| config.memory_budget_bytes = 600_000);
    cluster.broadcast(RankCommand::HoldRanks { epoch: respare_types::Epoch(1), interval: None });
    let nodes = cluster.nodes.iter_mut();
    let calls = nodes.map(|node| wait_for!(node, RankEvent::CallLimit { call, .. } => call));
    let (call, mode) = (calls.max().unwrap(), respare_types::ranks::CheckpointMode::Blocking);
    let cut = respare_types::ranks::Cut::AtCall { call, mode, wait: false, requests_stop: false };
    cluster.broadcast(RankCommand::TakeSnapshot { epoch: respare_types::Epoch(1), cut });
    let shortage = wait_for!(cluster.nodes[0], RankEvent::MemoryExceeded(shortage) => shortage);
    let message = shortage.reason;
    assert!(
        shortage.is_fatal
            && message.contains("not enough memory")
            && message.contains("--ranks-per-node"),
        "{message}"
    );
}
