//! Several kills within the tolerance, together and in sequence.

use anyhow::Result;
use respare_driver::{Role, Signal};
use respare_harness::Setup;

use crate::{
    OBSERVATION_TIME, create_setup, exclude_leader, is_fenced, restart_agents, signal_launcher,
};

test_both_modes!(
    no_fault,
    kill_worker_and_parity_node,
    kill_m_nodes_in_every_stripe,
    kill_fifty_nodes_in_a_row,
    parity_nodes_take_over_without_spares,
);

fn no_fault(setup: Setup) -> Result<()> {
    let (mut scenario, _) = setup.with_arguments(&["--hold-file"]).start_and_save()?;
    scenario.wait_for_new_epoch()?;
    let result = scenario.finish()?;
    assert_eq!(result.count_events(is_event!(NodeFenced)), 0);
    assert_eq!(result.count_events(is_event!(RecoveryStarted)), 0);
    Ok(())
}

/// Each parity node is lost once, so each parity row decodes once.
fn kill_worker_and_parity_node(setup: Setup) -> Result<()> {
    let setup = setup.with_option("--spares", 4).with_arguments(&["--hold-file"]);
    let (mut scenario, cluster) = setup.start_and_save()?;
    for (index, parity_node) in cluster.list_parity_nodes(0).into_iter().enumerate() {
        scenario.kill_nodes(&[cluster.list_workers(0)[index], parity_node])?;
        scenario.wait_for_event(is_event!(RecoveryCompleted))?;
        scenario.wait_for_redundancy()?;
        scenario.wait_for_new_epoch()?;
    }
    scenario.finish().map(drop)
}

#[test]
fn kill_both_parity_nodes_and_then_two_workers() -> Result<()> {
    // With no later epoch, the workers are decoded from repaired parity alone.
    let setup =
        create_setup().with_option("--spares", 4).with_option("--checkpoint-interval", "1h");
    let mut scenario = setup.start()?;
    scenario.wait_for_event(is_event!(EpochSaved))?;
    let cluster = scenario.wait_for_roles()?;
    scenario.kill_nodes(&cluster.list_parity_nodes(0))?;
    scenario.wait_for_redundancy()?;
    assert_eq!(scenario.count_events(is_event!(RecoveryStarted))?, 0);
    scenario.kill_nodes(&cluster.list_workers(0)[..2])?;
    scenario.wait_for_event(is_event!(RecoveryCompleted { epoch } if epoch.is_some()))?;
    scenario.finish().map(drop)
}

#[test]
fn kill_an_idle_spare() -> Result<()> {
    let (mut scenario, cluster) = create_setup().with_option("--spares", 3).start_and_save()?;
    let spares = cluster.list_spares();
    scenario.kill_nodes(&spares[..1])?;
    scenario.wait_for_event(is_fenced(spares[0]))?;
    scenario.wait_for_new_epoch()?;
    assert_eq!(scenario.count_events(is_event!(RecoveryStarted))?, 0);
    // A silent spare is not yet known to be dead when the worker needs a replacement.
    scenario.pause_nodes(&spares[1..2])?;
    scenario.kill_nodes(&cluster.list_workers(0)[1..2])?;
    scenario.wait_for_event(is_event!(RecoveryCompleted))?;
    assert_eq!(scenario.read_cluster()?.list_workers(0)[1], spares[2]);
    scenario.finish().map(drop)
}

fn kill_m_nodes_in_every_stripe(setup: Setup) -> Result<()> {
    let setup = setup
        .with_option("--ranks", 15)
        .with_option("--ranks-per-node", 2)
        .with_option("--stripe-width", 3)
        .with_option("--spares", 6);
    let (mut scenario, cluster) = setup.start_and_save()?;
    let victims = [
        &cluster.list_workers(0)[..2],
        &[cluster.list_workers(1)[2], cluster.list_parity_nodes(1)[0]],
        &cluster.list_workers(2),
    ];
    scenario.kill_nodes(&victims.concat())?;
    scenario.wait_for_redundancy()?;
    assert_eq!(scenario.finish()?.count_events(is_event!(NodeFenced)), 6);
    Ok(())
}

#[test]
fn kill_the_leader_and_its_successor() -> Result<()> {
    let (mut scenario, cluster) = create_setup().start_and_save()?;
    scenario.kill_nodes(cluster.leader.as_slice())?;
    scenario
        .wait_for_event(is_event!(CoordinatorElected { node } if Some(*node) != cluster.leader))?;
    let successor = scenario.get_job().get_cluster().leader;
    scenario.kill_nodes(successor.as_slice())?;
    scenario.wait_for_redundancy()?;
    assert_eq!(scenario.finish()?.count_events(is_event!(NodeFenced)), 2);
    Ok(())
}

/// With m = 1, a second dead voter ends the quorum unless the first was replaced in the Raft group.
#[test]
fn kill_a_voter_as_soon_as_redundancy_is_restored() -> Result<()> {
    for rank_count in [1, 4] {
        let setup = create_setup().with_option("--ranks", rank_count).with_option("--parity", 1);
        let (mut scenario, mut cluster) = setup.with_flag("--replace-nodes").start_and_save()?;
        for round in 0..6 {
            assert_eq!(cluster.voters.len(), 3);
            let voters = exclude_leader(&cluster, cluster.voters.clone());
            let victim = cluster.leader.filter(|_| round % 2 == 1).unwrap_or(voters[0]);
            scenario.kill_nodes(&[victim])?;
            cluster = scenario.wait_for_redundancy()?;
            assert!(!cluster.voters.contains(&victim), "node {victim} is still a voter");
        }
        scenario.finish()?;
    }
    Ok(())
}

fn kill_fifty_nodes_in_a_row(setup: Setup) -> Result<()> {
    let setup = setup.with_flag("--replace-nodes").with_arguments(&["--steps", "3000"]);
    let (mut scenario, mut cluster) = setup.start_and_save()?;
    for round in 0..50 {
        let members = cluster.list_members(0);
        scenario.kill_nodes(&[members[round % members.len()]])?;
        cluster = scenario.wait_for_redundancy()?;
        if round % 5 == 0 {
            scenario.wait_for_new_epoch()?;
        }
    }
    assert_eq!(scenario.finish()?.count_events(is_event!(NodeFenced)), 50);
    Ok(())
}

/// The workers restore the first parity row. After the second loss, 4 nodes cannot supply 5 voters.
fn parity_nodes_take_over_without_spares(setup: Setup) -> Result<()> {
    let (mut scenario, cluster) = setup.with_option("--spares", 0).start_and_save()?;
    for index in 0..2 {
        scenario.kill_nodes(&[cluster.list_workers(0)[index]])?;
        scenario.wait_for_event(is_event!(RecoveryCompleted))?;
        let replacement = scenario.read_cluster()?.list_workers(0)[index];
        assert!(cluster.list_parity_nodes(0).contains(&replacement));
        if index == 0 {
            scenario.wait_for_redundancy()?;
        }
        scenario.wait_for_new_epoch()?;
    }
    let result = scenario.finish()?;
    let is_warning = is_event!(ProtectionReduced { reason } if reason.contains("too small"));
    assert!(result.count_events(is_warning) > 0);
    assert_eq!(result.count_events(is_event!(RedundancyRestored)), 1);
    Ok(())
}

#[test]
fn a_node_that_joins_later_restores_redundancy() -> Result<()> {
    let setup = create_setup().with_option("--spares", 0).with_agents(&["--node-count", "6"]);
    let (mut scenario, cluster) = setup.start_and_save()?;
    scenario.kill_nodes(&cluster.list_workers(0)[1..2])?;
    scenario.wait_for_event(is_event!(RecoveryCompleted))?;
    signal_launcher(&mut scenario, Signal::USR1)?;
    scenario.wait_for_event(is_event!(RoleAssigned { role } if *role == Role::Parity))?;
    let cluster = scenario.wait_for_redundancy()?;
    scenario.kill_nodes(&cluster.list_workers(0)[2..])?;
    scenario.wait_for_event(is_event!(RecoveryCompleted))?;
    scenario.finish().map(drop)
}

/// The first two seeds come back empty, on the addresses of the founder and of a voter.
#[test]
fn restarted_seeds_join_the_running_job() -> Result<()> {
    let setup = create_setup().with_option("--spares", 0).with_agents(&["--node-count", "6"]);
    let (mut scenario, cluster) = setup.start_and_save()?;
    let mut seeds = cluster.list_nodes(|_| true);
    seeds.sort_by_key(|node| cluster.nodes[node].address);
    restart_agents(&mut scenario, &seeds[..2])?;
    scenario.wait_for_redundancy()?;
    scenario.wait_for_new_epoch()?;
    assert_eq!(scenario.finish()?.count_events(is_event!(JobStarted)), 1);
    Ok(())
}

/// The job expects 8 agents and needs 6. A seventh joins and dies more often than the job's wait
/// for further agents would end.
#[test]
fn agent_that_keeps_restarting_does_not_delay_the_start() -> Result<()> {
    const MAX_RESTART_COUNT: usize = 30;
    let mut scenario = create_setup().with_agents(&["--node-count", "6"]).start()?;
    std::thread::sleep(OBSERVATION_TIME);
    for _ in 0..MAX_RESTART_COUNT {
        if scenario.count_events(is_event!(RoleAssigned))? > 0 {
            signal_launcher(&mut scenario, Signal::TERM)?;
            return scenario.wait_for_cleanup();
        }
        let launcher = scenario.get_job().get_session().get_pid();
        signal_launcher(&mut scenario, Signal::USR1)?;
        std::thread::sleep(OBSERVATION_TIME);
        let agents = std::fs::read_to_string(format!("/proc/{launcher}/task/{launcher}/children"))?;
        if let Some(seventh) = agents.split_whitespace().nth(6) {
            scenario.get_job().get_session().signal_group(seventh.parse()?, Signal::KILL)?;
        }
    }
    anyhow::bail!("the job has not started after {MAX_RESTART_COUNT} restarts")
}

#[test]
fn killing_the_launcher_ends_every_process() -> Result<()> {
    for signal in [Signal::TERM, Signal::INT, Signal::KILL] {
        let (mut scenario, cluster) = create_setup().start_and_save()?;
        scenario.pause_nodes(&cluster.list_workers(0)[..1])?;
        signal_launcher(&mut scenario, signal)?;
        scenario.wait_for_cleanup()?;
    }
    Ok(())
}
