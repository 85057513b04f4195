//! The C and Fortran functions, without MPI.

use std::process::Command;

use anyhow::Result;
use respare_driver::{Mpi, Rank, Signal};

use crate::support::{
    TIMEOUT, Workspace, check_failure, get_repository_path, run_command, wait_for_saved_step,
};

#[test]
fn bad_arguments_are_errors_with_and_without_an_agent() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("cc", "arguments.c")?;
    for command in [workspace.create_job(&program, 1)?, workspace.create_regions_job(&program, 1)?]
    {
        let result = command.run(TIMEOUT)?;
        result.check_success()?;
        assert_eq!(result.stdout, b"passed\n");
    }
    assert_eq!(
        run_command(Command::new(program).current_dir(workspace.get_path(".")))?,
        "passed\n"
    );
    Ok(())
}

#[test]
fn unaligned_moving_and_absent_regions_are_restored() -> Result<()> {
    let workspace = Workspace::create()?;
    let command = workspace.create_regions_job(workspace.compile_program("cc", "regions.c")?, 3)?;
    for mode in ["background", "blocking"] {
        let result =
            workspace.run_under_kills(&command.clone().with_option("--checkpoint-mode", mode))?;
        assert_eq!(result.stdout, b"rank 0 passed\nrank 1 passed\nrank 2 passed\n");
    }
    Ok(())
}

#[test]
fn fortran_variables_of_any_type_and_rank_are_restored() -> Result<()> {
    let module = get_repository_path("include/respare.f90");
    for (compiler, warnings) in [("gfortran", "-Wall"), ("flang-new-19", "-O2")] {
        let workspace = Workspace::create()?;
        let arguments = ["-std=f2018".as_ref(), warnings.as_ref(), module.as_os_str()];
        let program = workspace.compile_with(compiler, &arguments, "fortran_types.f90")?;
        let result = workspace.run_under_kills(&workspace.create_regions_job(program, 1)?)?;
        assert_eq!(result.stdout, b"passed\n", "{compiler}");
    }
    Ok(())
}

#[test]
fn gfortran_8_and_9_work_with_images_and_are_refused_with_regions() -> Result<()> {
    let module = get_repository_path("include/respare.f90");
    for version in [8, 9] {
        let prefix = Mpi::Mpich5
            .get_prefix()
            .expect("it is a package")
            .with_file_name(format!("gfortran{version}"));
        let compiler = prefix.join("bin/x86_64-conda-linux-gnu-gfortran").display().to_string();
        let workspace = Workspace::create()?;
        // The library was linked with a newer C library than the compiler's.
        let arguments = [module.as_os_str(), "-Wl,--allow-shlib-undefined".as_ref()];
        let program = workspace.compile_with(&compiler, &arguments, "fortran_sum.f90")?;
        assert_eq!(
            workspace.run_under_kills(&workspace.create_job(&program, 1)?)?.stdout,
            b"14850\n"
        );
        let result = workspace.create_regions_job(&program, 1)?.run(TIMEOUT)?;
        check_failure(&result, 1, "does not pass correct C descriptors")?;
    }
    Ok(())
}

#[test]
fn restart_files_may_stay_unread_only_at_step_0() -> Result<()> {
    let workspace = Workspace::create()?;
    let command =
        workspace.create_regions_job(workspace.compile_program("cc", "cold_start.c")?, 1)?;
    let resume_at_step = |step: u64| {
        let command = command.clone().with_option("--checkpoint-interval", "1h");
        let mut job = command.with_arguments([step.to_string()]).start()?;
        wait_for_saved_step(&mut job, step)?;
        job.signal_rank(Rank(0), Signal::KILL)?;
        job.wait(TIMEOUT)
    };
    resume_at_step(0)?.check_success()?;
    check_failure(&resume_at_step(5)?, 1, "the restart files have not been read")
}

/// Without parity and spares the job needs 8 GiB.
#[test]
fn region_over_4_gib_is_restored() -> Result<()> {
    let workspace = Workspace::create()?;
    let mut job = workspace
        .create_regions_job(workspace.compile_program("cc", "large_region.c")?, 1)?
        .with_option("--parity", 0)
        .with_option("--spares", 0)
        .with_option("--checkpoint-mode", "background")
        .with_option("--checkpoint-interval", "1h")
        .start()?;
    wait_for_saved_step(&mut job, 0)?;
    job.signal_rank(Rank(0), Signal::KILL)?;
    let result = job.wait(TIMEOUT)?;
    result.check_success()?;
    assert_eq!(result.stdout, b"passed\n");
    Ok(())
}
