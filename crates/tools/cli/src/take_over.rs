//! What the launchers and the agents of successive launches of one job share.
//!
//! The launches that have had the job are numbered from 0. Each one records the address of its launcher
//! under its number, which tells the previous launcher that it must leave the job alone.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::Context;
use respare_agent::Reporter;
use respare_publisher::StdoutUpdate;
use respare_publisher::error::IoTolerance;
use respare_slurm::shared_file::read_value;
use respare_types::JobId;
use respare_types::event::{EventRecord, Outcome};

use crate::link::AgentMessage;
use crate::message_spool::{SpoolWriter, get_spool_directory};
use crate::stdout_writer::{RETRY_DELAY, is_temporary_error};

fn get_address_path(output_directory: &Path, job: JobId, launch_index: usize) -> PathBuf {
    output_directory.join(format!(".respare/launcher-{job}-{launch_index}"))
}

/// Tells the agents that join `job` where its launcher listens.
pub fn write_launcher_address(
    output_directory: &Path,
    job: JobId,
    launch_index: usize,
    address: SocketAddr,
) -> anyhow::Result<()> {
    let path = get_address_path(output_directory, job, launch_index);
    crate::secret::write_private_file(&path, address.to_string().as_bytes())
}

pub fn has_launcher(
    output_directory: &Path,
    job: JobId,
    launch_index: usize,
) -> anyhow::Result<bool> {
    Ok(respare_slurm::shared_file::find_value(&get_address_path(
        output_directory,
        job,
        launch_index,
    ))?
    .is_some())
}

/// Calls `write_record`, and after a full disk or an outage repeats it on another thread. The job has the
/// switch already, and only other commands need its records.
pub fn write_until_success(write_record: impl Fn() -> anyhow::Result<()> + Send + 'static) {
    let is_finished = move || match write_record() {
        Err(error) if error.downcast_ref().is_some_and(is_temporary_error) => false,
        result => {
            result.unwrap_or_else(|error| tracing::warn!("{error:#}"));
            true
        }
    };
    if !is_finished() {
        std::thread::spawn(move || {
            while !is_finished() {
                std::thread::sleep(RETRY_DELAY);
            }
        });
    }
}

/// Returns the number of the last launch of `job` that has a launcher.
pub fn read_launch_index(output_directory: &Path, job: JobId) -> std::io::Result<Option<usize>> {
    let entries = std::fs::read_dir(output_directory.join(".respare"));
    let (prefix, mut last_index) = (format!("launcher-{job}-"), None);
    for entry in entries.tolerate(ErrorKind::NotFound)?.into_iter().flatten() {
        let name = entry?.file_name();
        let index = name.to_str().and_then(|name| name.strip_prefix(&prefix)?.parse().ok());
        last_index = last_index.max(index);
    }
    Ok(last_index)
}

/// Returns `None` if `job` has no launcher.
pub fn read_launcher_address(
    output_directory: &Path,
    job: JobId,
) -> anyhow::Result<Option<SocketAddr>> {
    let read_address = || {
        let Some(index) = read_launch_index(output_directory, job)? else { return Ok(None) };
        anyhow::Ok(Some(read_value(&get_address_path(output_directory, job, index))?.parse()?))
    };
    read_address().with_context(|| {
        format!("cannot read the launcher's address in {}", output_directory.display())
    })
}

/// The reporter of an agent whose launch takes a job over. Such a node can replace a failed worker before
/// that, so its stdout also goes to the spool, which the current launcher reads.
pub struct IncomingReporter {
    inner: Arc<dyn Reporter>,
    spool: Mutex<Option<SpoolWriter>>,
}

impl IncomingReporter {
    pub fn new(inner: Arc<dyn Reporter>, output_directory: &Path, job: JobId) -> Self {
        let spool = SpoolWriter::new(&get_spool_directory(output_directory, job));
        Self { inner, spool: Mutex::new(Some(spool)) }
    }
}

impl Reporter for IncomingReporter {
    fn report_event(&self, record: EventRecord) {
        self.inner.report_event(record);
    }

    fn report_stdout(&self, update: StdoutUpdate) {
        if let Some(spool) = &mut *self.spool.lock().expect("no writer panics") {
            let result = spool.append_record(Some(&AgentMessage::Stdout(update.clone())));
            result.unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
        self.inner.report_stdout(update);
    }

    fn report_claim(&self, job: JobId) {
        self.inner.report_claim(job);
    }

    fn report_take_over(&self, job: JobId, launch_index: usize) {
        self.spool.lock().expect("no writer panics").take();
        self.inner.report_take_over(job, launch_index);
    }

    fn report_final_outcome(&self, outcome: &Outcome) {
        self.inner.report_final_outcome(outcome);
    }
}
