//! The real time that rollbacks have cost: from each resumed cut to its restore. The elapsed-time
//! clocks include it, so that a program's wall-clock budget holds. Timeouts exclude it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};

use super::read_kernel_clock;

/// With the value `on`, the elapsed-time clocks continue from the cut. It is off by default, because
/// a program that compares them with its time limit then writes its restart too late. Turn it on for
/// a watchdog that polls such a clock (journal/bugs/wall-clock-budget-overruns-time-limit.md).
const PAUSE_SWITCH: &str = "RESPARE_PAUSE_CLOCKS";

static ARE_CLOCKS_PAUSED: AtomicBool = AtomicBool::new(false);
/// `CLOCK_REALTIME` at the last cut. It is the only clock that two hosts share.
static CUT_NANOSECONDS: AtomicI64 = AtomicI64::new(0);
static TOTAL_NANOSECONDS: AtomicI64 = AtomicI64::new(0);

pub fn read_pause_switch() {
    ARE_CLOCKS_PAUSED.store(crate::is_switch_on(PAUSE_SWITCH), Relaxed);
}

pub fn record_cut() {
    CUT_NANOSECONDS.store(read_kernel_clock(libc::CLOCK_REALTIME), Relaxed);
}

/// Returns the nanoseconds by which the elapsed-time clocks must advance.
pub fn record_restore() -> i64 {
    if ARE_CLOCKS_PAUSED.load(Relaxed) {
        return 0;
    }
    // The calendar of this host can be behind that of the cut's.
    let nanoseconds =
        (read_kernel_clock(libc::CLOCK_REALTIME) - CUT_NANOSECONDS.load(Relaxed)).max(0);
    TOTAL_NANOSECONDS.fetch_add(nanoseconds, Relaxed);
    nanoseconds
}

/// Returns the sum by which all restores have advanced the elapsed-time clocks.
#[inline]
pub fn get_recovery_nanoseconds() -> i64 {
    TOTAL_NANOSECONDS.load(Relaxed)
}
