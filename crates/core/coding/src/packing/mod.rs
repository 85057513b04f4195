//! Packs pages without loss, at about the rate of the memory.
//!
//! A *packed stream* is the concatenation of one record per page. A record depends only on its page,
//! so any range of the stream can be produced from live memory, and the stream needs no buffer before
//! its epoch is saved. journal/packed-images.md compares the code with libraries.

mod codec;
mod page;
mod sharing;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::ops::Range;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use self::codec::FASTEST_CODEC;
pub use self::page::{PAGE_BYTES, Page};
use self::page::{RECORD_CAPACITY, Record};
pub use self::sharing::PageSelection;
use crate::parallel::{BATCH_SEGMENTS, run_on_threads};
use crate::{
    ChecksumMismatch, SEGMENT_BYTES, SegmentHasher, SegmentTable, SlotOffer, SnapshotView,
    compute_checksum, gather_with_checksums,
};

/// One in this many pages shows whether packing is worthwhile. It is prime, unlike array strides.
const SAMPLING_INTERVAL: usize = 251;
/// Packing must save this fraction of the sample.
const MIN_SAVING_DIVISOR: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct RecordStart {
    page_index: usize,
    offset: usize,
}

/// Locates the records of a packed stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackingIndex {
    /// For each segment of the stream, the record that contains its first byte.
    starts: Vec<RecordStart>,
    /// Where a further record would start.
    end: RecordStart,
    /// The sorted indexes of the pages that a holder process shares with the rank.
    shared_pages: Vec<Range<usize>>,
}

/// Consecutive pages that need not be adjacent in memory.
pub struct PageList<'a> {
    /// Each piece, after the index at which it ends.
    pieces: Vec<(usize, &'a [Page])>,
}

impl<'a> PageList<'a> {
    /// # Panics
    /// Unless each of `regions` consists of whole pages.
    pub fn new(regions: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let pieces = regions.into_iter().scan(0, |end, region| {
            let (pages, remainder) = region.as_chunks();
            assert!(remainder.is_empty(), "a region of {} bytes has a partial page", region.len());
            *end += pages.len();
            Some((*end, pages))
        });
        Self { pieces: pieces.collect() }
    }

    fn iterate_from(&self, first_index: usize) -> impl Iterator<Item = &'a Page> {
        let pieces = &self.pieces[self.pieces.partition_point(|(end, _)| *end <= first_index)..];
        pieces
            .iter()
            .flat_map(move |&(end, pages)| &pages[first_index.saturating_sub(end - pages.len())..])
    }

    /// Returns whether a sample of the pages gets shorter by packing.
    pub fn is_packable(&self) -> bool {
        let (mut record, mut packed_bytes, mut sampled_bytes) = ([0; RECORD_CAPACITY], 0, 0);
        for page in self.iterate_from(0).step_by(SAMPLING_INTERVAL) {
            packed_bytes += FASTEST_CODEC.pack_page(page, &mut record);
            sampled_bytes += PAGE_BYTES;
        }
        packed_bytes < sampled_bytes - sampled_bytes / MIN_SAVING_DIVISOR
    }

    /// Passes the packed stream to `hasher`, and stores nothing but its index.
    pub fn build_index(&self, hasher: &mut SegmentHasher) -> PackingIndex {
        let (mut index, mut record) = (PackingIndex::default(), [0; RECORD_CAPACITY]);
        for page in self.iterate_from(0) {
            let (start, length) = (index.end, FASTEST_CODEC.pack_page(page, &mut record));
            hasher.update(&record[..length]);
            index.end =
                RecordStart { page_index: start.page_index + 1, offset: start.offset + length };
            index.starts.resize(index.end.offset.div_ceil(SEGMENT_BYTES), start);
        }
        index
    }

    /// Like `gather_into_slots` for the packed stream of `index`, followed by `trailer`. If a page has
    /// changed since `build_index`, so has a checksum. The slots of shared segments are not accessed.
    pub fn pack_into_slots(
        &self,
        index: &PackingIndex,
        trailer: &[u8],
        store: &mut [u8],
        offer: &SlotOffer,
        thread_count: usize,
    ) -> SegmentTable {
        let total_bytes = index.get_packed_bytes() + trailer.len();
        let slots = offer.free_slots[..total_bytes.div_ceil(SEGMENT_BYTES)].to_vec();
        let mut store: Vec<_> = store.chunks_exact_mut(SEGMENT_BYTES).map(Some).collect();
        let take_slot = |&slot| store[slot as usize].take().expect("a slot is offered once");
        let mut entries: Vec<_> = slots.iter().map(take_slot).map(|bytes| (bytes, 0)).collect();
        let batch_starts = (0..).step_by(BATCH_SEGMENTS * SEGMENT_BYTES);
        let batches = entries.chunks_mut(BATCH_SEGMENTS).zip(batch_starts);
        run_on_threads(batches, thread_count, |(entries, batch_start)| {
            let mut scratch = vec![0; SEGMENT_BYTES];
            let offsets = (batch_start..).step_by(SEGMENT_BYTES);
            for ((slot, checksum), offset) in entries.iter_mut().zip(offsets) {
                let segment = &mut scratch[..SEGMENT_BYTES.min(total_bytes - offset)];
                let (mut packer, rest) = index.create_packer(offset, segment);
                let pages = packer.page_indexes.clone();
                self.iterate_from(pages.start)
                    .take(pages.len())
                    .for_each(|page| packer.add_page(page));
                let trailer_offset = offset.saturating_sub(index.get_packed_bytes());
                rest.copy_from_slice(&trailer[trailer_offset..][..rest.len()]);
                *checksum = match index.is_segment_shared(offset / SEGMENT_BYTES) {
                    true => compute_checksum(segment),
                    false => gather_with_checksums([&*segment], slot)[0],
                };
            }
        });
        SegmentTable {
            slots,
            checksums: entries.into_iter().map(|(_, checksum)| checksum).collect(),
        }
    }
}

impl PackingIndex {
    pub fn get_packed_bytes(&self) -> usize {
        self.end.offset
    }

    pub fn get_unpacked_bytes(&self) -> usize {
        self.end.page_index * PAGE_BYTES
    }

    fn get_start(&self, segment_index: usize) -> RecordStart {
        self.starts.get(segment_index).copied().unwrap_or(self.end)
    }

    /// Returns a packer that fills `output` with the stream's bytes from `offset` on, and the rest of
    /// `output`, which lies beyond the end of the stream.
    pub fn create_packer<'a>(
        &self,
        offset: usize,
        output: &'a mut [u8],
    ) -> (RangePacker<'a>, &'a mut [u8]) {
        let (output, rest) =
            output.split_at_mut(self.end.offset.saturating_sub(offset).min(output.len()));
        let first = self.get_start(offset / SEGMENT_BYTES);
        let last = self.get_start((offset + output.len()).div_ceil(SEGMENT_BYTES));
        let page_indexes = match output.is_empty() {
            true => 0..0,
            false => first.page_index..self.end.page_index.min(last.page_index + 1),
        };
        (RangePacker { page_indexes, skipped_bytes: offset - first.offset, output }, rest)
    }

    /// Verifies the stream at the start of `snapshot`, and unpacks it into `regions`, on up to
    /// `thread_count` threads. Each calls `prepare` for a piece of at most 2 MiB before it fills
    /// that piece. After an error the contents of `regions` are unspecified. It fills only the pages
    /// of `selection`.
    ///
    /// # Panics
    /// Unless `regions` consist of exactly the pages of the stream.
    pub fn unpack_verified<'r>(
        &self,
        selection: PageSelection,
        snapshot: &SnapshotView,
        regions: impl IntoIterator<Item = &'r mut [u8]>,
        thread_count: usize,
        prepare: impl Fn(&[u8]) + Sync,
    ) -> Result<(), ChecksumMismatch> {
        let mut regions = regions.into_iter().map(|region| region.as_chunks_mut().0);
        let (mut region, mut batches): (&mut [Page], _) = (&mut [], Vec::new());
        let selections =
            Vec::from_iter((0..self.starts.len()).map(|index| self.select_records(index)));
        let runs = selections.chunk_by(|left, right| left == right);
        let mut end_index = 0;
        for batch in runs.flat_map(|run| run.chunks(BATCH_SEGMENTS)) {
            let start = self.starts[end_index];
            end_index += batch.len();
            let end = self.get_start(end_index);
            let (mut missing_count, mut pieces) = (end.page_index - start.page_index, Vec::new());
            while missing_count > 0 {
                if region.is_empty() {
                    region = regions.next().expect("the regions are shorter than the stream");
                }
                let count = missing_count.min(region.len());
                let pages = region.split_off_mut(..count).expect("the region has these pages");
                pieces.extend(pages.chunks_mut(BATCH_SEGMENTS * SEGMENT_BYTES / PAGE_BYTES));
                missing_count -= count;
            }
            if batch[0] == selection {
                batches.push((start.offset..end.offset, pieces));
            }
        }
        assert!(
            region.is_empty() && regions.all(|region| region.is_empty()),
            "the regions are longer than the stream"
        );
        let mismatch = OnceLock::new();
        run_on_threads(batches.into_iter(), thread_count, |(records, pieces)| {
            let pieces = pieces.into_iter().inspect(|pages| prepare(pages.as_flattened()));
            if let Err(error) = unpack_records(snapshot, records, pieces.flatten()) {
                mismatch.get_or_init(|| error);
            }
        });
        mismatch.into_inner().map_or(Ok(()), Err)
    }
}

/// Verifies the whole records in the range `records` of `snapshot`, and unpacks them into `pages`, one
/// page at a time.
pub fn unpack_records<'r>(
    snapshot: &SnapshotView,
    mut records: Range<usize>,
    pages: impl Iterator<Item = &'r mut Page>,
) -> Result<(), ChecksumMismatch> {
    let (mut window, mut position) = (Vec::new(), 0);
    for page in pages {
        while window.len() - position < RECORD_CAPACITY {
            window.drain(..std::mem::take(&mut position));
            let end = records.end.min((records.start + 1).next_multiple_of(SEGMENT_BYTES));
            match records.is_empty() {
                true => window.resize(RECORD_CAPACITY, 0),
                false => snapshot.append_verified(records.start..end, &mut window)?,
            }
            records.start = end;
        }
        let record = window[position..].first_chunk().expect("the window was refilled");
        position += FASTEST_CODEC.unpack_page(record, page);
    }
    Ok(())
}

/// Produces a range of a packed stream from the pages that it depends on.
pub struct RangePacker<'a> {
    /// The pages that `add_page` must receive, in order.
    pub page_indexes: Range<usize>,
    skipped_bytes: usize,
    output: &'a mut [u8],
}

impl RangePacker<'_> {
    pub fn add_page(&mut self, page: &Page) {
        let length = match self.output.first_chunk_mut() {
            Some(record) if self.skipped_bytes == 0 => FASTEST_CODEC.pack_page(page, record),
            _ => {
                let mut record: Record = [0; RECORD_CAPACITY];
                let record_bytes = FASTEST_CODEC.pack_page(page, &mut record);
                let start = self.skipped_bytes.min(record_bytes);
                self.skipped_bytes -= start;
                let length = self.output.len().min(record_bytes - start);
                self.output[..length].copy_from_slice(&record[start..][..length]);
                length
            }
        };
        self.output = &mut std::mem::take(&mut self.output)[length..];
    }
}
