//! What a rank has left in the temporary directories of its node.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use respare_image_abi::{FileId, InodeChange};
use rustix::fs::{AtFlags, CWD, FileType, OFlags, Stat, Timespec, Timestamps, UTIME_OMIT};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::file::{FileVersion, SavedPath};
use super::get_file_id;
use super::huge_page_file::is_on_hugetlbfs;
use super::scratch::ScratchTable;
use crate::error::{Context, Error, Obstacle};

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
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TemporaryEntry {
    path: SavedPath,
    content: Content,
    /// The numbers and the modification time of a directory or a link.
    status: Option<(FileId, (i64, i64))>,
}

/// In `paths`, a directory precedes its entries.
pub fn capture_entries(
    paths: &[PathBuf],
    scratch_table: &mut ScratchTable<'_>,
) -> Result<Vec<TemporaryEntry>, Obstacle> {
    let capture_entry = |path: &PathBuf| {
        let action = format_args!("save the temporary file {}", path.display());
        let status = match rustix::fs::lstat(path) {
            Err(Errno::NOENT | Errno::NOTDIR) => None,
            result => Some(result.context(action)?),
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

/// Restores all but the regular files. Directories are writable until [`restore_directory_modes`].
pub fn restore_entries(entries: &[TemporaryEntry]) -> Result<(), Error> {
    let is_absent = |entry: &&TemporaryEntry| matches!(entry.content, Content::Absent);
    // A repeated wrapper script can have made a directory read-only.
    let mut directories = entries.iter().filter(|entry| {
        matches!(entry.content, Content::Directory { .. }) && entry.path.as_path().is_dir()
    });
    directories.try_for_each(TemporaryEntry::restore)?;
    let absent_entries = entries.iter().rev().filter(is_absent);
    absent_entries
        .chain(entries.iter().filter(|entry| !is_absent(entry)))
        .try_for_each(TemporaryEntry::restore)
}

/// Makes the agent list the regular files again, since a restore can leave an equal one as it is.
pub fn announce_files(entries: &[TemporaryEntry]) {
    for entry in entries.iter().filter(|entry| matches!(entry.content, Content::File)) {
        let _ = entry.path.open_staged(OFlags::WRONLY);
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
            scratch_table.add_name(path, status);
            Ok(Content::File)
        }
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

impl TemporaryEntry {
    /// It makes each call through libc, so that the agent lists the path again.
    fn restore(&self) -> Result<(), Error> {
        let path = self.path.as_path();
        let result = match &self.content {
            Content::Absent => remove_entry(path),
            Content::Directory { mode } => fs::create_dir_all(path).and_then(|()| {
                fs::set_permissions(path, Permissions::from_mode(mode | OWNER_PERMISSIONS))
            }),
            Content::SymbolicLink(target) => replace_with_link(path, target.as_path()),
            Content::File => Ok(()),
        };
        result.context(format_args!("restore the temporary file {}", path.display()))
    }
}
