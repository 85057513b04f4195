//! Converts a time of the job directory's file server to the clock of another one.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::directory::remove_file_if_present;
use crate::error::{IoContext, Result};
use crate::order::FileTime;
use crate::progress::find_step_mount;
use crate::publishing_lock::PublishingLock;
use crate::remote::find_mount;

/// A smaller offset can come from whole seconds.
const MIN_OFFSET_SECONDS: i64 = 2;

impl PublishingLock {
    fn read_server_seconds(&self, path: &Path) -> Result<i64> {
        let probe = self.generate_temporary_path(path)?;
        let result = File::create_new(&probe).and_then(|file| file.metadata());
        let seconds = result.context("create", &probe)?.mtime();
        remove_file_if_present(&probe).map(|()| seconds)
    }

    /// Returns what the server of the published `path` has shown at `time`, if its offset has stayed the same.
    pub(crate) fn convert_to_server_time(&self, time: FileTime, path: &Path) -> Result<FileTime> {
        if find_step_mount(path)? == find_mount(&self.work)? {
            return Ok(time);
        }
        let own_path = self.work.join("clock");
        let earliest = self.read_server_seconds(&own_path)?;
        let seconds = self.read_server_seconds(path)?;
        // The delays between the three requests count as no offset.
        let offset =
            seconds - seconds.clamp(earliest, self.read_server_seconds(&own_path)?.max(earliest));
        Ok(if offset.abs() < MIN_OFFSET_SECONDS { time } else { (time.0 + offset, time.1) })
    }
}
