//! The right to publish one worker's files. Any node can take it; that fences the previous holder.
//!
//! ```text
//! worker-W/holder-X/           the only entry; a node acquires the lock by renaming it
//!     published                a link to the last epoch whose files are published
//!     work-Y/                  the source or target of every rename into or out of the results
//!         intent-Z             a link to the name that Y may be writing in place
//! ```
//!
//! The new holder removes all other work directories, so the renames of their owners fail, also on
//! an NFS client that still resolves the old paths. An owner can still write through an open
//! descriptor; the new holder therefore first replaces the file named by an intent with a copy.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use respare_types::Epoch;

use crate::attributes::copy_file;
use crate::directory::{
    OutputDirectory, find_metadata, generate_unique_name, is_present, list_directory, read_marker,
    read_number_marker, remove_file_if_present, remove_tree_if_present, rename_path, sync_path,
};
use crate::error::{IoContext, IoTolerance, Result};
use crate::name::OutputName;
use crate::nfs;
use crate::publisher::reach_fault_point;

const PROGRESS_NAME: &str = "published";
const INTENT_PREFIX: &str = "intent";

pub struct PublishingLock {
    holder: PathBuf,
    work: PathBuf,
}

impl PublishingLock {
    /// Returns the last epoch whose files are published, or an earlier one, without the lock.
    pub fn peek_progress(directory: &OutputDirectory, worker_index: u32) -> Result<Epoch> {
        let holders = list_directory(&get_lock_path(directory, worker_index))?;
        holders.first().map_or(Ok(Epoch(0)), |holder| read_progress(holder))
    }

    /// Takes the lock. Fails with `NotFound` if another node moves it at the same time. Call
    /// [`Self::fence_predecessors`] next.
    pub fn acquire(directory: &OutputDirectory, worker_index: u32) -> Result<Self> {
        let lock_path = get_lock_path(directory, worker_index);
        if find_metadata(&lock_path)?.is_none() {
            let temporary = directory.staging.join(generate_unique_name("lock"));
            directory.create_staging_directory(&temporary.join("holder"))?;
            reach_fault_point()?;
            // This fails if another node was first, since its directory is never empty.
            if fs::rename(&temporary, &lock_path).is_err() {
                remove_tree_if_present(&temporary)?;
            }
        }
        let previous = list_directory(&lock_path)?.pop().unwrap_or(lock_path.join("holder"));
        let holder = lock_path.join(generate_unique_name("holder"));
        reach_fault_point()?;
        rename_path(&previous, &holder)?;
        let work = holder.join(generate_unique_name("work"));
        reach_fault_point()?;
        fs::create_dir(&work).context("create", &work)?;
        Ok(Self { holder, work })
    }

    /// Detaches the files that earlier holders may still write, and removes their work directories.
    /// Fails with `DirectoryNotEmpty` if one of them has added an entry meanwhile.
    pub fn fence_predecessors(&self, directory: &OutputDirectory) -> Result<()> {
        for work in list_directory(&self.holder)? {
            if work == self.work || work.ends_with(PROGRESS_NAME) {
                continue;
            }
            for entry in list_directory(&work)? {
                let name = entry.file_name().unwrap_or_default().to_string_lossy();
                if name.starts_with(INTENT_PREFIX)
                    && let Some(name) = read_marker(&entry)?
                {
                    self.detach_file(&directory.root.join(name))?;
                    reach_fault_point()?;
                }
                // A rename that the predecessor had already started can move the entry.
                remove_file_if_present(&entry).or_else(|_| remove_tree_if_present(&entry))?;
            }
            remove_work_directory(&work).context("remove", &work)?;
        }
        Ok(())
    }

    fn detach_file(&self, path: &Path) -> Result<()> {
        if !find_metadata(path)?.is_some_and(|metadata| metadata.is_file()) {
            return Ok(());
        }
        let copy = self.generate_temporary_path();
        reach_fault_point()?;
        copy_file(path, &copy).and_then(|file| file.sync_all()).context("copy", path)?;
        reach_fault_point()?;
        rename_path(&copy, path)
    }

    pub fn is_held(&self) -> bool {
        is_present(&self.holder) && is_present(&self.work)
    }

    /// Returns a new path that stops resolving when another node takes the lock.
    pub fn generate_temporary_path(&self) -> PathBuf {
        self.work.join(generate_unique_name("temporary"))
    }

    pub fn get_progress(&self) -> Result<Epoch> {
        read_progress(&self.holder)
    }

    pub fn set_progress(&self, epoch: Epoch) -> Result<()> {
        self.write_marker(Path::new(&epoch.to_string()), &self.holder.join(PROGRESS_NAME))?;
        sync_path(&self.holder)
    }

    /// Makes `path` a symbolic link to `value`, unless the lock is lost.
    pub fn write_marker(&self, value: &Path, path: &Path) -> Result<()> {
        let temporary = self.generate_temporary_path();
        symlink(value, &temporary).context("create", &temporary)?;
        reach_fault_point()?;
        rename_path(&temporary, path)
    }

    /// Removes the file `path` if it exists, unless the lock is lost.
    pub fn remove_file(&self, path: &Path) -> Result<()> {
        let temporary = self.generate_temporary_path();
        reach_fault_point()?;
        match rename_path(path, &temporary) {
            Err(error) if error.get_io_kind() == Some(ErrorKind::NotFound) && self.is_held() => {
                Ok(())
            }
            result => result.and_then(|()| remove_file_if_present(&temporary)),
        }
    }

    /// Runs `write`, which changes the published file `name` through a descriptor that was opened
    /// before this call. If `write` fails, the intent stays for the next holder.
    pub fn write_in_place(
        &self,
        name: &OutputName,
        write: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let intent = self.work.join(generate_unique_name(INTENT_PREFIX));
        reach_fault_point()?;
        symlink(name.as_path(), &intent).context("create", &intent)?;
        write()?;
        reach_fault_point()?;
        fs::remove_file(&intent).context("remove", &intent)
    }
}

fn remove_work_directory(work: &Path) -> io::Result<()> {
    if fs::remove_dir(work).tolerate(ErrorKind::DirectoryNotEmpty)?.is_some() {
        return Ok(());
    }
    let mut is_fenced = false;
    for name in nfs::read_names(work)? {
        // Only the client that holds a hidden file open cannot remove it. Its owner then runs on
        // this host, where the rename of the holder has fenced it.
        let path = work.join(name);
        is_fenced |= nfs::is_hidden_name(&path)
            && fs::remove_file(path).is_err_and(|error| error.kind() == ErrorKind::ResourceBusy);
    }
    if is_fenced { Ok(()) } else { Err(ErrorKind::DirectoryNotEmpty.into()) }
}

fn get_lock_path(directory: &OutputDirectory, worker_index: u32) -> PathBuf {
    directory.staging.join(format!("worker-{worker_index}"))
}

fn read_progress(holder: &Path) -> Result<Epoch> {
    Ok(Epoch(read_number_marker(&holder.join(PROGRESS_NAME))?.unwrap_or(0)))
}
