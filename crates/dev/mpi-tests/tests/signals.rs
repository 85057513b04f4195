//! Signals reach an unmodified program once in its timeline, as under `mpiexec`.

use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use respare_driver::{Event, Job, Rank, Signal, get_binary, poll_until};
use respare_mpi_tests::{Mpi, Program, TIMEOUT, get_program_path};

fn compile_variant(mpi: Mpi, variant: &str) -> Result<Program> {
    Ok(Program::compile(mpi, &get_program_path("signals.c"), &[])?.with_argument(variant))
}

fn signal_launcher(job: &Job, signal: Signal) -> Result<()> {
    job.get_session().signal_process(job.get_session().get_pid(), signal)
}

/// Waits until the program has reported `signal_count` signals in `generation`.
fn wait_for_signals(job: &Job, generation: u32, signal_count: u32) -> Result<()> {
    let line = format!("generation {generation}] all ranks have {signal_count} signals");
    let found = poll_until(TIMEOUT, || Ok(job.read_stderr().contains(&line).then_some(())))?;
    found.with_context(|| format!("expected {line:?} in\n{}", job.read_stderr()))
}

fn wait_for_epoch(job: &mut Job) -> Result<()> {
    job.skip_events()?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. })).map(drop)
}

fn kill_worker(job: &mut Job) -> Result<()> {
    job.skip_events()?;
    let node = job.get_cluster().find_worker(Rank(3)).context("the rank has no worker")?;
    job.signal_node(node, Signal::KILL)?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. })).map(drop)
}

fn check_counts(job: Job, expected: &str) -> Result<()> {
    let result = job.wait(TIMEOUT)?;
    result.check_success()?;
    for rank in 0..4 {
        let counts =
            std::fs::read_to_string(result.output_directory.join(format!("counts-{rank}")));
        assert_eq!(counts?, expected, "rank {rank}: {}", result.stderr);
    }
    Ok(())
}

#[test]
fn signals_before_the_saved_epoch_are_not_repeated() -> Result<()> {
    let program = compile_variant(Mpi::OpenMpi4, "handlers")?;
    let mut job = program.create_job()?.start()?;
    wait_for_signals(&job, 0, 0)?;
    signal_launcher(&job, Signal::USR1)?;
    wait_for_signals(&job, 0, 1)?;
    job.skip_events()?;
    let parity_node = job.get_cluster().list_parity_nodes(0)[0];
    let agent = job.get_cluster().nodes[&parity_node].pid.context("the node has no pid")?;
    job.get_session().signal_process(agent, Signal::USR2)?;
    wait_for_signals(&job, 0, 2)?;
    wait_for_epoch(&mut job)?;
    kill_worker(&mut job)?;
    send_stop_signal(&job, "term")?;
    check_counts(job, "1 1 1")
}

/// The only epoch precedes the handlers, so the repeated signals must wait for them.
#[test]
fn signals_after_the_saved_epoch_are_repeated() -> Result<()> {
    let script = "#!/bin/sh\n\"$0.wrapped\" \"$@\"\nexit $?\n";
    let mut program = compile_variant(Mpi::Mpich5, "handlers")?.wrap_in_script(script)?;
    program.options.push(("--checkpoint-interval", "1h".into()));
    let mut job = program.create_job()?.start()?;
    wait_for_signals(&job, 0, 0)?;
    signal_launcher(&job, Signal::USR2)?;
    wait_for_signals(&job, 0, 1)?;
    kill_worker(&mut job)?;
    wait_for_signals(&job, 1, 1)?;
    signal_launcher(&job, Signal::TERM)?;
    check_counts(job, "0 1 1")
}

/// A scheduler signals every agent.
#[test]
fn signal_to_all_agents_is_one_signal() -> Result<()> {
    let program = compile_variant(Mpi::Mpich5, "handlers")?;
    let mut job = program.create_job()?.start()?;
    wait_for_signals(&job, 0, 0)?;
    job.skip_events()?;
    for signal in [Signal::USR2, Signal::TERM] {
        for pid in job.get_cluster().nodes.values().filter_map(|node| node.pid) {
            job.get_session().signal_process(pid, signal)?;
        }
        wait_for_signals(&job, 0, 1)?;
    }
    check_counts(job, "0 1 1")
}

#[test]
fn signal_to_all_agents_is_one_signal_if_an_agent_is_paused() -> Result<()> {
    let program = compile_variant(Mpi::Mpich5, "handlers")?;
    let mut job = program.create_job()?.with_option("--failure-timeout", "60s").start()?;
    wait_for_signals(&job, 0, 0)?;
    job.skip_events()?;
    let cluster = job.get_cluster();
    let follower = cluster.list_parity_nodes(0).into_iter().find(|&it| Some(it) != cluster.leader);
    let paused_node = follower.context("the only parity node is the leader")?;
    job.signal_node(paused_node, Signal::STOP)?;
    for pid in job.get_cluster().nodes.values().filter_map(|node| node.pid) {
        job.get_session().signal_process(pid, Signal::USR2)?;
    }
    wait_for_forwarding(&mut job)?;
    // This exceeds the 2 s within which the signals of different agents count as one.
    std::thread::sleep(std::time::Duration::from_secs(3));
    job.signal_node(paused_node, Signal::CONT)?;
    wait_for_signals(&job, 0, 1)?;
    wait_for_epoch(&mut job)?;
    wait_for_epoch(&mut job)?;
    signal_launcher(&job, Signal::TERM)?;
    check_counts(job, "0 1 1")
}

/// The log has the first signal from an agent, and only the launcher gets the second one.
#[test]
fn second_signal_arrives_after_the_death_of_the_first_receiver() -> Result<()> {
    let program = compile_variant(Mpi::Mpich5, "handlers")?;
    let mut job = program.create_job()?.start()?;
    wait_for_signals(&job, 0, 0)?;
    job.skip_events()?;
    let parity_node = job.get_cluster().list_parity_nodes(0)[0];
    let mut nodes = Vec::from_iter(&job.get_cluster().nodes);
    nodes.sort_by_key(|&(&node, _)| node != parity_node);
    for pid in nodes.iter().filter_map(|(_, node)| node.pid) {
        job.get_session().signal_process(pid, Signal::USR2)?;
    }
    signal_launcher(&job, Signal::USR2)?;
    wait_for_signals(&job, 0, 1)?;
    job.signal_node(parity_node, Signal::KILL)?;
    signal_launcher(&job, Signal::USR2)?;
    wait_for_signals(&job, 0, 2)?;
    signal_launcher(&job, Signal::TERM)?;
    check_counts(job, "0 2 1")
}

fn send_stop_signal(job: &Job, name: &str) -> Result<()> {
    let mut stop = Command::new(get_binary("respare"));
    stop.args(["stop", "--signal", name, "--output-directory"]).arg(job.get_output_directory());
    ensure!(stop.status()?.success());
    Ok(())
}

#[test]
fn each_stop_command_sends_its_own_signal() -> Result<()> {
    let program = compile_variant(Mpi::Mpich5, "handlers")?;
    let job = program.create_job()?.start()?;
    wait_for_signals(&job, 0, 0)?;
    for name in ["USR2", "USR2", "TERM"] {
        send_stop_signal(&job, name)?;
    }
    check_counts(job, "0 2 1")
}

fn wait_for_forwarding(job: &mut Job) -> Result<()> {
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::SignalForwarded { .. })).map(drop)
}

/// Signals the agent and the ranks of every node.
fn signal_all_processes(job: &mut Job, signal: Signal) -> Result<()> {
    job.skip_events()?;
    for node in Vec::from_iter(job.get_cluster().nodes.keys().copied()) {
        job.signal_node(node, signal)?;
    }
    wait_for_forwarding(job)
}

#[test]
fn signal_to_all_processes_arrives_once_in_the_timeline() -> Result<()> {
    for interval in ["1h", "200ms"] {
        let mut program = compile_variant(Mpi::Mpich5, "until_usr2")?;
        program.options.push(("--checkpoint-interval", interval.into()));
        let mut job = program.create_job()?.start()?;
        wait_for_signals(&job, 0, 0)?;
        signal_all_processes(&mut job, Signal::USR1)?;
        wait_for_signals(&job, 0, 1)?;
        if interval != "1h" {
            wait_for_epoch(&mut job)?;
        }
        signal_all_processes(&mut job, Signal::TERM)?;
        wait_for_signals(&job, 0, 2)?;
        kill_worker(&mut job)?;
        signal_launcher(&job, Signal::USR2)?;
        check_counts(job, "1 1 1")?;
    }
    Ok(())
}

/// The restored ranks die of it, because they have no handler yet.
#[test]
fn signal_to_all_processes_during_a_repeated_initialization_is_repeated() -> Result<()> {
    let mut program = compile_variant(Mpi::Mpich5, "late_handlers")?;
    program.options.push(("--checkpoint-interval", "1h".into()));
    let mut job = program.create_job()?.start()?;
    wait_for_signals(&job, 0, 0)?;
    kill_worker(&mut job)?;
    for rank in [Rank(0), Rank(3)] {
        let node = job.get_cluster().find_worker(rank).context("the rank has no worker")?;
        job.signal_node(node, Signal::USR2)?;
    }
    wait_for_forwarding(&mut job)?;
    signal_launcher(&job, Signal::TERM)?;
    check_counts(job, "0 1 1")
}

/// A crash may cause only four rollbacks without a new epoch.
#[test]
fn signals_to_all_processes_can_interrupt_many_recoveries() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let gate_path = directory.path().join("gate");
    let mut program = compile_variant(Mpi::Mpich5, "gated_handlers")?;
    program.variables.push(("GATE_FILE", gate_path.clone().into()));
    program.options.push(("--checkpoint-interval", "1h".into()));
    let mut job = program.create_job()?.start()?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. }))?;
    kill_worker(&mut job)?;
    // The former spare cannot know whether its ranks have had handlers.
    let node = job.get_cluster().find_worker(Rank(3)).context("the rank has no worker")?;
    for _ in 0..6 {
        job.signal_node(node, Signal::USR2)?;
        job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. }))?;
    }
    std::fs::write(&gate_path, [])?;
    signal_launcher(&job, Signal::TERM)?;
    check_counts(job, "0 6 1")
}

/// Each signal follows as soon as the log has its predecessor, and a cut takes several steps.
#[test]
fn frequent_signals_allow_epochs_and_arrive_once_each() -> Result<()> {
    let program = compile_variant(Mpi::OpenMpi4, "slow_steps")?;
    let mut job = program.create_job()?.start()?;
    wait_for_signals(&job, 0, 0)?;
    job.skip_events()?;
    let (mut signal_count, mut epoch_count, deadline) = (0, 0, Instant::now() + TIMEOUT);
    while epoch_count < 3 {
        ensure!(Instant::now() < deadline, "{signal_count} signals allowed {epoch_count} epochs");
        signal_launcher(&job, Signal::USR2)?;
        signal_count += 1;
        let is_counted = |event: &Event| {
            matches!(event, Event::SignalForwarded { .. } | Event::EpochSaved { .. })
        };
        while let Event::EpochSaved { .. } = job.wait_for_event(TIMEOUT, is_counted)?.event {
            epoch_count += 1;
        }
    }
    kill_worker(&mut job)?;
    signal_launcher(&job, Signal::TERM)?;
    check_counts(job, &format!("0 {signal_count} 1"))
}

#[test]
fn signal_without_a_handler_ends_the_job_without_a_rollback() -> Result<()> {
    let program = compile_variant(Mpi::OpenMpi4, "no_handlers")?;
    for signal in [Signal::USR1, Signal::TERM] {
        let job = program.create_job()?.start()?;
        wait_for_signals(&job, 0, 0)?;
        signal_launcher(&job, signal)?;
        let result = job.wait(TIMEOUT)?;
        assert_eq!(result.status.code(), Some(128 + signal.as_raw()), "{}", result.stderr);
        assert_eq!(result.count_events(|event| matches!(event, Event::RecoveryStarted { .. })), 0);
    }
    Ok(())
}

/// A host that shuts down sends SIGTERM to all of its processes.
#[test]
fn termination_of_one_node_does_not_reach_the_other_ranks() -> Result<()> {
    let program = compile_variant(Mpi::Mpich5, "no_handlers")?;
    let mut job = program.create_job()?.start()?;
    wait_for_epoch(&mut job)?;
    let node = job.get_cluster().find_worker(Rank(3)).context("the rank has no worker")?;
    job.signal_node(node, Signal::TERM)?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::NodeFenced { .. }))?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. }))?;
    wait_for_epoch(&mut job)?;
    ensure!(!job.read_stderr().contains("sending SIGTERM"), "{}", job.read_stderr());
    Ok(())
}

#[test]
fn termination_of_one_node_leaves_no_trace_in_its_ranks() -> Result<()> {
    let program = compile_variant(Mpi::Mpich5, "until_usr2")?;
    let mut job = program.create_job()?.start()?;
    wait_for_signals(&job, 0, 0)?;
    wait_for_epoch(&mut job)?;
    let node = job.get_cluster().find_worker(Rank(3)).context("the rank has no worker")?;
    job.signal_node(node, Signal::TERM)?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. }))?;
    signal_launcher(&job, Signal::USR2)?;
    check_counts(job, "0 0 1")
}

fn terminate_worker_agent(job: &Job, rank: Rank) -> Result<()> {
    let node = job.get_cluster().find_worker(rank).context("the rank has no worker")?;
    let agent = job.get_cluster().nodes[&node].pid.context("the node has no pid")?;
    job.get_session().signal_process(agent, Signal::TERM)
}

#[test]
fn terminated_agent_saves_an_epoch_before_it_leaves() -> Result<()> {
    let mut program = compile_variant(Mpi::Mpich5, "until_usr2")?;
    program.options.push(("--checkpoint-interval", "1h".into()));
    let mut job = program.create_job()?.start()?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. }))?;
    wait_for_signals(&job, 0, 0)?;
    terminate_worker_agent(&job, Rank(3))?;
    let is_progress =
        |event: &Event| matches!(event, Event::EpochSaved { .. } | Event::NodeFenced { .. });
    let event = job.wait_for_event(TIMEOUT, is_progress)?.event;
    ensure!(matches!(event, Event::EpochSaved { .. }), "{event:?}");
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. }))?;
    signal_launcher(&job, Signal::USR2)?;
    check_counts(job, "0 0 1")
}

/// Two of five shard holders are a minority, but more than the parity.
#[test]
fn termination_of_more_nodes_than_the_job_can_lose_reaches_all_ranks() -> Result<()> {
    let program = compile_variant(Mpi::Mpich5, "handlers")?;
    let command = program.create_job()?.with_option("--ranks-per-node", "1");
    let mut job = command.with_option("--parity", "1").start()?;
    wait_for_signals(&job, 0, 0)?;
    job.skip_events()?;
    terminate_worker_agent(&job, Rank(1))?;
    terminate_worker_agent(&job, Rank(3))?;
    check_counts(job, "0 0 1")
}

/// The ranks need longer than the failure timeout to install their handlers again.
#[test]
fn signal_during_a_repeated_initialization_waits_for_the_handlers() -> Result<()> {
    let mut program = compile_variant(Mpi::Mpich5, "late_handlers")?;
    program.options.push(("--checkpoint-interval", "1h".into()));
    let mut job = program.create_job()?.start()?;
    wait_for_signals(&job, 0, 0)?;
    kill_worker(&mut job)?;
    signal_launcher(&job, Signal::TERM)?;
    check_counts(job, "0 0 1")
}

/// Saves a second epoch, and returns a job whose next epoch is several failure timeouts away.
fn start_until_second_epoch(program: &mut Program) -> Result<Job> {
    program.options.push(("--checkpoint-interval", "6s".into()));
    let mut job = program.create_job()?.start()?;
    for _ in 0..2 {
        job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. }))?;
    }
    Ok(job)
}

#[test]
fn new_signal_waits_for_a_handler_that_a_later_epoch_precedes() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let gate_path = directory.path().join("gate");
    let mut program = compile_variant(Mpi::Mpich5, "handlers_after_long_step")?;
    program.variables.push(("GATE_FILE", gate_path.clone().into()));
    let mut job = start_until_second_epoch(&mut program)?;
    std::fs::write(&gate_path, [])?;
    let is_installed = || Ok(job.read_stderr().contains("handler is installed").then_some(()));
    poll_until(TIMEOUT, is_installed)?.context("no handler is installed")?;
    std::thread::sleep(std::time::Duration::from_millis(500));
    kill_worker(&mut job)?;
    signal_launcher(&job, Signal::TERM)?;
    check_counts(job, "0 0 1")
}

#[test]
fn signal_after_a_rollback_does_not_wait_for_a_handler_that_never_existed() -> Result<()> {
    let mut program = compile_variant(Mpi::Mpich5, "no_handlers")?;
    let mut job = start_until_second_epoch(&mut program)?;
    kill_worker(&mut job)?;
    let start_time = Instant::now();
    signal_launcher(&job, Signal::TERM)?;
    let result = job.wait(TIMEOUT)?;
    assert_eq!(result.status.code(), Some(128 + Signal::TERM.as_raw()), "{}", result.stderr);
    assert!(start_time.elapsed().as_secs() < 12, "the signal waited for two checkpoint intervals");
    Ok(())
}
