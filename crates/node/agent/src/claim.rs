//! Keeps an agent that was cut off from its job from running it again in the same directory.
//!
//! Successive jobs may use one output directory, so its claim alone does not refuse a second run.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use respare_publisher::claim::list_claiming_jobs;
use respare_publisher::directory::OutputDirectory;
use respare_publisher::liveness::{JobLock, revive_released_job};
use respare_publisher::{OutputError, claim_output_directory};
use respare_types::JobId;

use crate::config::AgentConfig;
use crate::earlier_job::get_voters_path;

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
    locks: Arc<Mutex<HashMap<JobId, JobLock>>>,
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
        })
    }

    /// Returns the directory's token. With `is_shared`, the other agents have claimed one directory.
    pub fn claim_directory(&self, job: JobId, is_shared: bool) -> Result<u64, String> {
        self.check_other_jobs(job)?;
        // Nobody would release the claim of another directory.
        if is_shared && !self.list_jobs()?.contains(&job) {
            return Err(format!(
                "this node does not see the output directory that all nodes of the job share in {}",
                self.path.display()
            ));
        }
        let lock = JobLock::acquire(&self.path, job, self.node_count)
            .map_err(|error| error.to_string())?;
        self.locks.lock().expect("no claimant panics").insert(job, lock);
        // The voters that an earlier agent of this host knew may all have been replaced.
        if get_voters_path(&self.path, job).exists() {
            revive_released_job(&self.path, job).map_err(|error| error.to_string())?;
        }
        let token = claim_output_directory(&self.path, job, self.allow_continuation);
        // This process can pause for a whole job after the first check.
        self.check_other_jobs(job)?;
        let token = token.and_then(|token| self.check_launch(job).map(|()| token));
        token.map_err(|error| error.to_string())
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

    fn list_jobs(&self) -> Result<Vec<JobId>, String> {
        list_claiming_jobs(&self.path).map_err(|error| error.to_string())
    }

    fn check_other_jobs(&self, job: JobId) -> Result<(), String> {
        let jobs = self.list_jobs()?;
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
