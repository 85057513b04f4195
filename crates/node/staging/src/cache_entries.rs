//! Spares the files in a cache, which other jobs share, that need no rollback.
//!
//! Beside the undo entry of such a file, a directory lists the epochs whose cuts the job's changes have
//! followed. If they all precede the resumed epoch, the file already has that epoch's state, apart from
//! what other processes have written. Neither the undo log nor an image then overwrites it.
//!
//! Any other temporary file without a usable `inode_history` is spared only if another process has changed it
//! and the job has not. For this, a cut leaves a marker with the file's revision, which the job's next
//! change removes.
//!
//! A file to which both the job and another process have only appended loses just the job's appends.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use respare_publisher::error::IoTolerance;
use respare_publisher::nfs;
use respare_publisher::revision::Revision;
use respare_types::{Epoch, Generation};

fn get_marker_path(entry_path: &Path, kind: &str) -> PathBuf {
    entry_path.with_file_name(kind).join(entry_path.file_name().unwrap_or_default())
}

/// Returns the directory for `append_log.rs`. Under `respare verify` it can be a link into the store.
pub fn get_append_logs_path(entry_path: &Path) -> PathBuf {
    get_marker_path(entry_path, "appends")
}

pub fn get_linked_file_path(entry_path: &Path) -> PathBuf {
    get_marker_path(entry_path, "removed")
}

/// Records a change that has no log, after the cut of `epoch`.
pub fn add_rewrite(entry_path: &Path, epoch: Epoch) -> io::Result<()> {
    let marker = get_marker_path(entry_path, "rewrites");
    fs::create_dir_all(marker.parent().unwrap_or(&marker))?;
    nfs::write_and_close(
        File::options().append(true).create(true).open(marker)?,
        epoch.0.to_ne_bytes(),
    )
}

/// Returns whether the job has changed the file only through logged descriptors since the cut of `epoch`.
pub fn has_only_logged_writes(entry_path: &Path, epoch: Epoch) -> bool {
    let marker =
        fs::read(get_marker_path(entry_path, "rewrites")).tolerate(io::ErrorKind::NotFound);
    marker.is_ok_and(|bytes| {
        bytes.unwrap_or_default().as_chunks().0.iter().all(|&it| u64::from_ne_bytes(it) < epoch.0)
    })
}

/// Returns the path of the marker of a file that an undo has left with the content of `epoch`, apart from
/// what other processes have appended.
pub fn get_shared_marker_path(entry_path: &Path, epoch: Epoch) -> PathBuf {
    get_marker_path(entry_path, &format!("shared-{}", epoch.0))
}

fn get_epochs_path(entry_path: &Path) -> PathBuf {
    get_marker_path(entry_path, "epochs")
}

fn get_revision_path(entry_path: &Path) -> PathBuf {
    get_marker_path(entry_path, "revisions")
}

/// Records the revision of `path` at the cut that follows the one of `epoch`.
pub fn record_revision(entry_path: &Path, path: &Path, epoch: Epoch) -> io::Result<()> {
    remove_revision(entry_path)?;
    // The job could change a file with another link through that name.
    let metadata =
        path.symlink_metadata().ok().filter(|entry| entry.is_file() && entry.nlink() == 1);
    let Some(metadata) = metadata.filter(|_| entry_path.exists()) else { return Ok(()) };
    let marker = get_revision_path(entry_path);
    fs::create_dir_all(marker.parent().unwrap_or(&marker))?;
    let value = format!("{} {}", epoch.0, Revision::from_metadata(&metadata).format());
    symlink(value, marker).tolerate(io::ErrorKind::AlreadyExists).map(drop)
}

pub fn remove_revision(entry_path: &Path) -> io::Result<()> {
    let marker = get_revision_path(entry_path);
    match marker.is_symlink() {
        true => fs::remove_file(marker).tolerate(io::ErrorKind::NotFound).map(drop),
        false => Ok(()),
    }
}

/// Returns whether `path` has the revision of the cut of `epoch`, or `None` if the job may have changed it since.
fn compare_revision(entry_path: &Path, path: &Path, epoch: Epoch) -> Option<bool> {
    let value = get_revision_path(entry_path).read_link().ok()?;
    let (last_epoch, revision) = value.to_str()?.split_once(' ')?;
    let is_equal =
        Revision::parse(revision)? == Revision::from_metadata(&path.symlink_metadata().ok()?);
    (Epoch(last_epoch.parse().ok()?) < epoch && !get_epochs_path(entry_path).exists())
        .then_some(is_equal)
}

/// Returns whether `path` has changed since the cut of `epoch`, but not through the job.
pub fn has_only_foreign_changes(entry_path: &Path, path: &Path, epoch: Epoch) -> bool {
    compare_revision(entry_path, path, epoch) == Some(false)
}

/// Returns whether no process has changed `path` since the cut of `epoch`.
pub fn has_saved_revision(entry_path: &Path, path: &Path, epoch: Epoch) -> bool {
    compare_revision(entry_path, path, epoch) == Some(true)
}

/// Call it when the entry is removed.
pub fn remove_markers(entry_path: &Path) {
    let _ = remove_revision(entry_path);
    let _ = fs::remove_file(get_linked_file_path(entry_path));
    let _ = fs::remove_dir_all(get_append_logs_path(entry_path));
    let _ = fs::remove_file(get_marker_path(entry_path, "rewrites"));
    let _ = fs::remove_dir_all(get_epochs_path(entry_path));
}

fn get_kept_path(log_directory: &Path, generation: Generation) -> PathBuf {
    log_directory.join(format!("kept-{generation}"))
}

/// Records a change after the cut of `epoch`.
pub fn add_change(entry_path: &Path, epoch: Epoch) -> io::Result<()> {
    let directory = get_epochs_path(entry_path);
    fs::create_dir_all(&directory)?;
    File::create(directory.join(epoch.0.to_string())).map(drop)
}

/// Returns whether the job's changes are known to precede the cut of `epoch`.
pub fn is_unchanged_since(entry_path: &Path, epoch: Epoch) -> bool {
    let paths = respare_publisher::directory::list_directory(&get_epochs_path(entry_path));
    let epochs = paths.iter().flatten().filter_map(|path| path.file_name()?.to_str()?.parse().ok());
    epochs.max().is_some_and(|last_epoch| Epoch(last_epoch) < epoch)
}

/// Tells all agents that share the log that `generation` keeps `path`, the file of an entry.
pub fn keep_path(entry_path: &Path, path: &Path, generation: Generation) -> io::Result<()> {
    let directory = get_kept_path(entry_path.parent().unwrap_or(entry_path), generation);
    fs::create_dir_all(&directory)?;
    let result = symlink(path, directory.join(entry_path.file_name().unwrap_or_default()));
    result.tolerate(io::ErrorKind::AlreadyExists).map(drop)
}

pub fn is_kept(entry_path: &Path, generation: Generation) -> bool {
    let directory = get_kept_path(entry_path.parent().unwrap_or(entry_path), generation);
    directory.join(entry_path.file_name().unwrap_or_default()).is_symlink()
}

pub fn list_kept_paths(log_directory: &Path, generation: Generation) -> Vec<PathBuf> {
    let links = fs::read_dir(get_kept_path(log_directory, generation)).into_iter().flatten();
    let mut paths = Vec::from_iter(links.flatten().flat_map(|link| link.path().read_link()));
    paths.sort_unstable();
    paths
}
