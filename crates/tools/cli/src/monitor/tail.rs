//! `respare tail`: follows one rank's stdout before it is saved.

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::ensure;
use respare_agent::admin::AdminRequest;
use respare_protocol::JobState;
use respare_publisher::BlockingWriter;
use respare_publisher::recent_stdout::{StdoutCursor, StdoutExcerpt};
use respare_types::Rank;

use super::JobLocation;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct TailArguments {
    #[command(flatten)]
    location: JobLocation,
    /// The rank whose stdout is printed.
    #[arg(long, value_name = "N", default_value_t = 0)]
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
        let mut shown_count = bytes.len();
        if let Some(cursor) = self.cursor.replace(end) {
            let is_same_process = cursor.launch_generation == start.launch_generation;
            let omitted_count =
                start.offset.saturating_sub(if is_same_process { cursor.offset } else { 0 });
            if omitted_count > 0 {
                self.add_notice(&format!("{omitted_count} bytes are omitted here"));
            }
        } else {
            let lines = bytes.split_inclusive(|&byte| byte == b'\n');
            shown_count = lines.rev().take(first_line_count).map(<[u8]>::len).sum();
        }
        let shown = &bytes[bytes.len() - shown_count..];
        self.is_line_open = shown.last().map_or(self.is_line_open, |&byte| byte != b'\n');
        self.bytes.extend(shown);
    }
}

fn describe_rollback(state: &JobState) -> String {
    let target = state.saved.map_or("the start".into(), |saved| {
        format!("epoch {} at step {}", saved.epoch, saved.step)
    });
    format!("rollback to {target}; the output since then is repeated")
}

pub fn follow_stdout(arguments: &TailArguments) -> anyhow::Result<ExitCode> {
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
        let mut stdout = BlockingWriter(std::io::stdout());
        let result =
            stdout.write_all(&std::mem::take(&mut output.bytes)).and_then(|()| stdout.flush());
        let exit_code = crate::console::convert_write_result(result)?;
        if exit_code != ExitCode::SUCCESS {
            return Ok(exit_code);
        }
        std::thread::sleep(POLL_INTERVAL);
        next_view = arguments.location.follow_job(&view, AdminRequest::Status)?;
    }
    crate::console::print_diagnostic("the job has ended; its own stdout has the last lines");
    Ok(ExitCode::SUCCESS)
}
