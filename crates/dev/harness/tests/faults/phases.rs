//! A kill in each phase of a job. Each test holds the phase open and proves that it is in it.

use std::thread::sleep;

use anyhow::{Result, ensure};
use respare_driver::{Cluster, Event, NodeId, Rank, Role, Signal};
use respare_harness::workload::{Action, Point, Target, TraceRecord};
use respare_harness::{Scenario, Setup};

use crate::{LONG_FAILURE_TIMEOUT, OBSERVATION_TIME, create_setup, exclude_leader, get_first_rank};

test_both_modes_and_snapshots!(
    kill_during_initialization,
    kill_before_the_first_epoch_is_saved,
    kill_during_the_copy,
    kill_worker_during_encoding,
    kill_parity_node_during_encoding,
    kill_rank_during_encoding,
    kill_with_one_stripe_unacknowledged,
    kill_just_after_the_commit,
    kill_rank_just_after_the_commit,
    kill_the_decoding_spare,
    kill_a_source_during_decoding,
    kill_replacement_during_the_restore,
    kill_survivor_during_the_restore,
    kill_after_some_ranks_have_finished,
    kill_after_finalize_and_before_the_exit,
    kill_with_the_final_output_half_published,
);

#[test]
fn kill_an_agent_as_soon_as_it_starts() -> Result<()> {
    // The first node to start is likely to be the founder.
    for start_index in [0, 1, 5] {
        let setup = create_setup().with_action(Target::AllRanks, Point::Start, Action::Hold);
        let mut scenario = setup.start()?;
        let mut nodes = Vec::new();
        scenario.wait_for_event(|event| {
            if let Event::NodeStarted { node, .. } = event {
                nodes.push(*node);
            }
            nodes.len() > start_index
        })?;
        scenario.kill_nodes(&nodes[start_index..])?;
        assert_eq!(scenario.count_events(is_event!(JobStarted))?, 0);
        scenario.finish()?;
    }
    Ok(())
}

fn kill_during_initialization(setup: Setup) -> Result<()> {
    kill_with_no_saved_epoch(setup, Point::Start)
}

fn kill_before_the_first_epoch_is_saved(setup: Setup) -> Result<()> {
    kill_with_no_saved_epoch(setup, Point::Copy)
}

fn kill_with_no_saved_epoch(setup: Setup, point: Point) -> Result<()> {
    let mut scenario = setup.with_action(Target::Rank(1), point, Action::Hold).start()?;
    scenario.wait_for_point(Target::Rank(1), point, Some(Action::Hold))?;
    let cluster = scenario.wait_for_roles()?;
    scenario.kill_nodes(&[cluster.list_workers(0)[1], cluster.list_parity_nodes(0)[0]])?;
    scenario.clear_actions()?;
    scenario.wait_for_event(is_event!(RecoveryCompleted { epoch } if epoch.is_none()))?;
    scenario.finish().map(drop)
}

/// Holds `rank` before its copy for an open epoch.
fn hold_copy(scenario: &mut Scenario, rank: u32) -> Result<TraceRecord> {
    let copy = scenario.hold_rank(rank, Point::Copy)?;
    if scenario.uses_images() {
        // An epoch that the rank has already passed can still be saved.
        sleep(OBSERVATION_TIME);
        scenario.wait_until("an epoch is open", |trial| {
            let is_end =
                |event: &Event| is_event!(EpochSaved)(event) || is_event!(EpochAborted)(event);
            let is_open =
                trial.count_events(is_event!(EpochStarted))? > trial.count_events(is_end)?;
            Ok(is_open.then_some(()))
        })?;
    }
    Ok(copy)
}

fn kill_during_the_copy(setup: Setup) -> Result<()> {
    let (mut scenario, cluster) = setup.start_and_save()?;
    let copy = hold_copy(&mut scenario, 2)?;
    scenario.kill_nodes(&[cluster.list_workers(0)[2]])?;
    scenario.clear_actions()?;
    wait_for_recovery_before(&mut scenario, copy)?;
    scenario.finish().map(drop)
}

/// Pauses a parity node of `stripe` while an epoch is open, and lets all ranks make their copies.
/// Returns the paused node and the held copy for the epoch, which cannot be saved.
fn hold_encoding(setup: Setup, stripe: u32) -> Result<(Scenario, Cluster, NodeId, TraceRecord)> {
    let setup = setup.with_option("--failure-timeout", LONG_FAILURE_TIMEOUT);
    let (mut scenario, cluster) = setup.start_and_save()?;
    let parity_node = exclude_leader(&cluster, cluster.list_parity_nodes(stripe))[0];
    let rank_count = scenario.layout.rank_count;
    let copy = hold_copy(&mut scenario, rank_count - 1)?;
    scenario.pause_nodes(&[parity_node])?;
    scenario.clear_actions()?;
    // The cut is at the latest step at which any rank was held. With images, it is in the next MPI
    // call of the held rank, and only that rank traces its release.
    for rank in if scenario.uses_images() { copy.rank } else { 0 }..rank_count {
        scenario.wait_for_trace("every rank has made its copy", |record| {
            (record.rank, record.point, record.action) == (rank, Point::Copy, None)
                && record.step >= copy.step
        })?;
    }
    sleep(OBSERVATION_TIME);
    let saved = scenario.read_cluster()?.saved;
    ensure!(
        scenario.uses_images() || saved.is_some_and(|saved| saved.1.0 < copy.step),
        "{saved:?} is saved without its parity"
    );
    Ok((scenario, cluster, parity_node, copy))
}

/// Requires a recovery from an epoch before that of `copy`.
fn wait_for_recovery_before(scenario: &mut Scenario, copy: TraceRecord) -> Result<()> {
    let record = scenario.wait_for_event(is_event!(RecoveryCompleted))?;
    let is_earlier = if scenario.uses_images() {
        // The rank resumes inside the step before its first one.
        is_event!(RecoveryCompleted { epoch } if epoch.is_some())(&record.event)
            && scenario.wait_for_first_step(copy.rank, 1)? <= copy.step
    } else {
        is_event!(RecoveryCompleted { step } if step.is_some_and(|it| it.0 < copy.step))(
            &record.event,
        )
    };
    ensure!(is_earlier, "{record:?} is not before {copy:?}");
    Ok(())
}

/// The paused node then receives the aborted epoch's segments, and must not use them. The second
/// kill forces a decoding that needs its parity.
fn kill_worker_during_encoding(setup: Setup) -> Result<()> {
    let (mut scenario, cluster, parity_node, copy) =
        hold_encoding(setup.with_option("--spares", 3), 0)?;
    scenario.kill_nodes(&exclude_leader(&cluster, cluster.list_workers(0))[..1])?;
    scenario.wait_for_event(is_event!(RecoveryStarted))?;
    scenario.resume_nodes(&[parity_node])?;
    wait_for_recovery_before(&mut scenario, copy)?;
    let cluster = scenario.wait_for_redundancy()?;
    scenario.wait_for_new_epoch()?;
    scenario.kill_nodes(&exclude_leader(&cluster, cluster.list_workers(0))[..2])?;
    scenario.wait_for_event(is_event!(RecoveryCompleted))?;
    scenario.finish().map(drop)
}

fn kill_parity_node_during_encoding(setup: Setup) -> Result<()> {
    let (mut scenario, _, parity_node, _) = hold_encoding(setup, 0)?;
    scenario.kill_nodes(&[parity_node])?;
    scenario.wait_for_redundancy()?;
    scenario.wait_for_new_epoch()?;
    assert_eq!(scenario.finish()?.count_events(is_event!(RecoveryStarted)), 0);
    Ok(())
}

/// In blocking mode the data plane is reading the killed rank's live memory.
fn kill_rank_during_encoding(setup: Setup) -> Result<()> {
    let (mut scenario, _, parity_node, copy) = hold_encoding(setup, 0)?;
    scenario.signal_rank(Rank(1), Signal::KILL)?;
    scenario.wait_for_event(is_event!(RecoveryStarted))?;
    scenario.resume_nodes(&[parity_node])?;
    wait_for_recovery_before(&mut scenario, copy)?;
    scenario.finish().map(drop)
}

/// Stripes 0 and 1 have complete new parity. The rebuild in stripe 0 needs both old parity shards.
fn kill_with_one_stripe_unacknowledged(setup: Setup) -> Result<()> {
    let setup = setup.with_option("--ranks", 9).with_option("--stripe-width", 3);
    let (mut scenario, cluster, parity_node, copy) = hold_encoding(setup, 2)?;
    scenario.kill_nodes(&exclude_leader(&cluster, cluster.list_workers(0))[..2])?;
    scenario.wait_for_event(is_event!(RecoveryStarted))?;
    scenario.resume_nodes(&[parity_node])?;
    wait_for_recovery_before(&mut scenario, copy)?;
    scenario.finish().map(drop)
}

/// Runs `inject` as soon as `epoch_saved` appears, while nodes publish that epoch's output and, in
/// blocking mode, copy live memory over the saved shard.
fn inject_after_commits(
    setup: Setup,
    inject: impl Fn(&mut Scenario, &Cluster, usize) -> Result<()>,
) -> Result<()> {
    let arguments: &[_] =
        if setup.reference.is_mpi_workload { &[] } else { &["--state-size", "16MiB"] };
    let setup = setup.with_flag("--replace-nodes").with_arguments(arguments);
    let (mut scenario, mut cluster) = setup.start_and_save()?;
    for worker_index in 0..4 {
        scenario.wait_for_new_epoch()?;
        let saved = scenario.read_cluster()?.saved.map(|(epoch, _)| epoch);
        inject(&mut scenario, &cluster, worker_index)?;
        scenario.wait_for_event(is_event!(RecoveryCompleted { epoch } if *epoch >= saved))?;
        cluster = scenario.wait_for_redundancy()?;
    }
    scenario.finish().map(drop)
}

fn kill_just_after_the_commit(setup: Setup) -> Result<()> {
    inject_after_commits(setup, |scenario, cluster, worker_index| {
        scenario.kill_nodes(&[cluster.list_workers(0)[worker_index]])
    })
}

fn kill_rank_just_after_the_commit(setup: Setup) -> Result<()> {
    inject_after_commits(setup, |scenario, _, rank| {
        scenario.signal_rank(Rank(rank as u32), Signal::KILL)
    })
}

/// A rebuild that waits for a paused source.
pub struct HeldDecoding {
    pub scenario: Scenario,
    pub cluster: Cluster,
    pub paused_source: NodeId,
    pub spare: NodeId,
}

/// Pauses one worker and kills another. Both count against the stripe only if both are killed.
pub fn hold_decoding(setup: Setup) -> Result<HeldDecoding> {
    let setup = setup.with_option("--failure-timeout", LONG_FAILURE_TIMEOUT);
    let (mut scenario, cluster) = setup.start_and_save()?;
    let workers = exclude_leader(&cluster, cluster.list_workers(0));
    let (victim, paused_source) = (workers[0], workers[1]);
    scenario.pause_nodes(&[paused_source])?;
    scenario.kill_nodes(&[victim])?;
    scenario.wait_for_event(is_event!(RoleAssigned { role } if *role == Role::Worker))?;
    sleep(OBSERVATION_TIME);
    let rebuild_count = scenario.count_events(is_event!(RebuildCompleted))?;
    ensure!(rebuild_count == 0, "the rebuild did not wait for the paused source");
    let rank = Rank(get_first_rank(&cluster, victim));
    let cluster = scenario.read_cluster()?;
    let spare = cluster.find_worker(rank).expect("the rank was assigned");
    Ok(HeldDecoding { scenario, cluster, paused_source, spare })
}

fn kill_the_decoding_spare(setup: Setup) -> Result<()> {
    let HeldDecoding { mut scenario, paused_source, spare, .. } = hold_decoding(setup)?;
    scenario.kill_nodes(&[spare])?;
    scenario.wait_for_event(crate::is_fenced(spare))?;
    scenario.resume_nodes(&[paused_source])?;
    scenario.wait_for_redundancy()?;
    scenario.finish().map(drop)
}

fn kill_a_source_during_decoding(setup: Setup) -> Result<()> {
    let HeldDecoding { mut scenario, paused_source, .. } = hold_decoding(setup)?;
    scenario.kill_nodes(&[paused_source])?;
    scenario.wait_for_redundancy()?;
    scenario.finish().map(drop)
}

fn kill_replacement_during_the_restore(setup: Setup) -> Result<()> {
    kill_during_the_restore(setup, 1)
}

fn kill_survivor_during_the_restore(setup: Setup) -> Result<()> {
    kill_during_the_restore(setup, 2)
}

/// Kills the node of rank 1, and then the node of `rank` while that rank restores.
fn kill_during_the_restore(setup: Setup, rank: u32) -> Result<()> {
    let (mut scenario, cluster) = setup.start_and_save()?;
    scenario.set_action(Target::Rank(rank), Point::Restore, Action::Hold)?;
    scenario.kill_nodes(&[cluster.list_workers(0)[1]])?;
    scenario.wait_for_point(Target::Rank(rank), Point::Restore, Some(Action::Hold))?;
    scenario.wait_for_event(is_event!(RecoveryStarted))?;
    let held = scenario.read_cluster()?.generation;
    assert_eq!(
        scenario
            .count_events(is_event!(RecoveryCompleted { generation } if *generation >= held))?,
        0
    );
    let node = scenario.read_cluster()?.list_workers(0)[rank as usize];
    scenario.kill_nodes(&[node])?;
    scenario.clear_actions()?;
    scenario.wait_for_event(is_event!(RecoveryCompleted { generation } if *generation > held))?;
    scenario.finish().map(drop)
}

/// Rank 3 has not finished, and rank 0 has printed the digest. The job rolls back.
fn kill_after_some_ranks_have_finished(setup: Setup) -> Result<()> {
    let setup = setup.with_action(Target::Rank(3), Point::Finish, Action::Hold);
    let (mut scenario, cluster) = setup.start_and_save()?;
    scenario.remove_step_delay()?;
    for (rank, action) in [(0, None), (1, None), (3, Some(Action::Hold))] {
        scenario.wait_for_point(Target::Rank(rank), Point::Finish, action)?;
    }
    sleep(OBSERVATION_TIME);
    scenario.kill_nodes(&[cluster.list_workers(0)[0]])?;
    scenario.wait_for_event(is_event!(RecoveryStarted))?;
    scenario.finish().map(drop)
}

fn kill_after_finalize_and_before_the_exit(setup: Setup) -> Result<()> {
    let setup = setup.with_action(Target::Rank(3), Point::Exit, Action::Hold);
    let (mut scenario, cluster) = setup.start_and_save()?;
    scenario.remove_step_delay()?;
    scenario.wait_for_point(Target::Rank(3), Point::Exit, Some(Action::Hold))?;
    scenario.kill_nodes(&[cluster.list_workers(0)[3]])?;
    scenario.wait_for_event(is_event!(RecoveryStarted))?;
    scenario.finish().map(drop)
}

/// Pauses worker 0 when it has published some, but not all, of the final files. Returns that worker.
pub fn pause_final_publication(setup: Setup) -> Result<(Scenario, NodeId)> {
    const FILE_COUNT: usize = 2000;
    let setup = setup.with_option("--ranks", 2);
    let setup = setup.with_arguments(&["--final-files", &FILE_COUNT.to_string()]);
    let (mut scenario, cluster) = setup.start_and_save()?;
    let worker = cluster.list_workers(0)[0];
    let directories =
        ["final-0", "final-1"].map(|name| scenario.get_job().get_output_directory().join(name));
    let count_files = || directories.iter().flat_map(|path| path.read_dir()).flatten().count();
    scenario.remove_step_delay()?;
    // The renames take only milliseconds, so this does not sleep.
    let deadline = std::time::Instant::now() + respare_harness::TIMEOUT;
    while count_files() == 0 {
        ensure!(std::time::Instant::now() < deadline, "publishing has not begun");
    }
    scenario.pause_nodes(&[worker])?;
    sleep(OBSERVATION_TIME);
    ensure!(count_files() < 2 * FILE_COUNT, "the pause came after the publication");
    scenario.get_job().skip_events()?;
    Ok((scenario, worker))
}

fn kill_with_the_final_output_half_published(setup: Setup) -> Result<()> {
    let (mut scenario, worker) = pause_final_publication(setup)?;
    scenario.kill_nodes(&[worker])?;
    scenario.wait_for_event(crate::is_fenced(worker))?;
    assert_eq!(scenario.finish()?.count_events(is_event!(RecoveryStarted)), 0);
    Ok(())
}
