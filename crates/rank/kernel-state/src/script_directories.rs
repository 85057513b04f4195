//! The directories that a wrapper script creates with `mktemp -d`. The script runs again before a
//! restore and gets new names, so each name that the rank knows becomes a link to the new one.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::descriptors::SavedPath;
use crate::error::{Context, Error};

/// The private directories among the temporary paths at the start of MPI, the oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScriptDirectories(Vec<SavedPath>);

impl ScriptDirectories {
    pub fn find(temporary_paths: &[PathBuf]) -> Self {
        let find_age = |path: &PathBuf| {
            let entry = path.symlink_metadata().ok()?;
            let is_private = entry.is_dir() && entry.mode() & 0o777 == 0o700;
            is_private.then(|| (entry.created().ok(), entry.ino(), path.clone()))
        };
        let mut directories: Vec<_> = temporary_paths.iter().filter_map(find_age).collect();
        directories.sort_unstable();
        Self(directories.iter().map(|(_, _, path)| SavedPath::new(path)).collect())
    }

    fn list_paths_except<'a>(&'a self, other: &Self) -> Vec<&'a Path> {
        let paths = self.0.iter().map(SavedPath::as_path);
        paths.filter(|path| other.0.iter().all(|known| known.as_path() != *path)).collect()
    }

    /// Links each of these directories to its counterpart in `current`, which has the same parent
    /// and a name of the same length.
    pub fn link_to(&self, current: &Self) -> Result<(), Error> {
        let mut new_paths = current.list_paths_except(self);
        for old_path in self.list_paths_except(current) {
            let is_counterpart = |path: &&Path| {
                path.parent() == old_path.parent()
                    && path.as_os_str().len() == old_path.as_os_str().len()
            };
            if let Some(index) = new_paths.iter().position(is_counterpart) {
                let new_path = new_paths.remove(index);
                replace_with_link(old_path, new_path).context(format_args!(
                    "link the temporary directory {} to {}",
                    old_path.display(),
                    new_path.display()
                ))?;
            }
        }
        Ok(())
    }
}

/// A lost node that shares the directory has left `path`, whose content the image holds.
fn replace_with_link(path: &Path, target: &Path) -> io::Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => symlink(target, path),
    }
}
