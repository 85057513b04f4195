//! The application's descriptors: numbers refer to open file descriptions, and those to objects.

mod devices;
mod directory;
mod entry_handle;
mod epoll_set;
mod events;
mod file;
mod generated_file;
mod huge_page_file;
mod inotify;
mod listing_order;
mod locks;
mod mappings;
mod member_device;
mod member_socket;
mod members;
mod name_service;
mod nfs_paths;
mod object;
mod open_files;
mod pipe;
mod scratch;
mod script;
mod socket;
mod stdin;
mod tcp_pair;
mod temporary;
mod terminal;

use std::collections::HashMap;
use std::ffi::OsString;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use respare_image_abi::FileId;
use rustix::fs::{FileType, OFlags, SeekFrom, Stat, fcntl_getfl, fcntl_setfl};
use rustix::io::DupFlags;
use serde::{Deserialize, Serialize};

pub use self::file::{SavedPath, describe_input};
use self::locks::Lock;
pub use self::mappings::{MappingTarget, PrivateMapping, SharedMapping};
pub use self::members::{MemberDescriptor, MemberFiles, serve_mapping_reads};
pub use self::name_service::SSSD_CACHE_DIRECTORY;
pub use self::open_files::OpenFiles;
use crate::error::{Obstacle, check_result};
use crate::locations::Locations;
use crate::ownership::{borrow_descriptor, install_descriptor, open_directly};
use crate::proc_file::ProcFile;

/// The flags of a description that `open` takes and that last.
const LASTING_FLAGS: OFlags = OFlags::ACCMODE
    .union(OFlags::APPEND)
    .union(OFlags::NONBLOCK)
    .union(OFlags::SYNC)
    .union(OFlags::DIRECT)
    .union(OFlags::NOATIME)
    .union(OFlags::PATH);

const F_SETSIG: i32 = 10;
const F_GETSIG: i32 = 11;

/// One of the application's descriptors at a cut.
struct OpenDescriptor {
    number: RawFd,
    status: Stat,
    /// The target of its link in `/proc/self/fd`.
    path: PathBuf,
    /// Its file in `/proc/self/fdinfo`.
    details: ProcFile,
    flags: OFlags,
    offset: u64,
    /// Replaces "holds descriptor N" in an obstacle, if it is a member's.
    holder: Option<String>,
}

impl OpenDescriptor {
    fn inspect(number: RawFd, status: Stat) -> io::Result<Self> {
        let path = rustix::fs::readlink(format!("/proc/self/fd/{number}"), Vec::new())?;
        let mut path = PathBuf::from(OsString::from_vec(path.into_bytes()));
        if FileType::from_raw_mode(status.st_mode) == FileType::RegularFile {
            path = nfs_paths::find_current_path(&path, status.st_ino)?;
        }
        let details = ProcFile::read(format!("/proc/self/fdinfo/{number}"))?;
        let flags = OFlags::from_bits_retain(details.get_number("flags", 8)? as u32);
        let offset = details.get_number("pos", 10)?;
        Ok(Self { number, status, path, flags, offset, details, holder: None })
    }

    fn is_of_member(&self) -> bool {
        self.holder.is_some()
    }

    fn get_inode(&self) -> FileId {
        get_file_id(&self.status)
    }

    fn get_type(&self) -> FileType {
        FileType::from_raw_mode(self.status.st_mode)
    }

    fn is_readable(&self) -> bool {
        !self.flags.intersects(OFlags::WRONLY | OFlags::PATH)
    }

    fn is_writable(&self) -> bool {
        self.flags.intersects(OFlags::WRONLY | OFlags::RDWR)
    }

    fn has_signal_owner(&self) -> bool {
        // SAFETY: the call accesses no memory. glibc returns a process group as a negative number.
        !matches!(unsafe { libc::fcntl(self.number, libc::F_GETOWN) }, 0 | -1)
    }

    /// Returns the value of `F_SETSIG`, which a descriptor with `O_PATH` lacks.
    fn read_io_signal(&self) -> i32 {
        // SAFETY: the call accesses no memory.
        unsafe { libc::fcntl(self.number, F_GETSIG) }.max(0)
    }

    /// `kind` is a noun phrase. The obstacle is transient, since the program may close it.
    fn refuse(&self, kind: &str) -> Obstacle {
        let holder = self.holder.clone().unwrap_or(format!("holds descriptor {}", self.number));
        Obstacle::transient(format!("{holder} ({}), {kind}", self.path.display()))
    }

    /// Tests by changing a flag, because `kcmp` is optional in the kernel and in containers.
    fn shares_description(&self, other: &Self) -> io::Result<bool> {
        let flags = self.flags - OFlags::CLOEXEC;
        if flags != other.flags - OFlags::CLOEXEC || flags.contains(OFlags::PATH) {
            return Ok(false);
        }
        // A seekable file ignores O_NONBLOCK, and any other ignores O_APPEND.
        let is_seekable = matches!(self.get_type(), FileType::RegularFile | FileType::Directory);
        let flag = if is_seekable { OFlags::NONBLOCK } else { OFlags::APPEND };
        fcntl_setfl(self, flags ^ flag)?;
        let other_flags = fcntl_getfl(other);
        fcntl_setfl(self, flags)?;
        Ok(other_flags?.contains(flag) != flags.contains(flag))
    }
}

impl AsFd for OpenDescriptor {
    fn as_fd(&self) -> BorrowedFd<'_> {
        borrow_descriptor(self.number)
    }
}

/// What decides how a descriptor or a mapping is saved.
struct CaptureContext<'a> {
    descriptors: &'a [OpenDescriptor],
    temporary_paths: &'a [PathBuf],
    locations: &'a Locations,
}

impl CaptureContext<'_> {
    /// Returns whether the rank reads a pipe that a member writes.
    fn is_rank_fed_by_member(&self) -> bool {
        let pipes = || self.descriptors.iter().filter(|it| it.get_type() == FileType::Fifo);
        pipes().filter(|reader| !reader.is_of_member() && reader.is_readable()).any(|reader| {
            pipes().any(|writer| {
                writer.is_of_member()
                    && writer.is_writable()
                    && writer.get_inode() == reader.get_inode()
            })
        })
    }
}

/// Opens a new description of the object of `descriptor`.
pub fn reopen_descriptor(descriptor: impl AsFd, flags: OFlags) -> io::Result<OwnedFd> {
    let path = format!("/proc/self/fd/{}", descriptor.as_fd().as_raw_fd());
    open_directly(path.as_ref(), flags)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Description {
    /// Each number, and whether `exec` closes it.
    numbers: Vec<(RawFd, bool)>,
    file_id: FileId,
    flags: u32,
    offset: u64,
    io_signal: i32,
    locks: Vec<Lock>,
}

impl Description {
    fn get_flags(&self) -> OFlags {
        OFlags::from_bits_retain(self.flags)
    }

    fn get_descriptor(&self) -> BorrowedFd<'static> {
        borrow_descriptor(self.numbers[0].0)
    }

    /// Makes the numbers refer to `source`, and sets its flags.
    fn install(&self, source: impl AsFd) -> io::Result<()> {
        if !self.get_flags().contains(OFlags::PATH) {
            fcntl_setfl(&source, self.get_flags())?;
            // SAFETY: the call accesses no memory.
            check_result(unsafe {
                libc::fcntl(source.as_fd().as_raw_fd(), F_SETSIG, self.io_signal)
            })?;
        }
        self.numbers.iter().try_for_each(|&(number, closes_on_exec)| {
            let flags = if closes_on_exec { DupFlags::CLOEXEC } else { DupFlags::empty() };
            install_descriptor(&source, number, flags)
        })
    }

    fn install_at_offset(&self, source: impl AsFd) -> io::Result<()> {
        if rustix::fs::tell(&source).is_ok_and(|offset| offset != self.offset) {
            rustix::fs::seek(&source, SeekFrom::Start(self.offset))?;
        }
        self.install(source)
    }
}

fn get_file_id(status: &Stat) -> FileId {
    [status.st_dev, status.st_ino]
}

/// The descriptors that the new process has inherited, by their original numbers.
type InheritedDescriptors = HashMap<RawFd, (OwnedFd, Stat)>;
