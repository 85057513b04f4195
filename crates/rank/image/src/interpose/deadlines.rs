//! Absolute timeouts on the monotonic clocks, whose values differ between the application and the
//! kernel after a restore. A deadline that a thread has waited for at the cut is postponed by the
//! time that the rollback has cost.

use std::cell::Cell;
use std::ffi::{c_int, c_void};

use libc::{clockid_t, itimerspec, timespec};

use super::clocks::{
    NANOSECONDS_PER_SECOND, convert_timespec, create_timespec, get_offset,
    get_recovery_nanoseconds, is_elapsed_time_clock, read_kernel_clock,
};
use super::{get_record, get_restore_count};
use crate::CriticalSection;

/// No host is up for 31 years, and `CLOCK_REALTIME` passed this value in 2001.
const MAX_UPTIME_SECONDS: i64 = 1_000_000_000;

/// The deadline of the thread's latest wait.
pub struct Deadline {
    /// On the kernel's clock. The kernel reads it again when the wait continues.
    host_time: Cell<timespec>,
    clock: Cell<clockid_t>,
    remaining_nanoseconds_at_cut: Cell<i64>,
    application_nanoseconds: Cell<i64>,
    /// [`get_recovery_nanoseconds`] when the thread first waited for `application_nanoseconds`.
    initial_recovery_nanoseconds: Cell<i64>,
}

impl Deadline {
    pub fn save(&self) {
        let now = read_kernel_clock(self.clock.get());
        self.remaining_nanoseconds_at_cut.set(convert_timespec(self.host_time.get()) - now);
    }

    /// Moves the deadline to the clock of the new host.
    pub fn restore(&self) {
        let now = read_kernel_clock(self.clock.get());
        self.host_time.set(create_timespec(now + self.remaining_nanoseconds_at_cut.get()));
    }

    pub fn get_initial_recovery_nanoseconds(&self) -> i64 {
        self.initial_recovery_nanoseconds.get()
    }

    /// Returns the clock and the host time that it replaces. A wait that is repeated after an
    /// interruption or a spurious wakeup has the same `value`, and keeps its postponement.
    fn replace(&self, clock: clockid_t, value: timespec) -> (clockid_t, timespec) {
        let nanoseconds = convert_timespec(value);
        if self.application_nanoseconds.replace(nanoseconds) != nanoseconds
            || !is_elapsed_time_clock(clock)
        {
            self.initial_recovery_nanoseconds.set(get_recovery_nanoseconds());
        }
        let postponement = get_recovery_nanoseconds() - self.initial_recovery_nanoseconds.get();
        let host_time = convert_to_host(clock, create_timespec(nanoseconds + postponement));
        (self.clock.replace(clock), self.host_time.replace(host_time))
    }
}

fn is_monotonic(deadline: &timespec) -> bool {
    (0..MAX_UPTIME_SECONDS).contains(&deadline.tv_sec)
        && (0..NANOSECONDS_PER_SECOND).contains(&deadline.tv_nsec)
}

fn convert_to_host(clock: clockid_t, deadline: timespec) -> timespec {
    // 0 would disarm a timer.
    create_timespec((convert_timespec(deadline) - get_offset(clock)).max(1))
}

/// Calls `wait` with the kernel's equivalent of `deadline`. Returns its result, and whether a
/// restore can have ended it early. A deadline of `CLOCK_REALTIME` is recognized by its value.
pub unsafe fn wait_once<R>(
    clock: clockid_t,
    deadline: *const timespec,
    wait: impl FnOnce(*const timespec) -> R,
) -> (R, bool) {
    // SAFETY: the caller provides null or a valid pointer.
    let Some(&value) = unsafe { deadline.as_ref() }.filter(|value| is_monotonic(value)) else {
        return (wait(deadline), false);
    };
    let slot = &get_record().deadline;
    let section = CriticalSection::enter();
    // A signal handler can wait while the thread that it has interrupted does.
    let (outer_clock, outer_time) = slot.replace(clock, value);
    let restore_count = get_restore_count();
    drop(section);
    let result = wait(slot.host_time.as_ptr());
    let _section = CriticalSection::enter();
    let is_restored = get_restore_count() != restore_count;
    slot.clock.set(outer_clock);
    // An outer wait whose deadline belongs to the previous host ends, and is repeated.
    slot.host_time.set(if is_restored { create_timespec(0) } else { outer_time });
    (result, is_restored)
}

/// Repeats [`wait_once`] while a restore has made it time out.
pub unsafe fn wait_until<R: Copy>(
    clock: clockid_t,
    deadline: *const timespec,
    wait: impl Fn(*const timespec) -> R,
    is_timeout: impl Fn(R) -> bool,
) -> R {
    loop {
        // SAFETY: the caller's obligation is the same.
        let (result, is_restored) = unsafe { wait_once(clock, deadline, &wait) };
        if !(is_restored && is_timeout(result)) {
            return result;
        }
    }
}

/// Calls `set` with the kernel's equivalent of a timer's `setting`.
unsafe fn set_timer(
    flags: c_int,
    setting: *const itimerspec,
    set: impl FnOnce(*const itimerspec) -> c_int,
) -> c_int {
    let _section = CriticalSection::enter();
    // SAFETY: the caller provides null or a valid pointer.
    match unsafe { setting.as_ref() } {
        Some(&itimerspec { it_value, it_interval })
            if flags & libc::TIMER_ABSTIME != 0
                && is_monotonic(&it_value)
                && convert_timespec(it_value) != 0 =>
        {
            let it_value = convert_to_host(libc::CLOCK_MONOTONIC, it_value);
            set(&itimerspec { it_value, it_interval })
        }
        _ => set(setting),
    }
}

interpose! {
    fn timerfd_settime(timer: c_int, flags: c_int, new: *const itimerspec, old: *mut c_void) -> c_int
        = |next| set_timer(flags, new, |new| next(timer, flags, new, old));

    fn timer_settime(timer: usize, flags: c_int, new: *const itimerspec, old: *mut c_void) -> c_int = |next| set_timer(flags, new, |new| next(timer, flags, new, old));

    fn pthread_clockjoin_np(
        thread: usize, result: *mut usize, clock: clockid_t, deadline: *const timespec,
    ) -> c_int = |next| {
        let wait = |deadline| next(thread, result, clock, deadline);
        let join = || wait_until(clock, deadline, wait, |error| error == libc::ETIMEDOUT);
        super::main_thread::join_until(thread, result, clock, deadline, join)
    };

    fn pthread_rwlock_clockrdlock(lock: usize, clock: clockid_t, deadline: *const timespec) -> c_int
        = |next| {
        let wait = |deadline| next(lock, clock, deadline);
        wait_until(clock, deadline, wait, |error| error == libc::ETIMEDOUT)
    };
}
