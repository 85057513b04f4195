//! Receives the reducers' results, and assembles and verifies the new shard.

use std::sync::OnceLock;

use respare_shard::{AllocationError, BufferPool, Manifest, Part, PartLabel, PartManifest, Shard};
use respare_types::transfer::TransferError;

use crate::layout::ShardLayout;
use crate::reducer::allocate_block_buffer;
use crate::result_memory::ResultMemory;
use crate::session::Lane;
use crate::stream::{Result, Stream};
use crate::wire::{CHECKSUM_BYTES, Outline, decode_checksums};

pub struct Destination {
    position: usize,
    /// `None` for a parity shard.
    worker_index: Option<usize>,
    /// By worker index, each with the position of the source that sent it.
    outlines: Vec<(usize, Outline)>,
    /// By worker index. Only a parity shard receives them.
    manifests: Vec<OnceLock<Manifest>>,
    memory: ResultMemory,
}

impl Destination {
    /// Blocks while pages are allocated.
    pub fn allocate(
        pool: &BufferPool,
        position: usize,
        layout: &ShardLayout,
        worker_index: Option<usize>,
        outlines: Vec<(usize, Outline)>,
    ) -> std::result::Result<Self, AllocationError> {
        let memory = match worker_index {
            Some(index) => ResultMemory::allocate_worker(pool, &outlines[index].1.parts)?,
            None => ResultMemory::allocate_parity(pool, layout)?,
        };
        let manifests = vec![OnceLock::new(); outlines.len()];
        Ok(Self { position, worker_index, outlines, manifests, memory })
    }

    pub async fn receive_results(&self, lane: &Lane<'_>, mut stream: Stream) -> Result<()> {
        if lane.index == 0 && self.worker_index.is_none() {
            self.receive_manifests(&mut stream).await?;
        }
        let layout = lane.plan.get_layout(self.position);
        let mut buffer = allocate_block_buffer()?;
        for block in lane.plan.iterate_blocks(stream.position, lane.index) {
            let data_bytes = layout.count_bytes(block.clone());
            let trailer_bytes = layout.count_segments(block.clone()) * CHECKSUM_BYTES;
            let bytes = &mut buffer[..data_bytes + trailer_bytes];
            stream.read_bytes(bytes).await?;
            let (mut data, trailer) = bytes.split_at(data_bytes);
            let segments = block.clone().zip(layout.iterate_segment_lengths(block));
            for ((index, length), checksum) in segments.zip(decode_checksums(trailer)) {
                let segment = data.split_off(..length).expect("the lengths add up");
                stream.verify_segment(index, segment, checksum)?;
                self.memory.write_segment(index, segment, checksum);
            }
        }
        lane.session.connections.finish_incoming(stream).await
    }

    async fn receive_manifests(&self, stream: &mut Stream) -> Result<()> {
        let position = stream.position;
        for (_, outline) in self.outlines.iter().filter(|(sender, _)| *sender == position) {
            let checksums =
                stream.read_checksums(outline.build_layout().get_segment_count()).await?;
            let manifest = outline.complete_manifest(checksums);
            let manifest = manifest
                .ok_or_else(|| stream.create_error("a manifest does not match its digest"))?;
            self.manifests[outline.worker_index].get_or_init(|| manifest);
        }
        Ok(())
    }

    /// Returns the shard, once every `receive_results` has succeeded.
    pub fn finish(self) -> Result<Shard> {
        let (_, outline) = &self.outlines[self.worker_index.unwrap_or(0)];
        let parts =
            self.memory.into_parts().enumerate().map(|(index, (storage, length, checksums))| {
                let label =
                    self.worker_index.map_or(PartLabel::Parity, |_| outline.parts[index].0.clone());
                Part::new(PartManifest { label, length, checksums }, storage)
            });
        if self.worker_index.is_none() {
            let manifests = self.manifests.into_iter().map(OnceLock::into_inner);
            let manifests = manifests.collect::<Option<_>>().expect("every manifest has a sender");
            return Ok(Shard::new_parity(outline.step, parts.collect(), manifests));
        }
        // The digest covers the checksum of every segment.
        let shard = Shard::new(outline.step, parts.collect());
        (shard.get_digest() == outline.digest).then_some(shard).ok_or(TransferError::ResultMismatch)
    }
}
