//! Records the inode with which each new directory is published, so that a process which holds its working copy
//! can follow another process's rename.
//!
//! The marker `directory-inodes/KEY` has the [`Identity`] and the [`InodeId`] of the last directory that the job has
//! published under a name.

use std::ffi::CString;
use std::fs::Metadata;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use crate::directory::{OutputDirectory, find_metadata, read_marker};
use crate::error::Result;
use crate::identity::Identity;
use crate::name::OutputName;
use crate::publishing_lock::PublishingLock;

const MARKERS_DIRECTORY: &str = "directory-inodes";
const MAX_HANDLE_BYTES: usize = 128;

/// Identifies an inode on all hosts, also after its number has been reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InodeId {
    pub number: u64,
    /// Of the creation time, or else of the file handle.
    pub checksum: u64,
}

/// Does not follow a symbolic link at `path`.
pub fn read_file_handle(path: &Path) -> io::Result<Vec<u8>> {
    /// The kernel's `struct file_handle`.
    #[repr(C)]
    struct Handle {
        length: u32,
        kind: i32,
        bytes: [u8; MAX_HANDLE_BYTES],
    }
    let path = CString::new(path.as_os_str().as_bytes())?;
    let mut handle = Handle { length: MAX_HANDLE_BYTES as u32, kind: 0, bytes: [0; _] };
    let (number, mut mount_id) = (libc::SYS_name_to_handle_at, 0_i32);
    // SAFETY: the kernel writes only to `handle` and `mount_id`.
    let result = unsafe {
        libc::syscall(number, libc::AT_FDCWD, path.as_ptr(), &raw mut handle, &raw mut mount_id, 0)
    };
    match result {
        0 => Ok(handle.bytes[..handle.length as usize].into()),
        _ => Err(io::Error::last_os_error()),
    }
}

impl InodeId {
    /// Returns `None` if `path`, which has `metadata`, is no directory or has no persistent id.
    pub fn read(path: &Path, metadata: &Metadata) -> Option<Self> {
        if !metadata.is_dir() {
            return None;
        }
        let bytes = match metadata.created() {
            Ok(time) => time.duration_since(UNIX_EPOCH).ok()?.as_nanos().to_le_bytes().into(),
            // libfuse assigns a new handle once the kernel has evicted the inode.
            Err(_) if rustix::fs::statfs(path).ok()?.f_type == libc::FUSE_SUPER_MAGIC => {
                return None;
            }
            Err(_) => read_file_handle(path).ok()?,
        };
        Some(Self { number: metadata.ino(), checksum: respare_coding::compute_checksum(&bytes) })
    }
}

/// One creation of a directory by the program, and its published inode if that is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DirectoryVersion {
    /// [`Identity::inode`]
    pub identity: u64,
    pub inode: Option<InodeId>,
}

impl DirectoryVersion {
    pub fn format_marker(self) -> PathBuf {
        let inode = self.inode.map(|InodeId { number, checksum }| format!(" {number} {checksum}"));
        format!("{}{}", self.identity, inode.unwrap_or_default()).into()
    }

    pub fn read_marker(path: &Path) -> Result<Option<Self>> {
        Ok(Self::parse(&read_marker(path)?.unwrap_or_default().to_string_lossy()))
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        let mut numbers = text.split(' ').flat_map(str::parse::<u64>);
        numbers.next().map(|identity| {
            let inode = numbers.next().zip(numbers.next());
            Self { identity, inode: inode.map(|(number, checksum)| InodeId { number, checksum }) }
        })
    }
}

impl OutputDirectory {
    fn get_directory_inode_path(&self, name: &OutputName) -> PathBuf {
        self.staging.join(MARKERS_DIRECTORY).join(name.compute_key())
    }

    /// Returns the inode that the job has created for the directory `name` with `identity`.
    pub fn read_created_inode(&self, name: &OutputName, identity: u64) -> Result<Option<InodeId>> {
        let version = DirectoryVersion::read_marker(&self.get_directory_inode_path(name))?;
        Ok(version.filter(|it| it.identity == identity).and_then(|it| it.inode))
    }

    /// Returns the inode of the directory that is published as `name` now.
    pub fn find_published_inode(&self, name: &OutputName) -> Result<Option<InodeId>> {
        let metadata = self.find_published_metadata(name)?;
        Ok(metadata.and_then(|metadata| InodeId::read(&self.get_published_path(name), &metadata)))
    }
}

impl PublishingLock {
    /// Call it before the new directory `temporary` is published as `name`.
    pub(crate) fn record_directory_inode(&self, name: &OutputName, temporary: &Path) -> Result<()> {
        let Some(Identity { inode: identity, .. }) =
            self.directory.read_published_identity(name)?
        else {
            return Ok(());
        };
        let inode = find_metadata(temporary)?.and_then(|it| InodeId::read(temporary, &it));
        let marker = self.directory.get_directory_inode_path(name);
        self.directory.create_staging_parents(&marker)?;
        self.write_marker(&DirectoryVersion { identity, inode }.format_marker(), &marker)
    }
}
