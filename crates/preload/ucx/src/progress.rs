//! Makes a rank yield its CPU when UCX has nothing to do. MPICH 4.0 has no setting for that, and on
//! an oversubscribed host each message would cost a time slice. The start of a rank can turn
//! the yields of any MPI into sleeps.

use core::ffi::{c_int, c_uint, c_void};
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicBool, AtomicU32};

use respare_interpose::{export, get_variable, interpose};

use crate::UcxFunction;

static MUST_YIELD: AtomicBool = AtomicBool::new(false);
/// While the lower half's `polling.rs` sets it, a yield sleeps for this time. It is below a second.
#[unsafe(export_name = "respare_yield_nanoseconds")]
static YIELD_NANOSECONDS: AtomicU32 = AtomicU32::new(0);
static PROGRESS: UcxFunction = UcxFunction::new(c"ucp_worker_progress");

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = read_environment;

extern "C" fn read_environment() {
    MUST_YIELD.store(get_variable(c"RESPARE_OVERSUBSCRIBED").is_some(), Relaxed);
}

interpose! {
    fn sched_yield() -> c_int = |next| match YIELD_NANOSECONDS.load(Relaxed) {
        0 => next(),
        nanoseconds => {
            let time = libc::timespec { tv_sec: 0, tv_nsec: nanoseconds.into() };
            // Unlike `nanosleep`, this is no cancellation point.
            libc::syscall(libc::SYS_nanosleep, &raw const time, 0_usize);
            0
        }
    };
}

export! {
    fn ucp_worker_progress(worker: *mut c_void) -> c_uint = {
        let event_count = PROGRESS.call_with(worker);
        if event_count == 0 && MUST_YIELD.load(Relaxed) {
            libc::sched_yield();
        }
        event_count
    };
}
