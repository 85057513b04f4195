//! The files that an image refers to instead of holding their bytes.

use std::ffi::OsString;
use std::time::{Duration, SystemTime};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde::{Deserialize, Serialize};

/// An open input or a mapped file. A restore can fail unless it finds this version.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReferencedFile {
    pub path: OsString,
    pub size_bytes: u64,
    pub modified_at: SystemTime,
}

impl ReferencedFile {
    /// Asks the file server, as the `open` of a restore would.
    pub fn is_unchanged(&self) -> bool {
        let fields = StatxFlags::SIZE | StatxFlags::MTIME;
        statx(CWD, &self.path, AtFlags::STATX_FORCE_SYNC, fields).is_ok_and(|status| {
            let time = status.stx_mtime;
            let age = Duration::new(time.tv_sec.max(0) as u64, time.tv_nsec);
            status.stx_size == self.size_bytes && SystemTime::UNIX_EPOCH + age == self.modified_at
        })
    }
}
