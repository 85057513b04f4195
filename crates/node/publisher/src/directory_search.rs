//! Finds a directory that another process has renamed.

use std::collections::VecDeque;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::directory::HIDDEN_DIRECTORY;
use crate::directory_inodes::InodeId;

/// The caller waits for a search, which lasts this long if the directory has been removed.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);

/// The limits of a search for a renamed directory.
#[derive(Clone, Copy)]
pub struct SearchLimits {
    pub deadline: Instant,
    pub is_recursive: bool,
}

impl SearchLimits {
    pub fn start_search() -> Self {
        Self { deadline: Instant::now() + SEARCH_TIMEOUT, is_recursive: true }
    }
}

/// Searches for the directory with `inode`, which was at `path`: where a rename of it or of an ancestor within the
/// same parent has left it, and then, if `is_recursive`, below each ancestor on its file system.
pub fn search_directory(path: &Path, inode: InodeId, limits: SearchLimits) -> Option<PathBuf> {
    let SearchLimits { deadline, is_recursive } = limits;
    if Instant::now() >= deadline {
        return None;
    }
    let has_inode = |path: &Path| {
        let metadata = path.symlink_metadata().ok().filter(|it| it.ino() == inode.number);
        metadata.and_then(|metadata| InodeId::read(path, &metadata)) == Some(inode)
    };
    // The user may lack the permission for a part of the tree.
    let list_subdirectories = |directory: &Path| {
        let entries = directory.read_dir().into_iter().flatten().flatten();
        entries.take_while(move |_| Instant::now() < deadline).filter(|entry| {
            entry.file_type().is_ok_and(|it| it.is_dir())
                && !entry.file_name().as_bytes().starts_with(HIDDEN_DIRECTORY.as_bytes())
        })
    };
    let find_device = |path: &Path| path.symlink_metadata().ok().map(|it| it.dev());
    let ancestors = path.ancestors().skip(1).skip_while(|it| !it.is_dir());
    let device = ancestors.clone().next().and_then(find_device);
    let ancestors = Vec::from_iter(ancestors.take_while(|it| find_device(it) == device));
    for ancestor in &ancestors {
        let rest = path.strip_prefix(ancestor).ok()?.iter().skip(1);
        let mut paths = list_subdirectories(ancestor)
            .map(|entry| rest.clone().fold(entry.path(), |path, name| path.join(name)));
        if let Some(path) = paths.find(|path| has_inode(path)) {
            return path.canonicalize().ok();
        }
    }
    for (index, ancestor) in ancestors.iter().enumerate().filter(|_| is_recursive) {
        let searched_tree = index.checked_sub(1).map(|index| ancestors[index]);
        let mut queue = VecDeque::from([ancestor.to_path_buf()]);
        while let Some(directory) = queue.pop_front().filter(|_| Instant::now() < deadline) {
            if Some(&*directory) == searched_tree || find_device(&directory) != device {
                continue;
            }
            for entry in list_subdirectories(&directory) {
                if entry.ino() == inode.number && has_inode(&entry.path()) {
                    return entry.path().canonicalize().ok();
                }
                queue.push_back(entry.path());
            }
        }
    }
    None
}
