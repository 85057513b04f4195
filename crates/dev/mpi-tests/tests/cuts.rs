//! Cuts are found, and are correct, in states that need the negotiation or the drain.

use std::process::Command;

use anyhow::Result;
use respare_driver::JobResult;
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
    rank_in_constructor: mpich4 Mpich4;
    send_after_broadcast: open_mpi4 OpenMpi4;
    overlapping_duplications: mpich4 Mpich4, open_mpi4 OpenMpi4, open_mpi5 OpenMpi5;
    leading_root: mpich4 Mpich4, open_mpi5 OpenMpi5;
    short_lived_datatypes: mpich5 Mpich5, open_mpi4 OpenMpi4;
    early_info: mpich5 Mpich5, open_mpi5 OpenMpi5;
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
