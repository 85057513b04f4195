//! Flipped bits in saved shards. Only the first epoch is taken, so the damaged shard stays in use.

use anyhow::Result;
use respare_driver::{Cluster, NodeId, Rank, Signal};
use respare_harness::{Scenario, Setup};

use crate::create_setup;

/// Inside the workload's 1 MiB of state.
const FLIP_OFFSET: u64 = 500_000;

test_both_modes!(
    flip_in_a_snapshot_before_a_rollback,
    flip_in_a_snapshot_before_a_decoding,
    scrub_repairs_a_snapshot_and_parity,
);

fn start_single_epoch(setup: Setup, scrub_interval: &str) -> Result<(Scenario, Cluster)> {
    let setup = setup.with_option("--checkpoint-interval", "1h");
    let mut scenario = setup.with_option("--scrub-interval", scrub_interval).start()?;
    scenario.wait_for_event(is_event!(EpochSaved))?;
    let cluster = scenario.wait_for_roles()?;
    Ok((scenario, cluster))
}

/// In blocking mode the shard appears only after the commit.
fn flip_bit(scenario: &mut Scenario, node: NodeId) -> Result<()> {
    scenario.wait_until("the node holds a shard", |trial| {
        Ok(trial.flip_bits(node, FLIP_OFFSET)?.then_some(()))
    })
}

fn finish_with_lost_shard(mut scenario: Scenario, damaged: NodeId) -> Result<()> {
    scenario.wait_for_event(is_event!(ShardLost { node } if *node == damaged))?;
    scenario.wait_for_redundancy()?;
    scenario.finish().map(drop)
}

fn flip_in_a_snapshot_before_a_rollback(setup: Setup) -> Result<()> {
    let (mut scenario, cluster) = start_single_epoch(setup, "1h")?;
    let worker = cluster.list_workers(0)[2];
    flip_bit(&mut scenario, worker)?;
    scenario.signal_rank(Rank(2), Signal::KILL)?;
    finish_with_lost_shard(scenario, worker)
}

fn flip_in_a_snapshot_before_a_decoding(setup: Setup) -> Result<()> {
    let (mut scenario, cluster) = start_single_epoch(setup, "1h")?;
    let workers = cluster.list_workers(0);
    flip_bit(&mut scenario, workers[2])?;
    scenario.kill_nodes(&workers[1..2])?;
    finish_with_lost_shard(scenario, workers[2])
}

#[test]
fn flip_in_parity_before_a_decoding() -> Result<()> {
    // A decoding of one worker reads one parity shard, so exactly one of the runs meets the damage.
    let mut lost_shard_count = 0;
    for index in 0..2 {
        let (mut scenario, cluster) = start_single_epoch(create_setup(), "1h")?;
        flip_bit(&mut scenario, cluster.list_parity_nodes(0)[index])?;
        scenario.kill_nodes(&cluster.list_workers(0)[1..2])?;
        scenario.wait_for_event(is_event!(RecoveryCompleted))?;
        lost_shard_count += scenario.finish()?.count_events(is_event!(ShardLost));
    }
    assert!(lost_shard_count > 0);
    Ok(())
}

#[test]
fn flips_in_all_parity_stop_the_job() -> Result<()> {
    let (mut scenario, cluster) = start_single_epoch(create_setup(), "1h")?;
    for node in cluster.list_parity_nodes(0) {
        flip_bit(&mut scenario, node)?;
    }
    scenario.kill_nodes(&cluster.list_workers(0)[1..2])?;
    assert_eq!(scenario.wait_for_exit(&[3])?.count_events(is_event!(RecoveryCompleted)), 0);
    Ok(())
}

/// The final kills need every remaining shard, the two repaired ones included.
fn scrub_repairs_a_snapshot_and_parity(setup: Setup) -> Result<()> {
    let (mut scenario, cluster) = start_single_epoch(setup, "200ms")?;
    let workers = cluster.list_workers(0);
    for damaged in [workers[0], cluster.list_parity_nodes(0)[0]] {
        flip_bit(&mut scenario, damaged)?;
        scenario.wait_for_event(is_event!(ShardLost { node } if *node == damaged))?;
        scenario.wait_for_redundancy()?;
    }
    assert_eq!(scenario.count_events(is_event!(RecoveryStarted))?, 0);
    scenario.kill_nodes(&workers[2..])?;
    scenario.wait_for_event(is_event!(RecoveryCompleted { epoch } if epoch.is_some()))?;
    assert_eq!(scenario.finish()?.count_events(is_event!(ShardLost)), 2);
    Ok(())
}
