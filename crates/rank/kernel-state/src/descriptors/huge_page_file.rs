//! An unlinked file of hugetlbfs, which an allocator maps privately to get huge pages.
//!
//! No other kind of file can replace it, because only this kind grows when it is mapped.

use std::io;

use rustix::fs::{MemfdFlags, Stat, StatFs};
use serde::{Deserialize, Serialize};

use super::file::is_linked;
use super::{Description, OpenDescriptor, reopen_descriptor};
use crate::error::{Context, Obstacle};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HugePageFile {
    page_bytes: u64,
    size_bytes: u64,
}

/// `inspect_file_system` asks the server of a network file system, so a cheaper test comes first.
pub fn is_on_hugetlbfs(
    status: &Stat,
    inspect_file_system: impl FnOnce() -> rustix::io::Result<StatFs>,
) -> rustix::io::Result<bool> {
    Ok(status.st_blksize >= 2 << 20 && inspect_file_system()?.f_type == libc::HUGETLBFS_MAGIC)
}

impl HugePageFile {
    /// Returns `None` for a file of another file system.
    pub fn capture(descriptor: &OpenDescriptor, is_locked: bool) -> Result<Option<Self>, Obstacle> {
        let page_bytes = descriptor.status.st_blksize as u64;
        let is_huge = is_on_hugetlbfs(&descriptor.status, || rustix::fs::fstatfs(descriptor));
        if !is_huge.context("inspect a file system")? {
            return Ok(None);
        } else if is_linked(descriptor) || is_locked || descriptor.status.st_blocks > 0 {
            return Err(descriptor.refuse("a hugetlbfs file with a name, a lock or shared pages"));
        }
        Ok(Some(Self { page_bytes, size_bytes: descriptor.status.st_size as u64 }))
    }

    pub fn restore(&self, descriptions: &[Description]) -> io::Result<()> {
        let size = MemfdFlags::from_bits_retain(self.page_bytes.ilog2() << libc::MFD_HUGE_SHIFT);
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::HUGETLB | size;
        let file = rustix::fs::memfd_create(c"huge-pages", flags)?;
        rustix::fs::ftruncate(&file, self.size_bytes)?;
        descriptions.iter().try_for_each(|description| {
            description.install_at_offset(reopen_descriptor(&file, description.get_flags())?)
        })
    }
}
