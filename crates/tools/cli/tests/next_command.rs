//! What a killed or failed job leaves to its user, and to the next command in its directory.

use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use respare_driver::{PosixSession, Signal, get_binary, poll_until};
use tempfile::{NamedTempFile, TempDir};

const TIMEOUT: Duration = Duration::from_secs(120);
const JOB_OPTIONS: &str = "--ranks 1 --parity 0 --spares 0";
const ENDLESS_STEP_COUNT: u64 = 1_000_000_000;

struct Job {
    session: PosixSession,
    stderr: NamedTempFile,
}

impl Job {
    /// Starts a job in `directory` whose rank runs `script`, and then `step_count` steps of a model.
    fn start(directory: &Path, options: &str, script: &str, step_count: u64) -> Result<Self> {
        let script = format!("{script}; exec \"$0\" --state-size 16KiB --steps {step_count}");
        let (mut command, stderr) = (Command::new(get_binary("respare")), NamedTempFile::new()?);
        command.args(options.split(' ')).args(JOB_OPTIONS.split(' '));
        command.args(["--", "sh", "-c", &script]).arg(get_binary("respare-ocean"));
        command.current_dir(directory).stdin(Stdio::null()).stdout(Stdio::null());
        Ok(Self { session: PosixSession::start(command.stderr(stderr.reopen()?))?, stderr })
    }

    fn wait_for_file(&self, path: &Path) -> Result<()> {
        let result = poll_until(TIMEOUT, || Ok(path.exists().then_some(())))?;
        result.with_context(|| format!("no {path:?}: {:?}", fs::read_to_string(&self.stderr)))
    }

    /// Returns its stderr.
    fn check_exit_status(&self, expected_status: i32) -> Result<String> {
        let status = poll_until(TIMEOUT, || self.session.get_exit_status())?;
        let stderr = fs::read_to_string(&self.stderr)?;
        assert_eq!(status.and_then(|status| status.code()), Some(expected_status), "{stderr}");
        Ok(stderr)
    }

    /// Kills the command, and waits until its other processes have followed it.
    fn kill_command(&self) -> Result<()> {
        self.session.signal_process(self.session.get_pid(), Signal::KILL)?;
        let has_ended = || {
            let is_reaped = self.session.get_exit_status()?.is_some();
            Ok((is_reaped && self.session.list_processes().is_empty()).then_some(()))
        };
        poll_until(TIMEOUT, has_ended)?.context("the killed job's processes do not exit")
    }
}

/// Kills a job that has published a line in `log`, and runs the same command again.
fn check_command_after_kill(
    directory: &TempDir,
    options: &str,
    log: &str,
    check_running: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let (directory, log) = (directory.path(), directory.path().join(log));
    let first_job = Job::start(directory, options, "echo first >> log", ENDLESS_STEP_COUNT)?;
    first_job.wait_for_file(&log)?;
    check_running()?;
    first_job.kill_command()?;
    Job::start(directory, options, "echo second >> log", 2)?.check_exit_status(0)?;
    assert_eq!(fs::read_to_string(log)?, "first\nsecond\n");
    Ok(())
}

#[test]
fn output_directory_is_continued_after_a_kill_and_not_before() -> Result<()> {
    let (directory, options) = (tempfile::tempdir()?, "run --output-directory output --continue");
    check_command_after_kill(&directory, options, "output/log", || {
        let stderr = Job::start(directory.path(), options, "true", 2)?.check_exit_status(2)?;
        assert!(stderr.contains("is still running"), "{stderr}");
        Ok(())
    })
}

#[test]
fn agent_with_the_seeds_of_a_killed_job_starts_the_next_job() -> Result<()> {
    let secret = NamedTempFile::new()?;
    fs::write(&secret, "a secret of more than 16 bytes")?;
    // The pid keeps the loopback addresses of concurrent tests apart.
    let ip = Ipv4Addr::from(0x7f00_0001 | std::process::id() << 8 & 0x00ff_ff00);
    let (address, secret) = (SocketAddr::from((ip, 7423)), secret.path().display());
    let options = format!("agent --seeds {address} --listen {address} --secret-file {secret}");
    check_command_after_kill(&tempfile::tempdir()?, &options, "log", || Ok(()))
}

#[test]
fn job_that_meets_another_writer_keeps_both_versions_and_prints_its_last_lines() -> Result<()> {
    let (directory, control) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let (log, control) = (directory.path().join("log"), control.path());
    fs::write(&log, "old\n")?;
    let script = format!(
        "echo last line; echo own > log; cd {}; touch ready; until [ -e go ]; do sleep 0.05; done; cd - > /dev/null",
        control.display()
    );
    let options = format!("run --unprotected-directory {}", control.display());
    let job = Job::start(directory.path(), &options, &script, ENDLESS_STEP_COUNT)?;
    job.wait_for_file(&control.join("ready"))?;
    File::options().append(true).open(&log)?.write_all(b"other\n")?;
    fs::write(control.join("go"), [])?;

    let stderr = job.check_exit_status(1)?;
    assert!(stderr.contains("give each job its own file"), "{stderr}");
    let (_, tail) =
        stderr.split_once("rank 0, which was not published:\n").context(stderr.clone())?;
    assert!(tail.lines().next().is_some_and(|line| line.ends_with(" last line")), "{stderr}");
    let unpublished = stderr.lines().find_map(|line| line.split_once("unpublished output is in "));
    let unpublished = Path::new(unpublished.context(stderr.clone())?.1);
    assert_eq!(fs::read_to_string(unpublished.join("files/log"))?, "own\n");
    assert_eq!(fs::read_to_string(log)?, "old\nother\n");
    Ok(())
}
