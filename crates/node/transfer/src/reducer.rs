//! Combines the sources' bytes of this node's chunks, and sends the results to the destinations.

use std::ops::Range;

use memmap2::MmapMut;
use respare_coding::{CodingMatrix, SEGMENT_BYTES, compute_checksum};
use respare_types::transfer::TransferError;

use crate::layout::ShardLayout;
use crate::plan::BLOCK_SEGMENTS;
use crate::roles::LocalSource;
use crate::session::Lane;
use crate::stream::{Result, Stream};
use crate::wire::{CHECKSUM_BYTES, encode_checksums};

/// Returns room for the segments of one block and their checksums. A mapping is aligned for SIMD,
/// and returns to the kernel at once, where the allocator would keep megabytes per thread.
pub fn allocate_block_buffer() -> Result<MmapMut> {
    MmapMut::map_anon(BLOCK_SEGMENTS * (SEGMENT_BYTES + CHECKSUM_BYTES))
        .map_err(|error| TransferError::OutOfMemory(error.to_string()))
}

/// The partial results of one block: one row per destination, with a full slot per segment.
struct Accumulator<'a> {
    matrix: &'a CodingMatrix,
    rows: Vec<MmapMut>,
}

impl Accumulator<'_> {
    fn clear_slots(&mut self, slot_count: usize) {
        self.rows.iter_mut().for_each(|row| row[..slot_count * SEGMENT_BYTES].fill(0));
    }

    fn add_segment(&mut self, source: usize, slot: usize, segment: &[u8]) {
        let mut outputs: Vec<_> =
            self.rows.iter_mut().map(|row| &mut row[slot * SEGMENT_BYTES..]).collect();
        self.matrix.accumulate(source, segment, &mut outputs);
    }
}

pub async fn reduce_chunks(
    lane: &Lane<'_>,
    source: &LocalSource,
    mut inputs: Vec<Stream>,
    mut outputs: Vec<Stream>,
) -> Result<()> {
    let Lane { session, plan, index } = *lane;
    for output in &mut outputs {
        if index == 0 && session.roles.get_worker_index(output.position).is_none() {
            output.write_bytes(&encode_checksums(&source.outlined_checksums)).await?;
        }
    }
    let mut input_checksums = Vec::new();
    for input in &mut inputs {
        let layout = plan.get_layout(input.position);
        let chunks = plan.iterate_chunks(source.position, index);
        let count = chunks.map(|chunk| layout.count_segments(chunk)).sum();
        input_checksums.push(input.read_checksums(count).await?.into_iter());
    }

    let rows = outputs.iter().map(|_| allocate_block_buffer()).collect::<Result<_>>()?;
    let mut accumulator = Accumulator { matrix: &session.roles.matrix, rows };
    let (mut received, mut scratch) = (allocate_block_buffer()?, Vec::new());
    for block in plan.iterate_blocks(source.position, index) {
        accumulator.clear_slots(block.len());
        add_local_block(source, block.clone(), &mut accumulator, &mut scratch)?;
        for (input, checksums) in inputs.iter_mut().zip(&mut input_checksums) {
            let layout = plan.get_layout(input.position);
            let mut bytes = &mut received[..layout.count_bytes(block.clone())];
            input.read_bytes(bytes).await?;
            let lengths = layout.iterate_segment_lengths(block.clone());
            for (slot, (length, checksum)) in lengths.zip(checksums).enumerate() {
                let segment = bytes.split_off_mut(..length).expect("the lengths add up");
                input.verify_segment(block.start + slot, segment, checksum)?;
                accumulator.add_segment(input.position, slot, segment);
            }
        }
        for (output, row) in outputs.iter_mut().zip(&mut accumulator.rows) {
            let bytes = pack_result(row, plan.get_layout(output.position), &block);
            output.write_bytes(bytes).await?;
        }
        // Lets this lane's senders refill their sockets, on which the other reducers wait.
        tokio::task::yield_now().await;
    }

    for input in inputs {
        session.connections.finish_incoming(input).await?;
    }
    for output in outputs {
        session.connections.finish_outgoing(output).await?;
    }
    Ok(())
}

fn add_local_block(
    source: &LocalSource,
    block: Range<usize>,
    accumulator: &mut Accumulator,
    scratch: &mut Vec<u8>,
) -> Result<()> {
    for (slot, (part, index)) in source.layout.iterate_segments(&source.shard, block).enumerate() {
        let segment =
            part.read_segment(index, scratch).map_err(|_| TransferError::LocalShardCorrupt)?;
        accumulator.add_segment(source.position, slot, segment);
    }
    Ok(())
}

/// Removes the padding from the slots of `row`, appends the checksums, and returns those bytes.
fn pack_result<'a>(row: &'a mut [u8], layout: &ShardLayout, block: &Range<usize>) -> &'a [u8] {
    let (mut end, mut checksums) = (0, Vec::new());
    for (slot, length) in layout.iterate_segment_lengths(block.clone()).enumerate() {
        let segment = slot * SEGMENT_BYTES..slot * SEGMENT_BYTES + length;
        checksums.push(compute_checksum(&row[segment.clone()]));
        if segment.start != end {
            row.copy_within(segment, end);
        }
        end += length;
    }
    let trailer = encode_checksums(&checksums);
    row[end..][..trailer.len()].copy_from_slice(&trailer);
    &row[..end + trailer.len()]
}
