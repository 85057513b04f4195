//! C++'s `condition_variable` ignores the result of its wait, and compares `steady_clock::now()` with the
//! deadline instead. That one reading must omit the recovery time by which the deadline was postponed.

use std::cell::Cell;

use super::clocks::{
    convert_timespec, create_timespec, get_recovery_nanoseconds, read_timeout_clock,
};
use super::get_record;

/// The readings of one thread.
pub struct SteadyClock {
    follows_wait: Cell<bool>,
    /// The recovery time that the latest reading includes.
    recovery_nanoseconds: Cell<i64>,
}

/// Follows a wait on a condition variable until a time of `CLOCK_MONOTONIC`.
pub fn record_wait() {
    get_record().steady_clock.follows_wait.set(true);
}

fn read_steady_clock() -> i64 {
    let record = get_record();
    let SteadyClock { follows_wait, recovery_nanoseconds } = &record.steady_clock;
    let initial_nanoseconds = record.deadline.get_initial_recovery_nanoseconds();
    // The clock must not go back for a thread that has already seen the recovery.
    if follows_wait.take()
        && (recovery_nanoseconds.get()..get_recovery_nanoseconds()).contains(&initial_nanoseconds)
    {
        recovery_nanoseconds.set(initial_nanoseconds);
        return read_timeout_clock() + initial_nanoseconds;
    }
    let mut time = create_timespec(0);
    // SAFETY: the call writes only to `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    recovery_nanoseconds.set(get_recovery_nanoseconds());
    convert_timespec(time)
}

/// `std::chrono::steady_clock::now` of libstdc++, which returns nanoseconds.
#[unsafe(export_name = "_ZNSt6chrono3_V212steady_clock3nowEv")]
extern "C" fn read_gnu_steady_clock() -> i64 {
    read_steady_clock()
}

/// The same of libc++.
#[unsafe(export_name = "_ZNSt3__16chrono12steady_clock3nowEv")]
extern "C" fn read_llvm_steady_clock() -> i64 {
    read_steady_clock()
}
