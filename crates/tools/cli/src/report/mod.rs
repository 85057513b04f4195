//! `respare report`: turns an event log into one self-contained HTML page.

mod page;
mod timeline;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use respare_types::event::{Event, EventRecord};
use respare_types::{Generation, Rank};

#[derive(clap::Args)]
pub struct ReportArguments {
    /// The file of `--events`; one per host if the hosts share no file system.
    #[arg(value_name = "EVENTS", required_unless_present = "events")]
    files: Vec<PathBuf>,
    /// The same as EVENTS.
    #[arg(long, value_name = "FILE")]
    events: Vec<PathBuf>,
    /// The page to write, or `-` for stdout.
    #[arg(long, short, value_name = "FILE", default_value = "respare-report.html")]
    output: PathBuf,
}

pub fn write_report(arguments: &ReportArguments) -> anyhow::Result<ExitCode> {
    let paths: Vec<&PathBuf> = arguments.files.iter().chain(&arguments.events).collect();
    let mut records = Vec::new();
    for path in &paths {
        ensure!(
            !is_same_file(path, &arguments.output),
            "--output would overwrite the event log {}",
            path.display()
        );
        records.append(&mut read_events(path)?);
    }
    ensure!(!records.is_empty(), "{} holds no events", paths[0].display());
    // Sequence numbers repeat from job to job, so the events of two cannot be told apart.
    let first_processes: HashSet<_> = records
        .iter()
        .filter_map(|record| match record.event {
            Event::RankStarted { rank: Rank(0), generation: Generation(0), pid, .. } => Some(pid),
            _ => None,
        })
        .collect();
    ensure!(
        first_processes.len() <= 1,
        "the events belong to {} jobs; give each job its own --events file",
        first_processes.len()
    );
    records.sort_by(|first, second| first.time.total_cmp(&second.time));
    // A new leader can repeat the last events of its predecessor.
    let mut seen = HashSet::new();
    records.retain(|record| {
        record
            .sequence
            .is_none_or(|sequence| seen.insert((sequence, std::mem::discriminant(&record.event))))
    });

    let timeline = timeline::Timeline::from_records(&records);
    let page = page::render_page(&timeline).into_string();
    if arguments.output == Path::new("-") {
        return crate::print_result(&page);
    }
    std::fs::write(&arguments.output, page)
        .with_context(|| format!("cannot write {}", arguments.output.display()))?;
    crate::print_result(&format!("Wrote {}", arguments.output.display()))
}

fn is_same_file(first: &Path, second: &Path) -> bool {
    first
        .canonicalize()
        .is_ok_and(|first| second.canonicalize().is_ok_and(|second| first == second))
}

fn read_events(path: &Path) -> anyhow::Result<Vec<EventRecord>> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut records = Vec::new();
    for record in
        serde_json::Deserializer::from_str(text.trim_start_matches('\u{feff}')).into_iter()
    {
        match record {
            Ok(record) => records.push(record),
            // The job is still writing, or was killed within a line.
            Err(error) if error.is_eof() => crate::print_diagnostic(&format!(
                "ignoring the incomplete last line of {}",
                path.display()
            )),
            Err(error) => {
                return Err(error)
                    .with_context(|| format!("{} is not a respare event log", path.display()));
            }
        }
    }
    Ok(records)
}
