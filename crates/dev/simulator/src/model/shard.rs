//! Small shards with real bytes and checksums.

use std::cell::RefCell;
use std::fmt;
use std::rc::Rc;

use respare_coding::compute_checksum;
use serde::{Deserialize, Serialize};

pub type ShardHandle = Rc<Shard>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Manifest {
    pub length: usize,
    pub checksum: u64,
}

pub struct Shard {
    bytes: RefCell<Vec<u8>>,
    pub manifest: Manifest,
    /// In a parity shard, the manifests of the stripe's workers.
    pub worker_manifests: Vec<Manifest>,
}

/// What a worker's shard holds. Its encoding has a different length on each worker and epoch.
#[derive(Debug, Serialize, Deserialize)]
pub struct WorkerContent {
    pub first_rank: u32,
    pub step: u64,
    /// The state of each local rank.
    pub values: Vec<u64>,
    /// The signals that the ranks have received in this timeline.
    pub signal_count: usize,
    /// The step of each rank's first line in `output`.
    pub first_output_step: u64,
    /// For each local rank, one line per step.
    pub output: Vec<Vec<u64>>,
}

impl WorkerContent {
    pub fn encode_shard(&self) -> ShardHandle {
        Shard::new(postcard::to_stdvec(self).expect("the content is serializable"), Vec::new())
    }

    pub fn decode_bytes(bytes: &[u8]) -> Self {
        postcard::from_bytes(bytes).expect("P2: a verified shard is not a worker's shard")
    }
}

impl Shard {
    pub fn new(bytes: Vec<u8>, worker_manifests: Vec<Manifest>) -> ShardHandle {
        let manifest = Manifest { length: bytes.len(), checksum: compute_checksum(&bytes) };
        Rc::new(Self { bytes: RefCell::new(bytes), manifest, worker_manifests })
    }

    /// Returns the bytes if they match the manifest.
    pub fn read_verified(&self) -> Option<Vec<u8>> {
        let bytes = self.bytes.borrow();
        (compute_checksum(&bytes) == self.manifest.checksum).then(|| bytes.clone())
    }

    /// Flips the bit at `bit_index` modulo the length, unless the shard is already corrupt.
    pub fn flip_bit(&self, bit_index: usize) {
        if self.read_verified().is_some() {
            self.bytes.borrow_mut()[bit_index / 8 % self.manifest.length] ^= 1 << (bit_index % 8);
        }
    }
}

impl fmt::Debug for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Shard({:016x})", self.manifest.checksum)
    }
}
