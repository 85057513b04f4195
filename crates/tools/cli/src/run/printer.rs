//! Prints the merged stdout on its own threads, since a reader that pauses must not stop the job.

use std::io::{self, BufWriter};
use std::path::Path;
use std::thread::{self, JoinHandle};

use anyhow::Context;
use respare_publisher::directory::OutputDirectory;
use respare_publisher::last_stdout::SealedUpdates;
use respare_publisher::stdout_publisher::take_unprinted_stdout;
use respare_publisher::{
    BlockingWriter, SpoolWriter, StdoutMerger, StdoutUpdate, create_spooled_pipe,
};
use respare_types::Epoch;

const STDOUT_BUFFER_BYTES: usize = 256 << 10;

pub struct Printer {
    merger: StdoutMerger,
    sealed_updates: SealedUpdates,
    /// Holds the first error instead.
    writer: io::Result<BufWriter<SpoolWriter>>,
    copy_thread: JoinHandle<io::Result<()>>,
}

impl Printer {
    /// It takes each update at once, so that what a paused reader has not taken goes to a spool.
    pub fn new(merger: StdoutMerger) -> Self {
        let (reader, writer) = create_spooled_pipe();
        Self {
            merger,
            sealed_updates: SealedUpdates::default(),
            writer: Ok(BufWriter::with_capacity(STDOUT_BUFFER_BYTES, writer)),
            copy_thread: thread::spawn(|| reader.copy_to(&mut BlockingWriter(io::stdout()))),
        }
    }

    pub fn add_update(&mut self, update: StdoutUpdate) {
        if let Some(update) = self.sealed_updates.filter_update(update) {
            self.print_update(update);
        }
    }

    /// Writes what the next launch needs to continue to `path`. No update may follow.
    pub fn save_state(&mut self, path: &Path) -> anyhow::Result<()> {
        crate::secret::write_private_file(path, &self.merger.take_state()?)
    }

    fn print_update(&mut self, update: StdoutUpdate) {
        match &mut self.writer {
            Ok(writer) => {
                if let Err(error) = self.merger.add_update(update, writer) {
                    self.writer = Err(error);
                }
            }
            // The next launch continues the merger.
            Err(_) => _ = self.merger.add_update(update, &mut io::sink()),
        }
    }

    /// Returns whether the end of every worker's stdout has arrived.
    pub fn is_complete(&self) -> bool {
        self.merger.is_complete()
    }

    /// Prints what the workers have not sent of `saved_epoch`. Call it once the job is marked as finished.
    pub fn print_saved_stdout(&mut self, directory: &OutputDirectory, saved_epoch: Epoch) {
        let result = take_unprinted_stdout(directory, |update| self.add_update(update));
        result.unwrap_or_else(|error| tracing::warn!("{error}"));
        for update in self.sealed_updates.take_saved_updates(saved_epoch) {
            self.print_update(update);
        }
    }

    /// Returns whether the reader has stayed until the end.
    pub fn wait_for_reader(self) -> anyhow::Result<bool> {
        let result = self.writer.map(drop);
        match self.copy_thread.join().expect("the printer does not panic").and(result) {
            // The reader has seen enough, as `head` has.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
            result => result
                .map(|()| true)
                .context("cannot write to stdout; the output directory has the ranks' logs"),
        }
    }

    /// Waits for the reader. Fails unless that has all of stdout, or has left.
    pub fn finish_printing(self) -> anyhow::Result<()> {
        let is_complete = self.is_complete();
        anyhow::ensure!(
            !self.wait_for_reader()? || is_complete,
            "stdout is incomplete; the output directory has the ranks' logs"
        );
        Ok(())
    }
}
