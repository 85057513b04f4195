//! The assignment of segments to reducers and lanes, which every participant computes alike.

use std::ops::Range;

use respare_coding::SEGMENT_BYTES;

use crate::layout::ShardLayout;
use crate::selection::{Method, Selection};
use crate::survey::Survey;

/// The segments that a reducer combines at once, chosen so that its buffers fit in the L2 cache.
pub const BLOCK_SEGMENTS: usize = 4;
/// Longer chunks save no system calls, because a socket buffer does not hold them.
const MAX_CHUNK_SEGMENTS: usize = 16;
/// Shorter chunks are used to give each reducer this many per lane, which evens out their loads.
const MIN_CHUNKS_PER_REDUCER: usize = 4;
/// The same at full speed between hosts. The destinations' links are idle during the first block of each reducer,
/// and the sources' links during the last.
const MIN_REMOTE_CHUNKS_PER_REDUCER: usize = 16;
/// A further lane is not worth its connections for fewer segments.
const MIN_LANE_SEGMENTS: usize = 128;

#[derive(Debug)]
pub struct Plan {
    /// The layouts of the sources, then those of the destinations.
    layouts: Vec<ShardLayout>,
    selection: Selection,
    /// The segment indexes whose results the reducers compute, in ascending order.
    reduced_indexes: Vec<usize>,
    lane_count: usize,
    chunk_segments: usize,
    /// The chunks of each source, as ascending ranges of `reduced_indexes`. They are dealt out to
    /// the lanes in turn.
    chunks: Vec<Vec<Range<usize>>>,
    loads: Vec<Load>,
}

impl Plan {
    /// `surveys` has one entry per source.
    pub fn new(
        layouts: Vec<ShardLayout>,
        surveys: &[Survey],
        is_incremental: bool,
        max_lane_count: usize,
        needs_short_pipeline: bool,
    ) -> Self {
        let counts = layouts[surveys.len()..].iter().map(ShardLayout::get_segment_count);
        let segment_count = counts.max().unwrap_or(0);
        let selection = Selection::new(surveys, segment_count, is_incremental);
        let reduced_indexes: Vec<_> = (0..segment_count)
            .filter(|&index| matches!(selection.methods[index], Method::Encode | Method::Delta))
            .collect();
        let lane_count = (segment_count / MIN_LANE_SEGMENTS).min(max_lane_count).max(1);
        let min_chunk_count = if needs_short_pipeline {
            MIN_REMOTE_CHUNKS_PER_REDUCER
        } else {
            MIN_CHUNKS_PER_REDUCER
        };
        let chunk_segments = (reduced_indexes.len()
            / (surveys.len() * lane_count * min_chunk_count))
            .clamp(1, MAX_CHUNK_SEGMENTS);
        let (chunks, loads) = (Vec::new(), Vec::new());
        let mut plan =
            Self { layouts, selection, reduced_indexes, lane_count, chunk_segments, chunks, loads };
        (plan.chunks, plan.loads) = plan.assign_chunks();
        plan
    }

    fn assign_chunks(&self) -> (Vec<Vec<Range<usize>>>, Vec<Load>) {
        let (source_count, segment_count) =
            (self.selection.inputs.len(), self.reduced_indexes.len());
        let chunk_segments = self.chunk_segments;
        let mut loads: Vec<_> = (0..source_count)
            .map(|source| Load {
                sent: self.count_bytes(source, &self.reduced_indexes) as i128,
                received: 0,
            })
            .collect();
        let mut chunks = vec![Vec::new(); source_count];
        // The segments that do not fill a chunk for every source are divided evenly.
        let tail_start = segment_count - segment_count % (chunk_segments * source_count);
        let tail_chunk_segments = (segment_count - tail_start).div_ceil(source_count).max(1);
        let tail_chunks = split_range(tail_start..segment_count, tail_chunk_segments);
        for chunk in split_range(0..tail_start, chunk_segments).chain(tail_chunks) {
            let indexes = &self.reduced_indexes[chunk.clone()];
            let lengths: Vec<_> = (0..self.layouts.len())
                .map(|position| self.count_bytes(position, indexes) as i128)
                .collect();
            let input_bytes: i128 = lengths[..source_count].iter().sum();
            let output_bytes: i128 = lengths[source_count..].iter().sum();
            // A reducer neither sends nor receives its own bytes of the chunk.
            let (reducer, load) = (0..source_count)
                .map(|source| {
                    let sent = loads[source].sent + output_bytes - lengths[source];
                    let received = loads[source].received + input_bytes - lengths[source];
                    (source, Load { sent, received })
                })
                .min_by_key(|(source, load)| load.compute_cost() - loads[*source].compute_cost())
                .expect("a transfer has a source");
            loads[reducer] = load;
            chunks[reducer].push(chunk);
        }
        (chunks, loads)
    }

    pub fn get_lane_count(&self) -> usize {
        self.lane_count
    }

    /// Returns the most that a source sends in one turn.
    pub fn get_block_bytes(&self) -> usize {
        self.chunk_segments.min(BLOCK_SEGMENTS) * SEGMENT_BYTES
    }

    /// Returns the turns by which `lane` rotates the order of its streams. Lanes in one order would act as
    /// a single sender, and three such senders can fill a receiver's link at any rate above a third.
    pub fn get_turn_offset(&self, lane: usize) -> usize {
        lane * (self.chunks.len() - 1) / self.lane_count
    }

    pub fn get_layout(&self, position: usize) -> &ShardLayout {
        &self.layouts[position]
    }

    /// Returns the bytes of the segments that each position sends and receives.
    pub fn list_link_bytes(&self) -> Vec<LinkBytes> {
        let sources = self.loads.iter().map(|load| (load.sent as u64, load.received as u64));
        let destinations = (self.loads.len()..self.layouts.len())
            .map(|position| (0, self.count_bytes(position, &self.reduced_indexes) as u64));
        sources.chain(destinations).map(|(sent, received)| LinkBytes { sent, received }).collect()
    }

    /// Returns the bytes of the segments on all streams of `sender` on `lane`.
    pub fn count_lane_bytes(&self, sender: usize, lane: usize) -> usize {
        let receivers = (0..self.layouts.len()).filter(|&receiver| receiver != sender);
        let count_stream_bytes = |receiver| {
            let (reducer, position) =
                if receiver < self.chunks.len() { (receiver, sender) } else { (sender, receiver) };
            let chunks = self.iterate_chunks(reducer, lane);
            chunks.map(|chunk| self.count_bytes(position, chunk)).sum::<usize>()
        };
        receivers.map(count_stream_bytes).sum()
    }

    pub fn get_method(&self, index: usize) -> Method {
        self.selection.methods[index]
    }

    /// Returns the index and length of each segment among `indexes` that the source at `position`
    /// contributes, or that the destination at `position` receives.
    pub fn iterate_segments(
        &self,
        position: usize,
        indexes: &[usize],
    ) -> impl Iterator<Item = (usize, usize)> + Clone {
        let (layout, inputs) = (&self.layouts[position], self.selection.inputs.get(position));
        indexes
            .iter()
            .filter(move |&&index| inputs.is_none_or(|inputs| inputs.contains(index)))
            .map(move |&index| (index, layout.get_segment_length(index)))
            .filter(|&(_, length)| length > 0)
    }

    fn count_bytes(&self, position: usize, indexes: &[usize]) -> usize {
        self.iterate_segments(position, indexes).map(|(_, length)| length).sum()
    }

    /// Returns the segment indexes of each chunk.
    pub fn iterate_chunks(&self, reducer: usize, lane: usize) -> impl Iterator<Item = &[usize]> {
        let chunks = self.chunks[reducer].iter().skip(lane).step_by(self.lane_count);
        chunks.map(|chunk| &self.reduced_indexes[chunk.clone()])
    }

    pub fn list_blocks(&self, reducer: usize, lane: usize) -> Vec<&[usize]> {
        self.iterate_chunks(reducer, lane).flat_map(|chunk| chunk.chunks(BLOCK_SEGMENTS)).collect()
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LinkBytes {
    pub sent: u64,
    pub received: u64,
}

impl LinkBytes {
    pub fn get_maximum(&self) -> u64 {
        self.sent.max(self.received)
    }
}

/// The bytes through one source's link.
#[derive(Clone, Copy, Debug)]
struct Load {
    sent: i128,
    received: i128,
}

impl Load {
    /// A sum of squares penalizes both the busiest link and needless hops.
    fn compute_cost(&self) -> i128 {
        self.sent.pow(2) + self.received.pow(2)
    }
}

pub fn split_range(range: Range<usize>, max_length: usize) -> impl Iterator<Item = Range<usize>> {
    range.clone().step_by(max_length).map(move |start| start..range.end.min(start + max_length))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::survey::{Change, SegmentState};

    #[test]
    fn sources_of_equal_shards_reduce_equally_many_segments() {
        for (source_count, max_lane_count) in [(3, 1), (3, 2), (4, 1), (7, 12), (16, 1)] {
            for segment_count in 1..600 {
                let layout =
                    ShardLayout::for_consecutive_parts(vec![segment_count * SEGMENT_BYTES]);
                let state = SegmentState { change: Change::Length, is_zero: false };
                let survey = Survey { base_digest: None, runs: vec![(state, segment_count)] };
                let (layouts, surveys) =
                    (vec![layout; source_count + 2], vec![survey; source_count]);
                let plan = Plan::new(layouts, &surveys, false, max_lane_count, false);
                let counts =
                    plan.chunks.iter().map(|chunks| chunks.iter().map(Range::len).sum::<usize>());
                assert_eq!(counts.max(), Some(segment_count.div_ceil(source_count)), "{plan:?}");
            }
        }
    }
}
