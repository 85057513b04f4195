//! `respare tail`: follows a file, or one rank's stdout, before it is saved.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use respare_agent::admin::AdminRequest;
use respare_protocol::JobState;
use respare_publisher::BlockingWriter;
use respare_publisher::directory::OutputDirectory;
use respare_publisher::recent_stdout::{StdoutCursor, StdoutExcerpt};
use respare_types::Rank;

use super::JobLocation;
use super::followed_file::{FileChange, FollowedFile};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct TailArguments {
    #[command(flatten)]
    location: JobLocation,
    /// A file that the program writes [default: the stdout of a rank].
    file: Option<PathBuf>,
    /// The rank whose stdout is printed.
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "file")]
    rank: u32,
    /// Begin with at most this many earlier lines.
    #[arg(long, short = 'n', value_name = "N", default_value_t = 10)]
    lines: usize,
}

/// The text that is printed next.
#[derive(Default)]
struct Output {
    bytes: Vec<u8>,
    is_line_open: bool,
    /// The end of the last excerpt.
    cursor: Option<StdoutCursor>,
}

impl Output {
    fn add_notice(&mut self, notice: &str) {
        let separator = if std::mem::take(&mut self.is_line_open) { "\n" } else { "" };
        self.bytes.extend(format!("{separator}==> respare: {notice} <==\n").bytes());
    }

    fn add_excerpt(
        &mut self,
        StdoutExcerpt { start, bytes }: StdoutExcerpt,
        first_line_count: usize,
    ) {
        let end = StdoutCursor { offset: start.offset + bytes.len() as u64, ..start };
        if let Some(cursor) = self.cursor.replace(end) {
            let is_same_process = cursor.launch_generation == start.launch_generation;
            let omitted_count =
                start.offset.saturating_sub(if is_same_process { cursor.offset } else { 0 });
            self.add_text(omitted_count, &bytes);
        } else {
            self.add_last_lines(&bytes, first_line_count);
        }
    }

    fn add_text(&mut self, omitted_count: u64, text: &[u8]) {
        if omitted_count > 0 {
            self.add_notice(&format!("{omitted_count} bytes are omitted here"));
        }
        self.is_line_open = text.last().map_or(self.is_line_open, |&byte| byte != b'\n');
        self.bytes.extend(text);
    }

    fn add_last_lines(&mut self, text: &[u8], line_count: usize) {
        let lines = text.split_inclusive(|&byte| byte == b'\n');
        let shown_count: usize = lines.rev().take(line_count).map(<[u8]>::len).sum();
        self.add_text(0, &text[text.len() - shown_count..]);
    }

    /// Returns the exit status if the reader has gone.
    fn print_text(&mut self) -> anyhow::Result<Option<ExitCode>> {
        let mut stdout = BlockingWriter(std::io::stdout());
        let result =
            stdout.write_all(&std::mem::take(&mut self.bytes)).and_then(|()| stdout.flush());
        Ok(Some(crate::console::convert_write_result(result)?)
            .filter(|&code| code != ExitCode::SUCCESS))
    }
}

fn describe_rollback(state: &JobState) -> String {
    let target = state.saved.map_or("the start".into(), |saved| {
        format!("epoch {} at step {}", saved.epoch, saved.step)
    });
    format!("rollback to {target}; the output since then is repeated")
}

pub fn follow_output(arguments: &TailArguments) -> anyhow::Result<ExitCode> {
    match &arguments.file {
        Some(path) => follow_file(arguments, path),
        None => follow_stdout(arguments),
    }
}

fn follow_file(arguments: &TailArguments, path: &Path) -> anyhow::Result<ExitCode> {
    let mut view = arguments.location.send_request(AdminRequest::Status)?;
    let directory =
        view.directory.as_ref().context("FILE needs the job's directory; omit --seeds")?;
    let mut file = FollowedFile::new(OutputDirectory::new(directory, view.state.job), path)?;
    let (mut output, mut generation) = (Output::default(), view.state.generation);
    let (mut has_job_ended, mut is_shown, mut is_wait_reported) = (false, false, false);
    loop {
        if generation < view.state.generation {
            output.add_notice(&describe_rollback(&view.state));
            (generation, is_shown, is_wait_reported) = (view.state.generation, false, true);
        }
        // A recovery is still filling its working copies.
        let is_readable = view.state.recovery.is_none() || has_job_ended;
        match is_readable.then(|| file.read_change(generation)).transpose()?.flatten() {
            Some(FileChange::Appended(omitted_count, text)) => {
                output.add_text(omitted_count, &text);
                is_shown = true;
            }
            Some(FileChange::Replaced(text)) => {
                if is_shown {
                    output.add_notice(&format!("{} is rewritten", path.display()));
                }
                output.add_last_lines(&text, arguments.lines);
                (is_shown, is_wait_reported) = (true, true);
            }
            None if !std::mem::replace(&mut is_wait_reported, true) => {
                crate::console::print_diagnostic(&format!("waiting for {}", path.display()))
            }
            None => {}
        }
        if let Some(exit_code) = output.print_text()?.or(has_job_ended.then_some(ExitCode::SUCCESS))
        {
            return Ok(exit_code);
        }
        std::thread::sleep(POLL_INTERVAL);
        match arguments.location.follow_job(&view, AdminRequest::Status)? {
            Some(next_view) => view = next_view,
            None => has_job_ended = true,
        }
    }
}

fn follow_stdout(arguments: &TailArguments) -> anyhow::Result<ExitCode> {
    let mut next_view = Some(arguments.location.send_request(AdminRequest::Status)?);
    let (mut output, mut generation) = (Output::default(), None);
    while let Some(view) = next_view {
        let (rank, rank_count) = (arguments.rank, view.state.config.layout.rank_count);
        ensure!(
            rank < rank_count,
            "--rank is {rank}, and the job's last rank is {}",
            rank_count - 1
        );
        // The agent that answers can lag behind the previous one.
        if generation.is_some_and(|generation| generation < view.state.generation) {
            output.add_notice(&describe_rollback(&view.state));
        }
        generation = generation.max(Some(view.state.generation));
        // The notice of a rollback precedes the output of its generation.
        let is_announced = |excerpt: &StdoutExcerpt| {
            let first_generation = output.cursor.map(|cursor| cursor.launch_generation);
            (first_generation..=generation).contains(&Some(excerpt.start.launch_generation))
        };
        if let Some(excerpt) =
            view.fetch_recent_stdout(Rank(rank), output.cursor)?.filter(is_announced)
        {
            output.add_excerpt(excerpt, arguments.lines);
        }
        if let Some(exit_code) = output.print_text()? {
            return Ok(exit_code);
        }
        std::thread::sleep(POLL_INTERVAL);
        next_view = arguments.location.follow_job(&view, AdminRequest::Status)?;
    }
    crate::console::print_diagnostic("the job has ended; its own stdout has the last lines");
    Ok(ExitCode::SUCCESS)
}
