//! Sends the local shard's bytes of a reducer's chunks to that reducer.

use std::os::fd::AsFd;

use respare_coding::SEGMENT_BYTES;
use respare_shard::Storage;
use respare_types::transfer::TransferError;

use crate::layout::Span;
use crate::plan::split_range;
use crate::roles::LocalSource;
use crate::session::Lane;
use crate::stream::{Result, Stream};
use crate::wire::encode_checksums;

pub async fn send_inputs(lane: &Lane<'_>, source: &LocalSource, mut stream: Stream) -> Result<()> {
    let chunks: Vec<_> = lane.plan.iterate_chunks(stream.position, lane.index).collect();
    let checksums =
        encode_checksums(chunks.iter().flat_map(|chunk| source.iterate_checksums(chunk.clone())));
    stream.write_bytes(&checksums).await?;

    let mut scratch = Vec::new();
    for chunk in chunks {
        for Span { part_index, bytes } in source.layout.iterate_spans(chunk) {
            let part = &source.shard.get_parts()[part_index];
            let (file, offset) = match part.get_storage() {
                Storage::Buffer { buffer, offset } => (buffer.as_fd(), *offset),
                Storage::File(file) => (file.as_fd(), 0),
                Storage::Heap(_) | Storage::Live(_) => {
                    for range in split_range(bytes, SEGMENT_BYTES) {
                        let segment = part.read_range(range, &mut scratch);
                        let segment = segment.map_err(|_| TransferError::LocalShardCorrupt)?;
                        stream.write_bytes(segment).await?;
                    }
                    continue;
                }
            };

            stream.write_file(file, offset + bytes.start..offset + bytes.end).await?;
        }
    }
    lane.session.connections.finish_outgoing(stream).await
}
