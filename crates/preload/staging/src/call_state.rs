//! The calls that are in progress, in the process and on each thread.

use core::cell::Cell;
use core::ffi::{c_int, c_uint, c_void};
use core::ptr;
use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32};

use respare_interpose::SavedErrno;

use crate::identity::is_serving_program;
use crate::system_calls::call_kernel_directly;

/// The number of [`ActiveCall`] values. A process image is valid only while it is 0.
#[unsafe(export_name = "respare_staging_call_count")]
static CALL_COUNT: AtomicU32 = AtomicU32::new(0);

#[repr(C)]
pub(crate) struct ThreadState {
    /// The number of [`StagedPaths`] values.
    staged_call_depth: Cell<c_uint>,
    /// The descriptor of the logged write that has been passed to glibc, or -1.
    pub(crate) logged_descriptor: Cell<c_int>,
    /// Whether the thread is in `posix_spawn`, whose child shares this state and has a small stack.
    pub(crate) is_spawning: Cell<bool>,
}

// SAFETY: `c/support.c` returns this thread's state, which `Cell` keeps on the thread.
unsafe extern "C" {
    #[link_name = "locate_thread_state"]
    pub(crate) safe fn get_thread_state() -> &'static ThreadState;
}

/// Delays cuts while the thread holds a connection, a descriptor or a path of the current generation.
#[must_use]
pub(crate) struct ActiveCall(());

impl ActiveCall {
    pub(crate) fn begin() -> Self {
        CALL_COUNT.fetch_add(1, SeqCst);
        Self(())
    }
}

impl Drop for ActiveCall {
    fn drop(&mut self) {
        // The thread can have forked during its call.
        let _ = CALL_COUNT.fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1));
    }
}

/// Lets the child of a `fork` forget the calls of its parent's other threads, which never end there.
pub(crate) fn register_fork_handler() {
    extern "C" fn reset_call_count() {
        CALL_COUNT.store(0, SeqCst);
    }
    // SAFETY: the handler only changes an atomic.
    unsafe { libc::pthread_atfork(None, None, Some(reset_call_count)) };
}

/// While it exists, the thread's system calls have paths that are staged already.
#[must_use]
pub(crate) struct StagedPaths(&'static Cell<c_uint>);

impl StagedPaths {
    pub(crate) fn begin() -> Self {
        let depth = &get_thread_state().staged_call_depth;
        depth.update(|depth| depth + 1);
        Self(depth)
    }
}

impl Drop for StagedPaths {
    fn drop(&mut self) {
        self.0.update(|depth| depth - 1);
    }
}

pub(crate) fn has_staged_paths() -> bool {
    get_thread_state().staged_call_depth.get() != 0
}

/// `__libc_single_threaded`, which glibc has from 2.32 on.
static SINGLE_THREADED_FLAG: AtomicPtr<AtomicBool> = AtomicPtr::new(ptr::null_mut());

pub(crate) fn find_single_threaded_flag() {
    // SAFETY: the name is a string. `dlerror` discards the error of a failed lookup.
    unsafe {
        let flag = libc::dlsym(libc::RTLD_DEFAULT, c"__libc_single_threaded".as_ptr());
        if flag.is_null() {
            libc::dlerror();
        }
        SINGLE_THREADED_FLAG.store(flag.cast(), SeqCst);
    }
}

/// Blocks the signals whose handlers commonly leave a call with `siglongjmp`, which would leak its descriptors and
/// counts. The kernel too runs no handler within `stat`. Signals that end a process stay unblocked, and so do all
/// if the program has another thread, to which the kernel would give them.
struct DeferredSignals {
    /// Those that the program has not blocked itself.
    mask: Cell<u64>,
}

impl DeferredSignals {
    fn begin() -> Self {
        let signals = Self { mask: Cell::new(0) };
        signals.block_signals();
        signals
    }

    fn change_mask(action: c_int, mask: u64) -> u64 {
        let mut previous_mask = 0_u64;
        let arguments = pack_arguments!(action, &raw const mask, &raw mut previous_mask, 8);
        // SAFETY: both pointers are those of masks of 8 bytes.
        unsafe { call_kernel_directly(libc::SYS_rt_sigprocmask, &arguments) };
        previous_mask
    }

    fn block_signals(&self) {
        // SAFETY: the pointer is null, or that of glibc's flag.
        let flag = unsafe { SINGLE_THREADED_FLAG.load(SeqCst).as_ref() };
        // The flag of respare's own half says nothing about the program's threads.
        if !flag.is_some_and(|flag| flag.load(SeqCst)) || !is_serving_program() {
            return;
        }
        use libc::{SIGALRM, SIGCHLD, SIGINT, SIGIO, SIGPROF, SIGUSR1, SIGUSR2, SIGVTALRM};
        let signals = [SIGALRM, SIGVTALRM, SIGPROF, SIGINT, SIGUSR1, SIGUSR2, SIGCHLD, SIGIO];
        let mask = signals.into_iter().fold(0, |mask, signal| mask | 1 << (signal - 1));
        self.mask.set(mask & !Self::change_mask(libc::SIG_BLOCK, mask));
    }

    fn unblock_signals(&self) {
        if let mask @ 1.. = self.mask.take() {
            Self::change_mask(libc::SIG_UNBLOCK, mask);
        }
    }
}

impl Drop for DeferredSignals {
    fn drop(&mut self) {
        // A handler can run now.
        let _errno = SavedErrno::save();
        self.unblock_signals();
    }
}

/// A call that the agent may serve.
#[must_use]
pub(crate) struct ForwardedCall {
    _paths: StagedPaths,
    _call: ActiveCall,
    /// It is dropped last.
    signals: DeferredSignals,
}

impl ForwardedCall {
    pub(crate) fn begin() -> Self {
        let signals = DeferredSignals::begin();
        Self { _call: ActiveCall::begin(), _paths: StagedPaths::begin(), signals }
    }

    /// Runs `call`, which can block or run the program's code, with the program's signal mask. This value must be
    /// the state of [`call_with_cleanup`].
    pub(crate) fn run_interruptibly<T>(&self, call: impl FnOnce() -> T) -> T {
        self.signals.unblock_signals();
        let result = call();
        self.signals.block_signals();
        result
    }
}

// The crate `libc` lacks these for Linux.
const PTHREAD_CANCEL_DISABLE: c_int = 1;
const PTHREAD_CANCEL_ASYNCHRONOUS: c_int = 1;

// SAFETY: these are the signatures of glibc's functions, which check their first argument.
unsafe extern "C" {
    safe fn pthread_setcancelstate(state: c_int, previous: &mut c_int) -> c_int;
    safe fn pthread_setcanceltype(kind: c_int, previous: &mut c_int) -> c_int;
}

/// Makes `call` a cancellation point.
pub(crate) fn call_cancellably<T>(call: impl FnOnce() -> T) -> T {
    let mut previous_type = 0;
    pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &mut previous_type);
    let result = call();
    pthread_setcanceltype(previous_type, &mut 0);
    result
}

/// Delays a cancellation during `call` until the next cancellation point.
pub(crate) fn call_uncancellably<T>(call: impl FnOnce() -> T) -> T {
    let cancellation = DisabledCancellation::begin();
    let result = call();
    pthread_setcancelstate(cancellation.0, &mut 0);
    result
}

unsafe extern "C" {
    fn call_with_cleanup_handler(
        function: unsafe extern "C" fn(*mut c_void),
        context: *mut c_void,
        handler: unsafe extern "C" fn(*mut c_void),
        handler_context: *mut c_void,
    );
}

/// Passes `state` to `call`, and then drops it, even if a cancellation or a signal handler's `longjmp`
/// leaves `call`. Neither runs a destructor.
pub(crate) fn call_with_cleanup<S, T>(state: S, call: impl FnOnce(&mut S) -> T) -> T {
    unsafe extern "C" fn call_closure(closure: *mut c_void) {
        // SAFETY: the context points to the closure below.
        unsafe { (*closure.cast::<&mut dyn FnMut()>())() }
    }
    unsafe extern "C" fn drop_state<S>(state: *mut c_void) {
        // SAFETY: the frame that owns the state never continues.
        unsafe { state.cast::<S>().drop_in_place() }
    }
    let (mut state, mut call, mut result) = (state, Some(call), None);
    let pointer = &raw mut state;
    let mut closure: &mut dyn FnMut() = &mut || {
        // SAFETY: only the closure uses the state until the call below returns.
        let state = unsafe { &mut *pointer };
        result = call.take().map(|call| call(state));
    };
    // SAFETY: each function gets the context that it expects.
    unsafe {
        call_with_cleanup_handler(
            call_closure,
            (&raw mut closure).cast(),
            drop_state::<S>,
            pointer.cast(),
        );
    }
    result.expect("the closure has run")
}

/// Holds the thread's previous cancellation state.
pub(crate) struct DisabledCancellation(c_int);

impl DisabledCancellation {
    pub(crate) fn begin() -> Self {
        let mut previous_state = 0;
        pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &mut previous_state);
        Self(previous_state)
    }

    /// It is a cancellation point. Before glibc 2.34, `pthread_testcancel` is not in libc.
    pub(crate) fn end(self) {
        pthread_setcancelstate(self.0, &mut 0);
        call_cancellably(|| ());
    }
}
