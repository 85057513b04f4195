//! The clock of the wrappers' timeouts, which continues after a restore from where it was saved, and
//! `MPI_Wtime`, which adds the time that rollbacks have cost.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use respare_image::{CriticalSection, call_lower, get_recovery_nanoseconds};

use crate::call::Call;
use crate::function::Function;

/// In nanoseconds. The sum of the offset and the host's clock wraps around.
static OFFSET: AtomicU64 = AtomicU64::new(0);
static SAVED_TIME: AtomicU64 = AtomicU64::new(0);

fn call_real_clock(function: Function) -> f64 {
    type Clock = extern "C" fn() -> f64;
    // SAFETY: `MPI_Wtime` and `MPI_Wtick` have this type.
    unsafe { call_lower(|| std::mem::transmute::<usize, Clock>(function.get_lower_address())()) }
}

#[inline(always)]
fn read_host_clock() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

#[inline(always)]
fn read_nanoseconds() -> u64 {
    let _section = CriticalSection::enter();
    read_host_clock().wrapping_add(OFFSET.load(Relaxed))
}

pub fn read_clock() -> Duration {
    Duration::from_nanos(read_nanoseconds())
}

pub fn get_time(_: Call) -> f64 {
    let _section = CriticalSection::enter();
    (read_nanoseconds() + get_recovery_nanoseconds() as u64) as f64 / 1e9
}

pub fn get_resolution(_: Call) -> f64 {
    call_real_clock(Function::Wtick)
}

/// Adopts the origin of the library's own clock.
pub fn start_clock() {
    SAVED_TIME.store((call_real_clock(Function::Wtime) * 1e9) as u64, Relaxed);
    restore_clock();
}

pub fn save_clock() {
    SAVED_TIME.store(read_nanoseconds(), Relaxed);
}

pub fn restore_clock() {
    OFFSET.store(SAVED_TIME.load(Relaxed).wrapping_sub(read_host_clock()), Relaxed);
}
