//! The exit status and the stdout of a finished run.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, ErrorKind, Write};
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Context;
use respare_publisher::directory::{HIDDEN_DIRECTORY, STDOUT_DIRECTORY, list_directory};
use respare_publisher::error::IoTolerance;
use respare_publisher::last_stdout::EpochStage;
use respare_publisher::liveness::has_live_agents;
use respare_publisher::rank_label::RankLabel;
use respare_publisher::{BlockingWriter, StdoutMerger};
use respare_slurm::shared_file::create_temporary_file;

use super::attempt::JobRecord;
use crate::console::{convert_write_result, print_diagnostic};
use crate::link::AgentMessage;
use crate::message_spool::{get_spool_directory, read_spool};
use crate::run::stdout_journal::JournalFiles;

const FILE_NAME: &str = "result";
/// The time in which the live agents of an ended job deliver their last stdout.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);

pub struct StoredResult {
    pub exit_status: u8,
    stdout: BufReader<File>,
}

/// Writes the stdout that the launchers of `job` have journaled, and its agents have spooled. Returns
/// whether that is all.
fn merge_stdout(
    job: &JobRecord,
    label: Option<RankLabel>,
    writer: &mut impl Write,
) -> anyhow::Result<bool> {
    let directory = &job.output_directory;
    let mut merger = StdoutMerger::new(job.worker_count, &directory.join(HIDDEN_DIRECTORY));
    merger.label = label;
    JournalFiles::new(directory, job.job, 0).replay_updates(|it| merger.add_update(it, writer))?;
    let mut result = Ok(());
    read_spool(&get_spool_directory(directory, job.job), |message| {
        if let (AgentMessage::Stdout(update), Ok(())) = (message, &result)
            && matches!(update.stage, EpochStage::Saved(_))
        {
            result = merger.add_update(update, writer);
        }
    })?;
    Ok(result.map(|()| merger.is_complete())?)
}

impl StoredResult {
    pub fn open(record_directory: &Path) -> anyhow::Result<Option<Self>> {
        let path = record_directory.join(FILE_NAME);
        let open_file = || {
            // Unlike a lookup, the listing is not answered from NFS's cache.
            if !list_directory(record_directory)?.contains(&path) {
                return anyhow::Ok(None);
            }
            let (mut stdout, mut status_line) = (BufReader::new(File::open(&path)?), String::new());
            stdout.read_line(&mut status_line)?;
            Ok(Some(Self { exit_status: status_line.trim().parse()?, stdout }))
        };
        open_file().with_context(|| format!("cannot read {}", path.display()))
    }

    /// It does nothing if the record has a result.
    pub fn store(
        record_directory: &Path,
        job: &JobRecord,
        exit_status: u8,
        label: Option<RankLabel>,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + DELIVERY_TIMEOUT;
        while Self::open(record_directory)?.is_none() {
            let may_get_more = Instant::now() < deadline
                && has_live_agents(&job.output_directory, job.job, Duration::ZERO)?;
            let mut writer = BufWriter::new(create_temporary_file(record_directory)?);
            writeln!(writer, "{exit_status}")?;
            let is_complete = merge_stdout(job, label.clone(), &mut writer)?;
            if !is_complete && may_get_more {
                std::thread::sleep(super::POLL_INTERVAL);
                continue;
            }
            let file = writer.into_inner().map_err(io::IntoInnerError::into_error)?;
            file.as_file().sync_all()?;
            let link_result = std::fs::hard_link(file.path(), record_directory.join(FILE_NAME));
            if link_result.tolerate(ErrorKind::AlreadyExists)?.is_some() && !is_complete {
                print_diagnostic(&format!(
                    "WARNING: the stored stdout of this run lacks its end; the ranks' complete logs are in {}",
                    job.output_directory.join(STDOUT_DIRECTORY).display()
                ));
            }
        }
        Ok(())
    }

    pub fn print_stdout(mut self) -> anyhow::Result<ExitCode> {
        let mut stdout = BlockingWriter(io::stdout());
        let result = io::copy(&mut self.stdout, &mut stdout).and_then(|_| stdout.flush());
        let exit_code = convert_write_result(result).context("cannot print the stored stdout")?;
        Ok(if exit_code == ExitCode::SUCCESS { self.exit_status.into() } else { exit_code })
    }
}
