//! Serves a system call that a filter has trapped. The code that has made it may be a language runtime
//! such as Go's, with its own signal masks, small stacks and its own thread pointer.

use core::ffi::{c_int, c_long};
use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::Relaxed;

use libc::{
    REG_R8, REG_R9, REG_R10, REG_RAX, REG_RDI, REG_RDX, REG_RSI, SIG_BLOCK, SIG_SETMASK, ucontext_t,
};
use respare_interpose::{SavedErrno, get_errno};

use super::AUDIT_ARCH_X86_64;
use super::signals::{
    FILTER_SIGNAL_BIT, KernelAction, SignalInformation, block_other_signals, set_signal_mask,
};
use super::stacks::call_on_new_stack;
use crate::agent::{add_remedy, refuse_process};
use crate::kernel::Arguments;
use crate::system_calls::{Caller, call_for};

const MIN_SIGNAL_STACK_SIZE: usize = 16 << 10;
const RESERVED_FRAME_SIZE: usize = 512;
const REFUSAL_STATUS: c_int = 2;
const ARCH_SET_FS: c_int = 0x1002;
const ARCH_GET_FS: c_int = 0x1003;

static INITIAL_THREAD_POINTER: AtomicUsize = AtomicUsize::new(0);

fn read_thread_pointer() -> usize {
    let mut pointer = 0_usize;
    // SAFETY: the call writes one word.
    unsafe { call_kernel!(libc::SYS_arch_prctl, ARCH_GET_FS, &raw mut pointer) };
    pointer
}

pub(super) fn record_thread_pointer() {
    INITIAL_THREAD_POINTER.store(read_thread_pointer(), Relaxed);
}

/// glibc's thread control block starts with its own address.
fn has_foreign_thread_pointer() -> bool {
    let pointer = read_thread_pointer();
    // SAFETY: by the ABI, a thread pointer points to a word.
    pointer == 0 || unsafe { (pointer as *const usize).read_unaligned() } != pointer
}

fn refuse_foreign_thread() -> c_long {
    let cause = add_remedy!(
        "runs code that makes inline system calls on threads that glibc has not created, so its files \
         cannot be staged; build a Go program with cgo and -ldflags=-linkmode=external, or "
    );
    // SAFETY: the process ends below, so this thread may use the first one's variables.
    unsafe {
        call_kernel!(libc::SYS_arch_prctl, ARCH_SET_FS, INITIAL_THREAD_POINTER.load(Relaxed))
    };
    refuse_process(cause, b"", "");
    // SAFETY: the call takes no pointer.
    unsafe { call_kernel!(libc::SYS_exit_group, REFUSAL_STATUS) }
}

/// A system call whose arguments are valid for its number. Each method returns as the kernel does.
struct Trap {
    number: c_long,
    arguments: Arguments,
    is_native: bool,
}

impl Trap {
    /// Serves `rt_sigprocmask`, except with `SIG_UNBLOCK`. The return from the handler installs `mask`.
    fn change_signal_mask(&self, mask: &mut u64) -> c_long {
        let [operation, signals, previous, size, ..] = self.arguments;
        let operation = operation as c_int;
        if size as usize != size_of::<u64>()
            || (signals != 0 && !matches!(operation, SIG_BLOCK | SIG_SETMASK))
        {
            return -c_long::from(libc::EINVAL);
        }
        let previous_mask = *mask;
        if signals != 0 {
            // SAFETY: this argument points to a mask.
            let signals = unsafe { (signals as *const u64).read_unaligned() };
            *mask = (signals | if operation == SIG_BLOCK { previous_mask } else { 0 })
                & !FILTER_SIGNAL_BIT;
        }
        if previous != 0 {
            // SAFETY: this argument points to a mask.
            unsafe { (previous as *mut u64).write_unaligned(previous_mask) };
        }
        0
    }

    /// Serves `rt_sigaction`. As in the first filter, a change for `SIGSYS` has no effect.
    fn change_signal_action(&self) -> c_long {
        let [number, mut address, previous, size, ..] = self.arguments;
        let mut action;
        if address != 0 {
            if number as c_int == libc::SIGSYS {
                return 0;
            }
            // SAFETY: this argument points to an action.
            action = unsafe { (address as *const KernelAction).read_unaligned() };
            action.mask &= !FILTER_SIGNAL_BIT;
            address = &raw const action as c_long;
        }
        // SAFETY: only the mask differs from the program's arguments.
        unsafe { call_kernel!(libc::SYS_rt_sigaction, number, address, previous, size) }
    }

    /// Returns whether the child of this `clone3` can return through the handler.
    fn is_fork(&self) -> bool {
        const CLONE_CLEAR_SIGHAND: u64 = 1 << 32;
        const OTHER_FLAGS: u64 = (libc::CLONE_VM | libc::CLONE_SETTLS) as u64 | CLONE_CLEAR_SIGHAND;
        let [address, size, ..] = self.arguments;
        address != 0 && size as usize >= size_of::<[u64; 8]>() && {
            // SAFETY: this argument points to a `struct clone_args`.
            let [flags, _, _, _, _, stack] =
                unsafe { (address as *const [u64; 6]).read_unaligned() };
            flags & OTHER_FLAGS == 0 && stack == 0
        }
    }

    /// `errno` is reached only through the thread pointer, so this must stay a separate function.
    #[inline(never)]
    fn stage_call(&self) -> c_long {
        let _errno = SavedErrno::save();
        let result = match self.is_native {
            // SAFETY: the arguments are valid.
            true => unsafe { call_for(Caller::Inline, self.number, self.arguments) },
            false => refuse_process("makes a 32-bit system call, which cannot be staged", b"", "")
                .report_failure(),
        };
        if result == -1 { -c_long::from(get_errno()) } else { result }
    }

    /// A signal must not start at the top of the alternate stack, where the frame of this one is, so it
    /// gets only `free_stack`. The return from the handler restores that stack.
    fn stage_call_from_signal_stack(&self, free_stack: &libc::stack_t, mask: u64) -> c_long {
        // SAFETY: no frame lies in `free_stack`.
        unsafe { call_kernel!(libc::SYS_sigaltstack, &raw const *free_stack) };
        set_signal_mask(mask);
        let result = self.stage_call();
        block_other_signals();
        result
    }
}

/// # Safety
/// The arguments must be those of the handler of a filter's signal.
pub(super) unsafe fn serve_trapped_call(information: &SignalInformation, context: *mut ucontext_t) {
    // SAFETY: the kernel's context has these fields, and its mask is the first word of glibc's.
    let (registers, signal_stack, mask) = unsafe {
        (
            &mut (*context).uc_mcontext.gregs,
            (*context).uc_stack,
            &mut *(&raw mut (*context).uc_sigmask).cast::<u64>(),
        )
    };
    let trap = Trap {
        number: information.call_number.into(),
        arguments: [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9]
            .map(|index| registers[index as usize]),
        is_native: information.architecture == AUDIT_ARCH_X86_64,
    };
    let free_size = (&raw const trap).addr().wrapping_sub(signal_stack.ss_sp.addr());
    let result = match trap.number {
        libc::SYS_rt_sigprocmask if trap.is_native => Ok(trap.change_signal_mask(mask)),
        libc::SYS_rt_sigaction if trap.is_native => Ok(trap.change_signal_action()),
        // The caller then uses `clone`, as it does before Linux 5.3 and in most containers.
        libc::SYS_clone3 if trap.is_native && !trap.is_fork() => Ok(-c_long::from(libc::ENOSYS)),
        _ if has_foreign_thread_pointer() => call_on_new_stack(refuse_foreign_thread),
        _ if free_size < signal_stack.ss_size => {
            let free_stack = libc::stack_t {
                ss_sp: signal_stack.ss_sp,
                ss_flags: if free_size < MIN_SIGNAL_STACK_SIZE { libc::SS_DISABLE } else { 0 },
                ss_size: free_size.saturating_sub(RESERVED_FRAME_SIZE),
            };
            call_on_new_stack(|| trap.stage_call_from_signal_stack(&free_stack, *mask))
        }
        _ => Ok(trap.stage_call()),
    };
    registers[REG_RAX as usize] = result.unwrap_or_else(|error| -c_long::from(error.0));
}
