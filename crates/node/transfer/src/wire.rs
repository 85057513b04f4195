//! The messages on a stream.
//!
//! 1. The sender writes an [`Opening`].
//! 2. The receiver replies [`Reply::Ready`] once it runs that transfer.
//! 3. On lane 0 to a destination, the receiver writes the stripe digest of its base shard, if any.
//!    The sender answers whether the transfer is incremental.
//! 4. The sender writes the data. To a reducer: the checksums of all plain segments, then the
//!    segments, each delta followed by its checksum. To a destination: for each block its segments,
//!    then their checksums. On lane 0 to a parity destination these follow the checksums of the
//!    manifests that the opening outlines.
//! 5. The receiver replies [`Reply::Verified`], and the connection is free for another stream.

use std::io;

use respare_coding::SEGMENT_BYTES;
use respare_net::frame::{encode_frame, read_frame};
use respare_shard::{Manifest, PartLabel, PartManifest, SegmentRun};
use respare_types::Step;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncRead;

use crate::layout::ShardLayout;
use crate::survey::Survey;

pub const CHECKSUM_BYTES: usize = size_of::<u64>();
/// 16 TiB. It bounds what a malformed outline makes its receiver allocate.
const MAX_SHARD_SEGMENTS: usize = 1 << 28;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    Ready = 0xa5,
    Verified = 0x5a,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamKey {
    /// A checksum of the transfer's id, epoch and participants.
    pub transfer_fingerprint: u64,
    pub lane: usize,
    pub sender: usize,
    pub receiver: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Opening {
    pub key: StreamKey,
    pub introduction: Introduction,
}

/// What the participants need from one source to compute the plan. Empty except on lane 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Introduction {
    pub thread_count: usize,
    pub is_sliced: bool,
    /// A worker outlines itself, and the first parity source outlines all absent workers.
    pub outlines: Vec<Outline>,
    pub survey: Survey,
}

/// A worker's manifest without its checksums.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    pub worker_index: usize,
    pub digest: u64,
    pub step: Step,
    pub parts: Vec<(PartLabel, usize)>,
    pub order: Vec<SegmentRun>,
}

impl Outline {
    pub fn new(worker_index: usize, manifest: &Manifest, digest: u64) -> Self {
        let parts = manifest.parts.iter().map(|part| (part.label.clone(), part.length)).collect();
        Self { worker_index, digest, step: manifest.step, parts, order: manifest.order.clone() }
    }

    pub fn build_layout(&self) -> ShardLayout {
        ShardLayout::new(self.parts.iter().map(|(_, length)| *length).collect(), &self.order)
    }

    /// Returns the manifest with `checksums`, unless it differs from the outlined one.
    pub fn complete_manifest(&self, checksums: Vec<u64>) -> Option<Manifest> {
        let mut checksums = checksums.into_iter();
        let parts = self.parts.iter().cloned().map(|(label, length)| {
            let checksums = checksums.by_ref().take(length.div_ceil(SEGMENT_BYTES)).collect();
            PartManifest { label, length, checksums }
        });
        let manifest =
            Manifest { step: self.step, parts: parts.collect(), order: self.order.clone() };
        (manifest.compute_digest() == self.digest).then_some(manifest)
    }

    fn is_malformed(&self) -> bool {
        let counts = self.parts.iter().map(|(_, length)| length.div_ceil(SEGMENT_BYTES));
        let segment_count = counts.fold(0, usize::saturating_add);
        let is_outside = |run: &SegmentRun| {
            let part = self.parts.get(run.part_index);
            part.is_none_or(|(_, length)| run.segments.end > length.div_ceil(SEGMENT_BYTES))
        };
        segment_count > MAX_SHARD_SEGMENTS
            || self.order.iter().any(is_outside)
            || self.order.iter().map(|run| run.segments.len()).sum::<usize>() != segment_count
    }
}

impl Opening {
    pub fn encode(&self) -> io::Result<Vec<u8>> {
        encode_frame(self)
    }

    /// The frame's checksum matters here: a damaged outline would misplace verified segments.
    pub async fn read(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let opening: Self = read_frame(socket).await?;
        if opening.introduction.outlines.iter().any(Outline::is_malformed) {
            let message = "an outline exceeds 16 TiB, or its order does not match its parts";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(opening)
    }
}

pub fn encode_checksums<'a>(checksums: impl IntoIterator<Item = &'a u64>) -> Vec<u8> {
    checksums.into_iter().flat_map(|checksum| checksum.to_le_bytes()).collect()
}

pub fn decode_checksums(bytes: &[u8]) -> impl Iterator<Item = u64> {
    bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use proptest::prelude::*;

    use super::*;

    fn read_opening(mut frame: &[u8]) -> io::Result<Opening> {
        Opening::read(&mut frame).now_or_never().expect("a slice never blocks")
    }

    fn create_opening(lengths: &[usize]) -> Opening {
        let parts = lengths.iter().map(|&length| (PartLabel::Output, length)).collect();
        let order = SegmentRun::list_whole_parts(lengths.iter().copied());
        let outlines = vec![Outline { worker_index: 0, digest: 1, step: Step(2), parts, order }];
        let key = StreamKey { transfer_fingerprint: 3, lane: 0, sender: 1, receiver: 2 };
        Opening {
            key,
            introduction: Introduction { thread_count: 1, outlines, ..Introduction::default() },
        }
    }

    proptest! {
        #[test]
        fn rejects_an_opening_with_a_flipped_bit(index: prop::sample::Index, bit in 0..8u32) {
            let mut frame = create_opening(&[5, 1 << 20]).encode().unwrap();
            *index.get_mut(&mut frame) ^= 1u8 << bit;
            prop_assert!(read_opening(&frame).is_err());
        }

        #[test]
        fn bounds_the_layout_of_an_accepted_opening(shifts in prop::collection::vec(0..64, 0..5)) {
            let lengths: Vec<_> = shifts.iter().map(|shift| usize::MAX >> shift).collect();
            if let Ok(opening) = read_opening(&create_opening(&lengths).encode().unwrap()) {
                let layout = opening.introduction.outlines[0].build_layout();
                prop_assert!(layout.get_segment_count() <= MAX_SHARD_SEGMENTS);
            }
        }
    }
}
