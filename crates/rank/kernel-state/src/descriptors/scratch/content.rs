//! Reads the content of a scratch file through a descriptor, a name or a mapping.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, RawFd};

use bytesize::ByteSize;
use respare_image_abi::system_call::{check_result, invoke};
use respare_image_abi::{PAGE_BYTES, find_readable_prefix};
use rustix::buffer::spare_capacity;
use rustix::fs::{OFlags, SeekFrom, seek};

use super::capture::ListedFile;
use super::{Content, SparseBytes};
use crate::descriptors::file::SavedPath;
use crate::descriptors::members::MappingHolder;
use crate::descriptors::reopen_descriptor;
use crate::error::{Context, Obstacle};
use crate::ownership::borrow_descriptor;

/// Every cut copies the whole content.
const MAX_CONTENT_SIZE: ByteSize = ByteSize::gib(4);

pub enum Source {
    None,
    /// A shared mapping at the address `start` shows the file from `offset` on.
    Mapping {
        start: usize,
        offset: u64,
        /// `None` for the rank.
        member: Option<MappingHolder>,
    },
    Path(SavedPath),
    Descriptor {
        number: RawFd,
        is_readable: bool,
    },
}

impl Source {
    /// Returns a larger value for a source that shows more of the file, or releases no lock.
    pub fn get_preference(&self) -> u64 {
        match self {
            Self::None => 0,
            Self::Mapping { offset, .. } => (u64::MAX - 2) - offset,
            Self::Path(_) => u64::MAX - 1,
            Self::Descriptor { .. } => u64::MAX,
        }
    }
}

pub fn read_bytes(file: impl AsFd, size_bytes: usize) -> io::Result<Vec<u8>> {
    let mut content = Vec::new();
    content.try_reserve_exact(size_bytes)?;
    while content.len() < size_bytes {
        let offset = content.len() as u64;
        if rustix::io::pread(&file, spare_capacity(&mut content), offset)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(content)
}

fn read_sparse_bytes(file: impl AsFd, size_bytes: usize) -> io::Result<SparseBytes> {
    let (bytes, mut holes) = (read_bytes(&file, size_bytes)?, Ok(Vec::new()));
    // `SEEK_HOLE` also reports the space that `fallocate` has reserved.
    if (rustix::fs::fstat(&file)?.st_blocks as usize) * 512 < size_bytes {
        let offset = rustix::fs::tell(&file)?;
        holes = list_holes(&file, size_bytes);
        seek(&file, SeekFrom::Start(offset))?;
    }
    Ok(SparseBytes { bytes, holes: holes? })
}

/// Changes the offset of `file`.
fn list_holes(file: impl AsFd, size_bytes: usize) -> io::Result<Vec<Range<usize>>> {
    let find_offset = |position| match seek(&file, position) {
        Err(rustix::io::Errno::NXIO) => Ok(size_bytes),
        result => result.map(|offset| size_bytes.min(offset as usize)),
    };
    let (mut holes, mut end) = (Vec::new(), 0);
    while let start = find_offset(SeekFrom::Hole(end as u64))?
        && start < size_bytes
    {
        end = find_offset(SeekFrom::Data(start as u64))?;
        holes.push(start..end);
    }
    Ok(holes)
}

/// Returns all of a file that a program can still reach, which with `mremap` is all from `offset`
/// on, or `None` if the file is too large. Opening `/proc/self/map_files` would need a privilege.
pub fn read_through_mapping(start: usize, offset: usize) -> io::Result<Option<Vec<u8>>> {
    let Some(max_bytes) = (MAX_CONTENT_SIZE.as_u64() as usize).checked_sub(offset) else {
        return Ok(None);
    };
    let length = max_bytes + PAGE_BYTES;
    // SAFETY: with an old length of 0, `mremap` creates a second mapping of the same file. Only its
    // readable pages are accessed, and no thread of any rank's upper half runs.
    unsafe {
        let arguments = [start, 0, length, libc::MREMAP_MAYMOVE as usize];
        let address = check_result(invoke(libc::SYS_mremap, arguments))?;
        let copy_content = || {
            check_result(invoke(libc::SYS_mprotect, [address, length, libc::PROT_READ as usize]))?;
            let size_bytes = find_readable_prefix(&(address..address + length))?.len();
            let bytes = std::slice::from_raw_parts(address as *const u8, size_bytes);
            Ok((size_bytes <= max_bytes).then(|| [&vec![0; offset], bytes].concat()))
        };
        let content = copy_content();
        invoke(libc::SYS_munmap, [address, length]);
        content
    }
}

impl ListedFile {
    /// The other namespaces hold what the system sets, such as a security label.
    fn has_extended_attributes(&self) -> bool {
        let mut names = [0u8; 4096];
        let length = match self.source {
            Source::Path(ref path) => rustix::fs::listxattr(path.as_path(), &mut names),
            Source::Descriptor { number, .. } => {
                rustix::fs::flistxattr(borrow_descriptor(number), &mut names)
            }
            _ => return false,
        };
        length.map_or_else(
            |error| error == rustix::io::Errno::RANGE,
            |length| {
                names[..length].split(|&byte| byte == 0).any(|name| name.starts_with(b"user."))
            },
        )
    }

    pub fn read_content(&self) -> Result<Content, Obstacle> {
        let size_bytes = self.file.version.size_bytes;
        let read_file = |file| read_sparse_bytes(file, size_bytes as usize).map(Some);
        if self.has_extended_attributes() {
            return Err(self.refuse("a scratch file with extended attributes"));
        }
        let content = match self.source {
            Source::None => return Ok(Content::Unneeded),
            _ if size_bytes > MAX_CONTENT_SIZE.as_u64() => Ok(None),
            Source::Mapping { start, offset, member } => match member {
                Some(member) => member.read_mapping(start, offset as usize),
                None => read_through_mapping(start, offset as usize),
            }
            .map(|bytes| Some(SparseBytes { bytes: bytes?, holes: Vec::new() })),
            Source::Path(ref path) => path.open_directly(OFlags::RDONLY).and_then(read_file),
            Source::Descriptor { number, is_readable: true } => {
                read_sparse_bytes(borrow_descriptor(number), size_bytes as usize).map(Some)
            }
            Source::Descriptor { number, is_readable: false } => {
                reopen_descriptor(borrow_descriptor(number), OFlags::RDONLY).and_then(read_file)
            }
        };
        let content = content.context(format_args!("read {}", self.path.as_path().display()))?;
        content.map(Content::Bytes).ok_or_else(|| {
            self.refuse(&format!(
                "a scratch file of more than {MAX_CONTENT_SIZE}; give it a name in the launch \
                 directory"
            ))
        })
    }
}
