//! The mapping from a shard's segment indexes to bytes of its parts.

use std::ops::Range;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use respare_coding::SEGMENT_BYTES;
use respare_shard::{Part, ReadError, SegmentRun, Shard};

/// Numbers the segments of all parts. The code combines the segments of equal index.
#[derive(Clone, Debug)]
pub struct ShardLayout {
    part_lengths: Vec<usize>,
    /// Each run, after the index at which it ends.
    runs: Vec<(usize, SegmentRun)>,
    /// One bit per segment, which is set for a short one.
    short_segments: FixedBitSet,
}

impl ShardLayout {
    /// `order` lists every segment of the parts once.
    pub fn new(part_lengths: Vec<usize>, order: &[SegmentRun]) -> Self {
        let segment_count = order.iter().map(|run| run.segments.len()).sum();
        let (mut runs, mut end) = (Vec::new(), 0);
        let mut short_segments = FixedBitSet::with_capacity(segment_count);
        for run in order.iter().filter(|run| !run.segments.is_empty()) {
            end += run.segments.len();
            let is_short = run.segments.end * SEGMENT_BYTES > part_lengths[run.part_index];
            short_segments.set(end - 1, is_short);
            runs.push((end, run.clone()));
        }
        Self { part_lengths, runs, short_segments }
    }

    pub fn for_consecutive_parts(part_lengths: Vec<usize>) -> Self {
        let order = SegmentRun::list_whole_parts(part_lengths.iter().copied());
        Self::new(part_lengths, &order)
    }

    /// Returns the layout in which each segment is as long as the longest among `workers`. Each
    /// part is either a run of full segments or one short segment.
    pub fn for_parity(workers: &[ShardLayout]) -> Self {
        let segment_count = workers.iter().map(Self::get_segment_count).max().unwrap_or(0);
        let find_max_length = |index| {
            let lengths = workers.iter().map(|worker| worker.get_segment_length(index));
            lengths.clone().find(|&length| length == SEGMENT_BYTES).or_else(|| lengths.max())
        };
        let lengths: Vec<_> = (0..segment_count).filter_map(find_max_length).collect();
        let runs = lengths.chunk_by(|&left, &right| left.min(right) == SEGMENT_BYTES);
        Self::for_consecutive_parts(runs.map(|run| run.iter().sum()).collect())
    }

    pub fn get_part_lengths(&self) -> &[usize] {
        &self.part_lengths
    }

    pub fn get_segment_count(&self) -> usize {
        self.short_segments.len()
    }

    /// Returns the part of segment `index`, and its offsets within that part.
    pub fn locate_segment(&self, index: usize) -> Option<(usize, Range<usize>)> {
        let (end, run) = self.runs.get(self.runs.partition_point(|(end, _)| *end <= index))?;
        let start = (run.segments.end - (end - index)) * SEGMENT_BYTES;
        Some((run.part_index, start..self.part_lengths[run.part_index].min(start + SEGMENT_BYTES)))
    }

    /// Returns 0 for a segment that does not exist.
    pub fn get_segment_length(&self, index: usize) -> usize {
        match index < self.get_segment_count() && !self.short_segments.contains(index) {
            true => SEGMENT_BYTES,
            false => self.locate_segment(index).map_or(0, |(_, bytes)| bytes.len()),
        }
    }

    /// Returns whether all segments have equal lengths, wherever the parts end.
    pub fn has_same_segments(&self, other: &Self) -> bool {
        (0..self.get_segment_count().max(other.get_segment_count()))
            .all(|index| self.get_segment_length(index) == other.get_segment_length(index))
    }
}

/// A shard whose segments are accessed by index.
pub struct IndexedShard {
    pub shard: Arc<Shard>,
    pub layout: ShardLayout,
}

impl IndexedShard {
    pub fn new(shard: &Arc<Shard>) -> Arc<Self> {
        let lengths = shard.get_parts().iter().map(|part| part.get_manifest().length).collect();
        let layout = ShardLayout::new(lengths, shard.get_segment_order());
        Arc::new(Self { shard: Arc::clone(shard), layout })
    }

    pub fn find_segment(&self, index: usize) -> Option<Segment<'_>> {
        let (part_index, bytes) = self.layout.locate_segment(index)?;
        let part = &self.shard.get_parts()[part_index];
        Some(Segment { part, start: bytes.start, end: bytes.end })
    }

    pub fn get_segment(&self, index: usize) -> Segment<'_> {
        self.find_segment(index).expect("the plan lists only existing segments")
    }
}

#[derive(Clone, Copy)]
pub struct Segment<'a> {
    pub part: &'a Part,
    /// Offsets within the part.
    pub start: usize,
    pub end: usize,
}

impl<'a> Segment<'a> {
    pub fn get_length(self) -> usize {
        self.end - self.start
    }

    pub fn get_checksum(self) -> u64 {
        self.part.get_manifest().checksums[self.start / SEGMENT_BYTES]
    }

    pub fn read_unverified(self, scratch: &'a mut Vec<u8>) -> Result<&'a [u8], ReadError> {
        self.part.read_range(self.start..self.end, scratch)
    }

    pub fn read_verified(self, scratch: &'a mut Vec<u8>) -> Result<&'a [u8], ReadError> {
        self.part.read_segment(self.start / SEGMENT_BYTES, scratch)
    }
}
