//! One start of a run with `--run-id`.
//!
//! | File | Content |
//! |---|---|
//! | `attempt-N` | A [`Claim`]. Its launcher updates the file's time until the next file exists. |
//! | `attempt-N.job` | The [`JobRecord`], or `null` if the launcher has exited without a job |
//! | `attempt-N.stopped` | Exists if the program has been signalled or asked to stop |

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};

use respare_publisher::directory::generate_unique_name;
use respare_publisher::liveness::has_live_agents;
use respare_publisher::{has_job_ended, read_complete_outcome};
use respare_slurm::shared_file::{find_value, propose_value};
use respare_types::JobId;
use respare_types::event::Event;
use serde::{Deserialize, Serialize};

use crate::job_directory::may_have_live_job;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(15);
/// A shell reports the signal N as this status plus N.
const SIGNAL_STATUS_BASE: u8 = 128;

#[derive(Serialize, Deserialize)]
struct Claim {
    launcher: String,
    output_directory: PathBuf,
}

#[derive(Serialize, Deserialize)]
pub struct JobRecord {
    pub job: JobId,
    pub output_directory: PathBuf,
    pub worker_count: u32,
}

pub enum AttemptState {
    /// There is no attempt, or its program has not come to its own end.
    Unfinished,
    /// It has no record while it starts.
    Running(Option<JobRecord>),
    Finished(JobRecord, u8),
}

pub struct Attempt {
    record_directory: PathBuf,
    /// From 1; 0 stands for the time before the first attempt.
    number: u32,
    /// Present if this process has claimed the attempt. Dropping it ends the heartbeat.
    heartbeat: Option<mpsc::Sender<()>>,
}

/// Returns the file with the path of the `attempt-N.stopped` of `job`. Agents that join have no `--run-id`.
fn get_pointer_path(output_directory: &Path, job: JobId) -> PathBuf {
    output_directory.join(format!(".respare/run-id-{job}"))
}

/// A program can answer a signal or a stop request by exiting with 0 before the end of its work. Call this
/// for each event of `job`.
pub fn record_stop_request(output_directory: &Path, job: JobId, event: &Event) {
    if matches!(event, Event::SignalForwarded { .. } | Event::StopRequested) {
        let pointer_path = get_pointer_path(output_directory, job);
        crate::take_over::write_until_success(move || match find_value(&pointer_path)? {
            Some(path) => propose_value(path.as_ref(), "").map(drop),
            None => Ok(()),
        });
    }
}

impl Attempt {
    fn new(record_directory: &Path, number: u32) -> Self {
        Self { record_directory: record_directory.into(), number, heartbeat: None }
    }

    fn get_path(&self, suffix: &str) -> PathBuf {
        self.record_directory.join(format!("attempt-{}{suffix}", self.number))
    }

    pub(super) fn find_last(record_directory: &Path) -> anyhow::Result<Self> {
        let mut number = 0;
        while find_value(&Self::new(record_directory, number + 1).get_path(""))?.is_some() {
            number += 1;
        }
        Ok(Self::new(record_directory, number))
    }

    /// Returns `None` if another command has come first.
    pub(super) fn claim_next(&self, output_directory: &Path) -> anyhow::Result<Option<Self>> {
        let mut next = Self::new(&self.record_directory, self.number + 1);
        let launcher = generate_unique_name("launcher");
        let claim =
            serde_json::to_string(&Claim { launcher, output_directory: output_directory.into() })?;
        let (path, job_path) = (next.get_path(""), next.get_path(".job"));
        if propose_value(&path, &claim)? != claim {
            return Ok(None);
        }
        let (sender, end) = mpsc::channel();
        next.heartbeat = Some(sender);
        std::thread::spawn(move || {
            while end.recv_timeout(HEARTBEAT_INTERVAL) == Err(RecvTimeoutError::Timeout)
                && !job_path.exists()
            {
                let _ = File::open(&path).and_then(|file| file.set_modified(SystemTime::now()));
            }
        });
        Ok(Some(next))
    }

    /// Fails if another command has taken this attempt for dead, and may have started the run again.
    pub fn record_job(
        &self,
        job: JobId,
        output_directory: &Path,
        worker_count: u32,
    ) -> anyhow::Result<()> {
        let output_directory = std::path::absolute(output_directory)?;
        propose_value(
            &get_pointer_path(&output_directory, job),
            &self.get_path(".stopped").to_string_lossy(),
        )?;
        let record = serde_json::to_string(&JobRecord { job, output_directory, worker_count })?;
        anyhow::ensure!(
            propose_value(&self.get_path(".job"), &record)? == record,
            "another command with this --run-id has replaced this one, which was silent during its start"
        );
        Ok(())
    }

    pub(super) fn read_state(&self) -> anyhow::Result<AttemptState> {
        let Some(claim) = find_value(&self.get_path(""))? else {
            return Ok(AttemptState::Unfinished);
        };
        let Claim { output_directory, .. } = serde_json::from_str(&claim)?;
        let record_text = match find_value(&self.get_path(".job"))? {
            Some(text) => text,
            None if self.wait_for_heartbeat()? => return Ok(AttemptState::Running(None)),
            None => propose_value(&self.get_path(".job"), "null")?,
        };
        let Some(record) = serde_json::from_str::<Option<JobRecord>>(&record_text)? else {
            // Agents on other hosts can start the job without their launcher.
            return Ok(match may_have_live_job(&output_directory) {
                true => AttemptState::Running(None),
                false => AttemptState::Unfinished,
            });
        };
        let (directory, job) = (&record.output_directory, record.job);
        // The job can end between these two checks, but not begin.
        if !has_job_ended(directory, job) && has_live_agents(directory, job, Duration::ZERO)? {
            return Ok(AttemptState::Running(Some(record)));
        }
        let exit_status = read_complete_outcome(directory, job).map(|it| it.get_exit_status());
        let is_stopped = find_value(&self.get_path(".stopped"))?.is_some();
        Ok(match exit_status.filter(|&status| status <= SIGNAL_STATUS_BASE && !is_stopped) {
            Some(exit_status) => AttemptState::Finished(record, exit_status),
            None => AttemptState::Unfinished,
        })
    }

    /// Returns whether the launcher has shown within [`HEARTBEAT_TIMEOUT`] that it is alive.
    fn wait_for_heartbeat(&self) -> anyhow::Result<bool> {
        // Opening the file makes NFS drop its cached time.
        let read_time = || File::open(self.get_path(""))?.metadata()?.modified();
        let (first_time, deadline) = (read_time()?, Instant::now() + HEARTBEAT_TIMEOUT);
        while Instant::now() < deadline {
            std::thread::sleep(super::POLL_INTERVAL);
            if read_time()? != first_time || find_value(&self.get_path(".job"))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        // Without this record, the next command waits for the heartbeat.
        if self.heartbeat.is_some() {
            let _ = propose_value(&self.get_path(".job"), "null");
        }
    }
}
