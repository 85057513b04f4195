//! Keeps an agent that was cut off from its job from running it again in the same directory.
//!
//! Successive jobs may use one output directory, so its claim alone does not refuse a second run.

mod exit_check;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use respare_protocol::JobState;
use respare_publisher::claim::list_claiming_jobs;
use respare_publisher::directory::OutputDirectory;
use respare_publisher::liveness::{JobLock, revive_released_job};
use respare_publisher::{OutputError, claim_output_directory};
use respare_types::event::{OutageCause, Role};
use respare_types::{Incarnation, JobId};

pub(crate) use self::exit_check::ExitCheck;
use self::exit_check::compute_lock_key;
use crate::config::AgentConfig;
use crate::earlier_job::get_voters_path;

/// The failure timeouts for which a node with a role repeats its claim. The job records an outage of the
/// whole site sooner.
const AWAITED_CLAIM_FACTOR: u32 = 5;

#[derive(Clone)]
pub(crate) struct Claimant {
    path: PathBuf,
    allow_continuation: bool,
    node_count: u32,
    launch_directory: Option<PathBuf>,
    unprotected_directories: Vec<PathBuf>,
    /// The jobs that had claimed `path` when this process started.
    earlier_jobs: Vec<JobId>,
    /// They keep other commands from taking the jobs of this process for killed.
    locks: Arc<Mutex<HashMap<JobId, Arc<JobLock>>>>,
    /// That of this agent's address.
    lock_key: Arc<AtomicU64>,
    /// Whether this node has a role, for which the job could use another node.
    is_awaited: Arc<AtomicBool>,
    failure_timeout: Duration,
    unrecoverable_timeout: Duration,
}

impl Claimant {
    pub fn new(config: &AgentConfig) -> io::Result<Self> {
        let path = config.output_directory.clone();
        let earlier_jobs = list_claiming_jobs(&path).map_err(io::Error::other)?;
        Ok(Self {
            path,
            allow_continuation: config.allow_continuation,
            node_count: config.job.layout.get_member_count() + config.job.layout.spare_count,
            launch_directory: config.launch_directory.clone(),
            unprotected_directories: config.unprotected_directories.clone(),
            earlier_jobs,
            locks: Arc::default(),
            lock_key: Arc::default(),
            is_awaited: Arc::default(),
            failure_timeout: config.job.failure_timeout,
            unrecoverable_timeout: config.job.unrecoverable_timeout,
        })
    }

    /// Returns the directory's token. With `is_shared`, the other agents have claimed one directory, and an
    /// outage is waited for: up to the unrecoverable timeout, but only briefly while the job waits for this
    /// node, and not once `is_cancelled`.
    pub fn claim_directory(
        &self,
        job: JobId,
        is_shared: bool,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<u64, String> {
        let (start, mut dispensable_at) = (Instant::now(), Instant::now());
        loop {
            let result = self.attempt_claim(job, is_shared);
            if !self.is_awaited.load(Relaxed) {
                dispensable_at = Instant::now();
            }
            if !(is_shared && result.as_ref().is_err_and(OutputError::is_outage))
                || start.elapsed() >= self.unrecoverable_timeout
                || dispensable_at.elapsed() >= AWAITED_CLAIM_FACTOR * self.failure_timeout
                || is_cancelled()
            {
                return result.map_err(|error| error.to_string());
            }
            std::thread::sleep(self.failure_timeout / 2);
        }
    }

    /// Call it with each new state of the job. `own` is this node's incarnation.
    pub fn observe_state(&self, state: &JobState, own: Incarnation) {
        let has_role = state.members.get(&own).is_some_and(|member| member.role != Role::Spare);
        let is_outage = state.get_outage_cause() == Some(OutageCause::FileSystemErrors);
        self.is_awaited.store(has_role && !is_outage, Relaxed);
    }

    fn attempt_claim(&self, job: JobId, is_shared: bool) -> Result<u64, OutputError> {
        self.check_other_jobs(job)?;
        // Nobody would release the claim of another directory.
        if is_shared && !list_claiming_jobs(&self.path)?.contains(&job) {
            return Err(OutputError::Other(format!(
                "this node does not see the output directory that all nodes of the job share in {}",
                self.path.display()
            )));
        }
        let key = self.lock_key.load(Relaxed);
        let lock = JobLock::acquire_with_key(&self.path, job, self.node_count, key)?;
        self.locks.lock().expect("no claimant panics").insert(job, Arc::new(lock));
        // The voters that an earlier agent of this host knew may all have been replaced.
        if get_voters_path(&self.path, job).exists() {
            revive_released_job(&self.path, job)?;
        }
        let token = claim_output_directory(&self.path, job, self.allow_continuation);
        // This process can pause for a whole job after the first check.
        self.check_other_jobs(job)?;
        token.and_then(|token| self.check_launch(job).map(|()| token))
    }

    /// Makes later claims show that the agent at `address` is alive, and returns the test of other agents.
    pub fn create_exit_check(&self, address: SocketAddr) -> ExitCheck {
        self.lock_key.store(compute_lock_key(address), Relaxed);
        let locks = Arc::clone(&self.locks);
        ExitCheck::new(move |key| {
            let locks = Vec::from_iter(locks.lock().expect("no claimant panics").values().cloned());
            // An error proves no exit.
            locks.iter().any(|lock| lock.is_key_locked(key).unwrap_or(true))
        })
    }

    /// Stops showing that this agent is alive.
    pub fn release_locks(&self) {
        self.locks.lock().expect("no claimant panics").clear();
    }

    fn check_launch(&self, job: JobId) -> Result<(), OutputError> {
        let directory = OutputDirectory::new(&self.path, job);
        directory.record_launch(&self.unprotected_directories)?;
        directory.check_original()?;
        self.launch_directory.iter().try_for_each(|path| directory.check_launch_directory(path))
    }

    fn check_other_jobs(&self, job: JobId) -> Result<(), OutputError> {
        let jobs = list_claiming_jobs(&self.path)?;
        let mut predecessors = jobs.into_iter().take_while(|&other| other != job);
        match predecessors.find(|other| !self.earlier_jobs.contains(other)) {
            Some(other) => Err(OutputError::Other(format!(
                "job {other} has claimed {} since this agent started, so the job has run or is \
                 running without this agent",
                self.path.display()
            ))),
            None => Ok(()),
        }
    }
}
