//! The description of a shard, from which it is verified and rebuilt.

use std::collections::HashMap;
use std::fmt;
use std::ops::Range;

use respare_coding::{SEGMENT_BYTES, compute_checksum, update_placement};
use respare_types::{Rank, Step};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PartLabel {
    /// The protected regions of one rank.
    Snapshot(Rank),
    RestartFile {
        rank: Rank,
        name: String,
        /// The type and the permissions, as in `st_mode`. A directory is an empty part.
        mode: u32,
    },
    /// The record of the node's sealed output.
    Output,
    Parity,
    /// An empty part. Each item has a rank, a signal number, and how often the rank had received
    /// that signal at its snapshot.
    SignalCounts(Vec<(Rank, i32, u32)>),
    /// A part of a `respare_types::pieces::Slice`.
    Slice,
    /// The wrapper and background processes of a rank with regions.
    ProcessTree(Rank),
    /// An empty part. It lists the ranks with regions that have had a handler for SIGTERM.
    TerminationHandlers(Vec<Rank>),
}

impl fmt::Display for PartLabel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Snapshot(rank) => write!(formatter, "the snapshot of rank {rank}"),
            Self::RestartFile { rank, name, .. } => {
                write!(formatter, "the restart file {name:?} of rank {rank}")
            }
            Self::Output => formatter.write_str("the output record"),
            Self::Parity => formatter.write_str("the parity"),
            Self::SignalCounts(_) => formatter.write_str("the signal counts"),
            Self::ProcessTree(rank) => write!(formatter, "the wrapper of rank {rank}"),
            Self::TerminationHandlers(_) => formatter.write_str("the list of SIGTERM handlers"),
            Self::Slice => formatter.write_str("a slice of the shard"),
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

/// Consecutive segments of one part that have consecutive indexes in the shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentRun {
    pub part_index: usize,
    /// Indexes within the part.
    pub segments: Range<usize>,
}

impl SegmentRun {
    /// Returns one run per nonempty part.
    pub fn list_whole_parts(part_lengths: impl IntoIterator<Item = usize>) -> Vec<Self> {
        let parts = part_lengths.into_iter().enumerate().filter(|&(_, length)| length > 0);
        let create_run = |(part_index, length): (usize, usize)| Self {
            part_index,
            segments: 0..length.div_ceil(SEGMENT_BYTES),
        };
        parts.map(create_run).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub step: Step,
    pub parts: Vec<PartManifest>,
    /// Every segment of `parts` once, in the order of its index in the shard.
    pub order: Vec<SegmentRun>,
}

impl Manifest {
    /// Returns an order of the segments of `parts` in which most keep their index in `self`.
    pub(crate) fn derive_order(&self, parts: &[&PartManifest]) -> Vec<SegmentRun> {
        // Segment j of part i is the item i * PART_STRIDE + j.
        const PART_STRIDE: usize = 1 << 32;
        let convert_run = |part_index: usize, segments: &Range<usize>| {
            part_index * PART_STRIDE + segments.start..part_index * PART_STRIDE + segments.end
        };
        let indexes: HashMap<_, _> = parts.iter().map(|part| &part.label).zip(0..).collect();
        let previous = self.order.iter().map(|run| {
            let index = indexes.get(&self.parts[run.part_index].label);
            convert_run(index.copied().unwrap_or(parts.len() + run.part_index), &run.segments)
        });
        let current = SegmentRun::list_whole_parts(parts.iter().map(|part| part.length));
        let current = current.iter().map(|run| convert_run(run.part_index, &run.segments));
        let placement = update_placement(&Vec::from_iter(previous), &Vec::from_iter(current));
        let convert_items = |items: Range<usize>| SegmentRun {
            part_index: items.start / PART_STRIDE,
            segments: items.start % PART_STRIDE..items.end % PART_STRIDE,
        };
        placement.into_iter().map(convert_items).collect()
    }

    /// Returns a checksum of all fields, and so of all bytes of the shard.
    pub fn compute_digest(&self) -> u64 {
        compute_checksum(&postcard::to_stdvec(self).expect("a manifest is serializable"))
    }
}
