//! Keeps the tag of a launch, its soft `RLIMIT_LOCKS`, in a process without the seccomp filter. Linux ignores
//! that limit, so a change succeeds without effect, as it does with the filter.

use core::ffi::c_int;

use libc::pid_t;
use respare_interpose::interpose;

use crate::Opaque;

const TAG_RESOURCE: c_int = libc::RLIMIT_LOCKS as c_int;

interpose! {
    fn setrlimit | setrlimit64(resource: c_int, limit: Opaque) -> c_int
        = |next| if resource == TAG_RESOURCE { 0 } else { next(resource, limit) };
    fn prlimit | prlimit64(id: pid_t, resource: c_int, new: Opaque, old: Opaque) -> c_int
        = |next| next(id, resource, if resource == TAG_RESOURCE { core::ptr::null_mut() } else { new }, old);
}
