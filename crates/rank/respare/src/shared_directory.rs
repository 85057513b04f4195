//! A hidden directory in which the ranks of a run outside respare coordinate a shared output.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

const LOCK_NAME: &str = "lock";

/// Each rank holds a shared lock from its first use until it closes the directory.
pub(crate) struct SharedDirectory {
    pub path: PathBuf,
    lock: File,
}

/// Returns `false` if another rank holds `lock`.
pub(crate) fn try_lock(lock: &File) -> io::Result<bool> {
    match lock.try_lock() {
        Err(TryLockError::Error(error)) => Err(error),
        result => Ok(result.is_ok()),
    }
}

impl SharedDirectory {
    pub fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        let lock =
            File::options().read(true).append(true).create(true).open(path.join(LOCK_NAME))?;
        // The first rank removes what a run that has crashed has left.
        if try_lock(&lock)? {
            for entry in fs::read_dir(path)? {
                match entry?.path() {
                    path if path.is_dir() => fs::remove_dir_all(path)?,
                    path if !path.ends_with(LOCK_NAME) => fs::remove_file(path)?,
                    _ => {}
                }
            }
            lock.unlock()?;
        }
        lock.lock_shared()?;
        Ok(Self { path: std::path::absolute(path)?, lock })
    }

    /// The last rank removes the directory.
    pub fn close(self) -> io::Result<()> {
        self.close_with(|_| Ok(()))
    }

    /// Like [`Self::close`]. The last rank first calls `save_files` with the directory's path.
    pub fn close_with(self, save_files: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        self.lock.unlock()?;
        let lock_path = self.path.join(LOCK_NAME);
        if try_lock(&self.lock)? && fs::exists(&lock_path)? {
            save_files(&self.path)?;
            fs::remove_file(lock_path)?;
            // On NFS, the lock stays in the directory until every rank has closed it.
            drop(self.lock);
            let _ = fs::remove_dir_all(&self.path);
        }
        Ok(())
    }
}
