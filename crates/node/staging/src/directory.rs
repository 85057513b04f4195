//! The layout of the output directory, and file system operations that several modules share.
//!
//! ```text
//! stdout/rank-N.log
//! .respare/job, job.1, ...     the claims of the first job and of those that continue it
//! .respare/finished-JOB        how JOB ended
//! .respare/unpublished/        the logs and files of a failed job
//! .respare/staging-JOB/        created only by the claim, renamed to retired-JOB and then
//!                              to discarded-JOB when JOB ends
//!     generation-G/            what the ranks of generation G write
//!     sealed/                  immutable copies that output records refer to
//!     unpublished/             the logs of workers that stopped before JOB ended
//!     worker-W/                the publishing lock of worker W
//!     writers/                 the rank that writes each name
//!     removed/                 markers of removed inputs and directories
//! ```

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

pub use respare_output_client::name::STDOUT_DIRECTORY;
use respare_output_client::open_files::GENERATION_PREFIX;
pub use respare_output_client::open_files::HIDDEN_DIRECTORY;
use respare_types::{Generation, JobId, Rank};

use crate::error::{IoContext, IoTolerance, OutputError, Result};
use crate::name::OutputName;

pub const UNPUBLISHED_DIRECTORY: &str = "unpublished";

#[derive(Clone, Debug)]
pub struct OutputDirectory {
    pub root: PathBuf,
    /// No code creates this directory except the claim, so a node that wakes after the job has
    /// ended can create nothing.
    pub staging: PathBuf,
    pub job_id: JobId,
}

impl OutputDirectory {
    pub fn new(root: &Path, job_id: JobId) -> Self {
        let staging = root.join(HIDDEN_DIRECTORY).join(format!("staging-{job_id}"));
        Self { root: root.into(), staging, job_id }
    }

    pub fn get_hidden_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.root.join(HIDDEN_DIRECTORY).join(name)
    }

    pub fn get_finished_path(&self) -> PathBuf {
        self.get_hidden_path(format!("finished-{}", self.job_id))
    }

    pub fn get_unpublished_path(&self) -> PathBuf {
        self.get_hidden_path(UNPUBLISHED_DIRECTORY)
    }

    pub fn get_staged_logs_path(&self) -> PathBuf {
        self.staging.join(UNPUBLISHED_DIRECTORY)
    }

    pub fn get_sealed_path(&self) -> PathBuf {
        self.staging.join("sealed")
    }

    pub fn get_tombstones_path(&self) -> PathBuf {
        self.staging.join("removed")
    }

    pub fn get_tombstone_path(&self, name: &OutputName) -> PathBuf {
        self.get_tombstones_path().join(name.compute_key())
    }

    pub fn get_published_path(&self, name: &OutputName) -> PathBuf {
        self.root.join(name.as_path())
    }

    /// Creates the missing ancestors of `path` below the staging directory.
    pub fn create_staging_parents(&self, path: &Path) -> Result<()> {
        self.create_staging_directory(path.parent().unwrap_or(&self.staging))
    }

    /// Creates `path` and its missing ancestors below the staging directory.
    pub fn create_staging_directory(&self, path: &Path) -> Result<()> {
        let create = || fs::create_dir(path).tolerate(ErrorKind::AlreadyExists);
        if path == self.staging || create().is_ok() {
            return Ok(());
        }
        self.create_staging_parents(path)?;
        create().map(drop).context("create", path)
    }
}

pub fn get_log_name(rank: Rank) -> String {
    format!("rank-{rank}.log")
}

/// Returns a file name that no other node or call generates.
pub fn generate_unique_name(prefix: &str) -> String {
    format!("{prefix}-{:016x}", rand::random::<u64>())
}

/// Returns the metadata of `path` itself, or `None` if there is no such entry.
pub fn find_metadata(path: &Path) -> Result<Option<Metadata>> {
    let result = fs::symlink_metadata(path).tolerate(ErrorKind::NotADirectory);
    let result = result.tolerate(ErrorKind::NotFound).context("inspect", path)?;
    Ok(result.flatten())
}

/// Lists the entries of `directory` in the order of their names; none if it does not exist.
pub fn list_directory(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory).tolerate(ErrorKind::NotFound);
    let paths = entries.context("list", directory)?.into_iter().flatten();
    let paths = paths.map(|entry| entry.map(|entry| entry.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>().context("list", directory)?;
    paths.sort();
    Ok(paths)
}

/// Lists the directories of generations in `staging`.
pub fn list_generations(staging: &Path) -> Result<Vec<(Generation, PathBuf)>> {
    let generations = list_directory(staging)?.into_iter().filter_map(|path| {
        let number = path.file_name()?.to_str()?.strip_prefix(GENERATION_PREFIX)?;
        Some((Generation(number.parse().ok()?), path))
    });
    Ok(generations.collect())
}

pub fn remove_file_if_present(path: &Path) -> Result<()> {
    fs::remove_file(path).tolerate(ErrorKind::NotFound).map(drop).context("remove", path)
}

pub fn remove_tree_if_present(path: &Path) -> Result<()> {
    fs::remove_dir_all(path).tolerate(ErrorKind::NotFound).map(drop).context("remove", path)
}

/// Writes the content of a file, or the entries of a directory, to stable storage.
pub fn sync_path(path: &Path) -> Result<()> {
    File::open(path).and_then(|file| file.sync_all()).context("sync", path)
}

pub fn report_damage(path: &Path, reason: impl Into<String>) -> OutputError {
    OutputError::Damaged { path: path.into(), reason: reason.into() }
}

/// Returns the target of the symbolic link `path`. Such a link stores a small value atomically.
pub fn read_marker(path: &Path) -> Result<Option<PathBuf>> {
    fs::read_link(path).tolerate(ErrorKind::NotFound).context("read", path)
}

/// Reads a marker whose value is a number.
pub fn read_number_marker(path: &Path) -> Result<Option<u64>> {
    let Some(value) = read_marker(path)? else { return Ok(None) };
    let number = value.to_str().and_then(|text| text.parse().ok());
    number.map(Some).ok_or_else(|| report_damage(path, "expected a link to a number"))
}

pub fn rename_path(source: &Path, target: &Path) -> Result<()> {
    fs::rename(source, target).context("move a file to", target)
}
