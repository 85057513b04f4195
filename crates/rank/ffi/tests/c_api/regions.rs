//! `--snapshot regions` is exact without kernel state, and refuses the first cut that has any.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use respare_driver::{JobCommand, Mpi};

use crate::output::{RANK_COUNT, check_under_kills, run_plainly};
use crate::support::{TIMEOUT, Workspace, check_failure, get_repository_path};

#[test]
fn kernel_state_is_refused_without_a_failure() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("cc", "kernel_state.c")?;
    fs::write(workspace.get_path("input"), "input\n")?;
    let command = workspace.create_regions_job(program, 1)?;
    let command = JobCommand { stdin: Some(workspace.get_path("input")), ..command };
    for (kind, message) in [
        ("reader", "holds \"file\" open"),
        ("writer", "holds \"file\" open"),
        ("appender", "holds \"file\" open"),
        ("unlinked", "(deleted)\" open"),
        ("listing", "open at a checkpoint call"),
        ("mapping", "maps \"file\""),
        ("child", "has a child process"),
        ("background", "is writing \"late\""),
        ("directory", "has changed its working directory to \"next\""),
        ("stdin", "has a position in stdin"),
    ] {
        let job = workspace.start_throttled(&command.clone().with_arguments([kind]))?;
        check_failure(&job.wait(TIMEOUT)?, 2, message).context(kind)?;
    }
    Ok(())
}

#[test]
fn open_unit_is_refused_with_every_fortran_runtime() -> Result<()> {
    let module = get_repository_path("include/respare.f90");
    for (compiler, option) in [("gfortran", "-static-libgfortran"), ("flang-new-19", "-O2")] {
        let workspace = Workspace::create()?;
        let program = workspace.compile_with(
            compiler,
            &[module.as_ref(), option.as_ref()],
            "output_late_open.f90",
        )?;
        let job = workspace.start_throttled(&workspace.create_regions_job(program, 1)?)?;
        check_failure(&job.wait(TIMEOUT)?, 2, "holds \"late-0\" open").context(compiler)?;
    }
    Ok(())
}

#[test]
fn closed_files_and_redirected_stdout_survive_kills() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("cc", "kernel_state.c")?;
    let script = workspace.write_script(&format!(
        "{{ echo before; {program:?}; echo after; }} > stdout-$RESPARE_RANK"
    ))?;
    let expected = run_plainly(&workspace, &script, &[])?;
    check_under_kills(
        &workspace,
        &workspace.create_regions_job(script, RANK_COUNT)?,
        &[],
        &expected,
    )
    .map(drop)
}

/// Fails unless `program` survives kills without a crossing message, and is refused with each kind.
fn check_crossing_messages(
    workspace: &Workspace,
    mpi: Mpi,
    program: PathBuf,
    kinds: &[&str],
) -> Result<()> {
    let command = workspace.create_regions_job(program, 3)?.with_option("--ranks-per-node", 2);
    // Over UCX, MPICH 5.0.2 loses messages to MPI_ANY_SOURCE, also under its own mpiexec.
    let command = match mpi {
        Mpi::Mpich5 => command.with_variable("MPIR_CVAR_CH4_NETMOD", "ofi"),
        _ => command,
    };
    workspace.run_under_kills(&command.clone().with_arguments(["none"]))?;
    kinds.iter().try_for_each(|&kind| {
        let job = workspace.start_throttled(&command.clone().with_arguments([kind]))?;
        check_failure(&job.wait(TIMEOUT)?, 1, "is in flight across the checkpoint")
            .context(kind.to_owned())
    })
}

#[test]
fn message_across_a_cut_is_refused_in_c() -> Result<()> {
    Mpi::ALL.into_iter().try_for_each(|mpi| {
        let workspace = Workspace::create()?;
        let program = workspace.compile_with_mpi(mpi, "message_patterns.c")?;
        check_crossing_messages(&workspace, mpi, program, &["unreceived", "posted", "matched"])
            .with_context(|| format!("{mpi:?}"))
    })
}

#[test]
fn message_across_a_cut_is_refused_in_fortran() -> Result<()> {
    let module = get_repository_path("include/respare.f90");
    Mpi::ALL.into_iter().try_for_each(|mpi| {
        let workspace = Workspace::create()?;
        let compiler = mpi.create_fortran_compiler();
        let program =
            workspace.run_compiler(compiler, &[module.as_ref()], "message_patterns.f90")?;
        check_crossing_messages(&workspace, mpi, program, &["unreceived"])
            .with_context(|| format!("{mpi:?}"))
    })
}
