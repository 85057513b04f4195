//! Finds out whether a job that this host has left still runs, if its hosts share no file system.
//!
//! A free lock on this host's disk says nothing about the others. So every agent records the job's
//! voters, and its successor asks them.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use respare_net::Secret;
use respare_protocol::state::Phase;
use respare_publisher::claim::{has_job_ended, list_claiming_jobs};
use respare_publisher::directory::{OutputDirectory, create_private_directory};
use respare_types::JobId;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::addresses::{read_address_file, write_address_file};
use crate::admin::{AdminRequest, send_request};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) fn get_voters_path(output_directory: &Path, job: JobId) -> PathBuf {
    OutputDirectory::new(output_directory, job).get_hidden_path(format!("voters-{job}"))
}

/// Keeps a file current with the addresses of the voters.
pub(crate) struct VoterRecorder(watch::Sender<Vec<SocketAddr>>);

impl VoterRecorder {
    pub fn spawn(path: PathBuf) -> Self {
        let (sender, mut receiver) = watch::channel(Vec::new());
        tokio::spawn(async move {
            while receiver.changed().await.is_ok() {
                let (path, voters) = (path.clone(), receiver.borrow_and_update().clone());
                let write_file = move || {
                    // A late spare learns of the voters before it claims the directory.
                    create_private_directory(path.parent().expect("the path has a parent"))
                        .map_err(io::Error::other)?;
                    write_address_file(&path, &voters)
                };
                if let Ok(Err(error)) = spawn_blocking(write_file).await {
                    tracing::warn!("cannot record the job's voters: {error}");
                }
            }
        });
        Self(sender)
    }

    pub fn record_voters(&self, voters: &[SocketAddr]) {
        self.0.send_if_modified(|recorded| std::mem::replace(recorded, voters.into()) != voters);
    }
}

/// Returns whether the last job of `output_directory` runs on other hosts. Fails if most of its voters
/// stay silent for `answer_timeout`, since they may only be cut off.
pub fn is_earlier_job_running(
    output_directory: &Path,
    secret: &Secret,
    answer_timeout: Duration,
) -> io::Result<bool> {
    let job = list_claiming_jobs(output_directory).map_err(io::Error::other)?.pop();
    let Some(job) = job.filter(|&job| !has_job_ended(output_directory, job)) else {
        return Ok(false);
    };
    let path = get_voters_path(output_directory, job);
    let voters = match read_address_file(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        result => result?,
    };
    let deadline = Instant::now() + answer_timeout;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        loop {
            if let Some(is_running) = ask_voters(job, &voters, secret).await {
                return Ok(is_running);
            }
            if Instant::now() >= deadline {
                return Err(io::Error::other(format!(
                    "job {job} has not ended on this host, and may still run on others: most of its voters \
                     {voters:?} did not answer within --unrecoverable-timeout; if it has ended, remove {}",
                    path.display()
                )));
            }
            sleep(RETRY_INTERVAL).await;
        }
    })
}

/// Returns whether `job` runs, unless too few of `voters` answer.
async fn ask_voters(job: JobId, voters: &[SocketAddr], secret: &Secret) -> Option<bool> {
    let mut requests = JoinSet::from_iter(voters.iter().map(|&address| {
        let secret = secret.clone();
        timeout(REQUEST_TIMEOUT, async move {
            send_request(&secret, address, AdminRequest::Status).await
        })
    }));
    let mut absent_count = 0;
    while let Some(result) = requests.join_next().await {
        match result.expect("a request does not panic") {
            Ok(Ok(response)) => match response.state {
                Some(state) if state.job == job => {
                    return Some(!matches!(state.phase, Phase::Ended(_)));
                }
                _ => absent_count += 1,
            },
            Ok(Err(error)) if error.is_peer_gone() => absent_count += 1,
            _ => {}
        }
    }
    (2 * absent_count > voters.len()).then_some(false)
}
