//! Delays the exit of the main thread until the other threads have exited. The kernel lists no mappings and
//! no descriptors in `/proc/PID` of a process whose main thread is a zombie.

use std::ffi::{c_int, c_void};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::time::Duration;

use respare_image_abi::signal_action::{SUSPENSION_SIGNAL, replace_signal_mask};
use respare_image_abi::system_call::{get_process_id, invoke, wait_for_change, wake_waiters};

use crate::suspension::{CriticalSection, is_lower_thread, list_other_threads, read_robust_list};

/// `PTHREAD_DESTRUCTOR_ITERATIONS` of glibc.
const DESTRUCTOR_ITERATION_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

static DESTRUCTOR_KEY: AtomicU32 = AtomicU32::new(0);
/// The `pthread_t` of the main thread.
static MAIN_THREAD: AtomicUsize = AtomicUsize::new(0);
/// It is 1 once another thread joins the main thread, which then has to exit.
static IS_JOINED: AtomicU32 = AtomicU32::new(0);
static HAS_EXITED: AtomicBool = AtomicBool::new(false);

/// Call it on the main thread. glibc runs that thread's key destructors only if it exits on its own.
pub fn delay_main_thread_exit() {
    // SAFETY: the call writes the key, and the destructor belongs to a library that is never unloaded.
    unsafe {
        MAIN_THREAD.store(libc::pthread_self() as usize, Relaxed);
        if libc::pthread_key_create(DESTRUCTOR_KEY.as_ptr(), Some(handle_exit)) == 0 {
            schedule_destructor(1);
        }
    }
}

pub fn has_main_thread_exited() -> bool {
    HAS_EXITED.load(Relaxed)
}

fn schedule_destructor(iteration: usize) {
    // SAFETY: the key exists, and its value is not dereferenced.
    unsafe { libc::pthread_setspecific(DESTRUCTOR_KEY.load(Relaxed), iteration as *const c_void) };
}

/// It waits in the last iteration, after the application's destructors.
extern "C" fn handle_exit(iteration: *mut c_void) {
    if (iteration as usize) < DESTRUCTOR_ITERATION_COUNT {
        return schedule_destructor(iteration as usize + 1);
    }
    if crate::is_enabled() && !holds_robust_mutex() {
        let previous_mask = replace_signal_mask(!(1 << (SUSPENSION_SIGNAL - 1)));
        wait_for_other_threads();
        replace_signal_mask(previous_mask);
    }
    HAS_EXITED.store(true, Relaxed);
}

/// Only the exit of its owner releases such a mutex.
fn holds_robust_mutex() -> bool {
    let head = read_robust_list(0);
    // SAFETY: the head lies in this thread's control block. That of an empty list points to itself.
    head != 0 && unsafe { *(head as *const usize) } != head
}

fn wait_for_other_threads() {
    let find_other_thread = || {
        let _section = CriticalSection::enter();
        list_other_threads().ok()?.first().copied()
    };
    let is_running = |id: i32| {
        // SAFETY: signal 0 only tests for the thread.
        unsafe { invoke(libc::SYS_tgkill, [get_process_id() as usize, id as usize, 0]) == 0 }
    };
    // A listing takes a descriptor number, so it is repeated only after its first thread has exited.
    while let Some(thread_id) = find_other_thread() {
        while is_running(thread_id) && !is_lower_thread(thread_id) {
            if IS_JOINED.load(Relaxed) == 1 {
                return;
            }
            wait_for_change(&IS_JOINED, 0, Some(POLL_INTERVAL));
        }
    }
}

/// Returns `thread`, which the caller is about to join.
pub fn record_join(thread: usize) -> usize {
    if thread == MAIN_THREAD.load(Relaxed) {
        IS_JOINED.store(1, Relaxed);
        wake_waiters(&IS_JOINED);
    }
    thread
}

interpose! {
    fn pthread_join(thread: usize, result: *mut c_void) -> c_int = |next| next(record_join(thread), result);
    fn pthread_tryjoin_np(thread: usize, result: *mut c_void) -> c_int = |next| next(record_join(thread), result);
    fn pthread_timedjoin_np(thread: usize, result: *mut c_void, deadline: *const libc::timespec) -> c_int
        = |next| next(record_join(thread), result, deadline);
    fn thrd_join(thread: usize, result: *mut c_void) -> c_int = |next| next(record_join(thread), result);
}
