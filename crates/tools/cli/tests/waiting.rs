//! Agents that lack the nodes for a coordinator say so, and give up.

use std::time::Duration;

use anyhow::Result;
use respare_driver::{Event, JobCommand, Signal, get_binary};

const TIMEOUT: Duration = Duration::from_secs(120);

/// The job needs 2 workers, 2 parity nodes and another voter.
fn create_command(agent_count: u32) -> JobCommand {
    let mut command = JobCommand::new(get_binary("respare"), get_binary("respare-ocean"));
    let cluster = [
        get_binary("respare-test-cluster").into(),
        format!("--node-count={agent_count}").into(),
        get_binary("respare").into(),
        "agent".into(),
    ];
    command.launcher.splice(..2, cluster);
    let command = command.with_option("--ranks", 2).with_option("--spares", 0);
    let command = command.with_option("--unrecoverable-timeout", "10s");
    command.with_arguments("--state-size 128KiB --steps 1000000000000".split(' '))
}

#[test]
fn agents_that_are_too_few_to_start_name_the_count_and_fail() -> Result<()> {
    let result = create_command(2).run(TIMEOUT)?;
    let stderr = result.stderr;
    for expected in
        ["waiting for more agents: 2 of the 5 that the job needs", "only 2 agents joined"]
    {
        assert!(stderr.contains(expected), "{stderr}");
    }
    assert_eq!(result.status.code(), Some(2), "{stderr}");
    Ok(())
}

#[test]
fn agents_that_have_lost_most_voters_name_the_quorum_and_fail() -> Result<()> {
    let mut job = create_command(5).start()?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. }))?;
    let mut nodes = job.get_cluster().list_parity_nodes(0);
    nodes.push(job.get_cluster().list_workers(0)[0]);
    nodes.iter().try_for_each(|&node| job.signal_node(node, Signal::STOP))?;
    for expected in ["waiting for a coordinator, which needs", "has reached no coordinator"] {
        let find_text = || Ok(job.read_stderr().contains(expected).then_some(()));
        let found = respare_driver::poll_until(TIMEOUT, find_text)?;
        assert!(found.is_some(), "expected {expected:?} in\n{}", job.read_stderr());
    }
    Ok(())
}
