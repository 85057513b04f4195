//! Turns the working copies of the names that a worker owns into immutable changes.
//!
//! All of this runs while no rank of the job can change a file.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;

use respare_coding::compute_checksum;
use respare_types::Epoch;

use crate::directory::{generate_unique_name, remove_file_if_present};
use crate::error::{IoContext, Result};
use crate::name::OutputName;
use crate::parallel::process_slices;
use crate::record::{BLOCK_BYTES, Change, ChangeKind, Content, Extent, Storage};
use crate::rounds::{Usage, Usages};
use crate::workspace::{Access, Entry, Layer, Workspace, overwrite_file};

/// Content up to this size travels in the output record, and needs no sync before the commit.
const MAX_INLINE_BYTES: u64 = 16 << 10;
const MAX_INLINE_BYTES_PER_SEAL: u64 = 4 << 20;

/// 16 MiB, which takes milliseconds to read.
const BLOCKS_PER_THREAD: usize = 256;
const MAX_TIMESTAMP_GRANULARITY_SECONDS: u64 = 5;

/// What a name will be once every sealed change is published.
enum Version {
    Removed,
    /// `checksums` is `None` if only appended bytes have been read.
    File {
        length: u64,
        checksums: Option<Vec<u64>>,
    },
}

#[derive(Default)]
pub struct Sealer {
    /// A name that is absent is up to date in the output directory.
    versions: HashMap<OutputName, Version>,
    /// Files that were created in one epoch and not used since. Once they are published, their
    /// working copies are evicted, so that a long job does not store its output twice.
    new_files: HashMap<OutputName, Epoch>,
    inline_bytes: u64,
}

impl Sealer {
    pub fn has_evictions(&self, published_epoch: Epoch) -> bool {
        self.new_files.values().any(|&epoch| epoch <= published_epoch)
    }

    /// Evicts the working copies that were published by `published_epoch` and are not in `usages`.
    pub fn evict_files(
        &mut self,
        workspace: &Workspace,
        usages: &Usages,
        published_epoch: Epoch,
    ) -> Result<()> {
        self.new_files.retain(|name, _| !usages.contains_key(name));
        for (name, _) in self.new_files.extract_if(|_, epoch| *epoch <= published_epoch) {
            workspace.remove_whiteout(&name)?;
            remove_file_if_present(&workspace.get_staged_path(&name))?;
            self.versions.remove(&name);
        }
        Ok(())
    }

    /// Returns how the names in `usages` have changed. It syncs nothing.
    pub fn seal_names(
        &mut self,
        workspace: &Workspace,
        usages: &Usages,
        epoch: Epoch,
    ) -> Result<Vec<Change>> {
        self.inline_bytes = 0;
        let mut changes = Vec::new();
        for (name, usage) in usages.iter().filter(|(_, usage)| usage.access != Access::Read) {
            workspace.fold_segments(name, u64::MAX)?;
            workspace.remove_segments(name)?;
            let kind = match workspace.find_staged(name)? {
                Some(entry) if entry.metadata.is_dir() => {
                    self.versions.remove(name);
                    Some(ChangeKind::MakeDirectory)
                }
                Some(entry) => self.seal_file(workspace, name, &entry, *usage, epoch)?,
                None => match workspace.find_tail(name)? {
                    Some(tail) => self.seal_tail(workspace, name, &tail)?,
                    None => self.seal_removal(workspace, name)?,
                },
            };
            changes.extend(kind.map(|kind| Change { name: name.clone(), kind }));
        }
        Ok(changes)
    }

    fn seal_removal(
        &mut self,
        workspace: &Workspace,
        name: &OutputName,
    ) -> Result<Option<ChangeKind>> {
        let Some(is_directory) = workspace.read_whiteout(name)? else { return Ok(None) };
        let needs_tombstone = is_directory || workspace.find_input(name)?.is_some();
        if !needs_tombstone
            && !self.versions.contains_key(name)
            && workspace.find_published(name)?.is_none()
        {
            // A scratch file that lived between two seals.
            return workspace.remove_whiteout(name).map(|()| None);
        }
        self.versions.insert(name.clone(), Version::Removed);
        Ok(Some(ChangeKind::Remove { needs_tombstone }))
    }

    fn seal_tail(
        &mut self,
        workspace: &Workspace,
        name: &OutputName,
        tail: &Path,
    ) -> Result<Option<ChangeKind>> {
        let previous_length = match self.versions.get(name) {
            Some(Version::File { length, .. }) => *length,
            _ => workspace.find_published(name)?.map_or(0, |entry| entry.metadata.len()),
        };
        let source = BlockReader::open(tail)?;
        let length = source.length;
        self.versions.insert(name.clone(), Version::File { length, checksums: None });
        let content =
            self.copy_ranges(workspace, &source, split_at_blocks(previous_length..length))?;
        Ok((length > previous_length).then_some(ChangeKind::Patch {
            content,
            previous_length,
            length,
        }))
    }

    fn seal_file(
        &mut self,
        workspace: &Workspace,
        name: &OutputName,
        entry: &Entry,
        usage: Usage,
        epoch: Epoch,
    ) -> Result<Option<ChangeKind>> {
        let source = BlockReader::open(&entry.path)?;
        let (length, mode) = (source.length, entry.metadata.permissions().mode() & 0o777 | 0o600);
        let mut unchanged_block_count = 0;
        let previous = match self.versions.remove(name) {
            Some(Version::Removed) => None,
            Some(Version::File { length, checksums: Some(checksums) }) => {
                if usage.access == Access::Append && length <= source.length {
                    unchanged_block_count = (length / BLOCK_BYTES) as usize;
                }
                Some((length, checksums))
            }
            // Only appends are pending, so the published file is a prefix of the sealed version.
            Some(Version::File { length, checksums: None }) => Some((
                length,
                compute_file_checksums(&workspace.directory.get_published_path(name))?,
            )),
            None => match workspace.find_lower(name)?.filter(|lower| lower.metadata.is_file()) {
                Some(lower) if lower.layer == Layer::Published => {
                    Some((lower.metadata.len(), compute_file_checksums(&lower.path)?))
                }
                Some(input) if is_unchanged_copy(entry, &input)? => return Ok(None),
                _ => {
                    if !usage.is_open {
                        self.new_files.insert(name.clone(), epoch);
                    }
                    None
                }
            },
        };
        let Some((previous_length, previous_checksums)) = previous else {
            let content = self.copy_ranges(workspace, &source, split_at_blocks(0..length))?;
            let checksums = content.extents.iter().map(|extent| extent.checksum).collect();
            self.versions
                .insert(name.clone(), Version::File { length, checksums: Some(checksums) });
            return Ok(Some(ChangeKind::Replace { content, mode }));
        };
        let mut checksums = previous_checksums[..unchanged_block_count].to_vec();
        checksums.extend(source.compute_checksums(unchanged_block_count as u64 * BLOCK_BYTES)?);
        let mut ranges = split_at_blocks(0..length);
        let block_count = ranges.len();
        ranges.retain(|range| {
            let index = (range.start / BLOCK_BYTES) as usize;
            previous_checksums.get(index) != Some(&checksums[index])
        });
        self.versions.insert(name.clone(), Version::File { length, checksums: Some(checksums) });
        if ranges.is_empty() && length == previous_length {
            return Ok(None);
        }
        // A replacement is atomic for readers, so it is preferred where it costs about the same.
        Ok(Some(if 2 * ranges.len() > block_count {
            let content = self.copy_ranges(workspace, &source, split_at_blocks(0..length))?;
            ChangeKind::Replace { content, mode }
        } else {
            let content = self.copy_ranges(workspace, &source, ranges)?;
            ChangeKind::Patch { content, previous_length, length }
        }))
    }

    /// Copies, because a rank that is fenced or careless can still write to the original.
    fn copy_ranges(
        &mut self,
        workspace: &Workspace,
        source: &BlockReader,
        ranges: Vec<Range<u64>>,
    ) -> Result<Content> {
        let byte_count: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        let file_name = generate_unique_name("content");
        let path = workspace.directory.get_sealed_path().join(&file_name);
        let mut extents = Vec::with_capacity(ranges.len());
        let mut copy_to = |writer: &mut dyn Write| {
            source.read_ranges(&ranges, |offset, bytes| {
                let (length, checksum) = (bytes.len() as u64, compute_checksum(bytes));
                extents.push(Extent { offset, length, checksum });
                writer.write_all(bytes).context("write", &path)
            })
        };
        let is_inline = byte_count <= MAX_INLINE_BYTES
            && self.inline_bytes + byte_count <= MAX_INLINE_BYTES_PER_SEAL;
        let storage = if is_inline {
            self.inline_bytes += byte_count;
            let mut bytes = Vec::new();
            copy_to(&mut bytes)?;
            Storage::Inline(bytes)
        } else {
            workspace.directory.create_staging_parents(&path)?;
            copy_to(&mut File::create_new(&path).context("create", &path)?)?;
            Storage::File(file_name)
        };
        Ok(Content { extents, storage })
    }
}

/// Undoes what a repeated initialization did to the names in `usages`.
pub fn reset_names(workspace: &Workspace, usages: &Usages) -> Result<()> {
    for (name, usage) in usages.iter().filter(|(_, usage)| usage.access != Access::Read) {
        workspace.remove_segments(name)?;
        workspace.remove_tail(name)?;
        workspace.remove_whiteout(name)?;
        let Some(entry) = workspace.find_staged(name)?.filter(|entry| entry.metadata.is_file())
        else {
            continue;
        };
        if usage.is_open {
            let lower = workspace.find_lower(name)?.filter(|lower| lower.metadata.is_file());
            overwrite_file(&entry.path, lower.as_ref())?;
        } else {
            remove_file_if_present(&entry.path)?;
        }
    }
    Ok(())
}

/// Whether `copy` was opened for writing but never written, as Fortran does with its inputs.
fn is_unchanged_copy(copy: &Entry, input: &Entry) -> Result<bool> {
    if copy.metadata.len() != input.metadata.len()
        || copy.metadata.modified().ok() != input.metadata.modified().ok()
    {
        return Ok(false);
    }
    // A write gives both times the same value, which can equal that of a very recent input.
    Ok(copy.metadata.ctime().abs_diff(copy.metadata.mtime()) > MAX_TIMESTAMP_GRANULARITY_SECONDS
        || compute_file_checksums(&copy.path)? == compute_file_checksums(&input.path)?)
}

fn compute_file_checksums(path: &Path) -> Result<Vec<u64>> {
    BlockReader::open(path)?.compute_checksums(0)
}

fn split_at_blocks(range: Range<u64>) -> Vec<Range<u64>> {
    let starts = range.clone().step_by(BLOCK_BYTES as usize);
    starts.map(|start| start..range.end.min(start + BLOCK_BYTES)).collect()
}

struct BlockReader<'a> {
    path: &'a Path,
    file: File,
    length: u64,
}

impl<'a> BlockReader<'a> {
    fn open(path: &'a Path) -> Result<Self> {
        let file = File::open(path).context("open", path)?;
        Ok(Self { path, length: file.metadata().context("inspect", path)?.len(), file })
    }

    fn read_ranges(
        &self,
        ranges: &[Range<u64>],
        mut consume: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut buffer = Vec::new();
        ranges.iter().try_for_each(|range| {
            buffer.resize((range.end - range.start) as usize, 0);
            self.file.read_exact_at(&mut buffer, range.start).context("read", self.path)?;
            consume(range.start, &buffer)
        })
    }

    fn compute_checksums(&self, start_offset: u64) -> Result<Vec<u64>> {
        let ranges = split_at_blocks(start_offset..self.length);
        let slices = process_slices(&ranges, BLOCKS_PER_THREAD, |ranges| {
            let mut checksums = Vec::new();
            self.read_ranges(ranges, |_, bytes| {
                checksums.push(compute_checksum(bytes));
                Ok(())
            })?;
            Ok(checksums)
        });
        Ok(slices?.concat())
    }
}
