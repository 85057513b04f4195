//! Redirects the entries of glibc's functions that are one system call each. glibc's internal calls,
//! and calls through a handle of libc, are then staged too, and none of them needs a signal. A call
//! whose entry is not redirected is trapped by the filter.

use core::mem::MaybeUninit;

use libc::*;
use respare_interpose::{Errno, PATH_MAX, TextBuffer, get_errno};

use super::generated_code::enter_mprotect;
use super::{call_with_large_stack, check_status};
use crate::call_state::{call_cancellably, get_thread_state, has_staged_paths};
use crate::kernel::{Arguments, has_type};
use crate::libraries::NEXT_DLOPEN;
use crate::programs::enter_execve;
use crate::system_calls::{Caller, NEXT_SYSCALL, call_for, call_kernel_directly};
use crate::writes::appends::record_write_call;
use crate::{Opaque, Text};

/// A descriptor that writes to the process's memory whatever its protection. It needs no function of glibc.
pub(super) struct CodeWriter(c_long);

impl CodeWriter {
    pub(super) fn open() -> Option<Self> {
        // SAFETY: the path is a string.
        check_status(unsafe {
            call_kernel!(SYS_openat, AT_FDCWD, c"/proc/self/mem".as_ptr(), O_WRONLY | O_CLOEXEC)
        })
        .ok()
        .map(Self)
    }

    /// Returns whether it has overwritten the 5 bytes at `address`.
    ///
    /// # Safety
    /// `target` must be able to replace the function at `address`.
    pub(super) unsafe fn write_jump(&self, address: usize, target: *const ()) -> bool {
        const JUMP_OPCODE: u8 = 0xe9;
        let Ok(distance) = i32::try_from(target.addr().wrapping_sub(address + 5) as isize) else {
            return false;
        };
        let mut jump = [JUMP_OPCODE; 5];
        jump[1..].copy_from_slice(&distance.to_le_bytes());
        // SAFETY: the caller guarantees it.
        unsafe { self.write_bytes(address, &jump) }
    }

    /// # Safety
    /// The program must stay valid with `bytes` at `address`.
    pub(super) unsafe fn write_bytes(&self, address: usize, bytes: &[u8]) -> bool {
        // SAFETY: the caller guarantees it.
        let result =
            unsafe { call_kernel!(SYS_pwrite64, self.0, bytes.as_ptr(), bytes.len(), address) };
        result == bytes.len() as c_long
    }
}

impl Drop for CodeWriter {
    fn drop(&mut self) {
        // SAFETY: this value owns the descriptor.
        unsafe { call_kernel!(SYS_close, self.0) };
    }
}

/// # Safety
/// `arguments` must be valid for the system call `number`.
#[inline(never)]
unsafe fn call_for_libc(number: c_long, arguments: Arguments) -> c_long {
    // SAFETY: the caller guarantees it.
    let call = || unsafe { call_for(Caller::Libc, number, arguments) };
    // These are the file actions of the child of `posix_spawn`.
    if [SYS_open, SYS_chdir].contains(&number)
        && get_thread_state().is_spawning.get()
        && !has_staged_paths()
    {
        return call_with_large_stack(call).unwrap_or_else(Errno::report_failure);
    }
    call()
}

/// Defines entries for any system call `NUMBER`, whose six arguments are in `$arguments`.
macro_rules! define_entries {
    ($($(#[$attribute:meta])* fn $name:ident<$number:ident>($arguments:ident) = $body:expr;)*) => {$(
        $(#[$attribute])*
        unsafe extern "C" fn $name<const $number: c_long>(
            first: c_long, second: c_long, third: c_long, fourth: c_long, fifth: c_long, sixth: c_long,
        ) -> c_long {
            let $arguments = [first, second, third, fourth, fifth, sixth];
            // SAFETY: the caller keeps the contract of the replaced function.
            unsafe { $body }
        }
    )*};
}

define_entries! {
    fn enter_call<NUMBER>(arguments) = call_for_libc(NUMBER, arguments);

    /// `open` is a cancellation point, and blocks on a FIFO.
    fn enter_open<NUMBER>(arguments) = match has_staged_paths() {
        true => call_cancellably(|| call_for_libc(NUMBER, arguments)),
        false => call_for_libc(NUMBER, arguments),
    };

    /// A write is a cancellation point too.
    fn enter_write<NUMBER>(arguments) =
        record_write_call(NUMBER, &arguments, || call_cancellably(|| call_kernel_directly(NUMBER, &arguments)));

    /// The first argument selects the same structure on all 64-bit systems.
    fn enter_versioned_call<NUMBER>(arguments) =
        call_for_libc(NUMBER, pack_arguments!(arguments[1], arguments[2], arguments[3], arguments[4]));
}

unsafe extern "C" fn enter_checked_readlink(
    path: Text,
    result: Opaque,
    size: usize,
    capacity: usize,
) -> c_long {
    // SAFETY: the caller keeps the contract of `__readlink_chk`.
    unsafe {
        if size > capacity {
            abort();
        }
        call_for_libc(SYS_readlink, pack_arguments!(path, result, size))
    }
}

/// Linux before 5.8 takes no flags. As glibc does in a program that is not setuid, this then
/// ignores `AT_EACCESS`.
unsafe extern "C" fn enter_faccessat(at: c_int, path: Text, mode: c_int, flags: c_int) -> c_long {
    if flags != 0 {
        // SAFETY: the caller passes a path.
        let result =
            unsafe { call_for_libc(SYS_faccessat2, pack_arguments!(at, path, mode, flags)) };
        if result == 0 || get_errno() != ENOSYS {
            return result;
        }
    }
    if flags & !(AT_SYMLINK_NOFOLLOW | AT_EACCESS) != 0 {
        return Errno(EINVAL).report_failure();
    }
    if flags & AT_SYMLINK_NOFOLLOW != 0 {
        let mut status = MaybeUninit::<stat>::uninit();
        // SAFETY: the caller passes a path, and `status` has room for the result.
        if unsafe {
            call_for_libc(
                SYS_newfstatat,
                pack_arguments!(at, path, status.as_mut_ptr(), AT_SYMLINK_NOFOLLOW),
            )
        } != 0
        {
            return -1;
        }
        // SAFETY: the call has filled it.
        if has_type(unsafe { status.assume_init() }.st_mode, S_IFLNK) {
            return 0;
        }
    }
    // SAFETY: the caller passes a path.
    unsafe { call_for_libc(SYS_faccessat, pack_arguments!(at, path, mode)) }
}

unsafe extern "C" fn enter_pkey_mprotect(
    address: Opaque,
    size: usize,
    protection: c_int,
    key: c_int,
) -> c_long {
    let number = if key == -1 { SYS_mprotect } else { SYS_pkey_mprotect };
    // SAFETY: the caller keeps the contract of `pkey_mprotect`.
    unsafe { call_for_libc(number, pack_arguments!(address, size, protection, key)) }
}

/// glibc's own opens the directory with a function that has no exported entry.
unsafe extern "C" fn enter_scandirat(
    at: c_int,
    path: Text,
    list: Opaque,
    filter: Opaque,
    compare: Opaque,
) -> c_int {
    // SAFETY: the caller passes a path.
    let name = unsafe { core::ffi::CStr::from_ptr(path) }.to_bytes();
    let mut own_path = TextBuffer::<{ PATH_MAX + 32 }>::new();
    let mut path = path;
    if at != AT_FDCWD && !matches!(name, [] | [b'/', ..]) {
        if let Err(error) =
            own_path.assign_parts(&[&crate::kernel::format_descriptor_link(at), b"/", name])
        {
            return error.report_failure();
        }
        path = own_path.as_c_pointer();
    }
    // SAFETY: the caller keeps the contract of `scandirat`.
    unsafe { crate::functions::scandir(path, list, filter, compare) }
}

/// Pairs the names of glibc's functions with the functions that replace them.
macro_rules! list_entries {
    ($($name:literal => $entry:expr,)*) => { &[$(($name, $entry as *const ()),)*] };
}

const ENTRIES: &[(&core::ffi::CStr, *const ())] = list_entries! {
    c"mmap" => enter_call::<SYS_mmap>,
    c"ftruncate" => enter_call::<SYS_ftruncate>,
    c"truncate" => enter_call::<SYS_truncate>,
    c"fallocate" => enter_call::<SYS_fallocate>,
    c"splice" => enter_call::<SYS_splice>,
    c"creat" => enter_call::<SYS_creat>,
    c"mknodat" => enter_call::<SYS_mknodat>,
    c"mkdir" => enter_call::<SYS_mkdir>,
    c"mkdirat" => enter_call::<SYS_mkdirat>,
    c"rmdir" => enter_call::<SYS_rmdir>,
    c"unlink" => enter_call::<SYS_unlink>,
    c"unlinkat" => enter_call::<SYS_unlinkat>,
    c"rename" => enter_call::<SYS_rename>,
    c"renameat" => enter_call::<SYS_renameat>,
    c"renameat2" => enter_call::<SYS_renameat2>,
    c"link" => enter_call::<SYS_link>,
    c"linkat" => enter_call::<SYS_linkat>,
    c"symlink" => enter_call::<SYS_symlink>,
    c"symlinkat" => enter_call::<SYS_symlinkat>,
    c"chmod" => enter_call::<SYS_chmod>,
    c"fchmod" => enter_call::<SYS_fchmod>,
    c"chown" => enter_call::<SYS_chown>,
    c"lchown" => enter_call::<SYS_lchown>,
    c"fchown" => enter_call::<SYS_fchown>,
    c"fchownat" => enter_call::<SYS_fchownat>,
    c"utime" => enter_call::<SYS_utime>,
    c"utimes" => enter_call::<SYS_utimes>,
    c"setxattr" => enter_call::<SYS_setxattr>,
    c"lsetxattr" => enter_call::<SYS_lsetxattr>,
    c"fsetxattr" => enter_call::<SYS_fsetxattr>,
    c"removexattr" => enter_call::<SYS_removexattr>,
    c"lremovexattr" => enter_call::<SYS_lremovexattr>,
    c"fremovexattr" => enter_call::<SYS_fremovexattr>,
    c"stat" => enter_call::<SYS_stat>,
    c"lstat" => enter_call::<SYS_lstat>,
    c"access" => enter_call::<SYS_access>,
    c"readlink" => enter_call::<SYS_readlink>,
    c"chdir" => enter_call::<SYS_chdir>,
    c"readlinkat" => enter_call::<SYS_readlinkat>,
    c"statx" => enter_call::<SYS_statx>,
    c"statfs" => enter_call::<SYS_statfs>,
    c"getxattr" => enter_call::<SYS_getxattr>,
    c"lgetxattr" => enter_call::<SYS_lgetxattr>,
    c"listxattr" => enter_call::<SYS_listxattr>,
    c"llistxattr" => enter_call::<SYS_llistxattr>,
    c"execveat" => enter_call::<SYS_execveat>,
    c"inotify_add_watch" => enter_call::<SYS_inotify_add_watch>,
    c"name_to_handle_at" => enter_call::<SYS_name_to_handle_at>,
    c"open" => enter_open::<SYS_open>,
    c"openat" => enter_open::<SYS_openat>,
    c"__open_nocancel" => enter_call::<SYS_open>,
    c"fstatat" => enter_call::<SYS_newfstatat>,
    c"__xstat" => enter_versioned_call::<SYS_stat>,
    c"__lxstat" => enter_versioned_call::<SYS_lstat>,
    c"__fxstatat" => enter_versioned_call::<SYS_newfstatat>,
    c"__readlink_chk" => enter_checked_readlink,
    c"faccessat" => enter_faccessat,
    c"execve" => enter_execve,
    c"mprotect" => enter_mprotect,
    c"pkey_mprotect" => enter_pkey_mprotect,
    c"scandirat" => enter_scandirat,
    c"write" => enter_write::<SYS_write>,
    c"writev" => enter_write::<SYS_writev>,
    c"pwrite64" => enter_write::<SYS_pwrite64>,
    c"pwritev" => enter_write::<SYS_pwritev>,
    c"__write_nocancel" => enter_call::<SYS_write>,
};

pub(super) fn redirect_libc_entries() {
    // SAFETY: the name is a string, and the call loads nothing.
    let open_libc = |open: unsafe extern "C" fn(_, _) -> _| unsafe {
        open(c"libc.so.6".as_ptr(), RTLD_LAZY | RTLD_NOLOAD)
    };
    let library = NEXT_DLOPEN.find_function().map(open_libc).filter(|library| !library.is_null());
    // A redirected entry must not need the loader.
    NEXT_SYSCALL.get_function();
    let (Some(library), Some(writer)) = (library, CodeWriter::open()) else { return };
    for &(name, target) in ENTRIES {
        // SAFETY: `library` is a handle, and `name` is a string.
        let entry = unsafe { dlsym(library, name.as_ptr()) };
        if !entry.is_null() {
            // SAFETY: each target takes the arguments of its function.
            unsafe { writer.write_jump(entry.addr(), target) };
        }
    }
}
