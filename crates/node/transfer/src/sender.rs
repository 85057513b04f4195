//! Sends the local shard's bytes of a reducer's chunks to that reducer.

use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

use respare_coding::compute_checksum;
use respare_types::transfer::TransferError;

use crate::roles::LocalSource;
use crate::selection::Method;
use crate::session::Lane;
use crate::stream::{Result, Stream};
use crate::wire::encode_checksums;

pub async fn send_inputs(lane: &Lane<'_>, source: &LocalSource, mut stream: Stream) -> Result<()> {
    let (plan, shard) = (lane.plan, &source.shard);
    let chunks = plan.iterate_chunks(stream.position, lane.index);
    let segments = chunks.flat_map(|chunk| plan.iterate_segments(source.position, chunk));
    let indexes: Vec<_> = segments.map(|(index, _)| index).collect();
    let encoded = indexes.iter().filter(|&&index| plan.get_method(index) == Method::Encode);
    let checksums = Vec::from_iter(encoded.map(|&index| shard.get_segment(index).get_checksum()));
    stream.write_bytes(&encode_checksums(&checksums)).await?;

    let (mut scratch, mut delta) = (Vec::new(), Vec::new());
    // Adjacent segments of one file are sent with one call.
    let mut pending: Option<(BorrowedFd, Range<usize>)> = None;
    for index in indexes {
        let segment = shard.get_segment(index);
        let is_delta = plan.get_method(index) == Method::Delta;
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
            source.compute_delta(index, &mut delta, &mut scratch)?;
            delta.extend(compute_checksum(&delta).to_le_bytes());
            stream.write_bytes(&delta).await?;
        } else {
            let bytes = segment.read_unverified(&mut scratch);
            stream.write_bytes(bytes.map_err(|_| TransferError::LocalShardCorrupt)?).await?;
        }
    }
    if let Some((file, range)) = pending {
        stream.write_file(file, range).await?;
    }
    lane.session.connections.finish_outgoing(stream).await
}
