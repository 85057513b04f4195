//! The limits on file sizes and address space. They are meant for one rank, but also apply to the
//! memfds and mappings in which an agent holds the state of all its ranks.

use std::io;
use std::sync::LazyLock;

use procfs::process::Process;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Covers the alignment of buffers, and the stacks and the heap of a copy.
const MIN_ADDRESS_MARGIN_BYTES: u64 = 16 << 20;
const ADDRESS_MARGIN_DIVISOR: u64 = 64;

static ORIGINAL_LIMITS: LazyLock<[(Resource, Rlimit); 2]> = LazyLock::new(|| {
    [Resource::Fsize, Resource::As].map(|resource| (resource, getrlimit(resource)))
});

/// Returns the limits from before [`raise_resource_limits`], which the ranks get.
pub fn get_original_limits() -> [(Resource, Rlimit); 2] {
    *ORIGINAL_LIMITS
}

/// Raises the soft limits to the hard ones, beyond which a file then fails with `EFBIG`.
pub fn raise_resource_limits() -> io::Result<()> {
    // SAFETY: ignoring a signal has no precondition.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    for (resource, limit) in get_original_limits() {
        setrlimit(resource, Rlimit { current: limit.maximum, ..limit })?;
    }
    if getrlimit(Resource::As).maximum.is_some() {
        // Each further arena takes 64 MiB of addresses whenever a new thread first allocates, which
        // can be between the check of a blocking epoch and its copy.
        // SAFETY: the call takes and returns integers.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) };
    }
    Ok(())
}

/// Returns whether the limits allow a file of `file_bytes`, and leave this process and its ranks most
/// of their address space beside `mapped_bytes`.
pub fn is_within_limits(file_bytes: usize, mapped_bytes: usize) -> bool {
    let [_, (_, address_limit)] = get_original_limits();
    getrlimit(Resource::Fsize).current.is_none_or(|limit| file_bytes as u64 <= limit)
        && address_limit.current.is_none_or(|limit| mapped_bytes as u64 <= limit / 4)
}

/// The address space of a process with a finite `RLIMIT_AS`.
#[derive(Clone, Copy, Debug)]
pub struct AddressUsage {
    pub limit_bytes: u64,
    pub mapped_bytes: u64,
}

impl AddressUsage {
    /// Returns `None` if the process `pid` has no limit, or has exited. 0 is the calling process.
    pub fn read(pid: u32) -> Option<Self> {
        let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: the call sets no limit, and writes only `limit`.
        let result =
            unsafe { libc::prlimit(pid as _, libc::RLIMIT_AS, std::ptr::null(), &mut limit) };
        if result != 0 || limit.rlim_cur == libc::RLIM_INFINITY {
            return None;
        }
        let process = if pid == 0 { Process::myself() } else { Process::new(pid as i32) };
        let page_count = process.and_then(|process| process.statm()).ok()?.size;
        Some(Self { limit_bytes: limit.rlim_cur, mapped_bytes: page_count * procfs::page_size() })
    }

    /// Returns the length of the buffers that the process can still map.
    pub fn get_free_bytes(self) -> u64 {
        let margin_bytes = MIN_ADDRESS_MARGIN_BYTES.max(self.limit_bytes / ADDRESS_MARGIN_DIVISOR);
        self.limit_bytes.saturating_sub(self.mapped_bytes + margin_bytes)
    }
}

/// Returns whether this process, with `further_bytes` mapped, takes over a third of its `RLIMIT_AS`.
/// A mapping that only saves time could then displace a snapshot, or the program's own memory.
pub fn is_address_space_scarce(further_bytes: usize) -> bool {
    AddressUsage::read(0)
        .is_some_and(|usage| usage.mapped_bytes + further_bytes as u64 > usage.limit_bytes / 3)
}
