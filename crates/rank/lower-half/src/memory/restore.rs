//! Replaces the upper half's memory by that of an image.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use libc::{MAP_ANONYMOUS, MAP_FIXED_NOREPLACE, MAP_NORESERVE, MAP_PRIVATE, PROT_READ, PROT_WRITE};
use respare_coding::{ChecksumMismatch, PackingIndex, PageSelection, SnapshotView};
use respare_image_abi::WINDOW;
use respare_image_abi::layout_addresses::write_layout_addresses;
use respare_image_abi::system_call::{check_result, invoke};
use respare_image_abi::vdso::{MovedCode, VdsoMappings};

use super::anonymous_region::{
    AnonymousRegion, exclude_partial_blocks, is_same_region, sort_extents,
};
use super::name_service::INVALID_HEADER;
use super::shared_zeros::join_objects;
use super::{AddressSpace, Backing, FileCatalog, PageReserve, SavedMapping, subtract_ranges};

/// `vm.mmap_min_addr` protects the first pages.
const UPPER_ADDRESSES: Range<usize> = 0x1_0000..0x7fff_ffff_f000;
const MADV_GUARD_INSTALL: usize = 102;

pub(crate) struct MemoryRestorer {
    vdso: VdsoMappings,
    /// The addresses that the upper half can use.
    upper_ranges: Vec<Range<usize>>,
}

impl MemoryRestorer {
    /// # Safety
    /// No thread uses the upper half any more.
    pub unsafe fn new(runtime_ranges: impl Iterator<Item = Range<usize>>) -> io::Result<Self> {
        let vdso = VdsoMappings::read()?;
        let mut holes = Vec::from_iter(vdso.iterate_real_ranges());
        holes.extend(runtime_ranges.chain([WINDOW]));
        holes.sort_by_key(|range| range.start);
        let restorer = Self { vdso, upper_ranges: subtract_ranges(UPPER_ADDRESSES, &holes) };
        restorer.remove_mappings().map(|()| restorer)
    }

    pub fn has_moved_vdso(&self) -> bool {
        self.vdso.is_moved()
    }

    pub fn remove_mappings(&self) -> io::Result<()> {
        self.upper_ranges.iter().try_for_each(|range| {
            // SAFETY: no thread uses the upper half while `self` exists.
            check_result(unsafe { invoke(libc::SYS_munmap, [range.start, range.len()]) }).map(drop)
        })
    }

    /// Creates the mappings of `space`. An error completes "cannot restore rank N: ...".
    pub fn create_mappings(
        &self,
        space: &AddressSpace,
        catalog: &FileCatalog,
        mut reserve: PageReserve,
    ) -> Result<(), String> {
        space.layout.vdso.check_restore(&self.vdso)?;
        catalog.record_initial_files(&space.files);
        // The mappings of one file are adjacent, so one descriptor at a time suffices.
        let mut open_file = None;
        let extents = sort_extents(&space.extents);
        for mappings in space.mappings.chunk_by(is_same_region) {
            let mapping = &mappings[0];
            if mapping.is_private_memory() {
                let result = AnonymousRegion(mappings).create(&extents, &mut reserve);
                result.map_err(|error| mapping.describe_error(error))?;
                continue;
            }
            let source = match mapping.backing {
                Backing::File { index, offset } => {
                    let file = match open_file.take() {
                        Some((open_index, file)) if open_index == index => file,
                        _ => catalog.open_file(&space.files[index])?,
                    };
                    Some((&open_file.insert((index, file)).1, offset))
                }
                _ => None,
            };
            mapping.create(source).map_err(|error| mapping.describe_error(error))?;
        }
        drop(reserve);
        join_objects(&space.mappings)
            .map_err(|error| format!("cannot map its shared anonymous memory: {error}"))?;
        // SAFETY: the extents are mapped for writing, and will be overwritten.
        unsafe { exclude_partial_blocks(&extents) };
        Ok(())
    }

    /// Copies the saved pages into the mappings, and verifies every byte of them.
    pub fn fill_mappings(
        &self,
        space: &AddressSpace,
        image: &SnapshotView,
        packing: Option<(&PackingIndex, PageSelection)>,
        thread_count: usize,
    ) -> Result<(), ChecksumMismatch> {
        // SAFETY: the pages are mapped for writing, extents are disjoint, and nothing else refers
        // to them.
        let pieces = space.extents.iter().map(|extent| unsafe {
            std::slice::from_raw_parts_mut(extent.start as *mut u8, extent.len())
        });
        let populate_pages = |piece: &[u8]| {
            let start = piece.as_ptr().addr();
            advise_range(&(start..start + piece.len()), libc::MADV_POPULATE_WRITE);
        };
        if let Some((index, selection)) = packing {
            return index.unpack_verified(selection, image, pieces, thread_count, populate_pages);
        }
        let page_bytes: usize = space.extents.iter().map(Range::len).sum();
        let mut trailer = vec![0; image.get_length() - page_bytes];
        image.scatter_in_parallel(pieces.chain([&mut trailer[..]]), thread_count, populate_pages)
    }

    /// Copies `pages`, the bytes of all extents, into the mappings.
    pub fn copy_pages(&self, space: &AddressSpace, mut pages: &[u8]) {
        for extent in &space.extents {
            let bytes = pages.split_off(..extent.len()).expect("an image has all its pages");
            // SAFETY: the pages are mapped for writing, and nothing else refers to them.
            unsafe { (extent.start as *mut u8).copy_from(bytes.as_ptr(), bytes.len()) };
        }
    }

    /// Gives the mappings their protection, tells the kernel where the heap is, and redirects the saved vDSO.
    pub fn finish(self, space: &AddressSpace) -> Result<Option<MovedCode>, String> {
        let regions =
            space.mappings.chunk_by(is_same_region).filter(|it| it[0].is_private_memory());
        let extents = sort_extents(&space.extents);
        regions.for_each(|mappings| AnonymousRegion(mappings).finish(&extents));
        for mapping in &space.mappings {
            if mapping.backing == Backing::FileCopy {
                mapping.map_file_copy().map_err(|error| mapping.describe_error(error))?;
            }
            mapping.install_guard_pages().map_err(|error| mapping.describe_error(error))?;
            if mapping.get_initial_protection() != mapping.protection {
                let result = protect_range(&mapping.range, mapping.protection);
                result.map_err(|error| mapping.describe_error(error))?;
            }
        }
        write_layout_addresses(space.layout.addresses, &[])
            .map_err(|error| format!("cannot move its heap: {error}"))?;
        space
            .layout
            .vdso
            .restore(&self.vdso)
            .map_err(|error| format!("cannot redirect its vDSO: {error}"))
    }
}

impl SavedMapping {
    pub(super) fn get_initial_protection(&self) -> i32 {
        let is_written = self.saved_bytes > 0 || self.backing == Backing::InvalidCache;
        if is_written { PROT_READ | PROT_WRITE } else { self.protection }
    }

    fn create(&self, source: Option<(&File, u64)>) -> io::Result<()> {
        let sharing = if self.is_shared { libc::MAP_SHARED } else { MAP_PRIVATE };
        let map_with = |flags| map_range(&self.range, self.get_initial_protection(), flags, source);
        match self.backing {
            Backing::Zeros
            | Backing::SharedZeros { .. }
            | Backing::FileCopy
            | Backing::File { .. } => map_with(sharing | MAP_NORESERVE),
            Backing::Stack => map_with(sharing | MAP_NORESERVE | libc::MAP_GROWSDOWN),
            Backing::HugePages { page_bytes } => {
                // The call reserves the pages, so that it fails if the host has too few.
                let size = (page_bytes.ilog2() as i32) << libc::MAP_HUGE_SHIFT;
                map_with(sharing | libc::MAP_HUGETLB | size).or_else(|_| {
                    map_with(sharing | MAP_NORESERVE)?;
                    advise_range(&self.range, libc::MADV_HUGEPAGE);
                    Ok(())
                })
            }
            Backing::InvalidCache => map_with(MAP_PRIVATE).map(|()| {
                // SAFETY: the new mapping is writable, and has at least one page.
                unsafe { (self.range.start as *mut [i32; _]).write(INVALID_HEADER) }
            }),
        }
    }

    fn install_guard_pages(&self) -> io::Result<()> {
        self.guard_pages.iter().try_for_each(|pages| {
            let arguments = [pages.start, pages.len(), MADV_GUARD_INSTALL];
            // SAFETY: the pages had no content.
            check_result(unsafe { invoke(libc::SYS_madvise, arguments) }).map(drop)
        })
    }

    fn describe_error(&self, error: io::Error) -> String {
        format!("cannot map {} bytes at {:#x}: {error}", self.range.len(), self.range.start)
    }
}

pub(super) fn protect_range(range: &Range<usize>, protection: i32) -> io::Result<()> {
    let arguments = [range.start, range.len(), protection as usize];
    // SAFETY: no thread uses the upper half.
    check_result(unsafe { invoke(libc::SYS_mprotect, arguments) }).map(drop)
}

pub(super) fn map_range(
    range: &Range<usize>,
    protection: i32,
    flags: i32,
    source: Option<(&File, u64)>,
) -> io::Result<()> {
    let (descriptor, offset) = source.map_or((-1, 0), |(file, offset)| (file.as_raw_fd(), offset));
    let flags = flags | MAP_FIXED_NOREPLACE | if source.is_none() { MAP_ANONYMOUS } else { 0 };
    let (protection, flags) = (protection as usize, flags as usize);
    let arguments =
        [range.start, range.len(), protection, flags, descriptor as usize, offset as usize];
    // SAFETY: the call replaces no mapping.
    check_result(unsafe { invoke(libc::SYS_mmap, arguments) }).map(drop)
}

/// The advice affects only speed, so a refusal by the kernel is not an error.
pub(super) fn advise_range(range: &Range<usize>, advice: i32) {
    // SAFETY: only pages whose bytes are not needed are discarded.
    unsafe { invoke(libc::SYS_madvise, [range.start, range.len(), advice as usize]) };
}
