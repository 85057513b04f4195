//! A rollback removes what lost steps have created in a temporary directory, and keeps what saved steps have.
//! This program is the test and, under `respare run`, also its rank.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Result, ensure};
use respare::{Process, ProgramResult};
use respare_driver::{Event, JobCommand, Rank, Signal, get_binary};

const TIMEOUT: Duration = Duration::from_secs(60);
const RESTORED_STEP: u64 = 1;

fn main() -> ExitCode {
    if env::var_os("RESPARE_RANK").is_some() {
        return respare::run(|_| Ok(vec![0_u64]), create_entries);
    }
    respare_driver::run_single_test("rollback_removes_only_lost_entries", check_rollbacks)
}

fn create_entries(process: &mut Process, state: &mut Vec<u64>) -> ProgramResult {
    let directory = PathBuf::from(env::args_os().nth(1).expect("the test passes a directory"));
    if process.get_restored_step().is_none() {
        process.checkpoint(0, state)?;
        fs::create_dir(directory.join(format!("saved-{}", process.get_rank())))?;
        loop {
            process.checkpoint(RESTORED_STEP, state)?;
            thread::sleep(Duration::from_millis(1));
        }
    }
    process.checkpoint(RESTORED_STEP, state)?;
    if process.get_rank() == 0 {
        fs::create_dir(directory.join("lost"))?;
        let mut log = File::options().append(true).create(true).open(directory.join("log"))?;
        log.write_all(b"line\n")?;
        File::create_new(directory.join("lost/file"))?;
    } else if env::var("RESPARE_GENERATION")? == "1" {
        thread::sleep(Duration::MAX);
    }
    Ok(process.get_communicator().barrier()?)
}

fn check_rollbacks() -> Result<()> {
    let (launch_directory, directory) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let command = JobCommand::new(get_binary("respare"), env::current_exe()?)
        .with_arguments([directory.path()])
        .with_option("--ranks", 2)
        .with_option("--checkpoint-interval", "20ms");
    let mut job = JobCommand { working_directory: Some(launch_directory.path().into()), ..command }
        .start()?;
    job.wait_for_event(
        TIMEOUT,
        |event| matches!(event, Event::EpochSaved { step, .. } if step.0 == RESTORED_STEP),
    )?;
    // Rank 0 has no lost entry yet, so it rolls back in place.
    job.signal_rank(Rank(1), Signal::KILL)?;
    job.wait_for_event(TIMEOUT, |event| matches!(event, Event::RecoveryCompleted { .. }))?;
    let deadline = std::time::Instant::now() + TIMEOUT;
    while !directory.path().join("lost/file").exists() {
        ensure!(std::time::Instant::now() < deadline, "rank 0 has not created its file");
        thread::sleep(Duration::from_millis(5));
    }
    job.signal_rank(Rank(1), Signal::KILL)?;
    job.wait(TIMEOUT)?.check_success()?;
    ensure!(fs::read(directory.path().join("log"))? == b"line\n", "the log has a lost line");
    ensure!(["saved-0", "saved-1"].iter().all(|name| directory.path().join(name).is_dir()));
    Ok(())
}
