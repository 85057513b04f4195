//! The upper half's copy of the preloaded library that stages files.

use std::ffi::{CStr, c_char};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Acquire;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use respare_image_abi::system_call::wait_for_change;

use crate::suspension::Suspension;

const MAX_ATTEMPT_COUNT: u32 = 2000;
const RETRY_DELAY: Duration = Duration::from_micros(200);

struct StagingLibrary {
    reconnect: unsafe extern "C" fn(*const c_char, *const c_char, *const c_char),
    /// The number of threads that hold a path of the current generation.
    call_count: &'static AtomicU32,
    /// Ends the job if `dlopen` has missed a staged dependency.
    check_libraries: extern "C" fn(),
    has_foreign_filter: &'static AtomicBool,
}

static LIBRARY: OnceLock<Option<StagingLibrary>> = OnceLock::new();

pub(crate) fn find_library() {
    // SAFETY: the library defines the symbols with these types, and is never unloaded.
    LIBRARY.get_or_init(|| unsafe {
        let find_symbol = |name: &CStr| libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
        let reconnect = find_symbol(c"respare_staging_reconnect");
        let check_libraries = find_symbol(c"respare_staging_check_libraries");
        let has_foreign_filter = find_symbol(c"respare_staging_has_foreign_filter");
        Some(StagingLibrary {
            check_libraries: std::mem::transmute::<*mut libc::c_void, Option<_>>(check_libraries)?,
            has_foreign_filter: has_foreign_filter.cast::<AtomicBool>().as_ref()?,
            reconnect: std::mem::transmute::<*mut libc::c_void, Option<_>>(reconnect)?,
            call_count: find_symbol(c"respare_staging_call_count").cast::<AtomicU32>().as_ref()?,
        })
    });
}

/// Makes the library use the agent of a new generation.
pub(crate) fn reconnect(socket_name: &CStr, client_id: &CStr, preload_variable: &'static CStr) {
    if let Some(Some(library)) = LIBRARY.get() {
        // SAFETY: the arguments are strings, and the library keeps only the last.
        unsafe {
            (library.reconnect)(socket_name.as_ptr(), client_id.as_ptr(), preload_variable.as_ptr())
        };
    }
}

/// Returns what refuses every cut, which completes "rank N ...". Call it before the suspension.
pub(crate) fn check_cut() -> Option<&'static str> {
    (LIBRARY.get()?.as_ref()?.check_libraries)();
    find_obstacle()
}

/// The part of [`check_cut`] that a signal handler may call.
pub(crate) fn find_obstacle() -> Option<&'static str> {
    let has_filter = LIBRARY.get()?.as_ref()?.has_foreign_filter.load(Acquire);
    has_filter.then_some("has installed a seccomp filter")
}

/// Returns the number of calls on a staged path that are in progress.
pub(crate) fn count_calls() -> u32 {
    LIBRARY.get().into_iter().flatten().map(|library| library.call_count.load(Acquire)).sum()
}

pub(crate) fn is_in_call() -> bool {
    count_calls() > 0
}

/// Suspends the other threads at a time when none is inside a call on a staged path, or holds
/// the lock of the locale.
pub(crate) fn suspend_outside_calls() -> Suspension {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let suspension = Suspension::begin();
        if !is_in_call() && !crate::interpose::is_in_locale_call() || suspension.obstacle.is_some()
        {
            return suspension;
        }
        drop(suspension);
        wait_for_change(&AtomicU32::new(0), 0, Some(RETRY_DELAY));
    }
    let mut suspension = Suspension::begin();
    suspension
        .obstacle
        .get_or_insert("has a thread that stays inside setlocale or a call on a file name".into());
    suspension
}
