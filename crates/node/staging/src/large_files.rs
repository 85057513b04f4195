//! Tells large files from small ones, and makes a host's writes safe without a read.
//!
//! The seal of a small file reads it, for which a parallel file system fetches the dirty pages of all other
//! hosts. That of a large one reads nothing, and its owner's sync covers only the owner's host. Each worker
//! therefore syncs its own writes before it contributes to a round.

use std::fs::File;
use std::io::ErrorKind;
use std::sync::LazyLock;

use respare_output_client::open_files::MAX_SMALL_FILE_BYTES;
use respare_publisher::attributes::open_for_reading;
use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_publisher::file_system::is_shareable;
use respare_publisher::parallel::process_slices;

use crate::rounds::Usages;
use crate::workspace::{Access, Workspace};

/// Tests lower [`MAX_SMALL_BYTES`] with it, so that their files take the paths of large ones.
const THRESHOLD_VARIABLE: &str = "RESPARE_TEST_MAX_SMALL_FILE_BYTES";

pub static MAX_SMALL_BYTES: LazyLock<u64> = LazyLock::new(|| {
    std::env::var(THRESHOLD_VARIABLE)
        .ok()
        .and_then(|text| text.parse().ok())
        .unwrap_or(MAX_SMALL_FILE_BYTES)
});

impl Workspace {
    pub fn is_large(&self, byte_count: u64) -> bool {
        byte_count > self.max_small_bytes
    }

    /// Makes what this host has written to the working copies in `usages` survive its loss.
    pub fn sync_local_writes(&self, usages: &Usages) -> Result<()> {
        let mut written =
            usages.iter().filter(|(_, usage)| usage.access != Access::Read).peekable();
        // Otherwise all workers share one page cache.
        if written.peek().is_none() || !is_shareable(&self.directory.staging)? {
            return Ok(());
        }
        // Only `fdatasync` is sure to reach the server, and to report the errors of that file.
        let mut paths = Vec::new();
        for (name, _) in written {
            let copy = self.find_staged(name)?.filter(|copy| copy.metadata.is_file());
            paths.extend(copy.filter(|copy| self.is_large(copy.metadata.len())).map(|it| it.path));
        }
        process_slices(&paths, 1, |paths| {
            paths.iter().try_for_each(|path| {
                let result = open_for_reading(path).and_then(|file| file.sync_data());
                result.tolerate(ErrorKind::NotFound).map(drop).context("write", path)
            })
        })?;
        // Another host can have renamed a file, or can still make it large.
        let mut stagings = self.directory.list_remote_stagings()?;
        stagings.push(self.directory.staging.clone());
        stagings.iter().try_for_each(|path| {
            File::open(path).and_then(|it| Ok(rustix::fs::syncfs(it)?)).context("write", path)
        })
    }
}
