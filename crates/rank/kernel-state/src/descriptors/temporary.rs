//! What a rank has left in the temporary directories of its node.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, OFlags};
use serde::{Deserialize, Serialize};

use super::OpenDescriptor;
use super::file::SavedPath;
use super::scratch_file::ScratchFile;
use crate::error::{Context, Error, Obstacle};
use crate::locations::Locations;
use crate::ownership::open_directly;

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Content {
    /// The rank has removed it, and a later step of the lost generation can have created it again.
    Absent,
    Directory {
        mode: u32,
    },
    SymbolicLink(SavedPath),
    File(ScratchFile),
    /// A file that is saved with its descriptors.
    Open,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TemporaryEntry {
    path: SavedPath,
    content: Content,
}

/// In `paths`, a directory precedes its entries.
pub fn capture_entries(
    paths: &[PathBuf],
    descriptors: &[OpenDescriptor],
    locations: &Locations,
) -> Result<Vec<TemporaryEntry>, Obstacle> {
    let is_open_file = |path: &PathBuf| {
        descriptors
            .iter()
            .any(|open| open.path == *path && open.get_type() == FileType::RegularFile)
    };
    let capture_entry = |path: &PathBuf| {
        let content =
            if is_open_file(path) { Content::Open } else { capture_content(path, locations)? };
        Ok(TemporaryEntry { path: SavedPath::new(path), content })
    };
    paths.iter().map(capture_entry).collect()
}

pub fn restore_entries(entries: &[TemporaryEntry]) -> Result<(), Error> {
    let is_absent = |entry: &&TemporaryEntry| matches!(entry.content, Content::Absent);
    let absent_entries = entries.iter().rev().filter(is_absent);
    absent_entries
        .chain(entries.iter().filter(|entry| !is_absent(entry)))
        .try_for_each(TemporaryEntry::restore)
}

fn capture_content(path: &Path, locations: &Locations) -> Result<Content, Obstacle> {
    let action = format_args!("save the temporary file {}", path.display());
    let metadata = match path.symlink_metadata() {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(Content::Absent);
        }
        result => result.context(action)?,
    };
    if metadata.is_dir() {
        Ok(Content::Directory { mode: metadata.permissions().mode() })
    } else if metadata.is_symlink() {
        Ok(Content::SymbolicLink(SavedPath::new(&path.read_link().context(action)?)))
    } else if metadata.is_file() {
        let file = open_directly(path, OFlags::RDONLY).context(action)?;
        let status = rustix::fs::fstat(&file).context(action)?;
        let descriptor = OpenDescriptor::inspect(file.as_raw_fd(), status).context(action)?;
        ScratchFile::capture(&[&descriptor], &[], locations).map(Content::File)
    } else {
        Err(Obstacle::transient(format!("has created the special file {}", path.display())))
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

impl TemporaryEntry {
    /// It makes each call through libc, so that the agent lists the path again.
    fn restore(&self) -> Result<(), Error> {
        let path = self.path.as_path();
        let result = match &self.content {
            Content::Absent => remove_entry(path),
            Content::Directory { mode } => fs::create_dir_all(path)
                .and_then(|()| fs::set_permissions(path, Permissions::from_mode(*mode))),
            Content::SymbolicLink(target) => {
                remove_entry(path).and_then(|()| symlink(target.as_path(), path))
            }
            Content::File(file) => file.restore(&[]),
            Content::Open => Ok(()),
        };
        if matches!(self.content, Content::File(_) | Content::Open) {
            // A restore can leave an equal file as it is.
            let _ = self.path.open_staged(OFlags::WRONLY);
        }
        result.context(format_args!("restore the temporary file {}", path.display()))
    }
}
