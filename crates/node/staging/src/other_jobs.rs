//! Makes an exclusive creation wait until another job has published its change of the same name.
//!
//! The call then sees that name, and all that the other job has written before it, as in a plain run.
//!
//! ```text
//! epoch-request                        another job waits; worker 0 removes it and requests an epoch
//! generation-G/markers/KEY.creating    a process is about to create the working copy
//! ```

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use respare_output_client::protocol::PathCall;
use respare_publisher::claim::list_claiming_jobs;
use respare_publisher::directory::{
    HIDDEN_DIRECTORY, OutputDirectory, is_present, list_generations, remove_file_if_present,
};
use respare_publisher::error::{IoContext, OutputError, Result};
use respare_publisher::file_system::is_shareable;
use respare_publisher::has_job_ended;
use respare_publisher::liveness::has_live_agents;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::periodic::wait_for_period;
use respare_publisher::publishing_lock::PublishingLock;
use respare_types::{Epoch, JobId};

use crate::location::LocatedCall;
use crate::workspace::{Layer, Workspace};

const REQUEST_NAME: &str = "epoch-request";
const CREATION_SUFFIX: &str = "creating";
const REQUEST_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A job that has not removed a request after this time counts as killed.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(6500);
/// The other job may be unable to save an epoch, for example because it waits for this one.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(15);
/// After this time, the call that was to create a working copy has failed.
const CREATION_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ABSENT_NAME_COUNT: usize = 65_536;

#[derive(Default)]
pub struct OtherJobs {
    /// Those that a local process was told are absent. It may rely on that, as `cp` does.
    absent_names: HashSet<OutputName>,
    /// By job directory; `None` once the job has ended.
    job_ids: HashMap<PathBuf, Option<JobId>>,
    /// When this worker made its request, and the epoch that the job had published then.
    requests: HashMap<JobId, (Instant, Epoch)>,
    /// The names that have a marker of this worker.
    creations: Vec<(OutputName, Instant)>,
    has_warned: bool,
    /// The thread that polls for requests ends with it.
    _poll_sender: Option<mpsc::Sender<()>>,
}

pub fn is_exclusive_creation(call: &PathCall) -> bool {
    const EXCLUSIVE_FLAGS: u32 = (libc::O_CREAT | libc::O_EXCL) as u32;
    match call {
        PathCall::MakeDirectory { .. }
        | PathCall::MakeSymbolicLink { .. }
        | PathCall::Link { .. } => true,
        PathCall::Open { flags, .. } => flags & EXCLUSIVE_FLAGS == EXCLUSIVE_FLAGS,
        PathCall::Rename { flags, .. } => *flags == libc::RENAME_NOREPLACE,
        _ => false,
    }
}

/// Returns whether `job` has yet to publish the creation of `path`, or if that `exists` its removal.
fn has_unpublished_change(job: &OutputDirectory, path: &Path, exists: bool) -> Result<bool> {
    let name = OutputName::from_path(path.strip_prefix(&job.root).unwrap_or(path));
    let Some((name, (generation, _))) = name.zip(list_generations(&job.staging)?.into_iter().max())
    else {
        return Ok(false);
    };
    let workspace = Workspace::new(job.clone(), None, generation, 0, true);
    // The marker stays until the working copy exists.
    let is_created = is_present(&workspace.get_marker_path(&name, CREATION_SUFFIX))
        || workspace.find_staged(&name)?.is_some();
    Ok(if exists { !is_created && workspace.read_whiteout(&name)?.is_some() } else { is_created })
}

impl OtherJobs {
    /// On worker 0, it calls `request_epoch` whenever another job waits for this one.
    pub fn start(workspace: &Workspace, request_epoch: impl Fn() + Send + 'static) -> Result<Self> {
        if workspace.worker_index != 0 || workspace.directory.root == workspace.directory.state_root
        {
            return Ok(Self::default());
        }
        let ((sender, receiver), path) =
            (mpsc::channel(), workspace.directory.staging.join(REQUEST_NAME));
        let poll_requests = move || {
            while wait_for_period(&receiver, REQUEST_POLL_INTERVAL) {
                if is_present(&path) && remove_file_if_present(&path).is_ok() {
                    request_epoch();
                }
            }
        };
        let result = thread::Builder::new().name("other-jobs".into()).spawn(poll_requests);
        result.context("start a thread to watch", &workspace.directory.staging)?;
        Ok(Self { _poll_sender: Some(sender), ..Self::default() })
    }

    /// Lists the other jobs that were launched in an ancestor of `path`, or in this job's launch directory.
    fn list_jobs(&mut self, workspace: &Workspace, path: &Path) -> Vec<OutputDirectory> {
        let mut jobs = Vec::new();
        let launch_directory =
            Some(workspace.get_launch_directory()).filter(|it| !path.starts_with(it));
        for parent in
            path.ancestors().skip(1).chain(launch_directory).map(|it| it.join(HIDDEN_DIRECTORY))
        {
            // Most of these directories are absent, and another user's jobs are unreadable.
            for name in nfs::read_names(&parent).unwrap_or_default() {
                let path = parent.join(name);
                if !self.job_ids.contains_key(&path)
                    && let Some(job_id) =
                        list_claiming_jobs(&path).map(|mut ids| ids.pop()).transpose()
                {
                    self.job_ids.insert(path.clone(), job_id.ok());
                }
                if let Some(job_id) = self.job_ids.get_mut(&path) {
                    job_id.take_if(|id| {
                        *id == workspace.directory.job_id || has_job_ended(&path, *id)
                    });
                    jobs.extend(job_id.map(|id| OutputDirectory::new(&path, id)));
                }
            }
        }
        jobs
    }

    /// Asks `job` for an epoch. Returns whether that can still be expected.
    fn request_publication(
        &mut self,
        job: &OutputDirectory,
        path: &Path,
        call_duration: Duration,
    ) -> Result<bool> {
        if !is_shareable(&job.state_root)?
            && !has_live_agents(&job.state_root, job.job_id, Duration::ZERO)?
        {
            return Ok(false);
        }
        let (request_path, progress) =
            (job.staging.join(REQUEST_NAME), PublishingLock::peek_progress(job)?);
        if self.requests.get(&job.job_id).is_none_or(|&(_, epoch)| epoch < progress) {
            job.create_marker(path, &request_path)?;
            self.requests.insert(job.job_id, (Instant::now(), progress));
        }
        let duration = self.requests[&job.job_id].0.elapsed();
        if duration > ACKNOWLEDGEMENT_TIMEOUT && is_present(&request_path) {
            return Ok(false);
        }
        let has_expired = duration.max(call_duration) > PUBLICATION_TIMEOUT;
        if has_expired && !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                "job {} has not published its change of {} within {PUBLICATION_TIMEOUT:?}, so this job continues without seeing it",
                job.job_id,
                path.display()
            );
        }
        Ok(!has_expired)
    }

    /// Fails with [`OutputError::Locked`] while `call`, which has taken `call_duration`, must wait for another job.
    pub fn check_call(
        &mut self,
        workspace: &Workspace,
        call: &PathCall,
        LocatedCall { target, .. }: &LocatedCall,
        call_duration: Duration,
    ) -> Result<()> {
        let Some(name) = target.location.get_name() else { return Ok(()) };
        let exists = target.entry.is_some();
        if !is_exclusive_creation(call) {
            if self.absent_names.len() == MAX_ABSENT_NAME_COUNT {
                self.absent_names.clear();
            }
            self.absent_names.extend((!exists).then(|| name.clone()));
            return Ok(());
        } else if target.entry.as_ref().is_some_and(|entry| entry.layer != Layer::Published)
            || self.absent_names.contains(name)
        {
            return Ok(());
        }
        let path = workspace.directory.get_published_path(name);
        let jobs = self.list_jobs(workspace, &path);
        // A directory that this job has just created is empty for it.
        if jobs.is_empty() || !path.parent().is_some_and(is_present) {
            return Ok(());
        }
        // Of two simultaneous calls, at least one finds the other's marker.
        let marker = workspace.get_marker_path(name, CREATION_SUFFIX);
        let find_changing_jobs = || {
            jobs.iter().filter(|job| has_unpublished_change(job, &path, exists).unwrap_or(false))
        };
        let is_marked = !exists && find_changing_jobs().next().is_none();
        if is_marked {
            workspace.create_marker(&marker, CREATION_SUFFIX)?;
        }
        // A job that ends removes its staging directory during these calls, after its last publication.
        if find_changing_jobs()
            .any(|job| self.request_publication(job, &path, call_duration).unwrap_or(false))
            || workspace.find_entry(name)?.is_some() != exists
                && call_duration < PUBLICATION_TIMEOUT
        {
            if is_marked {
                remove_file_if_present(&marker)?;
            }
            return Err(OutputError::Locked);
        }
        self.creations.extend(is_marked.then(|| (name.clone(), Instant::now())));
        Ok(())
    }

    /// Removes the markers of the creations that are complete.
    pub fn remove_markers(&mut self, workspace: &Workspace) {
        self.creations.retain(|(name, start_time)| {
            start_time.elapsed() < CREATION_TIMEOUT && !is_present(&workspace.get_staged_path(name))
                || remove_file_if_present(&workspace.get_marker_path(name, CREATION_SUFFIX))
                    .is_err()
        });
    }
}
