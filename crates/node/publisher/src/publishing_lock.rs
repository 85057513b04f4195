//! The right to publish a job's files. Any node can take it; that fences the previous holder.
//!
//! ```text
//! publisher/holder-X/          the only entry; a node acquires the lock by renaming it
//!     published                a link to the last epoch whose files are published
//!     work-Y/                  the source or target of every rename into or out of the results
//!         intent-Z             a link to the name that Y may be writing in place
//!         alive-BOOT_ID        a file that Y locks, so that its host can tell when Y has ended
//!         parent-Z             a link to a directory of which Y changes an entry
//!         remote-Z             a link to a work directory of Y on another file system
//! ```
//!
//! The new holder removes all other work directories, so the renames of their owners fail, also on
//! an NFS client that still resolves the old paths. An owner can still write through an open
//! descriptor; unless it has ended, the new holder therefore first replaces the file named by an intent
//! with a copy. It marks that name in `interrupted/`.

use std::collections::hash_map::{Entry, HashMap};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use respare_types::Epoch;
use rustix::fs::{Access, AtFlags, CWD, FlockOperation, access, flock, utimensat};

use crate::attributes::{copy_file, create_timestamps};
use crate::directory::{
    HIDDEN_DIRECTORY, OutputDirectory, find_metadata, generate_unique_name, is_present,
    list_directory, read_marker, read_number_marker, remove_file_if_present,
    remove_tree_if_present, rename_path, sync_path,
};
use crate::displaced_files::{cancel_displacements, relink_displaced_files, watch_displaced_file};
use crate::durability::sync_path_if_present;
use crate::error::{IoContext, IoTolerance, Result};
use crate::file_system::read_boot_id;
use crate::name::OutputName;
use crate::nfs;
use crate::open_paths::OpenPaths;
use crate::order::FileTime;
use crate::progress::find_step_mount;
use crate::publisher::reach_fault_point;
use crate::remote::{MountId, find_mount, find_real_directory};
use crate::rename_records::CurrentStep;

pub(crate) const LOCK_DIRECTORY: &str = "publisher";
const PROGRESS_NAME: &str = "published";
const MAX_PEEK_COUNT: u32 = 16;
const HOLDER_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const INTENT_PREFIX: &str = "intent";
pub const TEMPORARY_PREFIX: &str = "temporary";
const INTERRUPTED_DIRECTORY: &str = "interrupted";
const REMOTE_PREFIX: &str = "remote";
const PARENT_PREFIX: &str = "parent";

pub struct PublishingLock {
    pub(crate) directory: OutputDirectory,
    holder: PathBuf,
    pub(crate) work: PathBuf,
    work_directories: Mutex<HashMap<WorkScope, PathBuf>>,
    pub(crate) open_paths: Mutex<OpenPaths>,
    pub(crate) current_step: Mutex<Option<CurrentStep>>,
    _liveness_lock: Option<File>,
    /// Whether an earlier holder may have applied a part of the next epoch.
    pub may_repeat_changes: bool,
}

/// The paths that one work directory serves.
#[derive(PartialEq, Eq, Hash)]
enum WorkScope {
    Mount(MountId),
    /// A project quota forbids renames between the directories of one mount. Also see `foreign_groups`.
    Directory(PathBuf),
}

impl PublishingLock {
    /// Returns the last epoch whose files are published, or an earlier one, without the lock.
    pub fn peek_progress(directory: &OutputDirectory) -> Result<Epoch> {
        let lock_path = get_lock_path(directory);
        // Another node may rename the holder at any time.
        for _ in 0..MAX_PEEK_COUNT {
            match list_directory(&lock_path)?.pop() {
                None if find_metadata(&lock_path)?.is_none() => break,
                None => {}
                Some(holder) => match read_progress(&holder)? {
                    Epoch(0) if find_metadata(&holder)?.is_none() => {}
                    epoch => return Ok(epoch),
                },
            }
        }
        Ok(Epoch(0))
    }

    /// Takes the lock. Fails with `NotFound` if another node moves it at the same time. Call
    /// [`Self::fence_predecessors`] next.
    pub fn acquire(directory: &OutputDirectory) -> Result<Self> {
        let lock_path = get_lock_path(directory);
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
        let work_directories =
            Mutex::new([(WorkScope::Mount(find_mount(&work)?), work.clone())].into());
        let may_repeat_changes = !previous.ends_with("holder");
        Ok(Self {
            directory: directory.clone(),
            holder,
            _liveness_lock: lock_liveness_file(&work, true),
            work,
            work_directories,
            open_paths: Mutex::default(),
            current_step: Mutex::default(),
            may_repeat_changes,
        })
    }

    /// Detaches the files that earlier holders may still write, and removes their work directories.
    /// Fails with `DirectoryNotEmpty` if one of them has added an entry meanwhile.
    pub fn fence_predecessors(&self) -> Result<()> {
        for work in list_directory(&self.holder)? {
            if work == self.work || work.ends_with(PROGRESS_NAME) {
                continue;
            }
            let has_ended = lock_liveness_file(&work, false).is_some();
            self.empty_work_directory(&work, &work, has_ended)?;
            remove_work_directory(&work).context("remove", &work)?;
        }
        Ok(())
    }

    /// Empties `path`, a work directory of the predecessor whose main one is `work`.
    fn empty_work_directory(&self, path: &Path, work: &Path, has_ended: bool) -> Result<()> {
        self.resolve_renames(path, &list_directory(path)?)?;
        let (mut entries, liveness_path) = (list_directory(path)?, get_liveness_path(work));
        entries.sort_by_key(|entry| Some(entry) == liveness_path.as_ref());
        for entry in entries {
            let name = entry.file_name().unwrap_or_default().to_string_lossy();
            if name.starts_with(INTENT_PREFIX)
                && let Some(name) = read_marker(&entry)?.as_deref().and_then(OutputName::from_path)
            {
                self.directory.create_staging_directory(&self.get_interruption_path(&name)?)?;
                if has_ended {
                    cancel_displacements(self, &name)?;
                } else {
                    self.detach_file(&name, work)?;
                }
                relink_displaced_files(self, &name)?;
                reach_fault_point()?;
            } else if name.starts_with(REMOTE_PREFIX)
                && let Some(remote_work) = read_marker(&entry)?
            {
                self.empty_work_directory(&remote_work, work, has_ended)?;
                let result =
                    nfs::use_current_entry(&remote_work, || remove_work_directory(&remote_work));
                result.tolerate(ErrorKind::NotFound).context("remove", &remote_work)?;
                sync_path_if_present(remote_work.parent().unwrap_or(&remote_work))?;
            }
            self.remove_work_entry(&entry)?;
        }
        Ok(())
    }

    fn remove_work_entry(&self, entry: &Path) -> Result<()> {
        self.restore_moved_file(entry)?;
        // A rename that the predecessor had already started can move the entry.
        remove_file_if_present(entry).or_else(|_| remove_tree_if_present(entry))
    }

    fn get_interruption_path(&self, name: &OutputName) -> Result<PathBuf> {
        let file_name = format!("{}-{}", name.compute_key(), self.get_progress()?);
        Ok(self.directory.staging.join(INTERRUPTED_DIRECTORY).join(file_name))
    }

    /// Returns whether an earlier holder has begun to change `name` in place in the next epoch.
    pub fn is_interrupted(&self, name: &OutputName) -> Result<bool> {
        Ok(self.may_repeat_changes && find_metadata(&self.get_interruption_path(name)?)?.is_some())
    }

    /// `work` is the work directory of the publisher that may still write `name`.
    fn detach_file(&self, name: &OutputName, work: &Path) -> Result<()> {
        let path = &self.directory.get_published_path(name);
        if !find_metadata(path)?.is_some_and(|metadata| metadata.is_file()) {
            return Ok(());
        }
        self.make_directory_writable(&name.get_parent().unwrap_or_default())?;
        self.use_temporary_path(path, None, |copy| {
            reach_fault_point()?;
            copy_file(path, copy).and_then(|file| file.sync_all()).context("copy", path)?;
            let liveness_path = get_liveness_path(work).filter(|path| is_present(path));
            watch_displaced_file(self, name, copy, liveness_path.as_deref())?;
            reach_fault_point()?;
            self.replace_entry(copy, path)
        })
    }

    pub fn is_held(&self) -> bool {
        is_present(&self.holder) && is_present(&self.work)
    }

    /// Fails if the lock is lost. Call it before each write in place, so that a publisher which returns from
    /// a pause stops writing. It inspects the file system once per [`HOLDER_CHECK_INTERVAL`].
    pub(crate) fn check_held(&self, last_check_time: &mut Instant) -> Result<()> {
        if last_check_time.elapsed() < HOLDER_CHECK_INTERVAL {
            return Ok(());
        }
        *last_check_time = Instant::now();
        self.check_holder()
    }

    /// Fails if the lock is lost.
    pub(crate) fn check_holder(&self) -> Result<()> {
        match find_metadata(&self.holder)? {
            Some(_) => Ok(()),
            None => Err(ErrorKind::NotFound.into()).context("inspect", &self.holder),
        }
    }

    /// Returns a new path on the mount of `path`. It stops resolving when another node takes the lock.
    pub fn generate_temporary_path(&self, path: &Path) -> Result<PathBuf> {
        let parent = path.parent().unwrap_or(path);
        let directory = find_real_directory(parent);
        let result = self.directory.passes_foreign_group(directory);
        let scope = match result.context("inspect", directory)? {
            true => WorkScope::Directory(directory.into()),
            false => WorkScope::Mount(find_mount(parent)?),
        };
        self.generate_path_in(scope, parent)
    }

    /// Calls `operation`, which renames between `path` and a temporary path: `prepared` or a new one.
    pub fn use_temporary_path<T>(
        &self,
        path: &Path,
        prepared: Option<&PathBuf>,
        operation: impl Fn(&Path) -> Result<T>,
    ) -> Result<T> {
        match operation(&prepared.cloned().map_or_else(|| self.generate_temporary_path(path), Ok)?)
        {
            Err(error) if error.get_io_kind() == Some(ErrorKind::CrossesDevices) => {
                let parent = path.parent().unwrap_or(path);
                operation(&self.generate_path_in(WorkScope::Directory(parent.into()), parent)?)
            }
            result => result,
        }
    }

    fn generate_path_in(&self, scope: WorkScope, parent: &Path) -> Result<PathBuf> {
        let mut directories = self.work_directories.lock().expect("no publisher panics");
        let work = match directories.entry(scope) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let work = self.create_remote_work(entry.key(), parent)?;
                entry.insert(work)
            }
        };
        Ok(work.join(generate_unique_name(TEMPORARY_PREFIX)))
    }

    fn create_remote_work(&self, scope: &WorkScope, parent: &Path) -> Result<PathBuf> {
        let staging = match scope {
            WorkScope::Mount(_) => self.directory.find_or_create_staging(parent)?,
            WorkScope::Directory(_) => {
                self.directory.create_remote_staging(find_real_directory(parent))?
            }
        };
        // A directory is used only once its link exists, and is never created again.
        let work = staging.join(generate_unique_name("work"));
        self.directory.create_staging_directory(&work)?;
        let link = self.work.join(generate_unique_name(REMOTE_PREFIX));
        reach_fault_point()?;
        self.directory.create_marker(&work, &link).map(|()| work)
    }

    pub fn get_progress(&self) -> Result<Epoch> {
        read_progress(&self.holder)
    }

    pub fn set_progress(&mut self, epoch: Epoch) -> Result<()> {
        self.write_marker(Path::new(&epoch.to_string()), &self.holder.join(PROGRESS_NAME))?;
        self.may_repeat_changes = false;
        sync_path(&self.holder)
    }

    /// Makes `path` a symbolic link to `value`, unless the lock is lost.
    pub fn write_marker(&self, value: &Path, path: &Path) -> Result<()> {
        self.write_link(value, path, None)
    }

    /// Like [`Self::write_marker`]. The link gets the time `modified`, if its file system can set that.
    pub(crate) fn write_link(
        &self,
        value: &Path,
        path: &Path,
        modified: Option<FileTime>,
    ) -> Result<()> {
        let is_marker = path.starts_with(&self.directory.staging);
        self.use_temporary_path(path, None, |temporary| {
            match is_marker {
                true => self.directory.create_marker(value, temporary)?,
                false => symlink(value, temporary).context("create", temporary)?,
            }
            if let Some(time) = modified {
                let _ =
                    utimensat(CWD, temporary, &create_timestamps(time), AtFlags::SYMLINK_NOFOLLOW);
            }
            reach_fault_point()?;
            if is_marker {
                rename_path(temporary, path)
            } else {
                self.replace_entry(temporary, path)
            }
        })
    }

    /// Removes the directory `path`, unless the lock is lost. Returns `false` if it has entries.
    pub fn remove_empty_directory(&self, path: &Path) -> Result<bool> {
        let entry = find_metadata(path)?;
        // Moving a directory needs the permission to write it.
        if entry.is_some() && nfs::is_on_nfs(path) && access(path, Access::WRITE_OK).is_ok() {
            return self.remove_directory_aside(path);
        }
        self.use_fenced_path(path, |fenced_path| {
            let result = nfs::use_current_entry(fenced_path, || {
                nfs::expire_permissions(&self.work).and_then(|()| fs::remove_dir(fenced_path))
            });
            let result = result.tolerate(ErrorKind::NotFound);
            Ok(result.tolerate(ErrorKind::DirectoryNotEmpty).context("remove", path)?.is_some())
        })
    }

    /// Calls `operation` with another path of the entry `path`, which stops resolving when the lock is lost.
    fn use_fenced_path<T>(
        &self,
        path: &Path,
        operation: impl FnOnce(&Path) -> Result<T>,
    ) -> Result<T> {
        let path = std::path::absolute(path).context("resolve", path)?;
        let link = self.work.join(generate_unique_name(PARENT_PREFIX));
        self.directory.create_marker(path.parent().unwrap_or(&path), &link)?;
        reach_fault_point()?;
        // The parent's path can exceed the file system's limit for links.
        let is_linked = path.starts_with(fs::read_link(&link).context("read", &link)?);
        let fenced_path = link.join(path.file_name().unwrap_or_default());
        reach_fault_point()?;
        let result = operation(if is_linked { &fenced_path } else { &path })?;
        fs::remove_file(&link).context("remove", &link).map(|()| result)
    }

    /// Removes the file or the link `path` if it exists, unless the lock is lost.
    pub fn remove_entry(&self, path: &Path) -> Result<()> {
        self.use_temporary_path(path, None, |temporary| {
            reach_fault_point()?;
            match rename_path(path, temporary) {
                Err(error)
                    if error.get_io_kind() == Some(ErrorKind::NotFound) && self.is_held() =>
                {
                    Ok(())
                }
                result => result.and_then(|()| {
                    remove_file_if_present(temporary).or_else(|_| remove_tree_if_present(temporary))
                }),
            }
        })
    }

    /// Runs `write`, which changes the published file `name` through a descriptor that was opened
    /// before this call. If `write` fails, the intent stays for the next holder. `is_remote` says that
    /// the file is on another mount, which could commit the write before this one commits the intent.
    /// Otherwise the intent is on the mount of the file, if that has a work directory.
    pub fn write_in_place(
        &self,
        name: &OutputName,
        is_remote: bool,
        write: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let scope = WorkScope::Mount(find_step_mount(&self.directory.get_published_path(name))?);
        let work = self.work_directories.lock().expect("no publisher panics").get(&scope).cloned();
        let work = work.filter(|_| !is_remote).unwrap_or_else(|| self.work.clone());
        let intent = work.join(generate_unique_name(INTENT_PREFIX));
        reach_fault_point()?;
        self.directory.create_marker(name.as_path(), &intent)?;
        if is_remote {
            sync_path(&self.work)?;
        }
        write()?;
        reach_fault_point()?;
        fs::remove_file(&intent).context("remove", &intent)
    }
}

/// Returns the file in `work` that stands for its owner on this host. An NFS server can revoke a lock, so
/// there is no such file on NFS.
pub(crate) fn get_liveness_path(work: &Path) -> Option<PathBuf> {
    Some(work.join(format!("alive-{}", read_boot_id().ok().filter(|_| !nfs::is_used())?)))
}

pub(crate) fn lock_liveness_file(work: &Path, is_owner: bool) -> Option<File> {
    let path = get_liveness_path(work)?;
    let file = File::options().write(true).create_new(is_owner).open(&path).ok()?;
    let is_locked = flock(&file, FlockOperation::NonBlockingLockExclusive).is_ok();
    if is_owner && !is_locked {
        let _ = fs::remove_file(path);
    }
    is_locked.then_some(file)
}

/// Returns whether `path` has the form of those to which a publisher moves the files that it removes.
pub fn is_temporary_path(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(TEMPORARY_PREFIX))
        && path.iter().any(|component| component == HIDDEN_DIRECTORY)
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

fn get_lock_path(directory: &OutputDirectory) -> PathBuf {
    directory.staging.join(LOCK_DIRECTORY)
}

fn read_progress(holder: &Path) -> Result<Epoch> {
    Ok(Epoch(read_number_marker(&holder.join(PROGRESS_NAME))?.unwrap_or(0)))
}
