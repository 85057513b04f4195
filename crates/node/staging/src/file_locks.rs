//! Extends an `flock` on a working copy or a listing to the inode that other processes lock.
//!
//! The process locks its own descriptor first. The agent then holds the same lock on the original, and
//! for a directory on its working copy, for as long as a local process keeps that descriptor.
//!
//! Another agent of the job can still hold the original after its process has closed the file, or because
//! it is paused. It has a marker `lock-holders/KEY/GENERATION-WORKER`, and its lock is no conflict.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use respare_output_client::open_files::list_descriptors;
use respare_output_client::protocol::ProgramPath;
use respare_publisher::directory::{list_directory, remove_file_if_present};
use respare_publisher::error::{Result, refuse};
use respare_publisher::name::OutputName;
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use crate::timeline::Clients;
use crate::workspace::Workspace;

const HOLDERS_DIRECTORY: &str = "lock-holders";
/// How often the locks follow closed descriptors and new originals.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
const CLOSE_DELAY: Duration = Duration::from_millis(5);

struct FileLock {
    name: OutputName,
    is_exclusive: bool,
    original: Option<File>,
    _staged_directory: Option<File>,
}

#[derive(Default)]
pub struct FileLocks {
    /// By the kernel's path of the locked descriptors.
    locks: HashMap<PathBuf, FileLock>,
    update_time: Option<Instant>,
}

impl FileLocks {
    /// Call it when a process is about to close a descriptor of `path`. It brings the next update forward.
    pub fn note_close(&mut self, path: &Path) {
        if self.locks.contains_key(path) {
            self.update_time = Instant::now().checked_sub(UPDATE_INTERVAL - CLOSE_DELAY);
        }
    }

    /// Returns the time until [`Workspace::update_file_locks`] is due.
    pub fn get_timeout(&self) -> Option<Duration> {
        let elapsed = self.update_time.map_or(UPDATE_INTERVAL, |time| time.elapsed());
        (!self.locks.is_empty()).then(|| UPDATE_INTERVAL.saturating_sub(elapsed))
    }
}

/// Fails only on a conflict. Returns `None` if this user or this file system cannot lock `path`.
fn lock_path(path: &Path, is_exclusive: bool) -> Result<Option<File>> {
    let operation = match is_exclusive {
        true => FlockOperation::NonBlockingLockExclusive,
        false => FlockOperation::NonBlockingLockShared,
    };
    // NFS grants an exclusive lock only to a writer.
    for is_writable in [false, true] {
        let Ok(file) = File::options().read(true).write(is_writable).open(path) else { break };
        match flock(&file, operation) {
            Ok(()) => return Ok(Some(file)),
            Err(Errno::WOULDBLOCK) => return Err(refuse(libc::EWOULDBLOCK)),
            Err(Errno::BADF) => {}
            Err(_) => break,
        }
    }
    Ok(None)
}

/// Returns, for the path of each descriptor of `clients`, whether the kernel lists an `flock` for one.
fn list_held_paths(clients: &Clients, locks: &FileLocks) -> HashMap<PathBuf, bool> {
    let mut paths = HashMap::new();
    for process_id in clients.values().flat_map(|client| client.iterate_process_ids()) {
        let descriptors = list_descriptors(process_id).into_iter().flatten();
        for descriptor in
            descriptors.filter(|descriptor| locks.locks.contains_key(&descriptor.path))
        {
            let details =
                fs::read_to_string(format!("/proc/{process_id}/fdinfo/{}", descriptor.number));
            *paths.entry(descriptor.path).or_default() |=
                details.is_ok_and(|text| text.contains("FLOCK"));
        }
    }
    paths
}

impl Workspace {
    fn get_lock_marker_path(&self, name: &OutputName) -> PathBuf {
        let generation = self.root.file_name().unwrap_or_default().display();
        let directory = self.directory.staging.join(HOLDERS_DIRECTORY).join(name.compute_key());
        directory.join(format!("{generation}-{}", self.worker_index))
    }

    /// Locks the original of `lock` unless it is locked already.
    fn lock_original(&self, lock: &mut FileLock) -> Result<()> {
        let Some(lower) = self.find_lower(&lock.name)?.filter(|lower| !lower.is_special_file())
        else {
            return Ok(());
        };
        let is_current =
            |file: &File| file.metadata().is_ok_and(|held| held.ino() == lower.metadata.ino());
        // The program has removed that file, and has locked a new one.
        if !lock.original.as_ref().is_some_and(is_current)
            && self.read_whiteout(&lock.name)?.is_none()
        {
            lock.original = lock_path(&lower.path, lock.is_exclusive)?;
        }
        Ok(())
    }

    fn add_file_lock(&mut self, path: &Path, name: &OutputName, is_exclusive: bool) -> Result<()> {
        self.file_locks.locks.remove(path);
        let is_directory = self.find_entry(name)?.is_some_and(|entry| entry.metadata.is_dir());
        let directory = if is_directory {
            lock_path(&self.stage_directory(name)?, is_exclusive)?
        } else {
            None
        };
        let mut lock = FileLock {
            name: name.clone(),
            is_exclusive,
            original: None,
            _staged_directory: directory,
        };
        let marker = self.get_lock_marker_path(name);
        self.create_marker(&marker, HOLDERS_DIRECTORY)?;
        // The second attempt follows a holder that has just removed its marker.
        if self.lock_original(&mut lock).is_err()
            && list_directory(marker.parent().unwrap_or(&marker))?.len() == 1
            && let Err(error) = self.lock_original(&mut lock)
        {
            return remove_file_if_present(&marker).and(Err(error));
        }
        self.file_locks.locks.insert(path.into(), lock);
        Ok(())
    }

    fn remove_file_lock(&mut self, path: &Path) -> Result<()> {
        let name = self.file_locks.locks.remove(path).map(|lock| lock.name);
        name.map_or(Ok(()), |name| remove_file_if_present(&self.get_lock_marker_path(&name)))
    }

    /// Serves `PathCall::Lock`. It changes no file, so it does not wait for a round.
    pub fn serve_lock_call(
        &mut self,
        path: &ProgramPath,
        operation: i32,
        clients: &Clients,
    ) -> Result<()> {
        let moved_path = self.find_moved_base(path);
        let path = Path::new(OsStr::from_bytes(if path.base.is_empty() {
            &path.path
        } else {
            &path.base
        }));
        let is_current = path.iter().any(|component| Some(component) == self.root.file_name());
        match self.find_kernel_path_name(moved_path.as_deref().unwrap_or(path)) {
            Some(name)
                if operation != libc::LOCK_UN && is_current && self.is_shared_file_system =>
            {
                self.add_file_lock(path, &name, operation == libc::LOCK_EX)
            }
            _ if list_held_paths(clients, &self.file_locks).get(path) == Some(&true) => Ok(()),
            _ => self.remove_file_lock(path),
        }
    }

    /// Releases the locks of closed descriptors, and locks the files that were published meanwhile.
    pub fn update_file_locks(&mut self, clients: &Clients) -> Result<()> {
        self.file_locks.update_time = Some(Instant::now());
        let locks = &self.file_locks.locks;
        if locks.is_empty() {
            return Ok(());
        }
        let held_paths = list_held_paths(clients, &self.file_locks);
        for path in Vec::from_iter(locks.keys().cloned()) {
            if !held_paths.contains_key(&path) {
                self.remove_file_lock(&path)?;
            } else if let Some(mut lock) = self.file_locks.locks.remove(&path) {
                // After a conflict, the next update tries again.
                let _ = self.lock_original(&mut lock);
                self.file_locks.locks.insert(path, lock);
            }
        }
        Ok(())
    }
}
