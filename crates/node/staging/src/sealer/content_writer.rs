//! Stores the content of a change: in the record, in a copy, or as a link of the working copy.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};

use respare_coding::compute_checksum;
use respare_publisher::attributes::{Attributes, open_for_reading};
use respare_publisher::directory::{generate_unique_name, remove_file_if_present};
use respare_publisher::error::{IoContext, Result};
use respare_publisher::extended_attributes::copy_extended_attributes;
use respare_publisher::file_layout::create_file_like;
use respare_publisher::holes::write_around_holes;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::record::{ChangeKind, Content, Extent, Storage, split_at_blocks};

use super::block_reader::BlockReader;
use crate::spread_copies::{CopyTask, Selection};
use crate::workspace::{Entry, Workspace};

/// Content up to this size travels in the output record, and needs no sync before the commit.
pub const MAX_INLINE_BYTES: u64 = 16 << 10;
const MAX_INLINE_BYTES_PER_SEAL: u64 = 4 << 20;

/// The state of one seal.
#[derive(Default)]
pub struct ContentWriter {
    inline_bytes: u64,
    /// The copies that are left to all workers.
    pub tasks: Vec<CopyTask>,
}

impl ContentWriter {
    /// Seals the `ranges` of `entry`, the working copy of `name`, or without them the whole file. The checksums
    /// of the result are not valid until [`finish_task`] if this adds a task.
    pub fn copy_content(
        &mut self,
        workspace: &Workspace,
        name: &OutputName,
        entry: &Entry,
        source: &BlockReader,
        ranges: Option<Vec<Range<u64>>>,
    ) -> Result<Content> {
        let whole = Selection::Whole { length: source.length };
        let selection = ranges.as_deref().map_or(whole, Selection::from_blocks);
        let byte_count = selection.count_bytes();
        if byte_count <= MAX_INLINE_BYTES
            || !workspace.is_large(byte_count)
            || !CopyTask::can_read(entry)
        {
            let attributes = ranges.is_none().then(|| Attributes::from_metadata(&entry.metadata));
            let ranges = ranges.unwrap_or_else(|| split_at_blocks(0..source.length));
            return copy_ranges(
                &mut self.inline_bytes,
                workspace,
                source,
                ranges,
                attributes.as_ref(),
            );
        }
        let (file_name, path) = generate_sealed_name(workspace, &entry.path)?;
        self.tasks.push(CopyTask::create(workspace, name, entry, &path, selection)?);
        Ok(match ranges {
            Some(ranges) => Content::from_extents(
                ranges.into_iter().map(|range| create_extent(range, 0)).collect(),
                Storage::File(file_name),
            ),
            None => Content::from_whole_file(file_name, source.length),
        })
    }

    /// Seals the `ranges` of the tail file `source`.
    pub fn copy_tail(
        &mut self,
        workspace: &Workspace,
        source: &BlockReader,
        ranges: Vec<Range<u64>>,
    ) -> Result<Content> {
        copy_ranges(&mut self.inline_bytes, workspace, source, ranges, None)
    }
}

/// Completes `kind`, whose content all workers have copied for `task`, with the `checksums` that they have found.
pub fn finish_task(
    workspace: &Workspace,
    task: &CopyTask,
    kind: &mut ChangeKind,
    checksums: &[u64],
) -> Result<()> {
    match kind {
        ChangeKind::Patch { content, .. } => content.set_checksums(checksums),
        ChangeKind::Replace { attributes, .. } => {
            let path = task.get_target_path(workspace);
            let set_attributes = || {
                let file =
                    nfs::use_current_entry(&path, || File::options().write(true).open(&path))?;
                let source = open_for_reading(&workspace.get_staged_path(&task.name))?;
                copy_extended_attributes(&source, &file).and_then(|()| attributes.apply(&file))
            };
            set_attributes().context("write", &path)?;
        }
        _ => unreachable!("only a file has a task"),
    }
    Ok(())
}

fn create_extent(range: Range<u64>, checksum: u64) -> Extent {
    Extent { offset: range.start, length: range.end - range.start, checksum }
}

/// Copies, because a process may still be able to write to the original. A
/// file that will itself be published gets its `attributes`.
pub fn copy_ranges(
    inline_bytes: &mut u64,
    workspace: &Workspace,
    source: &BlockReader,
    ranges: Vec<Range<u64>>,
    attributes: Option<&Attributes>,
) -> Result<Content> {
    let byte_count: u64 = ranges.iter().map(|range| range.end - range.start).sum();
    let (file_name, path) = generate_sealed_name(workspace, source.path)?;
    let mut extents = Vec::with_capacity(ranges.len());
    let mut copy_to = |write: &mut dyn FnMut(u64, &[u8]) -> std::io::Result<()>| {
        source.read_ranges(&ranges, |offset, bytes| {
            let (length, checksum) = (bytes.len() as u64, compute_checksum(bytes));
            extents.push(Extent { offset, length, checksum });
            write(offset, bytes).context("write", &path)
        })
    };
    let is_inline = byte_count <= MAX_INLINE_BYTES
        && *inline_bytes + byte_count <= MAX_INLINE_BYTES_PER_SEAL
        && !source.has_holes(&ranges)?;
    let storage = if is_inline {
        *inline_bytes += byte_count;
        let mut content = Vec::new();
        copy_to(&mut |_, bytes| content.write_all(bytes))?;
        Storage::Inline(content)
    } else {
        workspace.directory.create_staging_parents(&path)?;
        let file = create_file_like(source.path, &path).context("create", &path)?;
        let mut position = 0;
        let result = copy_to(&mut |offset, bytes| {
            write_around_holes(&file, position, bytes, &source.list_holes(offset, bytes)?)?;
            position += bytes.len() as u64;
            Ok(())
        });
        let set_length = || if source.is_sparse { file.set_len(byte_count) } else { Ok(()) };
        let result = result.and_then(|()| set_length().context("write", &path));
        result.inspect_err(|_| drop(remove_file_if_present(&path)))?;
        nfs::flush_writes(&file).context("write", &path)?;
        attributes
            .map_or(Ok(()), |attributes| {
                copy_extended_attributes(&source.file, &file).and_then(|()| attributes.apply(&file))
            })
            .context("write", &path)?;
        Storage::File(file_name)
    };
    Ok(Content::from_extents(extents, storage))
}

/// Returns the name and the path of a new sealed file on the file system of the working copy `path`.
pub fn generate_sealed_name(workspace: &Workspace, path: &Path) -> Result<(OutputName, PathBuf)> {
    workspace.directory.protect_private_content(path)?;
    let sealed = workspace.directory.get_sealed_path();
    let directory =
        workspace.find_staging_directory(path)?.join(sealed.file_name().unwrap_or_default());
    let path = directory.join(generate_unique_name("content"));
    let name = OutputName::from_path(path.strip_prefix(&sealed).unwrap_or(&path));
    Ok((name.expect("a staging directory is canonical"), path))
}

/// Seals the whole working copy `entry` without a copy, and a large one without a read.
pub fn link_file(
    workspace: &Workspace,
    name: &OutputName,
    entry: &Entry,
    source: &BlockReader,
) -> Result<Content> {
    let (file_name, path) = generate_sealed_name(workspace, &entry.path)?;
    workspace.directory.create_staging_parents(&path)?;
    workspace.link_sealed_copy(name, entry, &path)?;
    if workspace.is_large(source.length) {
        return Ok(Content::from_whole_file(file_name, source.length));
    }
    let ranges = split_at_blocks(0..source.length);
    let checksums = source.compute_checksums(&ranges)?;
    let extents = ranges.into_iter().zip(checksums).map(|(range, it)| create_extent(range, it));
    Ok(Content::from_extents(extents.collect(), Storage::File(file_name)))
}
