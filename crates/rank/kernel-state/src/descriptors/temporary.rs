//! What a rank has left in the temporary directories of its node.

use std::collections::{HashMap, HashSet};
use std::env;
use std::ffi::CString;
use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use respare_image_abi::{FileId, InodeChange};
use respare_output_client::private_directories::create_private_directories;
use rustix::fs::{AtFlags, CWD, FileType, OFlags, Stat, Timespec, Timestamps, UTIME_OMIT};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::file::{FileVersion, SavedPath};
use super::get_file_id;
use super::huge_page_file::is_on_hugetlbfs;
use super::scratch::ScratchTable;
use crate::error::{Context, Error, Obstacle, check_result};

const OWNER_PERMISSIONS: u32 = 0o700;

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
#[derive(Default)]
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
    let mut links = AncestorLinks::create_for_restore(entries);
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
                entry.restore()?;
            }
            _ => {}
        }
    }
    let mut absent_entries = entries.iter().rev().filter(|entry| {
        matches!(entry.content, Content::Absent) && links.find_link(entry.path.as_path()).is_none()
    });
    absent_entries.try_for_each(TemporaryEntry::restore)
}

/// Creates all but the regular files, once all ranks have called [`remove_outdated_entries`]. Directories
/// are writable until [`restore_directory_modes`].
pub fn restore_entries(entries: &[TemporaryEntry]) -> Result<(), Error> {
    let mut links = AncestorLinks::create_for_restore(entries);
    for entry in entries.iter().filter(|entry| !matches!(entry.content, Content::Absent)) {
        // An image of version 0.3.0 can hold entries that the rank has read through its own link.
        if let Some(link) = links.find_link(entry.path.as_path())
            && entries.iter().all(|other| other.path.as_path() != link)
        {
            let cause = format!("the directory {} is now a symbolic link", link.display());
            return Err(io::Error::other(cause)).context(entry.describe_action());
        }
        entry.restore()?;
    }
    join_symbolic_links(entries)
}

/// Makes the symbolic links that had one inode hard links again. Another rank can do the same meanwhile.
fn join_symbolic_links(entries: &[TemporaryEntry]) -> Result<(), Error> {
    let mut first_paths = HashMap::new();
    for entry in entries.iter().filter(|entry| matches!(entry.content, Content::SymbolicLink(_))) {
        let (path, Some((id, _))) = (entry.path.as_path(), entry.status) else { continue };
        let first_path = *first_paths.entry(id).or_insert(path);
        if first_path != path
            && (remove_link(path).and_then(|()| fs::hard_link(first_path, path))).is_err()
        {
            entry.restore()?;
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
pub fn restore_directory_modes(entries: &[TemporaryEntry]) -> io::Result<()> {
    entries.iter().rev().try_for_each(|entry| match entry.content {
        Content::Directory { mode } if mode & OWNER_PERMISSIONS != OWNER_PERMISSIONS => {
            fs::set_permissions(entry.path.as_path(), Permissions::from_mode(mode))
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

fn remove_entry(path: &Path) -> io::Result<()> {
    let result = match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::IsADirectory => fs::remove_dir(path),
        result => result,
    };
    // A directory can hold the files of other ranks.
    let tolerated = [ErrorKind::NotFound, ErrorKind::NotADirectory, ErrorKind::DirectoryNotEmpty];
    result.or_else(|error| if tolerated.contains(&error.kind()) { Ok(()) } else { Err(error) })
}

/// Another rank can do the same meanwhile.
pub fn replace_with_link(path: &Path, target: &Path) -> io::Result<()> {
    match remove_entry(path).and_then(|()| symlink(target, path)) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists && path.is_symlink() => Ok(()),
        result => result,
    }
}

/// Another rank can have removed `path`, or replaced it with a directory.
fn remove_link(path: &Path) -> io::Result<()> {
    let tolerated = [ErrorKind::NotFound, ErrorKind::IsADirectory];
    fs::remove_file(path)
        .or_else(|error| if tolerated.contains(&error.kind()) { Ok(()) } else { Err(error) })
}

/// Keeps a directory at `path`, which another rank can create meanwhile.
fn replace_with_directory(path: &Path) -> io::Result<()> {
    if path.symlink_metadata().is_ok_and(|entry| !entry.is_dir()) {
        remove_link(path)?;
    }
    create_private_directories(path)
}

/// Another rank can do the same meanwhile.
fn create_special_file(path: &Path, mode: u32) -> io::Result<()> {
    if path.symlink_metadata().is_ok_and(|entry| (entry.mode() ^ mode) & libc::S_IFMT != 0) {
        remove_entry(path)?;
    }
    let name = CString::new(path.as_os_str().as_bytes())?;
    // SAFETY: `name` is a string.
    match check_result(unsafe { libc::mknod(name.as_ptr(), mode, 0) }) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => fs::set_permissions(path, Permissions::from_mode(mode & 0o7777)),
    }
}

impl TemporaryEntry {
    fn describe_action(&self) -> String {
        format!("restore the temporary file {}", self.path.as_path().display())
    }

    /// It makes each call through libc, so that the agent lists the path again.
    fn restore(&self) -> Result<(), Error> {
        let path = self.path.as_path();
        let result = match &self.content {
            Content::Absent => remove_entry(path),
            Content::Directory { mode } => replace_with_directory(path).and_then(|()| {
                fs::set_permissions(path, Permissions::from_mode(mode | OWNER_PERMISSIONS))
            }),
            Content::SymbolicLink(target) => replace_with_link(path, target.as_path()),
            Content::Special { mode } => create_special_file(path, *mode),
            Content::File => {
                if path.symlink_metadata().is_ok_and(|entry| entry.is_dir()) {
                    // Another rank can be first. If the directory remains, the file's restore fails.
                    let _ = fs::remove_dir(path);
                }
                Ok(())
            }
        };
        result.context(self.describe_action())
    }
}
