//! The description of a shard, from which it is verified and rebuilt.

use std::fmt;

use respare_coding::{SEGMENT_BYTES, compute_checksum};
use respare_types::{Rank, Step};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartLabel {
    /// The protected regions of one rank.
    Snapshot(Rank),
    RestartFile {
        rank: Rank,
        name: String,
    },
    /// The record of the node's sealed output.
    Output,
    Parity,
}

impl fmt::Display for PartLabel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Snapshot(rank) => write!(formatter, "the snapshot of rank {rank}"),
            Self::RestartFile { rank, name } => {
                write!(formatter, "the restart file {name:?} of rank {rank}")
            }
            Self::Output => formatter.write_str("the output record"),
            Self::Parity => formatter.write_str("the parity"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartManifest {
    pub label: PartLabel,
    pub length: usize,
    /// One checksum per segment.
    pub checksums: Vec<u64>,
}

impl PartManifest {
    pub fn has_checksum_per_segment(&self) -> bool {
        self.checksums.len() == self.length.div_ceil(SEGMENT_BYTES)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub step: Step,
    pub parts: Vec<PartManifest>,
}

impl Manifest {
    /// Returns a checksum of all fields, and so of all bytes of the shard.
    pub fn compute_digest(&self) -> u64 {
        compute_checksum(&postcard::to_stdvec(self).expect("a manifest is serializable"))
    }
}
