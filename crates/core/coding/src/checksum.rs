//! XXH3-64 checksums of fixed-size segments.

use std::hash::Hasher;

use twox_hash::XxHash3_64;

/// The length of every segment of a byte string, except that the last one can be shorter.
pub const SEGMENT_BYTES: usize = 64 * 1024;

/// A segment whose bytes differ from those that were checksummed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("segment {segment_index} does not match its checksum")]
pub struct ChecksumMismatch {
    pub segment_index: usize,
}

pub fn compute_checksum(bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot(bytes)
}

/// Returns one checksum per segment of `bytes`; none if `bytes` is empty.
pub fn compute_segment_checksums(bytes: &[u8]) -> Vec<u64> {
    bytes.chunks(SEGMENT_BYTES).map(compute_checksum).collect()
}

/// Computes `compute_segment_checksums` of a concatenation from its pieces.
#[derive(Default)]
pub struct SegmentHasher {
    segment: XxHash3_64,
    segment_bytes: usize,
    checksums: Vec<u64>,
}

impl SegmentHasher {
    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let missing_bytes = SEGMENT_BYTES - self.segment_bytes;
            let (head, tail) = bytes.split_at(missing_bytes.min(bytes.len()));
            self.segment.write(head);
            self.segment_bytes = (self.segment_bytes + head.len()) % SEGMENT_BYTES;
            if head.len() == missing_bytes {
                self.checksums.push(std::mem::take(&mut self.segment).finish());
            }
            bytes = tail;
        }
    }

    pub fn finish(mut self) -> Vec<u64> {
        if self.segment_bytes > 0 {
            self.checksums.push(self.segment.finish());
        }
        self.checksums
    }
}
