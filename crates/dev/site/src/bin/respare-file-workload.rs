//! Ranks that create, read, change, rename and remove each other's files, and log what they see.
//!
//! `respare-file-workload STEP_COUNT` is one rank. With a second argument, a rank count, it runs
//! all ranks in turn in the current directory, which gives the expected files.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::process::ExitCode;

use anyhow::{Context, Result};
use respare::AppendFile;

/// A barrier separates the phases of a step.
const PHASE_COUNT: u32 = 4;

fn main() -> Result<ExitCode> {
    let mut numbers = std::env::args().skip(1).map(|argument| argument.parse::<u64>());
    let step_count = numbers.next().context("expected a step count")??;
    if let Some(rank_count) = numbers.next().transpose()? {
        for (step, phase) in
            (0..step_count).flat_map(|step| (0..PHASE_COUNT).map(move |phase| (step, phase)))
        {
            (0..rank_count).try_for_each(|rank| {
                run_phase(step, phase, rank, rank_count, &mut open_history(rank)?)
            })?;
        }
        return Ok(ExitCode::SUCCESS);
    }
    Ok(respare::run(
        |_| Ok(()),
        |process, state| {
            let (rank, rank_count) = (process.get_rank().into(), process.get_rank_count().into());
            let mut history = open_history(rank)?;
            for step in process.get_first_step()..step_count {
                process.checkpoint(step, state)?;
                for phase in 0..PHASE_COUNT {
                    run_phase(step, phase, rank, rank_count, &mut history)
                        .map_err(|error| format!("step {step}, phase {phase}: {error}"))?;
                    process.get_communicator().barrier()?;
                }
            }
            Ok(())
        },
    ))
}

/// Opens the file that `rank` holds across all cuts.
fn open_history(rank: u64) -> io::Result<AppendFile> {
    AppendFile::open(format!("history-{rank}"))
}

fn append_line(path: &str, line: &str) -> io::Result<()> {
    File::options().create(true).append(true).open(path)?.write_all(format!("{line}\n").as_bytes())
}

fn describe_files(step: u64) -> io::Result<String> {
    let entries = fs::read_dir("series").into_iter().flatten();
    let mut names = entries.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    names.sort();
    let paths = [&format!("series/record-{step}"), "latest", "backup", "input", "flag"];
    let contents = paths.map(|path| fs::read_to_string(path).map_err(|error| error.kind()));
    Ok(format!("{step} {names:?} {contents:?}"))
}

fn run_phase(
    step: u64,
    phase: u32,
    rank: u64,
    rank_count: u64,
    history: &mut AppendFile,
) -> io::Result<()> {
    // Each role moves from rank to rank.
    let role = (rank + step) % rank_count;
    if phase == 0 {
        writeln!(history, "{step:20000}")?;
    }
    match (phase, role) {
        (0 | 2, _) => append_line(&format!("log-{rank}"), &describe_files(step)?),
        (1, 0) => {
            fs::create_dir_all("series")?;
            fs::write(format!("series/record-{step}"), format!("record {step}"))?;
            if let Some(earlier) = step.checked_sub(3) {
                let path = format!("series/record-{earlier}");
                if earlier % 2 == 0 {
                    return fs::remove_file(path);
                }
                fs::set_permissions(path, Permissions::from_mode(0o440))?;
            }
            Ok(())
        }
        (1, 1) => {
            if step > 0 {
                fs::rename("latest", "backup")?;
            }
            fs::write("latest", format!("version {step}"))?;
            append_line("input", &step.to_string())
        }
        (3, 0) => {
            // The removed file is still open, which NFS implements with a hidden name.
            fs::create_dir("scratch")?;
            let _scratch = File::create("scratch/file")?;
            fs::remove_file("scratch/file")?;
            fs::remove_dir("scratch")
        }
        (3, 1) => {
            let table = File::options().write(true).create(true).truncate(false).open("table")?;
            table.write_all_at(&[step as u8 + 1; 100], step % 5 * 70_000 + step)?;
            if step.is_multiple_of(2) { fs::write("flag", "set") } else { fs::remove_file("flag") }
        }
        _ => Ok(()),
    }
}
