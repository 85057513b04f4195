//! The participants of one transfer, and what this node is among them.
//!
//! A participant's *position* is its index in the sources followed by the destinations.

use std::ops::Range;
use std::sync::Arc;

use respare_coding::{CodingMatrix, add_bytes, compute_checksum};
use respare_shard::{Manifest, Shard};
use respare_types::Peer;
use respare_types::transfer::{
    Participant, TransferError, TransferRequest, combine_manifest_digests,
};

use crate::layout::IndexedShard;
use crate::stream::Result;
use crate::wire::Outline;

pub struct Roles {
    pub participants: Vec<Participant>,
    pub source_count: usize,
    pub matrix: CodingMatrix,
    /// Identifies the transfer in `StreamKey`.
    pub fingerprint: u64,
    pub source: Option<LocalSource>,
    /// This node's position among the destinations.
    pub destination: Option<usize>,
    pub destination_base: Option<BaseShard>,
}

/// The shard that a participant of an encoding holds of the saved epoch.
pub struct BaseShard {
    pub shard: Arc<IndexedShard>,
    shard_index: u32,
}

impl BaseShard {
    fn find(request: &TransferRequest<Arc<Shard>>, shard_index: u32) -> Result<Option<Self>> {
        let Some((_, shard)) = request.base_shards.iter().find(|(index, _)| *index == shard_index)
        else {
            return Ok(None);
        };
        shard.verify_manifests().map_err(|_| TransferError::BaseShardCorrupt(shard_index))?;
        Ok(Some(Self { shard: IndexedShard::new(shard), shard_index }))
    }

    /// Returns the verified bytes of segment `index`, whose length must be `length`.
    pub fn read_segment<'a>(
        &'a self,
        index: usize,
        length: usize,
        scratch: &'a mut Vec<u8>,
    ) -> Result<&'a [u8]> {
        let segment = self.shard.find_segment(index).filter(|found| found.get_length() == length);
        let bytes = segment.and_then(|segment| segment.read_verified(scratch).ok());
        bytes.ok_or(TransferError::BaseShardCorrupt(self.shard_index))
    }
}

pub struct LocalSource {
    pub position: usize,
    pub shard: Arc<IndexedShard>,
    pub base: Option<BaseShard>,
    pub outlines: Vec<Outline>,
    /// The segment checksums of all `outlines`, which parity destinations store.
    pub outlined_checksums: Vec<u64>,
}

pub fn is_copy<S>(request: &TransferRequest<S>) -> bool {
    matches!((&request.sources[..], &request.destinations[..]), ([from], [to]) if from.shard_index == to.shard_index)
}

impl Roles {
    pub fn new(request: &TransferRequest<Arc<Shard>>, local_peer: Peer) -> Result<Self> {
        let TransferRequest { id, epoch, sources, destinations, .. } = request;
        let create_error =
            |cause: &str| TransferError::Interrupted(format!("transfer {id} is invalid: {cause}"));
        let get_indexes =
            |list: &[Participant]| list.iter().map(|entry| entry.shard_index).collect::<Vec<_>>();
        let matrix = CodingMatrix::new(&get_indexes(sources), &get_indexes(destinations))
            .map_err(|error| create_error(&error.to_string()))?;
        let find_local = |list: &[Participant]| {
            let mut positions = (0..list.len()).filter(|&index| list[index].peer == local_peer);
            match (positions.next(), positions.next()) {
                (_, Some(_)) => Err(create_error("this node is listed twice")),
                (position, None) => Ok(position),
            }
        };
        let destination = find_local(destinations)?.map(|index| sources.len() + index);
        let source = match (find_local(sources)?, &request.local_shard) {
            (Some(position), Some(shard)) => Some(LocalSource::new(request, position, shard)?),
            (Some(_), None) => return Err(create_error("this node is a source without a shard")),
            (None, _) if destination.is_none() => {
                return Err(create_error("this node has no role"));
            }
            (None, _) => None,
        };
        let participants = [&sources[..], destinations].concat();
        let destination_base = match destination {
            Some(position) => BaseShard::find(request, participants[position].shard_index)?,
            None => None,
        };
        let members: Vec<_> =
            participants.iter().map(|entry| (entry.shard_index, entry.peer.incarnation)).collect();
        let identity = postcard::to_stdvec(&(id, epoch, sources.len(), members));
        let fingerprint = compute_checksum(&identity.expect("integers are serializable"));
        let source_count = sources.len();
        Ok(Self {
            participants,
            source_count,
            matrix,
            fingerprint,
            source,
            destination,
            destination_base,
        })
    }

    pub fn get_destinations(&self) -> Range<usize> {
        self.source_count..self.participants.len()
    }

    pub fn is_on_one_address(&self) -> bool {
        let get_address = |entry: &Participant| entry.peer.address.ip();
        self.participants.windows(2).all(|pair| get_address(&pair[0]) == get_address(&pair[1]))
    }

    /// Returns the worker index of the participant at `position`; `None` for parity.
    pub fn get_worker_index(&self, position: usize) -> Option<usize> {
        Some(self.participants[position].shard_index as usize)
            .filter(|&shard_index| shard_index < self.source_count)
    }
}

impl LocalSource {
    fn new(
        request: &TransferRequest<Arc<Shard>>,
        position: usize,
        shard: &Arc<Shard>,
    ) -> Result<Self> {
        let mut indexes: Vec<_> =
            request.sources.iter().map(|entry| entry.shard_index as usize).collect();
        let mut worker_count = indexes.len();

        let (mut outlines, mut outlined_checksums) = (Vec::new(), Vec::new());
        let mut add_outline = |worker_index, manifest: &Manifest, digest| {
            outlines.push(Outline::new(worker_index, manifest, digest));
            outlined_checksums.extend(manifest.parts.iter().flat_map(|part| &part.checksums));
        };
        if indexes[position] < worker_count {
            add_outline(indexes[position], &shard.build_manifest(), shard.get_digest());
        } else {
            let manifests = shard.get_worker_manifests();
            let digests: Vec<_> = manifests.iter().map(Manifest::compute_digest).collect();
            let stripe_digest = combine_manifest_digests(digests.iter().copied());
            // The source of a copy outlines all workers of its stripe.
            if is_copy(request) {
                worker_count = manifests.len();
                indexes[position] = worker_count;
            }
            if manifests.len() != worker_count
                || request.expected_digest.is_some_and(|expected| expected != stripe_digest)
            {
                return Err(TransferError::LocalShardCorrupt);
            }
            if indexes[..position].iter().all(|&index| index < worker_count) {
                for worker_index in (0..worker_count).filter(|index| !indexes.contains(index)) {
                    add_outline(worker_index, &manifests[worker_index], digests[worker_index]);
                }
            }
        }
        let base = BaseShard::find(request, indexes[position] as u32)?;
        Ok(Self { position, shard: IndexedShard::new(shard), base, outlines, outlined_checksums })
    }

    /// Returns the verified bytes of segment `index`.
    pub fn read_segment<'a>(&'a self, index: usize, scratch: &'a mut Vec<u8>) -> Result<&'a [u8]> {
        let result = self.shard.get_segment(index).read_verified(scratch);
        result.map_err(|_| TransferError::LocalShardCorrupt)
    }

    /// Replaces `delta` by segment `index` XOR its base segment, and verifies both.
    pub fn compute_delta(
        &self,
        index: usize,
        delta: &mut Vec<u8>,
        scratch: &mut Vec<u8>,
    ) -> Result<()> {
        self.read_segment(index, scratch)?.clone_into(delta);
        let base = self.base.as_ref().expect("an incremental transfer has all base shards");
        add_bytes(base.read_segment(index, delta.len(), scratch)?, delta);
        Ok(())
    }
}
