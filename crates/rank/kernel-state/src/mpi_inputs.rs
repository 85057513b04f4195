//! What `MPI_Init` finds in the temporary directories, where a wrapper script can have put a parameter file,
//! a session directory or the library itself.
//!
//! The ranks restore their files together, which needs MPI. So each rank first gives its `MPI_Init` what the
//! first one had, and the files of the cut replace that afterwards.

use std::collections::BTreeSet;
use std::ffi::{CStr, OsStr};
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::time::SystemTime;

use respare_output_client::private_directories::create_private_directories;
use respare_output_client::protocol::RESTORED_FILE_PREFIX;
use rustix::fs::{MemfdFlags, OFlags};
use rustix::io::{DupFlags, Errno};
use serde::{Deserialize, Serialize};

use crate::descriptors::{SavedPath, reopen_descriptor};
use crate::error::{Context, Error};
use crate::ownership::install_descriptor;

/// `MPI_Init` opens thousands of files there, and libc does so while it allocates.
const SYSTEM_DIRECTORIES: [&[u8]; 4] = [b"/proc/", b"/sys/", b"/etc/", b"/usr/"];

static IS_OBSERVING: AtomicBool = AtomicBool::new(false);
static OBSERVER: Mutex<Observer> =
    Mutex::new(Observer { opened_paths: BTreeSet::new(), substitutes: Vec::new() });

struct Observer {
    opened_paths: BTreeSet<PathBuf>,
    /// The first content of each file that has another one now.
    substitutes: Vec<(PathBuf, File)>,
}

#[derive(Serialize, Deserialize)]
enum Content {
    Directory,
    SymbolicLink(SavedPath),
    File(#[serde(with = "serde_bytes")] Vec<u8>),
}

#[derive(Serialize, Deserialize)]
struct Entry {
    path: SavedPath,
    mode: u32,
    content: Content,
}

/// A directory precedes its entries.
#[derive(Default, Serialize, Deserialize)]
pub struct MpiInputs(Vec<Entry>);

fn lock_observer() -> MutexGuard<'static, Observer> {
    OBSERVER.lock().expect("no holder panics")
}

/// Runs when the lower half has opened `path` for reading as `number`.
pub(crate) fn observe_open(path: &CStr, number: RawFd) {
    if IS_OBSERVING.load(Relaxed)
        && SYSTEM_DIRECTORIES.iter().all(|start| !path.to_bytes().starts_with(start))
        && let Ok(path) = rustix::fs::readlink(format!("/proc/self/fd/{number}"), Vec::new())
    {
        let (path, mut observer) = (Path::new(OsStr::from_bytes(path.as_bytes())), lock_observer());
        if let Some((_, file)) = observer.substitutes.iter().find(|(other, _)| other == path) {
            reopen_descriptor(file, OFlags::RDONLY)
                .and_then(|file| install_descriptor(file, number, DupFlags::CLOEXEC))
                .expect("a memfd can be opened again");
        }
        observer.opened_paths.insert(path.into());
    }
}

/// Returns the result of `initialize`, and the paths that it has opened for reading.
fn run_observed<R>(
    substitutes: Vec<(PathBuf, File)>,
    initialize: impl FnOnce() -> R,
) -> (R, BTreeSet<PathBuf>) {
    lock_observer().substitutes = substitutes;
    IS_OBSERVING.store(true, Relaxed);
    let result = initialize();
    IS_OBSERVING.store(false, Relaxed);
    let mut observer = lock_observer();
    observer.substitutes.clear();
    (result, std::mem::take(&mut observer.opened_paths))
}

impl Entry {
    /// Returns `None` unless `path` is a directory or a symbolic link.
    fn read_name(path: &Path) -> Option<Self> {
        let metadata = path.symlink_metadata().ok()?;
        let content = match metadata.is_dir() {
            true => Content::Directory,
            false => Content::SymbolicLink(SavedPath::new(&path.read_link().ok()?)),
        };
        Some(Self { path: SavedPath::new(path), mode: metadata.mode() & 0o7777, content })
    }

    /// Returns `None` unless `path` is a regular file from before `started_at`. A later one is MPI's own.
    fn read_file(path: &Path, started_at: SystemTime) -> Option<Self> {
        let metadata = path.metadata().ok().filter(|it| it.is_file())?;
        let content = Content::File(fs::read(path).ok()?);
        let is_older = metadata.modified().is_ok_and(|time| time < started_at);
        is_older.then(|| Self {
            path: SavedPath::new(path),
            mode: metadata.mode() & 0o7777,
            content,
        })
    }

    /// Replaces nothing, so other ranks can do the same meanwhile. Returns a substitute for a file that
    /// has other content.
    fn create(&self) -> io::Result<Option<File>> {
        let path = self.path.as_path();
        let directory = path.parent().unwrap_or(path);
        create_private_directories(directory)?;
        let result = match &self.content {
            _ if path.symlink_metadata().is_ok() => Ok(()),
            Content::Directory => fs::DirBuilder::new().mode(self.mode | 0o700).create(path),
            Content::SymbolicLink(target) => symlink(target.as_path(), path),
            Content::File(bytes) => {
                let mut file =
                    tempfile::NamedTempFile::with_prefix_in(RESTORED_FILE_PREFIX, directory)?;
                file.write_all(bytes)?;
                file.as_file().set_permissions(Permissions::from_mode(self.mode))?;
                file.persist_noclobber(path).map(drop).map_err(|error| error.error)
            }
        };
        result.or_else(|error| {
            (error.kind() == ErrorKind::AlreadyExists).then_some(()).ok_or(error)
        })?;
        match &self.content {
            Content::File(bytes) if fs::read(path)? != *bytes => {
                let mut file =
                    File::from(rustix::fs::memfd_create(c"mpi-input", MemfdFlags::CLOEXEC)?);
                file.write_all(bytes).map(|()| Some(file))
            }
            _ => Ok(None),
        }
    }
}

impl MpiInputs {
    /// Runs the first `MPI_Init`. `temporary_paths` are those of the rank, and `list_scratch_files` returns
    /// the files of the job among the opened paths, together with the loaded libraries that it has written.
    pub fn record<R>(
        temporary_paths: &[PathBuf],
        initialize: impl FnOnce() -> R,
        list_scratch_files: impl FnOnce(BTreeSet<PathBuf>) -> BTreeSet<PathBuf>,
    ) -> (R, Self) {
        let mut entries =
            Vec::from_iter(temporary_paths.iter().filter_map(|it| Entry::read_name(it)));
        let started_at = SystemTime::now();
        let (result, opened_paths) = run_observed(Vec::new(), initialize);
        let files = list_scratch_files(opened_paths);
        entries.extend(files.iter().filter_map(|path| Entry::read_file(path, started_at)));
        (result, Self(entries))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds the removed inputs to the sorted `temporary_paths`, which omit the oldest removals. A restore must remove
    /// what [`Self::provide`] creates of them.
    pub fn add_removed_paths(&self, mut temporary_paths: Vec<PathBuf>) -> Vec<PathBuf> {
        let is_absent = |path: &&Path| rustix::fs::lstat(*path).is_err_and(|it| it == Errno::NOENT);
        let paths = self.0.iter().map(|entry| entry.path.as_path());
        for path in paths.filter(is_absent) {
            if let Err(index) = temporary_paths.binary_search_by(|it| it.as_path().cmp(path)) {
                temporary_paths.insert(index, path.into());
            }
        }
        temporary_paths
    }

    /// Runs a later `MPI_Init`.
    pub fn provide<R>(&self, initialize: impl FnOnce() -> R) -> Result<R, Error> {
        let mut substitutes = Vec::new();
        for entry in &self.0 {
            let path = entry.path.as_path();
            let file =
                entry.create().context(format_args!("create {} for MPI_Init", path.display()))?;
            substitutes.extend(file.map(|file| (path.into(), file)));
        }
        Ok(run_observed(substitutes, initialize).0)
    }
}
