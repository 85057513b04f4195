//! The versions of code files that an agent holds open.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use respare_publisher::directory::{
    OutputDirectory, list_directory, list_generations, report_damage,
};
use respare_publisher::error::{IoContext, Result, is_outage_error};
use respare_rank_ipc::FileDigest;
use respare_types::JobId;
use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};

use super::copies::{copy_to_origin, list_unfinished_copies, open_copy, store_copy};
use crate::outside::is_installed;

pub const LISTS_DIRECTORY: &str = "code";
/// Limits the descriptors of an agent. A change of a further file is only detected.
const MAX_HELD_FILE_COUNT: usize = 512;
/// A script up to this size is copied to memory, because an editor can overwrite it in place.
const MAX_COPIED_SCRIPT_BYTES: u64 = 1 << 20;
/// After a node has joined, the holders of a replaced file start to copy it within this time.
const COPY_START_TIMEOUT: Duration = Duration::from_secs(5);
/// A copy whose length stays the same for this time is abandoned.
const COPY_PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
const COPY_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The files that local ranks have reported, between their first seal and the first saved epoch.
static REPORTED_FILES: Mutex<BTreeMap<CodeFile, Arc<File>>> = Mutex::new(BTreeMap::new());
/// When this agent has first opened the listed files.
static FIRST_HOLD_TIME: OnceLock<Instant> = OnceLock::new();
/// The files that this agent holds, by the directory of their lists. They outlive its incarnations.
static HELD_FILES: Mutex<BTreeMap<PathBuf, Arc<[HeldFile]>>> = Mutex::new(BTreeMap::new());

/// Equal for the copies of a file on different hosts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileVersion {
    length: u64,
    digest: FileDigest,
    /// Present only if `digest` is unknown.
    modified_at: Option<(u64, u32)>,
}

impl FileVersion {
    fn read(file: &File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        let digest = FileDigest::compute(file, &metadata);
        let time = (metadata.mtime() as u64, metadata.mtime_nsec() as u32);
        let modified_at = (digest == FileDigest::Unknown).then_some(time);
        Ok(Self { length: metadata.len(), digest, modified_at })
    }
}

/// Returns `None` unless `path` leads to a readable regular file.
pub fn open_version(path: &Path) -> Option<(File, FileVersion)> {
    let file = path.is_file().then(|| File::open(path))?.ok()?;
    let version = FileVersion::read(&file).ok()?;
    Some((file, version))
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CodeFile {
    /// The first field, so that programs and scripts are held before libraries.
    pub is_library: bool,
    /// The path as the process has given it.
    pub name: OsString,
    pub absolute_path: OsString,
    pub canonical_path: OsString,
    pub version: FileVersion,
}

impl CodeFile {
    /// `code_files.rs` of the preloaded library has the same rule for paths.
    fn is_python_module(&self) -> bool {
        let path = self.absolute_path.to_string_lossy();
        !self.is_library && (path.contains("/lib/python") || path.contains("/lib64/python"))
    }

    /// Returns `false` for a part of the system or of a Python installation.
    fn is_user_file(&self) -> bool {
        !is_installed(self.canonical_path.as_ref()) && !self.is_python_module()
    }
}

pub struct HeldFile {
    pub description: CodeFile,
    /// `None` if this agent has not found that version.
    pub file: Option<Arc<File>>,
    /// Whether `file` is an executable that uses `$ORIGIN`, and could not be put in its directory.
    has_lost_origin: bool,
}

impl HeldFile {
    /// Opens a file of the user that a process has just reported, unless `open_count` has reached the limit.
    pub fn hold_reported(description: CodeFile, open_count: usize) -> Self {
        let is_held = open_count < MAX_HELD_FILE_COUNT && description.is_user_file();
        let file = is_held.then(|| Self::open(&description)).flatten().map(Arc::new);
        Self { description, file, has_lost_origin: false }
    }

    fn open(description: &CodeFile) -> Option<File> {
        let (file, version) = open_version(description.canonical_path.as_ref())?;
        let mut magic = [0; 4];
        let is_binary = file.read_exact_at(&mut magic, 0).is_ok() && magic == *b"\x7fELF";
        if version != description.version {
            return None;
        } else if is_binary || version.length > MAX_COPIED_SCRIPT_BYTES {
            return Some(file);
        }
        let mut copy = File::from(memfd_create("respare-script", MemfdFlags::CLOEXEC).ok()?);
        let metadata = file.metadata().ok()?;
        io::copy(&mut file.take(version.length), &mut copy).ok()?;
        copy.set_permissions(metadata.permissions()).ok()?;
        copy.set_modified(metadata.modified().ok()?).ok().map(|()| copy)
    }

    pub fn is_replaced(&self) -> bool {
        let CodeFile { absolute_path, canonical_path, version, .. } = &self.description;
        let read_version = |path: &OsString| open_version(path.as_ref()).map(|(_, actual)| actual);
        // A link that is missing can be the job's own, which the repeated initialization creates again.
        let is_retargeted = || {
            canonical_path != absolute_path
                && read_version(absolute_path).is_some_and(|actual| actual != *version)
        };
        self.file.as_ref().is_some_and(|file| {
            (read_version(canonical_path) != Some(*version) || is_retargeted())
                && FileVersion::read(file).is_ok_and(|actual| actual == *version)
        })
    }

    pub fn get_descriptor_path(&self) -> Option<String> {
        Some(format!("/proc/{}/fd/{}", std::process::id(), self.file.as_ref()?.as_raw_fd()))
    }
}

/// Runs at the first seal. It stores the files that the user has replaced already, which no other agent finds.
pub fn keep_reported_files(directory: &OutputDirectory, files: Vec<HeldFile>) {
    if let Err(error) = files.iter().try_for_each(|file| store_copy(directory, file)) {
        tracing::warn!("cannot keep the first version of a replaced program file: {error}");
    }
    let files = files.into_iter().filter_map(|held| Some((held.description, held.file?)));
    *REPORTED_FILES.lock().expect("no holder panics") = files.collect();
}

/// Like [`get_held_files`], and waits for the copies that other agents store for a new member.
pub fn wait_for_held_files(directory: &OutputDirectory) -> Result<Arc<[HeldFile]>> {
    let (mut copies, mut changed_at) = (Vec::new(), None);
    loop {
        let current_copies = list_unfinished_copies(directory)?;
        let files = get_held_files(directory)?;
        if current_copies != copies {
            (copies, changed_at) = (current_copies, Some(Instant::now()));
        }
        let timeout = if copies.is_empty() { COPY_START_TIMEOUT } else { COPY_PROGRESS_TIMEOUT };
        let is_missing = |held: &HeldFile| held.file.is_none() && held.description.is_user_file();
        if !files.iter().take(MAX_HELD_FILE_COUNT).any(is_missing)
            || changed_at.or(FIRST_HOLD_TIME.get().copied()).is_none_or(|it| it.elapsed() > timeout)
        {
            return Ok(files);
        }
        std::thread::sleep(COPY_POLL_INTERVAL);
    }
}

/// Opens the listed files at the first call. The lists are complete once an epoch is saved.
pub fn get_held_files(directory: &OutputDirectory) -> Result<Arc<[HeldFile]>> {
    let mut held_files = HELD_FILES.lock().expect("no holder panics");
    let generations = list_generations(&directory.staging.join(LISTS_DIRECTORY))?;
    let Some((_, path)) = generations.into_iter().max() else { return Ok(Arc::default()) };
    let entry = match held_files.entry(path) {
        Entry::Occupied(mut entry) => {
            add_copies(directory, entry.get_mut());
            return Ok(entry.get().clone());
        }
        Entry::Vacant(entry) => entry,
    };
    let mut descriptions = BTreeSet::<CodeFile>::new();
    for path in list_directory(entry.key())? {
        let list = postcard::from_bytes::<Vec<CodeFile>>(&fs::read(&path).context("read", &path)?);
        descriptions.extend(list.map_err(|error| report_damage(&path, error.to_string()))?);
    }
    let mut descriptions = Vec::from_iter(descriptions);
    // The modules of an installation must not displace the program's own files.
    descriptions.sort_by_key(CodeFile::is_python_module);
    FIRST_HOLD_TIME.get_or_init(Instant::now);
    let mut reported = std::mem::take(&mut *REPORTED_FILES.lock().expect("no holder panics"));
    let files = descriptions.into_iter().enumerate().map(|(index, description)| {
        let open_file =
            || reported.remove(&description).or_else(|| HeldFile::open(&description).map(Arc::new));
        let file = (index < MAX_HELD_FILE_COUNT).then(open_file).flatten();
        HeldFile { description, file, has_lost_origin: false }
    });
    let files = entry.insert(files.collect());
    add_copies(directory, files);
    Ok(files.clone())
}

/// Holds the copies that other agents have stored of the versions that this one has not found.
fn add_copies(directory: &OutputDirectory, files: &mut Arc<[HeldFile]>) {
    let open_missing = |(index, held): (usize, &HeldFile)| {
        let is_missing = held.file.is_none() && index < MAX_HELD_FILE_COUNT;
        is_missing.then(|| open_copy(directory, held.description.version))?
    };
    let copies = Vec::from_iter(files.iter().enumerate().map(open_missing));
    if copies.iter().any(Option::is_some) {
        let add_copy = |(held, copy): (&HeldFile, Option<File>)| {
            let description = held.description.clone();
            let Some(copy) = copy else {
                return HeldFile { description, file: held.file.clone(), ..*held };
            };
            let result = copy_to_origin(&copy, &description);
            let has_lost_origin = result.is_err();
            let file = Some(Arc::new(result.ok().flatten().unwrap_or(copy)));
            HeldFile { description, file, has_lost_origin }
        };
        *files = files.iter().zip(copies).map(add_copy).collect();
    }
}

/// Returns whether a process that asks for `path` gets `version` from this agent.
pub fn is_version_held(
    directory: &OutputDirectory,
    path: &OsStr,
    version: FileVersion,
) -> Result<bool> {
    Ok(get_held_files(directory)?.iter().any(|held| {
        held.description.absolute_path == path
            && held.description.version == version
            && held.is_replaced()
    }))
}

/// Maps those of `paths` that have been replaced or removed to the versions that this process holds. Call it
/// once the job has a saved epoch.
pub fn find_first_versions<'a>(
    output_directory: &Path,
    job_id: JobId,
    paths: impl Iterator<Item = &'a Path>,
) -> Result<BTreeMap<PathBuf, PathBuf>> {
    let files = get_held_files(&OutputDirectory::new(output_directory, job_id))?;
    let replaced_files =
        Vec::from_iter(files.iter().filter(|file| file.is_replaced() && !file.has_lost_origin));
    let find_version = |path: &Path| {
        let resolved_path = path
            .canonicalize()
            .ok()
            .or_else(|| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?)));
        let held = replaced_files.iter().find(|held| {
            let CodeFile { absolute_path, canonical_path, .. } = &held.description;
            path == absolute_path || resolved_path.as_ref().is_some_and(|it| it == canonical_path)
        })?;
        Some((path.to_owned(), held.get_descriptor_path()?.into()))
    };
    Ok(paths.filter_map(find_version).collect())
}

/// Describes the error of a code file of the job whose file system has an outage. The loader reports that as an absent file.
pub fn find_code_file_outage(output_directory: &Path, job_id: JobId) -> Option<String> {
    let files = get_held_files(&OutputDirectory::new(output_directory, job_id)).ok()?;
    files.iter().find_map(|held| {
        let path = Path::new(&held.description.absolute_path);
        let result = File::open(path).and_then(|file| file.read_at(&mut [0], 0));
        let error = result.err().filter(is_outage_error)?;
        Some(format!("cannot read {}: {error}", path.display()))
    })
}

/// Every agent calls it once the job has a saved epoch, since any of them can get ranks later, and again
/// whenever the members change. A new one cannot find the files that were replaced before.
pub fn hold_code_files(output_directory: &Path, job_id: JobId) {
    // Many agents can join at once, and each asks for the copies.
    static COPY_LOCK: Mutex<()> = Mutex::new(());
    let _guard = COPY_LOCK.lock().expect("no holder panics");
    let directory = OutputDirectory::new(output_directory, job_id);
    let store_copies =
        |files: Arc<[HeldFile]>| files.iter().try_for_each(|it| store_copy(&directory, it));
    if let Err(error) = get_held_files(&directory).and_then(store_copies) {
        tracing::debug!("cannot hold the program's files before a restore: {error}");
    }
}
