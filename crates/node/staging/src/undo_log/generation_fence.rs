//! Stops the changes of a fenced node in a temporary directory that its successor shares. A fence for a refused
//! connection does not wait for the end of that node's lease.
//!
//! The length of the file `generation` in a log's directory is the last generation that has begun to apply that log.
//! An NFS client asks the server for the length of a file that it opens.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result};
use respare_publisher::file_system::is_shareable;
use respare_publisher::nfs;
use respare_types::Generation;
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use super::{LOCK_RETRY_DELAY, UndoLog, create_log_directory, is_own_directory};
use crate::path_status::tolerate_unreachable;

const FILE_NAME: &str = "generation";
/// How long a successor waits for a call that an earlier generation's agent is recording. That agent can be paused.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns `None` unless `directory` is the user's and can hold the file.
fn open_fence(directory: &Path) -> io::Result<Option<File>> {
    if !is_own_directory(directory)? {
        return Ok(None);
    }
    let mut options = File::options();
    let result = options.read(true).write(true).create(true).open(directory.join(FILE_NAME));
    let result = result.tolerate(ErrorKind::StorageFull).tolerate(ErrorKind::QuotaExceeded);
    Ok(tolerate_unreachable(result)?.flatten().flatten())
}

impl UndoLog {
    /// Runs before this generation applies the log in `directory`.
    pub(super) fn fence_earlier_generations(&self, directory: &Path) -> io::Result<()> {
        let (root, generation) = (directory.parent().unwrap_or(directory), self.generation.0);
        // A rank of another host can be about to make its first change there.
        if generation > 0
            && !self.caches.iter().any(|cache| cache == root)
            && is_shareable(root).unwrap_or(false)
        {
            let result = create_log_directory(directory).tolerate(ErrorKind::StorageFull);
            tolerate_unreachable(result.tolerate(ErrorKind::QuotaExceeded))?;
        }
        let file = if generation > 0 { open_fence(directory)? } else { None };
        let Some(file) = file else { return Ok(()) };
        if file.metadata()?.len() >= generation {
            return Ok(());
        }
        // Unlike a truncation, the write of a paused agent cannot shorten the file.
        let result =
            file.write_all_at(&[0], generation - 1).and_then(|()| nfs::flush_writes(&file));
        result.or_else(|_| file.set_len(generation))?;
        let deadline = Instant::now() + CALL_TIMEOUT;
        while flock(&file, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK)
            && Instant::now() < deadline
        {
            std::thread::sleep(LOCK_RETRY_DELAY);
        }
        Ok(())
    }

    /// Runs before an agent that knows `generation` records a change of `path`. Fails with [`OutputError::Locked`] if
    /// a later one has begun there, which otherwise waits until the result is dropped.
    pub fn lock_generation(&self, path: &Path, generation: Generation) -> Result<Option<File>> {
        let Some(entry_path) = self.find_entry_path(path) else { return Ok(None) };
        let directory = entry_path.parent().expect("an entry lies in a directory");
        let Some(file) = open_fence(directory).context("open", directory)? else { return Ok(None) };
        // Without the lock, one call can be late.
        let _ = flock(&file, FlockOperation::NonBlockingLockShared);
        match file.metadata().context("inspect", directory)?.len() > generation.0 {
            true => Err(OutputError::Locked),
            false => Ok(Some(file)),
        }
    }
}
