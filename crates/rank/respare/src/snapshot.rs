//! The copies between a snapshot and a rank's regions.

use std::cell::OnceCell;
use std::iter::once;
use std::marker::PhantomData;
use std::slice;

use respare_coding::{
    ChecksumMismatch, PAGE_BYTES, PackingIndex, PageList, SegmentHasher, SegmentTable, SlotOffer,
    SnapshotView, gather_into_slots, unpack_records,
};
use respare_rank_ipc::{
    LiveSnapshot, MonotonicTime, RankMessage, RegionTable, SnapshotSize, choose_copy_thread_count,
    encode_header,
};

use crate::{Error, Result};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Named memory that is valid, and not accessed otherwise, during `'a`. Regions can overlap, so at
/// most one is borrowed as a mutable slice at a time.
#[derive(Clone, Copy)]
pub(crate) struct RegionView<'a> {
    name: &'a str,
    address: *mut u8,
    size: usize,
    memory: PhantomData<&'a mut [u8]>,
}

impl<'a> RegionView<'a> {
    pub fn from_slice(name: &'a str, bytes: &'a mut [u8]) -> Self {
        Self { name, address: bytes.as_mut_ptr(), size: bytes.len(), memory: PhantomData }
    }

    /// # Safety
    /// During `'a`, the `size` bytes at `address` are valid and no other thread accesses them.
    pub unsafe fn from_raw_parts(name: &'a str, address: *mut u8, size: usize) -> Self {
        let address = if size == 0 { std::ptr::dangling_mut() } else { address };
        Self { name, address, size, memory: PhantomData }
    }

    fn get_bytes(&self) -> &'a [u8] {
        // SAFETY: the constructors guarantee validity; no mutable slice exists outside `scatter_regions`.
        unsafe { slice::from_raw_parts(self.address, self.size) }
    }

    /// Returns the part that is packed, which is a multiple of `PAGE_BYTES`, and the rest.
    fn split_pages(&self) -> (&'a [u8], &'a [u8]) {
        self.get_bytes().split_at(self.size / PAGE_BYTES * PAGE_BYTES)
    }

    /// Asks for huge pages where they fit, which are faster to allocate and to copy.
    pub fn request_huge_pages(&self) {
        self.advise_pages(HUGE_PAGE_BYTES, libc::MADV_HUGEPAGE);
    }

    /// Allocates the pages. That is several times faster than one fault per page in a restore.
    pub fn populate_pages(&self) {
        self.advise_pages(rustix::param::page_size(), libc::MADV_POPULATE_WRITE);
    }

    /// Applies `advice` to the whole pages of `page_bytes` inside the region.
    fn advise_pages(&self, page_bytes: usize, advice: libc::c_int) {
        let start = self.address.addr().next_multiple_of(page_bytes);
        let end = (self.address.addr() + self.size) / page_bytes * page_bytes;
        if start < end {
            let address = self.address.with_addr(start).cast();
            // SAFETY: the range lies inside the region, and the advice changes none of its bytes.
            // It affects only speed, so a refusal is not an error.
            unsafe { libc::madvise(address, end - start, advice) };
        }
    }
}

/// The regions of a rank at one checkpoint call.
pub(crate) struct LiveState<'a> {
    header: Vec<u8>,
    regions: Vec<RegionView<'a>>,
    /// The index of the packed pages and the bytes that follow them, once the snapshot is packed.
    packing: OnceCell<(PackingIndex, Vec<u8>)>,
}

impl<'a> LiveState<'a> {
    pub fn new(regions: Vec<RegionView<'a>>) -> Self {
        let table: Vec<_> = regions.iter().map(|region| (region.name, region.size)).collect();
        Self { header: encode_header(&table), regions, packing: OnceCell::new() }
    }

    pub fn get_size(&self) -> SnapshotSize {
        let region_bytes = self.regions.iter().map(|region| region.size).sum();
        SnapshotSize { total_bytes: self.header.len() + region_bytes, region_bytes }
    }

    fn get_pieces(&self) -> impl Iterator<Item = &[u8]> {
        once(&self.header[..]).chain(self.regions.iter().map(RegionView::get_bytes))
    }

    fn iterate_pages(&self) -> impl Iterator<Item = &[u8]> {
        self.regions.iter().map(|region| region.split_pages().0)
    }

    /// Writes the snapshot to the offered slots of `store`, packed if it was described so.
    pub fn gather_regions(
        &self,
        store: &mut [u8],
        offer: &SlotOffer,
        max_thread_count: usize,
    ) -> SegmentTable {
        let thread_count = choose_copy_thread_count(self.get_size().total_bytes, max_thread_count);
        let Some((index, trailer)) = self.packing.get() else {
            return gather_into_slots(self.get_pieces(), store, offer, thread_count);
        };
        let pages = PageList::new(self.iterate_pages());
        pages.pack_into_slots(index, trailer, store, offer, thread_count)
    }

    /// Like `describe_live_memory`, but packs the regions if that makes them shorter. The agent reads
    /// the snapshot for as long as `self` exists.
    pub fn describe_packed_memory(&self) -> RankMessage {
        let (started_at, pages) = (MonotonicTime::now(), PageList::new(self.iterate_pages()));
        if !pages.is_packable() {
            return RankMessage::SnapshotDescribed(self.describe_live_memory());
        }
        let (mut hasher, mut trailer) = (SegmentHasher::default(), self.header.clone());
        let index = pages.build_index(&mut hasher);
        self.regions.iter().for_each(|region| trailer.extend(region.split_pages().1));
        trailer.extend((index.get_packed_bytes() as u64).to_le_bytes());
        hasher.update(&trailer);
        self.packing.set((index, trailer)).expect("a cut describes its snapshot once");
        let (index, trailer) = self.packing.get().expect("it was just set");
        let ranges = self.iterate_pages().chain([&trailer[..]]).map(|piece| {
            let start = piece.as_ptr().expose_provenance();
            start..start + piece.len()
        });
        let (header, ranges) = (Vec::new(), ranges.collect());
        let snapshot = LiveSnapshot { header, ranges, checksums: hasher.finish(), started_at };
        RankMessage::PackedSnapshotDescribed(snapshot, index.clone().into())
    }

    pub fn describe_live_memory(&self) -> LiveSnapshot {
        let started_at = MonotonicTime::now();
        let mut hasher = SegmentHasher::default();
        self.get_pieces().for_each(|piece| hasher.update(piece));
        let ranges = self.regions.iter().map(|region| {
            let start = region.address.expose_provenance();
            start..start + region.size
        });
        let (header, ranges) = (self.header.clone(), ranges.collect());
        LiveSnapshot { header, ranges, checksums: hasher.finish(), started_at }
    }
}

/// Returns `regions` in the saved order, after checking their names and sizes.
pub(crate) fn match_regions<'a>(
    table: &RegionTable,
    regions: &[RegionView<'a>],
) -> Result<Vec<RegionView<'a>>> {
    let mut ordered = vec![None; table.entries.len()];
    for region in regions {
        let RegionView { name, size, .. } = *region;
        let Some(index) = table.find_index(name) else {
            return Err(Error::Mismatch(format!(
                "region {name:?} is protected, but the epoch being resumed does not have it; \
                 protect it only if it has a saved size"
            )));
        };
        let saved_size = table.entries[index].1;
        if size != saved_size {
            return Err(Error::Mismatch(format!(
                "region {name:?} has {size} bytes, but was saved with {saved_size} bytes; \
                 give it the saved size before the restore"
            )));
        }
        ordered[index] = Some(*region);
    }
    let regions = ordered.into_iter().zip(&table.entries).map(|(region, (name, size))| {
        region.ok_or_else(|| {
            Error::Mismatch(format!(
                "region {name:?} was saved with {size} bytes, but is not protected; protect \
                 it before the restore"
            ))
        })
    });
    regions.collect()
}

/// Fills `regions`, which are in the saved order, and verifies every byte of `snapshot`.
pub(crate) fn scatter_regions(
    table: &RegionTable,
    snapshot: &SnapshotView,
    regions: &[RegionView<'_>],
) -> std::result::Result<(), ChecksumMismatch> {
    // SAFETY: the regions are valid, and each slice is dropped before the next is created.
    let slices = regions
        .iter()
        .map(|region| unsafe { slice::from_raw_parts_mut(region.address, region.size) });
    if table.packed_bytes == 0 {
        let mut header = vec![0; table.header_bytes];
        return snapshot.scatter_verified(once(&mut header[..]).chain(slices));
    }
    let trailer = snapshot.read_verified(table.packed_bytes..snapshot.get_length())?;
    let mut rests = &trailer[table.header_bytes..];
    for bytes in slices.clone() {
        let rest = bytes.as_chunks_mut::<PAGE_BYTES>().1;
        rest.copy_from_slice(rests.split_off(..rest.len()).expect("the trailer has each rest"));
    }
    let pages = slices.flat_map(|bytes| bytes.as_chunks_mut().0);
    unpack_records(snapshot, 0..table.packed_bytes, pages)
}
