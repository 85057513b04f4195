//! The files that an image refers to instead of holding their bytes.

use std::ffi::OsString;
use std::path::Path;
use std::time::SystemTime;

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};
use serde::{Deserialize, Serialize};

use crate::file_time;

/// An open input, a mapped file or a directory. A restore can fail unless it finds this version.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReferencedFile {
    pub path: OsString,
    pub size_bytes: u64,
    #[serde(with = "file_time")]
    pub modified_at: SystemTime,
}

/// The `size_bytes` of a directory, of which a restore needs no certain version.
const DIRECTORY_SIZE: u64 = u64::MAX;

impl ReferencedFile {
    /// Returns `None` unless the directory exists without staging. A restore creates any other.
    pub fn from_directory(path: &Path) -> Option<Self> {
        let (size_bytes, modified_at) = (DIRECTORY_SIZE, SystemTime::UNIX_EPOCH);
        Some(Self { path: path.into(), size_bytes, modified_at }).filter(Self::is_unchanged)
    }

    /// Asks the file server, as the `open` of a restore would.
    pub fn is_unchanged(&self) -> bool {
        let fields = StatxFlags::TYPE | StatxFlags::SIZE | StatxFlags::MTIME;
        statx(CWD, &self.path, AtFlags::STATX_FORCE_SYNC, fields).is_ok_and(|status| {
            if self.size_bytes == DIRECTORY_SIZE {
                return FileType::from_raw_mode(status.stx_mode.into()) == FileType::Directory;
            }
            let time = status.stx_mtime;
            status.stx_size == self.size_bytes
                && file_time::convert_timespec(time.tv_sec, time.tv_nsec) == self.modified_at
        })
    }
}
