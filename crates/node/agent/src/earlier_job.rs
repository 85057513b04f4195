//! Finds out whether a job that this host has left still runs, if its hosts share no file system.
//!
//! A free lock on this host's disk says nothing about the others. So every agent records the job's
//! members, and its successor asks them.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use respare_net::Secret;
use respare_protocol::JobState;
use respare_protocol::state::Phase;
use respare_publisher::claim::{has_job_ended, list_claiming_jobs};
use respare_publisher::directory::{OutputDirectory, create_private_directory};
use respare_types::JobId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::addresses::replace_file;
use crate::admin::{AdminRequest, send_request};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) fn get_voters_path(output_directory: &Path, job: JobId) -> PathBuf {
    OutputDirectory::new(output_directory, job).get_hidden_path(format!("voters-{job}"))
}

/// Earlier builds read `voters` and `worker_count` too.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct MemberRecord {
    voters: Vec<SocketAddr>,
    /// These include the voters.
    members: BTreeSet<SocketAddr>,
    worker_count: usize,
}

/// Keeps a file current with the job's [`MemberRecord`].
pub(crate) struct VoterRecorder(watch::Sender<MemberRecord>);

impl VoterRecorder {
    pub fn spawn(path: PathBuf) -> Self {
        let (sender, mut receiver) = watch::channel(MemberRecord::default());
        tokio::spawn(async move {
            while receiver.changed().await.is_ok() {
                let (path, record) = (path.clone(), receiver.borrow_and_update().clone());
                let write_file = move || {
                    // A late spare learns of the voters before it claims the directory.
                    create_private_directory(path.parent().expect("the path has a parent"))
                        .map_err(io::Error::other)?;
                    replace_file(&path, &postcard::to_stdvec(&record).map_err(io::Error::other)?)
                };
                if let Ok(Err(error)) = spawn_blocking(write_file).await {
                    tracing::warn!("cannot record the job's voters: {error}");
                }
            }
        });
        Self(sender)
    }

    pub fn record_voters(&self, state: &JobState) {
        let record = MemberRecord {
            voters: state.get_voter_peers().map(|voter| voter.address).collect(),
            members: state.members.values().map(|member| member.peer.address).collect(),
            worker_count: state.config.layout.get_worker_count() as usize,
        };
        self.0.send_if_modified(|recorded| std::mem::replace(recorded, record) != *recorded);
    }
}

/// Returns whether the last job of `output_directory` runs on other hosts. Fails if one of its members
/// stays silent for `answer_timeout`, since that may only be cut off, and have admitted new nodes.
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
    let record: MemberRecord = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        result => postcard::from_bytes(&result?)
            .map_err(|error| io::Error::other(format!("{} is damaged: {error}", path.display())))?,
    };
    let deadline = Instant::now() + answer_timeout;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        loop {
            if let Some(is_running) = ask_members(job, &record, secret).await {
                return Ok(is_running);
            }
            if Instant::now() >= deadline {
                return Err(io::Error::other(format!(
                    "job {job} has not ended on this host, and may still run on others: some of its members \
                     {:?} did not answer within --unrecoverable-timeout; if it has ended, remove {}",
                    record.members,
                    path.display()
                )));
            }
            sleep(RETRY_INTERVAL).await;
        }
    })
}

/// Returns whether `job` runs, or `None` if a member is silent.
async fn ask_members(job: JobId, record: &MemberRecord, secret: &Secret) -> Option<bool> {
    let mut requests = JoinSet::from_iter(record.members.iter().map(|&address| {
        let secret = secret.clone();
        timeout(REQUEST_TIMEOUT, async move {
            (address, send_request(&secret, address, AdminRequest::Status).await)
        })
    }));
    let mut silent_members = record.members.clone();
    while let Some(result) = requests.join_next().await {
        match result.expect("a request does not panic") {
            Ok((address, Ok(response))) => match response.state {
                Some(state) if state.job == job => {
                    return Some(!matches!(state.phase, Phase::Ended(_)));
                }
                _ => _ = silent_members.remove(&address),
            },
            Ok((address, Err(error))) if error.is_peer_gone() => {
                _ = silent_members.remove(&address)
            }
            _ => {}
        }
    }
    silent_members.is_empty().then_some(false)
}
