//! Cuts are found, and are correct, in states that need the negotiation or the drain.

use std::process::Command;

use anyhow::Result;
use respare_driver::{Event, JobResult};
use respare_mpi_tests::{Mpi, Program, TIMEOUT, get_program_path};

/// The logic under test is the same for all libraries, so each binary interface runs once.
macro_rules! test_variants {
    ($($variant:ident: $($name:ident $mpi:ident),*;)*) => {$(
        mod $variant {
            use super::*;
            $(
                #[test]
                fn $name() -> Result<()> {
                    let program = Program::compile(Mpi::$mpi, &get_program_path("cuts.c"), &[])?;
                    program.with_argument(stringify!($variant)).check_restores()
                }
            )*
        }
    )*};
}

test_variants! {
    sparse_exchange: mpich4 Mpich4, open_mpi4 OpenMpi4;
    finalizing_rank: mpich5 Mpich5, open_mpi5 OpenMpi5;
    rank_in_barrier: intel Intel, open_mpi4 OpenMpi4;
    rank_in_broadcast: mpich4 Mpich4, open_mpi5 OpenMpi5;
    root_in_long_broadcast: open_mpi4 OpenMpi4;
    root_in_reduction: mpich5 Mpich5, open_mpi4 OpenMpi4;
    finalizing_sender: mpich4 Mpich4, open_mpi4 OpenMpi4;
    sender_in_barrier: mpich5 Mpich5, open_mpi4 OpenMpi4;
    idle_rank_past_scatterv: mpich5 Mpich5;
    idle_rank_past_scans: open_mpi4 OpenMpi4;
    idle_rank_past_user_objects: mpich4 Mpich4, open_mpi4 OpenMpi4;
    rank_in_constructor: mpich4 Mpich4;
    rank_in_group_constructor: open_mpi4 OpenMpi4;
    rank_past_many_frees: mpich4 Mpich4;
    send_after_broadcast: open_mpi4 OpenMpi4;
    overlapping_duplications: mpich4 Mpich4, open_mpi4 OpenMpi4, open_mpi5 OpenMpi5;
    leading_root: mpich4 Mpich4, open_mpi5 OpenMpi5;
    short_lived_datatypes: mpich5 Mpich5, open_mpi4 OpenMpi4;
    early_info: mpich5 Mpich5, open_mpi5 OpenMpi5;
    strided_broadcasts: mpich5 Mpich5, open_mpi4 OpenMpi4;
    long_wildcard_receives: mpich5 Mpich5, open_mpi5 OpenMpi5;
}

fn compile_variant(mpi: Mpi, variant: &str, options: &[&str]) -> Result<Program> {
    Ok(Program::compile(mpi, &get_program_path("cuts.c"), options)?.with_argument(variant))
}

#[test]
fn rooted_collectives_allow_cuts_after_any_number_of_calls() -> Result<()> {
    const CALL_COUNT: u64 = 70_000;
    for variant in ["rank_in_broadcast", "root_in_reduction"] {
        let option = format!("-DEARLIER_CALL_COUNT={CALL_COUNT}");
        let mut program = compile_variant(Mpi::OpenMpi4, variant, &[&option])?;
        program.rank_count = 2;
        let mut job = program.start_throttled()?;
        // Each earlier call is a step. The first of these epochs can precede the wait.
        for _ in 0..3 {
            job.wait_for_event(
                TIMEOUT,
                |event| matches!(event, Event::EpochSaved { step, .. } if step.0 >= CALL_COUNT),
            )?;
        }
        std::fs::remove_file(program.get_path("throttled"))?;
        job.wait(TIMEOUT)?.check_success()?;
    }
    Ok(())
}

/// Open MPI 5 makes all members wait in a communicator's first reduction, also after a restore.
#[test]
fn repeated_collective_may_wait_for_the_other_members() -> Result<()> {
    let mut program = compile_variant(Mpi::OpenMpi5, "finalizing_leaf", &[])?;
    program.kill_count = 1;
    program.check_restores()
}

#[test]
fn lines_of_a_printing_thread_keep_their_order_only_within_a_rank_as_under_mpiexec() -> Result<()> {
    let program = compile_variant(Mpi::OpenMpi4, "printing_thread", &[])?;
    // A line is "rank R ...", and the sort is stable.
    let group_by_rank = |stdout: &str| {
        let mut lines = Vec::from_iter(stdout.lines().map(str::to_owned));
        lines.sort_by_key(|line| line.split(' ').nth(1).map(str::to_owned));
        lines
    };
    let stdout = String::from_utf8(program.run_under_kills()?.stdout)?;
    let rank_lines = group_by_rank(&stdout);
    assert_eq!(rank_lines.len(), 4 * 401);
    // `mpiexec` can also split a line, so its ranks' own lines are compared in a run with one rank.
    let mut single_rank = compile_variant(Mpi::OpenMpi4, "printing_thread", &[])?;
    single_rank.rank_count = 1;
    let (expected, _) = single_rank.run_reference()?;
    for (rank, lines) in rank_lines.chunks(401).enumerate() {
        let expected = expected.replace("rank 0", &format!("rank {rank}"));
        assert_eq!(lines, Vec::from_iter(expected.lines()));
    }
    let (first_stdout, _) = program.run_reference()?;
    for _ in 0..20 {
        if program.run_reference()?.0 != first_stdout {
            return Ok(());
        }
    }
    anyhow::bail!("21 runs of mpiexec have merged the lines in one order")
}

fn run_without_epochs(variant: &str) -> Result<JobResult> {
    let mut program = compile_variant(Mpi::Mpich4, variant, &[])?;
    program.options.push(("--checkpoint-interval", "never".into()));
    program.create_job()?.run(TIMEOUT)
}

#[test]
fn library_fault_beside_a_kill_does_not_reach_the_program() -> Result<()> {
    let result = run_without_epochs("library_fault_beside_kill")?;
    result.check_success()?;
    assert!(!result.stderr.contains("handler ran"), "{}", result.stderr);
    Ok(())
}

#[test]
fn library_fault_alone_reaches_the_program() -> Result<()> {
    let JobResult { status, stderr, .. } = run_without_epochs("library_fault")?;
    assert!(status.code() == Some(11) && stderr.contains("handler ran"), "{status}:\n{stderr}");
    Ok(())
}

#[test]
fn initialization_through_a_library_handle_is_protected() -> Result<()> {
    Program::compile(Mpi::OpenMpi4, &get_program_path("lookup.c"), &["-ldl"])?.check_restores()
}

/// The tool counts its calls, and prints the count in `MPI_Finalize`.
fn check_profiling_tool(mpi: Mpi, is_preloaded: bool) -> Result<()> {
    let source = get_program_path("profiling_tool.c");
    let tool = Program::compile(mpi, &source, &["-shared", "-fPIC", "-ldl"])?;
    let path = tool.get_path("program").display().to_string();
    let options = if is_preloaded { vec![] } else { vec!["-Wl,--no-as-needed", &path] };
    let mut program = Program::compile(mpi, &get_program_path("cuts.c"), &options)?;
    if is_preloaded {
        let script =
            format!("#!/bin/sh\nLD_PRELOAD=\"$LD_PRELOAD {path}\" exec \"$0.wrapped\" \"$@\"");
        program = program.wrap_in_script(&script)?;
    }
    let program = program.with_argument("rank_in_barrier");
    let (stdout, _) = program.run_reference()?;
    assert!(stdout.contains("tool saw 1 initialization and 120 sums"), "{stdout}");
    program.check_restores()
}

#[test]
fn linked_profiling_tool_is_protected() -> Result<()> {
    check_profiling_tool(Mpi::OpenMpi4, false)
}

#[test]
fn preloaded_profiling_tool_is_protected() -> Result<()> {
    check_profiling_tool(Mpi::Mpich4, true)
}

#[test]
fn stdout_order_ignores_the_collectives_of_other_threads() -> Result<()> {
    let program = Program::compile(Mpi::OpenMpi4, &get_program_path("messages.c"), &[])?;
    let stdout = String::from_utf8(program.with_argument("threads").run_under_kills()?.stdout)?;
    // A line is "rank R step S digest D", and all ranks print at the same steps.
    let positions = stdout.lines().filter(|line| line.contains("step")).map(|line| {
        let words = Vec::from_iter(line.split(' '));
        (words[3], words[1])
    });
    let positions = Vec::from_iter(positions);
    assert!(positions.len() == 48 && positions.is_sorted(), "{stdout}");
    Ok(())
}

/// By default, MPICH 5 sums in another order from a communicator's fifth collective on.
#[test]
fn reductions_that_depend_on_call_history_are_refused() -> Result<()> {
    let program = Program::compile(Mpi::Mpich5, &get_program_path("cuts.c"), &[])?;
    let program = program.with_argument("leading_root");
    let mut command = program.create_job()?.with_option("--ranks-per-node", 4);
    // This copy of respare does not know the variable, as with an MPI that has further tuning.
    let binary = program.get_path("respare");
    let script = r#"sed s/POSIX_NUM_COLLS/POSIX_NUM_COLLZ/g "$0" > "$1" && chmod +x "$1""#;
    let mut shell = Command::new("sh");
    shell.env("LC_ALL", "C").args(["-c", script]).args([&*command.launcher[0], binary.as_os_str()]);
    assert!(shell.status()?.success());
    command.launcher[0] = binary.into();
    let JobResult { status, stderr, .. } = command.start()?.wait(TIMEOUT)?;
    assert!(status.code() == Some(2) && stderr.contains("different bits"), "{status}:\n{stderr}");
    Ok(())
}

#[test]
fn registration_cache_stays_off_against_the_environment() -> Result<()> {
    let program = Program::compile(Mpi::OpenMpi4, &get_program_path("cuts.c"), &[])?;
    let program = program.with_argument("leading_root");
    let command = program.create_job()?.with_variable("OMPI_MCA_mpi_leave_pinned", "1");
    let command = command.with_variable("OMPI_MCA_mpi_show_mca_params", "enviro");
    let result = command.start()?.wait(TIMEOUT)?;
    result.check_success()?;
    assert!(result.stderr.contains("mpi_leave_pinned=false"), "{}", result.stderr);
    Ok(())
}
