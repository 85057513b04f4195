//! Sends the local shard's bytes of a reducer's chunks to that reducer.

use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

use respare_coding::compute_checksum;
use respare_types::transfer::TransferError;

use crate::lane::Lane;
use crate::roles::LocalSource;
use crate::selection::Method;
use crate::stream::{Result, Stream};
use crate::wire::encode_checksums;

/// Sends all inputs of one reducer, as fast as the lane's window permits.
pub async fn send_inputs(lane: &Lane<'_>, source: &LocalSource, mut stream: Stream) -> Result<()> {
    send_checksums(lane, source, &mut stream).await?;
    let stream_index = stream.position - usize::from(stream.position > source.position);
    let mut sender = Sender::new(lane, source);
    for block in lane.plan.list_blocks(stream.position, lane.index) {
        lane.window.wait_for_turn(stream_index).await;
        sender.send_block(&mut stream, block).await?;
    }
    lane.session.connections.finish_outgoing(stream).await
}

/// Sends one block to each reducer in turn, starting at the lane's offset. The reducers read in
/// the matching order, so each has one sender at a time, and its inputs do not wait long.
///
/// The least pair of a round and a distance that is unfinished anywhere has both of its ends ready,
/// so this order cannot deadlock either.
pub async fn send_inputs_in_turn(
    lane: &Lane<'_>,
    source: &LocalSource,
    mut streams: Vec<Stream>,
) -> Result<()> {
    streams.rotate_left(source.position);
    streams.rotate_left(lane.plan.get_turn_offset(lane.index));
    let mut blocks = Vec::new();
    for stream in &mut streams {
        send_checksums(lane, source, stream).await?;
        blocks.push(lane.plan.list_blocks(stream.position, lane.index));
    }
    let mut sender = Sender::new(lane, source);
    for round in 0..blocks.iter().map(Vec::len).max().unwrap_or(0) {
        for (stream, blocks) in streams.iter_mut().zip(&blocks) {
            // Unlike slices, grants do not keep the senders of all nodes in step with the reducers.
            if lane.uses_waits {
                let stream_index = stream.position - usize::from(stream.position > source.position);
                lane.window.wait_for_turn(stream_index).await;
            }
            let Some(block) = blocks.get(round) else { continue };
            sender.send_block(stream, block).await?;
        }
    }
    for stream in streams {
        lane.session.connections.finish_outgoing(stream).await?;
    }
    Ok(())
}

/// Sends the checksums that precede the segments on `stream`.
async fn send_checksums(lane: &Lane<'_>, source: &LocalSource, stream: &mut Stream) -> Result<()> {
    let (plan, shard) = (lane.plan, &source.shard);
    let chunks = plan.iterate_chunks(stream.position, lane.index);
    let segments = chunks.flat_map(|chunk| plan.iterate_segments(source.position, chunk));
    let encoded = segments.filter(|&(index, _)| plan.get_method(index) == Method::Encode);
    let checksums =
        Vec::from_iter(encoded.map(|(index, _)| shard.get_segment(index).get_checksum()));
    stream.write_bytes(&encode_checksums(&checksums)).await
}

struct Sender<'a> {
    lane: &'a Lane<'a>,
    source: &'a LocalSource,
    scratch: Vec<u8>,
    delta: Vec<u8>,
}

impl<'a> Sender<'a> {
    fn new(lane: &'a Lane<'a>, source: &'a LocalSource) -> Self {
        Self { lane, source, scratch: Vec::new(), delta: Vec::new() }
    }

    async fn send_block(&mut self, stream: &mut Stream, block: &[usize]) -> Result<()> {
        let Self { lane, source, scratch, delta } = self;
        // Adjacent segments of one file are sent with one call.
        let mut pending: Option<(BorrowedFd, Range<usize>)> = None;
        for (index, _) in lane.plan.iterate_segments(source.position, block) {
            let segment = source.shard.get_segment(index);
            let is_delta = lane.plan.get_method(index) == Method::Delta;
            let location = segment.part.locate_in_file(segment.start).filter(|_| !is_delta);
            if let Some(((file, offset), (pending_file, range))) = location.zip(pending.as_mut())
                && (file.as_raw_fd(), offset) == (pending_file.as_raw_fd(), range.end)
            {
                range.end += segment.get_length();
                continue;
            }
            if let Some((file, range)) = pending.take() {
                stream.write_file(file, range).await?;
            }
            if let Some((file, offset)) = location {
                pending = Some((file, offset..offset + segment.get_length()));
            } else if is_delta {
                source.compute_delta(index, delta, scratch)?;
                delta.extend(compute_checksum(delta).to_le_bytes());
                stream.write_bytes(delta).await?;
            } else {
                let bytes = segment.read_unverified(scratch);
                stream.write_bytes(bytes.map_err(|_| TransferError::LocalShardCorrupt)?).await?;
            }
        }
        if let Some((file, range)) = pending {
            stream.write_file(file, range).await?;
        }
        Ok(())
    }
}
