//! `respare report`: turns event logs into one self-contained HTML page.

mod campaign;
mod page;
pub mod timeline;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use respare_types::event::EventRecord;

#[derive(clap::Args)]
pub struct ReportArguments {
    /// The file of `--events`; one per host if the hosts share no file system. For a campaign, those
    /// of all its jobs.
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
    let (mut campaign, mut skipped_count) = (campaign::Campaign::default(), 0);
    for path in &paths {
        ensure!(
            !is_same_file(path, &arguments.output),
            "--output would overwrite the event log {}",
            path.display()
        );
        let (file_records, file_skipped_count) = read_events(path)?;
        campaign.add_log(file_records);
        skipped_count += file_skipped_count;
    }
    let timelines = campaign.into_timelines()?;
    ensure!(!timelines.is_empty(), "{} holds no events", paths[0].display());
    let page = page::render_page(&timelines, skipped_count).into_string();
    if arguments.output == Path::new("-") {
        return crate::console::print_result(&page);
    }
    std::fs::write(&arguments.output, page)
        .with_context(|| format!("cannot write {}", arguments.output.display()))?;
    crate::console::print_result(&format!("Wrote {}", arguments.output.display()))
}

fn is_same_file(first: &Path, second: &Path) -> bool {
    first
        .canonicalize()
        .is_ok_and(|first| second.canonicalize().is_ok_and(|second| first == second))
}

/// Returns the records, and the count of the others: torn by a crash or by two hosts that appended
/// at once, or written by a later version.
fn read_events(path: &Path) -> anyhow::Result<(Vec<EventRecord>, usize)> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let text = encoding_rs::UTF_8.decode(&bytes).0;
    let (mut records, mut skipped_count, mut first_error) = (Vec::new(), 0, None);
    let mut rest = text.trim_start();
    while let Some(first) = rest.chars().next() {
        let mut stream = serde_json::Deserializer::from_str(rest).into_iter();
        let length = match stream.next().expect("the text starts with no blank") {
            Ok(record) => {
                records.push(record);
                stream.byte_offset()
            }
            Err(error) => {
                skipped_count += 1;
                first_error.get_or_insert_with(|| {
                    (text[..text.len() - rest.len()].matches('\n').count() + 1, error)
                });
                // Records have no nested objects, so the next one starts at a brace.
                rest[first.len_utf8()..]
                    .find('{')
                    .map_or(rest.len(), |offset| offset + first.len_utf8())
            }
        };
        rest = rest[length..].trim_start();
    }
    if let Some((line, error)) = first_error {
        ensure!(!records.is_empty(), "{} is not a respare event log: {error}", path.display());
        crate::console::print_diagnostic(&format!(
            "ignoring {skipped_count} unreadable records of {}, the first on line {line}",
            path.display()
        ));
    }
    Ok((records, skipped_count))
}
