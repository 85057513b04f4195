//! Calls that create kernel state which no listing shows. The first one refuses all later cuts.

use std::ffi::{c_int, c_long, c_void};
use std::sync::OnceLock;

use libc::clockid_t;

use crate::CriticalSection;

const SYSTEM_V: &str = "uses System V IPC (semget, msgget or shmget)";

static OBSTACLE: OnceLock<&'static str> = OnceLock::new();

/// `obstacle` completes "rank N ...".
fn record_obstacle(obstacle: &'static str) {
    let _section = CriticalSection::enter();
    OBSTACLE.get_or_init(|| obstacle);
}

pub fn find_obstacle() -> Option<&'static str> {
    OBSTACLE.get().copied()
}

pub fn record_system_call(number: c_long) {
    if matches!(number, libc::SYS_semget | libc::SYS_msgget | libc::SYS_shmget) {
        record_obstacle(SYSTEM_V);
    }
}

/// Records `obstacle` if `create` succeeds.
fn create_object<R: Copy + Into<i64>>(obstacle: &'static str, create: impl FnOnce() -> R) -> R {
    let _section = CriticalSection::enter();
    let result = create();
    if result.into() >= 0 {
        record_obstacle(obstacle);
    }
    result
}

interpose! {
    fn semget(key: c_int, count: c_int, flags: c_int) -> c_int
        = |next| create_object(SYSTEM_V, || next(key, count, flags));
    fn msgget(key: c_int, flags: c_int) -> c_int = |next| create_object(SYSTEM_V, || next(key, flags));
    fn shmget(key: c_int, size: usize, flags: c_int) -> c_int
        = |next| create_object(SYSTEM_V, || next(key, size, flags));

    fn telldir(directory: *mut c_void) -> c_long = |next| {
        create_object("has called telldir, whose result a restore invalidates", || next(directory))
    };

    fn pthread_getcpuclockid(thread: usize, clock: *mut clockid_t) -> c_int = |next| {
        record_obstacle("has called pthread_getcpuclockid, whose result a restore invalidates");
        next(thread, clock)
    };

    // glibc keeps the id of its notification thread after the timer is deleted.
    fn timer_create(clock: clockid_t, event: *const libc::sigevent, timer: *mut c_void) -> c_int,
        version "GLIBC_2.3.3" = |next| {
        let create = || next(clock, event, timer);
        if event.as_ref().is_some_and(|event| event.sigev_notify == libc::SIGEV_THREAD) {
            create_object("has called timer_create with SIGEV_THREAD", create)
        } else if !matches!(clock, libc::CLOCK_REALTIME | libc::CLOCK_MONOTONIC | libc::CLOCK_BOOTTIME) {
            create_object("has called timer_create for a CPU-time clock", create)
        } else {
            create()
        }
    };
}
