//! Makes an exclusive creation exclusive among the jobs that run in one launch directory.
//!
//! A job first announces a creation with the marker `KEY.creating`, and then looks for that marker or a
//! working copy in the other jobs' staging directories. Of two jobs, at least one notices the other.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use respare_output_client::protocol::PathCall;
use respare_publisher::claim::list_claiming_jobs;
use respare_publisher::directory::{
    OutputDirectory, find_metadata, is_present, list_generations, list_job_directories,
    remove_file_if_present,
};
use respare_publisher::error::{OutputError, Result, refuse};
use respare_publisher::liveness::is_job_running;
use respare_publisher::name::OutputName;

use crate::location::LocatedCall;
use crate::workspace::{Access, Workspace};

const CREATING_SUFFIX: &str = "creating";
/// Of the marker of a directory among `foreign_directories`.
const FOREIGN_SUFFIX: &str = "foreign";
/// After this time, an announced creation without a working copy has failed.
const CREATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct OtherJobs {
    /// The directories that are staged only because another job has created them.
    foreign_directories: BTreeSet<OutputName>,
    /// The markers that this worker has made since the last round.
    markers: BTreeSet<PathBuf>,
}

fn is_exclusive_creation(call: &PathCall) -> bool {
    match call {
        PathCall::Open { flags, .. } => !*flags as i32 & (libc::O_CREAT | libc::O_EXCL) == 0,
        PathCall::Rename { flags, .. } => flags & libc::RENAME_NOREPLACE != 0,
        PathCall::MakeDirectory { .. }
        | PathCall::MakeSymbolicLink { .. }
        | PathCall::Link { .. } => true,
        _ => false,
    }
}

impl Workspace {
    /// Lists the workspaces of the other running jobs. Those of other users are unreadable.
    fn list_other_workspaces(&self) -> Result<Vec<Self>> {
        let find_workspace = |path: PathBuf| {
            let job_id = *list_claiming_jobs(&path).ok()?.last()?;
            let directory = OutputDirectory::new(&path, job_id);
            let (generation, _) = list_generations(&directory.staging).ok()?.into_iter().max()?;
            is_job_running(&path, job_id).then(|| Self::new(directory, None, generation, 0, true))
        };
        let paths = list_job_directories(&self.directory.root)?.into_iter();
        Ok(paths
            .filter(|path| path.file_name() != self.directory.state_root.file_name())
            .filter_map(find_workspace)
            .collect())
    }

    /// Fails with `EEXIST` if `call` must create a name that another job has created and not published.
    /// Returns whether `call` must be located again.
    pub fn check_other_jobs(&mut self, call: &PathCall, located: &LocatedCall) -> Result<bool> {
        let is_published_in_place = self.directory.root != self.directory.state_root;
        let Some(name) = located.target.location.get_name().filter(|_| is_published_in_place)
        else {
            return Ok(false);
        };
        let has_name = |other: &Self| {
            is_present(&other.get_staged_path(name))
                && !is_present(&other.get_marker_path(name, FOREIGN_SUFFIX))
        };
        if self.other_jobs.foreign_directories.contains(name)
            && !self.list_other_workspaces()?.iter().any(has_name)
        {
            self.other_jobs.foreign_directories.remove(name);
            // A directory in which this job has made an entry stays.
            let is_removed = fs::remove_dir(self.get_staged_path(name)).is_ok();
            remove_file_if_present(&self.get_marker_path(name, FOREIGN_SUFFIX))?;
            if is_removed {
                return Err(OutputError::Locked);
            }
        }
        let marker = self.get_marker_path(name, CREATING_SUFFIX);
        if located.target.entry.is_some() && self.other_jobs.markers.remove(&marker) {
            remove_file_if_present(&marker)?;
        }
        if located.target.entry.is_some() || !is_exclusive_creation(call) {
            return Ok(false);
        }
        // This job has removed the published entry, or another one has just published it.
        if is_present(&self.directory.get_published_path(name)) {
            return Ok(true);
        }
        self.record_access(name, Access::Read)?;
        self.create_marker(&marker, CREATING_SUFFIX)?;
        self.other_jobs.markers.insert(marker.clone());
        let others = self.list_other_workspaces()?;
        let is_creating = |other: &Self| {
            let metadata = find_metadata(&other.get_marker_path(name, CREATING_SUFFIX)).ok()??;
            let age = marker
                .symlink_metadata()
                .ok()?
                .modified()
                .ok()?
                .duration_since(metadata.modified().ok()?);
            Some(age.unwrap_or_default() < CREATION_TIMEOUT)
        };
        if let Some(other) = others.iter().find(|other| has_name(other)) {
            remove_file_if_present(&marker)?;
            // A program such as `mkdir -p` goes on to use the directory.
            if other.get_staged_path(name).is_dir() {
                self.create_marker(&self.get_marker_path(name, FOREIGN_SUFFIX), FOREIGN_SUFFIX)?;
                self.directory.create_staging_directory(&self.prepare_new_entry(name, true)?)?;
                self.other_jobs.foreign_directories.insert(name.clone());
            }
            return Err(refuse(libc::EEXIST));
        } else if others.iter().any(|other| is_creating(other) == Some(true)) {
            return remove_file_if_present(&marker).and(Err(OutputError::Locked));
        }
        // Another job can have published the name since the first lookup.
        Ok(!others.is_empty())
    }

    /// Call it in a round, when no creation is in progress.
    pub fn remove_creation_markers(&mut self) -> Result<()> {
        std::mem::take(&mut self.other_jobs.markers)
            .iter()
            .try_for_each(|path| remove_file_if_present(path))
    }
}
