//! What a rank has left in the temporary directories of its node.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, OFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::file::SavedPath;
use super::huge_page_file::is_on_hugetlbfs;
use super::scratch::ScratchTable;
use crate::error::{Context, Error, Obstacle};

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
}

/// In `paths`, a directory precedes its entries.
pub fn capture_entries(
    paths: &[PathBuf],
    scratch_table: &mut ScratchTable<'_>,
) -> Result<Vec<TemporaryEntry>, Obstacle> {
    let capture_entry = |path: &PathBuf| {
        let content = capture_content(path, scratch_table)?;
        Ok(TemporaryEntry { path: SavedPath::new(path), content })
    };
    paths.iter().map(capture_entry).collect()
}

/// Restores all but the regular files.
pub fn restore_entries(entries: &[TemporaryEntry]) -> Result<(), Error> {
    let is_absent = |entry: &&TemporaryEntry| matches!(entry.content, Content::Absent);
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

fn capture_content(path: &Path, scratch_table: &mut ScratchTable<'_>) -> Result<Content, Obstacle> {
    let action = format_args!("save the temporary file {}", path.display());
    let status = match rustix::fs::lstat(path) {
        Err(Errno::NOENT | Errno::NOTDIR) => return Ok(Content::Absent),
        result => result.context(action)?,
    };
    match FileType::from_raw_mode(status.st_mode) {
        FileType::Directory => Ok(Content::Directory { mode: status.st_mode }),
        FileType::Symlink => {
            Ok(Content::SymbolicLink(SavedPath::new(&path.read_link().context(action)?)))
        }
        FileType::RegularFile
            if is_on_hugetlbfs(&status, || rustix::fs::statfs(path)).context(action)? =>
        {
            Err(Obstacle::transient(format!(
                "has not unlinked the hugetlbfs file {}",
                path.display()
            )))
        }
        FileType::RegularFile => {
            scratch_table.add_name(path, &status);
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
            Content::Directory { mode } => fs::create_dir_all(path)
                .and_then(|()| fs::set_permissions(path, Permissions::from_mode(*mode))),
            Content::SymbolicLink(target) => replace_with_link(path, target.as_path()),
            Content::File => Ok(()),
        };
        result.context(format_args!("restore the temporary file {}", path.display()))
    }
}
