//! Rust readers of an input across a restore, in a new process and after a rollback in place.
//! This program is the test and, under `respare run`, also its rank.

use std::fs::{self, File};
use std::io::{BufReader, Read, Seek, SeekFrom};
use std::process::ExitCode;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use respare::{Process, ProgramResult};
use respare_driver::{Event, JobCommand, Rank, Signal, get_binary};

const TIMEOUT: Duration = Duration::from_secs(60);
const RESTORED_STEP: u64 = 25;
const STEP_COUNT: u64 = 60;
const RECORD_BYTES: usize = 8;

/// The capacity of the `BufReader` (0 for none), the access pattern, and the expected error.
const CASES: [(usize, &str, Option<&str>); 12] = [
    (0, "sequential", None),
    (0, "header", None),
    (8192, "sequential", Some("Rust's BufReader")),
    (8192, "header", Some("Rust's BufReader")),
    (100, "header", Some("Rust's BufReader")),
    (8192, "lazy", Some("only after its first checkpoint call")),
    (8192, "seek", None),
    (8192, "skip", None),
    (8192, "lazy-skip", None),
    (8192, "initial-seek", None),
    (8192, "initial-skip", None),
    (8192, "idle", None),
];

trait Input: Read + Seek {}
impl<T: Read + Seek> Input for T {}

fn main() -> ExitCode {
    if env::var_os("RESPARE_RANK").is_some() {
        return respare::run(|_| Ok(vec![0_u64]), read_records);
    }
    for (capacity, pattern, error) in CASES {
        // Rank 0 reads the input. It rolls back in place if rank 1 is killed.
        for killed_rank in [Rank(0), Rank(1)] {
            check_case(capacity, pattern, error, killed_rank)
                .with_context(|| {
                    format!("capacity {capacity}, {pattern}, rank {killed_rank} killed")
                })
                .expect("the case has the expected outcome");
        }
    }
    ExitCode::SUCCESS
}

fn read_records(process: &mut Process, state: &mut Vec<u64>) -> ProgramResult {
    let arguments: Vec<_> = env::args().collect();
    let (capacity, pattern): (usize, _) = (arguments[1].parse()?, arguments[2].as_str());
    let open_input = || -> std::io::Result<Box<dyn Input>> {
        let file = File::open("forcing")?;
        Ok(if capacity == 0 {
            Box::new(file)
        } else {
            Box::new(BufReader::with_capacity(capacity, file))
        })
    };
    let (first_step, mut record) = (process.get_first_step(), [0; RECORD_BYTES]);
    let first_offset = SeekFrom::Start(first_step * RECORD_BYTES as u64);
    let mut input = if pattern.starts_with("lazy") { None } else { Some(open_input()?) };
    match (pattern, &mut input) {
        ("header" | "idle", Some(input)) => input.read_exact(&mut record)?,
        ("initial-seek", Some(input)) => drop(input.seek(first_offset)?),
        ("initial-skip", Some(input)) => {
            (0..first_step).try_for_each(|_| input.read_exact(&mut record))?;
        }
        _ => {}
    }
    for step in first_step..STEP_COUNT {
        process.checkpoint(step, state)?;
        if step == RESTORED_STEP && first_step == 0 {
            loop {
                thread::sleep(Duration::from_millis(1));
                process.checkpoint(step, state)?;
            }
        }
        let input = match &mut input {
            Some(input) => input,
            None => input.insert(open_input()?),
        };
        if step == first_step && pattern == "seek" {
            input.seek(first_offset)?;
        } else if step == first_step && matches!(pattern, "skip" | "lazy-skip") {
            (0..first_step).try_for_each(|_| input.read_exact(&mut record))?;
        }
        if pattern != "idle" {
            input.read_exact(&mut record)?;
        }
        if process.get_rank() == 0 {
            print!("{}", str::from_utf8(&record)?);
        }
    }
    Ok(())
}

fn check_case(
    capacity: usize,
    pattern: &str,
    error: Option<&str>,
    killed_rank: Rank,
) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let format_record = |index| format!("{index:07}\n");
    fs::write(directory.path().join("forcing"), (0..200).map(format_record).collect::<String>())?;
    let command = JobCommand::new(get_binary("respare"), env::current_exe()?)
        .with_arguments([&capacity.to_string(), pattern])
        .with_option("--ranks", 2)
        .with_option("--checkpoint-interval", "20ms");
    let mut job =
        JobCommand { working_directory: Some(directory.path().into()), ..command }.start()?;
    job.wait_for_event(
        TIMEOUT,
        |event| matches!(event, Event::EpochSaved { step, .. } if step.0 == RESTORED_STEP),
    )?;
    job.signal_rank(killed_rank, Signal::KILL)?;
    let result = job.wait(TIMEOUT)?;

    let get_index =
        |step| if pattern == "idle" { 0 } else { step + u64::from(pattern == "header") };
    let expected: String = (0..STEP_COUNT).map(get_index).map(format_record).collect();
    if let Some(error) = error {
        let failure = result.stderr.split_once("resumes").context("the job has not resumed")?.1;
        ensure!(result.status.code() == Some(1) && failure.contains(error), "{}", result.stderr);
        ensure!(expected.as_bytes().starts_with(&result.stdout), "a wrong record is published");
    } else {
        result.check_success()?;
        ensure!(result.stdout == expected.as_bytes(), "stdout differs");
    }
    Ok(())
}
