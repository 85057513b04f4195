//! Pauses, which look like deaths until the node returns.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use respare_driver::{Cluster, NodeId, Rank, Role, Signal};
use respare_harness::workload::{Action, Point, Target};
use respare_harness::{Scenario, Setup};

use crate::phases::pause_final_publication;
use crate::{OBSERVATION_TIME, create_setup, is_fenced};

const LONG_PAUSE: Duration = Duration::from_secs(30);

test_both_modes!(
    worker_returns_after_its_replacement_runs,
    worker_returns_before_its_replacement_runs,
    one_rank_is_stopped,
);

/// Returns a job that outlasts `LONG_PAUSE`.
fn slow_down(setup: Setup) -> Setup {
    setup.with_step_delay(Duration::from_millis(150))
}

/// Pauses `nodes`, runs `observe`, and resumes them `LONG_PAUSE` after the start.
fn pause_long(
    scenario: &mut Scenario,
    nodes: &[NodeId],
    observe: impl FnOnce(&mut Scenario) -> Result<()>,
) -> Result<()> {
    let start = Instant::now();
    scenario.pause_nodes(nodes)?;
    observe(scenario)?;
    sleep(LONG_PAUSE.saturating_sub(start.elapsed()));
    scenario.resume_nodes(nodes)
}

fn wait_for_rejoin(scenario: &mut Scenario, fenced: NodeId) -> Result<()> {
    let is_spare =
        is_event!(RoleAssigned { node, role } if (*node, *role) == (fenced, Role::Spare));
    scenario.wait_for_event(is_spare).map(drop)
}

/// Holds rank 1 with its output files open, and returns its pid. Its replacement is not held.
fn hold_writer(scenario: &mut Scenario, cluster: &Cluster) -> Result<u32> {
    let pid = cluster.ranks[&Rank(1)].pid;
    scenario.set_action(Target::Process(pid), Point::Step, Action::Hold)?;
    scenario.wait_for_point(Target::Process(pid), Point::Step, Some(Action::Hold))?;
    Ok(pid)
}

/// Resumes only the rank `pid`, so that its agent cannot end it before it writes and sends wrong data.
fn run_stale_writer(scenario: &mut Scenario, pid: u32) -> Result<()> {
    scenario.set_action(Target::Process(pid), Point::Step, Action::Corrupt)?;
    scenario.get_job().get_session().signal_process(pid, Signal::CONT)?;
    scenario.wait_for_point(Target::Process(pid), Point::Step, Some(Action::Corrupt))?;
    sleep(OBSERVATION_TIME);
    Ok(())
}

fn wait_for_process_end(scenario: &mut Scenario, pid: u32) -> Result<()> {
    scenario.wait_until("the stale rank has ended", |trial| {
        Ok((!trial.get_job().get_session().contains_process(pid)).then_some(()))
    })
}

fn worker_returns_after_its_replacement_runs(setup: Setup) -> Result<()> {
    let (mut scenario, cluster) =
        slow_down(setup).with_arguments(&["--hold-file"]).start_and_save()?;
    let (worker, pid) = (cluster.list_workers(0)[1], hold_writer(&mut scenario, &cluster)?);
    pause_long(&mut scenario, &[worker], |scenario| {
        scenario.wait_for_event(is_fenced(worker))?;
        scenario.wait_for_event(is_event!(RecoveryCompleted))?;
        scenario.wait_for_new_epoch()?;
        run_stale_writer(scenario, pid)
    })?;
    wait_for_rejoin(&mut scenario, worker)?;
    wait_for_process_end(&mut scenario, pid)?;
    assert_eq!(scenario.finish()?.count_events(is_event!(RecoveryStarted)), 1);
    Ok(())
}

fn worker_returns_before_its_replacement_runs(setup: Setup) -> Result<()> {
    let (mut scenario, cluster) = setup.with_arguments(&["--hold-file"]).start_and_save()?;
    let (worker, pid) = (cluster.list_workers(0)[1], hold_writer(&mut scenario, &cluster)?);
    scenario.set_action(Target::Rank(1), Point::Start, Action::Hold)?;
    scenario.pause_nodes(&[worker])?;
    scenario.wait_for_point(Target::Rank(1), Point::Start, Some(Action::Hold))?;
    run_stale_writer(&mut scenario, pid)?;
    scenario.resume_nodes(&[worker])?;
    wait_for_rejoin(&mut scenario, worker)?;
    wait_for_process_end(&mut scenario, pid)?;
    assert_eq!(scenario.count_events(is_event!(RecoveryCompleted))?, 0);
    scenario.finish().map(drop)
}

#[test]
fn worker_returns_after_the_job_has_ended() -> Result<()> {
    let setup = create_setup()
        .with_arguments(&["--hold-file"])
        .with_option("--unrecoverable-timeout", "5s");
    let (mut scenario, cluster) = setup.with_agents(&["--node-count", "8"]).start_and_save()?;
    let (worker, pid) = (cluster.list_workers(0)[1], hold_writer(&mut scenario, &cluster)?);
    scenario.pause_nodes(&[worker])?;
    scenario.wait_for_event(is_fenced(worker))?;
    scenario.remove_step_delay()?;
    crate::wait_for_ended_agents(&mut scenario, 7)?;
    run_stale_writer(&mut scenario, pid)?;
    scenario.resume_nodes(&[worker])?;
    let result = scenario.wait_for_exit(&[0])?;
    assert!(!result.stderr.contains("cannot recover"), "{}", result.stderr);
    assert_eq!(result.count_events(is_event!(JobFinished)), 1);
    Ok(())
}

#[test]
fn parity_node_is_paused_for_thirty_seconds() -> Result<()> {
    let (mut scenario, cluster) = slow_down(create_setup()).start_and_save()?;
    let parity_node = cluster.list_parity_nodes(0)[1];
    pause_long(&mut scenario, &[parity_node], |scenario| {
        scenario.wait_for_event(is_fenced(parity_node))?;
        scenario.wait_for_redundancy()?;
        scenario.wait_for_new_epoch()
    })?;
    wait_for_rejoin(&mut scenario, parity_node)?;
    assert_eq!(scenario.finish()?.count_events(is_event!(RecoveryStarted)), 0);
    Ok(())
}

#[test]
fn leader_is_paused_for_thirty_seconds() -> Result<()> {
    let (mut scenario, cluster) = slow_down(create_setup()).start_and_save()?;
    let leader = cluster.leader.expect("a leader is elected");
    pause_long(&mut scenario, &[leader], |scenario| {
        scenario.wait_for_event(is_fenced(leader))?;
        scenario.wait_for_redundancy()?;
        scenario.wait_for_new_epoch()
    })?;
    wait_for_rejoin(&mut scenario, leader)?;
    scenario.wait_for_new_epoch()?;
    assert_eq!(scenario.finish()?.count_events(is_event!(NodeFenced)), 1);
    Ok(())
}

/// In stripe 0 the pause also takes the quorum; in stripe 1 the coordinator has to hold back.
fn pause_more_than_m_members(stripe: u32) -> Result<()> {
    let setup = create_setup().with_option("--ranks", 6).with_option("--stripe-width", 3);
    let (mut scenario, cluster) = slow_down(setup).start_and_save()?;
    pause_long(&mut scenario, &cluster.list_workers(stripe), |_| Ok(()))?;
    scenario.wait_for_new_epoch()?;
    let fenced_count = scenario.finish()?.count_events(is_event!(NodeFenced));
    ensure!(fenced_count <= 2, "{fenced_count} nodes were fenced, and the stripe tolerates 2");
    Ok(())
}

#[test]
fn more_than_m_voters_are_paused_for_thirty_seconds() -> Result<()> {
    pause_more_than_m_members(0)
}

#[test]
fn more_than_m_other_members_are_paused_for_thirty_seconds() -> Result<()> {
    pause_more_than_m_members(1)
}

/// The pause exceeds every timeout, as a suspension by the batch system does.
#[test]
fn whole_job_is_paused_for_thirty_seconds() -> Result<()> {
    let setup = create_setup().with_option("--unrecoverable-timeout", "10s");
    let (mut scenario, cluster) = setup.with_option("--step-timeout", "10s").start_and_save()?;
    pause_long(&mut scenario, &cluster.list_nodes(|_| true), |_| Ok(()))?;
    scenario.wait_for_new_epoch()?;
    let result = scenario.finish()?;
    assert_eq!(result.count_events(is_event!(NodeFenced)), 0);
    assert_eq!(result.count_events(is_event!(RecoveryStarted)), 0);
    Ok(())
}

/// The stale publisher wakes among its renames, after its successor has published everything.
#[test]
fn publisher_returns_after_its_successor_has_published() -> Result<()> {
    let setup = create_setup().with_option("--unrecoverable-timeout", "5s");
    let (mut scenario, worker) =
        pause_final_publication(setup.with_agents(&["--node-count", "7"]))?;
    scenario.wait_for_event(is_event!(JobFinished))?;
    scenario.resume_nodes(&[worker])?;
    assert_eq!(scenario.finish()?.count_events(is_fenced(worker)), 1);
    Ok(())
}

/// Each pause begins while the worker publishes, and ends after newer versions are published.
#[test]
fn publishers_return_after_newer_versions_are_published() -> Result<()> {
    let setup = create_setup().with_option("--failure-timeout", "1s").with_option("--ranks", 16);
    let (mut scenario, _) = setup.with_option("--ranks-per-node", 4).start_and_save()?;
    for worker_index in 0..4 {
        let worker = scenario.wait_for_redundancy()?.list_workers(0)[worker_index];
        scenario.wait_for_new_epoch()?;
        scenario.pause_nodes(&[worker])?;
        scenario.wait_for_event(is_event!(RecoveryCompleted))?;
        (0..3).try_for_each(|_| scenario.wait_for_new_epoch())?;
        scenario.resume_nodes(&[worker])?;
        wait_for_rejoin(&mut scenario, worker)?;
    }
    scenario.finish().map(drop)
}

fn one_rank_is_stopped(setup: Setup) -> Result<()> {
    let (mut scenario, cluster) = setup.with_option("--ranks-per-node", 2).start_and_save()?;
    scenario.signal_rank(Rank(3), Signal::STOP)?;
    scenario.wait_for_event(is_event!(RankLost { rank } if *rank == Rank(3)))?;
    scenario.wait_for_event(is_event!(RecoveryCompleted))?;
    wait_for_process_end(&mut scenario, cluster.ranks[&Rank(3)].pid)?;
    assert_eq!(scenario.finish()?.count_events(is_event!(NodeFenced)), 0);
    Ok(())
}

#[test]
fn one_rank_hangs_past_the_step_timeout() -> Result<()> {
    let (mut scenario, cluster) =
        create_setup().with_option("--step-timeout", "3s").start_and_save()?;
    let pid = hold_writer(&mut scenario, &cluster)?;
    scenario.wait_for_event(is_event!(RecoveryCompleted))?;
    wait_for_process_end(&mut scenario, pid)?;
    assert_eq!(scenario.finish()?.count_events(is_event!(NodeFenced)), 0);
    Ok(())
}

#[test]
fn a_step_of_thirty_five_seconds_is_not_a_failure() -> Result<()> {
    let (mut scenario, _) = create_setup().start_and_save()?;
    scenario.hold_rank(1, Point::Step)?;
    sleep(Duration::from_secs(35));
    scenario.clear_actions()?;
    scenario.wait_for_new_epoch()?;
    let result = scenario.finish()?;
    assert_eq!(result.count_events(is_event!(NodeFenced)), 0);
    assert_eq!(result.count_events(is_event!(RankStarted)), 4);
    assert_eq!(result.count_events(is_event!(RecoveryStarted)), 0);
    Ok(())
}
