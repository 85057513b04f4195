//! Files that stay open across steps are exact after a restore, or the job ends with an error.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use respare_driver::{JobResult, Rank, Signal};

use crate::output::{RANK_COUNT, check_under_kills, run_plainly};
use crate::support::{TIMEOUT, Workspace, check_failure, get_repository_path, wait_for_saved_step};

fn compile_late_open(workspace: &Workspace, is_fortran: bool) -> Result<PathBuf> {
    if is_fortran {
        let module = get_repository_path("include/respare.f90");
        return workspace.compile_with("gfortran", &[module.as_ref()], "output_late_open.f90");
    }
    workspace.compile_program("cc", "output_late_open.c")
}

/// Kills the only rank after a saved step. Returns that step and the result.
fn run_with_one_kill(workspace: &Workspace, program: &Path, way: &str) -> Result<(u64, JobResult)> {
    let mut job =
        workspace.start_throttled(&workspace.create_job(program, 1)?.with_arguments([way]))?;
    let saved_step = wait_for_saved_step(&mut job, 6)?;
    job.signal_rank(Rank(0), Signal::KILL)?;
    Ok((saved_step, job.wait(TIMEOUT)?))
}

/// Checks that the job ends after a restore, and that the published file keeps its content.
fn check_restart_is_refused(workspace: &Workspace, program: &Path, way: &str) -> Result<()> {
    let (saved_step, result) = run_with_one_kill(workspace, program, way)?;
    check_failure(&result, 2, "\"late-0\" was open at the restored checkpoint")?;
    assert!(result.stderr.contains("was opened after the first checkpoint call"), "{way}");
    let line_count = fs::read_to_string(result.output_directory.join("late-0"))?.lines().count();
    assert!(line_count as u64 >= saved_step, "{way}: {line_count} lines at step {saved_step}");
    Ok(())
}

#[test]
#[ignore = "needs images"]
fn late_open_that_starts_a_file_anew_is_refused() -> Result<()> {
    for (is_fortran, way) in
        [(false, "truncate"), (false, "recreate"), (false, "overwrite"), (true, "asis")]
    {
        let workspace = Workspace::create()?;
        check_restart_is_refused(&workspace, &compile_late_open(&workspace, is_fortran)?, way)?;
    }
    Ok(())
}

#[test]
#[ignore = "needs images"]
fn late_open_that_continues_a_file_survives_kills() -> Result<()> {
    for (is_fortran, way) in [(false, "append"), (false, "seek"), (true, "append")] {
        let workspace = Workspace::create()?;
        let program = compile_late_open(&workspace, is_fortran)?;
        let expected = run_plainly(&workspace, &program, &[])?;
        let command = workspace.create_job(program, RANK_COUNT)?.with_arguments([way]);
        check_under_kills(&workspace, &command, &[], &expected)?;
    }
    Ok(())
}

#[test]
#[ignore = "needs images"]
fn file_that_cannot_be_continued_is_refused() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("cc", "output_held_patterns.c")?;
    for (way, message) in [
        ("rotate", "the resumed program writes \"first\" instead"),
        ("rename", "the resumed program writes \"first\" instead"),
        ("pipe", "a background process of rank 0 was writing \"log\""),
        ("dataset", "has created the NetCDF or HDF file \"first\" again"),
        ("dataset-unsynced", "has created the NetCDF or HDF file \"first\" again"),
    ] {
        check_failure(&run_with_one_kill(&workspace, &program, way)?.1, 2, message)?;
    }
    let job = workspace
        .start_throttled(&workspace.create_job(program, 1)?.with_arguments(["compressed"]))?;
    check_failure(&job.wait(TIMEOUT)?, 2, "a compressor cannot continue it")?;
    let (_, result) = run_with_one_kill(&workspace, &compile_late_open(&workspace, true)?, "once")?;
    check_failure(&result, 2, "the resumed program writes \"fort.20\" instead")
}

#[test]
#[ignore = "needs images"]
fn restored_step_may_start_the_next_file_of_a_series() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("cc", "output_series.c")?;
    let expected = run_plainly(&workspace, &program, &[])?;
    check_under_kills(&workspace, &workspace.create_job(&program, RANK_COUNT)?, &[], &expected)?;
    for way in ["header", "unused"] {
        let (_, result) = run_with_one_kill(&workspace, &program, way)?;
        check_failure(&result, 2, "it must open the file that was open then")?;
    }
    Ok(())
}

#[test]
#[ignore = "needs images"]
fn fortran_unit_positions_survive_kills_in_a_script() -> Result<()> {
    let workspace = Workspace::create()?;
    let module = get_repository_path("include/respare.f90");
    let program =
        workspace.compile_with("gfortran", &[module.as_ref()], "output_unit_positions.f90")?;
    // The script runs a copy that it has staged, with stdout at an offset other than 0.
    let script = format!(
        "cp {program:?} copy-$RESPARE_RANK && {{ echo before; ./copy-$RESPARE_RANK; echo after; }} > log-$RESPARE_RANK"
    );
    let script = workspace.write_script(&script)?;
    let expected = run_plainly(&workspace, &script, &[])?;
    check_under_kills(&workspace, &workspace.create_job(script, RANK_COUNT)?, &[], &expected)
        .map(drop)
}

#[test]
#[ignore = "needs images"]
fn unflushed_cpp_streams_survive_kills() -> Result<()> {
    let libcxx = [
        "-nostdinc++",
        "-isystem",
        "/usr/include/c++/v1",
        "-Wl,--no-as-needed",
        "-lc++",
        "-lc++abi",
    ];
    for (compiler, arguments) in
        [("c++", &[][..]), ("c++", &["-static-libstdc++"]), ("cc", &libcxx)]
    {
        let workspace = Workspace::create()?;
        let arguments = Vec::from_iter(arguments.iter().map(AsRef::as_ref));
        let program =
            workspace.compile_with(compiler, &arguments, "output_unflushed_streams.cpp")?;
        let expected = run_plainly(&workspace, &program, &[])?;
        check_under_kills(&workspace, &workspace.create_job(program, RANK_COUNT)?, &[], &expected)?;
    }
    Ok(())
}

#[test]
#[ignore = "needs images"]
fn readers_see_later_writes_under_kills() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("cc", "output_readers.c")?;
    let inputs = Vec::from_iter((0..RANK_COUNT).map(|rank| (format!("input-{rank}"), "0")));
    let expected = run_plainly(&workspace, &program, &inputs)?;
    let command = workspace.create_job(program, RANK_COUNT)?;
    check_under_kills(&workspace, &command, &inputs, &expected)?;
    let result = workspace.start_throttled(&command.with_arguments(["child"]))?.wait(TIMEOUT)?;
    check_failure(&result, 2, "would not see what another process has written")
}
