//! Receives the reducers' results, and assembles and verifies the new shard.

use std::sync::{Arc, OnceLock};

use respare_coding::{ZERO_SEGMENT, add_bytes, compute_checksum};
use respare_shard::{
    AllocationError, BufferPool, Manifest, Part, PartLabel, PartManifest, Shard, Storage,
};
use respare_types::transfer::TransferError;

use crate::lane::Lane;
use crate::layout::ShardLayout;
use crate::reducer::allocate_block_buffer;
use crate::result_memory::ResultMemory;
use crate::roles::BaseShard;
use crate::selection::Method;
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
    pub memory: ResultMemory,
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
            Some(index) => ResultMemory::allocate_worker(pool, &outlines[index].1)?,
            None => ResultMemory::allocate_parity(pool, layout)?,
        };
        let manifests = vec![OnceLock::new(); outlines.len()];
        Ok(Self { position, worker_index, outlines, manifests, memory })
    }

    pub async fn receive_results(&self, lane: &Lane<'_>, mut stream: Stream) -> Result<()> {
        if lane.index == 0 && self.worker_index.is_none() {
            self.receive_manifests(&mut stream).await?;
        }
        let (mut buffer, mut scratch) = (allocate_block_buffer()?, Vec::new());
        for block in lane.plan.list_blocks(stream.position, lane.index) {
            let segments = lane.plan.iterate_segments(self.position, block);
            let data_bytes: usize = segments.clone().map(|(_, length)| length).sum();
            let bytes = &mut buffer[..data_bytes + segments.clone().count() * CHECKSUM_BYTES];
            stream.read_bytes(bytes).await?;
            let (mut data, trailer) = bytes.split_at_mut(data_bytes);
            for ((index, length), mut checksum) in segments.zip(decode_checksums(trailer)) {
                let segment = data.split_off_mut(..length).expect("the lengths add up");
                stream.verify_segment(index, segment, checksum)?;
                if lane.plan.get_method(index) == Method::Delta {
                    add_bytes(get_base(lane).read_segment(index, length, &mut scratch)?, segment);
                    checksum = compute_checksum(segment);
                }
                self.memory.write_segment(index, segment, checksum);
            }
        }
        lane.session.connections.finish_incoming(stream).await
    }

    /// Writes this lane's share of the segments that no reducer computes.
    pub async fn fill_local_segments(&self, lane: &Lane<'_>) -> Result<()> {
        let (layout, mut scratch) = (lane.plan.get_layout(self.position), Vec::new());
        for index in (lane.index..layout.get_segment_count()).step_by(lane.plan.get_lane_count()) {
            let length = layout.get_segment_length(index);
            let segment = match lane.plan.get_method(index) {
                Method::Encode | Method::Delta => continue,
                Method::Retain => get_base(lane).read_segment(index, length, &mut scratch)?,
                Method::Clear => &ZERO_SEGMENT[..length],
            };
            lane.wait_for_time().await;
            self.memory.write_segment(index, segment, compute_checksum(segment));
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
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
                match (&label, storage) {
                    (PartLabel::Snapshot(_), Storage::Buffer { buffer, .. }) => {
                        let buffer =
                            Arc::into_inner(buffer).expect("a snapshot has its own buffer");
                        Part::from_buffer(label, buffer, length, checksums)
                    }
                    (_, storage) => Part::new(PartManifest { label, length, checksums }, storage),
                }
            });
        if self.worker_index.is_none() {
            let manifests = self.manifests.into_iter().map(OnceLock::into_inner);
            let manifests = manifests.collect::<Option<_>>().expect("every manifest has a sender");
            return Ok(Shard::new_parity(outline.step, parts.collect(), manifests));
        }
        // The digest covers the checksum of every segment.
        let shard = Shard::with_order(outline.step, parts.collect(), outline.order.clone());
        (shard.get_digest() == outline.digest).then_some(shard).ok_or(TransferError::ResultMismatch)
    }
}

fn get_base<'a>(lane: &Lane<'a>) -> &'a BaseShard {
    let base = lane.session.roles.destination_base.as_ref();
    base.expect("an incremental transfer has all base shards")
}
