//! Handles the filter's signal. The kernel kills a process that blocks or ignores it, so the program
//! cannot block `SIGSYS`, and its action for that signal is kept here.

use core::arch::global_asm;
use core::cell::Cell;
use core::ffi::{c_int, c_uint};
use core::mem;

use libc::{SIG_DFL, SIG_IGN, SIG_UNBLOCK, SIGSYS, sighandler_t, sigset_t, ucontext_t};
use respare_interpose::{declare_next, export, get_errno};

use super::inline_calls::serve_trapped_call;
use super::{FILTER_SIGNAL_CODE, is_lower_half};

const SECCOMP_SIGNAL_CODE: c_int = 1;
const SA_RESTORER: c_int = 0x0400_0000;
pub(super) const FILTER_SIGNAL_BIT: u64 = 1 << (SIGSYS - 1);

/// The kernel's `struct sigaction`.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct KernelAction {
    handler: sighandler_t,
    flags: u64,
    restorer: usize,
    pub(super) mask: u64,
}

/// The start of a `siginfo_t`, with the fields of a `SIGSYS` from seccomp.
#[repr(C)]
pub(super) struct SignalInformation {
    number: c_int,
    error: c_int,
    code: c_int,
    call_address: usize,
    pub(super) call_number: c_int,
    pub(super) architecture: c_uint,
}

struct ProgramAction(Cell<libc::sigaction>);

// SAFETY: it consists of integers. A program that changes an action while the signal arrives on another
// thread can get parts of both.
unsafe impl Sync for ProgramAction {}

// SAFETY: zeros are the default action.
static PROGRAM_ACTION: ProgramAction = unsafe { mem::zeroed() };

declare_next! {
    static NEXT_SIGACTION = fn sigaction(c_int, Option<&libc::sigaction>, *mut libc::sigaction) -> c_int;
    static NEXT_SIGNAL = fn signal(c_int, sighandler_t) -> sighandler_t;
    static NEXT_SIGPROCMASK = fn sigprocmask(c_int, *const sigset_t, *mut sigset_t) -> c_int;
    static NEXT_PTHREAD_SIGMASK = fn pthread_sigmask(c_int, *const sigset_t, *mut sigset_t) -> c_int;
}

/// These functions run in signal handlers, which must not call `dlsym`.
pub(super) fn resolve_functions() {
    NEXT_SIGACTION.get_function();
    NEXT_SIGNAL.get_function();
    NEXT_SIGPROCMASK.get_function();
    NEXT_PTHREAD_SIGMASK.get_function();
}

// Unwinders recognize a signal frame by these instructions, if the byte before has no frame table.
global_asm!(
    ".pushsection .text",
    ".globl return_from_signal",
    ".hidden return_from_signal",
    "nop",
    "return_from_signal: movq $15, %rax",
    "syscall",
    ".popsection",
    options(att_syntax),
);

unsafe extern "C" {
    fn return_from_signal();
}

fn install_action(handler: sighandler_t, flags: c_int) {
    let restorer = return_from_signal as *const () as usize;
    let action = KernelAction { handler, flags: (flags | SA_RESTORER) as u64, restorer, mask: 0 };
    // SAFETY: the handler is the default one or `handle_signal`.
    unsafe { call_kernel!(libc::SYS_rt_sigaction, SIGSYS, &raw const action, 0, size_of::<u64>()) };
}

/// Returns the previous mask.
fn change_signal_mask(operation: c_int, mask: u64) -> u64 {
    let mut previous_mask = 0;
    // SAFETY: the pointers are those of two masks.
    unsafe {
        call_kernel!(
            libc::SYS_rt_sigprocmask,
            operation,
            &raw const mask,
            &raw mut previous_mask,
            size_of::<u64>()
        )
    };
    previous_mask
}

pub(super) fn read_signal_mask() -> u64 {
    change_signal_mask(libc::SIG_BLOCK, 0)
}

pub(super) fn set_signal_mask(mask: u64) {
    change_signal_mask(libc::SIG_SETMASK, mask);
}

pub(super) fn block_other_signals() {
    set_signal_mask(!FILTER_SIGNAL_BIT);
}

pub(crate) fn unblock_filter_signal() {
    if !is_lower_half() {
        change_signal_mask(SIG_UNBLOCK, FILTER_SIGNAL_BIT);
    }
}

type Handler = unsafe extern "C" fn(c_int, *mut SignalInformation, *mut ucontext_t);

/// # Safety
/// The arguments must be those of a signal handler.
#[inline(never)]
unsafe fn run_program_action(information: *mut SignalInformation, context: *mut ucontext_t) {
    let action = PROGRAM_ACTION.0.get();
    if action.sa_flags & libc::SA_RESETHAND != 0 {
        PROGRAM_ACTION.0.set(libc::sigaction { sa_sigaction: SIG_DFL, ..action });
    }
    // SAFETY: the caller guarantees it, and any other value than these two is the program's handler.
    unsafe {
        match action.sa_sigaction {
            SIG_IGN if (*information).code != SECCOMP_SIGNAL_CODE => {}
            SIG_IGN | SIG_DFL => {
                install_action(SIG_DFL, 0);
                libc::raise(SIGSYS);
            }
            handler => {
                mem::transmute::<sighandler_t, Handler>(handler)(SIGSYS, information, context)
            }
        }
    }
}

unsafe extern "C" fn handle_signal(
    _number: c_int,
    information: *mut SignalInformation,
    context: *mut ucontext_t,
) {
    // SAFETY: the kernel passes both structures.
    unsafe {
        if (*information).code == SECCOMP_SIGNAL_CODE && (*information).error == FILTER_SIGNAL_CODE
        {
            serve_trapped_call(&*information, context);
        } else {
            run_program_action(information, context);
        }
    }
}

/// The stack of a goroutine has no room for a signal frame, and a Go library never asks for `SA_ONSTACK`.
pub(super) fn install_filter_handler() {
    if !is_lower_half() {
        let flags = libc::SA_SIGINFO | libc::SA_NODEFER | libc::SA_RESTART | libc::SA_ONSTACK;
        install_action(handle_signal as Handler as sighandler_t, flags);
    }
}

fn remove_filter_signal(mut mask: sigset_t) -> sigset_t {
    // SAFETY: the pointer is that of a set.
    unsafe { libc::sigdelset(&mut mask, SIGSYS) };
    mask
}

/// Calls `change`, a function such as `sigprocmask`, with a mask that does not block `SIGSYS`.
///
/// # Safety
/// `mask` must be null or a set.
unsafe fn change_program_mask(
    operation: c_int,
    mask: *const sigset_t,
    change: impl FnOnce(*const sigset_t) -> c_int,
) -> c_int {
    if mask.is_null() || operation == SIG_UNBLOCK {
        return change(mask);
    }
    // SAFETY: the caller guarantees it.
    change(&remove_filter_signal(unsafe { *mask }))
}

export! {
    fn sigaction(number: c_int, action: *const libc::sigaction, previous: *mut libc::sigaction) -> c_int = {
        let action = action.as_ref().copied();
        if number != SIGSYS {
            let action = action.map(|action| {
                libc::sigaction { sa_mask: remove_filter_signal(action.sa_mask), ..action }
            });
            return NEXT_SIGACTION.get_function()(number, action.as_ref(), previous);
        }
        if !previous.is_null() {
            previous.write(PROGRAM_ACTION.0.get());
        }
        if let Some(action) = action {
            PROGRAM_ACTION.0.set(action);
        }
        0
    };

    fn signal(number: c_int, handler: sighandler_t) -> sighandler_t = {
        if number != SIGSYS || handler == libc::SIG_ERR {
            return NEXT_SIGNAL.get_function()(number, handler);
        }
        let mut previous = mem::zeroed();
        let action = libc::sigaction { sa_sigaction: handler, sa_flags: libc::SA_RESTART, ..previous };
        sigaction(SIGSYS, &action, &mut previous);
        previous.sa_sigaction
    };

    fn sigprocmask(operation: c_int, mask: *const sigset_t, previous: *mut sigset_t) -> c_int =
        change_program_mask(operation, mask, |mask| NEXT_SIGPROCMASK.get_function()(operation, mask, previous));

    fn pthread_sigmask(operation: c_int, mask: *const sigset_t, previous: *mut sigset_t) -> c_int =
        match NEXT_PTHREAD_SIGMASK.find_function() {
            Some(next) => change_program_mask(operation, mask, |mask| next(operation, mask, previous)),
            // Before glibc 2.32, only libpthread has this function.
            None if sigprocmask(operation, mask, previous) == 0 => 0,
            None => get_errno(),
        };
}
