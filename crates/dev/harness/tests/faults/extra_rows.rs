//! Jobs without `--parity` whose stripe has 32 workers, which hold two more parity rows.

use anyhow::Result;
use respare_driver::Cluster;
use respare_harness::{Scenario, Setup};

use crate::{create_setup, exclude_leader, is_fenced};

test_both_modes!(four_workers_fail_at_once_after_a_drain);

/// The first epoch has no extra rows.
fn start_wide_job(setup: Setup, spare_count: u32) -> Result<(Scenario, Cluster)> {
    let setup = setup
        .with_option("--ranks", 32)
        .with_option("--ranks-per-node", 1)
        .with_option("--spares", spare_count)
        .with_option("--failure-timeout", "10s")
        .with_option("--checkpoint-interval", "1s");
    let (mut scenario, cluster) = setup.start_and_save()?;
    scenario.wait_for_new_epoch()?;
    Ok((scenario, cluster))
}

/// The drain needs an epoch without the extra rows. Afterwards, the spares and the parity nodes just suffice.
fn four_workers_fail_at_once_after_a_drain(setup: Setup) -> Result<()> {
    let (mut scenario, cluster) = start_wide_job(setup, 3)?;
    assert_eq!((cluster.list_parity_nodes(0).len(), cluster.voters.len()), (2, 9));
    let drained = cluster.list_workers(0)[5];
    scenario.start_drain(drained)?;
    scenario.wait_for_event(is_fenced(drained))?;
    scenario.wait_for_new_epoch()?;
    let cluster = scenario.wait_for_redundancy()?;
    assert_eq!(cluster.list_spares().len(), 2);
    // The first two hold the extra rows of one codeword, and the last two are voters.
    let workers = cluster.list_workers(0);
    scenario.kill_nodes(&[0, 1, 30, 31].map(|index| workers[index]))?;
    scenario.wait_for_event(is_event!(RecoveryCompleted { epoch } if epoch.is_some()))?;
    scenario.wait_for_redundancy()?;
    scenario.finish().map(drop)
}

#[test]
fn four_voters_may_fail_at_once_but_not_five_members() -> Result<()> {
    let (mut scenario, cluster) = start_wide_job(create_setup(), 9)?;
    let mut voters = exclude_leader(&cluster, Vec::from_iter(cluster.voters.iter().copied()));
    voters.truncate(3);
    voters.extend(cluster.leader);
    scenario.kill_nodes(&voters)?;
    scenario.wait_for_event(is_event!(RecoveryCompleted { epoch } if epoch.is_some()))?;
    let cluster = scenario.wait_for_redundancy()?;
    let mut workers = cluster.list_workers(0);
    workers.retain(|worker| !cluster.voters.contains(worker));
    scenario.kill_nodes(&workers[..5])?;
    scenario.wait_for_exit(&[3]).map(drop)
}
