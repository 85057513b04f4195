//! Gives the application's signal handlers its thread pointer when they interrupt the lower half.

use std::ffi::{c_int, c_void};
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use respare_image_abi::signal_action::{SIGNALS, SignalAction, replace_signal_mask};
use respare_image_abi::system_call::{get_process_id, get_thread_id, invoke};
use respare_image_abi::{WINDOW, patch_function_entries, thread_pointer};

use crate::lower::{call_with_pointer, find_upper_pointer};

pub(crate) const SA_RESTORER: u64 = 0x0400_0000;
/// `SIGCANCEL` and `SIGSETXID`.
const GLIBC_SIGNALS: [c_int; 2] = [32, 33];
/// Longer than the detection of a killed node and an election.
const FAULT_DELAY_SECONDS: i64 = 10;
const SIGNAL_COUNT: usize = *SIGNALS.end() as usize;

static HANDLERS: [AtomicUsize; SIGNAL_COUNT + 1] = [const { AtomicUsize::new(0) }; _];
/// glibc's trampoline for the return from a handler, which debuggers and unwinders recognize.
static RESTORER: AtomicUsize = AtomicUsize::new(0);

/// The actions of all signals.
pub(crate) struct SignalActions([SignalAction; SIGNAL_COUNT]);

impl SignalActions {
    pub fn read() -> Self {
        Self(std::array::from_fn(|index| SignalAction::read(index as c_int + 1)))
    }

    pub fn install(&self) {
        // Installing a disposition that ignores a signal would discard a pending one.
        let is_changed =
            |&(signal, action): &(c_int, &SignalAction)| SignalAction::read(signal) != *action;
        for (signal, action) in SIGNALS.zip(&self.0).filter(is_changed) {
            // SAFETY: the upper half had installed the action, and its memory is the same.
            unsafe { action.install(signal) };
        }
    }
}

/// Routes the present and all future handlers through `dispatch_signal`.
pub(crate) fn wrap_handlers() -> io::Result<()> {
    // SAFETY: the first two calls install the action that the signal has. The entries are those of
    // `sigaction`, of which libpthread has its own before glibc 2.34.
    unsafe {
        let mut action = std::mem::zeroed();
        libc::sigaction(libc::SIGURG, std::ptr::null(), &mut action);
        libc::sigaction(libc::SIGURG, &action, std::ptr::null_mut());
        RESTORER.store(SignalAction::read(libc::SIGURG).restorer, Relaxed);
        for name in [c"libc.so.6", c"libpthread.so.0"] {
            let library = libc::dlopen(name.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
            if !library.is_null() {
                let entry = libc::dlsym(library, c"sigaction".as_ptr()) as usize;
                patch_function_entries(&[(entry, replace_action as *const () as usize)])?;
            }
        }
    }
    for signal in SIGNALS.filter(|signal| !GLIBC_SIGNALS.contains(signal)) {
        let action = SignalAction::read(signal);
        if action.has_handler() {
            install_wrapped(signal, action);
        }
    }
    Ok(())
}

fn get_dispatcher() -> usize {
    dispatch_signal as *const () as usize
}

fn install_wrapped(signal: c_int, mut action: SignalAction) -> isize {
    if action.has_handler() && action.handler != get_dispatcher() {
        HANDLERS[signal as usize].store(action.handler, Relaxed);
        action.handler = get_dispatcher();
    }
    // SAFETY: the application vouches for its handler.
    unsafe { action.install(signal) }
}

/// Returns the action of `signal` as the application has set it.
fn read_application_action(signal: c_int) -> SignalAction {
    let mut action = SignalAction::read(signal);
    if action.handler == get_dispatcher() {
        action.handler = HANDLERS[signal as usize].load(Relaxed);
    }
    action
}

/// Sends `signal` to this process, unless its handler is the one with which bash runs its trap for `EXIT` and dies.
/// That one blocks exactly the fatal signals, whereas the handlers of traps block none or all. The reset of a trap
/// installs it without that mask, so SIGVTALRM shows its address.
pub(crate) fn raise_trapped_signal(signal: c_int) {
    let handler = read_application_action(signal).handler;
    let is_fatal = [signal, libc::SIGVTALRM].map(read_application_action).iter().any(|action| {
        let is_blocked = |signal: c_int| action.mask >> (signal - 1) & 1 != 0;
        action.handler == handler
            && is_blocked(libc::SIGILL)
            && is_blocked(libc::SIGVTALRM)
            && !is_blocked(libc::SIGCHLD)
    });
    if !is_fatal {
        // SAFETY: the call accesses no memory.
        unsafe { invoke(libc::SYS_kill, [get_process_id() as usize, signal as usize]) };
    }
}

/// Replaces `sigaction`. The two pointers may be equal.
unsafe extern "C" fn replace_action(
    signal: c_int,
    new: *const libc::sigaction,
    old: *mut libc::sigaction,
) -> c_int {
    let fail = || {
        errno::set_errno(errno::Errno(libc::EINVAL));
        -1
    };
    if !SIGNALS.contains(&signal) || GLIBC_SIGNALS.contains(&signal) {
        return fail();
    }
    let previous = read_application_action(signal);
    // SAFETY: the pointers are null or valid, and a `sigset_t` starts with the kernel's mask.
    unsafe {
        if let Some(new) = new.as_ref() {
            let action = SignalAction {
                handler: new.sa_sigaction,
                flags: u64::from(new.sa_flags as u32) | SA_RESTORER,
                restorer: RESTORER.load(Relaxed),
                mask: (&raw const new.sa_mask).cast::<u64>().read(),
            };
            if install_wrapped(signal, action) < 0 {
                return fail();
            }
        }
        if let Some(old) = old.as_mut() {
            *old = std::mem::zeroed();
            (old.sa_sigaction, old.sa_flags) = (previous.handler, previous.flags as c_int);
            (&raw mut old.sa_mask).cast::<u64>().write(previous.mask);
        }
    }
    0
}

/// A handler without `SA_SIGINFO` ignores the last two arguments.
///
/// # Safety
/// `handler` is a signal handler of the upper half, and the caller is one too.
pub(crate) unsafe fn call_handler(
    handler: usize,
    signal: c_int,
    information: &libc::siginfo_t,
    context: *mut c_void,
) {
    type Handler = extern "C-unwind" fn(c_int, &libc::siginfo_t, *mut c_void);
    // SAFETY: the caller vouches for the address.
    let handler = unsafe { std::mem::transmute::<usize, Handler>(handler) };
    let pointer = thread_pointer::get();
    if !WINDOW.contains(&pointer) {
        return handler(signal, information, context);
    }
    match find_upper_pointer(pointer) {
        // SAFETY: the pointer belongs to this thread.
        Some(pointer) => unsafe {
            call_with_pointer(pointer, || handler(signal, information, context));
        },
        // SAFETY: the kernel has passed the context.
        None => redirect_signal(signal, information, unsafe { &mut *context.cast() }),
    }
}

/// MPICH 5 over UCX writes through a null pointer when it sends to a rank that has died. That is no
/// crash of the program, so its handler runs only if no recovery has ended this rank meanwhile.
fn delay_null_pointer_fault(context: &libc::ucontext_t) {
    const PAGE_FAULT_TRAP: i64 = 14;
    // The kernel fills a `siginfo_t` only for a handler that asks for it.
    let [trap, address] =
        [libc::REG_TRAPNO, libc::REG_CR2].map(|index| context.uc_mcontext.gregs[index as usize]);
    if trap == PAGE_FAULT_TRAP && (0..4096).contains(&address) {
        let mut remainder = libc::timespec { tv_sec: FAULT_DELAY_SECONDS, tv_nsec: 0 };
        let arguments = [&raw mut remainder as usize; 2];
        // SAFETY: the kernel uses only `remainder`.
        while unsafe { invoke(libc::SYS_nanosleep, arguments) } == -libc::EINTR as isize {}
    }
}

extern "C-unwind" fn dispatch_signal(
    signal: c_int,
    information: &libc::siginfo_t,
    context: *mut c_void,
) {
    let handler = HANDLERS[signal as usize].load(Relaxed);
    if !WINDOW.contains(&thread_pointer::get()) {
        crate::interpose::record_signal_handler();
    } else if signal == libc::SIGSEGV {
        // SAFETY: the kernel has passed the context.
        delay_null_pointer_fault(unsafe { &*context.cast() });
    }
    let information = &crate::interpose::translate_sender(*information);
    // SAFETY: the application has installed the handler.
    unsafe { call_handler(handler, signal, information, context) }
}

/// Handles a signal on one of MPI's own threads, which cannot run the application's code. The
/// thread blocks the signal from now on, so that a fault ends the process when it recurs, and any
/// other signal goes to another thread.
fn redirect_signal(signal: c_int, information: &libc::siginfo_t, context: &mut libc::ucontext_t) {
    let faults = [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL];
    let is_fault = faults.contains(&signal) && information.si_code > 0;
    // SAFETY: a `sigset_t` starts with the kernel's mask, and the kernel only reads `information`.
    unsafe {
        *(&raw mut context.uc_sigmask).cast::<u64>() |= 1 << (signal - 1);
        if is_fault || GLIBC_SIGNALS.contains(&signal) {
            return;
        }
        // The kernel fills `information` only for a handler that asks for it.
        if SignalAction::read(signal).flags & libc::SA_SIGINFO as u64 == 0 {
            invoke(libc::SYS_kill, [get_process_id() as usize, signal as usize]);
        } else {
            // The signal goes to the process. Only with its own id may a thread name any sender.
            replace_signal_mask(u64::MAX);
            let information = std::ptr::from_ref(information) as usize;
            let arguments = [get_thread_id() as usize, signal as usize, information];
            invoke(libc::SYS_rt_sigqueueinfo, arguments);
        }
    }
}
