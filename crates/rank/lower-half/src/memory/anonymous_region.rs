//! Restores private anonymous memory with no more pages than its image holds, and in one piece.
//!
//! `mremap` needs one mapping, and the kernel merges the parts that `mprotect` has split only if they
//! have the same origin and the same advice.

use std::io;
use std::ops::Range;

use libc::{MAP_NORESERVE, MAP_PRIVATE, PROT_NONE, PROT_READ, PROT_WRITE};
use respare_image_abi::PAGE_BYTES;
use respare_image_abi::system_call::{check_result, invoke};

use super::restore::{advise_range, map_range, protect_range};
use super::{Backing, HUGE_PAGE_BYTES, PageReserve, SavedMapping, subtract_ranges};

const FLAGS: i32 = MAP_PRIVATE | MAP_NORESERVE;
const MIN_HUGE_REGION_BYTES: usize = 4 << 20;
/// Huge pages may add this much to a region.
const MAX_FILLED_BYTES: usize = 64 << 10;

impl SavedMapping {
    pub(super) fn is_private_memory(&self) -> bool {
        self.backing == Backing::Zeros && !self.is_shared
    }
}

pub(super) fn is_same_region(lower: &SavedMapping, upper: &SavedMapping) -> bool {
    lower.range.end == upper.range.start && lower.is_private_memory() && upper.is_private_memory()
}

/// Returns `extents` in the order of their addresses, with adjacent ones joined.
pub(super) fn sort_extents(extents: &[Range<usize>]) -> Vec<Range<usize>> {
    let mut extents = extents.to_vec();
    extents.sort_unstable_by_key(|extent| extent.start);
    let runs = extents.chunk_by(|lower, upper| lower.end == upper.start);
    runs.map(|run| run[0].start..run[run.len() - 1].end).collect()
}

/// Keeps huge pages out of the blocks that the result of [`sort_extents`] covers only in part. The kernel
/// allocates none where a page table exists, and unlike an advice, that leaves the mapping as it is.
///
/// # Safety
/// The extents are writable, and their content is not needed.
pub(super) unsafe fn exclude_partial_blocks(extents: &[Range<usize>]) {
    let edges = extents.iter().flat_map(|extent| {
        let edges = [(extent.start, extent.start), (extent.end, extent.end - PAGE_BYTES)];
        edges.into_iter().filter(|(edge, _)| edge % HUGE_PAGE_BYTES != 0).map(|(_, page)| page)
    });
    let mut pages = Vec::from_iter(edges);
    pages.dedup_by_key(|page| *page / HUGE_PAGE_BYTES);
    // SAFETY: the calls access no memory, and the caller vouches for the pages.
    unsafe {
        let has_huge_pages = invoke(libc::SYS_prctl, [libc::PR_GET_THP_DISABLE as usize]) == 0;
        let set_disabled = |value| {
            has_huge_pages
                .then(|| invoke(libc::SYS_prctl, [libc::PR_SET_THP_DISABLE as usize, value]))
        };
        set_disabled(1);
        pages.into_iter().for_each(|page| (page as *mut u8).write_volatile(0));
        set_disabled(0);
    }
}

/// Adjacent mappings of private memory, in the order of their addresses.
pub(super) struct AnonymousRegion<'a>(pub &'a [SavedMapping]);

impl AnonymousRegion<'_> {
    fn get_range(&self) -> Range<usize> {
        self.0[0].range.start..self.0[self.0.len() - 1].range.end
    }

    fn sum_saved_bytes(&self) -> usize {
        self.0.iter().map(|mapping| mapping.saved_bytes).sum()
    }

    /// Returns whether the region is worth huge pages, which are several times faster to allocate.
    fn is_dense(&self) -> bool {
        let used = self.0.iter().filter(|mapping| mapping.saved_bytes > 0);
        let used_bytes: usize = used.map(|mapping| mapping.range.len()).sum();
        self.sum_saved_bytes() >= MIN_HUGE_REGION_BYTES.max(used_bytes / 2)
    }

    fn has_holes(&self) -> bool {
        self.get_range().len() - self.sum_saved_bytes() > MAX_FILLED_BYTES
    }

    /// `extents` is the result of [`sort_extents`].
    pub fn create(&self, extents: &[Range<usize>], reserve: &mut PageReserve) -> io::Result<()> {
        let range = self.get_range();
        match self.0 {
            [mapping] => map_range(&range, mapping.get_initial_protection(), FLAGS, None)?,
            _ => map_with_one_origin(&range)?,
        }
        let mut protection =
            if self.0.len() > 1 { PROT_NONE } else { self.0[0].get_initial_protection() };
        if self.is_dense() {
            advise_range(&range, libc::MADV_HUGEPAGE);
            if reserve.move_pages(&range) {
                protection = PROT_READ | PROT_WRITE;
                self.release_holes(extents);
            }
        }
        let mut others =
            self.0.iter().filter(|mapping| mapping.get_initial_protection() != protection);
        others.try_for_each(|it| protect_range(&it.range, it.get_initial_protection()))
    }

    /// Frees the pages that lie between the saved `extents`.
    fn release_holes(&self, extents: &[Range<usize>]) {
        if self.has_holes() {
            for hole in subtract_ranges(self.get_range(), extents) {
                // This splits a huge page, which would otherwise stay allocated until memory is short.
                advise_range(&hole, libc::MADV_COLD);
                advise_range(&hole, libc::MADV_DONTNEED);
            }
        }
    }

    /// Keeps later faults and `khugepaged` from filling the holes, which every later image would hold.
    pub fn finish(&self, extents: &[Range<usize>]) {
        if self.is_dense() && self.has_holes() {
            advise_range(&self.get_range(), libc::MADV_NOHUGEPAGE);
            // `khugepaged` can have collapsed a partial block during the fill.
            self.release_holes(extents);
        }
    }
}

/// Maps `range` with `PROT_NONE`. The first write to a mapping gives it an `anon_vma`, which later parts share.
/// Only one page is writable for that, since a reserve of addresses can exceed `RLIMIT_DATA`.
fn map_with_one_origin(range: &Range<usize>) -> io::Result<()> {
    let page = range.start..range.start + PAGE_BYTES;
    map_range(&page, PROT_READ | PROT_WRITE, FLAGS, None)?;
    // SAFETY: the page is new and writable.
    unsafe { (page.start as *mut u8).write_volatile(0) };
    advise_range(&page, libc::MADV_DONTNEED);
    protect_range(&page, PROT_NONE)?;
    // SAFETY: without flags, the call replaces and moves no mapping.
    check_result(unsafe { invoke(libc::SYS_mremap, [page.start, page.len(), range.len(), 0]) })
        .map(drop)
}

#[cfg(test)]
mod tests {
    use super::super::maps::PageMap;
    use super::*;

    /// `finish` would release the excess, so this checks the pages without it.
    #[test]
    fn partial_blocks_get_no_huge_pages() {
        const BLOCK_PAGE_COUNT: usize = HUGE_PAGE_BYTES / PAGE_BYTES;
        let has_only_written_pages = |start: usize| {
            let range = start..start + 8 * HUGE_PAGE_BYTES;
            map_range(&range, PROT_READ | PROT_WRITE, FLAGS, None).unwrap();
            advise_range(&range, libc::MADV_HUGEPAGE);
            let extents = [0..700, 1900..2000, 2600..6 * BLOCK_PAGE_COUNT]
                .map(|pages| start + pages.start * PAGE_BYTES..start + pages.end * PAGE_BYTES);
            // SAFETY: the extents are new and writable.
            unsafe {
                exclude_partial_blocks(&extents);
                extents.iter().for_each(|it| (it.start as *mut u8).write_bytes(1, it.len()));
            }
            PageMap::open().unwrap().classify_pages(range).unwrap().private_pages == extents
        };
        // A fault that allocates a huge page does so in every mapping. `khugepaged` only collapses some.
        assert!((0..8).any(|index| has_only_written_pages((7 << 40) + (index << 30))));
    }

    #[test]
    fn region_has_only_its_saved_pages_and_merges_again() {
        const WRITABLE: i32 = PROT_READ | PROT_WRITE;
        for (start, reserved_bytes) in [(5 << 40, 0), (6 << 40, 8 * HUGE_PAGE_BYTES)] {
            let get_pages = |pages: Range<usize>| {
                start + pages.start * PAGE_BYTES..start + pages.end * PAGE_BYTES
            };
            let create_mapping = |pages, protection, saved_count| SavedMapping {
                range: get_pages(pages),
                protection,
                is_shared: false,
                backing: Backing::Zeros,
                saved_bytes: saved_count * PAGE_BYTES,
                guard_pages: Vec::new(),
                modified_pages: Vec::new(),
                hidden_pages: Vec::new(),
                tail: Default::default(),
            };
            let mappings = [
                create_mapping(0..2048, WRITABLE, 1500),
                create_mapping(2048..2049, PROT_NONE, 0),
                create_mapping(2049..3072, WRITABLE, 100),
            ];
            let extents = sort_extents(&[2600..2700, 700..1400, 0..700, 1900..2000].map(get_pages));
            let region = AnonymousRegion(&mappings);
            region.create(&extents, &mut PageReserve::allocate(reserved_bytes, || true)).unwrap();
            // SAFETY: the extents are new and writable.
            unsafe {
                exclude_partial_blocks(&extents);
                extents.iter().for_each(|it| (it.start as *mut u8).write_bytes(1, it.len()));
            }
            region.finish(&extents);
            let range = region.get_range();
            assert_eq!(
                PageMap::open().unwrap().classify_pages(range.clone()).unwrap().private_pages,
                extents
            );
            protect_range(&range, WRITABLE).unwrap();
            // SAFETY: the call only extends the region.
            let result =
                unsafe { invoke(libc::SYS_mremap, [start, range.len(), 2 * range.len(), 0]) };
            assert_eq!(result as usize, start);
        }
    }
}
