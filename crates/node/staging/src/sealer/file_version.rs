//! The last sealed state of a file, and the blocks in which its working copy differs from that.

use std::collections::BTreeSet;
use std::fs::Metadata;
use std::ops::Range;
use std::path::Path;

use respare_coding::compute_checksum;
use respare_publisher::attributes::Attributes;
use respare_publisher::directory::find_metadata;
use respare_publisher::error::Result;
use respare_publisher::file_copy::is_sparse;
use respare_publisher::record::{BLOCK_BYTES, Extent};
use respare_types::Epoch;

use super::block_reader::BlockReader;
use crate::rounds::Usage;
use crate::workspace::Access;

/// If this many evenly spread blocks of a large comparison all differ, the others count as changed too.
const SAMPLE_COUNT: usize = 16;

pub struct FileVersion {
    pub length: u64,
    /// By block. One without a checksum has not been read. Once `unread_epoch` is published, the published
    /// file has its bytes, and only appends to it are pending.
    pub checksums: Vec<Option<u64>>,
    /// The last epoch that has sealed the file without checksums.
    pub unread_epoch: Epoch,
    pub attributes: Attributes,
    /// Whether this generation has sealed a change of the file.
    pub is_changed: bool,
    /// Whether this generation has opened the file for appending.
    pub is_appended: bool,
}

/// The comparison of a working copy with its last version.
pub struct Comparison<'a> {
    pub source: &'a BlockReader<'a>,
    /// Those of `source`.
    pub attributes: &'a Attributes,
    pub published_path: &'a Path,
    pub published_epoch: Epoch,
    /// A comparison of more bytes starts with a sample.
    pub max_small_bytes: u64,
}

fn get_block_range(length: u64, index: u64) -> Range<u64> {
    index * BLOCK_BYTES..length.min((index + 1) * BLOCK_BYTES)
}

impl FileVersion {
    pub fn from_published(metadata: &Metadata) -> Self {
        Self {
            length: metadata.len(),
            checksums: Vec::new(),
            unread_epoch: Epoch(0),
            attributes: Attributes::from_metadata(metadata),
            is_changed: false,
            is_appended: false,
        }
    }

    /// Call it with the `extents` of the change that makes this version.
    pub fn set_checksums(&mut self, extents: &[Extent]) {
        self.checksums.resize(self.length.div_ceil(BLOCK_BYTES) as usize, None);
        for extent in extents {
            self.checksums[(extent.offset / BLOCK_BYTES) as usize] = Some(extent.checksum);
        }
    }
}

impl Comparison<'_> {
    /// Returns sorted blocks of the working copy that include all which differ from `previous`. It reads only
    /// those that `usage` admits.
    pub fn find_changed_ranges(
        &self,
        usage: &Usage,
        previous: &mut FileVersion,
    ) -> Result<Vec<Range<u64>>> {
        let length = self.source.length;
        let block_count = length.div_ceil(BLOCK_BYTES);
        let is_resized = length != previous.length;
        // The blocks before this one have the same bounds in both versions.
        let common_count =
            if is_resized { length.min(previous.length) / BLOCK_BYTES } else { block_count };
        // A change that no log explains has come through a direct system call.
        let is_unexplained = usage.blocks.is_empty()
            && (length < previous.length
                || !is_resized && self.attributes.modified != previous.attributes.modified);
        let reads_all = usage.access == Access::Write || is_unexplained;
        let mut candidates = BTreeSet::new();
        for blocks in if reads_all { std::slice::from_ref(&(0..u64::MAX)) } else { &usage.blocks } {
            candidates.extend(blocks.start..blocks.end.min(common_count));
        }
        let candidates = Vec::from_iter(candidates);

        previous.checksums.resize(previous.length.div_ceil(BLOCK_BYTES) as usize, None);
        let sample_spacing = candidates.len() / SAMPLE_COUNT;
        if candidates.len() as u64 * BLOCK_BYTES > self.max_small_bytes && sample_spacing > 0 {
            let samples = Vec::from_iter(candidates.iter().copied().step_by(sample_spacing));
            if self.select_changed_blocks(&samples, previous)? == samples {
                return Ok(self.list_ranges(candidates, common_count..block_count));
            }
        }
        let changed = self.select_changed_blocks(&candidates, previous)?;
        Ok(self.list_ranges(changed, common_count..block_count))
    }

    fn list_ranges(&self, old_indexes: Vec<u64>, new_indexes: Range<u64>) -> Vec<Range<u64>> {
        let indexes = old_indexes.into_iter().chain(new_indexes);
        indexes.map(|index| get_block_range(self.source.length, index)).collect()
    }

    /// Returns those of the sorted `indexes` whose blocks differ from `previous`, or cannot be compared with it.
    /// It completes the checksums of `previous` from the published file where it must.
    fn select_changed_blocks(
        &self,
        indexes: &[u64],
        previous: &mut FileVersion,
    ) -> Result<Vec<u64>> {
        let Self { source, published_path, .. } = *self;
        let unknown = indexes.iter().filter(|&&index| previous.checksums[index as usize].is_none());
        let unknown = Vec::from_iter(unknown.copied());
        // Until then, the published file is an older version, which a block can equal again.
        if !unknown.is_empty() && previous.unread_epoch <= self.published_epoch {
            let published = BlockReader::open(published_path)?;
            let ranges = unknown.iter().map(|&index| get_block_range(published.length, index));
            let ranges = Vec::from_iter(ranges.filter(|range| !range.is_empty()));
            for (index, checksum) in unknown.into_iter().zip(published.compute_checksums(&ranges)?)
            {
                previous.checksums[index as usize] = Some(checksum);
            }
        }
        let (known, mut changed): (Vec<u64>, Vec<u64>) =
            indexes.iter().partition(|&&index| previous.checksums[index as usize].is_some());
        let ranges =
            Vec::from_iter(known.iter().map(|&index| get_block_range(source.length, index)));
        // Zeros that fill a hole, or that become one, change no checksum.
        let is_written = self.attributes.modified != previous.attributes.modified
            && !ranges.is_empty()
            && find_metadata(published_path)?
                .is_some_and(|it| it.is_file() && (source.is_sparse || is_sparse(&it)));
        let old_file = is_written.then(|| BlockReader::open(published_path).ok()).flatten();
        let is_changed = source.map_ranges(&ranges, |offset, bytes| {
            let has_other_holes = |old_file: &BlockReader| {
                Ok(source.list_holes(offset, bytes)? != old_file.list_holes(offset, bytes)?)
            };
            match previous.checksums[(offset / BLOCK_BYTES) as usize]
                == Some(compute_checksum(bytes))
            {
                true => old_file.as_ref().map_or(Ok(false), has_other_holes),
                false => Ok(true),
            }
        })?;
        changed.extend(known.into_iter().zip(is_changed).filter(|it| it.1).map(|it| it.0));
        changed.sort_unstable();
        Ok(changed)
    }
}
