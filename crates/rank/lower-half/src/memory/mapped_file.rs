//! The files that an image refers to instead of holding their bytes: executables, libraries, inputs.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::ffi::{CString, OsStr, OsString};
use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::os::fd::FromRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use respare_image_abi::PAGE_BYTES;
use respare_image_abi::system_call::{check_result, invoke};
use respare_output_client::Agent;
use respare_output_client::protocol::{Operation, PathCall, ProgramPath, Reply};
use respare_rank_ipc::{FileDigest, ReferencedFile, file_time};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::file_copy;
use super::maps::{MappingStatistics, MapsEntry};

const PRELOAD_PREFIX: &[u8] = b"/memfd:respare-preload";
/// The limit on the libraries of which an image holds a copy.
pub(super) const MAX_LATE_LIBRARY_BYTES: usize = 16 << 20;
/// A package manager, and not the user, replaces the libraries in these.
const SYSTEM_DIRECTORIES: [&str; 4] = ["/usr/lib", "/usr/lib64", "/lib", "/lib64"];

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MappedFile {
    path: OsString,
    length: u64,
    #[serde(with = "file_time")]
    modified_at: SystemTime,
    digest: FileDigest,
    /// That of a library which the agents do not hold. A restore uses it if the file has changed.
    content: Option<ByteBuf>,
}

/// Identifies mapped files, and finds them again in another process.
pub(crate) struct FileCatalog {
    /// The libraries that the agent preloads. They are memfds, whose paths differ between agents.
    preload_paths: Vec<PathBuf>,
    /// When the process started. A file that has changed since is the job's own work.
    started_at: SystemTime,
    /// By inode and time of change. `None` for a scratch file.
    digests: HashMap<(u64, SystemTime), Option<FileDigest>>,
    /// The page size of each file system, by its device numbers.
    page_sizes: HashMap<(u32, u32), usize>,
    /// The files of the first image, whose versions the agents hold. After a restore, those without a copy in its image.
    initial_paths: OnceLock<HashSet<OsString>>,
}

impl FileCatalog {
    pub fn new(preload_list: &[u8], started_at: SystemTime) -> Self {
        let paths = preload_list.split(|byte| b" :".contains(byte));
        let paths = paths.filter(|path| path.starts_with(b"/proc/"));
        let preload_paths = paths.map(|path| OsStr::from_bytes(path).into()).collect();
        Self {
            preload_paths,
            started_at,
            digests: HashMap::new(),
            page_sizes: HashMap::new(),
            initial_paths: OnceLock::new(),
        }
    }

    /// Only the first call has an effect.
    pub(super) fn record_initial_files(&self, files: &[MappedFile]) {
        let files = files.iter().filter(|file| file.content.is_none());
        self.initial_paths.get_or_init(|| files.map(|file| file.path.clone()).collect());
    }

    /// Adds the content to `library` if it is the user's own, is mapped since after the first image, and has at most
    /// `max_bytes`. Returns the length of that copy.
    pub(super) fn copy_late_library(&self, library: &mut MappedFile, max_bytes: usize) -> usize {
        let path = Path::new(&library.path);
        if self.initial_paths.get().is_none_or(|paths| paths.contains(&library.path))
            || library.length > max_bytes as u64
            || SYSTEM_DIRECTORIES.iter().any(|directory| path.starts_with(directory))
        {
            return 0;
        }
        library.content = library.read_own_content();
        library.content.as_ref().map_or(0, |content| content.len())
    }

    pub(super) fn find_page_bytes(&mut self, entry: &MapsEntry<'_>) -> io::Result<usize> {
        match self.page_sizes.entry(entry.device) {
            Entry::Occupied(known) => Ok(*known.get()),
            // hugetlbfs has no block device.
            Entry::Vacant(_) if entry.device.0 != 0 => Ok(PAGE_BYTES),
            Entry::Vacant(unknown) => {
                let statistics = MappingStatistics::read()?;
                Ok(*unknown.insert(statistics.get_bytes(entry.range.start, "KernelPageSize:")?))
            }
        }
    }

    /// Returns `None` unless other hosts can be expected to have the file of `entry`.
    pub(super) fn identify_file(&mut self, entry: &MapsEntry<'_>) -> Option<MappedFile> {
        let is_preload = entry.name.starts_with(PRELOAD_PREFIX);
        let (file, metadata) = self.iterate_candidates(entry.get_path()).find_map(|path| {
            let file = open_unstaged(path).ok()?;
            let metadata = file.metadata().ok()?;
            (metadata.is_file() && metadata.ino() == entry.inode).then_some((file, metadata))
        })?;
        let change_time = Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
        let changed_at = SystemTime::UNIX_EPOCH + change_time;
        let is_staged = entry.get_path().components().any(|name| name.as_os_str() == ".respare");
        if is_staged || changed_at > self.started_at && !is_preload {
            return None;
        }
        let digest = (*self.digests.entry((entry.inode, changed_at)).or_insert_with(|| {
            // The wrapper script of another rank can have written it before this process started.
            (!is_scratch_file(entry.get_path())).then(|| FileDigest::compute(&file, &metadata))
        }))?;
        let (path, modified_at) = (entry.get_path().into(), metadata.modified().ok()?);
        Some(MappedFile { path, length: metadata.len(), modified_at, digest, content: None })
    }

    fn iterate_candidates<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = &'a Path> {
        let is_preload = path.as_os_str().as_bytes().starts_with(PRELOAD_PREFIX);
        let preloads = self.preload_paths.iter().filter(move |_| is_preload);
        preloads.map(PathBuf::as_path).chain((!is_preload).then_some(path))
    }

    /// Opens this host's copy of `saved`. An error completes "cannot restore rank N: ...".
    pub(super) fn open_file(&self, saved: &MappedFile) -> Result<File, String> {
        let path = Path::new(&saved.path);
        let mut problem = "differs from the file that the saved process had mapped".to_owned();
        // A removed program is still the executable of this process.
        let candidates = self.iterate_candidates(path).chain([Path::new("/proc/self/exe")]);
        let held_path = std::iter::once_with(|| find_held_path(path)).flatten();
        for candidate in candidates.map(Path::to_owned).chain(held_path) {
            match open_unstaged(&candidate).and_then(|file| Ok((file.metadata()?, file))) {
                Ok((metadata, file)) if saved.is_same_file(&file, &metadata) => return Ok(file),
                Ok(_) => {}
                Err(error) => problem = format!("cannot be opened: {error}"),
            }
        }
        let copy = saved.content.as_ref().and_then(|content| file_copy::create_file(content).ok());
        copy.ok_or_else(|| format!("{} {problem}", path.display()))
    }
}

/// Returns the path at which the agent offers the first version of `path`, if the user has replaced it.
pub(crate) fn find_held_path(path: &Path) -> Option<PathBuf> {
    let path = path.as_os_str().as_bytes().into();
    let path = ProgramPath { base: Vec::new(), path, base_descriptor: None };
    let operation = Operation::Path(PathCall::Inspect { path, flags: 0 });
    let mut reply = Agent::from_environment().and_then(|agent| agent.call(operation)).ok()?;
    if let Reply::Identified { reply: inner_reply, .. } = reply {
        reply = *inner_reply;
    }
    if let Reply::Path(path) = reply { Some(OsStr::from_bytes(&path).into()) } else { None }
}

/// Returns whether any rank of this host has changed the temporary file `path`.
pub(crate) fn is_scratch_file(path: &Path) -> bool {
    let operation = Operation::FindScratchFile { path: path.as_os_str().as_bytes().into() };
    let call_agent = || Agent::from_environment()?.call(operation);
    !path.starts_with("/usr/lib") && matches!(call_agent(), Ok(Reply::Path(_)))
}

impl MappedFile {
    /// Returns `None` if another user owns the file, or if it has changed.
    fn read_own_content(&self) -> Option<ByteBuf> {
        let mut file = open_unstaged(Path::new(&self.path)).ok()?;
        let is_own = file.metadata().ok()?.uid() == rustix::process::geteuid().as_raw();
        let mut content = is_own.then(|| vec![0; self.length as usize])?;
        file.read_exact(&mut content).ok()?;
        let metadata = file.metadata().ok()?;
        ((metadata.len(), metadata.modified().ok()?) == (self.length, self.modified_at))
            .then(|| ByteBuf::from(content))
    }

    /// Returns whether the job has removed or replaced the file, which this epoch will publish.
    pub fn is_superseded(&self) -> bool {
        !self.path.as_bytes().starts_with(PRELOAD_PREFIX)
            && match std::fs::metadata(&self.path) {
                Ok(visible) => {
                    (visible.len(), visible.modified().ok())
                        != (self.length, Some(self.modified_at))
                }
                Err(error) => {
                    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
                }
            }
    }

    /// Returns `None` for a library that the agent or the image provides.
    pub fn describe_reference(&self) -> Option<ReferencedFile> {
        (!self.path.as_bytes().starts_with(PRELOAD_PREFIX) && self.content.is_none()).then(|| {
            ReferencedFile {
                path: self.path.clone(),
                size_bytes: self.length,
                modified_at: self.modified_at,
            }
        })
    }

    fn is_same_file(&self, file: &File, metadata: &Metadata) -> bool {
        metadata.len() == self.length
            && match self.digest {
                FileDigest::Content(_) | FileDigest::Unknown
                    if metadata.modified().ok() == Some(self.modified_at) =>
                {
                    true
                }
                FileDigest::Unknown => false,
                digest => FileDigest::compute(file, metadata) == digest,
            }
    }
}

/// Bypasses the staging library, which would substitute the job's working copy. A FIFO or a device
/// does not block the call.
fn open_unstaged(path: &Path) -> io::Result<File> {
    let path = CString::new(path.as_os_str().as_bytes())?;
    let flags = (libc::O_RDONLY | libc::O_CLOEXEC | libc::O_NONBLOCK | libc::O_NOCTTY) as usize;
    // SAFETY: `path` is a string, and the new descriptor has no other owner.
    unsafe {
        let descriptor = check_result(invoke(libc::SYS_open, [path.as_ptr() as usize, flags]))?;
        Ok(File::from_raw_fd(descriptor as i32))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_with_another_time_is_accepted_only_with_equal_content() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("input");
        std::fs::write(&path, "first").unwrap();
        let line =
            format!("0-1000 r--p 0 0:0 {} {}", path.metadata().unwrap().ino(), path.display());
        let entry = MapsEntry::parse(line.as_bytes()).unwrap();
        assert!(FileCatalog::new(b"", SystemTime::UNIX_EPOCH).identify_file(&entry).is_none());
        let mut catalog = FileCatalog::new(b"", SystemTime::now() + Duration::from_secs(1));
        let saved = catalog.identify_file(&entry).unwrap();
        for (content, is_accepted) in [("first", true), ("other", false)] {
            std::fs::write(&path, content).unwrap();
            File::open(&path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            assert_eq!(catalog.open_file(&saved).is_ok(), is_accepted, "{content}");
        }
    }
}
