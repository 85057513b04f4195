//! An image continues the files that stay open across steps.

use std::ffi::OsStr;

use anyhow::{Context, Result};

use crate::output::{RANK_COUNT, check_under_kills, run_plainly};
use crate::support::{TIMEOUT, Workspace, check_failure, get_repository_path};

/// Compares `source` under kills with a plain run, with each of `arguments`.
fn check_arguments(compiler: &str, source: &str, arguments: &[&str]) -> Result<()> {
    let module = get_repository_path("include/respare.f90");
    let options: &[&OsStr] = if source.ends_with(".f90") { &[module.as_ref()] } else { &[] };
    let build = Workspace::create()?;
    let program = build.compile_with(compiler, options, source)?;
    for argument in arguments {
        let workspace = Workspace::create()?;
        let script = workspace.write_script(&format!("exec {program:?} {argument}"))?;
        let expected = run_plainly(&workspace, &script, &[])?;
        let command = workspace.create_job(script, RANK_COUNT)?;
        check_under_kills(&workspace, &command, &[], &expected).context(argument.to_string())?;
    }
    Ok(())
}

#[test]
fn file_opened_on_first_use_survives_kills() -> Result<()> {
    let modes = ["truncate", "recreate", "overwrite", "append", "seek"];
    check_arguments("cc", "output_late_open.c", &modes)?;
    check_arguments("gfortran", "output_late_open.f90", &["asis", "append", "once"])?;
    check_arguments("flang-new-19", "output_late_open.f90", &["asis"])
}

#[test]
fn rotated_and_renamed_files_survive_kills() -> Result<()> {
    check_arguments("cc", "output_held_patterns.c", &["rotate", "rename"])
}

#[test]
fn series_of_files_survives_kills() -> Result<()> {
    check_arguments("cc", "output_series.c", &["plain", "header", "unused"])
}

#[test]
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
