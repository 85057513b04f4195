//! The output record: the part of a worker's shard from which any node can publish its output.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use respare_types::{Epoch, Generation, Rank};
use serde::{Deserialize, Serialize};

use crate::attributes::Attributes;
use crate::extended_attributes::ExtendedAttributes;
use crate::identity::Identity;
use crate::journal::{FileStatus, Journal};
use crate::merger::{StdoutChunk, StdoutPosition};
use crate::name::OutputName;
use crate::order::History;

/// The unit of change detection and of checksums.
pub const BLOCK_BYTES: u64 = 64 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OutputRecord {
    /// What was not known to be published at the seal, oldest first. Without a shared file system
    /// nothing counts as published, since a successor has its own directory.
    pub batches: Vec<Arc<Batch>>,
    pub ranks: Vec<RankState>,
    /// All later stdout of this worker is at or after this position.
    pub watermark: StdoutPosition,
    /// The last epoch in which any worker has changed a file.
    pub last_changed_epoch: Epoch,
    /// With regions, the label of the step that last wrote each temporary file, by a checksum of its path.
    pub step_files: BTreeMap<u64, u64>,
    /// With regions, what the repeated commands of the worker's ranks must reproduce. Only staging reads it.
    #[serde(with = "serde_bytes")]
    pub saved_progress: Vec<u8>,
    /// The names that this worker owns, and whose working copies a process held at the seal.
    pub held_names: Vec<OutputName>,
    /// The generation of those copies.
    pub generation: Generation,
}

/// The output between two seals.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub epoch: Epoch,
    /// The number of stdout bytes in all earlier batches of this worker.
    pub preceding_bytes: u64,
    /// Ordered by rank, then by offset.
    pub chunks: Vec<StdoutChunk>,
    /// The last version of each changed name that this worker owns.
    pub changes: Vec<Change>,
    pub journal: Journal,
    /// The number of workers whose batch of this epoch has a plan.
    pub plan_count: u32,
    /// The last earlier epoch in which any worker has changed a file.
    pub previous_epoch: Epoch,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RankState {
    pub rank: Rank,
    /// The length that earlier jobs gave the rank's log.
    pub log_start: u64,
    pub stdout_length: u64,
    /// The label of the largest step so far.
    pub step_label: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Change {
    pub name: OutputName,
    pub kind: ChangeKind,
    pub history: History,
    /// `None` for a removal.
    pub identity: Option<Identity>,
    /// Those that the entry had for the program before this change, if it is the same entry.
    pub base_attributes: Option<Attributes>,
    /// Those of a whole file, or of a new directory. Without them, a new entry inherits its directory's.
    pub extended_attributes: Option<ExtendedAttributes>,
}

impl Change {
    pub fn new(
        name: OutputName,
        kind: ChangeKind,
        history: History,
        identity: Option<Identity>,
    ) -> Self {
        Self { name, kind, history, identity, base_attributes: None, extended_attributes: None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChangeKind {
    /// `content` is the whole file.
    Replace { content: Content, attributes: Attributes },
    /// Writes `content` into the file, which had `previous_length`, and sets its `length`.
    Patch { content: Content, previous_length: u64, length: u64, attributes: Attributes },
    /// A tombstone hides an input from later generations.
    Remove { needs_tombstone: bool },
    /// The directory gets `attributes` in full only at the job's end.
    MakeDirectory { attributes: Attributes },
    MakeSymbolicLink {
        #[serde(with = "serde_bytes")]
        target: Vec<u8>,
    },
    /// Links the FIFO, socket, device or hard-linked file `source`, an absolute path in a staging directory.
    LinkSpecialFile { source: OutputName },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Content {
    /// Empty for [`Storage::WholeFile`]; [`Self::iterate_blocks`] covers that too.
    extents: Vec<Extent>,
    /// The bytes of the extents, concatenated.
    pub storage: Storage,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    /// At most [`BLOCK_BYTES`].
    pub length: u64,
    pub checksum: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Storage {
    Inline(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The name of a file in the `sealed` directory, or an absolute path on another file system.
    File(OutputName),
    /// Like `File`, for a large file without checksums. Its `length` and the time of its change identify it.
    WholeFile {
        name: OutputName,
        length: u64,
    },
}

impl Content {
    pub fn from_extents(extents: Vec<Extent>, storage: Storage) -> Self {
        assert!(!matches!(storage, Storage::WholeFile { .. }), "a whole file has no extents");
        Self { extents, storage }
    }

    /// Every host that has written the sealed file `name` must have synced it.
    pub fn from_whole_file(name: OutputName, length: u64) -> Self {
        Self { extents: Vec::new(), storage: Storage::WholeFile { name, length } }
    }

    /// Sets the checksum of each extent.
    pub fn set_checksums(&mut self, checksums: &[u64]) {
        assert_eq!(checksums.len(), self.extents.len(), "each extent has one checksum");
        self.extents.iter_mut().zip(checksums).for_each(|(extent, &it)| extent.checksum = it);
    }

    /// Returns `None` if the content has no checksums.
    pub fn get_extents(&self) -> Option<&[Extent]> {
        (!matches!(self.storage, Storage::WholeFile { .. })).then_some(&self.extents)
    }

    fn get_whole_length(&self) -> u64 {
        if let Storage::WholeFile { length, .. } = self.storage { length } else { 0 }
    }

    /// Yields the ranges of at most [`BLOCK_BYTES`] that the content has, each with its checksum.
    pub fn iterate_blocks(&self) -> impl Iterator<Item = (Range<u64>, Option<u64>)> {
        let extents = self.extents.iter();
        let checked = extents.map(|it| (it.offset..it.offset + it.length, Some(it.checksum)));
        checked.chain(iterate_block_ranges(0..self.get_whole_length()).map(|range| (range, None)))
    }

    pub fn iterate_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.iterate_blocks().map(|(range, _)| range)
    }

    pub fn get_length(&self) -> u64 {
        self.get_whole_length() + self.extents.iter().map(|extent| extent.length).sum::<u64>()
    }

    /// Returns the offset after the last byte.
    fn get_end_offset(&self) -> u64 {
        self.extents.last().map_or(self.get_whole_length(), |last| last.offset + last.length)
    }

    pub fn get_file_name(&self) -> Option<&Path> {
        match &self.storage {
            Storage::Inline(_) => None,
            Storage::File(name) | Storage::WholeFile { name, .. } => Some(name.as_path()),
        }
    }
}

impl ChangeKind {
    pub fn get_content(&self) -> Option<&Content> {
        match self {
            Self::Replace { content, .. } | Self::Patch { content, .. } => Some(content),
            _ => None,
        }
    }

    /// Returns the status of the file after this change, if it makes a regular file.
    pub fn get_file_status(&self) -> Option<FileStatus> {
        match *self {
            Self::Replace { ref content, attributes } => {
                Some(FileStatus { length: content.get_end_offset(), attributes })
            }
            Self::Patch { length, attributes, .. } => Some(FileStatus { length, attributes }),
            _ => None,
        }
    }
}

impl Batch {
    pub fn has_plan(&self) -> bool {
        !self.changes.is_empty() || !self.journal.is_empty()
    }

    pub fn list_sealed_file_names(&self) -> impl Iterator<Item = &Path> {
        let names = self.changes.iter().filter_map(|it| it.kind.get_content()?.get_file_name());
        names.chain(self.journal.list_sealed_file_names())
    }
}

/// Splits `range` into ranges of at most [`BLOCK_BYTES`].
pub fn split_at_blocks(range: Range<u64>) -> Vec<Range<u64>> {
    iterate_block_ranges(range).collect()
}

/// Like [`split_at_blocks`], without the list.
pub fn iterate_block_ranges(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let starts = range.clone().step_by(BLOCK_BYTES as usize);
    starts.map(move |start| start..range.end.min(start + BLOCK_BYTES))
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("serializing plain data to memory cannot fail")
}
