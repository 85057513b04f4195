//! Keeps what a rollback removes from a temporary file, since Linux does not record who has written it.
//!
//! ```text
//! displaced/ID/path      a link to the file's path
//!     content            the file as the rollback has found it
//! ```
//!
//! At the job's end, the versions that can have another process's bytes move beside the log, and stay.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use respare_output_client::private_directories::create_private_directories;
use respare_publisher::attributes::copy_file;
use respare_publisher::directory::generate_unique_name;
use respare_publisher::error::IoTolerance;

use super::RootLink;
use crate::disk_space::get_available_bytes;
use crate::path_status::find_entry;
use crate::readers::compare_content;

const DIRECTORY_NAME: &str = "displaced";
const FINAL_DIRECTORY_PREFIX: &str = ".respare-displaced";
const PATH_NAME: &str = "path";
const CONTENT_NAME: &str = "content";
const MAX_VERSION_BYTES: u64 = 64 << 20;
const MAX_TOTAL_BYTES: u64 = 256 << 20;
/// All versions of a log may take this fraction of the available space.
const AVAILABLE_SPACE_DIVISOR: u64 = 8;
/// A version is charged this much for its directory.
const VERSION_OVERHEAD_BYTES: u64 = 8192;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Displacement {
    /// The rollback removes or replaces the name.
    Name,
    /// The rollback overwrites the inode.
    Content,
}

/// The versions in one directory of an undo log.
pub(super) struct DisplacedVersions<'a> {
    link: &'a RootLink,
    directory: PathBuf,
    remaining_bytes: u64,
}

fn list_versions(directory: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

impl<'a> DisplacedVersions<'a> {
    pub fn new(log_directory: &Path, link: &'a RootLink) -> Self {
        let directory = link.get_path(&log_directory.join(DIRECTORY_NAME));
        let files = list_versions(&directory).flat_map(|it| it.join(CONTENT_NAME).metadata());
        let used_bytes = files.map(|file| file.len() + VERSION_OVERHEAD_BYTES).sum();
        let limit_bytes =
            MAX_TOTAL_BYTES.min(get_available_bytes(log_directory) / AVAILABLE_SPACE_DIVISOR);
        Self { link, directory, remaining_bytes: limit_bytes.saturating_sub(used_bytes) }
    }

    /// Runs before the rollback changes `path`. Returns the directory of the new version, if `path` is a regular
    /// file within the limits. An error must not fail the rollback, so it causes a warning.
    pub fn add_version(&mut self, path: &Path, displacement: Displacement) -> Option<PathBuf> {
        let source = self.link.get_path(path);
        let file = source.symlink_metadata().ok().filter(|it| it.is_file())?;
        if !(1..=MAX_VERSION_BYTES).contains(&file.len()) {
            return None;
        }
        self.remaining_bytes =
            self.remaining_bytes.checked_sub(file.len() + VERSION_OVERHEAD_BYTES)?;
        let version = self.directory.join(generate_unique_name("version"));
        let content = version.join(CONTENT_NAME);
        // A link also gets the later writes of a process that holds the file open.
        let may_link = displacement == Displacement::Name && file.nlink() == 1;
        let result = create_private_directories(&version)
            .and_then(|()| symlink(path, version.join(PATH_NAME)))
            .and_then(|()| match may_link && fs::hard_link(&source, &content).is_ok() {
                true => Ok(()),
                false => copy_file(&source, &content).map(drop),
            });
        if let Err(error) = result.tolerate(ErrorKind::NotFound) {
            tracing::warn!("cannot keep {} as it was before the rollback: {error}", path.display());
        }
        Some(version)
    }
}

/// Returns the path of `version` if that file still exists, and does not start with the version's bytes.
fn find_differing_path(version: &Path) -> io::Result<Option<PathBuf>> {
    let path = version.join(PATH_NAME).read_link()?;
    if find_entry(&path)?.is_none_or(|entry| !entry.is_file()) {
        return Ok(None);
    }
    let content = File::open(version.join(CONTENT_NAME))?;
    Ok((!compare_content(content, File::open(&path)?)?).then_some(path))
}

/// Runs before the log in `log_directory` is removed. Several processes can do so at once.
pub(super) fn release_versions(log_directory: &Path) {
    let directory = log_directory.with_file_name(generate_unique_name(FINAL_DIRECTORY_PREFIX));
    if fs::rename(log_directory.join(DIRECTORY_NAME), &directory).is_err() {
        return;
    }
    let mut paths = Vec::new();
    for version in list_versions(&directory) {
        match find_differing_path(&version).tolerate(ErrorKind::NotFound).map(Option::flatten) {
            Ok(None) => drop(fs::remove_dir_all(version)),
            Ok(Some(path)) => paths.push(path),
            Err(_) => paths.push(version.join(PATH_NAME).read_link().unwrap_or(version)),
        }
    }
    paths.sort_unstable();
    paths.dedup();
    match paths.split_first() {
        None => drop(fs::remove_dir(directory)),
        Some((first, others)) => tracing::warn!(
            "a rollback has undone the writes to {} and to {} more temporary files; if another process has \
             written them too, its bytes are in {}, which you can otherwise remove",
            first.display(),
            others.len(),
            directory.display()
        ),
    }
}
