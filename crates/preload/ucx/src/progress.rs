//! Makes a rank yield its CPU when UCX has nothing to do. MPICH 4.0 has no setting for that, and on
//! an oversubscribed host each message would cost a time slice.

use core::ffi::{c_uint, c_void};
use core::sync::atomic::AtomicBool;
use core::sync::atomic::Ordering::Relaxed;

use respare_interpose::{export, get_variable};

use crate::UcxFunction;

static MUST_YIELD: AtomicBool = AtomicBool::new(false);
static PROGRESS: UcxFunction = UcxFunction::new(c"ucp_worker_progress");

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = read_environment;

extern "C" fn read_environment() {
    MUST_YIELD.store(get_variable(c"RESPARE_OVERSUBSCRIBED").is_some(), Relaxed);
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
