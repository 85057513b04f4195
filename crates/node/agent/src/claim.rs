//! Keeps an agent that was cut off from its job from running it again in the same directory.
//!
//! Successive jobs may use one output directory, so its claim alone does not refuse a second run.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use respare_publisher::claim::list_claiming_jobs;
use respare_publisher::claim_output_directory;
use respare_publisher::liveness::{JobLock, revive_released_job};
use respare_types::JobId;

use crate::config::AgentConfig;
use crate::earlier_job::get_voters_path;

#[derive(Clone)]
pub(crate) struct Claimant {
    path: PathBuf,
    allow_continuation: bool,
    /// The jobs that had claimed `path` when this process started.
    earlier_jobs: Vec<JobId>,
    /// They keep other commands from taking the jobs of this process for killed.
    locks: Arc<Mutex<HashMap<JobId, JobLock>>>,
}

impl Claimant {
    pub fn new(config: &AgentConfig) -> io::Result<Self> {
        let path = config.output_directory.clone();
        let earlier_jobs = list_claiming_jobs(&path).map_err(io::Error::other)?;
        Ok(Self {
            path,
            allow_continuation: config.allow_continuation,
            earlier_jobs,
            locks: Arc::default(),
        })
    }

    /// Returns the directory's token.
    pub fn claim_directory(&self, job: JobId) -> Result<u64, String> {
        self.check_other_jobs(job)?;
        let lock = JobLock::acquire(&self.path, job).map_err(|error| error.to_string())?;
        self.locks.lock().expect("no claimant panics").insert(job, lock);
        // The voters that an earlier agent of this host knew may all have been replaced.
        if get_voters_path(&self.path, job).exists() {
            revive_released_job(&self.path, job).map_err(|error| error.to_string())?;
        }
        let token = claim_output_directory(&self.path, job, self.allow_continuation);
        // This process can pause for a whole job after the first check.
        self.check_other_jobs(job)?;
        token.map_err(|error| error.to_string())
    }

    fn check_other_jobs(&self, job: JobId) -> Result<(), String> {
        let jobs = list_claiming_jobs(&self.path).map_err(|error| error.to_string())?;
        let mut predecessors = jobs.into_iter().take_while(|&other| other != job);
        match predecessors.find(|other| !self.earlier_jobs.contains(other)) {
            Some(other) => Err(format!(
                "job {other} has claimed {} since this agent started, so the job has run or is \
                 running without this agent",
                self.path.display()
            )),
            None => Ok(()),
        }
    }
}
