//! MPICH reports success for a transfer that UCX has failed, so a receive returns without its data.
//! Its completion callbacks release the request, where this library crashes the rank, so that the job
//! rolls back.

use core::ffi::{CStr, c_void};
use core::sync::atomic::AtomicBool;
use core::sync::atomic::Ordering::SeqCst;
use core::{mem, ptr};

use respare_interpose::{LinkMap, TextBuffer, export};

use crate::{UcxFunction, open_loaded_library};

/// The values of `ucs_status_t` that MPICH handles: `UCS_ERR_MESSAGE_TRUNCATED` and `UCS_ERR_CANCELED`.
const HANDLED_ERRORS: [i8; 2] = [-9, -16];
/// If the peer has ended, its own failure must be reported first. That ends this rank within the delay.
const CRASH_DELAY: libc::timespec = libc::timespec { tv_sec: 10, tv_nsec: 0 };

/// `MPI_Finalize` also releases the requests of its disconnections, whose errors lose no data.
static IS_DISCONNECTING: AtomicBool = AtomicBool::new(false);
static DISCONNECT: UcxFunction = UcxFunction::new(c"ucp_disconnect_nb");
static RELEASE: UcxFunction = UcxFunction::new(c"ucp_request_release");
static CHECK_STATUS: UcxFunction = UcxFunction::new(c"ucp_request_check_status");

/// Returns a handle of the MPI library that `object` is or needs.
fn find_mpi_library(object: &LinkMap) -> Option<*mut c_void> {
    // SAFETY: all names are strings, and a successful `dladdr` fills `definition`.
    unsafe {
        let handle = open_loaded_library(object.get_name().as_ptr());
        let function = libc::dlsym(handle, c"PMPI_Comm_size".as_ptr());
        let mut definition = mem::zeroed();
        (!function.is_null() && libc::dladdr(function, &mut definition) != 0)
            .then(|| open_loaded_library(definition.dli_fname))
    }
}

/// Open MPI and libfabric handle the errors themselves. Intel MPI does not link UCX.
fn is_mpich_over_ucx() -> bool {
    let mut program = None::<&LinkMap>;
    // SAFETY: this request stores the address of the program's entry, which is never freed.
    unsafe {
        let handle = libc::dlopen(ptr::null(), libc::RTLD_LAZY);
        libc::dlinfo(handle, libc::RTLD_DI_LINKMAP, (&raw mut program).cast());
    }
    // A static MPI exports nothing.
    program.into_iter().flat_map(LinkMap::iterate_forward).find_map(find_mpi_library).is_none_or(
        |library| {
            // SAFETY: `library` is a handle, and `name` is a string.
            let has_symbol =
                |name: &CStr| unsafe { !libc::dlsym(library, name.as_ptr()).is_null() };
            has_symbol(CHECK_STATUS.name) && !has_symbol(c"ompi_mpi_comm_world")
        },
    )
}

#[cold]
fn crash_rank(status: i8) -> ! {
    let message = TextBuffer::<128>::format_text(format_args!(
        "respare: a transfer failed with UCX status {status}, which MPICH ignores\n"
    ));
    let mut remaining = CRASH_DELAY;
    // SAFETY: the pointers are those of the two local variables.
    unsafe {
        while libc::nanosleep(&raw const remaining, &raw mut remaining) != 0 {}
        libc::write(libc::STDERR_FILENO, message.as_ptr().cast(), message.len());
        libc::signal(libc::SIGABRT, libc::SIG_DFL);
        libc::abort()
    }
}

export! {
    fn ucp_disconnect_nb(endpoint: *mut c_void) -> *mut c_void = {
        IS_DISCONNECTING.store(true, SeqCst);
        DISCONNECT.call_with(endpoint)
    };

    fn ucp_request_release(request: *mut c_void) -> () = {
        let status: i8 = CHECK_STATUS.call_with(request);
        let has_failed = status < 0 && !HANDLED_ERRORS.contains(&status);
        if has_failed && !IS_DISCONNECTING.load(SeqCst) && is_mpich_over_ucx() {
            crash_rank(status);
        }
        RELEASE.call_with(request)
    };
}
