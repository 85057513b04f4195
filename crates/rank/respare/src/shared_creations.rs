//! Shared creations outside respare, where only the first rank of a step may remove the older file.
//!
//! The length of `.respare-create/KEY` is 1 more than the last checkpoint call for which a rank has. Without MPI,
//! a rank can exit before another one starts, so the file itself records that call and its run. Without
//! `flock` or extended attributes, the file `.respare-created-KEY` beside it does, and stays.
//!
//! The length of `.respare-create/ranks-RUN` counts the ranks that have opened the directory while MPI was active. If
//! that is not all, another can still ask after `MPI_Finalize`, so the files of the last step get the attribute too.

mod run_identity;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use respare_coding::compute_checksum;
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr, setxattr};

use self::run_identity::find_run_id;
use crate::shared_directory::SharedDirectory;

const DIRECTORY_NAME: &str = ".respare-create";
const CREATION_ATTRIBUTE: &str = "user.respare.creation";
/// The file server's latency bounds how long a live rank holds a lock directory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(300);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(5);

/// The run, and the checkpoint call after which one of its ranks has truncated a file.
type Creation = [[u8; 8]; 2];

fn is_truncated(recorded: Creation, requested: Creation) -> bool {
    recorded[0] == requested[0] && recorded[1] >= requested[1]
}

/// Returns whether `error` says that a file system lacks `flock`, extended attributes or write permission.
pub fn is_unsupported(error: &io::Error) -> bool {
    use libc::{EACCES, ENOLCK, ENOSYS, ENOTSUP, EPERM, EROFS};
    matches!(error.raw_os_error(), Some(ENOSYS | ENOLCK | EACCES | EROFS | ENOTSUP | EPERM))
}

fn get_marker_path(directory: &Path, name: &Path) -> io::Result<PathBuf> {
    let key = compute_checksum(std::path::absolute(name)?.as_os_str().as_bytes());
    Ok(directory.join(key.to_string()))
}

fn get_rank_count_path(directory: &Path, run_id: u64) -> PathBuf {
    directory.join(format!("ranks-{run_id:016x}"))
}

/// Returns whether a rank of this run that has not exited yet has asked for `name` since checkpoint call number `call`,
/// while MPI was active.
pub fn has_early_request(name: &Path, call: u64) -> io::Result<bool> {
    let Some(run_id) = find_run_id() else { return Ok(false) };
    // An open makes an NFS client read the current length.
    let read_length = |path| match File::open(path).and_then(|file| file.metadata()) {
        Err(error) if error.kind() == ErrorKind::NotFound || is_unsupported(&error) => Ok(0),
        Err(error) if error.kind() == ErrorKind::StaleNetworkFileHandle => Ok(0),
        result => result.map(|file| file.len()),
    };
    let directory = Path::new(DIRECTORY_NAME);
    Ok(read_length(get_rank_count_path(directory, run_id))? > 0
        && read_length(get_marker_path(directory, name)?)? > call)
}

/// Truncates `name`, unless a rank of this run has asked for it since checkpoint call number `call`, or the
/// launcher does not identify the run.
pub fn truncate_older_file(name: &Path, call: u64) -> io::Result<()> {
    let Some(run_id) = find_run_id() else { return Ok(()) };
    let creation = [run_id, call].map(u64::to_be_bytes);
    let file = File::options().write(true).create(true).truncate(false).open(name)?;
    match truncate_with_attribute(&file, creation) {
        Err(error) if is_unsupported(&error) => truncate_with_marker(name, &file, creation),
        result => result,
    }
}

fn truncate_with_attribute(file: &File, creation: Creation) -> io::Result<()> {
    file.lock()?;
    let mut recorded = Creation::default();
    let has_attribute = fgetxattr(file, CREATION_ATTRIBUTE, recorded.as_flattened_mut()).is_ok();
    if has_attribute && is_truncated(recorded, creation) {
        return Ok(());
    }
    fsetxattr(file, CREATION_ATTRIBUTE, creation.as_flattened(), XattrFlags::empty())?;
    file.set_len(0)
}

/// Every file system has an atomic `mkdir`. The lock has the run in its name, so a crashed run blocks no other.
fn truncate_with_marker(name: &Path, file: &File, creation: Creation) -> io::Result<()> {
    let key = compute_checksum(name.file_name().unwrap_or_default().as_bytes());
    let marker_path = name.with_file_name(format!(".respare-created-{key:016x}"));
    let lock_path = marker_path.with_extension(format!("{:016x}", u64::from_be_bytes(creation[0])));
    let deadline = Instant::now() + LOCK_TIMEOUT;
    while let Err(error) = fs::create_dir(&lock_path) {
        if error.kind() != ErrorKind::AlreadyExists || Instant::now() > deadline {
            let message = format!("cannot create the lock {}: {error}", lock_path.display());
            return Err(io::Error::new(error.kind(), message));
        }
        thread::sleep(LOCK_RETRY_DELAY);
    }
    let truncate = || {
        // Unlike a plain `open`, one with `O_CREAT` ignores an NFS client's cached absence.
        let marker = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(marker_path)?;
        let mut recorded = Creation::default();
        marker.read_at(recorded.as_flattened_mut(), 0)?;
        if is_truncated(recorded, creation) {
            return Ok(());
        }
        file.set_len(0)?;
        marker.write_all_at(creation.as_flattened(), 0)
    };
    truncate().and(fs::remove_dir(lock_path))
}

#[derive(Default)]
pub(crate) struct SharedCreations {
    /// One per working directory of the program.
    directories: Vec<SharedDirectory>,
    /// Those among them that it has opened while MPI was active, and so before any rank could exit.
    early_paths: Vec<PathBuf>,
    /// The absolute names whose older files it has removed since its last such checkpoint call, each with that
    /// call and its directory.
    removals: Vec<(PathBuf, u64, PathBuf)>,
}

impl SharedCreations {
    /// Runs `discard_file`, unless a rank has asked for `name` since checkpoint call number `call`.
    fn run_once(
        &mut self,
        name: &Path,
        call: u64,
        discard_file: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let path = std::path::absolute(DIRECTORY_NAME)?;
        if self.directories.iter().all(|directory| directory.path != path) {
            self.directories.push(SharedDirectory::open(&path)?);
        }
        let marker =
            File::options().append(true).create(true).open(get_marker_path(&path, name)?)?;
        marker.lock()?;
        if marker.metadata()?.len() > call {
            return Ok(());
        }
        discard_file()?;
        marker.set_len(call + 1)
    }

    /// Removes `name`, unless a rank has asked for it since checkpoint call number `call`.
    pub fn remove_older_file(&mut self, name: &Path, call: u64) -> io::Result<()> {
        let path = std::path::absolute(DIRECTORY_NAME)?;
        let is_first_request = !self.early_paths.contains(&path);
        if is_first_request {
            self.early_paths.push(path.clone());
        }
        let mut is_removed = false;
        self.run_once(name, call, || {
            is_removed = true;
            // A link keeps its target, as it does under an agent.
            match fs::canonicalize(name) {
                Ok(target) if target.is_file() => fs::remove_file(target),
                Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
                _ => Ok(()),
            }
        })?;
        if is_first_request && let Some(run_id) = find_run_id() {
            let count_path = get_rank_count_path(&path, run_id);
            let counter = File::options().append(true).create(true).open(count_path)?;
            counter.lock()?;
            counter.set_len(counter.metadata()?.len() + 1)?;
        }
        if is_removed {
            if self.removals.last().is_some_and(|removal| removal.1 != call) {
                self.removals.clear();
            }
            self.removals.push((std::path::absolute(name)?, call, path));
        }
        Ok(())
    }

    /// Sets the attribute on the files that this rank has removed since checkpoint call number `last_call`, unless
    /// all `rank_count` ranks hold the directory with their markers. Call it before [`Self::close`].
    pub fn record_last_creations(&self, last_call: u64, rank_count: u32) {
        for (name, call, directory) in self.removals.iter().filter(|it| it.1 >= last_call) {
            let Some(run_id) = find_run_id() else { return };
            let counter = File::open(get_rank_count_path(directory, run_id));
            if !counter.and_then(|it| it.metadata()).is_ok_and(|it| it.len() >= rank_count.into()) {
                let creation = [run_id, *call].map(u64::to_be_bytes);
                // The program can have removed the file, or made it read-only.
                let _ = setxattr(
                    name,
                    CREATION_ATTRIBUTE,
                    creation.as_flattened(),
                    XattrFlags::empty(),
                );
            }
        }
    }

    /// The same after `MPI_Finalize`. The markers of a rank that has exited remain only if this one has held the
    /// directory since before, so the file otherwise stays as it is. The attribute serves ranks that have never seen MPI.
    pub fn truncate_after_finalization(&mut self, name: &Path, call: u64) -> io::Result<()> {
        let has_all_markers = self.early_paths.contains(&std::path::absolute(DIRECTORY_NAME)?);
        self.run_once(name, call, || {
            let Some(run_id) = find_run_id().filter(|_| has_all_markers) else { return Ok(()) };
            let file = File::options().write(true).create(true).truncate(false).open(name);
            match file
                .and_then(|it| truncate_with_attribute(&it, [run_id, call].map(u64::to_be_bytes)))
            {
                Err(error) if is_unsupported(&error) => Ok(()),
                result => result,
            }
        })
    }

    pub fn close(self) -> io::Result<()> {
        self.directories.into_iter().try_for_each(SharedDirectory::close)
    }
}
