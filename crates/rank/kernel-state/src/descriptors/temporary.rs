//! What a rank has left in the temporary directories of its node.

use std::collections::{HashMap, HashSet};
use std::env;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use respare_image_abi::{FileId, InodeChange};
use respare_output_client::private_directories::create_private_directories;
use rustix::fs::{AtFlags, CWD, FileType, OFlags, Stat, Timespec, Timestamps, UTIME_OMIT};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::entry_handle::EntryHandle;
use super::file::{FileVersion, SavedPath};
use super::get_file_id;
use super::huge_page_file::is_on_hugetlbfs;
use super::scratch::ScratchTable;
use crate::error::{Context, Error, Obstacle};

const OWNER_PERMISSIONS: u32 = 0o700;
const ABSENT_ERRORS: [ErrorKind; 2] = [ErrorKind::NotFound, ErrorKind::NotADirectory];

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Content {
    /// The rank has removed it, and a later step of the lost generation can have created it again.
    Absent,
    Directory {
        mode: u32,
    },
    SymbolicLink(SavedPath),
    /// It is among the scratch files.
    File,
    /// A FIFO, or the file of a socket. `mode` includes that type.
    Special {
        mode: u32,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TemporaryEntry {
    path: SavedPath,
    content: Content,
    /// The numbers and the modification time of a directory or a link.
    status: Option<(FileId, (i64, i64))>,
}

/// Finds symbolic links among the ancestors of listed paths. The agent lists only canonical paths, so such
/// a link has replaced a directory, and leads to other files.
#[derive(Clone, Default)]
pub struct AncestorLinks {
    /// These paths and their ancestors need no inspection.
    trusted_paths: HashSet<PathBuf>,
}

impl AncestorLinks {
    /// Another host can reach a temporary directory itself through a link, which is none of `entries`.
    fn create_for_restore(entries: &[TemporaryEntry]) -> Self {
        let home = PathBuf::from(env::var_os("HOME").unwrap_or_default());
        let roots = ["/tmp", "/var/tmp", "/dev/shm", "/run/lock"].map(PathBuf::from).into_iter();
        let roots = (roots.chain([env::temp_dir(), home.join(".cache"), home.join(".nv")]))
            .chain(env::var_os("XDG_CACHE_HOME").map(PathBuf::from));
        let is_listed = |path: &Path| entries.iter().any(|entry| entry.path.as_path() == path);
        let mut trusted_paths = HashSet::new();
        for root in roots {
            let ancestors = Vec::from_iter(root.ancestors()).into_iter().rev();
            trusted_paths.extend(ancestors.take_while(|it| !is_listed(it)).map(PathBuf::from));
        }
        Self { trusted_paths }
    }

    /// Returns the outermost link above `path`.
    pub fn find_link<'a>(&mut self, path: &'a Path) -> Option<&'a Path> {
        let ancestors = path.ancestors().skip(1).take_while(|it| !self.trusted_paths.contains(*it));
        for ancestor in Vec::from_iter(ancestors).into_iter().rev() {
            // A call on `path` reports the same error.
            if FileType::from_raw_mode(rustix::fs::lstat(ancestor).ok()?.st_mode).is_symlink() {
                return Some(ancestor);
            }
            self.trusted_paths.insert(ancestor.into());
        }
        None
    }
}

/// Opens the entries that a restore changes.
pub struct EntryOpener<'a> {
    contents: HashMap<&'a Path, &'a Content>,
    /// It trusts only the temporary directories themselves.
    links: AncestorLinks,
}

impl<'a> EntryOpener<'a> {
    pub fn new(entries: &'a [TemporaryEntry]) -> Self {
        let contents = entries.iter().map(|entry| (entry.path.as_path(), &entry.content)).collect();
        Self { contents, links: AncestorLinks::create_for_restore(entries) }
    }

    /// Fails with `NotADirectory` if `path` is listed, and a symbolic link has replaced one of its ancestors.
    pub fn open_entry(&self, path: &Path) -> io::Result<EntryHandle> {
        loop {
            let handle = EntryHandle::open(path);
            if !self.contents.contains_key(path) {
                return handle;
            }
            // An image of version 0.3.0 can hold entries that the rank has read through its own link.
            if let Some(link) = self.links.clone().find_link(path)
                && !matches!(self.contents.get(link), Some(Content::SymbolicLink(_)))
            {
                let cause = format!("the directory {} is now a symbolic link", link.display());
                return Err(io::Error::new(ErrorKind::NotADirectory, cause));
            }
            let handle = handle?;
            if handle.is_current()? {
                return Ok(handle);
            }
        }
    }

    /// The same, but it creates missing ancestors.
    pub fn create_entry_parent(&self, path: &Path) -> io::Result<EntryHandle> {
        match self.open_entry(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                create_private_directories(path.parent().unwrap_or(path))?;
                self.open_entry(path)
            }
            result => result,
        }
    }
}

/// In `paths`, a directory precedes its entries.
pub fn capture_entries(
    paths: &[PathBuf],
    scratch_table: &mut ScratchTable<'_>,
) -> Result<Vec<TemporaryEntry>, Obstacle> {
    let mut links = AncestorLinks::default();
    let capture_entry = |path: &PathBuf| {
        let action = format_args!("save the temporary file {}", path.display());
        let status = match links.find_link(path).is_none().then(|| rustix::fs::lstat(path)) {
            None | Some(Err(Errno::NOENT | Errno::NOTDIR)) => None,
            Some(result) => Some(result.context(action)?),
        };
        let content = status
            .map_or(Ok(Content::Absent), |status| capture_content(path, &status, scratch_table))?;
        let status = status.filter(|_| !matches!(content, Content::File));
        let status = status
            .map(|status| (get_file_id(&status), FileVersion::new(&status).modification_time));
        Ok(TemporaryEntry { path: SavedPath::new(path), content, status })
    };
    paths.iter().map(capture_entry).collect()
}

/// Removes the absent entries, and the links in place of entries of another type. No rank may create a
/// link meanwhile.
pub fn remove_outdated_entries(entries: &[TemporaryEntry]) -> Result<(), Error> {
    let opener = EntryOpener::new(entries);
    let mut links = opener.links.clone();
    let remove_link = |path| opener.open_entry(path).and_then(|handle| remove_link(&handle));
    let remove_link = |path| tolerate_errors(remove_link(path), &ABSENT_ERRORS);
    for entry in entries {
        let path = entry.path.as_path();
        if matches!(entry.content, Content::SymbolicLink(_)) || links.find_link(path).is_some() {
            continue;
        }
        match rustix::fs::lstat(path).map(|status| FileType::from_raw_mode(status.st_mode)) {
            Ok(FileType::Symlink) => remove_link(path).context(entry.describe_action())?,
            // A paused process of the previous generation can hold it.
            Ok(FileType::Fifo) if matches!(entry.content, Content::Special { .. }) => {
                remove_link(path).context(entry.describe_action())?;
            }
            // A repeated wrapper script can have made a directory read-only.
            Ok(FileType::Directory) if matches!(entry.content, Content::Directory { .. }) => {
                entry.restore(&opener)?;
            }
            _ => {}
        }
    }
    let mut absent_entries = entries.iter().rev().filter(|entry| {
        matches!(entry.content, Content::Absent) && links.find_link(entry.path.as_path()).is_none()
    });
    absent_entries.try_for_each(|entry| entry.restore(&opener))
}

/// Creates all but the regular files, once all ranks have called [`remove_outdated_entries`]. Directories
/// are writable until [`restore_directory_modes`].
pub fn restore_entries(entries: &[TemporaryEntry], opener: &EntryOpener<'_>) -> Result<(), Error> {
    for entry in entries.iter().filter(|entry| !matches!(entry.content, Content::Absent)) {
        entry.restore(opener)?;
    }
    join_symbolic_links(entries, opener)
}

/// Makes the symbolic links that had one inode hard links again. Another rank can do the same meanwhile.
fn join_symbolic_links(entries: &[TemporaryEntry], opener: &EntryOpener<'_>) -> Result<(), Error> {
    let mut first_paths = HashMap::new();
    for entry in entries.iter().filter(|entry| matches!(entry.content, Content::SymbolicLink(_))) {
        let (path, Some((id, _))) = (entry.path.as_path(), entry.status) else { continue };
        let first_path = *first_paths.entry(id).or_insert(path);
        let join_link = || {
            let (first, handle) = (opener.open_entry(first_path)?, opener.open_entry(path)?);
            remove_link(&handle).and_then(|()| handle.create_hard_link(&first))
        };
        if first_path != path && join_link().is_err() {
            entry.restore(opener)?;
        }
    }
    Ok(())
}

/// Makes the agent list the regular files again, since a restore can leave an equal one as it is.
pub fn announce_files(entries: &[TemporaryEntry]) {
    for entry in entries.iter().filter(|entry| matches!(entry.content, Content::File)) {
        let _ = entry.path.open_staged(OFlags::WRONLY | OFlags::APPEND);
    }
}

/// All ranks must have restored their entries.
pub fn restore_directory_modes(
    entries: &[TemporaryEntry],
    opener: &EntryOpener<'_>,
) -> io::Result<()> {
    entries.iter().rev().try_for_each(|entry| match entry.content {
        Content::Directory { mode } if mode & OWNER_PERMISSIONS != OWNER_PERMISSIONS => {
            opener.open_entry(entry.path.as_path())?.set_mode(mode)
        }
        _ => Ok(()),
    })
}

/// Sets the times of the directories and links, and returns their new inodes. All ranks must have
/// restored their entries.
pub fn finish_entries(entries: &[TemporaryEntry]) -> Vec<InodeChange> {
    let finish_entry = |entry: &TemporaryEntry| {
        let (old, (tv_sec, tv_nsec)) = entry.status?;
        let (path, last_modification) = (entry.path.as_path(), Timespec { tv_sec, tv_nsec });
        let last_access = Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT };
        let times = Timestamps { last_access, last_modification };
        // Another job can own or remove a shared directory, and then also changes its time.
        let _ = rustix::fs::utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW);
        Some(InodeChange { old, new: get_file_id(&rustix::fs::lstat(path).ok()?) })
    };
    entries.iter().filter_map(finish_entry).collect()
}

fn capture_content(
    path: &Path,
    status: &Stat,
    scratch_table: &mut ScratchTable<'_>,
) -> Result<Content, Obstacle> {
    let action = format_args!("save the temporary file {}", path.display());
    match FileType::from_raw_mode(status.st_mode) {
        FileType::Directory => Ok(Content::Directory { mode: status.st_mode }),
        FileType::Symlink => {
            Ok(Content::SymbolicLink(SavedPath::new(&path.read_link().context(action)?)))
        }
        FileType::RegularFile
            if is_on_hugetlbfs(status, || rustix::fs::statfs(path)).context(action)? =>
        {
            Err(Obstacle::transient(format!(
                "has not unlinked the hugetlbfs file {}",
                path.display()
            )))
        }
        FileType::RegularFile => {
            scratch_table.add_changed_name(path, status);
            Ok(Content::File)
        }
        FileType::Fifo | FileType::Socket => Ok(Content::Special { mode: status.st_mode }),
        _ => Err(Obstacle::transient(format!("has created the special file {}", path.display()))),
    }
}

fn tolerate_errors(result: io::Result<()>, kinds: &[ErrorKind]) -> io::Result<()> {
    result.or_else(|error| if kinds.contains(&error.kind()) { Ok(()) } else { Err(error) })
}

fn remove_entry(handle: &EntryHandle) -> io::Result<()> {
    let result = match handle.remove_file() {
        Err(error) if error.kind() == ErrorKind::IsADirectory => handle.remove_directory(),
        result => result,
    };
    // A directory can hold the files of other ranks.
    tolerate_errors(tolerate_errors(result, &ABSENT_ERRORS), &[ErrorKind::DirectoryNotEmpty])
}

/// Another rank can do the same meanwhile.
fn replace_with_link(handle: &EntryHandle, target: &Path) -> io::Result<()> {
    match remove_entry(handle).and_then(|()| handle.create_symbolic_link(target)) {
        Err(error)
            if error.kind() == ErrorKind::AlreadyExists
                && handle.find_type() == Some(FileType::Symlink) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// Another rank can have removed the entry, or replaced it with a directory.
fn remove_link(handle: &EntryHandle) -> io::Result<()> {
    tolerate_errors(handle.remove_file(), &[ErrorKind::NotFound, ErrorKind::IsADirectory])
}

/// Keeps a directory, which another rank can create meanwhile.
fn replace_with_directory(handle: &EntryHandle, mode: u32) -> io::Result<()> {
    if handle.find_type().is_some_and(|file_type| !file_type.is_dir()) {
        remove_link(handle)?;
    }
    match handle.create_directory(OWNER_PERMISSIONS) {
        Err(error) if handle.find_type() != Some(FileType::Directory) => Err(error),
        _ => handle.set_mode(mode | OWNER_PERMISSIONS),
    }
}

/// Another rank can do the same meanwhile.
fn create_special_file(handle: &EntryHandle, mode: u32) -> io::Result<()> {
    if handle.find_type().is_some_and(|file_type| file_type != FileType::from_raw_mode(mode)) {
        remove_entry(handle)?;
    }
    tolerate_errors(handle.create_special_file(mode), &[ErrorKind::AlreadyExists])?;
    handle.set_mode(mode)
}

impl TemporaryEntry {
    fn describe_action(&self) -> String {
        format!("restore the temporary file {}", self.path.as_path().display())
    }

    /// Staging sees each change, so the agent lists the path again.
    fn restore(&self, opener: &EntryOpener<'_>) -> Result<(), Error> {
        let path = self.path.as_path();
        let restore_entry = || match &self.content {
            Content::Absent => tolerate_errors(
                opener.open_entry(path).and_then(|it| remove_entry(&it)),
                &ABSENT_ERRORS,
            ),
            Content::Directory { mode } => {
                replace_with_directory(&opener.create_entry_parent(path)?, *mode)
            }
            Content::SymbolicLink(target) => {
                replace_with_link(&opener.create_entry_parent(path)?, target.as_path())
            }
            Content::Special { mode } => {
                create_special_file(&opener.create_entry_parent(path)?, *mode)
            }
            Content::File => {
                let result = opener.open_entry(path).map(|handle| {
                    if handle.find_type() == Some(FileType::Directory) {
                        // Another rank can be first. If the directory remains, the file's restore fails.
                        let _ = handle.remove_directory();
                    }
                });
                tolerate_errors(result, &[ErrorKind::NotFound])
            }
        };
        restore_entry().context(self.describe_action())
    }
}
