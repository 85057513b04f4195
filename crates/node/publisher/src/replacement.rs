//! Replaces a published entry so that a fenced publisher on NFS cannot remove its successor's file.
//!
//! If its host holds the target of a rename open, an NFS client first gives that file a hidden name. That
//! request names no work directory, so the server executes it for a fenced publisher too. The publisher
//! therefore moves such a file aside itself, into its work directory. If it stops there, the next holder
//! of the lock moves the file back. The request that removes a directory names no work directory either.
//! If the publisher misses the holder, and the late request hides its successor's file, it links that file back.
//!
//! ```text
//! WORK/temporary-X          the new entry
//! WORK/temporary-X.old      the file that was moved aside
//! moved/temporary-X.old     a link to its published path
//! ```

use std::fs::{self, Metadata};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::directory::{
    find_metadata, generate_unique_name, list_directory, read_marker, remove_file_if_present,
    rename_path,
};
use crate::error::{IoContext, IoTolerance, OutputError, Result};
use crate::nfs;
use crate::publisher::reach_fault_point;
use crate::publishing_lock::PublishingLock;
use crate::rename_records::remove_rename_record;
use crate::revision::Revision;

const MOVED_DIRECTORY: &str = "moved";
const MOVED_EXTENSION: &str = "old";

fn move_entry_back(entry: &Path, path: &Path) -> Result<()> {
    let result = nfs::rename_entry(entry, path).tolerate(ErrorKind::NotFound);
    result.map(drop).context("move a file back to", path)
}

/// Call it after a rename over `path`, which was `old_file`, has failed. The client's hidden name for `old_file` starts
/// with its inode number, so any other file with such a name has been hit by a late request.
fn restore_hidden_file(path: &Path, old_file: &Metadata) -> Result<()> {
    let prefix = format!(".nfs{:016x}", old_file.ino());
    let parent = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(".".as_ref());
    for name in nfs::read_names(parent).context("list", parent)? {
        let hidden = parent.join(&name);
        // The server can reuse the inode number.
        if name.to_string_lossy().starts_with(&prefix)
            && find_metadata(&hidden)?.is_some_and(|file| {
                file.ino() != old_file.ino() || !Revision::from_metadata(old_file).matches(&file)
            })
        {
            // Unlike a rename, a link keeps an even later version.
            let result = nfs::use_current_entry(path, || fs::hard_link(&hidden, path));
            result.tolerate(ErrorKind::AlreadyExists).context("move a file back to", path)?;
            remove_file_if_present(&hidden)?;
        }
    }
    Ok(())
}

impl PublishingLock {
    /// Renames `temporary`, in a work directory, over the published `path`, unless the lock is lost.
    pub(crate) fn replace_entry(&self, temporary: &Path, path: &Path) -> Result<()> {
        self.record_rename(temporary, path)?;
        let rename =
            || nfs::rename_from_live_directory(temporary, path).context("move a file to", path);
        let is_open = nfs::is_used()
            && self.open_paths.lock().expect("no publisher panics").contains_path(path)
            && nfs::is_on_nfs(temporary);
        if is_open {
            return self.move_aside(path, temporary, |_| rename());
        }
        let old_file = nfs::is_used().then(|| path.symlink_metadata().ok()).flatten();
        rename().inspect_err(|_| {
            if let Some(Err(error)) = old_file.map(|file| restore_hidden_file(path, &file)) {
                tracing::debug!("{error}");
            }
        })
    }

    /// Like [`Self::remove_empty_directory`]. If another process has just created an entry, `path` is absent
    /// for a moment.
    pub(crate) fn remove_directory_aside(&self, path: &Path) -> Result<bool> {
        let result = self.use_temporary_path(path, None, |temporary| {
            let remove = |moved: &Path| {
                let result = nfs::use_current_entry(moved, || fs::remove_dir(moved));
                result.tolerate(ErrorKind::NotFound).map(drop).context("remove", path)
            };
            // An entry that stayed in the work directory would be removed with that.
            self.move_aside(path, temporary, remove).or_else(|error| {
                self.restore_moved_file(&temporary.with_extension(MOVED_EXTENSION)).and(Err(error))
            })
        });
        match result.as_ref().err().and_then(OutputError::get_io_kind) {
            Some(ErrorKind::DirectoryNotEmpty) if self.is_held() => Ok(false),
            _ => result.map(|()| true),
        }
    }

    /// Moves the published file `path` beside `temporary`, calls `operation` with its new path, and removes it.
    pub(crate) fn move_aside(
        &self,
        path: &Path,
        temporary: &Path,
        operation: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<()> {
        let moved = temporary.with_extension(MOVED_EXTENSION);
        let marker = self.get_moved_marker_path(&moved);
        // A relative path stays valid if the user moves the job's directory.
        let origin = match path.strip_prefix(&self.directory.root) {
            Ok(relative_path) => relative_path.into(),
            Err(_) => std::path::absolute(path).context("resolve", path)?,
        };
        self.directory.create_staging_parents(&marker)?;
        self.directory.create_marker(&origin, &marker)?;
        reach_fault_point()?;
        rename_path(path, &moved)?;
        reach_fault_point()?;
        // If the restoration fails too, the next holder repeats it.
        operation(&moved).inspect_err(|_| drop(self.restore_moved_file(&moved)))?;
        reach_fault_point()?;
        remove_file_if_present(&moved).and_then(|()| remove_file_if_present(&marker))
    }

    /// If `entry` of a work directory was moved aside, cancels its replacement, and moves it back unless
    /// its published path has another entry.
    pub(crate) fn restore_moved_file(&self, entry: &Path) -> Result<()> {
        if entry.extension() != Some(MOVED_EXTENSION.as_ref()) {
            return Ok(());
        }
        let temporary = entry.with_extension("");
        remove_rename_record(&temporary).and_then(|()| remove_file_if_present(&temporary))?;
        let Some(origin) = read_marker(&self.get_moved_marker_path(entry))? else { return Ok(()) };
        let path = self.directory.root.join(origin);
        if find_metadata(&path)?.is_none() {
            return move_entry_back(entry, &path);
        }
        // Another process has made the directory again.
        if find_metadata(entry)?.is_some_and(|entry| entry.is_dir()) {
            for child in list_directory(entry)? {
                let mut target = path.join(child.file_name().unwrap_or_default());
                if find_metadata(&target)?.is_some() {
                    let kept = path.join(generate_unique_name("displaced"));
                    tracing::warn!(
                        "another process has created {} twice while the job was removing its directory; the first is {}",
                        target.display(),
                        kept.display()
                    );
                    target = kept;
                }
                move_entry_back(&child, &target)?;
            }
        }
        Ok(())
    }

    fn get_moved_marker_path(&self, moved: &Path) -> PathBuf {
        self.directory.staging.join(MOVED_DIRECTORY).join(moved.file_name().unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use respare_types::JobId;

    use super::*;
    use crate::directory::OutputDirectory;

    fn fence_holder(directory: &OutputDirectory) {
        PublishingLock::acquire(directory).and_then(|lock| lock.fence_predecessors()).unwrap();
    }

    /// Moves a file with the content `old` aside for `operation`, which gets the rename of a file `new`.
    /// The second file is on another file system.
    fn check_content(
        expected: &str,
        operation: impl Fn(&OutputDirectory, &dyn Fn() -> Result<()>) -> Result<()>,
    ) {
        let roots = [tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap()];
        crate::claim_output_directory(roots[0].path(), JobId(1), false).unwrap();
        let directory = OutputDirectory::new(roots[0].path(), JobId(1));
        for path in roots.iter().map(|root| root.path().join("pointer")) {
            let lock = PublishingLock::acquire(&directory).unwrap();
            let temporary = lock.generate_temporary_path(&path).unwrap();
            fs::write(&path, "old").and_then(|()| fs::write(&temporary, "new")).unwrap();
            let rename = || rename_path(&temporary, &path);
            let result = lock.move_aside(&path, &temporary, |_| operation(&directory, &rename));
            assert_eq!(result.is_ok(), expected == "new");
            assert_eq!(fs::read_to_string(&path).unwrap(), expected);
        }
    }

    #[test]
    fn successor_restores_a_file_whose_replacement_is_incomplete() {
        check_content("old", |directory, rename| {
            fence_holder(directory);
            rename()
        });
    }

    #[test]
    fn successor_keeps_a_complete_replacement() {
        check_content("new", |directory, rename| rename().map(|()| fence_holder(directory)));
    }

    #[test]
    fn directory_is_removed_only_if_it_is_empty_and_the_lock_is_held() {
        for (has_entry, is_fenced) in [(false, false), (true, false), (false, true)] {
            let root = tempfile::tempdir().unwrap();
            crate::claim_output_directory(root.path(), JobId(1), false).unwrap();
            let (directory, path) =
                (OutputDirectory::new(root.path(), JobId(1)), root.path().join("restart"));
            let kept = if has_entry { path.join("entry") } else { path.clone() };
            fs::create_dir_all(&kept).unwrap();
            let lock = PublishingLock::acquire(&directory).unwrap();
            if is_fenced {
                fence_holder(&directory);
            }
            assert_eq!(lock.remove_directory_aside(&path).ok(), (!is_fenced).then_some(!has_entry));
            assert_eq!(kept.exists(), has_entry || is_fenced);
        }
    }

    #[test]
    fn entries_of_a_moved_directory_join_its_successor() {
        let root = tempfile::tempdir().unwrap();
        crate::claim_output_directory(root.path(), JobId(1), false).unwrap();
        let (directory, path) =
            (OutputDirectory::new(root.path(), JobId(1)), root.path().join("restart"));
        ["first", "second"].iter().for_each(|name| fs::create_dir_all(path.join(name)).unwrap());
        let lock = PublishingLock::acquire(&directory).unwrap();
        let result = lock.move_aside(&path, &lock.generate_temporary_path(&path).unwrap(), |_| {
            fs::create_dir_all(path.join("second")).unwrap();
            fence_holder(&directory);
            Err(OutputError::Other("the lock is lost".into()))
        });
        assert!(result.is_err() && path.join("first").exists());
        assert_eq!(list_directory(&path).unwrap().len(), 3);
    }

    #[test]
    fn failed_replacement_restores_the_file() {
        check_content("old", |_, _| Err(OutputError::Other("the quota is exceeded".into())));
    }
}
