//! Lets a process that has no free descriptor connect to the agent.

use core::ffi::{c_int, c_void};
use core::ptr;

use respare_interpose::Errno;

use crate::Result;
use crate::kernel::check_result;
use crate::system_calls::call_kernel_directly;

const STACK_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TaskKind {
    /// It has no exit signal, so the program's `wait` ignores it.
    Process,
    /// The agent sees the caller's process id.
    Thread,
}

/// Runs `request` in a task that shares the caller's memory, and has a copy of its descriptors without the
/// first. The caller is suspended meanwhile.
pub(crate) fn run_with_free_descriptor(
    kind: TaskKind,
    mut request: impl FnMut() -> Result<()>,
) -> Result<()> {
    extern "C" fn run_task(closure: *mut c_void) -> c_int {
        // SAFETY: the descriptor is a copy, and the argument points to the closure below.
        unsafe {
            call_kernel_directly(libc::SYS_close, &pack_arguments!(0));
            (*closure.cast::<&mut dyn FnMut()>())();
        }
        0
    }
    let mut result = Err(Errno(libc::EMFILE));
    let mut closure: &mut dyn FnMut() = &mut || result = request();
    let (all_signals, mut mask) = (u64::MAX, 0_u64);
    let set_mask = |new: *const u64, old: *mut u64| {
        // SAFETY: each pointer is null, or that of a mask of 8 bytes.
        unsafe { call_unstaged!(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, new, old, 8) }
    };
    // SAFETY: the stack is mapped until the task has exited, and no handler of the program runs on it.
    unsafe {
        let (protection, flags) =
            (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        let stack = call_unstaged!(libc::SYS_mmap, 0, STACK_BYTES, protection, flags, -1);
        let stack_end = ptr::without_provenance_mut(check_result(stack)? as usize + STACK_BYTES);
        set_mask(&all_signals, &mut mask);
        let flags = match kind {
            TaskKind::Process => 0,
            TaskKind::Thread => libc::CLONE_THREAD | libc::CLONE_SIGHAND,
        };
        let flags = flags | libc::CLONE_VM | libc::CLONE_VFORK;
        let id = libc::clone(run_task, stack_end, flags, (&raw mut closure).cast());
        if id > 0 && kind == TaskKind::Process {
            call_unstaged!(libc::SYS_wait4, id, 0, libc::__WCLONE);
        }
        set_mask(&mask, ptr::null_mut());
        call_unstaged!(libc::SYS_munmap, stack, STACK_BYTES);
    }
    result
}
