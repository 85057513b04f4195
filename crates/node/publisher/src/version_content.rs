//! Builds the changes that give a published file the content of an intermediate version.

use std::ops::Range;
use std::path::PathBuf;

use respare_coding::compute_checksum;

use crate::attributes::Attributes;
use crate::directory::OutputDirectory;
use crate::error::Result;
use crate::record::{BLOCK_BYTES, ChangeKind, Content, Extent, Storage, split_at_blocks};
use crate::replay::Step;
use crate::sealed_content::read_verified;
use crate::versions::Overwrite;

/// The most blocks that one patch holds in memory: 16 MiB.
const BLOCKS_PER_PATCH: usize = 256;

pub struct VersionContent<'a> {
    directory: &'a OutputDirectory,
    path: PathBuf,
    /// The sealed content at the end of the file's lifetime.
    content: &'a Content,
    /// Those up to this version, and those after it.
    earlier_overwrites: &'a [Overwrite<'a>],
    later_overwrites: &'a [Overwrite<'a>],
    length: u64,
    end_length: u64,
    attributes: Attributes,
}

fn intersect_ranges(left: &Range<u64>, right: Range<u64>) -> Option<Range<u64>> {
    Some(left.start.max(right.start)..left.end.min(right.end)).filter(|range| !range.is_empty())
}

/// Returns the ranges among `ranges`, which are sorted and disjoint, that overlap `range`.
fn find_overlaps(ranges: &[Range<u64>], range: Range<u64>) -> Range<usize> {
    ranges.partition_point(|it| it.end <= range.start)
        ..ranges.partition_point(|it| it.start < range.end)
}

impl<'a> VersionContent<'a> {
    /// Returns `None` unless `step` makes a regular file. `overwrites` are those of its lifetime.
    pub fn new(
        directory: &'a OutputDirectory,
        step: &Step<'a>,
        overwrites: &'a [Overwrite<'a>],
    ) -> Option<Self> {
        let (content, status) = (step.end?.get_content()?, step.end?.get_file_status()?);
        let count = overwrites
            .partition_point(|it| !step.is_partial || it.version_index <= step.version_index);
        let (earlier_overwrites, later_overwrites) = overwrites.split_at(count);
        Some(Self {
            directory,
            path: directory.get_published_path(step.version.name),
            content,
            earlier_overwrites,
            later_overwrites,
            length: step.get_length(),
            end_length: status.length,
            attributes: step.get_attributes()?,
        })
    }

    pub fn create_replacement(&self) -> Result<ChangeKind> {
        self.create_tail(0)
    }

    /// Returns the change that creates a file with the bytes from `offset` on.
    pub fn create_tail(&self, offset: u64) -> Result<ChangeKind> {
        let content = self.read_ranges(&split_at_blocks(offset..self.length), offset)?;
        Ok(ChangeKind::Replace { content, attributes: self.attributes })
    }

    /// Passes to `apply` the patches from a file of `previous_length` bytes. That is the version
    /// with `previous_index`, or else the file to which the sealed content is a patch.
    pub fn create_patches(
        &self,
        previous_index: Option<usize>,
        mut previous_length: u64,
        mut apply: impl FnMut(ChangeKind) -> Result<()>,
    ) -> Result<()> {
        let old_ranges = self.find_changed_ranges(previous_index, previous_length.min(self.length));
        let new_ranges = split_at_blocks(previous_length..self.length);
        // Appended records precede the header that counts them.
        let ranges = [new_ranges, old_ranges].concat();
        let patch_count = ranges.len().div_ceil(BLOCKS_PER_PATCH).max(1);
        for patch_index in 0..patch_count {
            let ranges = ranges.chunks(BLOCKS_PER_PATCH).nth(patch_index);
            let mut ranges = ranges.unwrap_or_default().to_vec();
            ranges.sort_by_key(|range| range.start);
            let end = ranges.last().map_or(0, |range| range.end).max(previous_length);
            let length = if patch_index + 1 == patch_count { self.length } else { end };
            let content = self.read_ranges(&ranges, 0)?;
            apply(ChangeKind::Patch {
                content,
                previous_length,
                length,
                attributes: self.attributes,
            })?;
            previous_length = length;
        }
        Ok(())
    }

    /// Returns the sorted and disjoint ranges below `limit` that may differ from the version with
    /// `previous_index`. Each is sealed or beyond the last version's end, so that version restores it.
    fn find_changed_ranges(&self, previous_index: Option<usize>, limit: u64) -> Vec<Range<u64>> {
        let sealed = self.content.iterate_ranges();
        let sealed = sealed.filter_map(|range| intersect_ranges(&range, 0..limit));
        let Some(previous_index) = previous_index else { return sealed.collect() };
        let start =
            self.earlier_overwrites.partition_point(|it| it.version_index <= previous_index);
        let overwrites = self.earlier_overwrites[start..].iter();
        let mut changed =
            Vec::from_iter(overwrites.map(|it| it.offset..it.offset + it.bytes.len() as u64));
        changed.sort_by_key(|range| range.start);
        changed.dedup_by(|next, merged| {
            let is_joined = next.start <= merged.end;
            if is_joined {
                merged.end = merged.end.max(next.end);
            }
            is_joined
        });
        let discarded = split_at_blocks(self.end_length..limit);
        let select_changed = |range: Range<u64>| {
            let overlaps = &changed[find_overlaps(&changed, range.clone())];
            overlaps.iter().filter_map(move |overlap| intersect_ranges(overlap, range.clone()))
        };
        sealed.chain(discarded).flat_map(select_changed).collect()
    }

    /// Reads `ranges`, which are sorted, disjoint and at most [`BLOCK_BYTES`] long. The result's offsets are
    /// relative to `base_offset`.
    fn read_ranges(&self, ranges: &[Range<u64>], base_offset: u64) -> Result<Content> {
        debug_assert!(ranges.iter().all(|range| range.end - range.start <= BLOCK_BYTES));
        let mut buffers =
            Vec::from_iter(ranges.iter().map(|it| vec![0; (it.end - it.start) as usize]));
        let mut copy_bytes = |offset: u64, bytes: &[u8]| {
            let source = offset..offset + bytes.len() as u64;
            for index in find_overlaps(ranges, source.clone()) {
                let Some(common) = intersect_ranges(&ranges[index], source.clone()) else {
                    continue;
                };
                let shift = |start| (common.start - start) as usize..(common.end - start) as usize;
                buffers[index][shift(ranges[index].start)].copy_from_slice(&bytes[shift(offset)]);
            }
            Ok(())
        };
        let is_selected = |block: &Range<u64>| !find_overlaps(ranges, block.clone()).is_empty();
        read_verified(self.directory, &self.path, self.content, is_selected, &mut copy_bytes)?;
        self.later_overwrites.iter().rev().try_for_each(|it| copy_bytes(it.offset, it.bytes))?;
        let extents = ranges.iter().zip(&buffers).map(|(range, bytes)| Extent {
            offset: range.start - base_offset,
            length: bytes.len() as u64,
            checksum: compute_checksum(bytes),
        });
        Ok(Content::from_extents(extents.collect(), Storage::Inline(buffers.concat())))
    }
}
