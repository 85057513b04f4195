//! The calls that fail with `EINTR` after any signal handler, even one with `SA_RESTART`. They
//! continue when only the suspension signal has interrupted them.

use std::cell::Cell;
use std::ffi::{c_int, c_long, c_uint, c_void};
use std::ptr::null;
use std::sync::atomic::Ordering::Relaxed;

use libc::{CLOCK_MONOTONIC, clockid_t, timespec};

use super::clocks::{convert_timespec, create_timespec, read_application_time, read_timeout_clock};
use super::deadlines::wait_until;
use super::{get_errno, get_record, identity};
use crate::get_suspension_count;

type Pointer = *mut c_void;
type Information = *mut libc::siginfo_t;

const NANOSECONDS_PER_MILLISECOND: i64 = 1_000_000;

/// Repeats `call` while it is interrupted, unless a handler of the application has run.
fn retry_call<R: Copy>(mut call: impl FnMut() -> R, is_interrupted: impl Fn(R) -> bool) -> R {
    crate::forced_cut::refresh_handler();
    let handler_count = &get_record().handler_count;
    let (initial_handler_count, initial_errno) = (handler_count.load(Relaxed), errno::errno());
    loop {
        let suspension_count = get_suspension_count();
        let result = call();
        if !is_interrupted(result)
            || get_suspension_count() == suspension_count
            || handler_count.load(Relaxed) != initial_handler_count
        {
            return result;
        }
        errno::set_errno(initial_errno);
    }
}

/// Returns a function that tells whether suspensions alone have interrupted the thread since.
pub fn watch_suspensions() -> impl Fn() -> bool {
    let read_handler_count = || get_record().handler_count.load(Relaxed);
    let (suspension_count, handler_count) = (get_suspension_count(), read_handler_count());
    move || get_suspension_count() != suspension_count && read_handler_count() == handler_count
}

fn has_failed_with<R: Into<i64>>(error: c_int) -> impl Fn(R) -> bool {
    move |result| result.into() == -1 && get_errno() == error
}

/// For a call that sets `errno`, and has no timeout or reduces it itself.
pub fn retry_plain<R: Copy + Into<i64>>(call: impl FnMut() -> R) -> R {
    retry_call(call, has_failed_with(libc::EINTR))
}

/// Returns a function that gives `None` at first, and then the rest of `timeout_nanoseconds`.
fn start_countdown(timeout_nanoseconds: i64) -> impl Fn() -> Option<i64> {
    let start = if timeout_nanoseconds > 0 { read_timeout_clock() } else { 0 };
    let is_repeated = Cell::new(false);
    move || {
        (is_repeated.replace(true) && timeout_nanoseconds > 0)
            .then(|| (timeout_nanoseconds - (read_timeout_clock() - start)).max(0))
    }
}

fn retry_with_milliseconds(timeout: c_int, call: impl Fn(c_int) -> c_int) -> c_int {
    let get_rest = start_countdown(i64::from(timeout) * NANOSECONDS_PER_MILLISECOND);
    let round_up = |rest| (rest as u64).div_ceil(NANOSECONDS_PER_MILLISECOND as u64) as c_int;
    retry_plain(|| call(get_rest().map_or(timeout, round_up)))
}

/// `timeout` is null, or valid and relative.
unsafe fn retry_with_timeout<R: Copy>(
    timeout: *const timespec,
    call: impl Fn(*const timespec) -> R,
    is_interrupted: impl Fn(R) -> bool,
) -> R {
    // SAFETY: the caller vouches for the pointer.
    let get_rest = start_countdown(unsafe { timeout.as_ref() }.map_or(0, |&t| convert_timespec(t)));
    let call_with_rest = || match get_rest() {
        Some(rest) => call(&create_timespec(rest)),
        None => call(timeout),
    };
    retry_call(call_with_rest, is_interrupted)
}

unsafe fn retry_plain_with_timeout<R: Copy + Into<i64>>(
    timeout: *const timespec,
    call: impl Fn(*const timespec) -> R,
) -> R {
    // SAFETY: the caller's obligation is the same.
    unsafe { retry_with_timeout(timeout, call, has_failed_with(libc::EINTR)) }
}

unsafe fn retry_plain_until<R: Copy + Into<i64>>(
    clock: clockid_t,
    deadline: *const timespec,
    call: impl Fn(*const timespec) -> R,
) -> R {
    // SAFETY: the caller provides null or a valid pointer.
    retry_plain(|| unsafe { wait_until(clock, deadline, &call, has_failed_with(libc::ETIMEDOUT)) })
}

/// The futex calls of the C++ and Rust libraries and of OpenMP runtimes use `syscall`.
unsafe fn call_futex(arguments: [usize; 6], call: impl Fn([usize; 6]) -> c_long) -> c_long {
    let [address, operation, value, timeout, fifth, sixth] = arguments;
    let wait =
        |timeout: *const timespec| call([address, operation, value, timeout as _, fifth, sixth]);
    // SAFETY: these operations take null or a timeout.
    unsafe {
        match operation as c_int & !libc::FUTEX_PRIVATE_FLAG {
            libc::FUTEX_WAIT => retry_plain_with_timeout(timeout as _, wait),
            libc::FUTEX_WAIT_BITSET => retry_plain_until(CLOCK_MONOTONIC, timeout as _, wait),
            _ => call(arguments),
        }
    }
}

/// Returns `result`. `information` is null, or valid and filled if that is a signal.
unsafe fn finish_signal_wait(result: c_int, information: Information) -> c_int {
    // SAFETY: the caller vouches for the pointer.
    if let Some(information) = unsafe { information.as_mut() }.filter(|_| result > 0) {
        *information = identity::translate_sender(*information);
    }
    result
}

interpose! {
    fn nanosleep(duration: *const timespec, rest: *mut timespec) -> c_int
        = |next| retry_plain_with_timeout(duration, |duration| next(duration, rest));

    fn thrd_sleep(duration: *const timespec, rest: *mut timespec) -> c_int
        = |next| retry_with_timeout(duration, |duration| next(duration, rest), |result| result == -1);

    fn usleep(microseconds: c_uint) -> c_int
        = |_next| nanosleep(&create_timespec(i64::from(microseconds) * 1000), null::<timespec>() as _);

    fn sleep(seconds: c_uint) -> c_uint = |_next| {
        let (duration, mut rest) = (timespec { tv_sec: seconds.into(), tv_nsec: 0 }, create_timespec(0));
        if nanosleep(&duration, &mut rest) == 0 { 0 } else { rest.tv_sec as c_uint }
    };

    fn clock_nanosleep(clock: clockid_t, flags: c_int, time: *const timespec, rest: *mut timespec)
        -> c_int = |next| {
        let sleep = |time| next(clock, flags, time, rest);
        let is_interrupted = |error| error == libc::EINTR;
        match flags & libc::TIMER_ABSTIME {
            0 => retry_with_timeout(time, sleep, is_interrupted),
            _ => retry_call(|| wait_until(clock, time, sleep, |error| error == 0), is_interrupted),
        }
    };

    fn pause() -> c_int = |next| retry_plain(|| next());

    fn sigsuspend(mask: Pointer) -> c_int = |next| retry_plain(|| next(mask));

    fn sigwaitinfo(set: Pointer, information: Information) -> c_int
        = |next| finish_signal_wait(retry_plain(|| next(set, information)), information);

    fn sigtimedwait(set: Pointer, information: Information, timeout: *const timespec) -> c_int = |next| {
        let result = retry_plain_with_timeout(timeout, |timeout| next(set, information, timeout));
        finish_signal_wait(result, information)
    };

    fn poll(requests: Pointer, count: usize, timeout: c_int) -> c_int
        = |next| retry_with_milliseconds(timeout, |timeout| next(requests, count, timeout));

    fn __poll_chk(requests: Pointer, count: usize, timeout: c_int, size: usize) -> c_int
        = |next| retry_with_milliseconds(timeout, |timeout| next(requests, count, timeout, size));

    fn ppoll(requests: Pointer, count: usize, timeout: *const timespec, mask: Pointer) -> c_int
        = |next| retry_plain_with_timeout(timeout, |timeout| next(requests, count, timeout, mask));

    fn __ppoll_chk(
        requests: Pointer, count: usize, timeout: *const timespec, mask: Pointer, size: usize,
    ) -> c_int = |next| {
        retry_plain_with_timeout(timeout, |timeout| next(requests, count, timeout, mask, size))
    };

    fn select(count: c_int, readers: Pointer, writers: Pointer, others: Pointer, timeout: Pointer)
        -> c_int = |next| retry_plain(|| next(count, readers, writers, others, timeout));

    fn pselect(
        count: c_int, readers: Pointer, writers: Pointer, others: Pointer,
        timeout: *const timespec, mask: Pointer,
    ) -> c_int = |next| {
        retry_plain_with_timeout(timeout, |rest| next(count, readers, writers, others, rest, mask))
    };

    fn epoll_wait(set: c_int, events: Pointer, count: c_int, timeout: c_int) -> c_int
        = |next| retry_with_milliseconds(timeout, |timeout| next(set, events, count, timeout));

    fn epoll_pwait(set: c_int, events: Pointer, count: c_int, timeout: c_int, mask: Pointer) -> c_int
        = |next| retry_with_milliseconds(timeout, |timeout| next(set, events, count, timeout, mask));

    fn epoll_pwait2(set: c_int, events: Pointer, count: c_int, timeout: *const timespec, mask: Pointer)
        -> c_int
        = |next| retry_plain_with_timeout(timeout, |timeout| next(set, events, count, timeout, mask));

    fn sem_timedwait(semaphore: Pointer, deadline: *const timespec) -> c_int
        = |next| retry_plain(|| next(semaphore, deadline));

    fn sem_clockwait(semaphore: Pointer, clock: clockid_t, deadline: *const timespec) -> c_int
        = |next| retry_plain_until(clock, deadline, |deadline| next(semaphore, clock, deadline));

    fn aio_suspend(requests: Pointer, count: c_int, timeout: *const timespec) -> c_int
        = |next| retry_plain_with_timeout(timeout, |timeout| next(requests, count, timeout));

    fn aio_suspend64(requests: Pointer, count: c_int, timeout: *const timespec) -> c_int
        = |next| retry_plain_with_timeout(timeout, |timeout| next(requests, count, timeout));

    fn syscall(number: c_long, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> c_long
        = |next| {
        let call = |[a, b, c, d, e, f]: [usize; 6]| next(number, a, b, c, d, e, f);
        let arguments = [a, b, c, d, e, f];
        match number {
            libc::SYS_futex => call_futex(arguments, call),
            libc::SYS_clock_gettime => {
                read_application_time(a as _, b as _, || call(arguments) as c_int).into()
            }
            libc::SYS_prctl => super::dumpable_flag::call_prctl(a as _, b, || call(arguments)),
            libc::SYS_timer_create => {
                identity::create_timer_with_kernel_id(b as _, |event| call([a, event as _, c, d, e, f]))
            }
            libc::SYS_mlockall => super::memory_advice::change_all_locks(a as _, || call(arguments)),
            libc::SYS_munlockall => super::memory_advice::change_all_locks(0, || call(arguments)),
            _ => {
                super::unsupported::record_system_call(number);
                super::memory_advice::record_system_call(number, arguments);
                crate::unmapping::record_system_call(number, arguments);
                identity::call_with_kernel_ids(number, arguments, call)
            }
        }
    };
}
