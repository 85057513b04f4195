//! A seed that was cut off for the whole job does not run it again with an agent that starts late.

use std::fs::{self, File};
use std::io::Read;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use respare_driver::{PosixSession, Signal, get_binary, poll_until};
use tempfile::NamedTempFile;

const TIMEOUT: Duration = Duration::from_secs(120);
const OPTIONS: &str =
    "agent --ranks 2 --parity 0 --spares 0 --failure-timeout 1s --unrecoverable-timeout 8s";

fn wait_for_exit(agent: &PosixSession) -> Result<Option<i32>> {
    Ok(poll_until(TIMEOUT, || agent.get_exit_status())?.context("an agent does not exit")?.code())
}

/// Runs a job on the second and third seed while the first is stopped. Returns the agents' output
/// after the first seed and a fourth agent have tried too.
fn run_job_without_first_seed(port: u16, is_directory_shared: bool) -> Result<String> {
    let (directory, secret) = (tempfile::tempdir()?, NamedTempFile::new()?);
    fs::write(&secret, "a secret of more than 16 bytes")?;
    let log_path = directory.path().join("log");
    // The pid keeps the loopback addresses of concurrent tests apart.
    let network = 0x7f00_0001 | std::process::id() << 8 & 0x00ff_ff00;
    let get_address = |index: u32| SocketAddr::from((Ipv4Addr::from(network + index), port));
    let seeds = [0, 1, 2].map(|index| get_address(index).to_string()).join(",");
    let start_agent = |index: u32| {
        let name = if is_directory_shared { 0 } else { index };
        let launch_directory = directory.path().join(name.to_string());
        fs::create_dir_all(&launch_directory)?;
        let open_log = |path: &Path| File::options().create(true).append(true).open(path);
        let mut command = Command::new(get_binary("respare"));
        command.args(OPTIONS.split(' ')).args(["--seeds", &seeds, "--listen"]);
        command.arg(get_address(index).to_string()).arg("--secret-file").arg(secret.path());
        command.arg(get_binary("respare-ocean")).args(["--state-size", "16KiB", "--steps", "2"]);
        command.current_dir(launch_directory).stdin(Stdio::null());
        PosixSession::start(command.stdout(open_log(&log_path)?).stderr(open_log(&log_path)?))
    };

    let first_seed = start_agent(0)?;
    // An agent speaks first once its event loop runs.
    let mut stream = poll_until(TIMEOUT, || Ok(TcpStream::connect(get_address(0)).ok()))?;
    stream.as_mut().context("the first seed does not listen")?.read_exact(&mut [0])?;
    first_seed.signal_process(first_seed.get_pid(), Signal::STOP)?;
    for agent in [start_agent(1)?, start_agent(2)?] {
        assert_eq!(wait_for_exit(&agent)?, Some(0), "{}", fs::read_to_string(&log_path)?);
    }
    let late_agent = start_agent(3)?;
    first_seed.signal_process(first_seed.get_pid(), Signal::CONT)?;
    let statuses = [wait_for_exit(&first_seed)?, wait_for_exit(&late_agent)?];
    let log = fs::read_to_string(&log_path)?;
    assert_eq!((statuses, log.matches("digest ").count()), ([Some(2); 2], 1), "{log}");
    Ok(log)
}

#[test]
fn the_claim_of_a_shared_directory_refuses_the_second_run() -> Result<()> {
    let log = run_job_without_first_seed(7421, true)?;
    assert!(log.contains("since this agent started"), "{log}");
    Ok(())
}

#[test]
fn a_minority_of_the_seeds_cannot_start_without_a_shared_directory() -> Result<()> {
    let log = run_job_without_first_seed(7422, false)?;
    assert!(log.contains("more than half of the first 8 --seeds"), "{log}");
    Ok(())
}
