//! `realpath` and `getcwd` never return a path in the staging directory, which changes with the
//! generation. glibc's own versions make internal calls, which cannot be replaced.

use core::ffi::{CStr, c_char, c_long};
use core::mem::MaybeUninit;
use core::ptr;

use libc::{EINVAL, ENAMETOOLONG, ENOENT, ERANGE};
use respare_interpose::{Errno, PATH_MAX, PathBuffer, SavedErrno, export, get_variable, interpose};

use super::stage_with_message;
use crate::agent::{CallKind, Message, forward_call};
use crate::buffers::allocate_path;
use crate::call_state::{ForwardedCall, StagedPaths};
use crate::environment::{LAUNCH_DIRECTORY, has_agent};
use crate::identity::stat_target;
use crate::locations::is_staging_path;
use crate::system_calls::call_kernel_directly;
use crate::{Result, Text, kernel};

/// Copies `path` to `result` of `size` bytes, or to new memory if `result` is null.
///
/// # Safety
/// `result` must be null, or have `size` bytes.
unsafe fn return_path(path: &CStr, result: *mut c_char, size: usize) -> *mut c_char {
    let needed_size = path.count_bytes() + 1;
    let size = if result.is_null() && size == 0 { needed_size } else { size };
    if size < needed_size {
        return Errno(ERANGE).report_failure();
    }
    // SAFETY: the call has no preconditions.
    let result = if result.is_null() { unsafe { libc::malloc(size) }.cast() } else { result };
    if !result.is_null() {
        // SAFETY: `result` has at least `needed_size` bytes.
        unsafe { result.copy_from(path.as_ptr(), needed_size) };
    }
    result
}

#[inline(never)]
fn request_working_directory(path: &mut PathBuffer) -> Result<bool> {
    let _call = ForwardedCall::begin();
    let mut message = Message::new();
    forward_call(&mut message, CallKind::Resolve.into(), c".")?;
    match message.get_payload().filter(|known_path| known_path.starts_with(b"/")) {
        Some(known_path) => path.assign_parts(&[known_path]).map(|()| true),
        None => Ok(false),
    }
}

/// Writes the working directory as the program knows it. The job can have renamed any but the launch
/// directory.
fn find_working_directory(path: &mut PathBuffer) -> Result<()> {
    let _errno = SavedErrno::save();
    // SAFETY: the kernel initializes the bytes that it counts, of which the last is the terminator.
    let kernel_result = unsafe {
        kernel::fill_text(path, |bytes, capacity| {
            call_kernel_directly(libc::SYS_getcwd, &pack_arguments!(bytes, capacity + 1)) - 1
        })
    };
    // The path of an unreachable directory is not absolute.
    let kernel_result =
        kernel_result.and_then(|()| path.starts_with(b"/").then_some(()).ok_or(Errno(ENOENT)));
    if kernel_result.is_ok() && (!has_agent() || **path == *LAUNCH_DIRECTORY.get_bytes()) {
        return Ok(());
    }
    match request_working_directory(path) {
        Ok(true) => Ok(()),
        Err(error) if kernel_result.is_err() || error.0 == ENOENT || is_staging_path(path) => {
            Err(error)
        }
        _ => kernel_result,
    }
}

/// Serves the system call `getcwd`.
///
/// # Safety
/// `result` must be null, or have `size` bytes.
#[inline(never)]
pub(crate) unsafe fn read_working_directory(result: *mut c_char, size: usize) -> c_long {
    let mut path = allocate_path();
    match find_working_directory(&mut path) {
        Err(error) => error.report_failure(),
        Ok(()) if size == 0 => Errno(ERANGE).report_failure(),
        Ok(()) if result.is_null() => Errno(libc::EFAULT).report_failure(),
        // SAFETY: the caller guarantees it.
        Ok(()) if unsafe { return_path(path.as_c_str(), result, size) }.is_null() => -1,
        Ok(()) => path.len() as c_long + 1,
    }
}

fn is_working_directory(path: &CStr) -> bool {
    let read_id = |path: &CStr| {
        let mut status = MaybeUninit::uninit();
        // SAFETY: `path` is a string, and a successful call fills `status`.
        let status = unsafe {
            (stat_target(path.as_ptr(), status.as_mut_ptr()) == 0).then(|| status.assume_init())
        }?;
        Some((status.st_dev, status.st_ino))
    };
    read_id(path).is_some_and(|id| Some(id) == read_id(c"."))
}

interpose! {
    fn realpath(path: Text, result: *mut c_char) -> *mut c_char =
        |next| stage_with_message(CallKind::Resolve, path, |path, message| match message.get_path() {
            Some(resolved) => return_path(resolved, result, if result.is_null() { 0 } else { PATH_MAX }),
            None => next(path, result),
        });

    fn __realpath_chk(path: Text, result: *mut c_char, size: usize) -> *mut c_char =
        |next| if size < PATH_MAX { next(path, result, size) } else { realpath(path, result) };

    fn getcwd(result: *mut c_char, size: usize) -> *mut c_char = |next| {
        if !result.is_null() && size == 0 {
            return Errno(EINVAL).report_failure();
        }
        let mut path = allocate_path();
        match find_working_directory(&mut path) {
            Ok(()) => return_path(path.as_c_str(), result, size),
            Err(Errno(ENAMETOOLONG)) => {
                let _paths = StagedPaths::begin();
                next(result, size)
            }
            Err(error) => error.report_failure(),
        }
    };

    fn __getcwd_chk(result: *mut c_char, size: usize, capacity: usize) -> *mut c_char =
        |next| if size > capacity { next(result, size, capacity) } else { getcwd(result, size) };
}

export! {
    fn canonicalize_file_name(path: Text) -> *mut c_char = realpath(path, ptr::null_mut());

    fn get_current_dir_name() -> *mut c_char = match get_variable(c"PWD") {
        Some(path) if !is_staging_path(path.to_bytes()) && is_working_directory(path) => {
            return_path(path, ptr::null_mut(), 0)
        }
        _ => getcwd(ptr::null_mut(), 0),
    };
}
