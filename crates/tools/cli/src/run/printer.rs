//! Prints the ranks' published stdout, of which each launch of a job has a consecutive part.

use std::io::{self, BufWriter, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Context;
use respare_publisher::last_stdout::LastStdout;
use respare_publisher::rank_label::RankLabel;
use respare_publisher::{
    SpoolReader, SpoolWriter, StdoutMerger, StdoutUpdate, create_spooled_pipe,
};
use tokio::sync::oneshot;

use super::last_write::LastWrite;
use super::stdout_journal::{JournalFiles, JournalWriter, Recovery};
use super::take_over::RECORD_POLL_INTERVAL;
use crate::console::print_diagnostic;
use crate::stdout_writer::{
    RETRY_DELAY, STDOUT_PATH, StdoutWriter, is_temporary_error, retry_during_outage,
};

const STDOUT_BUFFER_BYTES: usize = 256 << 10;
/// How often failed operations on the journal and the spool are repeated.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The journal takes at most this many inputs in one write.
const MAX_INPUT_COUNT: usize = 256;
/// The time in which a reader that is not paused takes the last text of a launch.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);
/// After that time, how long the records of a hand-over are repeated.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a launch without a journal repeats a failed write after a hand-over, since only it has that text.
const UNJOURNALED_RETRY_TIMEOUT: Duration = Duration::from_secs(30 * 60);
const RECOVERY_ERROR: &str = "cannot read the stdout journal of the previous `respare run`";

pub enum PrinterInput {
    /// The sender is dropped once the update would survive the loss of this host, or that has failed.
    Update(StdoutUpdate, Option<oneshot::Sender<()>>),
    /// This launch has the job now. A previous launcher that is alive records its end within `timeout`.
    Resume { files: JournalFiles, timeout: Duration },
    /// The next launch continues.
    Suspend,
}

pub struct PrinterSettings {
    pub worker_count: u32,
    /// Gets the text that exceeds the memory limit.
    pub spool_directory: PathBuf,
    /// Whether the job outlives this host, so that the journal needs every update.
    pub is_journaled: bool,
    /// Whether the journal keeps all updates, and each launch prints the text from its start.
    pub is_repeatable: bool,
    pub label: Option<RankLabel>,
}

/// What the merger's thread shares with the one that writes to stdout.
#[derive(Default)]
struct Progress {
    /// The offset of the merged text that stdout has taken.
    printed_bytes: AtomicU64,
    /// The offset in the journal's `printed-L`.
    recorded_bytes: AtomicU64,
    has_input_ended: Arc<AtomicBool>,
}

/// Copies `reader`, which starts at `printed_bytes` of the merged text, to stdout.
fn copy_to_stdout(
    mut reader: SpoolReader,
    mut printed_bytes: u64,
    files: Option<JournalFiles>,
    progress: &Progress,
) -> io::Result<()> {
    let may_retry = || !progress.has_input_ended.load(SeqCst);
    let mut stdout = retry_during_outage(may_retry, |_| StdoutWriter::open())?;
    while let Some(text) = retry_during_outage(may_retry, |_| reader.read_batch())? {
        if let Some(files) = &files
            && let Some(write) = LastWrite::describe(STDOUT_PATH, printed_bytes, &text)
        {
            // Without this record, the next launch can only repeat text.
            files.record_write(&write).unwrap_or_else(|error| tracing::debug!("stdout: {error:#}"));
        }
        if files.as_ref().is_some_and(JournalFiles::is_taken_for_lost) {
            return Err(ErrorKind::BrokenPipe.into());
        }
        if let Err(error) = stdout.write_text(&text, may_retry) {
            progress.printed_bytes.fetch_add(stdout.stored_prefix_bytes as u64, SeqCst);
            return Err(error);
        }
        printed_bytes += text.len() as u64;
        progress.printed_bytes.store(printed_bytes, SeqCst);
        // With an older offset, the next launch can only repeat text.
        if files.as_ref().is_some_and(|files| files.record_printed_bytes(printed_bytes).is_ok()) {
            progress.recorded_bytes.store(printed_bytes, SeqCst);
        }
    }
    Ok(())
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == ErrorKind::BrokenPipe)
}

/// Receives the inputs, and writes their updates to the journal.
struct InputQueue<'a> {
    inputs: Receiver<PrinterInput>,
    last_stdout: &'a mut LastStdout,
    is_journaled: bool,
    /// Exists once this launch has the job, with the timeout for its predecessor.
    journal: Option<(JournalWriter, Duration)>,
    /// The updates that the merger has yet to get.
    updates: Vec<StdoutUpdate>,
    has_ended: bool,
    is_suspended: bool,
}

impl InputQueue<'_> {
    /// Takes the inputs that have arrived, after waiting up to `timeout` for one.
    fn receive_inputs(&mut self, timeout: Duration) {
        let first_input = self.inputs.recv_timeout(timeout);
        self.has_ended |= matches!(first_input, Err(RecvTimeoutError::Disconnected));
        let journaled_count = if self.journal.is_some() { self.updates.len() } else { 0 };
        let mut acknowledgers = Vec::new();
        for input in first_input.into_iter().chain(self.inputs.try_iter().take(MAX_INPUT_COUNT)) {
            match input {
                PrinterInput::Update(update, acknowledger) => {
                    self.updates.extend(self.last_stdout.filter_update(update));
                    acknowledgers.push(acknowledger);
                }
                PrinterInput::Resume { files, timeout } => {
                    self.journal = Some((JournalWriter::new(files), timeout))
                }
                PrinterInput::Suspend => (self.has_ended, self.is_suspended) = (true, true),
            }
        }
        if let Some((journal, _)) = self.journal.as_mut().filter(|_| self.is_journaled) {
            self.updates[journaled_count..].iter().for_each(|update| journal.queue_update(update));
            journal.write_updates().unwrap_or_else(|error| tracing::debug!("stdout: {error}"));
        }
    }

    fn get_journal(&mut self) -> &mut JournalWriter {
        &mut self.journal.as_mut().expect("this launch has the job").0
    }

    /// Leaves the text from `end_offset` on to the next launch. Without a journal, that is what `merger` has not written.
    fn record_end(&mut self, merger: &StdoutMerger, end_offset: u64) -> anyhow::Result<()> {
        match self.is_journaled {
            true => self.get_journal().write_updates()?,
            false => self.get_journal().write_snapshot(merger)?,
        }
        self.get_journal().files.record_end(end_offset)
    }

    /// Repeats `read_journal` until it succeeds or the job has ended. Its file system can have an outage,
    /// and a launch that was paused can replace a file.
    fn retry_read<T>(
        &mut self,
        mut read_journal: impl FnMut() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        loop {
            match read_journal() {
                Err(error) if !self.has_ended && !is_broken_pipe(&error) => {
                    tracing::debug!("stdout: {error:#}");
                    self.receive_inputs(RETRY_INTERVAL);
                }
                result => return result,
            }
        }
    }

    /// Waits for the end of the launch `predecessor`. Returns whether it is lost, which it is after `timeout`.
    fn wait_for_end(
        &mut self,
        predecessor: &JournalFiles,
        timeout: Duration,
    ) -> anyhow::Result<bool> {
        let mut deadline = Instant::now() + timeout;
        loop {
            match predecessor.find_end(Instant::now() >= deadline) {
                Ok(Some(is_lost)) => return Ok(is_lost),
                Err(error) if self.has_ended => return Err(error),
                // The predecessor repeats its write more often, so it comes first after an outage.
                Err(_) => deadline = Instant::now() + DELIVERY_TIMEOUT,
                Ok(None) => std::thread::sleep(RECORD_POLL_INTERVAL),
            }
            self.receive_inputs(Duration::ZERO);
        }
    }
}

struct Printer {
    merger: StdoutMerger,
    writer: BufWriter<SpoolWriter>,
    progress: Arc<Progress>,
    thread: JoinHandle<io::Result<()>>,
    /// Present after the loss of a launch: the time after which a missing update counts as lost with it.
    gap_timeout: Option<Duration>,
    gap_since: Option<Instant>,
    keeps_updates: bool,
}

/// A spool that cannot be read now keeps its text for the next call of the merger.
fn tolerate_outage(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if is_temporary_error(&error) { Ok(()) } else { Err(error) })
}

impl Printer {
    fn start(settings: &PrinterSettings, files: JournalFiles, mut merger: StdoutMerger) -> Self {
        merger.label.clone_from(&settings.label);
        let (reader, writer) = create_spooled_pipe(&settings.spool_directory);
        let printed_bytes = merger.get_state().skipped_bytes;
        let (progress, files) =
            (Arc::<Progress>::default(), settings.is_journaled.then_some(files));
        progress.printed_bytes.store(printed_bytes, SeqCst);
        progress.recorded_bytes.store(printed_bytes, SeqCst);
        let thread_progress = progress.clone();
        let thread = std::thread::spawn(move || {
            copy_to_stdout(reader, printed_bytes, files, &thread_progress)
        });
        let writer = BufWriter::with_capacity(STDOUT_BUFFER_BYTES, writer);
        Self {
            merger,
            writer,
            progress,
            thread,
            gap_timeout: None,
            gap_since: None,
            keeps_updates: settings.is_repeatable,
        }
    }

    fn add_update(&mut self, update: StdoutUpdate) -> io::Result<()> {
        tolerate_outage(self.merger.add_update(update, &mut self.writer))
    }

    /// Merges the updates of `queue` until it ends.
    fn merge_updates(&mut self, queue: &mut InputQueue) -> io::Result<()> {
        loop {
            queue.updates.drain(..).try_for_each(|update| self.add_update(update))?;
            let is_gap_closed = self.close_overdue_gaps(queue.has_ended && !queue.is_suspended);
            tolerate_outage(self.merger.write_ordered_text(&mut self.writer))?;
            if queue.has_ended {
                return Ok(());
            }
            let journal = queue.get_journal();
            let result = match is_gap_closed {
                true => journal.write_snapshot(&self.merger),
                false if self.keeps_updates => Ok(()),
                false => journal.compact(&self.merger, self.progress.recorded_bytes.load(SeqCst)),
            };
            result.unwrap_or_else(|error| tracing::debug!("stdout: {error:#}"));
            queue.receive_inputs(RETRY_INTERVAL);
        }
    }

    /// Returns whether there were any.
    fn close_overdue_gaps(&mut self, has_job_ended: bool) -> bool {
        self.gap_since =
            self.merger.has_gaps().then(|| self.gap_since.unwrap_or_else(Instant::now));
        let is_overdue = (self.gap_since.zip(self.gap_timeout))
            .is_some_and(|(time, timeout)| has_job_ended || time.elapsed() >= timeout);
        if is_overdue {
            print_diagnostic("WARNING: stdout omits lines that only the lost `respare run` had");
            self.merger.close_gaps();
        }
        is_overdue
    }

    /// Waits until the merged text is printed. If `queue` is suspended, the next launch gets the rest.
    fn finish(self, queue: &mut InputQueue) -> (StdoutMerger, anyhow::Result<()>) {
        let Self { merger, writer, progress, thread, .. } = self;
        drop(writer);
        let end_retries_at_signal =
            |number| signal_hook::flag::register(number, progress.has_input_ended.clone()).is_ok();
        let keeps_retrying = queue.is_suspended
            && !queue.is_journaled
            && respare_agent::signals::list_termination_signals().all(end_retries_at_signal);
        progress.has_input_ended.fetch_or(!keeps_retrying, SeqCst);
        let join_thread =
            |thread: JoinHandle<_>| thread.join().expect("the printer does not panic");
        if !queue.is_suspended {
            return (merger, join_thread(thread).map_err(Into::into));
        }
        let wait_for_thread = |deadline| {
            while !thread.is_finished() && Instant::now() < deadline {
                std::thread::sleep(RECORD_POLL_INTERVAL);
            }
        };
        let deadline = Instant::now() + DELIVERY_TIMEOUT;
        wait_for_thread(deadline);
        let (files, is_journaled) = (queue.get_journal().files.clone(), queue.is_journaled);
        let merged_bytes = merger.get_state().merged_bytes.max(merger.get_state().skipped_bytes);
        // Without `end-L`, the next launch takes this one for lost, and keeps the ranks' logs.
        let mut record_end = |is_delivered, end_offset| loop {
            let result = files.record_delivery(is_delivered).map_err(Into::into);
            match result.and_then(|()| queue.record_end(&merger, end_offset)) {
                Err(_) if Instant::now() < deadline + HAND_OVER_TIMEOUT => {
                    std::thread::sleep(RETRY_DELAY)
                }
                result => return result,
            }
        };
        let result = if thread.is_finished() {
            let delivery = join_thread(thread);
            // The journal still has the text that stdout has refused.
            let end_offset = match delivery.is_err() && is_journaled {
                true => progress.printed_bytes.load(SeqCst),
                false => merged_bytes,
            };
            record_end(delivery.is_ok(), end_offset).and(delivery.map_err(Into::into))
        } else {
            let result = record_end(false, merged_bytes);
            if keeps_retrying {
                print_diagnostic("waiting for stdout to take the text from before the take-over");
            }
            wait_for_thread(deadline + UNJOURNALED_RETRY_TIMEOUT);
            progress.has_input_ended.store(true, SeqCst);
            let delivery = join_thread(thread).and_then(|()| files.record_delivery(true));
            result.and(delivery.map_err(Into::into))
        };
        (merger, result)
    }
}

/// Returns whether all of stdout is printed; it is not if its reader has left. It takes each update
/// at once, so that what a paused reader has not taken goes to a spool.
pub fn print_stdout(
    settings: &PrinterSettings,
    inputs: Receiver<PrinterInput>,
    last_stdout: &mut LastStdout,
) -> anyhow::Result<bool> {
    let &PrinterSettings { worker_count, ref spool_directory, is_journaled, .. } = settings;
    let mut queue = InputQueue {
        inputs,
        last_stdout,
        is_journaled,
        journal: None,
        updates: Vec::new(),
        has_ended: false,
        is_suspended: false,
    };
    while queue.journal.is_none() && !queue.has_ended {
        queue.receive_inputs(RETRY_INTERVAL);
    }
    let Some((JournalWriter { files, .. }, timeout)) = &queue.journal else { return Ok(false) };
    let (files, timeout) = (files.clone(), *timeout);
    let (mut printer, replay_result);
    if let Some(predecessor) = files.get_predecessor() {
        let is_lost = queue.wait_for_end(&predecessor, timeout).context(RECOVERY_ERROR)?;
        if is_lost && !settings.is_repeatable {
            print_diagnostic(
                "WARNING: the previous `respare run` is lost; stdout continues from the last position that it \
                 has recorded, and the ranks' logs are kept",
            );
        }
        let Recovery { mut merger, has_lost_launch } = queue
            .retry_read(|| files.read_snapshot(worker_count, spool_directory))
            .context(RECOVERY_ERROR)?;
        if settings.is_repeatable {
            merger = StdoutMerger::new(worker_count, spool_directory);
        }
        printer = Printer::start(settings, files.clone(), merger);
        printer.gap_timeout = has_lost_launch.then_some(timeout);
        replay_result = queue.retry_read(|| files.replay_updates(|it| printer.add_update(it)));
    } else {
        printer = Printer::start(settings, files, StdoutMerger::new(worker_count, spool_directory));
        replay_result = Ok(());
    }
    let result = replay_result.context(RECOVERY_ERROR);
    let result = result.and_then(|()| Ok(printer.merge_updates(&mut queue)?));
    queue.is_suspended &= result.is_ok();
    let (merger, print_result) = printer.finish(&mut queue);
    match print_result.and(result) {
        // The reader has exited, as `head` does, or the next launch prints the rest.
        Err(error) if is_broken_pipe(&error) => {
            return Ok(false);
        }
        result => {
            result.context("cannot write to stdout; the output directory has the ranks' logs")?
        }
    }
    let is_suspended = queue.is_suspended;
    last_stdout.merger = (!merger.is_complete() && !is_suspended).then_some(merger);
    anyhow::ensure!(
        last_stdout.merger.is_none(),
        "stdout is incomplete; the output directory has the ranks' logs"
    );
    Ok(!is_suspended)
}
