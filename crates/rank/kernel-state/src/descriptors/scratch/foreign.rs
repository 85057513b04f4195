//! Restores the held files whose names must keep what another process has written since the cut.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::time::{Duration, Instant};

use respare_output_client::protocol::RESTORED_FILE_PREFIX;
use rustix::fs::{AtFlags, CWD, FileType, FlockOperation, OFlags, StatxFlags, flock, statx};
use rustix::process::{Flock, FlockType, fcntl_getlk};

use super::content::read_bytes;
use super::{ScratchFile, SparseBytes};
use crate::descriptors::file::{FileVersion, SavedPath};
use crate::descriptors::reopen_descriptor;
use crate::descriptors::temporary::EntryOpener;
use crate::ranks::{compute_hash, get_host_id};

/// How long a restore waits for the killed ranks to release their locks, before it gives a file a new inode.
const UNLOCK_TIMEOUT: Duration = Duration::from_millis(200);
const UNLOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Returns whether all locks on `name` end in time. It returns `false` if that cannot be told.
fn wait_until_unlocked(name: &SavedPath) -> io::Result<bool> {
    let (file, deadline) = (name.open_directly(OFlags::RDONLY)?, Instant::now() + UNLOCK_TIMEOUT);
    while fcntl_getlk(&file, &Flock::from(FlockType::WriteLock)) != Ok(None)
        || flock(&file, FlockOperation::NonBlockingLockExclusive).is_err()
    {
        if Instant::now() > deadline {
            return Ok(false);
        }
        std::thread::sleep(UNLOCK_POLL_INTERVAL);
    }
    Ok(true)
}

/// Gives `name` a new inode with its current content. A paused rank can still hold a lock on the old one.
fn renew_inode(name: &SavedPath) -> io::Result<()> {
    let (path, mut file) = (name.as_path(), File::from(name.open_directly(OFlags::RDONLY)?));
    let directory = path.parent().unwrap_or(path);
    let mut copy = tempfile::NamedTempFile::with_prefix_in(RESTORED_FILE_PREFIX, directory)?;
    io::copy(&mut file, copy.as_file_mut())?;
    let metadata = file.metadata()?;
    copy.as_file().set_modified(metadata.modified()?)?;
    copy.as_file().set_permissions(metadata.permissions())?;
    Ok(copy.persist(path).map(drop)?)
}

/// Identifies the inode at `path` among those of all hosts and times.
pub(super) fn read_lasting_id(path: &Path) -> Option<u64> {
    let mask = StatxFlags::INO | StatxFlags::BTIME;
    let status = statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, mask).ok()?;
    let birth_time = (status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
    Some(match status.stx_mask & StatxFlags::BTIME.bits() {
        0 => compute_hash((status.stx_ino, get_host_id())),
        _ => compute_hash((status.stx_ino, birth_time)),
    })
}

impl ScratchFile {
    /// Returns whether the file at `name` is the inode of the cut, or starts with `content`. An equal one gets the time of the cut, since each
    /// host's copy of an input has its own.
    fn adopt_foreign_file(&self, name: &SavedPath, content: &SparseBytes) -> io::Result<bool> {
        let file = match name.open_directly(OFlags::RDONLY | OFlags::NONBLOCK) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) =>
            {
                return Ok(false);
            }
            result => result?,
        };
        if self.lasting_id.is_some() && self.lasting_id == read_lasting_id(name.as_path()) {
            return Ok(true);
        }
        let (status, length) = (rustix::fs::fstat(&file)?, content.bytes.len());
        if !FileType::from_raw_mode(status.st_mode).is_file()
            || (status.st_size as usize) < length
            || read_bytes(&file, length)? != content.bytes
        {
            return Ok(false);
        }
        Ok(status.st_size as usize > length
            || FileVersion::new(&status) == self.version
            || self.set_time_directly(&file).is_ok())
    }

    /// Returns the handle for the holders of the file, which had `name` and `content` at the cut. If another process
    /// has replaced a file that they only read, they get a copy without a name.
    pub(super) fn open_named(
        &self,
        name: &SavedPath,
        content: &SparseBytes,
        opener: &EntryOpener<'_>,
    ) -> io::Result<OwnedFd> {
        let is_foreign = self.is_unlisted && !self.is_kept;
        if is_foreign && !self.adopt_foreign_file(name, content)? {
            let mut file = self.create_unlinked_file()?;
            self.fill_file(&mut file, content)?;
            return reopen_descriptor(file, OFlags::PATH);
        }
        if self.has_lock && (is_foreign || self.is_kept) && !wait_until_unlocked(name)? {
            renew_inode(name)?;
        }
        opener.open_entry(name.as_path())?.open_directly(OFlags::PATH)
    }
}
