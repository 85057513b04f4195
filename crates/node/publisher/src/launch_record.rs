//! Where and with which environment a job was started. The record tells the job's directory from a
//! copy of it, and lets an agent that joins run ranks as the first agents do.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use respare_types::JobId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::attributes::open_for_reading;
use crate::directory::{
    OutputDirectory, generate_unique_name, read_marker, remove_file_if_present, report_damage,
};
use crate::error::{IoContext, IoTolerance, OutputError, Result};
use crate::record::encode;

/// On an agent that has joined, the `TMPDIR` of the job's first launch, if that is not its own.
pub const JOB_TEMPORARY_VARIABLE: &str = "RESPARE_JOB_TMPDIR";
/// Likewise for `XDG_CACHE_HOME`.
pub const JOB_CACHE_VARIABLE: &str = "RESPARE_JOB_CACHE_HOME";
/// The job whose environment or umask has replaced that of this process, which must join no other.
pub static ADOPTED_JOB: OnceLock<JobId> = OnceLock::new();
const RECORD_NAME: &str = "launch";
/// Exists once a rank has created an entry in `TMPDIR`.
const TEMPORARY_USE_MARKER_NAME: &str = "uses-tmpdir";
/// A marker with the path of the record's `state_root`, which other users of the directory can read too.
const ROOT_MARKER_NAME: &str = "state-root";
/// Without a record, a marker that describes the directory of which this one is a copy.
const ORIGINAL_MARKER_NAME: &str = "original";

#[derive(Serialize, Deserialize)]
pub struct DirectoryIdentity {
    /// The canonical path on the first agent's host.
    pub path: OsString,
    inode: u64,
}

impl DirectoryIdentity {
    fn from_path(path: &Path) -> Result<Self> {
        let inode = path.metadata().context("inspect", path)?.ino();
        Ok(Self { path: path.canonicalize().context("resolve", path)?.into(), inode })
    }

    /// Another host can mount the directory elsewhere, or number its inodes itself.
    fn matches(&self, path: &Path) -> Result<bool> {
        let other = Self::from_path(path)?;
        Ok(self.path == other.path || self.inode == other.inode)
    }
}

/// A new field goes to the end, since the record of an earlier build ends after `variables` or a later field.
#[derive(Serialize)]
pub struct LaunchRecord {
    /// The output directory or the job directory.
    state_root: DirectoryIdentity,
    pub launch_directory: DirectoryIdentity,
    pub variables: Vec<(OsString, OsString)>,
    pub unprotected_directories: Vec<PathBuf>,
    pub umask: Option<u32>,
}

impl LaunchRecord {
    /// Returns `None` if the job of the staging directory `staging` has ended, or is of release 0.3.0.
    pub fn read(staging: &Path) -> Result<Option<Self>> {
        let (path, mut bytes) = (staging.join(RECORD_NAME), Vec::new());
        let result = open_for_reading(&path).and_then(|mut file| file.read_to_end(&mut bytes));
        let length = result.tolerate(ErrorKind::NotFound).context("read", &path)?;
        let record = length.map(|_| Self::decode_bytes(&bytes)).transpose();
        record.map_err(|error| report_damage(&path, format!("expected a launch record: {error}")))
    }

    fn decode_bytes(bytes: &[u8]) -> postcard::Result<Self> {
        let ((state_root, launch_directory, variables), mut rest) =
            postcard::take_from_bytes(bytes)?;
        let unprotected_directories = take_optional_field(&mut rest)?;
        let umask = take_optional_field(&mut rest)?;
        Ok(Self { state_root, launch_directory, variables, unprotected_directories, umask })
    }
}

pub(crate) fn take_optional_field<T: DeserializeOwned + Default>(
    bytes: &mut &[u8],
) -> postcard::Result<T> {
    if bytes.is_empty() {
        return Ok(T::default());
    }
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}

/// The system call would change the umask of all threads for a moment.
pub fn read_umask() -> Option<u32> {
    let status = fs::read("/proc/self/status").ok()?;
    let status = String::from_utf8_lossy(&status);
    u32::from_str_radix(status.lines().find_map(|line| line.strip_prefix("Umask:"))?.trim(), 8).ok()
}

impl OutputDirectory {
    /// Records the current directory, the environment and the umask, unless another agent has done so.
    pub fn record_launch(&self, unprotected_directories: &[PathBuf]) -> Result<()> {
        if let Some(job_id) = ADOPTED_JOB.get().filter(|&&job_id| job_id != self.job_id) {
            return Err(OutputError::Other(format!(
                "this agent has adopted the environment of job {job_id}, which has since ended; start it again"
            )));
        }
        if LaunchRecord::read(&self.staging)?.is_some() {
            return Ok(());
        }
        let record = LaunchRecord {
            state_root: DirectoryIdentity::from_path(&self.state_root)?,
            launch_directory: DirectoryIdentity::from_path(".".as_ref())?,
            unprotected_directories: unprotected_directories.to_vec(),
            variables: std::env::vars_os().collect(),
            umask: read_umask(),
        };
        let path = self.staging.join(RECORD_NAME);
        let temporary = self.staging.join(generate_unique_name(RECORD_NAME));
        let write_record = || {
            let mut file =
                File::options().write(true).create_new(true).mode(0o600).open(&temporary)?;
            symlink(&record.state_root.path, self.staging.join(ROOT_MARKER_NAME))
                .tolerate(ErrorKind::AlreadyExists)
                .tolerate(ErrorKind::InvalidFilename)?;
            file.write_all(&encode(&record))?;
            file.sync_data()?;
            fs::hard_link(&temporary, &path).tolerate(ErrorKind::AlreadyExists)
        };
        // The staging directory is gone if the job has ended.
        write_record().tolerate(ErrorKind::NotFound).context("create", &path)?;
        remove_file_if_present(&temporary)
    }

    pub fn mark_temporary_use(&self) -> Result<()> {
        let path = self.staging.join(TEMPORARY_USE_MARKER_NAME);
        symlink("TMPDIR", &path)
            .tolerate(ErrorKind::AlreadyExists)
            .map(drop)
            .context("create", &path)
    }

    pub fn has_temporary_use(&self) -> Result<bool> {
        Ok(read_marker(&self.staging.join(TEMPORARY_USE_MARKER_NAME))?.is_some())
    }

    /// Records that this directory is a copy of an unknown one. It has no effect on a job with a record.
    pub(crate) fn mark_copy(&self) -> Result<()> {
        self.create_marker("another directory".as_ref(), &self.staging.join(ORIGINAL_MARKER_NAME))
    }

    /// Returns the directory of which this one is a copy. `staging` is its staging directory.
    pub(crate) fn find_original(&self, staging: &Path) -> Result<Option<PathBuf>> {
        let Some(LaunchRecord { state_root, .. }) = LaunchRecord::read(staging)? else {
            return read_marker(&staging.join(ORIGINAL_MARKER_NAME));
        };
        Ok((!state_root.matches(&self.state_root)?).then(|| state_root.path.into()))
    }

    /// Returns the path at which the job has run, if this directory was moved or copied from there. The job's
    /// outside names may then no longer be where its relative paths lead. `staging` is its staging directory.
    pub(crate) fn find_previous_path(&self, staging: &Path) -> Result<Option<PathBuf>> {
        let current = self.state_root.canonicalize().context("resolve", &self.state_root)?;
        let path = match read_marker(&staging.join(ROOT_MARKER_NAME))? {
            Some(path) => Some(path),
            // Earlier releases write only the record, which other users cannot read.
            None => match LaunchRecord::read(staging) {
                Err(error) if error.get_io_kind() == Some(ErrorKind::PermissionDenied) => None,
                Ok(None) => read_marker(&staging.join(ORIGINAL_MARKER_NAME))?,
                record => record?.map(|record| record.state_root.path.into()),
            },
        };
        Ok(path.filter(|path| !path.canonicalize().is_ok_and(|path| path == current)))
    }

    /// Fails if this directory is a copy of that in which the job has started.
    pub fn check_original(&self) -> Result<()> {
        self.find_original(&self.staging)?.map_or(Ok(()), |original| {
            Err(OutputError::Other(format!(
                "{} is a copy of {}, in which job {} has started",
                self.state_root.display(),
                original.display(),
                self.job_id
            )))
        })
    }

    /// Fails unless the job has started in `launch_directory`.
    pub fn check_launch_directory(&self, launch_directory: &Path) -> Result<()> {
        match LaunchRecord::read(&self.staging)?.map(|record| record.launch_directory) {
            Some(expected) if !expected.matches(launch_directory)? => {
                Err(OutputError::Other(format!(
                    "this agent has started in {}, and the job in {}; start all agents in one directory",
                    launch_directory.display(),
                    expected.path.display()
                )))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_records_with_and_without_umask() {
        let identity = (OsString::from("/launch"), 7u64);
        let variables = vec![(OsString::from("NAME"), OsString::from("value"))];
        let fields = (&identity, &identity, &variables, Vec::<PathBuf>::new());
        let first_fields = encode(&(&identity, &identity, &variables));
        for (bytes, expected_umask) in [
            (first_fields, None),
            (encode(&fields), None),
            (encode(&(&fields, Some(0o27u32))), Some(0o27)),
        ] {
            let record = LaunchRecord::decode_bytes(&bytes).unwrap();
            assert_eq!((&record.variables, record.umask), (&variables, expected_umask));
        }
    }
}
