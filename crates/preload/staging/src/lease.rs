//! Delays changes of files while the agent's lease has expired, since a successor of this rank may then
//! use the same unprotected directory. The supervisor's `lease.rs` answers the requests.

use core::ffi::c_int;
use core::ptr;
use core::sync::atomic::AtomicU64;
use core::sync::atomic::Ordering::SeqCst;

use respare_interpose::{Errno, SavedErrno};

use crate::Result;
use crate::agent::{TaskKind, create_address, run_with_free_descriptor};
use crate::call_state::ActiveCall;
use crate::environment::{LEASE_SUFFIX, has_agent};
use crate::kernel::{self, OwnedDescriptor, repeat_interrupted};
use crate::locations::is_unprotected;

const RETRY_INTERVAL: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 10_000_000 };

/// The lease is valid between these times. A restored process can find an earlier clock.
static GRANTED_AT: AtomicU64 = AtomicU64::new(0);
static DEADLINE: AtomicU64 = AtomicU64::new(0);

/// Blocks until the agent has a valid lease, and stores that.
fn request_lease() -> Result<()> {
    let (address, length) =
        create_address(LEASE_SUFFIX.get_bytes()).ok_or(Errno(libc::ECONNREFUSED))?;
    // SAFETY: the call takes no pointer.
    let socket = unsafe {
        call_unstaged!(libc::SYS_socket, libc::AF_UNIX, libc::SOCK_STREAM | libc::SOCK_CLOEXEC)
    };
    let _connection = OwnedDescriptor::from_result(socket)?;
    // SAFETY: `address` has `length` bytes.
    repeat_interrupted(|| unsafe {
        call_unstaged!(libc::SYS_connect, socket, &raw const address, length)
    })?;
    let mut times = [0_u64; 2];
    let size = size_of_val(&times);
    // SAFETY: `times` has `size` bytes.
    let read = || unsafe { call_unstaged!(libc::SYS_read, socket, times.as_mut_ptr(), size) };
    if repeat_interrupted(read)? != size as _ {
        return Err(Errno(libc::ECONNRESET));
    }
    GRANTED_AT.store(times[0], SeqCst);
    DEADLINE.store(times[1], SeqCst);
    Ok(())
}

#[inline(never)]
fn renew_lease() {
    let _errno = SavedErrno::save();
    // A restore changes the agent's address.
    let _call = ActiveCall::begin();
    let result = match request_lease() {
        Err(Errno(libc::EMFILE)) => run_with_free_descriptor(TaskKind::Process, request_lease),
        result => result,
    };
    // SAFETY: the kernel only reads the interval.
    unsafe {
        match result {
            Ok(()) => 0,
            // The agent has exited without ending this process, which can never get a lease again.
            Err(Errno(libc::ECONNREFUSED)) => {
                call_unstaged!(libc::SYS_kill, call_unstaged!(libc::SYS_getpid), libc::SIGKILL)
            }
            Err(_) => call_unstaged!(libc::SYS_nanosleep, ptr::from_ref(&RETRY_INTERVAL)),
        }
    };
}

fn needs_renewal() -> bool {
    has_agent()
        && LEASE_SUFFIX.find_text().is_some()
        && !(GRANTED_AT.load(SeqCst)..DEADLINE.load(SeqCst))
            .contains(&kernel::read_host_clock(libc::CLOCK_REALTIME_COARSE).unwrap_or(0))
}

/// Call it just before a change of a file.
pub(crate) fn wait_for_lease() {
    while needs_renewal() {
        renew_lease();
    }
}

#[inline(never)]
fn is_unprotected_file(descriptor: c_int) -> bool {
    let _errno = SavedErrno::save();
    let mut path = crate::buffers::allocate_path();
    kernel::read_descriptor_path(descriptor, &mut path);
    is_unprotected(&path)
}

/// Like [`wait_for_lease`], if `descriptor` refers to a file in an unprotected directory.
pub(crate) fn wait_for_write_lease(descriptor: c_int) {
    if needs_renewal() && is_unprotected_file(descriptor) {
        wait_for_lease();
    }
}
