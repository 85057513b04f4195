//! Names of output files.

use std::ffi::OsStr;
use std::fmt;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use respare_output_client::name::{check_not_reserved, check_output_name};
use respare_output_client::open_files::OUTSIDE_DIRECTORY;
use serde::{Deserialize, Serialize};

use crate::error::{Result, refuse, refuse_with_message};

/// A path without `.` or `..`. A relative one is in the output directory, and the empty name is that
/// directory itself. An absolute one is outside it. A directory sorts before its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OutputName(#[serde(with = "serde_bytes")] Vec<u8>);

impl OutputName {
    /// Returns `None` if `path` contains `..`.
    pub fn from_path(path: &Path) -> Option<Self> {
        let components = path.components().filter(|component| *component != Component::CurDir);
        let components = components.map(|component| match component {
            Component::Normal(_) | Component::RootDir => Some(component),
            _ => None,
        });
        let path = components.collect::<Option<PathBuf>>()?;
        Some(Self(path.as_os_str().as_bytes().to_vec()))
    }

    /// Validates the `name` argument of `respare_get_output_path`.
    pub fn parse(text: &str) -> Result<Self> {
        check_output_name(text).map_err(|message| refuse_with_message(libc::EINVAL, message))?;
        Self::from_path(Path::new(text)).ok_or(refuse(libc::EINVAL))
    }

    pub fn as_path(&self) -> &Path {
        Path::new(OsStr::from_bytes(&self.0))
    }

    pub fn is_root(&self) -> bool {
        self.0.is_empty() || self.0 == b"/"
    }

    pub fn is_outside(&self) -> bool {
        self.0.starts_with(b"/")
    }

    /// Returns the relative path that stands for this name among the working copies.
    pub fn to_staged_path(&self) -> PathBuf {
        let rest = self.as_path().strip_prefix("/");
        rest.map_or(self.as_path().into(), |rest| Path::new(OUTSIDE_DIRECTORY).join(rest))
    }

    pub fn get_parent(&self) -> Option<Self> {
        self.as_path().parent().and_then(Self::from_path)
    }

    pub fn check_not_reserved(&self) -> Result<()> {
        check_not_reserved(self.as_path())
            .map_err(|message| refuse_with_message(libc::EACCES, message))
    }

    /// Returns a file name of fixed length that stands for this name.
    pub fn compute_key(&self) -> String {
        blake3::hash(&self.0).to_hex()[..32].to_owned()
    }

    /// Returns the index of the worker that seals and publishes this name throughout the job.
    pub fn compute_owner(&self, worker_count: u32) -> u32 {
        let [first, second, third, fourth, ..] = *blake3::hash(&self.0).as_bytes();
        u32::from_le_bytes([first, second, third, fourth]) % worker_count
    }
}

impl fmt::Display for OutputName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_path().display().fmt(formatter)
    }
}
