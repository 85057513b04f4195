//! A job whose output a restore would falsify ends with an error that names the remedy.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use anyhow::Result;
use respare_driver::{JobCommand, Rank, Signal, compare_directories, get_binary};
use tempfile::TempDir;

use crate::support::{
    TIMEOUT, Workspace, check_failure, get_repository_path, run_command, wait_for_recovery,
    wait_for_saved_step,
};

/// Returns a directory that is neither staged nor temporary.
fn create_outside_directory() -> Result<TempDir> {
    let target = Path::new(env!("CARGO_TARGET_TMPDIR"));
    let is_temporary = target.starts_with("/tmp") || target.starts_with(env::temp_dir());
    let home = env::home_dir().filter(|_| is_temporary);
    Ok(tempfile::tempdir_in(home.as_deref().unwrap_or(target))?)
}

fn create_action_job(workspace: &Workspace) -> Result<JobCommand> {
    workspace.create_job(workspace.compile_program("cc", "output_actions.c")?, 1)
}

fn add_action(command: &JobCommand, action: &str, path: &Path) -> JobCommand {
    command.clone().with_arguments([action.as_ref(), path.as_os_str()])
}

#[test]
fn write_outside_the_launch_directory_has_the_result_of_a_plain_run() -> Result<()> {
    let workspace = Workspace::create()?;
    let (outside, plain) = (create_outside_directory()?, create_outside_directory()?);
    let (command, path) = (create_action_job(&workspace)?, outside.path().join("result"));
    for action in
        ["replace", "append", "hold", "extend", "remove", "rename", "read-as-fortran", "update"]
    {
        let plain_path = plain.path().join("result");
        fs::write(&path, "input\n").and_then(|()| fs::write(&plain_path, "input\n"))?;
        add_action(&command, action, &path).run(TIMEOUT)?.check_success()?;
        let mut plain_command = Command::new(&command.program[0]);
        plain_command.env("RESPARE_RANK", "0");
        run_command(plain_command.arg(action).arg(plain_path).current_dir(workspace.get_path("")))?;
        assert_eq!(compare_directories(plain.path(), outside.path())?, [""; 0], "{action}");
    }

    let command = command.with_option("--unprotected-directory", outside.path().display());
    add_action(&command, "hold", &path).run(TIMEOUT)?.check_success()?;
    assert_eq!(fs::read_to_string(&path)?, "line\n".repeat(20));
    Ok(())
}

#[test]
fn temporary_directory_holds_scratch_files_but_no_results() -> Result<()> {
    let workspace = Workspace::create()?;
    let command = create_action_job(&workspace)?.with_option("--snapshot", "regions");
    let result = add_action(&command, "hold", &workspace.get_path("hold")).run(TIMEOUT)?;
    check_failure(&result, 2, "open at a checkpoint call")?;
    for action in ["append", "extend"] {
        let result = add_action(&command, action, &workspace.get_path(action)).run(TIMEOUT)?;
        check_failure(&result, 2, "keeps content across checkpoint calls in the temporary file")?;
    }
    for action in ["replace", "read-back", "update", "read-as-fortran", "rename", "remove"] {
        add_action(&command, action, &workspace.get_path("scratch"))
            .run(TIMEOUT)?
            .check_success()?;
    }
    Ok(())
}

#[test]
fn regions_refuse_a_read_of_an_earlier_step_s_temporary_file() -> Result<()> {
    const MESSAGE: &str = "which an earlier step wrote";
    let workspace = Workspace::create()?;
    let command = create_action_job(&workspace)?.with_option("--snapshot", "regions");
    for action in ["carry", "carry-as-fortran"] {
        let result = add_action(&command, action, &workspace.get_path(action)).run(TIMEOUT)?;
        check_failure(&result, 2, MESSAGE)?;
    }

    let path = workspace.get_path("lost");
    let mut job = add_action(&command, "carry-far", &path).start()?;
    wait_for_saved_step(&mut job, 3)?;
    job.signal_rank(Rank(0), Signal::KILL)?;
    wait_for_recovery(&mut job)?;
    fs::remove_file(path)?;
    check_failure(&job.wait(TIMEOUT)?, 2, MESSAGE)
}

#[test]
fn direct_open_is_refused() -> Result<()> {
    let workspace = Workspace::create()?;
    let command = workspace.create_job(workspace.compile_program("cc", "direct_open.c")?, 1)?;
    check_failure(&command.run(TIMEOUT)?, 2, "result with a direct system call")?;

    let command = create_action_job(&workspace)?.with_variable("LD_PRELOAD", "libubsan.so.1");
    add_action(&command, "replace", "result".as_ref()).run(TIMEOUT)?.check_success()?;
    Ok(())
}

#[test]
fn stale_dependency_of_a_plugin_is_refused_before_any_publication() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("cc", "stale_dependency.c")?;
    let command = workspace.create_job(program, 1)?;
    let script = "echo 'int value = 1;' | cc -xc - -shared -o libvalue.so
                  echo 'int value = 2;' | cc -xc - -shared -o new.so
                  cc -shared -Wl,--no-as-needed,-rpath,'$ORIGIN' -L. -lvalue -o libplugin.so";
    let mut shell = std::process::Command::new("sh");
    run_command(shell.args(["-ec", script]).current_dir(workspace.get_path("launch")))?;
    for snapshot in ["image", "regions"] {
        let result = command.clone().with_option("--snapshot", snapshot).run(TIMEOUT)?;
        check_failure(&result, 2, "libvalue.so, which the job has written")?;
        assert!(!result.output_directory.join("result").exists(), "{snapshot}");
    }
    Ok(())
}

#[test]
fn path_in_output_directory_never_changes_an_input() -> Result<()> {
    let workspace = Workspace::create()?;
    let output = workspace.get_path("output");
    let command =
        create_action_job(&workspace)?.with_option("--output-directory", output.display());
    fs::write(workspace.get_path("launch/log"), "input\n")?;
    let result = add_action(&command, "append", &output.join("log")).run(TIMEOUT)?;
    check_failure(&result, 2, "the same file as the input")
}

#[test]
fn regions_refuse_only_stdout_through_a_pipeline() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program("cc", "output_append.c")?;
    let run_script = |redirection| {
        let script = format!("{} result 0 {redirection}", program.display());
        let command = workspace.create_job("sh", 1)?.with_option("--snapshot", "regions");
        command.with_arguments(["-c", &script]).run(TIMEOUT)
    };
    for redirection in ["", "> log", "> /dev/null"] {
        run_script(redirection)?.check_success()?;
    }
    check_failure(&run_script("| tee log")?, 2, "remove the pipe")
}

#[test]
fn static_program_is_refused_unless_staging_is_off() -> Result<()> {
    let workspace = Workspace::create()?;
    let program = workspace.get_path("static");
    run_command(
        std::process::Command::new("cc")
            .args(["-static", "-I"])
            .args(
                ["include", "crates/rank/ffi/tests/programs/output_append.c"]
                    .map(get_repository_path),
            )
            .arg(get_binary("librespare.a"))
            .args(["-lm", "-o"])
            .arg(&program),
    )?;
    let command = workspace.create_job(program, 1)?.with_arguments(["result", "0"]);
    check_failure(&command.run(TIMEOUT)?, 2, "link it dynamically")?;
    assert!(!workspace.get_path("launch/relative").exists());
    let result = command.with_flag("--no-stage-relative-paths").run(TIMEOUT)?;
    result.check_success()?;
    assert_eq!(fs::read_to_string(result.output_directory.join("result"))?, "line\n");
    Ok(())
}
