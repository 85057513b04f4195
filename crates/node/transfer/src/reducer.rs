//! Combines the sources' bytes of this node's chunks, and sends the results to the destinations.

use memmap2::MmapMut;
use respare_coding::{CodingMatrix, SEGMENT_BYTES, compute_checksum};
use respare_types::transfer::{BACKGROUND_LINK_FRACTION, TransferError};

use crate::lane::Lane;
use crate::plan::BLOCK_SEGMENTS;
use crate::roles::LocalSource;
use crate::selection::Method;
use crate::slices::Traffic;
use crate::stream::{Result, Stream};
use crate::wire::{CHECKSUM_BYTES, decode_checksums, encode_checksums};

/// The length of a turn of the last results, relative to an ordinary one. They then nearly fill a destination's link.
const LAST_TURN_FRACTION: f64 = 1.2 * BACKGROUND_LINK_FRACTION;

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

/// The complete results of one block, and the streams to the destinations.
struct Results<'a> {
    rows: Vec<MmapMut>,
    /// Empty once the results are sent.
    block: &'a [usize],
    outputs: Vec<Stream>,
}

impl Results<'_> {
    async fn send_block(&mut self, lane: &Lane<'_>) -> Result<()> {
        let block = std::mem::take(&mut self.block);
        for (output, row) in self.outputs.iter_mut().zip(&mut self.rows) {
            lane.wait_for_time().await;
            let bytes = pack_result(row, lane.plan.iterate_segments(output.position, block));
            output.write_bytes(bytes).await?;
        }
        Ok(())
    }
}

pub async fn reduce_chunks(
    lane: &Lane<'_>,
    source: &LocalSource,
    mut inputs: Vec<Stream>,
    mut outputs: Vec<Stream>,
) -> Result<()> {
    let Lane { session, plan, index, .. } = *lane;
    // The order of `send_inputs_in_turn`.
    inputs.rotate_left(source.position);
    inputs.reverse();
    inputs.rotate_left(plan.get_turn_offset(index));
    for output in &mut outputs {
        if index == 0 && session.roles.get_worker_index(output.position).is_none() {
            output.write_bytes(&encode_checksums(&source.outlined_checksums)).await?;
        }
    }
    let is_delta = |index| plan.get_method(index) == Method::Delta;
    let mut input_checksums = Vec::new();
    for input in &mut inputs {
        let count = plan
            .iterate_chunks(source.position, index)
            .flat_map(|chunk| plan.iterate_segments(input.position, chunk))
            .filter(|&(index, _)| !is_delta(index))
            .count();
        input_checksums.push(input.read_checksums(count).await?.into_iter());
    }

    let allocate_rows = || outputs.iter().map(|_| allocate_block_buffer()).collect::<Result<_>>();
    let mut accumulator = Accumulator { matrix: &session.roles.matrix, rows: allocate_rows()? };
    // All reducers complete a block at the same time, and their results would overrun a destination's
    // queue. So each sends them at another turn of its next block. One host has no such queue.
    let result_turn = (source.position + plan.get_turn_offset(index))
        .checked_rem(inputs.len())
        .filter(|_| !session.roles.is_on_one_address());
    let mut results = Results { rows: allocate_rows()?, block: &[], outputs };
    let (mut received, mut scratch, mut delta) = (allocate_block_buffer()?, Vec::new(), Vec::new());
    for block in plan.list_blocks(source.position, index) {
        let find_slot = |index| block.partition_point(|&other| other < index);
        lane.wait_for_time().await;
        accumulator.clear_slots(block.len());
        for (index, _) in plan.iterate_segments(source.position, block) {
            lane.wait_for_time().await;
            let segment = if is_delta(index) {
                source.compute_delta(index, &mut delta, &mut scratch)?;
                &delta
            } else {
                source.read_segment(index, &mut scratch)?
            };
            accumulator.add_segment(source.position, find_slot(index), segment);
        }
        for (turn, (input, checksums)) in inputs.iter_mut().zip(&mut input_checksums).enumerate() {
            if result_turn == Some(turn) {
                results.send_block(lane).await?;
            }
            let segments = plan.iterate_segments(input.position, block);
            let count_bytes =
                |(index, length)| length + usize::from(is_delta(index)) * CHECKSUM_BYTES;
            let mut bytes = &mut received[..segments.clone().map(count_bytes).sum()];
            input.read_bytes(bytes).await?;
            lane.window.permit_next_turn();
            for (index, length) in segments {
                lane.wait_for_time().await;
                let entry = bytes.split_off_mut(..count_bytes((index, length)));
                let (segment, trailer) = entry.expect("the lengths add up").split_at(length);
                let checksum = decode_checksums(trailer).next().or_else(|| checksums.next());
                input.verify_segment(index, segment, checksum.expect("the counts add up"))?;
                accumulator.add_segment(input.position, find_slot(index), segment);
            }
        }
        results.block = block;
        std::mem::swap(&mut results.rows, &mut accumulator.rows);
        if result_turn.is_none() {
            results.send_block(lane).await?;
            // Keeps one set of rows in the cache.
            std::mem::swap(&mut results.rows, &mut accumulator.rows);
        }
        // Lets this lane's senders refill their sockets, on which the other reducers wait.
        if lane.slicer.is_none() {
            tokio::task::yield_now().await;
        }
    }
    lane.window.permit_all_turns();
    // No further block spreads the last results over time, so their turns consume the quota unused.
    if let Some(slicer) =
        lane.slicer.filter(|_| session.send_rate.get_estimate().link_rate.is_some())
    {
        let turn_bytes =
            (LAST_TURN_FRACTION * (results.block.len() * SEGMENT_BYTES) as f64) as usize;
        for _ in 0..result_turn.unwrap_or(0) {
            slicer.wait_for_quota(Traffic::Inputs, turn_bytes).await;
        }
    }
    results.send_block(lane).await?;

    for input in inputs {
        session.connections.finish_incoming(input).await?;
    }
    for output in results.outputs {
        session.connections.finish_outgoing(output).await?;
    }
    Ok(())
}

/// Removes the padding from the slots of `row`, appends the checksums, and returns those bytes.
fn pack_result(row: &mut [u8], segments: impl Iterator<Item = (usize, usize)>) -> &[u8] {
    let (mut end, mut checksums) = (0, Vec::new());
    for (slot, (_, length)) in segments.enumerate() {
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
