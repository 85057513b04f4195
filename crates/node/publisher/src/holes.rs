//! Gives a published file the holes of its working copy. The sealed file carries them.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::Instant;

use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use rustix::io::Errno;

use crate::appends::report_growth;
use crate::attributes::{Attributes, open_for_reading, open_handle, reopen_handle};
use crate::change_writer::{ChangeWriter, is_same_file};
use crate::error::{IoContext, IoTolerance, Result};
use crate::file_copy::is_sparse;
use crate::other_writers::has_writer;
use crate::publisher::reach_fault_point;
use crate::record::{Change, Content};
use crate::revision::Revision;

/// The smallest hole on common file systems.
const PAGE_BYTES: u64 = 4096;

/// Lists the holes of `file` within `range`, relative to its start.
fn list_holes(file: &File, range: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    let find_offset = |position| match seek(file, position) {
        Err(Errno::NXIO) => Ok(range.end),
        result => result.map(|offset| offset.min(range.end)),
    };
    let (mut holes, mut end) = (Vec::new(), range.start);
    while let start = find_offset(SeekFrom::Hole(end))?
        && start < range.end
    {
        // Another process can fill the hole between the two calls.
        end = find_offset(SeekFrom::Data(start))?.max(start + 1);
        holes.push(start - range.start..end - range.start);
    }
    Ok(holes)
}

/// Lists the holes of `file` that are zeros of `bytes`, its content at `offset`, relative to that. It asks
/// the file system only if there are zeros, since one that compresses files may first have to write them.
pub fn list_zeroed_holes(file: &File, offset: u64, bytes: &[u8]) -> io::Result<Vec<Range<u64>>> {
    let is_zero = |bytes: &[u8]| bytes.iter().fold(0, |bits, byte| bits | byte) == 0;
    if !bytes.chunks(PAGE_BYTES as usize).any(is_zero) {
        return Ok(Vec::new());
    }
    let mut holes = list_holes(file, offset..offset + bytes.len() as u64)?;
    holes.retain(|hole| is_zero(&bytes[hole.start as usize..hole.end as usize]));
    Ok(holes)
}

/// Writes `bytes` at `offset` of `file`, which has nothing there, except for their `holes`.
pub fn write_around_holes(
    file: &File,
    offset: u64,
    bytes: &[u8],
    holes: &[Range<u64>],
) -> io::Result<()> {
    let mut start = 0;
    for hole in holes {
        file.write_all_at(&bytes[start as usize..hole.start as usize], offset + start)?;
        start = hole.end;
    }
    file.write_all_at(&bytes[start as usize..], offset + start)
}

impl ChangeWriter<'_> {
    /// Lists the ranges of the published file in which `content` has holes, in ascending order.
    pub(crate) fn list_content_holes(&self, content: &Content) -> Result<Vec<Range<u64>>> {
        let Some(file_name) = content.get_file_name() else { return Ok(Vec::new()) };
        let sealed_path = self.directory.get_sealed_path().join(file_name);
        // The reader of the content reports its absence.
        let result = open_for_reading(&sealed_path).tolerate(ErrorKind::NotFound);
        let Some(sealed) = result.context("open", &sealed_path)? else { return Ok(Vec::new()) };
        if !is_sparse(&sealed.metadata().context("inspect", &sealed_path)?) {
            return Ok(Vec::new());
        }
        let (mut ranges, mut position) = (Vec::<Range<u64>>::new(), 0);
        for block in content.iterate_ranges() {
            let end_position = position + (block.end - block.start);
            let holes = list_holes(&sealed, position..end_position);
            for hole in holes.context("read", &sealed_path)? {
                let start = block.start + hole.start;
                let start =
                    ranges.pop_if(|last| last.end == start).map_or(start, |last| last.start);
                ranges.push(start..block.start + hole.end);
            }
            position = end_position;
        }
        Ok(ranges)
    }

    /// Call it once the published file has the content of `change`.
    pub(crate) fn publish_holes(&self, Change { name, kind, .. }: &Change) -> Result<()> {
        let Some(content) = kind.get_content() else { return Ok(()) };
        let Some(file_name) = content.get_file_name() else { return Ok(()) };
        let (sealed_path, path) = (
            self.directory.get_sealed_path().join(file_name),
            self.directory.get_published_path(name),
        );
        let sealed = open_for_reading(&sealed_path).context("open", &sealed_path)?;
        let sealed_metadata = sealed.metadata().context("inspect", &sealed_path)?;
        if !is_sparse(&sealed_metadata) {
            return Ok(());
        }
        let Some(handle) =
            open_handle(&path).tolerate(ErrorKind::NotFound).context("open", &path)?
        else {
            return Ok(());
        };
        let metadata = handle.metadata().context("inspect", &path)?;
        // The file can be another writer's version.
        if is_same_file(&metadata, &sealed_metadata)
            || !metadata.is_file()
            || !Revision::from_change(kind).is_some_and(|it| it.matches_exactly(&metadata))
        {
            return Ok(());
        }
        let mut ranges = self.list_content_holes(content)?;
        let Some(last_range) = ranges.last_mut() else { return Ok(()) };
        // Only a range that reaches the end of the last page frees it, but another writer may append there.
        if last_range.end == metadata.len() && has_writer(&path) == Some(false) {
            last_range.end = last_range.end.next_multiple_of(PAGE_BYTES);
        }
        self.lock.write_in_place(name, self.durability.is_remote(), || {
            let file = reopen_handle(&handle, true).context("open the published file", &path)?;
            let mut last_check_time = Instant::now();
            for range in &ranges {
                self.lock.check_held(&mut last_check_time)?;
                reach_fault_point()?;
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                match fallocate(&file, flags, range.start, range.end - range.start) {
                    Err(Errno::OPNOTSUPP | Errno::NOSYS) => return Ok(()),
                    result => result.map_err(io::Error::from).context("write", &path)?,
                }
            }
            let length = file.metadata().context("inspect", &path)?.len();
            if length != metadata.len() {
                return self.reject_change(report_growth(&path, metadata.len(), length));
            }
            let result = Attributes::from_metadata(&metadata).apply(&file);
            result.and_then(|()| file.sync_all()).context("write", &path)
        })
    }
}
