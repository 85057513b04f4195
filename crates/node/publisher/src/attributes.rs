//! The metadata that is published with a file or directory.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, chown, fchown};
use std::path::Path;

use rustix::fs::{Timespec, Timestamps, UTIME_OMIT, futimens};
use serde::{Deserialize, Serialize};

use crate::error::IoTolerance;
use crate::extended_attributes::{ExtendedAttributes, get_descriptor_path};
pub use crate::file_copy::{copy_file, overwrite_file};
use crate::nfs;
use crate::order::FileTime;

const PERMISSION_BITS: u32 = 0o7777;
const OWNER_READ_WRITE: u32 = 0o600;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub mode: u32,
    pub group_id: u32,
    /// The seconds and nanoseconds of the modification time; `None` leaves it to the file system.
    pub modified: Option<(i64, i64)>,
}

impl Attributes {
    pub fn from_metadata(metadata: &Metadata) -> Self {
        Self {
            mode: metadata.mode() & PERMISSION_BITS,
            group_id: metadata.gid(),
            modified: Some((metadata.mtime(), metadata.mtime_nsec())),
        }
    }

    /// Takes from `published` the mode and the group that the program has not changed since `base`, so
    /// that another process's change of them lasts.
    pub fn merge_changes(&self, base: Option<Self>, published: &Metadata) -> Self {
        let (Some(base), published) = (base, Self::from_metadata(published)) else { return *self };
        Self {
            mode: if self.mode == base.mode { published.mode } else { self.mode },
            group_id: if self.group_id == base.group_id {
                published.group_id
            } else {
                self.group_id
            },
            ..*self
        }
    }

    /// Call it after the last write to `file`.
    pub fn apply(&self, file: &File) -> io::Result<()> {
        let current = Self::from_metadata(&file.metadata()?);
        // The copy of another user's file can have a group that this user cannot give.
        if current.group_id != self.group_id {
            change_group(file, self.group_id)?;
        }
        if current.mode != self.mode || current.group_id != self.group_id {
            file.set_permissions(Permissions::from_mode(self.mode))?;
        }
        let Some(time) = self.modified else { return Ok(()) };
        Ok(futimens(file, &create_timestamps(time))?)
    }

    /// Encodes the attributes for a marker, without a `/`.
    pub fn format(&self) -> String {
        let time = self.modified.map(|(seconds, nanoseconds)| format!(" {seconds} {nanoseconds}"));
        format!("{} {}{}", self.mode, self.group_id, time.unwrap_or_default())
    }

    pub fn parse(text: &str) -> Option<Self> {
        let mut words = text.split(' ');
        let (mode, group_id) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        let mut parse_number = || words.next()?.parse().ok();
        Some(Self { mode, group_id, modified: parse_number().zip(parse_number()) })
    }
}

/// Returns `false` if the user may not give that group, or it is not mapped in this user namespace.
pub(crate) fn change_group(file: &File, group_id: u32) -> io::Result<bool> {
    let result = fchown(file, None, Some(group_id)).tolerate(ErrorKind::PermissionDenied);
    Ok(result.tolerate(ErrorKind::InvalidInput)?.flatten().is_some())
}

/// Returns the argument of `utimensat` that sets only the modification time.
pub fn create_timestamps((tv_sec, tv_nsec): FileTime) -> Timestamps {
    let last_access = Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT };
    Timestamps { last_access, last_modification: Timespec { tv_sec, tv_nsec } }
}

/// Returns a descriptor that identifies the entry at `path`, and needs no permission on it.
pub fn open_handle(path: &Path) -> io::Result<File> {
    nfs::use_current_entry(path, || {
        File::options().read(true).custom_flags(libc::O_PATH | libc::O_NOFOLLOW).open(path)
    })
}

/// Opens the file of `handle`, even if the program has taken the owner's permission away.
pub fn reopen_handle(handle: &File, is_writable: bool) -> io::Result<File> {
    let path = get_descriptor_path(handle);
    let open = || File::options().read(!is_writable).write(is_writable).open(&path);
    let file = match open() {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            let permissions = handle.metadata()?.permissions();
            let mode = permissions.mode() | OWNER_READ_WRITE;
            fs::set_permissions(&path, Permissions::from_mode(mode)).map_err(|_| error)?;
            let result = open();
            fs::set_permissions(&path, permissions).and(result)?
        }
        result => result?,
    };
    nfs::drop_cached_data(&file).map(|()| file)
}

/// Opens `path` to read what any host has written and synced, whatever its mode.
pub fn open_for_reading(path: &Path) -> io::Result<File> {
    match nfs::use_current_entry(path, || File::open(path)) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            reopen_handle(&open_handle(path)?, false)
        }
        result => result.and_then(|file| nfs::drop_cached_data(&file).map(|()| file)),
    }
}

/// Gives the directory `target` what new files inherit from the directory `source`: its group, its
/// ACLs and its Lustre layout. It omits what the file system lacks or the user may not set.
pub fn copy_inherited_attributes(source: &Path, target: &Path) {
    if let Ok(metadata) = source.metadata() {
        let _ = chown(target, None, Some(metadata.gid()));
    }
    if let Ok(metadata) = target.metadata() {
        let _ = ExtendedAttributes::read(source).and_then(|attributes| attributes.apply(target));
        let _ = fs::set_permissions(target, metadata.permissions());
    }
}
