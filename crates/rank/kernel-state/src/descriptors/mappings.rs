//! Mappings of files that the job changes. A restore maps the restored file again.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};

use respare_image_abi::system_call::{check_result, invoke};
use rustix::fs::{FileType, OFlags};
use serde::{Deserialize, Serialize};

use super::file::{NamedFile, is_path_linked};
use super::members::MappingHolder;
use super::scratch::{RestoredFiles, ScratchTable, parse_memory_file_name};
use super::{CaptureContext, OpenDescriptor, reopen_descriptor};
use crate::MapInMember;
use crate::error::{Context, Error, Obstacle};
use crate::locations::Location;
use crate::ownership::borrow_descriptor;

/// A line of `/proc/self/maps`.
#[derive(Serialize, Deserialize)]
pub struct SharedMapping {
    pub range: Range<usize>,
    pub protection: i32,
    pub offset: u64,
    pub inode: u64,
    #[serde(with = "super::file::path_bytes")]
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
    Descriptor {
        number: RawFd,
        is_writable: bool,
    },
    Output(NamedFile),
    /// The index among the scratch files.
    Scratch(usize),
}

/// Where a process has a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MappingTarget {
    range: Range<usize>,
    protection: i32,
    offset: u64,
}

impl MappingTarget {
    fn new(line: &SharedMapping) -> Self {
        Self { range: line.range.clone(), protection: line.protection, offset: line.offset }
    }

    /// Replaces the memory that reserves the addresses.
    pub fn map_shared(&self, file: BorrowedFd<'_>) -> io::Result<()> {
        let (start, length, offset) = (self.range.start, self.range.len(), self.offset as usize);
        let (flags, number) = (libc::MAP_SHARED | libc::MAP_FIXED, file.as_raw_fd() as usize);
        let arguments = [start, length, self.protection as usize, flags as usize, number, offset];
        // SAFETY: the saved process had this mapping, and no thread of the upper half runs.
        check_result(unsafe { invoke(libc::SYS_mmap, arguments) }).map(drop)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedMapping {
    target: MappingTarget,
    /// The index among the members that have an image. `None` for a mapping of the rank.
    member_index: Option<usize>,
    source: Source,
    /// `None` for a shared mapping.
    private_pages: Option<Vec<Range<usize>>>,
}

pub fn refuse_mapping(path: &Path) -> Obstacle {
    Obstacle::transient(format!(
        "has a shared mapping of {}, which can change outside its image; keep the file open, or \
         create it in the launch directory",
        path.display()
    ))
}

impl CaptureContext<'_> {
    fn is_working_copy(&self, mapping: &SharedMapping) -> bool {
        is_path_linked(&mapping.path, mapping.inode)
            && self.locations.classify_path(&mapping.path)
                == Location::Output { is_published: false }
    }

    fn find_descriptor(&self, mapping: &SharedMapping) -> Option<&OpenDescriptor> {
        let candidates = self.descriptors.iter().filter(|descriptor| {
            descriptor.status.st_ino == mapping.inode
                && descriptor.path == mapping.path
                && descriptor.get_type() == FileType::RegularFile
        });
        candidates.max_by_key(|descriptor| descriptor.is_writable())
    }

    /// Returns whether the file can be the job's own scratch file, and not a daemon's or the kernel's.
    fn is_scratch_file(&self, mapping: &SharedMapping) -> bool {
        let path = &mapping.path;
        let location = self.locations.classify_path(path);
        if is_path_linked(path, mapping.inode) {
            let user_id = rustix::process::geteuid().as_raw();
            self.temporary_paths.contains(path)
                || location == Location::NodeLocal
                    && rustix::fs::stat(path).is_ok_and(|status| status.st_uid == user_id)
        } else {
            matches!(location, Location::NodeLocal | Location::Output { .. })
                || parse_memory_file_name(path).is_some()
        }
    }
}

impl SavedMapping {
    pub(super) fn capture(
        mapping: &SharedMapping,
        member: Option<MappingHolder>,
        context: &CaptureContext<'_>,
        scratch_table: &mut ScratchTable<'_>,
    ) -> Result<Self, Obstacle> {
        let SharedMapping { protection, ref path, .. } = *mapping;
        let descriptor = context.find_descriptor(mapping);
        let descriptor =
            descriptor.filter(|file| file.is_writable() || protection & libc::PROT_WRITE == 0);
        let source = match descriptor {
            _ if context.is_working_copy(mapping) => {
                Source::Output(NamedFile::from_output_path(path))
            }
            Some(file) => {
                Source::Descriptor { number: file.number, is_writable: file.is_writable() }
            }
            // Without MPI, nothing shows whether another rank maps the file too.
            None if scratch_table.is_connected() && context.is_scratch_file(mapping) => {
                Source::Scratch(scratch_table.add_mapping(mapping, true, member))
            }
            None => return Err(refuse_mapping(path)),
        };
        let (target, member_index) = (MappingTarget::new(mapping), member.map(|it| it.index));
        Ok(Self { target, member_index, source, private_pages: None })
    }

    /// Returns `None` unless the job can still write the file, and a restore rolls it back. The
    /// image's copy of the pages then remains.
    pub(super) fn capture_private(
        mapping: &PrivateMapping,
        context: &CaptureContext<'_>,
        scratch_table: &mut ScratchTable<'_>,
    ) -> Option<Self> {
        let line = &mapping.line;
        let SharedMapping { inode, ref path, .. } = *line;
        let source = match context.find_descriptor(line) {
            Some(file) if !is_path_linked(path, inode) => {
                Source::Descriptor { number: file.number, is_writable: false }
            }
            _ if context.is_working_copy(line) => Source::Output(NamedFile::from_output_path(path)),
            _ if context.is_scratch_file(line) => {
                Source::Scratch(scratch_table.add_mapping(line, false, None))
            }
            _ => return None,
        };
        let private_pages = Some(mapping.private_pages.clone());
        Some(Self { target: MappingTarget::new(line), member_index: None, source, private_pages })
    }

    /// Replaces the image's copy with a private mapping of `file` that has the same `private_pages`.
    fn map_privately(&self, file: &OwnedFd, private_pages: &[Range<usize>]) -> io::Result<()> {
        let (start, length) = (self.target.range.start, self.target.range.len());
        let protection = self.target.protection as usize;
        let write_protection = if private_pages.is_empty() { 0 } else { libc::PROT_WRITE };
        let map_flags = (libc::MAP_PRIVATE | libc::MAP_NORESERVE) as usize;
        let move_flags = (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as usize;
        let (number, offset) = (file.as_raw_fd() as usize, self.target.offset as usize);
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
    pub fn restore(
        &self,
        scratch_files: &RestoredFiles<'_>,
        map_in_member: &MapInMember<'_>,
    ) -> Result<(), Error> {
        let map_file = |file: OwnedFd| match (&self.private_pages, self.member_index) {
            (Some(private_pages), _) => self.map_privately(&file, private_pages),
            (None, Some(index)) => map_in_member(index, &self.target, file.as_fd()),
            (None, None) => self.target.map_shared(file.as_fd()),
        };
        let action = format_args!("restore the file mapping at {:#x}", self.target.range.start);
        let file = self.open_source(scratch_files).context(action)?;
        file.map_or(Ok(()), map_file).context(action)
    }

    fn open_source(&self, scratch_files: &RestoredFiles<'_>) -> io::Result<Option<OwnedFd>> {
        let is_private = self.private_pages.is_some();
        match self.source {
            Source::Descriptor { number, is_writable } => {
                let flags = if is_writable { OFlags::RDWR } else { OFlags::RDONLY };
                reopen_descriptor(borrow_descriptor(number), flags).map(Some)
            }
            Source::Scratch(index) if is_private => scratch_files.open_file(index, OFlags::RDONLY),
            // `mprotect` can make a shared mapping writable.
            Source::Scratch(index) => scratch_files.open_file(index, OFlags::RDWR),
            Source::Output(ref file) if is_private => file.open(OFlags::RDONLY).map(Some),
            // Staging seals a mapped file at every cut, whatever its protection.
            Source::Output(ref file) => file.open(OFlags::RDWR).map(Some),
        }
    }
}
