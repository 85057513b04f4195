//! Where and with which environment a job was started. The record tells the job's directory from a
//! copy of it, and lets an agent that joins run ranks as the first agents do.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::attributes::open_for_reading;
use crate::directory::{
    OutputDirectory, generate_unique_name, remove_file_if_present, report_damage,
};
use crate::error::{IoContext, IoTolerance, OutputError, Result};
use crate::record::encode;

const RECORD_NAME: &str = "launch";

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

#[derive(Serialize, Deserialize)]
pub struct LaunchRecord {
    /// The output directory or the job directory.
    state_root: DirectoryIdentity,
    pub launch_directory: DirectoryIdentity,
    pub variables: Vec<(OsString, OsString)>,
}

impl LaunchRecord {
    /// Returns `None` if the job of the staging directory `staging` has ended, or is of release 0.3.0.
    pub fn read(staging: &Path) -> Result<Option<Self>> {
        let (path, mut bytes) = (staging.join(RECORD_NAME), Vec::new());
        let result = open_for_reading(&path).and_then(|mut file| file.read_to_end(&mut bytes));
        let length = result.tolerate(ErrorKind::NotFound).context("read", &path)?;
        let record = length.map(|_| postcard::from_bytes(&bytes)).transpose();
        record.map_err(|error| report_damage(&path, format!("expected a launch record: {error}")))
    }
}

impl OutputDirectory {
    /// Records the current directory and the environment, unless another agent has done so.
    pub fn record_launch(&self) -> Result<()> {
        if LaunchRecord::read(&self.staging)?.is_some() {
            return Ok(());
        }
        let record = LaunchRecord {
            state_root: DirectoryIdentity::from_path(&self.state_root)?,
            launch_directory: DirectoryIdentity::from_path(".".as_ref())?,
            variables: std::env::vars_os().collect(),
        };
        let path = self.staging.join(RECORD_NAME);
        let temporary = self.staging.join(generate_unique_name(RECORD_NAME));
        let write_record = || {
            let mut file =
                File::options().write(true).create_new(true).mode(0o600).open(&temporary)?;
            file.write_all(&encode(&record))?;
            file.sync_data()?;
            fs::hard_link(&temporary, &path).tolerate(ErrorKind::AlreadyExists)
        };
        // The staging directory is gone if the job has ended.
        write_record().tolerate(ErrorKind::NotFound).context("create", &path)?;
        remove_file_if_present(&temporary)
    }

    /// Returns the directory of which this one is a copy. `staging` is its staging directory.
    pub(crate) fn find_original(&self, staging: &Path) -> Result<Option<PathBuf>> {
        let Some(LaunchRecord { state_root, .. }) = LaunchRecord::read(staging)? else {
            return Ok(None);
        };
        Ok((!state_root.matches(&self.state_root)?).then(|| state_root.path.into()))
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
