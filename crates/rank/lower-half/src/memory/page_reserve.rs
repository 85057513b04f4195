//! Pages that a rank allocates while it waits for its shard to be rebuilt.
//!
//! The first touch of a page costs several copies of it. The addresses are not known before the
//! image arrives, so the pages are touched in the window and moved afterwards.

use std::ops::Range;

use respare_image_abi::PAGE_BYTES;
use respare_image_abi::system_call::invoke;
use respare_rank_ipc::is_address_space_scarce;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};
use rustix::process::{Resource, getrlimit};

use super::HUGE_PAGE_BYTES;

/// Returns whether a writable mapping counts against a limit, even where it has no pages.
fn is_commit_limited() -> bool {
    getrlimit(Resource::Data).current.is_some()
        || std::fs::read("/proc/sys/vm/overcommit_memory").is_ok_and(|mode| mode == b"2\n")
}

/// Private zeros, of which a prefix is allocated. Dropping it frees the rest.
#[derive(Default)]
pub(crate) struct PageReserve {
    unused: Range<usize>,
    allocated_end: usize,
}

impl PageReserve {
    /// Allocates up to `expected_bytes`, for as long as `is_waiting`.
    pub fn allocate(expected_bytes: usize, is_waiting: impl Fn() -> bool) -> Self {
        // A mapping moves in one piece, so there is room for one that is larger than expected.
        let length = 4 * expected_bytes.next_multiple_of(HUGE_PAGE_BYTES);
        if is_address_space_scarce(length) || is_commit_limited() {
            return Self::default();
        }
        let (protection, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the call creates a new mapping.
        let Ok(start) =
            (unsafe { mmap_anonymous(std::ptr::null_mut(), length, protection, flags) })
        else {
            return Self::default();
        };
        let mut reserve =
            Self { unused: start.addr()..start.addr() + length, allocated_end: start.addr() };
        super::restore::advise_range(&reserve.unused, libc::MADV_HUGEPAGE);
        while reserve.allocated_end + HUGE_PAGE_BYTES <= start.addr() + expected_bytes
            && is_waiting()
        {
            for page in
                (reserve.allocated_end..).step_by(PAGE_BYTES).take(HUGE_PAGE_BYTES / PAGE_BYTES)
            {
                // SAFETY: the page lies in the new mapping.
                unsafe { (page as *mut u8).write_volatile(0) };
            }
            reserve.allocated_end += HUGE_PAGE_BYTES;
        }
        reserve
    }

    /// Replaces `target` by pages of the reserve, if any are left, and returns whether it has. It is private
    /// zeros, and then writable.
    pub(super) fn move_pages(&mut self, target: &Range<usize>) -> bool {
        // A huge page survives only a move by a multiple of its size.
        let start =
            self.unused.start + target.start.wrapping_sub(self.unused.start) % HUGE_PAGE_BYTES;
        if start < self.allocated_end && start + target.len() <= self.unused.end {
            let flags = (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as usize;
            // SAFETY: neither range is in use.
            let result = unsafe {
                invoke(libc::SYS_mremap, [start, target.len(), target.len(), flags, target.start])
            };
            self.release_until(start + target.len());
            return result as usize == target.start;
        }
        false
    }

    fn release_until(&mut self, end: usize) {
        // SAFETY: the range is a part of the reserve, or was moved out of it.
        unsafe { invoke(libc::SYS_munmap, [self.unused.start, end - self.unused.start]) };
        self.unused.start = end;
    }
}

impl Drop for PageReserve {
    fn drop(&mut self) {
        self.release_until(self.unused.end);
    }
}

#[cfg(test)]
mod tests {
    use respare_image_abi::system_call::map_unused_range;

    use super::super::maps::PageMap;
    use super::*;

    #[test]
    fn moved_pages_are_allocated_zeros() {
        let target = (3 << 40) + PAGE_BYTES..(3 << 40) + 3 * HUGE_PAGE_BYTES;
        map_unused_range(target.start, target.len(), libc::PROT_READ | libc::PROT_WRITE).unwrap();
        let list_allocated =
            || PageMap::open().unwrap().classify_pages(target.clone()).unwrap().private_pages;
        PageReserve::allocate(8 * HUGE_PAGE_BYTES, || false).move_pages(&target);
        assert_eq!(list_allocated(), []);
        PageReserve::allocate(8 * HUGE_PAGE_BYTES, || true).move_pages(&target);
        assert_eq!(list_allocated(), std::slice::from_ref(&target));
        // SAFETY: the range is mapped.
        let bytes = unsafe { std::slice::from_raw_parts(target.start as *const u8, target.len()) };
        assert!(bytes.iter().all(|&byte| byte == 0));
    }
}
