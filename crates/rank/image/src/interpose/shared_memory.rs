//! POSIX shared memory and named semaphores. They are files in `/dev/shm`, which an image saves only
//! if the agent has seen a call on their name, and glibc's own calls do not reach the agent.

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::io::Write;

const NAME_MAX: usize = 255;
const OPEN_FLAGS: c_int = libc::O_NOFOLLOW | libc::O_CLOEXEC;

/// Calls `use_path` with the path that glibc derives from `prefix` and `name`. Returns `None` if
/// glibc rejects the name.
unsafe fn call_with_path(
    prefix: &str,
    name: *const c_char,
    use_path: impl FnOnce(*const c_char) -> c_int,
) -> Option<c_int> {
    // SAFETY: the application passes a string.
    let name = unsafe { CStr::from_ptr(name) }.to_bytes();
    let name = &name[name.iter().position(|&byte| byte != b'/')?..];
    if name.contains(&b'/') || prefix.len() + name.len() >= NAME_MAX {
        return None;
    }
    let mut path = [0; 2 * NAME_MAX];
    let mut rest = &mut path[..];
    [b"/dev/shm/", prefix.as_bytes(), name]
        .iter()
        .try_for_each(|part| rest.write_all(part))
        .ok()?;
    Some(use_path(path.as_ptr().cast()))
}

/// Returns `result`, and replaces the error number `old_error` as POSIX demands.
fn replace_error(result: c_int, old_error: c_int, new_error: c_int) -> c_int {
    if result < 0 && super::get_errno() == old_error {
        errno::set_errno(errno::Errno(new_error));
    }
    result
}

unsafe fn remove_name(prefix: &str, name: *const c_char) -> Option<c_int> {
    // SAFETY: the application passes a string, and the path is one.
    unsafe {
        call_with_path(prefix, name, |path| {
            replace_error(libc::unlink(path), libc::EPERM, libc::EACCES)
        })
    }
}

interpose! {
    fn shm_open(name: *const c_char, flags: c_int, mode: c_uint) -> c_int = |next| {
        let open_path =
            |path| replace_error(libc::open(path, flags | OPEN_FLAGS, mode), libc::EISDIR, libc::EINVAL);
        call_with_path("", name, open_path).unwrap_or_else(|| next(name, flags, mode))
    };

    fn shm_unlink(name: *const c_char) -> c_int
        = |next| remove_name("", name).unwrap_or_else(|| next(name));

    fn sem_unlink(name: *const c_char) -> c_int
        = |next| remove_name("sem.", name).unwrap_or_else(|| next(name));

    // The function is variadic, and x86-64 passes those arguments in the same registers.
    fn sem_open(name: *const c_char, flags: c_int, mode: c_uint, value: c_uint) -> *mut c_void = |next| {
        // This open shows the name to the agent, even if it fails.
        let saved_errno = errno::errno();
        if let Some(file @ 0..) = call_with_path("sem.", name, |path| libc::open(path, libc::O_WRONLY | OPEN_FLAGS)) {
            libc::close(file);
        }
        errno::set_errno(saved_errno);
        next(name, flags, mode, value)
    };
}
