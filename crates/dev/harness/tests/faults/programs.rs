//! Unusual and faulty programs.

use anyhow::{Result, ensure};
use respare_driver::{JobResult, Rank, Signal};
use respare_harness::Setup;
use respare_harness::workload::{Action, Point, Target};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::create_setup;

test_both_modes!(
    ranks_at_different_steps,
    uneven_state_that_changes_size,
    message_across_the_cut,
    crash_on_every_restore,
    memory_runs_out,
);

/// Requires one line of stderr that contains all of `terms`.
pub fn check_message(result: &JobResult, terms: &[&str]) -> Result<()> {
    let is_message = |line: &str| terms.iter().all(|term| line.contains(term));
    ensure!(result.stderr.lines().any(is_message), "no line has {terms:?}:\n{}", result.stderr);
    Ok(())
}

fn kill_two_workers_twice(setup: Setup) -> Result<()> {
    let (mut scenario, cluster) = setup.with_option("--spares", 4).start_and_save()?;
    for victims in cluster.list_workers(0).chunks(2) {
        scenario.wait_for_new_epoch()?;
        scenario.kill_nodes(victims)?;
        scenario.wait_for_redundancy()?;
    }
    scenario.finish().map(drop)
}

fn ranks_at_different_steps(setup: Setup) -> Result<()> {
    kill_two_workers_twice(setup.with_arguments(&["--skew", "20"]))
}

fn uneven_state_that_changes_size(setup: Setup) -> Result<()> {
    kill_two_workers_twice(setup.with_arguments(&["--uneven", "--resize", "--state-size", "2MB"]))
}

fn message_across_the_cut(setup: Setup) -> Result<()> {
    let (mut scenario, _) = setup.start_and_save()?;
    scenario.set_action(Target::Rank(1), Point::Step, Action::SendUnmatched)?;
    let sent =
        scenario.wait_for_point(Target::Rank(1), Point::Step, Some(Action::SendUnmatched))?;
    let result = scenario.wait_for_exit(&[1])?;
    assert_eq!(result.count_events(is_event!(EpochSaved { step } if step.0 > sent.step)), 0);
    check_message(&result, &["message", "rank 1", "rank 2"])
}

fn crash_on_every_restore(setup: Setup) -> Result<()> {
    let (mut scenario, _) = setup.start_and_save()?;
    scenario.set_action(Target::Rank(2), Point::Restore, Action::Crash)?;
    scenario.signal_rank(Rank(2), Signal::KILL)?;
    let result = scenario.wait_for_exit(&[1])?;
    assert!((2..=20).contains(&result.count_events(is_event!(RecoveryStarted))));
    check_message(&result, &["rank 2"])
}

#[test]
fn a_single_crash_is_recovered() -> Result<()> {
    let (mut scenario, cluster) = create_setup().start_and_save()?;
    scenario.set_action(
        Target::Process(cluster.ranks[&Rank(1)].pid),
        Point::Step,
        Action::Crash,
    )?;
    scenario.wait_for_event(is_event!(RecoveryCompleted))?;
    assert_eq!(scenario.finish()?.count_events(is_event!(NodeFenced)), 0);
    Ok(())
}

#[test]
fn an_exit_before_finalize_fails_the_job() -> Result<()> {
    for (status, term) in [(7, "status 7"), (0, "without finaliz")] {
        let (mut scenario, _) = create_setup().start_and_save()?;
        scenario.set_action(Target::Rank(3), Point::Step, Action::Exit(status))?;
        let result = scenario.wait_for_exit(&[status.max(1)])?;
        assert_eq!(result.count_events(is_event!(RecoveryStarted)), 0);
        check_message(&result, &["rank 3", term])?;
    }
    Ok(())
}

/// The limit on the agent's address space lets it run, but not map a buffer for the state.
fn memory_runs_out(setup: Setup) -> Result<()> {
    let setup =
        setup.with_option("--ranks", 1).with_arguments(&["--state-size", "512MiB", "--steps", "5"]);
    let mut scenario = setup.with_action(Target::AllRanks, Point::Start, Action::Hold).start()?;
    scenario.wait_for_point(Target::AllRanks, Point::Start, Some(Action::Hold))?;
    for node in scenario.wait_for_roles()?.nodes.values() {
        let pid = node.pid.expect("the node has started") as i32;
        let limit = Some(procfs::process::Process::new(pid)?.stat()?.vsize + (256 << 20));
        prlimit(Pid::from_raw(pid), Resource::As, Rlimit { current: limit, maximum: limit })?;
    }
    scenario.clear_actions()?;
    check_message(&scenario.wait_for_exit(&[1, 2])?, &["memory"])
}

#[test]
fn output_names_cannot_leave_the_output_directory() -> Result<()> {
    let parent = tempfile::tempdir()?;
    let absolute = parent.path().join("escaped").display().to_string();
    let names =
        ["../escaped", "a/../../escaped", &absolute, ".respare/job", "./.respare/x", "", ".."];
    for (index, name) in names.into_iter().enumerate() {
        let directory = parent.path().join(format!("output-{index}"));
        let setup = create_setup().with_option("--output-directory", directory.display());
        let setup = setup.with_arguments(&["--output-name", name]);
        let result = setup.command.run(respare_harness::TIMEOUT)?;
        assert_eq!(result.status.code(), Some(1), "{name:?}: {}", result.stderr);
        check_message(&result, &["name", name])?;
        assert_eq!(parent.path().read_dir()?.count(), index + 1, "{name:?} escaped");
    }
    Ok(())
}
