//! The ACLs, the `user.*` attributes and the Lustre layout of a file or directory.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{XattrFlags, getxattr, listxattr, removexattr, setxattr};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::file_layout::{LAYOUT_NAME, create_file, read_layout};

const NFS_ACL: &[u8] = b"system.nfs4_acl";
const ACCESS_ACL: &[u8] = b"system.posix_acl_access";
const DEFAULT_ACL: &[u8] = b"system.posix_acl_default";
/// Linux's limit for a value, and for a list of names.
const MAX_VALUE_BYTES: usize = 64 << 10;

/// Names with their values. The ACLs follow `user.*`, since they can take away the permission to set those.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExtendedAttributes(Vec<(Vec<u8>, Vec<u8>)>);

fn list_names(path: &Path) -> io::Result<Vec<Vec<u8>>> {
    let mut list = Vec::with_capacity(MAX_VALUE_BYTES);
    match listxattr(path, rustix::buffer::spare_capacity(&mut list)) {
        Ok(_) | Err(Errno::NOTSUP | Errno::ACCESS) => {}
        Err(error) => return Err(error.into()),
    }
    let is_kept = |name: &&[u8]| {
        name.starts_with(b"user.") || [ACCESS_ACL, DEFAULT_ACL, NFS_ACL, LAYOUT_NAME].contains(name)
    };
    let mut names = Vec::from_iter(list.split(|&byte| byte == 0).filter(is_kept).map(Vec::from));
    names.sort_by(|left, right| right.cmp(left));
    Ok(names)
}

/// Returns the value of the attribute `name`, if `path` has one that the user may read.
pub(crate) fn read_value(path: &Path, name: &[u8]) -> io::Result<Option<Vec<u8>>> {
    let mut value = Vec::with_capacity(MAX_VALUE_BYTES);
    match getxattr(path, OsStr::from_bytes(name), rustix::buffer::spare_capacity(&mut value)) {
        Err(Errno::NODATA | Errno::NOTSUP | Errno::ACCESS) => Ok(None),
        result => Ok(result.map(|_| Some(value))?),
    }
}

pub(crate) fn get_descriptor_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

impl ExtendedAttributes {
    pub fn read(path: &Path) -> io::Result<Self> {
        let read_pair = |name: Vec<u8>| Ok(read_value(path, &name)?.map(|value| (name, value)));
        let pairs = list_names(path)?.into_iter().map(read_pair).filter_map(Result::transpose);
        pairs.collect::<io::Result<_>>().map(Self)
    }

    /// Returns those that a new entry of `directory` inherits, until its mode is set.
    pub fn read_inherited(directory: &Path, is_directory: bool) -> io::Result<Self> {
        let mut pairs = Vec::new();
        if let Some(acl) = read_value(directory, DEFAULT_ACL)? {
            let names = is_directory.then_some(DEFAULT_ACL).into_iter().chain([ACCESS_ACL]);
            pairs.extend(names.map(|name| (name.into(), acl.clone())));
        }
        pairs.extend(read_layout(directory)?.map(|layout| (LAYOUT_NAME.into(), layout)));
        Ok(Self(pairs))
    }

    /// Returns whether new entries of the directories `left` and `right` inherit the same ACL.
    pub fn has_same_default_acl(left: &Path, right: &Path) -> io::Result<bool> {
        Ok(read_value(left, DEFAULT_ACL)? == read_value(right, DEFAULT_ACL)?)
    }

    /// Ignores the layouts, which name the objects of their own files.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        let is_compared = |(name, _): &&(Vec<u8>, Vec<u8>)| name != LAYOUT_NAME;
        self.0.iter().filter(is_compared).eq(other.0.iter().filter(is_compared))
    }

    /// Creates the file `path` with the layout among these attributes.
    pub(crate) fn create_file(&self, path: &Path) -> io::Result<File> {
        let layout = self.0.iter().find(|(name, _)| name == LAYOUT_NAME);
        create_file(path, layout.map(|(_, value)| &value[..]))
    }

    /// Replaces those of `path`, as far as its file system has them. Set its mode afterwards.
    pub fn apply(&self, path: &Path) -> io::Result<()> {
        let tolerate = |name: &[u8], result| match result {
            Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
            // A server refuses the principals and pools that it does not know.
            Err(Errno::INVAL | Errno::PERM | Errno::ACCESS | Errno::NOENT)
                if [NFS_ACL, LAYOUT_NAME].contains(&name) =>
            {
                Ok(())
            }
            result => result,
        };
        for name in list_names(path)? {
            // Every file on NFS 4 has an ACL.
            if name != NFS_ACL && self.0.iter().all(|(kept_name, _)| *kept_name != name) {
                tolerate(&name, removexattr(path, OsStr::from_bytes(&name)))?;
            }
        }
        for (name, value) in &self.0 {
            tolerate(name, setxattr(path, OsStr::from_bytes(name), value, XattrFlags::empty()))?;
        }
        Ok(())
    }
}

/// Gives `target` the extended attributes of `source`. Set its mode afterwards.
pub fn copy_extended_attributes(source: &File, target: &File) -> io::Result<()> {
    ExtendedAttributes::read(&get_descriptor_path(source))?.apply(&get_descriptor_path(target))
}
