//! Spares the files in a cache, which other jobs share, that need no rollback.
//!
//! Beside the undo entry of such a file, a directory lists the epochs whose cuts the job's changes have
//! followed. If they all precede the resumed epoch, the file already has that epoch's state, apart from
//! what other processes have written. Neither the undo log nor an image then overwrites it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use respare_publisher::error::IoTolerance;
use respare_types::{Epoch, Generation};

fn get_epochs_path(entry_path: &Path) -> PathBuf {
    entry_path.with_file_name("epochs").join(entry_path.file_name().unwrap_or_default())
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

pub fn list_kept_paths(log_directory: &Path, generation: Generation) -> Vec<PathBuf> {
    let links = fs::read_dir(get_kept_path(log_directory, generation)).into_iter().flatten();
    let mut paths = Vec::from_iter(links.flatten().flat_map(|link| link.path().read_link()));
    paths.sort_unstable();
    paths
}
