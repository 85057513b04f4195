//! Calls that create kernel state which no listing shows. The first one refuses all later cuts.

use std::ffi::{c_int, c_long, c_void};
use std::sync::{Mutex, OnceLock, PoisonError};

use libc::clockid_t;
use respare_image_abi::placeholders::RESERVED_NUMBERS;

use super::identity::create_timer_with_kernel_id;
use crate::CriticalSection;

const SYSTEM_V: &str = "uses System V IPC (semget, msgget or shmget)";
const PROTECTION_KEY: &str = "has allocated a memory protection key (pkey_alloc)";
const NAMESPACE: &str = "has changed a namespace or its root directory (unshare, setns or chroot)";

static OBSTACLE: OnceLock<&'static str> = OnceLock::new();
/// The ids from `shmget`. UCX creates and removes a segment when it is loaded, to test its hooks.
static SEGMENTS: Mutex<Vec<c_int>> = Mutex::new(Vec::new());

/// `obstacle` completes "rank N ...".
pub fn record_obstacle(obstacle: &'static str) {
    let _section = CriticalSection::enter();
    OBSTACLE.get_or_init(|| obstacle);
}

pub fn find_obstacle() -> Option<&'static str> {
    let mut segments = SEGMENTS.lock().unwrap_or_else(PoisonError::into_inner);
    segments.retain(|&id| does_segment_exist(id));
    OBSTACLE.get().copied().or((!segments.is_empty()).then_some(SYSTEM_V))
}

fn does_segment_exist(id: c_int) -> bool {
    let mut status = std::mem::MaybeUninit::<libc::shmid_ds>::uninit();
    // SAFETY: `IPC_STAT` only writes to `status`.
    let result = unsafe { libc::shmctl(id, libc::IPC_STAT, status.as_mut_ptr()) };
    result == 0
        || !matches!(
            std::io::Error::last_os_error().raw_os_error(),
            Some(libc::EINVAL | libc::EIDRM)
        )
}

fn record_segment(create: impl FnOnce() -> c_int) -> c_int {
    let _section = CriticalSection::enter();
    let id = create();
    if id >= 0 {
        SEGMENTS.lock().unwrap_or_else(PoisonError::into_inner).push(id);
    }
    id
}

pub fn record_system_call(number: c_long) {
    match number {
        libc::SYS_semget | libc::SYS_msgget | libc::SYS_shmget => record_obstacle(SYSTEM_V),
        libc::SYS_pkey_alloc => record_obstacle(PROTECTION_KEY),
        libc::SYS_unshare | libc::SYS_setns | libc::SYS_chroot => record_obstacle(NAMESPACE),
        _ => {}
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

/// A member's image has these namespaces, and so has the launch record of a process that is no rank yet.
fn is_restored_namespace(flags: c_int) -> bool {
    let kinds = libc::CLONE_NEWNS | libc::CLONE_NEWUTS | libc::CLONE_NEWIPC | libc::CLONE_NEWCGROUP;
    flags & !kinds == 0 && crate::lower::find_lower_half().is_none()
}

/// The audit cannot tell such a descriptor from the placeholder that it replaces.
fn check_duplicate(number: c_int) -> c_int {
    // SAFETY: the call accesses no memory.
    let has_path_flag = || unsafe { libc::fcntl(number, libc::F_GETFL) } & libc::O_PATH != 0;
    if RESERVED_NUMBERS.contains(&number) && has_path_flag() {
        record_obstacle("has given a descriptor with O_PATH a number from 896 to 1023");
    }
    number
}

interpose! {
    fn dup2(old: c_int, new: c_int) -> c_int = |next| check_duplicate(next(old, new));
    fn dup3(old: c_int, new: c_int, flags: c_int) -> c_int = |next| check_duplicate(next(old, new, flags));

    fn semget(key: c_int, count: c_int, flags: c_int) -> c_int
        = |next| create_object(SYSTEM_V, || next(key, count, flags));
    fn msgget(key: c_int, flags: c_int) -> c_int = |next| create_object(SYSTEM_V, || next(key, flags));
    fn shmget(key: c_int, size: usize, flags: c_int) -> c_int
        = |next| record_segment(|| next(key, size, flags));

    fn pkey_alloc(flags: c_int, rights: c_int) -> c_int
        = |next| create_object(PROTECTION_KEY, || next(flags, rights));
    fn unshare(flags: c_int) -> c_int = |next| match is_restored_namespace(flags) {
        true => next(flags),
        false => create_object(NAMESPACE, || next(flags)),
    };
    fn setns(file: c_int, kind: c_int) -> c_int = |next| create_object(NAMESPACE, || next(file, kind));
    fn chroot(path: *const c_void) -> c_int = |next| create_object(NAMESPACE, || next(path));

    fn pthread_getcpuclockid(thread: usize, clock: *mut clockid_t) -> c_int = |next| {
        record_obstacle("has called pthread_getcpuclockid, whose result a restore invalidates");
        next(thread, clock)
    };

    // glibc keeps the id of its notification thread after the timer is deleted.
    fn timer_create(clock: clockid_t, event: *const libc::sigevent, timer: *mut c_void) -> c_int = |next| {
        let create = || create_timer_with_kernel_id(event, |event| next(clock, event, timer));
        if event.as_ref().is_some_and(|event| event.sigev_notify == libc::SIGEV_THREAD) {
            create_object("has called timer_create with SIGEV_THREAD", create)
        } else if !matches!(clock, libc::CLOCK_REALTIME | libc::CLOCK_MONOTONIC | libc::CLOCK_BOOTTIME) {
            create_object("has called timer_create for a CPU-time clock", create)
        } else {
            create()
        }
    };
}
