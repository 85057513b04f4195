//! The mapping from a shard's segment indexes to bytes of its parts.

use std::ops::Range;

use respare_coding::SEGMENT_BYTES;
use respare_shard::{Part, Shard};

/// Consecutive segments of one part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Span {
    pub part_index: usize,
    /// Offsets within the part. The start is a multiple of `SEGMENT_BYTES`.
    pub bytes: Range<usize>,
}

impl Span {
    /// Returns the indexes of the segments within the part.
    pub fn get_part_segments(&self) -> Range<usize> {
        self.bytes.start / SEGMENT_BYTES..self.bytes.end.div_ceil(SEGMENT_BYTES)
    }
}

/// Numbers the segments of all parts consecutively. The code combines the segments of equal index.
#[derive(Clone, Debug)]
pub struct ShardLayout {
    part_lengths: Vec<usize>,
    /// The index of each part's first segment, followed by the segment count.
    first_segments: Vec<usize>,
}

impl ShardLayout {
    pub fn new(part_lengths: impl IntoIterator<Item = usize>) -> Self {
        let part_lengths: Vec<_> = part_lengths.into_iter().collect();
        let mut first_segments = vec![0];
        for (index, length) in part_lengths.iter().enumerate() {
            first_segments.push(first_segments[index] + length.div_ceil(SEGMENT_BYTES));
        }
        Self { part_lengths, first_segments }
    }

    pub fn for_shard(shard: &Shard) -> Self {
        Self::new(shard.get_parts().iter().map(|part| part.get_manifest().length))
    }

    /// Returns the layout in which each segment is as long as the longest among `workers`. Each
    /// part is either a run of full segments or one short segment.
    pub fn for_parity(workers: &[ShardLayout]) -> Self {
        let mut lengths = vec![0; workers.iter().map(Self::get_segment_count).max().unwrap_or(0)];
        for worker in workers {
            let worker_lengths = worker.iterate_segment_lengths(0..worker.get_segment_count());
            lengths
                .iter_mut()
                .zip(worker_lengths)
                .for_each(|(max, length)| *max = length.max(*max));
        }
        let runs = lengths.chunk_by(|&left, &right| left.min(right) == SEGMENT_BYTES);
        Self::new(runs.map(|run| run.iter().sum()))
    }

    pub fn get_part_lengths(&self) -> &[usize] {
        &self.part_lengths
    }

    pub fn get_segment_count(&self) -> usize {
        self.first_segments[self.part_lengths.len()]
    }

    /// Returns the nonempty spans of those of `segments` that exist, in order.
    pub fn iterate_spans(&self, segments: Range<usize>) -> impl Iterator<Item = Span> {
        let first_part = self.first_segments.partition_point(|&first| first <= segments.start) - 1;
        (first_part..self.part_lengths.len())
            .take_while(move |&part_index| self.first_segments[part_index] < segments.end)
            .map(move |part_index| {
                let get_offset = |segment: usize| {
                    let segment = segment.saturating_sub(self.first_segments[part_index]);
                    (segment * SEGMENT_BYTES).min(self.part_lengths[part_index])
                };
                Span { part_index, bytes: get_offset(segments.start)..get_offset(segments.end) }
            })
            .filter(|span| !span.bytes.is_empty())
    }

    pub fn iterate_segment_lengths(&self, segments: Range<usize>) -> impl Iterator<Item = usize> {
        self.iterate_spans(segments).flat_map(|Span { bytes, .. }| {
            bytes
                .clone()
                .step_by(SEGMENT_BYTES)
                .map(move |start| SEGMENT_BYTES.min(bytes.end - start))
        })
    }

    /// Returns each segment as its part of `shard` and its index within that part.
    pub fn iterate_segments<'a>(
        &self,
        shard: &'a Shard,
        segments: Range<usize>,
    ) -> impl Iterator<Item = (&'a Part, usize)> {
        self.iterate_spans(segments).flat_map(|span| {
            let part = &shard.get_parts()[span.part_index];
            span.get_part_segments().map(move |index| (part, index))
        })
    }

    pub fn count_bytes(&self, segments: Range<usize>) -> usize {
        self.iterate_spans(segments).map(|span| span.bytes.len()).sum()
    }

    pub fn count_segments(&self, segments: Range<usize>) -> usize {
        segments.end.min(self.get_segment_count()).saturating_sub(segments.start)
    }

    /// Returns whether all segments have equal lengths, wherever the parts end.
    pub fn has_same_segments(&self, other: &Self) -> bool {
        let segments = 0..self.get_segment_count().max(other.get_segment_count());
        self.iterate_segment_lengths(segments.clone()).eq(other.iterate_segment_lengths(segments))
    }
}
