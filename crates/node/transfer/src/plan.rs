//! The assignment of segments to reducers and lanes, which every participant computes alike.

use std::ops::Range;

use crate::layout::ShardLayout;

/// The segments that a reducer combines at once, chosen so that its buffers fit in the L2 cache.
pub const BLOCK_SEGMENTS: usize = 4;
/// Longer chunks save no system calls, because a socket buffer does not hold them.
const MAX_CHUNK_SEGMENTS: usize = 16;
/// Shorter chunks are used to give each reducer this many per lane, which evens out their loads.
const MIN_CHUNKS_PER_REDUCER: usize = 4;
/// A further lane is not worth its connections for fewer segments.
const MIN_LANE_SEGMENTS: usize = 128;

#[derive(Debug)]
pub struct Plan {
    /// The layouts of the sources, then those of the destinations.
    layouts: Vec<ShardLayout>,
    lane_count: usize,
    /// The chunks of each source, in ascending order. They are dealt out to the lanes in turn.
    chunks: Vec<Vec<Range<usize>>>,
    loads: Vec<Load>,
}

impl Plan {
    pub fn new(layouts: Vec<ShardLayout>, source_count: usize, max_lane_count: usize) -> Self {
        let (sources, destinations) = layouts.split_at(source_count);
        let segment_count =
            destinations.iter().map(ShardLayout::get_segment_count).max().unwrap_or(0);
        let lane_count = (segment_count / MIN_LANE_SEGMENTS).min(max_lane_count).max(1);
        let chunk_segments = (segment_count / (source_count * lane_count * MIN_CHUNKS_PER_REDUCER))
            .clamp(1, MAX_CHUNK_SEGMENTS);

        let mut loads: Vec<_> = sources
            .iter()
            .map(|source| Load { sent: source.count_bytes(0..segment_count) as i128, received: 0 })
            .collect();
        let mut chunks = vec![Vec::new(); source_count];
        // The segments that do not fill a chunk for every source are divided evenly.
        let tail_start = segment_count - segment_count % (chunk_segments * source_count);
        let tail_chunk_segments = (segment_count - tail_start).div_ceil(source_count).max(1);
        let tail_chunks = split_range(tail_start..segment_count, tail_chunk_segments);
        for chunk in split_range(0..tail_start, chunk_segments).chain(tail_chunks) {
            let lengths: Vec<_> =
                layouts.iter().map(|layout| layout.count_bytes(chunk.clone()) as i128).collect();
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
        Self { layouts, lane_count, chunks, loads }
    }

    pub fn get_lane_count(&self) -> usize {
        self.lane_count
    }

    pub fn get_layout(&self, position: usize) -> &ShardLayout {
        &self.layouts[position]
    }

    /// Returns the bytes of the segments on all streams of `sender`.
    pub fn get_sent_bytes(&self, sender: usize) -> usize {
        self.loads[sender].sent as usize
    }

    /// Returns the bytes of the segments on the stream from `sender` to `receiver`.
    pub fn count_stream_bytes(&self, sender: usize, receiver: usize, lane: usize) -> usize {
        let (reducer, layout) = match receiver < self.chunks.len() {
            true => (receiver, &self.layouts[sender]),
            false => (sender, &self.layouts[receiver]),
        };
        self.iterate_chunks(reducer, lane).map(|chunk| layout.count_bytes(chunk)).sum()
    }

    pub fn iterate_chunks(
        &self,
        reducer: usize,
        lane: usize,
    ) -> impl Iterator<Item = Range<usize>> {
        self.chunks[reducer].iter().skip(lane).step_by(self.lane_count).cloned()
    }

    pub fn iterate_blocks(
        &self,
        reducer: usize,
        lane: usize,
    ) -> impl Iterator<Item = Range<usize>> {
        self.iterate_chunks(reducer, lane).flat_map(|chunk| split_range(chunk, BLOCK_SEGMENTS))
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
    use respare_coding::SEGMENT_BYTES;

    use super::*;

    #[test]
    fn sources_of_equal_shards_reduce_equally_many_segments() {
        for (source_count, max_lane_count) in [(3, 1), (3, 2), (4, 1), (7, 12), (16, 1)] {
            for segment_count in 1..600 {
                let layouts =
                    vec![ShardLayout::new([segment_count * SEGMENT_BYTES]); source_count + 2];
                let plan = Plan::new(layouts, source_count, max_lane_count);
                let counts =
                    plan.chunks.iter().map(|chunks| chunks.iter().map(Range::len).sum::<usize>());
                assert_eq!(counts.max(), Some(segment_count.div_ceil(source_count)), "{plan:?}");
            }
        }
    }
}
