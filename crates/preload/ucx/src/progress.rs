//! Makes a rank yield its CPU when UCX has nothing to do. MPICH 4.0 has no setting for that, and on
//! an oversubscribed host each message would cost a time slice. It has no hook in its progress loop either,
//! so the lower half of an image gets one here. The start of a rank can turn the yields of any MPI into sleeps.

use core::ffi::{c_int, c_uint, c_void};
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

use respare_interpose::{export, get_variable, interpose};

use crate::UcxFunction;

static MUST_YIELD: AtomicBool = AtomicBool::new(false);
/// While the lower half's `polling.rs` sets it, a yield sleeps for this time. It is below a second.
#[unsafe(export_name = "respare_yield_nanoseconds")]
static YIELD_NANOSECONDS: AtomicU32 = AtomicU32::new(0);
/// The address of an `extern "C" fn() -> c_int`, or 0.
static IDLE_CALLBACK: AtomicUsize = AtomicUsize::new(0);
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

/// Makes each idle poll of UCX call `callback`. Like `opal_progress_register`, it returns 0.
#[unsafe(no_mangle)]
extern "C" fn respare_register_ucx_callback(callback: extern "C" fn() -> c_int) -> c_int {
    IDLE_CALLBACK.store(callback as usize, Relaxed);
    0
}

export! {
    fn ucp_worker_progress(worker: *mut c_void) -> c_uint = {
        let event_count = PROGRESS.call_with(worker);
        if event_count == 0 && MUST_YIELD.load(Relaxed) {
            libc::sched_yield();
        }
        if let (0, address @ 1..) = (event_count, IDLE_CALLBACK.load(Relaxed)) {
            core::mem::transmute::<usize, extern "C" fn() -> c_int>(address)();
        }
        event_count
    };
}
