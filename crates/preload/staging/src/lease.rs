//! Delays changes of files while the agent's lease has expired, since a successor of this rank may then
//! use the same unprotected directory. The supervisor's `lease.rs` answers the requests.

use core::ffi::c_int;
use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicU8, AtomicU64};

use respare_interpose::{Errno, SavedErrno};

use crate::agent::create_address;
use crate::call_state::ActiveCall;
use crate::environment::has_agent;
use crate::kernel::{self, OwnedDescriptor, repeat_interrupted};
use crate::locations::is_unprotected;

const SOCKET_SUFFIX: &[u8] = b"-lease";

/// The lease is valid between these times. A restored process can find an earlier clock.
static GRANTED_AT: AtomicU64 = AtomicU64::new(0);
static DEADLINE: AtomicU64 = AtomicU64::new(0);

#[repr(u8)]
enum Service {
    Unknown,
    /// The agents of a job without unprotected directories do not listen.
    Absent,
    Present,
}

static SERVICE: AtomicU8 = AtomicU8::new(Service::Unknown as u8);

fn is_service(expected: Service) -> bool {
    SERVICE.load(SeqCst) == expected as u8
}

/// Connects to the agent, and with `waits` blocks until that has a valid lease.
#[inline(never)]
fn request_lease(waits: bool) -> Option<()> {
    let (address, length) = has_agent().then(|| create_address(SOCKET_SUFFIX))??;
    let _errno = SavedErrno::save();
    let _call = ActiveCall::begin();
    // SAFETY: the call takes no pointer.
    let socket = unsafe {
        call_unstaged!(libc::SYS_socket, libc::AF_UNIX, libc::SOCK_STREAM | libc::SOCK_CLOEXEC)
    };
    let _connection = OwnedDescriptor::from_result(socket).ok()?;
    // SAFETY: `address` has `length` bytes.
    let result = repeat_interrupted(|| unsafe {
        call_unstaged!(libc::SYS_connect, socket, &raw const address, length)
    });
    let service = match result {
        Ok(_) => Service::Present,
        Err(Errno(libc::ECONNREFUSED)) => Service::Absent,
        Err(_) => Service::Unknown,
    };
    let _ = SERVICE.compare_exchange(Service::Unknown as u8, service as u8, SeqCst, SeqCst);
    if result.is_err() || !waits {
        return None;
    }
    let mut times = [0_u64; 2];
    let size = size_of_val(&times);
    // SAFETY: `times` has `size` bytes.
    let read = || unsafe { call_unstaged!(libc::SYS_read, socket, times.as_mut_ptr(), size) };
    (repeat_interrupted(read) == Ok(size as _)).then(|| {
        GRANTED_AT.store(times[0], SeqCst);
        DEADLINE.store(times[1], SeqCst);
    })
}

fn needs_renewal() -> bool {
    if is_service(Service::Unknown) {
        request_lease(false);
    }
    is_service(Service::Present)
        && !(GRANTED_AT.load(SeqCst)..DEADLINE.load(SeqCst))
            .contains(&kernel::read_host_clock(libc::CLOCK_REALTIME_COARSE).unwrap_or(0))
}

/// Call it just before a change of a file.
pub(crate) fn wait_for_lease() {
    while needs_renewal() && request_lease(true).is_some() {}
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
