//! Returns the temporary paths that a lost generation has changed to their state before that
//! generation. An image then adds what its rank had changed before the cut.
//!
//! The log lies in the temporary directory itself, so it is readable wherever the changes are
//! visible, also after the loss of a node that shares the directory. An entry is a file with a
//! header, which ends with its only zero byte, and the original content.
//!
//! The agent that applies the log can be paused, and resume after another one has applied it and
//! started ranks. It therefore reaches every path through a link to `/`, which its successor removes.

mod displaced_versions;
mod generation_fence;
mod in_place;
mod parent_handle;
mod reordering;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use respare_coding::compute_checksum;
use respare_output_client::private_directories::create_private_directories;
use respare_output_client::protocol::RESTORED_FILE_PREFIX;
use respare_publisher::directory::{OWNER_PERMISSIONS, generate_unique_name};
use respare_publisher::directory_inodes::InodeId;
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result};
use respare_publisher::nfs;
use respare_publisher::other_writers::has_writer;
use respare_types::{Epoch, Generation, JobId};
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use self::displaced_versions::{DisplacedVersions, Displacement, release_versions};
use self::in_place::InPlaceUndo;
use self::parent_handle::ParentHandle;
use crate::append_log::{ForeignAppends, fence_log, list_logs, remove_logs};
use crate::cache_entries;
use crate::inode_history::InodeHistory;
use crate::location::UnstagedDirectories;
use crate::path_status::{
    find_entry, has_symbolic_link_ancestor, is_absent, may_be_writable, tolerate_unreachable,
};
use crate::readers::compare_content;

/// How long an agent waits for the holder of the lock before it revokes the link of that holder.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(1);
const HUGE_PAGE_LOG_ROOT: &str = "/dev/shm";
const RAMFS_MAGIC: u32 = 0x8584_58f6;
const LINK_PREFIX: &str = "root";

#[derive(Serialize, Deserialize)]
enum Original {
    Absent,
    Directory {
        mode: u32,
    },
    SymbolicLink {
        target: Vec<u8>,
    },
    File {
        mode: u32,
        #[serde(with = "respare_rank_ipc::file_time")]
        modification_time: SystemTime,
    },
    UncopiedFile {
        length: u64,
        #[serde(with = "respare_rank_ipc::file_time")]
        modification_time: SystemTime,
    },
    /// No snapshot of regions holds the path, so only a rollback to this epoch or an earlier one removes it.
    AbsentAtCut(Epoch),
    /// A hard link beside the entry keeps the removed file.
    LinkedFile,
}

/// The log of one job, as one generation sees it.
#[derive(Clone)]
pub struct UndoLog {
    /// The directories that can hold a part of it.
    roots: Vec<PathBuf>,
    /// These cannot store an entry, so [`HUGE_PAGE_LOG_ROOT`] holds their part.
    huge_page_mounts: Vec<PathBuf>,
    caches: Vec<PathBuf>,
    name: String,
    generation: Generation,
    /// 0 if the generation starts fresh.
    pub resumed_epoch: Epoch,
}

impl UndoLog {
    pub fn new(directories: &UnstagedDirectories, job: JobId, generation: Generation) -> Self {
        let (roots, name) = (directories.list_saved_directories(), format!(".respare-undo-{job}"));
        Self {
            roots,
            huge_page_mounts: directories.huge_page_mounts.clone(),
            caches: directories.caches.clone(),
            name,
            generation,
            resumed_epoch: Epoch(0),
        }
    }

    pub fn is_huge_page_path(&self, path: &Path) -> bool {
        self.huge_page_mounts.iter().any(|mount| path.starts_with(mount))
    }

    pub fn find_entry_path(&self, path: &Path) -> Option<PathBuf> {
        let roots = self.roots.iter().filter(|root| path.starts_with(root) && path != *root);
        let root = roots.max_by_key(|root| root.as_os_str().len())?;
        let root = if self.is_huge_page_path(path) { Path::new(HUGE_PAGE_LOG_ROOT) } else { root };
        let key = compute_checksum(path.as_os_str().as_bytes());
        Some(self.choose_directory(root).join(format!("{}-{key:016x}", self.generation.0)))
    }

    /// Runs before a change of `path`. Returns `false` if it adds no entry, because another rank
    /// has added one or the change cannot succeed.
    pub fn add_entry(&self, path: &Path) -> Result<bool> {
        self.create_entry(path, true)
    }

    /// The same without the content. A restart from the beginning fails if the file has changed.
    pub fn add_uncopied_file(&self, path: &Path) -> Result<bool> {
        self.create_entry(path, false)
    }

    /// The same for the removal of a file, without a copy. Returns `false` also if a process can still write
    /// that file, or if it cannot be linked.
    pub fn add_linked_file(&self, path: &Path) -> Result<bool> {
        let entry_path = self.find_entry_path(path);
        let entry_path = entry_path.filter(|it| !it.exists() && has_writer(path) == Some(false));
        let Some(entry_path) = entry_path else { return Ok(false) };
        let link = cache_entries::get_linked_file_path(&entry_path);
        let keep_file = || {
            create_log_directory(entry_path.parent().expect("an entry lies in a directory"))?;
            create_private_directories(link.parent().expect("a link lies in a directory"))?;
            let result =
                tolerate_unreachable(fs::hard_link(path, &link).tolerate(ErrorKind::AlreadyExists));
            match result.tolerate(ErrorKind::CrossesDevices)?.flatten() {
                Some(_) => persist_entry(&entry_path, path, Original::LinkedFile, None),
                None => Ok(false),
            }
        };
        keep_file().context("keep the original of", path)
    }

    /// Runs before a rank with regions creates `path` after the cut of `epoch`.
    pub fn add_creation(&self, path: &Path, epoch: Epoch) -> Result<bool> {
        let entry_path = self.find_entry_path(path);
        let Some(entry_path) = entry_path.filter(|_| path.parent().is_some_and(may_be_writable))
        else {
            return Ok(false);
        };
        persist_entry(&entry_path, path, Original::AbsentAtCut(epoch), None)
            .context("record the creation of", path)
    }

    fn create_entry(&self, path: &Path, keeps_content: bool) -> Result<bool> {
        let Some(entry_path) = self.find_entry_path(path) else { return Ok(false) };
        // The rename of a directory creates it together with its entries.
        let may_hold_entry = |parent: &Path| {
            may_be_writable(parent)
                || self.was_absent(parent)
                || is_absent(parent) && self.has_entry(parent)
        };
        if entry_path.exists()
            || !(may_be_writable(path) || path.parent().is_some_and(may_hold_entry))
        {
            return Ok(false);
        }
        // Another rank adds its entry before it creates the file.
        if self.is_huge_page_path(path)
            && find_entry(path).context("inspect", path)?.is_some_and(|entry| entry.is_file())
            && !entry_path.exists()
        {
            return Err(OutputError::Unprotected(format!(
                "the program changes the existing hugetlbfs file {}, which a restore cannot roll back; \
                 use a new file and unlink it at once, or use MAP_HUGETLB",
                path.display()
            )));
        }
        write_entry(&entry_path, path, keeps_content).context("keep the original of", path)
    }

    /// Returns whether a rank of this generation has changed `path`.
    pub fn has_entry(&self, path: &Path) -> bool {
        self.find_entry_path(path).is_some_and(|entry_path| entry_path.exists())
    }

    /// Returns whether the next generation has already undone this one's changes of `path` for good.
    pub fn is_kept_by_successor(&self, path: &Path) -> bool {
        let generation = Generation(self.generation.0 + 1);
        let is_kept = |entry_path: PathBuf| cache_entries::is_kept(&entry_path, generation);
        self.find_entry_path(path).is_some_and(is_kept)
    }

    pub fn find_history(&self, file: &Metadata) -> Option<InodeHistory> {
        let histories =
            self.list_directories().map(|it| InodeHistory::new(&it, self.generation, file));
        histories.into_iter().find(InodeHistory::is_started)
    }

    /// Starts the history of `file` in the part of the log that covers `path`.
    pub fn start_history(&self, path: &Path, file: &Metadata) -> io::Result<Option<InodeHistory>> {
        let Some(entry_path) = self.find_entry_path(path) else { return Ok(None) };
        let directory = entry_path.parent().expect("an entry lies in a directory");
        let result = tolerate_unreachable(create_log_directory(directory))?;
        Ok(result.map(|()| InodeHistory::new(directory, self.generation, file)))
    }

    pub fn is_in_cache(&self, path: &Path) -> bool {
        self.caches.iter().any(|cache| path.starts_with(cache))
    }

    /// Records that `path` changes after the cut of `epoch`.
    pub fn add_cache_change(&self, path: &Path, epoch: Epoch) -> Result<()> {
        let entry_path = self.find_entry_path(path).filter(|entry_path| entry_path.exists());
        let add_change =
            |entry: PathBuf| cache_entries::add_change(&entry, epoch.max(self.resumed_epoch));
        entry_path.map_or(Ok(()), add_change).context("record a change of", path)
    }

    /// Returns the directory in which the preloaded library looks for the links to its logs.
    pub fn get_link_directory(&self) -> PathBuf {
        std::env::temp_dir().join(&self.name).join("links")
    }

    pub fn create_link_directory(&self) -> io::Result<PathBuf> {
        create_log_directory(&std::env::temp_dir().canonicalize()?.join(&self.name))?;
        create_private_directories(&self.get_link_directory()).map(|()| self.get_link_directory())
    }

    /// Lists the files that [`Self::undo_earlier_generations`] has left as they are.
    pub fn list_kept_paths(&self) -> Vec<PathBuf> {
        let directories =
            self.list_directories().filter(|it| is_own_directory(it).unwrap_or(false));
        directories.flat_map(|it| cache_entries::list_kept_paths(&it, self.generation)).collect()
    }

    /// Returns whether a rank of this generation has created `path`.
    pub fn was_absent(&self, path: &Path) -> bool {
        let entry = self.find_entry_path(path).map(|entry_path| read_entry(&entry_path));
        matches!(entry, Some(Ok(Some((_, Original::Absent, _)))))
    }

    /// `path` must be in the state that its entry records.
    pub fn remove_entry(&self, path: &Path) {
        let entry_path = self.find_entry_path(path);
        let _ = entry_path.inspect(|it| cache_entries::remove_markers(it)).map(fs::remove_file);
    }

    /// Returns the directory for new entries in `root`. Another user can have taken any name there.
    fn choose_directory(&self, root: &Path) -> PathBuf {
        let mut directory = root.join(&self.name);
        for index in 1u64.. {
            if is_absent(&directory) || is_own_directory(&directory).unwrap_or(true) {
                break;
            }
            directory = root.join(format!("{}-{index}", self.name));
        }
        directory
    }

    fn list_directories(&self) -> impl Iterator<Item = PathBuf> {
        self.roots.iter().map(|root| self.choose_directory(root))
    }

    /// Also lists those that are no longer chosen, because another user has released an earlier name.
    fn search_directories(&self) -> BTreeSet<PathBuf> {
        let entries = self.roots.iter().flat_map(fs::read_dir).flatten().flatten();
        let prefix = format!("{}-", self.name);
        let entries = entries.filter(|it| it.file_name().as_bytes().starts_with(prefix.as_bytes()));
        entries.map(|entry| entry.path()).chain(self.list_directories()).collect()
    }

    /// Applies and removes the entries of earlier generations.
    pub fn undo_earlier_generations(&self) -> Result<()> {
        let directories = self.search_directories();
        for directory in &directories {
            self.fence_earlier_generations(directory)
                .context("fence the changes listed in", directory)?;
        }
        let apply_to_all = |apply: &dyn Fn(&Path, &RootLink) -> io::Result<()>| {
            directories.iter().try_for_each(|directory| {
                Self::run_exclusively(directory, |link| apply(directory, link))
                    .context("undo the changes listed in", directory)
            })
        };
        apply_to_all(&|directory, link| self.finish_reorderings(directory, link))?;
        // A history can replace entries in any directory.
        apply_to_all(&|directory, link| InPlaceUndo::apply_histories(self, directory, link))?;
        apply_to_all(&|directory, link| self.apply_entries(directory, link))
    }

    /// No agent may start a rank while another one can still apply an entry.
    fn run_exclusively(
        directory: &Path,
        apply: impl Fn(&RootLink) -> io::Result<()>,
    ) -> io::Result<()> {
        while is_own_directory(directory)? {
            let (lock, started_at) = (File::open(directory)?, Instant::now());
            while flock(&lock, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK)
                && started_at.elapsed() < LOCK_TIMEOUT
            {
                std::thread::sleep(LOCK_RETRY_DELAY);
            }
            let link = RootLink::create(directory)?;
            let result = apply(&link);
            if link.remove()? {
                return result;
            }
        }
        Ok(())
    }

    fn apply_entries(&self, directory: &Path, link: &RootLink) -> io::Result<()> {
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
                let order = if matches!(original, Original::Absent | Original::AbsentAtCut(_)) {
                    -depth
                } else {
                    depth
                };
                entries.push((Reverse(generation), order, entry.path()));
            }
        }
        entries.sort_unstable();
        let root = directory.parent().expect("a log lies in a root");
        let mut displaced_versions = DisplacedVersions::new(directory, link);
        for (Reverse(generation), _, entry_path) in entries {
            if let Some((path, original, content)) = read_entry(&entry_path)? {
                // `path` was canonical, so it now names another file, which can be the user's, unless a
                // process has moved its directory and left a link.
                let parent = ParentHandle::open(&path)?;
                let is_redirected = has_symbolic_link_ancestor(&path, root)?
                    && !has_recorded_parent(&entry_path, &path)?
                    || !parent.as_ref().map_or(Ok(true), |it| it.contains_path(&path))?;
                let held_path = parent.as_ref().map_or(path.clone(), |it| it.get_entry_path(&path));
                let held_path = link.get_path(&held_path);
                // In a generation between the two, the rank can have changed another host's file.
                if !is_redirected
                    && generation.0 + 1 == self.generation.0
                    && path.symlink_metadata().is_ok_and(|entry| entry.is_file())
                    && (self.remove_own_appends(&entry_path, &path, &held_path, link)?
                        || cache_entries::is_unchanged_since(&entry_path, self.resumed_epoch)
                        || cache_entries::has_only_foreign_changes(
                            &entry_path,
                            &path,
                            self.resumed_epoch,
                        ))
                {
                    cache_entries::keep_path(&link.get_path(&entry_path), &path, self.generation)?;
                } else if !is_redirected
                    && !matches!(original, Original::AbsentAtCut(epoch) if epoch < self.resumed_epoch)
                    && (self.resumed_epoch == Epoch(0)
                        || !matches!(original, Original::UncopiedFile { .. }))
                {
                    let is_saved =
                        cache_entries::has_saved_revision(&entry_path, &path, self.resumed_epoch);
                    let keep_version = &mut || {
                        if !is_saved {
                            displaced_versions.add_version(&path, Displacement::Name);
                        }
                    };
                    let (path, entry_path) = (link.get_path(&path), link.get_path(&entry_path));
                    run_with_writable_parent(&path, || {
                        restore_original(&entry_path, &held_path, original, content, keep_version)
                    })?;
                }
                self.remove_applied_entry(&entry_path, link)?;
            }
        }
        Ok(())
    }

    fn remove_applied_entry(&self, entry_path: &Path, link: &RootLink) -> io::Result<()> {
        let logs = link.get_path(&cache_entries::get_append_logs_path(entry_path));
        // `respare verify` needs the logs of the appends that remain.
        remove_logs(&logs, |epoch| epoch >= self.resumed_epoch || !logs.is_symlink())?;
        let linked_file = cache_entries::get_linked_file_path(entry_path);
        fs::remove_file(link.get_path(&linked_file)).tolerate(ErrorKind::NotFound)?;
        fs::remove_file(link.get_path(entry_path))
    }

    /// Removes from `path` what the job has appended since the resumed cut, if that is its only change and
    /// another process has appended too. Returns whether the file now needs no other restore.
    fn remove_own_appends(
        &self,
        entry_path: &Path,
        path: &Path,
        linked_path: &Path,
        link: &RootLink,
    ) -> io::Result<bool> {
        let epoch = self.resumed_epoch;
        let Some(new_entry_path) = self.find_entry_path(path) else { return Ok(false) };
        let Ok(mut file) = File::open(linked_path) else { return Ok(false) };
        if file.metadata()?.nlink() > 1 || !cache_entries::has_only_logged_writes(entry_path, epoch)
        {
            return Ok(false);
        }
        let logs = list_logs(&cache_entries::get_append_logs_path(entry_path), |it| it >= epoch)?;
        let marker = fs::read_to_string(cache_entries::get_shared_marker_path(entry_path, epoch));
        let start = marker.ok().and_then(|text| text.parse().ok());
        let Some(foreign) = ForeignAppends::find(&file, &logs, start) else { return Ok(false) };
        // A rank of the lost generation can still run, and no image will overwrite what it appends.
        logs.iter().try_for_each(|log| fence_log(&link.get_path(log)))?;
        let directory = linked_path.parent().expect("the path lies in a root");
        let mut copy = NamedTempFile::with_prefix_in(RESTORED_FILE_PREFIX, directory)?;
        file.rewind()?;
        io::copy(&mut (&file).take(foreign.start), copy.as_file_mut())?;
        copy.as_file().set_permissions(file.metadata()?.permissions())?;
        // The other process can have appended during the copy.
        let foreign = ForeignAppends::find(&file, &logs, Some(foreign.start)).unwrap_or(foreign);
        nfs::write_and_close(copy.as_file().try_clone()?, &foreign.bytes)?;
        copy.persist(linked_path)?;
        // The image lacks these bytes at another rollback to this epoch too.
        let new_entry_path = link.get_path(&new_entry_path);
        write_entry(&new_entry_path, path, true)?;
        let marker = cache_entries::get_shared_marker_path(&new_entry_path, epoch);
        create_private_directories(marker.parent().expect("a marker lies in a directory"))?;
        nfs::write_file(marker, foreign.start.to_string()).map(|()| true)
    }
}

/// A symbolic link to `/` in the directory of a log.
struct RootLink(PathBuf);

impl RootLink {
    /// Also revokes all other links in `directory`.
    fn create(directory: &Path) -> io::Result<Self> {
        let link = directory.join(generate_unique_name(LINK_PREFIX));
        symlink("/", &link)?;
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            if entry.file_name().as_bytes().starts_with(LINK_PREFIX.as_bytes())
                && entry.path() != link
            {
                Self(entry.path()).remove()?;
            }
        }
        Ok(Self(link))
    }

    /// `path` is absolute.
    fn get_path(&self, path: &Path) -> PathBuf {
        self.0.iter().chain(path.iter().skip(1)).collect()
    }

    /// Returns `false` if the link was revoked. Its owner can then have made a directory there.
    fn remove(self) -> io::Result<bool> {
        let result = fs::remove_file(&self.0).tolerate(ErrorKind::IsADirectory);
        Ok(result.tolerate(ErrorKind::NotFound)?.flatten().is_some())
    }
}

/// Removes the originals of temporary files that `job`, which has ended, has kept on this host.
pub fn remove_undo_log(job: JobId) {
    let log = UndoLog::new(&UnstagedDirectories::new(&[]), job, Generation(0));
    for directory in log.search_directories() {
        if is_own_directory(&directory).unwrap_or(false) {
            release_versions(&directory);
            let _ = fs::remove_dir_all(directory);
        }
    }
}

/// Other users can create entries in a temporary directory.
fn is_own_directory(path: &Path) -> io::Result<bool> {
    let user_id = rustix::process::geteuid().as_raw();
    Ok(find_entry(path)?.is_some_and(|entry| entry.is_dir() && entry.uid() == user_id))
}

fn create_log_directory(directory: &Path) -> io::Result<()> {
    create_private_directories(directory)?;
    if !is_own_directory(directory)? {
        return Err(io::Error::other(format!("{} belongs to another user", directory.display())));
    }
    Ok(())
}

fn write_entry(entry_path: &Path, path: &Path, keeps_content: bool) -> io::Result<bool> {
    let (original, content) = match find_entry(path)? {
        None => (Original::Absent, None),
        Some(entry) if entry.is_dir() => (Original::Directory { mode: entry.mode() }, None),
        Some(entry) if entry.is_symlink() => {
            (Original::SymbolicLink { target: path.read_link()?.into_os_string().into_vec() }, None)
        }
        Some(entry) if !keeps_content => (
            Original::UncopiedFile { length: entry.len(), modification_time: entry.modified()? },
            None,
        ),
        Some(entry) => match entry.is_file().then(|| File::open(path)) {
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
    persist_entry(entry_path, path, original, content)
}

/// Returns `false` if `entry_path` exists.
fn persist_entry(
    entry_path: &Path,
    path: &Path,
    original: Original,
    content: Option<File>,
) -> io::Result<bool> {
    let directory = entry_path.parent().expect("an entry lies in a directory");
    create_log_directory(directory)?;
    let mut entry = NamedTempFile::new_in(directory)?;
    let header =
        postcard::to_stdvec_cobs(&(path.as_os_str().as_bytes(), original, read_parent_id(path)));
    entry.write_all(&header.map_err(io::Error::other)?)?;
    if let Some(mut content) = content {
        io::copy(&mut content, entry.as_file_mut())?;
    }
    nfs::close_file(entry.as_file().try_clone()?)?;
    match entry.persist_noclobber(entry_path) {
        Err(failure) if failure.error.kind() == ErrorKind::AlreadyExists => Ok(false),
        result => result.map(|_| true).map_err(Into::into),
    }
}

/// Returns the inode number of the directory of `path`, and a value that tells it from a later one with that number.
fn read_parent_id(path: &Path) -> Option<(u64, u64)> {
    // The last component of a path is not followed for a file handle.
    let path = path.parent()?.join(".");
    let parent = path.metadata().ok()?;
    if parent.created().is_ok_and(|time| time == SystemTime::UNIX_EPOCH) {
        return None;
    }
    // ramfs has neither birth times nor file handles, but takes its inode numbers from a counter.
    let is_on_ramfs = || rustix::fs::statfs(&path).is_ok_and(|it| it.f_type as u32 == RAMFS_MAGIC);
    let checksum = InodeId::read(&path, &parent).map(|id| id.checksum);
    Some((parent.ino(), checksum.or_else(|| is_on_ramfs().then_some(0))?))
}

/// Returns whether `path` leads into the directory that it was in when its entry was made.
fn has_recorded_parent(entry_path: &Path, path: &Path) -> io::Result<bool> {
    let mut header = Vec::new();
    BufReader::new(File::open(entry_path)?).read_until(0, &mut header)?;
    let header = postcard::from_bytes_cobs::<(Vec<u8>, Original, Option<_>)>(&mut header);
    Ok(header.is_ok_and(|(.., id)| id.is_some() && id == read_parent_id(path)))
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

/// The lost generation can have made the directory of `path` read-only.
pub fn run_with_writable_parent(
    path: &Path,
    change: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    let parent = path.parent().expect("the path lies in a root");
    match find_entry(parent)?.filter(|entry| entry.mode() & OWNER_PERMISSIONS != OWNER_PERMISSIONS)
    {
        Some(entry) if is_own_directory(parent)? => {
            fs::set_permissions(parent, Permissions::from_mode(entry.mode() | OWNER_PERMISSIONS))?;
            change().and(fs::set_permissions(parent, entry.permissions()))
        }
        _ => change(),
    }
}

/// It calls `keep_version` before it removes or replaces the entry at `path`.
fn restore_original(
    entry_path: &Path,
    path: &Path,
    original: Original,
    mut content: BufReader<File>,
    keep_version: &mut dyn FnMut(),
) -> io::Result<()> {
    // A directory can hold the files of other jobs.
    let mut remove_path = || {
        keep_version();
        let result = match find_entry(path)? {
            Some(entry) if entry.is_dir() => fs::remove_dir(path),
            _ => fs::remove_file(path),
        };
        tolerate_unreachable(result.tolerate(ErrorKind::DirectoryNotEmpty)).map(drop)
    };
    match original {
        Original::Absent | Original::AbsentAtCut(_) => remove_path()?,
        Original::LinkedFile => {
            let link = cache_entries::get_linked_file_path(entry_path);
            // An interrupted rollback has moved it back already.
            if find_entry(&link)?.is_some() {
                remove_path()?;
                create_private_directories(path.parent().expect("the path lies in a root"))?;
                fs::rename(link, path)?;
            }
        }
        Original::UncopiedFile { length, modification_time } => {
            let revision = find_entry(path)?.map(|entry| (entry.len(), entry.modified().ok()));
            if revision != Some((length, Some(modification_time))) {
                return Err(io::Error::other(format!(
                    "the program has updated the temporary file {:?}, which was too large for a copy, \
                     so a restart would apply that update twice",
                    path.file_name().unwrap_or_default()
                )));
            }
        }
        Original::Directory { mode } => {
            if find_entry(path)?.is_some_and(|entry| !entry.is_dir()) {
                remove_path()?;
            }
            create_private_directories(path)?;
            if path.metadata()?.mode() != mode {
                fs::set_permissions(path, Permissions::from_mode(mode))?;
            }
        }
        Original::SymbolicLink { target } => {
            if path.read_link().ok().is_none_or(|link| link.as_os_str().as_bytes() != target) {
                remove_path()?;
                create_private_directories(path.parent().expect("the path lies in a root"))?;
                symlink(OsStr::from_bytes(&target), path)?;
            }
        }
        Original::File { mode, modification_time } => {
            let start = content.stream_position()?;
            let size_bytes = content.get_ref().metadata()?.len() - start;
            // On tmpfs, a write through a mapping need not change the time.
            let is_unchanged = path.symlink_metadata().is_ok_and(|entry| {
                (entry.mode(), entry.len(), entry.modified().ok())
                    == (mode, size_bytes, Some(modification_time))
            }) && File::open(path)
                .and_then(|file| compare_content(&mut content, file))
                .unwrap_or(false);
            if !is_unchanged {
                content.seek(io::SeekFrom::Start(start))?;
                // A paused rank of the lost generation can still write the old inode.
                let directory = path.parent().expect("the path lies in a root");
                create_private_directories(directory)?;
                let mut file = NamedTempFile::with_prefix_in(RESTORED_FILE_PREFIX, directory)?;
                io::copy(&mut content.by_ref(), file.as_file_mut())?;
                file.as_file().set_modified(modification_time)?;
                file.as_file().set_permissions(Permissions::from_mode(mode))?;
                if find_entry(path)?.is_some_and(|entry| entry.is_dir()) {
                    remove_path()?;
                }
                keep_version();
                file.persist(path)?;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_log(root: &Path, generation: u64) -> UndoLog {
        UndoLog {
            roots: vec![root.into()],
            huge_page_mounts: Vec::new(),
            caches: Vec::new(),
            resumed_epoch: Epoch(0),
            name: "log".into(),
            generation: Generation(generation),
        }
    }

    /// Makes `statx` fail with `errno` on the calling thread.
    fn break_inspection(errno: i32) {
        use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
        let create = |code: u32, k: u32| libc::sock_filter { code: code as u16, jt: 0, jf: 1, k };
        let mut instructions = [
            create(BPF_LD | BPF_W | BPF_ABS, 0),
            create(BPF_JMP | BPF_JEQ, libc::SYS_statx as u32),
            create(BPF_RET, libc::SECCOMP_RET_ERRNO | errno as u32),
            create(BPF_RET, libc::SECCOMP_RET_ALLOW),
        ];
        let program = libc::sock_fprog { len: 4, filter: instructions.as_mut_ptr() };
        rustix::thread::set_no_new_privs(true).unwrap();
        // SAFETY: the kernel only reads `program`.
        let status = unsafe { libc::prctl(libc::PR_SET_SECCOMP, 2u64, &raw const program) };
        assert_eq!(status, 0);
    }

    #[test]
    fn failed_inspection_is_not_an_absent_file() {
        for errno in [libc::EIO, libc::ESTALE] {
            let root = tempfile::tempdir().unwrap();
            let path = root.path().join("file");
            fs::write(&path, "original").unwrap();
            let use_log = || {
                break_inspection(errno);
                assert!(create_log(root.path(), 0).add_entry(&path).is_err());
                assert!(create_log(root.path(), 1).undo_earlier_generations().is_err());
            };
            std::thread::scope(|scope| drop(scope.spawn(use_log)));
            create_log(root.path(), 1).undo_earlier_generations().unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), "original");
        }
    }

    #[test]
    fn changed_uncopied_file_fails_only_a_fresh_start() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("file");
        fs::write(&path, "original").unwrap();
        assert!(create_log(root.path(), 0).add_uncopied_file(&path).unwrap());
        create_log(root.path(), 1).undo_earlier_generations().unwrap();
        assert!(create_log(root.path(), 1).add_uncopied_file(&path).unwrap());
        fs::write(&path, "changed").unwrap();
        assert!(create_log(root.path(), 2).undo_earlier_generations().is_err());
        let log = UndoLog { resumed_epoch: Epoch(1), ..create_log(root.path(), 2) };
        log.undo_earlier_generations().unwrap();
    }

    #[test]
    fn rollback_completes_an_interrupted_reordering() {
        let root = tempfile::tempdir().unwrap();
        let [first, second, temporary] = ["first", "second", "away"].map(|it| root.path().join(it));
        for path in [&first, &second] {
            fs::create_dir(path).and_then(|()| fs::write(path.join("input"), "original")).unwrap();
            create_log(root.path(), 0).add_reordered_entry(path, &temporary).unwrap();
        }
        fs::rename(&second, &temporary).unwrap();
        create_log(root.path(), 0).undo_earlier_generations().unwrap();
        assert!(temporary.exists());
        create_log(root.path(), 1).undo_earlier_generations().unwrap();
        assert_eq!(fs::read_to_string(second.join("input")).unwrap(), "original");
        assert!(!temporary.exists());
    }

    #[test]
    fn another_host_can_reach_the_root_through_a_link() {
        let parent = tempfile::tempdir().unwrap();
        let [first_root, second_root] = ["first", "second"].map(|name| parent.path().join(name));
        fs::create_dir(&first_root).unwrap();
        let path = first_root.join("file");
        assert!(create_log(&first_root, 0).add_entry(&path).unwrap());
        fs::write(&path, "lost").unwrap();
        fs::rename(&first_root, &second_root).unwrap();
        symlink(&second_root, &first_root).unwrap();
        create_log(&second_root.canonicalize().unwrap(), 1).undo_earlier_generations().unwrap();
        assert!(!path.exists());
    }

    #[test]
    fn resumed_agent_changes_no_file_of_its_successor() {
        let root = tempfile::tempdir().unwrap();
        let paths = ["new", "old"].map(|name| root.path().join(name));
        fs::write(&paths[1], "original").unwrap();
        let (old_log, directory) = (create_log(root.path(), 0), root.path().join("log"));
        let entries = paths.each_ref().map(|path| {
            assert!(old_log.add_entry(path).unwrap());
            fs::write(path, "lost").unwrap();
            read_entry(&old_log.find_entry_path(path).unwrap()).unwrap().unwrap()
        });
        let paused_link = RootLink::create(&directory).unwrap();

        create_log(root.path(), 1).undo_earlier_generations().unwrap();
        assert!(!paths[0].exists());
        assert_eq!(fs::read_to_string(&paths[1]).unwrap(), "original");
        paths.iter().for_each(|path| fs::write(path, "current").unwrap());
        for (path, original, content) in entries {
            let _ = restore_original(
                &directory,
                &paused_link.get_path(&path),
                original,
                content,
                &mut || {},
            );
            assert_eq!(fs::read_to_string(path).unwrap(), "current");
        }
        assert!(!paused_link.remove().unwrap());
    }
}
