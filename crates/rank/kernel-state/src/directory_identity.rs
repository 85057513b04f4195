//! Finds a held directory again after the user has renamed it, and refuses one that has replaced it.

use std::ffi::{CString, OsString};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use respare_image_abi::system_call::{check_result, invoke};
use respare_output_client::Agent;
use respare_output_client::protocol::{Operation, Reply};
use rustix::fs::{Dir, FileType, OFlags};
use serde::{Deserialize, Serialize};

use crate::locations::Locations;
use crate::ownership::open_directly;
use crate::ranks::get_host_id;

/// The `f_type` of NFS, Lustre, GPFS and Ceph, whose file handles are equal on all hosts.
const NETWORK_TYPES: [i64; 4] = [0x6969, 0x0bd0_0bd0, 0x4750_4653, 0x00c3_6400];
const MAX_HANDLE_BYTES: usize = 128;

/// Where file handles can be compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Scope {
    Network { file_system_type: i64 },
    Host { host_id: u64, device: u64 },
}

impl Scope {
    fn read(path: &Path) -> io::Result<Self> {
        let file_system_type = rustix::fs::statfs(path)?.f_type;
        Ok(match NETWORK_TYPES.contains(&file_system_type) {
            true => Self::Network { file_system_type },
            false => Self::Host { host_id: get_host_id(), device: rustix::fs::stat(path)?.st_dev },
        })
    }
}

/// Unlike an inode number, a file handle is not reused. The call bypasses staging.
fn read_handle(path: &Path) -> io::Result<Vec<u8>> {
    /// The kernel's `struct file_handle`.
    #[repr(C)]
    struct Handle {
        length: u32,
        kind: i32,
        bytes: [u8; MAX_HANDLE_BYTES],
    }
    let path = CString::new(path.as_os_str().as_bytes())?;
    let mut handle = Handle { length: MAX_HANDLE_BYTES as u32, kind: 0, bytes: [0; _] };
    let mut mount_id = 0_i32;
    let (handle_address, id_address) = (&raw mut handle as usize, &raw mut mount_id as usize);
    let (directory, flags) = (libc::AT_FDCWD as usize, libc::AT_SYMLINK_FOLLOW as usize);
    let arguments = [directory, path.as_ptr() as usize, handle_address, id_address, flags];
    // SAFETY: the kernel writes only to `handle` and `mount_id`.
    check_result(unsafe { invoke(libc::SYS_name_to_handle_at, arguments) })?;
    Ok(handle.bytes[..handle.length as usize].into())
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryIdentity {
    scope: Scope,
    inode: u64,
    handle: Vec<u8>,
}

/// Returns the present name of the directory that had `path` and `identity` at the cut. Only the agent knows for
/// which directory a working copy or a listing stood.
pub fn find_held_directory(
    path: &Path,
    identity: Option<&DirectoryIdentity>,
) -> io::Result<PathBuf> {
    let operation = Operation::FindRenamedDirectory { path: path.as_os_str().as_bytes().into() };
    // A process without an agent has no staged directories.
    let reply = Agent::from_environment().ok().map(|agent| agent.call(operation)).transpose()?;
    match (reply, identity) {
        (Some(Reply::Path(path)), _) => Ok(OsString::from_vec(path).into()),
        (_, Some(identity)) => identity.find_path(path),
        (_, None) => Ok(path.into()),
    }
}

impl DirectoryIdentity {
    /// `link` leads to the held directory, and `path` is its name. Returns `None` if a rollback can
    /// create the directory again, or if its file system has no persistent handles.
    pub fn capture(link: &Path, path: &Path, locations: &Locations) -> Option<Self> {
        // A handle of FUSE has the node id, which libfuse assigns anew once the kernel has evicted the inode.
        if !locations.is_kept_by_rollback(path)
            || rustix::fs::statfs(link).ok()?.f_type == libc::FUSE_SUPER_MAGIC
        {
            return None;
        }
        let (scope, inode) = (Scope::read(link).ok()?, rustix::fs::stat(link).ok()?.st_ino);
        let handle = read_handle(link).ok()?;
        // Otherwise only staging has that name, as after a rename that is not published.
        (read_handle(path).ok()? == handle).then_some(Self { scope, inode, handle })
    }

    fn find_path(&self, path: &Path) -> io::Result<PathBuf> {
        let parent = path.parent().unwrap_or(path);
        let is_present = match read_handle(path) {
            Ok(handle) if handle == self.handle => return Ok(path.into()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            _ => true,
        };
        // Another host has its own directory at this path.
        if Scope::read(if is_present { path } else { parent }).ok() != Some(self.scope) {
            return Ok(path.into());
        }
        for entry in Dir::new(open_directly(parent, OFlags::RDONLY | OFlags::DIRECTORY)?)? {
            let entry = entry?;
            let sibling = parent.join(std::ffi::OsStr::from_bytes(entry.file_name().to_bytes()));
            if entry.ino() == self.inode
                && entry.file_type() != FileType::Symlink
                && read_handle(&sibling)? == self.handle
            {
                return Ok(sibling);
            }
        }
        match is_present {
            true => Err(io::Error::other("another directory has replaced it since the checkpoint")),
            false => Ok(path.into()),
        }
    }
}
