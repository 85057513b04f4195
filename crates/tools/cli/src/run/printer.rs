//! Prints the merged stdout on its own threads, since a reader that pauses must not stop the job.

use std::io::{self, BufWriter};
use std::sync::mpsc;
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
    /// Returns once `updates` is closed. It takes each update at once, so that what a paused reader has
    /// not taken goes to a spool.
    pub fn print_updates(merger: StdoutMerger, updates: mpsc::Receiver<StdoutUpdate>) -> Self {
        let (reader, writer) = create_spooled_pipe();
        let mut printer = Self {
            merger,
            sealed_updates: SealedUpdates::default(),
            writer: Ok(BufWriter::with_capacity(STDOUT_BUFFER_BYTES, writer)),
            copy_thread: thread::spawn(|| reader.copy_to(&mut BlockingWriter(io::stdout()))),
        };
        for update in updates {
            if let Some(update) = printer.sealed_updates.filter_update(update) {
                printer.print_update(update);
            }
        }
        printer
    }

    fn print_update(&mut self, update: StdoutUpdate) {
        if let Ok(writer) = &mut self.writer
            && let Err(error) = self.merger.add_update(update, writer)
        {
            self.writer = Err(error);
        }
    }

    /// Returns whether the end of every worker's stdout has arrived.
    pub fn is_complete(&self) -> bool {
        self.merger.is_complete()
    }

    /// Prints what the workers have not sent of `saved_epoch`. Call it once the job is marked as finished.
    pub fn print_saved_stdout(&mut self, directory: &OutputDirectory, saved_epoch: Epoch) {
        let result = take_unprinted_stdout(directory, |update| {
            if let Some(update) = self.sealed_updates.filter_update(update) {
                self.print_update(update);
            }
        });
        result.unwrap_or_else(|error| tracing::warn!("{error}"));
        for update in self.sealed_updates.take_saved_updates(saved_epoch) {
            self.print_update(update);
        }
    }

    /// Waits for the reader. Fails unless that has all of stdout, or has left.
    pub fn finish_printing(self) -> anyhow::Result<()> {
        let result = self.writer.map(drop);
        match self.copy_thread.join().expect("the printer does not panic").and(result) {
            // The reader has seen enough, as `head` has.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
            result => {
                result.context("cannot write to stdout; the output directory has the ranks' logs")?
            }
        }
        anyhow::ensure!(
            self.merger.is_complete(),
            "stdout is incomplete; the output directory has the ranks' logs"
        );
        Ok(())
    }
}
