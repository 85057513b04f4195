//! Stages the system calls that reach this library by number: through glibc's `syscall`, through a
//! redirected entry of glibc, or from the filter. It calls no other function that this library
//! replaces, since allocators use `syscall` during their initialization.

use core::ffi::{CStr, c_int, c_long};
use core::sync::atomic::AtomicBool;
use core::sync::atomic::Ordering::SeqCst;

use libc::{AT_FDCWD, AT_SYMLINK_NOFOLLOW, O_CREAT, O_EXCL, O_WRONLY};
use respare_interpose::{Errno, borrow_text, declare_next, export};

use crate::agent::{
    CallKind, Message, Outcome, PathCall, forward_call, forward_pair, refuse_process,
};
use crate::call_state::{ForwardedCall, call_with_cleanup, has_staged_paths};
use crate::environment::{StringList, has_agent};
use crate::identity::is_serving_program;
use crate::kernel::Arguments;
use crate::writes::{self, appends};
use crate::{
    Result, Text, deferred_errors, descriptors, failures, file_locks, filter, functions, programs,
};

// These have the same number on all architectures.
pub(crate) const IO_URING_SETUP_NUMBER: c_long = 425;
pub(crate) const FCHMODAT2_NUMBER: c_long = 452;

/// Linux before 5.9 does not show how many filters a process has.
#[unsafe(export_name = "respare_staging_has_foreign_filter")]
static HAS_FOREIGN_FILTER: AtomicBool = AtomicBool::new(false);

declare_next! {
    pub(crate) static NEXT_SYSCALL =
        fn syscall(c_long, c_long, c_long, c_long, c_long, c_long, c_long) -> c_long;
}

/// Unlike [`make_unstaged_call`], it never goes through glibc on x86-64. It returns as `syscall` does.
///
/// # Safety
/// `arguments` must be valid for the system call `number`.
pub(crate) unsafe extern "C" fn call_kernel_directly(
    number: c_long,
    arguments: &Arguments,
) -> c_long {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the caller guarantees it.
    return match unsafe { filter::call_through_filter(number, arguments) } {
        error @ -4095..0 => Errno(-error as c_int).report_failure(),
        result => result,
    };
    #[cfg(not(target_arch = "x86_64"))]
    // SAFETY: the caller guarantees it.
    return unsafe { make_unstaged_call(number, arguments) };
}

/// # Safety
/// `arguments` must be valid for the system call `number`.
#[inline(never)]
pub(crate) unsafe fn make_unstaged_call(number: c_long, arguments: &Arguments) -> c_long {
    let [first, second, third, fourth, fifth, sixth] = *arguments;
    // SAFETY: the caller guarantees it.
    unsafe {
        if filter::is_filtered_call(number) {
            return call_kernel_directly(number, arguments);
        }
        NEXT_SYSCALL.get_function()(number, first, second, third, fourth, fifth, sixth)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
pub(crate) enum Caller {
    /// glibc's `syscall`
    Syscall,
    /// A redirected entry of glibc
    Libc,
    /// An instruction that the filter has trapped
    Inline,
}

/// What a system call does with names.
enum Effect {
    /// The argument at the index is a path.
    Path(usize, PathCall),
    /// A rename or a link. `has_directories` selects the argument order of `renameat`.
    Pair {
        kind: CallKind,
        has_directories: bool,
        flags: c_int,
    },
    /// A change of the attributes of the descriptor in the first argument.
    Descriptor(CallKind),
    None,
}

/// A system call whose arguments are valid for its number.
struct SystemCall {
    caller: Caller,
    number: c_long,
    arguments: Arguments,
}

/// Code that opens a file inline also writes to it inline, which nothing logs.
fn refuse_inline_call(path: &CStr) -> Errno {
    let end = " with a direct system call, which cannot be staged; build that code to call glibc, or write \
               to an --unprotected-directory";
    refuse_process("changes ", path.to_bytes(), end)
}

impl SystemCall {
    fn call_next(&self) -> c_long {
        // SAFETY: the arguments are valid, and so are the paths that replace them.
        unsafe {
            match self.caller {
                Caller::Syscall => make_unstaged_call(self.number, &self.arguments),
                _ => call_kernel_directly(self.number, &self.arguments),
            }
        }
    }

    fn get_integer(&self, index: usize) -> c_int {
        self.arguments[index] as c_int
    }

    /// # Safety
    /// The argument at `index` must be a path.
    unsafe fn get_path<'a>(&self, index: usize) -> Option<&'a CStr> {
        // SAFETY: the path is null or a string, which outlives the call.
        unsafe { borrow_text(self.arguments[index] as Text) }
    }

    /// For a call whose first two arguments are a directory and a path.
    fn find_attribute_effect(&self, flags: c_int) -> Effect {
        // SAFETY: see above.
        if unsafe { self.get_path(1) }
            .is_none_or(|path| path.is_empty() && flags & libc::AT_EMPTY_PATH != 0)
        {
            return Effect::Descriptor(CallKind::ChangeAttributes);
        }
        Effect::Path(1, CallKind::ChangeAttributes.at_directory(self.get_integer(0), flags))
    }

    fn find_effect(&self) -> Result<Effect> {
        use CallKind::*;
        const CREATION_FLAGS: c_int = O_WRONLY | O_CREAT | O_EXCL;
        let [first, second, third, fourth, fifth, _] =
            self.arguments.map(|argument| argument as c_int);
        let on_path = |kind: CallKind, flags| Effect::Path(0, kind.with_flags(flags));
        let at_directory = |kind: CallKind, flags| Effect::Path(1, kind.at_directory(first, flags));
        let select_link_flag =
            |follows_link: bool| if follows_link { 0 } else { AT_SYMLINK_NOFOLLOW };
        #[cfg(target_arch = "x86_64")]
        match self.number {
            libc::SYS_open => return Ok(on_path(Open, second)),
            libc::SYS_creat => return Ok(Effect::Path(0, PathCall::CREATE_FILE)),
            libc::SYS_mknod => return Ok(on_path(Open, CREATION_FLAGS)),
            libc::SYS_mkdir => return Ok(on_path(MakeDirectory, 0)),
            libc::SYS_rmdir => return Ok(on_path(RemoveDirectory, 0)),
            libc::SYS_unlink => return Ok(on_path(RemoveFile, 0)),
            libc::SYS_stat | libc::SYS_access => return Ok(on_path(Inspect, 0)),
            libc::SYS_lstat | libc::SYS_readlink => {
                return Ok(on_path(Inspect, AT_SYMLINK_NOFOLLOW));
            }
            libc::SYS_chmod | libc::SYS_chown | libc::SYS_utime | libc::SYS_utimes => {
                return Ok(on_path(ChangeAttributes, 0));
            }
            libc::SYS_lchown => return Ok(on_path(ChangeAttributes, AT_SYMLINK_NOFOLLOW)),
            libc::SYS_futimesat => return Ok(self.find_attribute_effect(0)),
            libc::SYS_symlink => return Ok(Effect::Path(1, MakeSymbolicLink.into())),
            libc::SYS_rename => {
                return Ok(Effect::Pair { kind: Rename, has_directories: false, flags: 0 });
            }
            libc::SYS_link => {
                return Ok(Effect::Pair { kind: Link, has_directories: false, flags: 0 });
            }
            _ => {}
        }
        Ok(match self.number {
            libc::SYS_truncate => on_path(Open, O_WRONLY),
            libc::SYS_chdir => on_path(ChangeDirectory, 0),
            libc::SYS_lgetxattr | libc::SYS_llistxattr => on_path(Inspect, AT_SYMLINK_NOFOLLOW),
            libc::SYS_statfs | libc::SYS_getxattr | libc::SYS_listxattr => on_path(Inspect, 0),
            libc::SYS_setxattr
            | libc::SYS_lsetxattr
            | libc::SYS_removexattr
            | libc::SYS_lremovexattr => on_path(ChangeExtendedAttribute, 0),
            libc::SYS_fsetxattr | libc::SYS_fremovexattr => {
                Effect::Descriptor(ChangeExtendedAttribute)
            }
            libc::SYS_fchmod | libc::SYS_fchown => Effect::Descriptor(ChangeAttributes),
            libc::SYS_fchmodat => self.find_attribute_effect(0),
            libc::SYS_utimensat | FCHMODAT2_NUMBER => self.find_attribute_effect(fourth),
            libc::SYS_fchownat => self.find_attribute_effect(fifth),
            libc::SYS_openat => at_directory(Open, third),
            libc::SYS_mknodat => at_directory(Open, CREATION_FLAGS),
            libc::SYS_mkdirat => at_directory(MakeDirectory, 0),
            libc::SYS_unlinkat => at_directory(CallKind::select_removal(third)?, 0),
            libc::SYS_inotify_add_watch => Effect::Path(
                1,
                Inspect.with_flags(select_link_flag(third as u32 & libc::IN_DONT_FOLLOW == 0)),
            ),
            libc::SYS_name_to_handle_at => {
                at_directory(Inspect, select_link_flag(fifth & libc::AT_SYMLINK_FOLLOW != 0))
            }
            libc::SYS_faccessat => at_directory(Inspect, 0),
            libc::SYS_readlinkat => at_directory(Inspect, AT_SYMLINK_NOFOLLOW),
            libc::SYS_statx => at_directory(Inspect, third),
            libc::SYS_newfstatat | libc::SYS_faccessat2 => at_directory(Inspect, fourth),
            libc::SYS_symlinkat => Effect::Path(2, MakeSymbolicLink.at_directory(second, 0)),
            libc::SYS_renameat => Effect::Pair { kind: Rename, has_directories: true, flags: 0 },
            libc::SYS_renameat2 => {
                Effect::Pair { kind: Rename, has_directories: true, flags: fifth }
            }
            libc::SYS_linkat => Effect::Pair { kind: Link, has_directories: true, flags: fifth },
            libc::SYS_openat2
                if self.arguments[2] != 0
                    && self.arguments[3] as usize >= size_of::<libc::open_how>() =>
            {
                // SAFETY: this argument points to such a structure.
                let options =
                    unsafe { (self.arguments[2] as *const libc::open_how).read_unaligned() };
                // `resolve` would restrict the staged path instead of the program's.
                if options.resolve != 0 && has_agent() {
                    return Err(Errno(libc::ENOSYS));
                }
                at_directory(Open, options.flags as c_int)
            }
            _ => Effect::None,
        })
    }

    /// Adds to `call` which attributes this system call changes.
    fn describe_change(&self, call: PathCall) -> PathCall {
        let changes_ownership = |index: usize| {
            let [user, group] = [index, index + 1].map(|index| self.arguments[index] as _);
            functions::changes_ownership(user, group)
        };
        call.require_owner(match self.number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_chmod => return call.mark_mode_change(),
            #[cfg(target_arch = "x86_64")]
            libc::SYS_chown | libc::SYS_lchown => changes_ownership(1),
            #[cfg(target_arch = "x86_64")]
            libc::SYS_utime | libc::SYS_utimes => self.arguments[1] != 0,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_futimesat => self.arguments[2] != 0,
            libc::SYS_fchmod | libc::SYS_fchmodat | FCHMODAT2_NUMBER => {
                return call.mark_mode_change();
            }
            libc::SYS_fchown => changes_ownership(1),
            libc::SYS_fchownat => changes_ownership(2),
            // SAFETY: this argument is null, or points to two times.
            libc::SYS_utimensat => unsafe { functions::has_explicit_times(self.arguments[2] as _) },
            _ => false,
        })
    }

    fn is_special_node(&self, path_index: usize) -> bool {
        let is_node = match self.number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_mknod => true,
            number => number == libc::SYS_mknodat,
        };
        is_node
            && !matches!(
                self.arguments[path_index + 1] as libc::mode_t & libc::S_IFMT,
                0 | libc::S_IFREG
            )
    }

    fn returns_descriptor(&self) -> bool {
        match self.number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_open | libc::SYS_creat => true,
            number => matches!(number, libc::SYS_openat | libc::SYS_openat2),
        }
    }

    /// `path` is the argument at `path_index`.
    #[inline(never)]
    fn stage_path(&mut self, path_index: usize, call: PathCall, path: &CStr) -> Result<c_long> {
        call_with_cleanup((Message::new(), ForwardedCall::begin()), |(message, forwarded_call)| {
            self.forward_path(path_index, call, path, message, forwarded_call)
        })
    }

    fn forward_path(
        &mut self,
        path_index: usize,
        call: PathCall,
        path: &CStr,
        message: &mut Message,
        forwarded_call: &ForwardedCall,
    ) -> Result<c_long> {
        let outcome = forward_call(message, call, path)?;
        let actual_path = message.get_path().unwrap_or(path);
        let is_redirected = actual_path != path && !actual_path.to_bytes().starts_with(b"/proc/");
        let is_staged = outcome == Outcome::Done || (is_redirected && !message.is_input);
        if is_staged && self.is_special_node(path_index) {
            let end = ", which cannot be staged; create it in an --unprotected-directory";
            return Err(refuse_process(
                "creates the FIFO, socket or device ",
                path.to_bytes(),
                end,
            ));
        }
        let is_inline_change = self.caller == Caller::Inline && !call.is_read();
        if is_staged && is_inline_change && call.kind != CallKind::ChangeDirectory {
            return Err(refuse_inline_call(path));
        }
        if outcome == Outcome::Done {
            return Ok(0);
        }
        self.arguments[path_index] =
            message.select_path(self.arguments[path_index] as Text) as c_long;
        let result = failures::check_path_call(call, message.get_path(), || {
            forwarded_call.run_interruptibly(|| self.call_next())
        });
        if self.returns_descriptor() && result >= 0 {
            descriptors::track_open(result as c_int, message, path);
            appends::prepare_write_records(result as c_int, call.flags);
            if is_inline_change {
                appends::invalidate_append_log(result as c_int);
            }
        }
        Ok(result)
    }

    /// `has_directories` selects the argument order of `renameat`.
    fn stage_pair(&self, kind: CallKind, has_directories: bool, flags: c_int) -> Result<c_long> {
        // SAFETY: such a call has its paths at these indices.
        let [source, target] = [0, 1].map(|index| unsafe {
            match has_directories {
                true => (self.get_integer(2 * index), self.get_path(2 * index + 1)),
                false => (AT_FDCWD, self.get_path(index)),
            }
        });
        match forward_pair(kind, source, target, flags)? {
            Outcome::Proceed => Ok(self.call_next()),
            Outcome::Done if self.caller == Caller::Inline => {
                Err(refuse_inline_call(target.1.unwrap_or_default()))
            }
            Outcome::Done => Ok(0),
        }
    }

    /// Makes this call, which is for a descriptor, on `path`.
    fn change_working_copy(&mut self, path: Text) -> c_long {
        let [_, second, third, fourth, fifth, _] = self.arguments;
        let (number, arguments) = match self.number {
            libc::SYS_fchmod => (libc::SYS_fchmodat, pack_arguments!(AT_FDCWD, path, second)),
            libc::SYS_fchown => {
                (libc::SYS_fchownat, pack_arguments!(AT_FDCWD, path, second, third))
            }
            libc::SYS_fremovexattr => (libc::SYS_removexattr, pack_arguments!(path, second)),
            libc::SYS_fsetxattr => {
                (libc::SYS_setxattr, pack_arguments!(path, second, third, fourth, fifth))
            }
            // The other calls take a directory and a path, which was null or empty.
            _ => {
                self.arguments[0] = AT_FDCWD.into();
                self.arguments[1] = path as c_long;
                return self.call_next();
            }
        };
        // SAFETY: the other arguments keep their meaning.
        unsafe { make_unstaged_call(number, &arguments) }
    }

    fn stage_names(&mut self) -> Result<c_long> {
        match self.find_effect()? {
            Effect::Path(index, call) => {
                // SAFETY: the effect has the index of a path.
                let path = unsafe { self.get_path(index) };
                // glibc reads the kernel's files on threads with small stacks.
                let is_kernel_path = |path: &[u8]| {
                    path.is_empty() || path.starts_with(b"/proc/") || path.starts_with(b"/sys/")
                };
                if self.caller != Caller::Syscall
                    && call.is_read()
                    && path.map(CStr::to_bytes).is_some_and(is_kernel_path)
                {
                    return Ok(self.call_next());
                }
                self.stage_path(index, self.describe_change(call), path.unwrap_or_default())
            }
            Effect::Pair { kind, has_directories, flags } => {
                self.stage_pair(kind, has_directories, flags)
            }
            Effect::Descriptor(kind) => {
                let call = self.describe_change(kind.into());
                Ok(functions::stage_descriptor(call, self.get_integer(0), |path| match path {
                    Some(path) => self.change_working_copy(path),
                    None => self.call_next(),
                }))
            }
            Effect::None => Ok(self.call_next()),
        }
    }

    fn adds_filter(&self) -> bool {
        match self.number {
            libc::SYS_seccomp => self.get_integer(0) == libc::SECCOMP_SET_MODE_FILTER as c_int,
            number => number == libc::SYS_prctl && self.get_integer(0) == libc::PR_SET_SECCOMP,
        }
    }

    /// Returns whether the program calls `syscall` for a file lock. respare's own code does so to bypass the agent.
    fn is_program_lock(&self) -> bool {
        let is_lock = self.number == libc::SYS_flock
            || self.number == libc::SYS_fcntl && file_locks::is_lock_command(self.get_integer(1));
        is_lock && self.caller == Caller::Syscall && is_serving_program()
    }

    /// Serves `execveat`, with the path at `path_index`.
    fn execute_program(&self, directory: c_int, path_index: usize, flags: c_int) -> c_long {
        // SAFETY: a path, the arguments and the variables follow each other.
        unsafe {
            let get_list =
                |offset: usize| StringList::from_pointer(self.arguments[path_index + offset] as _);
            programs::execute_program(
                directory,
                self.get_path(path_index),
                get_list(1),
                get_list(2),
                flags,
            )
            .into()
        }
    }
}

/// Stages and logs a system call. It returns as `syscall` does.
///
/// # Safety
/// `arguments` must be valid for the system call `number`.
#[inline(never)]
pub(crate) unsafe fn call_for(caller: Caller, number: c_long, arguments: Arguments) -> c_long {
    let mut call = SystemCall { caller, number, arguments };
    // SAFETY: the caller guarantees it.
    unsafe { writes::log_system_call(number, &arguments) };
    match number {
        // SAFETY: the caller guarantees it.
        _ if appends::is_write_call(number) => unsafe {
            appends::record_write_call(number, &arguments, || call.call_next())
        },
        _ if call.adds_filter() => {
            let result = call.call_next();
            HAS_FOREIGN_FILTER.fetch_or(result >= 0, SeqCst);
            result
        }
        libc::SYS_mmap
        | libc::SYS_mprotect
        | libc::SYS_pkey_mprotect
        | libc::SYS_mremap
        | libc::SYS_shmat => filter::check_memory_call(number, &arguments, call.call_next()),
        _ if caller != Caller::Syscall && has_staged_paths() => call.call_next(),
        // SAFETY: the caller guarantees it.
        libc::SYS_flock if call.is_program_lock() => unsafe {
            file_locks::flock(call.get_integer(0), call.get_integer(1)).into()
        },
        // SAFETY: the caller guarantees it.
        libc::SYS_fcntl if call.is_program_lock() => unsafe {
            file_locks::control_descriptor(call.get_integer(0), call.get_integer(1), arguments[2])
                .into()
        },
        libc::SYS_execve => call.execute_program(AT_FDCWD, 0, 0),
        libc::SYS_execveat => call.execute_program(call.get_integer(0), 1, call.get_integer(4)),
        // SAFETY: the caller guarantees it.
        libc::SYS_getcwd if caller == Caller::Inline => unsafe {
            functions::read_working_directory(arguments[0] as _, arguments[1] as usize)
        },
        libc::SYS_close if caller == Caller::Inline => {
            deferred_errors::check_deferred_error(call.get_integer(0));
            descriptors::report_close(call.get_integer(0));
            call.call_next()
        }
        _ => call.stage_names().unwrap_or_else(Errno::report_failure),
    }
}

export! {
    fn syscall(
        number: c_long, first: c_long, second: c_long, third: c_long,
        fourth: c_long, fifth: c_long, sixth: c_long
    ) -> c_long = call_for(Caller::Syscall, number, [first, second, third, fourth, fifth, sixth]);

    // Before glibc 2.33, `mknod` and `mknodat` lead here, and not to an entry that is redirected.
    fn __xmknodat(
        _version: c_int, at: c_int, path: Text, mode: libc::mode_t, device: &libc::dev_t
    ) -> c_int =
        syscall(libc::SYS_mknodat, at.into(), path as c_long, mode.into(), *device as c_long, 0, 0) as c_int;
    fn __xmknod(version: c_int, path: Text, mode: libc::mode_t, device: &libc::dev_t) -> c_int =
        __xmknodat(version, AT_FDCWD, path, mode, device);
}
