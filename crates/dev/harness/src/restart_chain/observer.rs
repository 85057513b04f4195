//! Reads the published files while the job runs.
//!
//! It cannot read them atomically, so it reads each effect before its cause.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, ensure};

use super::ChainDirectory;
use crate::history::get_unix_seconds;

#[derive(Debug, Default)]
pub struct Observations {
    /// Each step that the pointer has named, with the Unix seconds just after it was read.
    pub pointers: Vec<(u64, f64)>,
    /// The last step whose ready marker was seen.
    pub ready_step: u64,
}

impl Observations {
    pub(super) fn observe_directory(&mut self, directory: &ChainDirectory) -> Result<()> {
        let previous_step = self.pointers.last().map_or(0, |(step, _)| *step);
        let step = directory.read_pointer()?;
        ensure!(step >= previous_step, "the pointer went from step {previous_step} to {step}");
        if step > previous_step {
            self.pointers.push((step, get_unix_seconds()));
        }
        let is_intact = || directory.has_entry(&format!("restart-{step}/rank-0"));
        if step > previous_step || (step > 0 && !is_intact()) {
            let result = directory.check_restart(step);
            // A later pointer allows the removal.
            if directory.read_pointer()? == step {
                result?;
            }
        }
        while directory.has_entry(&format!("ready-{}", self.ready_step + 1)) {
            self.ready_step += 1;
            let (ready_step, step) = (self.ready_step, directory.read_pointer()?);
            ensure!(
                step >= ready_step,
                "ready-{ready_step} exists while the pointer names step {step}"
            );
            let old_restart = format!("restart-{}", ready_step - 1);
            ensure!(
                !directory.has_entry(&old_restart),
                "ready-{ready_step} precedes the removal of {old_restart}"
            );
            let data_name = format!("data-{}", self.ready_step);
            ensure!(directory.has_entry(&data_name), "a ready marker precedes {data_name}");
            directory.check_content(&data_name, self.ready_step, 0)?;
        }
        ensure!(
            self.ready_step + 1 >= step,
            "the pointer names step {step} before ready-{}",
            step - 1
        );
        for rank in 0..directory.rank_count {
            // Line S follows `ready-{S - 1}`, and precedes the pointer of step S.
            let line_count = directory.read_log(rank)?.len() as u64;
            ensure!(
                line_count >= step,
                "log-{rank} has {line_count} lines while the pointer names step {step}"
            );
            let marker = format!("ready-{}", line_count.saturating_sub(1));
            ensure!(
                line_count <= 1 || directory.has_entry(&marker),
                "line {line_count} of log-{rank} precedes {marker}"
            );
        }
        let [next_marker, later_marker] =
            [1, 2].map(|distance| format!("ready-{}", self.ready_step + distance));
        ensure!(
            !directory.has_entry(&later_marker) || directory.has_entry(&next_marker),
            "{later_marker} precedes {next_marker}"
        );
        Ok(())
    }
}

/// A thread that observes a directory until it finds a violation.
pub struct Observer {
    stop_sender: Sender<()>,
    thread: JoinHandle<Result<Observations>>,
}

impl Observer {
    pub fn start(directory: ChainDirectory, interval: Duration) -> Self {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = thread::spawn(move || {
            let mut observations = Observations::default();
            while stop_receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                let result = observations.observe_directory(&directory);
                result.map_err(|error| error.context(format!("at {:.3}", get_unix_seconds())))?;
            }
            observations.observe_directory(&directory)?;
            Ok(observations)
        });
        Self { stop_sender, thread }
    }

    pub fn finish(self) -> Result<Observations> {
        drop(self.stop_sender);
        self.thread.join().expect("the observer does not panic")
    }
}
