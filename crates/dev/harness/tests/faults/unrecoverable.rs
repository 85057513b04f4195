//! More than m failures in a stripe. The checker requires the report and a correct output prefix.

use anyhow::{Result, ensure};
use respare_driver::{JobResult, NodeId};
use respare_harness::workload::{Action, Point, Target};
use respare_harness::{Scenario, Setup};

use crate::create_setup;
use crate::phases::{HeldDecoding, hold_decoding};
use crate::without_spares::exhaust_parity_nodes;

test_both_modes!(kill_too_many_at_once, kill_too_many_during_a_rebuild);

fn limit_waiting(setup: Setup) -> Setup {
    setup.with_option("--unrecoverable-timeout", "5s")
}

/// Returns two stripes of 3 workers; all members of stripe 0 are voters.
fn use_two_stripes(setup: Setup) -> Setup {
    limit_waiting(setup).with_option("--ranks", 6).with_option("--stripe-width", 3)
}

/// Requires exit status 3, no digest, and a report that names `stripe` and `lost_nodes`.
fn wait_for_stop(mut scenario: Scenario, stripe: u32, lost_nodes: &[NodeId]) -> Result<JobResult> {
    scenario.clear_actions()?;
    let result = scenario.wait_for_exit(&[3])?;
    assert_eq!(result.get_digest(), None);
    let is_report = |line: &str| {
        let numbers: Vec<_> = line.split(|it: char| !it.is_ascii_digit()).collect();
        line.contains("cannot recover")
            && line.contains(&format!("stripe {stripe}"))
            && lost_nodes.iter().all(|node| numbers.contains(&&*node.to_string()))
    };
    ensure!(
        result.stderr.lines().any(is_report),
        "{lost_nodes:?} are not named:\n{}",
        result.stderr
    );
    Ok(result)
}

fn kill_too_many_at_once(setup: Setup) -> Result<()> {
    let (mut scenario, cluster) = use_two_stripes(setup).start_and_save()?;
    scenario.wait_for_new_epoch()?;
    let victims = &cluster.list_members(1)[1..4];
    scenario.kill_nodes(victims)?;
    let result = wait_for_stop(scenario, 1, victims)?;
    ensure!(!result.stdout.is_empty(), "the saved epochs published nothing");
    Ok(())
}

fn kill_too_many_during_a_rebuild(setup: Setup) -> Result<()> {
    let HeldDecoding { mut scenario, cluster, paused_source, .. } =
        hold_decoding(limit_waiting(setup))?;
    let victims = [cluster.list_parity_nodes(0)[0], paused_source];
    scenario.kill_nodes(&victims)?;
    wait_for_stop(scenario, 0, &victims).map(drop)
}

#[test]
fn kill_too_many_before_the_first_epoch() -> Result<()> {
    let setup =
        use_two_stripes(create_setup()).with_action(Target::AllRanks, Point::Start, Action::Hold);
    let mut scenario = setup.start()?;
    scenario.wait_for_point(Target::AllRanks, Point::Start, Some(Action::Hold))?;
    let victims = scenario.wait_for_roles()?.list_workers(1);
    scenario.kill_nodes(&victims)?;
    wait_for_stop(scenario, 1, &victims).map(drop)
}

#[test]
fn kill_a_majority_of_the_voters() -> Result<()> {
    let (mut scenario, cluster) = use_two_stripes(create_setup()).start_and_save()?;
    let mut victims = cluster.voters.clone();
    victims.sort_by_key(|node| Some(*node) != cluster.leader);
    scenario.kill_nodes(&victims[..3])?;
    wait_for_stop(scenario, 0, &victims[..3]).map(drop)
}

/// Without a launcher, each agent has to stop by itself.
#[test]
fn every_agent_stops_when_all_voters_are_killed() -> Result<()> {
    let setup = use_two_stripes(create_setup()).with_agents(&["--node-count", "12"]);
    let (mut scenario, cluster) = setup.start_and_save()?;
    scenario.kill_nodes(&cluster.voters)?;
    let result = wait_for_stop(scenario, 0, &[])?;
    assert_eq!(result.stderr.matches("ended with status Some(3)").count(), 7, "{}", result.stderr);
    Ok(())
}

/// The replacements find no job, and an output directory that is in use.
#[test]
fn only_replacements_survive() -> Result<()> {
    let setup = create_setup().with_option("--spares", 0).with_flag("--replace-nodes");
    let (mut scenario, cluster) = limit_waiting(setup).start_and_save()?;
    let victims = cluster.list_members(0);
    scenario.kill_nodes(&victims)?;
    wait_for_stop(scenario, 0, &victims).map(drop)
}

#[test]
fn only_a_fenced_node_survives() -> Result<()> {
    let setup = limit_waiting(create_setup()).with_option("--spares", 0);
    let (mut scenario, cluster) = setup.start_and_save()?;
    let survivor = cluster.list_workers(0)[1];
    scenario.pause_nodes(&[survivor])?;
    scenario.wait_for_event(is_event!(NodeFenced { node } if *node == survivor))?;
    scenario.wait_for_event(is_event!(RecoveryCompleted))?;
    let victims = scenario.read_cluster()?.list_members(0);
    scenario.kill_nodes(&victims)?;
    scenario.resume_nodes(&[survivor])?;
    wait_for_stop(scenario, 0, &victims).map(drop)
}

/// No agent is left to report the loss, and the stopped ones resemble a suspended job.
#[test]
fn only_paused_fenced_nodes_survive() -> Result<()> {
    let (mut scenario, cluster) = limit_waiting(create_setup()).start_and_save()?;
    scenario.pause_nodes(&cluster.list_workers(0)[1..3])?;
    scenario.wait_for_event(is_event!(RecoveryCompleted))?;
    let victims = scenario.wait_for_redundancy()?.list_members(0);
    scenario.kill_nodes(&victims)?;
    wait_for_stop(scenario, 0, &victims).map(drop)
}

#[test]
fn too_many_members_stay_paused() -> Result<()> {
    let (mut scenario, cluster) = use_two_stripes(create_setup()).start_and_save()?;
    scenario.pause_nodes(&cluster.list_workers(1))?;
    wait_for_stop(scenario, 1, &cluster.list_workers(1)).map(drop)
}

/// Without spares the first two failures never stop counting.
#[test]
fn kill_too_many_one_at_a_time_without_spares() -> Result<()> {
    let (mut scenario, cluster) = exhaust_parity_nodes(create_setup())?;
    let victims = &cluster.list_workers(0)[2..3];
    scenario.kill_nodes(victims)?;
    let result = wait_for_stop(scenario, 0, victims)?;
    ensure!(result.stderr.contains("no node is left for their ranks"), "{}", result.stderr);
    Ok(())
}

/// Three workers hold only one of the two parity rows. No requested node could undo the loss.
#[test]
fn kill_more_workers_than_their_parity_covers() -> Result<()> {
    let setup = use_two_stripes(create_setup())
        .with_option("--spares", 0)
        .with_option("--spare-command", "true")
        .with_option("--unrecoverable-timeout", "1h");
    let (mut scenario, cluster) = setup.start_and_save()?;
    let workers = cluster.list_workers(1);
    for worker in &workers[..2] {
        scenario.kill_nodes(&[*worker])?;
        scenario.wait_for_event(is_event!(RecoveryCompleted))?;
        scenario.wait_for_new_epoch()?;
    }
    let victims = &scenario.read_cluster()?.list_workers(1)[1..];
    scenario.kill_nodes(victims)?;
    wait_for_stop(scenario, 1, victims).map(drop)
}

/// The restarted agents are enough for a whole job, and the survivor is still waiting.
#[test]
fn restarted_agents_do_not_found_a_second_job() -> Result<()> {
    let setup = limit_waiting(create_setup()).with_agents(&["--node-count", "8"]);
    let (mut scenario, cluster) = setup.start_and_save()?;
    scenario.wait_for_new_epoch()?;
    crate::restart_agents(
        &mut scenario,
        &[cluster.list_members(0), cluster.list_spares()[..1].into()].concat(),
    )?;
    let result = scenario.wait_for_exit(&[2, 3])?;
    assert_eq!(result.count_events(is_event!(RankStarted)), 4);
    assert_eq!(result.stderr.matches("ended with status Some(").count(), 8, "{}", result.stderr);
    Ok(())
}

/// Empty agents that start on the addresses of a lost job must not begin it again.
#[test]
fn restarted_agents_leave_the_output_of_a_lost_job_alone() -> Result<()> {
    let setup = limit_waiting(create_setup()).with_agents(&["--node-count", "8"]);
    let (mut scenario, cluster) = setup.clone().start_and_save()?;
    scenario.wait_for_new_epoch()?;
    scenario.kill_nodes(&cluster.voters)?;
    let lost = wait_for_stop(scenario, 0, &[])?;
    let output = respare_harness::history::read_output(&lost)?;

    let command = setup.command.with_option("--output-directory", lost.output_directory.display());
    let restarted = command.run(respare_harness::TIMEOUT)?;
    assert_eq!(restarted.status.code(), Some(2), "{}", restarted.stderr);
    assert_eq!(restarted.count_events(is_event!(RankStarted)), 0);
    assert!(respare_harness::history::read_output(&lost)? == output);
    Ok(())
}
