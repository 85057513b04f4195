//! Epochs are saved, and restore correctly, whatever one rank does while the others work.

use std::time::Duration;

use anyhow::{Context, Result};
use respare_driver::{Event, Job, Rank, Signal, poll_until};
use respare_mpi_tests::{Mpi, Program, TIMEOUT, get_program_path};

/// The first can have been cut, and the second requested, before the wait.
const EPOCH_COUNT: usize = 3;

fn wait_for_new_epochs(job: &mut Job) -> Result<()> {
    job.skip_events()?;
    for _ in 0..EPOCH_COUNT {
        job.wait_for_event(TIMEOUT, |event| matches!(event, Event::EpochSaved { .. }))?;
    }
    Ok(())
}

fn sort_lines(text: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(text.lines());
    lines.sort_unstable();
    lines
}

/// Kills the last rank's worker once epochs are saved during its stall. The stall itself causes
/// `expected_rollback_count` rollbacks.
fn check_program(program: &Program, expected_rollback_count: usize) -> Result<()> {
    let (expected_stdout, expected_directory) = program.run_reference()?;
    let mut job = program.start_throttled()?;
    let is_idle = || Ok(job.read_stderr().contains("last rank is idle").then_some(()));
    poll_until(TIMEOUT, is_idle)?.context("the last rank has not become idle")?;
    wait_for_new_epochs(&mut job)?;
    let node = job.get_cluster().find_worker(Rank(3)).context("rank 3 has no worker")?;
    job.signal_node(node, Signal::KILL)?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. }))?;
    wait_for_new_epochs(&mut job)?;
    std::fs::remove_file(program.get_path("throttled"))?;
    let result = job.wait(TIMEOUT)?;
    result.check_success()?;
    assert_eq!(sort_lines(str::from_utf8(&result.stdout)?), sort_lines(&expected_stdout));
    let [file, expected_file] = [&result.output_directory, &expected_directory]
        .map(|directory| std::fs::read(directory.join("result")).ok());
    assert_eq!(file, expected_file);
    let stderr = &result.stderr;
    let rollback_count = stderr.matches("for a whole checkpoint interval").count();
    let recovery_count =
        result.count_events(|event| matches!(event, Event::RecoveryStarted { .. }));
    // As in `Program::run_under_kills`, a kill can start two recoveries.
    assert!(
        rollback_count == expected_rollback_count && recovery_count <= rollback_count + 2,
        "{stderr}"
    );
    Ok(())
}

fn check_stall(mpi: Mpi, variant: &str, expected_rollback_count: usize) -> Result<()> {
    let program = Program::compile(mpi, &get_program_path("stalls.c"), &[])?;
    check_program(&program.with_argument(variant), expected_rollback_count)
}

/// MPICH 5 has another order in its nonblocking sums, and in a communicator's first ones.
#[test]
fn guarded_sums_have_the_bits_of_mpiexec() -> Result<()> {
    let source = get_program_path("stalls.c");
    let mut program = Program::compile(Mpi::Mpich5, &source, &["-DOPERATION=MPI_SUM"])?;
    program.options.push(("--ranks-per-node", program.rank_count.to_string()));
    check_program(&program.with_argument("rank_in_allreduce"), 1)
}

macro_rules! test_stalls {
    ($($variant:ident: $mpi:ident, $expected_rollback_count:literal;)*) => {$(
        #[test]
        fn $variant() -> Result<()> {
            check_stall(Mpi::$mpi, stringify!($variant), $expected_rollback_count)
        }
    )*};
}

test_stalls! {
    rank_in_allreduce: OpenMpi4, 1;
    rank_in_intercommunicator: OpenMpi4, 1;
    rank_in_file_write: Mpich4, 1;
    sender_in_receive: Intel, 1;
    root_that_needs_early_sender: Mpich4, 1;
    pending_duplication: OpenMpi5, 1;
    pending_collectives: OpenMpi4, 0;
    computing_rank: OpenMpi4, 0;
}

#[test]
fn blocked_rank_is_rolled_back_once_before_its_cuts_are_forced() -> Result<()> {
    check_stall(Mpi::OpenMpi4, "blocked_rank", 1)
}

const HANG_MESSAGE: &str = "rank 3 has made no MPI call";

/// The first timeout for a hung rank is 6 s.
fn compile_hang(mpi: Mpi, variant: &str) -> Result<Program> {
    let mut program = Program::compile(mpi, &get_program_path("hangs.c"), &[])?;
    program.options.push(("--failure-timeout", "200ms".into()));
    Ok(program.with_argument(variant))
}

/// Requires the output of `mpiexec` after one rollback for the silent rank.
fn check_hang(program: &Program, run: impl FnOnce(&mut Job) -> Result<()>) -> Result<()> {
    let (expected_stdout, _) = program.run_reference()?;
    let mut job = program.start_throttled()?;
    run(&mut job)?;
    let result = job.wait(TIMEOUT)?;
    result.check_success()?;
    assert_eq!(sort_lines(str::from_utf8(&result.stdout)?), sort_lines(&expected_stdout));
    assert_eq!(result.stderr.matches(HANG_MESSAGE).count(), 1, "{}", result.stderr);
    Ok(())
}

#[test]
fn rank_that_hangs_in_a_loop_is_rolled_back() -> Result<()> {
    check_hang(&compile_hang(Mpi::OpenMpi4, "spinning_rank")?, |_| Ok(()))
}

#[test]
fn rank_that_blocks_while_the_others_poll_is_rolled_back() -> Result<()> {
    check_hang(&compile_hang(Mpi::Mpich4, "blocked_rank")?, |_| Ok(()))
}

#[test]
fn long_step_of_one_rank_is_rolled_back_once_and_then_saved() -> Result<()> {
    let program = compile_hang(Mpi::OpenMpi4, "long_step")?;
    check_hang(&program, |job| {
        let has_rolled_back = || Ok(job.read_stderr().contains(HANG_MESSAGE).then_some(()));
        poll_until(TIMEOUT, has_rolled_back)?.with_context(|| job.read_stderr())?;
        // The repeated step outlasts two more timeouts.
        std::thread::sleep(Duration::from_secs(15));
        wait_for_new_epochs(job)?;
        Ok(std::fs::remove_file(program.get_path("throttled"))?)
    })
}

#[test]
fn refusals_of_forced_cuts_do_not_end_the_job() -> Result<()> {
    let mut program = Program::compile(Mpi::OpenMpi4, &get_program_path("stalls.c"), &[])?;
    program.rank_count = 1;
    program.arguments.push("child_process".into());
    let job = program.start_throttled()?;
    let has_warned = || Ok(job.read_stderr().contains("protection is aging; every").then_some(()));
    poll_until(TIMEOUT, has_warned)?.with_context(|| job.read_stderr())?;
    std::fs::remove_file(program.get_path("throttled"))?;
    job.wait(TIMEOUT)?.check_success()
}
