//! Replaces the `stat` family, and decides which device and inode numbers a program sees. Programs such
//! as libgfortran, HDF5 and SQLite recognize files by these numbers, but respare changes the kernel's:
//!
//! - Staging and publication copy files. The agent knows the numbers of each staged name (see
//!   staging's `identities.rs`), and a descriptor keeps those with which it was opened.
//! - A restore opens another instance of each scratch file, and another host has other device numbers.
//!   Each file and device keeps its numbers, and no other one gets them.

mod last_link;
mod records;
#[cfg_attr(not(feature = "staging"), path = "unstaged_status.rs")]
mod status;
mod translation;

use core::ffi::{CStr, c_int, c_uint};
use core::sync::atomic::AtomicBool;
use core::sync::atomic::Ordering::SeqCst;

use libc::{AT_FDCWD, AT_SYMLINK_NOFOLLOW, S_IFDIR, S_IFLNK, S_IFREG};
use respare_interpose::{SavedErrno, export};

#[cfg(feature = "staging")]
pub(crate) use self::last_link::record_link;
#[cfg(feature = "staging")]
pub(crate) use self::records::{copy_identity, drop_identity, is_staged_descriptor, keep_identity};
use self::translation::{get_restore_count, translate_device, translate_id};
use crate::kernel::{self, has_type};
use crate::{Result, Text};

/// Set in the copy of this library that serves MPI and respare alone.
#[unsafe(export_name = "respare_staging_shows_kernel_ids")]
static SHOWS_KERNEL_IDS: AtomicBool = AtomicBool::new(false);

/// Returns whether this copy of the library serves the program.
#[cfg(feature = "staging")]
pub(crate) fn is_serving_program() -> bool {
    !SHOWS_KERNEL_IDS.load(SeqCst)
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[repr(C)]
pub(crate) struct FileId {
    pub(crate) device: u64,
    /// It is 0 in the id of a device, and where the agent has assigned no numbers.
    pub(crate) inode: u64,
}

/// `InodeChange` of `respare-image-abi`: the kernel's numbers of a file at a cut, and after its restore.
#[repr(C)]
pub(crate) struct InodeChange {
    old: FileId,
    new: FileId,
}

/// What the kernel reports of a file.
#[derive(Clone, Copy, Default)]
struct KernelStatus {
    id: FileId,
    mode: libc::mode_t,
    has_links: bool,
    change_seconds: i64,
}

impl KernelStatus {
    fn inspect_descriptor(descriptor: c_int) -> Self {
        kernel::read_status(descriptor).map(|status| status.get_kernel_status()).unwrap_or_default()
    }

    fn compute_shown_id(self, staged_id: FileId) -> FileId {
        if staged_id.inode != 0 {
            let device = if staged_id.device == 0 { self.id.device } else { staged_id.device };
            return FileId { device: translate_device(device), inode: staged_id.inode };
        }
        let is_on_disk = matches!(self.mode & libc::S_IFMT, S_IFREG | S_IFDIR | S_IFLNK);
        translate_id(self.id, if is_on_disk { self.change_seconds } else { i64::MIN })
    }

    /// `descriptor` is `None` if the call has a path.
    fn find_shown_id(self, descriptor: Option<c_int>, staged_id: FileId) -> FileId {
        if SHOWS_KERNEL_IDS.load(SeqCst) {
            return self.id;
        }
        let _errno = SavedErrno::save();
        let may_be_staged =
            staged_id.inode == 0 && (has_type(self.mode, S_IFREG) || has_type(self.mode, S_IFDIR));
        let recorded_id = may_be_staged.then(|| match descriptor {
            Some(descriptor) => Some(records::find_descriptor_id(descriptor, self)),
            // A path such as /dev/fd/3 leads to a working copy without the agent.
            None => records::find_staged_id(self.id),
        });
        recorded_id.flatten().unwrap_or_else(|| self.compute_shown_id(staged_id))
    }
}

/// `stat` or `statx`.
trait FileStatus {
    fn get_kernel_status(&self) -> KernelStatus;
    fn set_id(&mut self, id: FileId);
}

impl FileStatus for libc::stat {
    fn get_kernel_status(&self) -> KernelStatus {
        KernelStatus {
            id: FileId { device: self.st_dev, inode: self.st_ino },
            mode: self.st_mode,
            has_links: self.st_nlink > 0,
            change_seconds: self.st_ctime,
        }
    }

    fn set_id(&mut self, id: FileId) {
        self.st_dev = id.device;
        self.st_ino = id.inode;
    }
}

impl FileStatus for libc::statx {
    fn get_kernel_status(&self) -> KernelStatus {
        KernelStatus {
            id: FileId {
                device: libc::makedev(self.stx_dev_major, self.stx_dev_minor),
                inode: self.stx_ino,
            },
            mode: self.stx_mode.into(),
            has_links: self.stx_nlink > 0,
            change_seconds: self.stx_ctime.tv_sec,
        }
    }

    fn set_id(&mut self, id: FileId) {
        self.stx_dev_major = libc::major(id.device);
        self.stx_dev_minor = libc::minor(id.device);
        self.stx_ino = id.inode;
    }
}

/// Returns the number that the program sees for `path` if that is not staged, or 0.
pub(crate) fn read_unstaged_inode(directory: c_int, path: &CStr) -> u64 {
    let _errno = SavedErrno::save();
    kernel::read_status_at(directory, path, AT_SYMLINK_NOFOLLOW)
        .map_or(0, |status| status.get_kernel_status().find_shown_id(None, FileId::default()).inode)
}

/// Calls `read`, which returns the numbers that the agent has assigned, and puts those that the
/// program sees in `result`. It repeats this if a restore has happened meanwhile.
///
/// # Safety
/// `read` must fill `result`, unless it fails.
unsafe fn read_with_shown_id(
    descriptor: c_int,
    result: *mut impl FileStatus,
    read: impl Fn() -> Result<FileId>,
) -> c_int {
    #[cfg(feature = "staging")]
    crate::reads::prepare_read(descriptor);
    loop {
        let restore_count = get_restore_count();
        let staged_id = match read() {
            Ok(staged_id) => staged_id,
            Err(error) => return error.report_failure(),
        };
        // SAFETY: `read` has filled it.
        let result = unsafe { &mut *result };
        let status = result.get_kernel_status();
        let shown_id = status.find_shown_id((descriptor >= 0).then_some(descriptor), staged_id);
        let shown_id = last_link::translate_link_id(shown_id, status.change_seconds);
        if restore_count == get_restore_count() {
            result.set_id(shown_id);
            return 0;
        }
    }
}

/// # Safety
/// `path` must be null or a string.
unsafe fn is_empty_path(path: Text) -> bool {
    // SAFETY: a string has at least one byte.
    path.is_null() || unsafe { *path } == 0
}

/// Returns the descriptor whose file `path` in `directory` is, or -1. An inherited one has no record yet.
///
/// # Safety
/// `path` must be null or a string.
unsafe fn find_inspected_descriptor(directory: c_int, path: Text) -> c_int {
    // SAFETY: the caller guarantees it.
    if unsafe { is_empty_path(path) } {
        return directory;
    }
    #[cfg(feature = "staging")]
    if let Some(number) =
        // SAFETY: `path` is a string.
        crate::process_links::parse_descriptor_link(unsafe { CStr::from_ptr(path) })
    {
        return number;
    }
    -1
}

/// # Safety
/// As for `fstatat`.
unsafe fn stat_at(
    directory: c_int,
    mut path: Text,
    result: *mut libc::stat,
    flags: c_int,
) -> c_int {
    // SAFETY: the caller guarantees it.
    unsafe {
        if directory == AT_FDCWD && flags & libc::AT_EMPTY_PATH != 0 && is_empty_path(path) {
            path = c".".as_ptr();
        }
        let descriptor = find_inspected_descriptor(directory, path);
        read_with_shown_id(descriptor, result, || {
            status::read_path_status(directory, path, result, flags)
        })
    }
}

/// # Safety
/// As for `fstat`.
unsafe fn stat_descriptor(file: c_int, result: *mut libc::stat) -> c_int {
    // SAFETY: the caller guarantees it.
    unsafe {
        read_with_shown_id(file, result, || {
            status::read_descriptor_status(file, result).map(|()| FileId::default())
        })
    }
}

/// `stat` as the program sees it, on any version of glibc.
pub(crate) unsafe extern "C" fn stat_target(path: Text, result: *mut libc::stat) -> c_int {
    // SAFETY: the caller keeps the contract of `stat`.
    unsafe { stat_at(AT_FDCWD, path, result, 0) }
}

/// The same for `lstat`.
pub(crate) unsafe extern "C" fn stat_link(path: Text, result: *mut libc::stat) -> c_int {
    // SAFETY: the caller keeps the contract of `lstat`.
    unsafe { stat_at(AT_FDCWD, path, result, AT_SYMLINK_NOFOLLOW) }
}

export! {
    fn stat | stat64(path: Text, result: *mut libc::stat) -> c_int = stat_target(path, result);
    fn lstat | lstat64(path: Text, result: *mut libc::stat) -> c_int = stat_link(path, result);
    fn fstat | fstat64(file: c_int, result: *mut libc::stat) -> c_int = stat_descriptor(file, result);
    fn fstatat | fstatat64(at: c_int, path: Text, result: *mut libc::stat, flags: c_int) -> c_int =
        stat_at(at, path, result, flags);

    // Programs that were built with glibc before 2.33 call these, whose first argument selects the same
    // structure on all 64-bit systems.
    fn __xstat | __xstat64(_version: c_int, path: Text, result: *mut libc::stat) -> c_int =
        stat_target(path, result);
    fn __lxstat | __lxstat64(_version: c_int, path: Text, result: *mut libc::stat) -> c_int =
        stat_link(path, result);
    fn __fxstat | __fxstat64(_version: c_int, file: c_int, result: *mut libc::stat) -> c_int =
        stat_descriptor(file, result);
    fn __fxstatat | __fxstatat64(
        _version: c_int, at: c_int, path: Text, result: *mut libc::stat, flags: c_int
    ) -> c_int = stat_at(at, path, result, flags);

    fn statx(at: c_int, path: Text, flags: c_int, mask: c_uint, result: *mut libc::statx) -> c_int = {
        let needed_fields = libc::STATX_TYPE | libc::STATX_NLINK | libc::STATX_CTIME;
        let mask = if mask & libc::STATX_INO != 0 { mask | needed_fields } else { mask };
        let descriptor = find_inspected_descriptor(at, path);
        read_with_shown_id(descriptor, result, || status::read_extended_status(at, path, flags, mask, result))
    };

    // Like `stat`, with the numbers that the agent has assigned, even if this copy shows the kernel's.
    fn respare_read_staged_status(path: Text, result: *mut libc::stat) -> c_int = {
        match status::read_path_status(AT_FDCWD, path, result, 0) {
            Ok(staged_id) => (*result).set_id((*result).get_kernel_status().compute_shown_id(staged_id)),
            Err(error) => return error.report_failure(),
        }
        0
    };

    // Makes each file of `changes` keep its numbers. The other threads must be suspended. Returns -1 if
    // no memory is left.
    fn respare_apply_inode_changes(changes: *const InodeChange, count: usize) -> c_int = {
        let changes = if count == 0 { &[] } else { core::slice::from_raw_parts(changes, count) };
        if translation::apply_changes(changes).is_none() {
            return -1;
        }
        records::update_records(changes);
        0
    };
}
