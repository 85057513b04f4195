//! Mappings of files that the job changes. A restore maps the restored file again.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::path::PathBuf;

use respare_image_abi::system_call::{check_result, invoke};
use rustix::fs::{FileType, OFlags};
use serde::{Deserialize, Serialize};

use super::file::{NamedFile, SavedPath, is_path_linked};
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

/// A `MAP_PRIVATE` mapping, whose other pages show later writes to the file.
pub struct PrivateMapping {
    pub line: SharedMapping,
    /// The pages that the process has modified.
    pub private_pages: Vec<Range<usize>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Source {
    Descriptor { number: RawFd, is_writable: bool },
    Output(NamedFile),
    Temporary(SavedPath),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedMapping {
    range: Range<usize>,
    protection: i32,
    offset: u64,
    source: Source,
    /// `None` for a shared mapping.
    private_pages: Option<Vec<Range<usize>>>,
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
        Ok(Self { range: range.clone(), protection, offset, source, private_pages: None })
    }

    /// Returns `None` unless the job can still write the file, and a restore rolls it back. The
    /// image's copy of the pages then remains.
    pub fn capture_private(
        mapping: &PrivateMapping,
        descriptors: &[OpenDescriptor],
        temporary_paths: &[PathBuf],
        locations: &Locations,
    ) -> Option<Self> {
        let SharedMapping { ref range, protection, offset, inode, ref path } = mapping.line;
        let source = match locations.classify_path(path) {
            _ if !is_path_linked(path, inode) => {
                let file = descriptors.iter().find(|descriptor| {
                    descriptor.status.st_ino == inode && descriptor.path == *path
                })?;
                Source::Descriptor { number: file.number, is_writable: false }
            }
            Location::Output { is_published: false } => {
                Source::Output(NamedFile::from_output_path(path))
            }
            _ if temporary_paths.contains(path) => Source::Temporary(SavedPath::new(path)),
            _ => return None,
        };
        let private_pages = Some(mapping.private_pages.clone());
        Some(Self { range: range.clone(), protection, offset, source, private_pages })
    }

    /// Replaces the image's copy with a private mapping of `file` that has the same `private_pages`.
    fn map_privately(&self, file: &OwnedFd, private_pages: &[Range<usize>]) -> io::Result<()> {
        let (start, length) = (self.range.start, self.range.len());
        let protection = self.protection as usize;
        let write_protection = if private_pages.is_empty() { 0 } else { libc::PROT_WRITE };
        let map_flags = (libc::MAP_PRIVATE | libc::MAP_NORESERVE) as usize;
        let move_flags = (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as usize;
        let (number, offset) = (file.as_raw_fd() as usize, self.offset as usize);
        let arguments =
            [0, length, protection | write_protection as usize, map_flags, number, offset];
        // SAFETY: the saved process had this mapping, and no thread of the upper half runs. The
        // private pages lie within both mappings and within the file.
        unsafe {
            let address = check_result(invoke(libc::SYS_mmap, arguments))?;
            check_result(invoke(libc::SYS_mprotect, [start, length, libc::PROT_READ as usize]))?;
            for pages in private_pages {
                let destination = (address + (pages.start - start)) as *mut u8;
                destination.copy_from_nonoverlapping(pages.start as *const u8, pages.len());
            }
            check_result(invoke(libc::SYS_mprotect, [address, length, protection]))?;
            let arguments = [address, length, length, move_flags, start];
            check_result(invoke(libc::SYS_mremap, arguments)).map(drop)
        }
    }

    /// Replaces the memory that reserves the addresses.
    pub fn restore(&self) -> Result<(), Error> {
        let map_file = |file: OwnedFd| {
            if let Some(private_pages) = &self.private_pages {
                return self.map_privately(&file, private_pages);
            }
            let (start, length, offset) =
                (self.range.start, self.range.len(), self.offset as usize);
            let (flags, number) = (libc::MAP_SHARED | libc::MAP_FIXED, file.as_raw_fd() as usize);
            let arguments =
                [start, length, self.protection as usize, flags as usize, number, offset];
            // SAFETY: the saved process had this mapping, and no thread of the upper half runs.
            check_result(unsafe { invoke(libc::SYS_mmap, arguments) }).map(drop)
        };
        let action = format_args!("restore the file mapping at {:#x}", self.range.start);
        self.open_source().and_then(map_file).context(action)
    }

    fn open_source(&self) -> io::Result<OwnedFd> {
        match self.source {
            Source::Descriptor { number, is_writable } => {
                let flags = if is_writable { OFlags::RDWR } else { OFlags::RDONLY };
                reopen_descriptor(borrow_descriptor(number), flags)
            }
            Source::Temporary(ref path) => path.open_directly(OFlags::RDONLY),
            Source::Output(ref file) if self.private_pages.is_some() => file.open(OFlags::RDONLY),
            // Staging seals a mapped file at every cut, whatever its protection.
            Source::Output(ref file) => file.open(OFlags::RDWR),
        }
    }
}
