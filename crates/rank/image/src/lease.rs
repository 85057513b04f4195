//! Applies the [`respare_rank_ipc::Lease`] to an image. It bypasses libc, through which rustix calls
//! here, because this runtime and libraries such as libfaketime replace its clocks and sleeps.

use std::ffi::c_int;
use std::sync::LazyLock;
use std::time::Duration;

use libc::{CLOCK_REALTIME_COARSE, clockid_t, timespec};
use respare_image_abi::system_call::invoke;
use respare_rank_ipc::Lease;

use crate::lower::get_control_block;

type ClockFunction = extern "C" fn(clockid_t, &mut timespec) -> c_int;

/// A restore keeps the address valid.
pub(crate) static VDSO_CLOCK: LazyLock<Option<ClockFunction>> = LazyLock::new(|| {
    // SAFETY: the function has this signature; see vdso(7).
    unsafe {
        let vdso = libc::dlopen(c"linux-vdso.so.1".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        std::mem::transmute(libc::dlsym(vdso.as_mut()?, c"__vdso_clock_gettime".as_ptr()))
    }
});

#[inline]
fn read_host_clock() -> Duration {
    let mut time = timespec { tv_sec: 0, tv_nsec: 0 };
    if let Some(read_clock) = *VDSO_CLOCK {
        read_clock(CLOCK_REALTIME_COARSE, &mut time);
    } else {
        let arguments = [CLOCK_REALTIME_COARSE as usize, &raw mut time as usize];
        // SAFETY: the kernel writes only to `time`.
        unsafe { invoke(libc::SYS_clock_gettime, arguments) };
    }
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[inline]
pub(crate) fn wait_for_lease() {
    while get_control_block().lease.has_expired(read_host_clock) {
        let interval = Lease::POLL_INTERVAL;
        // SAFETY: the kernel only reads `interval`.
        unsafe { invoke(libc::SYS_nanosleep, [&raw const interval as usize, 0]) };
    }
}
