//! Clocks that count from the start of a host or a process. After a restore each continues from its
//! value at the cut, to which those of elapsed time add the [`recovery_time`].

mod child_usage;
mod recovery_time;

use std::ffi::c_int;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use libc::{clock_t, clockid_t, rusage, timespec, timeval};
use respare_image_abi::system_call::invoke;
use respare_interpose::NextFunction;
use respare_rank_ipc::MonotonicTime;

pub use self::child_usage::add_child_usage;
pub use self::recovery_time::{get_recovery_nanoseconds, read_pause_switch};
use super::{get_record, read_adjusted};

pub const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;
/// glibc's `clock_t` of `times` counts hundredths of a second.
const TICK_NANOSECONDS: i64 = 10_000_000;

/// The difference between the application's value of a clock and the kernel's, in nanoseconds.
struct Offset {
    current: AtomicI64,
    /// The application's value at the last cut.
    saved_value: AtomicI64,
}

impl Offset {
    const fn new() -> Self {
        Self { current: AtomicI64::new(0), saved_value: AtomicI64::new(0) }
    }

    fn get(&self) -> i64 {
        self.current.load(Relaxed)
    }

    fn save(&self, kernel_value: i64) {
        self.saved_value.store(kernel_value + self.get(), Relaxed);
    }

    fn restore(&self, kernel_value: i64) {
        self.current.store(self.saved_value.load(Relaxed) - kernel_value, Relaxed);
    }

    fn advance(&self, amount: i64) {
        self.current.fetch_add(amount, Relaxed);
    }
}

/// What one target of `getrusage` has used.
struct UsageOffsets {
    /// The user and the system time, then the counters of [`list_counters`].
    offsets: [Offset; 8],
    /// The largest `ru_maxrss` at any cut.
    max_resident_kibibytes: AtomicI64,
}

/// Linux leaves the other fields zero.
fn list_counters(usage: &mut rusage) -> [&mut i64; 6] {
    let rusage { ru_minflt, ru_majflt, ru_inblock, ru_oublock, ru_nvcsw, ru_nivcsw, .. } = usage;
    [ru_minflt, ru_majflt, ru_inblock, ru_oublock, ru_nvcsw, ru_nivcsw]
}

impl UsageOffsets {
    const fn new() -> Self {
        Self { offsets: [const { Offset::new() }; _], max_resident_kibibytes: AtomicI64::new(0) }
    }

    fn add_to_usage(&self, usage: &mut rusage) {
        usage.ru_maxrss = usage.ru_maxrss.max(self.max_resident_kibibytes.load(Relaxed));
        let (time_offsets, counter_offsets) = self.offsets.split_at(2);
        for (counter, offset) in list_counters(usage).into_iter().zip(counter_offsets) {
            *counter += offset.get();
        }
        for (time, offset) in
            [&mut usage.ru_utime, &mut usage.ru_stime].into_iter().zip(time_offsets)
        {
            let adjusted = create_timespec(convert_timeval(*time) + offset.get());
            *time = timeval { tv_sec: adjusted.tv_sec, tv_usec: adjusted.tv_nsec / 1000 };
        }
    }

    fn visit(&self, target: c_int, action: fn(&Offset, i64)) {
        // SAFETY: zeros are a valid value, and the kernel writes only to it.
        let mut usage = unsafe {
            let mut usage: rusage = std::mem::zeroed();
            invoke(libc::SYS_getrusage, [target as usize, &raw mut usage as usize]);
            usage
        };
        self.max_resident_kibibytes.fetch_max(usage.ru_maxrss, Relaxed);
        let times = [usage.ru_utime, usage.ru_stime].map(convert_timeval);
        let values = times.into_iter().chain(list_counters(&mut usage).map(|counter| *counter));
        self.offsets.iter().zip(values).for_each(|(offset, value)| action(offset, value));
    }
}

pub struct ThreadClock {
    total: Offset,
    usage: UsageOffsets,
}

impl ThreadClock {
    fn visit(&self, action: fn(&Offset, i64)) {
        action(&self.total, read_kernel_clock(libc::CLOCK_THREAD_CPUTIME_ID));
        self.usage.visit(libc::RUSAGE_THREAD, action);
    }

    pub fn save(&self) {
        self.visit(Offset::save);
    }

    pub fn restore(&self) {
        self.visit(Offset::restore);
    }
}

/// The offsets of `PROCESS_CLOCKS`.
static CLOCK_OFFSETS: [Offset; PROCESS_CLOCKS.len()] = [const { Offset::new() }; _];
static OWN_USAGE: UsageOffsets = UsageOffsets::new();
static CHILDREN_USAGE: UsageOffsets = UsageOffsets::new();
/// The result of `times` counts from an arbitrary point.
static TICKS_OFFSET: Offset = Offset::new();
const PROCESS_CLOCKS: [clockid_t; 5] = [
    libc::CLOCK_MONOTONIC,
    libc::CLOCK_MONOTONIC_RAW,
    libc::CLOCK_MONOTONIC_COARSE,
    libc::CLOCK_BOOTTIME,
    libc::CLOCK_PROCESS_CPUTIME_ID,
];
/// This many of `PROCESS_CLOCKS` measure elapsed time.
const ELAPSED_CLOCK_COUNT: usize = PROCESS_CLOCKS.len() - 1;

pub fn convert_timespec(time: timespec) -> i64 {
    time.tv_sec.saturating_mul(NANOSECONDS_PER_SECOND).saturating_add(time.tv_nsec)
}

fn convert_timeval(time: timeval) -> i64 {
    time.tv_sec * NANOSECONDS_PER_SECOND + time.tv_usec * 1000
}

/// A negative value becomes 0.
pub fn create_timespec(nanoseconds: i64) -> timespec {
    let nanoseconds = nanoseconds.max(0);
    let (tv_sec, tv_nsec) =
        (nanoseconds / NANOSECONDS_PER_SECOND, nanoseconds % NANOSECONDS_PER_SECOND);
    timespec { tv_sec, tv_nsec }
}

pub fn read_kernel_clock(clock: clockid_t) -> i64 {
    let mut time = create_timespec(0);
    // SAFETY: the kernel writes only to `time`.
    unsafe { invoke(libc::SYS_clock_gettime, [clock as usize, &raw mut time as usize]) };
    convert_timespec(time)
}

type ClockFunction = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;
// SAFETY: the function has this signature.
static NEXT_CLOCK_GETTIME: NextFunction<ClockFunction> =
    unsafe { NextFunction::new("clock_gettime\0") };

/// Runs before `main`, since the loader cannot be called in a signal handler.
pub(super) fn resolve_next_clock() {
    NEXT_CLOCK_GETTIME.get_function();
}

/// Returns the application's value of `clock`. It bypasses a preloaded `clock_gettime`, which may
/// make file calls, and so call this function again.
pub fn read_clock(clock: clockid_t) -> i64 {
    let (mut time, next) = (create_timespec(0), NEXT_CLOCK_GETTIME.get_function());
    let pointer = &raw mut time;
    // SAFETY: the call writes only to `time`.
    unsafe { read_application_time(clock, pointer, || next(clock, pointer)) };
    convert_timespec(time)
}

/// Returns the monotonic time without the [`recovery_time`].
pub fn read_timeout_clock() -> i64 {
    // A cut can come between the two reads.
    loop {
        let recovery_nanoseconds = get_recovery_nanoseconds();
        let nanoseconds = read_clock(libc::CLOCK_MONOTONIC);
        if recovery_nanoseconds == get_recovery_nanoseconds() {
            return nanoseconds - recovery_nanoseconds;
        }
    }
}

pub fn is_elapsed_time_clock(clock: clockid_t) -> bool {
    PROCESS_CLOCKS[..ELAPSED_CLOCK_COUNT].contains(&clock)
}

/// Returns the time that the agent can compare with its own.
pub fn read_host_time() -> MonotonicTime {
    let clock = libc::CLOCK_MONOTONIC;
    Duration::from_nanos((read_clock(clock) - get_offset(clock)) as u64).into()
}

pub fn get_offset(clock: clockid_t) -> i64 {
    match PROCESS_CLOCKS.iter().position(|&other| other == clock) {
        Some(index) => CLOCK_OFFSETS[index].get(),
        None if clock == libc::CLOCK_THREAD_CPUTIME_ID => get_record().cpu_clock.total.get(),
        None => 0,
    }
}

fn visit_process_clocks(action: fn(&Offset, i64)) {
    for (offset, clock) in CLOCK_OFFSETS.iter().zip(PROCESS_CLOCKS) {
        action(offset, read_kernel_clock(clock));
    }
    OWN_USAGE.visit(libc::RUSAGE_SELF, action);
    CHILDREN_USAGE.visit(libc::RUSAGE_CHILDREN, action);
    // SAFETY: the call accesses no memory.
    action(&TICKS_OFFSET, unsafe { invoke(libc::SYS_times, [0]) } as i64);
}

pub fn save_process_clocks() {
    visit_process_clocks(Offset::save);
    recovery_time::record_cut();
    child_usage::save_usages();
}

pub fn restore_process_clocks() {
    visit_process_clocks(Offset::restore);
    let nanoseconds = recovery_time::record_restore();
    CLOCK_OFFSETS[..ELAPSED_CLOCK_COUNT].iter().for_each(|offset| offset.advance(nanoseconds));
    TICKS_OFFSET.advance(nanoseconds / TICK_NANOSECONDS);
    child_usage::restore_usages();
}

/// A forked child starts with no CPU time.
pub extern "C" fn reset_cpu_clocks() {
    child_usage::forget_usages();
    let thread = &get_record().cpu_clock;
    let usages = [&OWN_USAGE, &CHILDREN_USAGE, &thread.usage].into_iter();
    let totals = [&CLOCK_OFFSETS[ELAPSED_CLOCK_COUNT], &thread.total];
    usages.clone().for_each(|usage| usage.max_resident_kibibytes.store(0, Relaxed));
    for offset in usages.flat_map(|usage| &usage.offsets).chain(totals) {
        offset.current.store(0, Relaxed);
    }
}

/// Applies the offset to the `result` of reading `clock` into `time`.
pub unsafe fn read_application_time(
    clock: clockid_t,
    time: *mut timespec,
    read: impl Fn() -> c_int,
) -> c_int {
    read_adjusted(read, |result| {
        if result == 0 {
            // SAFETY: the call has filled `time`.
            unsafe { *time = create_timespec(convert_timespec(*time) + get_offset(clock)) };
        }
        result
    })
}

fn adjust_usage(target: c_int, usage: &mut rusage) {
    let offsets = match target {
        libc::RUSAGE_SELF => &OWN_USAGE,
        libc::RUSAGE_CHILDREN => &CHILDREN_USAGE,
        _ => &get_record().cpu_clock.usage,
    };
    offsets.add_to_usage(usage);
}

fn read_usage_ticks(target: c_int) -> [clock_t; 2] {
    // SAFETY: zeros are a valid value, and the call writes only to it.
    let usage = unsafe {
        let mut usage = std::mem::zeroed();
        getrusage(target, &mut usage);
        usage
    };
    [usage.ru_utime, usage.ru_stime].map(|time| convert_timeval(time) / TICK_NANOSECONDS)
}

interpose! {
    fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int = |next| {
        read_application_time(clock, time, || next(clock, time))
    };

    // A call that a restore under another kernel has interrupted can read a zero.
    fn time(result: *mut libc::time_t) -> libc::time_t = |next| read_adjusted(|| next(result), |seconds| seconds);

    // The kernel's id for that clock holds a process id, which a restore would outdate.
    fn clock_getcpuclockid(id: libc::pid_t, clock: *mut clockid_t) -> c_int = |next| {
        if id != 0 && id != libc::getpid() {
            return next(super::identity::convert_signed_id(id), clock);
        }
        clock.write(libc::CLOCK_PROCESS_CPUTIME_ID);
        0
    };

    fn clock() -> clock_t = |_next| read_clock(libc::CLOCK_PROCESS_CPUTIME_ID) / 1000;

    fn getrusage(target: c_int, usage: *mut rusage) -> c_int = |next| {
        read_adjusted(|| next(target, usage), |result| {
            if result == 0 {
                adjust_usage(target, &mut *usage);
            }
            result
        })
    };

    fn times(usage: *mut libc::tms) -> clock_t = |next| {
        read_adjusted(|| next(usage), |ticks| {
            if let Some(usage) = usage.as_mut() {
                [usage.tms_utime, usage.tms_stime] = read_usage_ticks(libc::RUSAGE_SELF);
                [usage.tms_cutime, usage.tms_cstime] = read_usage_ticks(libc::RUSAGE_CHILDREN);
            }
            ticks + TICKS_OFFSET.get()
        })
    };
}
