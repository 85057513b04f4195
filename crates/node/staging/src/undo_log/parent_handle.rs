//! Keeps an undo in the directory that it has checked, even if another process then puts a symbolic link in its place.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::path_status::tolerate_unreachable;

pub(super) struct ParentHandle(File);

impl ParentHandle {
    /// Returns `None` if the directory of `path` is unreachable.
    pub fn open(path: &Path) -> io::Result<Option<Self>> {
        let parent = path.parent().expect("the path lies in a root");
        let result =
            File::options().read(true).custom_flags(libc::O_PATH | libc::O_DIRECTORY).open(parent);
        Ok(tolerate_unreachable(result)?.map(Self))
    }

    /// Returns whether `path` still leads into this directory.
    pub fn contains_path(&self, path: &Path) -> io::Result<bool> {
        let own = self.0.metadata()?;
        let parent = tolerate_unreachable(path.parent().unwrap_or(path).metadata())?;
        Ok(parent.is_some_and(|it| (it.dev(), it.ino()) == (own.dev(), own.ino())))
    }

    /// Returns the path of the entry that has the file name of `path`.
    pub fn get_entry_path(&self, path: &Path) -> PathBuf {
        let directory = format!("/proc/self/fd/{}", self.0.as_raw_fd());
        Path::new(&directory).join(path.file_name().unwrap_or_default())
    }
}
