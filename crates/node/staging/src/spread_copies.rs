//! Spreads the large copies of a round over all workers, while the ranks wait.
//!
//! The owner of a name creates the target, and announces a [`CopyTask`]. All workers divide the blocks of all
//! tasks in the same way, copy their parts on other threads, sync them, and send [`CopiedPart`]s to the owners.
//! A target gets a name or a plan only once its parts cover it. It belongs to one generation, so a worker that
//! was declared dead in the middle of its part can change no file that is ever used.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Weak;

use respare_coding::compute_checksum;
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result};
use respare_publisher::file_copy::{announce_copy, copy_range, finish_copy};
use respare_publisher::file_layout::create_file_like;
use respare_publisher::holes::write_around_holes;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::parallel::{MAX_THREAD_COUNT, process_slices};
use respare_publisher::record::{BLOCK_BYTES, iterate_block_ranges};
use serde::{Deserialize, Serialize};

use crate::sealer::block_reader::{BLOCKS_PER_THREAD, BlockReader};
use crate::workspace::{Entry, Layer, Workspace};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyTask {
    owner_index: u32,
    /// No other task of the round has it.
    pub name: OutputName,
    /// Whether the source is the published file of `name`, and not its working copy.
    is_published: bool,
    source_inode: u64,
    /// A path in the staging directory, or an absolute one on another file system.
    target: OutputName,
    selection: Selection,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Selection {
    Whole {
        length: u64,
    },
    /// The target gets these ranges, concatenated, and the owner gets the checksums of their blocks.
    Ranges(Vec<Range<u64>>),
}

/// The blocks of a task that one thread has copied and synced.
#[derive(Debug, Serialize, Deserialize)]
pub struct CopiedPart {
    name: OutputName,
    blocks: Range<u64>,
    checksums: Vec<u64>,
}

/// By the index of their owner.
pub type CopiedParts = BTreeMap<u32, Vec<CopiedPart>>;

/// One worker's part of all tasks of a round.
pub struct CopyShare {
    tasks: Vec<LocatedTask>,
    /// Among those of all tasks.
    blocks: Range<u64>,
}

struct LocatedTask {
    task: CopyTask,
    source: PathBuf,
    target: PathBuf,
    /// Among those of all tasks.
    blocks: Range<u64>,
}

/// Returns the part with `index` of `count` equal ones.
fn divide_range(range: &Range<u64>, index: u64, count: u64) -> Range<u64> {
    let get_bound = |index| range.start + (range.end - range.start) * index / count;
    get_bound(index)..get_bound(index + 1)
}

impl Selection {
    /// All `blocks` but the last have [`BLOCK_BYTES`], so no two hosts write one page of the target.
    pub fn from_blocks(blocks: &[Range<u64>]) -> Self {
        let is_full = |block: &Range<u64>| block.end - block.start == BLOCK_BYTES;
        assert!(blocks.iter().rev().skip(1).all(is_full), "only the last block can be partial");
        let runs = blocks.chunk_by(|block, next| block.end == next.start);
        Self::Ranges(runs.map(|run| run[0].start..run[run.len() - 1].end).collect())
    }

    pub fn count_bytes(&self) -> u64 {
        match self {
            Self::Whole { length } => *length,
            Self::Ranges(ranges) => ranges.iter().map(|range| range.end - range.start).sum(),
        }
    }
}

impl CopyTask {
    /// Returns whether other hosts can open `source` without changing its mode, which would be a race.
    pub fn can_read(source: &Entry) -> bool {
        File::open(&source.path).is_ok()
    }

    /// Creates the file `target` for the `selection` of `source`, the working copy or published file of `name`.
    pub fn create(
        workspace: &Workspace,
        name: &OutputName,
        source: &Entry,
        target: &Path,
        selection: Selection,
    ) -> Result<Self> {
        assert_ne!(source.layer, Layer::Input, "no task copies an input");
        workspace.directory.create_staging_parents(target)?;
        let file = create_file_like(&source.path, target).context("create", target)?;
        let result = file.set_len(selection.count_bytes()).and_then(|()| nfs::close_file(file));
        result.context("write", target)?;
        let target = target.strip_prefix(&workspace.directory.staging).unwrap_or(target);
        Ok(Self {
            owner_index: workspace.worker_index,
            name: name.clone(),
            is_published: source.layer == Layer::Published,
            source_inode: source.metadata.ino(),
            target: OutputName::from_path(target).expect("a staging directory is canonical"),
            selection,
        })
    }

    pub fn get_target_path(&self, workspace: &Workspace) -> PathBuf {
        workspace.directory.staging.join(self.target.as_path())
    }

    fn count_blocks(&self) -> u64 {
        self.selection.count_bytes().div_ceil(BLOCK_BYTES)
    }
}

/// The parts that the owner of some tasks has received.
pub struct Receipts(BTreeMap<OutputName, Vec<CopiedPart>>);

impl Receipts {
    pub fn new(parts: impl Iterator<Item = CopiedPart>) -> Self {
        let mut parts_by_name = BTreeMap::<_, Vec<_>>::new();
        parts.for_each(|part| parts_by_name.entry(part.name.clone()).or_default().push(part));
        Self(parts_by_name)
    }

    /// Returns the checksums of `task`, of which a whole file has none. It returns `None` if a part is missing,
    /// since its worker has not found the source.
    pub fn take_checksums(&mut self, task: &CopyTask) -> Option<Vec<u64>> {
        let mut parts = self.0.remove(&task.name).unwrap_or_default();
        parts.sort_by_key(|part| part.blocks.start);
        let extend = |end, part: &CopiedPart| (part.blocks.start == end).then_some(part.blocks.end);
        let is_covered = parts.iter().try_fold(0, extend) == Some(task.count_blocks());
        is_covered.then(|| parts.into_iter().flat_map(|part| part.checksums).collect())
    }
}

impl CopyShare {
    /// `tasks` are those of all workers, in any order. This worker has `index` among `participant_count`.
    pub fn new(
        workspace: &Workspace,
        mut tasks: Vec<CopyTask>,
        index: u32,
        participant_count: u32,
    ) -> Self {
        tasks.sort_by(|left, right| left.name.cmp(&right.name));
        let mut block_count = 0;
        let locate_task = |task: CopyTask| {
            let source = match task.is_published {
                true => workspace.directory.get_published_path(&task.name),
                false => workspace.get_staged_path(&task.name),
            };
            let blocks = block_count..block_count + task.count_blocks();
            block_count = blocks.end;
            LocatedTask { source, target: task.get_target_path(workspace), blocks, task }
        };
        let tasks = tasks.into_iter().map(locate_task).collect();
        Self {
            tasks,
            blocks: divide_range(&(0..block_count), index.into(), participant_count.into()),
        }
    }

    /// Blocks until the share is copied, or `generation_token` is dropped.
    pub fn copy_blocks(&self, generation_token: &Weak<()>) -> Result<CopiedParts> {
        let _token = announce_copy();
        let block_count = self.blocks.end - self.blocks.start;
        let thread_count =
            block_count.div_ceil(BLOCKS_PER_THREAD as u64).min(MAX_THREAD_COUNT as u64);
        let ranges = (0..thread_count).map(|index| divide_range(&self.blocks, index, thread_count));
        let lists = process_slices(&Vec::from_iter(ranges), 1, |ranges| {
            let mut parts = Vec::new();
            for (range, located) in
                ranges.iter().flat_map(|it| self.tasks.iter().map(move |task| (it, task)))
            {
                let Range { start, end } = located.blocks;
                let blocks =
                    range.start.clamp(start, end) - start..range.end.clamp(start, end) - start;
                if !blocks.is_empty() {
                    let part = located.copy_part(blocks, generation_token)?;
                    parts.extend(part.map(|part| (located.task.owner_index, part)));
                }
            }
            Ok(parts)
        })?;
        let mut parts = CopiedParts::new();
        for (owner_index, part) in lists.into_iter().flatten() {
            parts.entry(owner_index).or_default().push(part);
        }
        Ok(parts)
    }
}

impl LocatedTask {
    /// Returns `None` if another process has removed or replaced the source.
    fn copy_part(
        &self,
        blocks: Range<u64>,
        generation_token: &Weak<()>,
    ) -> Result<Option<CopiedPart>> {
        let Self { task, source: source_path, target: path, .. } = self;
        let source = match BlockReader::open(source_path) {
            Err(error) if error.get_io_kind() == Some(ErrorKind::NotFound) => return Ok(None),
            result => result?,
        };
        if source.file.metadata().context("inspect", source_path)?.ino() != task.source_inode {
            return Ok(None);
        }
        let target = nfs::use_current_entry(path, || File::options().write(true).open(path));
        let Some(target) = target.tolerate(ErrorKind::NotFound).context("open", path)? else {
            return Ok(None);
        };
        let check_generation = || match generation_token.strong_count() {
            0 => Err(OutputError::Other(format!(
                "the generation that copies {} has ended",
                task.name
            ))),
            _ => Ok(()),
        };
        let mut checksums = Vec::new();
        match &task.selection {
            Selection::Whole { length } => {
                let end = (blocks.end * BLOCK_BYTES).min(*length);
                let chunk_bytes = BLOCKS_PER_THREAD as u64 * BLOCK_BYTES;
                for start in (blocks.start * BLOCK_BYTES..end).step_by(chunk_bytes as usize) {
                    check_generation()?;
                    let range = start..end.min(start + chunk_bytes);
                    copy_range(&source.file, &target, range, source.is_sparse)
                        .context("copy", source_path)?;
                }
            }
            Selection::Ranges(ranges) => {
                let ranges = ranges.iter().cloned().flat_map(iterate_block_ranges);
                let ranges =
                    Vec::from_iter(ranges.take(blocks.end as usize).skip(blocks.start as usize));
                source.read_ranges(&ranges, |offset, bytes| {
                    check_generation()?;
                    let position = (blocks.start + checksums.len() as u64) * BLOCK_BYTES;
                    checksums.push(compute_checksum(bytes));
                    let holes = source.list_holes(offset, bytes).context("read", source_path)?;
                    write_around_holes(&target, position, bytes, &holes).context("write", path)
                })?;
            }
        }
        // A rank of this host may hold the source open for writing.
        nfs::drop_cached_data(&source.file).context("read", source_path)?;
        finish_copy(&target).and_then(|()| nfs::close_file(target)).context("write", path)?;
        Ok(Some(CopiedPart { name: task.name.clone(), blocks, checksums }))
    }
}
