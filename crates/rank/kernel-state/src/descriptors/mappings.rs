//! Shared mappings of files that the job changes. The file holds their bytes, not the image's pages.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::path::PathBuf;

use respare_image_abi::system_call::{check_result, invoke};
use rustix::fs::{FileType, OFlags};
use serde::{Deserialize, Serialize};

use super::file::{NamedFile, is_path_linked};
use super::{OpenDescriptor, reopen_descriptor};
use crate::error::{Context, Error, Obstacle};
use crate::locations::{Location, Locations};
use crate::ownership::borrow_descriptor;

/// A line of `/proc/self/maps`.
pub struct SharedMapping {
    pub range: Range<usize>,
    pub protection: i32,
    pub offset: u64,
    pub inode: u64,
    pub path: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Source {
    Descriptor { number: RawFd, is_writable: bool },
    Output(NamedFile),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedMapping {
    range: Range<usize>,
    protection: i32,
    offset: u64,
    source: Source,
}

impl SavedMapping {
    pub fn capture(
        mapping: &SharedMapping,
        descriptors: &[OpenDescriptor],
        locations: &Locations,
    ) -> Result<Self, Obstacle> {
        let SharedMapping { ref range, protection, offset, inode, ref path } = *mapping;
        let is_working_copy = is_path_linked(path, inode)
            && locations.classify_path(path) == Location::Output { is_published: false };
        let candidates = descriptors.iter().filter(|descriptor| {
            descriptor.status.st_ino == inode
                && descriptor.path == *path
                && descriptor.get_type() == FileType::RegularFile
                && (descriptor.is_writable() || protection & libc::PROT_WRITE == 0)
        });
        let source = match candidates.max_by_key(|descriptor| descriptor.is_writable()) {
            _ if is_working_copy => Source::Output(NamedFile::from_output_path(path)),
            Some(file) => {
                Source::Descriptor { number: file.number, is_writable: file.is_writable() }
            }
            // Without a descriptor, nothing shows whether another rank maps the file too.
            None => {
                return Err(Obstacle::transient(format!(
                    "has a shared mapping of {}, which can change outside its image; keep the \
                     file open, or create it in the launch directory",
                    path.display()
                )));
            }
        };
        Ok(Self { range: range.clone(), protection, offset, source })
    }

    /// Replaces the memory that reserves the addresses.
    pub fn restore(&self) -> Result<(), Error> {
        let map_file = |file: OwnedFd| {
            let (start, length, offset) =
                (self.range.start, self.range.len(), self.offset as usize);
            let (flags, number) = (libc::MAP_SHARED | libc::MAP_FIXED, file.as_raw_fd() as usize);
            let arguments =
                [start, length, self.protection as usize, flags as usize, number, offset];
            // SAFETY: the saved process had this mapping, and no thread of the upper half runs.
            check_result(unsafe { invoke(libc::SYS_mmap, arguments) }).map(drop)
        };
        let action = format_args!("restore the shared mapping at {:#x}", self.range.start);
        self.open_source().and_then(map_file).context(action)
    }

    fn open_source(&self) -> io::Result<OwnedFd> {
        match self.source {
            Source::Descriptor { number, is_writable } => {
                let flags = if is_writable { OFlags::RDWR } else { OFlags::RDONLY };
                reopen_descriptor(borrow_descriptor(number), flags)
            }
            // Staging seals a mapped file at every cut, whatever its protection.
            Source::Output(ref file) => file.open(OFlags::RDWR),
        }
    }
}
