//! Inspects unstaged paths for the guards. An error such as `EIO` or `ESTALE` tells nothing about a
//! path, so it never counts as an absent or a read-only file.

use std::fs::Metadata;
use std::io;
use std::path::Path;

use rustix::fs::{Access, access};
use rustix::io::Errno;

/// Turns into `None` an error with which the program's own call on the path would fail too.
pub fn tolerate_unreachable<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use libc::{EACCES, ELOOP, ENAMETOOLONG, ENOENT, ENOTDIR, EPERM, EROFS};
    result.map(Some).or_else(|error| match error.raw_os_error() {
        Some(ENOENT | ENOTDIR | ELOOP | ENAMETOOLONG | EACCES | EPERM | EROFS) => Ok(None),
        _ => Err(error),
    })
}

/// Does not follow a symbolic link at the end of `path`.
pub fn find_entry(path: &Path) -> io::Result<Option<Metadata>> {
    tolerate_unreachable(path.symlink_metadata())
}

/// Ignores the links that lead from `/` to the canonical `root`, since `path` can come from another host.
pub fn has_symbolic_link_ancestor(path: &Path, root: &Path) -> io::Result<bool> {
    let is_root = |ancestor: &&Path| ancestor.canonicalize().is_ok_and(|it| it == root);
    let root_alias = Vec::from_iter(path.ancestors()).into_iter().rfind(is_root);
    for ancestor in path.ancestors().skip(1).take_while(|&it| Some(it) != root_alias) {
        if find_entry(ancestor)?.is_some_and(|entry| entry.is_symlink()) {
            return Ok(true);
        }
    }
    Ok(false)
}

pub fn is_absent(path: &Path) -> bool {
    matches!(find_entry(path), Ok(None))
}

pub fn is_writable(path: &Path) -> io::Result<bool> {
    match access(path, Access::WRITE_OK) {
        Err(Errno::TXTBSY) => Ok(false),
        result => tolerate_unreachable(result.map_err(Into::into)).map(|it| it.is_some()),
    }
}

pub fn may_be_writable(path: &Path) -> bool {
    is_writable(path).unwrap_or(true)
}
