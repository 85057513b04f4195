//! Published output under kills equals what the program writes outside respare.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use respare_driver::{JobCommand, JobResult, compare_directories, list_published_files};

use crate::support::{
    Family, TIMEOUT, Workspace, check_failure, get_repository_path, run_command, test_both_families,
};

pub const RANK_COUNT: u32 = 3;

test_both_families!(collective_files_survive_kills);

fn write_files(directory: &Path, files: &[(String, &str)]) -> Result<()> {
    for (name, content) in files {
        let path = directory.join(name);
        fs::create_dir_all(path.parent().expect("the path is absolute"))?;
        fs::write(path, content)?;
    }
    Ok(())
}

/// Runs the ranks one after another outside respare, in a directory with `inputs`. Returns that
/// directory, without the inputs that are unchanged.
pub fn run_plainly(
    workspace: &Workspace,
    program: &Path,
    inputs: &[(String, &str)],
) -> Result<PathBuf> {
    let directory = workspace.get_path("plain");
    fs::create_dir_all(directory.join("stdout"))?;
    write_files(&directory, inputs)?;
    for rank in 0..RANK_COUNT {
        let mut command = Command::new(program);
        let output =
            command.current_dir(&directory).env("RESPARE_RANK", rank.to_string()).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        fs::write(directory.join(format!("stdout/rank-{rank}.log")), output.stdout)?;
    }
    for (name, content) in inputs {
        if fs::read(directory.join(name)).is_ok_and(|bytes| bytes == content.as_bytes()) {
            fs::remove_file(directory.join(name))?;
        }
    }
    Ok(directory)
}

/// Runs `program` under kills, and checks its output against `expected` and its inputs.
pub fn check_under_kills(
    workspace: &Workspace,
    command: &JobCommand,
    inputs: &[(String, &str)],
    expected: &Path,
) -> Result<JobResult> {
    let launch_directory = workspace.get_path("launch");
    write_files(&launch_directory, inputs)?;
    let result = workspace.run_under_kills(command)?;
    let differences = compare_directories(expected, &result.output_directory)?;
    ensure!(differences.is_empty(), "{differences:?}");
    assert_eq!(list_published_files(&launch_directory)?.len(), inputs.len());
    for (name, content) in inputs {
        assert_eq!(fs::read_to_string(launch_directory.join(name))?, *content);
    }
    Ok(result)
}

#[test]
fn output_modes_survive_kills() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("cc", "output_modes.c")?;
    let expected = run_plainly(&workspace, &program, &[])?;
    let slices =
        (0..100).flat_map(|step| (0..RANK_COUNT).map(move |rank| format!("{step:03}:{rank:03} ")));
    fs::write(expected.join("shared-log"), slices.collect::<String>())?;
    let command = workspace.create_job(program, RANK_COUNT)?;
    check_under_kills(
        &workspace,
        &command.clone().with_option("--snapshot", "regions"),
        &[],
        &expected,
    )?;
    let result = check_under_kills(&workspace, &command, &[], &expected)?;
    command.with_option("--checkpoint-interval", "never").run(TIMEOUT)?.check_identical(&result)
}

#[test]
fn relative_paths_survive_kills() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("cc", "output_relative_paths.c")?;
    fs::write(workspace.get_path("outside"), "7")?;
    let mut inputs = vec![("inputs/shared".to_owned(), "42")];
    for kind in ["changed", "removed"] {
        inputs.extend((0..RANK_COUNT).map(|rank| (format!("inputs/{kind}-{rank}"), "0")));
    }
    let expected = run_plainly(&workspace, &program, &inputs)?;
    for mode in ["background", "blocking"] {
        let command =
            workspace.create_job(&program, RANK_COUNT)?.with_option("--checkpoint-mode", mode);
        let result = check_under_kills(&workspace, &command, &inputs, &expected)?;
        ensure!(
            !result.output_directory.join("rank-0/old").exists(),
            "a removed directory remains"
        );
    }
    Ok(())
}

#[test]
fn absolute_paths_survive_kills() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("cc", "output_absolute_paths.c")?;
    let inputs = [("input".to_owned(), "42")];
    let wrapper = workspace
        .write_script(&format!("LAUNCH_LINK=$PWD OUTPUT_DIRECTORY=$PWD exec {program:?}"))?;
    let expected = run_plainly(&workspace, &wrapper, &inputs)?;
    let [link, output] = ["link", "output"].map(|name| workspace.get_path(name));
    std::os::unix::fs::symlink("launch", &link)?;
    let command = workspace.create_job(program, RANK_COUNT)?.with_variable("LAUNCH_LINK", link);
    let command = command.with_option("--output-directory", output.display());
    check_under_kills(
        &workspace,
        &command.with_variable("OUTPUT_DIRECTORY", output),
        &inputs,
        &expected,
    )
    .map(drop)
}

#[test]
fn cpp_file_streams_survive_kills() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("c++", "output_file_streams.cpp")?;
    let expected = run_plainly(&workspace, &program, &[])?;
    check_under_kills(&workspace, &workspace.create_job(program, RANK_COUNT)?, &[], &expected)
        .map(drop)
}

#[test]
fn c_and_cpp_input_positions_survive_kills() -> Result<()> {
    let workspace = Workspace::create()?;
    check_input_program(&workspace, &workspace.compile_program("c++", "input_streams.cpp")?)
}

#[test]
fn fortran_input_positions_survive_kills() -> Result<()> {
    let workspace = Workspace::create()?;
    let module = get_repository_path("include/respare.f90");
    let program = workspace.compile_with("gfortran", &[module.as_ref()], "input_units.f90")?;
    check_input_program(&workspace, &program)
}

/// Each input has 8-byte lines with consecutive numbers, and is larger than a stream's buffer.
fn check_input_program(workspace: &Workspace, program: &Path) -> Result<()> {
    let lines: String = (0..40_000).map(|index| format!("{index:07}\n")).collect();
    fs::write(workspace.get_path("absolute"), &lines)?;
    let netcdf_content = format!("CDF\x01{lines}");
    let record = "\x04\0\0\0";
    let records: String = (0..400).map(|index| format!("{record}{index:04}{record}")).collect();
    let names = ["forcing", "stream", "positioned", "default-0", "default-1", "default-2"];
    let mut inputs = Vec::from(names.map(|name| (name.to_owned(), lines.as_str())));
    inputs.extend([("netcdf".to_owned(), &*netcdf_content), ("records".to_owned(), &*records)]);
    let expected = run_plainly(workspace, program, &inputs)?;
    check_under_kills(workspace, &workspace.create_job(program, RANK_COUNT)?, &inputs, &expected)
        .map(drop)
}

#[test]
fn fortran_units_survive_kills() -> Result<()> {
    check_fortran_program("output_units.f90", "-O2")
}

#[test]
fn fortran_units_without_open_survive_kills() -> Result<()> {
    check_fortran_program("output_implicit_units.f90", "-O2")
}

#[test]
fn units_of_static_libgfortran_survive_kills() -> Result<()> {
    check_fortran_program("output_units.f90", "-static-libgfortran")
}

fn check_fortran_program(source: &str, option: &str) -> Result<()> {
    let workspace = Workspace::create()?;
    let module = get_repository_path("include/respare.f90");
    let program =
        workspace.compile_with("gfortran", &[module.as_ref(), option.as_ref()], source)?;
    let inputs = [("input".to_owned(), "3\n4\n")];
    let expected = run_plainly(&workspace, &program, &inputs)?;
    check_under_kills(&workspace, &workspace.create_job(program, RANK_COUNT)?, &inputs, &expected)
        .map(drop)
}

fn collective_files_survive_kills(family: Family) -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program(&family.get_tool("mpicc"), "output_collective.c")?;
    let expected = workspace.get_path("plain");
    fs::create_dir_all(expected.join("stdout"))?;
    let script = format!(
        "{} 2 {} && touch stdout/rank-0.log stdout/rank-1.log",
        family.get_launcher(),
        program.display()
    );
    run_command(Command::new("sh").arg("-c").arg(script).current_dir(&expected))?;
    check_under_kills(&workspace, &workspace.create_job(program, 2)?, &[], &expected).map(drop)
}

#[test]
fn stdout_is_merged_by_step_then_rank() -> Result<()> {
    let mut expected: String = (0..RANK_COUNT).map(|rank| format!("start;rank {rank}\n")).collect();
    for (step, rank) in (0..100).flat_map(|step| (0..RANK_COUNT).map(move |rank| (step, rank))) {
        let text = format!("{step}:{rank};");
        expected += [&text, &text, &text, "\0", ""][(step + rank) as usize % 5];
        expected += &text.repeat(if step == 50 { 300_000 } else { 0 });
    }
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("cc", "output_streams.c")?;
    let command = workspace.create_job(program, RANK_COUNT)?.with_option("--ranks-per-node", 2);
    let killed = workspace.run_under_kills(&command.clone().with_arguments(["1"]))?;
    ensure!(killed.stdout == expected.as_bytes(), "stdout differs under kills");
    // With this many calls, the ranks detect writes without a system call.
    for interval in ["never", "5ms"] {
        let command = command.clone().with_option("--checkpoint-interval", interval);
        command.with_arguments(["10000"]).run(TIMEOUT)?.check_identical(&killed)?;
    }
    Ok(())
}

#[test]
fn invalid_requests_fail_clearly() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("cc", "output_append.c")?;
    for (rank_count, name, message) in [
        (1, "../escaped", "must be a relative path"),
        (1, "sub/../../escaped", "must be a relative path"),
        (1, "./stdout/rank-0.log", "reserved"),
        (1, ".respare/job", "reserved"),
        (1, "sub/", "must name a file"),
        (2, "result", "RESPARE_OUTPUT_SHARED"),
    ] {
        let command = workspace.create_job(&program, rank_count)?.with_arguments([name, "0"]);
        check_failure(&command.run(TIMEOUT)?, 1, message)?;
    }
    Ok(())
}

#[test]
fn chained_job_continues_and_failed_program_publishes_its_output() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("cc", "output_append.c")?;
    let output = workspace.get_path("chained");
    let command =
        workspace.create_job(&program, 1)?.with_option("--output-directory", output.display());
    let run_job = |command: &JobCommand, status| {
        command.clone().with_arguments(["result", status]).run(TIMEOUT)
    };
    run_job(&command, "0")?.check_success()?;
    check_failure(&run_job(&command, "0")?, 2, "never overwritten")?;
    let command = command.with_flag("--continue");
    assert_eq!(run_job(&command, "0")?.stdout, b"line\n");
    let failed = run_job(&command, "9")?;
    check_failure(&failed, 9, "status 9")?;
    assert_eq!(failed.stdout, b"line\n");
    // The last line is published, so stderr must not repeat it as unpublished stdout.
    for text in ["not published", "unpublished"] {
        assert!(!failed.stderr.contains(text), "{}", failed.stderr);
    }
    for name in ["result", "relative", "stdout/rank-0.log"] {
        assert_eq!(fs::read_to_string(output.join(name))?, "line\n".repeat(3));
    }
    assert!(!output.join(".respare/unpublished").exists());
    Ok(())
}
