//! Spares that are requested on demand, spares that are faulty, and nodes that are slow.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use respare_driver::{
    Event, Job, JobCommand, NodeId, PosixSession, Rank, Signal, get_binary, poll_until,
};
use rustix::thread::{CpuSet, sched_getaffinity};

const TIMEOUT: Duration = Duration::from_secs(120);
const OPTIONS: &str = "--ranks 2 --parity 1 --checkpoint-interval 200ms";
const ARGUMENTS: &str = "--state-size 1MiB --output-interval 1000000 --restart --steps 1000000000";

fn create_command(spare_count: u32) -> JobCommand {
    let mut command = JobCommand::new(get_binary("respare"), get_binary("respare-ocean"));
    command.launcher.extend(OPTIONS.split(' ').map(Into::into));
    command.with_option("--spares", spare_count).with_arguments(ARGUMENTS.split(' '))
}

/// Returns a shell command that runs a spare with `program`.
fn format_join_command(program: &Path) -> String {
    format!(
        "exec '{}' agent --join --interface lo {OPTIONS} --output-directory \"$RESPARE_OUTPUT_DIRECTORY\" \
         -- '{}' {ARGUMENTS}",
        get_binary("respare").display(),
        program.display()
    )
}

fn wait_for_epochs(job: &mut Job, count: usize) -> Result<()> {
    job.skip_events()?;
    let is_saved = |event: &Event| matches!(event, Event::EpochSaved { .. });
    (0..count).try_for_each(|_| job.wait_for_event(TIMEOUT, is_saved).map(drop))
}

fn wait_for_node(job: &mut Job, number: u32) -> Result<()> {
    let is_admitted =
        |event: &Event| matches!(event, Event::RoleAssigned { node, .. } if node.0 == number);
    job.wait_for_event(TIMEOUT, is_admitted).map(drop)
}

fn read_lines(path: &Path) -> Vec<String> {
    let text = std::fs::read_to_string(path).unwrap_or_default();
    let mut lines = Vec::from_iter(text.lines().map(str::to_owned));
    lines.sort();
    lines
}

fn stop_job(job: Job) -> Result<respare_driver::JobResult> {
    job.get_session().signal_process(job.get_session().get_pid(), Signal::USR1)?;
    let result = job.wait(TIMEOUT)?;
    result.check_success()?;
    Ok(result)
}

#[test]
fn each_lost_node_is_requested_once_across_leader_changes() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let [requests, gate, cancelled] =
        ["requests", "gate", "cancelled"].map(|name| directory.path().join(name));
    // The scheduler holds each request until the gate exists.
    let script = format!(
        "echo $RESPARE_SPARE_REQUEST $PPID >>'{}'; until test -e '{}'; do sleep 0.1; done; {}",
        requests.display(),
        gate.display(),
        format_join_command(&get_binary("respare-ocean"))
    );
    let command = create_command(4).with_option("--spare-command", script);
    let cancel_script = format!("echo $RESPARE_JOB_ID >>'{}'", cancelled.display());
    let mut job = command.with_option("--spare-cancel-command", cancel_script).start()?;
    for round in 0..4 {
        wait_for_epochs(&mut job, 3)?;
        // The leader and the agent that has made the last request die in turn.
        let cluster = job.get_cluster();
        let requester_pid = read_lines(&requests).last().and_then(|line| line[2..].parse().ok());
        let requester = cluster.list_nodes(|node| node.pid == requester_pid).pop();
        let node = if round % 2 == 0 { cluster.leader } else { requester };
        job.signal_node(node.context("no node to kill")?, Signal::KILL)?;
        job.wait_for_event(TIMEOUT, |event| matches!(event, Event::SpareRequested { .. }))?;
    }
    wait_for_epochs(&mut job, 3)?;
    let numbers = read_lines(&requests).into_iter().map(|line| line[..1].to_owned());
    assert_eq!(Vec::from_iter(numbers), ["1", "2", "3", "4"]);

    std::fs::write(&gate, "")?;
    wait_for_node(&mut job, 10)?;
    wait_for_epochs(&mut job, 3)?;
    assert_eq!((read_lines(&requests).len(), read_lines(&cancelled).len()), (4, 0));
    let result = stop_job(job)?;
    let [job_id] = &read_lines(&cancelled)[..] else { panic!("expected one withdrawal") };

    // A request that starts too late ends at once.
    let mut command = Command::new("sh");
    command.args(["-c", &format_join_command(&get_binary("respare-ocean"))]);
    command.env("RESPARE_OUTPUT_DIRECTORY", &result.output_directory).env("RESPARE_JOB_ID", job_id);
    assert_eq!(command.status()?.code(), Some(0));
    Ok(())
}

#[test]
fn the_program_stops_once_fewer_than_min_extra_nodes_remain() -> Result<()> {
    let command = create_command(2).with_option("--min-extra-nodes", 2);
    let mut job = command.with_option("--stop-signal", "USR1").start()?;
    // The first loss leaves a parity node and a spare, so the program still saves epochs.
    for _ in 0..2 {
        wait_for_epochs(&mut job, 3)?;
        job.signal_node(job.get_cluster().list_workers(0)[0], Signal::KILL)?;
        job.wait_for_event(TIMEOUT, |event| matches!(event, Event::NodeFenced { .. }))?;
    }
    let result = job.wait(TIMEOUT)?;
    result.check_success()?;
    let is_stop_signal = |event: &Event| matches!(event, Event::SignalForwarded { signal } if *signal == Signal::USR1.as_raw());
    assert_eq!(result.count_events(is_stop_signal), 1);
    Ok(())
}

#[test]
fn a_failing_command_is_repeated_after_growing_delays() -> Result<()> {
    let mut job = create_command(1).with_option("--spare-command", "exit 7").start()?;
    wait_for_epochs(&mut job, 2)?;
    job.signal_node(job.get_cluster().list_workers(0)[0], Signal::KILL)?;
    let is_failure = |event: &Event| matches!(event, Event::SpareRequestFailed { reason, .. } if reason.contains('7'));
    let mut wait_for_failure = || job.wait_for_event(TIMEOUT, is_failure).map(|record| record.time);
    let times = [wait_for_failure()?, wait_for_failure()?, wait_for_failure()?];
    // One and three failure timeouts.
    assert!(times[1] - times[0] > 1.5 && times[2] - times[1] > 5.5, "{times:?}");
    stop_job(job).map(drop)
}

#[test]
fn a_spare_without_the_program_is_fenced_and_the_next_one_takes_over() -> Result<()> {
    let mut job = create_command(0).start()?;
    wait_for_epochs(&mut job, 2)?;
    let program = job.get_directory().join("ocean");
    std::fs::copy(get_binary("respare-ocean"), &program)?;
    let mut spares = Vec::new();
    for (number, program) in [(3, &program), (4, &get_binary("respare-ocean"))] {
        let mut command = Command::new("sh");
        command.args(["-c", &format_join_command(program)]);
        spares.push(PosixSession::start(
            command.env("RESPARE_OUTPUT_DIRECTORY", job.get_output_directory()),
        )?);
        wait_for_node(&mut job, number)?;
    }
    // A spare can still start a program that is removed, since it holds the file open.
    std::fs::set_permissions(program, PermissionsExt::from_mode(0o644))?;
    job.signal_node(job.get_cluster().list_workers(0)[0], Signal::KILL)?;
    job.wait_for_event(TIMEOUT, |event| {
        matches!(event, Event::NodeFenced { node: NodeId(3), reason } if reason.contains("Permission denied"))
    })?;
    let status = poll_until(TIMEOUT, || spares[0].get_exit_status())?;
    assert_eq!(status.and_then(|status| status.code()), Some(2));
    wait_for_epochs(&mut job, 2)?;
    assert!(job.get_cluster().list_workers(0).contains(&NodeId(4)));
    Ok(())
}

#[test]
fn a_fault_of_every_node_ends_the_job_with_status_2() -> Result<()> {
    let result = create_command(3).with_option("--node-memory", "1MiB").run(TIMEOUT)?;
    let last_line = result.stderr.lines().last().unwrap_or_default();
    assert!(
        result.status.code() == Some(2) && last_line.contains("not enough memory"),
        "{}",
        result.stderr
    );
    Ok(())
}

#[test]
fn a_worker_that_shares_its_cpu_is_drained_and_its_slot_only_once() -> Result<()> {
    let mut job = create_command(2).with_option("--slow-node-timeout", "2s").start()?;
    wait_for_epochs(&mut job, 2)?;
    let allowed = sched_getaffinity(None)?;
    let cpu = (0..CpuSet::MAX_CPU).rfind(|&cpu| allowed.is_set(cpu)).context("no CPU")?.to_string();
    let start_competitor = |_| {
        PosixSession::start(Command::new("taskset").args([
            "-c",
            &cpu,
            "sh",
            "-c",
            "while :; do :; done",
        ]))
    };
    let _competitors = (0..12).map(start_competitor).collect::<Result<Vec<_>>>()?;
    let slow_down_rank = |job: &Job| -> Result<NodeId> {
        let process = &job.get_cluster().ranks[&Rank(1)];
        let output =
            Command::new("taskset").args(["-pc", &cpu, &process.pid.to_string()]).output()?;
        anyhow::ensure!(output.status.success(), "{output:?}");
        Ok(process.node)
    };
    let slow_node = slow_down_rank(&job)?;
    job.wait_for_event(TIMEOUT, |event| {
        matches!(event, Event::NodeFenced { node, reason } if *node == slow_node && reason == "drained")
    })?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. }))?;
    slow_down_rank(&job)?;
    std::thread::sleep(Duration::from_secs(5));
    let result = stop_job(job)?;
    assert_eq!(result.count_events(|event| matches!(event, Event::SlowNodeDetected { .. })), 1);
    Ok(())
}

/// In the end no agent that `respare run` has started is left.
#[test]
fn joined_spares_take_over_and_their_stdout_is_complete() -> Result<()> {
    let print_often =
        |text: &str| text.replace("--output-interval 1000000", "--output-interval 200");
    let join_command = print_often(&format_join_command(&get_binary("respare-ocean")));
    let mut command = create_command(1).with_option("--spare-command", join_command);
    command.program.truncate(1);
    let mut job = command.with_arguments(print_often(ARGUMENTS).split(' ')).start()?;
    for node in 0..4 {
        wait_for_epochs(&mut job, 3)?;
        job.signal_node(NodeId(node), Signal::KILL)?;
        // Only the first four agents have the command.
        match node {
            3 => job
                .wait_for_event(TIMEOUT, |event| matches!(event, Event::NodeFenced { .. }))
                .map(drop)?,
            _ => wait_for_node(&mut job, 4 + node)?,
        }
    }
    wait_for_epochs(&mut job, 3)?;
    let result = stop_job(job)?;
    let expected = std::fs::read(result.output_directory.join("stdout/rank-0.log"))?;
    assert!(!expected.is_empty() && result.stdout == expected, "{}", result.stderr);
    assert_eq!(result.leftover_pids, [0; 0]);
    Ok(())
}
