//! Rank 0 reads every byte of the command's stdin once, under kills. Other ranks read none.

use std::fs::{self, File};
use std::io::Write;

use anyhow::Result;
use respare_driver::{Job, JobCommand, Rank, Signal, get_binary};
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::support::{TIMEOUT, Workspace, check_failure, wait_for_recovery, wait_for_saved_step};

/// `stdin_lines.c` reads 300 lines in each of 100 steps.
const LINE_COUNT: u32 = 30_007;

fn format_input() -> String {
    (0..LINE_COUNT).map(|index| format!("{index:07}\n")).collect()
}

fn format_expected_stdout() -> String {
    (0..100).map(|step| format!("0: {:07}\n", step * 300)).collect::<String>() + "0: 7 more\n"
}

/// Returns a job whose stdin is the file `input` of `workspace`.
fn create_job(workspace: &Workspace, source: &str) -> Result<JobCommand> {
    let command = workspace.create_job(workspace.compile_program("cc", source)?, 2)?;
    Ok(JobCommand { stdin: Some(workspace.get_path("input")), ..command })
}

/// Makes `input` a FIFO, which ends when the result is dropped.
fn create_fifo(workspace: &Workspace) -> Result<File> {
    mkfifoat(CWD, workspace.get_path("input"), Mode::RWXU)?;
    Ok(File::options().read(true).write(true).open(workspace.get_path("input"))?)
}

/// Starts 6 agents as on separate hosts. `script` runs each of them as `"$RESPARE" "$@"`.
fn use_agents(workspace: &Workspace, mut command: JobCommand, script: &str) -> Result<JobCommand> {
    command.launcher =
        vec![get_binary("respare-test-cluster").into(), "--node-count".into(), "6".into()];
    command.launcher.extend([workspace.write_script(script)?.into(), "agent".into()]);
    Ok(command.with_variable("RESPARE", get_binary("respare")))
}

/// Kills the node of rank 0 after `minimum_step` is saved, and waits for the restore.
fn replace_first_node(job: &mut Job, minimum_step: u64) -> Result<()> {
    wait_for_saved_step(job, minimum_step)?;
    job.signal_node(job.get_cluster().ranks[&Rank(0)].node, Signal::KILL)?;
    assert!(wait_for_recovery(job)? >= Some(minimum_step));
    Ok(())
}

#[test]
fn file_continues_on_another_node() -> Result<()> {
    let workspace = Workspace::create()?;
    fs::write(workspace.get_path("input"), format_input())?;
    let command = create_job(&workspace, "stdin_lines.c")?;
    for command in [use_agents(&workspace, command.clone(), r#"exec "$RESPARE" "$@""#)?, command] {
        let mut job = workspace.start_throttled(&command)?;
        replace_first_node(&mut job, 6)?;
        let result = workspace.finish_throttled(job)?;
        let read_log = |name| fs::read_to_string(result.output_directory.join(name));
        assert_eq!(read_log("stdout/rank-0.log")?, format_expected_stdout());
        assert_eq!(read_log("stdout/rank-1.log")?, "");
    }
    Ok(())
}

#[test]
fn open_pipe_continues_as_a_pipe_and_then_as_a_file() -> Result<()> {
    let workspace = Workspace::create()?;
    let (mut fifo, input) = (create_fifo(&workspace)?, format_input());
    let mut job = workspace.start_throttled(&create_job(&workspace, "stdin_lines.c")?)?;
    fifo.write_all(input.as_bytes())?;
    replace_first_node(&mut job, 6)?;
    wait_for_saved_step(&mut job, 12)?;
    drop(fifo);
    replace_first_node(&mut job, 18)?;
    assert_eq!(
        String::from_utf8(workspace.finish_throttled(job)?.stdout)?,
        format_expected_stdout()
    );
    Ok(())
}

#[test]
fn pipe_that_never_ends_does_not_block_a_job_that_ignores_it() -> Result<()> {
    let workspace = Workspace::create()?;
    let mut fifo = create_fifo(&workspace)?;
    fifo.write_all(b"unread\n")?;
    let command = create_job(&workspace, "kernel_state.c")?;
    for snapshot in ["image", "regions"] {
        workspace.run_under_kills(&command.clone().with_option("--snapshot", snapshot))?;
    }
    let command = use_agents(&workspace, command, r#"yes | "$RESPARE" "$@""#)?;
    command.run(TIMEOUT)?.check_success()
}

#[test]
fn agents_refuse_a_stdin_that_may_differ_between_nodes() -> Result<()> {
    let workspace = Workspace::create()?;
    fs::write(workspace.get_path("input"), [])?;
    let command =
        create_job(&workspace, "stdin_lines.c")?.with_option("--unrecoverable-timeout", "3s");
    let result =
        use_agents(&workspace, command.clone(), r#"echo $$ | "$RESPARE" "$@""#)?.run(TIMEOUT)?;
    check_failure(&result, 2, "-bytes-with-digest-")?;

    // An endless pipe, one that has no byte when the agents compare theirs, and one that then ends
    // empty, of which no agent knows whether the others have data.
    for producer in ["yes", "{ sleep 3; echo $$; }", "sleep 3"] {
        let script = format!(r#"{producer} | "$RESPARE" "$@""#);
        let result = use_agents(&workspace, command.clone(), &script)?.run(TIMEOUT)?;
        check_failure(&result, 2, "rank 0 reads a stdin that had not ended")?;
    }
    Ok(())
}

#[test]
fn a_rank_that_exits_right_after_its_read_is_refused_too() -> Result<()> {
    let workspace = Workspace::create()?;
    let command = workspace.create_job(workspace.compile_program("cc", "stdin_byte.c")?, 2)?;
    let result = use_agents(&workspace, command, r#"sleep 3 | "$RESPARE" "$@""#)?.run(TIMEOUT)?;
    check_failure(&result, 2, "rank 0 reads a stdin that had not ended")
}

#[test]
fn silent_pipe_differs_from_dev_null() -> Result<()> {
    let workspace = Workspace::create()?;
    let _fifo = create_fifo(&workspace)?;
    let input = workspace.get_path("input");
    let command = create_job(&workspace, "kernel_state.c")?;
    let script = format!(r#"exec "$RESPARE" "$@" < "{}""#, input.display());
    use_agents(&workspace, command, &script)?.run(TIMEOUT)?.check_success()?;

    // Only the agent that creates the directory keeps the pipe.
    let marker = workspace.get_path("first-agent");
    let script = format!(
        r#"mkdir "{}" 2> /dev/null && {script}; exec "$RESPARE" "$@" < /dev/null"#,
        marker.display()
    );
    let command =
        create_job(&workspace, "stdin_lines.c")?.with_option("--unrecoverable-timeout", "3s");
    check_failure(&use_agents(&workspace, command, &script)?.run(TIMEOUT)?, 2, "unfinished-pipe")
}
