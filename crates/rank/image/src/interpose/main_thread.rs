//! Delays the exit of the main thread until the other threads have exited. The kernel lists no mappings and
//! no descriptors in `/proc/PID` of a process whose main thread is a zombie.

use std::convert::identity;
use std::ffi::{c_int, c_void};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::time::Duration;

use respare_image_abi::signal_action::{SUSPENSION_SIGNAL, replace_signal_mask};
use respare_image_abi::system_call::{get_process_id, invoke, wait_for_change, wake_waiters};

use super::clocks::{convert_timespec, read_clock};
use crate::suspension::{CriticalSection, is_lower_thread, list_other_threads, read_robust_list};

/// `PTHREAD_DESTRUCTOR_ITERATIONS` of glibc.
const DESTRUCTOR_ITERATION_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

static DESTRUCTOR_KEY: AtomicU32 = AtomicU32::new(0);
/// The `pthread_t` of the main thread.
static MAIN_THREAD: AtomicUsize = AtomicUsize::new(0);
/// The argument of the main thread's `pthread_exit`, or else `PTHREAD_CANCELED`.
static RESULT: AtomicUsize = AtomicUsize::new(usize::MAX);
static STATE: AtomicU32 = AtomicU32::new(RUNNING);

const RUNNING: u32 = 0;
/// The application's code has ended, and the thread waits for the others.
const WAITING: u32 = 1;
const EXITED: u32 = 2;

unsafe extern "C" {
    fn pthread_testcancel();
}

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
    STATE.load(Relaxed) == EXITED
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
        set_state(WAITING);
        wait_for_other_threads();
        replace_signal_mask(previous_mask);
    }
    set_state(EXITED);
}

fn set_state(state: u32) {
    STATE.store(state, Release);
    wake_waiters(&STATE);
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
            wait_for_change(&STATE, WAITING, Some(POLL_INTERVAL));
        }
    }
}

fn is_main_thread(thread: usize) -> bool {
    thread == MAIN_THREAD.load(Relaxed)
}

/// Returns `result`, with which the calling thread is about to exit.
fn record_result(result: usize) -> usize {
    // SAFETY: the call has no precondition.
    if is_main_thread(unsafe { libc::pthread_self() } as usize) {
        RESULT.store(result, Relaxed);
    }
    result
}

/// Joins `thread` with `join`, unless it is the main thread, which only seems to exit. The wait for that
/// ends with the result of `find_error`.
///
/// # Safety
/// `result` is null or writable.
unsafe fn join_thread<T>(
    thread: usize,
    result: *mut T,
    convert_result: fn(usize) -> T,
    find_error: impl Fn() -> Option<c_int>,
    join: impl FnOnce() -> c_int,
) -> c_int {
    // SAFETY: the caller vouches for `result`, and a join is a cancellation point.
    unsafe {
        if !is_main_thread(thread)
            || is_main_thread(libc::pthread_self() as usize)
            || !crate::is_enabled()
        {
            return join();
        }
        while STATE.load(Acquire) == RUNNING {
            if let Some(error) = find_error() {
                return error;
            }
            pthread_testcancel();
            wait_for_change(&STATE, RUNNING, Some(POLL_INTERVAL));
        }
        if STATE.load(Acquire) == EXITED {
            return join();
        } else if !result.is_null() {
            result.write(convert_result(RESULT.load(Relaxed)));
        }
    }
    0
}

/// Like [`join_thread`], until `deadline` on the application's `clock`.
///
/// # Safety
/// `result` and `deadline` are null or valid.
pub unsafe fn join_until(
    thread: usize,
    result: *mut usize,
    clock: libc::clockid_t,
    deadline: *const libc::timespec,
    join: impl FnOnce() -> c_int,
) -> c_int {
    // SAFETY: the caller's obligation is the same.
    unsafe {
        let has_passed =
            |&&deadline: &&libc::timespec| convert_timespec(deadline) <= read_clock(clock);
        let find_error = || deadline.as_ref().filter(has_passed).map(|_| libc::ETIMEDOUT);
        join_thread(thread, result, identity, find_error, join)
    }
}

interpose! {
    fn pthread_exit(result: usize) -> () = |next| next(record_result(result));
    fn thrd_exit(result: c_int) -> () = |next| next(record_result(result as usize) as c_int);

    fn pthread_join(thread: usize, result: *mut usize) -> c_int
        = |next| join_thread(thread, result, identity, || None, || next(thread, result));
    fn pthread_tryjoin_np(thread: usize, result: *mut usize) -> c_int
        = |next| join_thread(thread, result, identity, || Some(libc::EBUSY), || next(thread, result));
    fn pthread_timedjoin_np(thread: usize, result: *mut usize, deadline: *const libc::timespec) -> c_int
        = |next| join_until(thread, result, libc::CLOCK_REALTIME, deadline, || next(thread, result, deadline));
    fn thrd_join(thread: usize, result: *mut c_int) -> c_int
        = |next| join_thread(thread, result, |value| value as c_int, || None, || next(thread, result));
}
