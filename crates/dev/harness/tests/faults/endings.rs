//! What the event log and the output directory record when an agent or the launcher stops early.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use respare_driver::{JobResult, JobStatus, NodeId, Signal};
use respare_harness::history::FaultKind;
use respare_harness::{Scenario, Setup};

use crate::{create_setup, exclude_leader, signal_launcher, wait_for_ended_agents};

/// Returns a job whose ranks always have unpublished stdout.
pub fn create_agents_setup(cluster_arguments: &[&str]) -> Setup {
    let setup = create_setup().with_option("--checkpoint-interval", "1h");
    setup.with_option("--unrecoverable-timeout", "5s").with_agents(cluster_arguments)
}

/// Starts the job, and waits until its ranks have printed something after the first epoch.
pub fn start_and_print(setup: Setup) -> Result<Scenario> {
    let mut scenario = setup.start()?;
    scenario.wait_for_event(is_event!(EpochSaved))?;
    scenario.wait_for_roles()?;
    std::thread::sleep(crate::OBSERVATION_TIME);
    Ok(scenario)
}

/// Requires that no shared file reports the end of the job, then lets the job succeed.
pub fn finish_without_stopped_agents(mut scenario: Scenario, agent_count: usize) -> Result<()> {
    wait_for_ended_agents(&mut scenario, agent_count)?;
    assert_eq!(scenario.count_events(is_event!(JobFinished))?, 0);
    assert!(!scenario.get_job().get_output_directory().join(".respare/unpublished").exists());
    scenario.wait_for_redundancy()?;
    // The test cluster exits with the status of its first agent, unless SIGALRM discards it.
    signal_launcher(&mut scenario, Signal::ALARM)?;
    let result = scenario.finish()?;
    assert_eq!(result.count_events(is_event!(JobFinished)), 1);
    Ok(())
}

#[test]
fn signals_that_end_the_launcher_finish_the_job() -> Result<()> {
    for signal in [Signal::HUP, Signal::INT, Signal::QUIT, Signal::TERM, Signal::XCPU] {
        let mut setup = create_setup();
        setup.command.launcher.splice(0..0, ["env".into(), "--default-signal".into()]);
        let (mut scenario, _) = setup.start_and_save()?;
        signal_launcher(&mut scenario, signal)?;
        scenario.wait_for_cleanup()?;
        let status = scenario.get_job().get_session().get_exit_status()?;
        let exit_code = status.and_then(|status| status.code());
        assert_eq!(exit_code, Some(128 + signal.as_raw()), "{status:?}");
        let is_failure = is_event!(JobFinished { status } if *status == JobStatus::Failed);
        assert_eq!(scenario.count_events(is_failure)?, 1, "{signal:?}");
    }
    Ok(())
}

/// At logout a shell sends SIGHUP to the process group of an agent, which includes its ranks.
#[test]
fn job_under_nohup_ignores_a_hangup_of_every_process() -> Result<()> {
    let mut setup = create_setup();
    setup.command.launcher.insert(0, "nohup".into());
    let (mut scenario, _) = setup.start_and_save()?;
    let session = scenario.get_job().get_session();
    let pids = session.list_processes();
    pids.into_iter().try_for_each(|pid| session.signal_process(pid, Signal::HUP))?;
    scenario.wait_for_new_epoch()?;
    let result = scenario.finish()?;
    assert_eq!(result.count_events(is_event!(NodeFenced)), 0);
    assert_eq!(result.count_events(is_event!(RecoveryStarted)), 0);
    Ok(())
}

#[test]
fn hangup_of_one_agent_does_not_finish_the_job() -> Result<()> {
    let mut setup = create_agents_setup(&["--node-count", "8"]);
    setup.command.launcher.splice(0..0, ["env".into(), "--default-signal".into()]);
    let mut scenario = start_and_print(setup)?;
    let cluster = scenario.read_cluster()?;
    let worker = exclude_leader(&cluster, cluster.list_workers(0))[0];
    scenario.record_fault(FaultKind::Kill, &[worker]);
    scenario.get_job().signal_node(worker, Signal::HUP)?;
    scenario.wait_until("the agent reports its stop", |trial| {
        Ok((trial.count_events(is_event!(AgentStopped))? == 1).then_some(()))
    })?;
    finish_without_stopped_agents(scenario, 1)
}

#[test]
fn interrupted_agent_of_a_local_cluster_is_replaced() -> Result<()> {
    let setup = create_setup().with_option("--spares", 0).with_flag("--replace-nodes");
    let (mut scenario, cluster) = setup.start_and_save()?;
    let parity_node = cluster.list_parity_nodes(0)[0];
    scenario.record_fault(FaultKind::Kill, &[parity_node]);
    scenario.get_job().signal_node(parity_node, Signal::INT)?;
    scenario.wait_for_redundancy()?;
    scenario.finish().map(drop)
}

#[test]
fn agents_that_lost_the_quorum_leave_the_reason_and_their_logs() -> Result<()> {
    let mut scenario = start_and_print(create_agents_setup(&["--node-count", "8"]))?;
    let cluster = scenario.read_cluster()?;
    scenario.kill_nodes(&cluster.voters[..3])?;
    let result = scenario.wait_for_exit(&[3])?;
    assert_eq!(result.stderr.matches("cannot recover").count(), 5, "{}", result.stderr);
    assert_eq!(result.count_events(is_event!(AgentStopped)), 0);
    assert_eq!(result.count_events(is_event!(JobFinished)), 0);
    let directory =
        result.stderr.lines().find_map(|line| line.split_once("unpublished stdout is in "));
    let directory = directory.map(|(_, path)| PathBuf::from(path)).unwrap_or_default();
    ensure!(fs::read_dir(directory).is_ok_and(|logs| logs.count() > 0), "{}", result.stderr);
    Ok(())
}

#[test]
fn job_without_spares_starts_although_a_node_is_killed_before_the_start() -> Result<()> {
    let setup =
        create_setup().with_option("--spares", 0).with_option("--unrecoverable-timeout", "20s");
    let mut scenario = setup.start()?;
    scenario.wait_for_event(is_event!(NodeStarted))?;
    scenario.kill_nodes(&[NodeId(0)])?;
    scenario.wait_for_event(is_event!(EpochSaved))?;
    scenario.finish().map(drop)
}

/// No quorum is left to commit the success, but the only worker survives and publishes.
#[test]
fn job_that_loses_its_quorum_after_publishing_everything_succeeds() -> Result<()> {
    kill_voters_during_final_publication(create_setup()).map(drop)
}

#[test]
fn every_agent_succeeds_if_the_quorum_is_lost_during_the_final_publication() -> Result<()> {
    let setup = create_setup().with_agents(&["--node-count", "7"]);
    let result = kill_voters_during_final_publication(setup)?;
    assert!(!result.stderr.contains("cannot recover"), "{}", result.stderr);
    Ok(())
}

fn kill_voters_during_final_publication(setup: Setup) -> Result<JobResult> {
    let setup = setup.with_option("--ranks", 1);
    let (mut scenario, cluster) =
        setup.with_arguments(&["--final-files", "2000"]).start_and_save()?;
    let directory = scenario.get_job().get_output_directory().join("final-0");
    let mut voters = cluster.voters.clone();
    voters.retain(|voter| !cluster.list_workers(0).contains(voter));
    scenario.remove_step_delay()?;
    scenario.wait_until("publishing has begun", |_| Ok(directory.exists().then_some(())))?;
    // The job may have ended already.
    let _ = scenario.kill_nodes(&voters);
    scenario.wait_for_exit(&[0])
}
