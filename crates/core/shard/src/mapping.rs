//! A shared mapping of a buffer's memfd, aligned so that the kernel can use huge pages.

use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::os::fd::{AsFd, BorrowedFd};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::mm::{
    MapFlags, MprotectFlags, ProtFlags, mmap, mmap_anonymous, mprotect, munlock, munmap,
};

use crate::available_memory::check_available_memory;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Each MADV_COLLAPSE call waits for every CPU under a host-wide lock, and meanwhile blocks the
/// memory map of the process, heartbeats included. So calls are few, and small buffers make none.
const COLLAPSE_BATCH_BYTES: usize = 128 << 20;
const MIN_COLLAPSED_BUFFER_BYTES: usize = 32 << 20;
/// A host has room for only few agents this large, so their small buffers get huge pages too.
const MIN_COLLAPSING_PROCESS_BYTES: usize = 256 << 20;
/// The total length of this process's buffers.
static MAPPED_BYTES: AtomicUsize = AtomicUsize::new(0);
/// From `linux/mman.h`; the `libc` crate defines it for glibc targets only.
const MADV_COLLAPSE: libc::c_int = 25;
/// From `linux/mempolicy.h`.
const MPOL_MF_MOVE: usize = 2;

pub(crate) fn get_mapped_bytes() -> usize {
    MAPPED_BYTES.load(Ordering::Relaxed)
}

/// A readable and writable mapping that dereferences to its bytes.
#[derive(Debug)]
pub struct Mapping {
    /// An address range of `length + HUGE_PAGE_BYTES` bytes that contains the mapping.
    reservation: *mut u8,
    address: *mut u8,
    length: usize,
    /// This mapping's share of `MAPPED_BYTES`.
    counted_bytes: usize,
}

// SAFETY: the mapping is owned like a `Box<[u8]>`, and is not bound to a thread.
unsafe impl Send for Mapping {}
// SAFETY: as above; a shared reference gives read access only.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Maps the first `length` bytes of `file`, and fills the page tables so that no access faults.
    ///
    /// # Safety
    /// While a slice of the mapping is borrowed, `file` must cover it and no other mapping may write
    /// to it. For a `Buffer` that holds from the agent's request to the rank's reply.
    pub unsafe fn new(file: impl AsFd, length: usize) -> io::Result<Self> {
        // SAFETY: the caller's obligation is the same.
        unsafe { Self::new_sparse(file, length, length) }
    }

    /// Like `new` for a file that has pages only in its first `allocated_bytes`.
    ///
    /// # Safety
    /// As for `new`.
    pub unsafe fn new_sparse(
        file: impl AsFd,
        length: usize,
        allocated_bytes: usize,
    ) -> io::Result<Self> {
        // SAFETY: the caller's obligation is the same.
        let mapping = unsafe { Self::map_aligned(file.as_fd(), length) }?;
        mapping.populate_page_tables(0..allocated_bytes.min(length));
        Ok(mapping)
    }

    pub(crate) fn get_length(&self) -> usize {
        self.length
    }

    /// Borrows only `range`, so that another mapping may write to the rest of the file meanwhile.
    pub(crate) fn get_range(&self, range: Range<usize>) -> &[u8] {
        assert!(range.start <= range.end && range.end <= self.length, "{range:?} is not mapped");
        // SAFETY: as in `deref`.
        unsafe { std::slice::from_raw_parts(self.address.add(range.start), range.len()) }
    }

    /// Like `new`, but first allocates the pages from `allocated_bytes` to `length`, so that a lack
    /// of memory is an error here and never a SIGBUS later. They are on `numa_node` if it has room.
    ///
    /// # Safety
    /// As for `new`.
    pub(crate) unsafe fn allocate(
        file: BorrowedFd,
        allocated_bytes: usize,
        length: usize,
        numa_node: Option<u32>,
    ) -> io::Result<Self> {
        check_available_memory(length.saturating_sub(allocated_bytes))?;
        // SAFETY: the caller's obligation is the same.
        let mapping = unsafe { Self::map_resized(file, length, numa_node) }?;
        let allocated_bytes = match allocated_bytes < MIN_COLLAPSED_BUFFER_BYTES {
            // A buffer that grows in steps ends with the same huge pages as a new one.
            true if length >= MIN_COLLAPSED_BUFFER_BYTES => 0,
            _ => allocated_bytes.min(length),
        };
        mapping.allocate_range(file, allocated_bytes..length, length)?;
        mapping.populate_page_tables(0..allocated_bytes);
        Ok(mapping)
    }

    /// Like `allocate` for an empty `file`, which gets pages only in `ranges`.
    ///
    /// # Safety
    /// As for `new`.
    pub(crate) unsafe fn allocate_sparse(
        file: BorrowedFd,
        length: usize,
        ranges: &[Range<usize>],
        numa_node: Option<u32>,
    ) -> io::Result<Self> {
        check_available_memory(ranges.iter().map(Range::len).sum())?;
        // SAFETY: the caller's obligation is the same.
        let mapping = unsafe { Self::map_resized(file, length, numa_node) }?;
        for range in ranges {
            // A huge page must not reach into the preceding hole.
            let aligned_start = range.start.next_multiple_of(HUGE_PAGE_BYTES).min(range.end);
            if range.start < aligned_start {
                mapping.allocate_range(file, range.start..aligned_start, 0)?;
            }
            mapping.allocate_range(file, aligned_start..range.end, length)?;
        }
        Ok(mapping)
    }

    /// # Safety
    /// As for `new`.
    unsafe fn map_resized(
        file: BorrowedFd,
        length: usize,
        numa_node: Option<u32>,
    ) -> io::Result<Self> {
        rustix::fs::ftruncate(file, length as u64)?;
        // SAFETY: the caller's obligation is the same.
        let mut mapping = unsafe { Self::map_aligned(file, length) }?;
        mapping.counted_bytes = length;
        MAPPED_BYTES.fetch_add(length, Ordering::Relaxed);
        numa_node.inspect(|&node| mapping.prefer_numa_node(node));
        Ok(mapping)
    }

    /// Allocates and maps the pages in `range` of the mapped `file`, and changes none of its bytes.
    /// `buffer_bytes` decides whether they are huge pages; with 0 they never are.
    pub(crate) fn allocate_range(
        &self,
        file: BorrowedFd,
        range: Range<usize>,
        buffer_bytes: usize,
    ) -> io::Result<()> {
        let allocate_pages = |range: Range<usize>| {
            let (offset, length) = (range.start as u64, range.len() as u64);
            rustix::io::retry_on_intr(|| fallocate(file, FallocateFlags::empty(), offset, length))
        };
        // MADV_COLLAPSE gives huge pages even if `shmem_enabled` is `never`, but rejects a range
        // without any page. Where it fails, the last `allocate_pages` supplies small pages.
        let round_down = |bytes| bytes / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        let is_collapsed = buffer_bytes >= MIN_COLLAPSED_BUFFER_BYTES
            || buffer_bytes > 0
                && MAPPED_BYTES.load(Ordering::Relaxed) >= MIN_COLLAPSING_PROCESS_BYTES;
        let huge_end = if is_collapsed { round_down(range.end) } else { 0 };
        for start in (round_down(range.start)..huge_end).step_by(COLLAPSE_BATCH_BYTES) {
            let batch = start..huge_end.min(start + COLLAPSE_BATCH_BYTES);
            batch
                .clone()
                .step_by(HUGE_PAGE_BYTES)
                .try_for_each(|page| allocate_pages(page..page + 1))?;
            self.advise_range(batch, MADV_COLLAPSE);
        }
        if !range.is_empty() {
            allocate_pages(range.clone())?;
        }
        self.populate_page_tables(range);
        Ok(())
    }

    /// # Safety
    /// As for `new`.
    unsafe fn map_aligned(file: BorrowedFd, length: usize) -> io::Result<Self> {
        let reserved_bytes = length + HUGE_PAGE_BYTES;
        // SAFETY: the kernel chooses an unused address range.
        let reservation: *mut u8 = unsafe {
            mmap_anonymous(null_mut(), reserved_bytes, ProtFlags::empty(), MapFlags::PRIVATE)?
        }
        .cast();
        let address = reservation.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        let mapping = Self { reservation, address, length, counted_bytes: 0 };
        // A core dump, or `mlockall(MCL_FUTURE)` of the program, would allocate the holes of a sparse file.
        // SAFETY: the range lies inside the reservation, to which nothing else refers.
        unsafe {
            let flags = MapFlags::SHARED | MapFlags::FIXED;
            mmap(address.cast(), length, ProtFlags::empty(), flags, file, 0)?;
            munlock(reservation.cast(), reserved_bytes)?;
            mprotect(address.cast(), length, MprotectFlags::READ | MprotectFlags::WRITE)?;
        }
        mapping.advise_range(0..length, libc::MADV_DONTDUMP);
        Ok(mapping)
    }

    /// A read fault maps 16 pages at once, and pages of a memfd are mapped writable from the start.
    pub fn populate_page_tables(&self, range: Range<usize>) {
        // Each call holds the lock on the memory map, for which other threads can be waiting.
        for start in range.clone().step_by(HUGE_PAGE_BYTES) {
            let end = range.end.min(start + HUGE_PAGE_BYTES);
            self.advise_range(start..end, libc::MADV_POPULATE_READ);
        }
    }

    /// Makes the file's future pages in this range prefer `node`, whichever process allocates them.
    pub(crate) fn prefer_numa_node(&self, node: u32) {
        self.set_memory_policy(node, 0);
    }

    /// Like `prefer_numa_node`, and migrates the existing pages that no other process has mapped.
    pub(crate) fn move_to_numa_node(&self, node: u32) {
        self.set_memory_policy(node, MPOL_MF_MOVE);
    }

    /// The policy affects only speed, so a refusal by the kernel is not an error.
    fn set_memory_policy(&self, node: u32, flags: usize) {
        let mut mask = vec![0; (node / libc::c_ulong::BITS) as usize];
        mask.push((1 as libc::c_ulong) << (node % libc::c_ulong::BITS));
        // The kernel reads one bit fewer than this count.
        let bit_count = node as usize + 2;
        let (address, length, mode) = (self.address, self.length, libc::MPOL_PREFERRED as usize);
        // SAFETY: the call reads `mask`, and changes no byte of the mapping.
        unsafe {
            libc::syscall(libc::SYS_mbind, address, length, mode, mask.as_ptr(), bit_count, flags)
        };
    }

    /// The advice affects only speed, so a refusal by the kernel is not an error.
    fn advise_range(&self, range: Range<usize>, advice: libc::c_int) {
        // SAFETY: `range` lies inside the mapping, and no advice of this module changes its bytes.
        unsafe { libc::madvise(self.address.add(range.start).cast(), range.len(), advice) };
    }
}

impl Default for Mapping {
    /// Returns an empty mapping, which takes no addresses.
    fn default() -> Self {
        let address = std::ptr::dangling_mut();
        Self { reservation: null_mut(), address, length: 0, counted_bytes: 0 }
    }
}

impl Deref for Mapping {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the range is mapped until `drop`; the constructors' caller excludes other writers.
        unsafe { std::slice::from_raw_parts(self.address, self.length) }
    }
}

impl DerefMut for Mapping {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `self` is borrowed exclusively.
        unsafe { std::slice::from_raw_parts_mut(self.address, self.length) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        if self.reservation.is_null() {
            return;
        }
        MAPPED_BYTES.fetch_sub(self.counted_bytes, Ordering::Relaxed);
        // SAFETY: `self` owns the whole reservation, and no slice of it outlives `self`.
        let _ = unsafe { munmap(self.reservation.cast(), self.length + HUGE_PAGE_BYTES) };
    }
}
