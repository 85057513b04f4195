//! Reads a snapshot whose segments need not be adjacent in memory.

use std::ops::Range;

use crate::copy::copy_with_checksums;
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
        for segment_index in range.start / SEGMENT_BYTES..range.end.div_ceil(SEGMENT_BYTES) {
            let (segment, start) = (self.segments[segment_index], segment_index * SEGMENT_BYTES);
            if compute_checksum(segment) != self.checksums[segment_index] {
                return Err(ChecksumMismatch { segment_index });
            }
            let end = SEGMENT_BYTES.min(range.end - start);
            bytes.extend_from_slice(&segment[range.start.saturating_sub(start)..end]);
        }
        Ok(bytes)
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
