//! Reads the blocks of a working copy or of a published file.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use respare_coding::compute_checksum;
use respare_publisher::attributes::open_for_reading;
use respare_publisher::error::{IoContext, Result};
use respare_publisher::file_copy::is_sparse;
use respare_publisher::holes::list_zeroed_holes;
use respare_publisher::parallel::process_slices;

/// 16 MiB, which takes milliseconds to read.
pub const BLOCKS_PER_THREAD: usize = 256;

pub struct BlockReader<'a> {
    pub path: &'a Path,
    pub file: File,
    pub length: u64,
    pub is_sparse: bool,
}

impl<'a> BlockReader<'a> {
    pub fn open(path: &'a Path) -> Result<Self> {
        let file = open_for_reading(path).context("open", path)?;
        let metadata = file.metadata().context("inspect", path)?;
        Ok(Self { path, length: metadata.len(), is_sparse: is_sparse(&metadata), file })
    }

    /// Lists the holes among `bytes`, which are those at `offset`, relative to that.
    pub fn list_holes(&self, offset: u64, bytes: &[u8]) -> std::io::Result<Vec<Range<u64>>> {
        if self.is_sparse { list_zeroed_holes(&self.file, offset, bytes) } else { Ok(Vec::new()) }
    }

    pub fn has_holes(&self, ranges: &[Range<u64>]) -> Result<bool> {
        let has_hole = |offset, bytes: &[u8]| Ok(!self.list_holes(offset, bytes)?.is_empty());
        Ok(self.is_sparse && self.map_ranges(ranges, has_hole)?.contains(&true))
    }

    pub fn read_ranges(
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

    /// Returns the result of `convert` for the offset and the bytes of each of `ranges`.
    pub fn map_ranges<T: Send>(
        &self,
        ranges: &[Range<u64>],
        convert: impl Fn(u64, &[u8]) -> std::io::Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let slices = process_slices(ranges, BLOCKS_PER_THREAD, |ranges| {
            let mut values = Vec::new();
            self.read_ranges(ranges, |offset, bytes| {
                values.push(convert(offset, bytes).context("read", self.path)?);
                Ok(())
            })?;
            Ok(values)
        });
        Ok(slices?.into_iter().flatten().collect())
    }

    pub fn compute_checksums(&self, ranges: &[Range<u64>]) -> Result<Vec<u64>> {
        self.map_ranges(ranges, |_, bytes| Ok(compute_checksum(bytes)))
    }
}
