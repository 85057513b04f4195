//! Undoes in place what a lost generation has done to a temporary file that it has not created.
//!
//! Such a file can have other names, holders and writers, which a restore by name would detach or overwrite.
//! Its history therefore belongs to its inode, and lies beside the entries of the undo log:
//!
//! ```text
//! inodes/GENERATION-KEY/names/NAME   a link to each path by which the job has used the inode
//!     versions/EPOCH                 a copy from before the job's first change after that cut, or a
//!                                    dangling link with its revision if the file was too large
//!     links/EPOCH-NAME               whether NAME led to the inode before its first change after that cut
//!     logged-holders                 exists if the descriptors that the restore reopens record their writes
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Instant;

use respare_coding::compute_checksum;
use respare_output_client::open_files::HIDDEN_DIRECTORY;
use respare_publisher::attributes::{
    copy_file, create_timestamps, open_for_reading, open_handle, reopen_handle,
};
use respare_publisher::error::IoTolerance;
use respare_publisher::revision::Revision;
use respare_types::{Epoch, Generation};
use rustix::fs::futimens;
use walkdir::WalkDir;

use crate::append_log::Writes;
use crate::disk_space::get_available_bytes;
use crate::path_status::find_entry;
use crate::readers::compare_content;
use crate::write_reversal::{Reversal, revert_writes};

const HISTORIES_NAME: &str = "inodes";
/// A version may take this fraction of the available space.
const AVAILABLE_SPACE_DIVISOR: u64 = 8;
/// The limit for a file of the user's with one name, which a restore by name also gives the right content.
const MAX_UNLINKED_VERSION_BYTES: u64 = 16 << 20;
const LOGGED_HOLDERS_NAME: &str = "logged-holders";
const LINKED_VALUE: &str = "linked";

pub struct InodeHistory {
    directory: PathBuf,
    pub generation: Generation,
}

/// What [`InodeHistory::revert_content`] knows about the writes of other processes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ForeignWrites {
    Kept,
    PossiblyUndone,
}

fn format_key(generation: Generation, file: &Metadata) -> String {
    let identity = format!("{:?}", (file.dev(), file.ino(), file.created().ok()));
    format!("{}-{:016x}", generation.0, compute_checksum(identity.as_bytes()))
}

fn format_name_key(path: &Path) -> String {
    format!("{:016x}", compute_checksum(path.as_os_str().as_bytes()))
}

/// The first value stays.
fn create_marker(path: &Path, value: impl AsRef<Path>) -> io::Result<()> {
    fs::create_dir_all(path.parent().expect("a marker lies in a directory"))?;
    symlink(value, path).tolerate(ErrorKind::AlreadyExists).map(drop)
}

/// Lists the entries of `directory` that are named `NUMBER` or `NUMBER-REST`, in ascending order.
fn list_numbered_entries(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut entries = Vec::new();
    for entry in fs::read_dir(directory).tolerate(ErrorKind::NotFound)?.into_iter().flatten() {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|it| it.split('-').next()?.parse().ok());
        entries.extend(number.map(|number| (number, entry.path())));
    }
    entries.sort_unstable();
    Ok(entries)
}

impl InodeHistory {
    /// The history exists once it has a name.
    pub fn new(log_directory: &Path, generation: Generation, file: &Metadata) -> Self {
        let directory = log_directory.join(HISTORIES_NAME).join(format_key(generation, file));
        Self { directory, generation }
    }

    pub fn list_histories(log_directory: &Path) -> io::Result<Vec<Self>> {
        let entries = list_numbered_entries(&log_directory.join(HISTORIES_NAME))?.into_iter();
        Ok(entries.map(|(it, directory)| Self { directory, generation: Generation(it) }).collect())
    }

    pub fn is_started(&self) -> bool {
        self.directory.exists()
    }

    pub fn remove_history(&self) -> io::Result<()> {
        fs::remove_dir_all(&self.directory).tolerate(ErrorKind::NotFound).map(drop)
    }

    pub fn add_name(&self, path: &Path) -> io::Result<()> {
        create_marker(&self.directory.join("names").join(format_name_key(path)), path)
    }

    pub fn mark_logged_holders(&self) -> io::Result<()> {
        create_marker(&self.directory.join(LOGGED_HOLDERS_NAME), LOGGED_HOLDERS_NAME)
    }

    pub fn has_logged_holders(&self) -> bool {
        self.directory.join(LOGGED_HOLDERS_NAME).is_symlink()
    }

    /// Runs before a call after the cut of `epoch` adds or removes the name `path`.
    pub fn add_link_change(&self, path: &Path, epoch: Epoch) -> io::Result<()> {
        self.add_name(path)?;
        let marker = self.directory.join(format!("links/{}-{}", epoch.0, format_name_key(path)));
        create_marker(&marker, if self.is_inode_at(path) { LINKED_VALUE } else { "unlinked" })
    }

    /// Runs before the job can change the file at `path` after the cut of `epoch`.
    pub fn add_version(&self, path: &Path, epoch: Epoch, published_epoch: Epoch) -> io::Result<()> {
        let directory = self.directory.join("versions");
        let version = directory.join(epoch.0.to_string());
        if version.symlink_metadata().is_ok() {
            return Ok(());
        }
        for (old_epoch, old_version) in list_numbered_entries(&directory)? {
            if Epoch(old_epoch) < published_epoch {
                fs::remove_file(old_version).tolerate(ErrorKind::NotFound)?;
            }
        }
        let Some(file) = find_entry(path)? else { return Ok(()) };
        let is_replaceable = file.nlink() == 1 && file.uid() == rustix::process::geteuid().as_raw();
        let fits = (!is_replaceable || file.len() <= MAX_UNLINKED_VERSION_BYTES)
            && file.len() <= get_available_bytes(&self.directory) / AVAILABLE_SPACE_DIVISOR;
        // Another agent can be first, and its rank can then change the file during this copy.
        let copy_version = || {
            fs::create_dir_all(&directory)?;
            let copy = tempfile::Builder::new().make_in(&directory, |it| copy_file(path, it))?;
            io::Result::Ok(copy.persist_noclobber(&version)?)
        };
        match fits && copy_version().is_ok() {
            true => Ok(()),
            false => create_marker(&version, Revision::from_metadata(&file).format()),
        }
    }

    /// Returns whether the file at `path` has changed since `version`, which has no copy, and has another name.
    pub fn has_uncopied_change(version: &Path, path: &Path) -> io::Result<bool> {
        let file = path.symlink_metadata()?;
        Ok(file.nlink() > 1
            && version.is_symlink()
            && version.read_link()? != Path::new(&Revision::from_metadata(&file).format()))
    }

    /// Undoes such a change, or fails unless it consists of appends among `writes`, those of the job.
    pub fn truncate_appends(
        version: &Path,
        path: &Path,
        writes: Option<Writes<'_>>,
    ) -> io::Result<()> {
        let revision = version.read_link()?.to_str().and_then(Revision::parse);
        let mut file = open_for_reading(path)?;
        if let Some((Revision { length, modified, .. }, writes)) = revision.zip(writes)
            && writes.overwrites.is_empty()
            && file.metadata()?.len() > length
        {
            let mut tail = Vec::new();
            file.seek(SeekFrom::Start(length)).and_then(|_| file.read_to_end(&mut tail))?;
            if writes.subtract_appends(&tail, length, false).is_some_and(|rest| rest.is_empty()) {
                let writer = reopen_handle(&open_handle(path)?, true)?;
                writer.set_len(length).and_then(|()| writer.sync_all())?;
                // Only its owner can set the time of a file.
                let result =
                    futimens(&writer, &create_timestamps(modified)).map_err(io::Error::from);
                return result.tolerate(ErrorKind::PermissionDenied).map(drop);
            }
        }
        Err(io::Error::other(format!(
            "the temporary file {} has changed since the resumed epoch and was too large for a copy, so \
             its other hard links would keep the lost steps; keep it in the launch directory",
            path.display()
        )))
    }

    pub fn is_inode_at(&self, path: &Path) -> bool {
        let has_key = |file: Metadata| self.directory.ends_with(format_key(self.generation, &file));
        path.symlink_metadata().is_ok_and(has_key)
    }

    /// Returns each name, and whether it led to the inode at the cut of `epoch`.
    pub fn list_names(&self, epoch: Epoch) -> io::Result<BTreeMap<PathBuf, bool>> {
        let mut changes = list_numbered_entries(&self.directory.join("links"))?;
        changes.retain(|&(other, _)| Epoch(other) >= epoch);
        let mut names = BTreeMap::new();
        let markers = fs::read_dir(self.directory.join("names")).tolerate(ErrorKind::NotFound)?;
        for marker in markers.into_iter().flatten() {
            let path = marker?.path().read_link()?;
            let key = format_name_key(&path);
            let was_linked = match changes.iter().find(|it| it.1.to_string_lossy().ends_with(&key))
            {
                Some((_, change)) => change.read_link()? == Path::new(LINKED_VALUE),
                None => self.is_inode_at(&path),
            };
            names.insert(path, was_linked);
        }
        Ok(names)
    }

    /// Searches `directories` for a name that the job has not used. A link in the history would keep the inode
    /// reachable too, but the program would see it in `st_nlink`.
    pub fn search_other_name(&self, directories: &[&Path], deadline: Instant) -> Option<PathBuf> {
        let entries = directories.iter().flat_map(|directory| {
            let walk = WalkDir::new(directory).same_file_system(true).into_iter();
            walk.filter_entry(|it| {
                !it.file_name().as_bytes().starts_with(HIDDEN_DIRECTORY.as_bytes())
            })
        });
        let entries = entries.take_while(|_| Instant::now() < deadline).flatten();
        entries.map(walkdir::DirEntry::into_path).find(|path| self.is_inode_at(path))
    }

    /// Returns the version without the job's changes after the cut of `epoch`, or `None` if it has made none.
    /// The version does not exist if the file was too large.
    pub fn find_version(&self, epoch: Epoch) -> io::Result<Option<PathBuf>> {
        let mut versions = list_numbered_entries(&self.directory.join("versions"))?.into_iter();
        Ok(versions.find(|&(other, _)| Epoch(other) >= epoch).map(|(_, version)| version))
    }

    /// Undoes the job's changes of the file at `path` since `version`. These are `writes`, if all are known.
    pub fn revert_content(
        version: &Path,
        path: &Path,
        writes: Option<Writes<'_>>,
    ) -> io::Result<ForeignWrites> {
        let (mut original, file) = (open_for_reading(version)?, open_for_reading(path)?);
        let attributes = original.metadata()?;
        if file.metadata()?.mode() != attributes.mode() {
            file.set_permissions(attributes.permissions())?;
        }
        let mut reversal = Reversal::OnlyOwnWrites;
        if file.metadata()?.len() != attributes.len() || !compare_content(&original, &file)? {
            let mut writer: File = reopen_handle(&open_handle(path)?, true)?;
            reversal = match writes {
                Some(writes) if writes.is_empty() => Reversal::Done,
                Some(writes) => revert_writes(writes, &original, &file, &writer)?,
                None => Reversal::Ambiguous,
            };
            if reversal == Reversal::Done {
                return Ok(ForeignWrites::Kept);
            }
            original.rewind()?;
            let length = io::copy(&mut original, &mut writer)?;
            writer.set_len(length)?;
        }
        // Only its owner can set the time of a file.
        file.set_modified(attributes.modified()?).tolerate(ErrorKind::PermissionDenied)?;
        Ok(match reversal {
            Reversal::Ambiguous => ForeignWrites::PossiblyUndone,
            _ => ForeignWrites::Kept,
        })
    }
}
