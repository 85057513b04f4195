//! Reads a snapshot whose segments need not be adjacent in memory.

use std::ops::Range;
use std::sync::OnceLock;

use crate::copy::copy_with_checksums;
use crate::parallel::{BATCH_SEGMENTS, run_on_threads, split_into_units};
use crate::{ChecksumMismatch, SEGMENT_BYTES, compute_checksum};

pub struct SnapshotView<'a> {
    segments: Vec<&'a [u8]>,
    checksums: &'a [u64],
}

impl<'a> SnapshotView<'a> {
    fn new(segments: impl IntoIterator<Item = &'a [u8]>, checksums: &'a [u64]) -> Self {
        Self { segments: segments.into_iter().collect(), checksums }
    }

    pub fn from_bytes(bytes: &'a [u8], checksums: &'a [u64]) -> Self {
        Self::new(bytes.chunks(SEGMENT_BYTES), checksums)
    }

    /// Returns the snapshot of `length` bytes whose slots `read_slot` returns by segment index.
    pub fn from_slots(
        length: usize,
        checksums: &'a [u64],
        read_slot: impl Fn(usize) -> &'a [u8],
    ) -> Self {
        let starts = (0..length).step_by(SEGMENT_BYTES).enumerate();
        let read_segment = |(index, start)| &read_slot(index)[..SEGMENT_BYTES.min(length - start)];
        Self::new(starts.map(read_segment), checksums)
    }

    pub fn get_length(&self) -> usize {
        self.segments.iter().map(|segment| segment.len()).sum()
    }

    /// Returns the bytes in `range`, after verifying the segments that hold them.
    pub fn read_verified(&self, range: Range<usize>) -> Result<Vec<u8>, ChecksumMismatch> {
        let mut bytes = Vec::new();
        self.append_verified(range, &mut bytes).map(|()| bytes)
    }

    /// Like `read_verified`, but appends to `bytes`.
    pub(crate) fn append_verified(
        &self,
        range: Range<usize>,
        bytes: &mut Vec<u8>,
    ) -> Result<(), ChecksumMismatch> {
        for segment_index in range.start / SEGMENT_BYTES..range.end.div_ceil(SEGMENT_BYTES) {
            let (segment, start) = (self.segments[segment_index], segment_index * SEGMENT_BYTES);
            if compute_checksum(segment) != self.checksums[segment_index] {
                return Err(ChecksumMismatch { segment_index });
            }
            let end = SEGMENT_BYTES.min(range.end - start);
            bytes.extend_from_slice(&segment[range.start.saturating_sub(start)..end]);
        }
        Ok(())
    }

    /// Like `scatter_verified` for disjoint `regions`, on up to `thread_count` threads. Each calls
    /// `prepare` for a piece of at most 2 MiB before it fills that piece.
    pub fn scatter_in_parallel<'r>(
        &self,
        regions: impl IntoIterator<Item = &'r mut [u8]>,
        thread_count: usize,
        prepare: impl Fn(&[u8]) + Sync,
    ) -> Result<(), ChecksumMismatch> {
        let mut batches =
            split_into_units(regions, BATCH_SEGMENTS * SEGMENT_BYTES, <[u8]>::split_at_mut);
        let batch_count = self.segments.len().div_ceil(BATCH_SEGMENTS);
        assert!(batches.len() <= batch_count, "the snapshot is shorter than the regions");
        batches.resize_with(batch_count, Vec::new);
        let mismatch = OnceLock::new();
        let batches = batches.into_iter().zip((0..).step_by(BATCH_SEGMENTS));
        run_on_threads(batches, thread_count, |(pieces, first_index)| {
            let indexes = first_index..self.segments.len().min(first_index + BATCH_SEGMENTS);
            let view =
                Self::new(self.segments[indexes.clone()].iter().copied(), &self.checksums[indexes]);
            if let Err(error) =
                view.scatter_verified(pieces.into_iter().inspect(|piece| prepare(piece)))
            {
                mismatch.get_or_init(|| first_index + error.segment_index);
            }
        });
        mismatch
            .into_inner()
            .map_or(Ok(()), |segment_index| Err(ChecksumMismatch { segment_index }))
    }

    /// Fills `regions` from consecutive bytes, and verifies the whole snapshot. After an error the
    /// contents of `regions` are unspecified.
    ///
    /// # Panics
    /// If the snapshot is shorter than the concatenation of `regions`.
    pub fn scatter_verified<'r>(
        &self,
        regions: impl IntoIterator<Item = &'r mut [u8]>,
    ) -> Result<(), ChecksumMismatch> {
        let (mut regions, mut segments) = (regions.into_iter(), self.segments.iter());
        let (mut region, mut segment): (&mut [u8], &[u8]) = (&mut [], &[]);
        let actual = copy_with_checksums(std::iter::from_fn(|| {
            while region.is_empty() {
                region = regions.next()?;
            }
            if segment.is_empty() {
                segment = segments.next().expect("the snapshot is shorter than the regions");
            }
            let length = region.len().min(segment.len());
            segment.split_off(..length).zip(region.split_off_mut(..length))
        }));
        (0..actual.len().max(self.checksums.len()))
            .find(|&index| actual.get(index) != self.checksums.get(index))
            .map_or(Ok(()), |segment_index| Err(ChecksumMismatch { segment_index }))
    }
}
