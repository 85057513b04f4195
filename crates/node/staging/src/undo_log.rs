//! Returns the temporary paths that a lost generation has changed to their state before that
//! generation. An image then adds what its rank had changed before the cut.
//!
//! The log lies in the temporary directory itself, so it is readable wherever the changes are
//! visible, also after the loss of a node that shares the directory. An entry is a file with a
//! header, which ends with its only zero byte, and the original content.

use std::cmp::Reverse;
use std::ffi::{OsStr, OsString};
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use respare_coding::compute_checksum;
use respare_output_client::protocol::RESTORED_FILE_PREFIX;
use respare_publisher::error::{IoContext, Result};
use respare_types::{Generation, JobId};
use rustix::fs::{Access, FlockOperation, access, flock};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::location::UnstagedDirectories;

/// The agent that holds the lock of a log can be paused.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(1);

#[derive(Serialize, Deserialize)]
enum Original {
    Absent,
    Directory { mode: u32 },
    SymbolicLink { target: Vec<u8> },
    File { mode: u32, modification_time: SystemTime },
}

/// The log of one job, as one generation sees it.
#[derive(Clone)]
pub struct UndoLog {
    /// The directories that can hold a part of it.
    roots: Vec<PathBuf>,
    name: String,
    generation: Generation,
}

impl UndoLog {
    pub fn new(directories: &UnstagedDirectories, job: JobId, generation: Generation) -> Self {
        let (roots, name) = (directories.list_saved_directories(), format!(".respare-undo-{job}"));
        Self { roots, name, generation }
    }

    fn find_entry_path(&self, path: &Path) -> Option<PathBuf> {
        let roots = self.roots.iter().filter(|root| path.starts_with(root) && path != *root);
        let root = roots.max_by_key(|root| root.as_os_str().len())?;
        let key = compute_checksum(path.as_os_str().as_bytes());
        Some(root.join(&self.name).join(format!("{}-{key:016x}", self.generation.0)))
    }

    /// Runs before a change of `path`. Returns `false` if it adds no entry, because another rank
    /// has added one or the change cannot succeed.
    pub fn add_entry(&self, path: &Path) -> Result<bool> {
        let Some(entry_path) = self.find_entry_path(path) else { return Ok(false) };
        let is_writable = |path: &Path| access(path, Access::WRITE_OK).is_ok();
        if entry_path.exists() || !(is_writable(path) || path.parent().is_some_and(is_writable)) {
            return Ok(false);
        }
        write_entry(&entry_path, path).context("keep the original of", path)
    }

    /// `path` must be in the state that its entry records.
    pub fn remove_entry(&self, path: &Path) {
        let _ = self.find_entry_path(path).map(fs::remove_file);
    }

    fn list_directories(&self) -> impl Iterator<Item = PathBuf> {
        self.roots.iter().map(|root| root.join(&self.name)).filter(|path| is_own_directory(path))
    }

    /// Applies and removes the entries of earlier generations.
    pub fn undo_earlier_generations(&self) -> Result<()> {
        self.list_directories().try_for_each(|directory| {
            self.apply_directory(&directory).context("undo the changes listed in", &directory)
        })
    }

    fn apply_directory(&self, directory: &Path) -> io::Result<()> {
        // No agent may start a rank while another one still applies an entry.
        let (lock, started_at) = (File::open(directory)?, Instant::now());
        while flock(&lock, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK)
            && started_at.elapsed() < LOCK_TIMEOUT
        {
            std::thread::sleep(LOCK_RETRY_DELAY);
        }
        let mut entries = Vec::new();
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            let name = entry.file_name();
            let generation = name.to_str().and_then(|name| name.split_once('-')?.0.parse().ok());
            if let Some(generation) =
                generation.map(Generation).filter(|&old| old < self.generation)
                && let Some((path, original, _)) = read_entry(&entry.path())?
            {
                // Removals come first and begin with the deepest path; creations end with it.
                let depth = path.iter().count() as isize;
                let order = if matches!(original, Original::Absent) { -depth } else { depth };
                entries.push((Reverse(generation), order, entry.path()));
            }
        }
        entries.sort_unstable();
        for (_, _, entry_path) in entries {
            if let Some((path, original, content)) = read_entry(&entry_path)? {
                restore_original(&path, original, content)?;
                let _ = fs::remove_file(entry_path);
            }
        }
        Ok(())
    }
}

/// Removes the originals of temporary files that `job`, which has ended, has kept on this host.
pub fn remove_undo_log(job: JobId) {
    let log = UndoLog::new(&UnstagedDirectories::new(&[]), job, Generation(0));
    log.list_directories().for_each(|directory| drop(fs::remove_dir_all(directory)));
}

/// Other users can create entries in a temporary directory.
fn is_own_directory(path: &Path) -> bool {
    let user_id = rustix::process::geteuid().as_raw();
    path.symlink_metadata().is_ok_and(|entry| entry.is_dir() && entry.uid() == user_id)
}

fn write_entry(entry_path: &Path, path: &Path) -> io::Result<bool> {
    let (original, content) = match path.symlink_metadata() {
        Err(_) => (Original::Absent, None),
        Ok(entry) if entry.is_dir() => (Original::Directory { mode: entry.mode() }, None),
        Ok(entry) if entry.is_symlink() => {
            (Original::SymbolicLink { target: path.read_link()?.into_os_string().into_vec() }, None)
        }
        Ok(entry) => match entry.is_file().then(|| File::open(path)) {
            Some(Ok(file)) => {
                let (mode, modification_time) = (entry.mode(), entry.modified()?);
                (Original::File { mode, modification_time }, Some(file))
            }
            Some(Err(error)) if error.kind() == ErrorKind::NotFound => (Original::Absent, None),
            Some(Err(error)) if error.kind() != ErrorKind::PermissionDenied => return Err(error),
            // Each cut refuses a listed path that is unreadable or a special file.
            _ => return Ok(false),
        },
    };
    let directory = entry_path.parent().expect("an entry lies in a directory");
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    if !is_own_directory(directory) {
        return Err(io::Error::other(format!("{} belongs to another user", directory.display())));
    }
    let mut entry = NamedTempFile::new_in(directory)?;
    let header = postcard::to_stdvec_cobs(&(path.as_os_str().as_bytes(), original));
    entry.write_all(&header.map_err(io::Error::other)?)?;
    if let Some(mut content) = content {
        io::copy(&mut content, entry.as_file_mut())?;
    }
    match entry.persist_noclobber(entry_path) {
        Err(failure) if failure.error.kind() == ErrorKind::AlreadyExists => Ok(false),
        result => result.map(|_| true).map_err(Into::into),
    }
}

/// Returns `None` if another agent has applied the entry.
fn read_entry(entry_path: &Path) -> io::Result<Option<(PathBuf, Original, BufReader<File>)>> {
    let mut reader = match File::open(entry_path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => BufReader::new(result?),
    };
    let mut header = Vec::new();
    reader.read_until(0, &mut header)?;
    let (path, original) = postcard::from_bytes_cobs(&mut header).map_err(io::Error::other)?;
    Ok(Some((OsString::from_vec(path).into(), original, reader)))
}

fn restore_original(
    path: &Path,
    original: Original,
    mut content: BufReader<File>,
) -> io::Result<()> {
    // A directory can hold the files of other jobs.
    let remove_path = || drop(fs::remove_file(path).or_else(|_| fs::remove_dir(path)));
    match original {
        Original::Absent => remove_path(),
        Original::Directory { mode } => {
            fs::create_dir_all(path)?;
            if path.metadata()?.mode() != mode {
                fs::set_permissions(path, Permissions::from_mode(mode))?;
            }
        }
        Original::SymbolicLink { target } => {
            if path.read_link().ok().is_none_or(|link| link.as_os_str().as_bytes() != target) {
                remove_path();
                symlink(OsStr::from_bytes(&target), path)?;
            }
        }
        Original::File { mode, modification_time } => {
            let size_bytes = content.get_ref().metadata()?.len() - content.stream_position()?;
            let is_unchanged = path.symlink_metadata().is_ok_and(|entry| {
                (entry.mode(), entry.len(), entry.modified().ok())
                    == (mode, size_bytes, Some(modification_time))
            });
            if !is_unchanged {
                // A paused rank of the lost generation can still write the old inode.
                let directory = path.parent().expect("the path lies in a root");
                fs::create_dir_all(directory)?;
                let mut file = NamedTempFile::with_prefix_in(RESTORED_FILE_PREFIX, directory)?;
                io::copy(&mut content.by_ref(), file.as_file_mut())?;
                file.as_file().set_modified(modification_time)?;
                file.as_file().set_permissions(Permissions::from_mode(mode))?;
                file.persist(path)?;
            }
        }
    }
    Ok(())
}
