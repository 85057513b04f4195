//! Moves a temporary directory between the name that the rank knows and that of its wrapper script.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

/// Returns whether all that is below `directory` is in `own_paths`, which is sorted.
fn has_only_own_entries(directory: &Path, own_paths: &[PathBuf]) -> io::Result<bool> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if own_paths.binary_search(&entry.path()).is_err()
            || entry.file_type()?.is_dir() && !has_only_own_entries(&entry.path(), own_paths)?
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Gives the entries of `source` that are in the sorted `own_paths` their names below `target`. If it
/// has no others, the directory itself moves, and leaves a link. What other processes have stored stays.
pub fn move_directory(source: &Path, target: &Path, own_paths: &[PathBuf]) -> io::Result<()> {
    // Ranks of one host can share the directory. Not every file system has locks.
    let lock = File::open(source).or_else(|_| File::open(target));
    let _ = lock.as_ref().map(File::lock);
    let is_linked = target.read_link().is_ok_and(|link| link == source);
    match source.symlink_metadata() {
        Ok(metadata) if metadata.is_dir() => {}
        // The program has removed the directory.
        Err(error) if error.kind() == ErrorKind::NotFound && is_linked => {
            return fs::remove_file(target);
        }
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
        _ => return Ok(()),
    }
    if is_linked {
        fs::remove_file(target)?;
    }
    // With the link, both names stood for this one directory.
    if is_linked || !fs::exists(target)? && has_only_own_entries(source, own_paths)? {
        return fs::rename(source, target).and_then(|()| symlink(target, source));
    }
    for (path, rest) in
        own_paths.iter().filter_map(|path| Some((path, path.strip_prefix(source).ok()?)))
    {
        let new_path: PathBuf = target.iter().chain(rest).collect();
        match path.symlink_metadata() {
            Ok(metadata) if metadata.is_dir() => fs::create_dir_all(new_path)?,
            Ok(_) => {
                fs::create_dir_all(new_path.parent().unwrap_or(target))?;
                fs::rename(path, new_path)?;
            }
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
