//! Keeps the reservation of `crate::gaps` out of `VmPeak` in the process's `status` file.
//!
//! The kernel cannot reset that peak of about 100 TiB, and programs read it into a 32-bit integer.
//! They get a copy of the file in which it equals `VmSize`.

use std::ffi::{CStr, c_char, c_int, c_uint};
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::mem::ManuallyDrop;
use std::os::fd::{FromRawFd, OwnedFd};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{dup2, fcntl_getfd, fcntl_setfd};

use crate::CriticalSection;

fn is_own_status(path: &[u8]) -> bool {
    let name = path.strip_prefix(b"/proc/").and_then(|rest| rest.strip_suffix(b"/status"));
    name.is_some_and(|name| {
        matches!(name, b"self" | b"thread-self")
            || name == std::process::id().to_string().as_bytes()
    })
}

fn replace_peak(status: &[u8]) -> Vec<u8> {
    let lines = || status.split_inclusive(|&byte| byte == b'\n');
    let size = lines().find_map(|line| line.strip_prefix(b"VmSize:"));
    let parts = lines().flat_map(|line| match size {
        Some(size) if line.starts_with(b"VmPeak:") => [b"VmPeak:".as_slice(), size],
        _ => [line, b""],
    });
    parts.flatten().copied().collect()
}

fn replace_file(file: &mut OwnedFd) -> io::Result<()> {
    let mut status = Vec::new();
    File::from(file.try_clone()?).read_to_end(&mut status)?;
    let mut copy = File::from(memfd_create("status", MemfdFlags::CLOEXEC)?);
    copy.write_all(&replace_peak(&status))?;
    copy.rewind()?;
    let flags = fcntl_getfd(&*file)?;
    dup2(&copy, file)?;
    Ok(fcntl_setfd(file, flags)?)
}

/// Returns `descriptor`.
///
/// # Safety
/// `descriptor` is negative, or has just been opened from the C string `path`.
unsafe fn correct_status(path: *const c_char, descriptor: c_int) -> c_int {
    // SAFETY: the kernel has accepted the string.
    if descriptor >= 0 && is_own_status(unsafe { CStr::from_ptr(path) }.to_bytes()) {
        let _section = CriticalSection::enter();
        // SAFETY: the descriptor is open, and is not closed here.
        let mut file = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(descriptor) });
        if replace_file(&mut file).is_err() {
            let _ = rustix::fs::seek(&*file, rustix::fs::SeekFrom::Start(0));
        }
    }
    descriptor
}

/// # Safety
/// `stream` is null, or has just been opened from the C string `path`.
unsafe fn correct_stream(path: *const c_char, stream: *mut libc::FILE) -> *mut libc::FILE {
    if !stream.is_null() {
        // SAFETY: the caller's guarantee.
        unsafe { correct_status(path, libc::fileno(stream)) };
    }
    stream
}

// On x86-64 a variadic argument is passed like a named one.
interpose! {
    fn open(path: *const c_char, flags: c_int, mode: c_uint) -> c_int
        = |next| correct_status(path, next(path, flags, mode));
    fn open64(path: *const c_char, flags: c_int, mode: c_uint) -> c_int
        = |next| correct_status(path, next(path, flags, mode));
    fn fopen(path: *const c_char, mode: *const c_char) -> *mut libc::FILE
        = |next| correct_stream(path, next(path, mode));
    fn fopen64(path: *const c_char, mode: *const c_char) -> *mut libc::FILE
        = |next| correct_stream(path, next(path, mode));
}
