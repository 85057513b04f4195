//! Keeps a file's Lustre layout, which `lfs setstripe` sets, in the files that respare makes in its place.
//!
//! A file gets its layout when it is first opened for writing, from its directory unless it has one. So,
//! like `tar --xattrs`, this module creates the inode with `mknod`, sets the layout, and only then opens it.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{CWD, FileType, Mode, XattrFlags, mknodat, setxattr};

use crate::extended_attributes::read_value;

/// The extended attribute with a file's layout, or with the default for a directory's new entries.
pub(crate) const LAYOUT_NAME: &[u8] = b"lustre.lov";

pub(crate) fn read_layout(path: &Path) -> io::Result<Option<Vec<u8>>> {
    read_value(path, LAYOUT_NAME)
}

/// `path` keeps its default on a file system that has no layouts, or lacks the pool of `layout`.
fn set_layout(path: &Path, layout: &[u8]) {
    let _ = setxattr(path, LAYOUT_NAME, layout, XattrFlags::empty());
}

/// Gives the directory `target` the default layout of the directory `source`.
pub fn copy_default_layout(source: &Path, target: &Path) -> io::Result<()> {
    read_layout(source)?.inspect(|layout| set_layout(target, layout));
    Ok(())
}

/// Like [`File::create_new`], for a file with `layout`.
pub(crate) fn create_file(path: &Path, layout: Option<&[u8]>) -> io::Result<File> {
    let Some(layout) = layout else { return File::create_new(path) };
    mknodat(CWD, path, FileType::RegularFile, Mode::from_raw_mode(0o666), 0)?;
    set_layout(path, layout);
    File::options().write(true).open(path)
}

/// Like [`File::create_new`], for a file with the layout of the file `source`.
pub fn create_file_like(source: &Path, path: &Path) -> io::Result<File> {
    create_file(path, read_layout(source)?.as_deref())
}
