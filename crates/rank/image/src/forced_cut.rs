//! Serves a late cut in a signal handler, on a rank that makes no MPI call.
//!
//! The interrupted code is in the same situation as any other thread at a cut. A thread of the runtime
//! would instead make libc take its locks in every program, and need a higher thread level of MPI.

use std::arch::asm;
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicPtr, AtomicU8, AtomicU64};
use std::time::Duration;

use respare_image_abi::signal_action::{SUSPENSION_SIGNAL, replace_signal_mask};
use respare_image_abi::system_call::{get_process_id, get_thread_id, invoke};
use respare_rank_ipc::{FORCED_CUT_MARKER, LateCutState};

use crate::cut::{find_mpi_layer, is_cut_requested};
use crate::lower::get_control_block;
use crate::runtime_stack::{CUT_STACK_BYTES, run_on_runtime_stack};
use crate::suspension::{CriticalSection, adopt_signal_frame, install_handler};
use crate::thread_storage::get_thread_storage;
use crate::{interpose, staging};

/// Less than the supervisor's first attempt to force a cut.
const MAX_DEFERRAL: Duration = Duration::from_millis(800);
/// A cut waits longer for the end of a command if the last two have ended at most this far apart.
const MAX_COMMAND_PERIOD: Duration = Duration::from_secs(5);

/// glibc's `__libc_single_threaded`, until [`refresh_handler`] has seen it cleared.
static SINGLE_THREADED_FLAG: AtomicPtr<AtomicU8> = AtomicPtr::new(null_mut());
/// The thread that a forced cut has met with a child process, or 0, and since when.
static DEFERRING_THREAD_ID: AtomicI32 = AtomicI32::new(0);
static DEFERRED_AT_NANOSECONDS: AtomicU64 = AtomicU64::new(0);
/// When the last child has ended, and how long after the one before.
static CHILD_ENDED_AT_NANOSECONDS: AtomicU64 = AtomicU64::new(0);
static COMMAND_PERIOD_NANOSECONDS: AtomicU64 = AtomicU64::new(0);
/// Whether its next signal is that of [`resume_deferred_cut`].
static IS_DEFERRED_CUT_DUE: AtomicBool = AtomicBool::new(false);

#[inline(always)]
pub fn get_late_cut_state() -> &'static LateCutState {
    &get_control_block().late_cut
}

/// Runs at the end of `MPI_Init`.
pub(crate) fn allow_forced_cuts() {
    // SAFETY: the name is a string.
    let flag = unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"__libc_single_threaded".as_ptr()) };
    SINGLE_THREADED_FLAG.store(flag.cast(), Relaxed);
    install_handler();
    publish_thread();
}

/// Runs on each restored thread. Only the one that has initialized MPI is forced.
pub(crate) fn publish_thread() {
    if find_mpi_layer().is_some() && get_thread_storage().is_lower_main_thread.load(Relaxed) {
        get_late_cut_state().thread_id.store(get_thread_id(), Relaxed);
    }
}

/// glibc replaces the handler of the suspension signal when it creates its first thread.
#[inline]
pub(crate) fn refresh_handler() {
    // SAFETY: the pointer is null, or refers to a variable of libc.
    let flag = unsafe { SINGLE_THREADED_FLAG.load(Relaxed).as_ref() };
    if flag.is_some_and(|flag| flag.load(Relaxed) == 0) {
        let _section = CriticalSection::enter();
        SINGLE_THREADED_FLAG.store(null_mut(), Relaxed);
        install_handler();
    }
}

/// Follows a call in which glibc can have created a thread without its exported `pthread_create`.
fn refresh_after_call(result: c_int) -> c_int {
    let saved_errno = errno::errno();
    refresh_handler();
    errno::set_errno(saved_errno);
    result
}

respare_interpose::interpose! {
    fn thrd_create(thread: *mut c_void, function: *mut c_void, argument: *mut c_void) -> c_int
        = |next| refresh_after_call(next(thread, function, argument));
    fn aio_read | aio_read64 | aio_write | aio_write64(request: *mut c_void) -> c_int
        = |next| refresh_after_call(next(request));
    fn aio_fsync | aio_fsync64(operation: c_int, request: *mut c_void) -> c_int
        = |next| refresh_after_call(next(operation, request));
    fn lio_listio | lio_listio64 | getaddrinfo_a(mode: c_int, requests: *mut c_void, count: c_int, event: *mut c_void) -> c_int
        = |next| refresh_after_call(next(mode, requests, count, event));
}

/// The kernel starts a handler in the default floating-point mode, but the library's pending reductions
/// must round as the program has set. Exceptions stay masked. The handler's return undoes this.
///
/// # Safety
/// `context` is that of the running signal handler.
unsafe fn load_interrupted_rounding(context: *mut c_void) {
    const X87_EXCEPTION_MASKS: u16 = 0x3f;
    const SSE_EXCEPTION_MASKS: u32 = 0x1f80;
    // SAFETY: the kernel has saved valid control words in the context.
    unsafe {
        let registers = &*(*context.cast::<libc::ucontext_t>()).uc_mcontext.fpregs;
        let control_word = registers.cwd | X87_EXCEPTION_MASKS;
        let mxcsr = registers.mxcsr | SSE_EXCEPTION_MASKS;
        asm!(
            "fldcw [{0}]", "ldmxcsr [{1}]",
            in(reg) &raw const control_word, in(reg) &raw const mxcsr,
            options(nostack, readonly),
        );
    }
}

/// The child can be a command, which refuses a cut, or an inherited child or an adopted holder, which do not.
fn has_child() -> bool {
    let options = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
    // SAFETY: without a structure, the call writes nothing.
    let result =
        unsafe { invoke(libc::SYS_waitid, [libc::P_ALL as usize, 0, 0, options as usize, 0]) };
    result == 0
}

fn read_host_nanoseconds() -> u64 {
    interpose::read_host_time().duration_since(Duration::ZERO.into()).as_nanos() as u64
}

/// Returns whether the running command is likely to end like the last ones. Attempts at fixed times could all miss
/// the ends of such a loop.
fn is_in_command_loop(now: u64) -> bool {
    let period = COMMAND_PERIOD_NANOSECONDS.load(Relaxed);
    Duration::from_nanos(period) <= MAX_COMMAND_PERIOD
        && now.abs_diff(CHILD_ENDED_AT_NANOSECONDS.load(Relaxed)) < 2 * period
}

/// Returns whether the cut should wait for the end of a command. After [`MAX_DEFERRAL`] it does so only in a loop over
/// commands, so that its refusal names a child that stays.
fn defer_cut() -> bool {
    if !has_child() {
        DEFERRING_THREAD_ID.store(0, Relaxed);
        return false;
    }
    let now = read_host_nanoseconds();
    if DEFERRING_THREAD_ID.swap(get_thread_id(), Relaxed) == 0 {
        DEFERRED_AT_NANOSECONDS.store(now, Relaxed);
    }
    Duration::from_nanos(now.abs_diff(DEFERRED_AT_NANOSECONDS.load(Relaxed))) < MAX_DEFERRAL
        || is_in_command_loop(now)
}

/// Follows the end of a child. In a loop over commands, no signal of the supervisor may fall between two.
pub(crate) fn resume_deferred_cut() {
    let now = read_host_nanoseconds();
    let period = now.abs_diff(CHILD_ENDED_AT_NANOSECONDS.swap(now, Relaxed));
    COMMAND_PERIOD_NANOSECONDS.store(period, Relaxed);
    let thread_id = DEFERRING_THREAD_ID.swap(0, Relaxed);
    if thread_id == 0 {
        return;
    }
    IS_DEFERRED_CUT_DUE.store(true, Relaxed);
    // SAFETY: zeros are a valid value, and the kernel only reads it. In a forked child, it finds no such thread.
    unsafe {
        let mut information: libc::siginfo_t = std::mem::zeroed();
        (information.si_code, information.si_errno) = (libc::SI_QUEUE, FORCED_CUT_MARKER);
        let [process_id, thread_id, signal] =
            [get_process_id(), thread_id, SUSPENSION_SIGNAL].map(|it| it as usize);
        invoke(
            libc::SYS_rt_tgsigqueueinfo,
            [process_id, thread_id, signal, &raw const information as usize],
        );
    }
}

/// Runs outside a critical section. `context` is that of the signal handler. The supervisor repeats
/// a signal that has interrupted code in which no cut can fall.
pub(crate) fn serve_forced_cut(context: *mut c_void) {
    let Some(layer) = find_mpi_layer() else { return };
    let (saved_errno, restore_count) = (errno::errno(), interpose::get_restore_count());
    let is_deferred = IS_DEFERRED_CUT_DUE.swap(false, Relaxed);
    // An inherited child remains when the command has ended.
    let has_ended_command = is_deferred && !crate::process::get_inherited_child_ids().is_empty();
    if is_cut_requested()
        && (has_ended_command || !defer_cut())
        && !get_control_block().is_waiting()
        && !staging::is_in_call()
        && !interpose::is_in_locale_call()
        && !interpose::is_loader_locked()
    {
        // The kernel ends a process that blocks these.
        let faults = [libc::SIGSYS, libc::SIGSEGV, libc::SIGBUS];
        replace_signal_mask(
            faults.iter().fold(u64::MAX, |mask, signal| mask & !(1 << (signal - 1))),
        );
        // SAFETY: `context` is that of the handler.
        unsafe { load_interrupted_rounding(context) };
        run_on_runtime_stack(CUT_STACK_BYTES, || layer.serve_forced_cut(is_deferred));
        replace_signal_mask(u64::MAX);
    }
    if interpose::get_restore_count() != restore_count {
        // SAFETY: `context` is that of the handler, which blocks all signals.
        unsafe { adopt_signal_frame(context) };
    }
    errno::set_errno(saved_errno);
}
