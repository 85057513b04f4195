//! Jobs whose spares have run out, so that the workers hold the parity.

use anyhow::Result;
use respare_driver::{Cluster, Signal};
use respare_harness::{Scenario, Setup};

use crate::{create_setup, signal_launcher};

test_both_modes!(the_job_waits_for_requested_nodes_and_survives_another_loss);
test_both_modes_and_snapshots!(the_workers_hold_the_parity_of_promoted_nodes);

/// Starts 5 workers, which suffice as voters, and kills two of them in turn.
pub fn exhaust_parity_nodes(setup: Setup) -> Result<(Scenario, Cluster)> {
    let setup = setup.with_option("--ranks", 5).with_option("--ranks-per-node", 1);
    let (mut scenario, first_cluster) = setup.with_option("--spares", 0).start_and_save()?;
    for index in 0..2 {
        scenario.kill_nodes(&[first_cluster.list_workers(0)[index]])?;
        let replacement = scenario.wait_for_redundancy()?.list_workers(0)[index];
        assert!(first_cluster.list_parity_nodes(0).contains(&replacement));
    }
    let cluster = scenario.read_cluster()?;
    assert_eq!(cluster.list_parity_nodes(0), []);
    Ok((scenario, cluster))
}

/// Stripe 1 loses 2 workers at once without a parity node, and takes those of stripe 0.
fn the_workers_hold_the_parity_of_promoted_nodes(setup: Setup) -> Result<()> {
    let setup = setup
        .with_option("--ranks", 9)
        .with_option("--ranks-per-node", 1)
        .with_option("--stripe-width", 5)
        .with_option("--spares", 0);
    let (mut scenario, first_cluster) = setup.start_and_save()?;
    let workers = first_cluster.list_workers(1);
    for victims in [&workers[..1], &workers[1..2], &workers[2..]] {
        scenario.kill_nodes(victims)?;
        scenario.wait_for_event(is_event!(RecoveryCompleted { epoch } if epoch.is_some()))?;
        scenario.wait_for_redundancy()?;
    }
    scenario.wait_until("stripe 0 has its parity again", |trial| {
        let count = trial.count_events(is_event!(RedundancyRestored { stripe } if *stripe == 0))?;
        Ok((count > 0).then_some(()))
    })?;
    let mut actual = scenario.read_cluster()?.list_workers(1);
    let mut expected = [0, 1].map(|stripe| first_cluster.list_parity_nodes(stripe)).concat();
    actual.sort();
    expected.sort();
    assert_eq!(actual, expected);
    scenario.finish().map(drop)
}

fn the_job_waits_for_requested_nodes_and_survives_another_loss(setup: Setup) -> Result<()> {
    let setup = setup.with_option("--spare-command", "true").with_agents(&["--node-count", "7"]);
    let (mut scenario, cluster) = exhaust_parity_nodes(setup)?;
    for (worker, count) in cluster.list_workers(0)[1..3].iter().zip(1..) {
        scenario.kill_nodes(&[*worker])?;
        scenario.wait_for_event(is_event!(OutageDetected { nodes, reason }
            if nodes.len() == count && reason.contains("a requested node")))?;
    }
    for _ in 0..2 {
        signal_launcher(&mut scenario, Signal::USR1)?;
        scenario.wait_for_event(is_event!(RebuildCompleted))?;
    }
    scenario.wait_for_event(is_event!(RecoveryCompleted { epoch } if epoch.is_some()))?;
    scenario.wait_for_redundancy()?;
    scenario.finish().map(drop)
}

/// Each epoch after the first one is opened for the parity alone.
#[test]
fn the_parity_moves_without_waiting_for_the_interval() -> Result<()> {
    let setup = create_setup().with_option("--spares", 0);
    let mut scenario = setup.with_option("--checkpoint-interval", "1h").start()?;
    scenario.wait_for_event(is_event!(EpochSaved))?;
    let cluster = scenario.wait_for_roles()?;
    scenario.kill_nodes(&cluster.list_parity_nodes(0)[..1])?;
    scenario.wait_for_redundancy()?;
    assert_eq!(scenario.finish()?.count_events(is_event!(EpochSaved)), 2);
    Ok(())
}
