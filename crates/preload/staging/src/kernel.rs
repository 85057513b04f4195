//! System calls on behalf of this library, which are not staged. A failure also sets `errno`.

use core::ffi::{CStr, c_int, c_long, c_uint};
use core::mem::MaybeUninit;

use libc::{AT_FDCWD, O_CLOEXEC};
use respare_interpose::{Errno, PathBuffer, TextBuffer};

use crate::Result;
#[cfg(feature = "staging")]
pub(crate) use crate::system_calls::make_unstaged_call;

pub(crate) type Arguments = [c_long; 6];

/// Converts integers and pointers to [`Arguments`].
macro_rules! pack_arguments {
    ($($argument:expr),*) => {{
        #[allow(clippy::unnecessary_cast)]
        let arguments = [$($argument as ::core::ffi::c_long),*];
        $crate::kernel::pad_arguments(arguments)
    }};
}

/// Makes a system call, which is unsafe, and returns as `syscall` does.
macro_rules! call_unstaged {
    ($number:expr $(, $argument:expr)* $(,)?) => {
        $crate::kernel::make_unstaged_call($number, &pack_arguments!($($argument),*))
    };
}

#[inline(always)]
pub(crate) fn pad_arguments<const COUNT: usize>(arguments: [c_long; COUNT]) -> Arguments {
    core::array::from_fn(|index| arguments.get(index).copied().unwrap_or(0))
}

/// # Safety
/// `arguments` must be valid for the system call `number`.
#[cfg(not(feature = "staging"))]
pub(crate) unsafe fn make_unstaged_call(number: c_long, arguments: &Arguments) -> c_long {
    let [first, second, third, fourth, fifth, sixth] = *arguments;
    // SAFETY: the caller guarantees it.
    unsafe { libc::syscall(number, first, second, third, fourth, fifth, sixth) }
}

/// Converts the result of a C function, which has set `errno` if that is negative.
pub(crate) fn check_result<T: Default + PartialOrd>(result: T) -> Result<T> {
    if result < T::default() { Err(Errno::get_last()) } else { Ok(result) }
}

/// Repeats `call` while a signal interrupts it.
pub(crate) fn repeat_interrupted<T: Default + PartialOrd>(
    mut call: impl FnMut() -> T,
) -> Result<T> {
    loop {
        match check_result(call()) {
            Err(Errno(libc::EINTR)) => {}
            result => return result,
        }
    }
}

/// # Safety
/// `call` must initialize the value at its argument, unless it fails.
unsafe fn read_value<T>(call: impl FnOnce(*mut T) -> c_long) -> Result<T> {
    let mut value = MaybeUninit::uninit();
    check_result(call(value.as_mut_ptr()))?;
    // SAFETY: the call has succeeded.
    Ok(unsafe { value.assume_init() })
}

/// A descriptor that this library has opened. It is closed when it is dropped.
pub(crate) struct OwnedDescriptor(c_int);

impl OwnedDescriptor {
    /// Takes the result of a call that creates a descriptor.
    pub(crate) fn from_result(result: c_long) -> Result<Self> {
        check_result(result as c_int).map(Self)
    }

    pub(crate) fn open_path(path: &CStr, flags: c_int) -> Result<Self> {
        // SAFETY: `path` is a string.
        Self::from_result(unsafe {
            call_unstaged!(libc::SYS_openat, AT_FDCWD, path.as_ptr(), flags | O_CLOEXEC)
        })
    }

    pub(crate) fn get_number(&self) -> c_int {
        self.0
    }

    /// Reads once into `buffer`, which is empty after a failure.
    pub(crate) fn read_text<const CAPACITY: usize>(
        &self,
        buffer: &mut TextBuffer<CAPACITY>,
    ) -> Result<()> {
        // SAFETY: the kernel initializes as many bytes as it returns.
        unsafe {
            fill_text(buffer, |bytes, capacity| {
                call_unstaged!(libc::SYS_read, self.0, bytes, capacity)
            })
        }
    }

    /// Returns the number of bytes that it has read at `offset`.
    pub(crate) fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<usize> {
        // SAFETY: the kernel writes at most `bytes.len()` bytes.
        let result = unsafe {
            call_unstaged!(libc::SYS_pread64, self.0, bytes.as_mut_ptr(), bytes.len(), offset)
        };
        check_result(result).map(|length| length as usize)
    }
}

impl Drop for OwnedDescriptor {
    fn drop(&mut self) {
        // SAFETY: this value owns the descriptor.
        unsafe { call_unstaged!(libc::SYS_close, self.0) };
    }
}

/// Fills `buffer` with a call such as `read`, or empties it if that fails.
///
/// # Safety
/// `call` must initialize as many bytes as it returns.
pub(crate) unsafe fn fill_text<const CAPACITY: usize>(
    buffer: &mut TextBuffer<CAPACITY>,
    call: impl FnOnce(*mut u8, usize) -> c_long,
) -> Result<()> {
    let mut result = Ok(0);
    let fill = |bytes, capacity| {
        result = check_result(call(bytes, capacity));
        result.unwrap_or(0) as usize
    };
    // SAFETY: the caller guarantees it.
    unsafe { buffer.fill_with(fill) };
    result.map(drop)
}

/// Calls `visit` for each name in the directory `path` that does not start with a dot.
#[inline(never)]
pub(crate) fn visit_names(path: &CStr, mut visit: impl FnMut(&[u8])) {
    const LENGTH_OFFSET: usize = core::mem::offset_of!(libc::dirent64, d_reclen);
    const NAME_OFFSET: usize = core::mem::offset_of!(libc::dirent64, d_name);
    let Ok(directory) = OwnedDescriptor::open_path(path, libc::O_RDONLY | libc::O_DIRECTORY) else {
        return;
    };
    let mut block = TextBuffer::<1024>::new();
    // SAFETY: the call writes at most `capacity` bytes.
    let read_entries = |bytes: *mut u8, capacity| unsafe {
        // The kernel does not write the padding of the entries.
        bytes.write_bytes(0, capacity);
        call_unstaged!(libc::SYS_getdents64, directory.get_number(), bytes, capacity)
    };
    // SAFETY: `read_entries` initializes all bytes.
    while unsafe { fill_text(&mut block, read_entries) }.is_ok() && !block.is_empty() {
        let mut entries = &block[..];
        while let Some(&[low, high]) = entries.get(LENGTH_OFFSET..LENGTH_OFFSET + 2) {
            if entries[NAME_OFFSET] != b'.' {
                visit(entries[NAME_OFFSET..].split(|&byte| byte == 0).next().unwrap_or_default());
            }
            entries = &entries[u16::from_ne_bytes([low, high]).into()..];
        }
    }
}

pub(crate) fn read_status(descriptor: c_int) -> Result<libc::stat> {
    // SAFETY: the kernel fills the structure.
    unsafe { read_value(|status| call_unstaged!(libc::SYS_fstat, descriptor, status)) }
}

pub(crate) fn read_status_at(directory: c_int, path: &CStr, flags: c_int) -> Result<libc::stat> {
    // SAFETY: the kernel fills the structure.
    unsafe {
        read_value(|status| {
            call_unstaged!(libc::SYS_newfstatat, directory, path.as_ptr(), status, flags)
        })
    }
}

pub(crate) fn read_path_status(path: &CStr) -> Result<libc::stat> {
    read_status_at(AT_FDCWD, path, 0)
}

pub(crate) fn read_extended_status(
    directory: c_int,
    path: &CStr,
    flags: c_int,
    mask: c_uint,
) -> Result<libc::statx> {
    // SAFETY: the kernel fills the structure.
    unsafe {
        read_value(|status| {
            call_unstaged!(libc::SYS_statx, directory, path.as_ptr(), flags, mask, status)
        })
    }
}

/// Unlike `fstat`, it never asks the server of a network file system.
pub(crate) fn read_cached_status(descriptor: c_int, mask: c_uint) -> Result<libc::statx> {
    read_extended_status(descriptor, c"", libc::AT_EMPTY_PATH | libc::AT_STATX_DONT_SYNC, mask)
}

pub(crate) fn read_file_system(descriptor: c_int) -> Result<libc::statfs> {
    // SAFETY: the kernel fills the structure.
    unsafe { read_value(|status| call_unstaged!(libc::SYS_fstatfs, descriptor, status)) }
}

pub(crate) fn read_path_file_system(path: &CStr) -> Result<libc::statfs> {
    // SAFETY: the kernel fills the structure.
    unsafe { read_value(|status| call_unstaged!(libc::SYS_statfs, path.as_ptr(), status)) }
}

/// `file_type` is a constant such as `S_IFREG`.
pub(crate) fn has_type(mode: impl Into<libc::mode_t>, file_type: libc::mode_t) -> bool {
    mode.into() & libc::S_IFMT == file_type
}

pub(crate) fn is_regular_file(descriptor: c_int) -> bool {
    read_status(descriptor).is_ok_and(|status| has_type(status.st_mode, libc::S_IFREG))
}

pub(crate) fn check_access(path: &CStr, mode: c_int) -> Result<()> {
    // SAFETY: `path` is a string.
    check_result(unsafe { call_unstaged!(libc::SYS_faccessat, AT_FDCWD, path.as_ptr(), mode) })
        .map(drop)
}

pub(crate) fn is_present(path: &CStr) -> bool {
    check_access(path, libc::F_OK).is_ok()
}

/// Returns the result of `F_GETFL`, which has all bits set for an invalid descriptor.
pub(crate) fn read_status_flags(descriptor: c_int) -> c_int {
    // SAFETY: the call takes no pointer.
    unsafe { call_unstaged!(libc::SYS_fcntl, descriptor, libc::F_GETFL) as c_int }
}

pub(crate) fn set_status_flags(descriptor: c_int, flags: c_int) {
    // SAFETY: the call takes no pointer.
    unsafe { call_unstaged!(libc::SYS_fcntl, descriptor, libc::F_SETFL, flags) };
}

/// Returns whether `descriptor` is open, and stays so across `execve`.
pub(crate) fn is_inheritable(descriptor: c_int) -> bool {
    // SAFETY: the call takes no pointer.
    unsafe { call_unstaged!(libc::SYS_fcntl, descriptor, libc::F_GETFD) == 0 }
}

/// Returns the new offset, or -1.
pub(crate) fn seek_descriptor(descriptor: c_int, offset: i64, origin: c_int) -> i64 {
    // SAFETY: the call takes no pointer.
    unsafe { call_unstaged!(libc::SYS_lseek, descriptor, offset, origin) }
}

/// `target` is empty after a failure.
pub(crate) fn read_link(path: &CStr, target: &mut PathBuffer) -> Result<()> {
    // SAFETY: the kernel initializes as many bytes as it returns.
    unsafe {
        fill_text(target, |bytes, capacity| {
            call_unstaged!(libc::SYS_readlinkat, AT_FDCWD, path.as_ptr(), bytes, capacity)
        })
    }
}

pub(crate) fn format_descriptor_link(descriptor: c_int) -> TextBuffer<32> {
    match descriptor {
        AT_FDCWD => TextBuffer::format_text(format_args!("/proc/self/cwd")),
        _ => TextBuffer::format_text(format_args!("/proc/self/fd/{descriptor}")),
    }
}

/// `path` is empty if `descriptor` has none.
pub(crate) fn read_descriptor_path(descriptor: c_int, path: &mut PathBuffer) {
    let _ = read_link(format_descriptor_link(descriptor).as_c_str(), path);
}

pub(crate) fn describe_bytes(bytes: &[u8]) -> libc::iovec {
    libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() }
}

/// Writes `parts` with one call, which is logged like one of the program's.
pub(crate) fn write_parts<const COUNT: usize>(descriptor: c_int, parts: [&[u8]; COUNT]) {
    // SAFETY: each element describes a slice.
    unsafe { libc::writev(descriptor, parts.map(describe_bytes).as_ptr(), COUNT as c_int) };
}

pub(crate) const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

fn count_nanoseconds(time: libc::timespec) -> u64 {
    time.tv_sec as u64 * NANOSECONDS_PER_SECOND + time.tv_nsec as u64
}

/// Returns the nanoseconds of `clock` as the program sees it, which needs no system call.
pub(crate) fn read_program_clock(clock: libc::clockid_t) -> Result<u64> {
    // SAFETY: the call fills the structure.
    unsafe { read_value(|time| libc::clock_gettime(clock, time).into()) }.map(count_nanoseconds)
}

/// The runtime of images and libraries such as libfaketime replace glibc's clocks.
pub(crate) fn read_host_clock(clock: libc::clockid_t) -> Result<u64> {
    // SAFETY: the kernel fills the structure.
    unsafe { read_value(|time| call_unstaged!(libc::SYS_clock_gettime, clock, time)) }
        .map(count_nanoseconds)
}
