//! Identifies an input file and its content across processes and nodes.

use std::env;
use std::ffi::{CString, OsStr};
use std::fs::{File, Metadata};
use std::hash::Hasher;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::InputError;
use crate::open_files::{DELETED_SUFFIX, HIDDEN_DIRECTORY, parse_path};
use crate::protocol::{LAUNCH_DIRECTORY_VARIABLE, UNPROTECTED_DIRECTORIES_VARIABLE};

/// A rank checksums this much of its open inputs, and as much of those that it has closed.
pub const CHECKSUM_BUDGET_BYTES: u64 = 16 << 20;
const CHUNK_BYTES: usize = 256 << 10;

/// The relative name of a staged file, or else the absolute path.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InputName(Vec<u8>);

impl InputName {
    pub fn from_target(target: &Path) -> Self {
        let bytes = target.as_os_str().as_bytes();
        let staged_name = parse_path(bytes, None, false).map(|file| file.name);
        Self(staged_name.as_deref().unwrap_or(target).as_os_str().as_bytes().into())
    }

    /// A temporary file has another name in each process, so its length identifies it.
    pub fn from_open_file(target: &Path, length: u64) -> Self {
        match is_unlinked(target) {
            true => Self(format!("<unlinked file of {length} bytes>").into()),
            false => Self::from_target(target),
        }
    }

    pub fn get_path(&self) -> &Path {
        Path::new(OsStr::from_bytes(&self.0))
    }

    /// A file can be staged in one generation and published in another.
    pub fn is_same_file(&self, other: &Self) -> bool {
        self.get_path().ends_with(other.get_path()) || other.get_path().ends_with(self.get_path())
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Version {
    pub length: u64,
    /// Seconds and nanoseconds.
    pub modified_at: (i64, i64),
    pub checksum: Option<u64>,
}

impl Version {
    pub fn from_metadata(metadata: &Metadata) -> Self {
        let modified_at = (metadata.mtime(), metadata.mtime_nsec());
        Self { length: metadata.len(), modified_at, checksum: None }
    }

    pub fn has_same_metadata(&self, other: &Self) -> bool {
        (self.length, self.modified_at) == (other.length, other.modified_at)
    }

    /// Adds the checksum of `file` if its length fits into `budget_bytes`, which it reduces.
    pub fn add_checksum(&mut self, file: &File, budget_bytes: &mut u64) {
        if let Some(remainder) = budget_bytes.checked_sub(self.length) {
            *budget_bytes = remainder;
            self.checksum = self.checksum.or_else(|| compute_checksum(file, self.length));
        }
    }

    /// Fails unless `file`, which is `target` and has version `current`, still has this content.
    pub fn check_content(
        &self,
        current: &Self,
        target: &Path,
        file: Option<&File>,
    ) -> Result<(), InputError> {
        if self.has_same_metadata(current) || is_job_output(target) || is_unprotected(target) {
            return Ok(());
        }
        let name = InputName::from_target(target);
        let difference = if self.length != current.length {
            format!("it had {} bytes and now has {}", self.length, current.length)
        } else if self.checksum.is_some() {
            if self.checksum == file.and_then(|file| compute_checksum(file, self.length)) {
                return Ok(());
            }
            "its checksum differs".to_owned()
        } else if is_unlinked(target) {
            return Ok(());
        } else {
            "its modification time differs".to_owned()
        };
        Err(InputError(format!(
            "input {:?} is not the file that the job read before the checkpoint: {difference}; do \
             not change inputs during a job, and copy them to other nodes with `cp -p`; put a \
             file that is meant to change in an --unprotected-directory",
            name.get_path()
        )))
    }
}

/// Returns whether `target` is in an `--unprotected-directory`, and not in a launch directory below it.
fn is_unprotected(target: &Path) -> bool {
    let directories = env::var_os(UNPROTECTED_DIRECTORIES_VARIABLE).unwrap_or_default();
    let launch_directory = env::var_os(LAUNCH_DIRECTORY_VARIABLE).map(PathBuf::from);
    let is_staged = InputName::from_target(target).get_path().is_relative();
    let mut ancestors =
        target.ancestors().take_while(|path| Some(*path) != launch_directory.as_deref());
    !is_staged && ancestors.any(|path| env::split_paths(&directories).any(|other| other == path))
}

fn is_unlinked(target: &Path) -> bool {
    target.as_os_str().as_bytes().ends_with(DELETED_SUFFIX)
}

fn compute_checksum(file: &File, length: u64) -> Option<u64> {
    let (mut hasher, mut chunk) = (XxHash3_64::new(), vec![0; CHUNK_BYTES.min(length as usize)]);
    for offset in (0..length).step_by(CHUNK_BYTES) {
        let bytes = &mut chunk[..CHUNK_BYTES.min((length - offset) as usize)];
        file.read_exact_at(bytes, offset).ok()?;
        hasher.write(bytes);
    }
    Some(hasher.finish())
}

/// Returns whether `target` is a published file or a staged copy of one. The restore of the output
/// is responsible for its content.
pub fn is_job_output(target: &Path) -> bool {
    let name = InputName::from_target(target);
    let mut directories = target.ancestors().skip(1);
    let has_job =
        |directory: &&Path| exists_unstaged(&directory.join(HIDDEN_DIRECTORY).join("job"));
    let published: Option<PathBuf> =
        directories.find(has_job).map(|directory| directory.join(name.get_path()));
    published.is_some_and(|path| exists_unstaged(&path))
}

/// Bypasses the staging library, through which the output directory also shows the inputs.
fn exists_unstaged(path: &Path) -> bool {
    CString::new(path.as_os_str().as_bytes()).is_ok_and(|path| {
        // SAFETY: `path` is terminated.
        unsafe {
            libc::syscall(libc::SYS_faccessat, libc::AT_FDCWD, path.as_ptr(), libc::F_OK) == 0
        }
    })
}
